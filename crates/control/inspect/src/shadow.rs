//! How the shadow program's setpoints would differ. Nothing of it ever reaches a controller.

use std::collections::BTreeMap;

use poletop_keeper::{ProgramText, Snapshot};
use poletop_language::{CONTROLLER, Column, Gateways, Number, Readings, Role};
use poletop_plan::NodeId;
use poletop_reference::{Command, Reference, Setpoint, Source};

use crate::api::{self, Comparison, Computed, Difference, Freshness, OutputChange, OutputTotals};
use crate::readings::{Device, Live};
use crate::world::{Prepared, World};
use crate::{Error, Inspector};

const LISTED: usize = 100;

/// By output and device: under the program in force, and under the shadow.
pub type Pairs = BTreeMap<(String, String), [Option<Computed>; 2]>;

pub struct Compared {
    pub pairs: Pairs,
    /// The readings of each of the two programs.
    pub live: [Live; 2],
    pub freshness: Freshness,
}

impl Inspector {
    pub fn shadow(&self, snapshot: &Snapshot, most: Option<usize>) -> Result<Comparison, Error> {
        let world = self.world(snapshot)?;
        let (in_force, shadow) = (&world.in_force, world.shadow(snapshot)?);
        let Compared { pairs, live, freshness } = self.compare(&world, shadow);
        Ok(Comparison {
            not_current: None,
            revision: world.revision.0,
            in_force: in_force.program().source.name.clone(),
            shadow: shadow.program().source.name.clone(),
            fingerprint: ProgramText { name: String::new(), text: shadow.program().source.text.clone() }.fingerprint(),
            outputs: totals(&pairs),
            differences: largest_differences(pairs, most.unwrap_or(LISTED)),
            missing_readings: missing(shadow, &live[1]),
            freshness,
        })
    }

    /// Runs the program in force and another on the same live readings. The other may have a grid model of its own.
    pub(crate) fn compare(&self, world: &World, other: &Prepared) -> Compared {
        let (picture, programs) = (self.survey(world, 0..world.sites.len()), [&world.in_force, other]);
        let live = programs.map(|prepared| self.read(&picture, prepared, &devices_as_placed_now(world, prepared)));
        let mut pairs = Pairs::new();
        for (side, prepared) in programs.into_iter().enumerate() {
            prepared.with_reference(|reference| {
                let run = reference.evaluate(&after_one_step(reference, live[side].for_reference(prepared)));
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
        Compared { pairs, freshness: live[1].freshness(&picture), live }
    }
}

/// With each state where its command takes it: by its jump, or by a second of its rate. Without this, a program that
/// acts only through its states would seem to change nothing.
fn after_one_step(reference: &Reference, mut readings: Readings) -> Readings {
    let states = Vec::from_iter(reference.program().relations.iter().filter(|it| it.is_state()));
    let Some(run) = (!states.is_empty()).then(|| reference.evaluate(&readings)) else { return readings };
    for state in states {
        for (device, values) in readings.inputs.get_mut(&state.name).into_iter().flatten() {
            let moved = match run.command(&state.name, device) {
                Some(Command::Next(next)) => next,
                Some(Command::Rate(rates)) => {
                    values.iter().zip(rates).map(|(&value, rate)| value.plus(rate).unwrap_or(value)).collect()
                }
                _ => continue,
            };
            let kept_in =
                |(value, column): (Number, &Column)| column.range.map_or(value, |it| value.clamp(it.low, it.high));
            *values = moved.into_iter().zip(&state.columns[1..]).map(kept_in).collect();
        }
    }
    readings
}

/// Another grid model may move a device to another controller or gateway, but until it is in force the device can only
/// be read where it is now. A new device is looked for where it would be, unless that controller is new too.
fn devices_as_placed_now<'p>(world: &World, prepared: &'p Prepared) -> Vec<Device<'p>> {
    let (now, gateways) = (&world.in_force, Gateways::of(&world.grid));
    let present_place = |device: Device<'p>| {
        let relations = &prepared.program().relations;
        let table = &relations[relations[device.relation].device_table()?].name;
        let site = now.model().controller_row(now.program(), now.program().relation_named(table)?, device.id)?;
        Some(Device { site, gateway: NodeId::of(&gateways.name(table, device.id)), ..device })
    };
    // The two models may order their controllers differently.
    let future_place = |device: Device<'p>| {
        let controller = prepared.model().rows[CONTROLLER][device.site][0].as_text()?;
        Some(Device { site: now.model().row_of(CONTROLLER, controller)?, ..device })
    };
    prepared.all_devices().filter_map(|device| present_place(device).or_else(|| future_place(device))).collect()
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

pub fn largest_differences(pairs: Pairs, most: usize) -> Vec<Difference> {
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

pub fn missing(prepared: &Prepared, live: &Live) -> BTreeMap<String, usize> {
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

#[cfg(test)]
mod tests {
    use poletop_language::{Grid, Model, check};

    use super::*;

    #[test]
    fn a_comparison_sees_the_first_step_of_each_state() {
        for (rule, expected) in [("next level(C, 0)", 0.0), ("rate level(C, -2)", 3.0), ("rate level(C, 9)", 6.0)] {
            let program = format!(
                "table unit(id; controller) at controller. state level(unit; x: 0..6 starts 5) at unit. {rule} if unit(C, _).
                output out(unit; n: number) at unit. failsafe out(C, -1) if unit(C, _). out(C, X) if level(C, X)."
            );
            let files = [("controller", "id\np"), ("unit", "id,controller\nu,p")];
            let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
            let program = check("level.rules", &program).unwrap();
            let model = Model::bind(&program, &grid).unwrap();
            let reference = Reference::prepare(&program, &model).unwrap();
            let now =
                Readings { inputs: [("level".into(), [("u".into(), vec![Number::from_f64(5.0)])].into())].into() };
            let run = reference.evaluate(&after_one_step(&reference, now));
            assert_eq!(run.setpoint("out", "u").unwrap().value.to_f64(), expected, "{rule}");
        }
    }
}
