//! A simulated device, and what it reads when its turn comes.

use std::time::Duration;

use poletop_language::Number;
use poletop_plan::vocabulary::{LIMIT, REACTIVE};
use poletop_plan::{DeviceName, Revision};
use poletop_record::{Episode, Series, Time};
use poletop_scenario::Devices;
use rand::RngExt;
use rand_distr::StandardNormal;
use smallvec::{SmallVec, smallvec};

use crate::Random;
use crate::feeder::{Feeder, Setpoint};
use crate::inputs::{Input, Meter, Values};
use crate::wiring::Wiring;
use crate::writes::Writes;

pub struct Device {
    pub name: DeviceName,
    /// The gateway that is wired to its outputs. That changes only if a new grid model puts it behind another.
    pub gateway: usize,
    /// The gateway that keeps its states: the one with the newest assignment that reads it, and that revision.
    pub reader: (usize, Revision),
    pub body: Body,
    pub random: Random,
    pub muted_until: Time,
    /// It has a new reading at the poll that follows this time, and after each `measure_every` from then on.
    pub measures_from: Time,
    pub wave: Option<Box<Wave>>,
    pub sensors: SmallVec<[Sensor; 1]>,
    pub writes: Writes,
}

/// Where it is in the physics: a feeder, and a place among its buses, inverters or other apparatus.
#[derive(Clone, Copy)]
pub enum Body {
    Bus(usize, usize),
    Inverter(usize, usize),
    Apparatus(usize, usize),
    None,
}

impl Body {
    /// Those of the feeder at this index, in the order of [`equipment`](crate::inventory::equipment).
    pub fn all_of(feeder: usize, wiring: &Wiring) -> impl Iterator<Item = Body> {
        let buses = (0..wiring.buses.len()).map(move |bus| Body::Bus(feeder, bus));
        let inverters = (0..wiring.inverters.len()).map(move |inverter| Body::Inverter(feeder, inverter));
        buses.chain(inverters).chain((0..wiring.apparatus.len()).map(move |index| Body::Apparatus(feeder, index)))
    }

    pub fn feeder(self) -> Option<usize> {
        match self {
            Body::Bus(feeder, _) | Body::Inverter(feeder, _) | Body::Apparatus(feeder, _) => Some(feeder),
            Body::None => None,
        }
    }

    /// Carries a setpoint out in the physics. An output that this device does not have does nothing.
    pub fn obey(self, now: Time, output: &str, value: Number, feeders: &mut [Feeder]) {
        match (self, output) {
            (Body::Inverter(feeder, at), LIMIT) => feeders[feeder].command(now, at, Setpoint::Limit(value)),
            (Body::Inverter(feeder, at), REACTIVE) => feeders[feeder].command(now, at, Setpoint::Reactive(value)),
            (Body::Apparatus(feeder, at), _) if feeders[feeder].apparatus[at].names.outputs.contains(&output) => {
                feeders[feeder].apparatus[at].order(value.to_f64());
            }
            _ => {}
        }
    }

    /// The true voltage where it stands.
    fn voltage_pu(self, feeders: &[Feeder]) -> Option<f64> {
        let (feeder, bus) = match self {
            Body::Bus(feeder, bus) => (feeder, bus),
            Body::Inverter(feeder, at) => return Some(feeders[feeder].inverter_voltage_pu(at)),
            Body::Apparatus(feeder, at) => (feeder, feeders[feeder].apparatus[at].bus),
            Body::None => return None,
        };
        Some(feeders[feeder].voltage_pu(bus))
    }
}

pub struct Sensor {
    pub input: usize,
    /// What a freeze repeats.
    pub last: Option<Values>,
    /// When that was taken. A second gateway that samples at that instant gets the same, since the record knows a reading by its time.
    pub taken: Option<Time>,
    /// For a meter with a period of its own.
    pub next_report: Option<Time>,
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
    /// Whether it holds the reading still, from now until a curtailment is due.
    pub fn is_a_hold(&self, now: Time) -> bool {
        self.amplitude_pu == 0.0 && now + Episode::DEADLINE <= self.end
    }

    fn at(&self, now: Time) -> Option<f64> {
        let period = self.period.as_micros().max(1);
        let is_high = 2 * ((now - self.start).as_micros() % period) < period;
        (now < self.end).then_some(self.centre_pu + if is_high { self.amplitude_pu } else { -self.amplitude_pu })
    }
}

impl Device {
    pub fn is_due(&self, now: Time, measure_every: Duration) -> bool {
        measure_every == Devices::POLL
            || (now + measure_every - self.measures_from).as_micros() % measure_every.as_micros()
                < Devices::POLL.as_micros()
    }

    /// Whether a sensor that reports this often does so at this poll. It does when it is first asked, and then keeps a phase of its own.
    pub fn reports(&mut self, now: Time, sensor: usize, every: Duration) -> bool {
        let Sensor { next_report, taken, .. } = &mut self.sensors[sensor];
        *next_report = match *next_report {
            None => Some(now + every.mul_f64(self.random.random_range(0.5..1.0))),
            Some(due) if due <= now => Some(now.max(due + every)),
            Some(_) => return *taken == Some(now),
        };
        true
    }

    /// `None` if it has nothing to say for this input.
    pub fn read(&mut self, now: Time, input: &Input, feeders: &[Feeder], settings: &Devices) -> Option<Values> {
        if let Some(played) = &input.played {
            return played.get(&self.name.id).cloned();
        }
        let (meter, columns) = input.meter.as_ref()?;
        let all: SmallVec<[Number; 3]> = match (meter, self.body) {
            (Meter::Voltage, body) => {
                let measured = body.voltage_pu(feeders)? + self.noise(settings.noise_pu);
                smallvec![Number::from_f64(self.wave.as_ref().and_then(|wave| wave.at(now)).unwrap_or(measured))]
            }
            (Meter::Power, Body::Inverter(feeder, inverter)) => {
                let kw = feeders[feeder].inverters[inverter].output.re + self.noise(settings.noise_kw);
                let available_kw = Number::from_f64(feeders[feeder].available_kw(inverter));
                smallvec![Number::from_f64(kw.max(0.0)), feeders[feeder].limit_in_force(inverter), available_kw]
            }
            (Meter::Power, Body::Apparatus(feeder, at)) => {
                let kw = feeders[feeder].apparatus_kw(at)? + self.noise(settings.noise_kw);
                smallvec![Number::from_f64(kw), Number::from_f64(feeders[feeder].apparatus[at].position())]
            }
            (Meter::Position, Body::Apparatus(feeder, at)) => {
                smallvec![Number::from_f64(feeders[feeder].apparatus[at].position())]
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
