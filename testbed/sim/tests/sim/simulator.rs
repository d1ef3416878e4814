//! The simulator itself.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use poletop_language::Attachment;
use poletop_record::Record;
use poletop_scenario::{Conditions, Disk, Fault, ProgramText, Scenario, Who};
use poletop_sim::{Options, simulate};

use crate::stage::{Stage, UNRELIABLE, named};

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = walkdir::WalkDir::new(folder).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    files.map(|file| (file.path().strip_prefix(folder).unwrap().into(), std::fs::read(file.path()).unwrap())).collect()
}

fn files_of(record: &Record) -> BTreeMap<PathBuf, Vec<u8>> {
    let folder = tempfile::tempdir().unwrap();
    record.save(folder.path()).unwrap();
    files_in(folder.path())
}

fn record_of(scenario: &Scenario) -> BTreeMap<PathBuf, Vec<u8>> {
    files_of(&simulate(scenario, Options::default()).unwrap())
}

fn eventful() -> Stage {
    let Stage(mut scenario) = Stage::village("curtail", 10.0)
        .put_ceiling(1.0, 1.04)
        .fault(1.02, Fault::Kill { disk: Disk::Corrupt }, Who::Leader, 1.0)
        .fault(2.0, Fault::Pause, named(&["p2", "p3"]), 1.5)
        .put_ceiling(2.5, 1.03);
    (scenario.links, scenario.devices.noise_pu) = (UNRELIABLE, 0.001);
    Stage(scenario)
}

#[test]
fn one_seed_gives_one_record_and_another_seed_another() {
    let Stage(mut scenario) = eventful();
    let first = record_of(&scenario);
    assert!(first == record_of(&scenario));
    scenario.seed += 1;
    assert!(first[Path::new("writes.csv")] != record_of(&scenario)[Path::new("writes.csv")]);
}

#[test]
fn regions_side_by_side_keep_the_promises_and_give_one_record_on_any_number_of_threads() {
    let play = |regions, threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let outcome = pool.install(|| eventful().play_with(Options { regions: Some(regions), ..Options::default() }));
        outcome.assert_all_saved();
        files_of(&outcome.record)
    };
    let divided = play(3, 1);
    assert!(divided == play(3, 3));
    assert!(divided != play(1, 1), "the grid was not divided");
}

#[test]
fn without_traces_cuts_are_left_unchecked_and_not_called_phantoms() {
    let mut stage = Stage::village("curtail", 1.0);
    stage.0.trace = false;
    assert_eq!(stage.play().verdict.checked.phantom, 0);
}

#[test]
fn second_0_waits_for_gateways_that_the_scenario_switches_on_slowly() {
    let (Stage(mut scenario), folder) = (Stage::village("curtail", 1.0), tempfile::tempdir().unwrap());
    scenario.start_over = Some(std::time::Duration::from_secs(25));
    let saved = Scenario::load(&scenario.save(folder.path()).unwrap()).unwrap();
    let run = simulate(&saved, Options::default()).unwrap().run;
    assert!(run.all_controlled && (21.0..30.0).contains(&run.zero.seconds()), "second 0 was at {}", run.zero);
}

#[test]
fn a_refused_first_program_is_an_error_with_the_reason() {
    let Stage(mut scenario) = Stage::village("curtail", 1.0);
    let text = scenario.program.text.replace("failsafe limit(I, min(Rated, 1.5))", "failsafe limit(I, Rated / 0)");
    scenario.program = ProgramText { text, ..scenario.program };
    let error = simulate(&scenario, Options::default()).unwrap_err().to_string();
    assert!(error.contains("Rated / 0"), "{error}");
}

#[test]
fn links_that_are_too_slow_for_the_deadline_end_in_fail_safe() {
    // Gateways with links of their own could all be served by one substation controller.
    let Stage(mut scenario) = Stage::village("probe", 5.0).attached(Attachment::Wired);
    scenario.gateways.is_wired = true;
    scenario.links = Conditions { delay_ms: 1_100.0, ..Conditions::STANDARD };
    let record = simulate(&scenario, Options::default()).unwrap();
    assert!(poletop_verify::verify(&record).promises_kept());
    assert!(!record.run.all_controlled);
}
