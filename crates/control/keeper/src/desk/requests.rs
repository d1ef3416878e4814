//! Requests that wait their turn, and the copies that a client sends when it has waited a while.
//!
//! Operators take turns, and each has places of their own. So none can hold up another's change, such as their revocation.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use poletop_controller::Instant;

use super::Desk;
use crate::{Action, Answer, Change, Keeper, Record, Request, Ticket};

pub type Asked = (Ticket, Request);

#[derive(Default)]
pub struct Requests {
    pub waiting: VecDeque<Asked>,
    /// Of the unanswered requests that must not be logged after some time.
    pub deadlines: BTreeMap<Ticket, Instant>,
    /// For unanswered restores, each with its id: see [`Keeper::lend_history`].
    pub histories: BTreeMap<Ticket, (String, Vec<Record>)>,
    /// The operators whose requests have been taken, the most recent last.
    served: Vec<String>,
    /// The ids of limited keys' deploys that have compiled once, beside the other changes.
    tried: BTreeSet<String>,
}

impl Requests {
    /// They go before all that have come since.
    pub fn put_back(&mut self, batch: Vec<Asked>) {
        batch.into_iter().rev().for_each(|asked| self.waiting.push_front(asked));
    }

    /// It has passed its trial, and is judged in its turn.
    pub fn admit(&mut self, asked: Asked) {
        self.tried.retain(|id| self.waiting.iter().any(|(_, it)| it.id == *id));
        self.tried.insert(asked.1.id.clone());
        self.put_back(vec![asked]);
    }

    /// Whether it is for the compiler of shadows, which no other change waits for.
    fn goes_beside(&self, request: &Request) -> bool {
        let is_a_limited_deploy = request.remit.is_some() && matches!(request.change, Change::Deploy { .. });
        request.change.is_shadow() || is_a_limited_deploy && !self.tried.contains(&request.id)
    }

    /// Where the next of the `eligible` is: the oldest of the operator whose last turn is longest ago.
    fn next(&self, eligible: impl Fn(&Request) -> bool) -> Option<usize> {
        let last_turn = |request: &Request| self.served.iter().position(|operator| *operator == request.operator);
        let places = self.waiting.iter().enumerate().filter(|(_, (_, request))| eligible(request));
        places.min_by_key(|(_, (_, request))| last_turn(request)).map(|(at, _)| at)
    }

    fn take(&mut self, at: usize) -> Option<Asked> {
        let (ticket, request) = self.waiting.remove(at)?;
        self.served.retain(|operator| *operator != request.operator);
        self.served.push(request.operator.clone());
        Some((ticket, request))
    }
}

impl Keeper {
    /// Asks for a change. [`Action::Answer`] says what became of it.
    pub fn submit(&mut self, ticket: Ticket, request: Request) {
        self.note_calendar(&request);
        let oversize = || request.change.check_size().err().map(|reason| Answer::Refused { reason });
        let settled = self.settled(&request).or_else(oversize);
        if settled.is_none() && request.change.is_of_an_override() {
            return self.submit_override(ticket, request);
        }
        // Shadow programs may wait for long, and must leave room for the rest.
        let waiting = self.desk.requests.waiting.iter().filter(|(_, other)| other.operator == request.operator);
        let alike = waiting.filter(|(_, other)| other.change.is_shadow() == request.change.is_shadow()).count();
        match settled.or_else(|| self.why_not(alike).map(Answer::Unavailable)) {
            Some(answer) => self.answer(ticket, answer),
            None => {
                self.note_turn(ticket, &request);
                self.desk.requests.waiting.push_back((ticket, request));
            }
        }
    }

    pub(crate) fn settled(&self, request: &Request) -> Option<Answer> {
        // A founder's ledger may hold what only its own disk has.
        if !self.is_in_office() {
            return None;
        }
        let answer = match self.ledger().record_of(&request.id) {
            Some(record) => Some(self.answer_from(&record, request)),
            None => self.ledger().refusal_of(&request.id, || request.change.statement(&request.id)),
        };
        answer.filter(|answer| self.may_give(answer))
    }

    pub(crate) fn is_logged(&self, id: &str) -> bool {
        self.ledger().knows(id) || self.ahead().knows(id)
    }

    /// The next request in turn, shadow programs apart, if it `fits`. A copy of one that is in the `batch` or in the log
    /// waits for that.
    pub(super) fn take_request(&mut self, batch: &[Asked], fits: impl Fn(&Keeper, &Request) -> bool) -> Option<Asked> {
        let is_copy = |id: &str| self.is_logged(id) || batch.iter().any(|(_, first)| first.id == id);
        let Desk { requests, turns, .. } = &self.desk;
        let must_wait = |it: &Request| turns.holds_back(it) || self.awaits_records(it);
        let next = requests.next(|it| !requests.goes_beside(it) && !is_copy(&it.id) && !must_wait(it));
        let next = next.filter(|&at| fits(self, &self.desk.requests.waiting[at].1))?;
        self.desk.requests.take(next)
    }

    pub(super) fn take_shadow_request(&mut self) -> Option<Asked> {
        let next = self.desk.requests.next(|it| self.desk.requests.goes_beside(it) && !self.is_logged(&it.id))?;
        self.desk.requests.take(next)
    }

    /// Only the first copy's answer has the warnings, and its client may have hung up.
    pub(super) fn answer_copies(&mut self, firsts: &[(Ticket, Answer)]) {
        for (ticket, request) in std::mem::take(&mut self.desk.requests.waiting) {
            let Some(answer) = self.settled(&request) else {
                self.desk.requests.waiting.push_back((ticket, request));
                continue;
            };
            let mut firsts = firsts.iter().map(|(_, first)| first);
            let first = firsts.find(|first| first.revision().is_some() && first.revision() == answer.revision());
            self.answer(ticket, first.cloned().unwrap_or(answer));
        }
    }

    pub(super) fn turn_requests_away(&mut self) {
        for (ticket, _) in std::mem::take(&mut self.desk.requests.waiting) {
            self.answer(ticket, Answer::Unavailable(self.unavailable()));
        }
    }

    pub(crate) fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.desk.requests.deadlines.remove(&ticket);
        self.desk.requests.histories.remove(&ticket);
        self.actions.push_back(Action::Answer { ticket, answer });
    }
}
