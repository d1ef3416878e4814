//! Combines rows into a cell. A union is an aggregate whose columns are all its group, so one piece of code does both.

use poletop_number::{Fault, Number};
use poletop_plan::{Cell, FAULT, Fold, Word};
use smallvec::SmallVec;

/// A total is kept as a high and a low word, summed apart, which is exact for two thousand million terms.
const HIGH: Word = 1 << 32;

/// Holds rows in the form of a share: see [`Fold::share_width`].
pub struct Merger<'a> {
    folds: &'a [Fold],
    cell: Cell,
}

impl<'a> Merger<'a> {
    pub fn new(folds: &'a [Fold]) -> Self {
        Merger { folds, cell: Cell::default() }
    }

    /// How many it holds.
    pub fn words(&self) -> usize {
        self.cell.words.len()
    }

    /// Adds one binding's values, one for each fold.
    pub fn add_row(&mut self, row: &[Word]) {
        let mut share = SmallVec::<[Word; 8]>::new();
        for (fold, &word) in self.folds.iter().zip(row) {
            match fold {
                Fold::Group | Fold::Rising | Fold::Falling | Fold::Min | Fold::Max => share.push(word),
                Fold::Count => share.push(1),
                Fold::Sum => share.extend([word / HIGH, word % HIGH]),
                Fold::Avg => share.extend([word / HIGH, word % HIGH, 1]),
            }
        }
        self.add_share(&share);
    }

    /// Merges with the last row if it can. That is all a cell with one group ever needs; `into_share` does the rest.
    pub fn add_share(&mut self, row: &[Word]) {
        let last = self.cell.words.len().saturating_sub(row.len());
        if self.cell.count > 0 && group(self.folds, &self.cell.words[last..]).eq(group(self.folds, row)) {
            combine(self.folds, &mut self.cell.words[last..], row);
        } else {
            self.cell.words.extend(row.iter().copied());
            self.cell.count += 1;
        }
    }

    /// One row for each group, in order, so that equal sets are equal cells.
    pub fn into_share(self) -> Cell {
        if self.cell.count < 2 {
            return self.cell;
        }
        let mut rows: SmallVec<[&[Word]; 8]> = self.cell.rows().collect();
        // This sort is quick on the sorted runs that children send. Most rows differ in their first word.
        let leads = self.folds.first().is_some_and(|fold| fold.is_group());
        let by_group = |a: &[Word], b: &[Word]| group(self.folds, a).cmp(group(self.folds, b));
        rows.sort_by(|a, b| if leads && a[0] != b[0] { a[0].cmp(&b[0]) } else { by_group(a, b) });
        let mut sorted = Merger::new(self.folds);
        rows.into_iter().for_each(|row| sorted.add_share(row));
        sorted.cell
    }

    /// The rows as rules see them.
    pub fn into_whole(self) -> Result<Cell, Fault> {
        let folds = self.folds;
        let share = self.into_share();
        if Fold::are_running(folds) {
            return Ok(running_totals(folds, &share));
        }
        if folds.iter().all(|fold| matches!(fold, Fold::Group | Fold::Min | Fold::Max)) {
            return Ok(share);
        }
        let mut whole = Cell { count: share.count, ..Cell::default() };
        for (fold, words) in share.rows().flat_map(|row| columns(folds, row)) {
            whole.words.push(result(fold, words)?);
        }
        Ok(whole)
    }
}

/// The share of a sum or an average whose terms are `count` times the same.
pub fn repeated(fold: Fold, term: Word, count: Word) -> impl Iterator<Item = Word> {
    [(term / HIGH).wrapping_mul(count), (term % HIGH).wrapping_mul(count), count].into_iter().take(fold.share_width())
}

/// No total is finished here, since only those that a rule looks up must be in range.
fn running_totals(folds: &[Fold], share: &Cell) -> Cell {
    let (count, width) = (share.count as usize, Fold::width(folds, false));
    let mut totals = Cell { count: share.count, ..Cell::default() };
    // A key that could not be computed is the least word, and it stays first in either order.
    let faults = usize::from(share.words.first() == Some(&FAULT));
    for at in 0..count {
        let from = if folds[0] == Fold::Rising || at < faults { at } else { count - 1 - (at - faults) };
        totals.words.extend_from_slice(share.row(from));
        if at > 0 {
            let (before, row) = totals.words[(at - 1) * width..].split_at_mut(width);
            combine(folds, row, before);
        }
    }
    totals
}

fn columns<'a>(folds: &'a [Fold], mut row: &'a [Word]) -> impl Iterator<Item = (Fold, &'a [Word])> {
    folds.iter().map(move |&fold| {
        let words;
        (words, row) = row.split_at(fold.share_width());
        (fold, words)
    })
}

fn group<'a>(folds: &'a [Fold], row: &'a [Word]) -> impl Iterator<Item = Word> {
    columns(folds, row).filter(|(fold, _)| fold.is_group()).map(|(_, words)| words[0])
}

fn combine(folds: &[Fold], into: &mut [Word], row: &[Word]) {
    let mut at = 0;
    for fold in folds {
        for _ in 0..fold.share_width() {
            into[at] = match fold {
                Fold::Group | Fold::Rising | Fold::Falling => into[at],
                Fold::Min => into[at].min(row[at]),
                Fold::Max => into[at].max(row[at]),
                // Only a lying child can make this wrap.
                Fold::Count | Fold::Sum | Fold::Avg => into[at].wrapping_add(row[at]),
            };
            at += 1;
        }
    }
}

fn result(fold: Fold, words: &[Word]) -> Result<Word, Fault> {
    let total = || Number::from_millionths(i128::from(words[0]) * i128::from(HIGH) + i128::from(words[1]));
    match fold {
        Fold::Group | Fold::Rising | Fold::Falling | Fold::Min | Fold::Max => Ok(words[0]),
        Fold::Count => Number::from_integer(words[0]).map(Number::millionths),
        Fold::Sum => total().map(Number::millionths),
        Fold::Avg => total()?.millionths().checked_div(words[2]).ok_or(Fault::DivisionByZero),
    }
}
