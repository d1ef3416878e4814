//! Finds the states and timers that a deploy drops.

use std::collections::BTreeSet;

use poletop_language::{Program, Relation, Type};
use poletop_plan::kept::Declaration;

use super::Catalogue;

/// `None` unless it is a state or a timer.
fn declaration_of(program: &Program, state: &Relation) -> Option<Declaration> {
    let (key, values) = state.columns.split_first().filter(|_| state.is_state())?;
    let Type::Id(table) = key.ty else { return None };
    Some(Declaration::of(&program.relations[table].name, &state.name, values.iter().map(|it| &*it.name)))
}

fn declared_by(programs: &[Program]) -> BTreeSet<Declaration> {
    programs.iter().flat_map(|program| program.relations.iter().filter_map(|it| declaration_of(program, it))).collect()
}

pub fn dropped_by(new: &Catalogue, old: &Catalogue) -> BTreeSet<Declaration> {
    let before = if old.has_the_texts_of(new) { BTreeSet::new() } else { declared_by(old.checked()) };
    if before.is_empty() || new.linked().is_err() {
        return BTreeSet::new();
    }
    &before - &declared_by(new.checked())
}
