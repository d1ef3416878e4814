//! Carries large messages, such as a grid model or a snapshot, in pieces.
//!
//! Raft sends an entry again at each heartbeat until it is acknowledged. A megabyte takes a minute on a harsh link, so
//! the copies would crowd each other out for ever. Here each peer gets one parcel at a time, a few pieces at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use poletop_controller::Instant;
use poletop_plan::ControllerId;
use serde::{Deserialize, Serialize};

use super::RaftMessage;
use crate::ledger::Incarnation;

const PIECE_BYTES: usize = 8 * 1024;
/// Pieces on their way at once. There are more while receipts are prompt, and fewer once they queue.
const WINDOW: RangeInclusive<usize> = 2..=16;
const PROMPT: Duration = Duration::from_secs(3);
/// For a piece's receipt. It follows how long receipts take.
const SHORTEST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(16);
/// With no receipt at all for this long, a parcel is given up, and Raft must ask again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(40);
const MAX_PIECES: usize = 8192;
const MAX_UNPACKED_BYTES: usize = 256 << 20;
const MAX_INCOMING: usize = 4;
const FASTEST_COMPRESSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Piece {
    parcel: u64,
    index: usize,
    count: usize,
    bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    parcel: u64,
    index: usize,
}

#[derive(Default)]
pub struct Courier {
    outgoing: BTreeMap<ControllerId, Outgoing>,
    incoming: BTreeMap<(ControllerId, u64), Incoming>,
}

struct Outgoing {
    parcel: u64,
    receiver: Incarnation,
    /// The parcel is of no more use once the receiver's log reaches this.
    last_index: u64,
    bytes: Vec<u8>,
    unsent: BTreeSet<usize>,
    /// When each was last sent.
    flying: BTreeMap<usize, Instant>,
    /// A receipt for one of these may be for either copy, and so says nothing of how long receipts take.
    repeated: BTreeSet<usize>,
    moved_at: Instant,
    wait: Duration,
    window: usize,
}

struct Incoming {
    pieces: BTreeMap<usize, Vec<u8>>,
    moved_at: Instant,
}

impl Piece {
    pub fn receipt(&self) -> Receipt {
        Receipt { parcel: self.parcel, index: self.index }
    }
}

impl Courier {
    pub fn is_carrying_to(&self, peer: ControllerId) -> bool {
        self.outgoing.contains_key(&peer)
    }

    pub fn send(&mut self, now: Instant, to: ControllerId, parcel: u64, message: &RaftMessage, last_index: u64) {
        let plain = postcard::to_stdvec(message).expect("a message always encodes");
        let bytes = compress_to_vec(&plain, FASTEST_COMPRESSION);
        let unsent = (0..bytes.len().div_ceil(PIECE_BYTES)).collect();
        let (receiver, wait, moved_at, (flying, repeated)) = (message.to, SHORTEST_WAIT, now, Default::default());
        self.outgoing.insert(
            to,
            Outgoing {
                parcel,
                receiver,
                last_index,
                bytes,
                unsent,
                flying,
                repeated,
                moved_at,
                wait,
                window: 2 * WINDOW.start(),
            },
        );
    }

    pub fn poll_piece(&mut self, now: Instant) -> Option<(ControllerId, Piece)> {
        self.outgoing.iter_mut().filter(|(_, out)| out.flying.len() < out.window).find_map(|(&to, out)| {
            let index = out.unsent.pop_first()?;
            out.flying.insert(index, now);
            let mut pieces = out.bytes.chunks(PIECE_BYTES);
            Some((to, Piece { parcel: out.parcel, index, count: pieces.len(), bytes: pieces.nth(index)?.to_vec() }))
        })
    }

    pub fn handle_receipt(&mut self, now: Instant, from: ControllerId, receipt: Receipt) {
        let Some(out) = self.outgoing.get_mut(&from).filter(|out| out.parcel == receipt.parcel) else { return };
        if let Some(sent_at) = out.flying.remove(&receipt.index).filter(|_| !out.repeated.contains(&receipt.index)) {
            let window = if now - sent_at < PROMPT { out.window + 1 } else { out.window - 1 };
            out.window = window.clamp(*WINDOW.start(), *WINDOW.end());
            out.wait = ((now - sent_at) * 2).max(out.wait / 2).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        }
        out.unsent.remove(&receipt.index);
        out.moved_at = now;
    }

    /// The message, if this was its last piece.
    pub fn handle_piece(&mut self, now: Instant, from: ControllerId, piece: Piece) -> Option<RaftMessage> {
        if piece.index >= piece.count || piece.count > MAX_PIECES || piece.bytes.len() > PIECE_BYTES {
            return None;
        }
        let key = (from, piece.parcel);
        let mut pieces = self.incoming.remove(&key).map(|incoming| incoming.pieces).unwrap_or_default();
        pieces.insert(piece.index, piece.bytes);
        if pieces.len() == piece.count {
            let packed: Vec<u8> = pieces.into_values().flatten().collect();
            return postcard::from_bytes(&decompress_to_vec_with_limit(&packed, MAX_UNPACKED_BYTES).ok()?).ok();
        }
        if self.incoming.len() == MAX_INCOMING {
            let (&stalest, _) = self.incoming.iter().min_by_key(|(_, incoming)| incoming.moved_at)?;
            self.incoming.remove(&stalest);
        }
        self.incoming.insert(key, Incoming { pieces, moved_at: now });
        None
    }

    /// `is_needed` says whether a receiver still lacks the entries up to an index.
    pub fn tick(&mut self, now: Instant, is_needed: impl Fn(Incarnation, u64) -> bool) {
        self.incoming.retain(|_, incoming| now - incoming.moved_at < 2 * GIVE_UP_AFTER);
        self.outgoing.retain(|_, out| {
            let overdue: Vec<_> =
                out.flying.extract_if(.., |_, sent_at| now - *sent_at >= out.wait).map(|it| it.0).collect();
            if !overdue.is_empty() {
                out.wait = (out.wait * 2).min(LONGEST_WAIT);
            }
            out.repeated.extend(&overdue);
            out.unsent.extend(overdue);
            // A delivered parcel stays a little longer, while its receiver writes it down.
            let is_delivered = out.flying.is_empty() && out.unsent.is_empty();
            now - out.moved_at < if is_delivered { out.wait } else { GIVE_UP_AFTER }
                && is_needed(out.receiver, out.last_index)
        });
    }
}
