//! Adds up what a plan asks of each board, over all the sites that it hosts, while every reading keeps changing.

use serde::Serialize;

use super::cadence::Cadence;
use super::constants::{
    FRAMES_PER_S, IDLE_MEMORY_BYTES, LINK_HEADROOM, MEMORY_FOR_SLICES, MEMORY_PER_SLICE_BYTE, PACKET_CPU_S,
    PACKET_OVERHEAD_BYTES, SECONDS_PER_MONTH, SENDS_PER_S, UPKEEP_BYTES_PER_S,
};
use super::traffic::Flow;
use crate::by_site::BySite;
use crate::layout::{FrameSize, Layout, NodeLayout, ScopeLayout};
use crate::place::Pass;
use crate::site_list::Site;
use crate::standbys::Hosting;
use crate::tree::Position;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Load {
    pub site: String,
    pub is_pole: bool,
    /// From other controllers, as are the bytes, which include headers and mirrors.
    pub frames_in_per_s: f64,
    pub bytes_in_per_s: f64,
    pub bytes_out_per_s: f64,
    /// In the busier direction, if no rows merge and no value is a round number.
    pub most_kbit_s: f64,
    /// The same, with every token spent. No failure or oscillation can make it send or receive more.
    pub ceiling_kbit_s: f64,
    /// In and out, while no reading could change a setpoint.
    pub calm_bytes_per_s: f64,
    /// The same, with its gateways too.
    pub all_calm_bytes_per_s: f64,
    /// In and out.
    pub gateway_bytes_per_s: f64,
    /// Its traffic as a data plan counts it: in and out, over 30 days.
    pub mb_per_month: Month,
    /// The most rows in one frame from each neighbour.
    pub rows_in: f64,
    /// To run once all the parts of which it is the first host.
    pub operations: f64,
    pub cpu_share: f64,
    /// With less than this it cannot keep up, even by running one pass for many frames.
    pub least_cpu_share: f64,
    /// Of those parts, before compression.
    pub slice_bytes: f64,
    pub memory_mb: f64,
    /// What the board must have to take another plan of this size. It opens that beside each slice that it hosts.
    pub least_memory_mb: f64,
    /// The first host of the largest part that it hosts.
    #[serde(skip)]
    pub(crate) largest_hosted: Site,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Month {
    pub calm: f64,
    pub busy: f64,
    pub gateways_calm: f64,
    pub gateways_busy: f64,
}

impl Load {
    /// With other controllers.
    pub fn bytes_per_s(&self) -> f64 {
        self.bytes_in_per_s + self.bytes_out_per_s
    }

    pub fn all_bytes_per_s(&self) -> f64 {
        self.bytes_per_s() + self.gateway_bytes_per_s
    }

    /// What its link must be able to carry each way, to get through a failover.
    pub fn link_kbit_s(&self) -> f64 {
        LINK_HEADROOM * self.most_kbit_s
    }
}

const OUT: usize = 0;
const IN: usize = 1;

/// One board's load so far.
#[derive(Default)]
struct Tally {
    load: Load,
    /// Out and in.
    controllers: [Flow; 2],
    gateways: [Flow; 2],
    /// The share of the last that is not counted against its link: in bytes, at most and at the ceiling.
    nearby: [(f64, f64); 2],
    hosted_bytes: f64,
}

/// By board.
pub fn predict(layout: &Layout, hosting: &Hosting) -> BySite<Load> {
    let mut tallies = layout.by_site(|_| Tally::default());
    // By board: the largest part that it hosts, and that part's first host.
    let mut largest = layout.by_site(|site| (0.0, site));
    for scope in &layout.scopes {
        for ((node, part), children) in scope.nodes.iter().enumerate().zip(scope.tree.children()) {
            let hosts = hosting.of(&scope.tree, node);
            let load = &mut tallies[hosts[0] as usize].load;
            load.operations += part.effort.pass_operations;
            load.cpu_share += part.effort.cores();
            load.least_cpu_share += part.effort.least_cores();
            load.slice_bytes += part.effort.bytes;
            for host in hosts.iter().map(|&host| host as usize) {
                tallies[host].hosted_bytes += part.effort.bytes;
                if part.effort.bytes > largest[host].0 {
                    largest[host] = (part.effort.bytes, hosts[0]);
                }
            }
            for &child in &children {
                add_edge(
                    &mut tallies,
                    (&scope.nodes[child], Cadence::of(scope.timing)),
                    hosting.of(&scope.tree, child)[0],
                    &hosts,
                );
            }
            add_gateways_and_mirrors(&mut tallies, layout, (scope, node, &children), &hosts);
        }
    }
    layout.by_site(|site| {
        let (controller, largest_hosted) = (layout.site_list.at(site), largest[site as usize].1);
        let name = controller.contact.name.to_string();
        Load { site: name, is_pole: !controller.is_substation, largest_hosted, ..tallies[site as usize].sum() }
    })
}

/// From the first host of a child to the hosts of its parent.
fn add_edge(tallies: &mut BySite<Tally>, (child, cadence): (&NodeLayout, Cadence), below: Site, hosts: &[Site]) {
    for (rank, &above) in hosts.iter().enumerate().filter(|&(_, &above)| above != below) {
        for (from, to, pass) in [(below, above, Pass::Up), (above, below, Pass::Down)] {
            let flow =
                Flow::between_sites(child.frame(pass), pass, if rank == 0 { SENDS_PER_S } else { 0.0 }).at(cadence);
            tallies[from as usize].controllers[OUT] += flow;
            tallies[to as usize].controllers[IN] += flow;
            if rank == 0 {
                tallies[to as usize].load.frames_in_per_s += FRAMES_PER_S * cadence.busy;
                tallies[to as usize].load.rows_in += child.frame(pass).rows;
            }
        }
    }
}

/// The frame that each gateway of a part sends, or is sent.
fn gateway_frames(part: &NodeLayout, pass: Pass) -> impl Iterator<Item = FrameSize> {
    part.gateways.iter().map(move |gateway| gateway.frame(pass))
}

fn add_gateways_and_mirrors(
    tallies: &mut BySite<Tally>,
    layout: &Layout,
    (scope, node, children): (&ScopeLayout, Position, &[Position]),
    hosts: &[Site],
) {
    let (part, duty) = (&scope.nodes[node], &layout.site_list.seats.duties[scope.tree.sites[node] as usize]);
    let cadence = Cadence::of(scope.timing);
    for (rank, &host) in hosts.iter().enumerate() {
        let (tally, per_s) = (&mut tallies[host as usize], duty.sends_per_s(rank));
        for (way, pass) in [(IN, Pass::Up), (OUT, Pass::Down)] {
            for flow in gateway_frames(part, pass).map(|frame| Flow::of_edge(frame, pass, per_s).at(cadence)) {
                tally.gateways[way] += flow;
                // Gateways beside a controller may not share its link. But if they do, a long past or table could fill it.
                if !duty.has_own_links() {
                    tally.nearby[way].0 += per_s * cadence.busy * PACKET_OVERHEAD_BYTES;
                    tally.nearby[way].1 += flow.ceiling_bytes;
                }
            }
        }
        let of_children = children.iter().map(|&child| scope.nodes[child].frame(Pass::Up));
        let of_children = of_children.map(|frame| (frame, if rank == 0 { SENDS_PER_S } else { 0.0 }));
        let heard = Vec::from_iter(gateway_frames(part, Pass::Up).map(|frame| (frame, per_s)).chain(of_children));
        let mirrors = Flow::of_mirrors(&heard, node > 0).at(cadence);
        for &twin in hosts.iter().filter(|&&twin| twin != host) {
            tallies[host as usize].controllers[OUT] += mirrors;
            tallies[twin as usize].controllers[IN] += mirrors;
        }
    }
}

impl Tally {
    fn sum(&self) -> Load {
        let Tally { load, controllers, gateways, nearby, hosted_bytes } = self;
        let kbit_s = |bytes: &dyn Fn(usize) -> f64| bytes(OUT).max(bytes(IN)) * 8.0 / 1000.0;
        let [with_controllers, with_gateways] = [controllers, gateways].map(|&[mut both, inward]| {
            both += inward;
            both
        });
        let month = |bytes_per_s: f64| bytes_per_s * SECONDS_PER_MONTH / 1e6;
        let for_packets = (with_controllers.packets + with_gateways.packets) * PACKET_CPU_S;
        let slices_mb = MEMORY_PER_SLICE_BYTE * hosted_bytes / 1e6;
        let memory_mb = IDLE_MEMORY_BYTES / 1e6 + slices_mb;
        Load {
            bytes_in_per_s: controllers[IN].bytes,
            bytes_out_per_s: controllers[OUT].bytes,
            most_kbit_s: kbit_s(&|way| controllers[way].most_bytes + gateways[way].most_bytes - nearby[way].0),
            ceiling_kbit_s: kbit_s(&|way| {
                controllers[way].ceiling_bytes + gateways[way].ceiling_bytes - nearby[way].1 + UPKEEP_BYTES_PER_S
            }),
            calm_bytes_per_s: with_controllers.calm_bytes,
            all_calm_bytes_per_s: with_controllers.calm_bytes + with_gateways.calm_bytes,
            gateway_bytes_per_s: with_gateways.bytes,
            mb_per_month: Month {
                calm: month(with_controllers.calm_bytes),
                busy: month(with_controllers.bytes),
                gateways_calm: month(with_gateways.calm_bytes),
                gateways_busy: month(with_gateways.bytes),
            },
            cpu_share: load.cpu_share + for_packets,
            least_cpu_share: load.least_cpu_share + for_packets,
            memory_mb,
            least_memory_mb: memory_mb.max(2.0 * slices_mb / MEMORY_FOR_SLICES),
            ..load.clone()
        }
    }
}
