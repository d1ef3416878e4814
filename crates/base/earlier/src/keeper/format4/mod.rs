//! Format 4 of a keeper's disk, as commits a79917ef to 1dd232bf wrote it.

mod content;
mod custody;
mod facts;
mod from_format3;
mod history;
mod recovery;
mod replay;
mod roll_call;
mod schedules;
mod timetable;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use content::Edit;
pub use content::{Content, Deploy};
pub(super) use content::{DEPLOYS_KEPT, MODELS_KEPT, mark_patched, revoked_names, sign_again};
pub use custody::Custody;
use custody::HoldersWord;
pub(super) use custody::{BEFORE_A_REMOVAL, MOST_COMMANDS, named};
pub use facts::{Fact, Facts};
pub(super) use history::Recalled;
pub(super) use recovery::RecoveryOf;
pub(super) use roll_call::RollCallNews;
pub use roll_call::{Account, Missing, RollCall, Stage};
pub use schedules::{Schedule, Schedules};
use serde::{Deserialize, Deserializer};

pub use super::format3::{Contact, DroppedOutput, Hash, Incarnation, Model, Program, Record, Refusal, Row, Seat};
pub use crate::format4::*;

pub const KEY: &str = "poletop keeper disk 4";
const LEAP: u64 = 1_000_000;

pub type Ledger = LedgerOf<Content, Custody, Overrides, ()>;

/// Format 5 has other types for these parts.
#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct LedgerOf<Content, Custody, Overrides, Numbering> {
    pub era: u64,
    pub term: u64,
    pub index: u64,
    pub founder: Incarnation,
    pub voters: Vec<Seat>,
    pub outgoing: Vec<Seat>,
    pub revision: Revision,
    pub confirmed: Revision,
    /// The revision that was kept, and the one that was seen.
    pub loss: Option<(Revision, Revision)>,
    pub content: Content,
    pub warned: Vec<String>,
    #[serde(deserialize_with = "with_their_certificates")]
    pub history: Vec<Record>,
    /// Where in the history each request is.
    pub saved: BTreeMap<String, usize>,
    pub refusals: VecDeque<Refusal>,
    pub custody: Custody,
    pub(super) _roster: Skipped<Roster>,
    pub operator_revocations: Vec<(Revision, OperatorRevocation)>,
    pub permit_offset: u64,
    /// The era in which a backup was last restored.
    pub restored_in: Option<u64>,
    pub overrides: Overrides,
    pub schedules: Schedules,
    pub numbering: Numbering,
    /// Of a save of a schedule that was not complete, and so had not been acknowledged.
    pub(super) instalments: Vec<Vec<u8>>,
}

/// Each site's gateways. The next compile works that out again.
type Roster = (Revision, Vec<(NodeId, Revision, Vec<NodeId>)>);
pub(super) type RosterChange = (Vec<(NodeId, Revision, Option<Vec<NodeId>>)>, Vec<NodeId>);

/// It is read and dropped.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Skipped<T>(std::marker::PhantomData<T>);

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Overrides {
    pub in_force: BTreeMap<Subject, SavedOverride>,
    pub lifted: BTreeSet<Subject>,
    /// Lines of the history that have yet to be given revisions.
    pub unnumbered: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct SavedOverride {
    pub terms: Override,
    pub since_unix_s: u64,
    /// On the keepers' clock.
    pub ends: Option<Duration>,
    pub pieces: BTreeSet<Piece>,
    /// The deploy whose devices they are known to cover.
    pub as_of: Revision,
}

#[derive(Deserialize)]
pub(super) enum Step {
    Mark,
    Schedule {
        is_first: bool,
        bytes: Vec<u8>,
        record: Option<Record>,
    },
    Save(Box<Saving>),
    Refuse(Refusal),
    Lose {
        seen: Revision,
        unix_s: u64,
    },
    Seat(Vec<Seat>),
    Unseat,
    Confirm(Revision),
    LetGo(BTreeMap<NodeId, HoldersWord>),
    Grant {
        new_writers: Vec<NodeId>,
        claimed: BTreeSet<Device>,
    },
    Sent(Vec<(NodeId, Command)>),
    Recall {
        revocation: AnyRevocation,
        unix_s: u64,
    },
    Forget(Vec<Device>),
    RowsTaken(Vec<Device>),
    RollCall(RollCallNews),
    Override(OverrideStep),
    Roster {
        _change: RosterChange,
    },
    /// Each word has the number of a permit, some rows and a signature.
    Kept(Vec<(u64, Vec<State>, Vec<u8>)>),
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
    /// A restore meant something else to a79917ef. Later builds ended one with a further byte.
    #[serde(skip)]
    is_of_a79917ef: bool,
}

#[derive(Deserialize)]
pub(super) enum OverrideStep {
    Add(Subject, Box<SavedOverride>, Option<Record>),
    Lift(Vec<Subject>, Option<Record>),
    Number,
}

#[derive(Deserialize)]
pub(super) enum AnyRevocation {
    Operator(OperatorRevocation),
    Node(Revocation),
}

/// Raft's own entry at the start of each term is empty.
pub(super) fn step(bytes: &[u8]) -> Option<Step> {
    if bytes.is_empty() {
        return Some(Step::Mark);
    }
    let (mut step, rest) = postcard::take_from_bytes(bytes).ok()?;
    if let Step::Save(saving) = &mut step {
        saving.is_of_a79917ef = rest.is_empty();
    }
    Some(step)
}

pub(super) fn last_before_a_leap(revision: Revision) -> Revision {
    (revision / LEAP + 1).saturating_mul(LEAP) - 1
}

/// The history is followed by a list of certificates, and each record has the place of the one that ends its signature.
fn with_their_certificates<'de, D: Deserializer<'de>>(both: D) -> Result<Vec<Record>, D::Error> {
    let (history, certificates) = <(Vec<(Record, usize)>, Vec<Vec<u8>>)>::deserialize(both)?;
    whole_records(history, &certificates).ok_or_else(|| serde::de::Error::custom("a certificate is missing"))
}

fn whole_records(history: Vec<(Record, usize)>, certificates: &[Vec<u8>]) -> Option<Vec<Record>> {
    let whole = |(mut record, place): (Record, usize)| {
        record.signature.extend(certificates.get(place)?);
        Some(record)
    };
    history.into_iter().map(whole).collect()
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Skipped<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Skipped<T>, D::Error> {
        T::deserialize(deserializer).map(|_| Skipped(std::marker::PhantomData))
    }
}

impl Record {
    pub(super) fn request_id(&self) -> Option<String> {
        serde_json::from_str::<(String, serde::de::IgnoredAny)>(&self.statement).ok().map(|(id, _)| id)
    }
}
