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
//!
//! A gateway does the same. Its one child is its devices, whose frames are readings and whose answers are [commands](Computation::commands).

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod answer;
mod bands;
mod below;
mod choice;
mod choices;
mod circuit;
mod coverage;
mod devices;
mod grounds;
mod partial;
mod replay;
mod view;
mod witnesses;

use std::sync::Arc;

pub use answer::{Basis, Joined, Unusable};
pub use bands::Wishes;
use below::{Below, Kind};
use choice::Choice;
use choices::Choices;
use circuit::Circuit;
pub use coverage::Coverage;
pub use devices::{Commands, Order};
use partial::Partial;
use poletop_plan::{Duty, Field, Input, Lane, Memory, NodeId, Output, Part, Timing};
use poletop_protocol::edge::Heard;
use poletop_protocol::past::MOST_MOMENTS;
use poletop_protocol::plans::Edition;
use poletop_protocol::{Frame, Instant, Remote, Trace};
pub use view::{Sight, View};

/// What a computation needs of the controller or gateway that runs it.
pub trait Node {
    fn now(&self) -> Instant;
    /// Rises throughout one start of the node.
    fn next_number(&mut self) -> u64;
    /// What answers will call the choice that this node has made with this id. See [`Received::name`].
    fn name_of(&self, id: u64) -> u64;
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

impl From<&Heard> for Received {
    fn from(heard: &Heard) -> Received {
        Received { sender: heard.host, boot: heard.boot, frame: heard.frame.clone() }
    }
}

impl Received {
    /// What an answer calls it by, and so what its sender must [remember](Computation::remember) it as.
    pub fn name(&self) -> u64 {
        self.remote().name()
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
    rules: Arc<Rules>,
    /// Names a controller's in traces. A gateway traces its readings itself.
    number: Option<u64>,
    circuit: Circuit,

    view: Option<Arc<View>>,
    choices: Choices<Arc<View>>,
    /// That of the last pass up, until it is sent.
    offered: Option<Choice>,
    /// Its view, sent or not.
    chosen: Option<Arc<View>>,
    /// How often a child's frame has come from another sender than in the choice before. It wraps.
    sender_changes: u8,
    up: Direction,
    down: Direction,
}

/// What the last pass in one direction found.
#[derive(Default)]
struct Direction {
    partial: Partial,
    premature: Partial,
    strays: Partial,
}

/// A controller's part or a gateway's duty, as far as computing it goes.
struct Rules {
    edition: Edition,
    depth: Lane,
    timing: Timing,
    circuit: Arc<poletop_plan::Circuit>,
    /// By *place*: a controller's children and then its gateways, or else a gateway's devices.
    below: Vec<Below>,
    has_own_lane: bool,
    /// Only a gateway has these.
    inputs: Arc<[Input]>,
    outputs: Arc<[Output]>,
    /// By output.
    is_local: Vec<bool>,
    /// By output: whether it could depend on a schedule of this gateway.
    reads_rows: Vec<bool>,
}

impl Rules {
    fn are_a_gateways(&self) -> bool {
        self.below.first().is_some_and(|below| below.kind == Kind::Devices)
    }
}

impl Computation {
    /// The part must be [sound](poletop_engine::is_sound).
    pub fn new(part: Arc<Part>, memory: Memory, node: &mut impl Node) -> Computation {
        let (number, plan, revision, depth) = (node.next_number(), part.plan, part.revision, part.depth);
        node.trace(|| Trace::Started {
            part: number,
            program: Default::default(),
            plan,
            revision,
            inputs: Vec::new(),
            outputs: Vec::new(),
        });
        let below = Below::of_part(&part);
        let takes = || (0..below.len()).map(|place| part.shares_below(place)).collect();
        node.trace(|| Trace::Named { part: number, sends: vec![part.shares], takes: takes() });
        let rules = Rules {
            edition: Edition::of(plan, revision),
            depth,
            timing: part.timing.of_frames(),
            circuit: part.circuit.clone(),
            has_own_lane: depth == 0 || below.iter().any(|below| below.sends_in(depth)),
            below,
            inputs: Arc::default(),
            outputs: Arc::default(),
            is_local: Vec::new(),
            reads_rows: Vec::new(),
        };
        Computation::of_rules(rules, Some(number), memory)
    }

    /// `None` if the duty has no sound circuit, or there is no memory to run it.
    pub fn of_duty(duty: &Duty, memory: Memory) -> Option<Computation> {
        let circuit = duty.circuit(memory).filter(|it| poletop_engine::is_sound_for(duty, it));
        let circuit = circuit.filter(|circuit| circuit.bytes_to_run() <= memory.spare())?;
        let (is_local, has_own_lane) = devices::find_local(duty, &circuit);
        let rules = Rules {
            edition: Edition::of(duty.plan, duty.revision),
            depth: duty.depth,
            timing: duty.timing.of_frames(),
            reads_rows: devices::find_readers_of_rows(duty, &circuit),
            circuit: Arc::new(circuit),
            below: vec![Below::of_duty(duty)],
            has_own_lane,
            inputs: duty.inputs.clone(),
            outputs: duty.outputs.clone(),
            is_local,
        };
        Some(Computation::of_rules(rules, None, memory))
    }

    fn of_rules(rules: Rules, number: Option<u64>, memory: Memory) -> Computation {
        let rules = Arc::new(rules);
        Computation {
            circuit: Circuit::new(rules.clone(), memory),
            rules,
            number,
            view: None,
            choices: Choices::new(),
            offered: None,
            chosen: None,
            sender_changes: 0,
            up: Direction::default(),
            down: Direction::default(),
        }
    }

    /// For each input of its duty.
    pub fn reading_ranges(&self) -> &[poletop_plan::Ranges] {
        &self.rules.circuit.reading_ranges
    }

    pub fn most_words_from_parent(&self) -> usize {
        most_words(&self.rules.circuit.from_parent)
    }

    /// About how many cells have been read since this was last asked.
    pub fn take_work(&mut self) -> u64 {
        self.circuit.take_work()
    }
}

/// The most words and bytes of shape in a frame of these fields.
pub fn most_words(fields: &[Field]) -> usize {
    let words = fields.iter().map(Field::most_words).fold(0, usize::saturating_add);
    words.saturating_mul(if fields.iter().any(|field| field.is_timed) { 1 + MOST_MOMENTS } else { 1 })
}
