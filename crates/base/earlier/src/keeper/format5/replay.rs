//! What each step of format 5 did to the ledger.

use super::*;
use crate::keeper::format4::Recalled;

impl Ledger {
    pub(in crate::keeper) fn apply(&mut self, term: u64, index: u64, step: Step, linker: Linker) -> Option<()> {
        (self.term, self.index) = (term, index);
        match step {
            Step::Mark | Step::Roster { .. } => {}
            Step::Schedule { is_first, bytes, record } => {
                if record.is_some() {
                    self.renumber_manifests(0);
                }
                self.add_instalment(is_first, bytes, record)?;
            }
            Step::Save(saving) => self.save(*saving, linker),
            Step::Refuse(refusal) => self.refuse(refusal),
            Step::Lose { seen, unix_s } => {
                if self.custody.roll_call.era != Some(self.era) {
                    self.call_the_roll(0);
                }
                self.content.lineage.clear();
                self.record_a_loss(seen, unix_s);
            }
            Step::Seat(voters) => self.outgoing = std::mem::replace(&mut self.voters, voters),
            Step::Unseat => self.outgoing.clear(),
            Step::Confirm(revision) => self.confirmed = revision,
            Step::LetGo(words) => self.custody.let_go(&words, &BTreeSet::new(), &self.content.dropped_states),
            Step::LetGoExcept(words, awaited) => self.custody.let_go(&words, &awaited, &self.content.dropped_states),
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
                self.edit(edit, linker);
                self.content.lineage.clear();
            }
            Step::Forget(devices) => self.custody.forget(&devices),
            Step::RollCall(news) => {
                self.raise_permits_above(&news, self.custody.roll_call.known_to);
                self.custody.hear_roll_call(news, self.permit_number());
            }
            Step::Override(step) => self.apply_to_overrides(*step),
            Step::Kept(rows) => self.custody.note_rows(&rows, &self.content.dropped_states),
        }
        Some(())
    }

    fn save(&mut self, saving: Saving, linker: Linker) {
        let had_a_loss = self.loss.is_some();
        self.loss.take_if(|_| saving.changes.iter().any(|(.., edit)| matches!(edit, Edit::Replan)));
        if saving.changes.iter().any(|(.., edit)| edit.is_deploy()) {
            (self.loss, self.warned) = (None, saving.warned);
            if self.schedules.last_save > 0 {
                self.renumber_manifests(0);
            }
        }
        for (id, mut record, edit) in saving.changes {
            if let Edit::Recover(recovery) = &edit {
                record.what += &format!(", a backup of revision {}", recovery.backup_of);
                self.recover(recovery, had_a_loss);
            }
            self.record_a_change(id, record, if let Edit::RevokeOperator(name) = &edit { Some(name) } else { None });
            self.edit(edit, linker);
        }
        self.content.keepers = saving.keepers;
        saving.left.into_iter().for_each(|output| self.content.leave(output));
        for hash in saving.lineage_removed {
            self.content.lineage.remove(&hash);
        }
        self.content.lineage.extend(saving.lineage_added);
    }

    /// As the present revision.
    fn edit(&mut self, edit: Edit, linker: Linker) {
        let of_devices = if let Edit::Recover(recovery) = &edit { &recovery.deploy } else { &edit };
        self.custody.edit(of_devices, (self.permit_number(), self.revision), &self.content);
        if let Edit::SignAgain(signatures) = &edit {
            self.sign_those_of_operators(signatures);
        }
        self.content.edit(edit, self.revision, linker);
    }
}
