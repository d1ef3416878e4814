//! A plant with no controllers or gateways. The test sees each sample, and writes to the equipment by hand.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use poletop_gateway::Action;
use poletop_language::{Grid, Kind, Model, Number, Program, Readings, Type};
use poletop_plan::{DeviceName, NodeId, Revision};
use poletop_plant::{Plant, Rival};
use poletop_record::{PlantRecord, Source, Time, Write};
use poletop_reference::Reference;
use poletop_scenario::{Event, Happening, PlantEvent, ProgramText, Quantity, Scenario};

pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub fn scenario(program: &str, grid: Grid, sun: f64) -> Scenario {
    let text = std::fs::read_to_string(repository(&format!("examples/programs/{program}.rules"))).unwrap();
    Scenario { sun, ..Scenario::new(grid, ProgramText { name: program.into(), text }, Duration::MAX) }
}

/// Feeder `f` has buses `b0` and `b1`, and two inverters of 10 kW on `b1`. Controllers 0 and 1 are in its area.
pub fn tiny(program: &str, sun: f64) -> Scenario {
    let grid = files(&[
        ("controller", "id,substation,kind\nhead,north,substation\npole,north,pole\nfar,south,substation\n"),
        ("feeder", "id,controller,base_kv,source_pu\nf,head,0.4,1.0\n"),
        ("bus", "id,feeder,controller,load_kw,load_kvar\nb0,f,head,0,0\nb1,f,pole,0,0\n"),
        ("line", "from_bus,to_bus,r_ohm,x_ohm\nb0,b1,0.2,0.2\n"),
        ("inverter", "id,bus,rated_kw\ni1,b1,10\ni2,b1,10\n"),
    ]);
    scenario(program, grid, sun)
}

pub fn files(files: &[(&str, &str)]) -> Grid {
    Grid::parse(files.iter().map(|&(name, text)| (name.into(), text.into()))).unwrap()
}

pub fn at(seconds: f64) -> Time {
    Time((seconds * 1e6).round() as u64)
}

pub fn lasting(seconds: f64) -> Option<Duration> {
    Some(at(seconds) - Time(0))
}

pub fn event(seconds: f64, event: PlantEvent) -> Event {
    Event { at: at(seconds) - Time(0), happening: Happening::Plant(event) }
}

pub fn step(quantity: Quantity, to: f64) -> PlantEvent {
    PlantEvent::Ramp { quantity, feeders: None, to, over: Duration::ZERO }
}

/// The recorded values of the latest reading at this time.
pub fn reading(record: &PlantRecord, input: &str, device: &str, seconds: f64) -> Vec<f64> {
    let sample = record.readings[input].devices[device].latest(at(seconds)).unwrap();
    sample.values.iter().map(|value| value.to_f64()).collect()
}

pub struct Rig {
    pub plant: Plant,
    pub now: Time,
    /// The latest sample of each of the program's inputs.
    pub readings: Readings,
    /// By device, the gateway that has been given its samples.
    pub sampled_by: BTreeMap<String, String>,
    program: Program,
    samples: Receiver<Sample>,
    version: u64,
}

/// A gateway's name, a device, an input and its values.
type Sample = (String, DeviceName, String, Vec<Number>);

/// Stands where a gateway would, and only passes its samples to the rig.
struct Listener(String, Sender<Sample>);

impl Rival for Listener {
    fn handle_sample(&mut self, device: &DeviceName, input: &str, values: &[Number]) {
        _ = self.1.send((self.0.clone(), device.clone(), input.into(), values.to_vec()));
    }

    fn handle_datagram(&mut self, _: Time, _: &[u8]) {}

    fn advance(&mut self, _: Time) -> Time {
        Time::NEVER
    }

    fn poll_action(&mut self) -> Option<Action> {
        None
    }
}

impl Rig {
    /// With second 0 at time 0.
    pub fn new(scenario: &Scenario) -> Rig {
        let mut rig = Rig::before_zero(scenario, Plant::new(scenario).unwrap());
        rig.plant.begin(Time(0));
        rig
    }

    pub fn before_zero(scenario: &Scenario, mut plant: Plant) -> Rig {
        let program = poletop_language::check("", &scenario.program.text).unwrap();
        let (sender, samples) = channel();
        let listeners = plant.gateways().map(|it| Box::new(Listener(it.name.to_string(), sender.clone())) as _);
        plant.start_rivals(listeners.collect());
        let (readings, sampled_by) = Default::default();
        let mut rig = Rig { plant, now: Time(0), readings, sampled_by, program, samples, version: 0 };
        rig.run_to(0.0);
        rig
    }

    /// The table of a relation's devices, and how many value columns it has.
    fn declared(&self, name: &str) -> Option<(&str, usize)> {
        let relation = &self.program.relations[self.program.relation_named(name)?];
        let (Kind::Input { .. } | Kind::Output { .. }, Type::Id(table)) = (&relation.kind, relation.columns[0].ty)
        else {
            return None;
        };
        Some((&self.program.relations[table].name, relation.columns.len() - 1))
    }

    pub fn run_to(&mut self, seconds: f64) {
        self.now = at(seconds);
        self.plant.advance(self.now);
        while let Ok((gateway, device, input, mut values)) = self.samples.try_recv() {
            self.sampled_by.insert(device.id.to_string(), gateway);
            if let Some((_, width)) = self.declared(&input).filter(|(table, _)| **table == *device.table) {
                values.truncate(width);
                self.readings.inputs.entry(input).or_default().insert(device.id, values);
            }
        }
    }

    /// A lease of 2 s, with a fail-safe of 1.5.
    pub fn write(&mut self, output: &str, device: &str, value: f64, source: Source) {
        self.version += 1;
        let device = DeviceName { table: self.declared(output).unwrap().0.into(), id: device.into() };
        let write = Write {
            at: self.now,
            controller: NodeId::of("head"),
            revision: Revision(1),
            version: self.version,
            value: Number::from_f64(value),
            source,
            expires: self.now + Duration::from_secs(2),
        };
        self.plant.write_by_hand(&device, output, write, Number::from_f64(1.5));
    }

    pub fn limit(&mut self, inverter: &str, kw: f64) {
        self.write("limit", inverter, kw, Source::Rule);
    }

    /// Runs the program centrally, five times a second and with no delay.
    pub fn control_until(&mut self, scenario: &Scenario, seconds: f64) {
        let program = poletop_language::check("", &scenario.program.text).unwrap();
        let model = Model::bind(&program, &scenario.grid).unwrap();
        let reference = Reference::prepare(&program, &model).unwrap();
        while self.now < at(seconds) {
            self.run_to(self.now.seconds() + 0.2);
            for setpoint in reference.evaluate(&self.readings).setpoints() {
                let is_computed = setpoint.source == poletop_reference::Source::Rule;
                let source = if is_computed { Source::Rule } else { Source::Failsafe };
                self.write(setpoint.output, setpoint.device, setpoint.value.to_f64(), source);
            }
        }
    }

    pub fn finish(self, seconds: f64) -> PlantRecord {
        self.plant.finish(at(seconds))
    }
}
