//! What a restore does to the ledger. `job/restoring.rs` has decided it all.
//!
//! The programs, the grid model, the facts and the shadows become the backup's. Nothing else goes back: not the keepers, a
//! revocation, an override, a schedule, the history, or what is known of the gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::kept::Drops;
use poletop_plan::permit::number_at;
use poletop_plan::{NodeId, OperatorRevocation, Revision};
use serde::{Deserialize, Serialize};

use super::content::Deploy;
use super::{Content, Custody, Edit, GridModel, Ledger, Overrides, Record, Schedules};

/// With the most that eras leap, this leaves a tenth of the permits' numbers.
const GREATEST_OFFSET: u64 = 400_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Recovery {
    /// What it is saved as.
    pub revision: Revision,
    /// No later permit has a lower one.
    pub permit_number: u64,
    pub backup_of: Revision,
    /// The backup knows of the permits up to this number.
    pub known_to: u64,
    /// Takes the place of the content, and then has the deploy made to it.
    pub base: Content,
    pub deploy: Edit,
    /// All that could be writing to a device.
    pub gateways: BTreeSet<NodeId>,
    /// `None` if the keepers have it already.
    pub past: Option<Past>,
    pub operator_revocations: Vec<(Revision, OperatorRevocation)>,
    /// The backup's. They are added to the keepers' own.
    pub overrides: Overrides,
    pub schedules: Arc<Schedules>,
}

/// What the backup knows of the time up to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Past {
    /// From where the two histories part, with the keepers' own after the backup's.
    pub records: Vec<Record>,
    pub custody: Arc<Custody>,
    /// Whether it has a later deploy than any of the keepers' own.
    pub is_ahead: bool,
}

/// Adds those that are of other operators than the `known` ones.
pub fn add_operator_revocations(
    known: &mut Vec<(Revision, OperatorRevocation)>,
    more: &[(Revision, OperatorRevocation)],
) {
    for revocation in more {
        if known.iter().all(|(_, it)| it.operator != revocation.1.operator) {
            known.push(revocation.clone());
        }
    }
}

impl Ledger {
    /// Of a permit that is granted by the entry with this index.
    pub fn permit_number(&self, index: u64) -> u64 {
        number_at(index.saturating_add(self.permit_offset))
    }

    /// Later permits have higher numbers than this.
    pub(super) fn raise_permits_to(&mut self, number: u64) {
        let offset = number.saturating_sub(number_at(self.tip.index));
        self.permit_offset = self.permit_offset.max(offset.min(GREATEST_OFFSET));
    }

    /// Whether a backup has been restored in this era. Nothing that is saved can be lost within one, so a higher
    /// revision at some controller must then be from before the restore, which has answered its loss in advance.
    pub fn is_restored(&self) -> bool {
        self.restored_in == Some(self.tip.era)
    }

    /// The records that have not been trimmed, oldest first.
    pub fn records(&self) -> impl DoubleEndedIterator<Item = Record> {
        self.history.iter().map(|line| line.whole(&self.certificates))
    }

    /// The same without their certificates, which is cheap.
    pub fn lines(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.history.iter().map(|line| &line.record)
    }

    /// All but the edit of the content, which follows. `had_a_loss` is as of just before.
    pub(super) fn recover(&mut self, recovery: &Recovery, had_a_loss: bool) {
        self.raise_permits_to(recovery.permit_number);
        self.restored_in = Some(self.tip.era);
        Arc::make_mut(&mut self.overrides).merge(&recovery.overrides);
        let is_unknown = |it: &&Record| it.request_id().is_some_and(|id| !self.saved.contains_key(&id));
        let unknown = recovery.past.iter().flat_map(|past| &past.records).filter(is_unknown).map(|it| it.revision);
        self.schedules = Arc::new(self.schedules.with_those_of(&recovery.schedules, &unknown.collect()));
        self.numbering.reissued = self.renumber_manifests(0);
        add_operator_revocations(&mut self.operator_revocations, &recovery.operator_revocations);
        if let Some(past) = &recovery.past {
            self.take_history(&past.records, recovery.revision);
            let custody = Arc::make_mut(&mut self.custody);
            custody.take_in(past, &recovery.base.dropped_states);
            // Each of the two may have revoked a gateway that the other still waits for.
            recovery.base.revoked_names().for_each(|name| custody.note_revoked(name));
        }
        self.call_the_roll_after(recovery, had_a_loss);
    }

    fn call_the_roll_after(&mut self, recovery: &Recovery, had_a_loss: bool) {
        // A gateway that is running asks for no new permit, so nothing else would show that it has had one.
        if had_a_loss || recovery.past.is_some() {
            let custody = Arc::make_mut(&mut self.custody);
            custody.writers.extend(recovery.gateways.iter().copied());
            custody.unclaimed.clear();
            self.call_the_roll_afresh(recovery.known_to);
            if let Some(past) = &recovery.past {
                Arc::make_mut(&mut self.custody).roll_call.learn_from(&past.custody.roll_call, recovery.known_to);
            }
        }
    }
}

impl Content {
    pub fn in_force(&self) -> Option<(&Deploy, &Arc<GridModel>)> {
        self.deploys.last().and_then(|deploy| Some((deploy, self.models.get(&deploy.model)?)))
    }

    /// A rollback names a deploy by its revision in the history, so the two must move together.
    pub fn renumbered(&self, moves: &BTreeMap<Revision, Revision>) -> Content {
        let (mut content, moved) = (self.clone(), |old| moves.get(&old).copied().unwrap_or(old));
        content.deploys.iter_mut().for_each(|deploy| deploy.revision = moved(deploy.revision));
        content.deploys.sort_by_key(|deploy| deploy.revision);
        content.programs.renumber(moved);
        content
    }

    /// With their patches, so that they can be rolled back to. The next deploy drops the oldest, if they are too many.
    pub fn with_deploys_of(&self, other: &Content) -> Content {
        let revisions = [self, other].map(|it| it.deploys.iter().map(|deploy| deploy.revision).collect());
        let mut both = self.clone();
        both.programs.add_editions_of(&other.programs, revisions);
        both.deploys.extend(other.deploys.iter().cloned());
        both.deploys.sort_by_key(|deploy| deploy.revision);
        both.deploys.dedup_by_key(|deploy| deploy.revision);
        both.patched = [&*other.patched, &*self.patched].concat().into();
        for (&hash, model) in &other.models {
            both.models.entry(hash).or_insert_with(|| model.clone());
        }
        both
    }

    /// Adds what no restore takes back.
    pub fn add_what_lasts_of(&mut self, other: &Content) {
        for revocation in &other.revoked {
            if !self.has_revocation(revocation) {
                self.revoked.push(revocation.clone());
            }
        }
        let operators = Vec::from_iter(other.revoked_operators.iter().filter(|it| self.bars(it).is_none()).cloned());
        self.revoked_operators.extend(operators);
        self.dropped_states.extend(other.dropped_states.iter());
        for output in other.dropped.values() {
            self.dropped.entry(self.key_of(output)).or_insert(output.clone());
        }
    }

    pub(super) fn recover(&mut self, recovery: &Recovery, revision: Revision) {
        // With no lineage, every slice is of this revision, and so replaces whatever its site has.
        let (keepers, lineage) = (std::mem::take(&mut self.keepers), Arc::default());
        *self = Content { keepers, lineage, ..recovery.base.clone() };
        self.edit(recovery.deploy.clone(), revision);
    }
}

impl Custody {
    fn take_in(&mut self, Past { custody: theirs, is_ahead, .. }: &Past, drops: &Drops) {
        self.writers.extend(theirs.writers.iter().copied());
        if *is_ahead {
            self.holds = theirs.holds.clone();
        }
        // A deploy that was made with no knowledge of these moves has not completed them.
        for (device, hold) in &theirs.holds {
            self.holds.entry(device.clone()).or_insert_with(|| hold.clone());
        }
        // Of two rows that no stamp orders, the keepers' own is the nearer to its gateway.
        let own = std::mem::replace(&mut self.states, theirs.states.clone());
        self.note_rows(own.values().flatten(), drops);
        let each = theirs.commands.values().flat_map(|(speaker, sent)| sent.iter().map(|it| (*speaker, it.clone())));
        self.note_sent(each.collect());
    }
}
