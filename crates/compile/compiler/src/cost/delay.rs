//! Predicts how long a scope takes from a reading to its last setpoint.

use serde::Serialize;

use super::boards::LinkModel;
use super::constants::{DEADLINE_MS, FRAME_PERIOD_MS, RESEND_MS};
use super::load::Load;
use super::traffic::packets;
use crate::by_site::BySite;
use crate::layout::ScopeLayout;
use crate::place::Pass;
use crate::site_list::SiteList;
use crate::standbys::Hosting;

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
    /// How much of `paced_ms` is there because the program declares a slow pace. Neither the deadline nor the lease counts it.
    pub by_pace_ms: f64,
    /// No reading may be older than this when its answer comes. It is the lease, unless a timer depends on another gateway.
    pub most_age_ms: f64,
}

/// From a node to the root and back.
#[derive(Clone, Copy, Default)]
struct Path {
    hops: usize,
    ms: f64,
    /// How much of that is the links' least delay.
    doubt_ms: f64,
    /// The longest run of losses to expect.
    burst: f64,
}

impl Path {
    fn across(self, link: LinkModel) -> Path {
        // As many in a row as one packet in twenty meets.
        let bursts = 0.05_f64.log(link.loss.min(0.999)).max(1.0);
        Path {
            hops: self.hops + 2,
            ms: self.ms + 2.0 * (link.delay_ms + link.jitter_ms),
            doubt_ms: self.doubt_ms + 2.0 * link.delay_ms,
            burst: self.burst.max(if link.loss > 0.0 { link.burst * bursts } else { 0.0 }),
        }
    }
}

impl Delay {
    /// The worst path from a gateway to the root is travelled both ways.
    pub(crate) fn of(
        scope: &ScopeLayout,
        loads: &BySite<Load>,
        site_list: &SiteList,
        hosting: &Hosting,
        usual: LinkModel,
    ) -> Delay {
        let (tree, ms) = (&scope.tree, |time: std::time::Duration| time.as_millis() as f64);
        let (by_pace_ms, most_age_ms) =
            (ms(scope.timing.pace()) - FRAME_PERIOD_MS, ms(scope.timing.of_frames().promised_age()));
        let firsts = Vec::from_iter((0..tree.sites.len()).map(|node| hosting.of(tree, node)[0]));
        let board = |node: usize| &site_list.at(firsts[node]).board;
        let pass_ms = |node: usize| 1000.0 * scope.nodes[node].effort.pass_s() / board(node).cores.min(1.0);
        let mut paths = vec![Path { ms: pass_ms(0), ..Path::default() }; tree.sites.len()];
        for (node, &parent) in tree.parents.iter().enumerate().skip(1) {
            let link = board(node).link(usual).or_slower(board(parent).link(usual));
            // A frame of many packets is often lost, and then the next one must be waited for.
            let waiting = |pass| {
                let further_packets = packets(scope.nodes[node].frame(pass).most_bytes) - 1.0;
                let arrives = (1.0 - link.loss / link.burst).powf(further_packets);
                (FRAME_PERIOD_MS * (1.0 / arrives - 1.0)).min(most_age_ms)
            };
            paths[node] = paths[parent].across(link);
            paths[node].ms += waiting(Pass::Up) + waiting(Pass::Down) + pass_ms(node);
        }
        let link_share = |&site: &u32| {
            let load = &loads[site as usize];
            site_list.at(site).board.kbit_s(usual, load.is_pole).map_or(0.0, |kbit_s| load.most_kbit_s / kbit_s)
        };
        let link_share = firsts.iter().map(link_share).fold(0.0, f64::max);
        // A frame may queue behind a whole period's worth, and on an overfull link the queue has no end.
        let queue_ms = if link_share < 1.0 { link_share * FRAME_PERIOD_MS } else { most_age_ms };
        let pacing_ms = (tree.height() + 1) as f64 * FRAME_PERIOD_MS;
        let from_gateways = |(node, path): (usize, Path)| {
            let own = site_list.seats.duties[tree.sites[node] as usize].worst_link().filter(|_| !tree.is_hub[node]);
            let path = own.map_or(path, |link| path.across(link.or_slower(board(node).link(usual))));
            // One that is beside its controller must keep its leases even if that is a standard link away.
            let unseen = if own.is_some() { Path::default() } else { Path::default().across(LinkModel::STANDARD) };
            let urgent_ms = path.ms + queue_ms + path.burst * RESEND_MS;
            let doubt_ms = path.doubt_ms + unseen.ms + unseen.doubt_ms;
            Delay {
                hops: path.hops,
                urgent_ms,
                paced_ms: urgent_ms + pacing_ms + by_pace_ms,
                doubt_ms,
                by_pace_ms,
                most_age_ms,
            }
        };
        let each = paths.into_iter().enumerate().map(from_gateways);
        each.max_by(|a, b| a.oldest_reading_ms().total_cmp(&b.oldest_reading_ms())).expect("a tree has a root")
    }

    /// A reading can wait a period at its gateway and another to be chosen, and its setpoint must last until the next answer.
    pub fn oldest_reading_ms(self) -> f64 {
        self.paced_ms - self.by_pace_ms + self.doubt_ms + 3.0 * FRAME_PERIOD_MS
    }

    pub fn verdict(self) -> Verdict {
        if self.oldest_reading_ms() > self.most_age_ms {
            Verdict::FailsSafe
        } else if self.paced_ms - self.by_pace_ms > DEADLINE_MS {
            Verdict::Late
        } else {
            Verdict::InTime
        }
    }
}
