//! A gateway that is only on another plan is not absent.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. But some are missing only because
//! they or their site lack the plan, or are behind a site that an older plan or another host still hears. While any are, a [partial](Frame::partial)
//! command can only confirm the last *whole* one, and any other counts as a fail-safe.

use poletop_plan::{Command, Revision};
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant};

use crate::rollout::ROLLOUT;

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
    /// The [`Frame::left_for`] of the freshest. Plans up to that lack none of its gateways, whatever else they have that is not heard.
    left_for: Revision,
}

impl Reach {
    pub fn hear(&mut self, revision: Revision, answer: &Frame, now: Instant) {
        let (unreached, oldest, left_for) = (answer.unreached, answer.oldest.min(now), answer.left_for);
        match self.0.iter_mut().find(|it| (it.revision, it.unreached) == (revision, unreached)) {
            Some(same) if oldest < same.oldest => {}
            Some(same) => (same.oldest, same.left_for) = (oldest, left_for),
            None => self.0.push(Reached { revision, unreached, oldest, matched_by: revision, left_for }),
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
        fuller.any(|it| it.left_for < revision && (now - it.oldest < LEASE || it.matched_by < revision))
    }

    /// Whether the `old` plan has lately heard sites that no plan from `floor` on has. Only its answers show that those live.
    pub fn rests_on(&self, old: Revision, floor: Revision, now: Instant) -> bool {
        self.0
            .iter()
            .any(|it| it.revision == old && it.matched_by.max(it.left_for) < floor && now - it.oldest < ROLLOUT)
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

    /// What to make of the answer's command to this output, and whether that is whole. `lacks_a_living_site` is the word of an older plan or another host.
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
