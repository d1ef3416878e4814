//! A reading that stays in its calm band moves no setpoint by more than a little, and one that stays in its firm band
//! makes no row come or go.

use poletop_compiler::{FAN_IN, Options, compile_with_fan_in};
use poletop_language::{Grid, Model, Number, Readings, check, load};
use poletop_plan::{Band, Command, Interval, Word};
use poletop_random::{World, with_states};
use rayon::prelude::*;

use crate::cases::entries;
use crate::repository;
use crate::wired::{Round, Wired};

/// No reading is moved further than this, so that no product overflows.
const FARTHEST: Word = 20_000_000;

/// Moves each value in turn to each end of the interval that `side` picks, and gives `check` the rounds before and after.
fn each_move(
    wired: &mut Wired,
    readings: &Readings,
    side: fn(Band) -> Interval,
    mut check: impl FnMut(&Round, &Round, &str),
) {
    let before = wired.round(readings, None);
    for (input, bands) in wired.bands() {
        for (column, band) in bands.into_iter().enumerate() {
            let word = readings.inputs[&*input.name][&input.device.id][column].millionths();
            assert!(band.calm.contains(word) && band.firm.low <= band.calm.low && band.calm.high <= band.firm.high);
            let ends = [side(band).low.max(word - FARTHEST), side(band).high.min(word + FARTHEST)];
            // Bands are worked out in floating point, so their last thousandth is not to be relied on.
            for end in ends.into_iter().map(|end| word + (end - word) * 999 / 1000).filter(|&end| end != word) {
                let mut moved = readings.clone();
                let values = moved.inputs.get_mut(&*input.name).unwrap().get_mut(&input.device.id).unwrap();
                values[column] = Number::try_from(end).unwrap();
                let what = format!("{}({})[{column}] from {word} to {end} in {band:?}", input.name, input.device.id);
                check(&before, &wired.round(&moved, None), &what);
            }
        }
    }
}

fn is_close(before: &Command, after: &Command) -> bool {
    // Each result is rounded to a millionth.
    let close = |a: &Number, b: &Number| {
        a.millionths().abs_diff(b.millionths()) <= a.millionths().unsigned_abs() / Band::SETPOINT_PARTS + 100
    };
    match (before, after) {
        (Command::Set(a), Command::Set(b)) => close(a, b),
        (Command::Next(a), Command::Next(b)) | (Command::Rate(a), Command::Rate(b)) => {
            a.iter().zip(b).all(|(a, b)| close(a, b))
        }
        _ => before == after,
    }
}

fn no_setpoint_moves_far(before: &Round, after: &Round) -> bool {
    before.setpoints.iter().zip(&after.setpoints).all(|((_, before), (_, after))| is_close(before, after))
}

fn has_the_same_rows(before: &Round, after: &Round) -> bool {
    let kinds = |round: &Round| Vec::from_iter(round.setpoints.iter().map(|(_, it)| std::mem::discriminant(it)));
    before.row_counts == after.row_counts && kinds(before) == kinds(after)
}

/// A value for which no band can be derived has none to keep to: each of its moves is sent.
fn firm_unless_busy(band: Band) -> Interval {
    if band.calm.low == band.calm.high { band.calm } else { band.firm }
}

#[test]
fn the_bands_of_the_cases_hold() {
    let mut moves = 0;
    for case in entries(&repository("cases")).into_iter().filter(|case| case.join("program.rules").exists()) {
        let (program, grid) = (load(&case.join("program.rules")).unwrap(), Grid::load(&case.join("grid")).unwrap());
        let model = Model::bind(&program, &grid).unwrap();
        let mut wired = Wired::new(&compile_with_fan_in(&program, &grid, &Options::default(), 3).unwrap());
        // These match one measured value with another, for which there is only a calm band.
        let joins_on_values = ["second-commands", "second-prices"].iter().any(|name| case.ends_with(name));
        for folder in entries(&case.join("readings")) {
            let readings = Readings::bind(&program, &model, &Grid::load(&folder).unwrap()).unwrap();
            each_move(
                &mut wired,
                &readings,
                |band| band.calm,
                |before, after, what| {
                    assert!(no_setpoint_moves_far(before, after), "{folder:?}: {what}");
                    assert!(has_the_same_rows(before, after), "{folder:?}: {what}");
                    moves += 1;
                },
            );
            each_move(&mut wired, &readings, firm_unless_busy, |before, after, what| {
                assert!(has_the_same_rows(before, after) || joins_on_values, "{folder:?}: {what}");
            });
        }
    }
    assert!(moves > 1_000, "only {moves} moves were tried");
}

/// Random programs divide by readings and compare curved formulas, where a first-order estimate can be wrong. That costs
/// a wait for the next renewal, so it must be rare, but it need not be impossible.
#[test]
fn the_bands_of_random_programs_nearly_always_hold_and_running_totals_are_no_exception() {
    let judge = |seed: u64| {
        let world = World::new(seed);
        let program = check("random.rules", &world.mixed_program(seed)).unwrap();
        let model = Model::bind(&program, world.grid()).unwrap();
        let mut wired = Wired::new(&compile_with_fan_in(&program, world.grid(), &Options::default(), FAN_IN).unwrap());
        let readings = Readings::bind(&program, &model, &world.complete_readings(seed)).unwrap();
        let (readings, mut verdicts) = (with_states(readings, &program, &model, seed), Vec::new());
        each_move(
            &mut wired,
            &readings,
            |band| band.calm,
            |before, after, _| {
                verdicts.push(no_setpoint_moves_far(before, after) && has_the_same_rows(before, after));
            },
        );
        verdicts
    };
    let verdicts: Vec<bool> = (0..300).into_par_iter().flat_map(judge).collect();
    let wrong = verdicts.iter().filter(|&&holds| !holds).count();
    println!("{wrong} of {} moves within a calm band mattered", verdicts.len());
    assert!(verdicts.len() > 2_000 && wrong * 100 < verdicts.len());
}

#[test]
fn a_total_keeps_to_its_side_of_a_limit_even_if_every_term_has_the_widest_band_that_is_tolerated() {
    let program = "table unit(id; controller) at controller. input power(unit; kw: number) at unit.
        output limit(unit; kw: number) at unit. failsafe limit(U, 1) if unit(U, _).
        total(sum P) if power(_, P). limit(U, 0) if unit(U, _), total(T), T > 20.";
    let rows = |header: &str, cell: &str| (0..10).fold(header.to_owned(), |all, n| format!("{all}\nu{n},{cell}"));
    let grid = [("controller".into(), "id,substation\np,a".into()), ("unit".into(), rows("id,controller", "p"))];
    let (program, grid) = (check("total.rules", program).unwrap(), Grid::parse(grid).unwrap());
    let files = Grid::parse([("power".into(), rows("unit,kw", "1"))]).unwrap();
    let readings = Readings::bind(&program, &Model::bind(&program, &grid).unwrap(), &files).unwrap();
    let mut wired = Wired::new(&compile_with_fan_in(&program, &grid, &Options::default(), FAN_IN).unwrap());
    wired.round(&readings, None);
    let room: Word = wired.bands().into_iter().map(|(_, bands)| bands[0].firm.high - 1_000_000).sum();
    assert!((9_000_000..=10_000_000).contains(&(room * Band::TOLERANCE as Word)), "{room}");
}
