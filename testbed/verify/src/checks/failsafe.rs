//! A device without a fresh setpoint gets the program's declared fail-safe value, by a write or by its own timer.
//!
//! A case is a fail-safe write, a lapse, or a computed setpoint that outlived its lease. They count under `stale`.

use std::collections::BTreeMap;

use poletop_plan::Revision;
use poletop_record::{Source, Write};

use crate::cuts::Cuts;
use crate::history::History;
use crate::overrides::Overrides;
use crate::revisions::Prepared;
use crate::tally::Tally;

pub struct Failsafes<'a> {
    cases: BTreeMap<Revision, Vec<(History<'a>, &'a Write)>>,
    overrides: &'a Overrides<'a>,
}

impl<'a> Failsafes<'a> {
    pub fn new(Cuts { record, overrides, .. }: &'a Cuts) -> Self {
        let mut cases: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for history in History::all(record) {
            let mut writes = history.writes.iter().peekable();
            while let Some(write) = writes.next() {
                // A plant that is stopped may not have come round to the last lapses.
                let replaced = writes.peek().map_or(record.run.end - super::MAX_AGE, |next| next.at);
                if write.source != Source::Rule || replaced > write.expires {
                    cases.entry(write.revision).or_default().push((history, write));
                }
            }
        }
        Failsafes { cases, overrides }
    }

    pub fn count(&self) -> u64 {
        self.cases.values().map(|cases| cases.len() as u64).sum()
    }

    pub fn check(&self, prepared: &Prepared, tally: &mut Tally) {
        for (history, write) in self.cases.get(&prepared.revision).into_iter().flatten() {
            let wrong = match prepared.reference.failsafe(history.output, history.device) {
                _ if write.source == Source::Rule => Some(format!("did not lapse at {}", write.expires)),
                Some(declared) if self.overrides.of(history).may_turn(declared, write) => None,
                Some(declared) => Some(format!("fell back to {}, but its fail-safe is {declared}", write.value)),
                None => Some(format!("is no output of revision {}", write.revision)),
            };
            tally.case(history, write.at, wrong);
        }
    }
}
