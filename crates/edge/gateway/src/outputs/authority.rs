//! Who may write to a device, and letting go of one that is no longer this gateway's.

use std::collections::BTreeSet;

use poletop_plan::{DeviceName, OutputKind, Revision};

use super::{Outputs, Port};
use crate::outside::Outside;
use crate::permits::Permits;
use crate::trail::Trail;
use crate::{Action, Instant};

/// What the gateway may do to a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Right {
    /// Nothing, in the silence after a start.
    #[default]
    NotYet,
    /// Nothing, since its permit does not name the device, or has just given it and is newer than the assignment.
    None,
    /// Set it to its fail-safe if it shows no setpoint at all. There is no permit yet, and neither the disk nor
    /// the hosts know of one that names the device.
    IfVacant,
    /// Set it to its fail-safe, with no version. The permit is from before this start, or newer than the assignment.
    Failsafe,
    Write,
}

impl Right {
    /// Whether answers are taken for such an output. A state is not written to equipment, so `states` judges for itself.
    pub fn covers(self, kind: &OutputKind) -> bool {
        self == Right::Write || self != Right::NotYet && matches!(kind, OutputKind::State(_))
    }
}

impl Outputs {
    /// Gives each output its right, with an assignment of this revision, and lets go of each device that has none.
    pub fn follow_permits(&mut self, permits: &mut Permits, assigned: Revision, out: &mut Outside) {
        self.number = permits.number;
        let mut leaving = BTreeSet::new();
        let served = self.ports.iter().filter(|port| port.assigned.is_some());
        let served = BTreeSet::from_iter(served.map(|port| port.device.clone()));
        for port in &mut self.ports {
            port.writer.number = permits.number;
            if matches!(port.right, Right::None | Right::IfVacant) {
                // Another gateway may have commanded the device meanwhile.
                port.held.lose_track(out.now);
                port.has_had_an_answer = false;
            }
            // A permit that found the gateway idle gives the right, and lists no override.
            let is_in_service = port.right == Right::Write && port.has_had_an_answer;
            let must_wait = self.saves.lacks_an_override && !is_in_service;
            port.right = match permits.rights.to(&port.device, assigned, out) {
                Right::Failsafe | Right::Write if must_wait => Right::IfVacant,
                right => right,
            };
            // Only a permit of this start tells a device that has left the grid model from one that has moved.
            if permits.has_one() || served.contains(&port.device) {
                port.pay(permits.letting_go.holds(&port.device), out);
            }
            let leased = port.last().filter(|last| last.lease.is_some()).map(|last| last.revision);
            if port.right == Right::None && port.let_go(out) {
                let leased = leased.filter(|_| permits.letting_go.may_wait_for(&port.device));
                port.undelivered = leased.map(|revision| (revision, port.declared_failsafe()));
                leaving.insert(port.device.clone());
            }
        }
        for device in leaving {
            out.notice(format!("lets go of {device}"));
            permits.letting_go.await_driver(device.clone());
            out.actions.push_back(Action::LetGo(device));
        }
        permits.letting_go.tell_the_driver_whether_to_wait(out);
    }

    pub fn note_let_go(&mut self, device: &DeviceName) {
        while let Some(port) = self.ports.find_mut(device, |port| port.device == *device && port.undelivered.is_some())
        {
            port.undelivered = None;
        }
    }

    #[cfg(test)]
    pub fn permit_all(&mut self, number: u64) {
        (self.number, self.saves.whole_up_to) = (number, Revision(u64::MAX));
        self.ports.iter_mut().for_each(|port| (port.right, port.writer.number) = (Right::Write, number));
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
