//! When a command to an output that is declared `hold` begins and ends. The output is written once for each command.
//!
//! A command ends when the rules ask for another value, or for none. Missing data, silence, a failover and a new
//! revision end nothing, so none of them can actuate a device twice.
//!
//! A fault can still make the rules ask for nothing for a while: a timer starts again, or an optional reading is missing.
//! Where that may be why a command ended, the same value is next given as one that may be in force, and the device decides.

use poletop_number::Number;
use poletop_plan::Command;
use poletop_protocol::timing::LEASE;

use crate::Instant;
use crate::outputs::Grant;

/// What the rules are taken to be asking of one output.
#[derive(Clone, Copy, Debug)]
pub struct Asking {
    asked: Option<Number>,
    /// When `asked` last changed. Hosts answer out of order, so only younger readings may change it again.
    changed: Instant,
    /// How many gateways the last answer that gave a value lacked.
    missing: u32,
    /// Until when that answer is good, unless one has come since that could not say.
    sure_until: Instant,
    leftover: Leftover,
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
    Begins { value: Number, may_be_in_force: bool },
    Continues,
    Ends,
}

impl Asking {
    pub fn unknown(now: Instant) -> Asking {
        Asking { asked: None, changed: now, missing: 0, sure_until: now, leftover: Leftover::Any }
    }

    /// The output has been written under a lease, so no earlier command is in force.
    pub fn end(&mut self) {
        (self.asked, self.leftover) = (None, Leftover::None);
    }

    /// `reads_optional` if the output could depend on an optional input.
    pub fn hear(&mut self, command: &Command, grant: &Grant, reads_optional: bool, now: Instant) -> Option<Effect> {
        let is_young = grant.expires - LEASE > self.changed;
        // The optional readings of the gateways that it lacks may be all that it lacks for a value.
        let is_partial = reads_optional && grant.missing > self.missing;
        match *command {
            Command::Set(value) if self.asked == Some(value) => {
                self.note_value(value, grant);
                Some(Effect::Continues)
            }
            Command::Set(value) => is_young.then(|| {
                let may_be_in_force = [Leftover::Any, Leftover::Value(value)].contains(&self.leftover);
                self.changed = now;
                self.note_value(value, grant);
                Effect::Begins { value, may_be_in_force }
            }),
            Command::Hold if !is_partial => {
                let value = self.asked.take_if(|_| is_young)?;
                let is_sure = now < self.sure_until && !reads_optional;
                (self.changed, self.leftover) = (now, if is_sure { Leftover::None } else { Leftover::Value(value) });
                Some(Effect::Ends)
            }
            _ => {
                self.sure_until = Instant::LONG_AGO;
                None
            }
        }
    }

    /// This answer gives the value, or finds it in force under a lease.
    pub fn note_value(&mut self, value: Number, grant: &Grant) {
        (self.asked, self.missing, self.leftover) = (Some(value), grant.missing, Leftover::None);
        self.sure_until = self.sure_until.max(grant.expires);
    }
}
