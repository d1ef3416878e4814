//! What each step of format 4 did to the ledger.

use super::*;
use crate::keeper::{Declarations, Declared};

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
            Step::Refuse(refusal) => self.refuse(refusal),
            Step::Lose { seen, unix_s } => {
                if self.custody.roll_call.era != Some(self.era) {
                    self.custody.roll_call.begin(self.era, 0);
                }
                self.content.lineage.clear();
                self.record_a_loss(seen, unix_s);
            }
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
            Step::Recall { revocation, unix_s } => {
                let edit = match self.record_a_recall(revocation, &self.content.revoked.clone(), unix_s) {
                    Recalled::Signature(statement, signature) => Edit::SignAgain([(statement, signature)].into()),
                    Recalled::Operator(name) => Edit::RevokeOperator(name),
                    Recalled::Node(revocation) => Edit::Revoke(revocation),
                };
                self.edit(edit);
                self.content.lineage.clear();
            }
            Step::Forget(devices) => self.custody.forget(&devices),
            Step::RowsTaken(devices) => devices.iter().for_each(|device| drop(self.custody.states.remove(device))),
            Step::RollCall(news) => {
                self.raise_permits_above(&news, self.custody.roll_call.known_to);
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
            self.record_a_change(id, record, if let Edit::RevokeOperator(name) = &edit { Some(name) } else { None });
            self.edit(edit);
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
            self.sign_those_of_operators(signatures);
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
