//! Outputs that no plan serves any more, and the fail-safes that they are still due.
//!
//! A deploy that drops an output leaves it in the assignment as its last fail-safe. It is written that once, and is then left alone
//! unless an override bounds it. An output that leaves the assignment with its device, or is declared `hold`, is *owed* the end of any
//! lease that an earlier start may have left, which the disk or a permit tells.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use poletop_number::Number;
use poletop_plan::kept::{Memo, SavedState};
use poletop_plan::overrides::Allowed;
use poletop_plan::{Output, OutputKind, Revision};

use super::unclaimed::Unclaimed;
use super::{Outputs, Port, Right};
use crate::driver::Owed;
use crate::outside::Outside;
use crate::{Action, Instant, Source, Write};

/// Of an output that the assignment has only as its last fail-safe.
#[derive(Clone, Copy, Debug)]
pub struct Dropping {
    /// The deploy that dropped it.
    pub since: Revision,
    /// Whether an earlier start has given it that fail-safe.
    pub was_made_safe: bool,
    pub unclaimed: Option<Unclaimed>,
}

impl Outputs {
    /// The disk's assignment has just been followed. The last start may have left a setpoint at each output that it served, and at
    /// those that the disk lists.
    pub fn note_owed_failsafes(&mut self, out: &Outside) {
        for port in &mut self.ports {
            match &mut port.dropping {
                Some(dropping) => dropping.was_made_safe |= dropping.unclaimed.is_none(),
                None => port.writer.owed = port.assigned_failsafe(),
            }
        }
        self.ports.each(|port| port.note_bequest(out.now));
        for Owed { device, name, revision, failsafe } in out.disk.saved().owed.iter().cloned() {
            let port = self.find_or_add(
                &Output { device, name, kind: OutputKind::leased(failsafe), awaits_reports: false },
                out.now,
            );
            let port = &mut self.ports[port];
            (port.writer.owed, port.kept_failsafe) = (Some((revision, failsafe)), Some((revision, failsafe)));
            port.dropping = port.dropping.map(|it| Dropping { was_made_safe: false, ..it });
            port.owe_its_own(failsafe);
        }
    }

    /// A permit has just made the gateway the holder of this row's device. The keepers know of its last plan, and the disk may not.
    pub fn hear_of_a_debt(&mut self, row: &SavedState, now: Instant) {
        let Some(failsafe) = Memo::Owed.of(row) else { return };
        let (device, name, revision) = (row.device.clone(), row.name.clone(), row.stamp.revision());
        let port =
            self.find_or_add(&Output { device, name, kind: OutputKind::leased(failsafe), awaits_reports: false }, now);
        let port = &mut self.ports[port];
        if port.last().is_none() {
            let own = port.writer.owed.filter(|own| own.0 >= revision);
            port.writer.owed = own.or(Some((revision, failsafe)));
            // No plan will come to say what the bound was.
            port.scheduled.lacks_its_rows |= own.is_none() && Memo::MayBeBounded.of(row).is_some();
            port.bequest = None;
        }
    }

    /// Those that were left at some value other than 0 with no word of them in the assignment, though it has their devices.
    /// A restore on keepers that never knew of an output does that.
    pub fn forgotten(&self) -> impl Iterator<Item = &Port> {
        let is_left = |it: &&Port| {
            it.assigned.is_none() && it.last().is_some_and(|it| it.hold.is_none() && it.value != Number::ZERO)
        };
        let assigned = LazyCell::new(|| {
            BTreeSet::from_iter(self.ports.iter().filter(|it| it.assigned.is_some()).map(|it| &it.device))
        });
        self.ports.iter().filter(is_left).filter(move |it| assigned.contains(&it.device))
    }

    /// Has the disk list each fail-safe that would be due if the gateway died now, and that its assignment would not tell the next start of.
    pub(super) fn save_owed_failsafes(&self, out: &mut Outside) {
        let debt = |port: &Port| {
            let (revision, failsafe) = port.debt()?;
            Some(Owed { device: port.device.clone(), name: port.name.clone(), revision, failsafe })
        };
        let owed = Vec::from_iter(self.ports.iter().filter_map(debt));
        if owed != out.disk.saved().owed {
            out.disk.change(|saved| saved.owed = owed);
        }
    }
}

impl Port {
    pub(super) fn debt(&self) -> Option<(Revision, Number)> {
        let running = || {
            let last = self.last().filter(|last| last.deadline().is_some())?;
            Some((last.revision, self.declared_failsafe()))
        };
        match (&self.assigned, self.dropping) {
            (_, Some(Dropping { unclaimed: Some(it), .. })) => self.assigned_failsafe().filter(|_| it.is_owed),
            (_, Some(_)) => self.failsafe_due(),
            (None, None) => {
                let (revision, failsafe) = self.writer.owed.or(self.undelivered).or_else(running)?;
                Some((revision, failsafe.min(self.bounding.allowed.bound(failsafe))))
            }
            (Some(_), None) if self.is_leased() => self.kept_failsafe,
            (Some(_), None) => self.writer.owed.or_else(running),
        }
    }

    /// Ends any lease of an earlier start, if no assignment will have that done. One whose device has become another's is owed nothing.
    pub(super) fn pay(&mut self, holds_the_device: bool, out: &mut Outside) {
        let Some((revision, failsafe)) = self.writer.owed else { return };
        match self.right {
            Right::None if !holds_the_device => {
                self.writer.owed = None;
                return;
            }
            Right::None => {}
            Right::Failsafe | Right::Write if self.assigned.is_none() => {}
            _ => return,
        }
        if self.assigned.is_none() && self.is_left_to_its_timer(out) {
            self.writer.owed = None;
            return;
        }
        // An override bounds the fail-safe, but is no reason to replace a settled value at a device that has left.
        if self.assigned.is_none() && self.bounding.is_overridden() {
            let (device, output) = (self.device.clone(), self.name.clone());
            out.actions.push_back(Action::Bound { device, output, allowed: Allowed::ANYTHING });
        }
        self.fail_safe_unnumbered(revision, failsafe, out);
    }

    /// The same for one that is now declared `hold`, once answers have had their turn. A command takes the place of that fail-safe.
    pub(super) fn pay_if_held(&mut self, out: &mut Outside) {
        if let (Some((revision, failsafe)), Right::Failsafe | Right::Write) = (self.writer.owed, self.right)
            && self.is_hold()
        {
            self.fail_safe_unnumbered(revision, failsafe, out);
        }
    }

    /// Whether a dropped output needs a numbered write, to have this value and keep it for as long as it must.
    pub(super) fn lacks_as_dropped(&self, failsafe: Number) -> bool {
        let is_kept = |last: &Write| last.value == failsafe && !last.is_unnumbered() && !self.writer.is_left_alone;
        self.writer.running_lease().is_none() && !self.last().is_some_and(is_kept)
    }

    /// Whether it has been dropped, and has nothing more to be written.
    pub(super) fn has_its_last_failsafe(&self) -> bool {
        let Some((dropping, (_, failsafe))) = self.dropping.zip(self.assigned_failsafe()) else { return false };
        let has_it = self.last().map_or(dropping.was_made_safe, |last| {
            (last.source, last.value) == (Source::Lapse, failsafe) && !last.is_unnumbered()
        });
        has_it && !self.bounding.is_overridden()
    }

    /// The output has been dropped or declared `hold`, so its fail-safe is kept in force only while it is overridden.
    pub(super) fn leave_alone(&mut self, out: &mut Outside) {
        self.watch(out);
        let is_over = self.last().is_some_and(|last| last.source == Source::Lapse) && !self.bounding.is_overridden();
        if self.writer.if_vacant.take().is_some() || is_over && !std::mem::replace(&mut self.writer.is_left_alone, true)
        {
            self.writer.tell(Action::LeaveAlone { device: self.device.clone(), output: self.name.clone() }, out);
        }
    }
}
