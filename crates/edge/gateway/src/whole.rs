//! A gateway that has merely gone quiet is not yet absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. Behind poor links
//! that happens to living gateways. So until the silence is longer than loss can explain, a [partial](Frame::partial)
//! command can only confirm the last whole one. Any other counts as a fail-safe.

use poletop_plan::Command;
use poletop_protocol::timing::{DOUBT, LEASE};
use poletop_protocol::{Frame, Instant};

/// The last commands that were not partial.
pub struct Whole {
    /// By output, each with the time of its oldest reading.
    commands: Vec<(Command, Instant)>,
    /// The oldest reading of the last answer that was [frail](Frame::is_frail). Not every host can tell: one may have
    /// just woken, or have given up all that is behind the poor link.
    frail: Instant,
}

impl Whole {
    /// Gateways that have yet to join a new plan get as long as those that fall silent.
    pub fn awaited(outputs: usize, now: Instant) -> Whole {
        Whole { commands: vec![(Command::Failsafe, now); outputs], frail: Instant::LONG_AGO }
    }

    pub fn hear(&mut self, answer: &Frame, commands: &[Command]) {
        for (output, (whole, command)) in self.commands.iter_mut().zip(commands).enumerate() {
            if !answer.partial.has(output) {
                *whole = (command.clone(), whole.1.max(answer.oldest));
            }
        }
        if answer.is_frail {
            self.frail = self.frail.max(answer.oldest);
        }
    }

    /// Whether the answer's command to this output may be wrong for want of a living gateway's readings.
    pub fn doubts(&self, answer: &Frame, output: usize, command: &Command, now: Instant) -> bool {
        let (whole, oldest) = &self.commands[output];
        answer.partial.has(output) && command != whole && now - self.frail.min(*oldest) < LEASE + DOUBT
    }
}
