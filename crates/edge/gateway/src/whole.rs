//! A gateway that has merely gone quiet is not yet absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. Behind poor links
//! that happens to living gateways. So until the silence is longer than loss can explain, an answer that lacks such
//! readings can only confirm what the last whole answer said. Any other command in it counts as a fail-safe.
//! That also goes, for as long as it lasts, for gateways that are missing only because their site lacks the plan.

use poletop_plan::Command;
use poletop_protocol::timing::{DOUBT, LEASE};
use poletop_protocol::{Frame, Instant};

/// The last answer that covered every gateway.
pub struct Whole {
    /// By output. There are none before the first such answer.
    commands: Vec<Command>,
    oldest: Instant,
    /// The oldest reading of the last answer that was [frail](Frame::is_frail). Not every host can tell: one may have
    /// just woken, or have given up all that is behind the poor link.
    frail: Instant,
}

impl Whole {
    /// Gateways that have yet to join a new plan get as long as those that fall silent.
    pub fn awaited(now: Instant) -> Whole {
        Whole { commands: Vec::new(), oldest: now, frail: Instant::LONG_AGO }
    }

    pub fn hear(&mut self, answer: &Frame, commands: &[Command]) {
        if answer.missing == 0 {
            commands.clone_into(&mut self.commands);
            self.oldest = self.oldest.max(answer.oldest);
        }
        if answer.is_frail {
            self.frail = self.frail.max(answer.oldest);
        }
    }

    /// Whether the answer's command to this output may be wrong for want of a living gateway's readings.
    pub fn doubts(&self, answer: &Frame, output: usize, command: &Command, now: Instant) -> bool {
        let may_be_unlucky = now - self.oldest.min(self.frail) < LEASE + DOUBT;
        answer.lacks_a_gateway()
            && (may_be_unlucky || answer.is_half_delivered)
            && self.commands.get(output) != Some(command)
    }
}
