//! A view that merges a latch with a sensor has no rows while that sensor is dead. So the latch gets a way round it. Given
//!
//! ```text
//! cap(I, min 1)      if inverter(I, B), trip(B, 1).
//! cap(I, min 10 / V) if inverter(I, B), voltage(B, V).
//! limit(I, Kw)       if cap(I, Kw).
//! ```
//!
//! the first rule is copied into a view of its own, and the last is copied to read that. This changes no computed setpoint. To unfold
//! the view would do the same, but would have each of a feeder's inverters read each of its latches.

use super::Checker;
use crate::Rule;
use crate::unfolding::{Way, within_its_ranges};

const PURPOSE: &str = "as far as it reads a state";

impl Checker<'_> {
    pub(super) fn add_ways_round_merging_views(&mut self) {
        let found = self.program.ways_to_merged_latches();
        for (number, Way { steps, last }) in self.refusing_what_is_given_up(found).into_iter().enumerate() {
            let mut copy = within_its_ranges(&self.program.rules[last]);
            for (reader, at) in steps.into_iter().rev() {
                let head = self.add_view_like(copy.head, &format!("latched{number}"));
                self.add_implied(Rule { head, ..copy }, PURPOSE);
                copy = within_its_ranges(&self.program.rules[reader]);
                copy.atoms[at].relation = head;
            }
            self.add_implied(Rule { is_unfolded: true, ..copy }, PURPOSE);
        }
    }
}
