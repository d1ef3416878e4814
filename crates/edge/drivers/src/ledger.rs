//! What all drivers share: the newest write to each output, its status, and the way back to the gateway.

mod bequests;
mod telling;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::overrides::Allowed;
use poletop_plan::write::{Delivery, OwnTimer, Sending};
use telling::Findings;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::interface::OutputName;
use crate::roster::Roster;
use crate::waiting::{self, Giver};
use crate::{Event, Sample, Source, Status, Write, now};

/// A write has failed once this many attempts at it have. It is still tried, but nobody waits for it.
pub const MOST_FAILURES: u8 = 3;
/// How long a device's last fail-safe is tried, however quickly each attempt fails.
pub const LONGEST_FAREWELL: Duration = Duration::from_secs(5);
/// A device's own timer may end just as its fail-safe is written, and switch that off. A poll or two will show it.
const CONFIRMATION: Duration = Duration::from_millis(500);

/// Drivers read a write from here just before they send it, and keep no queue. That is why none can go back.
pub struct Ledger {
    pub roster: Rc<Roster>,
    outputs: RefCell<BTreeMap<OutputName, Entry>>,
    /// What overrides allow each output.
    bounds: RefCell<BTreeMap<OutputName, Allowed>>,
    /// What is known of those that have yet to be written.
    unwritten: RefCell<BTreeMap<OutputName, Findings>>,
    /// As the gateway was last told, but for the devices that have lost the leases which they were left.
    own_timers: RefCell<BTreeMap<DeviceName, OwnTimer>>,
    unleased: RefCell<std::collections::BTreeSet<DeviceName>>,
    pub samples: Giver,
    statuses: UnboundedSender<Event>,
    wake: Box<dyn Fn()>,
}

struct Entry {
    write: Write,
    findings: Findings,
    /// When the equipment first needed nothing more for this write.
    arrived: Option<Duration>,
    failures: u8,
    /// If it is a command that the device may have carried out without saying so: until when it must not be sent again.
    in_doubt: Option<Duration>,
    /// What has become of it, if it is a command that cannot be read back.
    sending: Option<Sending>,
    /// When a driver said so, if it is not only an earlier record.
    told: Option<Duration>,
    /// It is pending, and the gateway has recorded that.
    is_recorded: bool,
    /// Once it has arrived, the output is written no more.
    is_last: bool,
    /// An unnumbered fail-safe is not kept in force. It is sent only if the device shows no setpoint at all, which no other
    /// gateway would leave so.
    is_resting: bool,
    /// The device may be another gateway's, so what it holds is no fault.
    is_only_if_vacant: bool,
    spared: Option<Spared>,
    /// Whether the gateway has been told what the device held before this write.
    is_found: bool,
    /// The last value that the gateway was told the output has in place of this write's.
    moved_to: Option<Number>,
}

pub const LEFT: &str = "it holds another value, which its gateway leaves until it has a permit";

/// The values that a fail-safe does not replace, if the device is read to have one.
#[derive(Clone, Copy, PartialEq)]
pub struct Spared {
    pub lower: bool,
    pub unleased: bool,
    /// Any that is not read back, at a client of the socket. That has the fail-safe of its last write, which may be newer.
    pub unknown: bool,
}

impl Entry {
    fn is_settled(&self) -> bool {
        let is_tried = self.arrived.is_some() || self.failures >= MOST_FAILURES || self.in_doubt.is_some();
        is_tried || self.is_resting || self.write.is_left_alone(now())
    }

    fn is_owed(&self) -> bool {
        self.write.lease.is_some() && self.arrived.is_none() && !self.is_resting
    }

    /// Whether it is still sent only because it is being confirmed.
    fn is_ending(&self) -> bool {
        (self.is_last || self.write.is_unnumbered()) && self.arrived.is_some() && !self.is_resting
    }
}

impl Ledger {
    pub fn new(samples: Giver, statuses: UnboundedSender<Event>, wake: Box<dyn Fn()>) -> Ledger {
        let (roster, outputs, bounds, unwritten, own_timers, unleased) = Default::default();
        Ledger { roster, outputs, bounds, unwritten, own_timers, unleased, samples, statuses, wake }
    }

    /// One whose samples and statuses go nowhere.
    pub fn unheard(roster: Rc<Roster>) -> Ledger {
        Ledger { roster, ..Ledger::new(waiting::samples().0, unbounded_channel().0, Box::new(|| ())) }
    }

    pub fn record(&self, name: OutputName, write: Write) {
        let mut outputs = self.outputs.borrow_mut();
        let findings = outputs.remove(&name).map(|entry| entry.findings);
        let findings = findings.or_else(|| self.unwritten.borrow_mut().remove(&name)).unwrap_or_default();
        let earlier = write.hold.and_then(|hold| hold.earlier);
        outputs.insert(
            name,
            Entry {
                sending: earlier,
                told: None,
                is_recorded: false,
                write,
                findings,
                arrived: None,
                failures: 0,
                in_doubt: None,
                is_last: false,
                is_resting: false,
                is_only_if_vacant: false,
                spared: None,
                is_found: false,
                moved_to: None,
            },
        );
    }

    pub fn record_if_vacant(&self, name: OutputName, write: Write) {
        self.record(name.clone(), write);
        self.update(&name, |entry| (entry.is_resting, entry.is_only_if_vacant) = (true, true));
    }

    /// From now on the newest write is sent only if the device shows no setpoint, and not at all if it is the output's last.
    pub fn rest(&self, name: &OutputName) {
        self.update(name, |entry| entry.is_resting = true);
        if self.outputs.borrow().get(name).is_some_and(|entry| entry.is_last) {
            self.forget_output(name);
        }
    }

    pub fn spare(&self, name: &OutputName, spared: Option<Spared>) {
        self.update(name, |entry| entry.spared = spared);
    }

    /// What the newest write must not replace, with its value.
    pub fn spared(&self, name: &OutputName) -> Option<(Spared, Number)> {
        self.outputs.borrow().get(name).and_then(|entry| Some((entry.spared?, entry.write.value)))
    }

    /// Whether a write that must not raise it spares what it has. Only a limit has a safer side, and a stop spares no other.
    pub fn spares(&self, name: &OutputName, is_read: bool, is_lower: bool) -> bool {
        if *name.1 == *poletop_plan::vocabulary::LIMIT { is_lower } else { is_read && !self.allowed(name).is_pinned() }
    }

    /// The newest write is about to be sent or withheld.
    pub fn note_found(&self, name: &OutputName, held: Option<Number>) {
        self.update(name, |entry| {
            if !std::mem::replace(&mut entry.is_found, true) {
                self.report(Event::Found { device: name.0.clone(), output: name.1.clone(), held });
            }
        });
    }

    /// The newest write cannot go before a poll, so it must not keep that from its turn.
    pub fn await_a_read(&self, name: &OutputName) {
        self.update(name, |entry| entry.failures = MOST_FAILURES);
    }

    /// Whether the newest write is to be sent only if the device shows no setpoint.
    pub fn is_resting(&self, name: &OutputName) -> bool {
        self.outputs.borrow().get(name).is_some_and(|entry| entry.is_resting)
    }

    /// The value of a resting write, if the gateway reports that as in force.
    pub fn presumed(&self, name: &OutputName) -> Option<Number> {
        self.outputs.borrow().get(name).filter(|entry| !entry.is_only_if_vacant).map(|entry| entry.write.value)
    }

    /// The device shows no setpoint.
    pub fn rouse(&self, name: &OutputName) {
        self.note_found(name, None);
        self.update(name, |entry| (entry.is_resting, entry.arrived, entry.failures) = (false, None, 0));
    }

    /// The newest write is the output's last. It `is_polled` if a Modbus driver has it.
    pub fn leave_alone(&self, name: &OutputName, is_polled: bool) {
        self.update(name, |entry| entry.is_last = true);
        if self.is_resting(name) {
            self.outputs.borrow_mut().remove(name);
        }
        self.end_if_confirmed(name, if is_polled { CONFIRMATION } else { Duration::ZERO });
    }

    /// A renewal may have waited for a busy processor. No lease that has ended meanwhile is brought back.
    pub fn renew(&self, name: &OutputName, expires: Duration, taken: Option<Duration>) {
        self.update(name, |Entry { write, .. }| {
            if write.has_expired(now()) {
                self.report(Event::LateRenewal {
                    device: name.0.clone(),
                    output: name.1.clone(),
                    version: write.version,
                });
            } else {
                write.renew(expires);
                taken.into_iter().for_each(|taken| write.rest_on(taken));
            }
        });
    }

    pub fn newest(&self, name: &OutputName) -> Option<Write> {
        self.outputs.borrow().get(name).map(|entry| entry.write.clone())
    }

    pub fn outputs(&self) -> Vec<OutputName> {
        self.outputs.borrow().keys().cloned().collect()
    }

    pub fn outputs_of(&self, device: &DeviceName) -> Vec<OutputName> {
        let outputs = self.outputs.borrow();
        let from_first = outputs.range((device.clone(), "".into())..).map(|(name, _)| name);
        from_first.take_while(|name| name.0 == *device).cloned().collect()
    }

    /// Whether every write has arrived or failed.
    pub fn is_settled(&self) -> bool {
        self.outputs.borrow().values().all(Entry::is_settled)
    }

    /// Failures are quick, so if the device `is_polled` they do not end the wait for a fail-safe.
    pub fn is_settled_for(&self, device: &DeviceName, is_polled: bool) -> bool {
        let is_over = |entry: &Entry| entry.is_settled() && !entry.is_ending() && !(is_polled && entry.is_owed());
        self.outputs_of(device).iter().all(|name| is_over(&self.outputs.borrow()[name]))
    }

    /// Whether a write with a lease is still owed to the device, which has not refused it.
    pub fn is_out_of_reach(&self, device: &DeviceName) -> bool {
        self.has_any(device, |it| it.is_owed() && !matches!(it.findings.status, Some(Status::Unsupported(_))))
    }

    /// Whether some are owed, and it has refused each.
    pub fn has_refused(&self, device: &DeviceName) -> bool {
        self.has_any(device, Entry::is_owed) && !self.is_out_of_reach(device)
    }

    fn has_any(&self, device: &DeviceName, is_picked: impl Fn(&Entry) -> bool) -> bool {
        self.outputs_of(device).iter().any(|name| is_picked(&self.outputs.borrow()[name]))
    }

    /// No driver will send the device anything more, until it is given a new write.
    pub fn forget(&self, device: &DeviceName) {
        self.outputs_of(device).iter().for_each(|name| self.forget_output(name));
    }

    pub fn forget_output(&self, name: &OutputName) {
        self.outputs.borrow_mut().remove(name);
    }

    /// Whether the device has leased outputs, and each has taken its fail-safe.
    pub fn is_left_safe(&self, device: &DeviceName) -> bool {
        let (names, outputs) = (self.outputs_of(device), self.outputs.borrow());
        let mut leased = names.iter().map(|name| &outputs[name]).filter(|it| it.write.lease.is_some()).peekable();
        leased.peek().is_some() && leased.all(|it| it.write.source != Source::Rule && it.arrived.is_some())
    }

    pub fn has_arrived(&self, name: &OutputName) -> bool {
        self.outputs.borrow().get(name).is_some_and(|entry| entry.arrived.is_some())
    }

    /// Whether the newest write is a fail-safe that has neither arrived nor failed.
    pub fn owes_failsafe(&self, name: &OutputName) -> bool {
        self.outputs.borrow().get(name).is_some_and(|entry| entry.write.source != Source::Rule && !entry.is_settled())
    }

    /// A Modbus driver says this again after each poll that finds nothing to put right.
    pub fn note_arrival(&self, name: &OutputName) {
        if !self.has_arrived(name) {
            self.note_lease(name);
        }
        self.learn(name, |entry| _ = entry.arrived.get_or_insert_with(now));
        self.end_if_confirmed(name, CONFIRMATION);
    }

    /// An unnumbered fail-safe, or a last write, is not kept in force for more than this long after it has arrived.
    fn end_if_confirmed(&self, name: &OutputName, span: Duration) {
        let is_over = |entry: &Entry| entry.is_ending() && entry.arrived.is_some_and(|at| now() >= at + span);
        if self.outputs.borrow().get(name).is_some_and(is_over) {
            self.set_status(name, Status::Written);
            self.update(name, |entry| entry.is_resting = true);
            if self.outputs.borrow()[name].is_last {
                self.tell_of_the_last(name);
                self.forget_output(name);
            }
        }
    }

    /// Whatever the device has answered, a command is not sent again without a look at it.
    pub fn note_tried(&self, name: &OutputName, version: u64, in_doubt: Option<Duration>) {
        self.update(name, |entry| {
            if let Some(hold) = entry.write.hold.as_mut().filter(|_| entry.write.version == version) {
                (hold.may_be_in_force, entry.in_doubt) = (true, in_doubt);
            }
        });
    }

    /// Tells the gateway, if that is news of the newest write. So it is that an earlier command went to this very place.
    pub fn note_delivery(&self, name: &OutputName, version: u64, sending: Sending) {
        self.update(name, |entry| {
            let known = [sending, Sending { delivery: Delivery::Acknowledged, ..sending }];
            let is_news = entry.told.is_none() || entry.sending.is_none_or(|it| !known.contains(&it));
            if is_news && entry.write.version == version {
                (entry.sending, entry.told, entry.is_recorded) = (Some(sending), Some(now()), false);
                let (device, output) = name.clone();
                self.report(Event::Delivery { device, output, version, sending });
            }
        });
    }

    pub fn sending(&self, name: &OutputName) -> Option<Sending> {
        self.outputs.borrow().get(name)?.sending
    }

    /// The gateway has recorded that this command is pending, or the device was too busy for it and it still is.
    pub fn note_recorded(&self, name: &OutputName, version: u64, sending: Sending) {
        self.update(name, |entry| {
            let is_unsent = entry.sending == Some(sending) || entry.told.is_none();
            if entry.write.version == version && is_unsent && entry.sending.is_some_and(|it| it.place == sending.place)
            {
                (entry.sending, entry.is_recorded) = (Some(sending), true);
                entry.told.get_or_insert_with(now);
            }
        });
    }

    pub fn is_recorded(&self, name: &OutputName) -> bool {
        self.outputs.borrow().get(name).is_some_and(|entry| entry.is_recorded)
    }

    /// Since when the newest command has waited to be recorded.
    pub fn unrecorded_since(&self, name: &OutputName) -> Option<Duration> {
        let outputs = self.outputs.borrow();
        let entry = outputs.get(name).filter(|entry| !entry.is_recorded && !entry.write.is_left_alone(now()))?;
        entry.told.filter(|_| entry.sending.is_some_and(|it| it.delivery == Delivery::Pending))
    }

    /// The recorded command is leaving. If its driver is ended before it has an answer, the next one finds its outcome unknown.
    pub fn note_departure(&self, name: &OutputName) {
        self.update(name, |entry| {
            entry.sending = entry.sending.map(|sending| Sending { delivery: Delivery::Unknown, ..sending });
            (entry.told, entry.is_recorded) = (None, false);
        });
    }

    /// The output is now at this place. If its command went to another, nobody knows whether this is the same equipment.
    pub fn note_place(&self, name: &OutputName, place: impl Fn() -> u64) {
        self.update(name, |entry| {
            if let Some(elsewhere) = entry.sending.take_if(|it| it.place.is_some_and(|old| old != place())) {
                let is_in_doubt = !matches!(elsewhere.delivery, Delivery::Failed | Delivery::Pending);
                entry.sending = is_in_doubt.then_some(Sending { delivery: Delivery::Unknown, place: None });
                (entry.arrived, entry.in_doubt, entry.failures, entry.is_recorded) = (None, None, 0, false);
            }
        });
    }

    pub fn in_doubt(&self, name: &OutputName) -> Option<Duration> {
        self.outputs.borrow().get(name)?.in_doubt
    }

    pub fn end_doubt(&self, name: &OutputName) {
        self.update(name, |entry| entry.in_doubt = None);
    }

    pub fn note_failure(&self, name: &OutputName) {
        self.update(name, |entry| entry.failures = entry.failures.saturating_add(1));
    }

    /// The newest write has arrived, or else is not worth waiting for.
    pub fn settle(&self, name: &OutputName, status: Status) {
        match status {
            Status::Written => self.note_arrival(name),
            _ => self.update(name, |entry| entry.failures = MOST_FAILURES),
        }
        self.set_status(name, status);
        self.end_if_confirmed(name, Duration::ZERO);
    }

    fn update(&self, name: &OutputName, change: impl FnOnce(&mut Entry)) {
        self.outputs.borrow_mut().get_mut(name).map(change);
    }

    pub fn report(&self, event: Event) {
        if self.statuses.send(event).is_ok() {
            (self.wake)();
        }
    }

    /// The device has lost its driver.
    pub fn set_unreachable(&self, device: &DeviceName, reason: &str) {
        for name in self.outputs_of(device) {
            self.settle(&name, Status::Unreachable(reason.into()));
        }
    }

    pub fn deliver(&self, samples: Vec<Sample>) {
        if !samples.is_empty() && self.samples.give(samples) {
            (self.wake)();
        }
    }
}
