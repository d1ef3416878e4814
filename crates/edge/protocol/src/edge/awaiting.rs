//! Asks for readings that are younger than a given time, which a calm scope would not send until its next beat.
//!
//! A state that has just jumped needs those, and so does a timer that is about to end. Its gateway says so in each note,
//! and each part passes that on to all its neighbours. Every edge then sends its frame as soon as it is young enough.

use std::time::Duration;

use super::{Heard, Note};
use crate::Instant;
use crate::link::Sender;
use crate::timing::{PATIENCE, TICK};

/// The same time seems to move by up to this much from note to note.
const JITTER: Duration = Duration::from_millis(5);

/// What each end of an edge is waiting for from the other.
#[derive(Clone, Copy, Debug)]
pub struct Awaiting {
    ours: Instant,
    /// What the neighbour is told. It is later, since a time seems earlier each way that it crosses a link.
    told: Instant,
    is_untold: bool,
    theirs: Instant,
}

impl Awaiting {
    pub const NOTHING: Awaiting =
        Awaiting { ours: Instant::LONG_AGO, told: Instant::LONG_AGO, is_untold: false, theirs: Instant::LONG_AGO };

    /// Asks for a frame that is [as of](crate::Dates::as_of) a time after this. The one that we have is as of `held`.
    pub fn ask(&mut self, after: Instant, held: Instant, hop: Duration) {
        if held < after && after > self.ours + JITTER {
            (self.ours, self.told, self.is_untold) = (after, after + JITTER + hop, true);
        }
    }

    /// Whether a frame as of this time should follow the `last`, when readings from after `awaited` are asked for.
    /// That is the latest time that anybody has asked for, and a slow link makes it later, so others may need less.
    pub fn is_served_by(awaited: Instant, last: Instant, as_of: Instant) -> bool {
        last < awaited && (awaited <= as_of || awaited <= as_of + 2 * TICK && as_of - last >= TICK / 2)
    }

    /// Whether this is what the neighbour would send for our request, after a frame as of `held`.
    pub fn is_met_by(&self, held: Instant, new: &Heard) -> bool {
        self.is_standing(new.came) && Awaiting::is_served_by(self.ours, held, new.frame.as_of())
    }

    /// Whether no note has yet said what we are waiting for.
    pub fn is_untold(&self) -> bool {
        self.is_untold
    }

    /// Whether the neighbour is gathering such readings already, so that our request can go with the frame that we owe it.
    /// Our last was as of `sent`.
    pub fn can_ride(&self, sent: Instant) -> bool {
        self.ours <= self.theirs && sent < self.theirs
    }

    /// The time that the neighbour has been told, while we are still waiting.
    pub fn ours(&self, held: Instant, now: Instant) -> Option<Instant> {
        (held < self.ours && self.is_standing(now)).then_some(self.told)
    }

    /// The latest time that either end has asked for.
    pub fn latest(&self) -> Instant {
        self.ours.max(self.theirs)
    }

    /// Whether our last request still counts.
    pub fn is_standing(&self, now: Instant) -> bool {
        now - self.ours < PATIENCE
    }

    /// The neighbour is waiting for readings from after this.
    pub fn theirs(&self) -> Instant {
        self.theirs
    }

    /// A time that is far ahead would put off those of the sender's siblings.
    pub fn hear(&mut self, note: &Note, sender: Sender) {
        if let Some(millis) = note.awaits_ms {
            let after = Instant(sender.sent.0 + i64::from(millis) * 1_000).min(sender.sent + PATIENCE / 2);
            self.theirs = self.theirs.max(after);
        }
    }

    pub fn write(&mut self, note: &mut Note, held: Instant, now: Instant) {
        self.is_untold = false;
        let millis = |told: Instant| (told.0 - now.0).div_euclid(1_000).min(i16::MAX.into()) as i16;
        note.awaits_ms = self.ours(held, now).map(millis);
    }
}
