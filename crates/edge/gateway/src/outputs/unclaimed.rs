//! An output that no program has claimed. Only an override moves it, and it then goes back to what it had.
//!
//! The assignment has it as dropped, with its rating for a last fail-safe. What it is known to have had takes the place of that.

use poletop_number::Number;
use poletop_plan::overrides::LIMIT;
use poletop_plan::{DeviceName, Dropped, OutputKind};

use super::leftovers::Dropping;
use super::{Outputs, Port};

#[derive(Clone, Copy, Debug)]
pub struct Unclaimed {
    /// The assignment's value.
    rated: Number,
    /// What the driver found as an override came, or the fail-safe of a plan that the keepers have forgotten.
    own: Option<Number>,
    /// From when it may have been moved, until the driver has given it that value again. The disk lists it meanwhile.
    pub is_owed: bool,
    /// Whether the driver has done that, and has found nothing since.
    is_back: bool,
}

impl Unclaimed {
    /// `None` unless this start knows whether it is owed a value that it had.
    pub fn own_if_owed(self) -> Option<Option<Number>> {
        if self.is_back { Some(None) } else { self.own.filter(|_| self.is_owed).map(Some) }
    }
}

impl Outputs {
    /// What the equipment had, if it could be read, when the driver came to a write that must not raise it.
    pub fn note_found(&mut self, device: &DeviceName, output: &str, held: Option<Number>) {
        let Some(port) = self.ports.find_mut(device, |port| port.is(device, output)) else { return };
        if let Some(Unclaimed { rated, own, .. }) = port.unclaimed().filter(|_| port.writer.must_not_raise) {
            let held = held.map(|held| if output == LIMIT { held.min(rated) } else { held });
            port.owe_its_own(held.or(own).unwrap_or(rated));
            // The driver may have withheld it.
            port.writer.last = None;
        }
    }
}

impl Port {
    pub(super) fn unclaimed(&self) -> Option<Unclaimed> {
        self.dropping?.unclaimed
    }

    /// The assignment that has just been followed has it so. It had this fail-safe, and this `dropping`, in the one before.
    pub(super) fn follow_as_unclaimed(&mut self, rated: Number, failsafe: Option<Number>, before: Option<Dropping>) {
        let (unclaimed, was_made_safe) = match before {
            Some(Dropping { unclaimed: Some(it), was_made_safe, .. }) => (Unclaimed { rated, ..it }, was_made_safe),
            _ => {
                let written = self.last().and_then(|last| last.lease).map(|_| self.declared_failsafe());
                let owed = written.or(self.writer.owed.map(|(_, failsafe)| failsafe));
                (Unclaimed { rated, own: owed.or(failsafe), is_owed: owed.is_some(), is_back: false }, owed.is_none())
            }
        };
        self.set_unclaimed(unclaimed, was_made_safe);
    }

    pub(super) fn owe_its_own(&mut self, own: Number) {
        if let Some(unclaimed) = self.unclaimed() {
            self.set_unclaimed(Unclaimed { own: Some(own), is_owed: true, is_back: false, ..unclaimed }, false);
            self.writer.must_not_raise = false;
        }
    }

    /// An earlier start or another gateway found this. What the driver has found since may be an override's doing.
    pub(super) fn recall_its_own(&mut self, own: Number) {
        if self.unclaimed().is_some_and(|it| !it.is_back && it.own_if_owed() != Some(Some(own))) {
            self.owe_its_own(own);
            self.writer.last = None;
        }
    }

    /// It is then only tightened, until the driver has said what it had.
    pub(super) fn note_an_override(&mut self) {
        let Some(unclaimed) = self.unclaimed().filter(|it| !it.is_owed && self.bounding.is_overridden()) else {
            return;
        };
        self.writer.must_not_raise = true;
        self.set_unclaimed(unclaimed, false);
    }

    /// The equipment has taken the write with this version.
    pub(super) fn note_arrival(&mut self, version: u64) {
        let Some(unclaimed) = self.unclaimed() else { return };
        let failsafe = self.assigned_failsafe().map(|(_, failsafe)| failsafe);
        let is_back = self.last().is_some_and(|last| (last.version, Some(last.value)) == (version, failsafe));
        if is_back && !self.bounding.is_overridden() {
            self.set_unclaimed(Unclaimed { is_owed: false, is_back: true, ..unclaimed }, true);
        }
    }

    fn set_unclaimed(&mut self, unclaimed: Unclaimed, was_made_safe: bool) {
        self.dropping = Some(Dropping { since: Dropped::NEVER_SET, was_made_safe, unclaimed: Some(unclaimed) });
        if let Some((_, OutputKind::Leased { failsafe, .. })) = &mut self.assigned {
            *failsafe = unclaimed.own.unwrap_or(unclaimed.rated);
        }
    }
}
