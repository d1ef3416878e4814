//! When a timer must allow for a *dip*, in which what it times did not hold, though no answer has told of one.
//!
//! Each frame replaces the one before, so the answer with a short dip may never come. That is likeliest while values
//! oscillate, since the budgets for news are then spent. A gateway can tell that it has missed news, but not whose, and
//! a timer that started again each time would never end beside a busy neighbour. So it does that only while it is
//! *flapping*, which only short dips that were seen can bring about or prolong.

use std::time::Duration;

use poletop_protocol::timing::TICK;

use crate::Instant;

/// A timer is flapping for this long after it has seen a short dip that came within this long of the one before.
const MEMORY: Duration = Duration::from_secs(3);
/// A longer dip is in several frames, which are not all replaced. So it is no sign that others are being missed.
const SHORT: Duration = TICK.saturating_mul(3);

/// What a timer remembers of its dips.
pub struct Flapping {
    /// Seen or assumed.
    last_dip: Instant,
    /// The present dip, if it came soon after the one before.
    repeated_dip: Option<Dip>,
    until: Instant,
}

struct Dip {
    began: Instant,
    /// When the oldest reading behind the answer that told of it was taken.
    oldest: Instant,
}

impl Flapping {
    pub const NEVER: Flapping = Flapping { last_dip: Instant::LONG_AGO, repeated_dip: None, until: Instant::LONG_AGO };

    pub fn see_dip(&mut self, oldest: Instant, now: Instant) {
        self.repeated_dip = (now - self.last_dip < MEMORY).then_some(Dip { began: now, oldest });
        self.last_dip = now;
    }

    /// An answer says that what it times holds. One from older readings than the dip's, as a new plan's first can be,
    /// tells of the spell before.
    pub fn see_spell(&mut self, oldest: Instant, now: Instant) {
        if let Some(dip) = self.repeated_dip.take_if(|dip| oldest >= dip.oldest).filter(|dip| now - dip.began < SHORT) {
            self.until = dip.began + MEMORY;
        }
    }

    /// Takes news that was missed for a dip, if the timer is flapping. Says whether it has.
    pub fn assume_dip(&mut self, now: Instant) -> bool {
        let is_flapping = now < self.until;
        if is_flapping {
            self.last_dip = now;
        }
        is_flapping
    }
}
