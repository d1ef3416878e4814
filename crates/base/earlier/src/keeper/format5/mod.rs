//! Format 5 of a keeper's disk, as release 0.6.0 (commit d9c0dde5) wrote it.
//!
//! The history, the facts, the grid models, the schedules and the roll call are as in format 4.

mod catalogue;
mod content;
mod custody;
mod from_format4;
mod overrides;
mod recovery;
mod replay;

use std::collections::{BTreeMap, BTreeSet};

pub use catalogue::{Catalogue, Linked, Linker, ProgramName};
use content::Edit;
pub use content::{Content, Deploy, DroppedOutput, LeftDevice, Stop};
use custody::HoldersWord;
pub use custody::{Custody, Hold};
use overrides::OverrideStep;
pub use overrides::{Numbering, Overrides, Position, SavedOverride};
use serde::Deserialize;

use super::format4::{self, AnyRevocation, LedgerOf, RollCallNews, RosterChange};
pub use super::format4::{
    Contact, Delivery, Device, Fact, Facts, Hash, Incarnation, Later, Millionths, Model, NodeId, OperatorRevocation,
    Program, Record, Refusal, Revision, Revocation, RollCall, Row, Schedules, Seat, Subject,
};
pub use crate::format5::*;

pub const KEY: &str = "poletop keeper disk 5";

pub type Ledger = LedgerOf<Content, Custody, Overrides, Numbering>;

#[derive(Deserialize)]
pub(super) enum Step {
    Mark,
    Schedule { is_first: bool, bytes: Vec<u8>, record: Option<Record> },
    Save(Box<Saving>),
    Refuse(Refusal),
    Lose { seen: Revision, unix_s: u64 },
    Seat(Vec<Seat>),
    Unseat,
    Confirm(Revision),
    LetGo(BTreeMap<NodeId, HoldersWord>),
    Grant { new_writers: Vec<NodeId>, claimed: BTreeSet<Device> },
    Sent(Vec<(NodeId, Command)>),
    Recall { revocation: AnyRevocation, unix_s: u64 },
    Forget(Vec<Device>),
    RollCall(RollCallNews),
    Override(Box<OverrideStep>),
    Roster { _change: RosterChange },
    Kept(Vec<State>),
    LetGoExcept(BTreeMap<NodeId, HoldersWord>, BTreeSet<Device>),
}

#[derive(Deserialize)]
pub(super) struct Saving {
    /// Each with the id of its request.
    changes: Vec<(Option<String>, Record, Edit)>,
    lineage_removed: Vec<u64>,
    lineage_added: BTreeMap<u64, Revision>,
    _roster: Option<RosterChange>,
    keepers: Vec<Contact>,
    warned: Vec<String>,
    /// The devices that have lost their last claims.
    left: Vec<DroppedOutput>,
}

/// Raft's own entry at the start of each term is empty.
pub(super) fn step(bytes: &[u8]) -> Option<Step> {
    if bytes.is_empty() { Some(Step::Mark) } else { crate::whole(bytes) }
}
