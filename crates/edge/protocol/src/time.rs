//! A node's own monotonic clock.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on a clock that runs through pauses and is never set. Its origin is the driver's choice, at or before
/// the start of the node; a reading may be older than that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Instant(pub i64);

impl Instant {
    /// Before anything that has happened.
    pub const LONG_AGO: Instant = Instant(i64::MIN / 2);
    /// The time of a timer that is not set.
    pub const NEVER: Instant = Instant(i64::MAX);
}

impl Add<Duration> for Instant {
    type Output = Instant;

    #[inline]
    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(duration.as_micros() as i64))
    }
}

impl Sub<Duration> for Instant {
    type Output = Instant;

    #[inline]
    fn sub(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_sub(duration.as_micros() as i64))
    }
}

/// Zero if `earlier` is later.
impl Sub for Instant {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}
