//! Reading devices that another host has claimed, for a stand-in.

use std::collections::BTreeSet;

use poletop_device::{Channel, Reading, ToDevice};

use super::{Devices, Event, Latest, Wiring};
use crate::Instant;

impl Devices {
    /// Asks for all of a part's readings, or none. Whether it did.
    pub fn peek_readings(&mut self, wiring: &Wiring, now: Instant) -> bool {
        let devices: BTreeSet<_> = wiring.inputs.iter().map(|port| port.device).collect();
        if !devices.iter().all(|&at| self.links[self.devices[at].link].is_open) {
            return false;
        }
        // A link in reserve may know the gateway's clock so loosely that every reading would seem too old.
        let links: BTreeSet<_> = devices.iter().map(|&at| self.devices[at].link).collect();
        links.into_iter().for_each(|link| self.links[link].ping(now));
        for at in devices {
            let device = &self.devices[at];
            self.channels_used += 1;
            self.peeks.insert(self.channels_used, at);
            self.links[device.link].send(ToDevice::Peek {
                channel: self.channels_used,
                device: device.name.clone(),
                inputs: device.inputs.iter().map(|input| input.wanted.clone()).collect(),
            });
        }
        true
    }

    pub(super) fn hear_peeked(
        &mut self,
        now: Instant,
        link: usize,
        channel: Channel,
        readings: impl IntoIterator<Item = Reading>,
        feed: &mut impl FnMut(usize, usize, &Latest),
    ) -> Event {
        let Some(device) = self.peeks.remove(&channel).filter(|&at| self.devices[at].link == link) else {
            return Event::None;
        };
        self.devices[device].peeked = Some(now);
        readings.into_iter().for_each(|reading| self.hear_reading(now, device, reading, feed));
        if self.peeks.is_empty() { Event::Progress } else { Event::None }
    }

    /// Whether the gateways have answered since then for each device that the part reads.
    pub fn has_peeked(&self, wiring: &Wiring, since: Instant) -> bool {
        wiring.inputs.iter().all(|port| self.devices[port.device].peeked.is_some_and(|at| at >= since))
    }
}
