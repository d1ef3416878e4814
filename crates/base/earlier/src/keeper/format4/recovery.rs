//! What the restore of a backup did to a ledger of format 4. It meant less to a79917ef than to later builds.

use super::*;
use crate::keeper::Declarations;

pub(super) type Recovery = RecoveryOf<Content, Edit, Custody, Overrides>;
type Past = PastOf<Custody>;

#[derive(Deserialize)]
pub(in crate::keeper) struct RecoveryOf<Content, Edit, Custody, Overrides> {
    pub revision: Revision,
    permit_number: u64,
    pub backup_of: Revision,
    pub known_to: u64,
    pub base: Content,
    pub deploy: Edit,
    pub gateways: Vec<NodeId>,
    pub past: Option<PastOf<Custody>>,
    operator_revocations: Vec<(Revision, OperatorRevocation)>,
    pub overrides: Overrides,
    schedules: Schedules,
}

#[derive(Deserialize)]
pub(in crate::keeper) struct PastOf<Custody> {
    pub records: Vec<Record>,
    pub custody: Custody,
    pub is_ahead: bool,
}

impl<Content, Custody, Overrides, Numbering> LedgerOf<Content, Custody, Overrides, Numbering> {
    /// With `adds_unknown`, the schedules gain the backup's saves that the keepers had never had.
    pub(in crate::keeper) fn begin_to_recover<Edit>(
        &mut self,
        recovery: &RecoveryOf<Content, Edit, Custody, Overrides>,
        adds_unknown: bool,
    ) {
        self.raise_permits_to(recovery.permit_number);
        self.restored_in = Some(self.era);
        let is_unknown = |it: &&Record| adds_unknown && it.request_id().is_some_and(|id| !self.saved.contains_key(&id));
        let unknown = recovery.past.iter().flat_map(|past| &past.records).filter(is_unknown).map(|it| it.revision);
        self.schedules = self.schedules.with_those_of(&recovery.schedules, &unknown.collect());
        self.add_operator_revocations(&recovery.operator_revocations);
    }

    pub(in crate::keeper) fn add_operator_revocations(&mut self, more: &[(Revision, OperatorRevocation)]) {
        for new in more {
            if self.operator_revocations.iter().all(|(_, it)| it.name != new.1.name) {
                self.operator_revocations.push(new.clone());
            }
        }
    }

    pub(in crate::keeper) fn take_history(&mut self, joined: &[Record], before: Revision) {
        let parted_at = joined.first().map_or(0, |first| first.previous);
        let (mut older, own): (Vec<_>, Vec<_>) = self.history.drain(..).partition(|it| it.revision <= parted_at);
        let theirs = BTreeSet::from_iter(joined.iter().map(identity));
        older.retain(|it| !theirs.contains(&identity(it)));
        let later = following(joined, own).into_iter().filter(|it| it.revision < before);
        self.saved.clear();
        for record in older.into_iter().chain(joined.iter().cloned()).chain(later) {
            self.revision = self.revision.max(record.revision);
            self.record(record);
        }
    }
}

impl Ledger {
    /// All but the edit of the content, which follows. `had_a_loss` is as of just before.
    pub(super) fn recover(
        &mut self,
        recovery: &Recovery,
        had_a_loss: bool,
        is_of_a79917ef: bool,
        declarations: Declarations,
    ) {
        self.begin_to_recover(recovery, !is_of_a79917ef);
        recovery.overrides.lifted.iter().for_each(|&subject| self.overrides.lift(subject));
        recovery.overrides.in_force.iter().for_each(|(&subject, saved)| self.overrides.add(subject, saved));
        if let Some(past) = &recovery.past {
            match is_of_a79917ef {
                true => self.take_the_past_as_a79917ef_did(past),
                false => self.take_the_past(past, recovery.revision, declarations),
            }
            self.custody.writers.extend(&past.custody.writers);
            let commands = past.custody.commands.values();
            self.custody.note_sent(commands.flat_map(|(speaker, sent)| sent.iter().map(|it| (*speaker, it.clone()))));
            recovery.base.revoked_names().filter(|_| !is_of_a79917ef).for_each(|name| self.custody.note_revoked(name));
        }
        if had_a_loss || recovery.past.is_some() {
            self.custody.writers.extend(&recovery.gateways);
            self.custody.unclaimed.clear();
            self.custody.roll_call.begin(self.era, recovery.known_to);
            if let Some(past) = &recovery.past {
                self.custody.roll_call.known_to = recovery.known_to;
                self.custody.roll_call.carry_on(&past.custody.roll_call);
            }
        }
    }

    fn take_the_past(&mut self, past: &Past, before: Revision, declarations: Declarations) {
        let moved = self.rows_moved_since(past, declarations).unwrap_or_default();
        self.take_history(&past.records, before);
        if past.is_ahead {
            self.custody.holds.clear();
        }
        for (device, hold) in &past.custody.holds {
            self.custody.holds.entry(device.clone()).or_insert_with(|| hold.clone());
        }
        for (number, row) in past.custody.states.values().flatten().filter(|(_, row)| !moved.contains(&name_of(row))) {
            self.custody.note_row(*number, row.clone());
        }
    }

    /// If the keepers began with nothing, their rows that are not at their starts are newer than the backup's.
    fn rows_moved_since(&self, past: &Past, declarations: Declarations) -> Option<BTreeSet<(Device, String)>> {
        let first = self.history.first().filter(|first| first.previous == 0)?;
        past.records.iter().find(|it| identity(it) == identity(first))?;
        let declared = declarations(&self.content.deploys.last()?.program)?;
        let has_moved = |row: &&State| {
            let columns = declared.iter().filter(|it| it.name == row.name).flat_map(|it| &it.columns);
            let mut starts = columns.filter_map(|it| Some((&it.name, it.start?)));
            starts.any(|(name, start)| row.columns.iter().any(|it| it.0 == *name && it.1 != start))
        };
        Some(self.custody.states.values().flatten().map(|(_, row)| row).filter(has_moved).map(name_of).collect())
    }

    fn take_the_past_as_a79917ef_did(&mut self, Past { records, custody: theirs, is_ahead }: &Past) {
        let end = records.last().map_or(0, |last| last.revision);
        let mut own = Vec::from_iter(self.history.drain(..).filter(|record| record.revision > end));
        if let Some(first) = own.first_mut() {
            first.previous = end;
        }
        self.saved.clear();
        records.iter().cloned().chain(own).for_each(|record| self.record(record));
        self.revision = self.revision.max(end);
        if *is_ahead {
            (self.custody.holds, self.custody.states) = (theirs.holds.clone(), theirs.states.clone());
        }
    }
}

fn name_of(row: &State) -> (Device, String) {
    (row.device.clone(), custody::declaration(&row.name, row.columns.iter().map(|(name, _)| &**name)))
}

/// It stays the same if the record gets a new revision.
fn identity(record: &Record) -> (u64, &str, &str) {
    (record.unix_s, &record.what, &record.statement)
}

/// Those of `later` that `earlier` lacks, with new revisions where they had used its own. A gap among them stays one.
fn following(earlier: &[Record], later: Vec<Record>) -> Vec<Record> {
    let known = BTreeSet::from_iter(earlier.iter().map(identity));
    let mut end = earlier.last().map_or(0, |last| last.revision);
    let (mut accounted_to, mut has_a_gap, mut records) = (end, false, Vec::new());
    for record in later {
        has_a_gap |= record.previous > accounted_to;
        accounted_to = accounted_to.max(record.revision);
        if !known.contains(&identity(&record)) {
            let previous = if std::mem::take(&mut has_a_gap) { record.previous.max(end) } else { end };
            end = record.revision.max(end + 1);
            records.push(Record { revision: end, previous, ..record });
        }
    }
    records
}
