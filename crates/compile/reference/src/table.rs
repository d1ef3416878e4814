//! Sets of rows, with the indexes that joins ask for.

use std::sync::Arc;

use indexmap::IndexSet;
use poletop_language::{Number, Value};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

/// A [`Value`] that borrows its text from the program or the model, and so is free to copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cell<'p> {
    Number(Number),
    Text(&'p str),
}

pub type Row<'p> = Box<[Cell<'p>]>;
/// The values that a lookup asks for.
pub type Key<'p> = SmallVec<[Cell<'p>; 4]>;

/// By relation. A run shares the static tables, and copies only the empty ones that it fills.
pub type Tables<'p> = Vec<Arc<Table<'p>>>;

impl<'p> Cell<'p> {
    /// What the skeleton has in each measured column, so that its rows keep their shape.
    pub const DROPPED: Cell<'p> = Cell::Number(Number::ZERO);

    pub fn of(value: &'p Value) -> Self {
        match value {
            Value::Number(number) => Cell::Number(*number),
            Value::Text(text) => Cell::Text(text),
        }
    }

    pub fn value(self) -> Value {
        match self {
            Cell::Number(number) => Value::Number(number),
            Cell::Text(text) => Value::Text(text.into()),
        }
    }

    pub fn number(self) -> Number {
        match self {
            Cell::Number(number) => number,
            Cell::Text(_) => unreachable!("a checked program does no arithmetic on text"),
        }
    }

    pub fn text(self) -> &'p str {
        match self {
            Cell::Text(text) => text,
            Cell::Number(_) => unreachable!("a checked program has only text as ids"),
        }
    }
}

/// Rows are numbered in the order that they came, and never leave.
#[derive(Clone, Default)]
pub struct Table<'p> {
    pub rows: IndexSet<Row<'p>, FxBuildHasher>,
    indexes: Vec<Index<'p>>,
}

#[derive(Clone)]
struct Index<'p> {
    columns: Vec<usize>,
    numbers: FxHashMap<Row<'p>, SmallVec<[usize; 2]>>,
}

impl<'p> Index<'p> {
    fn add(&mut self, row: &Row<'p>, number: usize) {
        self.numbers.entry(self.columns.iter().map(|&column| row[column]).collect()).or_default().push(number);
    }
}

impl<'p> Table<'p> {
    pub fn insert(&mut self, row: Row<'p>) {
        if let (number, true) = self.rows.insert_full(row) {
            self.indexes.iter_mut().for_each(|index| index.add(&self.rows[number], number));
        }
    }

    pub fn index_by(&mut self, columns: &[usize]) {
        if self.indexes.iter().all(|index| index.columns != columns) {
            let mut index = Index { columns: columns.to_vec(), numbers: FxHashMap::default() };
            self.rows.iter().enumerate().for_each(|(number, row)| index.add(row, number));
            self.indexes.push(index);
        }
    }

    /// The numbers, ascending, of the rows that have `key` in `columns`.
    pub fn matching(&self, columns: &[usize], key: &[Cell<'p>]) -> &[usize] {
        let index = self.indexes.iter().find(|index| index.columns == columns).expect("indexed when prepared");
        index.numbers.get(key).map_or(&[], |numbers| numbers)
    }
}
