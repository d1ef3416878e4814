//! What the gateway keeps for one device: its sensors, its outputs, and the claim that is its fence.

use std::sync::Arc;

use poletop_plan::ControllerId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Connection, ConnectionId, Event, MAX_PORTS, Violation};
use crate::lease::Lease;
use crate::sensor::{Offered, Sensor};
use crate::{Channel, Claimant, DeviceTime, FromDevice, Holder, Reading, Wanted};

#[derive(Debug, Default)]
pub(super) struct Device {
    pub sensors: SmallVec<[Sensor; 1]>,
    pub outputs: SmallVec<[Output; 1]>,
    /// The last claim to succeed. It is the fence, so it outlives its channel.
    pub claim: Option<Claim>,
}

#[derive(Debug)]
pub(super) struct Output {
    pub name: Arc<str>,
    pub lease: Lease,
    /// Who answers for the last write.
    pub author: Option<ControllerId>,
    pub alarm: Option<DeviceTime>,
}

#[derive(Debug)]
pub(super) struct Claim {
    pub claimant: Claimant,
    pub controller: ControllerId,
    pub connection: ConnectionId,
    /// `None` once it has closed.
    pub channel: Option<Channel>,
    pub inputs: Vec<Wanted>,
    /// Indexes into the device's outputs.
    pub outputs: SmallVec<[u8; 8]>,
}

impl Claim {
    pub fn yields_to(&self, claimant: Claimant, from: ConnectionId) -> bool {
        claimant.epoch > self.claimant.epoch || (claimant.epoch == self.claimant.epoch && from == self.connection)
    }

    pub fn holder(&self, now: DeviceTime, connections: &FxHashMap<ConnectionId, Connection>) -> Holder {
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
    pub fn close_channel(&mut self) {
        if let Some(claim) = &mut self.claim {
            claim.channel = None;
        }
    }

    /// In place of any of the same name.
    pub fn add_sensor(&mut self, input: &Arc<Offered>) -> usize {
        self.sensors.retain(|sensor| sensor.offered.name != input.name);
        let mut sensor =
            Sensor { offered: input.clone(), taken: DeviceTime(0), values: SmallVec::new(), held: SmallVec::new() };
        sensor.held = self.claim.as_ref().map(|claim| sensor.select(&claim.inputs)).unwrap_or_default();
        self.sensors.push(sensor);
        self.sensors.len() - 1
    }

    pub fn latest(&self, inputs: &[Wanted]) -> Result<Vec<Reading>, Violation> {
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
    pub fn outputs_named(&mut self, names: &[Arc<str>]) -> Result<SmallVec<[u8; 8]>, Violation> {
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

    pub fn claimed_output(&self, channel: Channel, output: u8) -> Result<u8, Violation> {
        let index = self.claim.as_ref().and_then(|claim| claim.outputs.get(usize::from(output)));
        index.copied().ok_or(Violation::NoSuchOutput(channel, output))
    }

    pub fn lapse_notice(&self, index: u8, version: u64) -> Option<Event> {
        let claim = self.claim.as_ref()?;
        let output = claim.outputs.iter().position(|&claimed| claimed == index)? as u8;
        let message = FromDevice::Lapsed { channel: claim.channel?, output, version };
        Some(Event::Send { connection: claim.connection, message })
    }
}
