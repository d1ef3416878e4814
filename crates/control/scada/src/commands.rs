//! Turning a master's command into a change of a fact, and saving it.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Instant;

use poletop_inspect::api::{Column, Relation};
use poletop_operator::api::FactRow;
use poletop_operator::{Change, Client, Outcome, printable};

use crate::lock;
use crate::points::{Point, PointId, Points};

/// What commands need of the cluster. Tests of the protocols put a record in its place.
pub trait Keepers: Send + Sync {
    /// No keeper begins to save it after the deadline.
    fn save(&self, change: Change, deadline: Instant) -> Outcome;
    /// How the program in force declares a fact, and its rows as the leader has them. `None` if that cannot be learnt.
    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)>;
}

impl Keepers for Client {
    fn save(&self, change: Change, deadline: Instant) -> Outcome {
        self.until(deadline).change(change)
    }

    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)> {
        let client = self.until(deadline);
        let (facts, declared) = (client.facts().ok()?, client.relations().ok()?);
        let relation =
            declared.relations.into_iter().find(|it| it.name == name && declared.revision >= facts.revision)?;
        Some((relation, facts.facts.into_iter().filter(|fact| fact.relation == name).collect()))
    }
}

/// Who sent a command, and when.
#[derive(Clone, Copy)]
pub struct Origin {
    pub master: SocketAddr,
    /// It came no earlier. Its time runs from then, however long it waits to be read, or for its turn.
    pub arrived: Instant,
    /// When it was read. This puts the commands to one point in order.
    pub received: Instant,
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
    /// By point. The lock has one point's commands carried out one at a time.
    last: Vec<Mutex<Last>>,
}

/// The last command to a point that was carried out.
#[derive(Default)]
struct Last {
    received: Option<Instant>,
    /// `None` unless it was saved.
    saved: Option<Change>,
}

impl Commands {
    pub fn new(points: &Points, keepers: Box<dyn Keepers>) -> Commands {
        Commands { keepers, last: points.all.iter().map(|_| Mutex::default()).collect() }
    }

    /// Blocks until the outcome is known, or the time for saving is over. For a toggle, on is 1 and off is 0.
    pub fn execute(&self, points: &Points, id: PointId, value: f32, origin: Origin) -> Verdict {
        let Origin { master, arrived, received } = origin;
        let (point, deadline) = (&points.all[id], arrived + points.save_within);
        let Some(change) = change_for(point, value) else {
            tracing::warn!(
                "{master} set `{}` to {value:?}, which is out of its range or too small for six places",
                point.name
            );
            return Verdict::OutOfRange;
        };
        let mut last = lock(&self.last[id]);
        // Threads do not get the lock in the order in which they asked for it.
        if Instant::now() >= deadline || Some(received) < last.received {
            tracing::warn!("{master}: {change}: refused: its time ran out, or a later command overtook it");
            return Verdict::Refused;
        }
        last.received = Some(received);
        // Many masters write every output on each scan. Each would be a revision, and a line of the history.
        if last.saved.as_ref() == Some(&change) && self.is_in_force(&change, arrived + points.save_within / 2) {
            return Verdict::Saved;
        }
        last.saved = None;
        match self.keepers.save(change.clone(), deadline) {
            Outcome::Saved { revision, .. } => {
                tracing::info!("{master}: {change}: saved as revision {revision}");
                last.saved = Some(change);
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
    fn is_in_force(&self, change: &Change, deadline: Instant) -> bool {
        let (Change::Put { relation, row, for_s: None } | Change::Delete { relation, row }) = change else {
            return false;
        };
        let Some((relation, facts)) = self.keepers.fact(relation, deadline) else { return false };
        let agrees_in = |columns: &[Column], fact: &FactRow| {
            columns
                .iter()
                .all(|it| row.get(&it.name).zip(fact.row.get(&it.name)).is_none_or(|cells| are_equal(it, cells)))
        };
        // A delete takes away the row with its key, whatever the other cells are.
        let mut with_its_key = facts.iter().filter(|fact| agrees_in(&relation.columns[..relation.key_len], fact));
        match change {
            Change::Put { .. } => with_its_key.any(|fact| {
                fact.row.keys().eq(row.keys()) && agrees_in(&relation.columns, fact) && fact.ends_in_s.is_none()
            }),
            _ => with_its_key.next().is_none(),
        }
    }
}

/// A number is the same however it is written.
fn are_equal(column: &Column, (one, other): (&String, &String)) -> bool {
    let number = |text: &String| text.trim().parse::<f64>().ok().filter(|_| column.ty == "number");
    one == other || number(one).is_some_and(|one| Some(one) == number(other))
}

/// The number of six places that a master meant, or `None` if none is near enough.
///
/// An integer, or a float with its words swapped, usually reads as something like 2.3e-41. To round that would save a zero.
fn as_saved(value: f32) -> Option<f64> {
    /// Of the value. A master that computes a third may send more places than can be kept.
    const MOST_LOST: f64 = 1e-4;
    // A float cannot hold 1.05. Its shortest decimal form is what the master's operator typed.
    let typed: f64 = value.to_string().parse().ok()?;
    let number = (typed * 1e6).round() / 1e6 + 0.0;
    ((number - typed).abs() <= typed.abs() * MOST_LOST).then_some(number)
}

/// `None` if the value is out of the point's range, or cannot be saved as it was sent.
pub fn change_for(point: &Point, value: f32) -> Option<Change> {
    let number = as_saved(value)?;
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
