//! Fills the gaps in a keeper's archive from the other keepers' archives, newest records first.
//!
//! It asks one keeper, and asks again as soon as records come. If none come, it asks the next keeper, and waits twice as
//! long each time. Gaps that nobody can fill, as when every disk was lost, thus cost one small message a minute.

use std::ops::Range;
use std::time::{Duration, Instant};

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use poletop_keeper::Record;
use poletop_plan::ControllerId;
use serde::{Deserialize, Serialize};

use super::Archive;

/// The first byte of these messages. The keeper's own begin with their version, which is a small number.
const TAG: u8 = 0xa1;
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// After this many questions in a row have brought nothing, the gaps are taken to be there to stay.
const TRIES: u32 = 4;
const MOST_GAPS: usize = 64;
/// Of records in one message, before they are compressed to about a quarter.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
enum Message {
    Want(Vec<Range<u64>>),
    Records(Vec<Record>),
}

#[derive(Default)]
pub struct Copying {
    gaps: Vec<Range<u64>>,
    /// Questions since the gaps last changed.
    asked: u32,
    /// Counts through the other keepers.
    turn: usize,
    asks_at: Option<Instant>,
}

impl Copying {
    pub fn is_for_it(message: &[u8]) -> bool {
        message.first() == Some(&TAG)
    }

    /// Whether records are missing that may yet come.
    pub fn is_under_way(&self) -> bool {
        !self.gaps.is_empty() && self.asked <= TRIES
    }

    /// The question to send now, if one is due.
    pub fn ask(
        &mut self,
        gaps: Vec<Range<u64>>,
        others: impl FnOnce() -> Vec<ControllerId>,
    ) -> Option<(ControllerId, Vec<u8>)> {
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
    pub fn receive(&self, archive: &mut Archive, message: &[u8]) -> Option<Vec<u8>> {
        let plain = decompress_to_vec_with_limit(message.get(1..)?, 16 * BATCH_BYTES).ok()?;
        match postcard::from_bytes(&plain).ok()? {
            Message::Want(gaps) => {
                let read = |gap| archive.newest(gap, usize::MAX, BATCH_BYTES).ok().filter(|found| !found.is_empty());
                gaps.into_iter().take(MOST_GAPS).find_map(read).map(|records| encode(&Message::Records(records)))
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
