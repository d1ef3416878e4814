//! What the SunSpec driver and the register map share: the line, the loop that polls and writes, and the frozen check.
//!
//! One rule orders it all: **a fail-safe that is due goes first, and nothing else that has failed may stand in its way.**

mod answers;
mod bridge;
mod cadence;
mod checks;
mod disowning;
mod failures;
mod framing;
mod freshness;
mod gate;
mod late;
mod line;
mod lines;
mod medium;
mod output;
mod repeats;
mod session;
mod stream;
mod troubles;
mod writer;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use cadence::Cadence;
pub use cadence::HOPELESS;
pub use failures::{changed, doubted_until, has_hung_up, if_given, is_ignored, is_unanswered, may_have_acted, refusal};
pub use freshness::Signs;
pub use line::{Line, Table, Turn};
pub use lines::{Lines, SharedLine};
pub use medium::Medium;
pub use output::lapse_of;
use poletop_number::Number;
use poletop_plan::write::OwnTimer;
pub use session::{Session, WATCH};
use tokio::sync::Notify;

use crate::config::Unit;
use crate::ledger::Ledger;
use crate::witness::Sight;
use crate::{Sample, Source, Write, now};

/// A device that is nearer to its value than this share may only have rounded it.
pub const ROUNDING: f64 = 0.01;

/// Outputs that have not been read back for this long are, before a slow device's timer is started again.
pub const READ_BACK_PERIOD: Duration = Duration::from_secs(2);

/// A kind of Modbus device.
pub trait Equipment {
    /// Learns what the device is. Called at the start, and again while things go wrong.
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()>;

    /// Whether it is plainly laid out as when it was last opened, so that it can be written before it is opened again. It takes
    /// one request at most.
    async fn recognise(&mut self, _turn: &mut Turn<'_>) -> Result<bool> {
        Ok(false)
    }

    /// Gives its [identity](crate::identity). It fails with [`changed`] if it is not as it was when it was opened. A poll shows
    /// where the outputs are, so that is asked only `before_a_write`.
    async fn identify(&mut self, turn: &mut Turn<'_>, before_a_write: bool) -> Result<String>;

    /// Reads the outputs back as far as there is [room](Turn::room), and then the inputs. The samples are dated by when that
    /// [began](Turn::begin_measurement). It `is_watching` if the poll is out of turn, to catch a measurement as it is made.
    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, is_watching: bool) -> Result<Poll>;

    /// For how long its outputs have not been read back, if that takes requests of their own.
    fn unchecked_for(&self) -> Duration;

    /// It has not answered, and so may have restarted.
    fn note_lost_contact(&mut self) {}

    /// Why there is no such output, if there is none.
    fn lacks(&self, output: &str) -> Option<String>;

    /// Whether the output has this value, as last read back. `None` if that is not known.
    fn shows(&self, output: &str, value: Number) -> Option<bool>;

    /// What the last poll showed to be in force. Nothing that was only acknowledged is in this.
    fn sight(&self, output: &str) -> Sight;

    /// The limit that its timer was read to end in, if that is higher than this.
    fn reverts_above(&self, _failsafe: Number) -> Option<Number> {
        None
    }

    /// What the output would hold if it were sent this value, after rounding and clamping.
    fn would_hold(&self, output: &str, value: Number) -> Option<Number>;

    /// The power that the last poll read, even if no rule may believe that. It is still no reason to call a limit obeyed.
    fn claimed_kw(&self) -> Option<Number>;

    /// The most that it can produce.
    fn rated_kw(&self) -> Option<Number> {
        None
    }

    /// Whether it was read back holding what the last request wrote, where a value takes several.
    fn shows_last_step(&self, _output: &str) -> bool {
        false
    }

    /// Whether it was read back so near to this value that it may only have rounded it.
    fn is_near(&self, output: &str, value: Number) -> bool;

    /// Whether it acknowledged this value, and still has in force the near one that it made of it.
    fn has_rounded(&self, output: &str, value: Number) -> bool;

    /// Whether the output has no room for this value, so that the nearest which it has would not do the same.
    fn is_out_of_range(&self, output: &str, value: Number) -> bool;

    /// Whether it was read back with a lower value than this in force.
    fn is_below(&self, output: &str, value: Number) -> bool;

    /// Whether its timer shows that it has a value in force which was meant to stay.
    fn has_no_lease(&self, _output: &str) -> bool {
        false
    }

    fn own_timer(&self) -> Option<OwnTimer> {
        None
    }

    fn shows_a_timer(&self, _output: &str) -> bool {
        false
    }

    /// Whether the output is one that can be read back.
    fn reads_back(&self, _output: &str) -> bool {
        true
    }

    /// Makes sure, as far as it can, that the device is there.
    async fn knock(&mut self, _turn: &mut Turn<'_>, _output: &str) -> Result<()> {
        Ok(())
    }

    /// What the output's own registers held when they were last read back, as one number.
    fn shown(&self, output: &str) -> Option<i64>;

    /// The last value that the device acknowledged for the output.
    fn last_sent(&self, output: &str) -> Option<Number>;

    /// Whether the output was last read back as switched off, so that nobody's setpoint is in force.
    fn is_vacant(&self, _output: &str) -> bool {
        false
    }

    /// Whether the output has been sent a value that will be lost unless its next request goes soon.
    fn is_midway(&self, _output: &str) -> bool {
        false
    }

    /// When the first of its reversion timers ends, if any is running.
    fn timer_ends(&self) -> Option<Duration> {
        None
    }

    /// Sends one request towards this write. Returns false if none was needed.
    async fn write(&mut self, turn: &mut Turn<'_>, write: &Write) -> Result<bool>;
}

#[derive(Default)]
pub struct Poll {
    pub samples: Vec<Sample>,
    /// Registers that keep changing while the device is measuring, if it has any.
    pub signs_of_life: Option<Signs>,
    /// Why some readings are missing, though the device answers.
    pub fault: Option<anyhow::Error>,
    /// The same, where it has given all that it was asked for.
    pub withheld: Option<&'static str>,
    /// Whether the outputs have been read back, or have been refused.
    pub has_read_back: bool,
}

/// One entry of the configuration, as the hub, its session and its line all see it.
pub struct Seat {
    pub unit: Unit,
    pub ledger: Rc<Ledger>,
    /// Told when the ledger has news for it, or it is to leave.
    pub changed: Notify,
    /// Told when it is about to be written, if it has ever answered.
    pub heard: Notify,
    /// It has been taken out of the configuration. It writes its fail-safes, and then its session ends.
    pub is_leaving: Cell<bool>,
    /// Since when it has been owed only its last fail-safes.
    pub farewell_began: Cell<Option<Duration>>,
    /// From when it must have a turn, because a reversion timer would otherwise end a setpoint that is still good.
    timer_due: Cell<Option<Duration>>,
    /// It is waiting for the line, and has already waited for a unit that did not answer.
    was_held_up: Cell<bool>,
    cadence: Cell<Cadence>,
}

impl Seat {
    pub fn new(unit: Unit, ledger: Rc<Ledger>) -> Seat {
        let (changed, is_leaving, farewell_began, timer_due, was_held_up, cadence) = Default::default();
        Seat {
            unit,
            ledger,
            heard: Notify::new(),
            changed,
            is_leaving,
            farewell_began,
            timer_due,
            was_held_up,
            cadence,
        }
    }

    fn with_cadence(&self, change: impl FnOnce(&mut Cadence)) {
        let mut cadence = self.cadence.get();
        change(&mut cadence);
        self.cadence.set(cadence);
    }

    /// Whether a fail-safe has yet to arrive, however often it has been tried.
    fn misses_a_failsafe(&self) -> bool {
        let is_missed = |name| {
            self.ledger.newest(name).is_some_and(|write| write.source != Source::Rule) && !self.ledger.has_arrived(name)
        };
        self.ledger.is_out_of_reach(&self.unit.device)
            && self.ledger.outputs_of(&self.unit.device).iter().any(is_missed)
    }

    fn is_urgent(&self) -> bool {
        let owes_failsafe = || self.ledger.outputs_of(&self.unit.device).iter().any(|it| self.ledger.owes_failsafe(it));
        self.is_leaving.get() || self.timer_due.get().is_some_and(|due| due <= now()) || owes_failsafe()
    }
}

/// For [`Equipment::shown`]. No point has over four registers.
pub fn as_one_number(words: &[u16]) -> i64 {
    words.iter().fold(0, |all, &word| all << 16 | i64::from(word))
}
