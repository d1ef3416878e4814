//! A row that has a witness is there whatever the older readings have become.

use poletop_compiler::{Options, compile_with_fan_in};
use poletop_engine::{Known, Lean};
use poletop_language::{Grid, Model, Readings, check};
use poletop_plan::{Cell, Word};
use poletop_random::{World, with_states};
use rayon::prelude::*;

use crate::wired::Wired;

/// The devices that `is_old` picks go from the one set of readings to the other. Gives how many rows rested on a witness.
fn check_change(
    wired: &mut Wired,
    [before, other]: [&Readings; 2],
    is_old: impl Fn(&str) -> bool,
    name: &str,
) -> usize {
    let mut after = before.clone();
    for (input, devices) in &mut after.inputs {
        devices.retain(|id, _| !is_old(id));
        devices.extend(
            other
                .inputs
                .get(input)
                .into_iter()
                .flatten()
                .filter(|it| is_old(it.0))
                .map(|(id, it)| (id.clone(), it.clone())),
        );
    }
    let [shown, truth] = [before, &after].map(|readings| {
        wired.round(readings, None);
        wired.witnessed(|input| i64::from(!is_old(&input.device.id)))
    });
    let has_a_witness = |((_, known), _): &(&(Cell, Known), _)| known.until > 0 && known.exact <= 0;
    let witnessed = Vec::from_iter(shown.iter().zip(&truth).filter(has_a_witness));
    for ((shown, Known { lean: Lean { falls, rises }, .. }), (truth, _)) in &witnessed {
        let fits = |(is, was): (&Word, &Word)| (is >= was || *falls) && (is <= was || *rises);
        let is_there = truth.marked || truth.rows().any(|row| row.iter().zip(&shown.words).all(fits));
        assert!(is_there, "{name}: {shown:?} became {truth:?}");
    }
    witnessed.len()
}

#[test]
fn the_witnesses_of_random_programs_hold() {
    let judge = |seed: u64| {
        let world = World::new(seed);
        let program = check("random.rules", &world.mixed_program(seed)).unwrap();
        let model = Model::bind(&program, world.grid()).unwrap();
        let mut wired = Wired::new(&compile_with_fan_in(&program, world.grid(), &Options::default(), 3).unwrap());
        let [before, other] = [seed, seed + 1].map(|seed| {
            with_states(
                Readings::bind(&program, &model, &world.complete_readings(seed)).unwrap(),
                &program,
                &model,
                seed,
            )
        });
        let is_old = |turn: u8| move |id: &str| id.bytes().fold(0, u8::wrapping_add) % 3 == turn;
        (0..3)
            .map(|turn| check_change(&mut wired, [&before, &other], is_old(turn), &format!("seed {seed}")))
            .sum::<usize>()
    };
    let rows: usize = (0..1_000).into_par_iter().map(judge).sum();
    assert!(rows > 1_000, "only {rows} rows had a witness");
}

/// The old meter reads 5, and the others 2 and 8.
#[test]
fn a_condition_has_a_witness_only_if_no_old_reading_could_break_it() {
    let cases = [
        ("level(_, X), X > 7", true),
        ("level(_, X), X > 4, X < 6", false),
        ("least(X), X < 3", true),
        ("least(X), X > 1", false),
        ("most(X), 10 - X * 2 < 0", true),
        ("most(X), X * -2 > -20", false),
        ("most(X), least(Y), X - Y > 5", true),
        ("most(X), least(Y), X + Y > 5", false),
        ("least(X), abs(X) < 3", false),
        ("total(X), X > 1", false),
        ("level(_, X), X > 7, not low()", false),
    ];
    let sheets = [("controller", "id,substation\np,a"), ("unit", "id,controller\nu0,p\nu1,p\nu2,p")];
    let grid = Grid::parse(sheets.map(|(name, text)| (name.into(), text.into()))).unwrap();
    for (condition, has_one) in cases {
        let text = format!(
            "table unit(id; controller) at controller. input level(unit; x: number) at unit optional.
            output limit(unit; kw: number) at unit. failsafe limit(U, 1) if unit(U, _).
            least(min X) if level(_, X). most(max X) if level(_, X). total(sum X) if level(_, X). low() if level(_, X), X < 0.
            holds() if {condition}. limit(U, 77) if unit(U, _), holds()."
        );
        let (program, files) =
            (check("witness.rules", &text).unwrap(), [("level".into(), "unit,x\nu0,5\nu1,2\nu2,8".into())]);
        let readings =
            Readings::bind(&program, &Model::bind(&program, &grid).unwrap(), &Grid::parse(files).unwrap()).unwrap();
        let mut wired = Wired::new(&compile_with_fan_in(&program, &grid, &Options::default(), 3).unwrap());
        wired.round(&readings, None);
        let cells = wired.witnessed(|input| i64::from(&*input.device.id != "u0"));
        let limits = Vec::from_iter(cells.iter().filter(|(cell, _)| cell.words[..] == [77_000_000]));
        assert!(
            limits.len() >= 3 && limits.iter().all(|(_, known)| (known.until > 0) == has_one),
            "{condition}: {limits:?}"
        );
    }
}
