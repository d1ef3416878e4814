//! What each step of format 3 did to the ledger.

use std::collections::BTreeSet;

use poletop_number::Number;

use super::*;

const REFUSALS_KEPT: usize = 256;
const DEPLOYS_KEPT: usize = 32;
const MODELS_KEPT: usize = 3;
const LEAP: u64 = 1_000_000;
const FIRST_PERMIT: u64 = 100_000;
const SIGNATURE_BYTES: usize = 64;

impl Ledger {
    pub fn apply(&mut self, term: u64, index: u64, step: Step) {
        (self.term, self.index) = (term, index);
        match step {
            Step::Mark => {}
            Step::Save(saving) => self.save(saving),
            Step::Refuse(refusal) => {
                self.refusals.truncate(REFUSALS_KEPT - 1);
                self.refusals.push_front(refusal);
            }
            Step::Lose { seen, unix_s } => self.lose(seen, unix_s),
            Step::Seat(voters) => self.outgoing = std::mem::replace(&mut self.voters, voters),
            Step::Unseat => self.outgoing.clear(),
            Step::Confirm(revision) => self.confirmed = revision,
            Step::Permit(writers) => {
                self.custody.writers.extend(writers);
                self.custody.unclaimed.clear();
            }
            Step::Grant { new_writers, claimed } => {
                self.custody.writers.extend(new_writers);
                self.custody.unclaimed.retain(|device| !claimed.contains(device));
            }
            Step::LetGo(words) => self.custody.let_go(&words),
            Step::Sent(sent) => self.custody.note_sent(sent),
            Step::Forget(devices) => self.custody.forget(&devices),
            Step::Recall { revocation, unix_s } => {
                let what = format!("revoke the operator {} again, as the controllers' slices show", revocation.name);
                self.record_own(self.revision.saturating_add(1), unix_s, what);
                self.content.edit(Edit::RevokeOperator(revocation.name.clone()), self.revision);
                self.operator_revocations.push((self.revision, revocation));
            }
        }
    }

    fn save(&mut self, Saving { changes, lineage_removed, lineage_added, keepers, warned }: Saving<Saved>) {
        if changes.iter().any(|change| change.edit.is_deploy()) {
            (self.loss, self.warned) = (None, warned);
        }
        for Saved { id, record, edit } in changes {
            if let (Edit::RevokeOperator(name), Some(id)) = (&edit, &id) {
                let (name, request, signature) = (name.clone(), id.clone(), record.signature.clone());
                self.operator_revocations.push((record.revision, Revocation { name, request, signature }));
            }
            self.custody.edit(&edit, self.index.saturating_add(FIRST_PERMIT), &self.content.revoked);
            self.content.edit(edit, record.revision);
            self.saved.extend(id.map(|id| (id, self.history.len())));
            self.record(record);
        }
        self.content.keepers = keepers;
        for hash in lineage_removed {
            self.content.lineage.remove(&hash);
        }
        self.content.lineage.extend(lineage_added);
    }

    fn lose(&mut self, seen: Revision, unix_s: u64) {
        let kept = self.loss.map_or(self.revision, |(kept, _)| kept);
        let next = (seen / LEAP + 1).saturating_mul(LEAP);
        let what = match seen == next - 1 {
            true => format!("LOST: some revisions, whose numbers may have been used again. The log ends at {kept}"),
            false => format!("LOST: the revisions after {kept}, up to {seen} or more"),
        };
        self.loss = Some((kept, seen));
        self.content.lineage.clear();
        self.record_own(next, unix_s, what);
    }

    fn record_own(&mut self, revision: Revision, unix_s: u64, what: String) {
        let (operator, statement, signature) = Default::default();
        self.record(Record { revision, previous: 0, unix_s, operator, what, statement, signature });
    }

    fn record(&mut self, mut record: Record) {
        record.previous = std::mem::replace(&mut self.revision, record.revision);
        self.certificates.push(record.signature.split_off(record.signature.len().min(SIGNATURE_BYTES)));
        self.history.push((record, self.certificates.len() - 1));
    }
}

impl Content {
    fn edit(&mut self, edit: Edit, revision: Revision) {
        if !matches!(edit, Edit::Shadow(_)) {
            self.planned = revision;
        }
        let in_force = self.deploys.last().map(|deploy| deploy.model).unwrap_or_default();
        match edit {
            Edit::Deploy { program, model } => {
                let hash = model.map_or(in_force, |model| self.models.entry(model.hash).or_insert(model).hash);
                self.deploy(revision, program, hash);
            }
            Edit::Remodel { program, patch } => {
                let model = self.models.get(&in_force).and_then(|model| model.patched(&patch));
                self.edit(Edit::Deploy { program, model }, revision);
            }
            Edit::Restore(old) => {
                if let Some(old) = self.deploys.iter().find(|deploy| deploy.revision == old).cloned() {
                    self.deploy(revision, old.program, old.model);
                }
            }
            Edit::Promote => {
                if let Some((_, program)) = self.shadow.take() {
                    self.deploy(revision, program, in_force);
                }
            }
            Edit::Leaving { deploy, rules, dropped } => {
                self.edit(*deploy, revision);
                if let Some(Deploy { program: (_, text), .. }) = self.deploys.last_mut() {
                    text.push_str(&rules);
                }
                self.dropped.extend(dropped.into_iter().map(|output| (output.name.clone(), output)));
            }
            Edit::Moving { deploy, .. } | Edit::Removing { deploy, .. } => self.edit(*deploy, revision),
            Edit::Shadow(program) => self.shadow = program.map(|program| (revision, program)),
            Edit::Fact(new) => self.put(vec![new]),
            Edit::Facts(new) => self.put(new),
            Edit::Forget { relation, key } => self.facts.retain(|fact| fact.relation != relation || fact.key != key),
            Edit::End(ended) => self.facts.retain(|fact| !ended.contains(&fact.revision)),
            Edit::Keepers(keepers) => self.keepers = keepers,
            Edit::Revoke(revocation) => {
                self.revoked.push(revocation);
                self.lineage.clear();
            }
            Edit::RevokeOperator(operator) => self.revoked_operators.push(operator),
            Edit::Replan | Edit::Release(_) => {}
        }
    }

    /// A row with a lifetime covered a lasting one, and replaced any other with a lifetime. A delete replaced both.
    fn put(&mut self, new: Vec<Fact>) {
        let Some(first) = new.first() else { return };
        let keys: BTreeSet<_> = new.iter().map(|fact| &fact.key).collect();
        let is_replaced = |old: &Fact| match old.row {
            Some(_) if self.goes_by_present_keys && !keys.contains(&old.key) => false,
            Some(_) => old.has_one_of(&keys) && (first.ends.is_none() || old.ends.is_some()),
            None => first.row.is_none() && keys.contains(&old.key),
        };
        self.facts.retain(|old| old.relation != first.relation || !is_replaced(old));
        self.facts.extend(new);
    }

    fn deploy(&mut self, revision: Revision, program: Program, model: Hash) {
        self.deploys.push(Deploy { revision, program, model });
        let models = |deploys: &[Deploy]| deploys.iter().map(|deploy| deploy.model).collect::<BTreeSet<_>>();
        while self.deploys.len() > DEPLOYS_KEPT || models(&self.deploys).len() > MODELS_KEPT {
            self.deploys.remove(0);
        }
        let used = models(&self.deploys);
        self.models.retain(|hash, _| used.contains(hash));
    }
}

impl Edit {
    fn is_deploy(&self) -> bool {
        use Edit::*;
        matches!(
            self,
            Deploy { .. } | Remodel { .. } | Restore(_) | Promote | Leaving { .. } | Moving { .. } | Removing { .. }
        )
    }
}

impl Fact {
    /// Whether it is a row that agrees with one of these keys, which all have the same columns.
    fn has_one_of(&self, keys: &BTreeSet<&Row>) -> bool {
        let (Some(row), Some(sample)) = (&self.row, keys.first()) else { return false };
        let as_a_number = |text: &str| text.parse::<Number>().ok().map(|number| number.to_string());
        let cell = |(column, other): (&String, &String)| {
            let is_a_number = as_a_number(other).as_ref() == Some(other);
            let spelt = |text: &String| as_a_number(text.trim()).filter(|_| is_a_number).unwrap_or(text.clone());
            Some((column.clone(), self.key.get(column).cloned().or_else(|| row.get(column).map(spelt))?))
        };
        sample.iter().map(cell).collect::<Option<Row>>().is_some_and(|cells| keys.contains(&cells))
    }
}

impl Model {
    pub(in crate::keeper) fn patched(&self, patch: &Patch) -> Option<Model> {
        let of_file = |(name, splices): (&String, &Vec<(Range<usize>, String)>)| {
            let mut text = self.files.get(name).cloned().unwrap_or_default();
            for (replaced, new) in splices.iter().rev() {
                text.get(replaced.clone())?;
                text.replace_range(replaced.clone(), new);
            }
            Some((name.clone(), text))
        };
        let files = patch.files.iter().map(of_file).collect::<Option<_>>()?;
        (patch.base == self.hash).then_some(Model { hash: patch.result, files })
    }
}
