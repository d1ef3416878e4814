//! What passes between the gateway and its drivers.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use poletop_number::Number;
use poletop_plan::{DeviceName, Revision};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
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
}

/// Whether writes to an output are getting through. Each reason is a phrase for an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    Written,
    Unreachable(String),
    /// The equipment answers, but has no such output, or refuses or ignores the value.
    Unsupported(String),
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Status::Written => write!(f, "written"),
            Status::Unreachable(reason) => write!(f, "unreachable: {reason}"),
            Status::Unsupported(reason) => write!(f, "unsupported: {reason}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// A rule computed the value.
    Rule,
    /// A controller answered with the fail-safe.
    Failsafe,
    /// The gateway applied the fail-safe, because a lease ended.
    Lapse,
}

/// A new value for one output.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub device: DeviceName,
    pub output: Arc<str>,
    pub value: Number,
    pub source: Source,
    pub revision: Revision,
    pub version: u64,
    /// The controller whose answer this was.
    pub host: Arc<str>,
    /// `None` for a `hold` output.
    pub failsafe: Option<Number>,
    /// The end of the lease, on the clock of [`now`]. `None` for a `hold` output.
    pub expires: Option<Duration>,
}

impl Write {
    /// When the value must go. Only a computed value ever has to.
    pub(crate) fn lease(&self) -> Option<Duration> {
        self.expires.filter(|_| self.source == Source::Rule)
    }

    pub(crate) fn has_expired(&self, now: Duration) -> bool {
        self.lease().is_some_and(|end| end <= now)
    }

    /// What equipment may be given at `now`. Past the lease that is the fail-safe, which the gateway is about to write.
    pub(crate) fn value_at(&self, now: Duration) -> Option<Number> {
        if self.has_expired(now) { self.failsafe } else { Some(self.value) }
    }
}

/// A device, and one of its outputs.
pub(crate) type OutputName = (DeviceName, Arc<str>);

pub(crate) fn parse_device(text: &str) -> Result<DeviceName> {
    let parts = text.split_once('/').filter(|(table, id)| !table.is_empty() && !id.is_empty());
    let (table, id) = parts.with_context(|| format!("`{text}` is not a device: write table/id, as in inverter/i7"))?;
    Ok(DeviceName { table: table.into(), id: id.into() })
}
