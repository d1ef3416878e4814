//! A batch of bundles goes a piece at a time, and the next only when the last has come. A stream alone would fill a narrow link's queue.

use poletop_plan::schedule::Bundle;
use poletop_plan::{Memory, NodeId};
use poletop_protocol::message::encode;

use super::BUNDLES;
use crate::Instant;

/// A deploy may give a site more rows than any save could have.
const LONGEST_BATCH: usize = 16 * Bundle::LONGEST;

pub struct Outgoing {
    batch: Vec<u8>,
    piece_bytes: usize,
    sent: usize,
}

pub struct Incoming {
    pub source: NodeId,
    /// When that last spoke of it.
    pub spoke: Instant,
    received: Vec<u8>,
}

pub enum Progress {
    Whole(Vec<u8>),
    Partial,
    /// The piece is of no use. The source begins again once it has waited in vain.
    Stuck,
}

impl Outgoing {
    /// If it is the batch that was being sent `before`, it goes on from what the peer has `received`.
    pub fn new(batch: Vec<u8>, piece_bytes: usize, before: Option<&Outgoing>, received: usize) -> Outgoing {
        let goes_on = before.is_some_and(|before| before.batch == batch && received < batch.len());
        Outgoing { batch, piece_bytes, sent: if goes_on { received } else { 0 } }
    }

    pub fn goes_on_from(&self, received: usize) -> bool {
        self.sent == received && received < self.batch.len()
    }

    pub fn take_piece(&mut self) -> Vec<u8> {
        let (start, total) = (self.sent, self.batch.len());
        self.sent = total.min(start + self.piece_bytes);
        [&encode(&(BUNDLES, start, total)), &self.batch[start..self.sent]].concat()
    }
}

impl Incoming {
    pub fn new(source: NodeId, now: Instant) -> Incoming {
        Incoming { source, spoke: now, received: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        self.received.len()
    }

    /// A piece, without its first byte.
    pub fn add(&mut self, piece: &[u8], memory: Memory) -> Progress {
        let Ok(((start, total), bytes)) = postcard::take_from_bytes::<(usize, usize)>(piece) else {
            return Progress::Stuck;
        };
        if start == 0 {
            self.received.clear();
        }
        if start != self.bytes() || total > LONGEST_BATCH || total.saturating_sub(start) > memory.spare() / 2 {
            return Progress::Stuck;
        }
        self.received.extend_from_slice(bytes);
        if self.bytes() < total { Progress::Partial } else { Progress::Whole(std::mem::take(&mut self.received)) }
    }
}
