//! The grid as one database.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Numbers below 10^9 keep all six places.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Cell {
    Number(f64),
    Text(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Table {
    pub name: String,
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Cell>>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Relations {
    pub revision: u64,
    pub relations: Vec<Relation>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Relation {
    pub name: String,
    /// `table`, `fact`, `input`, `output` or `view`.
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
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rows {
    pub revision: u64,
    pub table: Table,
    /// The first cells of each row that may be wrong or wrongly absent, because it could depend on a site that was not
    /// heard or on a required reading that is missing. `null` stands for a cell that only readings can tell.
    #[serde(default)]
    pub doubtful: Vec<Vec<Option<Cell>>>,
    pub freshness: Freshness,
}

/// How far the readings behind an answer can be trusted.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Freshness {
    /// Of the oldest reading that was used. `None` if none was.
    pub oldest_ms: Option<u32>,
    /// Sites whose holder did not answer. Their readings count as missing here, though control may have them.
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
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Devices {
    pub revision: u64,
    /// One for each input: its columns, then `age_ms`. A missing reading has no row.
    pub readings: Vec<Table>,
    /// One for each output, as in force at the devices: its columns, then `source` (`rule`, or else one of the
    /// fail-safes `failsafe`, `lapsed`, `presumed` and `dropped`). Outputs that were left unwritten come last.
    pub setpoints: Vec<Table>,
    pub freshness: Freshness,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ModelQuery {
    /// Only these files, by name, with commas between.
    pub only: Option<String>,
}

/// The grid model's files, with the facts in force. Every column is there, declared or not, and every cell is text.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GridModel {
    pub revision: u64,
    pub tables: Vec<Table>,
}

impl std::fmt::Display for Cell {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Cell::Number(number) => number.fmt(f),
            Cell::Text(text) => text.fmt(f),
        }
    }
}
