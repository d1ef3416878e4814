//! The program, the grid model and the facts, and what each edit of format 4 did to them.

use super::recovery::Recovery;
use super::*;
use crate::keeper::format3::Patch;

pub(in crate::keeper) const DEPLOYS_KEPT: usize = 32;
pub(in crate::keeper) const MODELS_KEPT: usize = 3;
const MARKS_KEPT: usize = 50_000;
const BYTES_FOR_A_MARK: usize = 4;

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Content {
    /// Oldest first. The last is in force.
    pub deploys: Vec<Deploy>,
    pub models: BTreeMap<Hash, Model>,
    /// Hashes of the last rows that patches added to the grid model or took from it.
    pub patched: Vec<u64>,
    pub facts: Facts,
    pub shadow: Option<(Revision, Program)>,
    pub dropped: BTreeMap<String, DroppedOutput>,
    pub keepers: Vec<Contact>,
    pub revoked: Vec<Revocation>,
    pub revoked_operators: Vec<String>,
    pub planned: Revision,
    pub lineage: BTreeMap<u64, Revision>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Deploy {
    pub revision: Revision,
    pub program: Program,
    pub model: Hash,
    pub is_patch: bool,
}

#[derive(Deserialize)]
pub(super) enum Edit {
    Deploy {
        program: Program,
        model: Option<Model>,
    },
    Restore(Revision),
    Promote,
    Recover(Box<Recovery>),
    Leaving {
        deploy: Box<Edit>,
        rules: String,
        dropped: Vec<DroppedOutput>,
    },
    Shadow(Option<Program>),
    Put(Vec<Fact>),
    Lift {
        relation: String,
        key: Row,
        revision: Revision,
    },
    Delete {
        delete: Fact,
        all: bool,
    },
    End(Vec<Revision>),
    Keepers(Vec<Contact>),
    Revoke(Revocation),
    RevokeOperator(String),
    Remodel {
        program: Program,
        patch: Patch,
    },
    Replan,
    Moving {
        deploy: Box<Edit>,
        taken: Vec<(Device, String)>,
    },
    Release(Vec<String>),
    Removing {
        deploy: Box<Edit>,
        taken: Vec<(Device, String)>,
    },
    Settle {
        device: String,
        output: String,
        delivery: Delivery,
    },
    Patch {
        patch: Patch,
        rows: Vec<u64>,
    },
    /// By the statement that each signature is on.
    SignAgain(BTreeMap<String, Vec<u8>>),
}

impl Edit {
    pub(super) fn is_deploy(&self) -> bool {
        use Edit::*;
        matches!(self, Deploy { .. } | Remodel { .. } | Patch { .. } | Restore(_) | Promote | Recover(_))
            || matches!(self, Leaving { .. } | Moving { .. } | Removing { .. })
    }
}

pub(in crate::keeper) fn revoked_names(revoked: &[Revocation]) -> impl Iterator<Item = &str> {
    revoked.iter().filter(|it| it.below.is_none()).map(|it| &*it.name)
}

pub(in crate::keeper) fn sign_again(revoked: &mut [Revocation], mut signatures: BTreeMap<String, Vec<u8>>) {
    for revocation in revoked {
        if let Some(signature) = signatures.remove(&revocation.statement()) {
            revocation.signature = signature;
        }
    }
}

pub(in crate::keeper) fn mark_patched(patched: &mut Vec<u64>, new: &Model, rows: Vec<u64>) {
    let most = MARKS_KEPT + new.files.values().map(String::len).sum::<usize>() / BYTES_FOR_A_MARK;
    patched.drain(..patched.len().saturating_sub(most));
    patched.extend(rows);
}

impl Content {
    pub(super) fn revoked_names(&self) -> impl Iterator<Item = &str> {
        revoked_names(&self.revoked)
    }

    pub(super) fn edit(&mut self, edit: Edit, revision: Revision) {
        if !matches!(edit, Edit::Shadow(_) | Edit::Settle { .. }) {
            self.planned = revision;
        }
        let in_force = self.deploys.last().map(|deploy| deploy.model).unwrap_or_default();
        let deploy = |program, model| Deploy { revision, program, model, is_patch: false };
        match edit {
            Edit::Deploy { program, model } => {
                let hash = model.map_or(in_force, |model| self.models.entry(model.hash).or_insert(model).hash);
                self.add(deploy(program, hash));
            }
            Edit::Remodel { program, patch } => {
                let model = self.models.get(&in_force).and_then(|model| model.patched(&patch));
                self.edit(Edit::Deploy { program, model }, revision);
            }
            Edit::Patch { patch, rows } => self.patch(&patch, rows, revision),
            Edit::Restore(old) => {
                if let Some(old) = self.deploys.iter().find(|deploy| deploy.revision == old).cloned() {
                    self.add(deploy(old.program, old.model));
                }
            }
            Edit::Recover(recovery) => {
                *self =
                    Content { keepers: std::mem::take(&mut self.keepers), lineage: BTreeMap::new(), ..recovery.base };
                self.edit(recovery.deploy, revision);
            }
            Edit::Promote => {
                if let Some((_, program)) = self.shadow.take() {
                    self.add(deploy(program, in_force));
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

    fn patch(&mut self, patch: &Patch, rows: Vec<u64>, revision: Revision) {
        let Some(Deploy { program, model: base, .. }) = self.deploys.last().cloned() else { return };
        let Some(new) = self.models.get(&base).and_then(|old| old.patched(patch)) else { return };
        mark_patched(&mut self.patched, &new, rows);
        let model = new.hash;
        self.deploys.iter_mut().filter(|deploy| deploy.model == base).for_each(|deploy| deploy.model = model);
        self.deploys.pop_if(|last| last.is_patch);
        self.models.insert(model, new);
        self.add(Deploy { revision, program, model, is_patch: true });
    }

    fn add(&mut self, deploy: Deploy) {
        self.deploys.push(deploy);
        let models = |deploys: &[Deploy]| deploys.iter().map(|deploy| deploy.model).collect::<BTreeSet<_>>();
        let count = |deploys: &[Deploy]| deploys.iter().filter(|deploy| !deploy.is_patch).count();
        while count(&self.deploys) > DEPLOYS_KEPT || models(&self.deploys).len() > MODELS_KEPT {
            self.deploys.remove(0);
        }
        let used = models(&self.deploys);
        self.models.retain(|hash, _| used.contains(hash));
    }

    pub(in crate::keeper) fn add_what_lasts_of(&mut self, other: &Content) {
        for new in &other.revoked {
            if self.revoked.iter().all(|it| (&it.name, it.below) != (&new.name, new.below)) {
                self.revoked.push(new.clone());
            }
        }
        let operators = other.revoked_operators.iter().filter(|it| !self.revoked_operators.contains(it));
        self.revoked_operators.extend(Vec::from_iter(operators.cloned()));
        for (name, output) in &other.dropped {
            self.dropped.entry(name.clone()).or_insert_with(|| output.clone());
        }
    }
}
