//! Gives each output its [`Right`], and lets go of a device that is no longer this gateway's.

use std::collections::BTreeSet;

use poletop_plan::DeviceName;

use super::{Outputs, Port};
use crate::Instant;
use crate::authority::{Authority, Right};
use crate::outside::Outside;
use crate::trail::Trail;

impl Outputs {
    /// Versions now begin with `number`. Gives the devices that the driver must let go of.
    pub fn follow_rights(
        &mut self,
        (number, has_a_permit): (u64, bool),
        authority: impl Fn(&DeviceName, &Outside) -> Authority,
        out: &mut Outside,
    ) -> BTreeSet<DeviceName> {
        self.number = number;
        let mut leaving = BTreeSet::new();
        let served = self.ports.iter().filter(|port| port.assigned.is_some());
        let served = BTreeSet::from_iter(served.map(|port| port.device.clone()));
        self.ports.each(|port| {
            let Authority { right, is_held, may_be_awaited, has_an_old_disk } = authority(&port.device, out);
            port.writer.number = number;
            if matches!(port.right, Right::None | Right::IfVacant) {
                // Another gateway may have commanded the device meanwhile.
                port.held.lose_track(out.now);
                port.has_had_an_answer = false;
            }
            // A permit that found the gateway idle gives the right, and lists no override.
            let is_in_service = port.right == Right::Write && port.has_had_an_answer;
            let must_wait = self.saves.lacks_an_override && !is_in_service;
            port.right = match right {
                Right::Failsafe | Right::Write if must_wait => Right::IfVacant,
                right => right,
            };
            // The last start may have given a `hold` output a command, which no fail-safe of that disk's may replace.
            if has_an_old_disk && port.is_hold() {
                port.writer.owed = None;
            }
            // Only a permit of this start tells a device that has left the grid model from one that has moved.
            if has_a_permit || served.contains(&port.device) {
                port.pay(is_held, out);
            }
            let leased = port.last().filter(|last| last.lease.is_some()).map(|last| last.revision);
            if port.right == Right::None && port.let_go(out) && port.writer.unmerged.is_none() {
                let leased = leased.filter(|_| may_be_awaited);
                port.undelivered = leased.map(|revision| (revision, port.declared_failsafe()));
                leaving.insert(port.device.clone());
            }
        });
        leaving
    }

    pub fn note_let_go(&mut self, device: &DeviceName) {
        while let Some(port) = self.ports.find_mut(device, |port| port.device == *device && port.undelivered.is_some())
        {
            port.undelivered = None;
        }
    }

    #[cfg(test)]
    pub fn permit_all(&mut self, number: u64) {
        (self.number, self.saves.whole_up_to) = (number, poletop_plan::Revision(u64::MAX));
        self.ports.each(|port| (port.right, port.writer.number) = (Right::Write, number));
    }

    /// A permit has brought devices or states.
    pub fn note_handover(&mut self, now: Instant) {
        self.handed_over = Some(now);
    }
}

impl Port {
    /// Ends any lease now, and forgets what was written. Says whether the driver has had anything.
    fn let_go(&mut self, out: &mut Outside) -> bool {
        self.writer.end_lease(out);
        self.writer.backers.clear();
        self.trail = Trail::default();
        self.writer.last.take().inspect(|_| (self.obeyed, self.held_back) = (None, None)).is_some()
            | self.writer.if_vacant.take().is_some()
    }
}
