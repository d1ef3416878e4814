//! The plant's state, and the calls that drive it.

mod build;
mod detached;
mod events;
mod recording;
mod sampling;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::DeviceName;
use poletop_record::Time;
use poletop_scenario::{Devices, NetworkChange, PlantEvent};
use rustc_hash::FxHashMap;

use self::detached::Detached;
use self::recording::FailsafeClock;
use crate::devices::Device;
use crate::episodes::Episodes;
use crate::feeder::{Feeder, STEP};
use crate::field::Field;
use crate::inputs::{Input, Played};
use crate::{Configure, Facts, GatewayInfo, GridModel, Outage, Progress, Rival};

const TICK: Duration = Duration::from_millis(1);
/// Each gateway samples its devices at one tick in this many.
const PHASES: usize = (Devices::POLL.as_millis() / TICK.as_millis()) as usize;
const STEP_PHASES: usize = (STEP.as_millis() / TICK.as_millis()) as usize;

/// Each with its time from second 0. The plants of one simulation share them.
type Events = VecDeque<(Duration, Arc<PlantEvent>)>;

/// The devices of some substation areas, the gateways in front of them, and the feeders under them.
///
/// Give it time that never goes back. After any call, drain [`poll_datagram`](Plant::poll_datagram), and call
/// [`advance`](Plant::advance) at the time that it last returned. Each other call first catches up by itself.
pub struct Plant {
    /// In order of name.
    areas: Vec<Arc<str>>,
    field: Field,
    /// In order of phase, so that a tick reads one stretch of memory.
    devices: Vec<Device>,
    /// The gateways whose turn it is, at each tick.
    phases: Vec<Vec<usize>>,
    by_name: FxHashMap<DeviceName, usize>,
    inputs: Vec<Input>,
    settings: Devices,
    /// See [`Scenario::meters`](poletop_scenario::Scenario::meters).
    meters: std::collections::BTreeMap<String, Duration>,
    /// In order of name.
    feeders: Vec<Feeder>,
    /// There while another program is the feeders' physics.
    detached: Option<Detached>,
    episodes: Episodes,
    /// The feeders that move at each tick of a step.
    step_phases: Vec<Vec<usize>>,
    events: Events,
    /// For each of `events` that plays readings, in the same order, what every input will play. Parsing a whole grid's
    /// file when it falls due would hold up every gateway, so it is done beforehand.
    playbacks: VecDeque<Vec<Played>>,
    next_tick: Time,
    zero: Option<Time>,
    length: Duration,
    /// See [`Scenario::start_over`](poletop_scenario::Scenario::start_over).
    start_over: Option<Duration>,
    begun: bool,
    /// What the gateways' calendars read at the start, since 1970.
    calendar_ms: i64,
    frozen_until: Time,
    /// For the record.
    frozen: poletop_record::Spans,
    /// How long the calendar has stood still for.
    frozen_for: Duration,
    times_reactions: bool,
    keeps_record: bool,
    /// Whether the scenario asks anything of the keepers, and so may drop an output.
    has_requests: bool,
    driven: usize,
    controlled: usize,
    failsafe: FailsafeClock,
    /// As in [`poletop_record::Totals`].
    late_failsafes: u64,
    /// The gateways that are not running, and whose equipment may yet fall back by itself.
    unattended: BTreeSet<usize>,
}

impl Plant {
    /// In order of name.
    pub fn areas(&self) -> impl Iterator<Item = &str> {
        self.areas.iter().map(|area| &**area)
    }

    /// In order of name. Other calls know a gateway by its place here.
    pub fn gateways(&self) -> impl ExactSizeIterator<Item = &GatewayInfo> {
        self.field.nodes.iter().map(|node| &node.info)
    }

    /// Switches every gateway on, at once unless the scenario says otherwise. Until then the devices are sampled, and nothing
    /// is written to them.
    pub fn start_gateways(&mut self, configure: Configure) {
        match self.start_over {
            Some(_) => self.start_gateways_in_turn(Duration::ZERO, configure),
            None => self.field.start(self.next_tick, configure),
        }
    }

    /// The same, but this long apart, for a driver that pays for their handshakes in real time.
    pub fn start_gateways_in_turn(&mut self, mut gap: Duration, configure: Configure) {
        let mut order = Vec::from_iter(0..self.field.nodes.len());
        if let Some(whole) = self.start_over {
            // A feeder that lacks many of its gateways is not calm.
            let feeder_of = |device: &usize| self.devices[*device].body.feeder();
            order.sort_by_key(|&gateway| self.field.nodes[gateway].devices.iter().find_map(feeder_of));
            gap = whole / order.len().max(1) as u32;
        }
        self.field.start_in_turn(self.next_tick, gap, &order, configure);
    }

    /// For a driver with a real clock. Each thing is still done at the time when it was due, but gateways are told how
    /// late that is, and hold back as overloaded ones do.
    pub fn set_real_time(&mut self, now: Time) {
        self.field.real_time = now;
    }

    /// The controllers that have been added to the grid since the plant started, each with the row that stands for it.
    /// Gateways call them only once this has been asked.
    pub(crate) fn newcomers(&mut self) -> &[(usize, poletop_plan::Contact)] {
        self.field.newcomers.get_or_insert_default()
    }

    /// In place of [`start_gateways`](Plant::start_gateways), with one for each of [`gateways`](Plant::gateways).
    pub fn start_rivals(&mut self, rivals: Vec<Box<dyn Rival>>) {
        self.field.nodes.iter_mut().zip(rivals).for_each(|(node, rival)| node.rival = Some(rival));
    }

    /// Does all that is due by `now`, and returns when to call again.
    pub fn advance(&mut self, now: Time) -> Time {
        loop {
            if let Some(at) = self.field.step(now.min(self.next_tick)) {
                self.actuate(at);
            } else if self.next_tick <= now {
                self.tick(self.next_tick);
                self.next_tick = self.next_tick + TICK;
            } else {
                return self.next_time();
            }
        }
    }

    /// When [`advance`](Plant::advance) must next be called.
    pub fn next_time(&self) -> Time {
        self.field.next_time().map_or(self.next_tick, |time| time.min(self.next_tick))
    }

    /// The time of the first tick that is still to come.
    pub fn next_tick(&self) -> Time {
        self.next_tick
    }

    /// The controller in this row of `controller.csv` has just sent a datagram. It has yet to cross the link.
    pub fn handle_datagram(&mut self, now: Time, gateway: usize, controller: usize, bytes: Vec<u8>) {
        self.advance(now);
        self.field.hear(now, gateway, controller, bytes);
    }

    /// A datagram that has crossed its link, with its gateway and the row of its controller.
    pub fn poll_datagram(&mut self) -> Option<(usize, usize, Vec<u8>)> {
        self.field.outbox.pop_front()
    }

    pub fn handle_outage(&mut self, now: Time, outage: Outage) {
        self.advance(now);
        self.field.undergo(now, outage);
    }

    /// The links between controllers have changed.
    pub fn handle_network(&mut self, now: Time, change: &NetworkChange) {
        self.advance(now);
        self.field.change_uplinks(change);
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

    /// The ticks of this span that count toward the plant's lag, each with how many gateways had their turn.
    pub(crate) fn turns(&self, span: Range<Time>) -> impl Iterator<Item = (Time, usize)> {
        let ticks = std::iter::successors(Some(span.start), |&tick| Some(tick + TICK));
        let counted =
            ticks.take_while(move |&tick| tick < span.end).filter(|&tick| self.zero.is_some_and(|zero| zero <= tick));
        counted.map(|tick| (tick, self.phases[ticks_to(tick) % PHASES].len()))
    }

    fn tick(&mut self, now: Time) {
        self.play_events(now);
        // A lease that ran out since the last tick has ended before its gateway can come back.
        self.revert(now);
        self.unattended.extend(self.field.play_faults(now));
        self.frozen_for += if now < self.frozen_until { TICK } else { Duration::ZERO };
        let ticks = ticks_to(now);
        for &feeder in &self.step_phases[ticks % STEP_PHASES] {
            self.feeders[feeder].step(now);
            self.episodes.review(now, feeder, &self.feeders, &self.field);
        }
        for turn in 0..self.phases[ticks % PHASES].len() {
            self.sample(now, self.phases[ticks % PHASES][turn]);
        }
        self.actuate(now);
    }
}

fn ticks_to(time: Time) -> usize {
    ((time - Time(0)).as_micros() / TICK.as_micros()) as usize
}
