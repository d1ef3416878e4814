//! An operator at the bench, who retries as the real client does.

use std::path::Path;
use std::time::Duration;

use poletop_keeper::{Answer, Change, ProgramText, Request, Role, Snapshot, Ticket, spell};
use poletop_language::{Grid, NamedRow};

use crate::bench::{Cluster, Links, STANDARD, seconds};

const PATIENCE: Duration = seconds(60);
pub const CURTAIL: &str = include_str!("../../../../../examples/programs/curtail.rules");

pub fn grid() -> Grid {
    Grid::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../cases/curtail/grid")).unwrap()
}

/// The grid with one file changed or added.
pub fn grid_with(file: &str, edit: impl FnOnce(&str) -> String) -> Change {
    let mut change = Change::deploy(None, Some(&grid()));
    let Change::Deploy { grid: Some(files), .. } = &mut change else { unreachable!() };
    let text = files.entry(file.to_owned()).or_default();
    *text = edit(text);
    change
}

pub fn program(name: &str, text: &str) -> ProgramText {
    ProgramText { name: name.to_owned(), text: text.to_owned() }
}

pub fn deploy(name: &str, text: &str) -> Change {
    Change::deploy(Some(program(name, text)), None)
}

/// The outputs that it drops are left at their fail-safe, and the facts that it drops without effect.
pub fn deploy_instead(name: &str, text: &str) -> Change {
    let mut change = deploy(name, text);
    let Change::Deploy { leave, .. } = &mut change else { unreachable!() };
    leave.insert("*".into(), "unwritten".into());
    change.shelving_all()
}

/// From words as on the command line: `ceiling feeder=f1 pu=1.04`.
fn parse(words: &str) -> (String, NamedRow) {
    let cells = words.split(' ').filter_map(|word| word.split_once('='));
    (words.split(' ').next().unwrap().into(), cells.map(|(column, value)| (column.into(), value.into())).collect())
}

pub fn put_for(words: &str, for_s: Option<u32>) -> Change {
    let (relation, row) = parse(words);
    Change::Put { relation, row, for_s, based_on: None }
}

pub fn put(words: &str) -> Change {
    put_for(words, None)
}

pub fn delete(words: &str) -> Change {
    delete_of(words, None, false)
}

pub fn delete_of(words: &str, revision: Option<u64>, all: bool) -> Change {
    let (relation, row) = parse(words);
    Change::Delete { relation, row, revision, all }
}

pub fn promote(text: &str) -> Change {
    Change::promote(program("", text).fingerprint())
}

pub fn replace(old: &str, new: &str) -> Change {
    Change::ReplaceKeeper { old: old.into(), new: new.into() }
}

impl Cluster {
    /// With `curtail.rules` as revision 1, and every keeper caught up.
    pub fn running(keepers: usize, links: Links, seed: u64) -> Cluster {
        let mut cluster = Cluster::boot(keepers, links, seed);
        cluster.save(Change::deploy(Some(program("curtail.rules", CURTAIL)), Some(&grid())));
        cluster.settle(keepers);
        cluster
    }

    pub fn of(keepers: usize) -> Cluster {
        Cluster::running(keepers, STANDARD, 1)
    }

    /// Waits until this many keepers are members and have published the same revision, and returns the leader.
    #[track_caller]
    pub fn settle(&mut self, keepers: usize) -> usize {
        let is_settled = |cluster: &Cluster| {
            let (&[leader], followers) = (&cluster.with_role(Role::Leader)[..], cluster.with_role(Role::Follower))
            else {
                return false;
            };
            let is_level = |&at: &usize| cluster.boards[at].published == cluster.boards[leader].published;
            followers.len() + 1 == keepers && followers.iter().all(is_level)
        };
        let settled = self.run_until(PATIENCE, is_settled);
        assert!(settled, "not settled:\n{}", self.describe());
        self.run_for(seconds(1));
        self.with_role(Role::Leader)[0]
    }

    fn describe(&self) -> String {
        self.boards.iter().filter_map(|board| Some(format!("{:?}\n", board.keeper.as_ref()?.status()))).collect()
    }

    /// With no change it is a read.
    pub fn send_to(&mut self, at: usize, id: &str, change: Option<Change>) -> Ticket {
        let ticket = Ticket(self.requests.len() as u64);
        self.requests.push(id.to_owned());
        match (&mut self.boards[at].keeper, change) {
            (Some(keeper), Some(change)) => keeper.submit(ticket, Request::unsigned(id, change)),
            (Some(keeper), None) => keeper.read(ticket),
            (None, _) => {}
        }
        self.drive(at);
        ticket
    }

    /// Queues it under a new id. The keeper acts on it when it is next driven.
    pub fn send_as(&mut self, operator: &str, at: usize, change: Change) -> Ticket {
        let ticket = Ticket(self.requests.len() as u64);
        let request = Request { operator: operator.into(), ..Request::unsigned(format!("<{ticket:?}>"), change) };
        self.requests.push(request.id.clone());
        self.boards[at].keeper.as_mut().unwrap().submit(ticket, request);
        ticket
    }

    fn attempts<T>(&mut self, mut attempt: impl FnMut(&mut Cluster, usize) -> Option<T>) -> Option<T> {
        let end = self.now + PATIENCE;
        while self.now < end {
            let leaders = self.with_role(Role::Leader);
            if let Some(result) = self.random.choice(leaders).and_then(|leader| attempt(self, leader)) {
                return Some(result);
            }
            self.run_for(Duration::from_millis(100));
        }
        None
    }

    /// `Saved` or `Refused`, or `None` if there is no such answer in a minute.
    pub fn try_as(&mut self, id: &str, change: &Change) -> Option<Answer> {
        self.attempts(|cluster, leader| {
            let ticket = cluster.send_to(leader, id, Some(change.clone()));
            cluster.run_until(seconds(5), |cluster| cluster.answers.contains_key(&ticket));
            let is_final = |answer: &&Answer| matches!(answer, Answer::Saved { .. } | Answer::Refused { .. });
            cluster.answers.get(&ticket).filter(is_final).cloned()
        })
    }

    pub fn try_change(&mut self, change: Change) -> Option<Answer> {
        self.try_as(&format!("<request {}>", self.requests.len()), &change)
    }

    #[track_caller]
    pub fn save(&mut self, change: Change) -> u64 {
        match self.try_change(change) {
            Some(Answer::Saved { revision, .. }) => revision,
            other => panic!("not saved: {other:?}\n{}", self.describe()),
        }
    }

    #[track_caller]
    pub fn assert_refuses(&mut self, change: Change, words: &str) {
        match self.try_change(change) {
            Some(Answer::Refused { reason }) => assert!(reason.contains(words), "refused for another reason: {reason}"),
            other => panic!("not refused: {other:?}"),
        }
    }

    #[track_caller]
    pub fn read(&mut self) -> Snapshot {
        let snapshot = self.attempts(|cluster, leader| {
            let ticket = cluster.send_to(leader, "", None);
            cluster.run_until(seconds(5), |cluster| cluster.reads.contains_key(&ticket));
            cluster.reads.remove(&ticket)?.ok()
        });
        snapshot.expect("no keeper answers a read")
    }

    /// Whether a row is in force, given in the words of the command line.
    #[track_caller]
    pub fn has(&mut self, words: &str) -> bool {
        self.read().facts().iter().any(|fact| fact.in_use && spell(&fact.relation, &fact.row) == words)
    }
}

/// The text of `controller.csv`, with `host:1`, `host:2` and so on.
pub fn addressed(text: &str) -> String {
    let lines = text.lines().enumerate().map(|(port, line)| format!("{line},host:{port}\n"));
    lines.collect::<String>().replacen("host:0", "address", 1)
}
