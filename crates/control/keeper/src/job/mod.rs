//! The slow work, done off the keeper's thread: judging a change, compiling, and sealing.

mod addresses;
mod before;
mod decide;
mod departures;
mod halting;
mod leaving;
mod moving;
mod narrowing;
mod patching;
mod releasing;
mod restoring;
mod returning;
mod sealing;
mod sharing;
mod sheets;
mod shelving;
mod stopping;
mod stranding;
mod transfer;
mod trial;
mod unclaimed;
mod undoing;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_compiler::explain::{LinkModel, Together};
use poletop_compiler::{Options, Plan};
use poletop_language::leave::is_unwritten;
use poletop_language::{Diagnostics, Model, Program};
use poletop_plan::kept::SavedState;
use poletop_plan::{Contact, OperatorRevocation, ProgramName, Revision, SealedSlice, Slice};
use serde::{Deserialize, Serialize};

use self::before::Before;
pub(crate) use self::decide::Judge;
use self::decide::{doubt_of_revoking, locate_keepers, needless_deletes, uncovered};
pub(crate) use self::departures::revoked_gateways_brought_back;
use self::departures::{departures, hostless};
pub use self::sealing::Sealed;
use self::sealing::Sealer;
use self::sheets::FactSheets;
pub use self::shelving::Shelved;
pub(crate) use self::shelving::{ALL_BUT_ORDERS, consent_to, loss_of_effect, shelved_or_released};
pub use self::transfer::Transfer;
pub use self::trial::check_central_run;
use self::trial::{Trials, is_remade};
use crate::footprint::Size;
use crate::ledger::{Content, DroppedOutput, Edit, LineageChange, Succession, successions};
use crate::overrides::{Outline, growth};
use crate::signing_again::{from_hex, sign_those_of_operators};
use crate::{Change, Request, Seal};

const UNTRIED: &str = "warning: this program ranks rows, and so as not to hold up the rollback it was not tried on today's \
    facts. If a rank has grown too large, nobody can look at what rests on it: `watch`, `why` and the alarms then say so.\n";

/// The fields that serde skips are large, and [`Transfer`] carries them.
#[derive(Serialize, Deserialize)]
pub struct Job {
    #[serde(skip)]
    pub(crate) task: Task,
    #[serde(skip)]
    pub(crate) content: Arc<Content>,
    /// What the first change would be saved as.
    pub(crate) revision: Revision,
    /// On the keepers' clock.
    pub(crate) time: Duration,
    #[serde(skip, default = "transfer::no_seal")]
    pub(crate) seal: Seal,
    /// Of an earlier revision in the same log. Most will do again.
    #[serde(skip)]
    pub(crate) sealed: Sealed,
    /// The titles of the warnings about what is in force.
    pub(crate) warned: Vec<String>,
    /// Each with its revision.
    pub(crate) operator_revocations: Vec<(Revision, OperatorRevocation)>,
    /// For a restore: the leader's calendar, and as much of its history as is needed, oldest first.
    pub(crate) unix_s: u64,
    pub(crate) history: Vec<crate::Record>,
    /// Those that a deploy could give more devices.
    pub(crate) overrides: Vec<Outline>,
    pub(crate) has_a_stop: bool,
    pub(crate) is_beside: bool,
}

/// What is kept from one job to the next, so that each does only what its change calls for.
#[derive(Default)]
pub struct Planner {
    sheets: FactSheets,
    compiler: poletop_compiler::Planner,
    sealer: Sealer,
}

impl Planner {
    /// How many gateways the last plan's new slices have. A simulation charges for a job by that.
    pub fn gateways_planned(&self) -> usize {
        self.sealer.gateways_sealed
    }

    /// For tests, as if of another build.
    pub fn with_fan_in(fan_in: usize) -> Planner {
        Planner { compiler: poletop_compiler::Planner::with_fan_in(fan_in), ..Planner::default() }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) enum Task {
    /// Makes the plan of what is saved already.
    #[default]
    Plan,
    /// Accepts the first few, or refuses the very first. If there are several, all are of facts.
    Changes(#[serde(with = "transfer::as_json")] Vec<Request>),
    /// Of the facts with these revisions.
    End(Vec<Revision>),
    /// Makes the plan of what is saved already, as a new revision.
    Replan,
    /// Deploys a halted program again, if it can run.
    Resume,
}

/// What a job is for, from what is most easily refused to what cannot be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// A program or a grid model that is not known to compile in good time.
    NewProgram,
    PutFile,
    Put,
    Delete,
    /// Any other change, such as a rollback or a revocation.
    Upkeep,
    /// What follows from the changes that are saved already.
    Saved,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Compiled {
    /// The job judged a shadow program.
    pub(crate) is_of_a_shadow: bool,
    pub(crate) result: Result<Product, String>,
    /// It could not be run to its end, so the same job may succeed another time.
    pub(crate) was_cut_short: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Product {
    pub edits: Vec<Edit>,
    pub lineage: LineageChange,
    pub keepers: Vec<Contact>,
    /// `None` if the plan stays as it is.
    #[serde(skip)]
    pub slices: Option<Sealed>,
    /// Whether all of the plan was compiled for it.
    pub is_afresh: bool,
    pub warnings: String,
    /// For a deploy, the titles of all its warnings, old and new.
    pub warned: Vec<String>,
    /// The devices that lose their last claims.
    pub left: Vec<DroppedOutput>,
    /// The states that it drops, and that other programs declare too.
    pub successions: Vec<Succession>,
    /// What the devices that it removes from the grid are owed.
    pub debts: Vec<SavedState>,
    /// For a deploy, the pieces that overrides will gain by it.
    pub gained_by_overrides: Size,
    /// It was judged while no stop was in force, and must be judged again if one is.
    pub assumes_no_stop: bool,
    /// Its line of the history, if it is a deploy that nobody asked for. That must be saved before what the job was for.
    pub of_the_keepers: Option<String>,
    /// Why the boards cannot keep the promises with the plan, if they cannot. Only the job itself reads it.
    #[serde(skip)]
    pub unfit: Diagnostics,
}

impl Compiled {
    /// Whether the job took about as long as making its plan from nothing would.
    pub fn is_afresh(&self) -> bool {
        self.result.as_ref().is_ok_and(|product| product.is_afresh)
    }
}

impl Job {
    /// The same for all keepers that are to plan the same saved revision; `None` for a job that judges a change.
    pub fn fingerprint(&self) -> Option<blake3::Hash> {
        let content = matches!(self.task, Task::Plan).then(|| postcard::to_stdvec(&self.content))?;
        Some(blake3::hash(&content.ok()?))
    }

    /// Such a job may run beside one other, and must not delay it.
    pub fn is_of_a_shadow(&self) -> bool {
        self.is_beside
    }

    pub fn work(&self) -> Work {
        let changes = match &self.task {
            Task::Changes(changes) => changes,
            Task::Resume => return Work::NewProgram,
            _ => return Work::Saved,
        };
        let work = |request: &Request| match request.change {
            Change::Deploy { .. } | Change::Shadow { .. } => Work::NewProgram,
            Change::PutFile { .. } | Change::PatchGrid { .. } => Work::PutFile,
            Change::Put { .. } => Work::Put,
            Change::Delete { .. } => Work::Delete,
            _ => Work::Upkeep,
        };
        changes.iter().map(work).min().unwrap_or(Work::Saved)
    }

    /// The result of a job that could not be run to its end. Its first change is refused for this reason.
    pub fn failed(&self, reason: String) -> Compiled {
        Compiled { is_of_a_shadow: self.is_of_a_shadow(), result: Err(reason), was_cut_short: true }
    }

    /// The same job always gives the same result, with any planner. It is much quicker with the one that the job
    /// before it had.
    pub fn run(mut self, planner: &mut Planner) -> Compiled {
        let is_of_a_shadow = self.is_of_a_shadow();
        let product = match std::mem::replace(&mut self.task, Task::Plan) {
            Task::Plan => self.produce(&[], planner),
            Task::Changes(changes) if changes.iter().any(|it| it.change.is_a_restore()) => {
                self.restore(&changes[0], planner)
            }
            Task::Changes(changes) => {
                if let [Request { id, change: Change::RevokeOperator { operator }, signature, .. }] = &changes[..] {
                    let (operator, request, signature) = (operator.clone(), id.clone(), signature.clone());
                    self.operator_revocations
                        .push((self.revision, OperatorRevocation { operator, request, signature }));
                }
                if let [Request { change: Change::SignAgain { signatures }, .. }] = &changes[..] {
                    sign_those_of_operators(&mut self.operator_revocations, &from_hex(signatures));
                }
                let must_fit = changes.iter().any(|request| request.change.must_fit());
                let terms = changes.first().and_then(|request| request.change.terms());
                let product = self.decide(changes, planner).and_then(|edits| self.produce_most(&edits, planner));
                product.and_then(|it| {
                    let is_unasked = |output: &&DroppedOutput| {
                        terms.as_ref().is_some_and(|it| !is_unwritten(&it.leave, &output.name))
                    };
                    let mut refusals = Diagnostics(it.left.iter().filter(is_unasked).map(unclaimed::refusal).collect());
                    refusals.0.extend(it.unfit.0.iter().filter(|_| must_fit).cloned());
                    if refusals.is_empty() { Ok(it) } else { Err(refusals) }
                })
            }
            Task::End(facts) => self.produce_most(&[Edit::End(facts)], planner),
            Task::Resume => self.resume(planner),
            Task::Replan => self.produce(&[Edit::Replan], planner),
        };
        let product = product.map(|it| Product { gained_by_overrides: self.gained_by_overrides(&it.edits), ..it });
        Compiled { is_of_a_shadow, result: product.map_err(|refusal| refusal.to_string()), was_cut_short: false }
    }

    fn gained_by_overrides(&self, edits: &[Edit]) -> Size {
        let deploy = edits.iter().find(|edit| edit.is_deploy() && !self.overrides.is_empty());
        let gained = |edit: &Edit| growth(&self.overrides, &self.content, &self.after(edits), edit.is_rollback());
        deploy.and_then(gained).unwrap_or_default()
    }

    /// As many as can share a compile. One that is refused, or that would hide an earlier one from the compiler, ends them.
    fn decide(&self, changes: Vec<Request>, planner: &mut Planner) -> Result<Vec<Edit>, Diagnostics> {
        let mut edits: Vec<Edit> = Vec::new();
        for (change, revision) in changes.into_iter().zip(self.revisions()) {
            let judge = Judge { content: &self.after(&edits), revision, time: self.time };
            match judge.decide(change, &mut planner.compiler) {
                Ok(edit) if edits.iter().all(|earlier| earlier.key() != edit.key()) => edits.push(edit),
                Err(refusal) if edits.is_empty() => return Err(refusal),
                _ => break,
            }
        }
        Ok(edits)
    }

    /// The compiler does not say which of them it refuses, so they are halved until it takes them or only one is left.
    fn produce_most(&self, edits: &[Edit], planner: &mut Planner) -> Result<Product, Diagnostics> {
        match self.produce(edits, planner) {
            Err(_) if edits.len() > 1 => self.produce_most(&edits[..edits.len() / 2], planner),
            result => result.or_else(|refusal| self.halt_for(&edits[0], refusal, planner)),
        }
    }

    fn revisions(&self) -> impl Iterator<Item = Revision> {
        (self.revision.0..).map(Revision)
    }

    fn after(&self, edits: &[Edit]) -> Content {
        let mut content = (*self.content).clone();
        for (edit, next) in edits.iter().zip(self.revisions()) {
            content.edit(edit.clone(), content.revision_for(edit, next));
        }
        content
    }

    fn produce(&self, edits: &[Edit], planner: &mut Planner) -> Result<Product, Diagnostics> {
        let mut content = self.after(edits);
        let mut product = Product { edits: edits.to_vec(), keepers: locate_keepers(&content)?, ..Product::default() };
        match edits {
            [Edit::Shadow(name, Some(_))] => {
                // It is tried as if promoted, and the plan is thrown away.
                content.edit(Edit::Promote(name.clone()), self.revision);
                let mut warnings = compile(&content)?.warnings;
                warnings.0.extend(content.programs.linked()?.programs.warnings.0.iter().cloned());
                product.warnings = self.news(warnings, &content);
            }
            [Edit::Shadow(_, None) | Edit::Settle { .. }] => {}
            // These must be saved even if this keeper could not compile what is in force.
            [Edit::RevokeOperator(_) | Edit::Release(_)] if self.sealed.is_empty() => {}
            _ => {
                let could_leave_any = unclaimed::could_leave_any(edits, [&self.content, &content]);
                let must_heed_a_stop = edits.iter().any(|it| it.is_deploy() || it.is_a_put_or_a_delete());
                product.assumes_no_stop = must_heed_a_stop && !self.has_a_stop;
                let is_stopped = must_heed_a_stop && self.has_a_stop;
                let before = (could_leave_any || is_stopped).then(|| Before::of(&self.content, planner)).flatten();
                let ((overview, model), options) = (content.open()?, options(&content));
                let grid = planner.sheets.apply(&overview, model, &content.facts)?;
                let catalogue = content.programs.clone();
                let programs = &catalogue.linked()?.programs;
                let trials = Trials::of(edits, &grid, &self.content, &content);
                let of_a_batch = |program: &ProgramName, model: &Model| {
                    trials.weigh(program, model);
                    Ok(())
                };
                let (plan, _) = rayon::join(
                    || planner.compiler.plan_all(programs, &grid, &options, &of_a_batch),
                    || trials.verdict(),
                );
                let (mut plan, mut blindness) = (plan?, String::new());
                if let Err(errors) = trials.verdict() {
                    if !self.may_blind(edits) {
                        return Err(errors);
                    }
                    blindness =
                        format!("warning: nobody can look at what rests on this rule until it is mended:\n{errors}");
                }
                if let Some(before) = before.as_ref().filter(|_| could_leave_any) {
                    product.left = unclaimed::left(&before.compare(plan), &content, &grid);
                }
                if !product.left.is_empty() {
                    product.left.iter().for_each(|output| content.leave(output.clone()));
                    plan = planner.compiler.plan_all(programs, &grid, &self::options(&content), &|_, _| Ok(()))?;
                }
                if let Some(before) = before.filter(|_| is_stopped) {
                    let is_of_a_fact = edits.iter().any(Edit::is_a_put_or_a_delete);
                    stopping::check(&before.compare(plan), &grid, if is_of_a_fact { programs } else { &[] })?;
                }
                let lot = if let [Edit::RevokeOperator(operator)] = edits { Some(operator.as_str()) } else { None };
                let (mut entries, mut lineage) = (plan.entries.clone(), plan.lineage.clone());
                for witness in plan.witnesses(options.revision, lot).into_iter().filter(|_| !edits.is_empty()) {
                    entries[&plan.slices[witness.place].label.site].revision = options.revision;
                    lineage.insert(witness.hash, options.revision);
                }
                product.lineage = LineageChange::between(&content.lineage, &lineage);
                let (sealed, oversized) =
                    planner.sealer.seal(plan, entries, &self.sealed, |it| self.seal(it, &content));
                // What is saved already must be planned, and shutting a thief out must never be refused for this.
                if !matches!(
                    edits,
                    [] | [Edit::Replan
                        | Edit::Revoke(_)
                        | Edit::RevokeOperator(_)
                        | Edit::SignAgain(_)
                        | Edit::Release(_)
                        | Edit::Keepers(_)]
                ) {
                    oversized.map_or(Ok(()), Err)?;
                }
                product.slices = Some(sealed);
                product.unfit = plan.unfit.clone();
                if edits.iter().any(Edit::is_deploy) {
                    let mut warnings = plan.warnings.clone();
                    // This walks the whole grid, so a patch is spared it.
                    let is_summed = plan.unfit.is_empty() && !matches!(edits, [Edit::Patch { .. }]);
                    if let Some(sum) =
                        is_summed.then(|| Together::new(programs, plan, None, LinkModel::STANDARD)).flatten()
                    {
                        warnings.0.extend(sum.warnings().0);
                        product.unfit = sum.unfit();
                    }
                    warnings.0.extend(programs.warnings.0.iter().cloned());
                    warnings
                        .0
                        .extend(plan.unclaimed(programs, &grid).0.into_iter().filter(|_| content.dropped.is_empty()));
                    product.successions = successions(self.content.programs.checked(), programs);
                    product.debts = self.debts(edits);
                    product.warned = warnings.0.iter().map(|warning| warning.title.clone()).collect();
                    product.warnings = self.news(warnings, &content);
                } else {
                    let mut warnings = plan.warnings.clone();
                    warnings.0.retain(|warning| plan.unfit.0.iter().any(|error| error.title == warning.title));
                    if let [Edit::Revoke(revocation)] = edits
                        && let Some(name) = revocation.revoked()
                    {
                        warnings.0.extend(doubt_of_revoking(&content, name));
                        warnings.0.extend(hostless(&plan.slices));
                    }
                    warnings.0.extend(halting::halted_readers(&content, edits));
                    warnings.0.extend(uncovered(&content, edits));
                    warnings.0.extend(needless_deletes(&self.content, edits));
                    product.warnings = warnings.to_string();
                }
                product.warnings += &blindness;
                product
                    .warnings
                    .extend(product.left.iter().map(|it| format!("warning: {}\n", unclaimed::in_words(it))));
                let is_untried =
                    |it: &Program| poletop_compiler::has_a_sort(it) && is_remade(it, &self.content, &content);
                if edits.iter().any(Edit::is_rollback) && programs.iter().any(is_untried) {
                    product.warnings += UNTRIED;
                }
                product.is_afresh = planner.compiler.kept_scopes() == 0;
            }
        }
        Ok(product)
    }

    fn debts(&self, edits: &[Edit]) -> Vec<SavedState> {
        let programs = self.content.programs.checked().iter();
        let bounded = LazyCell::new(|| BTreeSet::from_iter(programs.flat_map(Program::outputs_with_own_bounds)));
        let is_overridden = self.has_a_stop || !self.overrides.is_empty();
        moving::debts(edits, &self.sealed, |output| is_overridden || bounded.contains(output))
    }

    /// Whether these are saved even if the inspector could not run what they leave. If that is so already,
    /// it may take many changes to mend that.
    fn may_blind(&self, edits: &[Edit]) -> bool {
        !edits.iter().any(Edit::is_deploy)
            && self
                .content
                .open_to_run()
                .is_ok_and(|(all, grid)| all.iter().any(|it| check_central_run(it, &grid).is_err()))
    }

    /// The same warnings after each change would only teach operators to ignore them.
    fn news(&self, mut warnings: Diagnostics, content: &Content) -> String {
        warnings.0.retain(|warning| !self.warned.contains(&warning.title));
        warnings.0.extend(departures(&self.content, content));
        warnings.to_string()
    }

    fn seal(&self, slice: Slice, content: &Content) -> SealedSlice {
        // A slice is the same whenever it is sealed, so it has none that is later than itself.
        let earlier = self.operator_revocations.iter().filter(|(since, _)| *since <= slice.label.revision);
        let operators = Vec::from_iter(earlier.map(|(_, revocation)| revocation));
        let (revocations, drops) = (content.revoked.clone(), content.dropped_states.clone());
        Slice { revocations, drops, ..slice }.seal_with(&operators, &*self.seal)
    }
}

pub(crate) fn compile(content: &Content) -> Result<Plan, Diagnostics> {
    let (programs, grid) = content.open_to_run()?;
    poletop_compiler::compile_all(programs, &grid, &options(content))
}

fn options(content: &Content) -> Options {
    Options {
        revision: content.planned,
        lineage: (*content.lineage).clone(),
        keepers: content.keepers.iter().map(|keeper| keeper.name.to_string()).collect(),
        dropped: content.dropped.values().cloned().collect(),
        revoked: content.revoked_names().map(str::to_owned).collect(),
    }
}
