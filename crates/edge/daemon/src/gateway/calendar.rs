//! The local time of day, for programs that have a `clock` input or a schedule. Nothing else depends on the wall clock.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use poletop_gateway::{Calendar, Instant};
use poletop_plan::schedule::EARLIEST_CALENDAR_S;
use serde::{Deserialize, Serialize};

use super::Config;

/// How long a clock is trusted to run on by itself. An ordinary crystal is then off by a minute at worst.
const LONGEST_HOLDOVER_S: i64 = 14 * 86_400;
/// A clock that has moved further than this against the time since boot has been set. A leap second is less.
const LEAST_JUMP_MS: u64 = 2_000;
const SAVE_PERIOD_S: i64 = 3_600;
const FILE: &str = "clock.toml";

pub struct WallClock {
    zone: TimeZone,
    is_trusted: Option<bool>,
    last_good: Option<Synchronised>,
    /// Where that is kept, so that a gateway which restarts still knows of it.
    file: Option<PathBuf>,
}

/// A moment at which the kernel vouched for the clock. It stops doing so nine hours after it last heard of a time service.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Synchronised {
    unix_s: i64,
    /// When the machine started, by that clock. It changes only if the clock is set, or the machine starts again.
    boot_ms: i64,
}

impl Synchronised {
    fn is_within(&self, seconds: i64, of: &Synchronised) -> bool {
        self.boot_ms.abs_diff(of.boot_ms) < LEAST_JUMP_MS
            && (0..seconds).contains(&self.unix_s.saturating_sub(of.unix_s))
    }
}

impl WallClock {
    pub fn new(config: &Config) -> Result<WallClock> {
        let zone = match &config.time_zone {
            Some(name) => TimeZone::get(name).or_else(|_| by_rule(name))?,
            None => TimeZone::try_system().unwrap_or(TimeZone::UTC),
        };
        Ok(WallClock { zone, is_trusted: config.trust_clock, last_good: None, file: None })
    }

    /// From now on it remembers in this folder when it was last synchronised.
    pub fn kept_in(self, data: &Path) -> WallClock {
        let file = data.join(FILE);
        let last_good = std::fs::read_to_string(&file).ok().and_then(|text| toml::from_str(&text).ok());
        WallClock { last_good, file: Some(file), ..self }
    }

    /// `None` while the time is not to be trusted.
    pub fn read(&mut self, now: Instant) -> Option<Calendar> {
        let (time, uptime) = (Timestamp::try_from(std::time::SystemTime::now()).ok()?, poletop_drivers::now());
        self.at(now, time, uptime.as_millis().try_into().ok()?, is_synchronised)
    }

    pub fn is_trusted(&mut self) -> bool {
        self.read(crate::clock::now()).is_some()
    }

    /// The file is written by another thread, and only a restart is the worse for its loss.
    fn note_synchronised(&mut self, present: Synchronised) {
        if self.last_good.is_some_and(|last| present.is_within(SAVE_PERIOD_S, &last)) {
            return;
        }
        self.last_good = Some(present);
        if let Some(file) = self.file.clone() {
            drop(std::thread::Builder::new().spawn(move || crate::config::save_whole(&file, &present)));
        }
    }

    fn at(&mut self, at: Instant, time: Timestamp, uptime_ms: i64, is_synchronised: fn() -> bool) -> Option<Calendar> {
        let present = Synchronised { unix_s: time.as_second(), boot_ms: time.as_millisecond() - uptime_ms };
        if self.is_trusted.is_none() && is_synchronised() {
            self.note_synchronised(present);
        }
        let has_run_on = self.last_good.is_some_and(|last| present.is_within(LONGEST_HOLDOVER_S, &last));
        let is_trusted = time.as_second() >= EARLIEST_CALENDAR_S && self.is_trusted.unwrap_or(has_run_on);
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
        let calendar = WallClock::new(&config).unwrap().at(Instant(0), time.parse().unwrap(), 0, is_synchronised);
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
    fn a_clock_that_was_synchronised_is_trusted_while_it_runs_on_even_by_a_gateway_that_restarts() {
        let (data, synchronised) = (tempfile::tempdir().unwrap(), "2027-01-15T18:00Z".parse::<Timestamp>().unwrap());
        let start = || WallClock::new(&Config::default()).unwrap().kept_in(data.path());
        let mut first = start();
        first.at(Instant(0), synchronised, 0, || true).unwrap();
        while !data.path().join(FILE).exists() {
            std::thread::yield_now();
        }
        for mut clock in [first, start()] {
            let mut is_trusted = |hours: i64, hours_since_boot: i64| {
                let time = synchronised + jiff::SignedDuration::from_hours(hours);
                clock.at(Instant(0), time, hours_since_boot * 3_600_000, || false).is_some()
            };
            assert!(is_trusted(9, 9) && is_trusted(13 * 24, 13 * 24));
            assert!(!is_trusted(10, 9), "it has been set");
            assert!(!is_trusted(9, 0), "the machine has started again");
            assert!(!is_trusted(15 * 24, 15 * 24));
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
