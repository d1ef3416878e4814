//! For how long a sample counts as a reading, under a program's lease and an input's `fresh`.
//!
//! Take `lease 60 s` and `fresh 10 min`. For nine minutes a whole lease still fits, so the sample is *held*: it is dated as if it had
//! just been taken. Then its date stands still, so that no lease outlasts the ten minutes, and soon it is missing.

use std::time::Duration;

use poletop_plan::{Input, Timing};
use poletop_protocol::timing::{READING_LIFE, SLOW_READING_LIFE};

use crate::Instant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShelfLife {
    held_for: Duration,
    /// By how much older than usual its hosts let a frame be.
    longer_lease: Duration,
}

impl ShelfLife {
    pub fn of(input: &Input, timing: Timing) -> ShelfLife {
        // A slow clock could add a quarter of a percent.
        ShelfLife { held_for: input.held_for - input.held_for / 400, longer_lease: timing.of_frames().beyond_usual() }
    }

    /// For a sample that only operators and the history are shown.
    pub fn unread(held_for: Duration) -> ShelfLife {
        ShelfLife { held_for, longer_lease: Duration::ZERO }
    }

    /// From when the leases that rest on a sample count.
    pub fn date(self, taken: Instant, now: Instant) -> Instant {
        now.min(taken + self.held_for)
    }

    /// The age at which a sample is missing. Once its date stands still it holds back every lease of its scope, so a sensor that has
    /// been `quick_for` about a lease is given up within a second. Any other has half a lease. `None` is a sensor that is slow now.
    pub fn length(self, quick_for: Option<Duration>) -> Duration {
        match quick_for.is_some_and(|time| time >= self.longer_lease) {
            true => self.held_for + READING_LIFE,
            false => self.held_for + SLOW_READING_LIFE + self.longer_lease / 2,
        }
    }

    /// That of a slow sensor.
    pub fn longest(&self) -> Duration {
        self.length(None)
    }
}
