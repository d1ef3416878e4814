//! The grid as one database.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Numbers below 10^9 keep all six places.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Cell {
    Number(f64),
    Text(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Table {
    pub name: String,
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Cell>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Relations {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub revision: u64,
    pub relations: Vec<Relation>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Relation {
    /// A view or a state of a named program has that name in front, as in `thermal.ahead`.
    pub name: String,
    /// `table`, `fact`, `input`, `state`, `output`, `view` or `alarm`.
    pub kind: String,
    /// Whether readings can change its rows.
    pub live: bool,
    pub columns: Vec<Column>,
    /// This many leading columns are the key.
    pub key_len: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Column {
    pub name: String,
    /// `number`, `text`, or the name of a table.
    #[serde(rename = "type")]
    pub ty: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RowsQuery {
    /// Only rows that begin with these cells, as a line of CSV. `_` matches anything. Each further line adds a key.
    pub key: Option<String>,
}

/// Inputs and outputs have the extra columns that they have in `Devices`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Rows {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub revision: u64,
    pub table: Table,
    /// The first cells of each row that may be wrong or wrongly absent, because it could depend on a site that was not
    /// heard, on a required reading that is missing or out of its range, or on a rule that had a fault. So is a setpoint
    /// that is only presumed, or unconfirmed under a long lease. `null` stands for a cell that only readings can tell.
    #[serde(default)]
    pub doubtful: Vec<Vec<Option<Cell>>>,
    /// Why none of its rows could be worked out, if so. There are then none in the table, and all are in doubt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unknown: Option<String>,
    /// Of several keys, those that no row could ever have, each with the reason. One such key alone is an error.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bad_keys: Vec<BadKey>,
    /// Only for an `alarm` view: by input, the devices whose readings it was worked out without, optional or not.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unread: BTreeMap<String, BTreeSet<String>>,
    pub freshness: Freshness,
    /// Of several keys, each with the age of the oldest reading that its own rows could depend on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_ages: Vec<KeyAge>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyAge {
    pub key: Vec<String>,
    /// `None` if no reading was used.
    pub oldest_ms: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BadKey {
    pub key: Vec<String>,
    pub why: String,
}

/// How far the readings behind an answer can be trusted.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    /// Of the oldest reading that was used. `None` if none was.
    pub oldest_ms: Option<u32>,
    /// Sites whose gateways no host could ask. Their readings count as missing here, though control may have them.
    pub unheard: Vec<String>,
    /// Asking again sooner brings the same answer.
    pub refresh_ms: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DevicesQuery {
    /// `TABLE:ID`, as in `feeder:f1`: only devices that are this row, or name it through any chain of columns.
    pub of: Option<String>,
    /// Also give the voltages of buses and the powers of inverters, if the program does not declare them. The first column of each
    /// such table is named for the table of its devices.
    #[serde(default)]
    pub undeclared: bool,
    /// Give sums by feeder, in place of rows, for the devices at which all is well. It cannot be combined with `of`.
    #[serde(default)]
    pub summed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Devices {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    pub revision: u64,
    /// One for each input: its columns, then `age_ms`. A missing reading has no row. A state has `command` too.
    pub readings: Vec<Table>,
    /// One for each output, as in force at the devices: its columns, then `source` (`rule`, `override`, `hold`, `unwritten`, or one of the
    /// fail-safes `failsafe`, `lapsed`, `presumed` and `dropped`). A value that is not known is an empty
    /// text. Outputs that were dropped come last.
    pub setpoints: Vec<Table>,
    /// By input and output of the program, the table of its devices. An id is unique only within its table.
    #[serde(default)]
    pub device_tables: BTreeMap<String, String>,
    /// By input, the name that it has after `as`.
    #[serde(default)]
    pub known_as: BTreeMap<String, String>,
    /// The tables whose devices count as inverters.
    #[serde(default)]
    pub inverter_tables: Vec<String>,
    pub freshness: Freshness,
    /// With `summed`. The tables then have rows only for the devices that these list as itemized.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feeders: Option<Vec<super::Feeder>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ModelQuery {
    /// Only these files, by name, with commas between.
    pub only: Option<String>,
    /// Only this feeder's row, with its buses, lines and inverters. There are no rows if it does not exist.
    pub feeder: Option<String>,
    /// The same, for the feeder of the inverter or the bus with this id, in any letter case.
    pub feeder_of: Option<String>,
    /// Only the files of the program's facts. No other changes without a deploy.
    #[serde(default)]
    pub facts: bool,
}

/// The grid model's files, with the facts in force. Every column is there, declared or not, and every cell is text.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GridModel {
    pub revision: u64,
    pub tables: Vec<Table>,
    /// As in `Devices`.
    #[serde(default)]
    pub inverter_tables: Vec<String>,
}

/// [`Rows::doubtful`], made ready for looking up many rows: by the columns that are known, the cells in those.
pub struct Doubts(HashMap<Vec<usize>, HashSet<Vec<String>>>);

impl Doubts {
    pub fn of(doubtful: &[Vec<Option<Cell>>]) -> Doubts {
        let mut by_columns = HashMap::<_, HashSet<_>>::new();
        for row in doubtful {
            let (columns, cells) =
                row.iter().enumerate().filter_map(|(at, cell)| Some((at, cell.as_ref()?.to_string()))).unzip();
            by_columns.entry(columns).or_default().insert(cells);
        }
        Doubts(by_columns)
    }

    pub fn cover(&self, row: &[Cell]) -> bool {
        let cells_in =
            |columns: &[usize]| Vec::from_iter(columns.iter().filter_map(|&at| row.get(at)).map(Cell::to_string));
        self.0.iter().any(|(columns, doubtful)| doubtful.contains(&cells_in(columns)))
    }
}

impl std::fmt::Display for Cell {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Cell::Number(number) => number.fmt(f),
            Cell::Text(text) => text.fmt(f),
        }
    }
}
