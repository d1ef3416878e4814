//! The controllers of a run. Everything here knows a controller by its row in `controller.csv`.

use poletop_language::Grid;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(pub Vec<Member>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub area: String,
    pub is_pole: bool,
}

impl Roster {
    pub fn of(grid: &Grid) -> Roster {
        let rows = cells(grid, "controller", ["id", "substation", "kind"]);
        let member =
            |[id, area, kind]: [&str; 3]| Member { name: id.into(), area: area.into(), is_pole: kind == "pole" };
        Roster(rows.into_iter().map(member).collect())
    }

    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|member| member.name == name)
    }

    /// In the order of the names, leaving out any that are unknown.
    pub fn indexes_of(&self, names: &[String]) -> Vec<usize> {
        let mut found: FxHashMap<&str, Option<usize>> = names.iter().map(|name| (&**name, None)).collect();
        for (index, member) in self.0.iter().enumerate() {
            if let Some(place) = found.get_mut(&*member.name) {
                place.get_or_insert(index);
            }
        }
        names.iter().filter_map(|name| found[&**name]).collect()
    }
}

/// These columns of each row of a sheet; nothing if the sheet or a column is not there.
pub fn cells<'a, const N: usize>(grid: &'a Grid, sheet: &str, columns: [&str; N]) -> Vec<[&'a str; N]> {
    let Some(sheet) = grid.sheets.get(sheet) else { return Vec::new() };
    let found: Vec<usize> = columns.iter().filter_map(|name| sheet.column(name)).collect();
    let Ok(columns) = <[usize; N]>::try_from(found) else { return Vec::new() };
    (0..sheet.row_count()).map(|row| columns.map(|column| sheet.cell(row, column))).collect()
}
