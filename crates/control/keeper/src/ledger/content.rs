//! All that a plan is made from: the programs, the grid model, and what operators have done to its facts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_compiler::Lineage;
use poletop_language::{Diagnostic, Diagnostics, Grid, NamedRow, Program, Programs, Role};
use poletop_plan::kept::Drops;
use poletop_plan::{Contact, DeviceName, ProgramName, Revision, SignedRevocation};
use serde::{Deserialize, Serialize};

use super::catalogue::{Catalogue, NewTexts, Shadow};
use super::drops::dropped_by;
use super::{DroppedOutput, Fact, Facts, GridModel, ModelHash, ModelPatch, Recovery, changed_keys, encoded_size};
use crate::ProgramText;
use crate::signing_again::NewSignatures;

/// How far back a rollback can go. Every snapshot carries all of these, and a grid model is megabytes.
const DEPLOYS_KEPT: usize = 32;
const MODELS_KEPT: usize = 3;
/// Beside the last patch's marks so many are kept, and one more for each few bytes of the grid model, which is about one for each cell.
const MARKS_KEPT: usize = 50_000;
const BYTES_FOR_A_MARK: usize = 4;
/// In revisions, so that every keeper forgets the same.
const FORGET_EVERY: u64 = 256;
const LINEAGE_ENTRY_BYTES: usize = 12;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Content {
    /// Of any program or of the grid model, oldest first. The last has the model in force.
    pub deploys: Vec<Deploy>,
    pub programs: Catalogue,
    pub(super) models: BTreeMap<ModelHash, Arc<GridModel>>,
    /// The last rows that patches have added to the grid model or taken from it, oldest first.
    pub patched: Arc<[PatchedRow]>,
    /// Kept apart from the grid model so that they outlast it. Later ones cover earlier ones.
    pub facts: Facts,
    /// By [key](Content::key_of). An entry means nothing for a device while some program claims that.
    pub dropped: BTreeMap<String, Arc<DroppedOutput>>,
    pub dropped_states: Drops,
    /// As operators have named them. The seats follow.
    pub keepers: Vec<Contact>,
    pub revoked: Vec<SignedRevocation>,
    pub revoked_operators: Vec<String>,
    /// The last revision that could change the plan.
    pub planned: Revision,
    /// The last change of facts that could move a device to another feeder.
    pub switched: Revision,
    pub lineage: Arc<Lineage>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Deploy {
    pub revision: Revision,
    pub(super) model: ModelHash,
    /// It changed the grid model, or it was of no program.
    pub is_of_the_grid: bool,
    /// It only dates the last of a run of patches. Like facts, those outlast a rollback, so the deploys before it have them too.
    pub is_patch: bool,
}

/// A hash of some cells of a row, and of whether they came or went.
pub type PatchedRow = u64;

/// A change with nothing left to decide.
#[derive(Clone, Serialize, Deserialize)]
pub enum Edit {
    /// With no model, the one in force stays.
    Deploy {
        programs: NewTexts,
        model: Option<Arc<GridModel>>,
    },
    /// A rollback or a removal. The grid model becomes that of the deploy with this revision, if there is one.
    Restore {
        programs: NewTexts,
        model_of: Option<Revision>,
    },
    /// The shadow of the program with this name.
    Promote(ProgramName),
    /// Restores a backup.
    Recover(Arc<Recovery>),
    /// A deploy of any kind, with what the operator said of the outputs that it drops.
    Leaving {
        deploy: Box<Edit>,
        /// Added to the end of the program that it deploys.
        rules: String,
        /// Each adds to any of its name, which one with no devices ends.
        dropped: Vec<Arc<DroppedOutput>>,
    },
    /// Of the program with this name.
    Shadow(ProgramName, Option<Arc<ProgramText>>),
    /// One row, or those of one file. They are alike but for their cells, and no two have the same key.
    Put(Vec<Arc<Fact>>),
    /// Ends one timed row before its time.
    Lift {
        relation: String,
        key: NamedRow,
        revision: Revision,
    },
    /// Of the lasting rows with this key, the grid models' among them, and with `all` of the timed ones too.
    Delete {
        delete: Arc<Fact>,
        all: bool,
    },
    /// Of the facts with these revisions.
    End(Vec<Revision>),
    Keepers(Vec<Contact>),
    Revoke(SignedRevocation),
    RevokeOperator(String),
    /// A deploy whose grid model is the one in force with this patch.
    Remodel {
        programs: NewTexts,
        patch: Arc<ModelPatch>,
    },
    /// Changes nothing, but gives a revision of its own to the plan that another build of the compiler makes.
    Replan,
    /// A deploy of any kind, with each device that it takes from a gateway, and that gateway's name.
    Moving {
        deploy: Box<Edit>,
        taken: Vec<(DeviceName, Arc<str>)>,
    },
    /// Of held devices, each as `table/id`.
    Release(Vec<String>),
    /// As `Moving`, for devices that leave the grid. Earlier builds put those there too.
    Removing {
        deploy: Box<Edit>,
        taken: Vec<(DeviceName, Arc<str>)>,
    },
    /// An operator's word on a command whose outcome is unknown. The device is as `table/id`.
    Settle {
        device: String,
        output: String,
        delivery: poletop_plan::write::Delivery,
    },
    /// Of some rows of the grid model.
    Patch {
        patch: Arc<ModelPatch>,
        rows: Vec<PatchedRow>,
    },
    /// Of revocations. Each signature has been checked.
    SignAgain(NewSignatures),
}

/// The few scopes and slices that one revision touches, out of thousands.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LineageChange {
    removed: Vec<u64>,
    added: Lineage,
}

impl Content {
    pub fn new(keepers: Vec<Contact>) -> Content {
        Content { keepers, ..Content::default() }
    }

    /// What an edit is saved as, if `next` is the first unused revision. A revocation begins a new generation of them,
    /// and a restore leaps.
    pub fn revision_for(&self, edit: &Edit, next: Revision) -> Revision {
        match edit {
            Edit::Revoke(_) => next.max(self.next_generation()),
            Edit::Recover(recovery) => next.max(recovery.revision),
            _ => next,
        }
    }

    /// Controllers accept only revisions below this, until there is another revocation.
    pub fn next_generation(&self) -> Revision {
        Revision::first_of(self.revoked.len() as u64 + 1)
    }

    pub fn revoked_names(&self) -> impl Iterator<Item = &str> {
        self.revoked.iter().filter_map(SignedRevocation::revoked)
    }

    /// Whether it has this one, on whoever's order.
    pub fn has_revocation(&self, revocation: &SignedRevocation) -> bool {
        self.revoked.iter().any(|it| it.is_of_the_same_as(revocation))
    }

    pub fn edit(&mut self, edit: Edit, revision: Revision) {
        if edit.changes_the_plan() {
            if self.planned.0 / FORGET_EVERY != revision.0 / FORGET_EVERY {
                self.forget_old_deletes();
            }
            self.planned = revision;
        }
        if self.changes_a_fact(&edit, |fact| self.is_switched_by(fact)) {
            self.switched = revision;
        }
        let model_in_force = self.deploys.last().map(|deploy| deploy.model).unwrap_or_default();
        match edit {
            Edit::Deploy { programs, model: None } => self.deploy(revision, programs, model_in_force),
            Edit::Deploy { programs, model: Some(model) } => {
                let hash = self.models.entry(model.hash).or_insert(model).hash;
                self.deploy(revision, programs, hash);
            }
            Edit::Remodel { programs, patch } => {
                let model = self.model().and_then(|in_force| in_force.patched_once(&patch));
                self.edit(Edit::Deploy { programs, model }, revision);
            }
            Edit::Patch { patch, rows } => self.patch(&patch, &rows, revision),
            Edit::Restore { programs, model_of } => {
                let old = self.deploys.iter().find(|deploy| Some(deploy.revision) == model_of);
                self.deploy(revision, programs, old.map_or(model_in_force, |old| old.model));
            }
            Edit::Recover(recovery) => self.recover(&recovery, revision),
            Edit::Promote(name) => {
                if let Some(shadow) = self.programs.shadows.remove(&name) {
                    self.deploy(revision, [(name, Some(shadow.text))].into(), model_in_force);
                }
            }
            Edit::Leaving { deploy, rules, dropped } => {
                self.edit(*deploy, revision);
                self.programs.append(revision, &rules);
                for output in dropped {
                    match output.devices.is_empty() {
                        true => drop(self.dropped.remove(&self.key_of(&output))),
                        false => self.leave(Arc::unwrap_or_clone(output)),
                    }
                }
            }
            Edit::Moving { deploy, .. } | Edit::Removing { deploy, .. } => self.edit(*deploy, revision),
            Edit::Release(_) | Edit::Settle { .. } => {}
            Edit::Shadow(name, Some(text)) => drop(self.programs.shadows.insert(name, Shadow { revision, text })),
            Edit::Shadow(name, None) => drop(self.programs.shadows.remove(&name)),
            Edit::Put(rows) => self.facts.put(rows),
            Edit::Lift { relation, key, revision } => self.facts.remove(&relation, &key, revision),
            Edit::Delete { delete, all } => self.facts.delete(&delete, all),
            Edit::End(ended) => self.facts.end(&ended),
            Edit::Keepers(keepers) => self.keepers = keepers,
            Edit::Revoke(revocation) => {
                self.revoked.push(revocation);
                // With no lineage, every part is of this revision, and so is newer than any that a thief made.
                self.lineage = Arc::default();
            }
            Edit::RevokeOperator(operator) => self.revoked_operators.push(operator),
            Edit::SignAgain(mut signatures) => {
                for revocation in &mut self.revoked {
                    if let Some(signature) = signatures.remove(&revocation.statement()) {
                        revocation.signature = signature;
                    }
                }
                // With no lineage, the next plan takes them to every site.
                self.lineage = Arc::default();
            }
            Edit::Replan => {}
        }
    }

    /// Whether its rows can move a device to another feeder.
    pub fn is_switched_by(&self, fact: &str) -> bool {
        self.programs.checked().iter().any(|program| program.switches_by(fact))
    }

    /// Whether the edit is of the rows of such a fact.
    pub fn changes_a_fact(&self, edit: &Edit, is_such: impl Fn(&str) -> bool) -> bool {
        match edit {
            Edit::Put(rows) => rows.first().is_some_and(|row| is_such(&row.relation)),
            Edit::Lift { relation, .. } => is_such(relation),
            Edit::Delete { delete, .. } => is_such(&delete.relation),
            Edit::End(ended) => {
                self.facts.lifetimes().any(|(_, it)| ended.contains(&it.revision) && is_such(&it.relation))
            }
            _ => false,
        }
    }

    /// Its name, unless an output of that name has been dropped at another table too.
    pub(super) fn key_of(&self, DroppedOutput { name, table, .. }: &DroppedOutput) -> String {
        let in_full = format!("{name} at {table}");
        let is_taken = self.dropped.get(name).is_some_and(|it| it.table != *table);
        if is_taken || self.dropped.contains_key(&in_full) { in_full } else { name.clone() }
    }

    /// Adds these devices to those that the output has left before.
    pub fn leave(&mut self, mut output: DroppedOutput) {
        let (key, new) = (self.key_of(&output), BTreeSet::from_iter(output.devices.iter().map(|it| it.id.clone())));
        let earlier = self.dropped.get(&key).into_iter().flat_map(|it| &it.devices);
        output.devices.extend(earlier.filter(|it| !new.contains(&it.id)).cloned());
        self.dropped.insert(key, Arc::new(output));
    }

    /// The last revision that could change which devices belong to a row: a deploy, or a switching.
    pub fn rewired(&self) -> Revision {
        self.deploys.last().map_or(Revision(0), |deploy| deploy.revision.max(self.switched))
    }

    pub fn new_grids(&self) -> Vec<Revision> {
        let pairs = self.deploys.iter().zip(self.deploys.iter().skip(1));
        pairs.filter(|(old, new)| old.model != new.model || new.is_patch).map(|(_, new)| new.revision).collect()
    }

    fn patch(&mut self, patch: &ModelPatch, rows: &[PatchedRow], revision: Revision) {
        let Some((_, old)) = self.in_force() else { return };
        let (base, Some(new)) = (old.hash, old.patched_once(patch)) else { return };
        self.deploys.iter_mut().filter(|deploy| deploy.model == base).for_each(|deploy| deploy.model = new.hash);
        self.deploys.pop_if(|last| last.is_patch);
        self.models.insert(new.hash, new.clone());
        self.add(Deploy { revision, model: new.hash, is_of_the_grid: true, is_patch: true });
        let most = MARKS_KEPT + new.bytes() / BYTES_FOR_A_MARK;
        let older = &self.patched[self.patched.len().saturating_sub(most)..];
        self.patched = [older, rows].concat().into();
    }

    /// Newest first.
    pub fn deploys_but_for_patches(&self) -> impl Iterator<Item = &Deploy> {
        self.deploys.iter().rev().filter(|deploy| !deploy.is_patch)
    }

    fn deploy(&mut self, revision: Revision, programs: NewTexts, model: ModelHash) {
        let is_of_the_grid = programs.is_empty() || self.deploys.last().is_none_or(|last| last.model != model);
        let before = self.programs.clone();
        self.programs.deploy(revision, programs);
        for declaration in dropped_by(&self.programs, &before) {
            self.dropped_states.extend([(declaration, revision)]);
            // With no lineage, the next plan takes that to every site, even if the state is back by then.
            self.lineage = Arc::default();
        }
        self.add(Deploy { revision, model, is_of_the_grid, is_patch: false });
    }

    fn add(&mut self, deploy: Deploy) {
        self.deploys.push(deploy);
        let models = |deploys: &[Deploy]| deploys.iter().map(|deploy| deploy.model).collect::<BTreeSet<_>>();
        while models(&self.deploys).len() > MODELS_KEPT {
            self.deploys.remove(0);
        }
        let oldest = self.deploys_but_for_patches().nth(DEPLOYS_KEPT - 1).unwrap_or(&self.deploys[0]).revision;
        // Several programs do not use up the grid model's rollback, as they do not each other's.
        let of_the_grid = self.deploys_but_for_patches().filter(|it| it.is_of_the_grid).nth(1).map(|it| it.revision);
        let first = of_the_grid.filter(|_| self.programs.in_force().count() > 1).unwrap_or(oldest);
        self.deploys.retain(|it| it.revision >= oldest || it.revision >= first && it.is_of_the_grid);
        self.programs.trim(oldest);
        let used = models(&self.deploys);
        self.models.retain(|hash, _| used.contains(hash));
    }

    pub fn model_of(&self, deploy: &Deploy) -> Option<&Arc<GridModel>> {
        self.models.get(&deploy.model)
    }

    /// A keeper whose snapshot an earlier release made may lack the others.
    pub fn is_kept_by_all(&self, deploy: &Deploy) -> bool {
        self.deploys.iter().rev().take(DEPLOYS_KEPT).any(|it| it.revision == deploy.revision)
    }

    /// Why this operator may do nothing, if so.
    pub fn bars(&self, operator: &str) -> Option<String> {
        self.revoked_operators.iter().any(|it| it == operator).then(|| format!("the operator {operator} is revoked"))
    }

    pub fn model_hashes(&self) -> Vec<ModelHash> {
        self.models.keys().copied().collect()
    }

    /// For a keeper that has these already.
    pub fn leave_out(&mut self, models: &[ModelHash]) {
        self.models.retain(|hash, _| !models.contains(hash));
    }

    pub fn add_model(&mut self, model: GridModel) {
        self.models.insert(model.hash, Arc::new(model));
    }

    /// Undoes [`Content::leave_out`], if `own` has what it takes.
    pub fn fill_in(&mut self, own: &Content) -> Option<()> {
        for Deploy { model, .. } in &self.deploys {
            let found = self.models.get(model).or(own.models.get(model))?.clone();
            self.models.insert(*model, found);
        }
        self.programs.share_with(&own.programs);
        Some(())
    }

    /// All that are kept for rollbacks.
    pub fn models(&self) -> impl Iterator<Item = &GridModel> {
        self.models.values().map(Arc::as_ref)
    }

    pub fn model(&self) -> Option<&GridModel> {
        self.models.get(&self.deploys.last()?.model).map(Arc::as_ref)
    }

    /// The [overview](Programs::overview) of the programs in force, and the grid model as it was deployed.
    pub fn open(&self) -> Result<(Program, Grid), Diagnostics> {
        let grid = self.grid()?;
        Ok((self.programs.linked()?.overview.clone(), grid))
    }

    fn grid(&self) -> Result<Grid, Diagnostics> {
        let help =
            "begin with `poletop deploy PROGRAM --grid DIR`, unless `poletop status` says that changes were lost";
        self.model()
            .ok_or_else(|| Diagnostic::error("the keepers have no program and grid model yet").help(help))?
            .grid()
    }

    /// The programs in force, and the grid model with all their facts.
    pub fn open_to_run(&self) -> Result<(&Programs, Grid), Diagnostics> {
        let (grid, linked) = (self.grid()?, self.programs.linked()?);
        Ok((&linked.programs, super::facts::apply(&linked.overview, grid, &self.facts)?))
    }

    /// The overview, and then each shadow.
    pub fn open_with_shadow(&self) -> Result<(Vec<Program>, Grid), Diagnostics> {
        let (program, grid) = self.open()?;
        let shadows = self.programs.shadows.values().filter_map(|it| it.text.checked().ok());
        Ok(([program].into_iter().chain(shadows).collect(), grid))
    }

    /// The overview alone, without the cost of reading the grid.
    pub fn overview(&self) -> Option<&Program> {
        self.model().and(Some(&self.programs.linked().ok()?.overview))
    }

    /// Whether a brief fact could have a lasting effect.
    pub fn remembers(&self) -> bool {
        let mut relations = self.overview().into_iter().flat_map(|program| &program.relations);
        relations.any(|it| matches!(it.role, Role::Hold | Role::State { .. }))
    }

    /// Nearly as it is encoded, without a walk over the facts and the lineage.
    pub fn bytes(&self) -> usize {
        let rest = Content { facts: Facts::default(), lineage: Arc::default(), ..self.clone() };
        encoded_size(&rest) + self.facts.totals.encoded_bytes + LINEAGE_ENTRY_BYTES * self.lineage.len()
    }
}

impl Edit {
    /// If only by the revision that some slices bear, so that keepers who have lost the edit are told so.
    pub fn changes_the_plan(&self) -> bool {
        !matches!(self, Edit::Shadow(..) | Edit::Settle { .. })
    }

    /// The relation and key of the one row that it is about.
    pub fn key(&self) -> Option<(&str, &NamedRow)> {
        match self {
            Edit::Put(rows) if rows.len() == 1 => Some((&rows[0].relation, &rows[0].key)),
            Edit::Lift { relation, key, .. } => Some((relation, key)),
            Edit::Delete { delete, .. } => Some((&delete.relation, &delete.key)),
            _ => None,
        }
    }

    pub fn is_a_put_or_a_delete(&self) -> bool {
        matches!(self, Edit::Put(_) | Edit::Lift { .. } | Edit::Delete { .. })
    }

    pub fn is_rollback(&self) -> bool {
        match self {
            Edit::Leaving { deploy, .. } | Edit::Moving { deploy, .. } | Edit::Removing { deploy, .. } => {
                deploy.is_rollback()
            }
            _ => matches!(self, Edit::Restore { .. }),
        }
    }

    pub fn is_deploy(&self) -> bool {
        matches!(
            self,
            Edit::Deploy { .. }
                | Edit::Remodel { .. }
                | Edit::Patch { .. }
                | Edit::Restore { .. }
                | Edit::Promote(_)
                | Edit::Recover(_)
                | Edit::Leaving { .. }
                | Edit::Moving { .. }
                | Edit::Removing { .. }
        )
    }
}

impl LineageChange {
    pub fn between(old: &Lineage, new: &Lineage) -> LineageChange {
        let mut change = LineageChange::default();
        for hash in changed_keys(old, new) {
            match new.get(&hash) {
                Some(&since) => drop(change.added.insert(hash, since)),
                None => change.removed.push(hash),
            }
        }
        change
    }

    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    pub fn apply(self, lineage: &mut Lineage) {
        for hash in self.removed {
            lineage.remove(&hash);
        }
        lineage.extend(self.added);
    }
}
