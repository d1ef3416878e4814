//! Which gateway stands in front of each device. It follows from the grid alone, so no program moves a device's writer.
//!
//! An inverter on bus `b7` is behind the gateway `bus/b7`, with that bus's sensor and its other inverters. A device with
//! no bus, or with a controller of its own, has a gateway of its own, such as `capacitor/c2`. A `gateway` column names
//! another, so that one gateway can serve several buses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Diagnostic, Diagnostics, Grid, Sheet};

/// By table, and then by id.
type Cells<'a> = BTreeMap<&'a str, FxHashMap<&'a str, &'a str>>;

pub struct Gateways<'a> {
    named: Cells<'a>,
    buses: Cells<'a>,
}

/// A device that two grids put behind different gateways. It has none in a grid that lacks it.
#[derive(Debug, PartialEq)]
pub struct GatewayChange {
    pub table: String,
    pub id: String,
    pub old: Option<String>,
    pub new: Option<String>,
}

impl<'a> Gateways<'a> {
    /// With `id`, all the columns that decide a row's gateway.
    pub const COLUMNS: [&'static str; 3] = ["bus", "controller", "gateway"];

    pub fn of(grid: &'a Grid) -> Gateways<'a> {
        Gateways::of_piece(grid, grid)
    }

    /// For the devices of `piece`, which has some of the rows of `whole`.
    pub fn of_piece(whole: &'a Grid, piece: &'a Grid) -> Gateways<'a> {
        let named = Gateways::named_in(piece).into_iter().map(|(table, rows)| (table, rows.into_iter().collect()));
        let on_buses = piece.sheets.iter().filter(|(_, sheet)| sheet.column("controller").is_none());
        let buses = on_buses.map(|(table, sheet)| (table.as_str(), cells(sheet, "bus").collect()));
        let mut gateways = Gateways { named: named.collect(), buses: buses.collect() };
        if let Some(sheet) = whole.sheets.get("bus").filter(|_| !std::ptr::eq(whole, piece))
            && let Some((id, gateway)) = sheet.column("id").zip(sheet.column("gateway"))
        {
            let own = FxHashSet::from_iter(piece.sheets.get("bus").into_iter().flat_map(|sheet| cells(sheet, "id")));
            let buses = gateways.buses.values().flat_map(|rows| rows.values().copied());
            let rows = sheet.rows_among(id, buses.filter(|&bus| !own.contains(&(bus, bus)))).into_iter();
            let named = rows.map(|row| (sheet.cell(row, id), sheet.cell(row, gateway)));
            gateways.named.entry("bus").or_default().extend(named.filter(|(_, name)| !name.is_empty()));
        }
        gateways
    }

    /// How [`Gateways::of_all_devices`] differs between two grids, in order. It looks only at the rows that differ, and at
    /// the devices on any bus whose `gateway` does.
    pub fn changes(old: &Grid, new: &Grid) -> Vec<GatewayChange> {
        let (mut ids, mut renamed) = (BTreeMap::<&str, BTreeSet<&str>>::new(), Vec::new());
        for (table, sheet, rows) in old.difference(new).into_iter().flatten() {
            let (Some(id), gateway) = (sheet.column("id"), sheet.column("gateway")) else { continue };
            ids.entry(table).or_default().extend(rows.iter().map(|&row| sheet.cell(row, id)));
            let is_named = |&row: &usize| table == "bus" && gateway.is_some_and(|it| !sheet.cell(row, it).is_empty());
            renamed.extend(rows.into_iter().filter(is_named).map(|row| sheet.cell(row, id)));
        }
        for (table, sheet) in new.sheets.iter().filter(|_| !renamed.is_empty()) {
            if let Some((id, bus)) = sheet.column("id").zip(sheet.column("bus")) {
                let rows = sheet.rows_among(bus, renamed.iter().copied()).into_iter();
                ids.entry(table).or_default().extend(rows.map(|row| sheet.cell(row, id)));
            }
        }
        let mut both = BTreeMap::<(String, String), [Option<String>; 2]>::new();
        for (side, grid) in [old, new].into_iter().enumerate() {
            let part = |(&table, ids): (&&str, &BTreeSet<&str>)| {
                let sheet = grid.sheets.get(table)?;
                let rows = sheet.rows_among(sheet.column("id")?, ids.iter().copied());
                Some((table.to_owned(), Arc::new(sheet.with_only(rows))))
            };
            let piece = Grid { sheets: ids.iter().filter_map(part).collect() };
            let gateways = Gateways::of_piece(grid, &piece);
            for (table, sheet) in &piece.sheets {
                for (id, _) in cells(sheet, "id") {
                    both.entry((table.clone(), id.to_owned())).or_default()[side] = Some(gateways.name(table, id));
                }
            }
        }
        let changed = both.into_iter().filter(|(_, [old, new])| old != new);
        changed.map(|((table, id), [old, new])| GatewayChange { table, id, old, new }).collect()
    }

    /// As [`Gateways::name`], without reading the whole grid.
    pub fn of_device(grid: &Grid, table: &str, id: &str) -> String {
        let own = grid.find(table, "id", id).map(|(sheet, row)| (table.to_owned(), Arc::new(sheet.with_only([row]))));
        Gateways::of_piece(grid, &Grid { sheets: own.into_iter().collect() }).name(table, id)
    }

    /// As [`Gateways::check_names`], given an earlier grid that passed.
    pub fn check_new_names(old: &Grid, new: &Grid) -> Result<(), Diagnostics> {
        let [_, come] = old.difference(new);
        let (mut controllers, mut gateways) = (Vec::new(), Vec::new());
        for (table, sheet, rows) in come {
            let (Some(id), gateway) = (sheet.column("id"), sheet.column("gateway")) else { continue };
            for row in rows {
                controllers.extend((table == "controller").then(|| sheet.cell(row, id)));
                gateways.push(format!("{table}/{}", sheet.cell(row, id)));
                gateways.extend(gateway.map(|column| sheet.cell(row, column).to_owned()));
            }
        }
        let has_any = |sheet: &Sheet, column, names: &[&str]| {
            sheet.column(column).is_some_and(|column| !sheet.rows_among(column, names.iter().copied()).is_empty())
        };
        let gateways = Vec::from_iter(gateways.iter().map(String::as_str));
        let may_clash = controllers.iter().any(|name| name.contains('/'))
            || new.sheets.get("controller").is_some_and(|sheet| has_any(sheet, "id", &gateways))
            || new.sheets.values().any(|sheet| has_any(sheet, "gateway", &controllers));
        if may_clash { Gateways::check_names(new) } else { Ok(()) }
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
