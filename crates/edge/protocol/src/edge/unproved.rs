//! A node is slow to turn to another host's frame that may have an older reading, since no value below could change on it.
//!
//! The host in use usually sends as much a moment later, or else the other passes it. If neither happens, the frame is taken
//! all the same, and still renews equal values.

use std::time::Duration;

use super::{Heard, Rhythm};
use crate::Instant;
use crate::timing::{PATIENCE, SOONEST, TICK};

/// The last such frame from one neighbour, with whatever its owner needs to take it.
pub struct Unproved<T> {
    /// With the time at which the first of them came.
    waiting: Option<(T, Instant)>,
    due: Instant,
}

impl<T: AsRef<Heard>> Unproved<T> {
    pub const NONE: Unproved<T> = Unproved { waiting: None, due: Instant::NEVER };

    /// It is preferred to the frame that is `held`.
    pub fn put_off(&mut self, new: T, held: &Heard, rhythm: &Rhythm) {
        let since = self.waiting.as_ref().map_or(new.as_ref().came, |&(_, since)| since);
        self.waiting = Some((new, since));
        self.weigh_against(held, rhythm, |_| true);
    }

    /// Another frame is now `held`.
    ///
    /// News, or a gateway that this lacks, waits about as long as stamps would take to prove it. A move waits until the host in use
    /// has missed two turns, and younger readings until they could only just save the leases.
    pub fn weigh_against(&mut self, held: &Heard, rhythm: &Rhythm, is_still_preferred: impl FnOnce(&T) -> bool) {
        self.waiting.take_if(|(new, _)| !is_still_preferred(new));
        self.due = self.waiting.as_ref().map_or(Instant::NEVER, |&(ref new, since)| {
            let (new, proved) = (new.as_ref(), since + rhythm.depth.clamp(TICK / 4, 2 * TICK));
            let last = rhythm.timing.lease().saturating_sub(rhythm.depth + TICK);
            let oldest = match held.frame.answers.is_empty() {
                true => last.min(rhythm.limit),
                // An answer that changes nothing renews leases with no proof.
                false if new.frame.rows == held.frame.rows => Duration::ZERO,
                false => last,
            };
            let reasons = [
                new.has_more_than(held).then_some(proved),
                new.frame.moves_beside(&held.frame).is_gt().then_some(proved.max(held.came + 2 * SOONEST)),
                (new.frame.oldest - held.frame.oldest >= TICK / 2).then_some(held.frame.oldest + oldest),
            ];
            reasons.into_iter().flatten().fold(since + PATIENCE / 2, Instant::min)
        });
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn take_if_due(&mut self, now: Instant) -> Option<T> {
        let (new, _) = self.waiting.take_if(|_| self.due <= now)?;
        self.due = Instant::NEVER;
        Some(new)
    }
}
