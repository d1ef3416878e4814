//! What passes between the gateway and its drivers.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use poletop_number::Number;
use poletop_plan::evidence::Evidence;
use poletop_plan::overrides::Allowed;
use poletop_plan::write::{OwnTimer, Sending};
use poletop_plan::{DeviceName, write};
use rustix::time::{ClockId, clock_gettime};
use smallvec::SmallVec;

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// The clock of every time in this crate: `CLOCK_BOOTTIME`, which is never stepped and runs through a suspend.
pub fn now() -> Duration {
    clock_gettime(CLOCK).try_into().expect("the time since boot is not negative")
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// Everything from one poll of one piece of equipment, or from one line on the socket.
    Samples(Vec<Sample>),
    /// Sent when the status of an output that has been written changes.
    Status { device: DeviceName, output: Arc<str>, status: Status },
    /// Sent for a command to a `hold` output that cannot be read back: when it is ready to go, and when more is known. One that
    /// is pending waits for [`Drivers::note_recorded`](crate::Drivers::note_recorded).
    Delivery { device: DeviceName, output: Arc<str>, version: u64, sending: Sending },
    /// Sent when what keeps a device from being read changes, or ends.
    Trouble(DeviceName, Option<Trouble>),
    /// The outputs that cannot be read back, whenever the equipment is configured.
    WriteOnly(BTreeMap<DeviceName, Vec<Arc<str>>>),
    /// With that, the outputs whose register maps bring each value within bounds of their own.
    Clamps(BTreeMap<(DeviceName, Arc<str>), Allowed>),
    /// Sent when it changes which outputs of a device go to their fail-safes by themselves.
    OwnTimer(DeviceName, Option<OwnTimer>),
    /// Sent when what is known of an output changes, after [`Drivers::watch`](crate::Drivers::watch).
    Evidence { device: DeviceName, output: Arc<str>, evidence: Evidence },
    /// What an output held, if it can be read, just before a write that must not raise it was first sent or withheld.
    Found { device: DeviceName, output: Arc<str>, held: Option<Number> },
    /// A renewal of this version came after its lease had ended, and was ignored.
    LateRenewal { device: DeviceName, output: Arc<str>, version: u64 },
    /// The answer to [`Drivers::let_go`](crate::Drivers::let_go).
    LetGo(DeviceName),
    /// The `hold` command with this version has ended, and the output has since been read back with this value.
    Moved { device: DeviceName, output: Arc<str>, version: u64, value: Number },
}

/// One reading of one input, such as `power(kw, limit_kw)`.
#[derive(Clone, Debug, PartialEq)]
pub struct Sample {
    pub device: DeviceName,
    pub input: Arc<str>,
    /// The names of `values`. Match them by name: their order is the driver's, and it leaves out what it does not know.
    pub columns: Arc<[Arc<str>]>,
    pub values: SmallVec<[Number; 2]>,
    /// No later than the measurement, on the clock of [`now`].
    pub taken: Duration,
    /// That clock begins at the board's boot. A slow meter's last report may be this much older.
    pub before_boot: Duration,
    /// When it reached the driver, which is no earlier than the measurement.
    pub arrived: Duration,
    /// For a slow meter: how long operators and the history are shown it while no program reads its input.
    pub shown_for: Option<Duration>,
}

impl Sample {
    /// It has no columns, so the input is missing from then on.
    pub(crate) fn withdrawal(device: DeviceName, input: Arc<str>, taken: Duration) -> Sample {
        let (columns, values, before_boot) = Default::default();
        Sample { device, input, columns, values, taken, before_boot, arrived: now(), shown_for: None }
    }

    /// That column, if this is the device's `power`.
    pub(crate) fn power(&self, column: &str) -> Option<Number> {
        let place = self
            .columns
            .iter()
            .position(|name| **name == *column)
            .filter(|_| &*self.input == poletop_plan::vocabulary::POWER)?;
        Some(self.values[place])
    }
}

/// Why some of a device's readings are missing, or may be older than they seem.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trouble {
    pub why: Arc<str>,
    pub kind: TroubleKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TroubleKind {
    Unread,
    /// It measures too seldom for the promise of fresh inputs.
    TooSlow,
    /// Other equipment answers for it.
    Stranger,
}

/// Whether writes to an output are getting through. Each reason is a phrase for an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Written,
    /// It is a limit that is written, and the device has produced more for longer than any ramp takes.
    Exceeded,
    Unreachable(String),
    /// The equipment answers, but has no such output, or refuses or ignores the value.
    Unsupported(String),
}

impl Status {
    pub(crate) fn command_ended_unsent() -> Status {
        Status::Unreachable("its last command ended before it could be sent".into())
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Status::Written => write!(f, "written"),
            Status::Exceeded => write!(f, "written, but it goes on producing more"),
            Status::Unreachable(reason) => write!(f, "unreachable: {reason}"),
            Status::Unsupported(reason) => write!(f, "unsupported: {reason}"),
        }
    }
}

/// A new value for one output, with its lease on the clock of [`now`].
pub type Write = write::Write<Duration>;

/// A device, and one of its outputs.
pub(crate) type OutputName = (DeviceName, Arc<str>);

pub(crate) fn parse_device(text: &str) -> Result<DeviceName> {
    let parts = text.split_once('/').filter(|(table, id)| !table.is_empty() && !id.is_empty());
    let (table, id) = parts.with_context(|| format!("`{text}` is not a device: write table/id, as in inverter/i7"))?;
    Ok(DeviceName { table: table.into(), id: id.into() })
}
