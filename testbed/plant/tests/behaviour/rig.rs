//! A plant with one bare controller in each area, which holds every device there.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use poletop_device::{Claimant, ConnectionId, DeviceTime, Epoch, FromDevice, Setpoint, Source, ToDevice, Wanted};
use poletop_language::{Grid, Kind, Model, Number, Program, Readings, Type};
use poletop_plan::{ControllerId, DeviceName, Revision};
use poletop_plant::{Output, Plant};
use poletop_record::{PlantRecord, Time};
use poletop_reference::Reference;
use poletop_scenario::{Event, Happening, PlantEvent, ProgramText, Quantity, Roster, Scenario, cells};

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
    /// The latest that the controllers have heard.
    pub readings: Readings,
    /// All that the plant asked for besides readings and the answers that the rig uses.
    pub heard: Vec<Output>,
    program: Program,
    /// By channel.
    claims: Vec<Claim>,
    held: BTreeMap<String, u32>,
    clock_offsets: BTreeMap<ConnectionId, u64>,
    version: u64,
}

struct Claim {
    id: String,
    inputs: Vec<Wanted>,
    outputs: Vec<String>,
    connection: Option<ConnectionId>,
}

impl Rig {
    /// With second 0 at time 0. A connection is numbered by its controller's row.
    pub fn new(scenario: &Scenario) -> Rig {
        let mut rig = Rig::before_zero(scenario, Plant::new(scenario).unwrap());
        rig.plant.begin(Time(0));
        rig
    }

    pub fn before_zero(scenario: &Scenario, plant: Plant) -> Rig {
        let program = poletop_language::check("", &scenario.program.text).unwrap();
        let (readings, heard, claims, held, clock_offsets) = Default::default();
        let mut rig = Rig { plant, now: Time(0), readings, heard, program, claims, held, clock_offsets, version: 0 };
        let roster = Roster::of(&scenario.grid);
        for area in rig.plant.areas().map(str::to_owned).collect::<Vec<_>>() {
            let row = roster.0.iter().position(|member| member.area == area).unwrap();
            let connection = ConnectionId(row as u64);
            rig.plant.handle_opened(Time(0), connection, ControllerId::of(&roster.0[row].name), &area);
            rig.plant.handle_message(Time(0), connection, ToDevice::Ping { token: 0 });
            for table in 0..rig.program.relations.len() {
                rig.claim_all(connection, &scenario.grid, table);
            }
            rig.run_to(0.0);
        }
        rig
    }

    /// It asks for every device of the table, and gets those that it can reach.
    fn claim_all(&mut self, connection: ConnectionId, grid: &Grid, table: usize) {
        let bound = self
            .program
            .relations
            .iter()
            .filter(|bound| bound.columns.first().is_some_and(|key| key.ty == Type::Id(table)));
        let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
        for relation in bound {
            let columns = relation.columns[1..].iter().map(|column| column.name.as_str().into()).collect();
            match relation.kind {
                Kind::Input { .. } => inputs.push(Wanted { name: relation.name.as_str().into(), columns }),
                Kind::Output { .. } => outputs.push(relation.name.clone()),
                _ => {}
            }
        }
        let table = self.program.relations[table].name.as_str();
        for [id] in cells(grid, table, ["id"]) {
            let claim = ToDevice::Claim {
                channel: self.claims.len() as u32,
                device: DeviceName { table: table.into(), id: id.into() },
                claimant: Claimant { epoch: Epoch(1), site: ControllerId(0).home_site(), revision: Revision(1) },
                inputs: inputs.clone(),
                outputs: outputs.iter().map(|name| name.as_str().into()).collect(),
            };
            self.plant.handle_message(self.now, connection, claim);
            self.claims.push(Claim {
                id: id.into(),
                inputs: inputs.clone(),
                outputs: outputs.clone(),
                connection: None,
            });
        }
    }

    pub fn run_to(&mut self, seconds: f64) {
        self.now = at(seconds);
        self.plant.advance(self.now);
        while let Some(output) = self.plant.poll_output() {
            match output {
                Output::Send(connection, FromDevice::Pong { now, .. }) => {
                    self.clock_offsets.insert(connection, now.0);
                }
                Output::Send(connection, FromDevice::Claimed { channel, .. }) => {
                    self.claims[channel as usize].connection = Some(connection);
                    assert_eq!(self.held.insert(self.claims[channel as usize].id.clone(), channel), None);
                }
                Output::Send(_, FromDevice::Reading { channel, reading }) => {
                    let claim = &self.claims[channel as usize];
                    let input = self.readings.inputs.entry(claim.inputs[usize::from(reading.input)].name.to_string());
                    input.or_default().insert(claim.id.as_str().into(), reading.values.to_vec());
                }
                Output::Send(_, FromDevice::Unknown { .. }) => {}
                other => self.heard.push(other),
            }
        }
    }

    pub fn holder(&self, device: &str) -> Option<ConnectionId> {
        self.claims[*self.held.get(device)? as usize].connection
    }

    /// A lease of 2 s, with a fail-safe of 1.5.
    pub fn write(&mut self, output: &str, device: &str, value: f64, source: Source) {
        self.version += 1;
        let (channel, connection) = (self.held[device], self.holder(device).unwrap());
        let output = self.claims[channel as usize].outputs.iter().position(|name| name == output).unwrap() as u8;
        let (value, failsafe, expires) = (Number::from_f64(value), Number::from_f64(1.5), self.expiry(connection));
        let setpoint = Setpoint { revision: Revision(1), version: self.version, value, source, failsafe, expires };
        self.plant.handle_message(self.now, connection, ToDevice::Write { channel, output, setpoint });
    }

    pub fn limit(&mut self, inverter: &str, kw: f64) {
        self.write("limit", inverter, kw, Source::Rule);
    }

    /// The last write, which was to this device's first output.
    pub fn renew(&mut self, device: &str) {
        let (channel, connection) = (self.held[device], self.holder(device).unwrap());
        let renewal = ToDevice::Renew { channel, output: 0, version: self.version, expires: self.expiry(connection) };
        self.plant.handle_message(self.now, connection, renewal);
    }

    fn expiry(&self, connection: ConnectionId) -> DeviceTime {
        DeviceTime(self.clock_offsets[&connection] + self.now.0 + 2_000_000)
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
                if self.held.contains_key(setpoint.device) {
                    let source = if is_computed { Source::Rule } else { Source::Failsafe };
                    self.write(setpoint.output, setpoint.device, setpoint.value.to_f64(), source);
                }
            }
        }
    }

    pub fn finish(self, seconds: f64) -> PlantRecord {
        self.plant.finish(at(seconds))
    }
}
