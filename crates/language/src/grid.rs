//! The grid model: CSV files as they were given, and their rows as one program sees them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use crate::{Diagnostics, Number, Program, Value};

pub type Row = Box<[Value]>;
/// A row as an operator gives it: text for each column, by name.
pub type NamedRow = BTreeMap<String, String>;

/// A folder of CSV files, by name without `.csv`. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Grid {
    pub sheets: BTreeMap<String, Arc<Sheet>>,
}

/// One well-formed CSV file, not yet typed.
#[derive(Debug)]
pub struct Sheet {}

impl Sheet {
    pub fn text(&self) -> &str {
        todo!()
    }
    pub fn column(&self, _name: &str) -> Option<usize> {
        todo!()
    }
    pub fn row_count(&self) -> usize {
        todo!()
    }
    pub fn cell(&self, _row: usize, _column: usize) -> &str {
        todo!()
    }
}

impl Grid {
    pub fn load(_folder: &Path) -> Result<Grid, Diagnostics> {
        todo!()
    }
    /// From each file's name (without `.csv`) and text.
    pub fn parse(_files: impl IntoIterator<Item = (String, String)>) -> Result<Grid, Diagnostics> {
        todo!()
    }
    pub fn save(&self, _folder: &Path) -> std::io::Result<()> {
        todo!()
    }
    /// This grid with a row of a fact added, or replaced if its key is there.
    pub fn put(&self, _program: &Program, _fact: &str, _row: &NamedRow) -> Result<Grid, Diagnostics> {
        todo!()
    }
    /// This grid without the row of a fact that has this key.
    pub fn delete(&self, _program: &Program, _fact: &str, _row: &NamedRow) -> Result<Grid, Diagnostics> {
        todo!()
    }
}

/// The rows of a program's tables and facts: typed, with unique keys, every id naming a row, and every row at a
/// controller.
#[derive(Debug)]
pub struct Model {
    /// By relation; empty for all but tables and facts.
    pub rows: Vec<Vec<Row>>,
    pub warnings: Diagnostics,
}

impl Model {
    pub fn bind(_program: &Program, _grid: &Grid) -> Result<Model, Diagnostics> {
        todo!()
    }
}

/// One reading, or none, from each device.
#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// By input name and then device id: the value columns, in the program's order.
    pub inputs: BTreeMap<String, BTreeMap<Arc<str>, Vec<Number>>>,
}

impl Readings {
    /// From `NAME.csv` for each input.
    pub fn bind(_program: &Program, _model: &Model, _files: &Grid) -> Result<Readings, Diagnostics> {
        todo!()
    }
}
