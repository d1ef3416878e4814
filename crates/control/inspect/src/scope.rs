//! The tree of one scope, without its circuits: enough to say which readings a setpoint can rest on.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_plan::{Input, Lane, Part};

use crate::world::SiteIndex;

/// A part's number in its tree.
pub type Position = u32;
/// A bit for each lane.
pub type Lanes = u64;

#[derive(Default)]
pub struct Scope {
    pub nodes: BTreeMap<Position, PlacedPart>,
}

/// One part.
pub struct PlacedPart {
    pub site: SiteIndex,
    pub depth: Lane,
    pub parent: Option<Position>,
    /// Each with the lanes that it sends anything in.
    pub children: Vec<(Position, Lanes)>,
    /// Each by name, with its inputs in the order of its frames.
    pub gateways: Vec<(Arc<str>, Vec<Input>)>,
}

impl Scope {
    pub fn add(&mut self, site: SiteIndex, part: &Part) {
        let children = part.children.iter().zip(&part.circuit.children);
        let children = children.map(|(it, ports)| (it.position, ports.up.iter().fold(0, |all, up| all | 1 << up.lane)));
        let inputs = |places: &[u32]| places.iter().map(|&place| part.inputs[place as usize].clone()).collect();
        let node = PlacedPart {
            site,
            depth: part.depth,
            parent: part.parent.map(|parent| parent.position),
            children: children.collect(),
            gateways: part.gateways.iter().map(|leaf| (leaf.name.clone(), inputs(&leaf.inputs))).collect(),
        };
        self.nodes.insert(part.position, node);
    }

    pub fn sites(&self) -> impl Iterator<Item = SiteIndex> {
        self.nodes.values().map(|node| node.site)
    }

    /// The depth of the lowest part that is above or at both. A reading at one can matter to a setpoint at the other only
    /// if its lane is no deeper.
    pub fn meeting_depth(&self, one: Position, other: Position) -> Lane {
        let upwards = |from| std::iter::successors(Some(from), |at| self.nodes[at].parent);
        upwards(one).find(|&at| upwards(other).any(|it| it == at)).map_or(0, |at| self.nodes[&at].depth)
    }
}
