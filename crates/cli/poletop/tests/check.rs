//! `poletop check`, as a person or a script meets it.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

const GRID: &str = "../../../cases/curtail/grid";

fn check(program: &Path, options: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
    command.env_remove("CLICOLOR_FORCE").arg("check").arg(program).args(options).output().unwrap()
}

#[test]
fn every_refused_case_is_refused_with_its_place_and_without_colour() {
    for entry in fs::read_dir("../../../cases/refused").unwrap() {
        let program = entry.unwrap().path();
        let output = check(&program, &["--grid", GRID]);
        let shown = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{shown}");
        let error = &shown[shown.find("error: ").unwrap()..];
        let at_fault = if program.ends_with("second-fact-out-of-range.rules") {
            Path::new(GRID).join("ceiling.csv")
        } else {
            program
        };
        assert!(error.contains(&format!("--> {}:", at_fault.display())) && !shown.contains('\x1b'), "{shown}");
    }
}

#[test]
fn warnings_about_the_program_and_the_grid_do_not_refuse() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("warned.rules");
    let rules = fs::read_to_string("../../../cases/curtail/program.rules").unwrap();
    fs::write(&program, format!("over(\"f99\") if peak(F, _).\n{rules}")).unwrap();
    let output = check(&program, &["--grid", GRID, "--json"]);
    assert!(output.status.success());
    let answer: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(answer["accepted"], true);
    let found = answer["diagnostics"].as_array().unwrap().iter().map(|warning| {
        format!("{}:{} {}", warning["labels"][0]["line"], warning["labels"][0]["column"], warning["title"])
    });
    assert_eq!(
        found.collect::<Vec<_>>(),
        [r#"1:21 "`F` is used only once""#, r#"1:6 "this grid has no feeder called `f99`""#]
    );
}

#[test]
fn a_missing_file_is_named() {
    let output = check(Path::new("nowhere.rules"), &[]);
    assert_eq!(output.status.code(), Some(1));
    assert!(output.stderr.starts_with(b"error: cannot read nowhere.rules"));
}

#[test]
fn several_programs_are_checked_explained_tested_and_evaluated_together() {
    let run = |verb: &str, options: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
        command.current_dir("../../../examples/teams").args([verb, "voltage.rules", "thermal.rules", "market.rules"]);
        let output = command.args(options).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    run("check", &["--grid", "../grids/village"]);
    assert!(run("explain", &["--grid", "../grids/village"]).contains("// thermal.rules on 12 controllers"));
    run("test", &["--tests", "teams.tests.toml"]);
    let readings = tempfile::tempdir().unwrap();
    fs::write(readings.path().join("voltage.csv"), "bus,pu\nf1b0,1.05\n").unwrap();
    let setpoints = run("eval", &["--grid", "../grids/village", "--readings", readings.path().to_str().unwrap()]);
    assert!(setpoints.contains("f1i1"), "{setpoints}");
}

#[test]
fn programs_that_each_fit_a_data_plan_are_warned_of_if_together_they_do_not() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
    write("controller.csv", "id,substation,kind,gateway_mb\ns,a,substation,150\n");
    write("bus.csv", "id,controller\nb,s\n");
    for name in ["one", "two"] {
        let rules = "lease 60 s. pace 2 s. table bus(id; controller) at controller. input voltage(bus; pu: number) at bus.
            output limit(bus; kw: number) at bus take min. failsafe limit(B, 1) if bus(B, _). limit(B, V) if voltage(B, V).";
        write(&format!("{name}.rules"), &format!("program {name}. {rules}"));
    }
    let said = |line: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
        let output = command.current_dir(&folder).args(line.split(' ')).args(["--grid", "."]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert!(!said("check one.rules").contains("data plan"));
    assert!(said("check one.rules two.rules").contains("under these 2 programs together, gateway `bus/b` would use"));
    assert!(said("explain one.rules two.rules").contains("// All 2 programs together."));
}
