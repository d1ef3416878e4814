//! The gateways that a grid needs. No program is known yet, so there is one for every row that could be a device.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail};
use poletop_edge::gateway::EquipmentConfig;
use poletop_language::{Diagnostics, Gateways, Grid, Sep2Row, Sheet};

use super::equipment::{self, Listed};
use crate::{Member, Membership};

/// A row may reach its controller through this many others, as an inverter does through its bus.
const LONGEST_CHAIN: u32 = 4;

#[derive(Clone, Debug, Default)]
pub struct GatewayPlan {
    /// As in its certificate.
    pub name: String,
    /// The controllers that it asks for its first assignment, by name.
    pub contacts: Vec<String>,
    /// Its buses that name a SunSpec device and no `nominal_v`, as `bus/b3`. They will report no voltage.
    pub without_nominal_v: Vec<String>,
    /// Whether its devices are reached by IEEE 2030.5, so that the server runs it.
    pub is_of_the_server: bool,
    pub(super) sunspec: Vec<EquipmentConfig>,
    pub(super) modbus: Vec<EquipmentConfig>,
}

impl GatewayPlan {
    pub(super) fn needs_socket(&self) -> bool {
        self.sunspec.is_empty() && self.modbus.is_empty() && !self.is_of_the_server
    }
}

/// One row of a table that has an `id`.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub table: &'a str,
    pub sheet: &'a Sheet,
    pub index: usize,
}

impl<'a> Row<'a> {
    /// `None` if it is empty, or there is no such column.
    pub fn cell(&self, column: &str) -> Option<&'a str> {
        Some(self.sheet.cell(self.index, self.sheet.column(column)?)).filter(|cell| !cell.is_empty())
    }
}

/// In order of name.
pub fn plan_gateways(grid: &Grid, membership: &Membership) -> Result<Vec<GatewayPlan>> {
    let (names, homes) = (Gateways::of(grid), Homes::new(grid, membership));
    let contacts = |home| membership.gateway_contacts(home).map(|contact| &contact.name).collect::<Vec<_>>();
    let contacts: HashMap<_, _> = membership.members.iter().map(|home| (&home.name, contacts(home))).collect();

    let mut gateways = BTreeMap::<String, (Vec<String>, Listed)>::new();
    let polled = Sep2Row::all(grid).map_err(Diagnostics::from)?;
    let polled = HashMap::<_, _>::from_iter(polled.into_iter().map(|((table, id), _)| (names.name(table, id), id)));
    let mut places = equipment::Places::default();
    for (id, row) in rows(grid) {
        let Some(home) = homes.of(row, LONGEST_CHAIN) else {
            equipment::refuse_any(row, "neither this row nor its `bus` has a known `controller`")?;
            continue;
        };
        let name = names.name(row.table, id);
        let (asked, listed) = gateways.entry(name.clone()).or_default();
        listed.add(row, id, &name, &mut places)?;
        for &contact in &contacts[&home.name] {
            if !asked.contains(contact) {
                asked.push(contact.clone());
            }
        }
    }
    let plan = |(name, (contacts, listed)): (String, (_, Listed))| {
        let without_nominal_v = listed.without_nominal_v();
        let (sunspec, modbus) = listed.finish()?;
        if let Some((polled, other)) = polled.get(&name).zip(sunspec.iter().chain(&modbus).next()) {
            bail!(
                "the gateway {name} has both `{polled}`, which polls by IEEE 2030.5, and `{}`, which it must reach itself. \
                 Give each row that has a `sep2` a `gateway` that only such rows have, such as one for each feeder",
                other.device
            );
        }
        let is_of_the_server = polled.contains_key(&name);
        Ok(GatewayPlan { name, contacts, without_nominal_v, is_of_the_server, sunspec, modbus })
    };
    gateways.into_iter().map(plan).collect()
}

/// Each with its id.
fn rows(grid: &Grid) -> impl Iterator<Item = (&str, Row<'_>)> {
    let all = grid
        .sheets
        .iter()
        .flat_map(|(table, sheet)| (0..sheet.row_count()).map(move |index| Row { table, sheet, index }));
    all.filter_map(|row| Some((row.cell("id")?, row)))
}

/// Finds the controller that a row is at.
struct Homes<'a> {
    members: HashMap<&'a str, &'a Member>,
    /// By table and id.
    rows: HashMap<(&'a str, &'a str), Row<'a>>,
    /// In the order in which they are searched for a row that a cell may name.
    tables: Vec<&'a str>,
}

impl<'a> Homes<'a> {
    fn new(grid: &'a Grid, membership: &'a Membership) -> Homes<'a> {
        Homes {
            members: membership.members.iter().map(|member| (member.name.as_str(), member)).collect(),
            rows: rows(grid).map(|(id, row)| ((row.table, id), row)).collect(),
            tables: ["bus", "controller"].into_iter().chain(grid.sheets.keys().map(|table| &**table)).collect(),
        }
    }

    /// It follows `controller`, or else `bus`, or else the first column that is named for a table, as `from_bus` is.
    /// Failing those, it follows the first cell that names a row of another table, as a switch's `near` does.
    fn of(&self, row: Row<'a>, steps: u32) -> Option<&'a Member> {
        if row.table == "controller" {
            return self.members.get(row.cell("id")?).copied();
        }
        let steps = steps.checked_sub(1)?;
        let by_name = ["controller", "bus"].into_iter().chain(row.sheet.header()).find_map(|column| {
            let (id, last_word) = (row.cell(column)?, column.rsplit('_').next()?);
            self.of(*self.rows.get(&(column, id)).or_else(|| self.rows.get(&(last_word, id)))?, steps)
        });
        by_name.or_else(|| {
            self.tables.iter().filter(|&&table| table != row.table).find_map(|&table| {
                let mut cells = row.sheet.header().filter(|&column| column != "id").filter_map(|it| row.cell(it));
                cells.find_map(|id| self.of(*self.rows.get(&(table, id))?, steps))
            })
        })
    }
}
