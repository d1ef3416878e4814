//! What the log adds up to. Applying a step is cheap and cannot fail: the leader has compiled it already.

mod bounds;
mod catalogue;
mod content;
mod custody;
mod drops;
mod fact_store;
pub mod facts;
mod joining;
mod model;
mod overrides;
mod recovery;
mod roll_call;
mod roster;
mod schedules;
mod seats;
mod set_aside;
mod snapshot;
mod succession;
mod trimming;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use bounds::Bounds;
pub use catalogue::{Catalogue, Edition, Linked, NewTexts, listed};
pub use content::{Content, Deploy, Edit, LineageChange, PatchedRow};
pub use custody::{Custody, Hold, HoldersWord, LONGEST_OUTPUT};
pub use fact_store::{Buckets, Facts, FactsChange, Totals, bucket_hash, overhead_of};
pub use facts::Fact;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
pub use joining::{joined, renumbering};
pub use model::{GridModel, ModelHash, ModelPatch};
pub use overrides::{MOST_LIFTED_BY_NAME, Numbering, OverrideStep, Overrides, Pieces, SavedOverride, terms_of};
pub use poletop_compiler::{DroppedOutput, LeftDevice};
use poletop_plan::kept::SavedState;
use poletop_plan::permit::SentCommand;
use poletop_plan::{AnyRevocation, Contact, DeviceName, NodeId, OperatorRevocation, Revision};
pub use recovery::{Past, Recovery, add_operator_revocations};
pub use roll_call::{Account, RollCallNews};
pub use roster::{Roster, RosterChange};
pub use schedules::{Schedule, ScheduleEdit, ScheduleStep, Schedules};
pub use seats::{Incarnation, Seat, Seats};
use serde::{Deserialize, Serialize};
pub use snapshot::{FactRow, Record, Snapshot};
pub use succession::{Succession, successions};
pub use trimming::HISTORY_RECORDS;
pub use upgrade::upgrade;

use crate::signing_again::sign_those_of_operators;
use crate::text::shortened;
use crate::{Answer, Change, RetiredKeys};

/// A retry comes within seconds. After this many later refusals it is judged afresh.
const REFUSALS_KEPT: usize = 256;
/// Of the reason for a refusal, as it is kept for retries. The first answer has all of it.
const REASON_BYTES: usize = 4 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Up to where the log has been applied.
    pub tip: Tip,
    /// Names the Raft group. Unlike the era's number, it is not used again when every disk is lost.
    pub founder: Incarnation,
    pub seats: Seats,
    pub revision: Revision,
    /// The log is committed at least up to this revision, even if this copy of it is only what a disk holds.
    pub confirmed: Revision,
    /// From when a loss is noticed until an operator deploys.
    pub loss: Option<Loss>,
    pub content: Arc<Content>,
    /// The titles of the last deploy's warnings.
    pub warned: Vec<String>,
    /// The newest records. See `trimming`.
    history: Vec<Arc<Line>>,
    /// Most changes are by a few operators, whose certificates would otherwise be most of the history.
    certificates: Vec<Arc<[u8]>>,
    /// Where in the history each request is.
    saved: BTreeMap<String, usize>,
    refusals: VecDeque<Refusal>,
    pub custody: Arc<Custody>,
    pub roster: Roster,
    /// Each with its revision, for the slices to carry. Those of the first releases may be missing.
    pub operator_revocations: Vec<(Revision, OperatorRevocation)>,
    /// Added to an entry's index to number its permits. Restores raise it.
    permit_offset: u64,
    /// The era in which a backup was last restored.
    restored_in: Option<u64>,
    pub overrides: Arc<Overrides>,
    pub schedules: Arc<Schedules>,
    pub numbering: Numbering,
    /// Of a save of a schedule that is being logged, or whose leader fell meanwhile.
    pub instalments: Vec<Arc<serde_bytes::ByteBuf>>,
}

/// The end of a log. The greatest is the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tip {
    pub era: u64,
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Loss {
    pub kept: Revision,
    pub seen: Revision,
}

/// One entry of the log.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// Does nothing but make each keeper write down the time.
    Mark,
    /// It must stay the second: see [`Step::is_of_a_schedule`].
    Schedule(Box<ScheduleStep>),
    Save(Box<Saving>),
    /// Logged so that a late copy of the request is not saved after all.
    Refuse(Refusal),
    /// A controller has seen a revision that this log has not.
    Lose {
        seen: Revision,
        unix_s: u64,
    },
    /// From here both the present seats and these must agree...
    Seat(Vec<Seat>),
    /// ...and from here only the new ones.
    Unseat,
    /// This revision has been committed. Whoever has the step can plan it, with no leader to ask.
    Confirm(Revision),
    /// The word of each of these holders. Its signature has been checked.
    LetGo(BTreeMap<NodeId, HoldersWord>),
    /// Permits are granted as of this entry. They give these gateways their first devices, and name these unclaimed ones.
    Grant {
        new_writers: Vec<NodeId>,
        claimed: BTreeSet<DeviceName>,
    },
    /// Each with the gateway whose word it is. Its signature has been checked.
    Sent(Vec<(NodeId, SentCommand)>),
    /// It was lost, and a slice has brought it back. Its signature has been checked.
    Recall {
        revocation: AnyRevocation,
        unix_s: u64,
    },
    /// Drops the commands and states of these devices, which are long gone.
    Forget(Vec<DeviceName>),
    RollCall(RollCallNews),
    Override(Box<OverrideStep>),
    /// Brings the roster up to the plan in force.
    Roster(RosterChange),
    /// Their signatures have been checked, and each row is of its gateway's own device.
    Kept(Vec<SavedState>),
    /// As `LetGo`, but these devices stay held.
    LetGoExcept(BTreeMap<NodeId, HoldersWord>, BTreeSet<DeviceName>),
}

/// Changes that were compiled together. Being one step, they are only ever planned together.
#[derive(Serialize, Deserialize)]
pub struct Saving {
    pub changes: Vec<Saved>,
    pub lineage: LineageChange,
    /// `None` if the plan stays as it is.
    pub roster: Option<RosterChange>,
    /// With their addresses in the grid model that is now in force.
    pub keepers: Vec<Contact>,
    /// For a deploy, the titles of all its warnings.
    pub warned: Vec<String>,
    /// The devices that have lost their last claims.
    pub left: Vec<DroppedOutput>,
}

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// `None` when a fact's lifetime ends.
    pub id: Option<String>,
    pub record: Record,
    pub edit: Edit,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Refusal {
    id: String,
    statement_hash: String,
    reason: String,
}

/// A record whose signature stops where the certificate begins.
#[derive(Serialize, Deserialize)]
struct Line {
    record: Record,
    certificate: usize,
}

impl Ledger {
    pub fn new(keepers: Vec<Contact>) -> Ledger {
        let voters = keepers.iter().map(|keeper| Seat { keeper: keeper.clone(), holder: Incarnation(0) }).collect();
        let seats = Seats { voters, outgoing: Vec::new() };
        Ledger { seats, content: Arc::new(Content::new(keepers)), ..Ledger::default() }
    }

    /// Enough to judge a change by, and cheap however long the history is.
    pub fn without_history(&self) -> Ledger {
        let (seats, content, warned) = (self.seats.clone(), self.content.clone(), self.warned.clone());
        let Ledger { tip, revision, confirmed, loss, permit_offset, restored_in, .. } = *self;
        Ledger {
            permit_offset,
            restored_in,
            tip,
            seats,
            revision,
            confirmed,
            loss,
            content,
            warned,
            custody: self.custody.clone(),
            overrides: self.overrides.clone(),
            schedules: self.schedules.clone(),
            numbering: self.numbering,
            roster: self.roster.clone(),
            operator_revocations: self.operator_revocations.clone(),
            ..Ledger::default()
        }
    }

    /// Whether a request with this id was saved or refused.
    pub fn knows(&self, id: &str) -> bool {
        let is_saved = self.saved.get(id).is_some_and(|&line| self.history.get(line).is_some());
        is_saved || self.unnumbered_line(id).is_some() || self.refusal_of(id, String::new).is_some()
    }

    pub fn has_a_change_by(&self, operator: &str) -> bool {
        self.history.iter().any(|line| line.record.operator == operator)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a ledger always encodes")
    }

    /// The grid models are nearly all of a ledger, and a keeper that has only restarted still has them.
    pub fn encode_without(&self, models: &[ModelHash]) -> Vec<u8> {
        let mut ledger = self.clone();
        Arc::make_mut(&mut ledger.content).leave_out(models);
        ledger.encode()
    }

    pub fn decode_with(bytes: &[u8], own: &Content) -> Option<Ledger> {
        let mut ledger = Ledger::decode(bytes)?;
        Arc::make_mut(&mut ledger.content).fill_in(own)?;
        Some(ledger)
    }

    pub fn decode(bytes: &[u8]) -> Option<Ledger> {
        postcard::from_bytes(bytes).ok()
    }

    /// Those who have a seat, and those who are to have one. Some come more than once.
    pub fn everyone(&self) -> impl Iterator<Item = &Contact> {
        self.content.keepers.iter().chain(self.seats.all().map(|seat| &seat.keeper))
    }

    /// What is wrong with the log, for as long as it is.
    pub fn alarms(&self) -> impl Iterator<Item = String> {
        let is_out_of_reach = self.revision >= self.content.next_generation();
        let out_of_reach = is_out_of_reach.then(|| {
            format!(
                "controllers may refuse revision {}, since it needs more revocations than the keepers have. Either a \
                 stolen substation controller has used the revisions up, or a revocation was lost: `poletop revoke` it",
                self.revision
            )
        });
        let hazards = self.content.programs.linked().into_iter().flat_map(|it| &it.programs.hazards.0);
        let hazards = hazards.map(|it| format!("{}. They go on running, but {}", it.title, it.help.join(", and ")));
        let halted = self.content.programs.halted().map(|name| {
            format!("the program {name} is halted, since it cannot run with the facts in force. It claims no more than its fail-safes until it or they are mended: `poletop history` says why")
        });
        self.loss.map(|loss| loss.to_string()).into_iter().chain(out_of_reach).chain(hazards).chain(halted)
    }

    /// The newest revision that it has the content of. The leap after a loss does not count.
    pub fn kept(&self) -> Revision {
        self.loss.map_or(self.revision, |loss| loss.kept)
    }

    pub fn next_revision(&self) -> Revision {
        Revision(self.revision.0.saturating_add(1))
    }

    pub fn apply(&mut self, term: u64, index: u64, step: Step) {
        (self.tip.term, self.tip.index) = (term, index);
        match step {
            Step::Mark => {}
            Step::Override(step) => self.apply_to_overrides(*step),
            Step::Schedule(step) => self.apply_to_schedules(*step),
            Step::Save(saving) => self.save(*saving),
            Step::Refuse(refusal) => {
                self.refusals.truncate(REFUSALS_KEPT - 1);
                self.refusals.push_front(refusal);
            }
            Step::Lose { seen, unix_s } => self.lose(seen, unix_s),
            Step::Seat(voters) => self.seats.outgoing = std::mem::replace(&mut self.seats.voters, voters),
            Step::Unseat => self.seats.outgoing.clear(),
            Step::Confirm(revision) => self.confirmed = revision,
            Step::Grant { new_writers, claimed } if new_writers.is_empty() && claimed.is_empty() => {}
            Step::Grant { new_writers, claimed } => {
                Arc::make_mut(&mut self.custody).note_permits(new_writers, &claimed);
            }
            Step::LetGo(words) => self.let_go(&words, &BTreeSet::new()),
            Step::LetGoExcept(words, awaited) => self.let_go(&words, &awaited),
            Step::Sent(sent) => Arc::make_mut(&mut self.custody).note_sent(sent),
            Step::Kept(rows) => Arc::make_mut(&mut self.custody).note_rows(&rows, &self.content.dropped_states),
            Step::Forget(devices) => Arc::make_mut(&mut self.custody).forget(&devices),
            Step::Roster(change) => self.roster.apply(change, self.content.planned),
            Step::RollCall(news) => {
                self.raise_permits_above(&news.accounts);
                let number = self.permit_number(index);
                Arc::make_mut(&mut self.custody).hear_roll_call(news, number);
            }
            Step::Recall { revocation, unix_s } => self.recall(revocation, unix_s),
        }
    }

    fn save(&mut self, Saving { changes, lineage, roster, keepers, warned, left }: Saving) {
        let had_a_loss = self.loss.is_some();
        // During a loss the leader plans again only if a restore has answered it.
        self.loss.take_if(|_| changes.iter().any(|change| matches!(change.edit, Edit::Replan)));
        if changes.iter().any(|change| change.edit.is_deploy()) {
            (self.loss, self.warned) = (None, warned);
            // A change of the grid model can change a bundle and no slice.
            if self.schedules.were_ever_saved() {
                self.renumber_manifests(0);
            }
        }
        for Saved { id, mut record, edit } in changes {
            if let Edit::Recover(recovery) = &edit {
                record.what += &format!("{}{}", joining::A_BACKUP_OF, recovery.backup_of);
                self.recover(recovery, had_a_loss);
            }
            let record = Record { previous: self.revision.0, ..record };
            self.revision = Revision(record.revision);
            if let (Edit::RevokeOperator(operator), Some(id)) = (&edit, &id) {
                let (operator, request, signature) = (operator.clone(), id.clone(), record.signature.clone());
                self.operator_revocations.push((self.revision, OperatorRevocation { operator, request, signature }));
            }
            self.edit(edit);
            self.saved.extend(id.map(|id| (id, self.history.len())));
            self.record(record);
        }
        let content = Arc::make_mut(&mut self.content);
        content.keepers = keepers;
        left.into_iter().for_each(|output| content.leave(output));
        lineage.apply(Arc::make_mut(&mut content.lineage));
        if let Some(change) = roster {
            self.roster.apply(change, content.planned);
        }
    }

    fn lose(&mut self, seen: Revision, unix_s: u64) {
        let previous = self.revision.0;
        let kept = self.kept();
        self.loss = Some(Loss { kept, seen });
        self.call_the_roll(0);
        // Some controller may have seen more than we know.
        self.revision = Revision(seen.last_before_a_leap().0 + 1);
        // With no lineage, every slice of the next plan is newer than any that is out there.
        Arc::make_mut(&mut self.content).lineage = Arc::default();
        let what = match seen == seen.last_before_a_leap() {
            true => format!("LOST: some revisions, whose numbers may have been used again. The log ends at {kept}"),
            false => format!("LOST: the revisions after {kept}, up to {seen} or more"),
        };
        self.record(Record { previous, ..Record::by_keepers(self.revision, unix_s, what) });
    }

    /// As the present revision.
    fn edit(&mut self, edit: Edit) {
        let of_devices = if let Edit::Recover(recovery) = &edit { &recovery.deploy } else { &edit };
        if Custody::is_changed_by(of_devices) {
            let number = self.permit_number(self.tip.index);
            Arc::make_mut(&mut self.custody).edit(of_devices, (number, self.revision), &self.content);
        }
        if let Edit::SignAgain(signatures) = &edit {
            sign_those_of_operators(&mut self.operator_revocations, signatures);
        }
        Arc::make_mut(&mut self.content).edit(edit, self.revision);
    }

    fn recall(&mut self, revocation: AnyRevocation, unix_s: u64) {
        let (whom, edit) = match &revocation {
            AnyRevocation::Operator(it) => {
                (format!("the operator {}", it.operator), Edit::RevokeOperator(it.operator.clone()))
            }
            AnyRevocation::Node(it) => {
                (RetiredKeys::by(it).map_or(it.name.clone(), |keys| keys.to_string()), Edit::Revoke(it.clone()))
            }
        };
        let is_known = self.has_signed_otherwise(&revocation);
        let (statement, signature) = revocation.signed();
        let edit = if is_known { Edit::SignAgain([(statement, signature.to_vec())].into()) } else { edit };
        let what = format!("revoke {whom} again, as the controllers' slices show");
        let (previous, next) = (self.revision.0, self.content.revision_for(&edit, self.next_revision()));
        self.revision = next;
        self.edit(edit);
        // With no lineage, the next plan takes it to every site.
        Arc::make_mut(&mut self.content).lineage = Arc::default();
        if !is_known && let AnyRevocation::Operator(revocation) = revocation {
            self.operator_revocations.push((next, revocation));
        }
        self.record(Record { previous, ..Record::by_keepers(next, unix_s, what) });
    }

    fn record(&mut self, mut record: Record) {
        let certificate = record.signature.split_off(record.signature.len().min(Record::SIGNATURE_BYTES));
        let known = self.certificates.iter().position(|known| **known == *certificate);
        let certificate = known.unwrap_or_else(|| {
            self.certificates.push(certificate.into());
            self.certificates.len() - 1
        });
        self.history.push(Arc::new(Line { record, certificate }));
    }

    pub fn record_of(&self, id: &str) -> Option<Record> {
        let Some(&place) = self.saved.get(id) else { return self.unnumbered_line(id).cloned() };
        Some(self.history.get(place)?.whole(&self.certificates))
    }

    /// The answer to a request, if its id has been refused before.
    pub fn refusal_of(&self, id: &str, statement: impl FnOnce() -> String) -> Option<Answer> {
        let refusal = self.refusals.iter().find(|refusal| refusal.id == id)?;
        let is_same = refusal.statement_hash == hash_of(&statement());
        Some(if is_same { Answer::Refused { reason: refusal.reason.clone() } } else { reused(id) })
    }
}

impl Record {
    /// The answer to a later request that has the id of the one in this record.
    pub fn answer_to(&self, id: &str, statement: &str) -> Answer {
        let saved = Answer::Saved { revision: self.revision, warnings: String::new() };
        if Change::is_repeated(&self.statement, statement) { saved } else { reused(id) }
    }
}

impl Refusal {
    pub fn new(id: String, statement: &str, reason: &str) -> Refusal {
        Refusal { id, statement_hash: hash_of(statement), reason: shortened(reason, REASON_BYTES) }
    }
}

/// Those whose values differ, or that only one has. It does not look into what the two share.
pub fn changed_keys<K: Copy + Ord, V: PartialEq>(old: &OrdMap<K, V>, new: &OrdMap<K, V>) -> impl Iterator<Item = K> {
    old.diff(new)
        .map(|(DiffItem::Add(key, _) | DiffItem::Remove(key, _) | DiffItem::Update { new: (key, _), .. })| *key)
}

pub fn encoded_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a ledger and its edits always encode")
}

fn reused(id: &str) -> Answer {
    Answer::Refused { reason: format!("the request id {id} has been used for another change") }
}

fn hash_of(statement: &str) -> String {
    blake3::hash(statement.as_bytes()).to_string()
}

impl Step {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a step always encodes")
    }

    /// Of an encoded step. However short such a one is, it may take long to apply.
    pub fn is_of_a_schedule(bytes: &[u8]) -> bool {
        bytes.first() == Some(&1)
    }

    /// Raft's own entry at the start of each term is empty.
    pub fn decode(bytes: &[u8]) -> Step {
        postcard::from_bytes(bytes).unwrap_or(Step::Mark)
    }
}

impl std::fmt::Display for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        // That is how a controller tells its keeper of a slice whose revision has been used again.
        let seen = match self.seen == self.seen.last_before_a_leap() {
            true => "a slice that is not from it".to_owned(),
            false => format!("revision {}", self.seen),
        };
        write!(
            f,
            "SAVED CHANGES HAVE BEEN LOST: more than one keeper lost its disk. Their log ends at revision {}, and \
             controllers have seen {seen}. The controllers go on as they are. Check `poletop facts` and `poletop \
             history`, and revoke again any operator whom `poletop status` no longer lists as revoked. The next \
             `poletop deploy` or `poletop rollback` puts what the keepers have in force, and `poletop restore` \
             a backup",
            self.kept
        )
    }
}
