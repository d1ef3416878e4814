//! Estimates the memory that a keeper needs to be sent a whole ledger, as it is after each restart.

use std::cell::RefCell;
use std::collections::BTreeMap;

use poletop_language::NamedRow;
use poletop_plan::directive::Subject;
use serde::{Deserialize, Serialize};

use crate::ledger::{Content, Ledger, Pieces, Schedules, Totals, encoded_size, overhead_of};

/// A follower has this many copies of an entry or a snapshot at once, as it inflates, checks and writes it.
pub const COPIES: usize = 4;
/// It decodes a snapshot in no more than half of what is spare. The third copy is a margin for these estimates.
const DECODED_COPIES: usize = 3;
/// What each of these takes beyond its bytes, once it is decoded. A piece is also sealed, and held by the board's controller.
const TIMETABLE_BYTES: usize = 100;
const PIECE_BYTES: usize = 1_500;
const COVER_BYTES: usize = 200;
const ID_BYTES: usize = 56;

#[derive(Clone, Copy)]
pub struct Footprint {
    pub content: Size,
    pub schedules: Size,
    pub overrides: Size,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Size {
    pub encoded: usize,
    /// What it takes beyond that, once it is decoded.
    overhead: usize,
}

/// The size of each override, with the number of its pieces, which are only ever added to. Measuring one walks its devices.
#[derive(Default)]
pub struct SizeCache(RefCell<BTreeMap<Subject, (usize, Size)>>);

impl SizeCache {
    pub fn of(&self, subject: Subject, pieces: &Pieces) -> Size {
        let mut known = self.0.borrow_mut();
        let (count, size) = known.entry(subject).or_default();
        if std::mem::replace(count, pieces.len()) != pieces.len() {
            *size = Size::of_an_override(pieces);
        }
        *size
    }
}

impl Footprint {
    pub fn of(ledger: &Ledger, cache: &SizeCache) -> Footprint {
        let in_force = &ledger.overrides.in_force;
        cache.0.borrow_mut().retain(|subject, _| in_force.contains_key(subject));
        let sizes = in_force.iter().map(|(&subject, saved)| cache.of(subject, &saved.pieces));
        Footprint {
            content: Size::of_content(&ledger.content),
            schedules: Size::of_schedules(&ledger.schedules),
            overrides: sizes.fold(Size::default(), |total, size| total + size),
        }
    }

    /// With an empty disk a keeper would not hold what it does now. With its own, it decodes the snapshot beside that.
    /// Schedules are held once more, as bundles.
    pub fn needs_beyond(self, before: Footprint) -> usize {
        let [all, held] = [self, before].map(|it| it.content + it.schedules + it.overrides);
        let copies = COPIES * all.encoded + self.schedules.encoded;
        copies.saturating_sub(held.encoded + before.schedules.encoded) + DECODED_COPIES * all.overhead
    }
}

impl Size {
    pub fn beyond(self, other: Size) -> Size {
        Size {
            encoded: self.encoded.saturating_sub(other.encoded),
            overhead: self.overhead.saturating_sub(other.overhead),
        }
    }

    /// To be sent to a keeper that has none of it.
    pub fn needs(self) -> usize {
        COPIES * self.encoded + DECODED_COPIES * self.overhead
    }

    pub fn decoded(self) -> usize {
        self.encoded + self.overhead
    }

    pub fn of_rows(totals: Totals) -> Size {
        Size { encoded: totals.encoded_bytes, overhead: totals.overhead_bytes }
    }

    /// With a key that is as large.
    pub fn of_a_row(row: &NamedRow) -> Size {
        Size { encoded: 2 * encoded_size(row), overhead: 2 * overhead_of(row) }
    }

    pub fn of_content(content: &Content) -> Size {
        Size { encoded: content.bytes(), overhead: content.facts.totals.overhead_bytes }
    }

    pub fn of_schedules(schedules: &Schedules) -> Size {
        let timetables: usize = schedules.all.values().map(|schedule| schedule.timetables.len()).sum();
        Size { encoded: schedules.bytes(), overhead: TIMETABLE_BYTES * timetables }
    }

    pub fn of_an_override(pieces: &Pieces) -> Size {
        let covers = pieces.iter().flat_map(|piece| piece.covers()).map(|it| COVER_BYTES + ID_BYTES * it.ids.len());
        Size { encoded: encoded_size(pieces), overhead: PIECE_BYTES * pieces.len() + covers.sum::<usize>() }
    }
}

impl std::ops::Add for Size {
    type Output = Size;

    fn add(self, other: Size) -> Size {
        Size { encoded: self.encoded + other.encoded, overhead: self.overhead + other.overhead }
    }
}
