//! Every case in `cases/` gives its expected setpoints. One run plays all of a case's readings in turn.

use std::fs;
use std::path::Path;

use poletop_language::{Relation, Role};
use poletop_record::{Record, Source, Time};

use crate::trial::{Trial, held, repository, second};

/// The first promise: readings that have stood for 2 s give the reference's setpoints within 3 s.
const TURN_S: usize = 5;

#[test]
fn every_case_on_perfect_links() {
    every_case("", 0);
}

#[test]
fn every_case_with_loss_duplication_and_reordering() {
    every_case("links = { delay_ms = 20, jitter_ms = 10, loss = 0.05, duplicate = 0.05, reorder = 0.05 }", 1);
}

fn every_case(links: &str, turn: usize) {
    let cases: Vec<String> = names_in("cases").into_iter().filter(|name| name != "refused").collect();
    assert!(cases.len() >= 6);
    // One edition at a time, since a small machine cannot run all these clusters at once in real time.
    let (second, first): (Vec<_>, Vec<_>) = cases.iter().partition(|name| name.starts_with("second-"));
    for batch in [first, second] {
        std::thread::scope(|scope| {
            for case in batch {
                scope.spawn(move || {
                    if needs_a_run_for_each_turn(case) { play_one(case, links, turn) } else { play(case, links) }
                });
            }
        });
    }
}

fn relations(case: &str) -> Vec<Relation> {
    poletop_language::load(&repository(&format!("cases/{case}/program.rules"))).unwrap().relations
}

fn needs_a_run_for_each_turn(case: &str) -> bool {
    relations(case).iter().any(|it| it.is_state() || matches!(it.role, Role::Hold | Role::Schedule))
}

/// Gives the events that save each schedule's rows among these readings, for the whole run.
fn saving_schedules(case: &str, readings: &Path, scratch: &Path) -> String {
    let event = |Relation { name, .. }| {
        let (file, rows) =
            (scratch.join(format!("{name}.csv")), fs::read_to_string(readings.join(format!("{name}.csv"))).unwrap());
        let times = ["from,until"].into_iter().chain(std::iter::repeat("2020-01-01T00:00:00Z,2090-01-01T00:00:00Z"));
        fs::write(&file, String::from_iter(rows.lines().zip(times).map(|(row, times)| format!("{row},{times}\n"))))
            .unwrap();
        format!("[[event]]\nat = 0\ndo = \"schedule\"\nrelation = {name:?}\nfrom = {file:?}\n")
    };
    relations(case).into_iter().filter(|it| it.role == Role::Schedule).map(event).collect()
}

fn names_in(folder: &str) -> Vec<String> {
    let entries = fs::read_dir(repository(folder)).unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

fn play(case: &str, links: &str) {
    let expected = |turn: &str| fs::read_to_string(repository(&format!("cases/{case}/expected/{turn}.csv"))).unwrap();
    let readings = |turn: &str| repository(&format!("cases/{case}/readings/{turn}"));
    let mut turns = names_in(&format!("cases/{case}/readings"));
    // Second 0 comes early only if the first readings give every device a computed setpoint.
    turns.sort_by_key(|turn| expected(turn).contains("failsafe"));

    let mut rest = format!("seconds = {}\nreadings = {:?}\n{links}\n", turns.len() * TURN_S, readings(&turns[0]));
    for (index, turn) in turns.iter().enumerate().skip(1) {
        rest += &format!("[[event]]\nat = {}\ndo = \"readings\"\nfrom = {:?}\n", index * TURN_S, readings(turn));
    }
    let trial = Trial::new(&format!("cases/{case}/grid"), &format!("cases/{case}/program.rules"), &rest);
    let record = trial.run();

    for (index, turn) in turns.iter().enumerate() {
        let end_of_turn = second(&record, ((index + 1) * TURN_S) as f64);
        assert_eq!(as_reference_prints(&record, end_of_turn), expected(turn), "{case}, {turn}");
    }
    assert_eq!(fs::read_to_string(trial.path("record/final.csv")).unwrap(), expected(turns.last().unwrap()), "{case}");
}

/// Commands are recorded only at the end of a run, so each of the two tests above plays one of such a case's turns.
fn play_one(case: &str, links: &str, turn: usize) {
    let turns = names_in(&format!("cases/{case}/readings"));
    assert!(turns.len() <= 2, "some turn of {case} would never be played");
    let (folder, turn) = (repository(&format!("cases/{case}")), &turns[turn % turns.len()]);
    let readings = folder.join("readings").join(turn);
    let scratch = tempfile::tempdir().unwrap();
    let events = saving_schedules(case, &readings, scratch.path());
    let rest = format!("seconds = {}\nreadings = {readings:?}\nreadings_only = true\n{links}\n{events}", TURN_S + 3);
    let trial = Trial::new(&format!("cases/{case}/grid"), &format!("cases/{case}/program.rules"), &rest);
    trial.run();
    let expected = fs::read_to_string(folder.join(format!("expected/{turn}.csv"))).unwrap();
    assert_eq!(fs::read_to_string(trial.path("record/final.csv")).unwrap(), expected, "{case}, {turn}");
}

fn as_reference_prints(record: &Record, at: Time) -> String {
    let rows = held(record, at).into_iter().map(|((output, device), write)| {
        format!(
            "{output},{device},{},{}\n",
            write.value,
            if write.source == Source::Rule { "rule" } else { "failsafe" }
        )
    });
    std::iter::once("output,device,value,source\n".to_owned()).chain(rows).collect()
}
