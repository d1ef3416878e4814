//! One gateway's box: its clock and disk, which outlast a crash, and the gateway that runs on it, which does not.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use poletop_gateway::{Action, Calendar, Gateway, Instant, Saved, SensorId, Trace, Write};
use poletop_language::Number;
use poletop_plan::evidence::Evidence;
use poletop_plan::overrides::Allowed;
use poletop_plan::write::{Delivery, Sending};
use poletop_plan::{DeviceName, NodeId, Output, Revision, Snug};
use poletop_record::{Obedience, PlantRecord, Time, Traces};
use poletop_scenario::{Disk, Scenario};
use rand::RngExt;

use super::clock::Clock;
use super::commands::CommandWatch;
use super::obedience::{Followed, note_confirmations, note_rows};
use super::radio::Radio;
use super::service::Service;
use super::{Configure, GatewayInfo, Rival};
use crate::inputs::{Input, Values};
use crate::{Random, random_for};

/// How long a save takes to be synced. A crash meanwhile loses it.
const SYNC: Duration = Duration::from_millis(20);
/// What a paused gateway's socket holds.
const SOCKET_DATAGRAMS: usize = 64;

pub struct FieldGateway {
    pub info: GatewayInfo,
    /// The number that its field gives to `info.area`.
    pub area: usize,
    /// The plant's devices that it samples.
    pub devices: Vec<usize>,
    /// Those that it has written to. It need not sample one whose outputs have all been dropped.
    pub written: BTreeSet<usize>,
    /// That of the last assignment whose devices were added to those.
    reached: poletop_plan::Revision,
    pub clock: Clock,
    /// The time of its earliest `Wake` on the agenda.
    pub timer: Time,
    /// When it has last asked to be woken, which may be later than that.
    pub due: Time,
    pub is_cut: bool,
    pub is_disk_full: bool,
    /// The row of the controller that it is behind, if it has no link of its own.
    pub wired_to: Option<usize>,
    pub radio: Radio,
    pub service: Service,
    /// If there is one, it runs and no gateway of ours is started.
    pub rival: Option<Box<dyn Rival>>,
    is_killed: bool,
    read_back: bool,
    wrong_bands: Option<poletop_scenario::WrongBands>,
    keepalive: Option<std::time::Duration>,
    drift_ppm: f64,
    random: Random,
    process: Option<Box<Process>>,
    disk: Arc<Saved>,
    disk_at_second_zero: Arc<Saved>,
    /// What the disk would have, if it had taken every save and suffered nothing.
    newest_save: Arc<Saved>,
    /// Whether it has had less than that at a start, since the start that last numbered a write.
    pub is_disk_old: bool,
    pub has_numbered_a_write: bool,
    /// One for each start, if it traces.
    traces: Vec<Traces>,
    commands: CommandWatch,
    pub obedience: Obedience,
}

struct Process {
    gateway: Gateway,
    started: Time,
    /// Its last turn to be sampled.
    sampled: Time,
    /// For each of the plant's sensors behind this gateway, in the order that they are sampled, with the time of its last sample.
    sensors: Vec<Option<(SensorId, Time)>>,
    /// There while it is paused.
    backlog: Option<Vec<(SocketAddr, Vec<u8>)>>,
    /// A save, with its edition and when it will be synced.
    saving: Option<(Arc<Saved>, u64, Time)>,
    followed: Followed,
    /// What its driver has been told that overrides allow.
    bounds: BTreeMap<(DeviceName, Arc<str>), Allowed>,
}

impl FieldGateway {
    pub fn new(info: GatewayInfo, scenario: &Scenario) -> FieldGateway {
        let (devices, clock, timer, is_cut, is_disk_full, is_killed, process, disk, disk_at_second_zero, traces) =
            Default::default();
        let (random, drift_ppm) = (random_for(scenario.seed, "gateway", &info.name), scenario.drift_ppm);
        FieldGateway {
            info,
            area: 0,
            devices,
            written: BTreeSet::new(),
            reached: Default::default(),
            clock,
            timer,
            due: Time(0),
            is_cut,
            is_disk_full,
            wired_to: None,
            radio: Radio::default(),
            service: Service::default(),
            rival: None,
            is_killed,
            read_back: scenario.devices.read_back,
            keepalive: scenario.gateways.keepalive,
            drift_ppm,
            random,
            process,
            disk,
            disk_at_second_zero,
            newest_save: Arc::default(),
            is_disk_old: false,
            has_numbered_a_write: false,
            traces,
            commands: CommandWatch::default(),
            wrong_bands: scenario.wrong_bands,
            obedience: Obedience::default(),
        }
    }

    pub fn start(&mut self, now: Time, configure: &Configure, keeps_record: bool) {
        (self.clock, self.is_killed) = (Clock::new(self.drift_ppm, &mut self.random), false);
        self.is_disk_old &= !std::mem::take(&mut self.has_numbered_a_write);
        self.is_disk_old |= self.disk != self.newest_save;
        let mut config = configure(&self.info, self.random.random());
        config.trace &= keeps_record;
        self.commands.keeps_record = keeps_record;
        self.traces.extend(config.trace.then(|| Traces::new(NodeId::of(&self.info.name), config.boot)));
        let (mut gateway, read_back) = (
            Gateway::new(self.clock.at(now), config, Saved::clone(&self.disk)).with_keepalive(self.keepalive),
            self.read_back,
        );
        gateway.set_write_only(move |_, _| !read_back);
        gateway.presume_own_timers();
        if let Some(kind) = self.wrong_bands {
            gateway.distort_bands(crate::wrong_bands::distortion(kind));
        }
        self.process = Some(Box::new(Process {
            gateway,
            started: now,
            sampled: Time::NEVER,
            sensors: Vec::new(),
            backlog: None,
            saving: None,
            followed: Followed::default(),
            bounds: BTreeMap::new(),
        }));
    }

    /// A rival needs no new start.
    pub fn revive_rival(&mut self) {
        self.is_killed &= self.rival.is_none();
    }

    pub fn kill(&mut self, now: Time) {
        self.commands.end_all(now);
        (self.process, self.is_killed) = (None, true);
    }

    pub fn remember_disk(&mut self) {
        self.disk_at_second_zero = self.disk.clone();
    }

    /// A gateway's file has a checksum, so one that is damaged is as good as gone.
    pub fn suffer(&mut self, fate: Disk) {
        match fate {
            Disk::Keep => {}
            Disk::Old => self.disk = self.disk_at_second_zero.clone(),
            Disk::Empty | Disk::Corrupt => self.disk = Arc::default(),
        }
    }

    pub fn pause(&mut self) {
        self.process.iter_mut().for_each(|process| _ = process.backlog.get_or_insert_default());
    }

    pub fn resume(&mut self, now: Time) {
        let backlog = self.process.as_mut().and_then(|process| process.backlog.take());
        backlog.into_iter().flatten().for_each(|(origin, bytes)| self.receive(now, origin, bytes));
    }

    pub fn is_yet_to_start(&self) -> bool {
        self.process.is_none() && !self.is_killed
    }

    /// Whether it is killed or paused.
    pub fn is_stopped(&self) -> bool {
        self.is_killed || self.process.as_ref().is_some_and(|process| process.backlog.is_some())
    }

    /// Whether it is running now, and is the start that made a write at this time.
    pub fn knows_of(&self, written: Time) -> bool {
        self.process.as_ref().is_some_and(|process| process.backlog.is_none() && process.started <= written)
    }

    /// Whether no fault of its own keeps its readings from the controllers.
    pub fn is_heard(&self, now: Time) -> bool {
        !self.is_stopped() && !self.is_cut && !self.radio.is_out(now)
    }

    fn running(&mut self) -> Option<&mut Process> {
        self.process.as_deref_mut().filter(|process| process.backlog.is_none())
    }

    pub fn receive(&mut self, now: Time, origin: SocketAddr, bytes: Vec<u8>) {
        if let Some(rival) = self.rival.as_mut().filter(|_| !self.is_killed) {
            rival.handle_datagram(now, &bytes);
        }
        let Some(process) = &mut self.process else { return };
        match &mut process.backlog {
            Some(backlog) if backlog.len() < SOCKET_DATAGRAMS => backlog.push((origin, bytes)),
            Some(_) => {}
            None => process.gateway.handle_datagram(self.clock.at(now), origin, &bytes),
        }
    }

    /// A deploy that the scenario does not have may give it any of the plant's devices.
    pub fn reach_its_devices(&mut self, find: impl Fn(&DeviceName) -> Option<usize>) {
        let assignment = self.process.as_ref().and_then(|it| it.gateway.assignment());
        let Some(assignment) = assignment.filter(|it| it.revision != self.reached) else { return };
        self.reached = assignment.revision;
        let mut known = rustc_hash::FxHashSet::from_iter(self.devices.iter().copied());
        for duty in &assignment.duties {
            let names = duty.inputs.iter().map(|it| &it.device).chain(duty.outputs.iter().map(|it| &it.device));
            self.devices.extend(names.filter_map(&find).filter(|&device| known.insert(device)));
        }
    }

    /// Sets the calendar, which runs on from the middle of a second if frozen, and says whether the states stand still.
    pub fn tell_time(&mut self, now: Time, local_ms: i64, is_frozen: bool) {
        let at = self.clock.at(now);
        if let Some(Process { gateway, .. }) = self.running() {
            let local_ms = if is_frozen { local_ms / 1_000 * 1_000 + 500 } else { local_ms };
            gateway.handle_calendar(Some(Calendar { at, local_ms, unix_ms: local_ms }));
            gateway.freeze_states(is_frozen);
        }
    }

    /// The calendar reads this second.
    pub fn note_rows(&mut self, now: Time, second: i64) {
        let Some(Process { gateway, started, sampled, followed, backlog: None, .. }) = self.process.as_deref_mut()
        else {
            return;
        };
        let last_turn = std::mem::replace(sampled, now);
        if !followed.is_empty() {
            note_rows(&mut self.obedience.rows, (now, second), (*started, last_turn), gateway);
        }
    }

    /// Hands over the sample of the sensor whose turn this is, with when it was taken, unless the gateway has had it.
    pub fn sample(&mut self, turn: usize, device: &DeviceName, input: &Input, sample: Option<(Time, &Values)>) {
        if let Some((rival, (_, values))) = self.rival.as_mut().zip(sample) {
            rival.handle_sample(device, &input.offered.name, values);
        }
        let clock = self.clock;
        let Some(Process { gateway, sensors, .. }) = self.running() else { return };
        sensors.resize(sensors.len().max(turn + 1), None);
        if !input.is_offered() {
            return sensors[turn].take().into_iter().for_each(|(sensor, _)| gateway.withdraw(sensor));
        }
        let (name, columns) = (&input.offered.name, &input.offered.columns);
        let (sensor, last) =
            sensors[turn].get_or_insert_with(|| (gateway.played_sensor(device, name, columns), Time::NEVER));
        if let Some((taken, values)) = sample.filter(|(taken, _)| taken != last) {
            *last = taken;
            gateway.handle_sample(*sensor, clock.at(taken), values);
        }
    }

    /// A state, a clock or a schedule. A column that only another of the scenario's programs has reads as 0.
    pub fn read_own(&mut self, device: &DeviceName, input: &Input) -> Option<Values> {
        let gateway = &self.running()?.gateway;
        let mut assigned = gateway.assignment().into_iter().flat_map(|it| &it.duties).flat_map(|it| it.inputs.iter());
        let is_scheduled = assigned.any(|it| it.is_scheduled && it.name == input.offered.name);
        let column = |column| {
            let (device, name, columns) = (device.clone(), input.offered.name.clone(), [column].into());
            gateway
                .read_own(&poletop_plan::Input {
                    device,
                    name,
                    columns,
                    lane: 0,
                    is_optional: false,
                    is_timed: false,
                    is_scheduled,
                    held_for: Default::default(),
                    known_as: None,
                })
                .map(|values| values[0])
        };
        let values: Vec<Option<Number>> = input.offered.columns.iter().cloned().map(column).collect();
        values.iter().any(Option::is_some).then(|| values.iter().map(|value| value.unwrap_or(Number::ZERO)).collect())
    }

    /// The revision of its assignment.
    pub fn assigned(&self) -> Option<Revision> {
        Some(self.process.as_ref()?.gateway.assignment()?.revision)
    }

    /// The revision of its assignment, if that has any input of this device.
    pub fn reads_as_of(&self, device: &DeviceName) -> Option<Revision> {
        let assignment = self.process.as_ref()?.gateway.assignment()?;
        let mut inputs = assignment.duties.iter().flat_map(|duty| duty.inputs.iter());
        inputs.any(|input| input.device == *device).then_some(assignment.revision)
    }

    /// Whether a program still drives this output. A gateway that is down is taken to have missed nothing.
    pub fn drives(&self, device: &DeviceName, output: &str) -> bool {
        let assignment = self.process.as_ref().and_then(|process| process.gateway.assignment());
        let is_it = |it: &Output| it.device == *device && *it.name == *output;
        assignment.is_none_or(|assignment| assignment.duties.iter().any(|duty| duty.outputs.iter().any(is_it)))
    }

    pub fn note_bounds(&mut self, device: DeviceName, output: Arc<str>, allowed: Allowed) {
        if let Some(process) = &mut self.process {
            process.bounds.insert((device, output), allowed);
        }
    }

    pub fn bounds(&self, device: &DeviceName, output: &Arc<str>) -> Allowed {
        let bounds = self.process.as_ref().and_then(|process| process.bounds.get(&(device.clone(), output.clone())));
        bounds.copied().unwrap_or_default()
    }

    /// Gives a time at which it must be woken, unless it will be by then anyway.
    pub fn advance(&mut self, now: Time, behind: Duration) -> Option<Time> {
        if let Some(due) = self.rival.as_mut().map(|rival| rival.advance(now)) {
            self.due = due;
            return self.wake_by(now, due);
        }
        let process = self.process.as_deref_mut().filter(|process| process.backlog.is_none())?;
        if let Some((saved, edition, _)) = process.saving.take_if(|(.., synced)| *synced <= now) {
            self.disk = saved;
            process.gateway.handle_saved(edition);
        }
        if !behind.is_zero() {
            process.gateway.handle_backlog(self.clock.at(now), behind);
        }
        let due = process.gateway.advance(self.clock.at(now));
        self.commands.look(now, &process.gateway);
        note_confirmations(&mut self.obedience, now, &process.gateway);
        process.followed.note_turns(&mut self.obedience.rows.turns, now, process.started, &process.gateway);
        let due = if due == Instant::NEVER { Time::NEVER } else { self.clock.time_of(due) };
        let due = process.saving.as_ref().map_or(due, |(.., synced)| due.min(*synced));
        self.due = due;
        self.wake_by(now, due)
    }

    /// Gives the time, unless it will be woken by then anyway.
    pub fn wake_by(&mut self, now: Time, due: Time) -> Option<Time> {
        self.due = self.due.min(due);
        let due = due.max(Time(now.0 + 1));
        let is_needed = due < self.timer || self.timer <= now;
        self.timer = if is_needed { due } else { self.timer };
        (is_needed && due != Time::NEVER).then_some(due)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        match &mut self.rival {
            Some(rival) => std::iter::from_fn(|| rival.poll_action())
                .find(|action| !(self.is_killed && matches!(action, Action::Datagram(_)))),
            None => self.running()?.gateway.poll_action(),
        }
    }

    /// As a driver does with a command to a device that cannot be read back. Gives a time to be woken.
    pub fn announce(&mut self, now: Time, write: &Write) -> Option<Time> {
        let earlier = write.hold?.earlier.map(|it| it.delivery).filter(|&it| it != Delivery::Failed);
        self.tell(now, write, earlier.unwrap_or(Delivery::Pending))
    }

    /// The command that has been recorded, unless the rules no longer give it. It is then sent at once. Gives a time to be woken.
    pub fn send(
        &mut self,
        now: Time,
        device: &DeviceName,
        output: &str,
        version: u64,
    ) -> (Option<Write>, Option<Time>) {
        let is_it = |it: &&Write| it.device == *device && *it.output == *output && it.version == version;
        let Some(write) = self.running().and_then(|it| it.gateway.in_force().find(is_it).cloned()) else {
            return (None, None);
        };
        let is_given = !write.is_left_alone(self.clock.at(now));
        let timer = self.tell(now, &write, if is_given { Delivery::Acknowledged } else { Delivery::Failed });
        (is_given.then_some(write), timer)
    }

    fn tell(&mut self, now: Time, write: &Write, delivery: Delivery) -> Option<Time> {
        let sending = Sending { delivery, place: None };
        self.running()?.gateway.handle_delivery(&write.device, &write.output, write.version, sending);
        self.wake_by(now, now)
    }

    /// The plant's equipment takes each write at once, so nothing is under way. Gives a time to be woken.
    pub fn let_go(&mut self, now: Time, device: &DeviceName) -> Option<Time> {
        self.running()?.gateway.handle_let_go(device);
        self.wake_by(now, now)
    }

    /// The equipment takes the last write in this very turn.
    pub fn report_arrival(&mut self, device: &DeviceName, output: &str) {
        let Some(Process { gateway, .. }) = self.running() else { return };
        let write = gateway.in_force().find(|it| it.device == *device && *it.output == *output);
        if let Some(evidence) = write.map(|it| Evidence::seen(it.version, it.value)) {
            gateway.handle_evidence(device, output, evidence);
        }
    }

    /// Gives a time to be woken, as [`Node::advance`] does.
    pub fn save(&mut self, now: Time, edition: u64, saved: Saved) -> Option<Time> {
        self.newest_save = Arc::new(saved);
        let process = self.process.as_mut().filter(|_| !self.is_disk_full)?;
        process.saving = Some((self.newest_save.clone(), edition, now + SYNC));
        self.wake_by(now, now + SYNC)
    }

    pub fn keep_trace(&mut self, now: Time, mut trace: Trace) {
        let Some(traces) = self.traces.last_mut() else { return };
        let convert = |instant: &mut Instant| *instant = Instant(self.clock.time_of(*instant).0 as i64);
        match &mut trace {
            Trace::Read { readings, .. } => readings.iter_mut().flatten().for_each(|it| convert(&mut it.taken)),
            Trace::Served { expires, .. } => {
                convert(expires);
                traces.served_at.push_snug(now);
            }
            Trace::Claimed { at, claim, .. } => {
                *at = Instant(now.0 as i64);
                claim.iter_mut().for_each(|claim| convert(&mut claim.expires));
            }
            _ => {}
        }
        traces.push(&trace);
    }

    pub fn finish(self, record: &mut PlantRecord) {
        record.traces.extend(self.traces);
        self.commands.finish(record);
        record.obedience.merge(self.obedience);
    }
}
