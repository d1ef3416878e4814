//! What a newcomer is told about a mistake that is no error.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

const VILLAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/grids/village");
const CURTAIL: &str = include_str!("../../../../examples/programs/curtail.rules");

fn poletop(folder: impl AsRef<Path>, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
    command.current_dir(folder).args(line.split(' '));
    command
}

fn stderr(output: Output) -> String {
    String::from_utf8(output.stderr).unwrap()
}

fn warnings_of_simulating(program: &str, events: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("my.rules"), program).unwrap();
    fs::write(
        folder.path().join("day.toml"),
        format!("grid = {VILLAGE:?}\nprogram = 'my.rules'\nseconds = 1\nevent = [{events}]"),
    )
    .unwrap();
    stderr(poletop(&folder, "sim day.toml").output().unwrap())
}

#[test]
fn inputs_and_outputs_that_the_plant_lacks_are_named() {
    assert_eq!(warnings_of_simulating(CURTAIL, ""), "");
    for (usual, mine, warning) in [
        ("voltage(", "volts(", "never reports this `volts`"),
        ("voltage(bus; pu", "voltage(bus; v", "never reports this `voltage`"),
        ("limit(", "cap(", "records `cap`, but it will have no effect"),
    ] {
        let said = warnings_of_simulating(&CURTAIL.replace(usual, mine), "");
        assert!(said.contains(warning) && said.contains("--> my.rules:"), "{said}");
    }
}

#[test]
fn a_simulation_says_why_a_request_was_refused() {
    let said =
        warnings_of_simulating(CURTAIL, "{ at = 0.1, do = 'put', relation = 'exemt', row = { inverter = 'f1i0' } }");
    assert!(said.starts_with("put exemt inverter=f1i0: refused") && said.contains("did you mean `exempt`?"), "{said}");
}

#[test]
fn a_grid_is_written_over_only_when_that_is_asked_for() {
    let folder = tempfile::tempdir().unwrap();
    let mine = folder.path().join("bus.csv");
    fs::write(&mine, "by hand").unwrap();
    let generate = "generate lakeshore --controllers 12 --out .";
    for line in [generate, "import opendss Master.dss --out ."] {
        let output = poletop(&folder, line).output().unwrap();
        assert!(!output.status.success() && stderr(output).contains("bus.csv is there already"), "{line}");
        assert_eq!(fs::read_to_string(&mine).unwrap(), "by hand");
    }
    assert!(poletop(&folder, &format!("{generate} --replace")).output().unwrap().status.success());
    assert!(fs::read_to_string(&mine).unwrap().starts_with("id,"));
}

#[test]
fn errors_sent_into_a_closed_pipe_end_as_a_refusal() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(poletop(VILLAGE, "check bus.csv").stderr(writer).status().unwrap().code(), Some(1));
}

#[test]
fn explain_lists_the_rules_that_wait_for_a_fact() {
    let folder = tempfile::tempdir().unwrap();
    let rule = "limit(I, min(Kw, P)) if cap(Kw), power(I, P, _).";
    let program = format!("{CURTAIL}\nfact cap(; kw: number) everywhere.\n{rule}");
    fs::write(folder.path().join("my.rules"), program).unwrap();
    let said = poletop(&folder, "explain my.rules --grid").arg(VILLAGE).output().unwrap().stdout;
    let said = String::from_utf8(said).unwrap();
    assert!(said.split_once("// ---- Run nowhere").is_some_and(|(_, idle)| idle.contains(rule)), "{said}");
}

#[test]
fn the_help_has_each_command_under_its_title() {
    let help = poletop(".", "--help").output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let under = |title: &str| help.split("\n\n").find(|group| group.starts_with(title)).unwrap();
    assert!(
        under("Write a program").contains("\n  check  ") && under("Set up").contains("\n  completions  "),
        "{help}"
    );
}

#[test]
fn a_run_names_the_devices_that_no_rule_ever_set() {
    let program = r#"table bus(id; controller) at controller. table inverter(id; bus) at bus.
        output limit(inverter; kw: number) at inverter. failsafe limit(I, 0) if inverter(I, _).
        limit(I, 1) if inverter(I, _), I != "f4i0"."#;
    let said = warnings_of_simulating(program, "");
    assert!(said.contains("no rule ever set `limit` for f4i0;"), "{said}");
}

#[test]
fn a_program_in_the_wrong_place_is_shown_the_right_one() {
    for (line, advice) in [
        ("sim my.rules", "program = \"my.rules\""),
        ("run my.rules", "program = \"my.rules\""),
        ("shadow my.rules", "`poletop deploy --shadow my.rules`"),
    ] {
        let output = poletop(".", line).output().unwrap();
        assert!(!output.status.success() && stderr(output).contains(advice), "{line}");
    }
}
