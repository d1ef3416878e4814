//! Trying a program before it is deployed: `poletop test`, and `poletop eval` on a recorded run.

use std::fs;
use std::path::Path;
use std::process::Command;

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples");

/// The exit code, and all that was printed.
fn poletop(folder: &Path, args: &[&str]) -> (i32, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_poletop")).current_dir(folder).args(args).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn the_examples_pass_their_own_tests() {
    for (program, summary) in [
        ("curtail.rules", "5 of 5 tests passed."),
        ("curtail-tolerant.rules", "6 of 6 tests passed."),
        ("fair.rules", "2 of 2 tests passed."),
    ] {
        let (code, shown) = poletop(&Path::new(EXAMPLES).join("programs"), &["test", program]);
        assert!(code == 0 && shown.contains(summary), "{shown}");
    }
}

#[test]
fn a_wrong_expectation_or_a_slip_fails_and_says_why() {
    let folder = tempfile::tempdir().unwrap();
    let tests = format!(
        r#"grid = "{EXAMPLES}/grids/village"
        case = [
            {{ name = "a", given.voltage."*" = 1, given.power."*" = [4, 100], expect.limit.f1i0 = 5.5 }},
            {{ name = "b", given.power."*" = [4, 100], expect.limit.f1i0 = 1.5 }},
            {{ name = "c", expect.limit.f1i00 = "failsafe" }},
            {{ name = "d", given.voltag."*" = 1, expect.limit."*" = "failsafe" }},
            {{ name = "e", given.power."*" = 1, expect.limit."*" = "failsafe" }},
            {{ name = "f", expect = {{}} }},
        ]
        scenario = [{{ file = "{EXAMPLES}/scenarios/sunrise.toml", peak_voltage_pu.most = 1.0 }}]"#
    );
    fs::write(folder.path().join("wrong.toml"), tests).unwrap();
    let (code, shown) =
        poletop(folder.path(), &["test", &format!("{EXAMPLES}/programs/curtail.rules"), "--tests", "wrong.toml"]);
    assert_eq!(code, 1);
    for wanted in [
        "limit of f1i0: expected 5.5, but got 6 (rule on line",
        "expected 1.5, but got 1.5 (failsafe: `voltage` of f1b",
        "there is no device of `limit` called `f1i00`",
        "did you mean `voltage`?",
        "a reading of `power` has 2 values",
        "it expects nothing",
        "peak_voltage_pu: expected at most 1, but got 1.0",
        "0 of 7 tests passed.",
    ] {
        assert!(shown.contains(wanted), "{wanted}:\n{shown}");
    }
}

#[test]
fn a_states_command_is_traced_to_its_rule_in_the_file_that_holds_it() {
    let folder = tempfile::tempdir().unwrap();
    fs::copy(format!("{EXAMPLES}/programs/fair.rules"), folder.path().join("fair.rules")).unwrap();
    fs::write(folder.path().join("mine.rules"), "use \"fair.rules\".\nnext share(I, 0) if voltage(I, V), V > 1.1.")
        .unwrap();
    let tests = format!(
        r#"grid = "{EXAMPLES}/grids/village"
        [[case]]
        name = "a"
        given = {{ voltage = {{ f1i0 = 1.2 }}, power."*" = 3, share."*" = 0.5 }}
        expect."share.x" = {{ f1i0 = "hold", f1i1 = "hold" }}"#
    );
    fs::write(folder.path().join("mine.tests.toml"), tests).unwrap();
    let (_, shown) = poletop(folder.path(), &["test", "mine.rules"]);
    assert!(shown.contains("f1i0: expected hold, but got 0 (next on line 2)"), "{shown}");
    assert!(
        shown.contains("f1i1: expected hold, but got -0.5 (rate on line ") && shown.contains(" of fair.rules)"),
        "{shown}"
    );
}

#[test]
fn eval_on_a_record_gives_what_the_devices_held_once_the_readings_froze() {
    let folder = tempfile::tempdir().unwrap();
    let run = |args: &[&str]| poletop(folder.path(), args);
    assert_eq!(run(&["sim", &format!("{EXAMPLES}/scenarios/sunrise.toml"), "--record", "day"]).0, 0);
    let held = fs::read_to_string(folder.path().join("day/final.csv")).unwrap();
    assert_eq!(run(&["eval", "--record", "day", "--at", "14"]), (0, held.clone()));
    assert_ne!(run(&["eval", "--record", "day", "--at", "1"]).1, held);
    let (code, other) = run(&["eval", &format!("{EXAMPLES}/programs/voltvar.rules"), "--record", "day", "--at", "14"]);
    assert!(code == 0 && other.contains("reactive,f1i0,"), "{other}");
    assert_eq!(run(&["eval", "--record", "day", "--at", "99"]).0, 1);
}

#[test]
fn a_run_that_asks_for_convergence_and_has_no_lull_is_void() {
    let folder = tempfile::tempdir().unwrap();
    let simulate = |frozen_from| {
        let scenario = format!(
            r#"grid = "{EXAMPLES}/grids/village"
            program = "{EXAMPLES}/programs/probe.rules"
            seconds = 8
            event = [{{ at = {frozen_from}, do = "freeze" }}]"#
        );
        fs::write(folder.path().join("s.toml"), scenario).unwrap();
        poletop(folder.path(), &["sim", "s.toml"])
    };
    assert_eq!(simulate(1).0, 0);
    let (code, shown) = simulate(7);
    assert!(code == 3 && shown.contains("This run is void: its readings were frozen"), "{shown}");
}
