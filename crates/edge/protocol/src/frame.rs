//! The whole present content of one edge, in one direction. A frame replaces the one before it.

use std::time::Duration;

use poletop_plan::Rows;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Instant;
use crate::timing::Patience;

/// Going up, a frame is a *choice*: one reading, or none, from each device below. Going down it is an *answer*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// Rises throughout one start of the sender.
    pub id: u64,
    /// No reading behind it was taken before this. That a reading is missing is dated in the same way. Clocks differ,
    /// so this travels as an age, in the note.
    #[serde(skip, default = "long_ago")]
    pub oldest: Instant,
    /// How many gateways it should cover and does not.
    pub missing: u32,
    /// The sum of the gateways' counts of news. Of two hosts' frames, the one with more has seen more.
    pub news: u32,
    /// Going up, the round trips from the sender to its farthest gateway. Going down, the sender's
    /// [`Patience`]. In milliseconds.
    pub timing_ms: u16,
    /// Going up, by lane: what has happened to the readings that the receiver needs. Going down, the same counts as
    /// they stood in the choices that are answered, so that an answer is pushed to the child that is waiting for it.
    pub stirs: SmallVec<[Stir; 1]>,
    /// Going down, by lane: the id of the receiver's choice that it answers, or 0 if the receiver has no such lane.
    pub answers: SmallVec<[u64; 1]>,
    pub rows: Rows,
}

impl Frame {
    /// For [`Frame::timing_ms`].
    pub fn timing(time: Duration) -> u16 {
        time.as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// In words, with any other item as one.
    pub fn size(&self) -> usize {
        self.rows.words.len() + self.rows.shape.len() + self.stirs.len() + self.answers.len()
    }

    /// For a frame that goes up, the sum of the round trips from its sender to the farthest gateway.
    pub fn depth(&self) -> Duration {
        Duration::from_millis(self.timing_ms.into())
    }

    /// For a frame that comes down, how long its sender waits for its children.
    pub fn patience(&self) -> Patience {
        Patience(Duration::from_millis(self.timing_ms.into()))
    }
}

fn long_ago() -> Instant {
    Instant::LONG_AGO
}

/// How often the readings of one lane have left their bands. Only changes in these counts matter, so they wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stir {
    /// A reading came, went or left its firm band.
    pub news: u8,
    /// A reading left its calm band.
    pub moves: u8,
}

impl Stir {
    pub fn plus(self, other: Stir) -> Stir {
        Stir { news: self.news.wrapping_add(other.news), moves: self.moves.wrapping_add(other.moves) }
    }
}
