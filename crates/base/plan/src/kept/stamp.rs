//! Says which of two copies of a `kept` row is the later. `journal/stamps.md` has the reasons, and what no stamp can order.
//!
//! A stamp is a dotted version vector: the change that made the row, and then the latest change by each other author that the
//! row has replaced. A device has one writer, and each permit has a higher number than the last. So all the changes under one
//! [`Series`] of permits have one author, and a stamp usually has one entry.

use poletop_earlier::format5 as old;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Revision;

/// A start's changes are stamped again once it has a permit, so only a copy from before then needs its entry.
const MOST_STARTS: usize = 3;
const MOST_CHANGES: usize = 12;

/// Names a run of permits in which no number is used twice. The keepers begin another whenever they have lost part of their log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Series(#[serde(with = "postcard::fixint::le")] pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Author {
    /// Whoever had the permit.
    Permits(Series),
    /// One start of a gateway, with no permit that it could go by.
    Start(#[serde(with = "postcard::fixint::le")] u32),
    /// A release that had no stamps, and so came before every other author.
    EarlierRelease,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Change {
    author: Author,
    /// The permit's number, and then a count.
    at: (u64, u32),
}

/// Who is changing a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    /// Random, and new at each start.
    pub start: u32,
    /// With its number, if it names the device.
    pub permit: Option<(Series, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The row's own comes first. There are none if nothing has ever set it.
    changes: SmallVec<[Change; 1]>,
    /// Of the assignment under which the row was last changed, or began.
    revision: Revision,
    /// Of the last deploy that took the device from a gateway.
    moved: Revision,
}

impl From<old::Stamp> for Stamp {
    fn from(old::Stamp { changes, revision, moved }: old::Stamp) -> Stamp {
        let author = |old| match old {
            old::Author::Permits(series) => Author::Permits(Series(u32::from_le_bytes(series))),
            old::Author::Start(start) => Author::Start(u32::from_le_bytes(start)),
            old::Author::EarlierRelease => Author::EarlierRelease,
        };
        let changes = changes.into_iter().map(|(old, at)| Change { author: author(old), at }).collect();
        Stamp { changes, revision: Revision(revision), moved: Revision(moved) }
    }
}

impl Stamp {
    /// That of a row which is at its starts because nothing has set it. Any row that has been set replaces it.
    pub fn unset(revision: Revision) -> Stamp {
        Stamp { revision, ..Stamp::default() }
    }

    pub fn revision(&self) -> Revision {
        self.revision
    }

    pub fn is_set(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Whether the row was changed by a start that had no permit.
    pub fn lacks_a_permit(&self) -> bool {
        matches!(self.author(), Some(Author::Start(_)))
    }

    pub(super) fn names_the_same_change_as(&self, other: &Stamp) -> bool {
        self.changes.first() == other.changes.first()
    }

    /// The number of the permit under which the row was last changed, or 0.
    pub fn permit_number(&self) -> u64 {
        self.changes.first().map_or(0, |own| own.at.0)
    }

    /// The row has been changed, under an assignment of this revision.
    pub fn advance(&mut self, writer: Writer, revision: Revision) {
        // A permit that is behind the row is from keepers that have yet to find out that they have lost log, or the row is a thief's.
        let permitted = writer.permit.and_then(|(series, number)| self.next_by(Author::Permits(series), number));
        self.lead_with(permitted.or_else(|| self.next_by(Author::Start(writer.start), 0)));
        self.revision = revision;
    }

    /// The device has left its gateway, by the deploy with this revision.
    pub fn note_move(&mut self, revision: Revision) {
        self.moved = self.moved.max(revision);
    }

    /// The device's gateway may go on changing the row under its old permit. This puts the row ahead of all those changes.
    pub fn fence(&mut self, series: Series, number: u64) {
        self.lead_with(self.next_by(Author::Permits(series), number));
    }

    /// Takes in the stamp of another copy, and says whether that copy's row is to replace this one. If nothing orders the two,
    /// this one stays, so it must be the nearer to the gateway. `current` is the keepers' series, if that is known.
    pub fn merge(&mut self, other: &Stamp, current: Option<Series>) -> bool {
        let is_replaced = match (self.descends_from(other), other.descends_from(self)) {
            (true, _) => false,
            (false, true) => true,
            (false, false) => self.precedes(other, current),
        };
        let earlier = if is_replaced { std::mem::replace(self, other.clone()) } else { other.clone() };
        self.note_move(earlier.moved);
        for (place, change) in earlier.changes.into_iter().enumerate() {
            match self.changes.iter().position(|it| it.author == change.author) {
                // Its own change names the row, and must stay as it is.
                Some(0) => {}
                Some(known) => self.changes[known].at = self.changes[known].at.max(change.at),
                None if place == 0 => self.changes.insert(1, change),
                None => self.changes.push(change),
            }
        }
        self.trim();
        is_replaced
    }

    fn descends_from(&self, other: &Stamp) -> bool {
        let Some(theirs) = other.changes.first() else { return true };
        let follows = |own: &Change| match own.author == theirs.author {
            true => own.at >= theirs.at,
            false => theirs.author == Author::EarlierRelease,
        };
        self.changes.iter().any(follows)
    }

    /// Whether it is known to be the earlier of two changes that were each made with no knowledge of the other.
    fn precedes(&self, other: &Stamp, current: Option<Series>) -> bool {
        let current = current.map(Author::Permits);
        // Revisions of two logs cannot be compared, so permits go by their series alone.
        let has_moved_since = (self.lacks_a_permit() || other.lacks_a_permit()) && self.revision < other.moved;
        let is_of_a_lost_log = !self.lacks_a_permit() && self.author() != current;
        has_moved_since || is_of_a_lost_log && other.changes.iter().any(|it| Some(it.author) == current)
    }

    fn author(&self) -> Option<Author> {
        self.changes.first().map(|own| own.author)
    }

    /// `None` if the row has had a change by this author under a higher number.
    fn next_by(&self, author: Author, number: u64) -> Option<Change> {
        let count = match self.changes.iter().find(|it| it.author == author).map(|it| it.at) {
            Some((last, _)) if last > number => return None,
            Some((last, count)) if last == number => count.checked_add(1)?,
            _ => 0,
        };
        Some(Change { author, at: (number, count) })
    }

    fn lead_with(&mut self, change: Option<Change>) {
        if let Some(change) = change {
            self.changes.retain(|it| it.author != change.author);
            self.changes.insert(0, change);
            self.trim();
        }
    }

    fn trim(&mut self) {
        let (own, mut starts) = (self.author(), 0);
        self.changes.retain(|change| match change.author {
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
