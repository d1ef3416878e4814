//! Finds the states and timers that a deploy drops, and the outputs whose `stop` it changes.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{Program, Relation, Stop, Type};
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

fn stops_of(programs: &[Program]) -> impl Iterator<Item = (Declaration, Stop)> {
    programs.iter().flat_map(|program| {
        let outputs = program.relations.iter().filter(|it| it.has_setpoints());
        outputs.filter_map(|it| Some((Declaration::of_stop(program.table_of(it)?, &it.name), it.stop)))
    })
}

pub fn dropped_by(new: &Catalogue, old: &Catalogue) -> BTreeSet<Declaration> {
    if old.has_the_texts_of(new) {
        return BTreeSet::new();
    }
    let (stops, mut dropped) = (BTreeMap::from_iter(stops_of(old.checked())), declared_by(old.checked()));
    if dropped.is_empty() && stops.is_empty() {
        return dropped;
    }
    dropped = &dropped - &declared_by(new.checked());
    let has_moved = |(output, stop): &(Declaration, Stop)| stops.get(output).is_some_and(|old| old != stop);
    dropped.extend(stops_of(new.checked()).filter(has_moved).map(|(output, _)| output));
    if dropped.is_empty() || new.linked().is_ok() { dropped } else { BTreeSet::new() }
}
