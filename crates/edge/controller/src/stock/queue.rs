//! The saves that are waiting for their sites' last change. They become one plan, unless that would hide one of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use poletop_plan::{SealedSlice, SiteId};
use poletop_protocol::budget::Budget;

use crate::Instant;

/// With a dead site each takes half a second, and the last must still be in force in time.
const MOST_BATCHES: usize = 3;
/// A row that keeps changing is sampled, like a reading. Only so many of its values in a burst get a plan of their own.
const BURST: u32 = 3;

/// What some saves have changed.
#[derive(Clone, Debug, Default)]
pub struct Touched {
    /// A hash of the key of each row of a fact, and one for the deploy.
    pub rows: BTreeSet<u64>,
    /// Whether one of them has replaced what another saved.
    pub hides_a_save: bool,
}

impl Touched {
    pub fn add(&mut self, later: Touched) {
        self.hides_a_save |= later.hides_a_save || !self.rows.is_disjoint(&later.rows);
        self.rows.extend(later.rows);
    }
}

/// Saves that are to begin together.
pub struct Batch {
    pub slices: BTreeMap<SiteId, SealedSlice>,
    pub touched: Touched,
    /// When the first and the last of them were published.
    pub first: Instant,
    pub last: Instant,
}

#[derive(Default)]
pub struct Queue {
    /// Oldest first.
    pub batches: VecDeque<Batch>,
    /// By row. Each token is a batch that it may end.
    budgets: BTreeMap<u64, Budget<BURST, 3_000>>,
}

impl Queue {
    pub fn has(&self, site: &SiteId) -> bool {
        self.batches.iter().any(|batch| batch.slices.contains_key(site))
    }

    pub fn add(&mut self, new: Batch) {
        let now = new.last;
        self.budgets.retain(|_, budget| now < budget.ready_for(BURST));
        let has_room = self.batches.len() < MOST_BATCHES;
        let Some(open) = self.batches.back_mut() else { return self.batches.push_back(new) };
        let mut must_end = false;
        for &row in open.touched.rows.intersection(&new.touched.rows).filter(|_| has_room) {
            must_end |= self.budgets.entry(row).or_insert(Budget::FULL).take(now);
        }
        if must_end {
            return self.batches.push_back(new);
        }
        open.slices.extend(new.slices);
        open.touched.add(new.touched);
        open.last = now;
    }
}
