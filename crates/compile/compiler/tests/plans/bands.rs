//! A reading that stays in its calm band moves no setpoint by more than a little, and one that stays in its firm band
//! makes no row come or go.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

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

/// So many times, all the values are moved at once.
const JOINT_MOVES: u64 = 8;

/// Moves each value in turn to each end of the interval that `side` picks, and then all of them to either end. Gives `check`
/// the rounds before and after.
fn each_move(
    wired: &mut Wired,
    readings: &Readings,
    side: fn(Band) -> Interval,
    mut check: impl FnMut(&Round, &Round, &str),
) {
    let before = wired.round(readings, None);
    // A reading that several scopes use must keep to the bands of all.
    let mut ends = BTreeMap::new();
    for (input, bands) in wired.bands() {
        for (column, band) in bands.into_iter().enumerate() {
            let word = readings.inputs[&*input.name][&input.device.id][column].millionths();
            assert!(band.calm.contains(word) && band.firm.low <= band.calm.low && band.calm.high <= band.firm.high);
            // Bands are worked out in floating point, so their last thousandth is not to be relied on.
            let [low, high] = [side(band).low.max(word - FARTHEST), side(band).high.min(word + FARTHEST)]
                .map(|end| word + (end - word) * 999 / 1000);
            let known = ends.entry((input.name.clone(), input.device.id.clone(), column, word)).or_insert([low, high]);
            *known = [known[0].max(low), known[1].min(high)];
        }
    }
    let alone = ends.iter().flat_map(|(value, ends)| ends.map(|end| vec![(value, end)]));
    let either = |draw: u64, at: usize| BuildHasherDefault::<DefaultHasher>::new().hash_one((draw, at)) as usize % 2;
    let joint = |draw| ends.iter().enumerate().map(|(at, (value, ends))| (value, ends[either(draw, at)])).collect();
    for mut moves in alone.chain((0..JOINT_MOVES).map(joint)) {
        moves.retain(|((.., word), end)| word != end);
        let mut moved = readings.clone();
        for ((name, device, column, _), end) in &moves {
            moved.inputs.get_mut(&**name).unwrap().get_mut(device).unwrap()[*column] = Number::try_from(*end).unwrap();
        }
        if !moves.is_empty() {
            check(&before, &wired.round(&moved, None), &format!("{moves:?}"));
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

fn has_the_same_rows(before: &Round, after: &Round) -> bool {
    let kinds = |round: &Round| Vec::from_iter(round.setpoints.iter().map(|(_, it)| std::mem::discriminant(it)));
    // If no rule counts a view's rows, two of them may become one.
    let views = |round: &Round| Vec::from_iter(round.views.iter().map(|(_, cell)| (cell.marked, cell.count > 0)));
    before.row_counts == after.row_counts && kinds(before) == kinds(after) && views(before) == views(after)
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
            moves += check_calm(&mut wired, &readings, &format!("{folder:?}"));
            each_move(&mut wired, &readings, firm_unless_busy, |before, after, what| {
                assert!(has_the_same_rows(before, after) || joins_on_values, "{folder:?}: {what}");
            });
        }
    }
    assert!(moves > 1_000, "only {moves} moves were tried");
}

#[test]
fn the_bands_of_random_programs_hold() {
    let judge = |seed: u64| {
        let world = World::new(seed);
        let program = check("random.rules", &world.mixed_program(seed)).unwrap();
        let model = Model::bind(&program, world.grid()).unwrap();
        let mut wired = Wired::new(&compile_with_fan_in(&program, world.grid(), &Options::default(), FAN_IN).unwrap());
        let readings = Readings::bind(&program, &model, &world.complete_readings(seed)).unwrap();
        check_calm(&mut wired, &with_states(readings, &program, &model, seed), &format!("seed {seed}"))
    };
    let moves: usize = (0..1_000).into_par_iter().map(judge).sum();
    assert!(moves > 2_000, "only {moves} moves were tried");
}

/// Gives how many moves were tried.
fn check_calm(wired: &mut Wired, readings: &Readings, name: &str) -> usize {
    let mut moves = 0;
    let check = |before: &Round, after: &Round, what: &str| {
        let far = before.setpoints.iter().zip(&after.setpoints).find(|(before, after)| !is_close(&before.1, &after.1));
        assert!(far.is_none(), "{name}: {far:?} after {what}");
        assert!(has_the_same_rows(before, after), "{name}: rows came or went after {what}");
        moves += 1;
    };
    each_move(wired, readings, |band| band.calm, check);
    moves
}

/// Thirty units in a line, with links both ways. Each reads `flow`, and the rules give `cut()`.
fn check_line(rules: &str, flow: &str) {
    let program = format!(
        "table unit(id; controller) at controller. table link(from: unit, to: unit) at from. input flow(unit; kw: number, kvar: number) at unit.
        output limit(unit; kw: number) at unit. failsafe limit(U, 1) if unit(U, _).
        limit(U, 0) if unit(U, _), cut(). limit(U, 5) if unit(U, _), not cut(). {rules}"
    );
    let rows = |header: &str, cell: &str| (0..30).fold(header.to_owned(), |all, n| format!("{all}\nu{n},{cell}"));
    let links = (1..30).fold("from,to".to_owned(), |all, n| format!("{all}\nu{n},u{0}\nu{0},u{n}", n - 1));
    let controllers = ("controller".into(), "id,substation\np,a".into());
    let grid = Grid::parse([controllers, ("unit".into(), rows("id,controller", "p")), ("link".into(), links)]).unwrap();
    let program = check("line.rules", &program).unwrap();
    let files = Grid::parse([("flow".into(), rows("unit,kw,kvar", flow))]).unwrap();
    let readings = Readings::bind(&program, &Model::bind(&program, &grid).unwrap(), &files).unwrap();
    let mut wired = Wired::new(&compile_with_fan_in(&program, &grid, &Options::default(), FAN_IN).unwrap());
    check_calm(&mut wired, &readings, rules);
}

#[test]
fn products_and_quotients_are_bounded_at_zero_too() {
    for test in [
        "sqrt(P * P + Q * Q) > 5",
        "P * Q > 2",
        "P * Q < -2",
        "P / (Q + 3) > 4",
        "P * Q * P > 1",
        "1 / (Q + 0.01) < -1",
    ] {
        for flow in ["0,0", "0,1", "1,0", "-1,0.001", "0.2,-0.2", "7,7"] {
            check_line(&format!("cut() if flow(\"u0\", P, Q), P + Q < 99, {test}."), flow);
        }
    }
}

#[test]
fn room_is_handed_all_the_way_round_a_recursion() {
    for (start, end) in [(0, 29), (29, 0), (3, 17), (17, 3)] {
        let rules = format!(
            "seen(\"u{start}\", P) if flow(\"u{start}\", P, _). seen(B, P) if seen(A, P), link(A, B).
            cut() if seen(\"u{end}\", P), P > 5."
        );
        check_line(&rules, "1,0");
    }
}

#[test]
fn readings_that_are_counted_only_if_they_differ_are_busy() {
    check_line("level(P) if flow(_, P, _). levels(count) if level(_). cut() if levels(N), N > 1.", "1,0");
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
