//! Fills the gaps in a keeper's archive from the other keepers' archives, newest records first.
//!
//! It asks one keeper, and asks again as soon as records come. If none come, it asks the next keeper, and waits twice as
//! long each time. Gaps that nobody can fill, as when every disk was lost, thus cost one small message a minute.
//!
//! Until it is done, some records may be on one disk alone. So it tells the others, whose `status` shows it as recovering,
//! and an operator who replaces disks in turn knows to wait.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use poletop_keeper::Record;
use poletop_plan::NodeId;
use serde::{Deserialize, Serialize};

use super::Archive;

/// The first byte of these messages. The keeper's own begin with their version, which is a small number.
const TAG: u8 = 0xa1;
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// After this many questions in a row have brought nothing, the gaps are taken to be there to stay.
const TRIES: u32 = 4;
/// How often a keeper repeats that its archive is not whole, and for how long that is believed.
const TELL_EVERY: Duration = Duration::from_secs(2);
const BELIEVE_FOR: Duration = Duration::from_secs(10);
const MOST_GAPS: usize = 64;
/// Of records in one message, before they are compressed to about a quarter.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
enum Message {
    Want(Vec<Range<u64>>),
    Records(Vec<Record>),
    IsWhole(bool),
}

#[derive(Default)]
pub struct Copying {
    gaps: Vec<Range<u64>>,
    /// Questions since the gaps last changed.
    asked: u32,
    /// Counts through the other keepers.
    turn: usize,
    asks_at: Option<Instant>,
    /// When this keeper last said that its archive is not whole, unless it has since said that it is.
    told: Option<Instant>,
    /// When each other keeper last said so.
    lacking: BTreeMap<NodeId, Instant>,
}

impl Copying {
    pub fn is_for_it(message: &[u8]) -> bool {
        message.first() == Some(&TAG)
    }

    /// Whether records are missing that may yet come.
    pub fn is_under_way(&self) -> bool {
        !self.gaps.is_empty() && self.asked <= TRIES
    }

    /// Whether that keeper has said the same of its own archive.
    pub fn is_under_way_at(&self, keeper: NodeId) -> bool {
        self.lacking.get(&keeper).is_some_and(|said| said.elapsed() < BELIEVE_FOR)
    }

    /// What to tell all the other keepers now, if anything. One that `is_rejoining` does not yet know what it lacks.
    pub fn tell(&mut self, is_rejoining: bool) -> Option<Vec<u8>> {
        let is_whole = !is_rejoining && !self.is_under_way();
        let is_due = self.told.map_or(!is_whole, |told| is_whole || told.elapsed() >= TELL_EVERY);
        is_due.then(|| {
            self.told = (!is_whole).then(Instant::now);
            encode(&Message::IsWhole(is_whole))
        })
    }

    /// The question to send now, if one is due.
    pub fn ask(&mut self, gaps: Vec<Range<u64>>, others: impl FnOnce() -> Vec<NodeId>) -> Option<(NodeId, Vec<u8>)> {
        if gaps != self.gaps {
            (self.gaps, self.asked, self.asks_at) = (gaps, 0, None);
        }
        if self.gaps.is_empty() || self.asks_at.is_some_and(|at| Instant::now() < at) {
            return None;
        }
        self.asks_at = Some(Instant::now() + (FIRST_WAIT * 2u32.pow(self.asked.min(8))).min(LONGEST_WAIT));
        self.turn += usize::from(self.asked > 0);
        self.asked += 1;
        let others = others();
        let to = *others.get(self.turn.checked_rem(others.len())?)?;
        Some((to, encode(&Message::Want(self.gaps.iter().rev().take(MOST_GAPS).cloned().collect()))))
    }

    /// Takes a message from another keeper, and returns any reply. What is in the archive already is never replaced.
    pub fn receive(&mut self, archive: &mut Archive, from: NodeId, message: &[u8]) -> Option<Vec<u8>> {
        let plain = decompress_to_vec_with_limit(message.get(1..)?, 16 * BATCH_BYTES).ok()?;
        match postcard::from_bytes(&plain).ok()? {
            Message::Want(gaps) => {
                let read = |gap| archive.newest(gap, usize::MAX, BATCH_BYTES).ok().filter(|found| !found.is_empty());
                gaps.into_iter().take(MOST_GAPS).find_map(read).map(|records| encode(&Message::Records(records)))
            }
            Message::IsWhole(is_whole) => {
                self.lacking.retain(|&keeper, _| keeper != from);
                self.lacking.extend((!is_whole).then(|| (from, Instant::now())));
                None
            }
            Message::Records(mut records) => {
                records.retain(|record| {
                    self.gaps.iter().any(|gap| {
                        gap.contains(&record.revision) && (gap.start - 1..record.revision).contains(&record.previous)
                    })
                });
                // While the disk refuses what is waiting, more would only pile up in memory.
                archive.add(Vec::new()).and_then(|()| archive.add(records)).ok();
                None
            }
        }
    }
}

fn encode(message: &Message) -> Vec<u8> {
    let plain = postcard::to_stdvec(message).expect("a message always encodes");
    [vec![TAG], compress_to_vec(&plain, 1)].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_others_know_from_a_keepers_restart_until_its_last_gap_is_filled() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = Archive::open(folder.path(), drop).unwrap();
        let (mut ours, mut theirs, us) = (Copying::default(), Copying::default(), NodeId(1));
        let mut known_after = |is_rejoining, gap: Option<Range<u64>>| {
            ours.ask(gap.into_iter().collect(), Vec::new);
            let told = ours.tell(is_rejoining).inspect(|message| _ = theirs.receive(&mut archive, us, message));
            (told.is_some(), theirs.is_under_way_at(us))
        };
        assert_eq!(known_after(false, None), (false, false));
        assert_eq!(known_after(true, None), (true, true));
        assert!(known_after(false, Some(1..900)).1 && known_after(false, Some(1..20)).1);
        assert_eq!(known_after(false, None), (true, false));
        assert_eq!(known_after(false, None), (false, false));
    }
}
