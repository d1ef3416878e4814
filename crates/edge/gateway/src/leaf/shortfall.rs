//! Tells a command that has changed for want of a gateway, and so can wait for that, from one that has changed on news.

use std::time::Duration;

use poletop_plan::Command;
use poletop_protocol::Frame;

use crate::Instant;

pub struct Shortfall {
    /// How many gateways the answers lack, and when that last rose. It falls only on readings from after that.
    missing: u32,
    lost_one: Instant,
    /// By output: the first command since then that could be for want of them.
    first: Vec<Option<Command>>,
}

impl Shortfall {
    pub fn new(outputs: usize, now: Instant) -> Shortfall {
        Shortfall { missing: 0, lost_one: now, first: vec![None; outputs] }
    }

    pub fn hear(&mut self, answer: &Frame, now: Instant) {
        if answer.missing > self.missing {
            (self.missing, self.lost_one) = (answer.missing, now);
            self.first.fill(None);
        } else if answer.as_of() > self.lost_one {
            self.missing = answer.missing;
        }
    }

    /// The output is given a command that could be for want of them.
    pub fn note(&mut self, output: usize, command: &Command) {
        self.first[output].get_or_insert_with(|| command.clone());
    }

    /// Until when this command can be put down to them. One that has changed again has some other cause too, and waits only for as long
    /// as a frame can be held up.
    pub fn explains_until(&self, output: usize, command: &Command, longest_hold_up: Duration) -> Instant {
        let has_changed_again = self.first[output].as_ref().is_some_and(|first| first != command);
        if has_changed_again { self.lost_one + longest_hold_up } else { Instant::NEVER }
    }
}
