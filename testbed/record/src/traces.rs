//! What one start of one controller or gateway said about the cuts behind its setpoints.

use poletop_plan::{NodeId, Snug};
use poletop_protocol::Trace;
use serde::{Deserialize, Serialize};

use crate::Time;

/// Few traces are longer.
const USUAL_BYTES: usize = 1_024;

/// Kept encoded, which takes a quarter of the room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    pub controller: NodeId,
    pub boot: u64,
    /// One postcard `Trace` after another. A kill may have cut the last one short.
    pub bytes: Vec<u8>,
    /// When the plant saw its gateway emit each `Served`, in order. Unlike the rest, this is no claim.
    pub served_at: Vec<Time>,
}

impl Traces {
    pub fn new(controller: NodeId, boot: u64) -> Traces {
        Traces { controller, boot, bytes: Vec::new(), served_at: Vec::new() }
    }

    pub fn push(&mut self, trace: &Trace) {
        self.bytes.make_room(USUAL_BYTES);
        postcard::to_io(trace, &mut self.bytes).expect("a trace always encodes");
    }

    /// In the order they were emitted.
    pub fn iter(&self) -> impl Iterator<Item = Trace> {
        self.since(0).map(|(_, trace)| trace)
    }

    /// Each with its offset in `bytes`, from the one that has this offset.
    pub fn since(&self, mut offset: usize) -> impl Iterator<Item = (usize, Trace)> {
        std::iter::from_fn(move || {
            let (trace, rest) = postcard::take_from_bytes(self.bytes.get(offset..)?).ok()?;
            Some((std::mem::replace(&mut offset, self.bytes.len() - rest.len()), trace))
        })
    }
}
