//! A start leaves a long lease to its device's own timer, but the device may have restarted too. So the roster has about the value that
//! each was left with, and a device that shows another counts as having no timer until it has been written.

use poletop_number::Number;

use super::Ledger;
use crate::interface::OutputName;
use crate::{Event, now};

/// Of the value or the fail-safe, whichever is larger. It allows for rounding, and spares the disk.
const SLACK: f64 = 0.1;

impl Ledger {
    /// The newest write has arrived.
    pub(super) fn note_lease(&self, name @ (device, _): &OutputName) {
        let Some(timer) = self.own_timers.borrow().get(device).cloned() else { return };
        let Some(write) = self.newest(name).filter(|write| !write.is_unnumbered()) else { return };
        if self.unleased.borrow_mut().remove(device) {
            self.report(Event::OwnTimer(device.clone(), Some(timer)));
        }
        let is_long = write.deadline() > Some(now() + poletop_plan::Timing::USUAL.lease());
        let sizes = [write.value, write.failsafe().unwrap_or_default()].map(|it| it.to_f64().abs());
        self.roster.note_lease(name, is_long.then(|| (write.value.to_f64(), SLACK * sizes[0].max(sizes[1]))));
    }

    pub(super) fn check_the_bequest(&self, name @ (device, _): &OutputName, held: Number) {
        if self.roster.was_left_another(name, held.to_f64()) && self.unleased.borrow_mut().insert(device.clone()) {
            self.report(Event::OwnTimer(device.clone(), None));
        }
    }
}
