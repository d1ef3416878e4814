//! A gateway that has merely gone quiet is not yet absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. Behind poor links
//! that happens to living gateways, and promise 1 forbids such a value while the readings are still. So until the silence
//! is longer than loss can explain, a [partial](Frame::partial) command can only confirm the last whole one. Any other
//! counts as a fail-safe. A command is *whole* if it lacks only gateways whose silence has outlasted that.
//! Gateways that are missing only because they or their site lack the plan are doubted for as long as that lasts.

use std::time::Duration;

use poletop_plan::Command;
use poletop_protocol::timing::{DOUBT, LEASE};
use poletop_protocol::{Frame, Instant};

/// Promise 1 asks for nothing until 3 s after a reading has moved. This leaves time for one more answer before that.
const MOVING: Duration = Duration::from_millis(2_500);

/// What a command was made from.
#[derive(Clone, Copy, Debug)]
pub struct Cover {
    /// How many gateways its answer lacked, or 0 if it could depend on none of them.
    pub missing: u32,
    pub oldest: Instant,
}

/// What one plan has said to one output.
pub struct Whole {
    whole: (Command, Cover),
    /// With its answer's [route](Frame::route).
    last: (Command, Cover, u16),
    /// Some reading has moved since this time, for two computed commands that lacked the same gateways have differed.
    moved: Instant,
    /// The oldest reading of the last answer that was [frail](Frame::is_frail). Not every host can tell: one may have
    /// just woken, or have given up all that is behind the poor link.
    frail: Instant,
}

impl Whole {
    /// For a new plan, after the output's last whole command under any. Gateways that have yet to join get as long as
    /// those that fall silent, but one that was silent already gets no longer.
    pub fn after(cover: Cover, now: Instant) -> Whole {
        let oldest = if now - cover.oldest < LEASE { now } else { cover.oldest };
        Whole {
            whole: (Command::Failsafe, Cover { oldest, ..cover }),
            last: (Command::Failsafe, cover, 0),
            moved: Instant::LONG_AGO,
            frail: Instant::LONG_AGO,
        }
    }

    /// What to make of the answer's command to this output. The cover is given if it is whole.
    pub fn vet(&mut self, answer: &Frame, output: usize, command: Command, now: Instant) -> (Command, Option<Cover>) {
        let missing = if answer.partial.has(output) { answer.missing } else { 0 };
        let cover = Cover { missing, oldest: answer.oldest };
        self.watch_for_moves(&command, cover, answer.route);
        if answer.is_frail {
            self.frail = self.frail.max(answer.oldest);
        }

        let (whole, whole_cover) = &self.whole;
        let lacks_more = missing > whole_cover.missing;
        let may_be_unlucky = lacks_more && now - self.frail.min(whole_cover.oldest) < LEASE + DOUBT;
        let is_undelivered = missing > 0 && answer.is_half_delivered;
        if may_be_unlucky || is_undelivered {
            let is_harmless = command == *whole && lacks_more || now - self.moved < MOVING && !is_undelivered;
            return (if is_harmless { command } else { Command::Failsafe }, None);
        }
        let cover = Cover { oldest: cover.oldest.max(whole_cover.oldest), missing };
        self.whole = (command.clone(), cover);
        (command, Some(cover))
    }

    fn watch_for_moves(&mut self, command: &Command, cover: Cover, route: u16) {
        let (last, last_cover, last_route) = std::mem::replace(&mut self.last, (command.clone(), cover, route));
        // A scope that is never without some loss may lack other gateways in every answer, so there the count must do.
        let is_alike = cover.missing == 0 || route == last_route || self.whole.1.missing > 0;
        let are_computed = last != Command::Failsafe && *command != Command::Failsafe;
        if last_cover.missing == cover.missing && is_alike && are_computed && last != *command {
            self.moved = self.moved.max(last_cover.oldest.min(cover.oldest));
        }
    }
}
