//! The device's side of the link: connections, claims, the fence and leases. It has no I/O and no clock.
//!
//! It filters nothing but closed channels and expired writes. A write that repeats a version or goes back is applied:
//! order and uniqueness are the controllers' job, and a gateway that hid their mistakes could not catch them out.

mod device;
mod leases;
mod revoke;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{ControllerId, DeviceName};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::device::{Claim, Device};
use crate::sensor::Offered;
use crate::{Channel, Claimant, DeviceTime, FromDevice, Setpoint, ToDevice, Wanted};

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
}
