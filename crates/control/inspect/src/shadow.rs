//! How the shadow program's setpoints would differ. Nothing of it ever reaches a controller.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use poletop_keeper::Snapshot;
use poletop_language::{CONTROLLER, Column, Gateways, Kind, Number, Readings, RelationId, Role, Take};
use poletop_plan::{NodeId, ProgramName};
use poletop_reference::{Command, Reference, Run, Setpoint, Source, Together};

use crate::api::{self, Comparison, Computed, Difference, Freshness, OutputChange, OutputTotals};
use crate::doubts::lacking;
use crate::readings::{Device, Live};
use crate::sides::Side;
use crate::survey::Picture;
use crate::world::{Prepared, World};
use crate::{Error, Inspector};

const LISTED: usize = 100;

/// By output and device: under the program in force, and under the shadow.
pub type Pairs = BTreeMap<(String, String), [Option<Computed>; 2]>;

pub struct Compared {
    pub pairs: Pairs,
    /// The readings of each program, on each of the two sides.
    pub live: [Vec<Live>; 2],
    pub freshness: Freshness,
    /// By output and device, those of either program that could rest on a reading which is required or not known,
    /// and those that would be behind a gateway that is not heard.
    pub unseen: BTreeSet<(String, String)>,
}

impl Inspector {
    /// With no name it is that of `main`, or else the only one.
    pub fn shadow(
        &self,
        snapshot: &Snapshot,
        program: Option<&ProgramName>,
        most: Option<usize>,
    ) -> Result<Comparison, Error> {
        let (programs, shadows) = (snapshot.programs(), &snapshot.programs().shadows);
        let only = shadows.keys().exactly_one().ok();
        let name = program.or(only).cloned().map_or_else(|| programs.unnamed_shadow(), Ok).map_err(Error::Refused)?;
        let Some(shadow) = shadows.get(&name) else {
            return Err(Error::NotFound(match shadows.is_empty() {
                true => "there is no shadow program; store one with `poletop deploy --shadow`".into(),
                false => {
                    format!("{name} has no shadow; name one that has with --program: {}", shadows.keys().join(", "))
                }
            }));
        };
        let sides = self.sides_of_a_shadow(snapshot, &shadow.text)?;
        if let Some(why) = sides.why_setpoints_are_unknown() {
            return Err(Error::Refused(format!("how they would differ is not known: {why}")));
        }
        let Compared { pairs, live, freshness, .. } = self.compare(&sides.world, sides.both());
        Ok(Comparison {
            not_current: None,
            revision: sides.world.revision.0,
            program: name.to_string(),
            in_force: programs.text_of(&name).map(|text| text.name.clone()).unwrap_or_default(),
            shadow: shadow.text.name.clone(),
            fingerprint: shadow.text.fingerprint(),
            outputs: totals(&pairs),
            differences: largest_differences(pairs, most.unwrap_or(LISTED)),
            missing_readings: missing(&sides.both()[1], &live[1], Some(&name)),
            freshness,
        })
    }

    /// Runs the programs in force and others on the same live readings. The others may have a grid model of their own.
    pub(crate) fn compare(&self, world: &World, sides: [Side; 2]) -> Compared {
        let (picture, mut unseen) = (self.survey(world, 0..world.sites.len()), BTreeSet::new());
        let mut read = |prepared: &Prepared, is_in_force: bool| {
            let (relations, devices) = (&prepared.program().relations, devices_as_placed_now(world, prepared));
            let live = self.read_to_run(&picture, prepared.program(), &devices);
            let mut lacking = lacking(prepared, &devices, &picture, &live);
            let stranded = if is_in_force { Vec::new() } else { self.stranded(world, &picture, prepared) };
            for Device { relation, id, .. } in stranded {
                lacking.extend(relations[relation].kind.is_input().then_some((relation, &**id)));
                unseen.extend(
                    relations[relation].has_setpoints().then(|| (relations[relation].name.clone(), id.to_string())),
                );
            }
            unseen.extend(prepared.with_reference(|reference| setpoints_resting_on(reference, &lacking)));
            live
        };
        let live = [0, 1].map(|side| Vec::from_iter(sides[side].iter().map(|prepared| read(prepared, side == 0))));
        let pairs = pair_up([0, 1].map(|side| Outlook::of_all(&sides[side], &live[side])));
        let freshness =
            live[1].iter().map(|it| it.freshness(&picture)).max_by_key(|it| it.oldest_ms).unwrap_or_default();
        Compared { pairs, freshness, live, unseen }
    }

    /// The devices that another grid model moves to a gateway that is not heard, as one that has yet to be installed.
    fn stranded<'p>(&self, world: &World, picture: &Picture, other: &'p Prepared) -> Vec<Device<'p>> {
        let now = BTreeMap::from_iter(
            devices_as_placed_now(world, other).into_iter().map(|it| ((it.relation, it.id), it.gateway)),
        );
        let mut moved = Vec::from_iter(
            other.all_devices().filter(|it| now.get(&(it.relation, it.id)).is_some_and(|&now| now != it.gateway)),
        );
        if !moved.is_empty() {
            let with_work =
                world.sites.iter().enumerate().flat_map(|(at, site)| site.gateways().iter().map(move |it| (at, it.id)));
            let heard = BTreeSet::from_iter(
                with_work.filter(|&(site, it)| picture.report(site, it).is_some()).map(|(_, it)| it),
            );
            moved.retain(|device| !heard.contains(&device.gateway));
        }
        let home_of = |device: &Device| {
            let (program, model) = (other.program(), other.model());
            let row = model.controller_row(program, program.relations[device.relation].device_table()?, device.id)?;
            Some(NodeId::of(model.rows[CONTROLLER][row][0].as_text()?)).filter(|&home| world.site_of(home).is_some())
        };
        let placed = moved.iter().filter_map(|&device| at_its_future_site(world, other, device));
        let idle = self.ask_the_idle(picture, placed.map(|it| (it.gateway, it.site, home_of(&it))));
        moved.retain(|device| idle.report(device.gateway).is_none());
        moved
    }
}

/// By output and device, those that these readings could affect, at once or by way of a state's first step.
fn setpoints_resting_on(reference: &Reference, readings: &[(RelationId, &str)]) -> Vec<(String, String)> {
    let program = reference.program();
    let affected = |id, readings: &[(RelationId, &str)]| {
        let rows = reference.first_affecting(id, readings).into_iter();
        Vec::from_iter(rows.filter_map(|(row, _)| Some(row[0].as_ref()?.as_text()?.to_string())))
    };
    let commanded = (0..program.relations.len()).filter_map(|state| Some((state, program.commands_of(state)?)));
    let states = Vec::from_iter(commanded.map(|(state, commands)| (state, affected(commands, readings))));
    let states = states.iter().flat_map(|(state, devices)| devices.iter().map(|device| (*state, device.as_str())));
    let all = Vec::from_iter(readings.iter().copied().chain(states));
    let outputs = program.relations.iter().enumerate().filter(|(_, it)| it.has_setpoints());
    outputs
        .flat_map(|(id, output)| affected(id, &all).into_iter().map(|device| (output.name.clone(), device)))
        .collect()
}

/// By output and device. An output that is declared `hold` has a value only while a rule gives it one.
type Setpoints = BTreeMap<(String, String), Option<Offer>>;

/// One program's claim. Of several, the least `rank` wins.
#[derive(Clone, Copy)]
struct Offer {
    computed: Computed,
    /// Whether it abstains, how loose it is, and whether it is a fail-safe.
    rank: (bool, Number, bool),
}

/// What programs would set at once, and after their states' first step.
pub struct Outlook([Setpoints; 2]);

impl Outlook {
    pub fn of(reference: &Reference, readings: Readings) -> Outlook {
        let now = reference.evaluate(&readings);
        let has_states = reference.program().relations.iter().any(|it| it.is_state());
        let next = has_states.then(|| reference.evaluate(&after_one_step(reference, &now, readings)));
        Outlook([&now, next.as_ref().unwrap_or(&now)].map(|run| setpoints(reference, run)))
    }

    /// Each program comes with its own readings.
    pub fn of_all(side: &Side, live: &[Live]) -> Outlook {
        let each =
            side.iter().zip(live).map(|(it, live)| it.with_reference(|run| Outlook::of(run, live.for_reference(it))));
        each.reduce(Outlook::beside).unwrap_or(Outlook(Default::default()))
    }

    fn beside(mut self, other: Outlook) -> Outlook {
        for (all, more) in self.0.iter_mut().zip(other.0) {
            for (port, offer) in more {
                let best = all.entry(port).or_default();
                *best = best.iter().copied().chain(offer).min_by_key(|it| it.rank);
            }
        }
        self
    }
}

fn setpoints(reference: &Reference, run: &Run) -> Setpoints {
    let (alone, program) = (Together(std::slice::from_ref(run)), reference.program());
    let offer = |claim: Setpoint| {
        let abstains = run.abstains(claim.output, claim.device);
        // Where it abstains, its fail-safe counts if all others do too.
        let it = if abstains { alone.setpoint(claim.output, claim.device)?.0 } else { claim };
        let is_max = program.output(it.output)?.kind == Kind::Output { take: Some(Take::Max) };
        let looseness = if is_max { it.value.negated() } else { it.value };
        Some(Offer { computed: it.into(), rank: (abstains, looseness, it.source == Source::Failsafe) })
    };
    let mut all =
        Setpoints::from_iter(run.setpoints().map(|it| ((it.output.to_owned(), it.device.to_owned()), offer(it))));
    for (id, output) in program.relations.iter().enumerate().filter(|(_, it)| it.role == Role::Hold) {
        for device in reference.devices(id) {
            let offer = match run.command(&output.name, device) {
                Some(Command::Set(value) | Command::Numbered(value, _)) => {
                    let computed = Computed { value: value.to_f64(), source: api::Source::Rule };
                    Some(Offer { computed, rank: Default::default() })
                }
                _ => None,
            };
            all.insert((output.name.clone(), device.to_owned()), offer);
        }
    }
    all
}

/// Compares each setpoint at whichever of the two moments the programs differ more.
pub fn pair_up(outlooks: [Outlook; 2]) -> Pairs {
    let gap = |pair: [Option<Computed>; 2]| match pair {
        [Some(old), Some(new)] if old.source == new.source => (new.value - old.value).abs(),
        [None, None] => 0.0,
        _ => f64::INFINITY,
    };
    let widest = |key: &(String, String)| {
        let [now, next] =
            [0, 1].map(|moment| outlooks.each_ref().map(|it| Some(it.0[moment].get(key).copied()??.computed)));
        (key.clone(), if gap(next) > gap(now) { next } else { now })
    };
    outlooks.iter().flat_map(|it| it.0[0].keys()).map(widest).collect()
}

/// With each state where its command takes it: by its jump, or by a second of its rate. Without this, a program that
/// acts only through its states would seem to change nothing.
fn after_one_step(reference: &Reference, run: &Run, mut readings: Readings) -> Readings {
    for state in reference.program().relations.iter().filter(|it| it.is_state()) {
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
    let tables = (0..now.program().relations.len()).filter(|&table| now.program().is_type(table));
    let sites = poletop_compiler::sites_of_rows(now.program(), now.model(), &world.grid, tables);
    let sites = sites.expect("the grid in force has been planned");
    let present_place = |device: Device<'p>| {
        let relations = &prepared.program().relations;
        let table = &relations[relations[device.relation].device_table()?].name;
        let present = now.program().relation_named(table)?;
        let (row, gateway) = (now.model().row_of(present, device.id)?, NodeId::of(&gateways.name(table, device.id)));
        let planned = world.site_with(gateway).and_then(|site| world.index_of(site.label.site));
        Some(Device { site: planned.or(sites.get(&present)?[row])?, gateway, ..device })
    };
    let placed = |device| present_place(device).or_else(|| at_its_future_site(world, prepared, device));
    prepared.all_devices().filter_map(placed).collect()
}

/// The two models may order their controllers differently.
fn at_its_future_site<'p>(world: &World, prepared: &Prepared, device: Device<'p>) -> Option<Device<'p>> {
    let controller = prepared.model().rows[CONTROLLER][device.site][0].as_text()?;
    Some(Device { site: world.in_force.model().row_of(CONTROLLER, controller)?, ..device })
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
    // A device that nothing sets may be at any value.
    let size = |it: &Difference| it.shadow.zip(it.in_force).map_or(f64::INFINITY, |(a, b)| (a.value - b.value).abs());
    differences.sort_by(|a, b| size(b).total_cmp(&size(a)));
    differences.truncate(most);
    differences
}

/// By input, the most readings that any of the programs lacks, or `only` one.
pub fn missing(side: &Side, live: &[Live], only: Option<&ProgramName>) -> BTreeMap<String, usize> {
    let mut all = BTreeMap::new();
    for (prepared, live) in side.iter().zip(live).filter(|(it, _)| only.is_none_or(|name| it.program().name == *name)) {
        for (id, input) in prepared.program().relations.iter().enumerate().filter(|(_, it)| it.kind.is_input()) {
            let most: &mut usize = all.entry(input.name.clone()).or_default();
            *most = (prepared.devices(id).count() - live.readings.get(&id).map_or(0, Vec::len)).max(*most);
        }
    }
    all.retain(|_, count| *count > 0);
    all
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

    /// `level` is at 5, and `out` is that times `factor`.
    fn outlook(rule: &str, factor: u8) -> Outlook {
        let program = format!(
            "table unit(id; controller) at controller. state level(unit; x: 0..6 starts 5) at unit. {rule} if unit(C, _).
            output out(unit; n: number) at unit. failsafe out(C, -1) if unit(C, _). out(C, X * {factor}) if level(C, X)."
        );
        let files = [("controller", "id\np"), ("unit", "id,controller\nu,p")];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let program = check("level.rules", &program).unwrap();
        let model = Model::bind(&program, &grid).unwrap();
        let now = Readings { inputs: [("level".into(), [("u".into(), vec![Number::from_f64(5.0)])].into())].into() };
        Outlook::of(&Reference::prepare(&program, &model).unwrap(), now)
    }

    fn compared(outlooks: [Outlook; 2]) -> [f64; 2] {
        pair_up(outlooks).into_values().next().unwrap().map(|it| it.unwrap().value)
    }

    #[test]
    fn a_comparison_sees_the_first_step_of_each_state() {
        for (rule, expected) in [("next level(C, 0)", 0.0), ("rate level(C, -2)", 3.0), ("rate level(C, 9)", 6.0)] {
            assert_eq!(compared([outlook("rate level(C, 0)", 1), outlook(rule, 1)]), [5.0, expected], "{rule}");
        }
    }

    #[test]
    fn a_setpoint_rests_on_a_reading_by_way_of_a_state() {
        let program = "table unit(id; controller) at controller. input heat(unit; c: number) at unit.
            state on(unit; x: 0..1 starts 1) at unit. next on(U, 0) if heat(U, C), C > 90.
            output out(unit; n: number) at unit. failsafe out(U, 0) if unit(U, _). out(U, X) if on(U, X).";
        let files = [("controller", "id\np"), ("unit", "id,controller\nu,p\nv,p")];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let program = check("on.rules", program).unwrap();
        let (model, heat) = (Model::bind(&program, &grid).unwrap(), program.relation_named("heat").unwrap());
        let resting = setpoints_resting_on(&Reference::prepare(&program, &model).unwrap(), &[(heat, "u")]);
        assert_eq!(resting, [("out".to_owned(), "u".to_owned())]);
    }

    #[test]
    fn a_comparison_sees_what_is_set_before_that_step() {
        assert_eq!(compared([1, 2].map(|factor| outlook("next level(C, 0)", factor))), [5.0, 10.0]);
    }
}
