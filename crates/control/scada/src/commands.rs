//! Turning a master's command into a change of a fact, and saving it.

use std::net::SocketAddr;
use std::sync::Mutex;

use poletop_operator::api::FactRow;
use poletop_operator::{Change, Client, Outcome, printable};

use crate::lock;
use crate::points::{Point, PointId, Points};

/// What commands need of the cluster. Tests of the protocols put a record in its place.
pub trait Keepers: Send + Sync {
    fn save(&self, change: Change) -> Outcome;
    /// As the leader has them. `None` if it does not answer.
    fn facts(&self) -> Option<Vec<FactRow>>;
}

impl Keepers for Client {
    fn save(&self, change: Change) -> Outcome {
        self.change(change)
    }

    fn facts(&self) -> Option<Vec<FactRow>> {
        Client::facts(self).ok().map(|answer| answer.facts)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Saved,
    OutOfRange,
    /// The keepers would not save it, or could not be reached. Nothing has changed.
    Refused,
    /// It may yet be saved, so the master must be told neither yes nor no.
    Unknown,
}

pub struct Commands {
    keepers: Box<dyn Keepers>,
    /// By point: its last command, if that was saved. The lock keeps one point's commands in order.
    last_saved: Vec<Mutex<Option<Change>>>,
}

impl Commands {
    pub fn new(points: &Points, keepers: Box<dyn Keepers>) -> Commands {
        Commands { keepers, last_saved: points.all.iter().map(|_| Mutex::default()).collect() }
    }

    /// Blocks until the outcome is known, or the time for saving is over. For a toggle, on is 1 and off is 0.
    pub fn execute(&self, points: &Points, id: PointId, value: f32, master: SocketAddr) -> Verdict {
        let point = &points.all[id];
        let Some(change) = change_for(point, value) else {
            tracing::warn!("{master} set `{}` to {value}, which is out of its range", point.name);
            return Verdict::OutOfRange;
        };
        let mut last_saved = lock(&self.last_saved[id]);
        // Many masters write every output on each scan. Each would be a revision, and a line of the history.
        if last_saved.as_ref() == Some(&change) && self.is_in_force(&change) {
            return Verdict::Saved;
        }
        *last_saved = None;
        match self.keepers.save(change.clone()) {
            Outcome::Saved { revision, .. } => {
                tracing::info!("{master}: {change}: saved as revision {revision}");
                *last_saved = Some(change);
                Verdict::Saved
            }
            Outcome::Refused { reason } => {
                tracing::warn!("{master}: {change}: refused: {}", printable(&reason));
                Verdict::Refused
            }
            Outcome::Unknown { id, reason } => {
                tracing::warn!("{master}: {change}: may yet take effect, as request {id}: {}", printable(&reason));
                Verdict::Unknown
            }
        }
    }

    /// Whether saving it again would change nothing. A row with a lifetime is always saved, since that renews it.
    fn is_in_force(&self, change: &Change) -> bool {
        let (Change::Put { relation, row, for_s: None } | Change::Delete { relation, row }) = change else {
            return false;
        };
        let Some(facts) = self.keepers.facts() else { return false };
        let has_its_cells = |fact: &&FactRow| row.iter().all(|(column, cell)| fact.row.get(column) == Some(cell));
        let found = facts.iter().filter(|fact| fact.relation == *relation).find(has_its_cells);
        match change {
            Change::Put { .. } => found.is_some_and(|fact| fact.in_use && fact.ends_in_s.is_none()),
            _ => found.is_none(),
        }
    }
}

/// `None` if the value is out of the point's range, or is not a number.
pub fn change_for(point: &Point, value: f32) -> Option<Change> {
    // A float cannot hold 1.05. Its shortest decimal form is what the master's operator typed, and the language has
    // six places. The range is checked on the very number that will be saved.
    let typed: f64 = value.to_string().parse().ok()?;
    let number = (typed * 1e6).round() / 1e6 + 0.0;
    if point.range.is_some_and(|[low, high]| !(low..=high).contains(&number)) {
        return None;
    }
    let (relation, mut row) = (point.relation.clone(), point.row.clone());
    match &point.column {
        Some(column) => drop(row.insert(column.clone(), number.to_string())),
        None if number == 0.0 => return Some(Change::Delete { relation, row }),
        None => {}
    }
    Some(Change::Put { relation, row, for_s: point.for_s })
}
