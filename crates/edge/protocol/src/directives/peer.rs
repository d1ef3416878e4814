//! What one peer is owed, and when it is next told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::directive::{DirectiveId, Subject};

use super::{LAST_TURN, TURN};
use crate::Instant;

/// An offer is repeated this long after its answer was due, and then less and less often.
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_millis(800);
/// A peer with no session is called so many times. After that it is left until it calls.
const MOST_CALLS: u32 = 4;
/// So many ids fit a datagram.
pub const MOST_OFFERED: usize = 64;
/// So many directives go together, this far apart, which is well within a peer's ration.
const MOST_GIVEN: usize = 8;
const GIVING_GAP: Duration = Duration::from_millis(25);

#[derive(Clone, Debug)]
pub struct Peer {
    has: BTreeSet<DirectiveId>,
    /// Each with when it is this node's turn to speak of it.
    owed: BTreeMap<DirectiveId, Instant>,
    /// Those of `owed` that are to be given, and not only offered.
    wanted: BTreeSet<DirectiveId>,
    /// The shortest with which it has been owed anything.
    wait: Duration,
    pub due: Instant,
    /// Whether that has allowed for a queue.
    is_put_off: bool,
    unanswered: u32,
}

/// A keeper's board may replace a manifest for every site, and has a peer for every depot.
fn remove_all(own: &mut BTreeSet<DirectiveId>, ids: &BTreeSet<DirectiveId>) {
    if own.len() < ids.len() {
        own.retain(|id| !ids.contains(id));
    } else {
        ids.iter().for_each(|id| _ = own.remove(id));
    }
}

impl Default for Peer {
    fn default() -> Peer {
        let (has, owed, wanted) = Default::default();
        Peer { has, owed, wanted, wait: LAST_TURN, due: Instant::NEVER, is_put_off: false, unanswered: 0 }
    }
}

impl Peer {
    pub fn is_owed(&self, subject: Subject) -> bool {
        self.owed.range(subject.pieces()).next().is_some()
    }

    pub fn pieces_of(&self, subject: Subject) -> impl Iterator<Item = DirectiveId> {
        self.has.range(subject.pieces()).copied()
    }

    pub fn is_silent(&self) -> bool {
        !self.owed.is_empty() && self.unanswered > 2
    }

    pub fn owe(&mut self, id: DirectiveId, wait: Duration, now: Instant) {
        self.wait = self.wait.min(wait);
        if !self.has.contains(&id) && !self.owed.contains_key(&id) {
            self.owed.insert(id, now + wait);
            self.wanted.extend(wait.is_zero().then_some(id));
            self.due = self.due.min(now + wait);
            self.unanswered = if self.owed.len() == 1 { 0 } else { self.unanswered.min(MOST_CALLS - 1) };
        }
    }

    pub fn forget_all(&mut self, ids: &BTreeSet<DirectiveId>) {
        [&mut self.has, &mut self.wanted].into_iter().for_each(|own| remove_all(own, ids));
        if self.owed.len() < ids.len() {
            self.owed.retain(|id, _| !ids.contains(id));
        } else {
            ids.iter().for_each(|id| _ = self.owed.remove(id));
        }
    }

    pub fn doubt(&mut self, ids: &BTreeSet<DirectiveId>) {
        remove_all(&mut self.has, ids);
    }

    pub fn note_that_it_has(&mut self, id: DirectiveId) {
        if self.owed.remove(&id).is_some() {
            self.unanswered = 0;
        }
        self.wanted.remove(&id);
        self.has.insert(id);
    }

    pub fn start_afresh(&mut self, now: Instant) {
        self.owed.extend(std::mem::take(&mut self.has).into_iter().map(|id| (id, now + self.wait)));
        (self.due, self.unanswered) = (self.due.min(now + self.wait), 0);
    }

    pub fn hurry(&mut self, now: Instant) {
        if !self.owed.is_empty() && self.wanted.is_empty() {
            self.owed.values_mut().take(1).for_each(|turn| *turn = now);
            self.due = self.due.min(now);
        }
    }

    /// What it `lacks` is given, whatever it has said before.
    pub fn hear_stock(&mut self, has: &[DirectiveId], lacks: &[DirectiveId], now: Instant) {
        for &id in has {
            if self.owed.contains_key(&id) {
                self.note_that_it_has(id);
            }
        }
        let was_giving = !self.wanted.is_empty();
        for id in lacks {
            self.has.remove(id);
        }
        self.owed.extend(lacks.iter().map(|&id| (id, now)));
        self.wanted.extend(lacks);
        if !was_giving && (!self.wanted.is_empty() || has.len() == MOST_OFFERED) {
            self.due = now;
        }
    }

    /// Call it when the peer is due. What was due may have been acknowledged since, or the word of that may be in a queue. So an offer
    /// waits for as much longer as replies now take, once. For a stop that is at most a [`TURN`] more for each try.
    pub fn put_off(&mut self, now: Instant, queueing: Duration, stops: &[DirectiveId]) {
        if !self.wanted.is_empty() || self.owed.is_empty() {
            return;
        }
        let turn = self.owed.values().take(MOST_OFFERED).copied().min().filter(|_| self.owed.len() <= MOST_OFFERED);
        if let Some(turn) = turn.filter(|&turn| now < turn) {
            (self.due, self.is_put_off) = (turn, false);
        } else if !std::mem::replace(&mut self.is_put_off, true) {
            let is_for_a_stop = stops.iter().any(|id| self.owed.contains_key(id));
            self.due =
                now + if is_for_a_stop { queueing.min(TURN * (1 + self.unanswered.min(MOST_CALLS))) } else { queueing };
        }
    }

    /// These are given at the first two tries, which saves a round trip.
    pub fn spare_an_offer_of(&mut self, stops: &[DirectiveId]) {
        self.wanted.extend(stops.iter().filter(|id| self.unanswered < 2 && self.owed.contains_key(id)));
    }

    /// What to give now, and what to offer. The `urgent` go first, in their order. There is no `round_trip` if there is no session.
    pub fn take_turn(
        &mut self,
        now: Instant,
        round_trip: Option<Duration>,
        urgent: &[DirectiveId],
    ) -> (Vec<DirectiveId>, Vec<DirectiveId>) {
        let urgent = Vec::from_iter(urgent.iter().copied().filter(|id| self.owed.contains_key(id)));
        let most = if round_trip.is_some() { MOST_GIVEN } else { 0 };
        let mut given = Vec::from_iter(urgent.iter().copied().filter(|id| self.wanted.contains(id)).take(most));
        given.iter().for_each(|id| _ = self.wanted.remove(id));
        given.extend(std::iter::from_fn(|| self.wanted.pop_first()).take(most - given.len()));
        let is_untold = |id| given.is_empty() || !self.wanted.contains(id) && !given.contains(id);
        let first = urgent.iter().filter(|&id| is_untold(id));
        let others = self.owed.keys().take_while(|_| given.is_empty()).filter(|id| !urgent.contains(id));
        let offered = first.chain(others).copied().take(MOST_OFFERED).collect();
        let retry = (FIRST_RETRY * 2_u32.pow(self.unanswered.min(MOST_CALLS))).min(LONGEST_RETRY);
        (self.unanswered, self.is_put_off) = (self.unanswered.saturating_add(1), false);
        self.due = match round_trip {
            _ if self.owed.is_empty() => Instant::NEVER,
            None if self.unanswered >= MOST_CALLS => Instant::NEVER,
            Some(_) if !self.wanted.is_empty() => now + GIVING_GAP,
            _ => now + round_trip.unwrap_or_default() + retry,
        };
        (given, offered)
    }
}
