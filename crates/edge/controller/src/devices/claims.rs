//! Claiming devices, losing them, and hearing what they say.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_device::{Channel, Claimant, Epoch, FromDevice, Holder, InForce, Reading, ToDevice};

use super::{Claim, Devices, Latest, Link, Port, Wiring};
use crate::timing::{HANDOVER, QUIET, TICK};
use crate::{Instant, LinkId};

const ASK_AGAIN: Duration = Duration::from_secs(2);

/// What a message from a gateway means for the site.
pub enum Event {
    /// Nothing that cannot wait for the next tick.
    None,
    /// A part may have been waiting for this.
    Progress,
    /// Another host of this site has a device, and is alive.
    Displaced(Epoch),
    /// A device is fenced at this epoch by someone who should no longer have it.
    Outbid(Epoch),
    /// A standby's peek was answered: this is who holds the site, if anyone ever did.
    Seen(Option<Holder>),
}

impl Devices {
    /// All of them, again if need be, so that the whole site is fenced at one epoch.
    pub fn claim_all(&mut self, now: Instant, epoch: Epoch) {
        (self.epoch, self.given_up) = (Some(epoch), None);
        for device in self.devices.iter_mut().filter(|device| !device.is_leaving) {
            device.claim.withdraw().and_then(|channel| self.by_channel.remove(&channel));
        }
        // With no witness there has been no link to hear. With one, a host that has not heard it is blind, and must say so.
        let is_excused = !self.has_witness();
        for link in &mut self.links {
            if is_excused {
                link.heard = link.heard.max(now - TICK);
            }
            link.ping(now);
        }
        self.has_unclaimed = true;
    }

    pub fn release_all(&mut self, now: Instant) {
        self.given_up = self.epoch.take().map(|epoch| (epoch, now));
        self.by_channel.clear();
        for device in &mut self.devices {
            device.claim.withdraw();
            device.inputs.iter_mut().for_each(|input| input.latest = None);
        }
        self.links.iter_mut().for_each(Link::release_all);
    }

    pub(super) fn claim_the_unclaimed(&mut self, now: Instant) {
        let Some(epoch) = self.epoch else { return };
        let mut asked = BTreeSet::new();
        for (at, device) in self.devices.iter_mut().enumerate() {
            let is_due = device.claim == Claim::None || matches!(device.claim, Claim::Unknown(again) if again <= now);
            if is_due && device.is_leaving {
                device.claim = Claim::Ceded;
            } else if is_due && self.links[device.link].is_open {
                self.channels_used += 1;
                let channel = self.channels_used;
                device.claim = Claim::Asked(channel);
                self.by_channel.insert(channel, at);
                asked.insert(device.link);
                self.links[device.link].send(ToDevice::Claim {
                    channel,
                    device: device.name.clone(),
                    claimant: Claimant { epoch, site: self.site, revision: device.revision },
                    inputs: device.inputs.iter().map(|input| input.wanted.clone()).collect(),
                    outputs: device.outputs.iter().map(|output| output.name.clone()).collect(),
                });
            }
        }
        // A link is read promptly until its ping is answered, which is after the claims are.
        asked.into_iter().for_each(|link| self.links[link].ping(now));
    }

    /// Whether every claim that a part needs has been answered, one way or the other. A sensor that a later revision
    /// took before it was ever read is not missing: that revision is on its way, and the part had better say nothing.
    pub fn has_claimed(&self, wiring: &Wiring) -> bool {
        let claim = |port: &Port| self.devices[port.device].claim;
        let mut ports = wiring.inputs.iter().chain(&wiring.outputs);
        ports.all(|port| !matches!(claim(port), Claim::None | Claim::Asked(_)))
            && wiring.inputs.iter().all(|port| claim(port) != Claim::Ceded || self.latest(*port).is_some())
    }

    /// Whether a device could say if the site's holder is alive.
    pub fn has_witness(&self) -> bool {
        self.devices.get(self.witness).is_some_and(|device| self.is_shared(device))
    }

    pub fn peek(&mut self) {
        if self.has_witness() {
            let device = &self.devices[self.witness];
            self.channels_used += 1;
            let channel = *self.peek.insert(self.channels_used);
            self.links[device.link].send(ToDevice::Peek { channel, device: device.name.clone(), inputs: Vec::new() });
        }
    }

    fn try_another_witness(&mut self) {
        let mut others = (self.witness + 1..self.devices.len()).chain(0..self.witness);
        self.witness = others.find(|&at| self.is_shared(&self.devices[at])).unwrap_or(self.witness);
    }

    /// `feed` is given each new reading, with the node and input that it is for.
    pub fn hear(
        &mut self,
        now: Instant,
        id: LinkId,
        message: FromDevice,
        mut feed: impl FnMut(usize, usize, &Latest),
    ) -> Event {
        let link = self.by_link_id[&id];
        self.links[link].hear(now, &message);
        // A gateway speaks only for the devices that were claimed through it.
        let device_on =
            |channel: Channel| self.by_channel.get(&channel).copied().filter(|&at| self.devices[at].link == link);
        match message {
            FromDevice::Pong { token, now: on_device } => self.links[link].hear_pong(now, token, on_device),
            FromDevice::Reading { channel, reading } => {
                if let Some(device) = device_on(channel) {
                    self.hear_reading(now, device, reading, &mut feed);
                }
            }
            FromDevice::Claimed { channel, readings, outputs } => {
                let Some(device) = device_on(channel) else { return Event::None };
                self.hear_claimed(device, channel, outputs);
                readings.into_iter().for_each(|reading| self.hear_reading(now, device, reading, &mut feed));
                return Event::Progress;
            }
            FromDevice::Lapsed { channel, output, version } => {
                if let Some(device) = device_on(channel) {
                    self.devices[device].hear_lapsed(output, version);
                }
            }
            FromDevice::Closed { channel, holder } => {
                return device_on(channel).map_or(Event::None, |device| self.hear_closed(device, holder));
            }
            FromDevice::Seen { channel, readings, .. } if self.peeks.contains_key(&channel) => {
                return self.hear_peeked(now, link, channel, readings, &mut feed);
            }
            FromDevice::Unknown { channel } if self.peeks.contains_key(&channel) => {
                return self.hear_peeked(now, link, channel, [], &mut feed);
            }
            FromDevice::Unknown { channel } => match device_on(channel) {
                Some(device) => return self.deny(device, Claim::Unknown(now + ASK_AGAIN)),
                None if self.peek == Some(channel) => self.try_another_witness(),
                None => {}
            },
            FromDevice::Seen { channel, holder, .. } if self.peek == Some(channel) => {
                // A device that has moved from another site knows nothing of this one's holder. Nor does one that the
                // holder has not claimed since this host gave way, as happens while their slices differ.
                // But a holder that never claims any is no holder.
                let ours = self.given_up.filter(|&(_, at)| now - at < HANDOVER).map(|(epoch, _)| epoch);
                let knows = |claimant: Claimant| claimant.site == self.site && Some(claimant.epoch) != ours;
                if holder.is_none_or(|holder| knows(holder.claimant)) {
                    return Event::Seen(holder);
                }
                self.try_another_witness();
            }
            FromDevice::Seen { .. } => {}
        }
        Event::None
    }

    pub(super) fn hear_reading(
        &mut self,
        now: Instant,
        at: usize,
        reading: Reading,
        feed: &mut impl FnMut(usize, usize, &Latest),
    ) {
        let device = &mut self.devices[at];
        let Some(input) = device.inputs.get_mut(usize::from(reading.input)) else { return };
        let Some(taken) = self.links[device.link].our_time(reading.taken) else { return };
        if reading.values.len() == input.wanted.columns.len() {
            let latest = Latest { taken: taken.min(now), on_device: reading.taken, values: reading.values };
            let latest = input.latest.insert(latest);
            input.feeds.iter().for_each(|&(node, input)| feed(node as usize, input as usize, latest));
        }
    }

    fn hear_claimed(&mut self, at: usize, channel: Channel, in_force: Vec<Option<InForce>>) {
        let device = &mut self.devices[at];
        if device.claim == Claim::Asked(channel) && in_force.len() == device.outputs.len() {
            device.claim = Claim::Held(channel);
            device.outputs.iter_mut().zip(in_force).for_each(|(output, in_force)| output.in_force = in_force);
        }
    }

    fn hear_closed(&mut self, device: usize, holder: Holder) -> Event {
        let Claimant { epoch, site, revision } = holder.claimant;
        if site != self.site && (self.devices[device].is_leaving || revision > self.devices[device].revision) {
            self.deny(device, Claim::Ceded)
        } else if site == self.site && Some(epoch) > self.epoch && is_alive(&holder) {
            // A lower epoch may be our own: a device that is leaving keeps the claim that it had before the last bid.
            Event::Displaced(epoch)
        } else {
            // Outbidding does not claim a device that is leaving, and a later slice may bring it back.
            self.deny(device, Claim::None);
            Event::Outbid(epoch)
        }
    }

    fn deny(&mut self, device: usize, why: Claim) -> Event {
        let claim = std::mem::replace(&mut self.devices[device].claim, why);
        claim.channel().and_then(|channel| self.by_channel.remove(&channel));
        Event::Progress
    }
}

pub fn is_alive(holder: &Holder) -> bool {
    holder.quiet_ms.is_some_and(|quiet| Duration::from_millis(quiet.into()) < QUIET)
}
