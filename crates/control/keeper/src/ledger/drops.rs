//! Finds the `kept` states that a deploy drops.

use std::collections::BTreeSet;

use poletop_language::{Program, Relation, Role, Type};
use poletop_plan::kept::Declaration;

use super::Deploy;

fn states_of(program: &Program, has_the_role: fn(&Role) -> bool) -> BTreeSet<Declaration> {
    let describe = |state: &Relation| {
        let (key, values) = state.columns.split_first()?;
        let Type::Id(table) = key.ty else { return None };
        Some(Declaration::of(&program.relations[table].name, &state.name, values.iter().map(|it| &*it.name)))
    };
    program.relations.iter().filter(|it| has_the_role(&it.role)).filter_map(describe).collect()
}

pub fn dropped_by(new: &Deploy, old: &Deploy) -> BTreeSet<Declaration> {
    let Ok(before) = old.checked() else { return BTreeSet::new() };
    let were_kept = states_of(&before, |role| matches!(role, Role::State { kept: true, .. }));
    let after = (!were_kept.is_empty()).then(|| new.checked().ok()).flatten();
    after.map_or(BTreeSet::new(), |it| &were_kept - &states_of(&it, |role| matches!(role, Role::State { .. })))
}
