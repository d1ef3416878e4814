//! What a stop does with outputs other than `limit`, as if it were one more override for each pair of bounds that it sets.

use std::collections::BTreeMap;

use poletop_language::{Gateways, LIMIT, Number, Relation, Role, Stop};
use poletop_plan::Revision;
use poletop_plan::overrides::Allowed;
use poletop_record::{Record, Saved};
use poletop_scenario::Override;

use crate::revisions::{Prepared, prepare};

/// By revision, each device with its gateway.
type Members = BTreeMap<Revision, BTreeMap<String, String>>;

/// One output of one device, and the bounds that a stop holds it within.
struct Held {
    output: String,
    table: String,
    device: String,
    allowed: Allowed,
}

/// Under the `first` revision that the stop may have met, and all later ones. A fact can change a fail-safe.
pub fn stopped_outputs(record: &Record, first: Option<&Revision>) -> Vec<(Override, Members)> {
    let first = first.copied().unwrap_or_default();
    let none = || record.revisions.range(first..).map(|(&revision, _)| (revision, BTreeMap::new())).collect();
    let (mut all, mut held) = (BTreeMap::<(String, Allowed), Members>::new(), Vec::new());
    for (&revision, saved) in &record.revisions {
        keep_the_dropped(&mut held, saved);
        held.extend(held_under(record, revision, saved));
        let gateways = Gateways::of(&saved.grid);
        for Held { output, table, device, allowed } in held.iter().filter(|_| revision >= first) {
            let members = all.entry((output.clone(), *allowed)).or_insert_with(none);
            members.entry(revision).or_default().insert(device.clone(), gateways.name(table, device));
        }
    }
    let as_an_override = |((output, allowed), members)| (Override { output, allowed, ..Override::stop() }, members);
    all.into_iter().map(as_an_override).collect()
}

/// An output that a deploy has dropped is held where it last was, until a program sets it again or its device leaves the grid model.
fn keep_the_dropped(held: &mut Vec<Held>, Saved { program, grid }: &Saved) {
    let Ok(program) = poletop_language::check(&program.name, &program.text) else { return held.clear() };
    held.retain(|Held { output, table, device, .. }| {
        let is_of_its_table = |it: &Relation| it.device_table().is_some_and(|id| program.relations[id].name == *table);
        let is_set = program.relations.iter().any(|it| it.has_setpoints() && it.name == *output && is_of_its_table(it));
        !is_set && grid.find(table, "id", device).is_some()
    });
}

/// The outputs that the program itself declares.
fn held_under(record: &Record, revision: Revision, saved: &Saved) -> Vec<Held> {
    let is_held =
        |it: &Relation| it.has_setpoints() && it.role != Role::Hold && it.name != LIMIT && it.stop != Stop::Never;
    if !poletop_language::check(&saved.program.name, &saved.program.text)
        .is_ok_and(|it| it.relations.iter().any(is_held))
    {
        return Vec::new();
    }
    let list = |Prepared { reference, .. }: &Prepared| {
        let (program, mut held) = (reference.program(), Vec::new());
        for (id, output) in program.relations.iter().enumerate().filter(|(_, it)| is_held(it)) {
            let table = &program.relations[output.device_table().expect("an output has devices")].name;
            for device in reference.devices(id) {
                let ends = match output.stop {
                    Stop::At(value) => Some((value, value)),
                    _ => {
                        reference.failsafe(&output.name, device).map(|it| (it.min(Number::ZERO), it.max(Number::ZERO)))
                    }
                };
                let (output, table, device) = (output.name.clone(), table.clone(), device.to_owned());
                let allowed = ends.map(|(least, most)| Allowed { at_least: Some(least), at_most: Some(most) });
                held.extend(allowed.map(|allowed| Held { output, table, device, allowed }));
            }
        }
        held
    };
    prepare(record, revision, saved, 0, &list).unwrap_or_default()
}
