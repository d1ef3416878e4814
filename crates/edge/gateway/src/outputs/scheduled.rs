//! The fail-safes that change while a plan runs, because schedules bound them.

use std::collections::BTreeMap;

use poletop_number::Number;
use poletop_plan::Revision;

use super::{Outputs, Port};
use crate::outside::Outside;

#[derive(Clone, Debug, Default)]
pub struct Scheduled {
    /// Under each plan that has such a bound.
    failsafes: BTreeMap<Revision, Number>,
    has_changed: bool,
}

impl Scheduled {
    pub fn failsafe(&self, revision: Revision, declared: Option<Number>) -> Option<Number> {
        declared.map(|declared| self.failsafes.get(&revision).copied().unwrap_or(declared))
    }
}

impl Outputs {
    /// From now on it takes the place of the fail-safe that the plan of this revision declares.
    pub fn schedule_failsafe(&mut self, port: usize, revision: Revision, failsafe: Number) {
        let Port { scheduled, assigned, owed, floor, last, .. } = &mut self.ports[port];
        let oldest = last.as_ref().map_or(*floor, |last| last.revision);
        scheduled.failsafes.retain(|&revision, _| revision >= oldest);
        scheduled.has_changed |= scheduled.failsafes.insert(revision, failsafe) != Some(failsafe);
        *assigned = assigned.map(|(revision, declared)| (revision, scheduled.failsafe(revision, declared)));
        *owed = owed.map(|owed| if owed.0 == revision { (revision, failsafe) } else { owed });
    }
}

impl Port {
    /// Gives the write in force its present fail-safe, unless an answer has just done so.
    pub(super) fn follow_schedules(&mut self, number: u64, out: &mut Outside) {
        if std::mem::take(&mut self.scheduled.has_changed)
            && let Some(&failsafe) = self.last.as_ref().and_then(|last| self.scheduled.failsafes.get(&last.revision))
        {
            self.bounding.unbounded.1 = failsafe;
            self.write_within_bounds(number, out);
        }
    }
}
