//! Who is at the other end of each of a part's edges, and how much they may say.

use poletop_part::most_words;
use poletop_plan::{NodeId, Part, Slice};
use poletop_protocol::edge::Channel;
use poletop_protocol::host::{Family, Member};
use poletop_protocol::past::MOST_MOMENTS;

/// One of a part's edges.
#[derive(Clone, Copy)]
pub enum Port {
    Parent,
    /// The children come first, and then the gateways.
    Below(usize),
}

impl Port {
    /// Who may speak at the other end, best first.
    pub fn hosts(self, part: &Part, slice: &Slice) -> Vec<NodeId> {
        let neighbour = match self {
            Port::Parent => part.parent.as_ref(),
            Port::Below(place) if place < part.children.len() => Some(&part.children[place]),
            Port::Below(place) => return vec![NodeId::of(&part.gateways[place - part.children.len()].name)],
        };
        neighbour.and_then(|neighbour| slice.neighbours.get(&neighbour.site)).cloned().unwrap_or_default()
    }

    /// The most words and bytes of shape in a frame from the other end.
    pub fn most_words(self, part: &Part) -> usize {
        match self {
            Port::Parent => most_words(&part.circuit.from_parent),
            Port::Below(place) => most_words(&part.circuit.children[place].up),
        }
    }

    pub fn all(part: &Part) -> impl Iterator<Item = Port> + use<> {
        (0..part.children.len() + part.gateways.len()).map(Port::Below).chain(part.parent.map(|_| Port::Parent))
    }

    /// Its place among the part's gateways, if it leads to one.
    pub fn gateway_of(self, part: &Part) -> Option<usize> {
        match self {
            Port::Parent => None,
            Port::Below(place) => place.checked_sub(part.children.len()),
        }
    }
}

pub fn most_words_of_a_choice(part: &Part) -> usize {
    let is_timed = part.circuit.to_parent.iter().any(|field| field.is_timed);
    let moments = if is_timed { MOST_MOMENTS * usize::from(part.depth) } else { 0 };
    (1 + part.children.len() + part.gateways.len()).saturating_mul(1 + moments)
}

/// As its host `me` sees it.
pub fn family(part: &Part, slice: &Slice, me: NodeId) -> Family {
    let children = part.children.iter().map(|child| (child.position, child.gateways, false));
    let below = children.chain(part.gateways.iter().map(|gateway| (gateway.position, 1, true))).enumerate();
    let member = |(place, (position, gateways, is_gateway))| Member {
        position,
        hosts: Port::Below(place).hosts(part, slice),
        gateways,
        is_gateway,
    };
    let hosts = slice.label.hosts.iter().copied();
    let depots = &slice.label.depots;
    let keepers = slice.keepers.iter().filter(|it| depots.contains(&me) && !depots.contains(it));
    Family {
        timing: part.timing,
        part: Channel { tree: part.tree, child: part.position },
        depth: part.depth,
        me,
        twins: hosts.clone().filter(|&host| host != me).collect(),
        rank: hosts.take_while(|&host| host != me).count(),
        depots: depots.iter().chain(keepers).copied().filter(|&it| it != me).collect(),
        children: below.map(member).collect(),
    }
}
