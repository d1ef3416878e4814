//! Cells on the wire: two bits of status for each, then its values, [packed](poletop_plan::packing).
//!
//! Both ends know the skeleton, so no keys travel.

use std::hash::Hasher;

use poletop_plan::packing::{pack, unpack};
use poletop_plan::{Cell, Field, Word};
use smallvec::SmallVec;

use crate::derive::Cells;
use crate::{Malformed, Rows};

const EMPTY: u8 = 0;
const ONE: u8 = 1;
/// A count of rows comes before the values.
const MANY: u8 = 2;
const MARKED: u8 = 3;

pub fn encode(fields: &[Field], cells: Cells) -> Rows {
    let mut bytes = SmallVec::<[u8; 64]>::from_elem(0, fields.len().div_ceil(4));
    let mut shape = rustc_hash::FxHasher::default();
    for (index, field) in fields.iter().enumerate() {
        let cell = cells.get(field.cell);
        let status = if cell.marked { MARKED } else { cell.count.min(MANY.into()) as u8 };
        bytes[index / 4] |= status << (index % 4 * 2);
        shape.write_u8(presence(cell));
        if status == MANY {
            pack(&[cell.count.into()], &mut bytes);
        }
        let sent =
            cell.rows().flat_map(|row| row.iter().enumerate()).filter(|(column, _)| travels(field, *column, status));
        pack(&SmallVec::<[Word; 8]>::from_iter(sent.map(|(_, &word)| word)), &mut bytes);
    }
    Rows { bytes: bytes.as_slice().into(), shape: shape.finish() }
}

/// Replaces `cells` with one for each field. Work and memory are bounded by the plan and the length of `bytes`.
pub fn decode(fields: &[Field], bytes: &[u8], cells: &mut Vec<Cell>) -> Result<(), Malformed> {
    let (statuses, mut rest) = bytes.split_at_checked(fields.len().div_ceil(4)).ok_or(Malformed)?;
    cells.clear();
    for (index, field) in fields.iter().enumerate() {
        cells.push(match statuses[index / 4] >> (index % 4 * 2) & 3 {
            EMPTY => Cell::default(),
            MARKED => Cell::mark(),
            status => take_rows(field, status, &mut rest)?,
        });
    }
    if rest.is_empty() { Ok(()) } else { Err(Malformed) }
}

/// All that a cell adds to the shape of a frame.
pub fn presence(cell: &Cell) -> u8 {
    if cell.marked { MARKED } else { u8::from(cell.count > 0) }
}

fn take_rows(field: &Field, status: u8, bytes: &mut &[u8]) -> Result<Cell, Malformed> {
    let count = match status {
        ONE => 1,
        _ => u32::try_from(take(bytes)?).ok().filter(|&count| count > 1 && field.width > 0).ok_or(Malformed)?,
    };
    if count > field.most_rows {
        return Err(Malformed);
    }
    let sent = (0..field.width as usize).filter(|&column| travels(field, column, status)).count();
    let mut words = SmallVec::<[Word; 8]>::new();
    unpack(bytes, sent.saturating_mul(count as usize), &mut words).ok_or(Malformed)?;
    let (mut cell, mut words) = (Cell { count, ..Cell::default() }, words.into_iter());
    for column in (0..count).flat_map(|_| 0..field.width as usize) {
        cell.words.push(if travels(field, column, status) { words.next().ok_or(Malformed)? } else { 0 });
    }
    Ok(cell)
}

/// Each of many rows costs at least a bit, so that a short frame cannot claim millions of them.
fn travels(field: &Field, column: usize, status: u8) -> bool {
    column >= 64 || field.unread >> column & 1 == 0 || (column == 0 && status == MANY)
}

fn take(bytes: &mut &[u8]) -> Result<Word, Malformed> {
    let word;
    (word, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    Ok(word)
}
