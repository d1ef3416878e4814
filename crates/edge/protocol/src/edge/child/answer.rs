//! Which answer a child holds, and how it asks for a younger one.

use std::time::Duration;

use super::{Child, Unechoed};
use crate::edge::{Favour, Heard, Post, Schedule};
use crate::timing::{RETRY, TICK};
use crate::{Frame, Instant, Places};

/// By this long after their links have come back, its siblings have each had two tries.
const REJOINING: Duration = RETRY.saturating_mul(2);

impl Child {
    /// Whether this answer should replace the one that is held.
    pub fn prefers(&self, new: &Heard, post: &impl Post) -> bool {
        if self.lacks_those_rejoining(new) {
            return false;
        }
        // Leases still rest on the fuller answer, and one that is late can still renew them.
        let renews = |fuller: &Frame| {
            post.now() - fuller.oldest < self.timing.lease()
                && new.frame.oldest > fuller.oldest + TICK / 4
                && new.frame.fullness_beside(fuller).is_ge()
        };
        self.fuller.as_deref().is_some_and(renews)
            || self
                .answer
                .as_ref()
                .is_none_or(|held| held.yields_to(new, Favour::None, post.now() - self.schedule(post).late))
    }

    /// A note has come. That ends an outage if every host has been tried in vain since the last.
    pub(super) fn note_contact(&mut self, schedule: &Schedule, now: Instant) {
        let heard = std::mem::replace(&mut self.heard, now);
        if let Some((unechoed, held)) = self.unechoed.zip(self.answer.as_ref())
            && now - unechoed.since.max(heard) > schedule.patience + schedule.trip.max(TICK)
        {
            self.returned = (now, held.frame.missing);
        }
    }

    /// Those that were lost during its own outage have probably shared that, and are only a moment behind in coming back.
    fn lacks_those_rejoining(&self, Heard { frame, came, .. }: &Heard) -> bool {
        let (returned, missing) = self.returned;
        *came < returned + REJOINING && frame.missing > missing && frame.partial != Places::default()
    }

    /// Holds an answer that [`Child::hear`] has given.
    pub fn take(&mut self, answer: Heard) {
        if answer.frame.oldest >= (self.answers_oldest() + TICK / 4).max(answer.came - self.timing.lease()) {
            self.answered = answer.came;
        }
        let held = self.answer.take().map(|held| held.frame).filter(|held| held.missing < answer.frame.missing);
        self.fuller = held.or(self.fuller.take().filter(|fuller| fuller.missing < answer.frame.missing));
        (self.answer, self.refusals) = (Some(answer), 0);
    }

    /// A site is given up on the word of two hosts, or a lease after the last answer that reached it.
    pub(super) fn note_reach(&mut self, new: &Heard) {
        self.narrower.retain(|rank| *rank != new.rank);
        self.orphans.retain(|rank| *rank != new.rank);
        if new.frame.unreached >= Frame::ORPHANED {
            self.orphans.push(new.rank);
            return;
        }
        if self.is_disputed(new, new.came) {
            self.narrower.push(new.rank);
            if !self.are_enough(&self.narrower) {
                return;
            }
        }
        let is_the_same =
            |old: &Heard| new.frame.unreached == old.frame.unreached && new.frame.oldest < old.frame.oldest + TICK / 2;
        if !self.widest.as_ref().is_some_and(is_the_same) {
            self.narrower.clear();
            self.orphans.clear();
        }
        self.widest = Some(new.clone());
    }

    fn are_enough(&self, witnesses: &[usize]) -> bool {
        witnesses.len() >= self.hosts.len().min(2)
    }

    /// Whether this answer does without a site that has not been given up. Its maker may then only be cut off.
    pub fn is_disputed(&self, answer: &Heard, now: Instant) -> bool {
        let is_wider = |it: &Heard| it.frame.unreached < answer.frame.unreached && now - it.came < self.timing.lease();
        let is_parent_given_up = answer.frame.unreached >= Frame::ORPHANED && self.are_enough(&self.orphans);
        self.widest.as_ref().is_some_and(is_wider) && !is_parent_given_up
    }

    /// It cannot use this answer, which is to a twin's frame. Its host answers its own once it [is unserved](Child::is_unserved).
    pub fn refuse(&mut self, answer: &Heard) {
        if answer.rank == self.chosen && self.sent.is_some() && !self.is_retiring {
            let since = self.sent_at();
            self.unechoed.get_or_insert(Unechoed { since, next_try: since + TICK });
            self.refusals = self.refusals.saturating_add(1);
        }
    }

    /// A few refusals show only that a mirror was lost.
    pub(super) fn is_unserved(&self) -> bool {
        self.refusals > 3
    }

    /// The answer that is held, however old it is.
    pub fn answer(&self) -> Option<&Heard> {
        self.answer.as_ref()
    }

    pub(super) fn answers_oldest(&self) -> Instant {
        self.answer.as_ref().map_or(Instant::LONG_AGO, |answer| answer.frame.oldest)
    }

    /// Asks for an answer whose readings were all taken after this.
    pub fn await_readings(&mut self, after: Instant, post: &impl Post) {
        self.awaiting.ask(after, self.answers_oldest(), self.way(post).0);
    }

    /// Some host is waiting for readings from after this.
    pub fn awaited(&self) -> Instant {
        self.awaiting.theirs()
    }
}
