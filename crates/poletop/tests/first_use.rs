//! What a newcomer is told about a mistake that is no error.

use std::fs;
use std::process::Command;

const VILLAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/grids/village");
const CURTAIL: &str = include_str!("../../../examples/programs/curtail.rules");

fn warnings_of_simulating(program: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("my.rules"), program).unwrap();
    fs::write(folder.path().join("day.toml"), format!("grid = {VILLAGE:?}\nprogram = 'my.rules'\nseconds = 1"))
        .unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_poletop")).current_dir(&folder).args(["sim", "day.toml"]).output();
    String::from_utf8(output.unwrap().stderr).unwrap()
}

#[test]
fn inputs_and_outputs_that_the_plant_lacks_are_named() {
    assert_eq!(warnings_of_simulating(CURTAIL), "");
    for (usual, mine, warning) in [
        ("voltage(", "volts(", "never reports this `volts`"),
        ("voltage(bus; pu", "voltage(bus; v", "never reports this `voltage`"),
        ("limit(", "cap(", "records `cap`, but it will have no effect"),
    ] {
        let said = warnings_of_simulating(&CURTAIL.replace(usual, mine));
        assert!(said.contains(warning) && said.contains("--> my.rules:"), "{said}");
    }
}

#[test]
fn the_help_has_each_command_under_its_title() {
    let help = Command::new(env!("CARGO_BIN_EXE_poletop")).arg("--help").output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let under = |title: &str| help.split("\n\n").find(|group| group.starts_with(title)).unwrap();
    assert!(
        under("Write a program").contains("\n  check  ") && under("Set up").contains("\n  completions  "),
        "{help}"
    );
}
