//! A simulated device, and what it reads when its turn comes.

use std::time::Duration;

use poletop_device::DeviceId;
use poletop_language::Number;
use poletop_plan::DeviceName;
use poletop_record::{Series, Time};
use poletop_scenario::Devices;
use rand::RngExt;
use rand_distr::StandardNormal;
use smallvec::{SmallVec, smallvec};

use crate::Random;
use crate::feeder::Feeder;
use crate::inputs::{Input, Meter, Values};
use crate::writes::Writes;

pub struct Device {
    pub name: DeviceName,
    pub area: usize,
    /// At its area's gateway.
    pub id: DeviceId,
    pub body: Body,
    pub random: Random,
    pub muted_until: Time,
    pub wave: Option<Box<Wave>>,
    pub sensors: SmallVec<[Sensor; 2]>,
    pub writes: Writes,
}

/// Where it is in the physics: a feeder, and a place among its buses or inverters.
#[derive(Clone, Copy)]
pub enum Body {
    Bus(usize, usize),
    Inverter(usize, usize),
    None,
}

pub struct Sensor {
    pub input: usize,
    /// What a freeze repeats.
    pub last: Option<Values>,
    pub series: Series,
}

/// High for the first half of each period.
#[derive(Clone)]
pub struct Wave {
    pub start: Time,
    pub end: Time,
    pub centre_pu: f64,
    pub amplitude_pu: f64,
    pub period: Duration,
}

impl Wave {
    fn at(&self, now: Time) -> Option<f64> {
        let period = self.period.as_micros().max(1);
        let is_high = 2 * ((now - self.start).as_micros() % period) < period;
        (now < self.end).then_some(self.centre_pu + if is_high { self.amplitude_pu } else { -self.amplitude_pu })
    }
}

impl Device {
    /// `None` if it has nothing to say for this input.
    pub fn read(&mut self, now: Time, input: &Input, feeders: &[Feeder], settings: &Devices) -> Option<Values> {
        if let Some(played) = &input.played {
            return played.get(&self.name.id).cloned();
        }
        let (meter, columns) = input.meter.as_ref()?;
        let all: Values = match (meter, self.body) {
            (Meter::Voltage, Body::Bus(feeder, bus)) => {
                let measured = feeders[feeder].voltage_pu(bus) + self.noise(settings.noise_pu);
                smallvec![Number::from_f64(self.wave.as_ref().and_then(|wave| wave.at(now)).unwrap_or(measured))]
            }
            (Meter::Power, Body::Inverter(feeder, inverter)) => {
                let kw = feeders[feeder].inverters[inverter].output.re + self.noise(settings.noise_kw);
                smallvec![Number::from_f64(kw.max(0.0)), feeders[feeder].limit_in_force(inverter)]
            }
            (Meter::Stamp, _) => smallvec![Number::from_millionths(now.0.into()).ok()?],
            _ => return None,
        };
        Some(columns.iter().map(|&column| all[column]).collect())
    }

    fn noise(&mut self, deviation: f64) -> f64 {
        deviation * self.random.sample::<f64, _>(StandardNormal)
    }
}
