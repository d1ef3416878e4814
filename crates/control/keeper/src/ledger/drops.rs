//! Finds the `kept` states that a deploy drops.

use std::collections::BTreeSet;

use poletop_language::{Program, Relation, Role, Type};
use poletop_plan::kept::Declaration;

use super::Catalogue;

fn states_of(program: &Program, has_the_role: fn(&Role) -> bool) -> BTreeSet<Declaration> {
    let describe = |state: &Relation| {
        let (key, values) = state.columns.split_first()?;
        let Type::Id(table) = key.ty else { return None };
        Some(Declaration::of(&program.relations[table].name, &state.name, values.iter().map(|it| &*it.name)))
    };
    program.relations.iter().filter(|it| has_the_role(&it.role)).filter_map(describe).collect()
}

pub fn dropped_by(new: &Catalogue, old: &Catalogue) -> BTreeSet<Declaration> {
    let before = if old.has_the_texts_of(new) { &[] } else { old.checked() };
    let is_kept = |role: &Role| matches!(role, Role::State { kept: true, .. });
    let were_kept = BTreeSet::from_iter(before.iter().flat_map(|program| states_of(program, is_kept)));
    let after = (!were_kept.is_empty()).then(|| new.linked().ok()).flatten();
    let is_a_state = |role: &Role| matches!(role, Role::State { .. });
    after.map_or(BTreeSet::new(), |it| &were_kept - &states_of(&it.overview, is_a_state))
}
