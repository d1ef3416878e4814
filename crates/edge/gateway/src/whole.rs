//! A gateway that is only on another plan is not absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. But some are missing only because
//! they or their site lack the plan, or are behind a site that an older plan still hears. While any are, a [partial](Frame::partial)
//! command can only confirm the last *whole* one, and any other counts as a fail-safe.

use poletop_plan::{Command, Revision};
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant};

/// The fresh answer to an output that has heard the most sites, under any plan.
#[derive(Clone, Copy, Debug)]
pub struct Reach {
    revision: Revision,
    unreached: u32,
    oldest: Instant,
}

impl Reach {
    pub const UNKNOWN: Reach = Reach { revision: Revision(0), unreached: 0, oldest: Instant::LONG_AGO };

    pub fn hear(&mut self, revision: Revision, answer: &Frame, now: Instant) {
        let is_as_good = answer.unreached == self.unreached && answer.oldest >= self.oldest;
        if is_as_good || answer.unreached < self.unreached || now - self.oldest >= LEASE {
            *self = Reach { revision, unreached: answer.unreached, oldest: answer.oldest };
        }
    }

    /// Whether an older plan hears sites that this answer, which has been [heard](Reach::hear), does not.
    pub fn exceeds(&self, revision: Revision, answer: &Frame) -> bool {
        self.revision < revision && self.unreached < answer.unreached
    }
}

/// One plan's last whole command to one output.
#[derive(Clone)]
pub struct Whole {
    command: Command,
    /// How many gateways its answer lacked, or 0 if it could depend on none of them.
    missing: u32,
}

impl Whole {
    pub const NONE: Whole = Whole { command: Command::Failsafe, missing: 0 };

    /// What to make of the answer's command to this output, and whether that is whole. `lacks_a_living_site` is the word of an older plan.
    pub fn vet(
        &mut self,
        answer: &Frame,
        output: usize,
        command: Command,
        lacks_a_living_site: bool,
    ) -> (Command, bool) {
        let missing = if answer.partial.has(output) { answer.missing } else { 0 };
        if missing > 0 && (answer.is_half_delivered || lacks_a_living_site) {
            let is_harmless = command == self.command && missing > self.missing;
            return (if is_harmless { command } else { Command::Failsafe }, false);
        }
        *self = Whole { command: command.clone(), missing };
        (command, true)
    }
}
