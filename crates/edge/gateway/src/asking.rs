//! When a command to an output that is declared `hold` begins and ends. The output is written once for each command.
//!
//! A command ends when the rules ask for another value, or for none. Missing data, silence, a failover and a new
//! revision end nothing, so none of them can actuate a device twice.

use poletop_number::Number;
use poletop_plan::Command;

use crate::Instant;

/// What the rules are taken to be asking of one output.
#[derive(Clone, Copy, Debug)]
pub struct Asking {
    asked: Asked,
    /// When `asked` last changed. Hosts answer out of order, so only younger readings may change it again.
    changed: Instant,
    /// How many gateways the last answer that gave a value lacked.
    missing: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Asked {
    /// The output has just entered service here. The device may have a command from before that.
    Unknown,
    Nothing,
    Value(Number),
}

/// What an answer does to the command.
pub enum Effect {
    Begins { value: Number, may_be_in_force: bool },
    Continues,
    Ends,
}

impl Asking {
    pub fn unknown(now: Instant) -> Asking {
        Asking { asked: Asked::Unknown, changed: now, missing: 0 }
    }

    /// The output has been written under a lease, so no earlier command is in force.
    pub fn end(&mut self) {
        self.asked = Asked::Nothing;
    }

    /// Takes an answer that lacked `missing` gateways, and whose oldest reading was taken no sooner than `oldest`.
    pub fn hear(&mut self, command: &Command, missing: u32, oldest: Instant, now: Instant) -> Option<Effect> {
        let asked = match *command {
            Command::Set(value) => Asked::Value(value),
            // If it lacks more gateways, their optional readings may be all that it lacks for a value.
            Command::Hold if missing <= self.missing => Asked::Nothing,
            _ => return None,
        };
        let effect = match asked {
            Asked::Value(_) if asked == self.asked => Effect::Continues,
            _ if asked == self.asked || oldest <= self.changed => return None,
            Asked::Value(value) => Effect::Begins { value, may_be_in_force: self.asked == Asked::Unknown },
            _ => Effect::Ends,
        };
        if asked != self.asked {
            (self.asked, self.changed) = (asked, now);
        }
        if asked != Asked::Nothing {
            self.missing = missing;
        }
        Some(effect)
    }
}
