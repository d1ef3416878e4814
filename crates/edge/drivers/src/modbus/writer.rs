//! Brings the outputs of one Modbus unit to their newest writes, one request at a time and fail-safes first.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use poletop_plan::evidence::Taken;
use poletop_plan::overrides::{Allowed, LIMIT};
use poletop_plan::write::{Delivery, Sending};
use tokio_modbus::ExceptionCode;

use super::late::{Left, Verdict};
use super::output::{Output, PATIENCE, lapse_of};
use super::{Equipment, READ_BACK_PERIOD, Seat, Turn, gate, may_have_acted, refusal};
use crate::config::Kind;
use crate::interface::OutputName;
use crate::witness::Sight;
use crate::{Source, Status, Write, now};

/// After this many requests in one turn, the poll and the other units on the line get theirs.
const MOST_WRITES_IN_A_TURN: usize = 8;
/// How long a device is left alone after it has answered "busy".
const AFTER_BUSY: Duration = Duration::from_millis(200);
/// A device that answers "busy" this many times running counts as unreachable.
const MOST_BUSY_ANSWERS: u32 = 25;
/// A command that can be sent only once goes only to a device that has answered as lately as this.
const LATELY: Duration = Duration::from_millis(500);
/// How long a device may take to show a command that it has said will take long.
const LONG_PATIENCE: Duration = Duration::from_secs(30);
/// A value that keeps moving must not hide for longer than this that a slow device ignores it.
const LONGEST_UNCHECKED: Duration = Duration::from_secs(10);
const NO_STEP: &str = "it cannot be set to any value that its overrides allow";
const OUT_OF_RANGE: &str = "the value is beyond the range of its register, so it is sent the nearest";
const ROUNDED_BEYOND: &str = "it rounds the value to beyond what its overrides allow";
const UNRECORDED: &str = "its command cannot be sent until the gateway's disk or the keepers have recorded it";

pub struct Writer {
    seat: Rc<Seat>,
    outputs: BTreeMap<OutputName, Output>,
    /// Outputs take turns, so that a busy one cannot starve another on a device that takes few writes.
    last_served: Option<OutputName>,
    busy_answers: u32,
    /// No request may be sent before this.
    pub next_write: Duration,
    /// Whether the last request got no answer.
    pub is_failing: bool,
    /// Whether the device was last measured to produce nothing.
    pub is_idle: bool,
    /// Whether a poll has done so since it last failed to answer.
    pub has_read_back: bool,
    /// Whether any poll has shown the limit. `None` before the first.
    shows_its_limit: Option<bool>,
}

impl Writer {
    pub fn new(seat: Rc<Seat>) -> Writer {
        let (outputs, last_served, busy_answers, next_write, is_failing) = Default::default();
        Writer {
            seat,
            outputs,
            last_served,
            busy_answers,
            next_write,
            is_failing,
            is_idle: false,
            has_read_back: false,
            shows_its_limit: None,
        }
    }

    /// Writes until the device must be given a rest, or no output needs more. Returns true in that last case.
    pub async fn write(&mut self, equipment: &mut impl Equipment, turn: &mut Turn<'_>) -> Result<bool> {
        for _ in 0..MOST_WRITES_IN_A_TURN {
            let has_room = turn.room() > self.yields_to_a_check(equipment).into();
            if now() < self.next_write || !has_room && !self.seat.is_urgent() {
                break;
            }
            if !self.send_one(equipment, turn).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether room must be left to read the outputs back. A new value goes first, since the lease of the one that it replaces is ending.
    fn yields_to_a_check(&self, equipment: &impl Equipment) -> bool {
        let Seat { ledger, unit, .. } = &*self.seat;
        let is_new = |name| !ledger.has_arrived(name) && !ledger.is_resting(name);
        let has_a_new_value = ledger.outputs_of(&unit.device).iter().any(is_new);
        equipment.unchecked_for() >= if has_a_new_value { LONGEST_UNCHECKED } else { READ_BACK_PERIOD }
    }

    /// Returns false if no output needed a request.
    async fn send_one(&mut self, equipment: &mut impl Equipment, turn: &mut Turn<'_>) -> Result<bool> {
        if !turn.last_answer().is_zero() {
            self.seat.heard.notify_one();
        }
        let ledger = self.seat.ledger.clone();
        let mut names = ledger.outputs_of(&self.seat.unit.device);
        let has_had_its_turn = |name: &OutputName| Some(name) <= self.last_served.as_ref();
        names.sort_by_key(|name| (!ledger.owes_failsafe(name), !equipment.is_midway(&name.1), has_had_its_turn(name)));
        for name in names {
            let wanted = self.wanted(equipment, &name);
            let is_a_stopgap = wanted.is_none();
            let Some(mut write) = wanted.or_else(|| self.stopgap(equipment, &name)) else {
                self.retract(&name);
                continue;
            };
            let is_blind = write.hold.is_some() && !equipment.reads_back(&name.1);
            if is_blind {
                let Some(recorded) = self.ready_command(equipment, turn, &name, write).await? else { continue };
                write = recorded;
                ledger.note_departure(&name);
            }
            let value = write.value_at(now());
            turn.is_firm = write.hold.is_some();
            let is_borne_out = self.is_idle && ledger.allowed(&name) == Allowed::ANYTHING;
            turn.must_send = self.output(&name).must_send(&write, equipment, is_borne_out, now());
            let outcome = equipment.write(turn, &write).await;
            turn.is_firm = false;
            if write.source == Source::Rule && outcome.as_ref().err().is_none_or(may_have_acted) {
                self.output(&name).left.note_sent(equipment.would_hold(&name.1, value).unwrap_or(value));
            }
            match is_blind.then(|| self.sending(&name, delivery(&outcome))) {
                Some(sending) if sending.delivery == Delivery::Pending => {
                    ledger.note_recorded(&name, write.version, sending)
                }
                Some(sending) => ledger.note_delivery(&name, write.version, sending),
                None => {}
            }
            if matches!(outcome, Ok(false)) {
                if !is_a_stopgap {
                    self.output(&name).note_arrival(&write, now());
                    self.note_arrival(&name, &write);
                }
                continue;
            }
            self.next_write = now() + self.seat.unit.write_gap;
            let in_doubt = doubt(&outcome, equipment.reads_back(&name.1), std::mem::take(&mut turn.was_deferred));
            let refusal = outcome.as_ref().err().and_then(refusal);
            if refusal != Some(ExceptionCode::ServerDeviceBusy) {
                ledger.note_tried(&name, write.version, in_doubt);
            }
            match refusal {
                Some(ExceptionCode::ServerDeviceBusy) => self.note_busy(&name)?,
                Some(code) => {
                    self.output(&name).note_refused(&write, value, now());
                    if code == ExceptionCode::IllegalDataValue {
                        self.output(&name).rule_out(value);
                    }
                    self.give_up(&name, Status::Unsupported(format!("it refused the write: {code}")));
                    self.last_served = Some(name);
                }
                None => {
                    self.note_outcome(name, outcome.map(drop))?;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Gives the command that cannot be read back, if it may go now. It must not have gone before, the device must be there,
    /// and the gateway must have recorded it.
    async fn ready_command(
        &mut self,
        equipment: &mut impl Equipment,
        turn: &mut Turn<'_>,
        name: &OutputName,
        write: Write,
    ) -> Result<Option<Write>> {
        let ledger = self.seat.ledger.clone();
        // It may have gone in an earlier start, or under an earlier entry of the configuration.
        match ledger.sending(name) {
            Some(Sending { delivery: Delivery::Acknowledged, .. }) => {
                ledger.note_delivery(name, write.version, self.sending(name, Delivery::Acknowledged));
                self.note_arrival(name, &write);
                return Ok(None);
            }
            Some(unknown @ Sending { delivery: Delivery::Unknown, .. }) => {
                ledger.note_delivery(name, write.version, unknown);
                ledger.note_tried(name, write.version, Some(Duration::MAX));
                return Ok(None);
            }
            Some(Sending { delivery: Delivery::Pending, .. }) if !ledger.is_recorded(name) => return Ok(None),
            _ => {}
        }
        if !turn.has_answered_within(LATELY) {
            let outcome = equipment.knock(turn, &name.1).await;
            self.note_outcome(name.clone(), outcome).inspect_err(|_| self.retract(name))?;
        }
        turn.connect_surely().await.inspect_err(|_| self.retract(name))?;
        // That took time, in which the command may have ended or been replaced.
        let newest =
            self.wanted(equipment, name).filter(|newest| newest.version == write.version && newest.hold.is_some());
        if newest.is_some() && !ledger.is_recorded(name) {
            ledger.note_delivery(name, write.version, self.sending(name, Delivery::Pending));
        }
        Ok(newest.filter(|_| ledger.is_recorded(name)))
    }

    fn sending(&self, name: &OutputName, delivery: Delivery) -> Sending {
        Sending { delivery, place: Some(self.seat.unit.place_of(&name.1)) }
    }

    /// A command that has been recorded cannot go after all, so a later start must not take it for one that may have.
    fn retract(&self, name: &OutputName) {
        let ledger = &self.seat.ledger;
        if ledger.is_recorded(name)
            && let Some(write) = ledger.newest(name)
        {
            ledger.note_delivery(name, write.version, self.sending(name, Delivery::Failed));
        }
    }

    fn output(&mut self, name: &OutputName) -> &mut Output {
        self.outputs.entry(name.clone()).or_default()
    }

    fn newest(&self, equipment: &impl Equipment, name: &OutputName) -> Option<Write> {
        let (write, allowed) = (self.seat.ledger.newest(name)?, self.seat.ledger.allowed(name));
        Some(if allowed == Allowed::ANYTHING { write } else { gate::pass(write, allowed, equipment) })
    }

    fn look_at_the_timer(&mut self, equipment: &impl Equipment, name @ (device, output): &OutputName) {
        if matches!(self.seat.unit.kind, Kind::Map(_)) || self.output(name).timer == Some(Some(true)) {
            return;
        }
        let needs_one = |write: &Write| write.deadline() > Some(now()) && write.failsafe() != Some(write.value);
        let Some(Write { value, .. }) = self.newest(equipment, name).filter(needs_one) else { return };
        let is_read = matches!(equipment.sight(output), Sight::Holds(_)) && equipment.last_sent(output) == Some(value);
        let is_shown = is_read.then(|| equipment.shows_a_timer(output));
        if self.output(name).timer.replace(is_shown) != Some(is_shown) {
            self.seat.ledger.roster.note_a_timer(device, is_shown);
        }
    }

    /// Its farewell is over, and it has not answered.
    pub fn note_late(&self) {
        let left =
            |output: &str| self.outputs.iter().find(|(name, _)| *name.1 == *output).map(|(_, it)| it.left.0.clone());
        self.seat.ledger.roster.note_late(&self.seat.unit, |output| left(output).unwrap_or_default());
    }

    /// Whether the newest write is a [late](super::late) fail-safe that is not to be sent, for now or for good.
    fn withholds_as_late(&mut self, equipment: &impl Equipment, name @ (device, output): &OutputName) -> bool {
        let seat = self.seat.clone();
        let Some(left) = seat.ledger.roster.left_at(&seat.unit, output).map(Left) else { return false };
        let Some(write) = self.newest(equipment, name).filter(|write| write.lease.is_some()) else { return false };
        if seat.is_leaving.get() {
            return true;
        }
        if seat.farewell_began.get().is_none() && !write.is_unnumbered() {
            // It is the gateway's again.
            seat.ledger.roster.forget_what_was_left(&seat.unit);
            return false;
        }
        let verdict = if self.has_read_back {
            let failsafe = equipment.would_hold(output, write.value).unwrap_or(write.value);
            left.judge(output, failsafe, equipment.sight(output), self.output(name).has_long_been_vacant(now()))
        } else {
            Verdict::Wait
        };
        match verdict {
            Verdict::Send => {}
            Verdict::Wait => seat.ledger.await_a_read(name),
            Verdict::GiveUp => {
                tracing::warn!(%device, %output, "other equipment may have a removed device's address, so it gets no fail-safe");
                seat.ledger.forget_output(name);
            }
        }
        verdict != Verdict::Send
    }

    fn wanted(&mut self, equipment: &impl Equipment, name: &OutputName) -> Option<Write> {
        if !self.seat.is_leaving.get() {
            self.seat.ledger.note_place(name, || self.seat.unit.place_of(&name.1));
        }
        if self.seat.ledger.is_resting(name) || self.seat.ledger.in_doubt(name).is_some_and(|until| now() < until) {
            return None;
        }
        if let Some(reason) = equipment.lacks(&name.1) {
            self.give_up(name, Status::Unsupported(reason));
            return None;
        }
        if self.withholds_as_late(equipment, name) {
            return None;
        }
        self.look_at_the_timer(equipment, name);
        if let Some((spared, value)) = self.seat.ledger.spared(name) {
            let held = if let Sight::Holds(held) = equipment.sight(&name.1) { Some(held) } else { None };
            let is_allowed = held.is_some_and(|it| self.seat.ledger.allowed(name).includes(it));
            let may_stay = equipment.last_sent(&name.1).is_none() && equipment.has_no_lease(&name.1) && is_allowed;
            if spared.unleased && may_stay && !self.seat.ledger.roster.hides_its_timer(&name.0) {
                self.seat.ledger.set_status(name, Status::Written);
                self.seat.ledger.rest(name);
                return None;
            }
            let is_lower = equipment.is_below(&name.1, value) && !equipment.is_near(&name.1, value);
            if spared.lower && self.seat.ledger.spares(name, held.is_some(), is_lower) {
                self.seat.ledger.note_found(name, held.or(Some(value)));
                self.seat.ledger.rest(name);
                return None;
            }
            let is_yet_to_be_read = self.shows_its_limit != Some(false)
                && equipment.reads_back(&name.1)
                && equipment.shown(&name.1).is_none();
            if spared.lower && is_yet_to_be_read && !self.seat.is_leaving.get() {
                self.seat.ledger.await_a_read(name);
                return None;
            }
            self.seat.ledger.note_found(name, held);
        }
        let (newest, has_arrived) = (self.newest(equipment, name)?, self.seat.ledger.has_arrived(name));
        let is_held = newest.hold.is_some();
        self.output(name).note_shown(equipment.shown(&name.1));
        let newest = if self.seat.is_leaving.get() { lapse_of(&newest)? } else { newest };
        let wanted = self.output(name).wanted(newest, has_arrived, now());
        if wanted.is_none() && !is_held {
            self.give_up(name, Status::Unsupported("it refused the write, and takes no fail-safe".into()));
        }
        wanted
    }

    /// As [`Output::stopgap`], if the output is overridden and has refused all that it may be sent.
    fn stopgap(&self, equipment: &impl Equipment, name: &OutputName) -> Option<Write> {
        let Seat { ledger, unit, .. } = &*self.seat;
        let is_overridden = ledger.allowed(name) != Allowed::ANYTHING && !ledger.is_resting(name);
        let output = self.outputs.get(name).filter(|_| is_overridden && !ledger.roster.is_late(unit))?;
        let newest = self.newest(equipment, name).filter(|_| equipment.lacks(&name.1).is_none())?;
        output
            .stopgap(&newest, ledger.allowed(name), equipment, now())
            .filter(|_| output.wanted(newest, false, now()).is_none())
    }

    /// Neither an older write nor a fail-safe that stands in for the newest is the newest's arrival.
    fn note_arrival(&self, name: &OutputName, write: &Write) {
        let is_newest =
            self.seat.ledger.newest(name).is_some_and(|it| (it.version, it.source) == (write.version, write.source));
        if is_newest && !self.seat.is_leaving.get() {
            self.seat.ledger.note_arrival(name);
        }
    }

    /// A unit that is leaving no longer speaks for its outputs.
    fn give_up(&self, name: &OutputName, status: Status) {
        if !self.seat.is_leaving.get() {
            self.seat.ledger.settle(name, status);
        }
    }

    /// The same output keeps its place, and is tried again.
    fn note_busy(&mut self, name: &OutputName) -> Result<()> {
        self.busy_answers += 1;
        self.next_write = self.next_write.max(now() + AFTER_BUSY);
        let is_too_busy = self.busy_answers.is_multiple_of(MOST_BUSY_ANSWERS);
        if is_too_busy {
            self.seat.ledger.note_failure(name);
        }
        ensure!(!is_too_busy, "it is always too busy for a write");
        Ok(())
    }

    /// The request was acknowledged, or got no answer.
    fn note_outcome(&mut self, name: OutputName, outcome: Result<()>) -> Result<()> {
        (self.busy_answers, self.is_failing) = (0, outcome.is_err());
        if self.is_failing {
            self.seat.ledger.note_failure(&name);
        }
        self.last_served = Some(name);
        outcome
    }

    /// A poll that follows the newest write shows what has become of that, since a device has no queue.
    fn note_taken(&self, equipment: &impl Equipment, name @ (_, output): &OutputName, sight: Sight) {
        let ledger = &self.seat.ledger;
        let Some(write) = ledger.newest(name).filter(|_| ledger.has_arrived(name)) else { return };
        let wanted = write.value_at(now());
        let has_it = || {
            equipment.shows(output, wanted) == Some(true)
                || equipment.has_rounded(output, wanted)
                || equipment.shows_last_step(output)
        };
        let value = match sight {
            Sight::Holds(held) | Sight::StuckAt(held) if !has_it() => held,
            Sight::Missed => return,
            _ => wanted,
        };
        ledger.note_taken(name, Taken { version: write.version, value });
    }

    /// Gives each output the status that a poll has shown.
    pub fn judge(&mut self, equipment: &impl Equipment) {
        let is_shown = equipment.lacks(LIMIT).is_none() && equipment.shown(LIMIT).is_some();
        (self.shows_its_limit, self.has_read_back) = (self.shows_its_limit.max(Some(is_shown)), true);
        let (ledger, device) = (self.seat.ledger.clone(), &self.seat.unit.device);
        ledger.note_own_timer(device, equipment.own_timer().filter(|_| !ledger.roster.hides_its_timer(device)));
        for name in ledger.outputs_of(device) {
            let sight = self.output(&name).look(&name.1, equipment);
            self.note_taken(equipment, &name, sight);
            let failsafe = ledger.newest(&name).and_then(|write| write.failsafe());
            let failsafe = failsafe.filter(|_| *name.1 == *LIMIT && ledger.has_arrived(&name));
            ledger.note_reversion(&name, failsafe.and_then(|it| equipment.reverts_above(it)));
            ledger.note_sight(&name, sight, now());
            self.output(&name).left.note_sight(sight);
            let has_long_been_vacant = self.output(&name).note_vacancy(equipment.is_vacant(&name.1), now());
            let shows = |write: Write| {
                equipment.lacks(&name.1).is_none()
                    && (equipment.shows(&name.1, write.value) == Some(true) || equipment.shows_last_step(&name.1))
            };
            if ledger.in_doubt(&name).is_some() && self.newest(equipment, &name).is_some_and(shows) {
                ledger.end_doubt(&name);
            }
            if ledger.in_doubt(&name).is_some() {
                ledger.set_status(
                    &name,
                    Status::Unreachable("it may or may not have carried out its last command".into()),
                );
            } else if let Some(since) = ledger.unrecorded_since(&name) {
                if now() >= since + PATIENCE {
                    ledger.set_status(&name, Status::Unreachable(UNRECORDED.into()));
                }
            } else if ledger.is_resting(&name) {
                if has_long_been_vacant {
                    ledger.rouse(&name);
                } else if let (Some(value), Sight::Holds(_)) = (ledger.presumed(&name), sight) {
                    let is_held = equipment.shows(&name.1, value) == Some(true) || equipment.is_near(&name.1, value);
                    ledger.set_status(
                        &name,
                        if is_held { Status::Written } else { Status::Unsupported(crate::ledger::LEFT.into()) },
                    );
                }
            } else if let Some(write) = self.newest(equipment, &name).filter(|_| equipment.lacks(&name.1).is_none())
                && let Some(status) = self.output(&name).judge(&write, ledger.has_arrived(&name), equipment, now())
            {
                let held = (status == Status::Written && ledger.has_arrived(&name)).then_some(sight);
                let flaw = flaw(&write, ledger.allowed(&name), held, equipment);
                ledger.set_status(&name, flaw.map_or(status, |why| Status::Unsupported(why.into())));
            }
        }
    }
}

/// Why the output is not as it should be, even if it has all that it was sent. It is `held` so, once it has.
fn flaw(write: &Write, allowed: Allowed, held: Option<Sight>, equipment: &impl Equipment) -> Option<&'static str> {
    let value = write.value_at(now());
    let is_beyond = |value| write.lease.is_some() && !allowed.includes(value);
    match held {
        _ if equipment.would_hold(&write.output, value).is_some_and(is_beyond) => Some(NO_STEP),
        _ if equipment.is_out_of_range(&write.output, value) => Some(OUT_OF_RANGE),
        Some(Sight::Holds(held)) if is_beyond(held) => Some(ROUNDED_BEYOND),
        _ => None,
    }
}

fn delivery(outcome: &Result<bool>) -> Delivery {
    match outcome {
        Ok(_) => Delivery::Acknowledged,
        Err(error) if may_have_acted(error) => Delivery::Unknown,
        Err(error) if refusal(error) == Some(ExceptionCode::ServerDeviceBusy) => Delivery::Pending,
        Err(_) => Delivery::Failed,
    }
}

/// Until when a command with this outcome must not be sent again, if the device may be carrying it out or have done so.
fn doubt(outcome: &Result<bool>, reads_back: bool, was_deferred: bool) -> Option<Duration> {
    match outcome {
        Ok(_) => (was_deferred && reads_back).then(|| now() + LONG_PATIENCE),
        Err(error) => may_have_acted(error).then(|| if reads_back { now() + PATIENCE } else { Duration::MAX }),
    }
}
