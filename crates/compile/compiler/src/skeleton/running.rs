//! Running totals of static rows, which the compiler works out itself. See [`crate::running`].
//!
//! A table of them has the shared columns, the key, and then the totals. It is sorted, so a join can search it.

use std::cmp::Ordering;
use std::ops::Range;

use poletop_engine::arithmetic::{binary, holds};
use poletop_language::{Aggregate, Binary, Compare, Diagnostic, Rule};
use poletop_plan::Word;

use super::{Skeleton, Table};

impl Skeleton<'_> {
    /// Sorts the rows that `rule` has collected, and makes each total include those before it.
    pub(super) fn accumulate(&mut self, rule: &Rule, test: Compare) -> Result<(), Diagnostic> {
        let key = rule.terms.iter().filter(|term| term.aggregate().is_none()).count() - 1;
        let is_rising = matches!(test, Compare::Lt | Compare::Le);
        let mut rows: Vec<Vec<Word>> = self.tables[rule.head].rows().map(<[_]>::to_vec).collect();
        rows.sort_unstable_by(|a, b| {
            a[..key].cmp(&b[..key]).then(if is_rising { a[key].cmp(&b[key]) } else { b[key].cmp(&a[key]) })
        });
        let mut table = Table::new(rule.terms.len());
        for at in 0..rows.len() {
            let continues = at > 0 && rows[at - 1][..key] == rows[at][..key];
            for column in (key + 1..rule.terms.len()).filter(|_| continues) {
                let (before, own) = (rows[at - 1][column], rows[at][column]);
                rows[at][column] = match rule.terms[column].aggregate() {
                    Some(Aggregate::Min) => before.min(own),
                    Some(Aggregate::Max) => before.max(own),
                    _ => binary(Binary::Add, before, own).map_err(|fault| Diagnostic::error(fault.to_string()))?,
                };
            }
            table.insert(&rows[at]);
        }
        self.tables[rule.head] = table;
        Ok(())
    }
}

/// The row, if any, that covers exactly the keys for which `key test threshold` holds, among those that begin `shared`.
pub fn search(table: &Table, shared: &[Word], test: Compare, threshold: Word) -> Range<u32> {
    let (key, mut low, mut high) = (shared.len(), 0, table.len() as u32);
    while low < high {
        let middle = low.midpoint(high);
        let (row, order) = (table.row(middle), table.row(middle)[..key].cmp(shared));
        if order == Ordering::Less || order == Ordering::Equal && holds(row[key], test, threshold) {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    if low > 0 && table.row(low - 1)[..key] == *shared { low - 1..low } else { low..low }
}
