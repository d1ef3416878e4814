//! What is said on a device link. `docs/device-link.md` gives the bytes.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{DeviceName, Revision, Revocation, SiteId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Names one claim or peek within its connection. The controller chooses it, and never uses it twice.
pub type Channel = u32;

/// Microseconds on the gateway's own monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceTime(pub u64);

/// The fence: a device passes to another connection only for a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Rule,
    Failsafe,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToDevice {
    /// Takes the device if the epoch is above any that it has seen, or equal and from the connection that has it.
    /// Closes the channel that had it. Answered by `Claimed`, `Closed` or `Unknown`.
    Claim { channel: Channel, device: DeviceName, claimant: Claimant, inputs: Vec<Wanted>, outputs: Vec<Arc<str>> },
    /// Looks without disturbing. Answered by `Seen` or `Unknown`.
    Peek { channel: Channel, device: DeviceName, inputs: Vec<Wanted> },
    /// Gives the device up. Its leases run on.
    Release { channel: Channel },
    /// `output` counts from 0 in the claim's list. Answered only if it came too late, by `Lapsed`.
    Write { channel: Channel, output: u8, setpoint: Setpoint },
    /// Moves the expiry of this version later. If it is not the one in force, or has lapsed, answered by `Lapsed`.
    Renew { channel: Channel, output: u8, version: u64, expires: DeviceTime },
    /// How fit the sender is to hold this connection's devices. The gateway only repeats it to others. At first 0.
    Standing(u8),
    /// Answered by `Pong`.
    Ping { token: u64 },
    /// A sign of life from a holder with nothing else to say.
    Idle,
    /// Shuts these controllers out for good. The gateway's driver must check the seal, as it does certificates.
    Revoke(Revocation),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromDevice {
    /// With the latest reading of each wanted input that has one, and an entry for each output.
    Claimed {
        channel: Channel,
        readings: Vec<Reading>,
        outputs: Vec<Option<InForce>>,
    },
    /// The claim was refused, or has since been displaced.
    Closed {
        channel: Channel,
        holder: Holder,
    },
    /// `holder` is `None` if the device was never claimed.
    Seen {
        channel: Channel,
        holder: Option<Holder>,
        readings: Vec<Reading>,
    },
    /// There is no such device within this controller's reach.
    Unknown {
        channel: Channel,
    },
    Reading {
        channel: Channel,
        reading: Reading,
    },
    /// This version is not in force: it expired, before or after it arrived.
    Lapsed {
        channel: Channel,
        output: u8,
        version: u64,
    },
    Pong {
        token: u64,
        now: DeviceTime,
    },
}

/// What a driver tells the controller of one connection.
#[derive(Debug, PartialEq)]
pub enum LinkEvent {
    Opened,
    Message(FromDevice),
    Closed,
}

/// The gateway compares the epoch, and only repeats the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimant {
    pub epoch: Epoch,
    pub site: SiteId,
    /// Of the slice that gives the device to this site.
    pub revision: Revision,
}

/// The last to claim a device, and what it has shown of itself since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub claimant: Claimant,
    /// Since anything came on its connection; `None` once that or the channel has closed.
    pub quiet_ms: Option<u32>,
    pub standing: u8,
}

/// An input, and which of its columns to report, in order. One that the device lacks is never reported. A claim may
/// list an input twice, with different columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Counts from 0 in the claim's list.
    pub input: u8,
    pub taken: DeviceTime,
    pub values: SmallVec<[Number; 2]>,
}

/// A lease: at `expires` the device goes to `failsafe` by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setpoint {
    pub revision: Revision,
    pub version: u64,
    pub value: Number,
    pub source: Source,
    pub failsafe: Number,
    pub expires: DeviceTime,
}

/// The last write that reached an output, with its renewals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InForce {
    pub setpoint: Setpoint,
    /// It has expired, or had when it arrived.
    pub lapsed: bool,
}
