//! The ledger at one moment, as operators read it.

use std::sync::Arc;
use std::time::Duration;

use poletop_compiler::Plan;
use poletop_language::{Diagnostics, Grid, NamedRow, Program, Programs};
use poletop_plan::{ProgramName, Remit, Revision, SealedSlice};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::facts::{Layer, Stack};
use super::{Bounds, Catalogue, Content, DroppedOutput, Edit, Edition, Ledger, Line, facts};
use crate::job::{Judge, Shelved};
use crate::overrides::{Orders, escaped, overruled_anew};
use crate::target::Target;
use crate::{Change, ProgramText, Request, SavedSchedules};

/// It shares nearly all its memory with the ledger. Working through it is for another thread than the keeper's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub revision: Revision,
    /// This keeper has had this revision for so long that every live site should have it too.
    pub due: Revision,
    /// Names the copy of the log that it is from. Within one copy a revision always means the same. A keeper that has
    /// restarted may have changes that were never saved, and their revisions are then used again.
    #[serde(default)]
    pub copy: u64,
    /// Saved changes have been lost, and no deploy has answered that. The controllers run something newer than this.
    #[serde(default)]
    pub has_lost_changes: bool,
    /// The highest revision that a controller is then known to have seen.
    #[serde(skip)]
    pub lost_up_to: Option<Revision>,
    /// With any that have been passed on, and are not known to be saved.
    #[serde(skip)]
    pub overrides: Arc<Bounds>,
    /// Whether they may yet have to cover devices that the last deploy or switching has brought to their rows.
    #[serde(default)]
    pub are_overrides_spreading: bool,
    /// When each program's deploys were saved, by the leader's calendar, as far as the history still has them.
    #[serde(default)]
    deployed_unix_s: Vec<(Revision, u64)>,
    /// The records of overrides and lifts that are saved, and get their revisions once a compile has ended.
    #[serde(skip)]
    pub unnumbered: Vec<Record>,
    /// Another process is not sent them.
    #[serde(skip)]
    pub schedules: SavedSchedules,
    /// The names of those that have any rows.
    #[serde(default)]
    scheduled: Vec<String>,
    #[serde(skip)]
    pub(crate) content: Arc<Content>,
    /// The slices of the plan in force. There are none if this keeper has yet to compile it.
    #[serde(skip)]
    pub(crate) sealed: crate::job::Sealed,
    #[serde(skip)]
    history: Vec<Arc<Line>>,
    #[serde(skip)]
    certificates: Vec<Arc<[u8]>>,
    time: Duration,
}

/// One line of the audit trail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    pub revision: u64,
    /// The revision of the record before it, or 0. Revisions jump at a revocation or a loss, so this is how to tell
    /// that no record is missing.
    #[serde(default)]
    pub previous: u64,
    /// By the leader's calendar, which nothing checks.
    pub unix_s: u64,
    /// Empty for what the keepers did by themselves.
    pub operator: String,
    pub what: String,
    /// What the operator signed.
    pub statement: String,
    /// In hex, with the operator's certificate after it.
    #[serde(with = "hex::serde")]
    #[schema(value_type = String)]
    pub signature: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct FactRow {
    pub relation: String,
    #[schema(value_type = BTreeMap<String, String>)]
    pub row: NamedRow,
    /// The revision that put it. The grid model's own rows have none.
    pub revision: Option<u64>,
    /// Who put it, if that is known.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub operator: String,
    pub ends_in_s: Option<u64>,
    /// False while the program in force does not declare the fact.
    pub in_use: bool,
    /// The rows with its key that lie under it. When it ends or is deleted, the first that is left is in force.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub covers: Vec<FactRow>,
}

impl Record {
    pub(super) const SIGNATURE_BYTES: usize = 64;

    /// The id of the request that it is the record of. What the keepers did by themselves has none.
    pub fn request_id(&self) -> Option<String> {
        serde_json::from_str::<(String, serde::de::IgnoredAny)>(&self.statement).ok().map(|(id, _)| id)
    }

    /// Whether it changed this program's text or shadow, otherwise than by a restore.
    pub fn is_of(&self, program: &ProgramName) -> bool {
        if let Some((names, _)) = self.what.strip_prefix('[').and_then(|rest| rest.split_once("] ")) {
            return names.split(", ").any(|name| name == program.as_str());
        }
        let Ok((_, change)) = serde_json::from_str::<(String, Change)>(&self.statement) else { return false };
        let names_none =
            matches!(change, Change::Promote { .. } | Change::Drop { .. } | Change::Rollback { grid: false, .. });
        program.is_main() && (names_none || !change.programs_named().is_empty())
    }

    /// Whether it stands for changes that the keepers have lost.
    pub fn is_of_a_loss(&self) -> bool {
        self.operator.is_empty() && self.what.starts_with("LOST")
    }

    pub(crate) fn by_keepers(revision: Revision, unix_s: u64, what: String) -> Record {
        let (operator, statement, signature) = Default::default();
        Record { revision: revision.0, previous: 0, unix_s, operator, what, statement, signature }
    }
}

impl Ledger {
    pub fn snapshot(&self, time: Duration, due: Revision, copy: u64) -> Snapshot {
        let (history, certificates) = (self.history.clone(), self.certificates.clone());
        let dated = |(_, edition): (_, &Edition)| {
            let at = history.binary_search_by_key(&edition.revision.0, |line| line.record.revision).ok()?;
            Some((edition.revision, history[at].record.unix_s))
        };
        Snapshot {
            deployed_unix_s: self.content.programs.editions().into_iter().filter_map(dated).collect(),
            revision: self.revision,
            due,
            copy,
            are_overrides_spreading: false,
            has_lost_changes: self.loss.is_some(),
            lost_up_to: None,
            content: self.content.clone(),
            overrides: Arc::default(),
            unnumbered: self.overrides.unnumbered.clone(),
            schedules: SavedSchedules::default(),
            scheduled: self.schedules.all.keys().map(|(name, _)| name.to_string()).collect(),
            sealed: Default::default(),
            history,
            certificates,
            time,
        }
    }
}

impl Snapshot {
    /// The records that have not been trimmed, oldest first.
    pub fn history(&self) -> impl DoubleEndedIterator<Item = Record> {
        self.history.iter().map(|line| line.whole(&self.certificates))
    }

    pub fn programs(&self) -> &Catalogue {
        &self.content.programs
    }

    /// Each program that a deploy has replaced or removed, with when that was, in seconds since 1970.
    pub fn replaced_programs(&self) -> impl Iterator<Item = (&ProgramText, u64)> {
        self.programs().editions().into_iter().filter_map(|(name, old)| {
            let next = self.programs().editions_of(name).iter().find(|it| it.revision > old.revision)?;
            let &(_, unix_s) = self.deployed_unix_s.iter().find(|(revision, _)| *revision == next.revision)?;
            Some((&**old.text.as_ref()?, unix_s))
        })
    }

    /// `main`, or else the only one.
    pub fn program(&self) -> Option<&ProgramText> {
        Some(self.programs().text_of(&self.programs().unnamed().ok()?)?)
    }

    /// That of `main`, or with no such program the only one.
    pub fn shadow(&self) -> Option<&ProgramText> {
        Some(&self.programs().shadows.get(&self.programs().unnamed_shadow().ok()?)?.text)
    }

    /// Why a key with this remit may not make the change, if so.
    pub fn objection_to(&self, change: &Change, remit: &Remit) -> Option<String> {
        crate::remits::objection(remit, change, &self.content, self.has_lost_changes)
    }

    /// The programs that this change would be of, if it were saved next.
    pub fn programs_of(&self, change: &Change) -> Vec<ProgramName> {
        Target::of(change, &self.content).unwrap_or_default().programs
    }

    /// Whether this revision or a later one may have moved devices to another feeder.
    pub fn has_switched_since(&self, revision: Revision) -> bool {
        self.content.switched >= revision
    }

    /// The outputs that were ever left unwritten. The program in force may set some of them again.
    pub fn dropped_outputs(&self) -> impl Iterator<Item = &Arc<DroppedOutput>> {
        self.content.dropped.values()
    }

    /// The [overview](Programs::overview) of the programs in force, and the grid with their facts applied.
    pub fn in_force(&self) -> Result<(Program, Grid), Diagnostics> {
        let (program, model) = self.content.open()?;
        let grid = facts::apply(&program, model, &self.content.facts)?;
        Ok((program, grid))
    }

    /// The programs themselves, and that grid: what reference runs take.
    pub fn all_in_force(&self) -> Result<(Programs, Grid), Diagnostics> {
        self.content.open_to_run().map(|(programs, grid)| (programs.clone(), grid))
    }

    /// The grid model as it was deployed, or `None` if operators have put and deleted nothing.
    pub fn without_operators_facts(&self) -> Option<Grid> {
        self.content.model().filter(|_| self.content.facts.totals.count > 0)?.grid().ok()
    }

    /// The grid model in force, with the facts that another program declares.
    pub fn grid_for(&self, program: &Program) -> Result<Grid, Diagnostics> {
        facts::apply(program, self.content.open()?.1, &self.content.facts)
    }

    /// How things would stand if this change were saved next, or why it would be refused. It is not compiled, so a
    /// change that passes here may still be refused for its plan.
    pub fn after(&self, change: Change) -> Result<Snapshot, Diagnostics> {
        let (revision, time) = (Revision(self.revision.0 + 1), self.time);
        let judge = Judge { content: &self.content, revision, time };
        let edit = judge.decide(Request::unsigned("", change), &mut Default::default())?;
        let mut content = Content::clone(&self.content);
        content.edit(edit, revision);
        let (history, certificates, due, copy, has_lost_changes) = Default::default();
        Ok(Snapshot {
            sealed: Default::default(),
            revision,
            content: Arc::new(content),
            overrides: self.overrides.clone(),
            unnumbered: Vec::new(),
            deployed_unix_s: Vec::new(),
            schedules: self.schedules.clone(),
            scheduled: self.scheduled.clone(),
            history,
            certificates,
            time,
            due,
            copy,
            has_lost_changes,
            are_overrides_spreading: false,
            lost_up_to: None,
        })
    }

    /// How things would stand if this text replaced the program of its name. Nothing is judged.
    pub fn with_program(&self, text: &ProgramText) -> Snapshot {
        let (mut content, programs) = (Content::clone(&self.content), [(text.program(), Some(Arc::new(text.clone())))]);
        content.edit(Edit::Deploy { programs: programs.into(), model: None }, Revision(self.revision.0 + 1));
        Snapshot { content: Arc::new(content), sealed: Default::default(), ..self.clone() }
    }

    pub fn has_the_model_of(&self, other: &Snapshot) -> bool {
        self.content.model().map(|model| model.hash) == other.content.model().map(|model| model.hash)
    }

    pub fn revoked_names(&self) -> impl Iterator<Item = &str> {
        self.content.revoked_names()
    }

    /// The revoked gateways that have devices in this grid model, and had none in the earlier one.
    pub fn revoked_gateways_back_since(&self, earlier: &Snapshot) -> Vec<String> {
        crate::job::revoked_gateways_brought_back(&earlier.content, &self.content)
    }

    /// The facts with rows that had an effect then, and have lost it.
    pub fn shelved_since(&self, earlier: &Snapshot) -> Vec<Shelved> {
        let (overrides, contents) = (self.overrides.each_in_pieces(), [&*earlier.content, &*self.content]);
        // Only the leader is asked about schedules.
        let schedules = &super::Schedules::default();
        let overruled = overruled_anew(&overrides, contents.map(|content| Orders { content, schedules, now_s: 0 }));
        let lost = overruled.into_iter().map(|it| it.shelved).chain(escaped(&overrides, contents));
        let facts =
            crate::job::shelved_or_released(&earlier.content, &self.content, &mut Default::default()).into_iter();
        facts.chain(lost).chain(self.schedules_dropped_since(earlier)).collect()
    }

    /// Each schedule with rows that this program heeds less than the earlier one. Only the leader knows if they are all over.
    fn schedules_dropped_since(&self, earlier: &Snapshot) -> impl Iterator<Item = Shelved> {
        let (old, new) = (earlier.programs().checked(), self.programs().checked());
        earlier.scheduled.iter().filter_map(move |name| {
            let why = crate::job::loss_of_effect(old, new, name)?;
            let what = format!("Any saved rows of `{name}` would lose their effect, since {why}");
            Some(Shelved { fact: name.clone(), what, is_an_order: true })
        })
    }

    /// The revision of the last deploy that changed this program after its shadow was stored, if any did.
    pub fn program_changed_after_the_shadow(&self, name: &ProgramName) -> Option<Revision> {
        let (stored, editions) = (self.programs().shadows.get(name)?.revision, self.programs().editions_of(name));
        let are_alike =
            |a: &Edition, b: &Edition| a.text.as_ref().map(|it| &it.text) == b.text.as_ref().map(|it| &it.text);
        editions.chunk_by(are_alike).next_back().map(|run| run[0].revision).filter(|&changed| changed > stored)
    }

    /// All of the plan's, in no order. It is compiled only if the keeper has not done so, and they then have no signatures.
    pub fn slices(&self) -> Result<Vec<SealedSlice>, Diagnostics> {
        match self.sealed.is_empty() {
            true => Ok(self.plan()?.slices.into_par_iter().map(|slice| slice.seal(|_| Vec::new())).collect()),
            false => Ok(self.sealed.values().cloned().collect()),
        }
    }

    /// The overview of the programs in force, and the grid model as it was deployed.
    pub fn as_deployed(&self) -> Result<(Program, Grid), Diagnostics> {
        self.content.open()
    }

    /// The very plan that the controllers are given, compiled again.
    pub fn plan(&self) -> Result<Plan, Diagnostics> {
        crate::job::compile(&self.content)
    }

    /// Of any program or of the grid model. Those that are still kept, oldest first.
    pub fn deploys(&self) -> impl DoubleEndedIterator<Item = Revision> {
        self.content.deploys.iter().map(|deploy| deploy.revision)
    }

    /// Those of [`Snapshot::deploys`] that changed the grid model.
    pub fn new_grids(&self) -> Vec<Revision> {
        self.content.new_grids()
    }

    /// The fact that this revision changed, and the keys of its rows. `None` if the keepers no longer have any of them.
    pub fn keys_changed_by(&self, revision: Revision) -> Option<(&str, Vec<&NamedRow>)> {
        let rows = Vec::from_iter(self.content.facts.all().into_iter().filter(|it| it.revision == revision));
        Some((&rows.first()?.relation, rows.iter().map(|it| &it.key).collect()))
    }

    /// Every row of every fact, sorted, each with those that it covers.
    pub fn facts(&self) -> Vec<FactRow> {
        let Ok((program, model)) = self.content.open() else { return Vec::new() };
        let mut rows = Vec::new();
        for relation in facts::declared_facts(&program) {
            let in_force = facts::stacks(relation, &model, &self.content.facts);
            rows.extend(in_force.into_iter().map(|stack| self.describe(&relation.name, stack, true)));
        }
        for name in
            self.content.facts.relations().filter(|&name| facts::declared_facts(&program).all(|it| it.name != *name))
        {
            let built_in = facts::declared_facts(&poletop_language::BUILT_IN).find(|it| it.name == *name);
            let undeclared = facts::puts(built_in, &self.content.facts.of(name)).into_iter();
            rows.extend(undeclared.map(|stack| self.describe(name, stack, built_in.is_some())));
        }
        rows.sort();
        rows
    }

    fn describe(&self, relation: &str, Stack { top, covered }: Stack, in_use: bool) -> FactRow {
        let describe = |Layer { row, put }| FactRow {
            relation: relation.to_owned(),
            row,
            revision: put.map(|fact| fact.revision.0),
            operator: put.map(|fact| fact.operator.clone()).unwrap_or_default(),
            ends_in_s: put.and_then(|fact| fact.ends).map(|ends| ends.saturating_sub(self.time).as_secs()),
            in_use,
            covers: Vec::new(),
        };
        FactRow { covers: covered.into_iter().map(describe).collect(), ..describe(top) }
    }
}
