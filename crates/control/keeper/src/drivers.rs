//! What the driver of each device can write, as far as the grid model says.

use poletop_language::Grid;

/// The ids of the devices in `table` whose driver cannot write `output`.
///
/// A device with a `sunspec` address takes only `limit` and `reactive`. Any other is taken to have every output, since
/// its gateway or its register map is not in the grid model.
pub fn cannot_write<'a>(grid: &'a Grid, table: &str, output: &str) -> Vec<&'a str> {
    let Some(sheet) = grid.sheets.get(table).filter(|_| !matches!(output, "limit" | "reactive")) else {
        return Vec::new();
    };
    let Some((id, sunspec)) = sheet.column("id").zip(sheet.column("sunspec")) else { return Vec::new() };
    (0..sheet.row_count()).filter(|&row| !sheet.cell(row, sunspec).is_empty()).map(|row| sheet.cell(row, id)).collect()
}
