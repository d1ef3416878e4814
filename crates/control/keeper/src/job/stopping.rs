//! While a stop is in force, a deploy is refused if it would hold any output further from 0, or not at all.
//!
//! A stop itself says only that `limit` is 0. What it does with any other output is in the plan.

use std::collections::BTreeMap;

use poletop_compiler::Plan;
use poletop_language::{Diagnostic, Diagnostics, LIMIT, Number, Role, Stop};
use poletop_plan::Output;

use super::compile;
use crate::ledger::Content;

/// Whether there is an output, set or dropped, that only its plan stops.
pub(super) fn could_be_loosened(content: &Content) -> bool {
    let mut relations = content.program().into_iter().flat_map(|program| program.relations);
    relations.any(|it| it.has_setpoints() && it.role != Role::Hold && it.name != LIMIT && it.stop != Stop::Never)
        || content.dropped.values().any(|it| it.name != LIMIT && it.stop != Stop::Never)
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
