//! Checks the reference against SQLite on the random programs: the rows of every relation, and every setpoint.
//!
//! `POLETOP_SEEDS=20000 cargo test --release -p poletop-random --test sqlite -- --nocapture` is the large run.

mod database;
mod sql;

use poletop_language::{Kind, Model, Readings, Role, Row, Value, check};
use poletop_random::{World, with_states};
use poletop_reference::{Command, Reference, Setpoint};
use rayon::prelude::*;

use database::Database;

/// How many rows and setpoints agreed. `None` if a sum overflowed SQLite's integers on its way.
fn compare(seed: u64, write: fn(&World, u64) -> String) -> Option<(usize, usize)> {
    let world = World::new(seed);
    let text = write(&world, seed);
    let program = check("random.rules", &text).unwrap();
    let model = Model::bind(&program, world.grid()).unwrap();
    let readings =
        with_states(Readings::bind(&program, &model, &world.readings(seed)).unwrap(), &program, &model, seed);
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
        if let Role::Hold | Role::Commands { .. } = relation.role {
            let name = name.trim_end_matches(".command");
            for device in reference.devices(id) {
                let source = match run.command(name, device).unwrap() {
                    Command::Failsafe => "failsafe",
                    Command::Hold => "hold",
                    Command::Set(_) | Command::Numbered(..) => "rule",
                    Command::Next(_) => "next",
                    Command::Rate(_) => "rate",
                };
                assert_eq!(source, database.source(id, device).unwrap(), "{name} of {device}, seed {seed}:\n{text}");
            }
        } else if relation.kind.is_output() {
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
    agree(World::program);
}

#[test]
fn the_reference_agrees_with_sqlite_in_the_second_edition() {
    agree(World::second_edition_program);
}

#[test]
fn the_reference_agrees_with_sqlite_on_timed_and_numbered_outputs() {
    agree(World::commanding_program);
}

fn agree(write: fn(&World, u64) -> String) {
    let seeds = std::env::var("POLETOP_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let (rows, setpoints): (Vec<_>, Vec<_>) =
        (0..seeds).into_par_iter().filter_map(|seed| compare(seed, write)).unzip();
    let (programs, rows, setpoints) = (rows.len(), rows.iter().sum::<usize>(), setpoints.iter().sum::<usize>());
    println!("{programs} of {seeds} programs agreed, in {rows} derived rows and {setpoints} setpoints");
    assert!(programs as u64 > seeds * 9 / 10);
}
