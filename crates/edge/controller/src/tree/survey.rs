//! What an operator who is looking is told of a part.

use poletop_device::Source;
use poletop_number::Number;
use poletop_plan::{Part, SiteId};

use super::{Host, Node};
use crate::Remote;
use crate::devices::Wiring;
use crate::inspect::{InputReadings, Served, Step};
use crate::outside::Outside;

impl Node {
    pub fn silent_neighbours(&self, out: &mut Outside) -> Vec<SiteId> {
        let children = self.children.iter().map(|downlink| &downlink.child);
        let all = self.parent.iter().map(|uplink| &uplink.parent).chain(children);
        all.filter(|neighbour| !neighbour.is_heard(out)).map(|neighbour| neighbour.site).collect()
    }

    pub(super) fn capture_choice(&self, number: u64, children: &[Option<Remote>], host: &mut Host) {
        if !host.out.capture.covers(self.part.plan) {
            return;
        }
        let (now, mut readings) = (host.out.now, Vec::new());
        let chosen = self.wiring.inputs.iter().zip(&self.taken).filter(|(_, taken)| taken.is_some());
        for (input, reading) in chosen.filter_map(|(&port, _)| host.devices.reading(now, port)) {
            InputReadings::add(&mut readings, input, reading);
        }
        let children = children.iter().flatten().copied().collect();
        host.out.capture.add(now, number, Step::Chose { site: host.devices.site, readings, children });
    }
}

/// Only those of the answer's `values` that are now in force: it may have come too late, or for a device that is away.
pub fn capture_served(answer: u64, part: &Part, wiring: &Wiring, values: &[Option<Number>], host: &mut Host) {
    if !host.out.capture.covers(part.plan) {
        return;
    }
    let (now, answer) = (host.out.now, host.out.capture.remote(answer));
    for ((output, &port), value) in part.outputs.iter().zip(&wiring.outputs).zip(values) {
        let Some(in_force) = host.devices.in_force(now, port).filter(|in_force| !in_force.lapsed) else { continue };
        let setpoint = in_force.setpoint;
        if setpoint.revision == part.revision && *value == (setpoint.source == Source::Rule).then_some(setpoint.value) {
            host.out.capture.serve(
                now,
                part.plan,
                (output.name.clone(), output.device.id.clone()),
                Served { answer, in_force },
            );
        }
    }
}
