//! What one peer is owed, and when it is next told.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::directive::{DirectiveId, Subject};

use super::LAST_TURN;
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
    owed: BTreeSet<DirectiveId>,
    /// Those of `owed` that are to be given, and not only offered.
    wanted: BTreeSet<DirectiveId>,
    /// The shortest with which it has been owed anything.
    wait: Duration,
    pub due: Instant,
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
        let [has, owed, wanted] = [const { BTreeSet::new() }; 3];
        Peer { has, owed, wanted, wait: LAST_TURN, due: Instant::NEVER, unanswered: 0 }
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
        if !self.has.contains(&id) && self.owed.insert(id) {
            self.wanted.extend(wait.is_zero().then_some(id));
            self.due = self.due.min(now + wait);
            self.unanswered = if self.owed.len() == 1 { 0 } else { self.unanswered.min(MOST_CALLS - 1) };
        }
    }

    pub fn forget_all(&mut self, ids: &BTreeSet<DirectiveId>) {
        [&mut self.has, &mut self.owed, &mut self.wanted].into_iter().for_each(|own| remove_all(own, ids));
    }

    pub fn doubt(&mut self, ids: &BTreeSet<DirectiveId>) {
        remove_all(&mut self.has, ids);
    }

    pub fn note_that_it_has(&mut self, id: DirectiveId) {
        self.owed.remove(&id);
        self.wanted.remove(&id);
        self.has.insert(id);
    }

    pub fn start_afresh(&mut self, now: Instant) {
        self.owed.append(&mut self.has);
        (self.due, self.unanswered) = (self.due.min(now + self.wait), 0);
    }

    pub fn hurry(&mut self, now: Instant) {
        if !self.owed.is_empty() && self.wanted.is_empty() {
            self.due = self.due.min(now);
        }
    }

    /// What it `lacks` is given, whatever it has said before.
    pub fn hear_stock(&mut self, has: &[DirectiveId], lacks: &[DirectiveId], now: Instant) {
        for &id in has {
            if self.owed.contains(&id) {
                self.note_that_it_has(id);
                self.unanswered = 0;
            }
        }
        let was_giving = !self.wanted.is_empty();
        for id in lacks {
            self.has.remove(id);
        }
        self.owed.extend(lacks);
        self.wanted.extend(lacks);
        if !was_giving && (!self.wanted.is_empty() || has.len() == MOST_OFFERED) {
            self.due = now;
        }
    }

    /// What to give now, and what to offer. The `urgent` go first, in their order. There is no `round_trip` if there is no session.
    pub fn take_turn(
        &mut self,
        now: Instant,
        round_trip: Option<Duration>,
        urgent: &[DirectiveId],
    ) -> (Vec<DirectiveId>, Vec<DirectiveId>) {
        let urgent = Vec::from_iter(urgent.iter().copied().filter(|id| self.owed.contains(id)));
        let most = if round_trip.is_some() { MOST_GIVEN } else { 0 };
        let mut given = Vec::from_iter(urgent.iter().copied().filter(|id| self.wanted.contains(id)).take(most));
        given.iter().for_each(|id| _ = self.wanted.remove(id));
        given.extend(std::iter::from_fn(|| self.wanted.pop_first()).take(most - given.len()));
        let is_untold = |id| given.is_empty() || !self.wanted.contains(id) && !given.contains(id);
        let first = urgent.iter().filter(|&id| is_untold(id));
        let others = self.owed.iter().take_while(|_| given.is_empty()).filter(|id| !urgent.contains(id));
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
