//! The grid model: CSV files as they were given, and their rows as one program sees them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;

use crate::{Diagnostic, Diagnostics, Source, Value};

mod amend;
mod attachment;
mod block;
mod cells;
mod facts;
mod gateways;
mod model;
pub(crate) mod names;
mod qualifiers;
mod readings;
mod sep2;
mod sheet;
mod spaces;
mod text;

pub use attachment::Attachment;
pub use gateways::{GatewayChange, Gateways};
pub use model::Model;
pub use readings::Readings;
pub use sep2::Sep2Row;
pub use sheet::Sheet;
pub use text::{CsvText, Splice};

/// How a [`Sheet`] is read, for files that are too large to be one.
pub mod conventions {
    pub use super::cells::{bad_value, may_group_thousands, number};
    pub use super::names::{are_alike, of_file, plain};
    pub use super::qualifiers::{IF_A_REMARK, Qualifier, is_a_label, is_a_remark, rank_as_a_bound, words};
    pub use super::sheet::opening;
}

pub type Row = Box<[Value]>;
/// A row as an operator gives it: text for each column, by name.
pub type NamedRow = BTreeMap<String, String>;

/// A folder of CSV files, by name without `.csv`. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Grid {
    pub sheets: BTreeMap<String, Arc<Sheet>>,
}

impl Grid {
    /// Reads every `.csv` file in a folder.
    pub fn load(folder: &Path) -> Result<Grid, Diagnostics> {
        let paths = std::fs::read_dir(folder)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<std::io::Result<BTreeSet<_>>>())
            .map_err(|error| Diagnostic::error(format!("cannot read the folder {}: {error}", folder.display())))?;
        let mut files = BTreeMap::new();
        for path in &paths {
            let Some(name) = path.file_name().and_then(|file| names::of_file(file.to_str()?)) else { continue };
            if let Some(first) = files.insert(name.clone(), path) {
                let title = format!("{} and {} are both for `{name}`", first.display(), path.display());
                return Err(Diagnostic::error(title).help("remove one of them").into());
            }
        }
        let read = |(name, path): (String, &PathBuf)| {
            (name, Source::read(path, Sheet::MAX_BYTES).and_then(|file| Sheet::parse(file.name, file.text)))
        };
        Grid::collect(Vec::from_iter(files).into_par_iter().map(read).collect::<Vec<_>>().into_iter())
    }

    /// From each file's name (without `.csv`) and text.
    pub fn parse(files: impl IntoIterator<Item = (String, String)>) -> Result<Grid, Diagnostics> {
        Grid::collect(files.into_iter().map(|(name, text)| {
            let sheet = check_name(&name).and_then(|()| Sheet::parse(format!("{name}.csv"), text));
            (name, sheet)
        }))
    }

    /// A grid of one file.
    pub fn of_text(name: &str, text: &CsvText) -> Result<Grid, Diagnostics> {
        check_name(name)?;
        Grid::collect([(name.to_owned(), Sheet::of_text(format!("{name}.csv"), text))].into_iter())
    }

    fn collect(sheets: impl Iterator<Item = (String, Result<Sheet, Diagnostics>)>) -> Result<Grid, Diagnostics> {
        let (mut grid, mut errors) = (Grid::default(), Diagnostics::default());
        for (name, sheet) in sheets {
            match sheet {
                Ok(sheet) => drop(grid.sheets.insert(name, Arc::new(sheet))),
                Err(more) => more.0.into_iter().for_each(|error| errors.add(|| error)),
            }
        }
        errors.or_accept(grid)
    }

    /// Gives the empty cells of a column of `controller.csv` the value for their row, and adds the column if it is missing.
    pub fn describe_controllers<'a>(&mut self, column: &'a str, value: impl Fn(usize) -> &'a str) {
        let Some(sheet) = self.sheets.get_mut("controller") else { return };
        let mut records = vec![Vec::from_iter(sheet.header())];
        records.extend((0..sheet.row_count()).map(|row| sheet.row(row).collect()));
        let at = sheet.column(column).unwrap_or(records[0].len());
        for (number, record) in records.iter_mut().enumerate() {
            record.resize(record.len().max(at + 1), "");
            if record[at].is_empty() {
                record[at] = number.checked_sub(1).map_or(column, &value);
            }
        }
        *sheet = Arc::new(sheet.with_records(records).expect("it was well-formed"));
    }

    /// The rows that only this grid has, and those that only the new one has, by file.
    pub fn difference<'a>(&'a self, new: &'a Grid) -> [Vec<(&'a str, &'a Sheet, Vec<usize>)>; 2] {
        let mut changed = [Vec::new(), Vec::new()];
        for table in BTreeSet::from_iter(self.sheets.keys().chain(new.sheets.keys())) {
            let sheets = [self, new].map(|grid| grid.sheets.get(table).map(Arc::as_ref));
            for (side, rows) in
                Sheet::difference_of(sheets).into_iter().enumerate().filter(|(_, rows)| !rows.is_empty())
            {
                changed[side].extend(sheets[side].map(|sheet| (table.as_str(), sheet, rows)));
            }
        }
        changed
    }

    /// Of all its files.
    pub fn row_count(&self) -> usize {
        self.sheets.values().map(|sheet| sheet.row_count()).sum()
    }

    /// Writes each sheet as `NAME.csv`, making the folder if need be.
    pub fn save(&self, folder: &Path) -> std::io::Result<()> {
        std::fs::create_dir_all(folder)?;
        self.sheets
            .iter()
            .try_for_each(|(name, sheet)| std::fs::write(folder.join(format!("{name}.csv")), sheet.text()))
    }
}

/// Names arrive over the network and become paths in [`Grid::save`].
fn check_name(name: &str) -> Result<(), Diagnostics> {
    if name.is_empty() || name.starts_with('.') || name.contains(['/', '\\', '\0']) {
        let error = Diagnostic::error(format!("{name:?} cannot be the name of a grid file"));
        return Err(error.help("give the table's name alone, with no folder and no `.csv`").into());
    }
    Ok(())
}
