//! The SunSpec devices that a grid's `sunspec` columns name.

use std::collections::BTreeMap;

use crate::Roster;
use anyhow::{Context, Result};
use poletop_language::{Diagnostic, Diagnostics, Grid, Sheet};

use poletop_edge::config::SunSpec;

/// By area, since any controller there may come to hold them. `None` if no table has the column.
pub type ByArea = Option<BTreeMap<String, Vec<SunSpec>>>;

pub fn by_area(grid: &Grid, roster: &Roster) -> Result<ByArea, Diagnostics> {
    let sheets: Vec<_> =
        grid.sheets.iter().filter_map(|(table, sheet)| Some((table, sheet, sheet.column("sunspec")?))).collect();
    if sheets.is_empty() {
        return Ok(None);
    }
    let areas: BTreeMap<_, _> = roster.members.iter().map(|member| (member.name.as_str(), &member.area)).collect();
    let buses = grid.sheets.get("bus").into_iter().flat_map(|sheet| {
        (0..sheet.row_count()).filter_map(|row| cell(sheet, row, "id").zip(cell(sheet, row, "controller")))
    });
    let buses: BTreeMap<_, _> = buses.collect();

    let mut devices = BTreeMap::<_, Vec<_>>::new();
    for (table, sheet, column) in sheets {
        for row in (0..sheet.row_count()).filter(|&row| !sheet.cell(row, column).is_empty()) {
            let wrong = |title: String| Diagnostic::error(title).at(sheet.source(), sheet.cell_span(row, column), "");
            let controller = cell(sheet, row, "controller").or_else(|| buses.get(cell(sheet, row, "bus")?).copied());
            let area = controller.and_then(|controller| areas.get(controller));
            let area = area.ok_or_else(|| wrong("neither this row nor its `bus` has a known `controller`".into()))?;
            let device = read(table, sheet, row, column).map_err(|error| wrong(error.to_string()))?;
            devices.entry((*area).clone()).or_default().push(device);
        }
    }
    Ok(Some(devices))
}

fn cell<'a>(sheet: &'a Sheet, row: usize, column: &str) -> Option<&'a str> {
    Some(sheet.cell(row, sheet.column(column)?)).filter(|cell| !cell.is_empty())
}

/// The cell is `host:port` or `host:port/unit`.
fn read(table: &str, sheet: &Sheet, row: usize, column: usize) -> Result<SunSpec> {
    let place = sheet.cell(row, column);
    let (address, unit) = match place.split_once('/') {
        Some((address, unit)) => {
            (address, unit.parse().with_context(|| format!("`{unit}` is not a unit from 0 to 255"))?)
        }
        None => (place, SunSpec::default_unit()),
    };
    Ok(SunSpec {
        device: format!("{table}/{}", cell(sheet, row, "id").context("this row has no `id`")?),
        address: address.parse()?,
        unit,
        nominal_v: cell(sheet, row, "nominal_v").map(str::parse).transpose().context("its `nominal_v` is no number")?,
    })
}
