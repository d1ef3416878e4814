//! How long each change took to be in force at the devices that it could reach. A checker finds the times.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::Revision;
use serde::Serialize;

use super::{Report, percentile};
use crate::{Answer, Record};

/// In milliseconds, over the outputs that a change concerned.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Reached {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Reached {
    pub(super) fn of(mut times: Vec<f64>) -> Option<Reached> {
        times.sort_by(f64::total_cmp);
        let [p50, p99, max] = [50, 99, 100].map(|percent| percentile(&times, percent));
        Some(Reached { count: times.len(), p50: p50?, p99: p99?, max: max? })
    }
}

impl Report {
    /// Takes a time for each output that each revision concerned and could reach.
    pub fn note_times_in_force(&mut self, record: &Record, times: impl IntoIterator<Item = (Revision, Duration)>) {
        let mut by_revision: BTreeMap<Revision, Vec<f64>> = BTreeMap::new();
        for (revision, took) in times {
            by_revision.entry(revision).or_default().push(took.as_micros() as f64 / 1000.0);
        }
        for (change, operation) in self.changes.iter_mut().zip(&record.operator) {
            if let Answer::Saved(revision) = operation.answer {
                change.reachable_ms = by_revision.remove(&revision).and_then(Reached::of);
            }
        }
    }
}
