//! Carries a large message, such as a grid model or a snapshot, to one follower. Compressed, it is called a *parcel*.
//!
//! The transport delivers bulk messages reliably and at the pace of the link, so neither is done again here. Two things
//! are left. The transport holds only so much, while a snapshot may have any size: so a parcel goes in pieces, each
//! after the receipt for the one before. And Raft would send an entry again at each heartbeat until it is acknowledged,
//! which would fill a slow link with copies: so a follower has one parcel on its way at most.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Memory, NodeId, Unread};
use serde::{Deserialize, Serialize};

use crate::chores::cost;
use crate::ledger::{Incarnation, ModelHash, Tip};

/// Each piece costs a round trip, so they double in size for as long as their receipts come within [`PROMPT`].
const FIRST_PIECE_BYTES: usize = 16 * 1024;
const LARGEST_PIECE_BYTES: usize = 256 * 1024;
const PROMPT: Duration = Duration::from_secs(2);
/// The transport drops what it holds when a connection breaks. So a piece is sent again if it has had no receipt for
/// this long, plus the time that a first piece would take on the slowest link. It then starts small again.
const PATIENCE: Duration = Duration::from_secs(1);
const SLOWEST_BYTES_PER_MS: usize = 3;
/// A parcel of which no piece has come for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(120);
/// For each byte of a parcel, how long its receiver may take to unpack it and write it down.
const SLOWEST_UNPACKING: Duration = Duration::from_micros(2);

#[derive(Serialize, Deserialize)]
pub struct Piece {
    parcel: u64,
    /// Where in the parcel it begins, and the size of the whole.
    offset: usize,
    total: usize,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    parcel: u64,
    /// How many bytes of it the receiver has.
    received: usize,
}

#[derive(Default)]
pub struct Parcels {
    outgoing: BTreeMap<NodeId, Outgoing>,
    incoming: BTreeMap<NodeId, Incoming>,
}

/// Names the load of a parcel.
#[derive(PartialEq)]
pub struct Contents {
    /// The parcel is of no more use once the receiver's log reaches this.
    pub last: Tip,
    /// `None` for a snapshot.
    pub first_index: Option<u64>,
    /// Those that a snapshot leaves out.
    pub models: Vec<ModelHash>,
}

struct Outgoing {
    parcel: u64,
    receiver: Incarnation,
    contents: Contents,
    load: Arc<OnceLock<Vec<u8>>>,
    /// There are none until it has been packed.
    bytes: Vec<u8>,
    received: usize,
    /// When to send the piece that begins at `received`.
    due: Instant,
    piece_bytes: usize,
    /// When that piece was sent, while it has had no receipt.
    sent: Option<Instant>,
}

struct Incoming {
    parcel: u64,
    bytes: Vec<u8>,
    heard_at: Instant,
}

impl Parcels {
    /// For each that is on its way: to whom, the bytes that have arrived, and all of them.
    pub fn progress(&self) -> impl Iterator<Item = (NodeId, usize, usize)> {
        self.outgoing.iter().map(|(&to, out)| (to, out.received, out.bytes.len()))
    }

    pub fn is_carrying_to(&self, peer: NodeId) -> bool {
        self.outgoing.contains_key(&peer)
    }

    /// Gives the place for its packed load, which it shares with any other parcel of the same contents.
    pub fn begin(
        &mut self,
        to: NodeId,
        parcel: u64,
        receiver: Incarnation,
        contents: Contents,
    ) -> Arc<OnceLock<Vec<u8>>> {
        let twin = self.outgoing.values().find(|other| other.contents == contents);
        let load = twin.map(|twin| twin.load.clone()).unwrap_or_default();
        let (bytes, due, piece_bytes) = (Vec::new(), Instant::NEVER, FIRST_PIECE_BYTES);
        let out = Outgoing {
            parcel,
            receiver,
            contents,
            load: load.clone(),
            bytes,
            received: 0,
            due,
            piece_bytes,
            sent: None,
        };
        self.outgoing.insert(to, out);
        load
    }

    /// The parcel has been packed, and can leave if it is still wanted.
    pub fn fill(&mut self, now: Instant, to: NodeId, parcel: u64, bytes: Vec<u8>) {
        if let Some(out) = self.outgoing.get_mut(&to).filter(|out| out.parcel == parcel) {
            (out.bytes, out.due) = (bytes, now);
        }
    }

    pub fn poll_piece(&mut self, now: Instant) -> Option<(NodeId, Piece)> {
        self.outgoing.iter_mut().filter(|(_, out)| out.due <= now && out.received < out.bytes.len()).find_map(
            |(&to, out)| {
                if out.sent.replace(now).is_some() {
                    out.piece_bytes = FIRST_PIECE_BYTES;
                }
                let bytes = out.bytes[out.received..].chunks(out.piece_bytes).next()?.to_vec();
                out.due = now
                    + PATIENCE
                    + Duration::from_millis((bytes.len().min(FIRST_PIECE_BYTES) / SLOWEST_BYTES_PER_MS) as u64);
                Some((to, Piece { parcel: out.parcel, offset: out.received, total: out.bytes.len(), bytes }))
            },
        )
    }

    pub fn handle_receipt(&mut self, now: Instant, from: NodeId, Receipt { parcel, received }: Receipt) {
        let Some(out) = self.outgoing.get_mut(&from).filter(|out| out.parcel == parcel && !out.bytes.is_empty()) else {
            return;
        };
        // Zero means that the receiver has forgotten the parcel. Any other step back is a late copy of a receipt.
        if (out.received < received || received == 0) && received <= out.bytes.len() {
            out.received = received;
            if out.sent.take().is_some_and(|sent| now - sent < PROMPT) {
                out.piece_bytes = LARGEST_PIECE_BYTES.min(out.piece_bytes * 2);
            }
            // A delivered parcel stays a little longer, while its receiver writes it down.
            out.due =
                if received == out.bytes.len() { now + PATIENCE + cost::of(received, SLOWEST_UNPACKING) } else { now };
        }
    }

    /// Returns the receipt to send, and the parcel if this was its last piece. What there is no memory for is lost, and gives an error.
    pub fn handle_piece(
        &mut self,
        now: Instant,
        from: NodeId,
        piece: Piece,
        memory: Memory,
    ) -> (Receipt, Result<Option<Vec<u8>>, Unread>) {
        let Piece { parcel, offset, total, mut bytes } = piece;
        // A parcel of one piece leaves a longer one alone, since it may be a late copy.
        if bytes.len() != total {
            let known = self.incoming.get(&from).is_some_and(|incoming| incoming.parcel == parcel);
            if !known && offset == 0 {
                self.incoming.insert(from, Incoming { parcel, bytes: Vec::new(), heard_at: now });
            }
            let Some(incoming) = self.incoming.get_mut(&from).filter(|incoming| incoming.parcel == parcel) else {
                return (Receipt { parcel, received: 0 }, Ok(None));
            };
            if incoming.bytes.len() > memory.spare() / 2 {
                self.incoming.remove(&from);
                return (Receipt { parcel, received: 0 }, Err(Unread::NoRoom));
            }
            let is_next = offset == incoming.bytes.len();
            incoming.heard_at = now;
            if is_next {
                incoming.bytes.append(&mut bytes);
            }
            if !is_next || incoming.bytes.len() < total {
                return (Receipt { parcel, received: incoming.bytes.len() }, Ok(None));
            }
            bytes = self.incoming.remove(&from).map(|incoming| incoming.bytes).unwrap_or_default();
        }
        (Receipt { parcel, received: total }, Ok(Some(bytes)))
    }

    /// `is_needed` says whether a receiver still lacks the entries up to an index.
    pub fn tick(&mut self, now: Instant, is_needed: impl Fn(Incarnation, u64) -> bool) {
        self.incoming.retain(|_, incoming| now - incoming.heard_at < FORGET_AFTER);
        self.outgoing.retain(|_, out| {
            (out.received < out.bytes.len() || now < out.due) && is_needed(out.receiver, out.contents.last.index)
        });
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::{Message, MessageType};

    use super::*;
    use crate::wire::{Load, RaftMessage};

    /// Whether a snapshot with this ledger comes through to a keeper that has 1 MB to spare.
    fn arrives(ledger: Vec<u8>) -> bool {
        let snapshot = Message { msg_type: MessageType::MsgSnapshot, ..Message::default() };
        let message = RaftMessage::new(&snapshot, Duration::ZERO, Load::default()).unwrap();
        let (mut sender, mut receiver, now, peer) = (Parcels::default(), Parcels::default(), Instant(0), NodeId(1));
        let memory = Memory::new(1_000_000, || 0).with_its_reserve();
        sender.begin(peer, 1, message.to, Contents { last: Tip::default(), first_index: None, models: Vec::new() });
        sender.fill(now, peer, 1, message.pack(&Load { entries: Vec::new(), ledger }.pack()));
        (0..100).any(|_| {
            let Some((_, piece)) = sender.poll_piece(now) else { return false };
            let (receipt, message) = receiver.handle_piece(now, peer, piece, memory);
            assert!(receiver.incoming.values().all(|incoming| incoming.bytes.len() < 1_000_000));
            sender.handle_receipt(now, peer, receipt);
            matches!(message, Ok(Some(parcel)) if RaftMessage::unpack(&parcel, memory).is_ok())
        })
    }

    #[test]
    fn a_parcel_that_is_too_long_or_inflates_to_too_much_is_lost() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut noise = |bytes| Vec::from_iter((0..bytes).map(|_| random.u8(..)));
        assert_eq!([noise(200_000), noise(3_000_000), vec![0; 3_000_000]].map(arrives), [true, false, false]);
    }
}
