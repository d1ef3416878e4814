//! A command may carry the time at which it was given, so that one which a link has held up is not carried out.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;

/// The standard's CP56Time2a.
pub type TimeTag = [u8; 7];

const INVALID: u8 = 0x80;

/// What one master takes the time to be.
#[derive(Default)]
pub struct MastersClock {
    /// Its last clock synchronisation, and when that came.
    set: Option<(DateTime, Instant)>,
}

impl MastersClock {
    pub fn set(&mut self, tag: TimeTag, now: Instant) {
        self.set = decode(tag).map(|time| (time, now));
    }

    /// A tag has no time zone. Until the master has given its own time, it may be in UTC or in this machine's zone.
    pub fn objection(&self, tag: TimeTag, now: Instant, within: Duration) -> Option<String> {
        let Some(given) = decode(tag) else { return Some("its time tag is marked as invalid, or is no time".into()) };
        let times = match self.set {
            Some((time, at)) => vec![time.saturating_add(now - at)],
            None => [TimeZone::UTC, TimeZone::system()].map(|zone| zone.to_datetime(Timestamp::now())).into(),
        };
        let is_timely = times.iter().any(|&time| time.duration_since(given).unsigned_abs() <= within);
        (!is_timely).then(|| format!("its time tag says {given:.0}, and it is {:.0}", times[0]))
    }
}

fn decode([low, high, minute, hour, day, month, year]: TimeTag) -> Option<DateTime> {
    let ms = i32::from(u16::from_le_bytes([low, high]));
    let (year, second, nanosecond) = (2000 + i16::from(year & 0x7f), (ms / 1_000) as i8, ms % 1_000 * 1_000_000);
    let [month, day, hour, minutes] = [month & 0x0f, day & 0x1f, hour & 0x1f, minute & 0x3f].map(u8::cast_signed);
    DateTime::new(year, month, day, hour, minutes, second, nanosecond).ok().filter(|_| minute & INVALID == 0)
}
