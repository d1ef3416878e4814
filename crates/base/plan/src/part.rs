//! One site's share of one scope.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Circuit, DeviceName, OutputKind, PlanName, Revision, SiteId};

/// How high in the tree a reading is needed: the depth of the highest part that anything computed from it is sent to.
///
/// For example, a grid-wide cap takes every inverter's power to the root, in lane 0, while voltages may stop at a feeder's
/// part at depth 2, in lane 2. That part answers a new voltage at once, with the powers that the root last answered.
/// Nothing that is sent up mixes lanes, so each setpoint still rests on one reading of each device.
pub type Lane = u8;

/// No tree has a part this far below its root.
pub const DEEPEST: Lane = 32;

/// What a running part takes for each of these, with room for the second copy that timers need.
const EDGE_BYTES: usize = 4_096;
const CELL_BYTES: usize = 256;
const WORD_BYTES: usize = 64;

/// A node of a scope's tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// The same for all parts of the scope.
    pub plan: PlanName,
    /// The revision at which the scope's plan last changed. Writes carry it.
    pub revision: Revision,
    /// This node's number in the tree. With `plan` it names the channel to the parent.
    pub position: u32,
    /// How many edges it is from the root.
    pub depth: Lane,
    pub parent: Option<Neighbour>,
    pub children: Vec<Neighbour>,
    /// The gateways that report to this part. Each input and output is behind exactly one of them.
    pub gateways: Vec<Leaf>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    pub circuit: Circuit,
}

impl Part {
    /// About the most memory that waking it takes, before it has computed anything.
    pub fn bytes_to_run(&self) -> usize {
        let Circuit { constants, children, up, from_parent, down, .. } = &self.circuit;
        let edges = self.children.len() + self.gateways.len() + 1;
        let sent = children.iter().map(|child| child.up.len()).sum::<usize>() + from_parent.len();
        let cells = self.inputs.len() + constants.len() + sent + up.len() + down.len();
        let reads = up.iter().chain(down).map(|step| step.reads().count());
        let silent = children.iter().map(|child| child.silent.most_words_of_cells(&child.up));
        let words = constants.iter().map(|cell| cell.words.len()).chain(reads).chain(silent);
        let words = words.fold(0, usize::saturating_add);
        [(edges, EDGE_BYTES), (cells, CELL_BYTES), (words, WORD_BYTES)]
            .into_iter()
            .fold(0, |total, (count, each)| count.saturating_mul(each).saturating_add(total))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    pub site: SiteId,
    pub position: u32,
    /// For a child, how many gateways are below it. A frame that lacks the child lacks that many.
    pub gateways: u32,
}

/// A gateway, as a leaf of the tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    /// As in its certificate.
    pub name: Arc<str>,
    /// Its number in the tree. The leaves are numbered after all the parts.
    pub position: u32,
    /// Places in [`Part::inputs`].
    pub inputs: Vec<u32>,
    /// Places in [`Part::outputs`].
    pub outputs: Vec<u32>,
}

/// One reading of one of the site's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredInput", into = "StoredInput")]
pub struct Input {
    pub device: DeviceName,
    pub name: Arc<str>,
    /// The value columns, in the order that the engine takes them.
    pub columns: Arc<[Arc<str>]>,
    pub lane: Lane,
    /// Whether a timer could depend on it, so that its gateway sends its last few seconds too.
    pub is_timed: bool,
    /// Whether an output that is declared `hold` could depend on it, so that frames say when they lack it.
    pub is_held: bool,
}

/// The flags share the lane's byte, so that a gateway can still read an assignment that it saved before there were any.
#[derive(Serialize, Deserialize)]
struct StoredInput(DeviceName, Arc<str>, Arc<[Arc<str>]>, u8);

const TIMED: u8 = 1 << 7;
const HELD: u8 = 1 << 6;

impl From<Input> for StoredInput {
    fn from(Input { device, name, columns, lane, is_timed, is_held }: Input) -> StoredInput {
        StoredInput(device, name, columns, lane | (TIMED * u8::from(is_timed)) | (HELD * u8::from(is_held)))
    }
}

impl From<StoredInput> for Input {
    fn from(StoredInput(device, name, columns, byte): StoredInput) -> Input {
        Input {
            device,
            name,
            columns,
            lane: byte & !(TIMED | HELD),
            is_timed: byte & TIMED != 0,
            is_held: byte & HELD != 0,
        }
    }
}

/// One setpoint or state of one of the site's devices. Each is in exactly one part of a plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub device: DeviceName,
    pub name: Arc<str>,
    pub kind: OutputKind,
}
