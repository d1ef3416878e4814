//! What travels along an edge, and which of two frames a node keeps.

use std::cmp::Reverse;

use crate::schedule::{LONG_AGO, Ms, TICK};

/// Going up, a part's readings. Going down, the root's answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Frame {
    /// Rises with each frame of one author, through restarts too.
    pub number: u64,
    /// The rank of the host that made it.
    pub author: usize,
    /// Of two frames with one lineage, the later has no older reading than the earlier.
    pub lineage: u64,
    /// No reading in it was taken before this.
    pub oldest: Ms,
    /// Counts the changes that cannot wait.
    pub news: u32,
    /// Counts those that can wait for a tick.
    pub moves: u32,
    /// How many gateways it lacks.
    pub missing: u32,
    /// Stands for values: how often each of two switches has been thrown. A rule may look only at whether that is odd.
    pub throws: [u32; 2],
}

impl Frame {
    pub const NONE: Frame =
        Frame { number: 0, author: 0, lineage: 0, oldest: LONG_AGO, news: 0, moves: 0, missing: 0, throws: [0; 2] };

    /// Rule 7. A frame is `late` if it has a reading from before that time, which its host might have given up by now.
    pub fn yields_to(&self, other: &Frame, late: Ms) -> bool {
        let is_late = self.oldest < late;
        if self.author == other.author {
            other.number > self.number && (is_late || other.missing <= self.missing)
        } else if is_late || other.oldest < late {
            other.oldest > self.oldest
        } else {
            let worth = |it: &Frame, lead: Ms| (Reverse(it.missing), it.news, it.oldest + lead);
            worth(other, 0) > worth(self, TICK)
        }
    }

    /// Whether it says more than `old`, and not only the same on fresher readings.
    pub fn has_moved_from(&self, old: &Frame) -> bool {
        (self.news, self.moves, self.missing) != (old.news, old.moves, old.missing)
    }
}

/// What a frame asks of the host that gets it.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// An echo within `linger`, and each answer that moves.
    Plain,
    /// An echo at once.
    Urgent,
    /// An echo at once from its own host. The others need give none, since they will tell the news to all.
    News,
    /// Nothing. Two hosts would otherwise keep each other busy with calls.
    Reply,
}

#[derive(Clone)]
pub enum Message {
    Up {
        frame: Frame,
        sent: Ms,
        due_in: Ms,
        host: usize,
        kind: Kind,
    },
    /// `choice` is the number of the receiver's frame that the answer used, and `echo` the `sent` of its last message.
    Down {
        answer: Frame,
        choice: u64,
        echo: Ms,
        is_call: bool,
    },
    /// The frames that a host has heard, each with its child's place, and the number of one that it has sent up.
    Mirror {
        frames: Vec<(usize, Frame)>,
        choice: Option<u64>,
    },
}

impl Message {
    pub fn bytes(&self) -> u64 {
        const PACKET: u64 = 66;
        const MIRRORED_FRAME: u64 = 14;
        PACKET + if let Message::Mirror { frames, .. } = self { frames.len() as u64 * MIRRORED_FRAME } else { 0 }
    }
}
