//! Every case in `cases/` ends with its expected setpoints, on good links and on bad.

use poletop_language::{Attachment, Grid};
use poletop_record::Record;
use poletop_scenario::{Conditions, Scenario};

use crate::outcome::Outcome;
use crate::stage::{Stage, UNRELIABLE, program_at, repository};

fn ends_as_expected(case: &str) {
    let folder = repository().join("cases").join(case);
    let stage = Stage::on(Grid::load(&folder.join("grid")).unwrap(), program_at(&folder.join("program.rules")), 6.0);
    let flat = Stage(stage.0.clone()).attached(Attachment::Standard);
    let names: Vec<_> = folder.join("readings").read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert!(!names.is_empty());
    for name in names {
        let expected = std::fs::read_to_string(folder.join("expected").join(&name).with_extension("csv")).unwrap();
        for (stage, links) in [(&stage, Conditions::default()), (&stage, UNRELIABLE), (&flat, UNRELIABLE)] {
            let readings = Some(Grid::load(&folder.join("readings").join(&name)).unwrap());
            let scenario = Scenario { readings, readings_only: true, links, ..stage.0.clone() };
            let outcome = match case {
                "second-commands" | "second-hold" => Outcome::with_nothing_to_converge(&scenario, Default::default()),
                _ => Outcome::of(&scenario),
            };
            assert_eq!(final_csv(&outcome.record), expected, "{case}/{} on {links:?}", name.display());
        }
    }
}

fn final_csv(record: &Record) -> String {
    let folder = tempfile::tempdir().unwrap();
    record.save(folder.path()).unwrap();
    std::fs::read_to_string(folder.path().join("final.csv")).unwrap()
}

#[test]
fn backstop() {
    ends_as_expected("backstop");
}

#[test]
fn curtail() {
    ends_as_expected("curtail");
}

#[test]
fn islands() {
    ends_as_expected("islands");
}

#[test]
fn probe() {
    ends_as_expected("probe");
}

#[test]
fn thermal() {
    ends_as_expected("thermal");
}

#[test]
fn voltvar() {
    ends_as_expected("voltvar");
}

#[test]
fn second_alarms() {
    ends_as_expected("second-alarms");
}

#[test]
fn second_floor_mod() {
    ends_as_expected("second-floor-mod");
}

#[test]
fn second_pooled() {
    ends_as_expected("second-pooled");
}

#[test]
fn second_ranges() {
    ends_as_expected("second-ranges");
}

#[test]
fn second_sweeps() {
    ends_as_expected("second-sweeps");
}

#[test]
fn second_use() {
    ends_as_expected("second-use");
}

#[test]
fn second_capacitor() {
    ends_as_expected("second-capacitor");
}

#[test]
fn second_commands() {
    ends_as_expected("second-commands");
}

#[test]
fn second_fair() {
    ends_as_expected("second-fair");
}

#[test]
fn second_hold() {
    ends_as_expected("second-hold");
}

#[test]
fn second_prices() {
    ends_as_expected("second-prices");
}

#[test]
fn second_schedule() {
    ends_as_expected("second-schedule");
}

#[test]
fn second_tap() {
    ends_as_expected("second-tap");
}

#[test]
fn second_vars_first() {
    ends_as_expected("second-vars-first");
}

#[test]
fn second_missing_timers() {
    ends_as_expected("second-missing-timers");
}

#[test]
fn second_numbered() {
    ends_as_expected("second-numbered");
}
