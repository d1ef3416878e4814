//! The hosts of one site, as in `src/site` and `src/devices`, and their connections to its devices.
//!
//! There is no clock. Any step may wait for any others, which is every pause and every stalled stream. A host may take
//! over or give way at any moment, which covers whatever heartbeats and `standby.rs` could decide.

use std::collections::VecDeque;

use smallvec::{SmallVec, smallvec};

use crate::Flaw;
use crate::gateway::{Channel, Device, FromDevice, InForce, Replies, ToDevice};

/// Each device has a connection of its own. A second is a sensor, with no output. A standby peeks at the last.
pub const INVERTER: usize = 0;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Site {
    pub hosts: Vec<Host>,
    pub connections: Vec<Connection>,
    pub devices: SmallVec<[Device; 2]>,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Host {
    /// Set while it believes that it holds the site.
    pub epoch: Option<u8>,
    highest_epoch: u8,
    pub in_force: Option<InForce>,
    /// By device.
    pub links: [usize; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Connection {
    /// `None` once its host has closed it or died. What it had sent may still land.
    pub host: Option<usize>,
    pub device: usize,
    pub claim: Claim,
    /// Of the latest claim.
    channel: Channel,
    pub to_device: VecDeque<(Channel, ToDevice)>,
    pub to_host: VecDeque<FromDevice>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Claim {
    #[default]
    None,
    Asked,
    Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bid {
    /// With no word from the devices.
    Guess,
    /// Above what it remembers, which after a restart is nothing.
    FromMemory,
    AfterPeeking,
}

impl Site {
    pub fn new(hosts: usize, devices: usize, flaw: Option<Flaw>) -> Site {
        let (hosts, devices) = (vec![Host::default(); hosts], smallvec![Device::default(); devices]);
        let mut site = Site { hosts, connections: Vec::new(), devices, flaw };
        for host in 0..site.hosts.len() {
            (0..site.devices.len()).for_each(|device| site.connect(host, device));
        }
        site
    }

    fn connect(&mut self, host: usize, device: usize) {
        self.hosts[host].links[device] = self.connections.len();
        self.connections.push(Connection { host: Some(host), device, ..Connection::default() });
    }

    pub fn reconnect(&mut self, host: usize, device: usize) {
        let old = &mut self.connections[self.hosts[host].links[device]];
        *old = Connection { device, to_device: std::mem::take(&mut old.to_device), ..Connection::default() };
        self.connect(host, device);
        self.claim(host, device);
    }

    /// None of this is on its disk, so every restart is one with an empty disk.
    pub fn restart(&mut self, host: usize) {
        self.hosts[host] = Host { links: self.hosts[host].links, ..Host::default() };
        (0..self.devices.len()).for_each(|device| self.reconnect(host, device));
    }

    pub fn bid(&mut self, at: usize, bid: Bid) {
        let (host, lowest) = (&mut self.hosts[at], 3 - at as u8);
        if let (Bid::AfterPeeking, Some((epoch, _))) = (bid, self.devices[self.devices.len() - 1].fence) {
            host.highest_epoch = host.highest_epoch.max(epoch);
        }
        if bid != Bid::Guess {
            host.highest_epoch = (host.highest_epoch | 3) + 1 + lowest;
        }
        host.epoch = Some(if bid == Bid::Guess { lowest } else { host.highest_epoch });
        (0..self.devices.len()).for_each(|device| self.claim(at, device));
    }

    fn claim(&mut self, host: usize, device: usize) {
        let Some(epoch) = self.hosts[host].epoch else { return };
        let link = &mut self.connections[self.hosts[host].links[device]];
        (link.claim, link.channel) = (Claim::Asked, link.channel + 1);
        link.to_host.clear();
        link.to_device.push_back((link.channel, ToDevice::Claim { epoch }));
    }

    pub fn give_way(&mut self, host: usize) {
        self.hosts[host].epoch = None;
        for &link in &self.hosts[host].links[..self.devices.len()] {
            let link = &mut self.connections[link];
            link.claim = Claim::None;
            link.to_host.clear();
            link.to_device.push_back((link.channel, ToDevice::Release));
        }
    }

    pub fn may_actuate(&self, host: usize) -> bool {
        let claim = self.connections[self.hosts[host].links[INVERTER]].claim;
        claim == Claim::Held || (claim == Claim::Asked && self.flaw == Some(Flaw::WritesBeforeTheClaimIsAnswered))
    }

    pub fn actuate(&mut self, host: usize, value: bool) {
        let host = &mut self.hosts[host];
        let message = match host.in_force {
            Some(held) if !held.lapsed && held.value == value => ToDevice::Renew { version: held.version },
            held => {
                let version = held.map_or(1, |held| held.version + 1);
                host.in_force = Some(InForce { version, value, lapsed: false });
                ToDevice::Write { version, value }
            }
        };
        let link = &mut self.connections[host.links[INVERTER]];
        link.to_device.push_back((link.channel, message));
    }

    pub fn land(&mut self, connection: usize, is_late: bool) {
        let link = &mut self.connections[connection];
        let (channel, message) = link.to_device.pop_front().expect("a message is on its way");
        let replies = self.devices[link.device].handle((connection as u8, channel), message, is_late, self.flaw);
        self.send(replies);
    }

    pub fn lapse(&mut self) {
        let replies = self.devices[INVERTER].lapse();
        self.send(replies);
    }

    /// A host ignores channels that it has left, so those messages are left out. Nor does it need a sensor's `Claimed`.
    fn send(&mut self, replies: Replies) {
        for ((connection, channel), message) in replies {
            let link = &mut self.connections[usize::from(connection)];
            let matters = link.device == INVERTER || !matches!(message, FromDevice::Claimed(_));
            link.to_host
                .extend(Some(message).filter(|_| matters && link.claim != Claim::None && link.channel == channel));
        }
    }

    /// Whether the host has bid again. `is_alive` is what a `Closed` says of the holder.
    pub fn hear(&mut self, connection: usize, is_alive: bool) -> bool {
        let link = &mut self.connections[connection];
        let (at, message) = link.host.zip(link.to_host.pop_front()).expect("a message is on its way");
        let host = &mut self.hosts[at];
        match message {
            FromDevice::Claimed(in_force) => {
                link.claim = Claim::Held;
                host.in_force = match self.flaw {
                    Some(Flaw::VersionRestarts) => None,
                    Some(Flaw::ActuatesAgain) => in_force.map(|held| InForce { lapsed: true, ..held }),
                    _ => in_force,
                };
            }
            FromDevice::Lapsed { version } => {
                host.in_force.iter_mut().for_each(|held| held.lapsed |= held.version == version);
            }
            FromDevice::Closed { .. } if self.flaw == Some(Flaw::NeverYields) => {}
            FromDevice::Closed { epoch } => {
                host.highest_epoch = host.highest_epoch.max(epoch);
                let is_displaced = is_alive && host.epoch != Some(epoch);
                if is_displaced {
                    self.give_way(at)
                } else {
                    self.bid(at, Bid::FromMemory)
                }
                return !is_displaced;
            }
        }
        false
    }
}

impl Connection {
    pub fn is_idle(&self) -> bool {
        self.to_device.is_empty() && self.to_host.is_empty()
    }
}
