//! Changes to a grid model. Each gives the same grid back if it names what is not there.

use std::sync::Arc;

use poletop_language::{Grid, Sheet};

/// Gives a bus, or a feeder, to another controller.
pub fn move_row(grid: &Grid, table: &str, key: &str, controller: &str) -> Grid {
    edit(grid, table, |sheet, rows| {
        let (id, owner) = (sheet.column("id")?, sheet.column("controller")?);
        rows.iter_mut().find(|row| row[id] == key)?[owner] = controller.to_owned();
        Some(())
    })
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

fn edit(grid: &Grid, name: &str, change: impl FnOnce(&Sheet, &mut Vec<Vec<String>>) -> Option<()>) -> Grid {
    let edited = grid.sheets.get(name).and_then(|sheet| {
        let mut rows = (0..sheet.row_count()).map(|row| sheet.row(row).map(String::from).collect()).collect();
        change(sheet, &mut rows)?;
        let records = rows.iter().map(|row| row.iter().map(String::as_str).collect::<Vec<_>>());
        Sheet::from_records(format!("{name}.csv"), [sheet.header().collect()].into_iter().chain(records)).ok()
    });
    let mut grid = grid.clone();
    grid.sheets.extend(edited.map(|sheet| (name.to_owned(), Arc::new(sheet))));
    grid
}
