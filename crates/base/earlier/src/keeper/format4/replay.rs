//! What each step of format 4 did to the ledger.

use super::*;
use crate::keeper::{Declarations, Declared};

const REFUSALS_KEPT: usize = 256;
const FIRST_PERMIT: u64 = 100_000;
const GREATEST_OFFSET: u64 = 400_000_000;
const GENERATION: u64 = 1_000_000_000;
/// No gateway was believed that it had a permit so far beyond those that the log knew of.
const FURTHEST_PERMIT: u64 = 60_000_000;

impl Ledger {
    pub(in crate::keeper) fn apply(
        &mut self,
        term: u64,
        index: u64,
        step: Step,
        declarations: Declarations,
    ) -> Option<()> {
        (self.term, self.index) = (term, index);
        match step {
            Step::Mark | Step::Roster { .. } => {}
            Step::Schedule { is_first, bytes, record } => self.add_instalment(is_first, bytes, record)?,
            Step::Save(saving) => self.save(*saving, declarations),
            Step::Refuse(refusal) => {
                self.refusals.truncate(REFUSALS_KEPT - 1);
                self.refusals.push_front(refusal);
            }
            Step::Lose { seen, unix_s } => self.lose(seen, unix_s),
            Step::Seat(voters) => self.outgoing = std::mem::replace(&mut self.voters, voters),
            Step::Unseat => self.outgoing.clear(),
            Step::Confirm(revision) => self.confirmed = revision,
            Step::LetGo(words) => self.custody.let_go(&words, &BTreeSet::new()),
            Step::LetGoExcept(words, awaited) => self.custody.let_go(&words, &awaited),
            Step::Grant { new_writers, claimed } => {
                self.custody.writers.extend(new_writers);
                self.custody.unclaimed.retain(|device| !claimed.contains(device));
            }
            Step::Sent(sent) => self.custody.note_sent(sent),
            Step::Recall { revocation, unix_s } => self.recall(revocation, unix_s),
            Step::Forget(devices) => self.custody.forget(&devices),
            Step::RowsTaken(devices) => devices.iter().for_each(|device| drop(self.custody.states.remove(device))),
            Step::RollCall(news) => {
                let credible = self.custody.roll_call.known_to.saturating_add(FURTHEST_PERMIT);
                if let Some(highest) = news.accounts.iter().map(|it| it.number).filter(|&it| it < credible).max() {
                    self.raise_permits_to(highest + 1);
                }
                self.custody.hear_roll_call(news, self.permit_number());
            }
            Step::Override(step) => self.apply_to_overrides(step),
            Step::Kept(words) => {
                for (number, rows, _) in words {
                    rows.into_iter().for_each(|row| self.custody.note_row(number, row));
                }
            }
        }
        Some(())
    }

    /// Of a permit that is granted by the last entry.
    pub fn permit_number(&self) -> u64 {
        self.index.saturating_add(self.permit_offset).saturating_add(FIRST_PERMIT)
    }

    pub(in crate::keeper) fn raise_permits_to(&mut self, number: u64) {
        let offset = number.saturating_sub(self.index.saturating_add(FIRST_PERMIT));
        self.permit_offset = self.permit_offset.max(offset.min(GREATEST_OFFSET));
    }

    fn save(&mut self, saving: Saving, declarations: Declarations) {
        let (had_a_loss, before) = (self.loss.is_some(), self.content.deploys.last().map(|it| it.program.clone()));
        self.loss.take_if(|_| saving.changes.iter().any(|(.., edit)| matches!(edit, Edit::Replan)));
        if saving.changes.iter().any(|(.., edit)| edit.is_deploy()) {
            (self.loss, self.warned) = (None, saving.warned);
        }
        for (id, mut record, edit) in saving.changes {
            if let Edit::Recover(recovery) = &edit {
                record.what += &format!(", a backup of revision {}", recovery.backup_of);
                self.recover(recovery, had_a_loss, saving.is_of_a79917ef, declarations);
            }
            record.previous = std::mem::replace(&mut self.revision, record.revision);
            if let (Edit::RevokeOperator(name), Some(id)) = (&edit, &id) {
                let (name, request, signature) = (name.clone(), id.clone(), record.signature.clone());
                self.operator_revocations.push((self.revision, OperatorRevocation { name, request, signature }));
            }
            self.edit(edit);
            self.saved.extend(id.map(|id| (id, self.history.len())));
            self.history.push(record);
        }
        if let Some(before) = before {
            self.note_drops(&before, declarations);
        }
        self.content.keepers = saving.keepers;
        for hash in saving.lineage_removed {
            self.content.lineage.remove(&hash);
        }
        self.content.lineage.extend(saving.lineage_added);
    }

    /// As the present revision.
    fn edit(&mut self, edit: Edit) {
        let of_devices = if let Edit::Recover(recovery) = &edit { &recovery.deploy } else { &edit };
        self.custody.edit(of_devices, self.permit_number(), &self.content);
        if let Edit::SignAgain(signatures) = &edit {
            for (_, revocation) in &mut self.operator_revocations {
                if let Some(signature) = signatures.get(&statement_of(revocation)) {
                    revocation.signature.clone_from(signature);
                }
            }
        }
        self.content.edit(edit, self.revision);
    }

    /// The last drop of each `kept` state was stored among the copies of rows, as a row of its table's device with no id. Its name
    /// is the state's declaration, and its one column, which has no name, is the revision of the drop.
    fn note_drops(&mut self, before: &Program, declarations: Declarations) {
        let changed = self.content.deploys.last().filter(|now| now.program != *before);
        let Some(now) = changed.filter(|_| !self.custody.states.is_empty()) else { return };
        let states = |program: &Program, only_kept: bool| {
            let states = declarations(program)?.into_iter().filter_map(|it| match it.kind {
                Declared::State { table, is_kept } if is_kept || !only_kept => {
                    Some((table, custody::declaration(&it.name, it.columns.iter().skip(1).map(|it| &*it.name))))
                }
                _ => None,
            });
            Some(BTreeSet::from_iter(states))
        };
        let (Some(were_kept), Some(left)) = (states(before, true), states(&now.program, false)) else { return };
        let at = i64::try_from(self.content.planned).ok().map(|revision| (String::new(), revision));
        for (table, name) in were_kept.difference(&left).cloned() {
            let drop = State { device: (table, String::new()), name, columns: Vec::from_iter(at.clone()) };
            self.custody.note_row(self.permit_number(), drop);
        }
    }

    fn lose(&mut self, seen: Revision, unix_s: u64) {
        let kept = self.loss.map_or(self.revision, |(kept, _)| kept);
        self.loss = Some((kept, seen));
        if self.custody.roll_call.era != Some(self.era) {
            self.custody.roll_call.begin(self.era, 0);
        }
        self.content.lineage.clear();
        let what = match seen == last_before_a_leap(seen) {
            true => format!("LOST: some revisions, whose numbers may have been used again. The log ends at {kept}"),
            false => format!("LOST: the revisions after {kept}, up to {seen} or more"),
        };
        self.record_own(last_before_a_leap(seen) + 1, unix_s, what);
    }

    fn recall(&mut self, revocation: AnyRevocation, unix_s: u64) {
        let (whom, is_known, signed) = match &revocation {
            AnyRevocation::Operator(new) => {
                let same = |it: &OperatorRevocation| (&it.name, &it.request) == (&new.name, &new.request);
                let is_known =
                    self.operator_revocations.iter().any(|(_, it)| same(it) && it.signature != new.signature);
                (format!("the operator {}", new.name), is_known, (statement_of(new), new.signature.clone()))
            }
            AnyRevocation::Node(new) => {
                let same = |it: &Revocation| (&it.name, it.below, &it.request) == (&new.name, new.below, &new.request);
                let is_known = self.content.revoked.iter().any(|it| same(it) && it.signature != new.signature);
                (retired_by(new), is_known, (new.statement(), new.signature.clone()))
            }
        };
        let mut next = self.revision.saturating_add(1);
        let edit = match revocation {
            _ if is_known => Edit::SignAgain([signed].into()),
            AnyRevocation::Operator(new) => {
                self.operator_revocations.push((next, new.clone()));
                Edit::RevokeOperator(new.name)
            }
            AnyRevocation::Node(new) => {
                next = next.max((self.content.revoked.len() as u64 + 1).saturating_mul(GENERATION));
                Edit::Revoke(new)
            }
        };
        self.record_own(next, unix_s, format!("revoke {whom} again, as the controllers' slices show"));
        self.edit(edit);
        self.content.lineage.clear();
    }

    pub(in crate::keeper) fn record_own(&mut self, revision: Revision, unix_s: u64, what: String) {
        let previous = std::mem::replace(&mut self.revision, revision);
        let (operator, statement, signature) = Default::default();
        self.history.push(Record { revision, previous, unix_s, operator, what, statement, signature });
    }

    pub(super) fn record(&mut self, record: Record) {
        self.saved.extend(record.request_id().map(|id| (id, self.history.len())));
        self.history.push(record);
    }

    /// Puts a line in the history as the next revision.
    fn number(&mut self, line: Record) {
        let previous = self.revision;
        self.revision = previous.saturating_add(1);
        self.record(Record { revision: self.revision, previous, ..line });
    }

    fn add_instalment(&mut self, is_first: bool, bytes: Vec<u8>, record: Option<Record>) -> Option<()> {
        if is_first {
            self.instalments.clear();
        }
        self.instalments.push(bytes);
        if let Some(record) = record {
            self.schedules.edit(crate::whole(&std::mem::take(&mut self.instalments).concat())?);
            self.number(record);
        }
        Some(())
    }

    fn apply_to_overrides(&mut self, step: OverrideStep) {
        match step {
            OverrideStep::Add(subject, saved, line) => {
                self.overrides.add(subject, &saved);
                self.overrides.unnumbered.extend(line);
            }
            OverrideStep::Lift(subjects, line) => {
                subjects.into_iter().for_each(|subject| self.overrides.lift(subject));
                self.overrides.unnumbered.extend(line);
            }
            OverrideStep::Number => {
                std::mem::take(&mut self.overrides.unnumbered).into_iter().for_each(|line| self.number(line));
            }
        }
    }
}

impl Overrides {
    pub(super) fn add(&mut self, subject: Subject, new: &SavedOverride) {
        if let Some(known) = self.in_force.get_mut(&subject) {
            known.pieces.extend(new.pieces.iter().cloned());
            known.as_of = new.as_of;
        } else if !self.lifted.contains(&subject) {
            self.in_force.insert(subject, new.clone());
        }
    }

    pub(super) fn lift(&mut self, subject: Subject) {
        self.in_force.remove(&subject);
        self.lifted.insert(subject);
    }
}

fn retired_by(Revocation { name, below, .. }: &Revocation) -> String {
    match below {
        None => name.clone(),
        Some(below) if name.is_empty() => format!("all keys below generation {below}"),
        Some(below) => format!("the keys of {name} below generation {below}"),
    }
}
