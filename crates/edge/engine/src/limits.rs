//! Whether a gateway's cells are within their [`Limit`]s.

use poletop_plan::{Cell, Child, ColumnLimit, Field, Interval, Limit, Rows};

use crate::frame;
use crate::merge::total;

/// Whether the rows fit the plan, and some readings could have given them.
pub fn is_credible(child: &Child, rows: &Rows) -> bool {
    let mut cells = Vec::new();
    frame::decode(&child.up, rows, &mut cells).is_ok() && are_within_limits(child, &cells, |_| true)
}

pub fn are_within_limits(child: &Child, cells: &[Cell], is_sent: impl Fn(&Field) -> bool) -> bool {
    let mut sent = child.up.iter().zip(cells).zip(child.limits.iter()).filter(|((field, _), _)| is_sent(field));
    sent.all(|((field, cell), limit)| is_within(limit, field, cell))
}

fn is_within(limit: &Limit, field: &Field, cell: &Cell) -> bool {
    if cell.marked || cell.count == 0 {
        return if cell.marked { limit.may_be_marked } else { limit.may_be_empty };
    }
    let mut at = 0;
    for &column in &limit.columns {
        let width = match column {
            ColumnLimit::Value(_) | ColumnLimit::Count(_) => 1,
            ColumnLimit::Total { .. } => 2,
            ColumnLimit::Mean { .. } => 3,
        };
        let is_unread = field.unread.unbounded_shr(at as u32) & 1 == 1;
        if at + width > field.width as usize || !is_unread && !holds(column, cell.rows().map(|row| &row[at..])) {
            return false;
        }
        at += width;
    }
    true
}

/// Each row begins with the column's words.
fn holds<'a>(column: ColumnLimit, rows: impl Iterator<Item = &'a [i64]>) -> bool {
    let wide = |it: Interval, times: i64| [it.low, it.high].map(|end| i128::from(end) * i128::from(times));
    let is_between = |[low, high]: [i128; 2], value| (low..=high).contains(&value);
    // Those of the rows that are below zero, and above.
    let mut sums = [0; 2];
    for words in rows {
        let (ends, amount) = match column {
            ColumnLimit::Value(values) if values.contains(words[0]) => continue,
            ColumnLimit::Value(_) => return false,
            ColumnLimit::Count(count) => (wide(count, 1), words[0].into()),
            ColumnLimit::Total { low, high } => ([low, high], total(words)),
            ColumnLimit::Mean { each, .. } if !is_between(wide(each, words[2]), total(words)) => return false,
            ColumnLimit::Mean { count, .. } => (wide(count, 1), words[2].into()),
        };
        // A low word that no million terms could give might cancel a high one here, and wrap round as shares are merged.
        let could_wrap = !matches!(column, ColumnLimit::Count(_)) && words[1].unsigned_abs() >> 52 != 0;
        let sum = &mut sums[usize::from(amount > 0)];
        *sum += amount;
        if could_wrap || !is_between(ends, amount) || !is_between(ends, *sum) {
            return false;
        }
    }
    true
}
