//! Which gateway stands in front of each device. It follows from the grid alone, so no program moves a device's writer.
//!
//! An inverter on bus `b7` is behind the gateway `bus/b7`, with that bus's sensor and its other inverters. A device with
//! no bus, or with a controller of its own, has a gateway of its own, such as `capacitor/c2`. A `gateway` column names
//! another, so that one gateway can serve several buses.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Diagnostic, Diagnostics, Grid, Sheet};

/// By table, and then by id.
type Cells<'a> = BTreeMap<&'a str, FxHashMap<&'a str, &'a str>>;

pub struct Gateways<'a> {
    named: Cells<'a>,
    buses: Cells<'a>,
}

impl<'a> Gateways<'a> {
    pub fn of(grid: &'a Grid) -> Gateways<'a> {
        Gateways::of_piece(grid, grid)
    }

    /// For the devices of `piece`, which has some of the rows of `whole`.
    pub fn of_piece(whole: &'a Grid, piece: &'a Grid) -> Gateways<'a> {
        let named = Gateways::named_in(whole).into_iter().map(|(table, rows)| (table, rows.into_iter().collect()));
        let on_buses = piece.sheets.iter().filter(|(_, sheet)| sheet.column("controller").is_none());
        let buses = on_buses.map(|(table, sheet)| (table.as_str(), cells(sheet, "bus").collect()));
        Gateways { named: named.collect(), buses: buses.collect() }
    }

    /// For each table that has any, the ids whose `gateway` cells are filled in, with those names.
    pub fn named_in(grid: &Grid) -> Vec<(&str, Vec<(&str, &str)>)> {
        // In `controller.csv` the column once gave an address, and older grids still have it.
        let tables = grid.sheets.iter().filter(|(table, _)| *table != "controller");
        let named = tables.map(|(table, sheet)| (table.as_str(), Vec::from_iter(cells(sheet, "gateway"))));
        named.filter(|(_, rows)| !rows.is_empty()).collect()
    }

    /// Sessions and revocations go by name alone, so no gateway may have a controller's.
    pub fn check_names(grid: &Grid) -> Result<(), Diagnostics> {
        let controllers = grid.sheets.get("controller").into_iter().flat_map(|sheet| cells(sheet, "id"));
        let controllers: FxHashSet<&str> = controllers.map(|(id, _)| id).collect();
        let named = Gateways::named_in(grid).into_iter().flat_map(|(_, rows)| rows).map(|(_, name)| name);
        let is_a_rows_own = |name: &&str| {
            let place = name.split_once('/').and_then(|(table, id)| Some((grid.sheets.get(table)?, id)));
            place.is_some_and(|(sheet, id)| cells(sheet, "id").any(|(other, _)| other == id))
        };
        let clashes = named.filter(|name| controllers.contains(name));
        let Some(name) = clashes.chain(controllers.iter().copied().filter(is_a_rows_own)).min() else { return Ok(()) };
        let error = Diagnostic::error(format!("`{name}` is the name of both a controller and a gateway"));
        Err(error
            .help("give the gateway a name of its own in the `gateway` column, even if the two share a board")
            .into())
    }

    /// The gateway of every row that some program could use as a device, by its table and id.
    pub fn of_all_devices(grid: &Grid) -> BTreeMap<(&str, &str), String> {
        let gateways = Gateways::of(grid);
        let rows = grid.sheets.iter().flat_map(|(table, sheet)| cells(sheet, "id").map(move |(id, _)| (&**table, id)));
        rows.map(|(table, id)| ((table, id), gateways.name(table, id))).collect()
    }

    /// Whether the row's own `gateway` cell is filled in.
    pub fn is_named(&self, table: &str, id: &str) -> bool {
        self.named.get(table).is_some_and(|rows| rows.contains_key(id))
    }

    /// The name in the certificate of this device's gateway.
    pub fn name(&self, table: &str, id: &str) -> String {
        let find = |cells: &Cells<'a>| cells.get(table)?.get(id).copied();
        match (find(&self.named), find(&self.buses).filter(|_| table != "bus")) {
            (Some(name), _) => name.to_owned(),
            (None, Some(bus)) => self.name("bus", bus),
            (None, None) => format!("{table}/{id}"),
        }
    }
}

/// Each row's id with its cell in this column, unless that is empty.
fn cells<'a>(sheet: &'a Sheet, column: &str) -> impl Iterator<Item = (&'a str, &'a str)> + use<'a> {
    let columns = sheet.column("id").zip(sheet.column(column));
    let rows =
        move |(id, column)| (0..sheet.row_count()).map(move |row| (sheet.cell(row, id), sheet.cell(row, column)));
    columns.into_iter().flat_map(rows).filter(|(_, cell)| !cell.is_empty())
}
