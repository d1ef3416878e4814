//! Format 3 of a keeper's disk, as commits 88f3375 to ca7f9eb1 wrote it.
//!
//! Postcard encodes a field by its place and a variant by its number, so the order of everything here is the format.

mod custody;
mod replay;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

pub use crate::format3::*;
use crate::{node_id, whole};
use serde::Deserialize;

pub const KEY: &str = "poletop keeper disk 3";

pub type Revision = u64;
pub type Incarnation = [u8; 8];
pub type Hash = [u8; 32];
pub type Row = BTreeMap<String, String>;
/// A name and an address.
pub type Contact = (String, String);
/// A file's name and its text.
pub type Program = (String, String);

#[derive(Deserialize)]
pub struct DiskRecord {
    pub promised: u64,
    /// The keepers' time, and the calendar's.
    pub mark: Option<(Duration, Duration)>,
    pub ledger: Option<Vec<u8>>,
    pub entries: Vec<Entry>,
}

#[derive(Deserialize)]
pub struct Entry {
    pub term: u64,
    pub index: u64,
    _changes_seats: bool,
    /// Empty in Raft's own entry at the start of each term.
    pub step: Vec<u8>,
}

#[derive(Deserialize)]
pub struct Ledger {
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
    /// Each record with the place of the certificate that ends its signature.
    pub history: Vec<(Record, usize)>,
    pub certificates: Vec<Vec<u8>>,
    pub saved: BTreeMap<String, usize>,
    pub refusals: VecDeque<Refusal>,
    #[serde(skip)]
    pub custody: Custody,
    #[serde(skip)]
    pub operator_revocations: Vec<(Revision, Revocation)>,
}

pub type Seat = (Contact, Incarnation);

#[derive(Deserialize)]
pub struct Content {
    /// Up to commit 88f3375, a fact replaced only those with the very same key, and covered others by the key of the program in
    /// force. Those builds wrote nothing after the ledger.
    #[serde(skip)]
    pub goes_by_present_keys: bool,
    pub deploys: Vec<Deploy>,
    pub models: BTreeMap<Hash, Model>,
    pub facts: Vec<Fact>,
    pub shadow: Option<(Revision, Program)>,
    pub dropped: BTreeMap<String, DroppedOutput>,
    pub keepers: Vec<Contact>,
    pub revoked: Vec<Revocation>,
    pub revoked_operators: Vec<String>,
    pub planned: Revision,
    pub lineage: BTreeMap<u64, Revision>,
}

#[derive(Clone, Deserialize)]
pub struct Deploy {
    pub revision: Revision,
    pub program: Program,
    pub model: Hash,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Model {
    pub hash: Hash,
    pub files: BTreeMap<String, String>,
}

#[derive(Deserialize)]
pub struct Patch {
    base: Hash,
    result: Hash,
    files: BTreeMap<String, Vec<(Range<usize>, String)>>,
}

#[derive(Deserialize)]
pub struct Fact {
    pub revision: Revision,
    pub relation: String,
    pub key: Row,
    pub row: Option<Row>,
    pub ends: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct DroppedOutput {
    pub name: String,
    pub table: String,
    pub columns: Vec<String>,
    pub since: Revision,
    /// Each with the home of its site, and its fail-safe.
    pub devices: Vec<(String, NodeId, Millionths)>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Record {
    pub revision: Revision,
    pub previous: Revision,
    pub unix_s: u64,
    pub operator: String,
    pub what: String,
    pub statement: String,
    #[serde(with = "hex::serde")]
    pub signature: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Refusal {
    pub id: String,
    pub statement_hash: String,
    pub reason: String,
}

#[derive(Default, Deserialize)]
pub struct Custody {
    pub writers: BTreeSet<NodeId>,
    /// The holder, and the permit's number at the deploy.
    pub holds: BTreeMap<Device, (String, u64)>,
    pub states: BTreeMap<Device, Vec<(u64, State)>>,
    #[serde(skip)]
    pub unclaimed: BTreeSet<Device>,
    #[serde(skip)]
    pub commands: BTreeMap<Device, (NodeId, Vec<Command>)>,
}

#[derive(Deserialize)]
pub struct LetGo {
    number: u64,
    states: Vec<State>,
    _signature: Vec<u8>,
}

#[derive(Deserialize)]
pub enum Step {
    Mark,
    Save(Saving<Saved>),
    Refuse(Refusal),
    Lose { seen: Revision, unix_s: u64 },
    Seat(Vec<Seat>),
    Unseat,
    Confirm(Revision),
    Permit(Vec<NodeId>),
    LetGo(BTreeMap<NodeId, LetGo>),
    Grant { new_writers: Vec<NodeId>, claimed: BTreeSet<Device> },
    Sent(Vec<(NodeId, Command)>),
    Recall { revocation: Revocation, unix_s: u64 },
    Forget(Vec<Device>),
}

#[derive(Deserialize)]
pub struct Saving<Change> {
    pub changes: Vec<Change>,
    pub lineage_removed: Vec<u64>,
    pub lineage_added: BTreeMap<u64, Revision>,
    pub keepers: Vec<Contact>,
    pub warned: Vec<String>,
}

#[derive(Deserialize)]
pub struct Saved {
    pub id: Option<String>,
    pub record: Record,
    pub edit: Edit,
}

#[derive(Deserialize)]
pub enum Edit {
    Deploy { program: Program, model: Option<Model> },
    Restore(Revision),
    Promote,
    Leaving { deploy: Box<Edit>, rules: String, dropped: Vec<DroppedOutput> },
    Shadow(Option<Program>),
    Fact(Fact),
    Forget { relation: String, key: Row },
    End(Vec<Revision>),
    Keepers(Vec<Contact>),
    Revoke(Revocation),
    RevokeOperator(String),
    Facts(Vec<Fact>),
    Remodel { program: Program, patch: Patch },
    Replan,
    Moving { deploy: Box<Edit>, taken: Vec<(Device, String)> },
    Release(Vec<String>),
    Removing { deploy: Box<Edit>, taken: Vec<(Device, String)> },
}

/// The format grew at its end, so a ledger may stop before any of the parts that serde skips.
pub fn ledger(bytes: &[u8]) -> Option<Ledger> {
    fn next<'a, T: Deserialize<'a> + Default>(rest: &mut &'a [u8]) -> Option<T> {
        let (value, after) =
            if rest.is_empty() { (T::default(), *rest) } else { postcard::take_from_bytes(rest).ok()? };
        *rest = after;
        Some(value)
    }
    let (mut ledger, mut rest) = postcard::take_from_bytes::<Ledger>(bytes).ok()?;
    ledger.content.goes_by_present_keys = rest.is_empty();
    ledger.custody = next(&mut rest)?;
    ledger.custody.unclaimed = next(&mut rest)?;
    ledger.custody.commands = next(&mut rest)?;
    ledger.operator_revocations = next(&mut rest)?;
    rest.is_empty().then_some(ledger)
}

pub fn step(bytes: &[u8]) -> Option<Step> {
    whole(bytes)
}
