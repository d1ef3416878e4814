//! The device's side of the link: connections, claims, the fence and leases. It has no I/O and no clock.
//!
//! It filters nothing but closed channels and expired writes. A write that repeats a version or goes back is applied:
//! order and uniqueness are the controllers' job, and a gateway that hid their mistakes could not catch them out.

mod revoke;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use poletop_language::Number;
use poletop_plan::{ControllerId, DeviceName};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::lease::Lease;
use crate::sensor::{Offered, Sensor};
use crate::{Channel, Claimant, DeviceTime, FromDevice, Holder, Reading, Setpoint, ToDevice, Wanted};

/// The most inputs in a claim or peek, and the most outputs that one device can ever be given.
pub const MAX_PORTS: usize = 256;
/// To renew a write is to vouch for it, unless its version is so high that it leaves few to follow.
const HONEST_VERSIONS: u64 = 1 << 63;

/// The driver's name for one connection. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Counts from 0, in the order of [`Gateway::add_device`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeviceId(pub u32);

#[derive(Debug, PartialEq)]
pub enum Event {
    Send {
        connection: ConnectionId,
        message: FromDevice,
    },
    Actuate(Actuation),
    /// Its controller is revoked. The gateway has forgotten the connection, and the driver must close it.
    Close(ConnectionId),
}

/// A write that reached an output, or a lapse. Renewals make none.
#[derive(Clone, Debug, PartialEq)]
pub struct Actuation {
    /// For a lapse, the expiry, however late the gateway was woken.
    pub at: DeviceTime,
    pub device: DeviceId,
    pub output: Arc<str>,
    pub setpoint: Setpoint,
    pub effect: Effect,
    /// If it ends a lease that was running, how far that lease had been renewed.
    pub ends: Option<DeviceTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The equipment must go to the setpoint's value.
    Applied { by: ConnectionId },
    /// It came too late, and the equipment never sees it. Any lease before it has just lapsed.
    Expired { by: ConnectionId },
    /// The equipment must go to the setpoint's fail-safe.
    Lapsed,
}

/// A message that no correct controller sends. The driver closes the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("channel {0} is already open")]
    ChannelInUse(Channel),
    #[error("channel {0} claimed no output {1}")]
    NoSuchOutput(Channel, u8),
    #[error("more than {MAX_PORTS} inputs or outputs for one device")]
    TooManyPorts,
}

/// Give it time that never goes back. After any call, drain [`poll_event`](Gateway::poll_event), and call
/// [`handle_timeout`](Gateway::handle_timeout) no later than [`poll_timeout`](Gateway::poll_timeout).
#[derive(Debug, Default)]
pub struct Gateway {
    devices: Vec<Device>,
    by_name: FxHashMap<DeviceName, DeviceId>,
    connections: FxHashMap<ConnectionId, Connection>,
    /// One for each running lease, at or before its expiry. A renewal leaves it alone: when it rings early it is set
    /// again, so nine renewals in ten cost nothing here.
    alarms: BTreeSet<(DeviceTime, DeviceId, u8)>,
    revoked: BTreeSet<ControllerId>,
    events: VecDeque<Event>,
}

#[derive(Debug)]
struct Connection {
    controller: ControllerId,
    heard: DeviceTime,
    standing: u8,
    channels: FxHashMap<Channel, DeviceId>,
}

#[derive(Debug, Default)]
struct Device {
    sensors: SmallVec<[Sensor; 1]>,
    outputs: SmallVec<[Output; 1]>,
    /// The last claim to succeed. It is the fence, so it outlives its channel.
    claim: Option<Claim>,
}

#[derive(Debug)]
struct Output {
    name: Arc<str>,
    lease: Lease,
    /// Who answers for the last write.
    author: Option<ControllerId>,
    alarm: Option<DeviceTime>,
}

#[derive(Debug)]
struct Claim {
    claimant: Claimant,
    controller: ControllerId,
    connection: ConnectionId,
    /// `None` once it has closed.
    channel: Option<Channel>,
    inputs: Vec<Wanted>,
    /// Indexes into the device's outputs.
    outputs: SmallVec<[u8; 8]>,
}

impl Gateway {
    /// Adding a name again returns the id that it has.
    pub fn add_device(&mut self, name: DeviceName) -> DeviceId {
        *self.by_name.entry(name).or_insert_with(|| {
            self.devices.push(Device::default());
            DeviceId(self.devices.len() as u32 - 1)
        })
    }

    pub fn handle_opened(&mut self, now: DeviceTime, connection: ConnectionId, controller: ControllerId) {
        if self.revoked.contains(&controller) {
            return self.events.push_back(Event::Close(connection));
        }
        self.connections
            .insert(connection, Connection { controller, heard: now, standing: 0, channels: FxHashMap::default() });
    }

    /// Its channels close, and their leases run on.
    pub fn handle_closed(&mut self, connection: ConnectionId) {
        for device in self.connections.remove(&connection).into_iter().flat_map(|closed| closed.channels.into_values())
        {
            self.devices[device.0 as usize].close_channel();
        }
    }

    /// A message on a connection that is not open is ignored.
    pub fn handle_message(&mut self, now: DeviceTime, from: ConnectionId, message: ToDevice) -> Result<(), Violation> {
        self.handle_timeout(now);
        let Some(connection) = self.connections.get_mut(&from) else { return Ok(()) };
        connection.heard = now;
        match message {
            ToDevice::Claim { channel, device, claimant, inputs, outputs } => {
                if connection.channels.contains_key(&channel) {
                    return Err(Violation::ChannelInUse(channel));
                }
                let reply = self.claim(now, (from, channel), &device, claimant, inputs, &outputs)?;
                self.send(from, reply);
            }
            ToDevice::Peek { channel, device, inputs } => {
                let reply = self.peek(now, channel, &device, &inputs)?;
                self.send(from, reply);
            }
            ToDevice::Release { channel } => {
                if let Some(device) = connection.channels.remove(&channel) {
                    self.devices[device.0 as usize].close_channel();
                }
            }
            ToDevice::Write { channel, output, setpoint } => {
                let Some(&device) = connection.channels.get(&channel) else { return Ok(()) };
                let index = self.devices[device.0 as usize].claimed_output(channel, output)?;
                if !self.write(now, from, device, index, setpoint) {
                    self.send(from, FromDevice::Lapsed { channel, output, version: setpoint.version });
                }
            }
            ToDevice::Renew { channel, output, version, expires } => {
                let Some(&device) = connection.channels.get(&channel) else { return Ok(()) };
                let device = &mut self.devices[device.0 as usize];
                let index = device.claimed_output(channel, output)?;
                let renewed = &mut device.outputs[usize::from(index)];
                if !renewed.lease.renew(version, expires) {
                    self.send(from, FromDevice::Lapsed { channel, output, version });
                } else if version < HONEST_VERSIONS {
                    renewed.author = Some(connection.controller);
                }
            }
            ToDevice::Standing(standing) => connection.standing = standing,
            ToDevice::Ping { token } => self.send(from, FromDevice::Pong { token, now }),
            ToDevice::Idle => {}
            ToDevice::Revoke(list) => self.revoke(now, list.controllers),
        }
        Ok(())
    }

    /// Keeps a reading as the latest of its input, and sends it to the holder. A device has whatever inputs it has
    /// reported. Pass the same `Arc` each time: it is compared by address first.
    pub fn handle_reading(&mut self, device: DeviceId, input: &Arc<Offered>, taken: DeviceTime, values: &[Number]) {
        assert_eq!(values.len(), input.columns.len(), "a reading has a value for each column");
        let device = &mut self.devices[device.0 as usize];
        let known = device.sensors.iter().position(|sensor| Arc::ptr_eq(&sensor.offered, input));
        let index = known.unwrap_or_else(|| device.add_sensor(input));
        let sensor = &mut device.sensors[index];
        sensor.taken = taken;
        sensor.values = SmallVec::from_slice(values);
        let Some(Claim { connection, channel: Some(channel), .. }) = device.claim else { return };
        for selection in &sensor.held {
            let message = FromDevice::Reading { channel, reading: sensor.reading(selection) };
            self.events.push_back(Event::Send { connection, message });
        }
    }

    /// Lapses every lease that has expired.
    pub fn handle_timeout(&mut self, now: DeviceTime) {
        while let Some(&(due, id, index)) = self.alarms.first().filter(|alarm| alarm.0 <= now) {
            if self.devices[id.0 as usize].outputs[usize::from(index)].lease.expiry() == Some(due) {
                self.lapse(due, id, index);
            }
            self.set_alarm(id, index);
        }
    }

    fn lapse(&mut self, at: DeviceTime, id: DeviceId, index: u8) {
        let device = &mut self.devices[id.0 as usize];
        let output = &mut device.outputs[usize::from(index)];
        if let Some(setpoint) = output.lease.end(at) {
            let output = output.name.clone();
            let lapse = Actuation { at, device: id, output, setpoint, effect: Effect::Lapsed, ends: Some(at) };
            self.events.push_back(Event::Actuate(lapse));
            self.events.extend(device.lapse_notice(index, setpoint.version));
        }
    }

    pub fn poll_timeout(&self) -> Option<DeviceTime> {
        self.alarms.first().map(|alarm| alarm.0)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// When the lease that is running on this output will lapse, unless it is renewed.
    pub fn expiry(&self, device: DeviceId, output: &str) -> Option<DeviceTime> {
        self.devices[device.0 as usize].outputs.iter().find(|known| &*known.name == output)?.lease.expiry()
    }

    /// Whether a channel to this device is open.
    pub fn is_held(&self, device: DeviceId) -> bool {
        self.devices[device.0 as usize].claim.as_ref().is_some_and(|claim| claim.channel.is_some())
    }

    /// Whether the last claim of this device listed this output.
    pub fn is_claimed(&self, device: DeviceId, output: &str) -> bool {
        let device = &self.devices[device.0 as usize];
        let mut claimed = device.claim.iter().flat_map(|claim| &claim.outputs);
        claimed.any(|&index| &*device.outputs[usize::from(index)].name == output)
    }

    fn send(&mut self, connection: ConnectionId, message: FromDevice) {
        self.events.push_back(Event::Send { connection, message });
    }

    fn claim(
        &mut self,
        now: DeviceTime,
        (from, channel): (ConnectionId, Channel),
        name: &DeviceName,
        claimant: Claimant,
        inputs: Vec<Wanted>,
        outputs: &[Arc<str>],
    ) -> Result<FromDevice, Violation> {
        let Some(&id) = self.by_name.get(name) else { return Ok(FromDevice::Unknown { channel }) };
        let device = &mut self.devices[id.0 as usize];
        if let Some(fence) = device.claim.as_ref().filter(|fence| !fence.yields_to(claimant, from)) {
            return Ok(FromDevice::Closed { channel, holder: fence.holder(now, &self.connections) });
        }
        let readings = device.latest(&inputs)?;
        let outputs = device.outputs_named(outputs)?;
        let in_force = outputs.iter().map(|&index| device.outputs[usize::from(index)].lease.last_write()).collect();
        device.sensors.iter_mut().for_each(|sensor| sensor.held = sensor.select(&inputs));

        let controller = self.connections[&from].controller;
        let claim = Claim { claimant, controller, connection: from, channel: Some(channel), inputs, outputs };
        let holder = claim.holder(now, &self.connections);
        if let Some(Claim { connection, channel: Some(channel), .. }) = device.claim.replace(claim) {
            self.open_channels(connection).remove(&channel);
            self.send(connection, FromDevice::Closed { channel, holder });
        }
        self.open_channels(from).insert(channel, id);
        Ok(FromDevice::Claimed { channel, readings, outputs: in_force })
    }

    fn open_channels(&mut self, connection: ConnectionId) -> &mut FxHashMap<Channel, DeviceId> {
        &mut self.connections.get_mut(&connection).expect("a channel closes with its connection").channels
    }

    fn peek(
        &self,
        now: DeviceTime,
        channel: Channel,
        name: &DeviceName,
        inputs: &[Wanted],
    ) -> Result<FromDevice, Violation> {
        let Some(id) = self.by_name.get(name) else { return Ok(FromDevice::Unknown { channel }) };
        let device = &self.devices[id.0 as usize];
        let holder = device.claim.as_ref().map(|claim| claim.holder(now, &self.connections));
        Ok(FromDevice::Seen { channel, holder, readings: device.latest(inputs)? })
    }

    /// Whether it came in time.
    fn write(&mut self, now: DeviceTime, by: ConnectionId, device: DeviceId, index: u8, setpoint: Setpoint) -> bool {
        let in_time = now < setpoint.expires;
        if !in_time {
            self.lapse(now, device, index);
        }
        let output = &mut self.devices[device.0 as usize].outputs[usize::from(index)];
        let ends = output.lease.expiry();
        output.lease.write(now, setpoint);
        output.author = Some(self.connections[&by].controller);
        let effect = if in_time { Effect::Applied { by } } else { Effect::Expired { by } };
        let actuation = Actuation { at: now, device, output: output.name.clone(), setpoint, effect, ends };
        self.events.push_back(Event::Actuate(actuation));
        if in_time && output.alarm.is_none_or(|alarm| setpoint.expires < alarm) {
            self.set_alarm(device, index);
        }
        in_time
    }

    fn set_alarm(&mut self, device: DeviceId, index: u8) {
        let output = &mut self.devices[device.0 as usize].outputs[usize::from(index)];
        if let Some(old) = std::mem::replace(&mut output.alarm, output.lease.expiry()) {
            self.alarms.remove(&(old, device, index));
        }
        self.alarms.extend(output.alarm.map(|due| (due, device, index)));
    }
}

impl Claim {
    fn yields_to(&self, claimant: Claimant, from: ConnectionId) -> bool {
        claimant.epoch > self.claimant.epoch || (claimant.epoch == self.claimant.epoch && from == self.connection)
    }

    fn holder(&self, now: DeviceTime, connections: &FxHashMap<ConnectionId, Connection>) -> Holder {
        let connection = connections.get(&self.connection);
        let quiet_ms = self.channel.and(connection).map(|open| now.0.saturating_sub(open.heard.0) / 1000);
        Holder {
            claimant: self.claimant,
            quiet_ms: quiet_ms.map(|ms| ms.try_into().unwrap_or(u32::MAX)),
            standing: connection.map_or(0, |open| open.standing),
        }
    }
}

impl Device {
    fn close_channel(&mut self) {
        if let Some(claim) = &mut self.claim {
            claim.channel = None;
        }
    }

    /// In place of any of the same name.
    fn add_sensor(&mut self, input: &Arc<Offered>) -> usize {
        self.sensors.retain(|sensor| sensor.offered.name != input.name);
        let mut sensor =
            Sensor { offered: input.clone(), taken: DeviceTime(0), values: SmallVec::new(), held: SmallVec::new() };
        sensor.held = self.claim.as_ref().map(|claim| sensor.select(&claim.inputs)).unwrap_or_default();
        self.sensors.push(sensor);
        self.sensors.len() - 1
    }

    fn latest(&self, inputs: &[Wanted]) -> Result<Vec<Reading>, Violation> {
        if inputs.len() > MAX_PORTS {
            return Err(Violation::TooManyPorts);
        }
        let mut readings: Vec<_> = self
            .sensors
            .iter()
            .flat_map(|sensor| sensor.select(inputs).into_iter().map(|chosen| sensor.reading(&chosen)))
            .collect();
        readings.sort_by_key(|reading| reading.input);
        Ok(readings)
    }

    /// A device has whatever outputs it is asked for. Its driver ignores those that move nothing.
    fn outputs_named(&mut self, names: &[Arc<str>]) -> Result<SmallVec<[u8; 8]>, Violation> {
        let is_new = |name: &&Arc<str>| self.outputs.iter().all(|output| output.name != **name);
        if names.len() > MAX_PORTS || self.outputs.len() + names.iter().filter(is_new).count() > MAX_PORTS {
            return Err(Violation::TooManyPorts);
        }
        let index_of = |name: &Arc<str>| {
            self.outputs.iter().position(|output| output.name == *name).unwrap_or_else(|| {
                self.outputs.push(Output { name: name.clone(), lease: Lease::default(), author: None, alarm: None });
                self.outputs.len() - 1
            }) as u8
        };
        Ok(names.iter().map(index_of).collect())
    }

    fn claimed_output(&self, channel: Channel, output: u8) -> Result<u8, Violation> {
        let index = self.claim.as_ref().and_then(|claim| claim.outputs.get(usize::from(output)));
        index.copied().ok_or(Violation::NoSuchOutput(channel, output))
    }

    fn lapse_notice(&self, index: u8, version: u64) -> Option<Event> {
        let claim = self.claim.as_ref()?;
        let output = claim.outputs.iter().position(|&claimed| claimed == index)? as u8;
        let message = FromDevice::Lapsed { channel: claim.channel?, output, version };
        Some(Event::Send { connection: claim.connection, message })
    }
}
