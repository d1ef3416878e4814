//! What a stop does with outputs other than `limit`, as if it were one more override for each pair of bounds that it sets.

use std::collections::BTreeMap;

use poletop_language::{Gateways, Kind, LIMIT, Model, Number, Relation, Role, Stop, Take};
use poletop_plan::Revision;
use poletop_plan::overrides::Allowed;
use poletop_record::{Record, Saved};
use poletop_reference::Reference;
use poletop_scenario::Override;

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
/// It may also hold a device that had left the grid model by then, whose gateway had yet to hear of that.
pub fn stopped_outputs(record: &Record, first: Option<&Revision>) -> Vec<(Override, Members)> {
    let first = first.copied().unwrap_or_default();
    let none = || record.revisions.range(first..).map(|(&revision, _)| (revision, BTreeMap::new())).collect();
    let (mut all, mut held) = (BTreeMap::<(String, Allowed, bool), Members>::new(), Vec::new());
    for (&revision, saved) in &record.revisions {
        keep_the_dropped(&mut held, saved);
        held.extend(held_under(saved));
        let gateways = Gateways::of(&saved.grid);
        for Held { output, table, device, allowed } in &held {
            let is_earlier = revision < first;
            if !is_earlier || record.revisions.get(&first).is_some_and(|it| it.grid.find(table, "id", device).is_none())
            {
                let members = all.entry((output.clone(), *allowed, is_earlier)).or_insert_with(none);
                members.entry(revision).or_default().insert(device.clone(), gateways.name(table, device));
            }
        }
    }
    let as_an_override = |((output, allowed, _), members)| (Override { output, allowed, ..Override::stop() }, members);
    all.into_iter().map(as_an_override).collect()
}

/// An output that a deploy has dropped is held where it last was, until a program sets it again or its device leaves the grid model.
fn keep_the_dropped(held: &mut Vec<Held>, saved: &Saved) {
    let programs = saved.checked();
    held.retain(|Held { output, table, device, .. }| {
        let is_set =
            programs.iter().any(|program| program.output(output).and_then(|it| program.table_of(it)) == Some(table));
        !is_set && saved.grid.find(table, "id", device).is_some()
    });
}

/// The outputs that the programs themselves declare. One that several claim is held by the tightest of their fail-safes.
fn held_under(saved: &Saved) -> Vec<Held> {
    let is_held =
        |it: &Relation| it.has_setpoints() && it.role != Role::Hold && it.name != LIMIT && it.stop != Stop::Never;
    let mut all = BTreeMap::new();
    for program in saved.checked().iter().filter(|it| it.relations.iter().any(is_held)) {
        let Ok(model) = Model::bind(program, &saved.grid) else { continue };
        let Ok(reference) = Reference::prepare(program, &model) else { continue };
        for (id, output) in program.relations.iter().enumerate().filter(|(_, it)| is_held(it)) {
            let table = program.table_of(output).expect("an output has devices");
            for device in reference.devices(id) {
                let Some(failsafe) = reference.failsafe(&output.name, device) else { continue };
                let key = (output.name.clone(), table.to_owned(), device.to_owned());
                let (tightest, _) = all.entry(key).or_insert((failsafe, output.stop));
                let is_max = output.kind == Kind::Output { take: Some(Take::Max) };
                *tightest = if is_max { failsafe.max(*tightest) } else { failsafe.min(*tightest) };
            }
        }
    }
    let held = |((output, table, device), (failsafe, stop)): (_, (Number, _))| {
        let (least, most) = match stop {
            Stop::At(value) => (value, value),
            _ => (failsafe.min(Number::ZERO), failsafe.max(Number::ZERO)),
        };
        Held { output, table, device, allowed: Allowed { at_least: Some(least), at_most: Some(most) } }
    };
    all.into_iter().map(held).collect()
}
