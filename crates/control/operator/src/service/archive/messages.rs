//! What keepers ask of each other's archives, and how they answer.

use std::ops::Range;

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use poletop_keeper::{Record, Snapshot};
use serde::{Deserialize, Serialize};

use super::{Archive, Gaps};

/// The first byte of these messages. The keeper's own begin with their version, which is a small number.
const TAG: u8 = 0xa2;
pub const MOST_GAPS: usize = 64;
/// Of records in one message, before they are compressed to about a quarter.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// The newest first. It is answered by `Records`, or by `HasNone` with the same gaps.
    Want(Gaps),
    Records(Vec<Record>),
    HasNone(Gaps),
    /// The record of the request with this id.
    Find(String),
    /// With no record, the id can only be among the revisions that the sender `lacks`.
    Found {
        id: String,
        record: Option<Record>,
        lacks: Gaps,
    },
}

impl Message {
    pub fn is_one(bytes: &[u8]) -> bool {
        bytes.first() == Some(&TAG)
    }

    pub fn encode(&self) -> Vec<u8> {
        let plain = postcard::to_stdvec(self).expect("a message always encodes");
        [vec![TAG], compress_to_vec(&plain, 1)].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Message> {
        postcard::from_bytes(&decompress_to_vec_with_limit(bytes.get(1..)?, 16 * BATCH_BYTES).ok()?).ok()
    }
}

/// These answer from the archive and from `now`, a ledger that is committed. What cannot be read gets no answer.
impl Archive {
    pub fn answer_want(&mut self, gaps: Gaps, now: &Snapshot) -> Option<Message> {
        for gap in gaps.iter().take(MOST_GAPS) {
            let mut records = self.newest(gap.start..gap.end.min(history_begins(now)), usize::MAX, BATCH_BYTES).ok()?;
            // Keepers do not all trim at the same record.
            if records.is_empty() {
                records.extend(now.history().filter(|record| gap.contains(&record.revision)));
            }
            if !records.is_empty() {
                return Some(Message::Records(records));
            }
        }
        gaps.iter().all(|gap| gap.end <= to_come(now).start).then_some(Message::HasNone(gaps))
    }

    pub fn answer_find(&mut self, id: String, now: &Snapshot) -> Option<Message> {
        let recent = now.history().find(|record| record.request_id().as_ref() == Some(&id));
        let mut lacks = self.awaited(history_begins(now));
        lacks.push(to_come(now));
        let archived = self.find(&id).ok()?.filter(|record| record.revision < history_begins(now));
        Some(Message::Found { record: recent.or(archived), id, lacks })
    }
}

/// Any archived record from here on may be of another log.
fn history_begins(now: &Snapshot) -> u64 {
    now.history().next().map_or(0, |first| first.previous + 1)
}

fn to_come(now: &Snapshot) -> Range<u64> {
    now.revision.0 + 1..u64::MAX
}
