//! Finds the rows of a cell that have a given value, without looking at them all.

use std::ops::Range;

use poletop_number::Compare;
use poletop_plan::{Cell, FAULT, Word};

use crate::arithmetic::holds;

/// So few rows are quicker to read than to search.
pub const FEW_ROWS: u32 = 8;

/// Searches one column of one cell, for as long as a derivation fires.
#[derive(Default)]
pub struct Index {
    /// The numbers of the rows, in the order of the column. Empty until the second search, since one does not pay.
    order: Vec<u32>,
    was_searched: bool,
}

impl Index {
    pub fn clear(&mut self) {
        self.order.clear();
        self.was_searched = false;
    }

    /// Places, for [`Index::row_at`], among which are all the rows that have `word` in `column`. `is_ordered` says that
    /// the cell is in the order of its first column already.
    pub fn find(&mut self, cell: &Cell, is_ordered: bool, column: usize, word: Word) -> Range<usize> {
        let count = cell.count as usize;
        if column >= cell.row(0).len() {
            return 0..count;
        }
        if !(is_ordered && column == 0) && self.order.is_empty() {
            if !std::mem::replace(&mut self.was_searched, true) {
                return 0..count;
            }
            self.order.extend(0..cell.count);
            self.order.sort_unstable_by_key(|&row| cell.row(row as usize)[column]);
        }
        let value = |place| self.row_at(cell, place)[column];
        count_while(count, |place| value(place) < word)..count_while(count, |place| value(place) <= word)
    }

    pub fn row_at<'a>(&self, cell: &'a Cell, place: usize) -> &'a [Word] {
        cell.row(self.order.get(place).map_or(place, |&row| row as usize))
    }
}

/// The row of a cell of running totals that covers exactly the keys for which `key test threshold` holds.
pub fn running_total(cell: &Cell, test: Compare, threshold: Word) -> Option<&[Word]> {
    let passes = |key| key == FAULT || holds(key, test, threshold);
    let passed = count_while(cell.count as usize, |row| passes(cell.row(row)[0]));
    Some(cell.row(passed.checked_sub(1)?))
}

/// How many of `0..count` pass a test that the first few pass and the rest fail.
fn count_while(count: usize, passes: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if passes(middle) { low = middle + 1 } else { high = middle }
    }
    low
}
