//! The way of a datagram between a gateway and a controller.
//!
//! It crosses one link, unless the gateway is wired to some other controller. It then crosses the wire, and also that
//! controller's own link, which is one of the `uplinks`.

use poletop_record::Time;

use super::{Event, Field};

/// Its ends are those of the field's network, where every controller comes before every gateway.
#[derive(Clone)]
pub struct Packet {
    from: usize,
    to: usize,
    /// The end of the link that it is on.
    next: usize,
    is_on_uplink: bool,
    bytes: Vec<u8>,
}

impl Field {
    /// A controller has sent a datagram to a gateway.
    pub fn hear(&mut self, now: Time, gateway: usize, row: usize, bytes: Vec<u8>) {
        if row < self.roster.0.len() {
            self.send(now, row, self.controllers.len() + gateway, bytes);
        } else {
            self.hand_to_gateway(now, gateway, row, bytes);
        }
    }

    /// Gateways reach only the controllers of the areas that their devices are ever in.
    pub(super) fn send(&mut self, now: Time, from: usize, to: usize, bytes: Vec<u8>) {
        let (row, gateway) = (from.min(to), &self.nodes[from.max(to) - self.controllers.len()]);
        if self.controllers[row].area != Some(gateway.area)
            && !gateway.info.later_areas.contains(&*self.roster.0[row].area)
        {
            return;
        }
        if let Some(life) = self.links.nat.filter(|_| from == row)
            && self.mappings.get(&(to, from)).is_none_or(|&passed| now - passed >= life)
        {
            return;
        }
        let forwarder = gateway.wired_to.filter(|&own| own != row);
        let is_on_uplink = forwarder.is_some() && from == row;
        self.cross(now, from, Packet { from, to, next: forwarder.unwrap_or(to), is_on_uplink, bytes });
    }

    fn cross(&mut self, now: Time, from: usize, packet: Packet) {
        let is_cut = packet.is_on_uplink && self.controllers[packet.from.min(packet.to)].is_cut;
        let radio = from.checked_sub(self.controllers.len()).map(|gateway| &self.nodes[gateway].radio);
        let (is_dark, wait) = radio.map(|it| (now < it.dark_until, it.stalled_until - now)).unwrap_or_default();
        let arrivals = self.network_of(&packet).send(now - Time(0), from, packet.next, packet.bytes.len());
        let mut arrivals = arrivals.filter(|_| !is_dark && !is_cut).map(|arrival| arrival + wait);
        let Some(first) = arrivals.next() else { return };
        arrivals.for_each(|again| self.agenda.add(again, Event::Reached(packet.clone())));
        self.agenda.add(first, Event::Reached(packet));
    }

    fn network_of(&mut self, packet: &Packet) -> &mut poletop_scenario::Network {
        self.uplinks.as_mut().filter(|_| packet.is_on_uplink).unwrap_or(&mut self.network)
    }

    /// It has come to the end of a link, which may have a queue.
    pub(super) fn reach(&mut self, now: Time, packet: Packet) {
        match packet.next.checked_sub(self.controllers.len()).map(|gateway| &self.nodes[gateway].radio) {
            Some(radio) if now < radio.dark_until => return,
            Some(radio) if now < radio.stalled_until => {
                return self.agenda.add(radio.stalled_until - Time(0), Event::Reached(packet));
            }
            _ => {}
        }
        match self.network_of(&packet).arrive(now - Time(0), packet.next, packet.bytes.len()) {
            Some(passed) if Time::from(passed) <= now => self.deliver(now, packet),
            Some(passed) => self.agenda.add(passed, Event::Delivered(packet)),
            None => {}
        }
    }

    pub(super) fn deliver(&mut self, now: Time, packet: Packet) {
        let Packet { from, to, next, is_on_uplink, .. } = packet;
        if next != to {
            if !self.controllers[next].is_stopped {
                self.cross(now, next, Packet { next: to, is_on_uplink: !is_on_uplink, ..packet });
            }
        } else if let Some(gateway) = to.checked_sub(self.controllers.len()) {
            self.hand_to_gateway(now, gateway, from, packet.bytes);
        } else {
            self.mappings.extend(self.links.nat.map(|_| ((from, to), now)));
            self.outbox.push_back((from - self.controllers.len(), to, packet.bytes));
        }
    }

    fn hand_to_gateway(&mut self, now: Time, gateway: usize, row: usize, bytes: Vec<u8>) {
        let origin = self.address_of(row);
        self.nodes[gateway].receive(now, origin, bytes);
        self.run(now, gateway);
    }
}
