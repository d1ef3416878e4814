//! How the shadow program's setpoints would differ. Nothing of it ever reaches a controller.

use std::collections::BTreeMap;

use poletop_keeper::{ProgramText, Snapshot};
use poletop_language::Role;
use poletop_reference::{Command, Setpoint, Source};

use crate::api::{self, Comparison, Computed, Difference, OutputChange, OutputTotals};
use crate::readings::Live;
use crate::world::Prepared;
use crate::{Error, Inspector};

const LISTED: usize = 100;

/// By output and device: under the program in force, and under the shadow.
type Pairs = BTreeMap<(String, String), [Option<Computed>; 2]>;

impl Inspector {
    pub fn shadow(&self, snapshot: &Snapshot, most: Option<usize>) -> Result<Comparison, Error> {
        let world = self.world(snapshot)?;
        let (in_force, shadow) = (&world.in_force, world.shadow(snapshot)?);
        let picture = self.survey(&world, 0..world.sites.len());
        let read = |prepared: &Prepared| self.read(&picture, prepared, &Vec::from_iter(prepared.all_devices()));
        let live = [read(in_force), read(shadow)];

        let mut pairs = Pairs::new();
        for (side, prepared) in [in_force, shadow].into_iter().enumerate() {
            prepared.with_reference(|reference| {
                let run = reference.evaluate(&live[side].for_reference(prepared));
                for it in run.setpoints() {
                    pairs.entry((it.output.to_owned(), it.device.to_owned())).or_default()[side] = Some(it.into());
                }
                // An output that is declared `hold` has a value only while a rule gives it one.
                let relations = &prepared.program().relations;
                for device in prepared.all_devices().filter(|it| relations[it.relation].role == Role::Hold) {
                    let output = &relations[device.relation].name;
                    let pair = pairs.entry((output.clone(), device.id.to_string())).or_default();
                    if let Some(Command::Set(value)) = run.command(output, device.id) {
                        pair[side] = Some(Computed { value: value.to_f64(), source: api::Source::Rule });
                    }
                }
            });
        }
        Ok(Comparison {
            revision: world.revision.0,
            in_force: in_force.program().source.name.clone(),
            shadow: shadow.program().source.name.clone(),
            fingerprint: ProgramText { name: String::new(), text: shadow.program().source.text.clone() }.fingerprint(),
            outputs: totals(&pairs),
            differences: largest_differences(pairs, most.unwrap_or(LISTED)),
            missing_readings: missing(shadow, &live[1]),
            freshness: live[1].freshness(&picture),
        })
    }
}

fn totals(pairs: &Pairs) -> Vec<OutputChange> {
    let mut changes: BTreeMap<&String, OutputChange> = BTreeMap::new();
    for ((output, _), &[in_force, shadow]) in pairs {
        let change = changes.entry(output).or_insert_with(|| OutputChange { output: output.clone(), ..<_>::default() });
        change.devices += 1;
        change.different += usize::from(in_force != shadow);
        for (totals, computed) in [(&mut change.in_force, in_force), (&mut change.shadow, shadow)] {
            if let Some(Computed { value, source }) = computed {
                let totals: &mut OutputTotals = totals.get_or_insert_default();
                totals.sum += value;
                totals.failsafes += usize::from(source != api::Source::Rule);
            }
        }
    }
    changes.into_values().collect()
}

fn largest_differences(pairs: Pairs, most: usize) -> Vec<Difference> {
    let different = pairs.into_iter().filter(|(_, [in_force, shadow])| in_force != shadow);
    let difference =
        |((output, device), [in_force, shadow]): (_, [_; 2])| Difference { output, device, in_force, shadow };
    let mut differences: Vec<_> = different.map(difference).collect();
    let value = |computed: Option<Computed>| computed.map_or(0.0, |computed| computed.value);
    let size = |it: &Difference| (value(it.shadow) - value(it.in_force)).abs();
    differences.sort_by(|a, b| size(b).total_cmp(&size(a)));
    differences.truncate(most);
    differences
}

fn missing(prepared: &Prepared, live: &Live) -> BTreeMap<String, usize> {
    let inputs = prepared.program().relations.iter().enumerate().filter(|(_, relation)| relation.kind.is_input());
    let lacking = |id| prepared.devices(id).count() - live.0.get(&id).map_or(0, Vec::len);
    inputs.map(|(id, input)| (input.name.clone(), lacking(id))).filter(|&(_, count)| count > 0).collect()
}

impl From<Setpoint<'_>> for Computed {
    fn from(setpoint: Setpoint) -> Computed {
        let source = if setpoint.source == Source::Rule { api::Source::Rule } else { api::Source::Failsafe };
        Computed { value: setpoint.value.to_f64(), source }
    }
}
