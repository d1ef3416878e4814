//! While a stop is in force, a change is refused if it would widen or move the bounds within which that holds any device.
//!
//! The stop itself names no bounds. They are in the plan, so the plans before and after are compared. A change that cannot be
//! refused, since it was logged first or is the end of a lifetime, is kept from those bounds by each gateway.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::belonging::ids_of;
use poletop_language::{Diagnostic, Diagnostics, Grid, Kind, Program, Rule};
use poletop_plan::overrides::Allowed;

use super::before::Ports;

/// A refusal points at the output's fail-safe in each of the `suspects`.
pub(super) fn check([old, new]: &[Ports; 2], grid: &Grid, suspects: &[Program]) -> Result<(), Diagnostics> {
    // A device whose table is renamed is the same equipment.
    let fresh = new.iter().filter(|(key, _)| !old.contains_key(key));
    let renamed = BTreeMap::from_iter(fresh.map(|(&(name, device), port)| ((name, &device.id), port)));
    let mut ids = BTreeMap::new();
    for (&(name, device), port) in old {
        let Some(held) = port.kind.stopped(name) else { continue };
        let successor = new.get(&(name, device)).or(renamed.get(&(name, &device.id)).copied());
        let mut is_in_the_grid = || {
            let all = ids.entry(&device.table).or_insert_with(|| BTreeSet::from_iter(ids_of(grid, &device.table)));
            all.contains(&*device.id)
        };
        let change = match successor.and_then(|it| it.kind.stopped(name)) {
            Some(bounds) if bounds.is_within(held) => continue,
            Some(bounds) => format!("move it to {}", in_words(bounds)),
            None if successor.is_none() && !is_in_the_grid() => continue,
            None => "let it go".to_owned(),
        };
        let title = format!("a stop holds `{name}` of {device} at {}, and this would {change}", in_words(held));
        let help =
            "keep it a leased output, with the `stop` value or the fail-safe that it has, or lift the stop first";
        let mut error = Diagnostic::error(title).help(help);
        for program in suspects {
            let reads_a_fact = |it: &&Rule| {
                program.relations_behind([it.head]).iter().any(|&it| program.relations[it].kind == Kind::Fact)
            };
            let own = program.rules.iter().find(|it| it.failsafe && program.relations[it.head].name == name);
            if let Some(rule) = own.filter(reads_a_fact) {
                error = error.at(&program.source, rule.span, "the stop goes by this fail-safe");
            }
        }
        return Err(error.into());
    }
    Ok(())
}

fn in_words(Allowed { at_least, at_most }: Allowed) -> String {
    let mut ends = Vec::from_iter(at_least.into_iter().chain(at_most).map(|it| it.short()));
    ends.dedup();
    ends.join("..")
}
