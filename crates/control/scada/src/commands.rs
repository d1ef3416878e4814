//! Turning a master's command into a change of a fact, and saving it.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Instant;

use poletop_inspect::api::{Column, Relation};
use poletop_operator::api::FactRow;
use poletop_operator::{Change, Client, Outcome, printable};

use crate::lock;
use crate::points::{Point, PointId, Points};
use crate::stop::{self, Stop};

/// What commands need of the cluster. Tests of the protocols put a record in its place.
pub trait Keepers: Send + Sync {
    /// No keeper begins to save it after the deadline.
    fn save(&self, change: Change, deadline: Instant) -> Outcome;
    /// How the program in force declares a fact, and its rows as the leader has them. `None` if that cannot be learnt.
    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)>;
    /// `None` if that cannot be learnt.
    fn stops(&self, _deadline: Instant) -> Option<Vec<Stop>> {
        None
    }
}

impl Keepers for Client {
    fn stops(&self, deadline: Instant) -> Option<Vec<Stop>> {
        stop::in_force(&self.until(deadline)).ok()
    }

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
    /// `None` unless it was saved, or is a stop that may have been passed on.
    saved: Option<Change>,
    /// The revision of the row that the point last put.
    own: Option<u64>,
    /// The revision of the newest row that the point has put or deleted. An older one has come back from under that.
    newest: u64,
}

/// The row in force that has a command's key.
struct Found {
    fact: FactRow,
    /// Whether its other cells are the command's too.
    agrees: bool,
    /// The same, of the row that it covers.
    next_agrees: bool,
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
        match change {
            _ if point.is_the_stop => self.stop_or_lift(change, &mut last, master, deadline),
            Change::Delete { .. } => self.turn_off(change, &mut last, master, deadline),
            // Many masters write every output on each scan. Each would be a revision, and a line of the history.
            _ if last.saved.as_ref() == Some(&change)
                && self.is_in_force(&change, arrived + points.save_within / 2) =>
            {
                Verdict::Saved
            }
            _ => self.put(change, &mut last, master, deadline),
        }
    }

    fn stop_or_lift(&self, change: Change, last: &mut Last, master: SocketAddr, deadline: Instant) -> Verdict {
        let halfway = deadline - deadline.saturating_duration_since(Instant::now()) / 2;
        let verdict = stop::settled(&change, last.saved.as_ref() == Some(&change), || self.keepers.stops(halfway))
            .unwrap_or_else(|| self.save(&change, master, deadline).err().unwrap_or(Verdict::Saved));
        if let (Verdict::Saved, _) | (Verdict::Unknown, Change::Stop { .. }) = (verdict, &change) {
            last.saved = Some(change);
        }
        verdict
    }

    /// Whether putting it again would change nothing. A row with a lifetime is always saved, since that renews it.
    fn is_in_force(&self, change: &Change, deadline: Instant) -> bool {
        let Change::Put { row, for_s: None, .. } = change else { return false };
        let is_as_asked =
            |Found { fact, agrees, .. }| agrees && fact.row.keys().eq(row.keys()) && fact.ends_in_s.is_none();
        self.find(change, deadline).flatten().is_some_and(is_as_asked)
    }

    fn put(&self, change: Change, last: &mut Last, master: SocketAddr, deadline: Instant) -> Verdict {
        let is_repeated = last.saved.take().as_ref() == Some(&change);
        let revision = match self.save(&change, master, deadline) {
            Ok(revision) => revision,
            Err(verdict) => return verdict,
        };
        // A timed row only covers one with another value, and the master's earlier values must not come back.
        if matches!(change, Change::Put { for_s: Some(_), .. })
            && last.own.is_some()
            && !is_repeated
            && let Some(Some(Found { fact, .. })) = self.find(&change, deadline)
            && let Some(FactRow { relation, row, revision, .. }) =
                fact.covers.into_iter().find(|it| it.revision == last.own)
        {
            self.save(&Change::Delete { relation, row, revision, all: false }, master, deadline).ok();
        }
        (last.saved, last.own, last.newest) = (Some(change), Some(revision), revision);
        Verdict::Saved
    }

    /// It ends the row in force and no other, and is confirmed only if the point is then off.
    fn turn_off(&self, mut change: Change, last: &mut Last, master: SocketAddr, deadline: Instant) -> Verdict {
        let asked = change.clone();
        let refuse = |why: &str| {
            tracing::warn!("{master}: {asked}: refused: {why}");
            Verdict::Refused
        };
        match self.find(&change, deadline) {
            None => return refuse("the facts cannot be read"),
            Some(None) if last.saved.as_ref() == Some(&asked) => return Verdict::Saved,
            Some(None) => {}
            Some(Some(Found { fact, agrees, next_agrees })) => {
                let shown = fact.revision.unwrap_or(0);
                // A master that repeats an off on each scan must not go on to end the rows that come back.
                match shown < last.newest && last.own != Some(shown) {
                    true if agrees => return refuse("an earlier row is back, which only `poletop delete` ends"),
                    true => return Verdict::Saved,
                    false if next_agrees => return refuse("a row under this one would keep the point on"),
                    false => last.newest = last.newest.max(shown),
                }
                if let Change::Delete { revision, .. } = &mut change {
                    *revision = Some(shown);
                }
            }
        }
        let saved = self.save(&change, master, deadline);
        last.saved = saved.is_ok().then_some(asked);
        saved.err().unwrap_or(Verdict::Saved)
    }

    /// Gives its revision, or the verdict if it was not saved.
    fn save(&self, change: &Change, master: SocketAddr, deadline: Instant) -> Result<u64, Verdict> {
        match self.keepers.save(change.clone(), deadline) {
            Outcome::Saved { revision, .. } => {
                tracing::info!("{master}: {change}: saved as revision {revision}");
                Ok(revision)
            }
            Outcome::Refused { reason } => {
                tracing::warn!("{master}: {change}: refused: {}", printable(&reason));
                Err(Verdict::Refused)
            }
            Outcome::Unknown { id, reason } => {
                tracing::warn!("{master}: {change}: may yet take effect, as request {id}: {}", printable(&reason));
                Err(Verdict::Unknown)
            }
        }
    }

    /// `None` if the facts cannot be read, and `Some(None)` if there is no such row.
    fn find(&self, change: &Change, deadline: Instant) -> Option<Option<Found>> {
        let (Change::Put { relation, row, .. } | Change::Delete { relation, row, .. }) = change else { return None };
        let (relation, facts) = self.keepers.fact(relation, deadline)?;
        let agrees_in = |columns: &[Column], fact: &FactRow| {
            columns
                .iter()
                .all(|it| row.get(&it.name).zip(fact.row.get(&it.name)).is_none_or(|cells| are_equal(it, cells)))
        };
        let fact = facts.into_iter().find(|fact| agrees_in(&relation.columns[..relation.key_len], fact));
        let agrees = |fact: &FactRow| agrees_in(&relation.columns, fact);
        Some(fact.map(|fact| Found {
            agrees: agrees(&fact),
            next_agrees: fact.covers.first().is_some_and(agrees),
            fact,
        }))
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
    if point.is_the_stop {
        return Some(stop::change_for(point, number != 0.0));
    }
    if point.range.is_some_and(|[low, high]| !(low..=high).contains(&number)) {
        return None;
    }
    let (relation, mut row) = (point.relation.clone(), point.row.clone());
    match &point.column {
        Some(column) => drop(row.insert(column.clone(), number.to_string())),
        None if number == 0.0 => return Some(Change::delete(relation, row)),
        None => {}
    }
    Some(Change::Put { relation, row, for_s: point.for_s })
}
