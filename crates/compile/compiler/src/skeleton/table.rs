//! A set of rows that only grows, with hash indexes on whichever columns a join asks for.

use std::hash::Hasher;
use std::iter::successors;

use poletop_plan::Word;
use rustc_hash::{FxHashMap, FxHasher};

pub struct Table {
    width: usize,
    words: Vec<Word>,
    /// The first is on all columns.
    indexes: Vec<Index>,
}

/// Chains together the rows whose keys hash alike.
struct Index {
    columns: Vec<usize>,
    newest: FxHashMap<u32, u32>,
    /// The oldest row of a chain names itself.
    older: Vec<u32>,
}

impl Index {
    fn on(columns: Vec<usize>) -> Index {
        Index { columns, newest: FxHashMap::default(), older: Vec::new() }
    }

    fn add(&mut self, row: &[Word]) {
        let hash = hash(self.columns.iter().map(|&column| row[column]));
        let number = self.older.len() as u32;
        self.older.push(self.newest.insert(hash, number).unwrap_or(number));
    }
}

impl Table {
    pub fn new(width: usize) -> Table {
        Table { width, words: Vec::new(), indexes: vec![Index::on((0..width).collect())] }
    }

    pub fn len(&self) -> usize {
        self.indexes[0].older.len()
    }

    pub fn row(&self, row: u32) -> &[Word] {
        &self.words[row as usize * self.width..][..self.width]
    }

    pub fn rows(&self) -> impl Iterator<Item = &[Word]> {
        (0..self.len() as u32).map(|row| self.row(row))
    }

    pub fn find(&self, row: &[Word]) -> Option<u32> {
        self.candidates(0, row.iter().copied()).find(|&candidate| self.row(candidate) == row)
    }

    /// The row's number, new or old.
    pub fn insert(&mut self, row: &[Word]) -> u32 {
        self.find(row).unwrap_or_else(|| {
            self.words.extend_from_slice(row);
            self.indexes.iter_mut().for_each(|index| index.add(row));
            self.len() as u32 - 1
        })
    }

    pub fn absorb(&mut self, other: Table) {
        if self.len() == 0 && self.indexes.len() == 1 {
            *self = other;
        } else {
            other.rows().for_each(|row| _ = self.insert(row));
        }
    }

    pub fn index_on(&mut self, columns: Vec<usize>) -> usize {
        self.indexes.iter().position(|index| index.columns == columns).unwrap_or_else(|| {
            let mut index = Index::on(columns);
            self.rows().for_each(|row| index.add(row));
            self.indexes.push(index);
            self.indexes.len() - 1
        })
    }

    /// Every row with this key, and rarely another.
    pub fn candidates<Key: Iterator<Item = Word>>(
        &self,
        index: usize,
        key: Key,
    ) -> impl Iterator<Item = u32> + use<'_, Key> {
        let index = &self.indexes[index];
        successors(index.newest.get(&hash(key)).copied(), |&row| {
            Some(index.older[row as usize]).filter(|&it| it != row)
        })
    }
}

fn hash(key: impl Iterator<Item = Word>) -> u32 {
    let mut hasher = FxHasher::default();
    key.for_each(|word| hasher.write_i64(word));
    hasher.finish() as u32
}
