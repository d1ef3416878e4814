//! What a gateway tells equipment. The gateway and its drivers count time in different types, so that is a parameter.

use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use serde::{Deserialize, Serialize};

use crate::{DeviceName, Revision, Timing};

/// A new value for one output of one device.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write<Time> {
    pub device: DeviceName,
    pub output: Arc<str>,
    pub value: Number,
    pub source: Source,
    /// Never goes down. A lapse repeats the revision, version, host and expiry of the write before it.
    pub revision: Revision,
    /// Always rises, through any restart or move to another gateway. But see [`Write::is_unnumbered`] and
    /// [`Write::cancels_lease_of`].
    pub version: u64,
    /// The name of the controller whose answer it was. It is the gateway's own for a fail-safe that nobody sent.
    pub host: Arc<str>,
    /// `None` for an output that is declared `hold`.
    pub lease: Option<Lease<Time>>,
    /// Only for an output that is declared `hold`.
    pub hold: Option<Hold<Time>>,
}

/// What takes the place of a lease for an output that is declared `hold`. Its value may stay for ever, but it may be
/// sent only while the rules ask for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold<Time> {
    /// Unless this is renewed, the device is left as it is from then on, whatever it has.
    pub asked_until: Time,
    /// No sample that it now rests on was taken before this.
    pub taken: Time,
    /// The device may have had this command already, as from the gateway's last start. If it shows the value, it is
    /// not to be actuated again.
    pub may_be_in_force: bool,
    /// What became of it then, if it went to equipment that cannot be read back. It is not sent there again.
    pub earlier: Option<Sending>,
    /// That of the command, if the program numbers them.
    pub number: Option<Number>,
}

/// A command's way to an output that cannot be read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sending {
    pub delivery: Delivery,
    /// A digest of the address and register that it went to. `None` if that is not known, so that it may be any.
    pub place: Option<u64>,
}

/// What a driver knows of a command to a `hold` output that cannot be read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delivery {
    /// It has gone unanswered, or is withheld because it may have been sent before.
    Unknown,
    Acknowledged,
    /// The device has certainly not carried it out.
    Failed,
    /// It is about to be sent, or is on its way.
    Pending,
}

/// Unless it is renewed, the output goes to `failsafe` when the gateway's clock reads `expires`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease<Time> {
    pub failsafe: Number,
    pub expires: Time,
    /// No renewal puts that further off than this.
    pub longest: Duration,
    /// A long lease of the gateway's last start may still hold the same value. The write then only renews that.
    pub may_be_in_force: bool,
}

/// Of a device that goes to its fail-safes by itself as their leases end, so that a lease can outlast its gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwnTimer {
    /// `None` for all of them.
    pub outputs: Option<Arc<[Arc<str>]>>,
    /// It is never set for less than this.
    pub shortest: Duration,
}

impl OwnTimer {
    /// Whether it would end a lease of that output in time, if that has so long `left`.
    pub fn ends(&self, output: &str, left: Duration) -> bool {
        self.shortest <= left && self.outputs.as_ref().is_none_or(|all| all.iter().any(|it| **it == *output))
    }
}

/// Where a written value came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// A rule computed it.
    Rule,
    /// It is the fail-safe, because the rules gave no value that can be trusted.
    Failsafe,
    /// It is the fail-safe, because a lease ended.
    Lapse,
}

impl<Time> Lease<Time> {
    /// Under the usual timing.
    pub fn new(failsafe: Number, expires: Time) -> Lease<Time> {
        Lease { failsafe, expires, longest: Timing::USUAL.lease(), may_be_in_force: false }
    }
}

impl<Time: Copy + Ord> Write<Time> {
    /// The same write, with the end of its lease or of its hold changed, or put on another clock.
    pub fn map_expiry<Other>(self, change: impl Fn(Time) -> Other) -> Write<Other> {
        let Write { device, output, value, source, revision, version, host, lease, hold } = self;
        let lease = lease.map(|Lease { failsafe, expires, longest, may_be_in_force }| Lease {
            failsafe,
            expires: change(expires),
            longest,
            may_be_in_force,
        });
        let hold = hold.map(|Hold { asked_until, taken, may_be_in_force, earlier, number }| Hold {
            asked_until: change(asked_until),
            taken: change(taken),
            may_be_in_force,
            earlier,
            number,
        });
        Write { device, output, value, source, revision, version, host, lease, hold }
    }

    /// Whether it is no actuation, if the device has its value already.
    pub fn may_be_in_force(&self) -> bool {
        self.lease.is_some_and(|lease| lease.may_be_in_force) || self.hold.is_some_and(|hold| hold.may_be_in_force)
    }

    /// Moves the end of its lease or of its hold.
    pub fn renew(&mut self, until: Time) {
        self.lease.iter_mut().for_each(|lease| lease.expires = until);
        self.hold.iter_mut().for_each(|hold| hold.asked_until = until);
    }

    /// Its hold rests on later samples.
    pub fn rest_on(&mut self, taken: Time) {
        self.hold.iter_mut().for_each(|hold| hold.taken = hold.taken.max(taken));
    }

    /// Makes it the fail-safe that follows it, which keeps its version.
    pub fn lapse(&mut self) {
        if let Some(failsafe) = self.failsafe() {
            (self.value, self.source) = (failsafe, Source::Lapse);
        }
    }

    /// The end of its lease or of its hold.
    pub fn granted_until(&self) -> Option<Time> {
        self.expires().or(self.hold.map(|hold| hold.asked_until))
    }

    /// Whether it is for an output that is declared `hold`, and no fresh answer asks for it.
    pub fn is_left_alone(&self, now: Time) -> bool {
        self.hold.is_some_and(|hold| hold.asked_until <= now)
    }

    /// Whether it is the fail-safe of a gateway that can give no version yet. That is written once, and not kept in force,
    /// since the device may have become another gateway's. It is a lapse, with the version 0.
    pub fn is_unnumbered(&self) -> bool {
        (self.source, self.version) == (Source::Lapse, 0)
    }

    /// Whether it is that computed write again, with a hold for its lease. Nothing is actuated.
    pub fn cancels_lease_of(&self, last: &Write<Time>) -> bool {
        let is_marked = self.hold.is_some_and(|hold| hold.may_be_in_force);
        is_marked && last.deadline().is_some() && (self.version, self.value) == (last.version, last.value)
    }

    pub fn failsafe(&self) -> Option<Number> {
        self.lease.map(|lease| lease.failsafe)
    }

    pub fn expires(&self) -> Option<Time> {
        self.lease.map(|lease| lease.expires)
    }

    /// When the value must go. Only a computed value ever has to.
    pub fn deadline(&self) -> Option<Time> {
        self.expires().filter(|_| self.source == Source::Rule)
    }

    pub fn has_expired(&self, now: Time) -> bool {
        self.deadline().is_some_and(|end| end <= now)
    }

    /// What equipment may be given at `now`. Past the lease that is the fail-safe, which the gateway is about to write.
    pub fn value_at(&self, now: Time) -> Number {
        self.failsafe().filter(|_| self.has_expired(now)).unwrap_or(self.value)
    }
}
