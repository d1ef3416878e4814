//! The part of a large grid that one process needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Grid, Sheet};

use crate::{Happening, Request, Scenario};

/// All that hangs from these rows of a table, which itself stays whole. A column that is named for a table, as `bus` and `to_bus` are,
/// ties its row to that table's. Rows with no such tie stay.
pub fn within(grid: &Grid, table: &str, ids: &BTreeSet<String>) -> Grid {
    let (mut grid, mut news) = (grid.clone(), BTreeMap::from([(table.to_owned(), ids.clone())]));
    while let Some((named, kept)) = news.pop_first() {
        for (name, sheet) in grid.sheets.iter_mut().filter(|(name, _)| *name != table) {
            let Some(less) = rows_that_name(sheet, &named, &kept) else { continue };
            if let Some(id) = less.column("id") {
                news.insert(name.clone(), (0..less.row_count()).map(|row| less.cell(row, id).to_owned()).collect());
            }
            *sheet = Arc::new(less);
        }
    }
    grid
}

impl Scenario {
    /// With only these feeders in each of its grids.
    pub fn keep_feeders(&mut self, feeders: &BTreeSet<String>) {
        let later = self.events.iter_mut().filter_map(|event| match &mut event.happening {
            Happening::Operator(Request::Deploy { grid, .. }) => grid.as_mut(),
            _ => None,
        });
        for grid in later.chain([&mut self.grid]) {
            *grid = within(grid, "feeder", feeders);
            if let Some((sheet, id)) = grid.sheets.get_mut("feeder").and_then(|it| it.column("id").map(|id| (it, id))) {
                *sheet = Arc::new(sheet.with_only(sheet.rows_among(id, feeders.iter().map(String::as_str))));
            }
        }
    }
}

/// `None` if that is all of them.
fn rows_that_name(sheet: &Sheet, table: &str, kept: &BTreeSet<String>) -> Option<Sheet> {
    let is_a_tie = |name: &str| name.strip_suffix(table).is_some_and(|rest| rest.is_empty() || rest.ends_with('_'));
    let ties = Vec::from_iter((0..).zip(sheet.header()).filter(|(_, name)| is_a_tie(name)).map(|(column, _)| column));
    let stays =
        |row: &usize| ties.iter().map(|&tie| sheet.cell(*row, tie)).all(|id| id.is_empty() || kept.contains(id));
    let rows = Vec::from_iter((0..sheet.row_count()).filter(stays));
    (rows.len() < sheet.row_count()).then(|| sheet.with_only(rows))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cells;

    #[test]
    fn rows_go_with_the_rows_that_they_name() {
        let files = [
            ("controller", "id,substation,kind\na,north,substation\nb,south,substation\n"),
            ("bus", "id,controller\na1,a\na2,a\nb1,b\nb2,b\n"),
            ("line", "from_bus,to_bus\na1,a2\nb1,b2\n"),
            ("inverter", "id,bus\ni,a2\nj,b2\n"),
            ("exempt", "inverter\ni\nj\n"),
            ("cap", "kw\n5\n"),
        ];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let south = within(&grid, "controller", &BTreeSet::from(["b".to_owned()]));
        let column = |sheet, column| cells(&south, sheet, [column]).concat().join(" ");
        assert_eq!([column("controller", "id"), column("bus", "id"), column("line", "to_bus")], ["a b", "b1 b2", "b2"]);
        assert_eq!([column("inverter", "id"), column("exempt", "inverter"), column("cap", "kw")], ["j", "j", "5"]);
    }
}
