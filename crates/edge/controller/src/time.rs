//! The controller's own monotonic clock.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on a clock that runs through pauses and is never set. Its origin is the driver's choice, at or before
/// the start of the controller; a reading may be older than that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub i64);

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(duration.as_micros() as i64))
    }
}

impl Sub<Duration> for Instant {
    type Output = Instant;

    fn sub(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_sub(duration.as_micros() as i64))
    }
}

/// Zero if `earlier` is later.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

/// The least that another clock can read, for any reading of this one. All in microseconds.
///
/// It rests on cause and effect alone: a clock's reading was taken before the message that carried it arrived. So
/// queues and pauses can only loosen the bound, and no promise depends on clocks being synchronised.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Floor {
    this: i64,
    other: i64,
}

impl Floor {
    /// Two clocks are taken to run within one part in this many of each other. Crystals do ten times better.
    const DRIFT: i64 = 1_000;

    /// When this clock read `this`, the other had already read `other`.
    pub fn new(this: i64, other: i64) -> Floor {
        Floor { this, other }
    }

    pub fn observe(&mut self, this: i64, other: i64) {
        if other > self.at(this) {
            *self = Floor { this, other };
        }
    }

    pub fn at(&self, this: i64) -> i64 {
        let elapsed = this.saturating_sub(self.this);
        self.other.saturating_add(elapsed).saturating_sub(elapsed.saturating_abs() / Self::DRIFT)
    }
}

/// A moment on the *receiver's* clock, in milliseconds, wrapping every 49 days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Stamp(#[serde(with = "postcard::fixint::le")] u32);

impl Stamp {
    pub fn of(moment: Instant) -> Stamp {
        Stamp(moment.0.div_euclid(1_000) as u32)
    }

    /// The latest such moment that is not in the future.
    pub fn before(self, now: Instant) -> Instant {
        let age = Stamp::of(now).0.wrapping_sub(self.0);
        Instant((now.0.div_euclid(1_000) - i64::from(age)) * 1_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_floor_stays_below_a_slow_clock_and_ignores_delayed_samples() {
        let other = |this: i64| 5_000_000 + this - this / 1_250;
        let mut floor = Floor::new(20_000, other(0));
        floor.observe(3_400_000, other(3_000_000));
        for this in [-2_000_000, 0, 3_400_000, 60_000_000] {
            assert!(floor.at(this) <= other(this));
        }
        assert!(other(3_400_000) - floor.at(3_400_000) < 25_000);
    }

    #[test]
    fn a_stamp_survives_wrapping_and_is_never_later_than_its_moment() {
        for moment in [Instant(-1_500), Instant(7_999), Instant((1 << 32) * 1_000 - 1)] {
            let read = Stamp::of(moment).before(moment + Duration::from_secs(70));
            assert!(read <= moment && moment - read < Duration::from_millis(1));
        }
    }
}
