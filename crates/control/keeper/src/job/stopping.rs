//! While a stop is in force, a deploy or a fact is refused if it would hold any output further from 0, or not at all.
//!
//! A stop itself says only that `limit` is 0. What it does with any other output is in the plan.

use std::collections::BTreeMap;

use poletop_compiler::Plan;
use poletop_language::{Diagnostic, Diagnostics, Kind, LIMIT, Number, Program, Role, Rule, Stop};
use poletop_plan::Output;

use super::compile;
use crate::ledger::{Content, Edit};

/// Whether these could move an output that only its plan stops. The end of a lifetime can too, and cannot be refused.
pub(super) fn could_loosen(edits: &[Edit], content: &Content, new: &Program) -> bool {
    if !edits.iter().any(Edit::is_deploy) {
        let is_a_fact = |edit: &Edit| matches!(edit, Edit::Put(_) | Edit::Lift { .. } | Edit::Delete { .. });
        return edits.iter().any(is_a_fact) && is_stopped_by_a_fact(new);
    }
    let mut relations = content.program().into_iter().flat_map(|program| program.relations);
    relations.any(|it| it.has_setpoints() && it.role != Role::Hold && it.name != LIMIT && it.stop != Stop::Never)
        || content.dropped.values().any(|it| it.name != LIMIT && it.stop != Stop::Never)
}

/// Whether a fact could change the fail-safe of an output with no `stop` clause.
fn is_stopped_by_a_fact(program: &Program) -> bool {
    let bounds_a_stop = |rule: &&Rule| {
        let output = &program.relations[rule.head];
        output.name != LIMIT && output.stop == Stop::Failsafe && (rule.failsafe || program.bounds_failsafe(rule))
    };
    let read = program.rules.iter().filter(bounds_a_stop).flat_map(Rule::reads).map(|atom| atom.relation);
    program.relations_behind(read).into_iter().any(|it| program.relations[it].kind == Kind::Fact)
}

pub(super) fn check(before: &Content, plan: &Plan) -> Result<(), Diagnostics> {
    // Nothing could mend a program that this keeper cannot compile.
    let Ok(old) = compile(before) else { return Ok(()) };
    let held = outputs(&old).filter_map(|it| Some(((&it.name, &it.device), stopped_at(it)?)));
    let held = BTreeMap::from_iter(held);
    for output @ Output { name, device, .. } in outputs(plan) {
        let Some(&value) = held.get(&(name, device)) else { continue };
        let change = match stopped_at(output) {
            Some(new) if (value.min(Number::ZERO)..=value.max(Number::ZERO)).contains(&new) => continue,
            Some(new) => format!("move it to {}", new.short()),
            None => "let it go".to_owned(),
        };
        let title = format!("a stop holds `{name}` of {device} at {}, and this would {change}", value.short());
        let help = format!("keep it a leased output with `stop {}`, or lift the stop first", value.short());
        return Err(Diagnostic::error(title).help(help).into());
    }
    Ok(())
}

fn outputs(plan: &Plan) -> impl Iterator<Item = &Output> {
    let parts = plan.slices.iter().flat_map(|slice| &slice.parts);
    let dropped = plan.slices.iter().flat_map(|slice| slice.dropped.values().flatten()).map(|it| &it.output);
    parts.flat_map(|part| part.outputs()).chain(dropped).filter(|output| *output.name != *LIMIT)
}

fn stopped_at(output: &Output) -> Option<Number> {
    output.kind.stop().value(output.kind.failsafe())
}
