//! One site's share of one scope.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Circuit, DeviceName, OutputKind, PlanName, ProgramName, Revision, Shape, SharesName, SiteId, TimedAtom, Timing,
    TreeName, Word,
};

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

/// A controller's node of a scope's tree. It reads and writes no device: it has only what rules send it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub program: ProgramName,
    /// The same for all parts of the scope.
    pub plan: PlanName,
    /// The revision at which the scope's plan last changed. Writes carry it.
    pub revision: Revision,
    pub timing: Timing,
    pub tree: TreeName,
    /// Two plans of one tree that have the same take each reading by the same way, so that their answers can be ordered.
    pub lanes: u64,
    pub shares: SharesName,
    /// This node's number in the tree. With `tree` it names the channel to the parent.
    pub position: u32,
    /// How many edges it is from the root.
    pub depth: Lane,
    pub parent: Option<Neighbour>,
    pub children: Vec<Neighbour>,
    pub gateways: Vec<Leaf>,
    /// Those of its gateways, each once.
    pub shapes: Vec<Shape>,
    /// Its children are the part's, and then the gateways.
    pub circuit: Arc<Circuit>,
}

impl Part {
    /// Those of its gateways.
    pub fn inputs(&self) -> impl Iterator<Item = &Input> {
        self.gateways.iter().flat_map(|leaf| leaf.inputs.iter())
    }

    /// Those of its gateways.
    pub fn outputs(&self) -> impl Iterator<Item = &Output> {
        self.gateways.iter().flat_map(|leaf| leaf.outputs.iter())
    }

    /// All that stays the same from one plan of a tree to the next.
    pub fn shape(&self) -> (Part, Vec<(Arc<str>, u32)>) {
        let bare = Part {
            plan: PlanName::default(),
            revision: Revision(0),
            lanes: 0,
            shares: SharesName::default(),
            children: self.children.iter().map(|&it| Neighbour { shares: SharesName::default(), ..it }).collect(),
            gateways: Vec::new(),
            shapes: Vec::new(),
            circuit: Arc::default(),
            ..self.clone()
        };
        (bare, self.gateways.iter().map(|leaf| (leaf.name.clone(), leaf.position)).collect())
    }

    /// What it expects from the child or gateway at this place. The children come first.
    pub fn shares_below(&self, place: usize) -> SharesName {
        match place.checked_sub(self.children.len()) {
            None => self.children[place].shares,
            Some(gateway) => self.gateways[gateway].shares,
        }
    }

    /// About the most memory that waking it takes, before it has computed anything.
    pub fn bytes_to_run(&self) -> usize {
        self.circuit.bytes_to_run()
    }
}

impl Circuit {
    /// How many cells the pass up has. Its steps are the last of them.
    pub fn cells_up(&self) -> usize {
        let from_children: usize = self.children.iter().map(|child| child.up.len()).sum();
        self.optional.len() + self.constants.len() + from_children + self.up.len()
    }

    /// About the most memory that running it takes, before it has computed anything.
    pub fn bytes_to_run(&self) -> usize {
        let Circuit { constants, children, up, from_parent, down, .. } = self;
        let edges = children.len() + 1;
        let sent = children.iter().map(|child| child.up.len()).sum::<usize>() + from_parent.len();
        let cells = self.optional.len() + constants.len() + sent + up.len() + down.len();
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
    /// For a child.
    pub shares: SharesName,
}

/// A gateway's node of the tree. The gateway is sent it as a [`Duty`](crate::Duty).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    /// As in its certificate.
    pub name: Arc<str>,
    /// Its number in the tree. The leaves are numbered after all the parts.
    pub position: u32,
    pub inputs: Arc<[Input]>,
    pub outputs: Arc<[Output]>,
    /// Its circuit is this one of [`Part::shapes`], with these constants.
    pub shape: u32,
    pub constants: Arc<[Word]>,
    pub shares: SharesName,
}

impl SharesName {
    /// That of a gateway's bare readings. The declarations of its states are in it, since they say what those rows mean.
    /// So is the program's name, since another's states and ages are its own, however they are declared.
    pub fn of_readings(program: &ProgramName, inputs: &[Input], outputs: &[Output]) -> SharesName {
        let states = Vec::from_iter(outputs.iter().filter(|it| matches!(it.kind, OutputKind::State(_))));
        let mut text = postcard::to_stdvec(&(inputs, states)).expect("a duty always encodes");
        text.extend(program.as_str().bytes().filter(|_| !program.is_main()));
        SharesName(crate::hash_tree::short(blake3::derive_key("poletop 1 readings", &text)))
    }
}

/// One reading of one of a gateway's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredInput", into = "StoredInput")]
pub struct Input {
    pub device: DeviceName,
    pub name: Arc<str>,
    /// What the equipment calls it, if that is not its name.
    pub known_as: Option<Arc<str>>,
    /// The value columns, in the order that the engine takes them.
    pub columns: Arc<[Arc<str>]>,
    pub lane: Lane,
    /// Whether the rules go on without it.
    pub is_optional: bool,
    /// Whether a timer could depend on it, so that its gateway sends its last few seconds too.
    pub is_timed: bool,
    /// Whether it is the present row of a schedule, whatever the equipment offers.
    pub is_scheduled: bool,
    /// By how much its `fresh` exceeds the lease, in whole seconds. Its gateway dates a sample as new for this long, so another
    /// plan may use that gateway's readings only if it has the same.
    pub held_for: Duration,
}

impl Input {
    /// The name under which the equipment offers it.
    pub fn known_name(&self) -> &Arc<str> {
        self.known_as.as_ref().unwrap_or(&self.name)
    }
}

/// Three flags share the lane's byte. That is full, so the name of a schedule has a mark before it. Any other name that the
/// equipment has for it follows a mark too. Last come the seconds of `held_for`.
#[derive(Serialize, Deserialize)]
struct StoredInput(DeviceName, Arc<str>, Arc<[Arc<str>]>, u8, u32);

const TIMED: u8 = 1 << 7;
const OPTIONAL: u8 = 1 << 5;
const SCHEDULED: char = '@';
const KNOWN_AS: char = '=';

impl From<Input> for StoredInput {
    fn from(input: Input) -> StoredInput {
        let Input { device, name, known_as, columns, lane, is_optional, is_timed, is_scheduled, held_for } = input;
        let name = known_as.map_or(name.clone(), |other| format!("{name}{KNOWN_AS}{other}").into());
        let flags = (TIMED * u8::from(is_timed)) | (OPTIONAL * u8::from(is_optional));
        let name = if is_scheduled { format!("{SCHEDULED}{name}").into() } else { name };
        StoredInput(device, name, columns, lane | flags, held_for.as_secs() as u32)
    }
}

impl From<StoredInput> for Input {
    fn from(StoredInput(device, name, columns, byte, held_s): StoredInput) -> Input {
        let (name, known_as) =
            name.split_once(KNOWN_AS).map_or((name.clone(), None), |(own, other)| (own.into(), Some(other.into())));
        Input {
            device,
            known_as,
            is_scheduled: name.starts_with(SCHEDULED),
            name: name.strip_prefix(SCHEDULED).map_or_else(|| name.clone(), Arc::from),
            columns,
            lane: byte & !(TIMED | OPTIONAL),
            is_optional: byte & OPTIONAL != 0,
            is_timed: byte & TIMED != 0,
            held_for: Duration::from_secs(held_s.into()),
        }
    }
}

/// One setpoint or state of one of a gateway's devices. Each is in exactly one leaf of a plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub device: DeviceName,
    pub name: Arc<str>,
    pub kind: OutputKind,
    /// For a state or a `hold` output: whether it could depend on an input whose `fresh` is longer than the lease. Each jump or
    /// command then waits for samples that were measured after the last, so that none acts twice.
    pub awaits_reports: bool,
}

impl Output {
    /// If it is a timer.
    pub fn atom(&self) -> Option<&TimedAtom> {
        if let OutputKind::State(spec) = &self.kind { spec.atom() } else { None }
    }

    /// The timers among one gateway's outputs, in an order on which it and its hosts agree.
    pub fn timers<'a>(outputs: impl Iterator<Item = &'a Output>) -> Vec<&'a Output> {
        let mut timers = Vec::from_iter(outputs.filter(|output| output.atom().is_some()));
        timers.sort_by_key(|timer| (&timer.device, &timer.name));
        timers
    }
}
