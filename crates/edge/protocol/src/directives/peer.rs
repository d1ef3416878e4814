//! What one peer is owed, and when it is next told.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::directive::{DirectiveId, Subject};
use poletop_plan::overrides::Allowed;

use super::LAST_TURN;
use crate::Instant;

/// An offer is repeated this long after its answer was due, and then less and less often.
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_millis(800);
/// A peer with no session is called so many times. After that it is left until it calls.
const MOST_CALLS: u32 = 4;
/// So many ids fit a datagram.
pub const MOST_OFFERED: usize = 64;
/// Beyond so many, the lifts that a peer has asked for are forgotten. It asks again.
const MOST_AWAITED: usize = 512;
/// So many directives go together, this far apart, which is well within a peer's ration.
const MOST_GIVEN: usize = 8;
const GIVING_GAP: Duration = Duration::from_millis(25);

#[derive(Clone, Debug)]
pub struct Peer {
    has: BTreeSet<DirectiveId>,
    owed: BTreeSet<DirectiveId>,
    /// Those of `owed` that are to be given, and not only offered.
    wanted: BTreeSet<DirectiveId>,
    /// The lifts that it has asked for, and is owed as soon as they come.
    awaited: BTreeSet<DirectiveId>,
    /// The shortest with which it has been owed anything.
    wait: Duration,
    pub due: Instant,
    unanswered: u32,
}

impl Default for Peer {
    fn default() -> Peer {
        let [has, owed, wanted, awaited] = [const { BTreeSet::new() }; 4];
        Peer { has, owed, wanted, awaited, wait: LAST_TURN, due: Instant::NEVER, unanswered: 0 }
    }
}

impl Peer {
    pub fn is_owed(&self, subject: Subject) -> bool {
        self.owed.range(subject.pieces()).next().is_some()
    }

    pub fn pieces_of(&self, subject: Subject) -> impl Iterator<Item = DirectiveId> {
        self.has.range(subject.pieces()).copied()
    }

    pub fn is_owed_this(&self, id: DirectiveId) -> bool {
        self.owed.contains(&id)
    }

    pub fn first_owed_piece(&self) -> Option<DirectiveId> {
        self.owed.iter().copied().find(|id| !id.is_a_lift())
    }

    pub fn owed_lifts(&self) -> impl Iterator<Item = DirectiveId> {
        self.owed.iter().copied().filter(|id| id.is_a_lift())
    }

    pub fn is_silent(&self) -> bool {
        !self.owed.is_empty() && self.unanswered > 2
    }

    pub fn owe(&mut self, id: DirectiveId, wait: Duration, now: Instant) {
        self.wait = self.wait.min(wait);
        if !self.has.contains(&id) && self.owed.insert(id) {
            self.wanted.extend(wait.is_zero().then_some(id));
            self.due = self.due.min(now + wait);
            self.unanswered = if self.owed.len() == 1 { 0 } else { self.unanswered.min(MOST_CALLS - 1) };
        }
    }

    pub fn forget(&mut self, id: DirectiveId) {
        for ids in [&mut self.has, &mut self.owed, &mut self.wanted] {
            ids.remove(&id);
        }
    }

    pub fn note_that_it_has(&mut self, id: DirectiveId) {
        self.forget(id);
        self.has.insert(id);
    }

    pub fn replace_pieces_with(&mut self, lift: DirectiveId, now: Instant) {
        let sets = [&mut self.has, &mut self.owed, &mut self.wanted];
        let dropped = sets.map(|ids| ids.extract_if(lift.subject.pieces(), |_| true).count());
        if dropped != [0; 3] {
            self.owe(lift, self.wait, now);
        }
        if self.awaited.remove(&lift) {
            self.give_again(lift, now);
        }
    }

    pub fn note_that_it_awaits(&mut self, lift: DirectiveId) {
        if self.awaited.len() == MOST_AWAITED {
            self.awaited.clear();
        }
        self.awaited.insert(lift);
    }

    /// Whatever it has said before. It does not alter this node's turn.
    pub fn give_again(&mut self, lift: DirectiveId, now: Instant) {
        if self.wanted.is_empty() {
            (self.due, self.unanswered) = (now, 0);
        }
        self.has.remove(&lift);
        self.owed.insert(lift);
        self.wanted.insert(lift);
    }

    /// It needs no old lift again unless it shows a piece of that subject.
    pub fn start_afresh(&mut self, now: Instant) {
        self.owed.extend(std::mem::take(&mut self.has).into_iter().filter(|id| !id.is_a_lift()));
        (self.due, self.unanswered) = (self.due.min(now + self.wait), 0);
    }

    pub fn hear_stock(&mut self, has: &[DirectiveId], lacks: &[DirectiveId], now: Instant) {
        for &id in has {
            if self.owed.contains(&id) {
                self.note_that_it_has(id);
                self.unanswered = 0;
            }
        }
        let was_giving = !self.wanted.is_empty();
        self.wanted.extend(lacks.iter().filter(|id| self.owed.contains(id)));
        if !was_giving && (!self.wanted.is_empty() || has.len() == MOST_OFFERED) {
            self.due = now;
        }
    }

    /// What to give now, and what to offer. The `urgent` go first, in their order. There is no `round_trip` if there is no session.
    ///
    /// A lower bound yields to an upper one, so it waits until the peer has each that it would have to yield to.
    pub fn take_turn(
        &mut self,
        now: Instant,
        round_trip: Option<Duration>,
        urgent: &[DirectiveId],
        allowed_by: impl Fn(DirectiveId) -> Allowed,
    ) -> (Vec<DirectiveId>, Vec<DirectiveId>) {
        let all_owed = LazyCell::new(|| Allowed::from_iter(self.owed.iter().map(|&id| allowed_by(id))));
        let may_go = |id: &DirectiveId| {
            let own = allowed_by(*id);
            own.at_least.is_none_or(|least| all_owed.at_most.is_none_or(|most| own.bound(least) <= most))
        };
        let urgent = Vec::from_iter(urgent.iter().copied().filter(|id| self.owed.contains(id) && may_go(id)));
        let most = if round_trip.is_some() { MOST_GIVEN } else { 0 };
        let mut given = Vec::from_iter(urgent.iter().copied().filter(|id| self.wanted.contains(id)).take(most));
        given.iter().for_each(|id| _ = self.wanted.remove(id));
        given.extend(std::iter::from_fn(|| self.wanted.pop_first()).filter(may_go).take(most - given.len()));
        let is_untold = |id| given.is_empty() || !self.wanted.contains(id) && !given.contains(id);
        let first = urgent.iter().filter(|&id| is_untold(id));
        let others = self.owed.iter().take_while(|_| given.is_empty()).filter(|id| !urgent.contains(id) && may_go(id));
        let offered = first.chain(others).copied().take(MOST_OFFERED).collect();
        let retry = (FIRST_RETRY * 2_u32.pow(self.unanswered.min(MOST_CALLS))).min(LONGEST_RETRY);
        self.unanswered = self.unanswered.saturating_add(1);
        self.due = match round_trip {
            _ if self.owed.is_empty() => Instant::NEVER,
            None if self.unanswered >= MOST_CALLS => Instant::NEVER,
            Some(_) if !self.wanted.is_empty() => now + GIVING_GAP,
            _ => now + round_trip.unwrap_or_default() + retry,
        };
        (given, offered)
    }
}
