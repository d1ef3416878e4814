//! Adds up what a plan asks of each board while it hosts its own site, and every reading keeps changing.

use serde::Serialize;

use super::constants::{
    CALM_PACKETS_PER_S, FRAMES_PER_S, IDLE_MEMORY_BYTES, LINK_HEADROOM, MEMORY_FOR_SLICES, MEMORY_PER_SLEEPING_BYTE,
    MEMORY_PER_SLICE_BYTE, PACKET_CPU_S, PACKET_OVERHEAD_BYTES, PACKET_PAYLOAD_BYTES, PAST_VALUE_BYTES,
    SENDS_DOWN_PER_S, SENDS_UP_PER_S, VALUE_BYTES,
};
use crate::by_site::BySite;
use crate::layout::Layout;
use crate::place::Pass;
use crate::site_list::{Controller, Site};
use crate::standbys;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Load {
    pub site: String,
    pub is_pole: bool,
    /// From other controllers, as are the bytes, which include headers.
    pub frames_in_per_s: f64,
    pub bytes_in_per_s: f64,
    pub bytes_out_per_s: f64,
    /// In the busier direction, if no rows merge and no value is a round number.
    pub most_kbit_s: f64,
    /// In and out, while no reading could change a setpoint.
    pub calm_bytes_per_s: f64,
    /// In and out.
    pub gateway_bytes_per_s: f64,
    /// Its traffic as a data plan counts it: in and out, over 30 days.
    pub mb_per_month: Month,
    /// The most rows in one frame from each neighbour.
    pub rows_in: f64,
    /// To run all its parts once.
    pub operations: f64,
    pub cpu_share: f64,
    /// With less than this it cannot keep up, even by running one pass for many frames.
    pub least_cpu_share: f64,
    /// Before compression.
    pub slice_bytes: f64,
    pub memory_mb: f64,
    /// What the board must have to take another plan of this size. It opens that beside each slice that it hosts.
    pub least_memory_mb: f64,
    /// Of the sites that it hosts, the one with the largest slice.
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
    pub fn bytes_per_s(&self) -> f64 {
        self.bytes_in_per_s + self.bytes_out_per_s
    }

    /// What its link must be able to carry each way, to get through a failover.
    pub fn link_kbit_s(&self) -> f64 {
        LINK_HEADROOM * self.most_kbit_s
    }

    fn add_packets(&mut self, per_s: f64) {
        self.cpu_share += per_s * PACKET_CPU_S;
        self.least_cpu_share += per_s * PACKET_CPU_S;
    }
}

/// For a frame with this many bytes of rows.
pub fn packets(bytes: f64) -> f64 {
    (bytes / PACKET_PAYLOAD_BYTES).ceil().max(1.0)
}

fn on_the_wire(bytes: f64) -> f64 {
    bytes + packets(bytes) * PACKET_OVERHEAD_BYTES
}

pub fn predict(layout: &Layout) -> BySite<Load> {
    let idle =
        |it: &Controller| Load { site: it.contact.name.to_string(), is_pole: !it.is_substation, ..Load::default() };
    let mut loads = layout.by_site(|site| idle(layout.site_list.at(site)));
    let mut device_values = layout.by_site(|_| 0);
    // Each second, out and in.
    let mut most_bytes = layout.by_site(|_| [0.0f64; 2]);
    for scope in &layout.scopes {
        for (node, &site) in scope.nodes.iter().zip(&scope.tree.sites) {
            let load = &mut loads[site as usize];
            load.operations += node.effort.pass_operations;
            load.cpu_share += node.effort.cores();
            load.least_cpu_share += node.effort.least_cores();
            load.slice_bytes += node.effort.bytes;
            device_values[site as usize] += node.effort.device_values;
            // Unlike the readings themselves, their past can be much of what a link carries.
            let past = node.effort.past_values * PAST_VALUE_BYTES;
            let further_packets = packets(past) - 1.0;
            let bytes_per_s = FRAMES_PER_S * (past + further_packets * PACKET_OVERHEAD_BYTES);
            load.gateway_bytes_per_s += bytes_per_s;
            load.add_packets(FRAMES_PER_S * further_packets);
            most_bytes[site as usize][1] += bytes_per_s;
        }
        for (node, child, parent) in scope.tree.links() {
            for (from, to, pass) in [(child, parent, Pass::Up), (parent, child, Pass::Down)] {
                let (from, to, frame) = (from as usize, to as usize, scope.nodes[node].frame(pass));
                let sends = if pass == Pass::Up { SENDS_UP_PER_S } else { SENDS_DOWN_PER_S };
                let bytes = on_the_wire(frame.likely_bytes);
                loads[from].bytes_out_per_s += sends * bytes;
                loads[to].bytes_in_per_s += sends * bytes;
                loads[to].frames_in_per_s += FRAMES_PER_S;
                loads[to].rows_in += frame.rows;
                for (direction, end) in [from, to].into_iter().enumerate() {
                    most_bytes[end][direction] += sends * on_the_wire(frame.most_bytes);
                    loads[end].calm_bytes_per_s += CALM_PACKETS_PER_S / 2.0 * bytes;
                    loads[end].add_packets(sends * packets(frame.likely_bytes));
                }
            }
        }
    }
    for (site, load) in loads.iter_mut() {
        let (controller, values) = (layout.site_list.at(site), device_values[site as usize]);
        let [out, into] = most_bytes[site as usize];
        load.most_kbit_s = out.max(into) * 8.0 / 1000.0;
        // There is a gateway for each bus, and at least one wherever there is a device.
        let packets = 2.0 * controller.buses.max(1).min(values) as f64;
        load.gateway_bytes_per_s += FRAMES_PER_S * (packets * PACKET_OVERHEAD_BYTES + values as f64 * VALUE_BYTES);
        load.add_packets(FRAMES_PER_S * packets);
        let month = |bytes_per_s: f64| bytes_per_s * 30.0 * 86_400.0 / 1e6;
        load.mb_per_month = Month {
            calm: month(load.calm_bytes_per_s),
            busy: month(load.bytes_per_s()),
            gateways_calm: month(load.gateway_bytes_per_s * CALM_PACKETS_PER_S / (2.0 * FRAMES_PER_S)),
            gateways_busy: month(load.gateway_bytes_per_s),
        };
        load.memory_mb = (IDLE_MEMORY_BYTES + MEMORY_PER_SLICE_BYTE * load.slice_bytes) / 1e6;
    }
    add_room_for_the_next_plan(layout, &mut loads);
    loads
}

fn add_room_for_the_next_plan(layout: &Layout, loads: &mut BySite<Load>) {
    // By host: the memory that all its slices take, and the most that one does.
    let mut held = layout.by_site(|_| (0.0, 0.0));
    for (site, hosts) in standbys::hosts(layout.site_list, &layout.areas).iter() {
        let site = site as usize;
        for host in hosts.iter().map(|&host| host as usize) {
            let bytes =
                loads[site].slice_bytes * if host == site { MEMORY_PER_SLICE_BYTE } else { MEMORY_PER_SLEEPING_BYTE };
            let (all, most) = &mut held[host];
            *all += bytes;
            if bytes > *most || host == site && *most == 0.0 {
                (*most, loads[host].largest_hosted) = (bytes, site as Site);
            }
        }
    }
    for ((_, load), (bytes, _)) in loads.iter_mut().zip(held.into_values()) {
        load.least_memory_mb = load.memory_mb.max(2.0 * bytes / MEMORY_FOR_SLICES / 1e6);
    }
}
