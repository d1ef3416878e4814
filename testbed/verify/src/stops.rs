//! What a stop does with outputs other than `limit`, as if it were one more override for each value that it holds any at.

use std::collections::BTreeMap;

use poletop_language::{Gateways, LIMIT, Number, Relation, Role, Stop};
use poletop_plan::Revision;
use poletop_plan::overrides::Allowed;
use poletop_record::{Record, Saved};
use poletop_scenario::Override;

use crate::revisions::{Prepared, prepare};

/// By revision, each device with its gateway.
type Members = BTreeMap<Revision, BTreeMap<String, String>>;

/// Under the `first` revision that the stop may have met, and all later ones. A fact can change a fail-safe.
pub fn stopped_outputs(record: &Record, first: Option<&Revision>) -> Vec<(Override, Members)> {
    let revisions = record.revisions.range(first.copied().unwrap_or_default()..);
    let mut all = BTreeMap::<(String, Number), Members>::new();
    for (&revision, saved) in revisions.clone() {
        for (held, device, gateway) in held_under(record, revision, saved) {
            let none = || revisions.clone().map(|(&revision, _)| (revision, BTreeMap::new())).collect();
            all.entry(held).or_insert_with(none).entry(revision).or_default().insert(device, gateway);
        }
    }
    let as_an_override = |((output, value), members)| {
        let allowed = Allowed { at_least: Some(value), at_most: Some(value) };
        (Override { output, allowed, ..Override::stop() }, members)
    };
    all.into_iter().map(as_an_override).collect()
}

/// Each output and value, with a device and its gateway.
fn held_under(record: &Record, revision: Revision, saved: &Saved) -> Vec<((String, Number), String, String)> {
    let is_held =
        |it: &Relation| it.has_setpoints() && it.role != Role::Hold && it.name != LIMIT && it.stop != Stop::Never;
    if !poletop_language::check(&saved.program.name, &saved.program.text)
        .is_ok_and(|it| it.relations.iter().any(is_held))
    {
        return Vec::new();
    }
    let list = |Prepared { reference, .. }: &Prepared| {
        let (program, gateways, mut held) = (reference.program(), Gateways::of(&saved.grid), Vec::new());
        for (id, output) in program.relations.iter().enumerate().filter(|(_, it)| is_held(it)) {
            let table = &program.relations[output.device_table().expect("an output has devices")].name;
            for device in reference.devices(id) {
                let value = if let Stop::At(value) = output.stop {
                    Some(value)
                } else {
                    reference.failsafe(&output.name, device)
                };
                held.extend(
                    value.map(|it| ((output.name.clone(), it), device.to_owned(), gateways.name(table, device))),
                );
            }
        }
        held
    };
    prepare(record, revision, saved, 0, &list).unwrap_or_default()
}
