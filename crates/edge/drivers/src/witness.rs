//! What one output's device has shown of the value that it has. There is no I/O here.
//!
//! An acknowledgement proves only that a request was heard. Even a register proves only what the device says of itself, so a
//! limit is also held against the device's own power.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::evidence::{Evidence, Standing};

/// IEEE 1547 allows an inverter this long to come down to a limit.
const LONGEST_RAMP: Duration = Duration::from_secs(30);
/// A power counts until the next, however seldom it is read, unless its meter has been gone for this long...
const POWER_LIFE: Duration = Duration::from_secs(20 * 60);
/// ...or the device has said for this long that it is not measuring, as one that has stopped may.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// Power may be over a limit by this share of the device's size, or by so many kW, for the error of its meter.
const POWER_ERROR: f64 = 0.02;
pub const LEAST_POWER_ERROR_KW: f64 = 0.02;
/// A battery may draw this for itself, in kW.
const STANDBY_KW: f64 = 0.25;

/// What came of looking at an output.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Sight {
    /// It can be read, and was not.
    #[default]
    Missed,
    /// It is a socket client's, which has said nothing of it.
    Mute,
    /// That client has said only that it is written.
    Receipt,
    /// It acknowledges writes, and cannot be read.
    Hidden,
    /// It has never read as anything else, whatever it has acknowledged.
    StuckAt(Number),
    Holds(Number),
}

#[derive(Default)]
pub struct Witness {
    /// The last, with a time that is no later than it.
    pub sight: (Sight, Duration),
    /// When its device last showed a sign of life, if it gives any. A logger that has lost its inverter keeps what it is written.
    pub alive: Option<Duration>,
    /// What its timer would give it, if that is above its fail-safe.
    pub reverts_to: Option<Number>,
    /// For an output that bounds it: the device's power, and when that was measured.
    power: Option<(Number, Duration)>,
    /// Its rating in kW, or else what it last produced with leave to. No maximum will do, since one wild reading would stay in that.
    size: Number,
    /// Since when its power has been above every limit that it has had, and the highest of those.
    excess: Option<(Duration, Number)>,
}

impl Witness {
    /// There is no `limit` while the device is not meant to have one.
    pub fn note_power(&mut self, kw: Number, rated_kw: Option<Number>, limit: Option<Number>, now: Duration) {
        let is_allowed = limit.is_some_and(|limit| Number::ZERO < kw && kw <= limit);
        self.size = rated_kw.unwrap_or(if is_allowed { kw } else { self.size });
        self.power = Some((kw, now));
        let spell = limit.map(|limit| self.excess.map_or((now, limit), |(since, highest)| (since, highest.max(limit))));
        self.excess = spell.filter(|&(_, highest)| self.power_above(highest, now).is_some());
    }

    /// As far as that is known.
    pub fn size(&self) -> Option<Number> {
        Some(self.size).filter(|&size| size > Number::ZERO)
    }

    /// When its power was, if that still counts.
    pub fn measured(&self, now: Duration) -> Option<Duration> {
        self.power.map(|(_, at)| at).filter(|&at| now < at + POWER_LIFE)
    }

    pub fn forget_power(&mut self) {
        (self.power, self.excess) = (None, None);
    }

    pub fn note_idle(&mut self, now: Duration) {
        self.power.take_if(|&mut (_, at)| now >= at + IDLE_AFTER);
    }

    pub fn power_above(&self, limit: Number, now: Duration) -> Option<Number> {
        let error = (POWER_ERROR * self.size.max(limit).to_f64()).max(LEAST_POWER_ERROR_KW);
        let (kw, at) = self.power?;
        (now < at + POWER_LIFE && kw.to_f64() > limit.to_f64() + error).then_some(kw)
    }

    /// For a battery, whose power should be no lower than its setpoint either.
    pub fn power_below(&self, setpoint: Number, now: Duration) -> Option<Number> {
        let error = POWER_ERROR * self.size.max(setpoint.abs()).to_f64() + STANDBY_KW;
        let (kw, at) = self.power?;
        (now < at + POWER_LIFE && kw.to_f64() < setpoint.to_f64() - error).then_some(kw)
    }

    /// Whether no ramp can explain its power. A slow meter's stands for long, and says nothing of the time since.
    pub fn has_long_exceeded(&self, now: Duration) -> bool {
        let measured = self.measured(now).map(|at| self.alive.map_or(at, |alive| alive.min(at)));
        self.excess.is_some_and(|(since, limit)| {
            measured >= Some(since + LONGEST_RAMP) && self.power_above(limit, now).is_some()
        })
    }

    /// Of an output that has needed no request since `arrived`, or only those for later values, of which `sent` is the last.
    pub fn evidence(&self, sent: Number, arrived: Duration, now: Duration) -> Evidence {
        let (at_best, value) = match self.sight {
            (Sight::Receipt, at) if at >= arrived => (Standing::Acknowledged, sent),
            (Sight::Mute | Sight::Receipt, _) => (Standing::Sent, sent),
            (Sight::Hidden, _) => (Standing::Acknowledged, sent),
            (Sight::StuckAt(value), at) if at >= arrived => (Standing::Acknowledged, value),
            (Sight::Holds(value), at) if at >= arrived && self.alive.is_some_and(|alive| alive < arrived) => {
                (Standing::Unknown, value)
            }
            (Sight::Holds(value), at) if at >= arrived => (Standing::Seen, value),
            _ => return Evidence::default(),
        };
        Evidence { at_best, value, rival: self.power_above(value, now).max(self.reverts_to), taken: None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is blamed after so many seconds, given its power and its limit at each.
    fn is_blamed(seconds: u64, at: impl Fn(f64) -> [f64; 2]) -> bool {
        let mut witness = Witness::default();
        for second in 0..=seconds {
            let [kw, limit] = at(second as f64).map(Number::from_f64);
            witness.note_power(kw, None, Some(limit), Duration::from_secs(second));
        }
        witness.has_long_exceeded(Duration::from_secs(seconds))
    }

    #[test]
    fn a_wild_reading_does_not_make_a_device_larger() {
        for limit in [5.0, 1e9] {
            let mut witness = Witness::default();
            for [kw, limit] in [[4e6, limit], [4.0, limit], [4e6, 0.0], [4.0, 0.0]].map(|it| it.map(Number::from_f64)) {
                witness.note_power(kw, None, Some(limit), Duration::ZERO);
            }
            assert_eq!(witness.power_above(Number::ZERO, Duration::ZERO), Some(Number::from_f64(4.0)));
            witness.note_power(Number::from_f64(0.05), None, Some(Number::ZERO), Duration::ZERO);
            assert_eq!(witness.power_above(Number::ZERO, Duration::ZERO), None);
        }
    }

    #[test]
    fn a_power_contradicts_until_the_next_or_until_its_device_is_idle() {
        let (mut witness, later) = (Witness::default(), Duration::from_secs(60));
        witness.note_power(Number::ONE, None, Some(Number::ZERO), Duration::ZERO);
        assert_eq!(witness.power_above(Number::ZERO, later), Some(Number::ONE));
        witness.note_idle(later);
        assert_eq!(witness.power_above(Number::ZERO, later), None);
    }

    #[test]
    fn a_power_that_has_not_been_measured_again_is_not_blamed() {
        let (mut witness, later) = (Witness::default(), Duration::from_secs(60));
        witness.note_power(Number::ONE, None, Some(Number::ZERO), Duration::ZERO);
        assert!(!witness.has_long_exceeded(later));
        // A logger gives the same registers at each poll.
        witness.note_power(Number::ONE, None, Some(Number::ZERO), later);
        for (alive, is_blamed) in [(Duration::ZERO, false), (later, true)] {
            witness.alive = Some(alive);
            assert_eq!(witness.has_long_exceeded(later), is_blamed);
        }
    }

    #[test]
    fn power_is_blamed_only_if_neither_a_ramp_nor_its_meter_explains_it() {
        assert!(is_blamed(30, |_| [3.0, 0.0]));
        assert!(!is_blamed(29, |_| [3.0, 0.0]));
        assert!(!is_blamed(60, |_| [3.05, 3.0]));
        assert!(!is_blamed(60, |second| [105.0 - second, 100.0 - second]));
    }
}
