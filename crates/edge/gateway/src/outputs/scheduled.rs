//! The fail-safes that change while a plan runs, because schedules or states bound them.

use std::collections::BTreeMap;

use poletop_number::Number;
use poletop_plan::Revision;

use super::{Outputs, Port, Writer};
use crate::Instant;
use crate::outside::Outside;

#[derive(Clone, Debug, Default)]
pub struct Scheduled {
    /// Under each plan that has such a bound.
    failsafes: BTreeMap<Revision, Number>,
    has_changed: bool,
    /// Rows that were saved after the newest plan would raise an older one's above its own. So the output leaves the older.
    is_overtaken: bool,
    /// Until then the device's rows may be on their way.
    awaited_until: Option<Instant>,
}

impl Scheduled {
    pub fn failsafe(&self, revision: Revision, declared: Option<Number>) -> Option<Number> {
        declared.map(|declared| self.failsafes.get(&revision).copied().unwrap_or(declared))
    }
}

impl Outputs {
    pub fn await_rows(&mut self, port: usize, until: Instant) {
        self.ports[port].scheduled.awaited_until = Some(until);
    }

    /// Gives the writes that the driver has yet to be handed their present fail-safes.
    pub fn amend_failsafes(&mut self, out: &mut Outside) {
        for Port { scheduled, bounding, writer, .. } in self.ports.iter_mut().filter(|port| port.scheduled.has_changed)
        {
            if let Some(&failsafe) = writer.last.as_ref().and_then(|last| scheduled.failsafes.get(&last.revision)) {
                writer.amend(bounding.allowed.bound(failsafe), out);
            }
        }
    }

    /// From now on it takes the place of the fail-safe that the plan of this revision declares.
    pub fn schedule_failsafe(&mut self, port: usize, revision: Revision, failsafe: Number) {
        let port = &mut self.ports[port];
        let newer = port.assigned_failsafe().filter(|&(newest, _)| revision < newest.min(self.saves.rows_follow));
        let Port { scheduled, floor, writer: Writer { owed, last, .. }, .. } = port;
        let oldest = last.as_ref().map_or(*floor, |last| last.revision);
        scheduled.failsafes.retain(|&revision, _| revision >= oldest);
        if newer.zip(scheduled.failsafes.get(&revision)).is_some_and(|((_, newer), &own)| failsafe > newer.max(own)) {
            scheduled.is_overtaken = true;
            return;
        }
        scheduled.has_changed |= scheduled.failsafes.insert(revision, failsafe) != Some(failsafe);
        *owed = owed.map(|owed| if owed.0 == revision { (revision, failsafe) } else { owed });
    }
}

impl Port {
    /// A device that has just come is at its last gateway's fail-safe, which its rows bounded. No lease or override waits for them.
    pub(super) fn awaits_its_rows(&self, out: &mut Outside) -> bool {
        let is_free = self.writer.owed.is_none()
            && self.writer.running_lease().is_none()
            && self.bounding.allowed == Default::default();
        self.scheduled.awaited_until.is_some_and(|until| is_free && !out.has_come(until))
    }

    /// Gives the write in force its present fail-safe, unless an answer has just done so.
    pub(super) fn follow_schedules(&mut self, out: &mut Outside) {
        if std::mem::take(&mut self.scheduled.is_overtaken)
            && let Some((revision, failsafe)) = self.assigned_failsafe()
        {
            self.move_on(revision, Some(failsafe), out.now);
        }
        if self.scheduled.has_changed && self.bounding.is_overridden() {
            self.follow_overrides(out);
        }
        if !self.awaits_its_rows(out)
            && std::mem::take(&mut self.scheduled.has_changed)
            && let Some(claim) = &mut self.claim
            && let Some(&failsafe) = self.scheduled.failsafes.get(&claim.revision)
        {
            // It has left that plan, so the next one's fail-safe is due at once.
            if std::mem::replace(&mut claim.failsafe, failsafe) != failsafe && claim.revision < self.floor {
                self.end_claim_by(out.now);
            }
            self.rewrite(out);
        }
    }
}
