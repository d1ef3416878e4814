//! The local time of day, for programs that have a `clock` input or a schedule. Nothing else depends on the wall clock.

use anyhow::{Context, Result};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use poletop_gateway::{Calendar, Instant};

use super::Config;

/// The start of 2025. A clock that reads earlier has never been set.
const EARLIEST_S: i64 = 1_735_689_600;

pub struct WallClock {
    zone: TimeZone,
    is_trusted: Option<bool>,
}

impl WallClock {
    pub fn new(config: &Config) -> Result<WallClock> {
        let zone = match &config.time_zone {
            // A POSIX rule, such as `CST6CDT,M3.2.0,M11.1.0`, needs no database of zones.
            Some(name) => TimeZone::get(name).or_else(|_| TimeZone::posix(name)).ok().with_context(|| {
                format!("`{name}` is not a `time_zone` that this system knows, such as America/Chicago")
            })?,
            None => TimeZone::try_system().unwrap_or(TimeZone::UTC),
        };
        Ok(WallClock { zone, is_trusted: config.trust_clock })
    }

    /// `None` while the time is not to be trusted.
    pub fn read(&self, now: Instant) -> Option<Calendar> {
        self.at(now, Timestamp::try_from(std::time::SystemTime::now()).ok()?, is_synchronised)
    }

    fn at(&self, at: Instant, time: Timestamp, is_synchronised: fn() -> bool) -> Option<Calendar> {
        let is_trusted = time.as_second() >= EARLIEST_S && self.is_trusted.unwrap_or_else(is_synchronised);
        let offset_ms = i64::from(self.zone.to_offset(time).seconds()) * 1_000;
        is_trusted.then(|| Calendar { at, local_ms: time.as_millisecond() + offset_ms, unix_ms: time.as_millisecond() })
    }
}

/// Whether a time service, such as chrony, has told the kernel that the clock is right to within 16 s.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn is_synchronised() -> bool {
    // SAFETY: the structure is plain integers, and it outlives the call. With its `modes` at 0 the call only reads.
    let (state, clock) = unsafe {
        let mut clock: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut clock), clock)
    };
    // Not by `STA_UNSYNC`, which chrony leaves set unless it is also to set the battery-backed clock.
    state >= 0 && clock.maxerror < 16_000_000
}

/// Other systems do not say.
#[cfg(not(target_os = "linux"))]
fn is_synchronised() -> bool {
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn local_hour(trust_clock: Option<bool>, time: &str, is_synchronised: fn() -> bool) -> Option<i64> {
        let config = Config { time_zone: Some("CST6CDT,M3.2.0,M11.1.0".into()), trust_clock, ..Config::default() };
        let calendar = WallClock::new(&config).unwrap().at(Instant(0), time.parse().unwrap(), is_synchronised);
        calendar.map(|calendar| calendar.local_ms / 3_600_000 % 24)
    }

    #[test]
    fn the_hour_is_local_and_follows_summer_time() {
        assert_eq!(local_hour(None, "2027-01-15T18:00Z", || true), Some(12));
        assert_eq!(local_hour(None, "2027-07-15T18:00Z", || true), Some(13));
    }

    #[test]
    fn a_clock_that_is_unset_or_unsynchronised_gives_no_time() {
        assert_eq!(local_hour(None, "2027-01-15T18:00Z", || false), None);
        assert_eq!(local_hour(Some(false), "2027-01-15T18:00Z", || true), None);
        assert_eq!(local_hour(Some(true), "2027-01-15T18:00Z", || false), Some(12));
        assert_eq!(local_hour(Some(true), "1970-01-02T18:00Z", || true), None);
    }
}
