//! What to send to one output of a Modbus device, and what to tell operators of it. There is no I/O here.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::overrides::Allowed;

use super::Equipment;
use super::late::Left;
use crate::witness::Sight;
use crate::{Hold, Lease, Source, Status, Write};

/// How long a value is left alone after the device has refused it.
const AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// A device may take this long to show a value.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// A gateway that has the device would have written it within this long of its showing no setpoint.
const LONG_VACANT: Duration = Duration::from_secs(1);
const NOT_HELD: &str = "it acknowledges the value, but does not hold it";

#[derive(Default)]
pub struct Output {
    /// The last two values that the device would not take, with when to try each again.
    refused: [Option<(Number, Duration)>; 2],
    /// It has refused a value, and is to have its fail-safe before any other is tried.
    is_falling_back: bool,
    /// The fail-safe and the value of the last write that arrived, less any that have been ruled out since.
    taken: Vec<Number>,
    /// The last value that it was read back holding, unless it has held one of its own since.
    confirmed: Option<Number>,
    /// What its registers were first read back holding, and whether they have held anything else since.
    first_shown: Option<i64>,
    has_moved: bool,
    /// Since when it has been read back holding something else than it was sent.
    differs_since: Option<Duration>,
    /// Since when it has refused to be read back.
    unread_since: Option<Duration>,
    /// Since when it has been read back with no setpoint at all.
    vacant_since: Option<Duration>,
    register: Register,
    /// What the roster was last told of its timer.
    pub timer: Option<Option<bool>>,
    pub left: Left,
}

/// Whether the polls have shown that an output's registers follow what is written.
#[derive(Clone, Copy, Default)]
enum Register {
    #[default]
    Unread,
    /// Each has shown this. It `is_doubted` if the device has acknowledged something else meanwhile.
    Always {
        shown: i64,
        is_doubted: bool,
    },
    Moving,
}

/// The write that ends this one's lease.
pub fn lapse_of(write: &Write) -> Option<Write> {
    Some(Write { value: write.failsafe()?, source: Source::Lapse, ..write.clone() })
}

impl Output {
    /// What the device should be brought to, if anything. In place of a value that it will not take, that is the
    /// fail-safe, since it would otherwise keep an older one.
    pub fn wanted(&self, write: Write, has_arrived: bool, now: Duration) -> Option<Write> {
        // A command is put right only if it rests on readings from after the device began to differ.
        let is_put_right =
            |hold: Hold<_>| self.has_long_differed(now) && self.differs_since.is_some_and(|since| since <= hold.taken);
        if write.hold.is_some_and(|hold| write.is_left_alone(now) || has_arrived && !is_put_right(hold)) {
            return None;
        }
        let may_try = |write: &Write| self.refusal_of(write.value_at(now)).is_none_or(|again| again <= now);
        let mut choices = [lapse_of(&write), Some(write)];
        if !self.is_falling_back {
            choices.reverse();
        }
        choices.into_iter().flatten().find(may_try)
    }

    /// For a device that takes neither the value nor the fail-safe of an override: the nearest of those that it had before, with
    /// no timer. Its timer would otherwise end that, and take it further from the override.
    pub fn stopgap(&self, write: &Write, allowed: Allowed, device: &impl Equipment, now: Duration) -> Option<Write> {
        let excess = |value: Number| value.millionths().abs_diff(allowed.bound(value).millionths());
        let may_try = |&value: &Number| {
            let would_hold = device.would_hold(&write.output, value).unwrap_or(value);
            let is_worse =
                matches!(device.sight(&write.output), Sight::Holds(held) if excess(held) < excess(would_hold));
            !is_worse && self.refusal_of(value).is_none_or(|again| again <= now)
        };
        let (lease, value) = (write.lease?, self.taken.iter().copied().filter(may_try).min_by_key(|&it| excess(it))?);
        Some(Write { value, lease: Some(Lease { failsafe: value, ..lease }), ..write.clone() })
    }

    /// The device has called this value illegal. Any other refusal may pass in a moment.
    pub fn rule_out(&mut self, value: Number) {
        self.taken.retain(|&taken| taken != value);
    }

    /// The device needs nothing more for this, which `wanted` gave.
    pub fn note_arrival(&mut self, write: &Write, now: Duration) {
        self.is_falling_back = false;
        self.taken.clear();
        self.taken.extend(write.failsafe().map(|failsafe| [failsafe, write.value_at(now)]).into_iter().flatten());
    }

    /// Called before each write too, so that the first one is seen to move the device.
    pub fn note_shown(&mut self, shown: Option<i64>) {
        if let Some(shown) = shown {
            self.has_moved |= *self.first_shown.get_or_insert(shown) != shown;
        }
    }

    /// What the registers that have just been read are worth.
    pub fn look(&mut self, output: &str, device: &impl Equipment) -> Sight {
        if device.lacks(output).is_some() {
            return Sight::Missed;
        }
        let (Sight::Holds(value), Some(shown)) = (device.sight(output), device.shown(output)) else {
            return device.sight(output);
        };
        let differs = |sent| device.shows(output, sent) == Some(false) && !device.is_near(output, sent);
        let differs = device.last_sent(output).is_some_and(differs);
        self.register = match self.register {
            Register::Unread => Register::Always { shown, is_doubted: differs },
            Register::Always { shown: before, is_doubted } if before == shown => {
                Register::Always { shown, is_doubted: is_doubted || differs }
            }
            _ => Register::Moving,
        };
        match self.register {
            Register::Always { is_doubted: true, .. } => Sight::StuckAt(value),
            _ => Sight::Holds(value),
        }
    }

    /// Whether a leased value is written though its register shows it. Until that has moved, it may be one that reads the same
    /// whatever is in force, most often 0. So it spares only a first write, and one of 0 only if that `is_borne_out`.
    pub fn must_send(&self, write: &Write, device: &impl Equipment, is_borne_out: bool, now: Duration) -> bool {
        let (value, step) = (write.value_at(now), |value| device.would_hold(&write.output, value));
        let is_unsent = match device.last_sent(&write.output) {
            Some(sent) => step(sent) != step(value),
            None => value == Number::ZERO && !is_borne_out,
        };
        is_unsent && write.lease.is_some() && !matches!(self.register, Register::Moving)
    }

    /// After each poll. Says whether the device has shown no setpoint for long.
    pub fn note_vacancy(&mut self, is_vacant: bool, now: Duration) -> bool {
        self.vacant_since = self.vacant_since.or(Some(now)).filter(|_| is_vacant);
        self.has_long_been_vacant(now) == Some(true)
    }

    /// `None` if it has a setpoint.
    pub fn has_long_been_vacant(&self, now: Duration) -> Option<bool> {
        self.vacant_since.map(|since| now >= since + LONG_VACANT)
    }

    pub fn note_refused(&mut self, write: &Write, value: Number, now: Duration) {
        self.is_falling_back = write.failsafe().is_some_and(|failsafe| failsafe != value);
        let other = self.refused.into_iter().flatten().find(|&(refused, _)| refused != value);
        self.refused = [Some((value, now + AFTER_REFUSAL)), other];
    }

    fn refusal_of(&self, value: Number) -> Option<Duration> {
        self.refused.into_iter().flatten().find(|&(refused, _)| refused == value).map(|(_, again)| again)
    }

    fn has_long_differed(&self, now: Duration) -> bool {
        self.differs_since.is_some_and(|since| now >= since + PATIENCE)
    }

    /// The status, going by registers that have just been read. `None` if they tell nothing new.
    pub fn judge(
        &mut self,
        write: &Write,
        has_arrived: bool,
        device: &impl Equipment,
        now: Duration,
    ) -> Option<Status> {
        self.note_shown(device.shown(&write.output));
        let (wanted, sent) = (write.value_at(now), device.last_sent(&write.output));
        let shows = |&value: &Number| {
            device.shows(&write.output, value) == Some(true) || device.has_rounded(&write.output, value)
        };
        // Once a command has ended only the register can say where the device is, and one that has never followed a write cannot.
        let is_doubted = matches!(self.register, Register::Always { is_doubted: true, .. });
        let is_stuck = write.is_left_alone(now) && has_arrived && is_doubted && !shows(&wanted);
        let is_unread = device.reads_back(&write.output) && device.shown(&write.output).is_none();
        self.unread_since = (is_unread || is_stuck).then(|| self.unread_since.unwrap_or(now));
        if let Some(since) = self.unread_since {
            self.differs_since = None;
            let why = if is_unread { "it refuses to be read back" } else { NOT_HELD };
            return (now >= since + PATIENCE).then(|| Status::Unsupported(why.into()));
        }
        if write.is_left_alone(now) {
            self.differs_since = None;
            return self.judge_ended(wanted, has_arrived || shows(&wanted));
        }
        // A slow device is rightly a value or two behind.
        if let Some(shown) = Some(wanted).into_iter().chain(sent).find(shows) {
            (self.confirmed, self.differs_since) = (Some(shown), None);
            self.refused.iter_mut().for_each(|refused| _ = refused.take_if(|(value, _)| *value == shown));
            return self.refusal_of(wanted).is_none().then_some(Status::Written);
        }
        // One that has moved to some value of its own has rounded one, and keeps nothing older.
        self.confirmed = self.confirmed.filter(shows);
        // A device that has not been written to has not yet failed to obey.
        if device.shows(&write.output, wanted).is_some() && (has_arrived || sent.is_some()) {
            self.differs_since.get_or_insert(now);
        }
        // It may be sent the value again, but is as good as written.
        let is_in_force = matches!(device.sight(&write.output), Sight::Holds(_)) && !device.is_vacant(&write.output);
        if sent.is_some() && is_in_force && device.is_near(&write.output, wanted) && self.refusal_of(wanted).is_none() {
            return Some(Status::Written);
        }
        if !self.has_long_differed(now) {
            return None;
        }
        let keeps_an_older = (self.confirmed.is_some() || !self.has_moved) && !device.is_near(&write.output, wanted);
        if keeps_an_older && Some(wanted) != write.failsafe() && write.hold.is_none() {
            self.note_refused(write, wanted, now);
        } else if sent == write.failsafe() {
            // It has rounded its fail-safe too, and so has had it.
            self.is_falling_back = false;
        }
        Some(Status::Unsupported(NOT_HELD.into()))
    }

    /// The rules no longer give the command, so it is no failure if the device has been moved since.
    fn judge_ended(&self, value: Number, has_arrived: bool) -> Option<Status> {
        match self.refusal_of(value) {
            _ if has_arrived => Some(Status::Written),
            Some(_) => None,
            None => Some(Status::command_ended_unsent()),
        }
    }
}
