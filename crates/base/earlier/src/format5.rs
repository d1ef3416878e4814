//! The rows of `kept` states and the commands of format 5, which release 0.6.0 wrote. The rest is as in format 4.

use serde::Deserialize;

use crate::format4::{self as old, Device, InForce, Later, Millionths, NodeId, Revision};
use crate::node_id;

const MOST_STARTS: usize = 3;
const MOST_CHANGES: usize = 12;

/// Names a run of permits in which no number is used twice.
pub type Series = [u8; 4];
/// A hash of a state's table, its name and the names of its columns.
pub type Declaration = NodeId;

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Command {
    pub device: Device,
    pub output: String,
    pub stamp: u64,
    pub in_force: Option<InForce>,
    pub number: Option<Millionths>,
    pub is_interrupted: bool,
    pub later: Later,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct State {
    pub device: Device,
    pub name: String,
    pub columns: Vec<(String, Millionths)>,
    pub stamp: Stamp,
}

/// Says which of two copies of a row is the later.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Stamp {
    /// The row's own comes first. Each has the number of a permit, and then a count.
    pub changes: Vec<(Author, (u64, u32))>,
    pub revision: Revision,
    pub moved: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum Author {
    Permits(Series),
    Start([u8; 4]),
    EarlierRelease,
}

pub fn declaration<'a>(table: &str, name: &str, columns: impl Iterator<Item = &'a str>) -> Declaration {
    let mut columns = Vec::from_iter(columns);
    columns.sort_unstable();
    node_id(&format!("{table} {name}({})", columns.join(",")))
}

impl From<old::Command> for Command {
    fn from(old::Command { device, output, stamp, in_force, later }: old::Command) -> Command {
        Command { device, output, stamp, in_force, number: None, is_interrupted: false, later }
    }
}

impl old::State {
    /// `permit` is the number by which its release dated it. No deploy up to this revision has dropped its state since it was made.
    pub fn stamped(self, permit: u64, revision: Revision) -> State {
        let stamp = Stamp { changes: vec![(Author::EarlierRelease, (permit, 0))], revision, moved: 0 };
        State { device: self.device, name: self.name, columns: self.columns, stamp }
    }
}

impl State {
    pub(crate) fn declaration(&self) -> Declaration {
        declaration(&self.device.0, &self.name, self.columns.iter().map(|(name, _)| &**name))
    }

    /// What a copy that is farther from the gateway became when it heard of this row.
    pub(crate) fn over(&self, copy: &State, current: Series) -> State {
        let (own, other) = (&self.stamp, &copy.stamp);
        let is_replaced = !own.descends_from(other) && (other.descends_from(own) || own.precedes(other, current));
        let (mut later, earlier) = if is_replaced { (copy.clone(), own) } else { (self.clone(), other) };
        later.stamp.take_in(earlier);
        later
    }
}

impl Stamp {
    /// Puts the row ahead of all that was made of it under earlier permits.
    pub(crate) fn fence(&mut self, series: Series, number: u64) {
        let author = Author::Permits(series);
        let count = match self.changes.iter().find(|it| it.0 == author).map(|it| it.1) {
            Some((last, count)) if last >= number => count.checked_add(1).filter(|_| last == number),
            _ => Some(0),
        };
        if let Some(count) = count {
            self.changes.retain(|it| it.0 != author);
            self.changes.insert(0, (author, (number, count)));
            self.trim();
        }
    }

    fn take_in(&mut self, earlier: &Stamp) {
        self.moved = self.moved.max(earlier.moved);
        for (place, &(author, at)) in earlier.changes.iter().enumerate() {
            match self.changes.iter().position(|it| it.0 == author) {
                Some(0) => {}
                Some(known) => self.changes[known].1 = self.changes[known].1.max(at),
                None if place == 0 => self.changes.insert(1, (author, at)),
                None => self.changes.push((author, at)),
            }
        }
        self.trim();
    }

    fn descends_from(&self, other: &Stamp) -> bool {
        let Some(&(author, at)) = other.changes.first() else { return true };
        self.changes.iter().any(|own| if own.0 == author { own.1 >= at } else { author == Author::EarlierRelease })
    }

    fn precedes(&self, other: &Stamp, current: Series) -> bool {
        let current = Author::Permits(current);
        let lacks_a_permit = |stamp: &Stamp| matches!(stamp.author(), Some(Author::Start(_)));
        let has_moved_since = (lacks_a_permit(self) || lacks_a_permit(other)) && self.revision < other.moved;
        let is_of_a_lost_log = !lacks_a_permit(self) && self.author() != Some(current);
        has_moved_since || is_of_a_lost_log && other.changes.iter().any(|it| it.0 == current)
    }

    fn author(&self) -> Option<Author> {
        self.changes.first().map(|own| own.0)
    }

    fn trim(&mut self) {
        let (own, mut starts) = (self.author(), 0);
        self.changes.retain(|(author, _)| match author {
            Author::Permits(_) => true,
            Author::Start(_) => {
                starts += 1;
                starts <= MOST_STARTS
            }
            Author::EarlierRelease => own == Some(Author::EarlierRelease),
        });
        self.changes.truncate(MOST_CHANGES);
    }
}
