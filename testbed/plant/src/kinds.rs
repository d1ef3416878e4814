//! Which tables have the devices of each kind, by all of a scenario's programs.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_language::{Grid, Program};
use poletop_plan::vocabulary::{DeviceKind, INVERTER, KINDS};

use crate::apparatus::columns_needed;

pub struct Kinds(BTreeMap<Arc<str>, &'static DeviceKind>);

impl Default for Kinds {
    fn default() -> Kinds {
        Kinds(KINDS.iter().map(|kind| (kind.name.into(), kind)).collect())
    }
}

impl Kinds {
    /// A table with a name of the program's own is part of the physics only if it has the columns for that.
    pub fn learn(&mut self, program: &Program, grid: &Grid) {
        for table in program.relations.iter().filter(|it| it.kind.is_stored()).map(|it| &*it.name) {
            if let Some(kind) = program.kind_of(table).filter(|kind| has_columns(grid, table, kind)) {
                self.0.insert(table.into(), kind);
            }
        }
    }

    pub fn of(&self, table: &str) -> Option<&'static DeviceKind> {
        self.0.get(table).copied()
    }

    pub fn tables(&self, kind: &str) -> impl Iterator<Item = &Arc<str>> {
        self.0.iter().filter(move |(_, it)| it.name == kind).map(|(table, _)| table)
    }

    /// Whether the grid gives this table what the physics needs. The usual table of inverters must.
    pub fn is_wired(&self, table: &str, grid: &Grid) -> bool {
        table == INVERTER || self.of(table).is_none_or(|kind| has_columns(grid, table, kind))
    }
}

fn has_columns(grid: &Grid, table: &str, kind: &DeviceKind) -> bool {
    let has = |column: &&str| grid.sheets.get(table).is_some_and(|sheet| sheet.column(column).is_some());
    columns_needed(kind.name).iter().all(has)
}
