//! Those that a part takes frames from: a controller's children and gateways, or a gateway's own devices.

use poletop_plan::{Child, Duty, Lane, Part};
use poletop_protocol::Frame;

pub struct Below {
    pub kind: Kind,
    /// A bit for each lane in which it sends anything, and for each in which it sends anything that a timer could depend on.
    lanes: u32,
    timed_lanes: u32,
    /// How many gateways it stands for.
    pub gateways: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Site,
    Gateway,
    /// Their frames have readings, and not cells.
    Devices,
}

impl Below {
    pub fn of_part(part: &Part) -> Vec<Below> {
        let (of_sites, of_gateways) = part.circuit.children.split_at(part.children.len());
        let sent = |child: &'_ Child| Vec::from_iter(child.up.iter().map(|field| (field.lane, field.is_timed)));
        let sites = part
            .children
            .iter()
            .zip(of_sites)
            .map(|(neighbour, child)| Below::new(Kind::Site, &sent(child), neighbour.gateways));
        let gateways = of_gateways.iter().map(|child| Below::new(Kind::Gateway, &sent(child), 1));
        sites.chain(gateways).collect()
    }

    pub fn of_duty(duty: &Duty) -> Below {
        Below::new(Kind::Devices, &Vec::from_iter(duty.inputs.iter().map(|it| (it.lane, it.is_timed))), 0)
    }

    /// Whether the age of this frame of its counts.
    pub fn has_readings_in(&self, frame: &Frame) -> bool {
        self.kind == Kind::Devices || frame.has_readings_of(self.gateways)
    }

    /// `sent` has the lane of each thing that it sends, and whether that is timed.
    fn new(kind: Kind, sent: &[(Lane, bool)], gateways: u32) -> Below {
        let lanes = sent.iter().fold(0, |bits, &(lane, _)| bits | 1 << lane);
        let timed_lanes = sent.iter().fold(0, |bits, &(lane, is_timed)| bits | u32::from(is_timed) << lane);
        Below { kind, lanes, timed_lanes, gateways }
    }

    pub fn lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        let lanes = self.lanes;
        (0..(u32::BITS - lanes.leading_zeros()) as Lane).filter(move |lane| lanes >> lane & 1 == 1)
    }

    pub fn sends_in(&self, lane: Lane) -> bool {
        self.lanes.unbounded_shr(lane.into()) & 1 == 1
    }

    pub fn is_timed(&self) -> bool {
        self.timed_lanes != 0
    }

    pub fn is_timed_in(&self, lane: usize) -> bool {
        self.timed_lanes >> lane & 1 == 1
    }
}
