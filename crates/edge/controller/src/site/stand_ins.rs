//! Parts that a standby runs read-only, for neighbours that cannot reach the site's holder.
//!
//! Sites move whole, and one may serve many trees. So when an area splits, no choice of sides leaves every tree in one
//! piece. But a tree needs only its sites' *readings* and sums, and any host can peek at those. With stand-ins for the
//! sites that are held on the other side, each side has a whole tree, and each holder goes on writing to its own devices.
//!
//! A stand-in only ever adds to what its neighbours know: it speaks when it has all its readings and children, a holder is
//! always believed before it, and it does not count as being in touch.

use std::collections::BTreeMap;

use poletop_device::Epoch;
use poletop_plan::{ControllerId, PlanName, Slice};

use super::inquiry::slowest_round_trip;
use super::{RESERVE, Role, Site};
use crate::devices::{Devices, Latest, Wiring};
use crate::outside::Outside;
use crate::time::Stamp;
use crate::timing::{LATE, MISSED_FOR, TICK};
use crate::tree::{Host, Node};
use crate::wire::{Authority, Message, MissedBy};
use crate::{Instant, Remote};

/// By the part's place in the slice.
#[derive(Default)]
pub struct StandIns(BTreeMap<usize, StandIn>);

struct StandIn {
    /// When to ping the hosts, unless that is done. One heartbeat would show that only a packet was lost.
    asks_at: Option<Instant>,
    starts_at: Instant,
    missed: Instant,
    missed_by_a_child: Option<Instant>,
    node: Option<Node>,
    has_peeked: bool,
}

impl Site {
    pub fn hear_missed(&mut self, from: ControllerId, plan: PlanName, by: MissedBy, out: &mut Outside) {
        let Some(part) = self.slice.parts.iter().position(|part| part.plan == plan) else { return };
        if !self.slice.neighbours.values().any(|hosts| hosts.contains(&from)) {
            return;
        }
        let now = out.now;
        let standby = match &mut self.role {
            Role::Standby(standby) => standby,
            Role::Holder(holding) => {
                if holding.nodes.iter().any(|node| node.part.plan == plan && node.is_speaking_to(from, by, now)) {
                    holding.standing.hear_missed(by, now);
                }
                return;
            }
        };
        if standby.has_just_heard_the_holder(now) || !is_fit_to_stand_in(out) {
            return;
        }
        let misses_it_too_at = standby.misses_the_holder_at();
        let time_to_answer = slowest_round_trip(&self.slice, out) * 2 + LATE;
        let stand_in = self.stand_ins.0.entry(part).or_insert_with(|| {
            let asks_at = now.max(misses_it_too_at - time_to_answer);
            let (asks_at, starts_at) = (Some(asks_at), asks_at + time_to_answer);
            StandIn { asks_at, starts_at, missed: now, missed_by_a_child: None, node: None, has_peeked: false }
        });
        // A reserve begins its watch as the stand-in starts, and must not first wait to miss a holder that it never heard.
        if stand_in.node.is_none() || now >= misses_it_too_at || !standby.has_heard_a_holder() {
            stand_in.missed = now;
            if by == MissedBy::Child {
                stand_in.missed_by_a_child = Some(now);
            }
        }
    }

    pub(super) fn advance_stand_ins(&mut self, out: &mut Outside) {
        self.stand_ins.0.retain(|_, stand_in| out.now - stand_in.missed < MISSED_FOR);
        if self.stand_ins.start_those_due(&self.slice, out) {
            out.notice(format!("standing in for site {}", self.slice.name()));
            self.rewire(out);
        }
        let mut host = host(self.lowest_epoch(out.me), &mut self.devices, out);
        self.stand_ins.0.values_mut().for_each(|stand_in| stand_in.advance(&mut host));
    }

    /// Whether one of them took the message.
    pub(super) fn tell_stand_ins(&mut self, from: Remote, message: &Message, out: &mut Outside) -> bool {
        let mut host = host(self.lowest_epoch(out.me), &mut self.devices, out);
        let mut nodes = self.stand_ins.0.values_mut().filter_map(|stand_in| stand_in.node.as_mut());
        nodes.any(|node| node.receive(from, message, &mut host))
    }
}

/// A host that hears nobody is about to lose its own sites, and one that is short of time or bandwidth needs no more work.
fn is_fit_to_stand_in(out: &Outside) -> bool {
    out.now >= out.shaken_until && !out.peers.have_slowed() && out.hears_anybody()
}

/// The epoch only says which of two stand-ins is believed.
fn host<'a>(epoch: Epoch, devices: &'a mut Devices, out: &'a mut Outside) -> Host<'a> {
    Host { authority: Authority { is_holder: false, epoch }, devices, out }
}

impl StandIns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_running(&self) -> bool {
        self.0.values().any(|stand_in| stand_in.node.is_some())
    }

    pub fn hear_holder(&mut self) {
        self.0.retain(|_, stand_in| stand_in.node.is_some());
    }

    /// Whether it has started any, which must then be wired.
    fn start_those_due(&mut self, slice: &Slice, out: &mut Outside) -> bool {
        let mut has_started = false;
        for (&part, stand_in) in &mut self.0 {
            if stand_in.asks_at.take_if(|at| out.due(*at)).is_some() {
                let ping = Message::Ping(Stamp::of(out.now));
                slice.label.hosts.iter().take(RESERVE).for_each(|&host| out.send_copies(host, ping.clone(), true));
            }
            if stand_in.node.is_none() && out.due(stand_in.starts_at) {
                stand_in.node = Some(Node::start(slice.parts[part].clone(), slice, out));
                has_started = true;
            }
        }
        has_started
    }

    /// `wirings` are of all the slice's parts.
    pub fn rewire(&mut self, wirings: Vec<Wiring>, devices: &Devices) {
        for (part, wiring) in wirings.into_iter().enumerate() {
            if let Some(node) = self.node(part) {
                node.rewire(wiring, devices);
            }
        }
    }

    pub fn hear_reading(&mut self, part: usize, input: usize, reading: &Latest) -> bool {
        self.node(part).is_some_and(|node| node.hear_reading(input, reading))
    }

    fn node(&mut self, part: usize) -> Option<&mut Node> {
        self.0.get_mut(&part)?.node.as_mut()
    }
}

impl StandIn {
    fn advance(&mut self, host: &mut Host) {
        let (Some(node), now) = (&mut self.node, host.out.now) else { return };
        if host.out.tick.is_some() || !self.has_peeked {
            self.has_peeked = host.devices.peek_readings(node.wiring(), now);
        }
        // What an earlier stand-in peeked may have been other inputs.
        if host.devices.has_peeked(node.wiring(), self.starts_at.max(now - TICK * 3)) {
            node.advance(host);
        }
        // If it called upwards when only its parent wants it, two stand-ins would keep each other going for ever.
        node.call_for_stand_ins(self.missed_by_a_child.is_some_and(|at| now - at < MISSED_FOR), host);
    }
}
