//! Notices that a device may have been moved from a running gateway, released, and moved back, so that its permit is out of date.
//!
//! The gateway then asks for a new one until that comes. But a running gateway needs no keeper, so it waits only for a while.

use std::collections::BTreeSet;

use poletop_plan::{Assignment, DeviceName, Revision};
use poletop_protocol::timing::PATIENCE;

use super::rights::{Rights, SILENCE, written_by};
use crate::Instant;
use crate::outside::Outside;
use crate::states::Trust;

/// It takes so many revisions to move a device from a gateway that is not heard, release it, and move it back.
const ROUND_TRIP: u64 = 3;

#[derive(Clone, Debug)]
pub struct Doubt {
    /// The devices that earlier assignments have had under the last permit.
    written: BTreeSet<DeviceName>,
    /// When no host's answer last held its leases.
    pub unserved: Instant,
    /// The last question that the clearance had met.
    cleared: u64,
    waits_until: Option<Instant>,
}

impl Doubt {
    pub fn new(now: Instant) -> Doubt {
        Doubt { written: BTreeSet::new(), unserved: now, cleared: 0, waits_until: None }
    }

    /// `permitted` is the revision of the last permit.
    pub fn note_assignment(
        &mut self,
        old: &Assignment,
        new: &Assignment,
        rights: &Rights,
        permitted: Revision,
        now: Instant,
    ) {
        let had = written_by(old);
        self.written.extend(had.iter().copied().filter(|it| rights.names(it)).cloned());
        let is_long_after = |earlier: Revision| new.revision.0.saturating_sub(earlier.0) >= ROUND_TRIP;
        let may_have_missed_it = now - self.unserved < PATIENCE && is_long_after(old.revision);
        let may_be_back = |it: &DeviceName| self.written.contains(it) && (may_have_missed_it || !had.contains(it));
        if is_long_after(permitted) && written_by(new).into_iter().any(may_be_back) {
            self.waits_until.get_or_insert(now + SILENCE);
        }
    }

    /// Outputs have been waiting for a leader's word, and must not go on that before its permit has had time to come.
    pub fn note_clearance(&mut self, met: u64, now: Instant) {
        if std::mem::replace(&mut self.cleared, met) != met && self.is_raised() {
            self.waits_until = Some(now + SILENCE);
        }
    }

    pub fn note_permit(&mut self) {
        self.written.clear();
        self.waits_until = None;
    }

    pub fn is_raised(&self) -> bool {
        self.waits_until.is_some()
    }

    pub fn trust(&self, out: &mut Outside) -> Trust {
        match self.waits_until {
            None => Trust::Full,
            Some(until) if out.has_come(until) => Trust::Doubtful,
            Some(_) => Trust::Waiting,
        }
    }
}
