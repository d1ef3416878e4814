//! What a child would not know that it had missed is told again until it sends a receipt.
//!
//! A child asks again for an echo that it lacks, but it does not expect news, a move or new bands. Under the usual lease the next
//! beat soon brings those again. Under a long one that may be most of an hour away.

use crate::Instant;
use crate::edge::Schedule;
use crate::timing::{RETRY, TICK};

#[derive(Default)]
pub struct Telling {
    /// Of the last thing that it must not miss. It wraps.
    number: u8,
    /// When the first and the last of those that have no receipt were told.
    unreceipted: Option<(Instant, Instant)>,
}

impl Telling {
    /// The note that is about to go has something that the child must not miss.
    pub fn begin(&mut self, now: Instant) {
        self.number = self.number.wrapping_add(1);
        self.unreceipted = Some((self.unreceipted.map_or(now, |(first, _)| first), now));
    }

    /// For [`Note::receipt`](crate::edge::Note::receipt). Each answer has all that the earlier ones had, so any will do.
    pub fn receipt_wanted(&self) -> Option<u8> {
        self.unreceipted.map(|_| self.number)
    }

    pub fn hear_receipt(&mut self, number: u8) {
        self.unreceipted.take_if(|_| number == self.number);
    }

    /// When to tell it again, if it was last sent an answer then. After a lease it has had to renew by itself.
    pub fn repeat_at(&self, sent: Instant, schedule: &Schedule) -> Option<Instant> {
        let (first, _) = self.unreceipted.filter(|&(_, last)| sent - last < schedule.lease)?;
        let gap = ((sent - first) / 2).clamp(TICK / 2, RETRY - TICK / 2);
        Some(sent + gap.max(schedule.trip + TICK / 10).max(schedule.retry()))
    }
}
