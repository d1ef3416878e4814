//! Links that delay and lose packets, and modems that queue them.

use std::collections::{BTreeMap, BTreeSet};

use crate::frame::Message;
use crate::schedule::{Link, Ms};

/// A modem drops what it could not pass within this long.
const LONGEST_QUEUE: Ms = 500;

pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub message: Message,
    /// Whether it has been through the receiver's modem.
    has_queued: bool,
}

/// One node's attachment.
#[derive(Clone, Default)]
pub struct Port {
    /// A gateway has one radio, so a run of losses takes in its packets to all hosts.
    pub has_one_radio: bool,
    pub kbit_s: Option<f64>,
    /// Its packets are held until then.
    pub stalled_until: Ms,
    pub packets: u64,
    pub bytes: u64,
    /// When its modem will be free: outwards, and inwards.
    busy_until: [f64; 2],
}

#[derive(Default)]
pub struct Network {
    pub ports: Vec<Port>,
    /// Added to every delay.
    pub slowed: Ms,
    /// Pairs of nodes, the lower first.
    pub cut: BTreeSet<(usize, usize)>,
    flying: BTreeMap<Ms, Vec<Packet>>,
    /// The paths whose last packet was lost. A radio's have `None` for the other end.
    losing: BTreeSet<[Option<usize>; 2]>,
}

impl Network {
    pub fn send(&mut self, now: Ms, dice: &mut fastrand::Rng, link: Link, [from, to]: [usize; 2], message: Message) {
        for end in [from, to] {
            self.ports[end].packets += 1;
            self.ports[end].bytes += message.bytes();
        }
        let Some(left) = self.pass(now, from, 0, &message) else { return };
        let path = [(from, to), (to, from)].map(|(end, other)| (!self.ports[other].has_one_radio).then_some(end));
        let chance = match self.losing.remove(&path) {
            _ if link.burst == 1.0 => link.loss,
            true => 1.0 - 1.0 / link.burst,
            false => link.loss / link.burst / (1.0 - link.loss),
        };
        if dice.f64() < chance {
            self.losing.insert(path);
        } else if !self.cut.contains(&(from.min(to), from.max(to))) {
            let arrives = left + link.delay + self.slowed + dice.i64(0..link.jitter);
            self.flying.entry(arrives).or_default().push(Packet { from, to, message, has_queued: false });
        }
    }

    pub fn deliver(&mut self, now: Ms) -> Vec<Packet> {
        let mut delivered = Vec::new();
        for packet in self.flying.remove(&now).unwrap_or_default() {
            match if packet.has_queued { Some(now) } else { self.pass(now, packet.to, 1, &packet.message) } {
                Some(time) if time > now => {
                    self.flying.entry(time).or_default().push(Packet { has_queued: true, ..packet })
                }
                Some(_) => delivered.push(packet),
                None => {}
            }
        }
        delivered
    }

    /// When a packet has passed a node's modem, unless that drops it.
    fn pass(&mut self, now: Ms, node: usize, way: usize, message: &Message) -> Option<Ms> {
        let port = &mut self.ports[node];
        let Some(kbit_s) = port.kbit_s else { return Some(now.max(port.stalled_until)) };
        let queue = &mut port.busy_until[way];
        (*queue <= (now + LONGEST_QUEUE) as f64).then(|| {
            *queue = queue.max(now as f64) + message.bytes() as f64 * 8.0 / kbit_s;
            *queue as Ms
        })
    }
}
