//! Finds the devices that lose their last claim on an output which is still set elsewhere. A named program claims only some
//! devices, so a deploy or even a fact can do that.
//!
//! Each stays in the plan at its last fail-safe, as if the whole output had been dropped. So the stop still holds it, and
//! operators still see it.

use std::collections::BTreeMap;

use poletop_language::belonging::ids_of;
use poletop_language::leave::UNWRITTEN;
use poletop_language::{Diagnostic, Grid, Program, Rule, counted};

use super::before::Ports;
use crate::cannot_write;
use crate::ledger::{Content, DroppedOutput, Edit, LeftDevice};

/// False if these edits cannot leave a device unclaimed, which spares nearly every change the look.
pub(super) fn could_leave_any(edits: &[Edit], [before, after]: [&Content; 2]) -> bool {
    let programs = after.programs.checked();
    let is_open = |name: &str| !programs.iter().any(|it| it.name.is_main() && it.output(name).is_some());
    let could_narrow = |program: &Program| {
        let covering = program.rules.iter().filter(|it| it.failsafe && is_open(&program.relations[it.head].name));
        let read = program.relations_behind(covering.flat_map(Rule::reads).map(|atom| atom.relation));
        let reads = |fact: &str| read.iter().any(|&it| program.relations[it].name == fact);
        !read.is_empty() && edits.iter().any(|edit| edit.is_deploy() || before.changes_a_fact(edit, reads))
    };
    programs.iter().any(could_narrow)
}

/// By output, only the devices that the new plan is the first to leave.
pub(super) fn left([old, new]: &[Ports; 2], content: &Content, grid: &Grid) -> Vec<DroppedOutput> {
    let mut lost = BTreeMap::<_, BTreeMap<_, LeftDevice>>::new();
    for (key @ &(name, device), port) in old.iter().filter(|(_, port)| port.is_claimed) {
        if let Some(failsafe) = port.kind.failsafe().filter(|_| new.get(key).is_none_or(|it| !it.is_claimed)) {
            let left = LeftDevice { id: device.id.clone(), site: port.site, failsafe, since: content.planned };
            lost.entry((name, &*device.table)).or_default().insert(&*device.id, left);
        }
    }
    let describe = |((name, table), mut devices): ((&str, &str), BTreeMap<&str, LeftDevice>)| {
        let sets_it = |it| Program::output(it, name).filter(|output| it.table_of(output) == Some(table));
        let output = content.programs.checked().iter().find_map(sets_it)?;
        cannot_write(grid, table, name).into_iter().for_each(|id| _ = devices.remove(id));
        let devices = Vec::from_iter(ids_of(grid, table).filter_map(|id| devices.remove(id)));
        let (columns, since) = (output.columns.iter().map(|it| it.name.clone()).collect(), content.planned);
        let (name, table) = (name.to_owned(), table.to_owned());
        (!devices.is_empty()).then_some(DroppedOutput { name, table, columns, since, stop: output.stop, devices })
    };
    lost.into_iter().filter_map(describe).collect()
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
