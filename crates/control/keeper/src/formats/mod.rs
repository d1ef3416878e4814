//! The disks of earlier releases, and how they become today's.
//!
//! Each earlier format has a frozen module, with its own types and its own replay of the log. None uses a type of today's
//! ledger, so no change to those can alter what an old disk means. Each format is read as the one after it, and
//! `ledger/upgrade.rs` makes today's ledger from the last. `docs/stored.md` says how to add a format.

mod format2;
pub(crate) mod format3;

use poletop_plan::earlier::whole;

use self::format3::{DiskRecord, Ledger, Step};
use crate::clock::Mark;
use crate::disk;

/// How one format is read as format 3, whose records they all have.
struct Reader {
    format: u32,
    /// Of the checksum that ends each record. Nothing else in a record says which format it is.
    key: &'static str,
    ledger: fn(&[u8]) -> Option<Ledger>,
    step: fn(&[u8]) -> Option<Step>,
}

const READERS: [Reader; 2] = [
    Reader { format: 2, key: format2::KEY, ledger: format2::ledger, step: format2::step },
    Reader { format: 3, key: format3::KEY, ledger: format3::ledger, step: format3::step },
];

/// An earlier release's disk, as today's.
pub struct Migrated {
    pub from_format: u32,
    /// It alone holds all that the disk did.
    pub record: Vec<u8>,
    /// The id of the last change that an operator made in it.
    pub last_request: Option<String>,
    /// How many records at the end of the disk were damaged.
    pub unreadable: usize,
}

/// `None` unless this build knows the format of the disk, and can read all of it that is not damaged.
pub fn migrate(records: &[Vec<u8>], keeper: &str) -> Option<Migrated> {
    let first = records.first()?;
    let reader = READERS.iter().find(|reader| disk::checked(reader.key, first).is_some())?;
    let sound = records.iter().map_while(|bytes| disk::checked(reader.key, bytes));
    let sound: Vec<DiskRecord> = sound.map(whole).collect::<Option<_>>()?;
    let DiskRecord { promised, mark, .. } = *sound.last()?;
    let unreadable = records.len() - sound.len();
    let ledger = reader.replay(sound, keeper)?;
    let last_request = ledger.saved.iter().max_by_key(|(_, line)| **line).map(|(id, _)| id.clone());
    let mark = mark.map(|(time, wall)| Mark { time, wall });
    let record = disk::record_of(&crate::ledger::upgrade(ledger)?, promised, mark);
    Some(Migrated { from_format: reader.format, record, last_request, unreadable })
}

impl Reader {
    /// All that the log holds, committed or not, as the build that wrote it would have had at its next start.
    fn replay(&self, records: Vec<DiskRecord>, keeper: &str) -> Option<Ledger> {
        let (mut ledger, mut entries) = (None, Vec::new());
        for record in records {
            if let Some(bytes) = record.ledger {
                (ledger, entries) = (Some((self.ledger)(&bytes)?), Vec::new());
            }
            for entry in record.entries {
                // An entry takes the place of any with its index or a later one.
                let place = usize::try_from(entry.index.checked_sub(ledger.as_ref()?.index.checked_add(1)?)?).ok()?;
                entries.get(..place)?;
                entries.truncate(place);
                entries.push(entry);
            }
        }
        let mut ledger = ledger?;
        for entry in entries {
            let step = if entry.step.is_empty() { Step::Mark } else { (self.step)(&entry.step)? };
            // A keeper that was losing its seat kept it until a leader said otherwise.
            if matches!(step, Step::Unseat) && ledger.voters.iter().all(|((name, _), _)| name != keeper) {
                break;
            }
            ledger.apply(entry.term, entry.index, step);
        }
        Some(ledger)
    }
}
