//! Changes that are better lost than late.
//!
//! What a leader has logged may be committed at any later time, by any later leader. And a leader that has lost its majority
//! goes on leading for some seconds. So a change with a deadline is held back once it is compiled, and the leader logs a
//! mark. The change follows only when a majority has written that, and only if there is time for two more such rounds.

use std::time::Duration;

use poletop_controller::Instant;

use super::requests::Asked;
use crate::job::Product;
use crate::ledger::Step;
use crate::{Answer, Keeper, Request, Ticket, Unavailable};

/// One round to commit it, and one to confirm that.
const ROUNDS_TO_SAVE: u32 = 2;

/// A batch that has been judged. Nothing else is judged until it is logged or given up.
pub struct Held {
    pub batch: Vec<Asked>,
    result: Result<Product, String>,
    /// The mark's place in the log, and when it was logged.
    mark: u64,
    since: Instant,
}

impl Keeper {
    /// As [`Keeper::submit`], for a change that is better lost than late. Unless it is in the log by then, it never will be.
    pub fn submit_by(&mut self, deadline: Instant, ticket: Ticket, request: Request) {
        self.desk.requests.deadlines.insert(ticket, deadline);
        self.submit(ticket, request);
    }

    pub(crate) fn deadline_of(&self, ticket: Ticket) -> Option<Instant> {
        self.desk.requests.deadlines.get(&ticket).copied()
    }

    /// Whether it has no more than this much time left. A copy of one that was logged in time is not late.
    pub(crate) fn is_late(&self, (ticket, request): &Asked, needed: Duration) -> bool {
        self.deadline_of(*ticket).is_some_and(|by| by <= self.now + needed) && !self.is_logged(&request.id)
    }

    /// Sends away one waiting request whose time has run out, and says if there was any.
    pub(super) fn drop_late_request(&mut self) -> bool {
        let late = self.desk.requests.waiting.iter().position(|asked| self.is_late(asked, Duration::ZERO));
        let Some((ticket, _)) = late.and_then(|at| self.desk.requests.waiting.remove(at)) else { return false };
        self.answer_as_late(ticket);
        true
    }

    pub(crate) fn answer_as_late(&mut self, ticket: Ticket) {
        let reason = format!("its time ran out while it waited at {}", self.name);
        self.answer(ticket, Answer::Unavailable(Unavailable { reason, leader: Some(self.name.clone()) }));
    }

    pub(super) fn log_or_hold(&mut self, batch: Vec<Asked>, result: Result<Product, String>) {
        if !batch.iter().any(|(ticket, _)| self.desk.requests.deadlines.contains_key(ticket)) {
            self.finish_judging(batch, result);
        } else if self.propose_for(Vec::new(), Step::Mark, None) {
            self.desk.held = Some(Held { batch, result, mark: self.ahead().tip.index, since: self.now });
        } else {
            batch.into_iter().for_each(|(ticket, _)| self.answer(ticket, Answer::Unavailable(self.unavailable())));
        }
    }

    /// Logs the held batch, or gives it up, if it is time for either.
    pub(super) fn release_held(&mut self) -> bool {
        let Some(held) = self.desk.held.take() else { return false };
        let needed = (self.now - held.since) * ROUNDS_TO_SAVE;
        if held.batch.iter().any(|asked| self.is_late(asked, needed)) {
            let (late, others): (Vec<_>, _) = held.batch.into_iter().partition(|asked| self.is_late(asked, needed));
            late.into_iter().for_each(|(ticket, _)| self.answer_as_late(ticket));
            // They were judged together with a late one, so they must be judged again.
            self.desk.requests.put_back(others);
        } else if self.ledger().tip.index >= held.mark {
            self.finish_judging(held.batch, held.result);
        } else {
            self.desk.held = Some(held);
        }
        self.desk.held.is_none()
    }
}
