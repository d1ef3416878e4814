//! The life of one Modbus unit: poll it, write to it, and after any failure start again.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_modbus::ExceptionCode;

use super::freshness::Freshness;
use super::{Line, Turn, refusal};
use crate::config::Unit;
use crate::interface::OutputName;
use crate::ledger::Ledger;
use crate::{Sample, Status, now};

const POLL: Duration = Duration::from_millis(200);
const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(2);
/// How long an output is left alone after the device has refused a value for it.
const AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// Registers that stand still for this long are worth a line in the log.
const FROZEN: Duration = Duration::from_secs(2);
/// After this many requests in one turn, the poll and the other units on the line get theirs.
const MOST_WRITES_IN_A_TURN: usize = 8;

/// A device that answers "busy" this many times running counts as unreachable.
const MOST_BUSY_ANSWERS: u32 = 25;

/// A kind of Modbus device.
pub trait Equipment {
    /// Learns what the device is. Called at the start, and after each failure.
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()>;

    /// Reads the inputs, and reads the outputs back. The samples are dated `asked`.
    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, asked: Duration) -> Result<Poll>;

    /// Why there is no such output, if there is none.
    fn lacks(&self, output: &str) -> Option<String>;

    /// Sends one request towards the output's newest write. Returns false if none was needed.
    async fn write(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, output: &OutputName) -> Result<bool>;
}

pub struct Poll {
    pub samples: Vec<Sample>,
    /// Registers that keep changing while the device is measuring, if it has any.
    pub signs_of_life: Option<Vec<u16>>,
}

pub struct Session {
    unit: Unit,
    line: Rc<Line>,
    ledger: Rc<Ledger>,
    changed: Rc<Notify>,
    freshness: Freshness,
    is_frozen: bool,
    /// The last wait before trying again, or `None` while all is well.
    retry: Option<Duration>,
    next_write: Duration,
    busy_answers: u32,
    /// Outputs take turns, so that a busy one cannot starve another on a device that takes few writes.
    next_output: usize,
    /// Outputs that were refused, and when to try each again.
    refused: Vec<(OutputName, Duration)>,
}

impl Session {
    pub fn new(unit: Unit, line: Rc<Line>, ledger: Rc<Ledger>, changed: Rc<Notify>) -> Session {
        Session {
            freshness: Freshness::new(unit.steady),
            is_frozen: false,
            retry: None,
            next_write: Duration::ZERO,
            busy_answers: 0,
            next_output: 0,
            refused: Vec::new(),
            unit,
            line,
            ledger,
            changed,
        }
    }

    pub async fn run(mut self, mut equipment: impl Equipment) {
        loop {
            let Err(error) = self.serve(&mut equipment).await;
            let reason = format!("{error:#}");
            if self.retry.is_none() {
                tracing::warn!(device = %self.unit.device, link = %self.unit.link, reason, "lost a Modbus device");
            }
            self.ledger.set_unreachable(&self.unit.device, &reason);
            let retry = self.retry.map_or(FIRST_RETRY, |last| (last * 2).min(LONGEST_RETRY));
            sleep(*self.retry.insert(retry)).await;
        }
    }

    async fn serve(&mut self, equipment: &mut impl Equipment) -> Result<Infallible> {
        let line = self.line.clone();
        equipment.open(&mut line.turn(self.unit.id, self.unit.timeout).await?).await?;
        let mut next_poll = Duration::ZERO;
        loop {
            let mut turn = line.turn(self.unit.id, self.unit.timeout).await?;
            let asked = now();
            if asked >= next_poll {
                next_poll = asked + POLL;
                let poll = equipment.poll(&mut turn, &self.ledger, asked).await?;
                self.report(poll, asked);
            }
            self.write(equipment, &mut turn).await?;
            drop(turn);
            if self.retry.take().is_some() {
                tracing::info!(device = %self.unit.device, "reached a Modbus device again");
            }
            let now = now();
            let due = if self.next_write > now { self.next_write.min(next_poll) } else { next_poll };
            let _ = timeout(due.saturating_sub(now), self.changed.notified()).await;
        }
    }

    fn report(&mut self, Poll { mut samples, signs_of_life }: Poll, asked: Duration) {
        if let Some(registers) = signs_of_life {
            let Some(taken) = self.freshness.date(asked, registers) else {
                if self.freshness.unchanged_for(asked) > FROZEN && !std::mem::replace(&mut self.is_frozen, true) {
                    tracing::warn!(device = %self.unit.device, "a device's registers are frozen, so it has no readings");
                }
                return;
            };
            samples.iter_mut().for_each(|sample| sample.taken = taken);
        }
        if std::mem::take(&mut self.is_frozen) {
            tracing::info!(device = %self.unit.device, "a device's registers are changing again");
        }
        self.ledger.deliver(samples);
    }

    /// Writes until no output needs more, or the device must be given a rest.
    async fn write(&mut self, equipment: &mut impl Equipment, turn: &mut Turn<'_>) -> Result<()> {
        let outputs = self.ledger.outputs_of(&self.unit.device);
        self.refused.retain(|&(_, until)| now() < until);
        let (mut sent, mut settled) = (0, 0);
        while settled < outputs.len() && sent < MOST_WRITES_IN_A_TURN && now() >= self.next_write {
            let output = &outputs[self.next_output % outputs.len()];
            let outcome = match equipment.lacks(&output.1) {
                Some(reason) => {
                    self.ledger.set_status(output, Status::Unsupported(reason));
                    Ok(false)
                }
                None if self.refused.iter().any(|(refused, _)| refused == output) => Ok(false),
                None => equipment.write(turn, &self.ledger, output).await,
            };
            if matches!(outcome, Ok(false)) {
                settled += 1;
            } else {
                (sent, settled, self.next_write) = (sent + 1, 0, now() + self.unit.write_gap);
            }
            if matches!(outcome, Ok(true)) {
                self.busy_answers = 0;
            }
            if let Err(error) = outcome {
                let Some(code) = refusal(&error) else { return Err(error) };
                if code == ExceptionCode::ServerDeviceBusy {
                    self.busy_answers += 1;
                    ensure!(!self.busy_answers.is_multiple_of(MOST_BUSY_ANSWERS), "it is always too busy for a write");
                    // The same output keeps its place, and is tried again.
                    self.next_write = self.next_write.max(now() + POLL);
                    return Ok(());
                }
                self.ledger.set_status(output, Status::Unsupported(format!("it refused the write: {code}")));
                self.refused.push((output.clone(), now() + AFTER_REFUSAL));
            }
            self.next_output = (self.next_output + 1) % outputs.len();
        }
        Ok(())
    }
}
