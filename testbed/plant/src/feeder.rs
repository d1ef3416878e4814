//! One feeder in motion: its sun and load, its inverters and other apparatus, and the voltages that follow.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use num_complex::Complex64;
use poletop_language::Number;
use poletop_record::{Time, Totals};
use poletop_scenario::{Quantity, Scenario};

use crate::apparatus::{Apparatus, Kind};
use crate::flow::Flow;
use crate::inverter::{Behaviour, Inverter, follow};
use crate::tally::{Sample, Tally};
use crate::wiring::Wiring;
use crate::{Facts, FeederState};

/// How often the physics moves. Inverters take fifteen times as long to respond.
pub const STEP: Duration = Duration::from_millis(20);
pub const STEP_HOURS: f64 = STEP.as_secs_f64() / 3600.0;

/// The share of the way to its target that something with this time constant goes in one step.
pub fn share_of_a_step(time_constant_s: f64) -> f64 {
    1.0 - (-STEP.as_secs_f64() / time_constant_s).exp()
}

pub struct Feeder {
    pub name: Arc<str>,
    pub inverters: Vec<Inverter>,
    pub apparatus: Vec<Apparatus>,
    bus_names: Vec<Arc<str>>,
    ceiling_pu: Number,
    /// Before second 0, setpoints have no effect and nothing is totalled.
    begun: bool,
    sun: Ramp,
    /// The sun as it shows in the output of an inverter that nothing holds back, which lags.
    lagging_sun: f64,
    load: Ramp,
    source_pu: Ramp,
    behaviour: Behaviour,
    delay: Duration,
    /// The setpoints that inverters have accepted and not yet acted on, oldest first.
    delayed: VecDeque<(Time, usize, Setpoint)>,
    load_kva: Vec<Complex64>,
    drawn_kva: Vec<Complex64>,
    flow: Flow,
    /// If another program is the physics. Its inverters' outputs are that program's too, and `flow` is not used.
    reported: Option<Reported>,
    tally: Tally,
}

struct Reported {
    bus_pu: Vec<f64>,
    inverter_pu: Vec<f64>,
}

/// One true value, from another program's physics, for the bus or inverter at this index.
pub enum Truth {
    BusVoltage(usize, f64),
    InverterVoltage(usize, f64),
    Output { inverter: usize, kva: Complex64, available_kw: f64 },
}

#[derive(Clone, Copy)]
pub enum Setpoint {
    Limit(Number),
    Reactive(Number),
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
    /// At rest under the scenario's first sun.
    pub fn new(wiring: &Wiring, scenario: &Scenario) -> Feeder {
        let (sun, behaviour) = (scenario.sun, Behaviour::of(&scenario.devices));
        let inverters: Vec<_> = wiring.inverters.iter().map(|wired| Inverter::new(wired, sun, &behaviour)).collect();
        let load_kva: Vec<_> = wiring.buses.iter().map(|bus| bus.load_kva).collect();
        let mut feeder = Feeder {
            name: wiring.name.clone(),
            tally: Tally::new(&inverters, scenario.length),
            inverters,
            apparatus: wiring.apparatus.clone(),
            bus_names: wiring.buses.iter().map(|bus| bus.name.clone()).collect(),
            ceiling_pu: Facts::default().ceiling_pu(&wiring.name),
            begun: false,
            sun: Ramp::steady(sun),
            lagging_sun: sun,
            load: Ramp::steady(1.0),
            source_pu: Ramp::steady(wiring.source_pu),
            behaviour,
            delay: Duration::from_secs_f64(scenario.devices.delay_s),
            delayed: VecDeque::new(),
            drawn_kva: load_kva.clone(),
            load_kva,
            reported: None,
            flow: Flow::new(wiring.base_kv, wiring.buses.iter().map(|bus| (bus.parent, bus.line_ohm))),
        };
        feeder.step(Time(0));
        feeder
    }

    pub fn begin(&mut self) {
        self.begun = true;
    }

    /// From now on it solves nothing, and is told the [`Truth`].
    pub fn detach(&mut self) {
        let (bus_pu, inverter_pu) = (vec![0.0; self.bus_count()], vec![0.0; self.inverters.len()]);
        self.reported = Some(Reported { bus_pu, inverter_pu });
    }

    pub fn hear(&mut self, truth: Truth) {
        let Some(reported) = &mut self.reported else { return };
        match truth {
            Truth::BusVoltage(bus, pu) => reported.bus_pu[bus] = pu,
            Truth::InverterVoltage(inverter, pu) => reported.inverter_pu[inverter] = pu,
            Truth::Output { inverter, kva, available_kw } => {
                let Inverter { output, rated_kw, .. } = &mut self.inverters[inverter];
                *output = kva;
                if *rated_kw > Number::ZERO {
                    self.lagging_sun = available_kw / rated_kw.to_f64();
                }
            }
        }
    }

    /// Sun, load and source voltage.
    pub fn weather(&self, now: Time) -> [f64; 3] {
        [&self.sun, &self.load, &self.source_pu].map(|ramp| ramp.at(now))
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

    /// An inverter reads back its limit at once, and acts on a setpoint after the scenario's delay.
    pub fn command(&mut self, now: Time, inverter: usize, setpoint: Setpoint) {
        if let Setpoint::Limit(kw) = setpoint {
            self.inverters[inverter].limit_kw = kw;
        }
        self.delayed.push_back((now + self.delay, inverter, setpoint));
    }

    /// Moves on by one [`STEP`].
    pub fn step(&mut self, now: Time) {
        while let Some((_, inverter, setpoint)) = self.delayed.pop_front_if(|(due, ..)| *due <= now) {
            match setpoint {
                Setpoint::Limit(kw) => self.inverters[inverter].setpoints.re = kw.to_f64(),
                Setpoint::Reactive(kvar) => self.inverters[inverter].setpoints.im = kvar.to_f64(),
            }
        }
        if self.reported.is_none() {
            let load = self.load.at(now);
            self.drawn_kva.iter_mut().zip(&self.load_kva).for_each(|(drawn, own)| *drawn = own * load);
            self.step_apparatus();
            self.step_inverters(self.sun.at(now));
            self.flow.solve(self.source_pu.at(now), &self.drawn_kva);
        }
        if self.begun {
            self.count();
        }
    }

    fn step_apparatus(&mut self) {
        for apparatus in &mut self.apparatus {
            let pu = self.flow.voltage_pu(apparatus.bus);
            apparatus.step(self.begun, self.behaviour.response, pu);
            self.drawn_kva[apparatus.bus] -= apparatus.injection(pu);
        }
        self.flow.set_ratios(self.apparatus.iter().filter_map(Apparatus::ratio));
    }

    fn step_inverters(&mut self, sun: f64) {
        self.lagging_sun = follow(self.lagging_sun.into(), sun.into(), self.behaviour.response).re;
        for inverter in &mut self.inverters {
            let bus = inverter.bus;
            if self.flow.is_dead(bus) {
                inverter.output = Complex64::ZERO;
                continue;
            }
            inverter.step(sun, self.begun, &self.behaviour, || self.flow.voltage_pu(bus));
            self.drawn_kva[bus] -= inverter.output;
        }
    }

    fn count(&mut self) {
        let mut output = Complex64::ZERO;
        for inverter in &mut self.inverters {
            inverter.produced_kwh += inverter.output.re * STEP_HOURS;
            output += inverter.output;
        }
        let ceiling_pu = self.ceiling_pu.to_f64();
        let (mut highest_bus, mut highest_pu, mut buses_over_limit) = (0, 0.0, 0);
        for (bus, pu) in self.voltages_pu().enumerate() {
            buses_over_limit += usize::from(pu > ceiling_pu);
            if pu > highest_pu {
                (highest_bus, highest_pu) = (bus, pu);
            }
        }
        let (output_kw, output_kvar, sun) = (output.re, output.im, self.lagging_sun);
        self.tally.add(Sample { highest_bus, highest_pu, buses_over_limit, output_kw, output_kvar, sun });
    }

    /// Since second 0.
    pub fn totals(&self) -> Totals {
        self.tally.totals(&self.inverters, |bus| self.bus_names[bus].to_string())
    }

    /// What an inverter would be producing if nothing held it back.
    pub fn available_kw(&self, inverter: usize) -> f64 {
        self.lagging_sun * self.inverters[inverter].rated_kw.to_f64()
    }

    /// What one of its apparatus gives as its `power`. Another program's physics tells of none.
    pub fn apparatus_kw(&self, at: usize) -> Option<f64> {
        let apparatus = Some(&self.apparatus[at]).filter(|_| self.reported.is_none())?;
        Some(match apparatus.kind {
            Kind::Meter if self.flow.is_dead(apparatus.bus) => 0.0,
            Kind::Meter => -self.drawn_kva[apparatus.bus].re,
            Kind::Charger { kw, .. } => kw,
            _ => apparatus.injection(1.0).re,
        })
    }

    fn bus_count(&self) -> usize {
        self.load_kva.len()
    }

    pub fn voltage_pu(&self, bus: usize) -> f64 {
        self.reported.as_ref().map_or_else(|| self.flow.voltage_pu(bus), |reported| reported.bus_pu[bus])
    }

    /// In an unbalanced model this differs from its bus's, which is the highest of all phases.
    pub fn inverter_voltage_pu(&self, inverter: usize) -> f64 {
        let at_its_bus = || self.flow.voltage_pu(self.inverters[inverter].bus);
        self.reported.as_ref().map_or_else(at_its_bus, |reported| reported.inverter_pu[inverter])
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
