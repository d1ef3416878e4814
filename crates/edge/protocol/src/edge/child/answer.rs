//! Which answer a child holds, and how it asks for a younger one.

use std::sync::Arc;
use std::time::Duration;

use super::{Advance, Child, Unechoed};
use crate::edge::{Favour, Heard, Post, Schedule, Unproved};
use crate::timing::{LEAST_LIMIT, PATIENCE, RETRY, SECOND_OPINION, SOONEST, TICK};
use crate::{Frame, Instant, Places};

/// By this long after their links have come back, its siblings have each had two tries.
const REJOINING: Duration = RETRY.saturating_mul(2);

impl Child {
    /// Whether this answer should replace the one that is held.
    pub fn prefers(&self, new: &Heard, post: &impl Post) -> bool {
        if self.lacks_those_rejoining(new) || self.would_keep_the_others_out(new) || self.is_belied(new) {
            return false;
        }
        // Leases still rest on the fuller answer, and one that is late can still renew them.
        let renews = |(fuller, _): &(Arc<Frame>, _)| {
            post.now() - fuller.oldest < self.timing.lease()
                && new.frame.oldest > fuller.oldest + TICK / 4
                && new.frame.fullness_beside(fuller).is_ge()
        };
        let late = |held: &Heard| held.late_beside(new, post.now() - self.schedule(post).late, self.awaiting.latest());
        let has_our_hosts_move = |held: &Heard| new.rank == self.chosen && new.frame.moves_beside(&held.frame).is_gt();
        let favour = |held| if has_our_hosts_move(held) { Favour::AtWork } else { Favour::None };
        self.fuller.as_ref().is_some_and(renews)
            || self.answer.as_ref().is_none_or(|held| held.yields_to(new, favour(held), late(held)))
            || self.brings_what_is_awaited(new)
    }

    /// Whether its own host has the readings that it asked for, and that a standby's answer lacks. A timer below may be
    /// waiting for them, and needs no proof. The host sends them once, so the next chance would be a beat later.
    fn brings_what_is_awaited(&self, new: &Heard) -> bool {
        self.answer.as_ref().is_some_and(|held| {
            (new.rank == self.chosen && held.rank != self.chosen)
                && self.awaiting.is_met_by(held.frame.as_of(), new)
                && !held.has_more_than(new)
        })
    }

    pub(super) fn note_advance(&mut self, &Heard { host, ref frame, came, .. }: &Heard) {
        if self.advance.is_none_or(|last| last.host != host || frame.oldest > last.oldest + TICK / 4) {
            self.advance = Some(Advance { host, oldest: frame.oldest, came });
        }
    }

    /// For a gateway: until when this answer is to wait for its own host's next, if that host is keeping up.
    ///
    /// Once another's has changed a value, its own host's are refused until they are proved to have no older reading. That takes two or
    /// three ticks, and the other would meanwhile do so again. The first does not wait, since that may be a failover.
    pub fn waits_until(&self, new: &Heard) -> Instant {
        let own = self.advance.filter(|own| Some(own.host) == self.host() && own.host != new.host);
        let Some((own, held)) = own.zip(self.answer.as_ref()) else { return Instant::LONG_AGO };
        if self.is_only_fuller(new, held) && new.frame.rows != held.frame.rows {
            return new.came + TICK / 2;
        }
        let may_wait = new.only_moves_from(held)
            && new.came - self.borrowed < 2 * RETRY
            && new.frame.oldest - own.oldest < 2 * SOONEST;
        if may_wait { (own.came + 2 * TICK).min(held.frame.oldest + LEAST_LIMIT) } else { Instant::LONG_AGO }
    }

    /// The same in a deep tree, for a move that is no younger. Its maker may be the one that is cut off, and the leases would have
    /// no time for a proof. So it waits for any echo that is on its way.
    pub fn waits_for_an_echo_until(&self, new: &Heard) -> Instant {
        let own = self.advance.filter(|own| Some(own.host) == self.host() && own.host != new.host);
        let is_no_younger =
            |held: &&Heard| new.only_moves_from(held) && new.frame.oldest - held.frame.oldest < TICK * 3 / 4;
        let Some((own, _)) = own.zip(self.answer.as_ref().filter(is_no_younger)) else { return Instant::LONG_AGO };
        let echo_due = self.notes.iter().filter(|it| it.at > self.echoed).map(|it| it.echo_due).min();
        echo_due.unwrap_or(Instant::LONG_AGO).max(own.came + 2 * TICK).min(new.came + 2 * TICK)
    }

    /// Whether a standby's answer adds nothing but a gateway to its own host's. That host usually has as much a moment later.
    /// To leave it costs little, but the way back needs a proof, and these readings leave the leases no more time for that.
    fn is_only_fuller(&self, new: &Heard, held: &Heard) -> bool {
        (held.rank == self.chosen && new.rank > self.chosen)
            && new.frame.fullness_beside(&held.frame).is_gt()
            && new.frame.news_beside(&held.frame).is_le()
            && new.frame.oldest.max(held.frame.oldest) - new.frame.oldest.min(held.frame.oldest) < TICK / 2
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
        self.note_moves_in(&answer);
        if answer.rank != self.chosen && self.answer.as_ref().is_some_and(|held| held.frame.rows != answer.frame.rows) {
            self.borrowed = answer.came;
        }
        if answer.frame.oldest >= (self.answers_oldest() + TICK / 4).max(answer.came - self.timing.lease()) {
            self.answered = answer.came;
        }
        let held = self.answer.take().map(|held| held.frame).filter(|held| held.missing < answer.frame.missing);
        let asked_until = |held: &Frame| (held.oldest + self.timing.lease()).min(answer.came + PATIENCE);
        let held = held.map(|held| (held.clone(), asked_until(&held)));
        self.fuller = held.or(self.fuller.take().filter(|(fuller, _)| fuller.missing < answer.frame.missing));
        (self.answer, self.refusals, self.is_outrun) = (Some(answer), 0, false);
    }

    /// The same for a part, which passes its answer on. Another host's that may have an older reading is [put off](crate::edge::Unproved).
    pub fn take_if_in_order(&mut self, answer: Heard, post: &impl Post) {
        let (rhythm, mut unproved) = (self.rhythm(post), std::mem::replace(&mut self.unproved, Unproved::NONE));
        // Outputs may be unable to use the one that is held, or be following a twin's, so there is nothing to wait for.
        let is_followed = self.in_order.is_none() && !self.is_retiring;
        self.in_order.take_if(|it| answer.follows(it));
        let may_wait = |held: &Heard| {
            !answer.follows(held) && !self.brings_what_is_awaited(&answer) || self.is_only_fuller(&answer, held)
        };
        match self.answer.as_ref().filter(|held| is_followed && !answer.is_from_same_start(held) && may_wait(held)) {
            Some(held) => unproved.put_off(answer, Favour::None, held, &rhythm),
            None => {
                self.take(answer.clone());
                unproved.weigh_against(&answer, &rhythm, |it| self.prefers(it, post));
            }
        }
        self.unproved = unproved;
    }

    /// Takes an answer that has been put off for long enough, and says when next to ask.
    pub fn take_what_was_put_off(&mut self, post: &impl Post) -> Instant {
        if let Some(answer) = self.unproved.take_if_due(post.now()).filter(|it| self.prefers(it, post)) {
            self.in_order = self.answer.clone();
            self.take(answer);
        }
        self.unproved.due()
    }

    /// Nothing would change for a fuller answer, so no other host need be asked for one.
    pub fn be_content(&mut self) {
        self.fuller = None;
    }

    /// A site is given up on the word of two hosts, or soon after the last answer that reached it.
    pub(super) fn note_reach(&mut self, new: &Heard) {
        // An idle standby's last answer, from before a site fell silent, shows nothing of that site.
        if self.widest.as_ref().is_some_and(|it| new.frame.unreached < it.frame.unreached)
            && self.fuller.as_ref().is_some_and(|(last, _)| new.frame.oldest < last.oldest.max(self.reached) + TICK)
            && new.came - new.frame.oldest >= LEAST_LIMIT
        {
            return;
        }
        self.narrower.retain(|rank| *rank != new.rank);
        self.orphans.retain(|rank| *rank != new.rank);
        if self.widest.as_ref().is_some_and(|widest| widest.frame.unreached < new.frame.unreached) {
            self.narrowed = self.narrowed.min(new.came);
        }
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
        if let Some(wider) = self.widest.as_ref().filter(|it| it.frame.unreached < new.frame.unreached) {
            self.reached = wider.frame.oldest;
        }
        (self.widest, self.narrowed) = (Some(new.clone()), Instant::NEVER);
    }

    fn are_enough(&self, witnesses: &[usize]) -> bool {
        witnesses.len() >= self.hosts.len().min(2)
    }

    /// Whether this answer does without a site that has not been given up. Its maker may then only be cut off.
    pub fn is_disputed(&self, answer: &Heard, now: Instant) -> bool {
        let is_recent = |it: &Heard| now - it.came < self.timing.lease() && now - self.narrowed < PATIENCE;
        let is_wider = |it: &Heard| it.frame.unreached < answer.frame.unreached && is_recent(it);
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

    pub(super) fn answers_as_of(&self) -> Instant {
        self.answer.as_ref().map_or(Instant::LONG_AGO, |answer| answer.frame.as_of())
    }

    /// Asks for an answer that is as of a time after this.
    pub fn await_readings(&mut self, after: Instant, post: &impl Post) {
        // A request is soon forgotten, and the next beat may be far off.
        let now = post.now();
        let is_forgotten = (PATIENCE..self.timing.lease()).contains(&(now - after)) && self.answers_as_of() < after;
        if is_forgotten && self.awaiting.is_standing(now) {
            return;
        }
        let after = if is_forgotten { now } else { after };
        self.awaiting.ask(after, self.answers_as_of(), self.way(post).0);
    }

    /// The same of every host, if its own gives only old answers and another's much younger one has had to be `refused`.
    /// Its own may be cut off and still echo. The alarm would then leave no time to fetch those readings through the tree.
    pub fn ask_all_if_outrun(&mut self, refused: &Heard, after: Instant, post: &impl Post) {
        if refused.rank != self.chosen {
            self.refused = (refused.frame.oldest, refused.came);
        }
        let is_outrun = |held: &Heard| {
            (held.rank == self.chosen && refused.rank != self.chosen)
                && held.came - held.frame.oldest >= self.timing.lease().saturating_sub(4 * TICK)
                && refused.frame.oldest - held.frame.oldest >= 2 * TICK
        };
        if !self.answer.as_ref().is_some_and(is_outrun) {
            return;
        }
        self.is_outrun = true;
        if post.now() - self.tried >= SECOND_OPINION {
            self.await_readings(after, post);
            self.ask_all();
        }
    }

    /// It would gain its leases nothing, and each value that it changed would call for still younger readings from the others.
    fn would_keep_the_others_out(&self, new: &Heard) -> bool {
        let adds_nothing = |held: &Heard| {
            new.is_from_same_start(held) && new.frame.oldest < held.frame.oldest + TICK / 4 && !new.has_more_than(held)
        };
        // Its own host may be cut off, and be passing on the last that it has had.
        let (refused_oldest, refused_at) = self.refused;
        let trails_a_refused_one = |held: &Heard| {
            (new.rank == self.chosen && new.frame.rows != held.frame.rows)
                && new.came - new.frame.oldest >= 4 * TICK
                && new.came - refused_at < 2 * TICK
                && refused_oldest - new.frame.oldest >= TICK
        };
        self.answer.as_ref().is_some_and(|held| adds_nothing(held) && (self.is_outrun || trails_a_refused_one(held)))
    }

    /// Whether it does without a site that another host is still reaching. Under a long lease nothing else would end such answers in
    /// time, and each value that they tightened would put the other's out of order.
    fn is_belied(&self, new: &Heard) -> bool {
        let is_at_work = |widest: &Heard| widest.host != new.host && new.came - widest.came < RETRY;
        self.timing.is_long() && self.widest.as_ref().is_some_and(is_at_work) && self.is_disputed(new, new.came)
    }

    /// Some host is waiting for readings from after this.
    pub fn awaited(&self) -> Instant {
        self.awaiting.theirs()
    }
}
