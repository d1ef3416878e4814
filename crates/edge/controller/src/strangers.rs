//! Gets a controller that has just started its sessions back.
//!
//! Only a gateway can open one, and a calm gateway may not speak to this host for minutes. So the host asks each of its twins in
//! turn to tell the gateways that it has not met, and they call it. Its twins may all have restarted too, so under a long lease it
//! also keeps each gateway's [`Doorbell`] on its disk. They may all have lost their disks, so the controllers above it keep a copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use poletop_plan::{NodeId, SealedSlice};
use poletop_protocol::Message;
use poletop_protocol::edge::Post;
use poletop_protocol::link::Doorbell;

use crate::Action;
use crate::outside::Outside;

/// For each round of chores. So many handshakes take half of a link of 256 kbit/s.
const AT_ONCE: usize = 14;

/// Each bell is rung this often, unless its gateway calls.
const RINGS: usize = 3;
/// A gateway whose address keeps changing must not wear the disk out.
const ROUNDS_BETWEEN_SAVES: u64 = 10;
/// Of one controller's. No board serves so many gateways.
const MOST_KEPT: usize = 20_000;

pub struct Doorbells {
    stored: Vec<Doorbell>,
    /// The last start's that are still to be rung, each with how often it has been.
    unrung: VecDeque<(Doorbell, usize)>,
    /// How many more times those that are stored are to be sent up.
    unsent: usize,
    /// Those of each controller below, with how many more times they are to be sent back.
    kept: BTreeMap<NodeId, (Vec<Doorbell>, usize)>,
}

impl Doorbells {
    pub fn new(stored: Vec<Doorbell>) -> Doorbells {
        Doorbells { unrung: stored.iter().map(|&bell| (bell, 0)).collect(), stored, unsent: 0, kept: BTreeMap::new() }
    }

    /// That controller or this one has restarted. `above` keep this one's.
    pub fn handle_connected(&mut self, peer: NodeId, above: &[NodeId]) {
        self.kept.entry(peer).and_modify(|(_, unsent)| *unsent = RINGS);
        self.unsent = if above.contains(&peer) { RINGS } else { self.unsent };
    }

    pub fn keep(&mut self, from: NodeId, mut bells: Vec<Doorbell>) {
        bells.truncate(MOST_KEPT);
        self.kept.insert(from, (bells, 0));
    }

    /// They are an earlier start's. Any that its disk had too are being rung already.
    pub fn take_back(&mut self, bells: Vec<Doorbell>) {
        if self.unrung.is_empty() {
            self.unrung = bells.into_iter().take(MOST_KEPT).map(|bell| (bell, 0)).collect();
        }
    }

    /// Call it in each round of chores. The leases of a site wait for its last gateway, so this is in more haste than [`Strangers::ask`].
    pub fn advance(&mut self, round: u64, above: &[NodeId], out: &mut Outside) {
        self.unrung.retain(|&(bell, rings)| rings < RINGS && out.links.heard(bell.gateway).is_none());
        let count = self.unrung.len().min(4 * AT_ONCE);
        for (bell, rings) in self.unrung.range_mut(..count) {
            out.links.ring(*bell);
            *rings += 1;
        }
        self.unrung.rotate_left(count);
        if round.is_multiple_of(ROUNDS_BETWEEN_SAVES) && out.links.doorbells().ne(self.stored.iter().copied()) {
            self.stored = out.links.doorbells().collect();
            out.actions.push_back(Action::StoreDoorbells(self.stored.clone()));
            self.unsent = RINGS;
        }
        if self.unsent > 0 && !self.stored.is_empty() && self.unrung.is_empty() && !out.links.is_strained() {
            self.unsent -= 1;
            above.iter().for_each(|&keeper| out.links.send(keeper, Message::KeepDoorbells(self.stored.clone())));
        }
        for (&below, (bells, unsent)) in self.kept.iter_mut().filter(|(_, (_, unsent))| *unsent > 0) {
            *unsent -= 1;
            out.links.send(below, Message::YourDoorbells(bells.clone()));
        }
    }
}

/// The gateways that it has yet to ask for, each after a twin through which to ask.
#[derive(Default)]
pub struct Strangers(BTreeSet<(NodeId, NodeId)>);

impl Strangers {
    /// It has begun to host this site.
    pub fn add(&mut self, site: &SealedSlice, me: NodeId) {
        let twins = site.label.hosts.iter().filter(|&&host| host != me);
        self.0.extend(twins.flat_map(|&twin| site.gateways.iter().map(move |&gateway| (twin, gateway))));
    }

    /// Call it in each round of chores.
    pub fn ask(&mut self, out: &mut Outside) {
        let is_met = |id| out.links.heard(id).is_some();
        self.0.retain(|&(_, gateway)| !is_met(gateway));
        let Some(&(twin, _)) = self.0.iter().find(|&&(twin, _)| is_met(twin)) else { return };
        if !out.links.is_strained() && !out.links.is_full() {
            let asked = self.0.extract_if(.., |&(through, _)| through == twin).take(AT_ONCE);
            out.links.send(twin, Message::Wanted(asked.map(|(_, gateway)| gateway).collect()));
        }
    }
}

/// Passes a twin's request on.
pub fn fetch(twin: NodeId, gateways: &[NodeId], out: &mut Outside) {
    for &gateway in gateways.iter().take(AT_ONCE) {
        if out.links.is_a_gateway(gateway) {
            out.links.send(gateway, Message::Wanted(vec![twin]));
        }
    }
}
