//! While a stop is in force, a deploy or a fact is refused if it would hold any output further from 0, or not at all.
//!
//! A stop itself says only that `limit` is 0. What it does with any other output is in the plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_compiler::Plan;
use poletop_language::{Diagnostic, Diagnostics, Kind, LIMIT, Number, Program, Role, Rule, Stop};
use poletop_plan::{DeviceName, Output, OutputKind};

use super::compile;
use crate::ledger::{Content, Edit};

/// Whether these could move an output that only its plan stops. The end of a lifetime can too, and cannot be refused.
pub(super) fn could_loosen(edits: &[Edit], content: &Content, new: &[Program]) -> bool {
    if !edits.iter().any(Edit::is_deploy) {
        let is_a_fact = |edit: &Edit| matches!(edit, Edit::Put(_) | Edit::Lift { .. } | Edit::Delete { .. });
        return edits.iter().any(is_a_fact) && new.iter().any(is_stopped_by_a_fact);
    }
    let mut relations = content.programs.checked().iter().flat_map(|program| &program.relations);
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
    let held = stopped_outputs(&old);
    for ((name, device), stopped_at) in stopped_outputs(plan) {
        let Some(&Some(value)) = held.get(&(name, device)) else { continue };
        let change = match stopped_at {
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

/// The value at which a stop holds each, if at any. That of several programs goes by the tightest of their fail-safes.
fn stopped_outputs(plan: &Plan) -> BTreeMap<(&Arc<str>, &DeviceName), Option<Number>> {
    let mut tightest = BTreeMap::<_, &OutputKind>::new();
    for Output { name, device, kind, .. } in outputs(plan) {
        let known = tightest.entry((name, device)).or_insert(kind);
        if let OutputKind::Leased { failsafe, take: Some(take), .. } = *kind
            && known.failsafe().is_some_and(|other| take.prefers(failsafe, other))
        {
            *known = kind;
        }
    }
    tightest.into_iter().map(|(port, kind)| (port, kind.stop().value(kind.failsafe()))).collect()
}

fn outputs(plan: &Plan) -> impl Iterator<Item = &Output> {
    let parts = plan.slices.iter().flat_map(|slice| &slice.parts);
    let dropped = plan.slices.iter().flat_map(|slice| slice.dropped.values().flatten()).map(|it| &it.output);
    parts.flat_map(|part| part.outputs()).chain(dropped).filter(|output| *output.name != *LIMIT)
}
