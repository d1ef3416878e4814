//! The operator's client: it tries one keeper after another, under one id, until it has an answer or runs out of time.
//!
//! As in a real run, it reaches every keeper that is up, whatever partitions there are between the controllers.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_keeper::{Answer as KeeperAnswer, Change, Snapshot, Ticket, Unavailable};
use poletop_plan::Revision;
use poletop_record::{Answer, HistoryEntry, Operation, Time};
use poletop_scenario::Request;

use crate::board::{Incarnation, KeeperInput};
use crate::world::World;

const WAY_THERE: Duration = Duration::from_millis(1);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(50);
/// A paused keeper takes a request and says nothing.
const ATTEMPT: Duration = Duration::from_secs(5);
/// As a command has by default.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub enum Reply {
    Answer(KeeperAnswer),
    Read(Result<Snapshot, Unavailable>),
}

pub struct Operator {
    /// Rows of `controller.csv`.
    keepers: Vec<usize>,
    /// The one that last gave a real answer.
    likely: usize,
    pub operations: Vec<Operation>,
    /// By id.
    pub requests: BTreeMap<String, Request>,
    pub history: Option<Vec<HistoryEntry>>,
    /// The texts that the keepers deployed by themselves, which come with the history.
    pub halts: Vec<(Revision, String)>,
    /// The keepers' reason, if they refused the very first deploy.
    pub first_refusal: Option<String>,
    /// The first save that was acknowledged before it was on two disks. No record could show this.
    pub unsynced: Option<(Time, Revision)>,
    calls: Vec<Call>,
    tickets: u64,
    complain: Option<fn(&str)>,
}

/// One thing that is being asked.
struct Call {
    /// Its place among the operations, and the request. `None` asks for the history.
    change: Option<(usize, poletop_keeper::Request)>,
    gives_up: Time,
    /// Whom to ask next, counted among the keepers.
    keeper: usize,
    next_attempt: Time,
    /// Of the attempt that is under way, with the keeper that has it.
    ticket: Option<(Ticket, Incarnation)>,
}

impl Operator {
    pub fn new(keepers: Vec<usize>, complain: Option<fn(&str)>) -> Operator {
        let (operations, requests, history, halts, first_refusal, unsynced, calls) = Default::default();
        Operator {
            keepers,
            likely: 0,
            operations,
            requests,
            history,
            halts,
            first_refusal,
            unsynced,
            calls,
            tickets: 0,
            complain,
        }
    }

    pub fn keepers(&self) -> &[usize] {
        &self.keepers
    }

    pub fn send(&mut self, now: Time, request: Request, patience: Duration) {
        let (index, id) = (self.operations.len(), format!("request-{}", self.operations.len()));
        self.operations.push(Operation::sent(now, &request, id.clone()));
        self.call(
            now,
            patience,
            Some((index, poletop_keeper::Request::unsigned(&id, request.clone().into_change(&id)))),
        );
        self.requests.insert(id, request);
    }

    pub fn ask_for_history(&mut self, now: Time) {
        self.call(now, PATIENCE, None);
    }

    fn call(&mut self, now: Time, patience: Duration, change: Option<(usize, poletop_keeper::Request)>) {
        self.calls.push(Call {
            change,
            gives_up: now + patience,
            keeper: self.likely,
            next_attempt: now,
            ticket: None,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    /// What is unanswered stays unknown.
    pub fn hang_up(&mut self, now: Time) {
        while !self.calls.is_empty() {
            self.conclude(now, 0, Answer::Unknown);
        }
    }

    /// Gives back the operations that have just been saved.
    pub fn advance(&mut self, world: &mut World) -> Vec<usize> {
        let now = world.now();
        let replies = Vec::from_iter(world.regions.iter_mut().flat_map(|region| region.around.replies.drain(..)));
        let saved = replies.into_iter().filter_map(|(ticket, reply)| self.hear(world, ticket, reply)).collect();
        while let Some(call) = self.calls.iter().position(|call| call.gives_up <= now) {
            self.conclude(now, call, Answer::Unknown);
        }
        for call in &mut self.calls {
            let was_killed = call.ticket.is_some_and(|(_, asked)| world.board(asked.board).me != asked);
            if was_killed || call.next_attempt <= now {
                self.tickets += 1;
                call.attempt(Ticket(self.tickets), &self.keepers, world);
            }
        }
        saved
    }

    fn hear(&mut self, world: &World, ticket: Ticket, reply: Reply) -> Option<usize> {
        let at = self.calls.iter().position(|call| call.ticket.is_some_and(|(ours, _)| ours == ticket))?;
        let (now, call) = (world.now(), &mut self.calls[at]);
        (call.ticket, call.next_attempt) = (None, now + BETWEEN_ATTEMPTS);
        match reply {
            Reply::Answer(KeeperAnswer::Saved { revision, .. }) => {
                let (revision, keepers) = (Revision(revision), self.keepers.iter());
                if keepers.filter(|&&row| world.board(row).has_synced(now, revision)).nth(1).is_none() {
                    self.unsynced.get_or_insert((now, revision));
                }
                return self.conclude(now, at, Answer::Saved(revision));
            }
            Reply::Answer(KeeperAnswer::Refused { reason }) => {
                match (self.conclude(now, at, Answer::Refused), self.complain) {
                    (Some(0), _) => self.first_refusal = Some(reason),
                    (Some(index), Some(complain)) => {
                        let Operation { verb, what, .. } = &self.operations[index];
                        complain(&format!("{verb} {what}: refused\n{}", reason.trim_end()));
                    }
                    _ => {}
                }
            }
            Reply::Read(Ok(snapshot)) => {
                self.history = Some(history_of(&snapshot, world));
                self.halts = halts_of(&snapshot);
                self.calls.remove(at);
            }
            Reply::Answer(KeeperAnswer::Unavailable(unavailable)) | Reply::Read(Err(unavailable)) => {
                let leader = unavailable.leader.and_then(|name| world.row_of(&name));
                call.keeper = self.keepers.iter().position(|&row| Some(row) == leader).unwrap_or(call.keeper);
            }
            Reply::Answer(KeeperAnswer::Unknown { .. }) => {}
        }
        None
    }

    /// Gives back the call's place among the operations, if it has one.
    fn conclude(&mut self, now: Time, call: usize, answer: Answer) -> Option<usize> {
        let call = self.calls.remove(call);
        self.likely = call.keeper + self.keepers.len() - 1;
        let (index, _) = call.change?;
        (self.operations[index].answered, self.operations[index].answer) = (now, answer);
        Some(index)
    }
}

impl Call {
    /// As a real client does, it gives a stop to every keeper. Nobody waits for the others' answers.
    fn copy_a_stop<'a>(&self, others: impl Iterator<Item = &'a usize>, world: &mut World) {
        let Some((_, stop @ poletop_keeper::Request { change: Change::Stop { .. }, .. })) = &self.change else {
            return;
        };
        for &row in others {
            let (board, around) = world.seat(row);
            if board.is_up() {
                board.tell_keeper(WAY_THERE, KeeperInput::Submit(Ticket(0), stop.clone().into()), around);
            }
        }
    }

    fn attempt(&mut self, ticket: Ticket, keepers: &[usize], world: &mut World) {
        let asked = keepers[self.keeper % keepers.len()];
        self.copy_a_stop(keepers.iter().filter(|&&row| row != asked), world);
        let (board, around) = world.seat(asked);
        self.keeper += 1;
        self.ticket = board.is_up().then_some((ticket, board.me));
        self.next_attempt = around.agenda.now + if board.is_up() { ATTEMPT } else { BETWEEN_ATTEMPTS };
        let input = match &self.change {
            Some((_, request)) => KeeperInput::Submit(ticket, request.clone().into()),
            None => KeeperInput::Read(ticket),
        };
        if board.is_up() {
            board.tell_keeper(WAY_THERE, input, around);
        }
    }
}

fn history_of(snapshot: &Snapshot, world: &World) -> Vec<HistoryEntry> {
    let entry = |line: poletop_keeper::Record| {
        let (request, _): (String, serde_json::Value) = serde_json::from_str(&line.statement).ok()?;
        Some(HistoryEntry { revision: Revision(line.revision), request })
    };
    let begins = snapshot.history().next().map_or(0, |first| first.revision);
    let archived = world.regions.iter().flat_map(|region| &region.around.archive).filter(|it| it.revision < begins);
    let archived: std::collections::BTreeMap<_, _> = archived.map(|record| (record.revision, record)).collect();
    archived.into_values().cloned().chain(snapshot.history()).filter_map(entry).collect()
}

fn halts_of(snapshot: &Snapshot) -> Vec<(Revision, String)> {
    let own = Vec::from_iter(snapshot.history().filter(|it| it.statement.is_empty()).map(|it| Revision(it.revision)));
    let editions = snapshot.programs().editions().into_iter().filter(|(_, it)| own.contains(&it.revision));
    editions.filter_map(|(_, it)| Some((it.revision, it.text.as_ref()?.text.clone()))).collect()
}
