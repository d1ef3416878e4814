//! Operators' changes and reads, facts that end, and the plan that follows from it all.
//!
//! The leader takes one change at a time: it compiles it against the last that it logged, logs the result, and answers
//! when that is committed. The others compile only the newest revision, and rest in between.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Revision, SealedSlice};

use crate::change::spell;
use crate::job::{Product, Task};
use crate::ledger::{Ledger, Refusal, Saving, Step};
use crate::proposals::{Proposal, Proposals};
use crate::{Action, Answer, Change, Compiled, Job, Keeper, Record, Request, Seal, Ticket, Unavailable};

const MAX_WAITING: usize = 64;
/// While a fact has a lifetime, this much of it at most is forgotten when boards with no calendar all lose power.
const MARK_EVERY: Duration = Duration::from_secs(60);
/// After making a plan, a follower rests this many times as long as that took. A queue of changes then leaves its board
/// mostly idle, and the leader hands out the revisions in between.
const REST: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(3);
/// Long enough to hear of a leader, if there is one.
const LEADERLESS: Duration = Duration::from_secs(1);
const ALONE: &str = "there is only one keeper, and a change is saved only when it is on the disks of two controllers";

pub struct Desk {
    seal: Seal,
    /// The term in which this keeper leads.
    office: Option<u64>,
    waiting: VecDeque<(Ticket, Request)>,
    /// Those whose changes are committed, which only this keeper is sure to know.
    unconfirmed: Vec<(Ticket, Answer)>,
    waiting_reads: Vec<Ticket>,
    /// Those for which Raft is making sure that this keeper still leads, by a number that it never uses again.
    reads: BTreeMap<[u8; 8], Ticket>,
    job: Option<Purpose>,
    job_began: Instant,
    rests_until: Option<Instant>,
    pub compiled: Option<Compiled>,
    proposals: Proposals,
    marked_at: Option<Instant>,
    /// The revision at which the program could not do without the facts that should have ended.
    cannot_end_at: Option<Revision>,
    /// The revision whose plan was made last, and its slices.
    planned: Revision,
    sealed: Arc<[SealedSlice]>,
    pushed: bool,
}

/// Why a job is running.
enum Purpose {
    Plan(Revision),
    Request {
        ticket: Ticket,
        id: String,
        record: Record,
    },
    End(Record),
    /// No longer for anything.
    Moot,
}

impl Desk {
    pub fn new(seal: Seal) -> Desk {
        Desk {
            seal,
            office: None,
            waiting: VecDeque::new(),
            unconfirmed: Vec::new(),
            waiting_reads: Vec::new(),
            reads: BTreeMap::new(),
            job: None,
            job_began: Instant(0),
            rests_until: None,
            compiled: None,
            proposals: Proposals::default(),
            marked_at: None,
            cannot_end_at: None,
            planned: Revision(0),
            sealed: Arc::default(),
            pushed: false,
        }
    }

    /// After a loss, another log may use the same revisions for other plans.
    pub fn forget_plan(&mut self) {
        (self.planned, self.sealed) = Default::default();
        self.job = self.job.take().map(|_| Purpose::Moot);
    }
}

impl Keeper {
    /// Asks for a change. [`Action::Answer`] says what became of it.
    pub fn submit(&mut self, ticket: Ticket, request: Request) {
        let settled = self.settled(&request);
        match settled.or_else(|| self.why_not(self.desk.waiting.len()).map(Answer::Unavailable)) {
            Some(answer) => self.answer(ticket, answer),
            None => self.desk.waiting.push_back((ticket, request)),
        }
    }

    /// A client that has waited a while asks again. That copy must not wait its turn once the first is settled.
    fn settled(&self, request: &Request) -> Option<Answer> {
        // A founder's ledger may hold what only its own disk has.
        if !self.is_in_office() {
            return None;
        }
        let answer = self.ledger().answer(&request.id, || request.change.statement(&request.id));
        answer.filter(|answer| self.may_give(answer))
    }

    /// Otherwise the leader could die with its answer given, and the change would wait for an election to take effect.
    fn may_give(&self, answer: &Answer) -> bool {
        answer.revision().is_none_or(|revision| revision <= self.ledger().confirmed)
    }

    /// Only the first copy's answer has the warnings, and its client may have hung up.
    fn answer_copies(&mut self, firsts: &[(Ticket, Answer)]) {
        for (ticket, request) in std::mem::take(&mut self.desk.waiting) {
            let Some(answer) = self.settled(&request) else {
                self.desk.waiting.push_back((ticket, request));
                continue;
            };
            let mut firsts = firsts.iter().map(|(_, first)| first);
            let first = firsts.find(|first| first.revision().is_some() && first.revision() == answer.revision());
            self.answer(ticket, first.cloned().unwrap_or(answer));
        }
    }

    /// Asks for the ledger. [`Action::Read`] brings one that holds every change saved before this call.
    pub fn read(&mut self, ticket: Ticket) {
        match self.why_not(self.desk.waiting_reads.len() + self.desk.reads.len()) {
            Some(unavailable) => self.actions.push_back(Action::Read { ticket, result: Err(unavailable) }),
            None => self.desk.waiting_reads.push(ticket),
        }
    }

    fn why_not(&self, waiting: usize) -> Option<Unavailable> {
        if self.desk.office.is_none() {
            return Some(self.unavailable());
        }
        let reason = || format!("{} has {waiting} requests waiting", self.name);
        (waiting >= MAX_WAITING).then(|| Unavailable { reason: reason(), leader: Some(self.name.clone()) })
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.actions.push_back(Action::Answer { ticket, answer });
    }

    /// Sends everyone away if this keeper no longer leads in the term in which they came.
    pub(crate) fn notice_leadership(&mut self) {
        let office = self.is_leader().then_some(self.raft.raft.term);
        if std::mem::replace(&mut self.desk.office, office) == office {
            return;
        }
        self.desk.pushed = false;
        self.peers.values_mut().for_each(|peer| peer.applicant = None);
        self.abandon_proposals(u64::MAX);
        let mut changes: Vec<Ticket> = self.desk.waiting.drain(..).map(|(ticket, _)| ticket).collect();
        if let Some(purpose) = self.desk.job.as_mut().filter(|purpose| !matches!(purpose, Purpose::Plan(_)))
            && let Purpose::Request { ticket, .. } = std::mem::replace(purpose, Purpose::Moot)
        {
            changes.push(ticket);
        }
        changes.into_iter().for_each(|ticket| self.answer(ticket, Answer::Unavailable(self.unavailable())));
        let confirming = std::mem::take(&mut self.desk.reads).into_values();
        for ticket in confirming.chain(std::mem::take(&mut self.desk.waiting_reads)) {
            self.actions.push_back(Action::Read { ticket, result: Err(self.unavailable()) });
        }
    }

    /// Entries are sent only once they are written. So one that the disk had no room for is nowhere.
    pub(crate) fn withdraw_unwritten(&mut self) {
        self.abandon_proposals(self.raft.store().tip().index);
    }

    /// Those up to the index `written` may yet be committed by another leader.
    fn abandon_proposals(&mut self, written: u64) {
        let committed = std::mem::take(&mut self.desk.unconfirmed).into_iter().map(|(ticket, _)| (0, ticket));
        for (index, ticket) in committed.chain(self.desk.proposals.abandon()) {
            let reason = format!("{} stopped leading before a majority had answered", self.name);
            let answer =
                if index > written { Answer::Unavailable(self.unavailable()) } else { Answer::Unknown { reason } };
            self.answer(ticket, answer);
        }
    }

    /// As it will be once all that this leader has proposed is committed.
    fn ahead(&self) -> &Ledger {
        self.desk.proposals.ahead().unwrap_or(self.ledger())
    }

    /// Does one thing, if there is one to do.
    pub(crate) fn serve(&mut self) -> bool {
        if let Some(Compiled(result)) = self.desk.compiled.take() {
            self.finish_job(result);
            return true;
        }
        if self.begin_read() || self.confirm() {
            return true;
        }
        let is_idle = self.desk.job.is_none() && self.desk.proposals.has_room();
        is_idle && (self.publish() || (self.is_in_office() && self.take_next_change()))
    }

    fn begin_read(&mut self) -> bool {
        // A loss is logged before anyone is shown a ledger that lacks what was saved.
        let can_read = self.is_in_office() && self.seen <= self.ledger().revision;
        let Some(ticket) = self.desk.waiting_reads.pop_if(|_| can_read) else { return false };
        let number = self.random.u64(..).to_le_bytes();
        self.desk.reads.insert(number, ticket);
        self.raft.read_index(number.to_vec());
        true
    }

    pub(crate) fn confirm_read(&mut self, number: &[u8]) {
        if let Some(ticket) = self.desk.reads.remove(number) {
            self.actions.push_back(Action::Read { ticket, result: Ok(self.ledger().snapshot(self.clock.time)) });
        }
    }

    fn publish(&mut self) -> bool {
        let ledger = self.ledger();
        let planned = ledger.content.planned;
        let is_behind = ledger.loss.is_some() || self.seen > ledger.revision;
        let is_resting = match self.outside {
            // Its disk may be old, so it serves only if nobody can bring it up to date.
            Some(_) => {
                self.knows_of_a_leader() || (self.reports().next().is_none() && self.now - self.content_at < LEADERLESS)
            }
            None => {
                !self.is_leader() && self.has_leader() && self.desk.rests_until.is_some_and(|until| self.now < until)
            }
        };
        if is_behind || is_resting || !self.desk.proposals.is_empty() || !self.is_committed() || planned == Revision(0)
        {
            return false;
        }
        if self.desk.planned != planned {
            self.start_job(Task::Plan, Purpose::Plan(planned));
        } else if self.is_leader() && !self.desk.pushed {
            self.hand_out(planned, self.desk.sealed.clone());
        } else {
            return false;
        }
        true
    }

    fn hand_out(&mut self, revision: Revision, sealed: Arc<[SealedSlice]>) {
        let push = self.is_leader();
        if !sealed.is_empty() {
            self.actions.push_back(Action::Publish { revision, slices: sealed.to_vec(), push });
        }
        (self.desk.planned, self.desk.sealed, self.desk.pushed) = (revision, sealed, push);
    }

    fn take_next_change(&mut self) -> bool {
        if self.seen > self.ledger().revision {
            let step = Step::Lose { seen: self.seen, unix_s: self.clock.wall.as_secs() };
            return self.desk.proposals.is_empty() && self.propose_for(None, step, None);
        }
        if self.end_facts() {
            return true;
        }
        // A copy of a request that is being committed waits for that.
        let is_new = |id: &str| !self.ledger().knows(id) && !self.ahead().knows(id);
        let next = self.desk.waiting.iter().position(|(_, request)| is_new(&request.id));
        let Some((ticket, request)) = next.and_then(|next| self.desk.waiting.remove(next)) else { return false };
        let Request { id, change, operator, signature } = request;
        let statement = change.statement(&id);
        if self.ledger().seats.voters.len() < 2 {
            self.answer(ticket, Answer::Refused { reason: ALONE.to_owned() });
        } else if let Some(loss) = self.ahead().loss.filter(|_| !mends_a_loss(&change)) {
            self.refuse(ticket, Refusal { id, statement, reason: loss.to_string() });
        } else {
            let record = Record { operator, statement, signature, ..self.next_record(change.to_string()) };
            self.start_job(Task::Change(change), Purpose::Request { ticket, id, record });
        }
        true
    }

    fn end_facts(&mut self) -> bool {
        let ledger = self.ahead();
        let mut mortal = ledger.content.facts.iter().filter_map(|fact| Some((fact.ends?, fact))).peekable();
        if mortal.peek().is_none() || ledger.loss.is_some() || self.desk.cannot_end_at == Some(ledger.revision) {
            return false;
        }
        let over = mortal.filter(|(ends, _)| *ends <= self.clock.time);
        let (revisions, rows): (Vec<_>, Vec<_>) =
            over.map(|(_, fact)| (fact.revision, spell(&fact.relation, &fact.key))).unzip();
        if !revisions.is_empty() {
            let record = self.next_record(format!("end of {}", rows.join(", ")));
            self.start_job(Task::End(revisions), Purpose::End(record));
            return true;
        }
        if self.is_within(self.desk.marked_at, MARK_EVERY) {
            return false;
        }
        self.propose_for(None, Step::Mark, None)
    }

    fn next_record(&self, what: String) -> Record {
        Record::by_keepers(self.ahead().next_revision(), self.clock.wall.as_secs(), what)
    }

    fn start_job(&mut self, task: Task, purpose: Purpose) {
        let (content, revision) = (self.ahead().content.clone(), self.ahead().next_revision());
        let (seal, sealed) =
            (self.desk.seal.clone(), self.desk.proposals.newest_slices().unwrap_or(&self.desk.sealed).clone());
        let (time, warned) = (self.clock.time, self.ahead().warned.clone());
        (self.desk.job, self.desk.job_began) = (Some(purpose), self.now);
        self.actions.push_back(Action::Compile(Job { task, content, revision, time, seal, sealed, warned }));
    }

    fn finish_job(&mut self, result: Result<Product, String>) {
        self.desk.rests_until = Some(self.now + ((self.now - self.desk.job_began) * REST).min(LONGEST_REST));
        match (self.desk.job.take().unwrap_or(Purpose::Moot), result) {
            (Purpose::Moot, _) => {}
            (Purpose::Plan(revision), Ok(product)) => self.hand_out(revision, product.slices.unwrap_or_default()),
            (Purpose::Plan(revision), Err(reason)) => {
                self.alarm(format!("it cannot compile the saved revision {revision}:\n{reason}"));
                self.hand_out(revision, Arc::default());
            }
            (Purpose::Request { ticket, id, record }, Ok(product)) => self.save(Some((ticket, id)), record, product),
            (Purpose::Request { ticket, id, record }, Err(reason)) => {
                self.refuse(ticket, Refusal { id, statement: record.statement, reason });
            }
            (Purpose::End(record), Ok(product)) => self.save(None, record, product),
            (Purpose::End(record), Err(reason)) => {
                self.desk.cannot_end_at = Some(self.ahead().revision);
                self.alarm(format!("the {} is put off, because the program would be refused:\n{reason}", record.what));
            }
        }
    }

    fn save(&mut self, request: Option<(Ticket, String)>, record: Record, product: Product) {
        let Product { edit: Some(edit), lineage, keepers, slices, warnings, warned } = product else { return };
        let (ticket, id) = request.unzip();
        let answer = ticket.map(|ticket| (ticket, Answer::Saved { revision: record.revision, warnings }));
        self.propose_for(answer, Step::Save(Box::new(Saving { id, record, edit, lineage, keepers, warned })), slices);
    }

    fn refuse(&mut self, ticket: Ticket, refusal: Refusal) {
        let answer = Answer::Refused { reason: refusal.reason.clone() };
        self.propose_for(Some((ticket, answer)), Step::Refuse(refusal), None);
    }

    /// The answer is given, and the slices are handed out, only once the step is committed.
    fn propose_for(
        &mut self,
        answer: Option<(Ticket, Answer)>,
        step: Step,
        slices: Option<Arc<[SealedSlice]>>,
    ) -> bool {
        let Some(index) = self.propose(&step) else {
            answer.into_iter().for_each(|(ticket, _)| self.answer(ticket, Answer::Unavailable(self.unavailable())));
            return false;
        };
        self.desk.marked_at = Some(self.now);
        self.desk.proposals.push(&self.raft.store().ledger, step, Proposal { index, answer, slices });
        true
    }

    pub(crate) fn note_applied(&mut self, index: u64) {
        if let Some(proposal) = self.desk.proposals.take_committed(index) {
            self.desk.unconfirmed.extend(proposal.answer);
            if let Some(slices) = proposal.slices {
                self.hand_out(self.ledger().revision, slices);
            }
        }
        let (due, later): (Vec<_>, _) =
            std::mem::take(&mut self.desk.unconfirmed).into_iter().partition(|(_, answer)| self.may_give(answer));
        self.desk.unconfirmed = later;
        self.answer_copies(&due);
        due.into_iter().for_each(|(ticket, answer)| self.answer(ticket, answer));
    }

    fn confirm(&mut self) -> bool {
        let committed = self.ledger().revision;
        self.is_in_office()
            && self.ahead().confirmed < committed
            && self.propose_for(None, Step::Confirm(committed), None)
    }
}

/// Anything else would quietly put an old program and old facts back in force.
fn mends_a_loss(change: &Change) -> bool {
    matches!(change, Change::Deploy { .. } | Change::Rollback { .. })
}
