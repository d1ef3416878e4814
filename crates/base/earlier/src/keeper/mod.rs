//! A keeper's log. Each format has its own types and its own replay.

mod format2;
pub mod format3;
pub mod format4;
pub mod format5;
#[cfg(test)]
mod tests;
mod two_logs;

use std::time::Duration;

use format3::{DiskRecord, Entry, Program};
pub use two_logs::{Joined, join};

use crate::format3::Millionths;
use crate::whole;

/// All that a log holds, committed or not, as the build that wrote it would have had at its next start.
#[derive(Debug, PartialEq)]
pub struct Log<Ledger = format4::Ledger> {
    pub ledger: Ledger,
    /// The last era that its keeper pledged itself to.
    pub promised: u64,
    /// The keepers' time, and the calendar's.
    pub mark: Option<(Duration, Duration)>,
    /// How many records at its end were damaged.
    pub unreadable: usize,
}

/// Gives what a stored program declares. A few steps depend on that, and only today's parser can say.
pub type Declarations<'a> = &'a dyn Fn(&Program) -> Option<Vec<Declaration>>;

pub struct Declaration {
    pub name: String,
    pub kind: Declared,
    pub columns: Vec<Column>,
}

#[derive(PartialEq)]
pub enum Declared {
    /// So many leading columns are its key.
    Fact {
        key: usize,
    },
    State {
        table: String,
        is_kept: bool,
    },
}

pub struct Column {
    pub name: String,
    pub is_number: bool,
    pub start: Option<Millionths>,
}

/// The format of the disk that begins with this record, if it is sound and of an earlier release.
pub fn format_of(first: &[u8]) -> Option<u32> {
    KEYS.into_iter().find(|(_, key)| checked(key, first).is_some()).map(|(format, _)| format)
}

/// Of the checksum that ends each record. Nothing else in a record says which format it is.
const KEYS: [(u32, &str); 4] = [(2, format2::KEY), (3, format3::KEY), (4, format4::KEY), (5, format5::KEY)];

/// `None` unless the disk is of format 4 or before, and all of it that is not damaged can be read.
pub fn read(records: &[Vec<u8>], keeper: &str, declarations: Declarations) -> Option<Log> {
    replayed(records, |format, first, entries| match format {
        2 => replay3(format2::ledger(first)?, entries, format2::step, keeper)?.upgrade(declarations),
        3 => replay3(format3::ledger(first)?, entries, format3::step, keeper)?.upgrade(declarations),
        4 => replay4(whole(first)?, entries, keeper, declarations),
        _ => None,
    })
}

/// The same for format 5.
pub fn read5(records: &[Vec<u8>], keeper: &str, linker: format5::Linker) -> Option<Log<format5::Ledger>> {
    replayed(records, |format, first, entries| {
        let mut ledger: format5::Ledger = whole(first).filter(|_| format == 5)?;
        for entry in standing(ledger.index, entries)? {
            match format5::step(&entry.step)? {
                format5::Step::Unseat if has_no_seat(keeper, &ledger.voters) => break,
                step => ledger.apply(entry.term, entry.index, step, linker)?,
            }
        }
        ledger.content.facts.settle();
        Some(ledger)
    })
}

impl From<Log> for Log<format5::Ledger> {
    fn from(Log { ledger, promised, mark, unreadable }: Log) -> Self {
        Log { ledger: ledger.into(), promised, mark, unreadable }
    }
}

/// `replay` is given the format, the last whole ledger, and the entries since.
fn replayed<Ledger>(
    records: &[Vec<u8>],
    replay: impl FnOnce(u32, &[u8], Vec<Entry>) -> Option<Ledger>,
) -> Option<Log<Ledger>> {
    let format = format_of(records.first()?)?;
    let (_, key) = KEYS.into_iter().find(|&(known, _)| known == format)?;
    let sound = records.iter().map_while(|bytes| checked(key, bytes));
    let sound: Vec<DiskRecord> = sound.map(whole).collect::<Option<_>>()?;
    let (&DiskRecord { promised, mark, .. }, unreadable) = (sound.last()?, records.len() - sound.len());
    let begins = sound.iter().rposition(|record| record.ledger.is_some())?;
    let mut sound = sound.into_iter().skip(begins).peekable();
    let first = sound.peek_mut()?.ledger.take()?;
    let ledger = replay(format, &first, sound.flat_map(|record| record.entries).collect())?;
    Some(Log { ledger, promised, mark, unreadable })
}

fn replay3(
    mut ledger: format3::Ledger,
    entries: Vec<Entry>,
    decode: fn(&[u8]) -> Option<format3::Step>,
    keeper: &str,
) -> Option<format3::Ledger> {
    for entry in standing(ledger.index, entries)? {
        match if entry.step.is_empty() { format3::Step::Mark } else { decode(&entry.step)? } {
            format3::Step::Unseat if has_no_seat(keeper, &ledger.voters) => break,
            step => ledger.apply(entry.term, entry.index, step),
        }
    }
    Some(ledger)
}

fn replay4(
    mut ledger: format4::Ledger,
    entries: Vec<Entry>,
    keeper: &str,
    declarations: Declarations,
) -> Option<format4::Ledger> {
    for entry in standing(ledger.index, entries)? {
        match format4::step(&entry.step)? {
            format4::Step::Unseat if has_no_seat(keeper, &ledger.voters) => break,
            step => ledger.apply(entry.term, entry.index, step, declarations)?,
        }
    }
    ledger.content.facts.settle();
    Some(ledger)
}

/// An entry takes the place of any with its index or a later one. `None` if there is a gap.
fn standing(applied: u64, written: Vec<Entry>) -> Option<Vec<Entry>> {
    let mut entries = Vec::new();
    for entry in written {
        let place = usize::try_from(entry.index.checked_sub(applied.checked_add(1)?)?).ok()?;
        entries.get(..place)?;
        entries.truncate(place);
        entries.push(entry);
    }
    Some(entries)
}

/// A keeper that was losing its seat kept it until a leader said otherwise.
fn has_no_seat(keeper: &str, voters: &[format3::Seat]) -> bool {
    voters.iter().all(|((name, _), _)| name != keeper)
}

fn checked<'a>(key: &str, record: &'a [u8]) -> Option<&'a [u8]> {
    let (body, checksum) = record.split_last_chunk()?;
    (blake3::derive_key(key, body) == *checksum).then_some(body)
}
