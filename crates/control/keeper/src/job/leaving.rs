//! A deploy is refused if it leaves devices with nothing to write an output, unless the operator has said how to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::leave::{self, Leave, UNWRITTEN};
use poletop_language::{Diagnostic, Diagnostics, Grid, Kind, Program, Relation, Role, Take, counted};
use poletop_plan::Revision;

use super::compile;
use crate::cannot_write;
use crate::ledger::{Content, DroppedOutput, Edit, LeftDevice};

/// Gives back the deploy, with what `leave` adds to it.
pub(super) fn settle(before: &Content, deploy: Edit, revision: Revision, leave: &Leave) -> Result<Edit, Diagnostics> {
    let mut after = before.clone();
    after.edit(deploy.clone(), revision);
    let ((new, new_grid), olds) = (after.open()?, before.programs.checked());
    let unwritable = |program| unwritable(before, before.overview(), program, &new_grid, leave);
    let mut refusals = Vec::from_iter(after.programs.checked().iter().flat_map(unwritable));
    let dropping = olds.iter().find(|old| leave::dropped(old, &new).next().is_some()).or(olds.first());
    let rules = dropping.map(|old| holding_rules(old, &after, revision, leave)).transpose()?.unwrap_or_default();
    let mut unwritten = BTreeMap::new();
    for (old, output) in olds.iter().flat_map(|old| leave::dropped(old, &new).map(move |output| (old, output))) {
        if leave::is_unwritten(leave, &output.name) {
            unwritten.insert(&output.name, (old, output));
        } else if !leave.contains_key(&output.name) {
            refusals.push(refuse_to_drop(old, output));
        }
    }
    if !refusals.is_empty() {
        return Err(Diagnostics(refusals));
    }
    // It may next be dropped as a `hold` output, which has no fail-safe to return to.
    let has_every_device = |left: &DroppedOutput, program: &Program| {
        left.is_set_by(program)
            && (program.name.is_main() || program.output(&left.name).is_some_and(|it| it.role == Role::Hold))
    };
    let restored = before
        .dropped
        .values()
        .filter(|it| after.programs.checked().iter().any(|program| has_every_device(it, program)));
    let mut dropped =
        Vec::from_iter(restored.map(|it| Arc::new(DroppedOutput { devices: Vec::new(), ..(**it).clone() })));
    dropped.extend(last_failsafes(before, &Vec::from_iter(unwritten.into_values()), revision)?);
    if rules.is_empty() && dropped.is_empty() {
        return Ok(deploy);
    }
    Ok(Edit::Leaving { deploy: Box::new(deploy), rules, dropped })
}

/// They go in the one program that this revision deploys.
fn holding_rules(old: &Program, after: &Content, revision: Revision, leave: &Leave) -> Result<String, Diagnostics> {
    if leave::rules(old, &after.open()?.0, leave)?.is_empty() {
        return Ok(String::new());
    }
    match Vec::from_iter(after.programs.in_force().filter(|&(_, since, _)| since == revision))[..] {
        [(.., text)] => Ok(leave::rules(old, &text.checked()?, leave)?),
        _ => Err(Diagnostic::error("this deploys no one program that could hold the output at a value")
            .help(format!("first deploy a program that sets it, or leave it `{UNWRITTEN}`"))
            .into()),
    }
}

fn table_of<'a>(program: &'a Program, output: &Relation) -> &'a str {
    &program.relations[output.device_table().expect("an output has devices")].name
}

fn refuse_to_drop(old: &Program, output: &Relation) -> Diagnostic {
    let (name, table) = (&output.name, table_of(old, output));
    Diagnostic::error(format!("this drops the output `{name}`, so each {table} would stay at its fail-safe for good"))
        .help(format!("to hold it at a value, add `--leave {name}=VALUE`, with a number or a column of `{table}`"))
        .help(format!("to let it stay at its fail-safe, add `--leave {name}={UNWRITTEN}`"))
}

/// Devices that the program in force already fails to write were accepted then, and are not asked about again.
fn unwritable<'a>(
    before: &'a Content,
    old: Option<&'a Program>,
    new: &'a Program,
    grid: &'a Grid,
    leave: &'a Leave,
) -> impl Iterator<Item = Diagnostic> {
    let outputs = new.relations.iter().filter(|it| it.has_setpoints() && !leave::is_unwritten(leave, &it.name));
    outputs.filter_map(move |output| {
        let (name, table) = (&output.name, table_of(new, output));
        let mut devices = cannot_write(grid, table, name);
        let had_it = old.is_some_and(|old| old.relations.iter().any(|it| it.has_setpoints() && it.name == *name));
        if had_it
            && !devices.is_empty()
            && let Ok((_, old_grid)) = before.open()
        {
            let accepted: BTreeSet<&str> = cannot_write(&old_grid, table, name).into_iter().collect();
            devices.retain(|id| !accepted.contains(id));
        }
        let (first, all) = (devices.first()?, counted(devices.len(), "device"));
        let error = Diagnostic::error(format!("the driver of {all}, such as {first}, cannot write `{name}`"));
        let help = format!("to write it only to the devices that can take it, add `--leave {name}={UNWRITTEN}`");
        Some(error.at(&new.source, output.span, "").help(help))
    })
}

/// The values at which these outputs will stay, for their gateways and for operators.
fn last_failsafes(
    before: &Content,
    outputs: &[(&Program, &Relation)],
    since: Revision,
) -> Result<Vec<Arc<DroppedOutput>>, Diagnostics> {
    let Some((_, grid)) = before.open().ok().filter(|_| !outputs.is_empty()) else { return Ok(Vec::new()) };
    let slices = compile(before)?.slices;
    let describe = |&(program, output): &(&Program, &Relation)| {
        let (name, table) = (output.name.clone(), table_of(program, output).to_owned());
        let never_written: BTreeSet<&str> = cannot_write(&grid, &table, &name).into_iter().collect();
        let mut devices = Vec::new();
        for slice in &slices {
            let planned = slice.parts.iter().flat_map(|part| part.outputs());
            for it in planned.filter(|it| *it.name == name && !never_written.contains(&*it.device.id)) {
                let (id, site) = (it.device.id.clone(), slice.label.site);
                devices.extend(it.kind.failsafe().map(|failsafe| LeftDevice { id, site, failsafe, since }));
            }
        }
        // Where several programs had claimed a device, it stays at the tightest of their fail-safes.
        let is_max = output.kind == Kind::Output { take: Some(Take::Max) };
        devices.sort_by(|a, b| {
            a.id.cmp(&b.id).then(if is_max { b.failsafe.cmp(&a.failsafe) } else { a.failsafe.cmp(&b.failsafe) })
        });
        devices.dedup_by(|a, b| a.id == b.id);
        let columns = output.columns.iter().map(|column| column.name.clone()).collect();
        Arc::new(DroppedOutput { name, table, columns, since, stop: output.stop, devices })
    };
    Ok(outputs.iter().map(describe).filter(|it| !it.devices.is_empty()).collect())
}
