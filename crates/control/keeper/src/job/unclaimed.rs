//! Finds the devices that lose their last claim on an output which is still set elsewhere. A named program claims only some
//! devices, so a deploy or even a fact can do that.
//!
//! Each stays in the plan at its last fail-safe, as if the whole output had been dropped. So the stop still holds it, and
//! operators still see it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use poletop_compiler::{Plan, SliceEntry};
use poletop_language::belonging::ids_of;
use poletop_language::leave::UNWRITTEN;
use poletop_language::{Diagnostic, Grid, Program, Rule, counted};
use poletop_plan::{Output, OutputKind, Part, SiteId};

use super::{Planner, options};
use crate::cannot_write;
use crate::ledger::{Content, DroppedOutput, Edit, LeftDevice, changed_keys};

/// The plan before a change.
pub(super) struct Claims {
    entries: OrdMap<SiteId, SliceEntry>,
    parts: Vec<Vec<Arc<Part>>>,
}

impl Claims {
    /// `None` if these edits cannot leave a device unclaimed, which spares nearly every change the look.
    pub fn before(edits: &[Edit], [before, after]: [&Content; 2], planner: &mut Planner) -> Option<Claims> {
        let programs = after.programs.checked();
        let is_open = |name: &str| !programs.iter().any(|it| it.name.is_main() && it.output(name).is_some());
        let could_narrow = |program: &Program| {
            let covering = program.rules.iter().filter(|it| it.failsafe && is_open(&program.relations[it.head].name));
            let read = program.relations_behind(covering.flat_map(Rule::reads).map(|atom| atom.relation));
            let reads = |fact: &str| read.iter().any(|&it| program.relations[it].name == fact);
            !read.is_empty() && edits.iter().any(|edit| edit.is_deploy() || before.changes_a_fact(edit, reads))
        };
        programs.iter().any(could_narrow).then_some(())?;
        let (overview, model) = before.open().ok()?;
        let (grid, old) = (planner.sheets.apply(&overview, model, &before.facts).ok()?, before.programs.linked().ok()?);
        let plan = planner.compiler.plan_all(&old.programs, &grid, &options(before), &|_, _| Ok(())).ok()?;
        Some(Claims { entries: plan.entries.clone(), parts: plan.slices.iter().map(|it| it.parts.clone()).collect() })
    }

    /// By output, only the devices that this plan is the first to leave.
    pub fn lost_in(&self, plan: &Plan, content: &Content, grid: &Grid) -> Vec<DroppedOutput> {
        let changed = Vec::from_iter(changed_keys(&self.entries, &plan.entries));
        let new = changed.iter().filter_map(|site| plan.entries.get(site)).flat_map(|it| &plan.slices[it.place].parts);
        let claimed = BTreeSet::from_iter(new.flat_map(|part| part.outputs()).map(|it| (&it.name, &it.device)));
        let mut lost = BTreeMap::<_, BTreeMap<_, LeftDevice>>::new();
        for (site, entry) in changed.iter().filter_map(|site| self.entries.get_key_value(site)) {
            for Output { name, device, kind, .. } in self.parts[entry.place].iter().flat_map(|part| part.outputs()) {
                if let OutputKind::Leased { failsafe, take, .. } = *kind
                    && !claimed.contains(&(name, device))
                {
                    let left = LeftDevice { id: device.id.clone(), site: *site, failsafe, since: content.planned };
                    let left = lost.entry((&**name, &*device.table)).or_default().entry(&*device.id).or_insert(left);
                    if take.is_some_and(|take| take.prefers(failsafe, left.failsafe)) {
                        left.failsafe = failsafe;
                    }
                }
            }
        }
        let describe = |((name, table), mut devices): ((&str, &str), BTreeMap<&str, LeftDevice>)| {
            let overview = content.overview()?;
            let output = overview.output(name).filter(|it| overview.table_of(it) == Some(table))?;
            cannot_write(grid, table, name).into_iter().for_each(|id| _ = devices.remove(id));
            let devices = Vec::from_iter(ids_of(grid, table).filter_map(|id| devices.remove(id)));
            let (columns, since) = (output.columns.iter().map(|it| it.name.clone()).collect(), content.planned);
            let (name, table) = (name.to_owned(), table.to_owned());
            (!devices.is_empty()).then_some(DroppedOutput { name, table, columns, since, stop: output.stop, devices })
        };
        lost.into_iter().filter_map(describe).collect()
    }
}

pub(super) fn in_words(DroppedOutput { name, devices, .. }: &DroppedOutput) -> String {
    let (all, LeftDevice { id, failsafe, .. }) = (counted(devices.len(), "device"), &devices[0]);
    format!(
        "no program sets `{name}` at {all} after this, so {id}, for one, stays at its fail-safe of {}",
        failsafe.short()
    )
}

pub(super) fn refusal(output: &DroppedOutput) -> Diagnostic {
    Diagnostic::error(in_words(output))
        .help("first deploy a program whose `failsafe` rules cover them")
        .help(format!("to let them stay so, add `--leave {}={UNWRITTEN}`", output.name))
}
