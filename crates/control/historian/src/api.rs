//! The historian's answers, as they travel in JSON. Every time is in milliseconds since 1970.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use crate::store::{Causes, DeviceRow, FeederRow, SetpointRow};

/// From `GET /historian/alarms`, and from `POST /historian/acknowledge`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alarms {
    /// Those that are active, or that nobody has acknowledged. The most pressing come first.
    pub alarms: Vec<Alarm>,
    /// When the historian last finished looking at the grid.
    pub looked_ms: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// Never used again. It is what an operator acknowledges.
    pub id: u64,
    #[serde(flatten)]
    pub condition: Condition,
    pub raised_ms: i64,
    /// Earlier than that, if it was raised again while it was still active.
    #[serde(default)]
    pub active_since_ms: i64,
    /// More than 1 if it has gone and come back before anybody acknowledged it.
    pub times: u32,
    pub cleared_ms: Option<i64>,
    /// It is active only because the last look could not tell. Its message is from when it was last seen.
    #[serde(default)]
    pub is_unseen: bool,
    /// The first who did.
    pub acknowledged_by: Option<String>,
}

/// Something that is wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    /// Its kind, and then what it is about, as in `["controller", "p3"]` or `["program", "sagging", "f1"]`.
    pub key: Vec<String>,
    pub priority: Priority,
    pub message: String,
    pub feeder: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Customers are affected, or operators cannot act.
    High,
    /// The system has made up for it, so far.
    Low,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acknowledge {
    pub ids: Vec<u64>,
    #[serde(default)]
    pub note: Option<String>,
}

/// In one answer.
pub const MOST_EVENTS: usize = 10_000;

/// `GET /historian/events?last=N&before=NUMBER` gives the newest of these before that number, oldest first. If there are
/// fewer than were asked for, and than [`MOST_EVENTS`], the log begins with them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NumberedEvent {
    /// Its line in the log, counted from 1.
    pub number: usize,
    #[serde(flatten)]
    pub event: Event,
}

/// One line of the event log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub time_ms: i64,
    pub event: Happening,
    pub id: u64,
    #[serde(flatten)]
    pub condition: Condition,
    /// The rest is only for an acknowledgement.
    pub operator: Option<String>,
    pub note: Option<String>,
    /// Those that the alarm stood for then, if it is one for many.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub devices: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    Raised,
    Cleared,
    Acknowledged,
}

/// From `GET /historian/why/DEVICE?at=TIME`: the period that holds that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Past {
    pub device: String,
    /// The historian's, in which the time was read if it named none.
    pub zone: String,
    pub at_ms: i64,
    /// One plain sentence.
    pub summary: String,
    /// Whether nothing was recorded of the device then.
    pub is_gap: bool,
    /// Two if it was moved to another gateway in that minute, or if two kinds of device share the id.
    pub measured: Vec<DeviceRow>,
    pub setpoints: Vec<SetpointRow>,
}

/// From `GET /historian/trend/FEEDER?minutes=N`. Oldest first, and a period with no record is left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trend {
    pub period_s: u16,
    pub points: Vec<FeederRow>,
}

/// For `GET /historian/report`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportQuery {
    /// The first and last dates, as in `2027-01-05`. Without `to` it ends today, and without `from` it is one day.
    pub from: Option<String>,
    pub to: Option<String>,
    #[serde(default)]
    pub by_customer: bool,
    pub feeder: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub from: String,
    pub to: String,
    pub zone: String,
    /// Those that lost most come first.
    pub rows: Vec<ReportRow>,
    pub total: ReportRow,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReportRow {
    pub feeder: String,
    /// The inverter's id. `None` in a report by feeder.
    pub customer: Option<String>,
    /// With those of the grid model that have no record.
    pub customers: usize,
    pub energy_kwh: f64,
    /// `None` if no inverter says what it could have produced.
    pub lost_kwh: Option<f64>,
    /// They add up to that, with `unknown` for the rest.
    #[serde(default)]
    pub causes: Causes,
    /// The part of `energy_kwh` that was produced while the loss was not known.
    #[serde(default)]
    pub unassessed_kwh: f64,
    /// What was taken from the grid while the loss was known, as to charge a battery. `energy_kwh` is less by that.
    #[serde(default)]
    pub drawn_kwh: f64,
    pub failsafe_h: f64,
    /// How much of those dates, up to now, its customers have a record for. The rest is gaps.
    pub recorded_percent: f64,
}
