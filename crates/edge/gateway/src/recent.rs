//! What one reading has been over the last few seconds, for the [past](poletop_protocol::past) that timers need.
//!
//! Every reading has one, since a deploy or a fact may bring it into the atom of a timer that is running.

use std::collections::VecDeque;
use std::sync::Arc;

use poletop_protocol::leaf::Values;
use poletop_protocol::past::TOGETHER;
use poletop_protocol::timing::REMEMBERED;

use crate::Instant;
use crate::sensors::Columns;

/// Since when a reading had these values, or was missing.
pub type Stay = (Instant, Option<Values>);

/// Oldest first. Each has its own columns, since a driver or a deploy may change them.
#[derive(Clone, Default)]
pub struct Recent(VecDeque<(Instant, Option<(Columns, Values)>)>);

impl Recent {
    /// Of values that change more than twice in a tick, some are left out.
    pub fn note(&mut self, since: Instant, columns: &Columns, values: Option<Values>) {
        // Those were dated in the future.
        while self.0.back().is_some_and(|(later, _)| *later > since) {
            self.0.pop_back();
        }
        let row = values.map(|values| (columns.clone(), values));
        if self.0.back().is_some_and(|(_, last)| *last == row) {
            return;
        }
        if self.0.iter().nth_back(1).is_some_and(|(before_last, _)| since - *before_last < TOGETHER) {
            self.0.pop_back();
        }
        self.0.push_back((since, row));
        while self.0.get(1).is_some_and(|(next, _)| *next <= since - REMEMBERED) {
            self.0.pop_front();
        }
    }

    /// Newest first, and only these columns. It is missing wherever it lacks one.
    pub fn read(&self, wanted: &[Arc<str>], now: Instant) -> Vec<Stay> {
        let project = |(columns, values): &(Columns, Values)| {
            wanted.iter().map(|name| Some(values[columns.iter().position(|it| it == name)?])).collect()
        };
        let past = self.0.iter().filter(|(since, _)| *since <= now);
        let mut stays: Vec<Stay> = past.map(|(since, row)| (*since, row.as_ref().and_then(project))).collect();
        stays.dedup_by(|later, earlier| later.1 == earlier.1);
        stays.reverse();
        stays
    }
}

#[cfg(test)]
mod tests {
    use poletop_number::Number;

    use super::*;

    #[test]
    #[should_panic(expected = "a sample was left out")]
    fn known_issue_a_timer_sees_every_sample_of_a_fast_sensor() {
        let (mut recent, columns) = (Recent::default(), Columns::from(["x".into()]));
        for sample in 0..20 {
            recent.note(Instant(sample * 50_000), &columns, Some([Number::from_f64(sample as f64)][..].into()));
        }
        assert!(recent.read(&columns, Instant(1_000_000)).len() == 20, "a sample was left out");
    }
}
