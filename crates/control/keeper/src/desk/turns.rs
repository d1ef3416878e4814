//! A put or a delete is not saved until the last save of its row has begun, so that a brief fact is sure of a plan of its own.
//!
//! What has been saved is due within 5 s, and is passed over if the leader dies before it begins. What has yet to be saved can wait.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_controller::{Bursts, DELIVERY, Instant};
use poletop_language::NamedRow;
use poletop_plan::Revision;

use crate::{Change, Keeper, MAX_REVISION, Request, Ticket};

/// Time for the earlier save's place in the queue, and for its delivery.
pub const LONGEST_WAIT: Duration = DELIVERY.saturating_mul(2);

pub struct Turns {
    /// By the controller on this board.
    begun: Revision,
    bursts: Bursts,
    /// By row: the request that waits, and until when at most.
    waiting: BTreeMap<u64, (String, Instant)>,
}

impl Default for Turns {
    fn default() -> Turns {
        Turns { begun: MAX_REVISION, bursts: Bursts::default(), waiting: BTreeMap::new() }
    }
}

impl Turns {
    pub fn holds_back(&self, request: &Request) -> bool {
        self.waiting.values().any(|(id, _)| *id == request.id)
    }
}

fn row_of(change: &Change) -> Option<(&str, &NamedRow)> {
    match change {
        Change::Put { relation, row, .. } | Change::Delete { relation, row, .. } => Some((relation, row)),
        _ => None,
    }
}

impl Keeper {
    /// The `begun_up_to` of the controller on this board.
    pub fn handle_begun(&mut self, revision: Revision) {
        self.desk.turns.begun = revision;
    }

    /// Whether the save has yet to begin. That matters only under a program on which a brief fact can have a lasting effect.
    pub(super) fn awaits_its_turn(&self, save: Revision) -> bool {
        self.desk.turns.begun < self.desk.publishing.revision_to_begin(save) && self.ahead().content.remembers()
    }

    fn would_hide_a_save(&self, change: &Change) -> bool {
        let near = row_of(change).map(|(relation, row)| self.ahead().content.facts.near(relation, row));
        near.into_iter().flatten().any(|fact| self.awaits_its_turn(fact.revision))
    }

    /// The request has just come. A later one for its row ends its wait, so that those keep their order and never pile up.
    pub(super) fn note_turn(&mut self, ticket: Ticket, request: &Request) {
        let facts = &self.ahead().content.facts;
        let Some(row) = row_of(&request.change).and_then(|(relation, row)| facts.hash_of(relation, row)) else {
            return;
        };
        if self.desk.turns.holds_back(request) || self.is_logged(&request.id) {
            return;
        }
        // Most of a request's own time is left for its save, and for those that its sender has behind it.
        let until = self.deadline_of(ticket).map_or(Instant::NEVER, |by| by - 2 * LONGEST_WAIT);
        let (until, is_early) = (until.min(self.now + LONGEST_WAIT), self.would_hide_a_save(&request.change));
        let Turns { waiting, bursts, .. } = &mut self.desk.turns;
        if waiting.remove(&row).is_none() && is_early && bursts.grant_a_turn(row, self.now) {
            waiting.insert(row, (request.id.clone(), until));
        }
    }

    pub(super) fn review_turns(&mut self) {
        for (row, (id, until)) in std::mem::take(&mut self.desk.turns.waiting) {
            self.desk.turns.bursts.prolong(row, self.now);
            let request = self.desk.requests.waiting.iter().find(|(_, request)| request.id == id);
            if self.now < until && request.is_some_and(|(_, request)| self.would_hide_a_save(&request.change)) {
                self.desk.turns.waiting.insert(row, (id, until));
            }
        }
    }
}
