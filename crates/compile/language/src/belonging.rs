//! Which rows of the grid belong to a row.
//!
//! A row belongs to each row that one of its cells names: an inverter to its bus, and so to that bus's feeder. A column names
//! rows of the table that the program gives as its type, and those of the table that it is called after, however it is spelt.
//! But where the program's topology gives a row its [feeders](crate::feeders), it belongs to those and to no other.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::feeders::{Feeders, Topology};
use crate::{FEEDER, Grid, Kind, Program, Sheet, Type};

/// A table and an id. The table need not have a file, as `substation` has none.
pub type Row<'a> = (&'a str, &'a str);

/// Says that the rows of `table` which one column of a sheet names belong to the rows which another names.
struct Link<'a> {
    sheet: &'a Sheet,
    table: &'a str,
    member: usize,
    owner: usize,
}

pub struct Belonging<'a> {
    grid: &'a Grid,
    topology: &'a Topology,
    feeders: Feeders<'a>,
    /// By the letters of the owners' table.
    links: BTreeMap<String, Vec<Link<'a>>>,
    /// The same, by the owner's id. A table's are worked out when they are first needed.
    members: BTreeMap<&'a str, FxHashMap<&'a str, Vec<Row<'a>>>>,
}

impl<'a> Belonging<'a> {
    pub fn of(program: &'a Program, grid: &'a Grid, topology: &'a Topology) -> Belonging<'a> {
        let mut links = BTreeMap::<_, Vec<_>>::new();
        for (name, sheet) in &grid.sheets {
            let declared = program.relation_named(name).map(|it| &program.relations[it]);
            let type_of = |header: &str| match declared?.columns.iter().find(|column| column.name == header)?.ty {
                Type::Id(table) => Some(&*program.relations[table].name),
                _ => None,
            };
            let headers = declared.map_or_else(|| sheet.header().collect(), |it| sheet.header_for(it));
            // A table such as `on(bus; feeder)` says more of another table's rows.
            let key = declared.filter(|it| it.kind == Kind::Table && it.key_len == 1).map(|it| &*it.columns[0].name);
            let (key, table) = key.and_then(|key| Some((key, type_of(key)?))).unwrap_or(("id", name));
            let Some(member) = headers.iter().position(|&header| header == key) else { continue };
            for (owner, &header) in headers.iter().enumerate().filter(|&(column, _)| column != member) {
                let named = BTreeSet::from([header, type_of(header).unwrap_or(header)].map(letters_of));
                for owners in named.into_iter().filter(|it| *it != letters_of(table)) {
                    links.entry(owners).or_default().push(Link { sheet, table, member, owner });
                }
            }
        }
        links.entry(FEEDER.to_owned()).or_default();
        Belonging { grid, topology, feeders: Feeders::new(program, grid, topology), links, members: BTreeMap::new() }
    }

    /// The row that is written as `table/id`, and all that belong to it. `None` if the grid has no such row.
    pub fn rows_of(&mut self, name: &'a str) -> Option<BTreeSet<Row<'a>>> {
        let row = name.split_once('/')?;
        self.members_of(row.0).get(row.1)?;
        let (mut found, mut unvisited) = (BTreeSet::from([row]), vec![row]);
        while let Some((table, id)) = unvisited.pop() {
            if self.links.contains_key(&letters_of(table)) {
                let members = self.members_of(table).get(id).into_iter().flatten();
                unvisited.extend(members.filter(|&&member| found.insert(member)));
            }
        }
        Some(found)
    }

    fn members_of(&mut self, table: &'a str) -> &FxHashMap<&'a str, Vec<Row<'a>>> {
        let is_of_feeders = table == FEEDER && !self.topology.feeders.is_empty();
        self.members.entry(table).or_insert_with(|| {
            let mut members = FxHashMap::from_iter(ids_of(self.grid, table).map(|id| (id, Vec::new())));
            for &Link { sheet, table, member, owner } in self.links.get(&letters_of(table)).into_iter().flatten() {
                for row in (0..sheet.row_count()).filter(|&row| !sheet.cell(row, owner).is_empty()) {
                    let id = sheet.cell(row, member);
                    if !(is_of_feeders && self.feeders.is_switched(table, id)) {
                        members.entry(sheet.cell(row, owner)).or_default().push((table, id));
                    }
                }
            }
            for (id, feeders) in self.topology.feeders.iter().filter(|_| is_of_feeders) {
                for feeder in feeders {
                    members.entry(feeder).or_default().push((&self.topology.table, id));
                }
            }
            members
        })
    }
}

fn letters_of(name: &str) -> String {
    crate::grid::names::letters(name).collect()
}

pub fn ids_of<'a>(grid: &'a Grid, table: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    let column = grid.sheets.get(table).and_then(|sheet| Some((sheet, sheet.column("id")?)));
    column.into_iter().flat_map(|(sheet, id)| (0..sheet.row_count()).map(move |row| sheet.cell(row, id)))
}
