//! The plant's state, and the calls that drive it.

mod build;
mod events;
mod recording;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use poletop_device::{ConnectionId, DeviceTime, Event, Gateway, ToDevice};
use poletop_plan::{ControllerId, DeviceName};
use poletop_record::Time;
use poletop_scenario::{Devices, PlantEvent};
use rand::RngExt;

use self::recording::FailsafeClock;
use crate::devices::{Body, Device};
use crate::episodes::Episodes;
use crate::feeder::{Feeder, STEP};
use crate::inputs::{Input, Meter};
use crate::links::{Link, Links};
use crate::{Facts, GridModel, Outage, Output, Progress};

const TICK: Duration = Duration::from_millis(1);
/// Each device reports at one tick in this many.
const PHASES: usize = 200;
const STEP_PHASES: usize = (STEP.as_millis() / TICK.as_millis()) as usize;

/// The devices of some substation areas, each area behind one gateway, and the feeders under them.
///
/// Give it time that never goes back. After any call, drain [`poll_output`](Plant::poll_output), and call
/// [`advance`](Plant::advance) at the time that it last returned. Each other call first catches up by itself.
pub struct Plant {
    areas: Vec<Area>,
    links: Links,
    /// In order of phase, so that a tick reads one stretch of memory.
    devices: Vec<Device>,
    phases: Vec<Range<usize>>,
    by_name: BTreeMap<DeviceName, usize>,
    inputs: Vec<Input>,
    settings: Devices,
    /// In order of name.
    feeders: Vec<Feeder>,
    episodes: Episodes,
    /// The feeders that move at each tick of a step.
    step_phases: Vec<Vec<usize>>,
    /// Each with its time from second 0.
    events: VecDeque<(Duration, PlantEvent)>,
    next_tick: Time,
    zero: Option<Time>,
    begun: bool,
    frozen_until: Time,
    times_reactions: bool,
    keeps_record: bool,
    driven: usize,
    controlled: usize,
    failsafe: FailsafeClock,
}

struct Area {
    name: Arc<str>,
    gateway: Gateway,
    /// Its gateway's clock is this many microseconds ahead of the plant's, so that no controller can lean on either.
    clock_offset: u64,
    /// By the gateway's `DeviceId`.
    devices: Vec<usize>,
}

impl Area {
    fn device_time(&self, time: Time) -> DeviceTime {
        DeviceTime(time.0 + self.clock_offset)
    }

    fn plant_time(&self, time: DeviceTime) -> Time {
        Time(time.0.saturating_sub(self.clock_offset))
    }
}

impl Plant {
    /// In order of name.
    pub fn areas(&self) -> impl Iterator<Item = &str> {
        self.areas.iter().map(|area| &*area.name)
    }

    /// Does all that is due by `now`, and returns when to call again.
    pub fn advance(&mut self, now: Time) -> Time {
        while self.next_tick <= now {
            self.tick(self.next_tick);
            self.next_tick = self.next_tick + TICK;
        }
        self.next_tick
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.links.outputs.pop_front()
    }

    /// A controller has connected to the gateway of its own area, which is all that it can reach.
    pub fn handle_opened(&mut self, now: Time, connection: ConnectionId, controller: ControllerId, area: &str) {
        self.advance(now);
        let Some(area) = self.areas().position(|name| name == area) else {
            return self.links.outputs.push_back(Output::Close(connection));
        };
        self.links.open(connection, Link { controller, area });
        let time = self.areas[area].device_time(now);
        self.areas[area].gateway.handle_opened(time, connection, controller);
        self.drain_gateway(area);
    }

    pub fn handle_message(&mut self, now: Time, connection: ConnectionId, message: ToDevice) {
        self.advance(now);
        let Some((link, message)) = self.links.get(connection).zip(self.links.receive(connection, message)) else {
            return;
        };
        let area = &mut self.areas[link.area];
        let outcome = area.gateway.handle_message(area.device_time(now), connection, message);
        self.drain_gateway(link.area);
        if outcome.is_err() {
            self.hang_up(now, connection);
        }
    }

    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        self.advance(now);
        if let Some(link) = self.links.close(connection) {
            self.areas[link.area].gateway.handle_closed(connection);
        }
    }

    pub fn handle_outage(&mut self, now: Time, outage: Outage) {
        self.advance(now);
        for (connection, held) in self.links.undergo(outage) {
            held.inward.into_iter().for_each(|message| self.handle_message(now, connection, message));
            if held.ended {
                self.hang_up(now, connection);
            }
        }
    }

    /// The facts now in force. At first they are those of the scenario's grid.
    pub fn handle_facts(&mut self, now: Time, facts: &Facts) {
        self.advance(now);
        self.feeders.iter_mut().for_each(|feeder| feeder.learn(facts));
        self.episodes.learn(facts);
    }

    /// The grid model now in force, which must be one of the scenario's. At first it is that of the scenario's grid.
    pub fn handle_model(&mut self, now: Time, model: &GridModel) {
        self.advance(now);
        self.episodes.remodel(now, model, &self.feeders);
    }

    /// Says when second 0 is. If the plant is already past it, what is overdue happens at the next tick.
    pub fn begin(&mut self, zero: Time) {
        self.zero.get_or_insert(zero);
    }

    /// Whether every device that the first program drives has had a computed setpoint.
    pub fn all_controlled(&self) -> bool {
        self.controlled == self.driven
    }

    pub fn progress(&self) -> Progress {
        Progress {
            driven: self.driven,
            controlled: self.controlled,
            failsafe_inverters: self.failsafe.inverters,
            feeders: self.feeders.iter().map(|feeder| feeder.state(self.next_tick)).collect(),
        }
    }

    /// The ticks of this span that count toward the plant's lag, each with how many devices had their turn.
    pub(crate) fn turns(&self, span: Range<Time>) -> impl Iterator<Item = (Time, usize)> {
        let ticks = std::iter::successors(Some(span.start), |&tick| Some(tick + TICK));
        let counted =
            ticks.take_while(move |&tick| tick < span.end).filter(|&tick| self.zero.is_some_and(|zero| zero <= tick));
        counted.map(|tick| (tick, self.phases[ticks_to(tick) % PHASES].len()))
    }

    fn hang_up(&mut self, now: Time, connection: ConnectionId) {
        self.handle_closed(now, connection);
        self.links.outputs.push_back(Output::Close(connection));
    }

    fn tick(&mut self, now: Time) {
        self.play_events(now);
        for index in 0..self.areas.len() {
            let area = &mut self.areas[index];
            area.gateway.handle_timeout(area.device_time(now));
            self.drain_gateway(index);
        }
        let ticks = ticks_to(now);
        for &feeder in &self.step_phases[ticks % STEP_PHASES] {
            self.feeders[feeder].step(now);
            self.episodes.review(now, feeder, &self.feeders, &self.links.reachable);
        }
        for device in self.phases[ticks % PHASES].clone() {
            if now >= self.devices[device].muted_until {
                (0..self.devices[device].sensors.len()).for_each(|sensor| self.report(now, device, sensor));
                self.drain_gateway(self.devices[device].area);
            }
        }
    }

    fn report(&mut self, now: Time, index: usize, sensor: usize) {
        let device = &mut self.devices[index];
        let input = &self.inputs[device.sensors[sensor].input];
        let values = match now < self.frozen_until {
            true => device.sensors[sensor].last.clone(),
            false => device.read(now, input, &self.feeders, &self.settings),
        };
        let is_lost =
            values.is_some() && self.settings.loss > 0.0 && device.random.random::<f64>() < self.settings.loss;
        if !is_lost {
            let sensor = &mut device.sensors[sensor];
            if let Some(values) = &values {
                let area = &mut self.areas[device.area];
                area.gateway.handle_reading(device.id, &input.offered, area.device_time(now), values);
                if self.keeps_record && input.key.is_some() {
                    sensor.series.push(now, values);
                }
            }
            sensor.last.clone_from(&values);
        }
        let (Some(values), Some((meter, _)), true) = (&values, &input.meter, self.times_reactions) else { return };
        match (meter, device.body) {
            (Meter::Power, Body::Inverter(feeder, inverter)) => {
                self.episodes.note_power(now, (feeder, inverter), input.measurement(values).filter(|_| !is_lost));
            }
            (Meter::Voltage, Body::Bus(feeder, bus)) => {
                if let Some(watch) = self.episodes.note_voltage(now, (feeder, bus), values[0]).filter(|_| self.begun) {
                    self.episodes.start(now, watch, &self.feeders, &self.links.reachable);
                }
            }
            _ => {}
        }
    }

    fn drain_gateway(&mut self, area: usize) {
        while let Some(event) = self.areas[area].gateway.poll_event() {
            match event {
                Event::Send { connection, message } => self.links.send(connection, message),
                Event::Actuate(actuation) => self.actuate(area, &actuation),
                Event::Close(connection) => {
                    self.links.close(connection);
                    self.links.outputs.push_back(Output::Close(connection));
                }
            }
        }
    }
}

fn ticks_to(time: Time) -> usize {
    ((time - Time(0)).as_micros() / TICK.as_micros()) as usize
}
