//! A clock that nobody sets or slews, and that runs on while the board is suspended: leases do.
//!
//! Linux has no such clock. A time service slews `CLOCK_BOOTTIME` by up to one part in ten, which would stretch leases
//! and hide the age of readings, and `CLOCK_MONOTONIC_RAW` stops during a suspend. So this is the raw clock, plus the
//! time spent suspended. The drivers keep to `CLOCK_BOOTTIME`, which other programs can read, and their times are
//! converted as they pass.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use poletop_protocol::Instant;
use rustix::time::{ClockId, clock_gettime};

static CLOCK: Steady = Steady::new();

pub fn now() -> Instant {
    CLOCK.now(read)
}

pub fn from_drivers(time: Duration) -> Instant {
    Instant(time.as_micros() as i64 - CLOCK.drivers_lead_us(read))
}

pub fn for_drivers(time: Instant) -> Duration {
    Instant(time.0.saturating_add(CLOCK.drivers_lead_us(read))) - Instant(0)
}

/// The system's clocks.
#[derive(Clone, Copy)]
enum Source {
    /// Never slewed, and stops during a suspend.
    Raw,
    /// Slewed, and stops during a suspend.
    Awake,
    /// Slewed in the same way, and runs on.
    Drivers,
}

/// In nanoseconds.
fn read(source: Source) -> i64 {
    let id = match source {
        Source::Drivers => return poletop_drivers::now().as_nanos() as i64,
        #[cfg(target_os = "linux")]
        Source::Raw => ClockId::MonotonicRaw,
        _ => ClockId::Monotonic,
    };
    let time = clock_gettime(id);
    time.tv_sec * 1_000_000_000 + time.tv_nsec as i64
}

/// No two clocks can be read at one instant, and a pause may fall between them. So each difference is remembered, and
/// moves only as far as a reading proves that it must.
struct Steady {
    suspended_ns: AtomicI64,
    drivers_lead_ns: AtomicI64,
}

impl Steady {
    const fn new() -> Steady {
        Steady { suspended_ns: AtomicI64::new(0), drivers_lead_ns: AtomicI64::new(0) }
    }

    fn now(&self, read: impl Fn(Source) -> i64) -> Instant {
        Instant(self.now_ns(&read) / 1_000)
    }

    fn now_ns(&self, read: &impl Fn(Source) -> i64) -> i64 {
        let (raw, drivers, awake) = (read(Source::Raw), read(Source::Drivers), read(Source::Awake));
        let at_least = drivers - awake;
        raw + self.suspended_ns.fetch_max(at_least, Relaxed).max(at_least)
    }

    /// How far the drivers' clock is ahead of this one.
    fn drivers_lead_us(&self, read: impl Fn(Source) -> i64) -> i64 {
        let (before, drivers, after) = (self.now_ns(&read), read(Source::Drivers), self.now_ns(&read));
        let lead = self.drivers_lead_ns.load(Relaxed).max(drivers - after).min(drivers - before);
        self.drivers_lead_ns.store(lead, Relaxed);
        lead / 1_000
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn board(awake_ms: i64, slewed_ms: i64, suspended_ms: i64) -> impl Fn(Source) -> i64 {
        move |source| match source {
            Source::Raw => awake_ms * 1_000_000,
            Source::Awake => (awake_ms + slewed_ms) * 1_000_000,
            Source::Drivers => (awake_ms + slewed_ms + suspended_ms) * 1_000_000,
        }
    }

    #[test]
    fn it_counts_a_suspend_and_no_slew() {
        let clock = Steady::new();
        for (awake, slewed, suspended) in [(1_000, 0, 0), (3_400, -200, 0), (9_000, 300, 0), (9_001, 300, 60_000)] {
            assert_eq!(clock.now(board(awake, slewed, suspended)), Instant((awake + suspended) * 1_000));
            assert_eq!(clock.drivers_lead_us(board(awake, slewed, suspended)), slewed * 1_000);
        }
    }
}
