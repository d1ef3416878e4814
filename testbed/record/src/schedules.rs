//! The schedules of a run: what was sent, and which rows the gateways offered their rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_language::Number;
use serde::{Deserialize, Serialize};

use crate::Time;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleRequest {
    /// As [`Operation::request`](crate::Operation::request).
    pub request: String,
    pub relation: String,
    /// The CSV file.
    pub text: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScheduledRows {
    /// When the gateways' calendars were first seen to read each second.
    pub calendar: BTreeMap<i64, Time>,
    pub watches: Vec<Watch>,
    /// Each change of a row, even one that came and went between two samples. Those of one gateway are in order.
    #[serde(default)]
    pub turns: Vec<RowTurn>,
}

/// For how long one start of a gateway offered one row of a device, or none. It may be of a state that bounds a fail-safe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowTurn {
    pub schedule: Arc<str>,
    pub device: Arc<str>,
    /// The gateway, and when it had started.
    pub start: (Arc<str>, Time),
    /// From the first time that the gateway ran with it to the last.
    pub from: Time,
    pub to: Time,
    pub values: Option<Vec<Number>>,
}

/// A stretch in which one start of one gateway had a schedule of a device among its inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub schedule: Arc<str>,
    pub device: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
    pub gateway: Arc<str>,
    /// When that had started.
    pub started: Time,
    pub spells: Vec<RowSpell>,
}

/// From the first sample at which it was so to the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowSpell {
    pub from: Time,
    pub to: Time,
    /// `None` if it was missing.
    pub values: Option<Vec<Number>>,
    /// Whether the gateway's last write to some output of the device was a computed value.
    pub is_controlled: bool,
}

impl ScheduledRows {
    pub fn merge(&mut self, other: ScheduledRows) {
        for (second, at) in other.calendar {
            self.calendar.entry(second).and_modify(|first| *first = at.min(*first)).or_insert(at);
        }
        self.watches.extend(other.watches);
        self.turns.extend(other.turns);
    }
}
