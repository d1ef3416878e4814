//! A long lease outlasts a restart, at equipment whose own timer would end it in the fail-safe.
//!
//! A gateway that stops leaves such a lease running, and its next start writes no fail-safe of its own until the lease must have ended.
//! The first answer then renews the value, by a write that says that it [may be in force](crate::Lease::may_be_in_force).

use std::time::Duration;

use poletop_plan::write::OwnTimer;
use poletop_plan::{DeviceName, Timing};
use poletop_protocol::timing::PATIENCE;

use super::{Outputs, Port, PortId};
use crate::authority::Right;
use crate::outside::Outside;
use crate::{Gateway, Instant};

impl Gateway {
    pub fn handle_own_timer(&mut self, device: DeviceName, timer: Option<OwnTimer>) {
        self.out.own_timers.remove(&device);
        self.out.own_timers.extend(timer.map(|timer| (device, timer)));
    }

    /// For a simulation in which every device has one.
    pub fn presume_own_timers(&mut self) {
        self.out.presumes_own_timers = true;
    }

    /// Has every lease renewed on readings from after this, which is about now. A calm scope would wait until most of each has
    /// gone, and that leaves too little for equipment that hears of a renewal only when it polls.
    pub fn renew_leases(&mut self, after: Instant) {
        self.devices.outputs.renewal_asked = Some(after);
    }

    /// It was `asked` to stop then. Has the leases renewed that it will leave running, and says whether any has yet to be.
    pub fn renew_what_it_will_leave(&mut self, asked: Instant) -> bool {
        let Gateway { devices, out, .. } = self;
        let is_old = |port: &Port| port.may_be_left(out) && port.basis.answered < asked - PATIENCE;
        let has_any = devices.outputs.ports().iter().any(is_old);
        devices.outputs.renewal_asked = has_any.then_some(asked);
        has_any
    }
}

impl Outputs {
    /// A plan with this timing has the output.
    pub fn note_timing(&mut self, port: PortId, timing: Timing) {
        for port in [port, port.own()] {
            let writer = &mut self.ports[port].writer;
            writer.slowest = writer.slowest.max(timing);
        }
    }
}

impl Port {
    fn has_own_timer(&self, left: Duration, out: &Outside) -> bool {
        out.presumes_own_timers || out.own_timers.get(&self.device).is_some_and(|timer| timer.ends(&self.name, left))
    }

    /// Whether it has a lease that would outlast a restart, and that its device would end.
    pub(super) fn may_be_left(&self, out: &Outside) -> bool {
        let left = self.last().and_then(|last| last.deadline()).map(|end| end - out.now);
        self.is_served() && left.is_some_and(|left| left > PATIENCE && self.has_own_timer(left, out))
    }

    /// The disk's assignment has it, so the last start may have left it a lease.
    pub(super) fn note_bequest(&mut self, now: Instant) {
        let timing = Some(self.writer.slowest).filter(|timing| timing.is_long());
        self.bequest = self.newest_plan().zip(timing.map(|timing| now + timing.lease()));
    }

    /// For a device that has left. Its timer has the fail-safe of that lease, and an old disk may have another.
    pub(super) fn is_left_to_its_timer(&self, out: &Outside) -> bool {
        self.bequest.is_some() && !self.bounding.is_overridden() && self.has_own_timer(self.writer.slowest.lease(), out)
    }

    /// With no permit it can obey no answer, so the lease that it was left must not go on for long. The rules may want a cut.
    pub(super) fn note_an_answer(&mut self, now: Instant) {
        if let Some((_, until)) = self.bequest.as_mut().filter(|_| self.right == Right::Failsafe) {
            *until = (*until).min(now + PATIENCE);
        }
    }

    /// Whether that lease is still to be left to the device. A change may have made its value or its fail-safe wrong.
    pub(super) fn keeps_its_bequest(&self, out: &mut Outside) -> bool {
        let declared = self.assigned.as_ref().and_then(|(revision, kind)| Some((*revision, kind.failsafe()?)));
        let is_unchanged = |revision| self.newest_plan() == Some(revision) && self.assigned_failsafe() == declared;
        let is_untouched = self.last().is_none() && self.is_served() && !self.bounding.is_overridden();
        self.bequest.is_some_and(|(revision, until)| {
            let has_own_timer = self.has_own_timer(self.writer.slowest.lease(), out);
            is_untouched && is_unchanged(revision) && has_own_timer && !out.has_come(until)
        })
    }
}
