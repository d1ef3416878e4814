//! Asks for readings that are younger than a given time, which a calm scope would not send until its next renewal.
//!
//! A state that has just jumped needs those, and so does a timer that is about to end. Its gateway says so in each note,
//! and each part passes that on to all its neighbours. Every edge then sends its frame as soon as it is young enough.

use std::time::Duration;

use super::{Edge, Post, Urgency};
use crate::Instant;
use crate::timing::{LEASE, RETRY, TICK};

/// The same time seems to move by up to this much from note to note.
const JITTER: Duration = Duration::from_millis(5);

/// What we are waiting for from the neighbour.
#[derive(Clone, Copy)]
pub struct Awaiting {
    after: Instant,
    /// What the neighbour is told. It is later, since a time seems earlier each way that it crosses a link.
    told: Instant,
    pub is_untold: bool,
}

impl Awaiting {
    pub const NOTHING: Awaiting = Awaiting { after: Instant::LONG_AGO, told: Instant::LONG_AGO, is_untold: false };
}

/// For a note that was sent no earlier than `sent`. One far ahead would put off those of the sender's siblings.
pub fn heard(awaits_ms: Option<i16>, sent: Instant) -> Instant {
    awaits_ms.map_or(Instant::LONG_AGO, |millis| Instant(sent.0 + i64::from(millis) * 1_000).min(sent + RETRY * 2))
}

impl Edge {
    /// Asks for a frame whose readings were all taken after this. A neighbour that is silent is being called already.
    pub fn await_readings(&mut self, after: Instant, post: &impl Post) {
        let Some(heard) = self.fresh(post.now()).filter(|heard| heard.frame.oldest < after) else { return };
        if after > self.awaiting.after + JITTER {
            let told = after + JITTER + post.usual_round_trip(heard.host);
            self.awaiting = Awaiting { after, told, is_untold: true };
        }
    }

    /// The latest time that any host of the neighbour is waiting for readings from.
    pub fn awaited(&self) -> Instant {
        self.hosts.iter().map(|host| host.awaits).max().unwrap_or(Instant::LONG_AGO)
    }

    /// Whether the neighbour is waiting for younger readings than it has been sent.
    pub(super) fn is_kept_waiting(&self) -> bool {
        self.sent.back().is_some_and(|sent| sent.oldest < self.awaited())
    }

    /// Whether to send at once, to say what we are waiting for or to give what the neighbour is. Without the budget for
    /// that, it goes in its turn.
    pub(super) fn is_prompted(&mut self, now: Instant) -> bool {
        let has_it = self.is_kept_waiting() && self.offered.as_ref().is_some_and(|it| it.oldest >= self.awaited());
        let is_due = has_it || self.awaiting.is_untold;
        self.press(if is_due { Urgency::Regular } else { Urgency::None });
        is_due && !self.is_thrifty && self.budgets.prompts.take(now)
    }

    fn is_waiting(&self, now: Instant) -> bool {
        let after = self.awaiting.after;
        now - after < LEASE && self.believed.as_ref().is_some_and(|heard| heard.frame.oldest < after)
    }

    /// When to ask for a renewal, because every sensor has had its tick and the frame has not come.
    pub(super) fn overdue_from(&self, now: Instant) -> Instant {
        if self.is_waiting(now) && !self.is_thrifty { self.awaiting.told + TICK } else { Instant::NEVER }
    }

    /// For [`Note::awaits_ms`](crate::message::Note::awaits_ms).
    pub(super) fn awaits_ms(&self, now: Instant) -> Option<i16> {
        self.is_waiting(now).then(|| (self.awaiting.told.0 - now.0).div_euclid(1_000).min(i16::MAX.into()) as i16)
    }
}
