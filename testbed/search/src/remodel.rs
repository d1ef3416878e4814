//! Changes to a grid model. Each gives the same grid back if it names what is not there.

use std::sync::Arc;

use poletop_language::{Grid, Sheet};

/// Gives a bus, or a feeder, to another controller.
pub fn move_row(grid: &Grid, table: &str, key: &str, controller: &str) -> Grid {
    set_cell(grid, table, key, "controller", controller)
}

/// On the same bus as `like`, and with the same rating.
pub fn add_inverter(grid: &Grid, new: &str, like: &str) -> Grid {
    edit(grid, "inverter", |sheet, rows| {
        let id = sheet.column("id")?;
        let mut row = rows.iter().find(|row| row[id] == like)?.clone();
        row[id] = new.to_owned();
        rows.push(row);
        Some(())
    })
}

/// Puts an inverter on another bus, and so behind another gateway.
pub fn move_inverter(grid: &Grid, inverter: &str, bus: &str) -> Grid {
    set_cell(grid, "inverter", inverter, "bus", bus)
}

/// Puts a bus and its devices behind the gateway of this name, or behind its own if that is empty.
pub fn name_gateway(grid: &Grid, bus: &str, gateway: &str) -> Grid {
    set_cell(&with_column(grid, "bus", "gateway"), "bus", bus, "gateway", gateway)
}

/// Gives the row that it had as well.
pub fn remove_inverter(grid: &Grid, inverter: &str) -> (Grid, Option<Vec<String>>) {
    let mut removed = None;
    let grid = edit(grid, "inverter", |sheet, rows| {
        let id = sheet.column("id")?;
        removed = Some(rows.remove(rows.iter().position(|row| row[id] == inverter)?));
        Some(())
    });
    (grid, removed)
}

pub fn restore_inverter(grid: &Grid, row: Vec<String>) -> Grid {
    edit(grid, "inverter", |_, rows| {
        rows.push(row);
        Some(())
    })
}

fn set_cell(grid: &Grid, table: &str, key: &str, column: &str, value: &str) -> Grid {
    edit(grid, table, |sheet, rows| {
        let (id, column) = (sheet.column("id")?, sheet.column(column)?);
        rows.iter_mut().find(|row| row[id] == key)?[column] = value.to_owned();
        Some(())
    })
}

/// Its cells are empty, unless the table has it already.
fn with_column(grid: &Grid, table: &str, column: &str) -> Grid {
    let widened = grid.sheets.get(table).filter(|sheet| sheet.column(column).is_none()).and_then(|sheet| {
        let rows = (0..sheet.row_count()).map(|row| Vec::from_iter(sheet.row(row).chain([""])));
        let header = Vec::from_iter(sheet.header().chain([column]));
        Sheet::from_records(format!("{table}.csv"), [header].into_iter().chain(rows)).ok()
    });
    with_sheet(grid, table, widened)
}

fn with_sheet(grid: &Grid, name: &str, sheet: Option<Sheet>) -> Grid {
    let mut grid = grid.clone();
    grid.sheets.extend(sheet.map(|sheet| (name.to_owned(), Arc::new(sheet))));
    grid
}

fn edit(grid: &Grid, name: &str, change: impl FnOnce(&Sheet, &mut Vec<Vec<String>>) -> Option<()>) -> Grid {
    let edited = grid.sheets.get(name).and_then(|sheet| {
        let mut rows = (0..sheet.row_count()).map(|row| sheet.row(row).map(String::from).collect()).collect();
        change(sheet, &mut rows)?;
        let records = rows.iter().map(|row| row.iter().map(String::as_str).collect::<Vec<_>>());
        Sheet::from_records(format!("{name}.csv"), [sheet.header().collect()].into_iter().chain(records)).ok()
    });
    with_sheet(grid, name, edited)
}
