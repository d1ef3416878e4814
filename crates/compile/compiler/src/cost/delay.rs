//! Predicts how long a scope takes from a reading to its last setpoint.

use serde::Serialize;

use super::boards::LinkModel;
use super::constants::{DEADLINE_MS, FRAME_PERIOD_MS, OLDEST_INPUT_MS, RESEND_MS};
use super::load::{Load, packets};
use crate::by_site::BySite;
use crate::layout::ScopeLayout;
use crate::place::Pass;
use crate::site_list::SiteList;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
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
    /// When only values change: they wait for the next frame at each level going up, and for one answer.
    pub paced_ms: f64,
    /// With no common clock, a reading must be taken to be older than it is, by the least delay of each hop.
    pub doubt_ms: f64,
}

impl Delay {
    /// The worst path from a leaf to the root is travelled both ways.
    pub fn of(scope: &ScopeLayout, loads: &BySite<Load>, site_list: &SiteList, usual: LinkModel) -> Delay {
        let tree = &scope.tree;
        let pass_ms = |node: usize| {
            1000.0 * scope.nodes[node].effort.pass_s() / site_list.at(tree.sites[node]).board.cores.min(1.0)
        };
        // By node, between it and the root: the time there and back, and how much of that is the links' least delay.
        let mut paths = vec![(pass_ms(0), 0.0); tree.sites.len()];
        let mut burst: f64 = 0.0;
        for (node, child, parent) in tree.links() {
            let [below, above] = [child, parent].map(|site| site_list.at(site).board.link(usual));
            let link = if below.delay_ms >= above.delay_ms { below } else { above };
            // A frame of many packets is often lost, and then the next one must be waited for.
            let waiting = |pass| {
                let further_packets = packets(scope.nodes[node].frame(pass).most_bytes) - 1.0;
                let arrives = (1.0 - link.loss / link.burst).powf(further_packets);
                (FRAME_PERIOD_MS * (1.0 / arrives - 1.0)).min(OLDEST_INPUT_MS)
            };
            let crossing = 2.0 * (link.delay_ms + link.jitter_ms) + waiting(Pass::Up) + waiting(Pass::Down);
            let (ms, doubt_ms) = paths[tree.parents[node]];
            paths[node] = (ms + crossing + pass_ms(node), doubt_ms + 2.0 * link.delay_ms);
            burst = burst.max(if link.loss > 0.0 { link.burst } else { 0.0 });
        }
        let link_share = |&site: &u32| {
            let load = &loads[site as usize];
            site_list.at(site).board.kbit_s(usual, load.is_pole).map_or(0.0, |kbit_s| load.most_kbit_s / kbit_s)
        };
        let link_share = tree.sites.iter().map(link_share).fold(0.0, f64::max);
        // A frame may queue behind a whole period's worth, and on an overfull link the queue has no end.
        let queue_ms = if link_share < 1.0 { link_share * FRAME_PERIOD_MS } else { OLDEST_INPUT_MS };
        let (path_ms, doubt_ms) = paths.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("a tree has a root");
        let (levels, urgent_ms) = (tree.height(), path_ms + queue_ms + burst * RESEND_MS);
        Delay { hops: 2 * levels, urgent_ms, paced_ms: urgent_ms + (levels + 1) as f64 * FRAME_PERIOD_MS, doubt_ms }
    }

    /// A reading can be a period old when it is chosen, and its setpoint must last until the next answer.
    /// The grid does not say where gateways are, so they are taken to be a standard link away.
    pub fn oldest_reading_ms(self) -> f64 {
        let link = LinkModel::STANDARD;
        let to_gateways_ms = 4.0 * link.delay_ms + 2.0 * link.jitter_ms + FRAME_PERIOD_MS;
        to_gateways_ms + self.paced_ms + self.doubt_ms + 2.0 * FRAME_PERIOD_MS
    }

    pub fn verdict(self) -> Verdict {
        if self.oldest_reading_ms() > OLDEST_INPUT_MS {
            Verdict::FailsSafe
        } else if self.paced_ms > DEADLINE_MS {
            Verdict::Late
        } else {
            Verdict::InTime
        }
    }
}
