//! Tells the gateway each output's status, and the evidence for those that it watches, whenever either changes.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::evidence::{Evidence, Standing, Taken};
use poletop_plan::overrides::Allowed;
use poletop_plan::vocabulary::{BOUNDS_OF_POWER, DISCHARGE, LIMIT};
use poletop_plan::write::OwnTimer;

use super::{Entry, Ledger};
use crate::interface::OutputName;
use crate::witness::{Sight, Witness};
use crate::{Event, Status, now};

/// What is known of an output, which outlasts each write.
#[derive(Default)]
pub struct Findings {
    /// As its driver gave it, and as the gateway was told it.
    pub status: Option<Status>,
    told: Option<Status>,
    witness: Witness,
    /// Of a meter that is not its driver's, with when that last measured. It goes by those times, since it may be slow.
    meter: Option<Box<(Witness, Duration)>>,
    taken: Option<Taken>,
    watch: Option<Watch>,
}

#[derive(Default)]
struct Watch {
    /// When a write first arrived, of those from the one that was newest as the watch began, and the value of the last that has.
    arrival: Option<(Duration, Number)>,
    told: Option<Evidence>,
}

impl Entry {
    fn take_new_status(&mut self) -> Option<Status> {
        let Findings { status, told, witness, meter, .. } = &mut self.findings;
        let is_metered_above = || meter.as_deref().is_some_and(|(meter, at)| meter.has_long_exceeded(*at));
        let status = match status.clone()? {
            Status::Written if witness.has_long_exceeded(now()) || is_metered_above() => Status::Exceeded,
            status => status,
        };
        (told.replace(status.clone()).as_ref() != Some(&status)).then_some(status)
    }

    fn take_new_move(&mut self) -> Option<Number> {
        let (Sight::Holds(value), at) = self.findings.witness.sight else { return None };
        let is_over = self.write.is_left_alone(now()) && self.arrived.is_some_and(|arrived| arrived <= at);
        (is_over && value != self.moved_to.unwrap_or(self.write.value)).then(|| *self.moved_to.insert(value))
    }

    fn take_new_evidence(&mut self, output: &str) -> Option<Evidence> {
        let Findings { status, witness, meter, taken, watch, .. } = &mut self.findings;
        let Watch { arrival, told } = watch.as_mut()?;
        if let Some(arrived) = self.arrived {
            *arrival = Some((arrival.map_or(arrived, |(first, _)| first), self.write.value));
        }
        let evidence = match (*arrival, status) {
            (Some((since, sent)), _) => {
                let evidence = witness.evidence(sent, since, now());
                let is_judged = output == DISCHARGE && evidence.at_best != Standing::Unknown;
                let shortfall = |by: &Witness| by.power_below(evidence.value, now()).filter(|_| is_judged);
                // What a meter read before the write says nothing against a later power of the device's own.
                let meter = meter.as_deref().filter(|(_, at)| *at >= since || witness.measured(now()).is_none());
                let metered = meter.and_then(|(it, _)| it.power_above(evidence.value, now()).or(shortfall(it)));
                let rival = evidence.rival.or(shortfall(witness)).or(metered);
                let measured = witness.measured(now()).max(meter.and_then(|(it, _)| it.measured(now())));
                match evidence.at_best {
                    _ if rival.is_some() || measured.is_none_or(|at| at >= since) => {
                        Evidence { rival, taken: *taken, ..evidence }
                    }
                    // Its power agrees, but is from before the write.
                    Standing::Seen => Evidence { at_best: Standing::Unknown, ..evidence },
                    _ => evidence,
                }
            }
            (None, Some(Status::Unsupported(_))) => Evidence { at_best: Standing::Contradicted, ..Evidence::default() },
            (None, _) => Evidence::default(),
        };
        (told.replace(evidence) != Some(evidence)).then_some(evidence)
    }
}

impl Ledger {
    pub fn bound(&self, name: OutputName, allowed: Allowed) {
        self.update(&name, |entry| entry.findings.watch = None);
        self.bounds.borrow_mut().insert(name, allowed);
    }

    pub fn allowed(&self, name: &OutputName) -> Allowed {
        self.bounds.borrow().get(name).copied().unwrap_or_default()
    }

    pub fn watch(&self, name: &OutputName) {
        self.learn(name, |entry| entry.findings.watch = Some(Watch::default()));
    }

    /// It may be about an earlier write, so it settles nothing.
    pub fn set_status(&self, name: &OutputName, status: Status) {
        self.learn(name, |Entry { findings, .. }| {
            if matches!(status, Status::Unreachable(_)) {
                (findings.witness.sight, findings.taken) = ((Sight::Missed, now()), None);
            }
            findings.status = Some(status);
        });
    }

    /// The output was looked at no earlier than `at`.
    pub fn note_sight(&self, name: &OutputName, sight: Sight, at: Duration) {
        if let Sight::Holds(held) = sight {
            self.check_the_bequest(name, held);
        }
        self.learn(name, |entry| entry.findings.witness.sight = (sight, at));
    }

    /// Nothing is told until the next sight has been noted.
    pub fn note_reversion(&self, name: &OutputName, above_its_failsafe: Option<Number>) {
        self.update(name, |entry| entry.findings.witness.reverts_to = above_its_failsafe);
    }

    /// Nothing is told until the sight that shows it has been noted. A logger that has lost its inverter takes any write.
    pub fn note_taken(&self, name: &OutputName, taken: Taken) {
        self.update(name, |Entry { findings, arrived, .. }| {
            if findings.witness.alive.is_none_or(|alive| arrived.is_some_and(|arrived| arrived <= alive)) {
                findings.taken = Some(taken);
            }
        });
    }

    /// The output's last write is about to be forgotten, so nothing more will be seen of it.
    pub(super) fn tell_of_the_last(&self, name: &OutputName) {
        self.learn(name, |Entry { findings, write, .. }| {
            if findings.taken.is_none_or(|taken| (taken.version, taken.value) != (write.version, write.value)) {
                findings.witness.sight = (Sight::Mute, now());
                findings.taken = Some(Taken { version: write.version, value: write.value });
            }
            findings.witness.forget_power();
            findings.meter = None;
        });
    }

    /// This power may show that its device does not obey an output that bounds it. Nothing is told yet, since the new
    /// power must not be judged with an old sight.
    pub fn note_power(&self, device: &DeviceName, kw: Number, rated_kw: Option<Number>, taken: Duration) {
        self.for_each_bound_of_power(device, |findings, bound| match bound {
            Some(limit) => findings.witness.note_power(kw, rated_kw, limit, taken),
            None => findings.witness.forget_power(),
        });
    }

    /// The same from a meter that is not its driver's, which may have none to give.
    pub fn note_metered_power(&self, device: &DeviceName, kw: Option<Number>, taken: Duration) {
        if self.outputs_of(device).is_empty() {
            return;
        }
        self.for_each_bound_of_power(device, |Findings { witness, meter, .. }, bound| match kw.zip(bound) {
            _ if meter.as_deref().is_some_and(|(_, last)| taken < *last) => {}
            Some((kw, limit)) => {
                let (meter, last) = &mut **meter.get_or_insert_default();
                meter.note_power(kw, witness.size(), limit, taken);
                *last = taken;
            }
            None => *meter = None,
        });
        BOUNDS_OF_POWER.into_iter().for_each(|output| self.tell(&(device.clone(), output.into())));
    }

    /// With the most that it now allows, if anything, or else `None` if it has no say in this device's power.
    fn for_each_bound_of_power(&self, device: &DeviceName, note: impl Fn(&mut Findings, Option<Option<Number>>)) {
        let (mut outputs, mut unwritten) = (self.outputs.borrow_mut(), self.unwritten.borrow_mut());
        let has_a_limit = outputs.contains_key(&(device.clone(), LIMIT.into()));
        for output in BOUNDS_OF_POWER {
            let name = (device.clone(), output.into());
            let (findings, value) = match outputs.get_mut(&name) {
                Some(Entry { findings, write, is_resting, .. }) => {
                    (findings, (write.lease.is_some() && !*is_resting).then(|| write.value_at(now())))
                }
                None => (unwritten.entry(name).or_default(), None),
            };
            match output {
                LIMIT => note(findings, Some(value)),
                // A hybrid's power is its panels' too, so only its limit bounds that.
                _ if has_a_limit => note(findings, None),
                // A battery that is full cannot charge, and is not to blame.
                _ => note(findings, Some(value.map(|it| it.max(Number::ZERO)))),
            }
        }
    }

    /// See [`Witness::alive`]. Nothing is told yet, as with a power.
    pub fn note_life(&self, device: &DeviceName, alive: Option<Duration>) {
        for name in self.outputs_of(device) {
            self.update(&name, |entry| entry.findings.witness.alive = alive);
        }
    }

    /// The device answers, and has nothing to measure.
    pub fn note_idle(&self, device: &DeviceName) {
        for output in BOUNDS_OF_POWER {
            self.learn(&(device.clone(), output.into()), |entry| entry.findings.witness.note_idle(now()));
        }
    }

    pub fn note_own_timer(&self, device: &DeviceName, timer: Option<OwnTimer>) {
        let mut told = self.own_timers.borrow_mut();
        if told.get(device) != timer.as_ref() {
            told.remove(device);
            told.extend(timer.clone().map(|timer| (device.clone(), timer)));
            self.report(Event::OwnTimer(device.clone(), timer.filter(|_| !self.unleased.borrow().contains(device))));
        }
    }

    pub fn tell(&self, name: &OutputName) {
        self.learn(name, |_| {});
    }

    /// Makes a change, and tells the gateway what follows from it.
    pub(super) fn learn(&self, name: &OutputName, change: impl FnOnce(&mut Entry)) {
        self.update(name, |entry| {
            change(entry);
            if let Some(status) = entry.take_new_status() {
                self.report(Event::Status { device: name.0.clone(), output: name.1.clone(), status });
            }
            if let Some(value) = entry.take_new_move() {
                let ((device, output), version) = (name.clone(), entry.write.version);
                self.report(Event::Moved { device, output, version, value });
            }
            if let Some(evidence) = entry.take_new_evidence(&name.1) {
                self.report(Event::Evidence { device: name.0.clone(), output: name.1.clone(), evidence });
            }
        });
    }
}
