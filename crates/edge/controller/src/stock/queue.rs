//! The saves that are waiting for their sites' last change. They become one plan, unless that would hide one of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use poletop_plan::{Revision, SealedSlice, SiteId};

use crate::Instant;

/// With a dead site each takes half a second, and the last must still be in force in time.
const MOST_BATCHES: usize = 3;
/// A row that keeps changing is sampled, like a reading. Only so many of its values in a burst get a plan of their own.
const BURST: u32 = 3;
/// So long a pause ends a burst.
const QUIET: Duration = Duration::from_millis(1_500);

/// What some saves have changed.
#[derive(Clone, Debug, Default)]
pub struct Touched {
    /// A hash of the key of each row of a fact.
    pub rows: BTreeSet<u64>,
    /// Whether one of them has replaced what another saved.
    pub hides_a_save: bool,
    /// Whether a value that they have replaced could have had a lasting effect, by way of a state or a `hold` output.
    pub may_last: bool,
    pub has_a_deploy: bool,
}

impl Touched {
    pub fn add(&mut self, later: Touched) {
        self.hides_a_save |= later.hides_a_save || !self.rows.is_disjoint(&later.rows);
        self.rows.extend(later.rows);
        self.may_last |= later.may_last;
        self.has_a_deploy |= later.has_a_deploy;
    }
}

/// By row: how many of its values in this burst have been replaced early, and when the last was.
#[derive(Default)]
pub struct Bursts(BTreeMap<u64, (u32, Instant)>);

impl Bursts {
    /// Counts one more, and says whether that is to have a plan of its own.
    pub fn grant_a_turn(&mut self, row: u64, now: Instant) -> bool {
        self.0.retain(|_, &mut (_, last)| now < last + QUIET);
        let (count, last) = self.0.entry(row).or_insert((0, now));
        (*count, *last) = (count.saturating_add(1), now);
        *count <= BURST
    }

    /// The row has been kept waiting until now, which is no pause of its own.
    pub fn prolong(&mut self, row: u64, now: Instant) {
        self.0.entry(row).and_modify(|(_, last)| *last = now);
    }
}

/// Saves that are to begin together.
pub struct Batch {
    /// The newest revision that had been published before the first of them.
    pub follows: Revision,
    pub slices: BTreeMap<SiteId, SealedSlice>,
    pub touched: Touched,
    /// Whether it replaces a row of the batch before it.
    pub undoes_the_last: bool,
    /// When the first and the last of them were published.
    pub first: Instant,
    pub last: Instant,
}

impl Batch {
    fn absorb(&mut self, later: Batch) {
        self.slices.extend(later.slices);
        self.touched.add(later.touched);
        self.last = later.last;
    }
}

#[derive(Default)]
pub struct Queue {
    /// Oldest first.
    pub batches: VecDeque<Batch>,
    bursts: Bursts,
}

impl Queue {
    pub fn has(&self, site: &SiteId) -> bool {
        self.batches.iter().any(|batch| batch.slices.contains_key(site))
    }

    pub fn add(&mut self, new: Batch) {
        let has_a_deploy = new.touched.has_a_deploy;
        self.append(new);
        if has_a_deploy {
            self.pass_over_replaced_programs();
        }
    }

    /// Their plans would each start a tree that is about to end, and so hold the deploy up. Only a lasting effect is worth that.
    fn pass_over_replaced_programs(&mut self) {
        for mut batch in std::mem::take(&mut self.batches) {
            batch.undoes_the_last &= batch.touched.may_last;
            match self.batches.back_mut() {
                Some(last) if !batch.undoes_the_last => last.absorb(batch),
                _ => self.batches.push_back(batch),
            }
        }
    }

    fn append(&mut self, new: Batch) {
        let now = new.last;
        let has_room = self.batches.len() < MOST_BATCHES;
        let Some(open) = self.batches.back_mut() else { return self.batches.push_back(new) };
        let mut must_end = false;
        for &row in open.touched.rows.intersection(&new.touched.rows).filter(|_| has_room) {
            must_end |= self.bursts.grant_a_turn(row, now);
        }
        if must_end {
            return self.batches.push_back(Batch { undoes_the_last: true, ..new });
        }
        open.absorb(new);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many plans come of a row that is saved three times, and then of one more save.
    fn plans(may_last: bool, has_a_deploy: bool) -> usize {
        let of_the_row = Touched { rows: [1].into(), may_last, ..Touched::default() };
        let (mut queue, now) = (Queue::default(), Instant(0));
        for touched in std::iter::repeat_n(of_the_row, 3).chain([Touched { has_a_deploy, ..Touched::default() }]) {
            let (follows, slices) = Default::default();
            queue.add(Batch { follows, slices, touched, undoes_the_last: false, first: now, last: now });
        }
        queue.batches.len()
    }

    #[test]
    fn a_deploy_waits_for_the_brief_values_before_it_only_if_they_could_have_a_lasting_effect() {
        assert_eq!([plans(false, false), plans(false, true), plans(true, true)], [3, 1, 3]);
    }
}
