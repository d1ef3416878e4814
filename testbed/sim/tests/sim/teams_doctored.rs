//! The judges of several programs excuse some writes. Each record here is right, and is then given the nearest wrong write.

use poletop_language::Number;
use poletop_record::{Record, Source, Time, Write};
use poletop_scenario::{Override, ProgramText, Who};

use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, seconds};
use crate::states::village;

const MAIN: &str = "limit(I, 5) if inverter(I, _). limit(I, 0) if hot(I).";

/// It allows 4 kW, and 0.5 in fail-safe, to the inverters that `claimed` picks.
fn crew(claimed: &str) -> ProgramText {
    let text = format!(
        "program crew. table bus(id; controller) at controller. table inverter(id; bus) at bus.
        output limit(inverter; kw: number) at inverter take min.
        failsafe limit(I, 0.5) if inverter(I, _){claimed}. limit(I, 4) if inverter(I, _){claimed}."
    );
    ProgramText { name: "crew.rules".into(), text }
}

fn play(stage: Stage) -> Record {
    Outcome::with_nothing_to_converge(&stage.0, Default::default()).record
}

fn at(record: &Record, second: f64) -> Time {
    record.run.zero + seconds(second)
}

/// What the judges say once the writes of this inverter have been changed.
fn verdict_with(record: &Record, inverter: &str, change: impl FnOnce(&mut Vec<Write>)) -> String {
    let mut record = record.clone();
    change(record.plant.writes.get_mut("limit").unwrap().get_mut(inverter).unwrap());
    poletop_verify::verify(&record).to_string()
}

fn first_from(writes: &mut [Write], time: Time) -> &mut Write {
    writes.iter_mut().find(|it| it.at >= time).unwrap()
}

#[track_caller]
fn assert_says(verdict: String, finding: &str) {
    assert!(verdict.contains(finding), "{verdict}");
}

#[test]
fn a_stop_excuses_only_its_own_value_and_only_while_it_may_be_in_force() {
    let stage = village(MAIN, 14.0).deploy(1.0, crew("")).impose(4.0, Override::stop()).lift(5.0, "stop");
    let record = play(stage.deploy(12.0, crew(", I != \"f1i1\"")));
    for (second, value) in [(1.0, 0.0), (4.0, 0.25), (12.0, 0.0)] {
        let change = |writes: &mut Vec<Write>| first_from(writes, at(&record, second)).value = Number::from_f64(value);
        assert_says(verdict_with(&record, "f1i1", change), "while its programs' claims came to");
    }
}

#[test]
fn each_device_among_its_rows_confirms_an_override_claimed_or_not_and_no_other_may() {
    let tag = Override { name: "tag".into(), on: vec!["feeder/f1".into()], ..Override::stop() };
    let mut stage = village(MAIN, 6.0).impose(1.0, tag);
    let tables = "table feeder(id; controller) at controller. table bus(id; feeder, controller)";
    stage.0.program = crew(", I != \"f1i2\"");
    stage.0.program.text = stage.0.program.text.replace("table bus(id; controller)", tables);
    let record = play(stage);
    let (request, confirmed) = record.plant.obedience.confirmed.first_key_value().unwrap();
    assert!(confirmed.contains_key("f1i1") && confirmed.contains_key("f1i2"));
    for stranger in ["f2i1", "f2i2"] {
        let mut doctored = record.clone();
        doctored.plant.obedience.confirmed.get_mut(request).unwrap().insert(stranger.into(), at(&record, 2.0));
        assert_says(poletop_verify::verify(&doctored).to_string(), "which was refused or is for others");
    }
}

/// The gateway is down while the first named program comes, so its last write from before that is ended in its absence.
#[test]
fn a_restart_across_the_first_named_program_excuses_no_wrong_failsafe_and_no_value_without_it() {
    let record = play(with_fault(village(MAIN, 12.0).deploy(2.0, crew("")), 1.0, KILL, 4.0));
    let loosen_the_lapse = |writes: &mut Vec<Write>| {
        writes.iter_mut().find(|it| it.source == Source::Lapse).unwrap().value = Number::from_f64(2.0);
    };
    assert_says(verdict_with(&record, "f1i1", loosen_the_lapse), "fell back to 2");
    let serve_main_alone = |writes: &mut Vec<Write>| {
        let first = writes.iter_mut().find(|it| it.at > at(&record, 5.0) && it.source == Source::Rule);
        first.unwrap().value = Number::from_f64(5.0);
    };
    assert_says(verdict_with(&record, "f1i1", serve_main_alone), "while its programs' claims came to");
}

/// The gateway comes back with no leader to give it a permit, while `main`'s write from before the other program still has its lease.
#[test]
fn a_start_with_no_permit_may_end_mains_lease_only_by_the_tightest_failsafe() {
    let stage = village(&format!("{MAIN} lease 30 s."), 14.0).deploy(2.0, crew(""));
    let record = play(with_fault(stage, 1.0, KILL, 6.0).fault(5.0, KILL, Who::Keepers, 9.0));
    let is_early = |it: &&mut Write| it.source == Source::Lapse && it.at < it.expires;
    let with = |value: f64| {
        verdict_with(&record, "f1i1", |writes| {
            let lapse = writes.iter_mut().find(is_early).unwrap();
            assert_eq!(std::mem::replace(&mut lapse.value, Number::from_f64(value)).to_f64(), 0.5);
        })
    };
    // That of `main` alone, and a tighter one than any.
    for wrong in [1.5, 0.0] {
        assert_says(with(wrong), "but its programs' fail-safes came to 0.5");
    }
}

#[test]
fn a_new_start_may_repeat_a_shared_outputs_value_only_as_a_resumption() {
    let mut stage = with_fault(village(&format!("{MAIN} lease 60 s."), 12.0), 3.0, KILL, 2.0);
    stage.0.beside = vec![ProgramText { text: crew("").text + " lease 60 s.", ..crew("") }];
    let mut record = play(stage);
    assert!(record.plant.obedience.resumptions.iter().any(|it| &*it.1 == "f1i1"));
    record.plant.obedience.resumptions.clear();
    assert_says(poletop_verify::verify(&record).to_string(), "was set to 4.000000 again");
}
