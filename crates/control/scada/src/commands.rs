//! Turning a master's command into a change of a fact, and saving it.

use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Instant;

use poletop_inspect::api::Column;
use poletop_operator::Change;
use poletop_operator::api::FactRow;

use crate::incoming::LOOK_EVERY;
use crate::keepers::{Keepers, refuse, report};
use crate::lock;
use crate::points::{Kind, Point, PointId, Points};
use crate::search::Search;
use crate::sighting::Sighting;
use crate::stop::{self, StopPoint};
use crate::word_order::WordOrders;

pub const TOO_LATE: &str = "its time ran out, or a later command overtook it";
const ANOTHERS: &str = "a row that this point did not put says otherwise, and only `poletop delete` ends that";
const REPEATED: &str =
    "it repeats its last value, over which an operator has put another: send a new one, or delete that row";
const UNSEARCHED: &str = "an operator has put another value, and the history has yet to show that this is no repeat";
const UNREADABLE: &str = "the facts cannot be read";

/// Who sent a command, and when.
#[derive(Clone, Copy)]
pub struct Origin {
    pub master: SocketAddr,
    /// It came no earlier. Its time runs from then, however long it waits to be read, or for its turn.
    pub arrived: Instant,
    /// When it was read. This puts the commands to one point in order.
    pub received: Instant,
}

impl Origin {
    /// An outstation that has just started has found nothing yet, and goes by this.
    pub fn was_read_at_once(&self) -> bool {
        self.received - self.arrived < 4 * LOOK_EVERY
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
    pub word_orders: WordOrders,
    keepers: Box<dyn Keepers>,
    /// By point.
    memories: Vec<Memory>,
}

enum Memory {
    /// The lock has one point's commands carried out one at a time.
    Fact(Mutex<Last>),
    Stop(StopPoint),
}

/// The last command to a fact's point that was carried out.
#[derive(Default)]
struct Last {
    received: Option<Instant>,
    /// `None` unless it put a row.
    saved: Option<Change>,
    /// Whether the point has ever put a row, or been left with none. Until then it may have one that bears no outstation's mark.
    knows_its_row: bool,
    /// By its revision.
    twins: Sighting<u64>,
    /// The revision of the row that the point last put.
    own: Option<u64>,
    /// A put may be in a keeper's log, and not yet among the facts.
    is_in_doubt: bool,
    search: Box<Search>,
}

/// One of the rows that have a command's key.
struct Layer {
    fact: FactRow,
    /// Whether its other cells are the command's too.
    agrees: bool,
}

impl Commands {
    pub fn new(points: &Points, keepers: Box<dyn Keepers>) -> Commands {
        let memory = |point: &Point| match point.is_the_stop {
            true => Memory::Stop(StopPoint::default()),
            false => Memory::Fact(Mutex::default()),
        };
        Commands { word_orders: WordOrders::default(), keepers, memories: points.all.iter().map(memory).collect() }
    }

    /// Blocks until the outcome is known, or the time for saving is over. For a toggle, on is 1 and off is 0.
    pub fn execute(&self, points: &Points, id: PointId, value: f64, origin: Origin) -> Verdict {
        let Origin { master, arrived, received } = origin;
        let (point, deadline) = (&points.all[id], arrived + points.save_within);
        let Some(change) = change_for(point, value) else {
            tracing::warn!(
                "{master} set `{}` to {value:?}, which is out of its range or too small for six places",
                point.name
            );
            return Verdict::OutOfRange;
        };
        let mut last = match (&self.memories[id], &change) {
            (Memory::Stop(stop), Change::Stop { .. }) => return stop.give(&*self.keepers, point, origin, deadline),
            (Memory::Stop(stop), _) => return stop.lift(&*self.keepers, point, origin, deadline),
            (Memory::Fact(last), _) => lock(last),
        };
        // Threads do not get the lock in the order in which they asked for it.
        if Instant::now() >= deadline || Some(received) < last.received {
            return refuse(master, &change, TOO_LATE);
        }
        last.received = Some(received);
        let is_an_off = point.kind == Kind::Toggle && value == 0.0;
        let may_be_its_own = (!last.knows_its_row || last.is_in_doubt) && origin.was_read_at_once();
        if is_an_off && !may_be_its_own && self.may_have_been_overtaken(&change, &mut last, arrived, deadline) {
            return refuse(
                master,
                &change,
                "another outstation may have turned it on after this was sent: send it again",
            );
        }
        match change {
            Change::Delete { .. } => self.turn_off(point, change, &mut last, master, deadline),
            // Many masters write every output on each scan. Each would be a revision, and a line of the history.
            _ if last.saved.as_ref() == Some(&change)
                && self.is_in_force(&change, arrived + points.save_within / 2) =>
            {
                Verdict::Saved
            }
            _ if point.kind == Kind::Toggle => self.set_toggle(point, change, &mut last, master, deadline),
            _ => self.set_number((point, change), &mut last, master, arrived + points.save_within / 2, deadline),
        }
    }

    /// A put that crosses with another, as with a twin outstation's, is judged again in the light of that.
    fn set_number(
        &self,
        (point, put): (&Point, Change),
        last: &mut Last,
        master: SocketAddr,
        mut read_by: Instant,
        deadline: Instant,
    ) -> Verdict {
        let mut refused = None;
        loop {
            let newest = match self.basis_of(point, &put, last, read_by) {
                Ok(newest) if Some(newest) > refused => Some(newest),
                Ok(_) => return Verdict::Refused,
                Err(why) => return refuse(master, &put, why),
            };
            let verdict = self.put((point, put.clone(), newest), last, master, deadline);
            if verdict != Verdict::Refused || Instant::now() >= deadline {
                return verdict;
            }
            (refused, read_by) = (newest, deadline);
        }
    }

    /// A new number replaces any row. One that is repeated may be only a scan, and must replace none that an operator has put since.
    /// This gives the newest revision that it may replace. What cannot be read is not replaced.
    fn basis_of(&self, point: &Point, put: &Change, last: &mut Last, deadline: Instant) -> Result<u64, &'static str> {
        let top = self.layers(put, deadline).and_then(|layers| layers.into_iter().next());
        let newest = top.as_ref().and_then(|it| it.fact.revision);
        if let Some(other) = newest.filter(|_| newest > last.own && top.is_some_and(|it| !it.agrees))
            && self.keepers.mark_of(other, deadline).is_none()
        {
            let own = last.own.unwrap_or(0);
            if last.saved.as_ref() == Some(put)
                || last.search.last_put(&*self.keepers, point, own..other, deadline).ok_or(UNSEARCHED)? == Some(put)
            {
                return Err(REPEATED);
            }
        }
        Ok(newest.max(last.own).unwrap_or(0))
    }

    /// Whether the point is on though its off has been carried out, as it is by someone else's stop.
    pub fn is_kept_on(&self, point: PointId) -> bool {
        matches!(&self.memories[point], Memory::Stop(stop) if stop.is_kept_on())
    }

    fn may_have_been_overtaken(&self, off: &Change, last: &mut Last, arrived: Instant, deadline: Instant) -> bool {
        let rows = self.layers(off, deadline).into_iter().flatten().map(|it| it.fact);
        let newest = rows.filter(|it| it.operator == self.keepers.operator()).find_map(|it| it.revision);
        newest.is_some_and(|it| {
            Some(it) > last.own && self.keepers.mark_of(it, deadline).is_some() && !last.twins.was_found_by(it, arrived)
        })
    }

    /// Whether putting it again would change nothing. A row with a lifetime is always saved, since that renews it.
    fn is_in_force(&self, change: &Change, deadline: Instant) -> bool {
        let Change::Put { row, for_s: None, .. } = change else { return false };
        let is_as_asked =
            |Layer { fact, agrees }: &Layer| *agrees && fact.row.keys().eq(row.keys()) && fact.ends_in_s.is_none();
        self.layers(change, deadline).is_some_and(|layers| layers.first().is_some_and(is_as_asked))
    }

    /// An operator may use the outstation's profile too, so its name is not enough.
    fn is_own(&self, point: &Point, fact: &FactRow, last: &Last, deadline: Instant) -> bool {
        let is_its_mark = |it: String| it.is_empty() || it == mark(point);
        let is_its =
            |it| Some(it) == last.own || self.keepers.mark_of(it, deadline).map_or(!last.knows_its_row, is_its_mark);
        fact.operator == self.keepers.operator() && fact.revision.is_some_and(is_its)
    }

    /// A toggle takes nobody's row away, and only a timed on may cover one that says otherwise.
    fn set_toggle(
        &self,
        point: &Point,
        put: Change,
        last: &mut Last,
        master: SocketAddr,
        deadline: Instant,
    ) -> Verdict {
        if point.for_s.is_some() && change_for(point, 1.0).as_ref() == Some(&put) {
            return self.put((point, put, None), last, master, deadline);
        }
        let Some(layers) = self.layers(&put, deadline) else { return refuse(master, &put, UNREADABLE) };
        // The grid model gives the usual position of a switch, which such a toggle is there to change.
        let is_an_off = |fact: &FactRow, column| {
            fact.operator == self.keepers.operator() && fact.row.get(column).is_some_and(|it| it == "0")
        };
        let is_a_default = |it: &Layer| {
            point.column.as_ref().is_some_and(|column| it.fact.revision.is_none() || is_an_off(&it.fact, column))
        };
        let others = Vec::from_iter(
            layers.iter().filter(|it| !is_a_default(it) && !self.is_own(point, &it.fact, last, deadline)),
        );
        let would_replace_one = point.for_s.is_none() && others.iter().any(|it| it.fact.ends_in_s.is_none());
        let newest = layers.iter().filter_map(|it| it.fact.revision).max().or(Some(0));
        match others.first() {
            Some(other) if !other.agrees => refuse(master, &put, ANOTHERS),
            _ if !would_replace_one => self.put((point, put, newest), last, master, deadline),
            _ if layers[0].agrees && others.iter().all(|it| it.agrees) => Verdict::Saved,
            _ => refuse(master, &put, ANOTHERS),
        }
    }

    /// With `newest`, it is refused if anyone has put a row with its key after that revision.
    fn put(
        &self,
        (point, change, newest): (&Point, Change, Option<u64>),
        last: &mut Last,
        master: SocketAddr,
        deadline: Instant,
    ) -> Verdict {
        let is_repeated = last.saved.as_ref() == Some(&change);
        last.saved.take_if(|_| point.kind == Kind::Toggle || !is_repeated);
        let mut request = change.clone();
        if let Change::Put { based_on, .. } = &mut request {
            *based_on = newest;
        }
        let revision = match report(master, &change, &self.keepers.save_marked(&mark(point), request, deadline)) {
            Ok(revision) => revision,
            Err(verdict) => {
                last.is_in_doubt |= verdict == Verdict::Unknown;
                return verdict;
            }
        };
        // A timed row only covers one with another value, and the master's earlier values must not come back.
        if matches!(change, Change::Put { for_s: Some(_), .. })
            && last.own.is_some()
            && !is_repeated
            && let Some(layers) = self.layers(&change, deadline)
            && let Some(earlier) = layers.iter().skip(1).find(|it| it.fact.revision == last.own)
        {
            self.save(&earlier.deletion(), master, deadline).ok();
        }
        (last.saved, last.own, last.is_in_doubt) = (Some(change), Some(revision), false);
        last.knows_its_row = true;
        Verdict::Saved
    }

    /// It ends the point's own row and no other, and is confirmed only if the point is then off.
    fn turn_off(&self, point: &Point, off: Change, last: &mut Last, master: SocketAddr, deadline: Instant) -> Verdict {
        // The keepers judge changes in order, so by the time that they refuse this one, the put is saved or lost.
        if last.is_in_doubt
            && let Change::Delete { relation, row, .. } = off.clone()
        {
            self.keepers.save(Change::Delete { relation, row, revision: Some(u64::MAX), all: false }, deadline);
        }
        let Some(mut layers) = self.layers(&off, deadline) else { return refuse(master, &off, UNREADABLE) };
        last.is_in_doubt = false;
        let is_own = |Layer { fact, agrees }: &Layer| {
            *agrees && fact.ends_in_s.is_some() == point.for_s.is_some() && self.is_own(point, fact, last, deadline)
        };
        let own = layers.iter().position(is_own).map(|at| layers.remove(at));
        let verdict = match &own {
            _ if layers.first().is_some_and(|it| it.agrees) => refuse(master, &off, ANOTHERS),
            Some(own) => self.save(&own.deletion(), master, deadline).err().unwrap_or(Verdict::Saved),
            None => Verdict::Saved,
        };
        last.saved = None;
        last.knows_its_row |= own.is_none() || verdict == Verdict::Saved;
        verdict
    }

    /// Gives its revision, or the verdict if it was not saved.
    fn save(&self, change: &Change, master: SocketAddr, deadline: Instant) -> Result<u64, Verdict> {
        report(master, change, &self.keepers.save(change.clone(), deadline))
    }

    /// The rows that have its key, the one in force first. `None` if the facts cannot be read.
    fn layers(&self, change: &Change, deadline: Instant) -> Option<Vec<Layer>> {
        let (Change::Put { relation, row, .. } | Change::Delete { relation, row, .. }) = change else { return None };
        let (relation, facts) = self.keepers.fact(relation, deadline)?;
        let agrees_in = |columns: &[Column], fact: &FactRow| {
            columns
                .iter()
                .all(|it| row.get(&it.name).zip(fact.row.get(&it.name)).is_none_or(|cells| are_equal(it, cells)))
        };
        let mut top = facts.into_iter().find(|fact| agrees_in(&relation.columns[..relation.key_len], fact));
        let covered = top.as_mut().map(|top| std::mem::take(&mut top.covers)).unwrap_or_default();
        Some(
            top.into_iter()
                .chain(covered)
                .map(|fact| Layer { agrees: agrees_in(&relation.columns, &fact), fact })
                .collect(),
        )
    }
}

impl Layer {
    /// It names the revision, so it can end no row that has been put since this one was read.
    fn deletion(&self) -> Change {
        let FactRow { relation, row, revision, .. } = self.fact.clone();
        Change::Delete { relation, row, revision: revision.or(Some(0)), all: false }
    }
}

/// The same for any toggles that have the same row. A command has none: its master cannot end its row, so a toggle may.
fn mark(point: &Point) -> String {
    let cells = Vec::from_iter(point.row.iter().flat_map(|(column, cell)| [&**column, cell])).join("\n");
    if point.kind == Kind::Toggle { blake3::hash(cells.as_bytes()).to_hex()[..12].to_owned() } else { String::new() }
}

/// A number is the same however it is written.
fn are_equal(column: &Column, (one, other): (&String, &String)) -> bool {
    let number = |text: &String| text.trim().parse::<f64>().ok().filter(|_| column.ty == "number");
    one == other || number(one).is_some_and(|one| Some(one) == number(other))
}

/// A 32-bit float cannot hold 1.05. Its shortest decimal form is what the master's operator typed.
pub fn as_typed(value: f32) -> f64 {
    value.to_string().parse().expect("a float reads as it is written")
}

/// The number of six places that a master meant, or `None` if none is near enough.
///
/// An integer, or a float with its words swapped, usually reads as something like 2.3e-41. To round that would save a zero.
pub fn as_saved(typed: f64) -> Option<f64> {
    /// Of the value. A master that computes a third may send more places than can be kept.
    const MOST_LOST: f64 = 1e-4;
    let number = format!("{typed:.6}").parse::<f64>().ok()? + 0.0;
    ((number - typed).abs() <= typed.abs() * MOST_LOST).then_some(number)
}

/// `None` if the value is out of the point's range, or cannot be saved as it was sent.
pub fn change_for(point: &Point, value: f64) -> Option<Change> {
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
    Some(Change::Put { relation, row, for_s: point.for_s, based_on: None })
}
