//! Cells on the wire: two bits of status for each, then the values.

use poletop_plan::{Cell, Field, Rows, Word};

use crate::Malformed;

const EMPTY: u8 = 0;
const ONE: u8 = 1;
/// A count of rows comes before the values.
const MANY: u8 = 2;
const MARKED: u8 = 3;

/// The fields that are not `is_sent` go as empty.
pub fn encode(fields: &[Field], cells: &[Cell], is_sent: impl Fn(&Field) -> bool) -> Rows {
    let mut rows = Rows::of_shape(fields.len().div_ceil(4));
    for (index, field) in fields.iter().enumerate().filter(|(_, field)| is_sent(field)) {
        let cell = &cells[field.cell as usize];
        rows.shape[index / 4] |= status(cell) << (index % 4 * 2);
        rows.push((status(cell) == MANY).then_some(cell.count.into()));
        rows.push(sent_words(field, cell).flatten().map(|at| cell.words[at]));
    }
    rows
}

pub fn all_marked(fields: &[Field]) -> Rows {
    let mut rows = Rows::of_shape(fields.len().div_ceil(4));
    (0..fields.len()).for_each(|index| rows.shape[index / 4] |= MARKED << (index % 4 * 2));
    rows
}

/// For each word that a cell adds to a frame, its place among the cell's words. `None` is the count of many rows.
pub fn sent_words(field: &Field, cell: &Cell) -> impl Iterator<Item = Option<usize>> + use<> {
    let (field, status) = (*field, status(cell));
    let values = (0..cell.words.len()).filter(move |at| travels(&field, at % field.width.max(1) as usize, status));
    (status == MANY).then_some(None).into_iter().chain(values.map(Some))
}

/// Replaces `cells` with one for each field. Work and memory are bounded by the plan and the length of `rows`.
pub fn decode(fields: &[Field], rows: &Rows, cells: &mut Vec<Cell>) -> Result<(), Malformed> {
    if rows.shape.len() != fields.len().div_ceil(4) {
        return Err(Malformed);
    }
    let mut words = rows.words.iter().copied();
    cells.clear();
    for (index, field) in fields.iter().enumerate() {
        cells.push(match rows.shape[index / 4] >> (index % 4 * 2) & 3 {
            EMPTY => Cell::default(),
            MARKED => Cell::mark(),
            status => take_rows(field, status, &mut words).ok_or(Malformed)?,
        });
    }
    words.next().map_or(Ok(()), |_| Err(Malformed))
}

fn status(cell: &Cell) -> u8 {
    if cell.marked { MARKED } else { cell.count.min(MANY.into()) as u8 }
}

fn take_rows(field: &Field, status: u8, words: &mut impl Iterator<Item = Word>) -> Option<Cell> {
    let count = match status {
        ONE => 1,
        _ => u32::try_from(words.next()?).ok().filter(|&count| count > 1 && field.width > 0)?,
    };
    if count > field.most_rows {
        return None;
    }
    let mut cell = Cell { count, ..Cell::default() };
    for column in (0..count).flat_map(|_| 0..field.width as usize) {
        cell.words.push(if travels(field, column, status) { words.next()? } else { 0 });
    }
    Some(cell)
}

/// Each of many rows costs at least a word, so that a short frame cannot claim millions of them.
fn travels(field: &Field, column: usize, status: u8) -> bool {
    column >= 64 || field.unread >> column & 1 == 0 || (column == 0 && status == MANY)
}
