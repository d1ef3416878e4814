//! The latest sample of each input that the equipment offers, and the calendar.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{DeviceName, Input};
use poletop_protocol::leaf::Values;
use poletop_protocol::timing::READING_LIFE;
use rustc_hash::FxHashMap;

use crate::Instant;

/// One input of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SensorId(usize);

/// The local time: when the gateway's clock read `at`, it was this many milliseconds since 1970 began there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calendar {
    pub at: Instant,
    pub local_ms: i64,
}

#[derive(Default)]
pub struct Sensors {
    sensors: Vec<Sensor>,
    ids: FxHashMap<(DeviceName, Arc<str>), SensorId>,
    pub calendar: Option<Calendar>,
    /// Counts samples, so that a leaf can tell whether there have been any.
    pub edition: u64,
}

struct Sensor {
    columns: Arc<[Arc<str>]>,
    sample: Option<(Instant, Values)>,
}

impl Sensors {
    pub fn find_or_add(&mut self, device: &DeviceName, input: &Arc<str>, columns: &Arc<[Arc<str>]>) -> SensorId {
        let id = *self.ids.entry((device.clone(), input.clone())).or_insert(SensorId(self.sensors.len()));
        let fresh = Sensor { columns: columns.clone(), sample: None };
        match self.sensors.get_mut(id.0) {
            Some(sensor) if sensor.columns == *columns => {}
            Some(sensor) => *sensor = fresh,
            None => self.sensors.push(fresh),
        }
        id
    }

    pub fn find(&self, input: &Input) -> Option<SensorId> {
        self.ids.get(&(input.device.clone(), input.name.clone())).copied()
    }

    pub fn set(&mut self, id: SensorId, taken: Instant, values: &[Number]) {
        let sensor = &mut self.sensors[id.0];
        if values.len() == sensor.columns.len() && sensor.sample.as_ref().is_none_or(|(last, _)| *last <= taken) {
            sensor.sample = Some((taken, values.into()));
            self.edition += 1;
        }
    }

    /// When the reading was taken, and its columns. `None` if it is old, lacks a column, or claims to be from the future.
    pub fn read(&self, id: SensorId, input: &Input, now: Instant) -> Option<(Instant, Values)> {
        let Sensor { columns, sample } = &self.sensors[id.0];
        let (taken, values) = sample.as_ref().filter(|(taken, _)| *taken <= now && now - *taken < READING_LIFE)?;
        let value = |wanted| Some(values[columns.iter().position(|column| column == wanted)?]);
        Some((*taken, input.columns.iter().map(value).collect::<Option<_>>()?))
    }

    /// For an input such as `clock(inverter; day, hour)`, in steps of a second.
    pub fn read_clock(&self, input: &Input, now: Instant) -> Option<Values> {
        let Calendar { at, local_ms } = self.calendar?;
        let seconds = (local_ms + (now.0 - at.0) / 1_000).div_euclid(1_000);
        let value = |column: &Arc<str>| match &**column {
            "day" => Number::from_integer(seconds.div_euclid(86_400)).ok(),
            "hour" => Number::try_from(seconds.rem_euclid(86_400) * 1_000_000 / 3_600).ok(),
            _ => None,
        };
        input.columns.iter().map(value).collect()
    }
}

pub fn is_clock(input: &Input) -> bool {
    &*input.name == "clock" || input.name.ends_with("_clock")
}
