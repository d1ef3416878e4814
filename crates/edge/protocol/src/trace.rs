//! Which readings were behind each setpoint, for a checker to confirm against the plant's record.
//!
//! To find the cut behind a write, start at the gateway's `Served` and follow `Answered::parent` up to the root. Each
//! answer on the way contributes one lane, that of its own depth: expand its choice through `Chose::children` down to
//! the gateways, and take their readings of that lane. All other readings count as missing.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::write::Source;
use poletop_plan::{Command, Input, Lane, NodeId, Output, PlanName, ProgramName, Revision, SharesName};
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::leaf::Values;

/// Numbers are unique within one start of one node, and each is traced before it is used there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trace {
    /// A part woke at a controller, or a gateway took up a duty. Only a gateway names its program, inputs and outputs.
    Started {
        part: u64,
        program: ProgramName,
        plan: PlanName,
        revision: Revision,
        inputs: Vec<Input>,
        outputs: Vec<Output>,
    },
    /// The names of what that part's frames have, and of what it takes from those below. A frame of another plan counts only by these.
    Named { part: u64, sends: Vec<SharesName>, takes: Vec<SharesName> },
    /// A gateway's choice: what it took for each input.
    Read { part: u64, choice: u64, readings: Vec<Option<Reading>> },
    /// A controller's choice, which lists those of its children and gateways.
    Chose { part: u64, choice: u64, children: Vec<Remote> },
    /// The choice with the same number gives the readings of `lane`, which is the part's depth. With no parent it gives
    /// those of the lanes above as well: the part is the root, or could not reach its parent, or is a gateway's whose outputs need
    /// no other readings.
    Answered { answer: u64, lane: Lane, parent: Option<Remote> },
    /// A gateway carried out computed commands, or renewed them, until `expires`. Each comes with its output's place in
    /// the duty and its version. So does the `hold` that ends, or may end, a command to an output that is declared `hold`.
    /// The `answer` is the `host`'s, or the gateway's own if it has added readings to that.
    Served { part: u64, host: NodeId, answer: Remote, expires: Instant, outputs: Vec<(u32, u64, Command)> },
    /// At an output that merges claims, what one program would now have written if it were alone. With `None` it has left.
    Claimed { at: Instant, program: ProgramName, device: Arc<str>, output: Arc<str>, claim: Option<TracedClaim> },
}

/// As in a write. A renewal repeats its version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TracedClaim {
    pub value: Number,
    pub source: Source,
    /// Its value is then an abstention, or what an override has made of one.
    pub abstains: bool,
    pub failsafe: Number,
    pub revision: Revision,
    pub version: u64,
    pub host: NodeId,
    pub expires: Instant,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub taken: Instant,
    /// The values of a state or a clock. Those of equipment are in the plant's record, and are not taken on trust.
    pub own: Option<Values>,
}

/// A choice or an answer, as other nodes know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Remote {
    pub controller: NodeId,
    pub boot: u64,
    pub number: u64,
}

impl Remote {
    /// The same in one word, for where the receiver has only to recognise it. It is never 0.
    pub fn name(&self) -> u64 {
        [self.controller.0, self.boot].into_iter().fold(0, mix).wrapping_add(self.number).max(1)
    }
}

pub(crate) fn mix(name: u64, word: u64) -> u64 {
    (name ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29)
}
