//! Which feeder a row of the grid is on now. Overrides and all that operators are shown go by this.
//!
//! A row leads to its bus, or else to wherever it is `at`, and so on. If the program's `topology` gives any row on that way a feeder,
//! that decides. Otherwise the first to have a `feeder` cell does.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use poletop_plan::vocabulary::BUS;
use rustc_hash::FxHashMap;

use crate::{FEEDER, Grid, Home, Program, Sheet, Type};

/// The grid's own `bus` columns could lead round in a circle.
const LONGEST_WAY: usize = 16;

/// The rows of a program's `topology`, with the facts in force. It is empty if there is no such view.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Topology {
    /// Usually `bus`.
    pub table: String,
    /// By id, in order. A row is on two while a tie is closed.
    pub feeders: BTreeMap<Arc<str>, Vec<Arc<str>>>,
}

pub struct Feeders<'a> {
    program: &'a Program,
    grid: &'a Grid,
    topology: &'a Topology,
    /// By table, the row of each id.
    rows: BTreeMap<&'a str, OnceLock<FxHashMap<&'a str, usize>>>,
}

impl<'a> Feeders<'a> {
    pub fn new(program: &'a Program, grid: &'a Grid, topology: &'a Topology) -> Feeders<'a> {
        Feeders { program, grid, topology, rows: grid.sheets.keys().map(|name| (&**name, OnceLock::new())).collect() }
    }

    /// Of a row of that table's file. One that is on two is shown with the one that the grid model gives it, or else the first.
    pub fn of(&self, table: &str, row: usize) -> Option<&'a str> {
        let named = |(table, row)| self.cell(table, row, if table == FEEDER { "id" } else { FEEDER });
        let normal = self.way(table, row).find_map(named);
        let Some(switched) = self.by_the_topology(table, row) else { return normal };
        normal.filter(|normal| switched.iter().any(|it| **it == **normal)).or(switched.first().map(|it| &**it))
    }

    /// Whether the topology decides which feeders the row with this id is on.
    pub fn is_switched(&self, table: &str, id: &str) -> bool {
        !self.topology.feeders.is_empty()
            && self.row(table, id).is_some_and(|row| self.by_the_topology(table, row).is_some())
    }

    fn by_the_topology(&self, table: &str, row: usize) -> Option<&'a [Arc<str>]> {
        self.topology.feeders.first_key_value()?;
        let (table, row) = self.way(table, row).find(|(table, _)| *table == self.topology.table)?;
        Some(self.topology.feeders.get(self.cell(table, row, "id")?)?)
    }

    /// The rows of `bus.csv` that are shown with this feeder, with that in their `feeder` cells.
    pub fn buses_of(&self, feeder: &str) -> Option<Sheet> {
        let sheet = self.grid.sheets.get(BUS)?;
        let mut rows = match sheet.column(FEEDER).filter(|_| self.topology.feeders.is_empty()) {
            Some(column) => sheet.rows_among(column, [feeder]),
            None => (0..sheet.row_count()).collect(),
        };
        rows.retain(|&row| self.of(BUS, row) == Some(feeder));
        let kept = Vec::from_iter((0..sheet.header().count()).filter(|&column| Some(column) != sheet.column(FEEDER)));
        let header = sheet.header().enumerate().filter(|(column, _)| kept.contains(column)).map(|(_, name)| name);
        let cells = |&row: &usize| Vec::from_iter(kept.iter().map(|&column| sheet.cell(row, column)).chain([feeder]));
        let records = [Vec::from_iter(header.chain([FEEDER]))].into_iter().chain(rows.iter().map(cells));
        Sheet::from_records(sheet.source().name.clone(), records).ok()
    }

    /// Each step is a table and a row of its file.
    fn way<'s>(&'s self, table: &'s str, row: usize) -> impl Iterator<Item = (&'s str, usize)> {
        let next = |&(table, row): &(&'s str, usize)| {
            let by_its_bus = self.cell(table, row, BUS).filter(|_| table != BUS).map(|id| (BUS, id));
            let (next, id) = by_its_bus.or_else(|| self.home(table, row)).filter(|&(next, _)| next != table)?;
            Some((next, self.row(next, id)?))
        };
        std::iter::successors(Some((table, row)), next).take(LONGEST_WAY)
    }

    /// The table and the id that it is `at`.
    fn home(&self, table: &str, row: usize) -> Option<(&'a str, &'a str)> {
        let relation = &self.program.relations[self.program.relation_named(table)?];
        let Home::At(at) = relation.home else { return None };
        let Type::Id(next) = relation.columns[at].ty else { return None };
        Some((&self.program.relations[next].name, self.cell(table, row, &relation.columns[at].name)?))
    }

    fn row(&self, table: &str, id: &str) -> Option<usize> {
        let count = self.grid.sheets.get(table)?.row_count();
        let index = || (0..count).filter_map(|row| Some((self.cell(table, row, "id")?, row))).collect();
        self.rows.get(table)?.get_or_init(index).get(id).copied()
    }

    fn cell(&self, table: &str, row: usize, column: &str) -> Option<&'a str> {
        let sheet = self.grid.sheets.get(table)?;
        Some(sheet.cell(row, sheet.column(column)?)).filter(|cell| !cell.is_empty())
    }
}

impl Program {
    /// Whether the rows of this fact could change the topology.
    pub fn switches_by(&self, fact: &str) -> bool {
        self.relations_behind(self.topology).into_iter().any(|id| self.relations[id].name == fact)
    }
}
