//! Judges requests for overrides, stops and lifts, and logs them.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::Revision;
use poletop_plan::overrides::{Piece, Reach, STOP};

use super::covering::{CoverJob, Covered, Wanted};
use super::overruling::could_overrule;
use crate::ledger::{OverrideStep, Pieces, SavedOverride, terms_of};
use crate::{Action, Answer, Change, Keeper, Record, Request, Ticket};

/// A stop is taken even beyond these.
pub(super) const MOST_IN_FORCE: usize = 10_000;
const UNREADABLE: &str =
    "it cannot read the last deploy to find the devices that overrides cover, so it gives no permits. Deploy again";
const LIFT_AWAITS_A_PLAN: &str = "warning: saved changes have been lost, so gateways will obey this lift only after a deploy, a rollback or a restore\n";
const LIFTED_SINCE: &str =
    "warning: this has been lifted since, and is NOT in force. To give it again, make a new request, with no --id\n";
const REPLACED_SINCE: &str = "warning: a later stop by this key has taken its place, and is in force\n";

impl Keeper {
    pub(crate) fn submit_override(&mut self, ticket: Ticket, request: Request) {
        self.note_first_sent(&request, self.now);
        let waiting = self.overrides.waiting.iter().filter(|(_, other)| other.operator == request.operator).count();
        let is_a_stop = matches!(request.change, Change::Stop { .. }) && self.objection_to_anything(&request).is_none();
        if is_a_stop && !self.ledger().knows(&request.id) {
            self.pass_on_unsaved(request.subject(), self.piece_of_a_stop(&request));
            // Not even a busy disk holds it up.
            self.seal_directives();
        }
        match self.why_not(waiting) {
            None => self.overrides.waiting.push_back((ticket, request)),
            Some(why) if is_a_stop => {
                let (deadline, line) = (self.deadline_of(ticket), self.line_for(&request, request.change.to_string()));
                self.overrides.unsaved.note_own(request.subject(), line);
                self.overrides.spreading.offer_until(request.subject(), deadline);
                let reason = format!("{}. It has passed the stop on, but that is not known to be saved", why.reason);
                self.answer(ticket, Answer::Unknown { reason });
            }
            Some(why) => self.answer(ticket, Answer::Unavailable(why)),
        }
    }

    /// The answer to a later request that has the id of the one in this record. The same words are another override, or
    /// another lift, from another operator.
    pub fn answer_from(&self, record: &Record, request: &Request) -> Answer {
        let Request { id, change, operator, .. } = request;
        match record.answer_to(id, &change.statement(id)) {
            Answer::Saved { .. } if change.is_of_an_override() && record.operator != *operator => Answer::Refused {
                reason: format!(
                    "the request id {id} has been used by {}: choose another, or give none",
                    record.operator
                ),
            },
            Answer::Saved { revision, .. } if self.ledger().overrides.lifted.contains(&request.subject()) => {
                let has_a_stop = self.ledger().overrides.named(STOP).any(|(_, it)| it.owner == *operator);
                let is_replaced = matches!(change, Change::Stop { .. }) && request.remit.is_some() && has_a_stop;
                Answer::Saved { revision, warnings: if is_replaced { REPLACED_SINCE } else { LIFTED_SINCE }.to_owned() }
            }
            Answer::Saved { revision, .. } => {
                let warnings = crate::undone_since::warning(self.ledger(), change, poletop_plan::Revision(revision));
                Answer::Saved { revision, warnings }
            }
            answer => answer,
        }
    }

    /// The answer to [`Action::Cover`].
    pub fn handle_covered(&mut self, covered: Covered) {
        self.overrides.covered = Some(covered);
    }

    /// One that has been passed on already stays as it was.
    fn piece_of_a_stop(&self, stop: &Request) -> Arc<Piece> {
        let terms = stop.override_terms(self.clock.wall).expect("nothing in a stop can be wrong");
        let new = || Arc::new(Piece { of: Arc::new(terms), reach: Reach::EverywhereAsOf(self.ledger().confirmed) });
        self.overrides.found.range(stop.subject().pieces()).next().map_or_else(new, |(_, it)| it.piece.clone())
    }

    /// Answers or logs one of those that need no [`CoverJob`]. A copy of a request that is in the log waits for that.
    pub(super) fn judge_an_override(&mut self) -> bool {
        let is_ready = |asked @ (_, request): &(Ticket, Request)| {
            let needs_no_job =
                !matches!(request.change, Change::Override { .. }) || self.objection_to_override(request).is_some();
            self.settled(request).is_some()
                || self.is_too_late(asked)
                || !self.is_leader()
                || self.is_in_office() && !self.is_logged(&request.id) && needs_no_job
        };
        let next = self.overrides.waiting.iter().position(is_ready);
        let Some(asked) = next.and_then(|at| self.overrides.waiting.remove(at)) else { return false };
        let (is_too_late, (ticket, request)) = (self.is_too_late(&asked), asked);
        match (self.settled(&request), self.objection_to_override(&request), &request.change) {
            (Some(answer), ..) => self.answer(ticket, answer),
            _ if is_too_late => self.answer_as_late(ticket),
            _ if !self.is_leader() => self.submit_override(ticket, request),
            (_, Some(reason), _) => self.refuse((ticket, request), reason),
            (.., Change::Lift { name, force, ids, .. }) => match self.to_lift(&request, (name, *force, ids)) {
                Ok((subjects, mut warnings)) => {
                    warnings.extend(self.ledger().loss.map(|_| LIFT_AWAITS_A_PLAN));
                    let which = self.which_of_several(name, &subjects);
                    let naming = |line: Record| Record { what: line.what + &which, ..line };
                    self.log_for(ticket, &request, warnings, |line| OverrideStep::Lift(subjects, line.map(naming)))
                }
                Err(reason) => self.refuse((ticket, request), reason),
            },
            _ => {
                self.log_new(
                    ticket,
                    &request,
                    [self.piece_of_a_stop(&request)].into(),
                    self.ledger().content.rewired(),
                );
                self.replace_earlier_stops(&request);
            }
        }
        true
    }

    /// A stop is better late than lost.
    fn is_too_late(&self, asked: &(Ticket, Request)) -> bool {
        self.is_late(asked, Duration::ZERO) && !matches!(asked.1.change, Change::Stop { .. })
    }

    fn objection_to_override(&self, request: &Request) -> Option<String> {
        let overrides = &self.ahead().overrides;
        self.objection_to_anything(request).or_else(|| {
            let Change::Override { name, .. } = &request.change else { return None };
            let namesake = overrides.named(name).find(|&(subject, _)| subject != request.subject());
            let taken =
                namesake.map(|(_, it)| format!("{}'s override {name} is in force: choose another name", it.owner));
            let is_full = overrides.in_force.len() >= MOST_IN_FORCE;
            let full =
                || is_full.then(|| format!("{MOST_IN_FORCE} overrides are in force, which is the most: lift some"));
            request.override_terms(self.clock.wall).err().or(taken).or_else(full)
        })
    }

    /// One job serves every new override, and every one that a deploy may have brought more devices.
    pub(super) fn begin_covering(&mut self) -> bool {
        let is_idle = self.overrides.waiting.is_empty() && self.overrides_are_current();
        if is_idle || self.overrides.covering.is_some() || !self.is_in_office() {
            return false;
        }
        let (batch, rest): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.overrides.waiting).into_iter().partition(|(_, it)| !self.is_logged(&it.id));
        self.overrides.waiting = rest.into();
        let wanted = |(_, request): &(Ticket, Request)| {
            let Change::Override { on, shelve, .. } = &request.change else {
                unreachable!("the rest have been judged")
            };
            Wanted {
                terms: Arc::new(request.override_terms(self.clock.wall).expect("it has been checked")),
                rows: on.clone(),
                shelve: shelve.clone(),
            }
        };
        let (ahead, as_of) = (self.ahead(), self.ahead().content.rewired());
        let outdated = ahead.overrides.in_force.iter().filter(|(_, saved)| saved.may_lack_devices_of(as_of));
        let outdated = Vec::from_iter(outdated.map(|(&subject, saved)| (subject, saved.clone())));
        if batch.is_empty() && (outdated.is_empty() || self.overrides.unreadable == Some(as_of)) {
            return false;
        }
        let now_s = batch.iter().fold(self.clock.wall.as_secs(), |now_s, (_, it)| it.present_s(now_s)) as i64;
        let (content, schedules) = (ahead.content.clone(), ahead.schedules.clone());
        let job = CoverJob { content, schedules, now_s, as_of, new: batch.iter().map(wanted).collect(), outdated };
        self.actions.push_back(Action::Cover(job));
        self.overrides.covering = Some(batch);
        true
    }

    pub(super) fn finish_covering(&mut self) -> bool {
        let Some(Covered { as_of, new, gained }) = self.overrides.covered.take() else { return false };
        // If this keeper has been out of office meanwhile, that deploy may never have been saved.
        let is_void = !self.is_in_office() || as_of > self.ahead().content.rewired();
        self.overrides.unreadable = gained.is_none().then_some(as_of);
        if gained.is_none() && self.ahead().overrides.in_force.values().any(|it| it.may_lack_devices_of(as_of)) {
            self.alarm_once(UNREADABLE.to_owned());
        }
        for (subject, pieces) in gained.into_iter().flatten().filter(|_| !is_void) {
            if let Some(saved) = self.ahead().overrides.in_force.get(&subject) {
                let more = SavedOverride { terms: saved.terms.clone(), pieces, as_of, ..**saved };
                self.log_override(Vec::new(), OverrideStep::Add(subject, more, None));
            }
        }
        for (asked, outcome) in self.overrides.covering.take().into_iter().flatten().zip(new) {
            // A change that was logged meanwhile may have brought it a tagged device, and was not judged against it.
            let is_unjudged = as_of < self.ahead().content.rewired()
                && outcome.as_ref().is_ok_and(|pieces| could_overrule(&terms_of(pieces)));
            let (is_void, (ticket, request)) = (is_void || is_unjudged || self.is_too_late(&asked), asked);
            match outcome.and_then(|pieces| self.lack_of_room_for_an_override(&pieces).map_or(Ok(pieces), Err)) {
                _ if is_void || self.is_logged(&request.id) || self.objection_to_override(&request).is_some() => {
                    self.overrides.waiting.push_back((ticket, request));
                }
                Ok(pieces) => self.log_new(ticket, &request, pieces, as_of),
                Err(reason) => self.refuse((ticket, request), reason),
            }
        }
        true
    }

    /// Only a stop goes out before it is saved. If the entry of any other is lost, the next leader may refuse its request.
    fn log_new(&mut self, ticket: Ticket, request: &Request, pieces: Pieces, as_of: Revision) {
        let subject = request.subject();
        let ends = request.lifetime().map(|lifetime| self.clock.time.saturating_add(lifetime));
        let (terms, since_unix_s) = (terms_of(&pieces), self.clock.wall.as_secs());
        let saved = SavedOverride { terms, since_unix_s, ends, pieces, as_of, saved: None };
        let step = if matches!(request.change, Change::Stop { .. }) { OverrideStep::Adopt } else { OverrideStep::Add };
        self.log_for(ticket, request, String::new(), |line| step(subject, saved, line));
    }

    fn log_for(
        &mut self,
        ticket: Ticket,
        request: &Request,
        mut warnings: String,
        step: impl FnOnce(Option<Record>) -> OverrideStep,
    ) {
        let mut what = request.change.to_string();
        // It was found in the field, so the history lacks its id.
        if self.ahead().overrides.lifted.contains(&request.subject()) {
            what = format!("WITHOUT EFFECT, as a repeat of what has been lifted: {what}");
            warnings += LIFTED_SINCE;
        }
        let line = self.line_for(request, what);
        self.log_override(vec![(ticket, Answer::Saved { revision: line.revision, warnings })], step(Some(line)));
    }

    fn line_for(&self, request: &Request, what: String) -> Record {
        let (Request { id, change, operator, signature, .. }, revision) = (request.clone(), self.ledger().confirmed.0);
        Record { revision, operator, signature, statement: change.statement(&id), ..self.record(what) }
    }
}
