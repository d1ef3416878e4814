//! Plays the operator, through the same client as the commands. Every call to the keepers is on a thread of its own,
//! since one can take many seconds.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use poletop_language::Program;
use poletop_operator::{Change, Client, Outcome, Status, api};
use poletop_plan::Revision;
use poletop_plant::{Facts, GridModel};
use poletop_record::{Answer, HistoryEntry, Operation, Replay};
use poletop_scenario::{Group, Happening, Request, Roster, Scenario, Who};
use poletop_schedule::{Declared, Upload};

use crate::Options;
use crate::clock::Clock;
use crate::cluster::{Cluster, LONG_COMPILE};

const WATCH_EVERY: Duration = Duration::from_millis(200);
/// A run is lost without its first deploy, which is sent while the machine is busiest. So that alone is repeated, and
/// the run says so.
const FIRST_DEPLOY_TRIES: u32 = 3;

pub struct Operator {
    desk: Arc<Desk>,
    news: Receiver<News>,
    unanswered: usize,
    /// All that were sent, by id.
    pub requests: BTreeMap<String, Request>,
}

pub enum News {
    /// With why, unless it was saved.
    Answered { operation: Operation, complaint: Option<String> },
    /// Those in force have changed, which the plant needs to know to time reactions.
    Facts(Facts),
    /// Likewise.
    Model(GridModel),
}

/// What the threads share.
struct Desk {
    client: Client,
    clock: Clock,
    news: Sender<News>,
    replay: Mutex<Replay>,
    /// The last that named a leader.
    status: Mutex<Option<Status>>,
    /// Why each try of the first deploy that had to be repeated got no answer.
    unanswered_tries: Mutex<Vec<String>>,
}

impl Drop for Operator {
    /// It is said last, since scripts take a run's first line to mean that it has begun.
    fn drop(&mut self) {
        for reason in self.desk.unanswered_tries.lock().iter().flat_map(|tries| tries.iter()) {
            anstream::eprintln!("warning: the first deploy had no answer, and was sent again: {reason}");
        }
    }
}

impl Operator {
    /// In a `live` run other operators are at work too, so the facts must be asked for.
    pub fn new(scenario: &Scenario, cluster: &Cluster, clock: Clock, options: &Options) -> Result<Operator> {
        let (sender, news) = channel();
        let (mut client, replay, status) = (Client::new(cluster.profile()?), Mutex::default(), Mutex::default());
        if options.has_keepers_apart() {
            client = client.with_patience(LONG_COMPILE);
        }
        let desk = Arc::new(Desk { client, clock, news: sender, replay, status, unanswered_tries: Mutex::default() });
        let names_a_group =
            |happening: &Happening| matches!(happening, Happening::Fault { who: Who::Keepers | Who::Leader, .. });
        if scenario.events.iter().any(|event| names_a_group(&event.happening)) {
            watch(Arc::downgrade(&desk), Desk::learn_status);
        }
        if options.live {
            watch(Arc::downgrade(&desk), Desk::learn_facts);
        }
        Ok(Operator { desk, news, unanswered: 0, requests: BTreeMap::new() })
    }

    /// Whether this is the deploy that starts the run.
    pub fn is_first(operation: &Operation) -> bool {
        operation.request == id(0)
    }

    /// These go one after another, without waiting for any that were sent before.
    pub fn send(&mut self, requests: Vec<Request>, cluster: &Cluster) -> Result<()> {
        let mut numbered = Vec::new();
        for mut request in requests {
            if let Request::Deploy { grid: Some(grid), .. } = &mut request {
                *grid = cluster.addressed(grid)?;
            }
            numbered.push((id(self.requests.len()), request.clone()));
            self.requests.insert(id(self.requests.len()), request);
        }
        if !numbered.is_empty() {
            self.unanswered += numbered.len();
            let desk = self.desk.clone();
            thread::Builder::new()
                .spawn(move || numbered.into_iter().for_each(|(id, request)| desk.ask(id, &request)))?;
        }
        Ok(())
    }

    pub fn poll(&mut self) -> Option<News> {
        let news = self.news.try_recv().ok()?;
        self.unanswered -= usize::from(matches!(news, News::Answered { .. }));
        Some(news)
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered == 0
    }

    /// As the keepers last said, without waiting.
    pub fn members(&self, group: Group, roster: &Roster) -> Vec<usize> {
        let status = self.desk.status.lock().expect("nothing panics holding it");
        let names: Vec<&String> = match group {
            Group::Keepers => status.iter().flat_map(|status| &status.keepers).map(|seat| &seat.name).collect(),
            Group::Leader => status.iter().flat_map(|status| &status.leader).collect(),
        };
        names.into_iter().filter_map(|name| roster.index_of(name)).collect()
    }

    pub fn ask_history(&self) -> JoinHandle<Option<Vec<HistoryEntry>>> {
        let desk = self.desk.clone();
        thread::spawn(move || {
            let records = desk.client.history(None).ok()?.records.into_iter();
            let entries = records.filter_map(|record| {
                let (request, _): (String, Change) = serde_json::from_str(&record.statement).ok()?;
                Some(HistoryEntry { revision: Revision(record.revision), request })
            });
            Some(entries.collect())
        })
    }
}

fn id(number: usize) -> String {
    format!("scenario-{number}")
}

/// A schedule goes as `poletop schedule` sends it, since a day's text is more than the keepers take. One that the program in force
/// cannot read goes as it is, and they say why.
fn packed(mut change: Change, programs: &[Program]) -> Change {
    if let Change::Schedule { relation, name, text, packed, .. } = &mut change {
        let read = |declared| Upload::read(name, text.as_bytes(), declared, Default::default());
        if let Ok((upload, _)) = Declared::find(programs, relation).and_then(read) {
            (*text, *packed) = (upload.pack(), true);
        }
    }
    change
}

fn watch(desk: Weak<Desk>, learn: fn(&Desk)) {
    thread::spawn(move || {
        while let Some(desk) = desk.upgrade() {
            learn(&desk);
            thread::sleep(WATCH_EVERY);
        }
    });
}

impl Desk {
    fn ask(&self, id: String, request: &Request) {
        let programs = Vec::from_iter(self.replay.lock().expect("nothing panics holding it").programs().cloned());
        let change = packed(request.clone().into_change(&id), &programs);
        let mut operation = Operation::sent(self.clock.now(), request, id.clone());
        let mut outcome = self.client.change_as(id.clone(), change);
        for _ in 1..if Operator::is_first(&operation) { FIRST_DEPLOY_TRIES } else { 1 } {
            if let Outcome::Unknown { reason, .. } = &outcome {
                self.unanswered_tries.lock().expect("nothing panics holding it").push(reason.clone());
                outcome = self.client.change_as(id.clone(), request.clone().into_change(&id));
            }
        }
        operation.answered = self.clock.now();
        let complaint;
        (operation.answer, complaint) = match outcome {
            Outcome::Saved { revision, .. } => (Answer::Saved(Revision(revision)), None),
            Outcome::Refused { reason } => (Answer::Refused, Some(format!("refused\n{reason}"))),
            Outcome::Unknown { reason, .. } => (Answer::Unknown, Some(format!("no answer ({reason})"))),
        };
        if complaint.is_none() {
            // The plant has the first model already.
            let model = (!Operator::is_first(&operation)).then(|| GridModel::deployed_by(request)).flatten();
            model.into_iter().for_each(|model| self.tell(News::Model(model)));
            let mut replay = self.replay.lock().expect("nothing panics holding it");
            replay.apply(request).into_iter().for_each(|saved| self.tell(News::Facts(Facts::of(&saved.grid))));
        }
        self.tell(News::Answered { operation, complaint });
    }

    fn learn_status(&self) {
        if let Some(status) = self.client.status().ok().filter(|status| status.leader.is_some()) {
            *self.status.lock().expect("nothing panics holding it") = Some(status);
        }
    }

    fn learn_facts(&self) {
        let Ok(api::Facts { facts, .. }) = self.client.facts() else { return };
        let rows = |relation| facts.iter().filter(move |fact| fact.relation == relation).map(|fact| &fact.row);
        let ceilings =
            rows("ceiling").filter_map(|row| Some((row.get("feeder")?.clone(), row.get("pu")?.parse().ok()?)));
        let exempt = rows("exempt").filter_map(|row| row.get("inverter").cloned());
        self.tell(News::Facts(Facts { ceilings: ceilings.collect(), exempt: exempt.collect() }));
    }

    fn tell(&self, news: News) {
        // Nobody listens once the run is over.
        let _ = self.news.send(news);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_is_packed_if_the_program_declares_it() {
        let text = "table lamp(id; controller) at controller. schedule most(lamp; kw: number) at lamp.";
        let programs = [poletop_language::check("most.rules", text).unwrap()];
        let rows = (0..59).map(|it| format!("a,2027-01-05T12:{it:02}:00Z,2027-01-05T12:{:02}:00Z,{it}\n", it + 1));
        let text = "lamp,from,until,kw\n".to_owned() + &String::from_iter(rows);
        let file = Arc::new(poletop_language::Sheet::parse("most.csv".into(), text.clone()).unwrap());
        for (relation, is_declared) in [("most", true), ("least", false)] {
            let change = Request::Schedule { relation: relation.into(), file: file.clone() }.into_change("1");
            let Change::Schedule { text: sent, packed, .. } = packed(change, &programs) else { panic!("no schedule") };
            assert_eq!((packed, sent.len() < text.len() / 4), (is_declared, is_declared));
        }
    }
}
