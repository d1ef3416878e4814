//! Random programs, grids and readings: the slices must agree with the reference.
//!
//! For more: `POLETOP_PROGRAMS=10000 cargo test --release -p poletop-compiler --test plans random -- --nocapture`

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_compiler::{FAN_IN, Options, compile_with_fan_in};
use poletop_language::{Model, Program, Readings, Type, Value, check};
use poletop_plan::{Command, Fold, Word};
use poletop_random::{Shape, World, with_states};
use poletop_reference::{Reference, Run};
use rayon::prelude::*;

use crate::wired::{Round, Wired};
use crate::{SHAPES, attached};

#[test]
fn slices_agree_with_the_reference() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(300, |count| count.parse().unwrap());
    let remote = (0..programs).into_par_iter().filter(|&seed| compare(seed, World::program).0).count() as u64;
    println!("{programs} programs agreed; {remote} had setpoints that depended on another site's readings");
    assert!(remote > programs / 4);
}

#[test]
fn slices_agree_with_the_reference_in_the_second_edition() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(300, |count| count.parse().unwrap());
    let remote = (0..programs).into_par_iter().filter(|&seed| compare(seed, World::second_edition_program).0).count();
    println!("{programs} programs agreed; {remote} had setpoints that depended on another site's readings");
    assert!(remote as u64 > programs / 4);
}

#[test]
fn slices_agree_with_the_reference_on_timed_and_numbered_outputs() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(100, |count| count.parse().unwrap());
    let remote = (0..programs).into_par_iter().filter(|&seed| compare(seed, World::commanding_program).0).count();
    assert!(remote as u64 > programs / 4);
}

#[test]
fn the_compiler_and_the_reference_refuse_the_same_programs() {
    let is_refused = |&seed: &u64| {
        let world = World::new(seed);
        let text = world.second_edition_draft(seed);
        let program = check("random.rules", &text).unwrap_or_else(|errors| panic!("seed {seed}: {errors}\n{text}"));
        let model = Model::bind(&program, world.grid()).unwrap();
        let central = Reference::prepare(&program, &model).err();
        let compiled = compile_with_fan_in(&program, world.grid(), &Options::default(), FAN_IN).err();
        let reasons = central.iter().chain(&compiled).map(ToString::to_string).collect::<String>();
        assert_eq!(central.is_some(), compiled.is_some(), "seed {seed}: {reasons}\n{text}");
        central.is_some()
    };
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(300, |count| count.parse().unwrap());
    let refused = (0..programs).into_par_iter().filter(is_refused).count() as u64;
    println!("both refused {refused} of {programs} drafts");
    assert!(refused > programs / 50 && refused < programs / 2);
}

#[test]
fn slices_agree_with_the_reference_over_inequalities_and_grid_wide_totals() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(300, |count| count.parse().unwrap());
    let sorted = (0..programs).into_par_iter().filter(|&seed| compare(seed, World::mixed_program).1).count() as u64;
    println!("{programs} programs agreed; {sorted} were planned with running totals");
    assert!(sorted > programs / 4, "only {sorted} were planned with running totals");
}

/// Whether any setpoint depended on another site, and whether the plan had running totals.
fn compare(seed: u64, write: fn(&World, u64) -> String) -> (bool, bool) {
    let wide = Shape { poles: 20, buses: 24, ..Shape::small(seed) };
    let world = if seed.is_multiple_of(5) { World::with_shape(seed, wide) } else { World::new(seed) };
    let text = write(&world, seed);
    let program = check("random.rules", &text).unwrap();
    let model = Model::bind(&program, world.grid()).unwrap();
    let reference = Reference::prepare(&program, &model).unwrap();
    let mut is_sorted = false;
    for (fan_in, attachment) in SHAPES {
        let grid = attached(world.grid().clone(), attachment);
        let context = format!("seed {seed}, fan-in {fan_in}, {attachment:?}:\n{text}");
        let plan = compile_with_fan_in(&program, &grid, &Options::default(), fan_in).expect(&context);
        let mut parts = plan.slices.iter().flat_map(|slice| &slice.parts);
        is_sorted |= parts.any(|part| part.circuit.merges.iter().any(|folds| Fold::are_running(folds)));
        let (mut wired, mut earlier) = (Wired::new(&plan), None);
        for turn in 0..6 {
            let files = if turn % 2 == 0 { world.complete_readings(seed + turn) } else { world.readings(seed + turn) };
            let readings =
                with_states(Readings::bind(&program, &model, &files).unwrap(), &program, &model, seed + turn);
            let run = reference.evaluate(&readings);
            let round = wired.round(&readings, None);
            assert_eq!(round.to_csv(), run.to_csv(), "{context}");
            compare_views(&program, &round, &run, &context);

            if let Some(earlier) = earlier.replace(readings.clone()) {
                let sets = [&earlier, &readings];
                let run = reference.evaluate(&wired.cut(&sets));
                assert_eq!(wired.round_by_lane(&sets, None).to_csv(), run.to_csv(), "by lane, {context}");
            }

            let silent = plan.slices[(seed + turn) as usize % plan.slices.len()].label.site;
            compare_silence(&wired.round(&readings, Some(silent)), &reference, readings, &context);
        }
    }
    (world.survey(&text, seed).remote > 0, is_sorted)
}

/// Above a silent site, its subtree's readings are missing. Below, whatever can still be computed is right.
fn compare_silence(round: &Round, reference: &Reference, mut readings: Readings, context: &str) {
    let computed =
        |run: &Run, output: &poletop_plan::Output| match run.command(&output.name, &output.device.id).unwrap() {
            poletop_reference::Command::Failsafe => Command::Failsafe,
            poletop_reference::Command::Hold => Command::Hold,
            poletop_reference::Command::Set(value) => Command::Set(value),
            poletop_reference::Command::Numbered(value, number) => Command::Numbered(value, number),
            poletop_reference::Command::Next(values) => Command::Next(values.into()),
            poletop_reference::Command::Rate(values) => Command::Rate(values.into()),
        };
    let run = reference.evaluate(&readings);
    for (output, value) in round.cut_off_setpoints.iter().filter(|(_, value)| *value != Command::Failsafe) {
        assert_eq!(*value, computed(&run, output), "cut off: {output:?}, {context}");
    }
    for input in &round.cut_off_inputs {
        readings.inputs.entry(input.name.to_string()).or_default().remove(&input.device.id);
    }
    let run = reference.evaluate(&readings);
    for (output, value) in &round.setpoints {
        assert_eq!(*value, computed(&run, output), "with a silent site: {output:?}, {context}");
    }
}

/// Texts are only ranks in a circuit, so measured texts are not compared.
fn compare_views(program: &Program, round: &Round, run: &Run, context: &str) {
    let mut expected = BTreeMap::<(&str, Vec<Arc<str>>), Vec<Vec<Word>>>::new();
    for (id, relation) in program.relations.iter().enumerate() {
        for row in run.rows(id).into_iter().filter(|_| relation.live) {
            let (mut key, mut numbers) = (Vec::new(), Vec::new());
            for (value, column) in row.iter().zip(&relation.columns) {
                match (value, column.measured) {
                    (Value::Number(number), true) => numbers.push(number.millionths()),
                    (Value::Number(number), false) => key.push(number.to_string().into()),
                    (Value::Text(text), false) => key.push(text.clone()),
                    (Value::Text(_), true) => {}
                }
            }
            expected.entry((&relation.name, key)).or_default().push(numbers);
        }
    }
    for (view, cell) in round.views.iter().filter(|(_, cell)| !cell.marked) {
        let columns = &program.relations[program.relation_named(&view.name).unwrap()].columns;
        let numbers = |row: &[Word]| {
            let measured = row.iter().zip(columns.iter().filter(|column| column.measured));
            measured.filter(|(_, column)| column.ty == Type::Number).map(|(&word, _)| word).collect()
        };
        let mut rows: Vec<Vec<Word>> = cell.rows().map(numbers).collect();
        let mut expected = expected.remove(&(&*view.name, view.key.clone())).unwrap_or_default();
        rows.sort();
        expected.sort();
        assert_eq!(rows, expected, "{view:?}, {context}");
    }
}
