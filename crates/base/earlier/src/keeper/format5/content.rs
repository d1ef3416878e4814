//! The programs, the grid model and the facts, and what each edit of format 5 did to them.

use super::catalogue::NewTexts;
use super::recovery::Recovery;
use super::*;
use crate::keeper::format3::Patch;
use crate::keeper::format4::{DEPLOYS_KEPT, MODELS_KEPT, mark_patched, sign_again};

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Content {
    /// Oldest first. The last has the model in force.
    pub deploys: Vec<Deploy>,
    pub programs: Catalogue,
    pub models: BTreeMap<Hash, Model>,
    pub patched: Vec<u64>,
    pub facts: Facts,
    pub dropped: BTreeMap<String, DroppedOutput>,
    /// The last deploy that dropped each `kept` state.
    pub dropped_states: BTreeMap<Declaration, Revision>,
    pub keepers: Vec<Contact>,
    pub revoked: Vec<Revocation>,
    pub revoked_operators: Vec<String>,
    pub planned: Revision,
    /// The last change of facts that could move a device to another feeder.
    pub switched: Revision,
    pub lineage: BTreeMap<u64, Revision>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Deploy {
    pub revision: Revision,
    pub model: Hash,
    pub is_of_the_grid: bool,
    pub is_patch: bool,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct DroppedOutput {
    pub name: String,
    pub table: String,
    pub columns: Vec<String>,
    pub since: Revision,
    pub stop: Stop,
    pub devices: Vec<LeftDevice>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub enum Stop {
    Failsafe,
    At(Millionths),
    Never,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct LeftDevice {
    pub id: String,
    /// The home of its site.
    pub site: NodeId,
    pub failsafe: Millionths,
    pub since: Revision,
}

#[derive(Deserialize)]
pub(super) enum Edit {
    Deploy { programs: NewTexts, model: Option<Model> },
    Restore { programs: NewTexts, model_of: Option<Revision> },
    Promote(ProgramName),
    Recover(Box<Recovery>),
    Leaving { deploy: Box<Edit>, rules: String, dropped: Vec<DroppedOutput> },
    Shadow(ProgramName, Option<Program>),
    Put(Vec<Fact>),
    Lift { relation: String, key: Row, revision: Revision },
    Delete { delete: Fact, all: bool },
    End(Vec<Revision>),
    Keepers(Vec<Contact>),
    Revoke(Revocation),
    RevokeOperator(String),
    Remodel { programs: NewTexts, patch: Patch },
    Replan,
    Moving { deploy: Box<Edit>, taken: Vec<(Device, String)> },
    Release(Vec<String>),
    Removing { deploy: Box<Edit>, taken: Vec<(Device, String)> },
    Settle { device: String, output: String, delivery: Delivery },
    Patch { patch: Patch, rows: Vec<u64> },
    SignAgain(BTreeMap<String, Vec<u8>>),
}

impl Edit {
    pub(super) fn is_deploy(&self) -> bool {
        use Edit::*;
        matches!(self, Deploy { .. } | Remodel { .. } | Patch { .. } | Restore { .. } | Promote(_) | Recover(_))
            || matches!(self, Leaving { .. } | Moving { .. } | Removing { .. })
    }
}

impl Content {
    pub(super) fn revoked_names(&self) -> impl Iterator<Item = &str> {
        format4::revoked_names(&self.revoked)
    }

    pub(super) fn edit(&mut self, edit: Edit, revision: Revision, linker: Linker) {
        if !matches!(edit, Edit::Shadow(..) | Edit::Settle { .. }) {
            self.planned = revision;
        }
        if self.is_switched_by(&edit, linker) {
            self.switched = revision;
        }
        let in_force = self.deploys.last().map(|deploy| deploy.model).unwrap_or_default();
        match edit {
            Edit::Deploy { programs, model } => {
                let hash = model.map_or(in_force, |model| self.models.entry(model.hash).or_insert(model).hash);
                self.deploy(revision, programs, hash, linker);
            }
            Edit::Remodel { programs, patch } => {
                let model = self.models.get(&in_force).and_then(|model| model.patched(&patch));
                self.edit(Edit::Deploy { programs, model }, revision, linker);
            }
            Edit::Patch { patch, rows } => self.patch(in_force, &patch, rows, revision),
            Edit::Restore { programs, model_of } => {
                let old = self.deploys.iter().find(|deploy| Some(deploy.revision) == model_of);
                self.deploy(revision, programs, old.map_or(in_force, |old| old.model), linker);
            }
            Edit::Recover(recovery) => {
                *self =
                    Content { keepers: std::mem::take(&mut self.keepers), lineage: BTreeMap::new(), ..recovery.base };
                self.edit(recovery.deploy, revision, linker);
            }
            Edit::Promote(name) => {
                if let Some((_, text)) = self.programs.shadows.remove(&name) {
                    self.deploy(revision, [(name, Some(text))].into(), in_force, linker);
                }
            }
            Edit::Leaving { deploy, rules, dropped } => {
                self.edit(*deploy, revision, linker);
                self.programs.append(revision, &rules);
                for output in dropped {
                    match output.devices.is_empty() {
                        true => drop(self.dropped.remove(&self.key_of(&output))),
                        false => self.leave(output),
                    }
                }
            }
            Edit::Moving { deploy, .. } | Edit::Removing { deploy, .. } => self.edit(*deploy, revision, linker),
            Edit::Shadow(name, Some(text)) => drop(self.programs.shadows.insert(name, (revision, text))),
            Edit::Shadow(name, None) => drop(self.programs.shadows.remove(&name)),
            Edit::Put(rows) => self.facts.put(rows),
            Edit::Lift { relation, key, revision } => self.facts.lift(relation, key, revision),
            Edit::Delete { delete, all } => self.facts.delete(delete, all),
            Edit::End(ended) => self.facts.end(ended),
            Edit::Keepers(keepers) => self.keepers = keepers,
            Edit::Revoke(revocation) => {
                self.revoked.push(revocation);
                self.lineage.clear();
            }
            Edit::RevokeOperator(operator) => self.revoked_operators.push(operator),
            Edit::SignAgain(signatures) => {
                sign_again(&mut self.revoked, signatures);
                self.lineage.clear();
            }
            Edit::Replan | Edit::Release(_) | Edit::Settle { .. } => {}
        }
    }

    fn is_switched_by(&self, edit: &Edit, linker: Linker) -> bool {
        let switches = |fact: &String| linker(&self.programs.in_force()).is_some_and(|it| it.switches.contains(fact));
        match edit {
            Edit::Put(rows) => rows.first().is_some_and(|row| switches(&row.relation)),
            Edit::Lift { relation, .. } | Edit::Delete { delete: Fact { relation, .. }, .. } => switches(relation),
            Edit::End(ended) => {
                linker(&self.programs.in_force()).is_some_and(|linked| self.facts.ends_any(ended, &linked.switches))
            }
            _ => false,
        }
    }

    /// Its name, unless an output of that name has been dropped at another table too.
    fn key_of(&self, DroppedOutput { name, table, .. }: &DroppedOutput) -> String {
        let in_full = format!("{name} at {table}");
        let is_taken = self.dropped.get(name).is_some_and(|it| it.table != *table);
        if is_taken || self.dropped.contains_key(&in_full) { in_full } else { name.clone() }
    }

    /// Adds these devices to those that the output has left before.
    pub(super) fn leave(&mut self, mut output: DroppedOutput) {
        let (key, new) = (self.key_of(&output), BTreeSet::from_iter(output.devices.iter().map(|it| it.id.clone())));
        let earlier = self.dropped.remove(&key).into_iter().flat_map(|it| it.devices);
        output.devices.extend(earlier.filter(|it| !new.contains(&it.id)));
        self.dropped.insert(key, output);
    }

    fn patch(&mut self, base: Hash, patch: &Patch, rows: Vec<u64>, revision: Revision) {
        let Some(new) = self.models.get(&base).and_then(|old| old.patched(patch)) else { return };
        mark_patched(&mut self.patched, &new, rows);
        let model = new.hash;
        self.deploys.iter_mut().filter(|deploy| deploy.model == base).for_each(|deploy| deploy.model = model);
        self.deploys.pop_if(|last| last.is_patch);
        self.models.insert(model, new);
        self.add(Deploy { revision, model, is_of_the_grid: true, is_patch: true });
    }

    fn deploy(&mut self, revision: Revision, programs: NewTexts, model: Hash, linker: Linker) {
        let is_of_the_grid = programs.is_empty() || self.deploys.last().is_none_or(|last| last.model != model);
        let before = linker(&self.programs.in_force());
        self.programs.deploy(revision, programs);
        if let (Some(before), Some(after)) = (before, linker(&self.programs.in_force())) {
            for &declaration in before.kept_states.difference(&after.states) {
                let last = self.dropped_states.entry(declaration).or_default();
                *last = revision.max(*last);
                self.lineage.clear();
            }
        }
        self.add(Deploy { revision, model, is_of_the_grid, is_patch: false });
    }

    fn add(&mut self, deploy: Deploy) {
        self.deploys.push(deploy);
        let models = |deploys: &[Deploy]| deploys.iter().map(|deploy| deploy.model).collect::<BTreeSet<_>>();
        let count = |deploys: &[Deploy]| deploys.iter().filter(|deploy| !deploy.is_patch).count();
        while count(&self.deploys) > DEPLOYS_KEPT || models(&self.deploys).len() > MODELS_KEPT {
            self.deploys.remove(0);
        }
        self.programs.trim(self.deploys[0].revision);
        let used = models(&self.deploys);
        self.models.retain(|hash, _| used.contains(hash));
    }
}
