//! Checks the reference against SQLite on the random programs: the rows of every relation, and every setpoint.
//!
//! `POLETOP_SEEDS=20000 cargo test --release -p poletop-random --test sqlite -- --nocapture` is the large run.

mod database;
mod sql;

use poletop_language::{Kind, Model, Readings, Row, Value, check};
use poletop_random::World;
use poletop_reference::{Reference, Setpoint};
use rayon::prelude::*;

use database::Database;

/// How many rows and setpoints agreed. `None` if a sum overflowed SQLite's integers on its way.
fn compare(seed: u64) -> Option<(usize, usize)> {
    let world = World::new(seed);
    let text = world.program(seed);
    let program = check("random.rules", &text).unwrap();
    let model = Model::bind(&program, world.grid()).unwrap();
    let readings = Readings::bind(&program, &model, &world.readings(seed)).unwrap();
    let reference = Reference::prepare(&program, &model).unwrap();
    let run = reference.evaluate(&readings);
    let database = match Database::run(&program, &model, &readings) {
        Err(error) if error.to_string().contains("integer overflow") => return None,
        other => other.unwrap(),
    };

    let mut rows = 0;
    for (id, relation) in program.relations.iter().enumerate() {
        let name = &relation.name;
        assert_eq!(run.rows(id), database.rows(id).unwrap(), "rows of {name}, seed {seed}:\n{text}");
        if matches!(relation.kind, Kind::View | Kind::Output { .. }) {
            rows += run.rows(id).len();
        }
        if matches!(relation.kind, Kind::Output { .. }) {
            let setpoints: Vec<Row> = run.setpoints().filter(|setpoint| setpoint.output == name).map(as_row).collect();
            assert_eq!(setpoints, database.setpoints(id).unwrap(), "setpoints of {name}, seed {seed}:\n{text}");
        }
    }
    Some((rows, run.setpoints().count()))
}

fn as_row(Setpoint { device, value, source, .. }: Setpoint) -> Row {
    [Value::Text(device.into()), Value::Number(value), Value::Text(source.to_string().into())].into()
}

#[test]
fn the_reference_agrees_with_sqlite() {
    let seeds = std::env::var("POLETOP_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let (rows, setpoints): (Vec<_>, Vec<_>) = (0..seeds).into_par_iter().filter_map(compare).unzip();
    let (programs, rows, setpoints) = (rows.len(), rows.iter().sum::<usize>(), setpoints.iter().sum::<usize>());
    println!("{programs} of {seeds} programs agreed, in {rows} derived rows and {setpoints} setpoints");
    assert!(programs as u64 > seeds * 9 / 10);
}
