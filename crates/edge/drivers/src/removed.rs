//! Equipment that has left the configuration without its fail-safes, because it or its gateway was down.
//!
//! It is written nothing but the fail-safes of the gateway's own writes to that device. So it is left alone if the device has
//! become another gateway's.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::DeviceName;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::config::Unit;
use crate::hub::{Task, drive};
use crate::interface::OutputName;
use crate::ledger::Ledger;
use crate::modbus::{Lines, Seat, lapse_of};
use crate::roster::Roster;
use crate::{Write, now};

/// Other equipment may be given the address in time, so a device that does not answer is not tried for ever.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(24 * 60 * 60);
/// A device may refuse its fail-safe while it starts.
const LONGEST_REFUSAL: Duration = Duration::from_secs(60);
const GLANCE: Duration = Duration::from_millis(50);

pub struct Removals {
    pub roster: Rc<Roster>,
    /// The gateway's writes.
    ledger: Rc<Ledger>,
    lines: Rc<Lines>,
    /// The units of the configuration.
    present: RefCell<Vec<Unit>>,
    removed: RefCell<Vec<Removed>>,
    /// Whether the gateway has made good all that its last start may have left. Until then more fail-safes may come.
    pub is_start_over: Cell<bool>,
    added: Notify,
}

struct Removed {
    unit: Unit,
    /// The fail-safes that it has yet to take. It reports nothing, since a new entry may have the device.
    owed: Rc<Ledger>,
    /// Its outputs that have been owed one, or are another unit's now.
    known: BTreeSet<Arc<str>>,
    /// There is one only while something is owed, since some devices take one connection.
    session: Option<Task>,
    since: Duration,
    last_out_of_reach: Duration,
}

impl Removals {
    /// Every unit of the roster counts as removed, until [`Removals::follow`] finds it in the configuration.
    pub fn new(roster: Rc<Roster>, ledger: Rc<Ledger>, lines: Rc<Lines>) -> Removals {
        let removed = RefCell::new(roster.units().into_iter().map(|unit| Removed::new(unit, &roster)).collect());
        Removals {
            roster,
            ledger,
            lines,
            present: RefCell::default(),
            removed,
            is_start_over: false.into(),
            added: Notify::new(),
        }
    }

    pub fn follow(&self, present: &[Unit]) {
        self.removed.borrow_mut().retain(|removed| !present.iter().any(|unit| unit.succeeds(&removed.unit)));
        self.give_up(|removed| present.iter().any(|unit| unit.clashes_on_its_port_with(removed)));
        self.present.replace(present.to_vec());
        self.tidy_the_roster();
        self.review();
    }

    /// A value that stands still is only renewed, so each write in force is looked at again when the equipment changes.
    fn review(&self) {
        self.ledger
            .outputs()
            .iter()
            .filter(|name| !self.ledger.is_resting(name))
            .for_each(|name| self.note_write(name));
    }

    /// A unit that was taken out while it ran has made its attempt.
    pub fn note_departure(&self, unit: &Unit, has_its_failsafes: bool) {
        let present = self.present.borrow();
        if present.iter().any(|it| it.succeeds(unit)) || !self.roster.has(unit) {
            return;
        }
        if has_its_failsafes && self.is_start_over.get() {
            self.roster.remove(|listed| listed.succeeds(unit));
            return self.tidy_the_roster();
        }
        self.removed.borrow_mut().push(Removed::new(unit.clone(), &self.roster));
        self.review();
        self.added.notify_one();
    }

    /// The ledger has a new write for this output.
    pub fn note_write(&self, name: &OutputName) {
        for removed in self.removed.borrow_mut().iter_mut() {
            removed.follow(name, &self.ledger);
            removed.give_way_to(name, &self.present.borrow());
        }
    }

    pub fn has(&self, device: &DeviceName) -> bool {
        self.removed.borrow().iter().any(|it| it.unit.device == *device)
    }

    pub fn owes_a_failsafe(&self, device: &DeviceName) -> bool {
        self.removed.borrow().iter().any(|it| it.unit.device == *device && it.is_owed())
    }

    /// Those that are picked are written no more.
    pub fn give_up(&self, is_picked: impl Fn(&Unit) -> bool) {
        self.forget(|removed| is_picked(&removed.unit));
    }

    fn forget(&self, is_picked: impl Fn(&Removed) -> bool) {
        for removed in self.removed.borrow_mut().extract_if(.., |removed| is_picked(removed)) {
            let Unit { device, link, .. } = &removed.unit;
            if removed.is_owed() {
                tracing::warn!(%device, %link, "a device that was removed is given up, and has not taken its fail-safe");
            }
            self.roster.remove(|listed| listed.succeeds(&removed.unit));
            self.tidy_the_roster();
        }
    }

    fn tidy_the_roster(&self) {
        self.roster.forget_all_but(&self.present.borrow());
    }

    pub async fn serve(&self) {
        loop {
            while self.removed.borrow().is_empty() {
                self.added.notified().await;
            }
            self.removed.borrow_mut().iter_mut().for_each(|removed| removed.attend(&self.lines));
            self.forget(|removed| if removed.is_owed() { removed.is_hopeless() } else { self.is_start_over.get() });
            sleep(GLANCE).await;
        }
    }
}

impl Removed {
    fn new(unit: Unit, roster: &Rc<Roster>) -> Removed {
        let (owed, known, since) = (Rc::new(Ledger::unheard(roster.clone())), BTreeSet::new(), now());
        Removed { unit, owed, known, session: None, since, last_out_of_reach: since }
    }

    /// What is still owed is the fail-safe of the newest write, which an override or a deploy may have changed.
    fn follow(&mut self, name @ (device, output): &OutputName, ledger: &Ledger) {
        let is_its_own = *device == self.unit.device && self.unit.outputs().contains(output);
        let Some(lapse) = ledger.newest(name).filter(|_| is_its_own).as_ref().and_then(lapse_of) else { return };
        self.owed.bound(name.clone(), ledger.allowed(name));
        let spared = ledger.spared(name);
        let is_outdated = |owed: Write| owed.value != lapse.value || self.owed.spared(name) != spared;
        if self.known.insert(output.clone()) || self.owed.newest(name).is_some_and(is_outdated) {
            self.owed.record(name.clone(), lapse);
            self.owed.leave_alone(name, true);
            self.owed.spare(name, spared.map(|(spared, _)| spared));
            self.last_out_of_reach = now();
        }
    }

    /// A fail-safe must not land on top of what a unit of the configuration writes to the same register.
    fn give_way_to(&mut self, (written, output): &OutputName, present: &[Unit]) {
        let Some(successor) = present.iter().find(|unit| unit.device == *written) else { return };
        for own in self.unit.outputs().into_iter().filter(|own| self.unit.shares_a_register(own, successor, output)) {
            self.owed.forget_output(&(self.unit.device.clone(), own.clone()));
            self.known.insert(own);
        }
    }

    fn is_owed(&self) -> bool {
        !self.owed.outputs().is_empty()
    }

    fn attend(&mut self, lines: &Rc<Lines>) {
        if self.owed.is_out_of_reach(&self.unit.device) {
            self.last_out_of_reach = now();
        }
        if !self.is_owed() {
            self.session = None;
        } else if self.session.is_none() {
            let Unit { device, link, .. } = &self.unit;
            tracing::info!(%device, %link, "a device that was removed is still owed its fail-safe");
            let (seat, line) = (Rc::new(Seat::new(self.unit.clone(), self.owed.clone())), lines.join(link));
            seat.farewell_began.set(Some(now()));
            self.session = Some(Task::spawn(async move { _ = drive(seat, line).await }));
        }
    }

    fn is_hopeless(&self) -> bool {
        now() >= (self.since + LONGEST_SILENCE).min(self.last_out_of_reach + LONGEST_REFUSAL)
    }
}
