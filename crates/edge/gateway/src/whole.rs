//! Nobody does without a reading that is known to be alive.
//!
//! Rules may do without optional readings, and so give other values once a gateway has been given up. But some are missing though a host
//! hears them, or their last frames still count, or they are behind a site that an older plan or another host still reaches. While any are, a [partial](Frame::partial)
//! command can only confirm the last *whole* one, or tighten a leased output that has a `take`. Any other counts as a fail-safe. One that rests
//! on a [state](poletop_protocol::Strays) which has done without sites that its own answer reaches can only confirm.

use std::time::Duration;

use poletop_plan::{Command, Revision, Snug};
use poletop_protocol::timing::{PATIENCE, RESERVE, RETRY};
use poletop_protocol::{Frame, Instant};

use crate::rollout::ROLLOUT;

/// How much of the scope each plan has lately reached, by its answers to one output.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    each: Vec<Reached>,
    pub fullest: Fullest,
}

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
    /// Whether that lacks a gateway of a site that it reaches. Such a one may come back to this plan alone.
    lacks_a_gateway: bool,
}

impl Reach {
    pub fn hear(&mut self, revision: Revision, answer: &Frame, now: Instant) {
        let (unreached, oldest, left_for) = (answer.unreached, answer.oldest.min(now), answer.left_for);
        let lacks_a_gateway = answer.missing > unreached;
        match self.each.iter_mut().find(|it| (it.revision, it.unreached) == (revision, unreached)) {
            Some(same) if oldest < same.oldest => {}
            Some(same) => (same.oldest, same.left_for, same.lacks_a_gateway) = (oldest, left_for, lacks_a_gateway),
            None => {
                self.each.push_snug(Reached {
                    revision,
                    unreached,
                    oldest,
                    matched_by: revision,
                    left_for,
                    lacks_a_gateway,
                });
            }
        }
        self.each.retain(|it| now - it.oldest < ROLLOUT);
        for matched in self.each.iter_mut().filter(|it| it.unreached >= unreached) {
            matched.matched_by = matched.matched_by.max(revision);
        }
    }

    /// Whether an older plan hears sites that this answer, which has been [heard](Reach::hear), does not. That plan may
    /// be late or lose them for a moment, so one that has never reached them doubts their death for a [`ROLLOUT`].
    /// Those that were lost before it came are thus given up by its deadline.
    pub fn exceeds(&self, revision: Revision, answer: &Frame, lease: Duration, now: Instant) -> bool {
        let mut fuller = self.each.iter().filter(|it| it.revision < revision && it.unreached < answer.unreached);
        fuller.any(|it| it.left_for < revision && (now - it.oldest < lease || it.matched_by < revision))
    }

    /// Whether the `old` plan has lately heard sites that no later one has, though the output is on `floor`. Only its answers show that those live.
    pub fn rests_on(&self, old: Revision, floor: Revision, now: Instant) -> bool {
        let mut unmatched = self.each.iter().filter(|it| it.revision == old && it.matched_by == old);
        unmatched.any(|it| old < floor && (it.left_for < floor || it.lacks_a_gateway) && now - it.oldest < ROLLOUT)
    }
}

/// The fullest answer to one output whose frames all still count. Hosts that have restarted, or have a new tree, may never have had those.
#[derive(Clone, Copy, Debug)]
pub struct Fullest {
    /// Its plan, and the first of that plan's tree.
    plan: (Revision, Revision),
    missing: u32,
    lacks: u32,
    as_of: Instant,
    /// No gateway that it covers could be given up sooner.
    until: Instant,
}

impl Default for Fullest {
    fn default() -> Fullest {
        Fullest { plan: Default::default(), missing: 0, lacks: 0, as_of: Instant::LONG_AGO, until: Instant::LONG_AGO }
    }
}

impl Fullest {
    /// A frame of that plan counts until it is `late`.
    pub fn hear(&mut self, plan: (Revision, Revision), answer: &Frame, late: Duration, now: Instant) {
        let (as_of, until) = (answer.as_of().min(now), answer.oldest.min(now) + late);
        if !self.exceeds(plan, answer) && (until, as_of) >= (self.until, self.as_of) || now >= self.until + RESERVE {
            *self = Fullest { plan, missing: answer.missing, lacks: answer.lacks, as_of, until };
        }
    }

    fn exceeds(&self, (_, tree): (Revision, Revision), answer: &Frame) -> bool {
        answer.missing > self.missing || tree == self.plan.1 && answer.lacks & !self.lacks != 0
    }

    /// Whether the answer does without a gateway too soon. Its plan `started` then.
    ///
    /// A later plan may have given that gateway another's sensor, so it waits as long as an output would have hoped for the gateway, had
    /// it needed that. But once all the old plan's gateways have been heard since, any that the new one lacks are its own.
    pub fn belies(&self, plan: (Revision, Revision), started: Instant, answer: &Frame, now: Instant) -> bool {
        let until = match self.plan.0 != plan.0 {
            true if self.as_of >= started + RETRY => return false,
            true => self.until + RESERVE,
            false => self.until,
        };
        now < until && self.exceeds(plan, answer)
    }
}

/// How a command compares with what its output has, by that output's `take`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tightness {
    /// So is any command to an output that has no `take`, is declared `hold`, or is a state.
    Looser,
    WithinItsClaim,
    /// And within its claim too.
    WithinItsFailsafe,
}

/// One plan's last whole command to one output.
#[derive(Clone)]
pub struct Whole {
    command: Command,
    /// How many gateways its answer lacked, or 0 if it could depend on none of them.
    missing: u32,
    came: Instant,
    lease: Duration,
    /// While answers lack the living: how many gateways they lack, and the command that may be for want of those, if any is.
    doubted: Option<(u32, Option<Command>)>,
}

impl Whole {
    pub fn none(lease: Duration) -> Whole {
        Whole { command: Command::Failsafe, missing: u32::MAX, came: Instant::LONG_AGO, lease, doubted: None }
    }

    /// Until its plan has had a whole answer, it goes on from what an older plan has in force, and from what that one's last whole answer lacked.
    pub fn go_on_from(&mut self, command: &Command, missing: u32) {
        if self.came == Instant::LONG_AGO {
            (self.command, self.missing) = (command.clone(), missing);
        }
    }

    pub fn is(&self, command: &Command) -> bool {
        self.command == *command
    }

    /// For a command that rests on such a state. When a site returns, the state hears of that well within a lease.
    pub fn confirm(&self, command: Command, now: Instant) -> Command {
        if command == self.command && now - self.came < self.lease { command } else { Command::Failsafe }
    }

    /// What to make of the answer's command to this output, and whether that is whole. `lacks_a_living_site` is the word of an older plan or another host.
    pub fn vet(
        &mut self,
        answer: &Frame,
        output: usize,
        (command, tightness): (Command, Tightness),
        lacks_a_living_site: bool,
        now: Instant,
    ) -> (Command, bool) {
        let missing = if answer.partial.has(output) { answer.missing } else { 0 };
        if missing > 0 && (answer.lacks_the_living || lacks_a_living_site) {
            return (self.doubt(command, tightness, missing), false);
        }
        self.doubted = None;
        // A gateway that has just been given up may yet turn out to be alive.
        if missing <= self.missing || now - self.came >= PATIENCE {
            *self = Whole { command: command.clone(), missing, came: now, lease: self.lease, doubted: None };
        }
        (command, true)
    }

    /// For a state or a `hold` output under a long lease, in an answer that lacks the living. That may go on for minutes, and nothing says
    /// which of its commands is a trip. So only one that came with the loss of those gateways is withheld. Any later one is for news.
    ///
    /// Under a new plan, the plan itself may be the cause. That is withheld only if it would undo what is `in_force`.
    pub fn is_for_another_cause(&mut self, command: &Command, in_force: Option<&Command>, missing: u32) -> bool {
        let before = if self.came == Instant::LONG_AGO { in_force } else { Some(&self.command) };
        let first = Some(command).filter(|&it| before.is_some_and(|before| before != it) && in_force != Some(it));
        let (lacked, withheld) = self.doubted.get_or_insert_with(|| (missing, first.cloned()));
        if missing > std::mem::replace(lacked, missing) && withheld.is_none() {
            *withheld = in_force.and(first).cloned();
        }
        withheld.as_ref() != Some(command)
    }

    fn doubt(&mut self, command: Command, tightness: Tightness, missing: u32) -> Command {
        // Otherwise no plan has heard them, or doing without them may be what lifted a cut.
        let had_them = missing > self.missing;
        if had_them && command == self.command {
            return command;
        }
        if tightness == Tightness::WithinItsFailsafe || had_them && tightness == Tightness::WithinItsClaim {
            // To go back to that would now be to loosen.
            self.command = Command::Failsafe;
            return command;
        }
        Command::Failsafe
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_not_believed_to_lack_a_gateway_too_soon() {
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let lacking = |missing, lacks, oldest| Frame { missing, lacks, ..Frame::empty(1, at(oldest)) };
        let [old, new] = [1, 2].map(|revision| (Revision(revision), Revision(1)));
        let mut fullest = Fullest::default();
        fullest.hear(old, &lacking(1, 0b01, 10_000), Duration::from_millis(1_200), at(10_100));
        let belies = |plan, started, answer, now| fullest.belies(plan, at(started), &answer, at(now));
        assert!(belies(old, 0, lacking(2, 0b01, 11_000), 11_100));
        assert!(belies(old, 0, lacking(1, 0b10, 11_000), 11_100), "it lacks another");
        assert!(!belies(old, 0, lacking(1, 0b01, 11_000), 11_100));
        assert!(!belies(old, 0, lacking(2, 0b01, 11_000), 11_300), "that frame no longer counts");
        assert!(belies(new, 10_100, lacking(2, 0b01, 11_000), 11_300), "it may have been given a sensor");
        assert!(!belies(new, 9_000, lacking(2, 0b01, 11_000), 11_100), "it is none of the old plan's");
    }

    #[test]
    fn a_state_is_denied_only_the_command_that_came_with_the_loss_of_a_living_gateway() {
        let [reset, trip] = [0.0, 1.0].map(|it| Command::Next([poletop_number::Number::from_f64(it)][..].into()));
        let taken = |in_force: Option<&Command>, commands: [&Command; 3]| {
            let mut whole = Whole::none(Duration::from_secs(60));
            commands.map(|command| whole.is_for_another_cause(command, in_force, 1))
        };
        assert_eq!(taken(Some(&trip), [&reset, &trip, &reset]), [false, true, false]);
        assert_eq!(taken(Some(&reset), [&reset, &trip, &reset]), [true; 3]);
        assert_eq!(taken(None, [&trip, &reset, &trip]), [true; 3]);
    }

    #[test]
    fn an_output_rests_only_on_the_newest_of_the_plans_that_reach_more_than_its_own() {
        let (mut reach, now) = (Reach::default(), Instant(0));
        for (revision, unreached) in [(1, 0), (2, 0), (3, 0), (4, 5)] {
            reach.hear(Revision(revision), &Frame { unreached, ..Frame::empty(1, now) }, now);
        }
        assert_eq!([1, 2, 3].map(|old| reach.rests_on(Revision(old), Revision(4), now)), [false, false, true]);
    }
}
