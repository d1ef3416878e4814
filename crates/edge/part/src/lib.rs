//! Computes one part's frames from its neighbours' frames. It knows nothing of edges, hosts or sending.
//!
//! The owner of a [`Computation`] decides which frame of each neighbour to use, and when. It calls these in turn:
//!
//! 1. [`see`](Computation::see) takes one frame, or none, from each child. That is the newest [`View`].
//! 2. [`choose`](Computation::choose) makes the frame for the parent, and [`keep_choice`](Computation::keep_choice)
//!    remembers its view once it has been sent.
//! 3. [`join`](Computation::join) finds the views that an answer of the parent was to.
//! 4. [`pass_down`](Computation::pass_down) runs the rules on them, and [`answer_to`](Computation::answer_to) makes each
//!    child's answer.
//! 5. [`bands`](Computation::bands) says how far each neighbour's values may move before they matter.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod answer;
mod bands;
mod choice;
mod circuit;
mod coverage;
mod partial;
mod replay;
mod routes;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;

pub use answer::{Basis, Joined, Unusable};
pub use bands::Wishes;
use choice::Choice;
pub use choice::Offer;
use circuit::Circuit;
pub use coverage::Coverage;
use partial::Partial;
use poletop_plan::{Lane, Memory, NodeId, Part};
use poletop_protocol::{Frame, Instant, Remote, Trace};
use routes::Routes;
pub use view::{Sight, View};

/// What a computation needs of the controller or gateway that runs it.
pub trait Node {
    fn now(&self) -> Instant;
    /// Rises throughout one start of the node.
    fn next_number(&mut self) -> u64;
    fn trace(&mut self, event: impl FnOnce() -> Trace);
    /// A child's frame did not fit the plan, and has counted as silence.
    fn note_malformed(&mut self);
}

/// A frame, and the start of the node that made it.
#[derive(Clone, Debug)]
pub struct Received {
    pub sender: NodeId,
    pub boot: u64,
    pub frame: Arc<Frame>,
}

impl Received {
    /// What an answer calls it by, and so what its sender must [remember](Computation::remember) it as.
    pub fn name(&self) -> u64 {
        self.frame.id
    }

    pub fn remote(&self) -> Remote {
        Remote { controller: self.sender, boot: self.boot, number: self.frame.id }
    }

    pub fn is_from_same_start(&self, other: &Received) -> bool {
        (self.sender, self.boot) == (other.sender, other.boot)
    }
}

/// All that is kept from one pass of a part to the next. It can be dropped at any time, and made again from new frames.
pub struct Computation {
    part: Arc<Part>,
    /// Names it in traces.
    number: u64,
    circuit: Circuit,
    /// By *place*: the children come first, and then the gateways.
    below: Vec<Below>,

    view: Option<Arc<View>>,
    /// When a view last lacked fewer gateways than the one before.
    regained: Instant,
    /// The views that have been sent up, oldest first.
    choices: VecDeque<Choice>,
    /// That of the last pass up, sent or not.
    offered: Option<Choice>,
    /// How often a child's frame has come from another sender than in the choice before. It wraps.
    sender_changes: u8,
    up: Direction,
    down: Direction,
}

/// What the last pass in one direction found.
#[derive(Default)]
struct Direction {
    partial: Partial,
    ramping: Partial,
    premature: Partial,
    routes: Routes,
}

/// A child, or a gateway.
struct Below {
    /// A bit for each lane in which it sends anything.
    lanes: u32,
    /// How many gateways it stands for.
    gateways: u32,
}

impl Below {
    fn lanes(&self) -> impl Iterator<Item = Lane> + use<> {
        let lanes = self.lanes;
        (0..(u32::BITS - lanes.leading_zeros()) as Lane).filter(move |lane| lanes >> lane & 1 == 1)
    }
}

impl Computation {
    pub fn new(part: Arc<Part>, memory: Memory, node: &mut impl Node) -> Computation {
        let bits = |lanes: &mut dyn Iterator<Item = Lane>| lanes.fold(0, |bits, lane| bits | 1 << lane);
        let children = part.circuit.children.iter().zip(&part.children);
        let children = children.map(|(child, it)| (bits(&mut child.up.iter().map(|field| field.lane)), it.gateways));
        let gateways = part.gateways.iter();
        let gateways = gateways.map(|it| (bits(&mut it.inputs.iter().map(|&at| part.inputs[at as usize].lane)), 1));
        let below = children.chain(gateways).map(|(lanes, gateways)| Below { lanes, gateways }).collect();
        let (number, plan, revision) = (node.next_number(), part.plan, part.revision);
        node.trace(|| Trace::Started { part: number, plan, revision, inputs: Vec::new(), outputs: Vec::new() });
        Computation {
            circuit: Circuit::new(part.clone(), memory),
            part,
            number,
            below,
            view: None,
            regained: Instant::LONG_AGO,
            choices: VecDeque::new(),
            offered: None,
            sender_changes: 0,
            up: Direction::default(),
            down: Direction::default(),
        }
    }

    /// About how many cells have been read since this was last asked.
    pub fn take_work(&mut self) -> u64 {
        self.circuit.take_work()
    }
}
