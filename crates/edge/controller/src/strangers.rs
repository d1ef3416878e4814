//! Gets a controller that has just started its sessions back.
//!
//! Only a gateway can open one, and a calm gateway may not speak to this host for minutes. So the host asks each of its twins in
//! turn to tell the gateways that it has not met, and they call it.

use std::collections::BTreeSet;

use poletop_plan::{NodeId, SealedSlice};
use poletop_protocol::Message;
use poletop_protocol::edge::Post;

use crate::outside::Outside;

/// For each round of chores. So many handshakes take half of a link of 256 kbit/s.
const AT_ONCE: usize = 14;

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
