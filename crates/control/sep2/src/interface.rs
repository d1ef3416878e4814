//! What passes between the server and its owner.

use std::collections::BTreeMap;

use poletop_number::Number;
use serde::{Deserialize, Serialize};

use crate::Lfdi;

/// Whole seconds since 1970, by the server's own [`Clock`](crate::Clock), which clients follow.
pub type Time = i64;

/// The server's owner.
pub trait Utility: Send + Sync + 'static {
    /// Decides on what a client asks for. `Ok` means that it is saved for good and has been [put](crate::Fleet::put) in
    /// the fleet, and only then is the client told so. The future is dropped if the client leaves or it takes too long,
    /// and the client may then ask again.
    fn save(&self, enrolment: Enrolment) -> impl Future<Output = Result<(), Unsaved>> + Send;

    /// While it is not, each request is hung up on, as if the server were down.
    fn is_in_service(&self) -> bool {
        true
    }

    /// Takes what a device has said. It must not block. The client is answered once what it puts in the [`Store`](crate::Store) is written.
    fn report(&self, device: Lfdi, report: Report);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Enrolment {
    /// The client wants a device that the fleet lacks. If it is no aggregator, that is itself. Two may ask at once.
    Register { client: Lfdi, device: Lfdi, category: Option<u32> },
    /// The client says which meter its device is behind. Nothing but the length of `id` has been checked.
    ConnectionPoint { device: Lfdi, id: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unsaved {
    Refused,
    /// It may be tried again.
    Unavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Its one device has the LFDI of its own certificate.
    Direct,
    Aggregator,
}

/// What is the same for all clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The utility's private enterprise number, which ends each mRID. It has eight digits at most.
    pub enterprise: u32,
    /// How often clients are to read the root and Time, and then each list. Controls go by [`Terms::poll_s`].
    pub capability_poll_s: u32,
    pub devices_poll_s: u32,
    pub assignments_poll_s: u32,
    pub ders_poll_s: u32,
    pub mirrors_poll_s: u32,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            enterprise: 0,
            capability_poll_s: 300,
            devices_poll_s: 300,
            assignments_poll_s: 300,
            ders_poll_s: 300,
            mirrors_poll_s: 300,
        }
    }
}

/// A registered device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Device {
    pub lfdi: Lfdi,
    /// The only client that can see it.
    pub owner: Lfdi,
    pub registered: Time,
    /// With its check digit. The installer compares it with the device's.
    pub pin: u32,
    /// The bits of `deviceCategory`.
    pub category: Option<u32>,
    pub connection_point: Option<String>,
    pub terms: Terms,
}

/// How one device is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// How often it is to read its controls, and to post its readings.
    pub poll_s: u32,
    pub post_s: u32,
    /// How far its clock may be from the server's Time, either way.
    pub clock_error_s: u32,
    /// The shortest lease that its setpoints will have.
    pub lease_s: u32,
    /// How long it is to take over a control's change, in hundredths of a second (`rampTms`).
    pub ramp_cs: Option<u16>,
    /// How fast it moves otherwise, in hundredths of a percent of its rating each second (`setGradW`).
    pub gradient: Option<u16>,
}

impl Terms {
    /// Two polls, the clock's error at both ends, and two roundings to whole seconds. It leaves no gap if a lease is
    /// never more than half a poll old, and no poll is more than half a poll late.
    pub fn least_lease_s(&self) -> u64 {
        2 * (u64::from(self.poll_s) + u64::from(self.clock_error_s) + 1)
    }
}

/// In the order of the schema. A limit is in watts, and is rounded down to what a control can say. A switch is on unless it is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Output {
    Connect,
    Energize,
    ImportLimit,
    ExportLimit,
    GenerationLimit,
    LoadLimit,
}

pub type Values = BTreeMap<Output, u32>;

/// All that is wanted of one output. It replaces the one before, and a renewal is the same again with a later end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Setpoint {
    /// Never goes down.
    pub version: u64,
    /// The value of the default control.
    pub failsafe: u32,
    pub lease: Option<Lease>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lease {
    pub value: u32,
    pub expires: Time,
}

/// A control that is published ahead. It needs no lease, so a device that is cut off still follows it. Under a lease it can only
/// tighten, and only until the first poll after it has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    pub start: Time,
    /// However late the device starts, it has finished by then.
    pub end: Time,
    /// The device starts at random, up to this long after `start`.
    #[serde(default)]
    pub stagger_s: u16,
    pub values: Values,
}

/// Why the fleet did not take something from its owner. Nothing has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("{0} is not a client")]
    NoClient(Lfdi),
    #[error("{0} is not a device")]
    NoDevice(Lfdi),
    #[error("{0} is not an aggregator, so it can own no device but itself")]
    NoAggregator(Lfdi),
    #[error("a lease of {lease_s} s is too short: two polls and the margin for clocks take {least_s} s")]
    ShortLease { lease_s: u32, least_s: u64 },
    #[error("version {0} has been written already")]
    Outdated(u64),
    #[error("{0}")]
    Invalid(&'static str),
}

/// Times in a report are the client's own claims, and may be old, repeated or in the future.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Report {
    /// All those of one post.
    Readings(Vec<Reading>),
    Form(FormKind, Fields),
    /// What the device did with the control that had these values. `status` is 1 for received, 2 for started, 3 for
    /// completed, 6 for cancelled and 7 for superseded. The others up to 14, and 252 to 254, mostly say why it did not obey.
    Response {
        values: Values,
        status: u8,
        at: Option<Time>,
    },
}

/// A flat resource that a client fills in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FormKind {
    Capability,
    Settings,
    Status,
    Availability,
    LogEvent,
}

/// By the schema's names, such as `setMaxW`. Only those that were sent are here.
pub type Fields = BTreeMap<&'static str, Field>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum Field {
    /// With its multiplier applied.
    Number(Number),
    Text(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Reading {
    /// They give its [`Place`].
    pub role_flags: u16,
    pub kind: ReadingKind,
    /// With its multiplier applied.
    pub value: Number,
    /// The start and the length of what it covers.
    pub start: Option<Time>,
    pub seconds: u32,
    /// It gives only the time of its last update, which is then its `start`. An average covers the time before that.
    pub has_no_period: bool,
    pub quality_flags: Option<u16>,
    /// Each [`ReadingKind::single_phase`] for which the device has declared a meter of this unit and role, as bits.
    pub declared_phases: u8,
    /// The mRID of its usage point, and how many of the device's points have declared a meter like its own.
    #[serde(skip)]
    pub point: u128,
    pub declared_points: usize,
    /// The same, whatever their phase or direction.
    pub points_with_its_unit: usize,
    /// It changes whenever a point is declared in its place, or deleted there.
    #[serde(skip)]
    pub declarations: u64,
}

/// Where a meter is, on the side of the grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Site,
    Device,
}

impl Place {
    /// `None` for DC, for a car's charger, and for a meter that does not say.
    pub fn of(role_flags: u16) -> Option<Place> {
        let [is_the_site, is_a_car, is_a_der, is_dc] = [1, 2, 3, 5].map(|bit| role_flags >> bit & 1 == 1);
        is_the_site.then_some(Place::Site).or(is_a_der.then_some(Place::Device)).filter(|_| !is_a_car && !is_dc)
    }
}

/// The standard's codes, each 0 if the client left it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadingKind {
    /// 29 is volts, 33 hertz, 38 watts and 63 vars.
    pub unit: u8,
    /// 2 is an average, 8 a maximum and 9 a minimum.
    pub qualifier: u8,
    pub phase: u8,
    /// 1 is towards the customer, and 19 away.
    pub flow: u8,
    pub accumulation: u8,
}

impl ReadingKind {
    /// 128, 64 or 32, whether or not it is measured to neutral. `None` if it is of several phases, or between two.
    pub fn single_phase(&self) -> Option<u8> {
        const TO_NEUTRAL: u8 = 1;
        Some(self.phase & !TO_NEUTRAL).filter(|phase| [128, 64, 32].contains(phase))
    }
}
