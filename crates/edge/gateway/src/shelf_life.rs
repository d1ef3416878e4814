//! For how long a sample counts as a reading, under a program's lease and an input's `fresh`, and how a frame dates it.
//!
//! Take `lease 60 s` and `fresh 10 min`. For nine minutes a whole lease still fits, so the sample is *held*: leases that rest on it run
//! from when its frame is made. Then they all end at the ten minutes, and soon it is missing.

use std::time::Duration;

use poletop_plan::{Input, Timing};
use poletop_protocol::Dates;
use poletop_protocol::timing::SLOW_READING_LIFE;

use crate::Instant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShelfLife {
    held_for: Duration,
    /// Than the usual.
    longer_lease: Duration,
    is_watched: bool,
}

impl ShelfLife {
    pub fn of(input: &Input, timing: Timing) -> ShelfLife {
        ShelfLife {
            // A slow clock could add a quarter of a percent.
            held_for: input.held_for - input.held_for / 400,
            longer_lease: timing.beyond_usual(),
            is_watched: timing != timing.of_frames(),
        }
    }

    /// For a sample that only operators and the history are shown.
    pub fn unread(held_for: Duration) -> ShelfLife {
        ShelfLife { held_for, ..ShelfLife::default() }
    }

    /// Those of a sample that was still its sensor's newest `as_of` then.
    pub fn dates(self, taken: Instant, as_of: Instant) -> Dates {
        let leased = as_of.min(taken + self.held_for);
        Dates { oldest: if self.is_watched { as_of } else { leased }, leased, as_of }
    }

    /// The age at which a sample is missing, if it would be so at `usual` with no declared time. Once it is no longer held it cuts
    /// every lease of its scope short, so a sensor that `is_known_to_be_quick` has no more. Any other has half a lease.
    pub fn length(self, usual: Duration, is_known_to_be_quick: bool) -> Duration {
        let is_as_usual = is_known_to_be_quick || self.longer_lease.is_zero();
        self.held_for + if is_as_usual { usual } else { SLOW_READING_LIFE + self.longer_lease / 2 }
    }

    /// That of a slow sensor.
    pub fn longest(&self) -> Duration {
        self.length(SLOW_READING_LIFE, false)
    }
}
