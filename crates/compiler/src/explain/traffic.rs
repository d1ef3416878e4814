//! Predicts each controller's traffic from a plan's layout: its frames, and the housekeeping that goes on beside them.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::costs::Links;
use crate::layout::Layout;
use crate::place::Pass;
use crate::roster::{Controller, Site};

// How controllers use the network.
pub const TICK_MS: f64 = 200.0;
const TICKS_PER_S: f64 = 1000.0 / TICK_MS;
/// How much is news depends on the readings, which a plan does not know. The budget for steps allows 0.8 frames a
/// second, each sent twice, and this is half of it: within 16% of a calm channel and of one that steps without end.
const OUT_OF_TURN_PER_S: f64 = 0.8;
const SLOW_HEARTBEATS_PER_S: f64 = TICKS_PER_S / 2.0;
const POLLS_PER_S: f64 = TICKS_PER_S / 6.0;
const CLOCKS_PER_S: f64 = 1.0 / 1.5;
const KEEP_ALIVES_PER_S: f64 = 0.1;

/// IP, UDP and QUIC, and the session's tag.
const PACKET_HEADER_BYTES: f64 = 62.0 + 4.0;
const PACKET_PAYLOAD_BYTES: usize = 1_100;
const FRAME_HEADER_BYTES: usize = 14;
const HEARTBEAT_BYTES: f64 = 5.0;
const POLL_BYTES_PER_SLICE: f64 = 9.0;
const POLL_REPLY_BYTES: f64 = 3.0;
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
    let mut flows = frames(layout);
    add_heartbeats(layout, &mut flows);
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

fn frames(layout: &Layout) -> Flows {
    let mut rounds = BTreeMap::<(Site, Site), (usize, usize)>::new();
    for scope in &layout.scopes {
        for (node, child, parent) in scope.tree.links() {
            for (pair, pass) in [((child, parent), Pass::Up), ((parent, child), Pass::Down)] {
                let (frames, bytes) = rounds.entry(pair).or_default();
                *frames += 1;
                *bytes += FRAME_HEADER_BYTES + scope.nodes[node].frame_bytes(pass);
            }
        }
    }
    let each_s = |count: usize| count as f64 * (TICKS_PER_S + OUT_OF_TURN_PER_S);
    let flow = |(frames, bytes): (usize, usize)| Flow {
        packets: each_s(bytes.div_ceil(PACKET_PAYLOAD_BYTES)),
        frames: each_s(frames),
        payload_bytes: each_s(bytes),
    };
    rounds.into_iter().map(|(pair, round)| (pair, flow(round))).collect()
}

/// They go on every tick from a site that has children, and where they can ride with a frame.
fn add_heartbeats(layout: &Layout, flows: &mut Flows) {
    let edges = edges(layout);
    let parents: BTreeSet<Site> = edges.iter().map(|&(_, parent)| parent).collect();
    for (hosts, site) in layout.hosts.iter().zip(0..) {
        for &host in hosts {
            let is_fast = parents.contains(&site) || edges.contains(&(site, host));
            let per_s = if is_fast { TICKS_PER_S } else { SLOW_HEARTBEATS_PER_S };
            let flow = flows.entry((site, host)).or_default();
            flow.add_on_ticks(per_s, HEARTBEAT_BYTES);
            // One that goes alone counts as a frame.
            flow.frames = flow.frames.max(per_s);
        }
    }
}

/// Each controller lists its slices to its depots and its standbys in turn. The few depots ask the keepers instead of
/// each other, which costs them the same.
fn add_polls(layout: &Layout, flows: &mut Flows) {
    let mut replies = Vec::new();
    for (controller, site) in layout.roster.controllers.iter().zip(0..) {
        let sources = layout.depots[controller.area].iter().chain(&layout.hosts[site as usize]);
        let sources: Vec<Site> = sources.copied().filter(|&source| source != site).collect();
        let per_s = POLLS_PER_S / sources.len() as f64;
        let bytes = layout.slices_kept[site as usize] as f64 * POLL_BYTES_PER_SLICE;
        for source in sources {
            flows.entry((site, source)).or_default().add_on_ticks(per_s, bytes);
            replies.push(((source, site), per_s));
        }
    }
    // A reply does not wait for a tick.
    for (pair, per_s) in replies {
        let flow = flows.entry(pair).or_default();
        flow.packets += per_s;
        flow.payload_bytes += per_s * POLL_REPLY_BYTES;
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
