//! When a command to an output that is declared `hold` begins and ends. The output is written once for each command.
//!
//! A command ends when the rules ask for another value, or for none. Missing data, silence, a failover and a new
//! revision end nothing, so none of them can actuate a device twice.
//!
//! The rules may ask for nothing only because an optional reading is missing, or because a state has started afresh. So an
//! answer with no value ends nothing if it lacks anything that the last one with a value did not, or a state that a fault was still moving then. Another plan's rules may need
//! what the last one's could do without, so until they have given the value, any lack counts, but for the ramps that it was given on. If the value then returns
//! though nothing that was lacking has, it is a new command, unless it could depend on a ramp that is still on its way.
//! Nothing that is lacking counts if the rules would have given no value whatever it was.
//!
//! Where a fault may still be why a command ended, the same value is next given as one that may be in force, and the device decides.

use poletop_number::Number;
use poletop_plan::{Command, Revision};
use poletop_protocol::{Absence, Unread};

use crate::Instant;
use crate::outputs::Grant;

/// What the rules are taken to be asking of one output.
#[derive(Clone, Debug)]
pub struct Asking {
    asked: Option<Asked>,
    /// When `asked` last changed. Hosts answer out of order, so only younger readings may change it again.
    changed: Instant,
    /// That of the last answer.
    revision: Revision,
    /// What the last answer that gave a value lacked, if that was under the same revision. Under another, only the ramps that it rested on.
    lacked: Lack,
    rested_on_a_ramp: bool,
    /// Until when that answer is good, unless one has come since that could not say.
    sure_until: Instant,
    /// If answers since then have had no value but lacked more: what the last of them lacked, and when the first came.
    gap: Option<(Lack, Instant)>,
    leftover: Leftover,
    /// If the last answer would have begun or ended a command, but for the age of its readings: how young they must be.
    awaited: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Asked {
    Value(Number),
    /// The record of what an earlier start sent is lost. So the first value that the rules give is taken to continue it.
    Any,
}

/// What an answer was made without.
#[derive(Clone, Debug, Default, PartialEq)]
struct Lack {
    gateways: u32,
    unread: Unread,
}

impl Lack {
    fn of(grant: &Grant) -> Lack {
        Lack { gateways: grant.missing, unread: grant.unread.clone() }
    }

    fn has_more_readings_missing_than(&self, other: &Lack) -> bool {
        self.gateways > other.gateways || self.unread.beyond(&other.unread).any(|absence| !absence.is_state())
    }

    fn has_more_states_unsure_than(&self, other: &Lack) -> bool {
        self.unread.back_in(&other.unread).any(|absence| absence.is_state())
    }
}

/// The command that the device may still have, though the rules are not known to give it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Leftover {
    /// The output has not been written since it entered service here.
    Any,
    Value(Number),
    None,
}

/// What an answer does to the command.
pub enum Effect {
    Begins {
        value: Number,
        may_be_in_force: bool,
    },
    Continues,
    /// The rules give no value, perhaps only for what the answer lacks. Later answers will tell.
    MayHaveEnded,
    Ends,
}

impl Asking {
    pub fn unknown(now: Instant) -> Asking {
        Asking {
            asked: None,
            changed: now,
            revision: Revision::default(),
            lacked: Lack::default(),
            rested_on_a_ramp: false,
            sure_until: now,
            gap: None,
            leftover: Leftover::Any,
            awaited: None,
        }
    }

    /// Whether nothing has been written since the output entered service here.
    pub fn is_unknown(&self) -> bool {
        self.leftover == Leftover::Any
    }

    /// The device has had this command before then, and it has not been seen to end. With `None` it may have had any.
    pub fn resume(&mut self, value: Option<Number>) {
        let asked = value.map_or(Asked::Any, Asked::Value);
        (self.asked, self.leftover, self.sure_until) = (Some(asked), Leftover::None, Instant::LONG_AGO);
    }

    /// If it cannot go on until it has an answer from younger readings: how young.
    pub fn awaits(&self) -> Option<Instant> {
        self.awaited
    }

    /// The output has been written under a lease, so no earlier command is in force.
    pub fn end(&mut self, now: Instant) {
        (self.asked, self.leftover, self.changed) = (None, Leftover::None, now);
    }

    /// The output has just been declared `hold`, and has this value under a lease. That is now its command.
    pub fn take_over(&mut self, value: Number, leased_until: Instant) {
        (self.asked, self.leftover) = (Some(Asked::Value(value)), Leftover::None);
        (self.gap, self.sure_until) = (None, leased_until);
    }

    /// `reads_optional` if the output could depend on an optional input.
    pub fn hear(&mut self, command: &Command, grant: &Grant, reads_optional: bool, now: Instant) -> Option<Effect> {
        if self.revision != grant.revision {
            let ramps = self.lacked.unread.within(|_| self.rested_on_a_ramp);
            let unread = ramps.filter(|(_, absence)| matches!(absence, Absence::Ramp(_))).collect();
            (self.revision, self.lacked) = (grant.revision, Lack { gateways: 0, unread });
        }
        let (oldest, lack) = (grant.oldest, Lack::of(grant));
        let is_young = oldest > self.changed;
        let is_partial = reads_optional && lack.has_more_readings_missing_than(&self.lacked)
            || lack.unread.beyond(&self.lacked.unread).any(|absence| match absence {
                Absence::Ramp(_) => grant.rests_on_a_ramp,
                _ => absence.is_state(),
            });
        let is_a_change = match *command {
            Command::Set(value) => self.asked != Some(Asked::Value(value)),
            Command::Hold => self.asked.is_some(),
            _ => false,
        };
        self.awaited = (is_a_change && !is_young).then_some(self.changed);
        let is_any = self.asked == Some(Asked::Any) && is_young;
        match *command {
            Command::Set(value) if is_any || self.asked == Some(Asked::Value(value)) => {
                // Nothing has come back, so the gap was not for want of one.
                let is_explained = |gap: &Lack| {
                    gap.has_more_readings_missing_than(&lack)
                        || gap.has_more_states_unsure_than(&lack)
                        || grant.rests_on_a_ramp && lack.unread.has_a_ramp_beyond(&self.lacked.unread)
                };
                let ended = self.gap.as_ref().filter(|(gap, _)| !is_explained(gap)).map(|&(_, since)| since);
                if ended >= Some(oldest) {
                    self.awaited = ended;
                    return None;
                }
                let had_ended = ended.is_some();
                self.changed = if had_ended || is_any { now } else { self.changed };
                self.note_value(value, grant);
                Some(if had_ended { Effect::Begins { value, may_be_in_force: true } } else { Effect::Continues })
            }
            Command::Set(value) => is_young.then(|| {
                let may_be_in_force = [Leftover::Any, Leftover::Value(value)].contains(&self.leftover);
                self.changed = now;
                self.note_value(value, grant);
                Effect::Begins { value, may_be_in_force }
            }),
            Command::Hold if !(is_partial && grant.is_fallible) => {
                let leftover = match self.asked.take_if(|_| is_young)? {
                    Asked::Value(value) => Leftover::Value(value),
                    Asked::Any => Leftover::Any,
                };
                let is_sure = now < self.sure_until && !reads_optional;
                (self.changed, self.leftover) = (now, if is_sure { Leftover::None } else { leftover });
                Some(Effect::Ends)
            }
            Command::Hold if is_young && self.asked.is_some() => {
                let is_news = self.gap.as_ref().is_none_or(|(gap, _)| *gap != lack);
                let since = self.gap.take().map_or(now, |(_, since)| since);
                (self.gap, self.sure_until) = (Some((lack, since)), Instant::LONG_AGO);
                is_news.then_some(Effect::MayHaveEnded)
            }
            _ => {
                self.sure_until = Instant::LONG_AGO;
                None
            }
        }
    }

    /// This answer gives the value.
    fn note_value(&mut self, value: Number, grant: &Grant) {
        (self.asked, self.gap, self.leftover) = (Some(Asked::Value(value)), None, Leftover::None);
        self.lacked = Lack { gateways: grant.missing, unread: grant.unread.settled() };
        (self.sure_until, self.rested_on_a_ramp) = (self.sure_until.max(grant.expires), grant.rests_on_a_ramp);
    }
}
