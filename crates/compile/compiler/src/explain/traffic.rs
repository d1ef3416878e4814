//! Predicts each controller's traffic from a plan's layout: its frames, and the housekeeping that goes on beside them.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::costs::Links;
use crate::layout::Layout;
use crate::place::Pass;
use crate::roster::{Controller, Site};
use crate::standbys::STANDBYS;

// How controllers use the network.
pub const TICK_MS: f64 = 200.0;
const TICKS_PER_S: f64 = 1000.0 / TICK_MS;
/// The children of a controller that has more than `CROWD` tick this often, if they are two hops from their setpoints.
const EASY_TICKS_PER_S: f64 = 1000.0 / 280.0;
const CROWD: usize = 36;
/// How much is news depends on the readings, which a plan does not know. This is midway between a calm channel and
/// one that steps without end.
const OUT_OF_TURN_PER_S: f64 = 0.4;
const SLOW_HEARTBEATS_PER_S: f64 = TICKS_PER_S / 2.0;
const POLLS_PER_S: f64 = TICKS_PER_S / 6.0;
const CLOCKS_PER_S: f64 = 1.0 / 1.5;
const KEEP_ALIVES_PER_S: f64 = 0.05;

/// IP, UDP and QUIC, and the session's tag.
const PACKET_HEADER_BYTES: f64 = 62.0 + 4.0;
const PACKET_PAYLOAD_BYTES: usize = 1_100;
const FRAME_HEADER_BYTES: usize = 14;
const HEARTBEAT_BYTES: f64 = 3.0;
const POLL_BYTES: f64 = 14.0;
const CLOCK_BYTES: f64 = 10.0;

/// What one controller sends and gets while all is well, housekeeping and headers included.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    pub site: String,
    pub is_pole: bool,
    pub frames_in_per_s: f64,
    pub bytes_in_per_s: f64,
    pub bytes_out_per_s: f64,
}

impl Traffic {
    pub fn bytes_per_s(&self) -> f64 {
        self.bytes_in_per_s + self.bytes_out_per_s
    }

    /// The share of its link that it fills, in the busier direction.
    pub fn link_share(&self, links: Links) -> f64 {
        let bytes_per_s = links.pole_kbit_s.filter(|_| self.is_pole).map(|kbit_s| kbit_s * 1000.0 / 8.0);
        bytes_per_s.map_or(0.0, |capacity| self.bytes_in_per_s.max(self.bytes_out_per_s) / capacity)
    }
}

/// What one controller sends to another, each a second.
#[derive(Default)]
struct Flow {
    packets: f64,
    frames: f64,
    payload_bytes: f64,
}

impl Flow {
    /// All that is sent to a peer on one tick shares a packet.
    fn add_on_ticks(&mut self, per_s: f64, bytes: f64) {
        self.packets = self.packets.max(per_s);
        self.payload_bytes += per_s * bytes;
    }

    fn bytes(&self) -> f64 {
        self.packets * PACKET_HEADER_BYTES + self.payload_bytes + self.packets.min(CLOCKS_PER_S) * CLOCK_BYTES
    }
}

/// By sender and receiver.
type Flows = BTreeMap<(Site, Site), Flow>;

/// By site.
pub fn predict(layout: &Layout) -> Vec<Traffic> {
    let paces = paces(layout);
    let mut flows = frames(layout, &paces);
    add_heartbeats(layout, &paces, &mut flows);
    add_polls(layout, &mut flows);
    add_keep_alives(layout, &mut flows);

    let idle = |it: &Controller| Traffic {
        site: it.contact.name.to_string(),
        is_pole: !it.is_substation,
        ..Traffic::default()
    };
    let mut traffic: Vec<Traffic> = layout.roster.controllers.iter().map(idle).collect();
    for ((from, to), flow) in flows.into_iter().filter(|((from, to), _)| from != to) {
        traffic[from as usize].bytes_out_per_s += flow.bytes();
        traffic[to as usize].bytes_in_per_s += flow.bytes();
        traffic[to as usize].frames_in_per_s += flow.frames;
    }
    traffic
}

/// Each child and its parent, in all scopes.
fn edges(layout: &Layout) -> BTreeSet<(Site, Site)> {
    layout.scopes.iter().flat_map(|scope| scope.tree.links()).map(|(_, child, parent)| (child, parent)).collect()
}

/// How often each site ticks on standard links. Slower links bring everyone back to the usual pace.
fn paces(layout: &Layout) -> Vec<f64> {
    let mut children = vec![0; layout.hosts.len()];
    layout.scopes.iter().flat_map(|scope| scope.tree.links()).for_each(|(.., parent)| children[parent as usize] += 1);
    let mut may_ease = vec![None; children.len()];
    for tree in layout.scopes.iter().map(|scope| &scope.tree) {
        let is_crowded = tree.height() == 1 && children[tree.sites[0] as usize] > CROWD;
        for (node, &site) in tree.sites.iter().enumerate() {
            *may_ease[site as usize].get_or_insert(true) &= is_crowded && node > 0;
        }
    }
    may_ease.into_iter().map(|it| if it == Some(true) { EASY_TICKS_PER_S } else { TICKS_PER_S }).collect()
}

fn frames(layout: &Layout, paces: &[f64]) -> Flows {
    let mut rounds = BTreeMap::<(Site, Site), (usize, usize, f64)>::new();
    for scope in &layout.scopes {
        for (node, child, parent) in scope.tree.links() {
            for (pair, pass) in [((child, parent), Pass::Up), ((parent, child), Pass::Down)] {
                let (frames, bytes, per_s) = rounds.entry(pair).or_default();
                *frames += 1;
                *bytes += FRAME_HEADER_BYTES + scope.nodes[node].frame_bytes(pass);
                *per_s = paces[child as usize] + OUT_OF_TURN_PER_S;
            }
        }
    }
    let flow = |(frames, bytes, per_s): (usize, usize, f64)| Flow {
        packets: per_s * bytes.div_ceil(PACKET_PAYLOAD_BYTES) as f64,
        frames: per_s * frames as f64,
        payload_bytes: per_s * bytes as f64,
    };
    rounds.into_iter().map(|(pair, round)| (pair, flow(round))).collect()
}

/// They ride with frames where they can. The rest go at every tick if other sites depend on this one, or to its first
/// standby if none rides. A reserve gets only those that ride.
fn add_heartbeats(layout: &Layout, paces: &[f64], flows: &mut Flows) {
    let edges = edges(layout);
    let is_host = |site: Site, host| layout.hosts[site as usize].contains(&host);
    let depended_on: BTreeSet<Site> = edges.iter().filter(|it| !is_host(it.1, it.0)).map(|it| it.1).collect();
    for ((hosts, &pace), site) in layout.hosts.iter().zip(paces).zip(0..) {
        let rides = |host: Site| edges.contains(&(site, host)) || edges.contains(&(host, site));
        let lookout = hosts.get(1).filter(|_| !hosts.iter().any(|&host| rides(host)));
        for (_, &host) in hosts.iter().enumerate().filter(|&(rank, &host)| rank <= STANDBYS || rides(host)) {
            let is_fast = rides(host) || depended_on.contains(&site) || lookout == Some(&host) || pace < TICKS_PER_S;
            let per_s = if is_fast { pace } else { SLOW_HEARTBEATS_PER_S };
            let flow = flows.entry((site, host)).or_default();
            flow.add_on_ticks(per_s, HEARTBEAT_BYTES);
            // One that goes alone counts as a frame.
            flow.frames = flow.frames.max(per_s);
        }
    }
}

/// Each controller sends a digest of its slices to its depots and its standbys in turn, and gets no reply. The few
/// depots ask the keepers instead of each other, which costs them the same.
fn add_polls(layout: &Layout, flows: &mut Flows) {
    for (controller, site) in layout.roster.controllers.iter().zip(0..) {
        let sources = layout.depots[controller.area].iter().chain(&layout.hosts[site as usize]);
        let sources: Vec<Site> = sources.copied().filter(|&source| source != site).collect();
        for &source in &sources {
            flows.entry((site, source)).or_default().add_on_ticks(POLLS_PER_S / sources.len() as f64, POLL_BYTES);
        }
    }
}

/// Any host of a site may need any host of its neighbours at a moment's notice.
fn add_keep_alives(layout: &Layout, flows: &mut Flows) {
    for (child, parent) in edges(layout) {
        for &below in &layout.hosts[child as usize] {
            for &above in &layout.hosts[parent as usize] {
                for pair in [(below, above), (above, below)] {
                    flows.entry(pair).or_default().add_on_ticks(KEEP_ALIVES_PER_S, 0.0);
                }
            }
        }
    }
}
