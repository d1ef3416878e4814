//! The slow work, done off the keeper's thread: judging a change, compiling, and sealing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_compiler::{Options, Plan};
use poletop_language::{Diagnostic, Diagnostics, Grid, NamedRow};
use poletop_plan::{Contact, Revision, Revocation, SealedSlice, Slice};
use rayon::prelude::*;

use crate::ledger::facts::{self, declared_facts, key_of};
use crate::ledger::{Content, Edit, Fact, GridModel, LineageChange};
use crate::{Change, Seal};

pub struct Job {
    pub(crate) task: Task,
    pub(crate) content: Arc<Content>,
    /// What a change would be saved as.
    pub(crate) revision: Revision,
    /// On the keepers' clock.
    pub(crate) time: Duration,
    pub(crate) seal: Seal,
    /// Of an earlier revision in the same log. Most will do again.
    pub(crate) sealed: Arc<[SealedSlice]>,
    /// The titles of the warnings about what is in force.
    pub(crate) warned: Vec<String>,
}

pub(crate) enum Task {
    /// Makes the plan of what is saved already.
    Plan,
    Change(Change),
    /// Of the facts with these revisions.
    End(Vec<Revision>),
}

#[derive(Clone)]
pub struct Compiled(pub(crate) Result<Product, String>);

#[derive(Clone)]
pub(crate) struct Product {
    pub edit: Option<Edit>,
    pub lineage: LineageChange,
    pub keepers: Vec<Contact>,
    /// `None` if the plan stays as it is.
    pub slices: Option<Arc<[SealedSlice]>>,
    pub warnings: String,
    /// For a deploy, the titles of all its warnings, old and new.
    pub warned: Vec<String>,
}

impl Job {
    /// The same for all keepers that are to plan the same saved revision; `None` for a job that judges a change.
    pub fn fingerprint(&self) -> Option<blake3::Hash> {
        let content = matches!(self.task, Task::Plan).then(|| postcard::to_stdvec(&self.content))?;
        Some(blake3::hash(&content.ok()?))
    }

    /// The same job always gives the same result.
    pub fn run(mut self) -> Compiled {
        let edit = match std::mem::replace(&mut self.task, Task::Plan) {
            Task::Plan => Ok(None),
            Task::Change(change) => self.decide(change).map(Some),
            Task::End(facts) => Ok(Some(Edit::End(facts))),
        };
        Compiled(edit.and_then(|edit| self.produce(edit)).map_err(|refusal| refusal.to_string()))
    }

    fn produce(&self, edit: Option<Edit>) -> Result<Product, Diagnostics> {
        let mut content = (*self.content).clone();
        if let Some(edit) = &edit {
            content.edit(edit.clone(), self.revision);
        }
        let keepers = locate_keepers(&content)?;
        if let Some(Edit::Shadow(shadow)) = &edit {
            // It is tried as if promoted, and the plan is thrown away.
            content.edit(Edit::Promote, self.revision);
            let warnings = if shadow.is_some() { self.news(compile(&content)?.warnings) } else { String::new() };
            let (lineage, warned) = Default::default();
            return Ok(Product { edit, lineage, keepers, slices: None, warnings, warned });
        }
        let plan = compile(&content)?;
        let lineage = LineageChange::between(&content.lineage, &plan.lineage);
        let warnings = if edit.as_ref().is_some_and(Edit::is_deploy) { plan.warnings } else { Diagnostics::default() };
        let warned = warnings.0.iter().map(|warning| warning.title.clone()).collect();
        let slices = Some(self.seal_all(&plan.slices));
        Ok(Product { edit, lineage, keepers, slices, warnings: self.news(warnings), warned })
    }

    /// The same warnings after each change would only teach operators to ignore them.
    fn news(&self, mut warnings: Diagnostics) -> String {
        warnings.0.retain(|warning| !self.warned.contains(&warning.title));
        warnings.to_string()
    }

    fn seal_all(&self, slices: &[Slice]) -> Arc<[SealedSlice]> {
        let before: BTreeMap<_, _> = self.sealed.iter().map(|sealed| (sealed.label.site, sealed)).collect();
        let mut revoked = slices.first().map(|slice| slice.revoked.clone()).unwrap_or_default();
        if !revoked.controllers.is_empty() {
            revoked.seal = (self.seal)(&Revocation::text(&revoked.controllers));
        }
        let seal = |slice: &Slice| match before.get(&slice.label.site) {
            Some(&sealed) if sealed.label == slice.label => sealed.clone(),
            _ => Slice { revoked: revoked.clone(), ..slice.clone() }.seal(&*self.seal),
        };
        slices.par_iter().map(seal).collect::<Vec<_>>().into()
    }

    fn decide(&self, change: Change) -> Result<Edit, Diagnostics> {
        let content = &self.content;
        match change {
            Change::Deploy { program: None, grid: None } => refuse("a deploy needs a program, a grid model, or both"),
            Change::Deploy { program, grid } => {
                let program = program.map(Arc::new).or(content.deploys.last().map(|deploy| deploy.program.clone()));
                let Some(program) = program else { return refuse("the first deploy needs a program") };
                let is_new = |model: &GridModel| content.model().is_none_or(|in_force| in_force.hash != model.hash);
                Ok(Edit::Deploy { program, model: grid.map(GridModel::new).filter(is_new).map(Arc::new) })
            }
            Change::Put { relation, row, for_s } => self.put(relation, row, for_s),
            Change::Delete { relation, row } => self.delete(relation, &row),
            Change::Rollback { to } => self.roll_back(to.map(Revision)),
            Change::Shadow { program } => Ok(Edit::Shadow(Some(Arc::new(program)))),
            Change::Promote | Change::Drop if content.shadow.is_none() => refuse("there is no shadow program"),
            Change::Promote => Ok(Edit::Promote),
            Change::Drop => Ok(Edit::Shadow(None)),
            Change::ReplaceKeeper { old, new } => self.replace_keeper(&old, &new),
            Change::Revoke { controller } => self.revoke(controller),
        }
    }

    fn put(&self, relation: String, row: NamedRow, for_s: Option<u32>) -> Result<Edit, Diagnostics> {
        let (program, model) = self.content.open()?;
        model.put(&program, &relation, &row)?;
        let key = declared_facts(&program)
            .find(|fact| fact.name == relation)
            .map(|fact| key_of(fact, &row))
            .unwrap_or_default();
        let ends = for_s.map(|seconds| self.time.saturating_add(Duration::from_secs(seconds.into())));
        Ok(Edit::Fact(Arc::new(Fact { revision: self.revision, relation, key, row: Some(row), ends })))
    }

    fn delete(&self, relation: String, row: &NamedRow) -> Result<Edit, Diagnostics> {
        let (program, model) = self.content.open()?;
        let declared = declared_facts(&program).find(|fact| fact.name == relation);
        // A row that was put under an earlier program can still be taken back.
        let names =
            |fact: &&Arc<Fact>| fact.relation == relation && fact.key.iter().all(|(c, v)| row.get(c) == Some(v));
        if let (None, Some(fact)) = (declared, self.content.facts.iter().find(names)) {
            return Ok(Edit::Forget { relation, key: fact.key.clone() });
        }
        let without = model.delete(&program, &relation, row)?;
        let key = declared.map(|fact| key_of(fact, row)).unwrap_or_default();
        let rows = |grid: &Grid| grid.sheets.get(&relation).map_or(0, |sheet| sheet.row_count());
        if rows(&without) < rows(&model) {
            return Ok(Edit::Fact(Arc::new(Fact { revision: self.revision, relation, key, row: None, ends: None })));
        }
        Ok(Edit::Forget { relation, key })
    }

    fn roll_back(&self, to: Option<Revision>) -> Result<Edit, Diagnostics> {
        let mut deploys = self.content.deploys.iter().rev().map(|deploy| deploy.revision);
        let found = match to {
            None => deploys.nth(1),
            Some(to) if to >= self.revision => return refuse(format!("there is no revision {to} yet")),
            Some(to) => deploys.find(|&deployed| deployed <= to),
        };
        match (found, self.content.deploys.first()) {
            (Some(deployed), _) => Ok(Edit::Restore(deployed)),
            (None, Some(oldest)) => refuse(format!("the keepers have no deploy before revision {}", oldest.revision)),
            (None, None) => refuse("nothing has been deployed yet"),
        }
    }

    fn replace_keeper(&self, old: &str, new: &str) -> Result<Edit, Diagnostics> {
        let mut keepers = self.content.keepers.clone();
        if keepers.iter().any(|keeper| &*keeper.name == new) {
            return refuse(format!("{new} is a keeper already"));
        }
        let Some(seat) = keepers.iter_mut().find(|keeper| &*keeper.name == old) else {
            return refuse(format!("{old} is not a keeper"));
        };
        let (_, model) = self.content.open()?;
        if controller_cell(&model, new, "kind") != Some("substation") {
            return refuse(format!("{new} is not a substation controller of the grid model, so it cannot be a keeper"));
        }
        seat.name = new.into();
        Ok(Edit::Keepers(keepers))
    }

    fn revoke(&self, controller: String) -> Result<Edit, Diagnostics> {
        if self.content.revoked.contains(&controller) {
            return refuse(format!("{controller} is revoked already"));
        }
        // A slip of the finger must not pass for success while the stolen board is still at large.
        if controller_cell(&self.content.open()?.1, &controller, "id").is_none() {
            return refuse(format!("the grid model has no controller {controller}"));
        }
        Ok(Edit::Revoke(controller))
    }
}

/// The keepers at their addresses in the grid model, which must not strand any of them.
fn locate_keepers(content: &Content) -> Result<Vec<Contact>, Diagnostics> {
    let (_, model) = content.open()?;
    let locate = |Contact { name, address: before }: &Contact| {
        if controller_cell(&model, name, "id").is_none() || content.revoked.iter().any(|revoked| **revoked == **name) {
            let error = Diagnostic::error(format!("{name} is a keeper, so it cannot be retired or revoked"));
            return Err(error.help(format!("first `poletop keeper replace {name} OTHER`")).into());
        }
        let address = controller_cell(&model, name, "address").unwrap_or("");
        if address.is_empty() && !before.is_empty() {
            let error = Diagnostic::error(format!("controller.csv gives no address for the keeper {name}"));
            return Err(error.help("run `poletop init` on this grid, and deploy the copy that it writes").into());
        }
        Ok(Contact { name: name.clone(), address: address.into() })
    };
    content.keepers.iter().map(locate).collect()
}

pub(crate) fn compile(content: &Content) -> Result<Plan, Diagnostics> {
    let (program, model) = content.open()?;
    let options = Options {
        revision: content.planned,
        lineage: (*content.lineage).clone(),
        keepers: content.keepers.iter().map(|keeper| keeper.name.to_string()).collect(),
        revoked: content.revoked.clone(),
    };
    poletop_compiler::compile(&program, &facts::apply(&program, model, &content.facts)?, &options)
}

fn controller_cell<'a>(model: &'a Grid, controller: &str, column: &str) -> Option<&'a str> {
    let sheet = model.sheets.get("controller")?;
    let id = sheet.column("id")?;
    let row = (0..sheet.row_count()).find(|&row| sheet.cell(row, id) == controller)?;
    Some(sheet.cell(row, sheet.column(column)?))
}

fn refuse<T>(reason: impl Into<String>) -> Result<T, Diagnostics> {
    Err(Diagnostic::error(reason).into())
}
