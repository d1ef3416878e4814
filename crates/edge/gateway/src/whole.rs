//! A gateway that has merely gone quiet is not yet absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. Behind poor links
//! that happens to living gateways. So until its site has found its [`Silence`] to be longer than loss can explain, a
//! [partial](Frame::partial) command can only confirm the last whole one. Any other counts as a fail-safe. A command is
//! *whole* if it lacks only gateways whose silence has outlasted that.
//! Gateways that are missing only because they or their site lack the plan are doubted for as long as that lasts. So are those
//! behind a site that an older plan has lately heard, since the site may be unable to say what it lacks.

use poletop_plan::{Command, Revision};
use poletop_protocol::timing::{DOUBT, LEASE};
use poletop_protocol::{Frame, Instant, Silence};

use crate::rollout::ROLLOUT;

/// What a command was made from.
#[derive(Clone, Copy, Debug)]
pub struct Cover {
    /// How many gateways its answer lacked, or 0 if it could depend on none of them.
    pub missing: u32,
    pub oldest: Instant,
}

/// How much of the scope each plan has lately reached, by its answers to one output.
#[derive(Clone, Debug, Default)]
pub struct Reach(Vec<Reached>);

/// The answers of one plan that had one number of gateways behind unheard sites.
#[derive(Clone, Debug)]
struct Reached {
    revision: Revision,
    unreached: u32,
    /// The oldest reading of the freshest.
    oldest: Instant,
    /// The newest plan that has reached as much.
    matched_by: Revision,
}

impl Reach {
    pub fn hear(&mut self, revision: Revision, answer: &Frame, now: Instant) {
        let (unreached, oldest) = (answer.unreached, answer.oldest.min(now));
        match self.0.iter_mut().find(|it| (it.revision, it.unreached) == (revision, unreached)) {
            Some(same) => same.oldest = same.oldest.max(oldest),
            None => self.0.push(Reached { revision, unreached, oldest, matched_by: revision }),
        }
        self.0.retain(|it| now - it.oldest < ROLLOUT);
        for matched in self.0.iter_mut().filter(|it| it.unreached >= unreached) {
            matched.matched_by = matched.matched_by.max(revision);
        }
    }

    /// Whether an older plan hears sites that this answer, which has been [heard](Reach::hear), does not. That plan may
    /// be late or lose them for a moment, so one that has never reached them doubts their death for a [`ROLLOUT`].
    /// Those that were lost before it came are thus given up by its deadline.
    pub fn exceeds(&self, revision: Revision, answer: &Frame, now: Instant) -> bool {
        let mut fuller = self.0.iter().filter(|it| it.revision < revision && it.unreached < answer.unreached);
        fuller.any(|it| now - it.oldest < LEASE || it.matched_by < revision)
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
