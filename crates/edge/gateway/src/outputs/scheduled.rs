//! The fail-safes that change while a plan runs, because schedules or states bound them.

use std::collections::BTreeMap;

use poletop_number::Number;
use poletop_plan::Revision;

use super::{Outputs, Port, PortId, Writer};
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
    pub awaited_until: Option<Instant>,
    /// Whether the gateway knows that it lacks the latest.
    pub lacks_its_rows: bool,
}

impl Scheduled {
    pub fn failsafe(&self, revision: Revision, declared: Option<Number>) -> Option<Number> {
        declared.map(|declared| self.failsafes.get(&revision).copied().unwrap_or(declared))
    }

    /// For an output that programs share: its revision with the `take` of their fail-safes, and the latest that any awaits its rows.
    pub fn merge(&mut self, failsafe: Option<(Revision, Number)>, awaited_until: Option<Instant>) {
        if self.failsafes.first_key_value().map(|(&revision, &failsafe)| (revision, failsafe)) != failsafe {
            (self.failsafes, self.has_changed) = (BTreeMap::from_iter(failsafe), true);
        }
        self.awaited_until = awaited_until;
    }
}

impl Outputs {
    pub fn await_rows(&mut self, port: PortId, until: Instant, are_lacking: bool) {
        let scheduled = &mut self.ports[port].scheduled;
        (scheduled.awaited_until, scheduled.lacks_its_rows) = (Some(until), are_lacking);
    }

    /// Gives the writes that the driver has yet to be handed their present fail-safes.
    pub fn amend_failsafes(&mut self, out: &mut Outside) {
        self.ports.each(|Port { scheduled, bounding, writer, .. }| {
            let last = writer.last.as_ref().filter(|_| scheduled.has_changed);
            if let Some(&failsafe) = last.and_then(|last| scheduled.failsafes.get(&last.revision)) {
                writer.amend(bounding.allowed.bound(failsafe), out);
            }
        });
    }

    /// From now on it takes the place of the fail-safe that the plan of this revision declares.
    pub fn schedule_failsafe(&mut self, port: PortId, revision: Revision, failsafe: Number) {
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
