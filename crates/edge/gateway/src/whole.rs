//! A gateway that has merely gone quiet is not yet absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. Behind poor links
//! that happens to living gateways. So until its site has found its [`Silence`] to be longer than loss can explain, a
//! [partial](Frame::partial) command can only confirm the last whole one. Any other counts as a fail-safe. A command is
//! *whole* if it lacks only gateways whose silence has outlasted that.
//! Gateways that are missing only because they or their site lack the plan are doubted for as long as that lasts. So are those
//! behind a site that an older plan still hears, since the site may be unable to say what it lacks.

use poletop_plan::{Command, Revision};
use poletop_protocol::timing::{DOUBT, LEASE};
use poletop_protocol::{Frame, Instant, Silence};

/// What a command was made from.
#[derive(Clone, Copy, Debug)]
pub struct Cover {
    /// How many gateways its answer lacked, or 0 if it could depend on none of them.
    pub missing: u32,
    pub oldest: Instant,
}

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

/// What one plan has said to one output.
pub struct Whole {
    whole: (Command, Cover),
    /// The oldest reading of the last answer that was [frail](Frame::is_frail). Not every host can tell: one may have
    /// just woken, or have given up all that is behind the poor link.
    frail: Instant,
}

impl Whole {
    /// For a new plan, after the output's last whole command under any. Gateways that have yet to join get as long as
    /// those that fall silent, but one that was silent already gets no longer.
    pub fn after(cover: Cover, now: Instant) -> Whole {
        let oldest = if now - cover.oldest < LEASE { now } else { cover.oldest };
        Whole { whole: (Command::Failsafe, Cover { oldest, ..cover }), frail: Instant::LONG_AGO }
    }

    /// What to make of the answer's command to this output. The cover is given if it is whole.
    /// `lacks_a_living_site` is the word of an older plan.
    pub fn vet(
        &mut self,
        answer: &Frame,
        output: usize,
        command: Command,
        lacks_a_living_site: bool,
        now: Instant,
    ) -> (Command, Option<Cover>) {
        let missing = if answer.partial.has(output) { answer.missing } else { 0 };
        if answer.is_frail {
            self.frail = self.frail.max(answer.oldest);
        }

        let (whole, whole_cover) = &self.whole;
        let lacks_more = missing > whole_cover.missing;
        let may_be_alive = match answer.silence {
            Silence::Broken => missing > 0,
            // A part that has just woken knows less than this output, which may have done without as many for long.
            Silence::Short | Silence::Early => lacks_more,
            // The output may have heard it by way of another host.
            Silence::Long => lacks_more && now - whole_cover.oldest < LEASE + DOUBT,
        };
        let may_be_unlucky = may_be_alive && (answer.silence == Silence::Early || now - self.frail < LEASE + DOUBT);
        let is_undelivered = missing > 0 && (answer.is_half_delivered || lacks_a_living_site);
        if may_be_unlucky || is_undelivered {
            let is_harmless = command == *whole && lacks_more;
            return (if is_harmless { command } else { Command::Failsafe }, None);
        }
        let cover = Cover { oldest: answer.oldest.max(whole_cover.oldest), missing };
        self.whole = (command.clone(), cover);
        (command, Some(cover))
    }
}
