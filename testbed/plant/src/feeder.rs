//! One feeder in motion: its sun and load, its lagging inverters, and the voltages that follow.

use std::sync::Arc;
use std::time::Duration;

use num_complex::Complex64;
use poletop_language::Number;
use poletop_record::{Time, Totals};
use poletop_scenario::Quantity;

use crate::flow::Flow;
use crate::wiring::Wiring;
use crate::{Facts, FeederState};

/// How often the physics moves. Inverters take fifteen times as long to respond.
pub const STEP: Duration = Duration::from_millis(20);

pub struct Feeder {
    pub name: Arc<str>,
    pub inverters: Vec<Inverter>,
    ceiling_pu: Number,
    /// Before second 0, setpoints have no effect and nothing is totalled.
    begun: bool,
    sun: Ramp,
    load: Ramp,
    source_pu: Ramp,
    /// The share of the way to its target that an inverter goes in one step.
    response: f64,
    load_kva: Vec<Complex64>,
    drawn_kva: Vec<Complex64>,
    flow: Flow,
    pub totals: Totals,
}

pub struct Inverter {
    pub name: Arc<str>,
    bus: usize,
    pub rated_kw: Number,
    /// As last commanded.
    pub limit_kw: Number,
    pub reactive_kvar: Number,
    /// kW and kvar. Positive kvar is injected, and raises the voltage.
    pub output: Complex64,
}

struct Ramp {
    from: f64,
    to: f64,
    start: Time,
    over: Duration,
}

impl Ramp {
    fn steady(value: f64) -> Ramp {
        Ramp { from: value, to: value, start: Time(0), over: Duration::ZERO }
    }

    fn at(&self, now: Time) -> f64 {
        let elapsed = now - self.start;
        if elapsed < self.over {
            self.from + (self.to - self.from) * elapsed.div_duration_f64(self.over)
        } else {
            self.to
        }
    }
}

impl Feeder {
    /// At rest under this sun.
    pub fn new(wiring: &Wiring, sun: f64, response_s: f64) -> Feeder {
        let inverters = wiring.inverters.iter().map(|wired| Inverter {
            name: wired.name.clone(),
            bus: wired.bus,
            rated_kw: wired.rated_kw,
            limit_kw: wired.rated_kw,
            reactive_kvar: Number::ZERO,
            output: (sun * wired.rated_kw.to_f64()).into(),
        });
        let load_kva: Vec<_> = wiring.buses.iter().map(|bus| bus.load_kva).collect();
        let mut feeder = Feeder {
            name: wiring.name.clone(),
            inverters: inverters.collect(),
            ceiling_pu: Facts::default().ceiling_pu(&wiring.name),
            begun: false,
            sun: Ramp::steady(sun),
            load: Ramp::steady(1.0),
            source_pu: Ramp::steady(wiring.source_pu),
            response: 1.0 - (-STEP.as_secs_f64() / response_s).exp(),
            drawn_kva: load_kva.clone(),
            load_kva,
            flow: Flow::new(wiring.base_kv, wiring.buses.iter().map(|bus| (bus.parent, bus.line_ohm))),
            totals: Totals::default(),
        };
        feeder.step(Time(0));
        feeder
    }

    pub fn begin(&mut self) {
        self.begun = true;
    }

    pub fn ramp(&mut self, now: Time, quantity: Quantity, to: f64, over: Duration) {
        let ramp = match quantity {
            Quantity::Sun => &mut self.sun,
            Quantity::Load => &mut self.load,
            Quantity::Source => &mut self.source_pu,
        };
        *ramp = Ramp { from: ramp.at(now), to, start: now, over };
    }

    pub fn learn(&mut self, facts: &Facts) {
        self.ceiling_pu = facts.ceiling_pu(&self.name);
    }

    /// Moves on by one [`STEP`].
    pub fn step(&mut self, now: Time) {
        let (sun, load) = (self.sun.at(now), self.load.at(now));
        self.drawn_kva.iter_mut().zip(&self.load_kva).for_each(|(drawn, own)| *drawn = own * load);
        let mut output_kw = 0.0;
        for inverter in &mut self.inverters {
            let gap = inverter.target(sun, self.begun) - inverter.output;
            // The last sliver is closed at once, or a decay toward zero would reach the slow subnormal floats.
            inverter.output += if gap.l1_norm() < 1e-9 { gap } else { gap * self.response };
            self.drawn_kva[inverter.bus] -= inverter.output;
            output_kw += inverter.output.re;
        }
        self.flow.solve(self.source_pu.at(now), &self.drawn_kva);

        if self.begun {
            let ceiling_pu = self.ceiling_pu.to_f64();
            let over = self.voltages_pu().filter(|&pu| pu > ceiling_pu).count();
            self.totals.over_limit_bus_s += over as f64 * STEP.as_secs_f64();
            self.totals.energy_kwh += output_kw * STEP.as_secs_f64() / 3600.0;
        }
    }

    fn bus_count(&self) -> usize {
        self.load_kva.len()
    }

    pub fn voltage_pu(&self, bus: usize) -> f64 {
        self.flow.voltage_pu(bus)
    }

    pub fn limit_in_force(&self, inverter: usize) -> Number {
        let inverter = &self.inverters[inverter];
        if self.begun { inverter.limit_kw } else { inverter.rated_kw }
    }

    pub fn state(&self, now: Time) -> FeederState {
        let rated_kw: f64 = self.inverters.iter().map(|inverter| inverter.rated_kw.to_f64()).sum();
        FeederState {
            name: self.name.to_string(),
            peak_pu: self.voltages_pu().fold(0.0, f64::max),
            ceiling_pu: self.ceiling_pu.to_f64(),
            output_kw: self.inverters.iter().map(|inverter| inverter.output.re).sum(),
            available_kw: self.sun.at(now) * rated_kw,
        }
    }

    fn voltages_pu(&self) -> impl Iterator<Item = f64> {
        (0..self.bus_count()).map(|bus| self.voltage_pu(bus))
    }
}

impl Inverter {
    fn target(&self, sun: f64, obeys: bool) -> Complex64 {
        let rated_kw = self.rated_kw.to_f64();
        if !obeys {
            return (sun * rated_kw).into();
        }
        let kw = (sun * rated_kw).min(self.limit_kw.to_f64()).max(0.0);
        Complex64::new(kw, self.reactive_kvar.to_f64().min(rated_kw).max(-rated_kw))
    }
}
