//! Predicts traffic and delay from a plan's layout.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::RuleId;
use serde::Serialize;

use crate::layout::{Layout, ScopeLayout, Send};
use crate::place::Pass;
use crate::roster::Site;

// How controllers use the network.
const TICK_MS: f64 = 200.0;
const TICKS_PER_S: f64 = 1000.0 / TICK_MS;
const HEARTBEATS_PER_S: f64 = 2.5;
const RESEND_MS: f64 = 40.0;
/// IP, UDP and QUIC.
const TRANSPORT_HEADER_BYTES: usize = 62;
const SESSION_HEADER_BYTES: usize = 8;
const FRAME_HEADER_BYTES: usize = 12;
const PACKET_PAYLOAD_BYTES: usize = 1_100;

pub const DEADLINE_MS: f64 = 1_000.0;
pub const OLDEST_INPUT_MS: f64 = 2_000.0;
pub const MOST_FRAMES_IN_PER_S: f64 = 400.0;

/// One way, between controllers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Links {
    pub delay_ms: f64,
    pub jitter_ms: f64,
    pub loss: f64,
    /// Mean packets lost in a row.
    pub burst: f64,
    pub pole_kbit_s: Option<f64>,
}

impl Links {
    /// Fibre, or good private LTE.
    pub const STANDARD: Links = Links { delay_ms: 20.0, jitter_ms: 10.0, loss: 0.01, burst: 1.0, pole_kbit_s: None };
    /// Poor LTE.
    pub const HARSH: Links =
        Links { delay_ms: 100.0, jitter_ms: 100.0, loss: 0.05, burst: 3.0, pole_kbit_s: Some(256.0) };
    pub const MESH: Links =
        Links { delay_ms: 300.0, jitter_ms: 300.0, loss: 0.05, burst: 1.0, pole_kbit_s: Some(50.0) };
}

/// What one controller sends and gets while all is well, heartbeats and headers included.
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

/// By site.
pub fn traffic(layout: &Layout) -> Vec<Traffic> {
    let idle = |it: &crate::roster::Controller| Traffic {
        site: it.contact.name.to_string(),
        is_pole: !it.is_substation,
        ..Traffic::default()
    };
    let mut traffic: Vec<Traffic> = layout.roster.controllers.iter().map(idle).collect();
    let mut send = |(from, to): (Site, Site), frames: usize, row_bytes: usize, per_s: f64| {
        let payload = frames * FRAME_HEADER_BYTES + row_bytes;
        let headers = payload.div_ceil(PACKET_PAYLOAD_BYTES) * (TRANSPORT_HEADER_BYTES + SESSION_HEADER_BYTES);
        traffic[from as usize].bytes_out_per_s += (headers + payload) as f64 * per_s;
        traffic[to as usize].bytes_in_per_s += (headers + payload) as f64 * per_s;
        traffic[to as usize].frames_in_per_s += frames as f64 * per_s;
    };
    let mut rounds = BTreeMap::<(Site, Site), (usize, usize)>::new();
    for scope in &layout.scopes {
        for (node, child, parent) in scope.tree.links() {
            for (pair, pass) in [((child, parent), Pass::Up), ((parent, child), Pass::Down)] {
                let (frames, bytes) = rounds.entry(pair).or_default();
                *frames += 1;
                *bytes += scope.nodes[node].frame_bytes(pass);
            }
        }
    }
    rounds.iter().for_each(|(&pair, &(frames, bytes))| send(pair, frames, bytes, TICKS_PER_S));
    // A heartbeat that rides with a frame costs next to nothing.
    let busy: BTreeSet<Site> = layout.scopes.iter().flat_map(|scope| scope.tree.sites.iter().copied()).collect();
    let heartbeats = busy.iter().flat_map(|&site| layout.hosts[site as usize].iter().map(move |&host| (site, host)));
    for pair in heartbeats.filter(|pair| pair.0 != pair.1 && !rounds.contains_key(pair)) {
        send(pair, 1, 0, HEARTBEATS_PER_S);
    }
    traffic
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    InTime,
    /// Setpoints are computed, but can miss the deadline.
    Late,
    /// Readings are too old by the time that they have gone round.
    FailsSafe,
}

/// From a reading to the last setpoint of a scope, at worst, with one burst of loss on the way.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Delay {
    pub hops: usize,
    /// When rows come or go, which is sent at once.
    pub urgent_ms: f64,
    /// When only values change: they wait for a tick at each level going up, and for one answer.
    pub paced_ms: f64,
    /// With no common clock, a reading must be taken to be older than it is, by the least delay of each hop.
    pub doubt_ms: f64,
}

impl Delay {
    pub fn of(scope: &ScopeLayout, traffic: &[Traffic], links: Links) -> Delay {
        let levels = scope.tree.height();
        let link_share =
            scope.tree.sites.iter().map(|&site| traffic[site as usize].link_share(links)).fold(0.0, f64::max);
        // A frame may queue behind a whole tick's worth, and on an overfull link the queue has no end.
        let queue_ms = if link_share < 1.0 { link_share * TICK_MS } else { OLDEST_INPUT_MS };
        let resend_ms = if links.loss > 0.0 { links.burst * RESEND_MS } else { 0.0 };
        let urgent_ms = (2 * levels) as f64 * (links.delay_ms + links.jitter_ms) + queue_ms + resend_ms;
        let paced_ms = urgent_ms + (levels + 1) as f64 * TICK_MS;
        Delay { hops: 2 * levels, urgent_ms, paced_ms, doubt_ms: (2 * levels) as f64 * links.delay_ms }
    }

    /// A reading can be a tick old when it is chosen, and its setpoint must last until the next answer.
    pub fn verdict(self) -> Verdict {
        if self.paced_ms + self.doubt_ms + 2.0 * TICK_MS > OLDEST_INPUT_MS {
            Verdict::FailsSafe
        } else if self.paced_ms > DEADLINE_MS {
            Verdict::Late
        } else {
            Verdict::InTime
        }
    }
}

/// The rule for whose sake most is sent.
pub fn blame<'a>(sends: impl Iterator<Item = &'a Send>) -> Option<RuleId> {
    let mut bytes = BTreeMap::<RuleId, usize>::new();
    sends.for_each(|send| *bytes.entry(send.rule).or_default() += send.cells + send.value_bytes);
    bytes.into_iter().max_by_key(|&(_, bytes)| bytes).map(|(rule, _)| rule)
}
