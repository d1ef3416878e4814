//! The local time of day, for programs that have a `clock` input or a schedule. Nothing else depends on the wall clock.

use anyhow::{Context, Result, ensure};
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
            Some(name) => TimeZone::get(name).or_else(|_| by_rule(name))?,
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

/// A POSIX rule, such as `CST6CDT,M3.2.0,M11.1.0`, needs no database of zones. It counts its hours westwards, so one that reads
/// as an ordinary offset is refused.
fn by_rule(rule: &str) -> Result<TimeZone> {
    let unknown = || format!("`{rule}` is not a `time_zone` that this system knows, such as America/Chicago");
    let zone = TimeZone::posix(rule).ok().with_context(unknown)?;
    let hours = rule.trim_start_matches(char::is_alphabetic);
    let is_of_utc = ["UTC", "GMT"].iter().any(|name| name.eq_ignore_ascii_case(&rule[..rule.len() - hours.len()]));
    ensure!(
        !(is_of_utc || hours.starts_with('+') && !hours.contains(','))
            || zone.to_offset(Timestamp::UNIX_EPOCH).is_zero(),
        "the `time_zone` `{rule}` could be ahead of UTC or behind it: name the zone, as in Australia/Brisbane, or give its rule, as in AEST-10"
    );
    Ok(zone)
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
    fn an_offset_whose_sign_is_in_doubt_is_refused() {
        for rule in ["UTC+10", "UTC-6", "gmt+1", "UTC+05:30", "UTC3", "CET+1"] {
            assert!(by_rule(rule).unwrap_err().to_string().contains("ahead of UTC or behind"), "{rule}");
        }
        for rule in ["UTC0", "AEST-10", "MST7", "<+10>-10", "GMT0BST,M3.5.0/1,M10.5.0", "EST+5EDT,M3.2.0,M11.1.0"] {
            assert!(by_rule(rule).is_ok(), "{rule}");
        }
    }

    #[test]
    fn a_clock_that_is_unset_or_unsynchronised_gives_no_time() {
        assert_eq!(local_hour(None, "2027-01-15T18:00Z", || false), None);
        assert_eq!(local_hour(Some(false), "2027-01-15T18:00Z", || true), None);
        assert_eq!(local_hour(Some(true), "2027-01-15T18:00Z", || false), Some(12));
        assert_eq!(local_hour(Some(true), "1970-01-02T18:00Z", || true), None);
    }
}
