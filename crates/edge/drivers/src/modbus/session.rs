//! The life of one Modbus unit: poll it, write to it, and after a failure try again. A poll that fails stops no write.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use poletop_number::Number;
use poletop_plan::overrides::Allowed;
use tokio::time::{sleep, timeout};

use super::cadence::Cadence;
use super::checks::{Checks, is_quick};
use super::disowning::Disowning;
use super::failures::{is_changed, is_distrusted};
use super::freshness::Freshness;
use super::troubles::Troubles;
use super::writer::Writer;
use super::{Equipment, Poll, Seat, SharedLine, Turn, changed, doubted_until, if_given, is_unanswered};
use crate::identity::Stranger;
use crate::ledger::{LONGEST_FAREWELL, MOST_FAILURES};
use crate::witness::LEAST_POWER_ERROR_KW;
use crate::{Sample, Status, TroubleKind, now};

pub const POLL: Duration = Duration::from_millis(200);
/// How often a device is polled while its next measurement is due.
pub const WATCH: Duration = Duration::from_millis(50);
/// How long a silent device is left alone between the tries at its fail-safe.
const PROBE_GAP: Duration = Duration::from_millis(100);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(2);
/// Registers that stand still for this long are too old for any setpoint.
const FROZEN: Duration = Duration::from_secs(2);
/// A device that has not been heard for this long may have been replaced. It is not written until it is known again.
const STRANGE_AFTER: Duration = Duration::from_secs(3);
/// While a device answers but lacks a reading or an output, it is asked this often what it is.
const REOPEN: Duration = Duration::from_secs(5);
/// That costs a slow device its readings for some seconds, so if it has them it is asked only this often.
const SLOW_REOPEN: Duration = Duration::from_secs(600);
/// A reversion timer that has this long left is started again before anything else.
const TIMER_NOTICE: Duration = Duration::from_millis(450);
/// How long a unit that is leaving tries to write its fail-safes.
const LONGEST_LEAVING: Duration = Duration::from_secs(8);

pub struct Session<E> {
    seat: Rc<Seat>,
    line: SharedLine,
    equipment: E,
    writer: Writer,
    freshness: Freshness,
    disowning: Disowning,
    troubles: Troubles,
    checks: Checks,
    /// What overrides allowed its outputs when it last passed a check after a poll.
    checked_under: Vec<Allowed>,
    /// Whether the next poll is out of turn, to catch a measurement as it is made.
    is_watching: bool,
    /// When it last said what it is. `None` if it must do so before anything else.
    opened: Option<Duration>,
    /// Whether the last poll that it answered had a fault.
    has_fault: bool,
    is_poll_failing: bool,
    next_poll: Duration,
    next_probe: Duration,
    /// The last wait before trying again, or `None` while all is well.
    retry: Option<Duration>,
}

impl<E: Equipment> Session<E> {
    pub fn new(seat: Rc<Seat>, line: SharedLine, equipment: E) -> Session<E> {
        Session {
            writer: Writer::new(seat.clone()),
            freshness: Freshness::new(seat.unit.steady),
            disowning: Disowning::default(),
            troubles: Troubles::default(),
            checks: Checks::default(),
            checked_under: Vec::new(),
            is_watching: false,
            next_probe: Duration::ZERO,
            opened: None,
            has_fault: false,
            is_poll_failing: false,
            next_poll: Duration::ZERO,
            retry: None,
            seat,
            line,
            equipment,
        }
    }

    /// Ends once the unit has been taken out of the configuration. Says whether it then took its fail-safes.
    pub async fn run(mut self) -> bool {
        while !self.seat.is_leaving.get() {
            if self.retry.is_some() {
                self.line.find_again();
            }
            if let Err(error) = self.serve().await {
                self.note_failure(&error).await;
            }
            self.rest().await;
        }
        if timeout(LONGEST_LEAVING, self.leave()).await != Ok(true) {
            self.writer.note_late();
            return false;
        }
        // It is not polled as it leaves, so a fail-safe that is late has not been sent.
        !self.seat.ledger.roster.is_late(&self.seat.unit)
    }

    /// One turn on the line.
    async fn serve(&mut self) -> Result<()> {
        let (line, seat) = (self.line.present.clone(), self.seat.clone());
        let mut turn = line.turn(&seat).await;
        if self.retry.is_some() && seat.farewell_began.get().is_some_and(|began| now() >= began + LONGEST_FAREWELL) {
            self.writer.note_late();
        }
        turn.is_a_probe = self.probe_due().is_some() && now() < self.next_poll && !seat.is_urgent();
        if turn.is_a_probe {
            self.probe(&mut turn).await;
            return Ok(());
        }
        if let Err(error) = self.reach(&mut turn).await {
            self.writer.is_failing = true;
            seat.timer_due.set(None);
            seat.ledger.outputs_of(&seat.unit.device).iter().for_each(|name| seat.ledger.note_failure(name));
            return Err(error);
        }
        // A turn that was taken out of order is for writing alone.
        if seat.is_urgent() && now() >= self.writer.next_write {
            return self.write(&mut turn).await.map(drop);
        }
        // Whichever failed last goes second, so that neither can shut the other out.
        if self.is_poll_failing {
            self.write(&mut turn).await.inspect_err(|_| self.is_poll_failing = false)?;
        }
        let is_poll_due = now() >= self.next_poll;
        if is_poll_due {
            let outcome = self.poll(&mut turn).await;
            self.is_poll_failing = outcome.is_err();
            outcome?;
        }
        self.write(&mut turn).await?;
        if is_poll_due && self.retry.take().is_some() {
            self.writer.is_failing = false;
            tracing::info!(device = %seat.unit.device, "reached a Modbus device again");
        }
        Ok(())
    }

    /// When to try a device that is failing again with the fail-safe that it has missed, if it has.
    fn probe_due(&self) -> Option<Duration> {
        let is_needed = self.retry.is_some() && self.seat.misses_a_failsafe() && !self.line.present.stays_busy();
        is_needed.then(|| self.next_probe.max(self.writer.next_write))
    }

    /// It is no news if this fails. If it does not, the device is back.
    async fn probe(&mut self, turn: &mut Turn<'_>) {
        if self.probe_due().is_some_and(|due| now() < due) {
            return;
        }
        let outcome = match self.reach(turn).await {
            Ok(()) => self.write(turn).await,
            Err(error) => Err(error),
        };
        self.next_probe = now() + PROBE_GAP;
        match outcome {
            Ok(_) if turn.has_answered_within(PROBE_GAP) => self.next_poll = now(),
            Ok(_) => {}
            Err(error) => self.note_break(&error),
        }
    }

    /// As [`Writer::write`]. A timer that it could not start again in time is not urgent twice.
    async fn write(&mut self, turn: &mut Turn<'_>) -> Result<bool> {
        let outcome = self.writer.write(&mut self.equipment, turn).await;
        let due = self.equipment.timer_ends().map(|end| end.saturating_sub(TIMER_NOTICE));
        self.seat.timer_due.set(due.filter(|&due| now() < due));
        outcome
    }

    async fn reach(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        if self.retry.is_some() && now() >= turn.last_answer() + STRANGE_AFTER {
            self.opened = None;
        }
        turn.connect().await?;
        if self.opened.is_none() {
            if self.seat.misses_a_failsafe() && self.equipment.recognise(turn).await? {
                self.check(turn, false).await?;
                self.write(turn).await?;
            }
            self.open(turn).await?;
        }
        let is_polled_first = now() >= self.next_poll && !self.is_poll_failing && !self.seat.is_urgent();
        let has_time = if is_quick(turn) { !is_polled_first } else { turn.room() > 0 && !self.seat.is_urgent() };
        if self.checks.is_needed(turn) || has_time && self.checks.is_due(turn) {
            self.check(turn, self.checks.is_needed(turn) || is_quick(turn)).await?;
        }
        Ok(())
    }

    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        self.checks.note_break();
        self.equipment.open(turn).await?;
        self.opened = Some(now());
        Ok(())
    }

    /// Fails unless the device is the one that it was. Returns false if it has refused to say, which it may for a while.
    async fn check(&mut self, turn: &mut Turn<'_>, before_a_write: bool) -> Result<bool> {
        let seat = self.seat.clone();
        let (roster, may_refuse) = (&seat.ledger.roster, !self.checks.is_late_by(STRANGE_AFTER, turn));
        let expected = roster.identity_of(&seat.unit, seat.is_leaving.get() || seat.farewell_began.get().is_some());
        let found = match self.equipment.identify(turn, before_a_write).await {
            Err(error) if expected.as_ref().is_none_or(String::is_empty) => if_given(Err(error))?.unwrap_or_default(),
            Err(error) if may_refuse && !is_unanswered(&error) => return Ok(false),
            found => found.context("it does not give its identity")?,
        };
        // One garbled answer must not become the identity that all later ones are held to.
        if expected.is_none() && !found.is_empty() {
            ensure!(self.equipment.identify(turn, false).await? == found, changed());
        }
        if let Some(stranger) = Stranger::among(&seat.unit.device, expected, &found) {
            self.freshness = Freshness::new(seat.unit.steady);
            return Err(stranger.into());
        }
        roster.note_identity(&seat.unit, &found);
        self.checks.note_pass(turn);
        Ok(true)
    }

    /// What a poll has read is another's if the device has just been swapped. So no override is confirmed without a check.
    async fn check_after(&mut self, poll: &mut Poll, turn: &mut Turn<'_>) -> Result<()> {
        let Seat { ledger, unit, .. } = &*self.seat;
        let allowed = Vec::from_iter(ledger.outputs_of(&unit.device).iter().map(|name| ledger.allowed(name)));
        let has_a_new_override = allowed != self.checked_under && allowed.iter().any(|&it| it != Allowed::ANYTHING);
        let is_due = self.checks.is_needed(turn) || is_quick(turn) && self.checks.is_due(turn);
        let is_checked = (is_due || has_a_new_override && poll.has_read_back) && self.check(turn, false).await?;
        poll.has_read_back &= is_checked || !has_a_new_override;
        if poll.has_read_back {
            self.checked_under = allowed;
        }
        Ok(())
    }

    async fn poll(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        self.next_poll = now() + POLL;
        let mut poll = match self.read_and_check(turn).await {
            Err(error) if is_distrusted(&error) => {
                self.next_poll = now();
                return Ok(());
            }
            poll => poll?,
        };
        if poll.samples.is_empty() && poll.fault.is_some() {
            self.seat.with_cadence(Cadence::note_failure);
        }
        let fault = poll.fault.take().map(|fault| format!("{fault:#}"));
        self.has_fault = fault.is_some();
        if self.seat.is_leaving.get() {
            return Ok(());
        }
        let claimed_kw = || self.equipment.claimed_kw().filter(|&kw| kw > Number::ZERO);
        if let Some(kw) = poll.samples.iter().find_map(|sample| sample.power("kw")).or_else(claimed_kw) {
            self.seat.ledger.note_power(&self.seat.unit.device, kw, self.equipment.rated_kw(), now());
            self.writer.is_idle = kw.to_f64() <= LEAST_POWER_ERROR_KW;
        } else if poll.samples.is_empty() && poll.withheld.is_some() {
            self.seat.ledger.note_idle(&self.seat.unit.device);
        }
        if poll.signs_of_life.is_some() || poll.withheld.is_some() {
            let alive = poll.signs_of_life.as_ref().map(|_| self.freshness.last_alive(now()));
            self.seat.ledger.note_life(&self.seat.unit.device, alive);
        }
        if poll.has_read_back {
            self.writer.judge(&self.equipment);
        }
        self.seat.ledger.deliver(self.disowning.follow(&poll.samples, poll.withheld.is_some(), now()));
        let (withheld, is_frozen) = (poll.withheld, self.report(poll));
        let frozen = is_frozen.then_some("its registers stand still, so it is too slow or has stopped measuring");
        self.troubles.note(fault.as_deref().or(frozen).or(withheld), TroubleKind::Unread, &self.seat);
        Ok(())
    }

    async fn read_and_check(&mut self, turn: &mut Turn<'_>) -> Result<Poll> {
        let mut poll = match self.read(turn).await {
            Err(error) if !is_unanswered(&error) => Poll { fault: Some(error), has_read_back: true, ..Poll::default() },
            poll => poll?,
        };
        self.check_after(&mut poll, turn).await?;
        // A logger refuses reads while the device behind it is being updated or replaced.
        if poll.samples.is_empty() && poll.fault.is_some() {
            self.checks.note_break();
        }
        Ok(poll)
    }

    /// A device that is starting may answer before it has all its parts, so it is asked again while any is missed.
    async fn read(&mut self, turn: &mut Turn<'_>) -> Result<Poll> {
        let Seat { ledger, unit, .. } = &*self.seat;
        let lacks_an_output = || ledger.outputs_of(&unit.device).iter().any(|it| self.equipment.lacks(&it.1).is_some());
        let is_failing = self.has_fault || self.retry.is_some();
        let period = if is_failing || turn.can_afford(4) { REOPEN } else { SLOW_REOPEN };
        if (is_failing || lacks_an_output()) && self.opened.is_some_and(|opened| now() >= opened + period) {
            self.opened = Some(now());
            self.open(turn).await?;
        }
        self.equipment.poll(turn, &self.seat.ledger, std::mem::take(&mut self.is_watching)).await
    }

    /// Dates the samples and hands them over. Returns true if there are none because the registers have long stood still.
    fn report(&mut self, Poll { mut samples, signs_of_life, .. }: Poll) -> bool {
        let (asked, has_signs) = (self.seat.cadence.get().began(), signs_of_life.is_some());
        if let Some(signs) = signs_of_life {
            let (others, taken) = (signs.others.clone(), self.freshness.date_poll(asked, signs));
            let is_frozen = self.freshness.unchanged_for(asked) > FROZEN;
            let Some(taken) = taken else {
                self.is_watching = self.freshness.expects_a_measurement(asked);
                if self.is_watching {
                    self.next_poll = asked + WATCH;
                }
                if let Some(taken) = self.freshness.date_amendment(others) {
                    self.seat.ledger.deliver(samples.into_iter().map(|sample| Sample { taken, ..sample }).collect());
                }
                return is_frozen;
            };
            if is_frozen && self.freshness.is_trusted(asked) {
                self.troubles.note_too_slow();
            }
            samples.iter_mut().for_each(|sample| sample.taken = taken);
        }
        if let Some(sample) = samples.first() {
            self.seat.with_cadence(|it| it.note_samples(sample.taken, has_signs));
            self.disowning.last_taken = sample.taken;
        }
        self.seat.ledger.deliver(samples);
        false
    }

    fn note_break(&mut self, error: &anyhow::Error) {
        self.checks.note_break();
        self.opened.take_if(|_| is_changed(error));
    }

    async fn note_failure(&mut self, error: &anyhow::Error) {
        self.equipment.note_lost_contact();
        self.note_break(error);
        self.writer.has_read_back = false;
        let (Seat { ledger, unit, .. }, reason) = (&*self.seat, format!("{error:#}"));
        self.seat.with_cadence(Cadence::note_failure);
        let is_silent = is_unanswered(error) || error.is::<std::io::Error>();
        let kind = if error.is::<Stranger>() { TroubleKind::Stranger } else { TroubleKind::Unread };
        self.troubles.note(
            Some(if is_silent { "it does not answer, or not in time" } else { &reason }),
            kind,
            &self.seat,
        );
        if self.retry.is_none() {
            tracing::warn!(device = %unit.device, link = %unit.link, reason, "lost a Modbus device");
        }
        for name in ledger.outputs_of(&unit.device).iter().filter(|_| !self.seat.is_leaving.get()) {
            ledger.set_status(name, Status::Unreachable(reason.clone()));
        }
        let retry = self.retry.map_or(FIRST_RETRY, |last| (last * 2).min(LONGEST_RETRY));
        (self.retry, self.next_poll) = (Some(retry), doubted_until(error).unwrap_or(now() + retry));
        sleep(FIRST_RETRY).await;
    }

    /// Waits for the next poll, or for something to write. While writes fail, only a fail-safe is worth trying sooner.
    async fn rest(&self) {
        let (seat, next_write) = (&self.seat, self.writer.next_write);
        let is_write_pending = next_write > now() && !self.writer.is_failing;
        loop {
            let is_pressing = seat.is_urgent() || is_write_pending;
            let due = if is_pressing { next_write.min(self.next_poll) } else { self.next_poll };
            let due = seat.timer_due.get().map_or(due, |timer_due| due.min(timer_due.max(next_write)));
            let due = self.probe_due().map_or(due, |probe_due| due.min(probe_due));
            let Some(wait) = due.checked_sub(now()) else { return };
            if timeout(wait, seat.changed.notified()).await.is_err() || !self.writer.is_failing {
                return;
            }
        }
    }

    /// Writes the fail-safes. Returns false if the device cannot be reached.
    async fn leave(&mut self) -> bool {
        let (line, seat, mut failures) = (self.line.present.clone(), self.seat.clone(), 0);
        let mut newest = seat.ledger.outputs_of(&seat.unit.device).into_iter().filter_map(|it| seat.ledger.newest(&it));
        let mut is_done = !newest.any(|write| write.lease.is_some());
        let (began, mut was_ever_heard) = (now(), false);
        while !is_done && (failures < MOST_FAILURES || was_ever_heard && now() < began + LONGEST_FAREWELL) {
            let mut turn = line.turn(&seat).await;
            was_ever_heard = !turn.last_answer().is_zero();
            let outcome = match self.reach(&mut turn).await {
                Ok(()) => self.write(&mut turn).await,
                Err(error) => Err(error),
            };
            drop(turn);
            if let Err(error) = &outcome {
                self.note_break(error);
            }
            (is_done, failures) = (matches!(outcome, Ok(true)), failures.saturating_add(outcome.is_err().into()));
            if !is_done {
                sleep(self.writer.next_write.saturating_sub(now()).max(FIRST_RETRY)).await;
            }
        }
        is_done
    }
}
