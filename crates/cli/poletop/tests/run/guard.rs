//! What `deploy`, `promote` and `rollback` show before they save, and when they need `--yes`.

use std::fs;
use std::process::Output;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::processes::Running;
use crate::trial::{Trial, repository};

/// It gives each of the village's 150 inverters a limit of KW.
const PROGRAM: &str = "table bus(id; controller) at controller.
table inverter(id; bus) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter.
failsafe limit(I, 1) if inverter(I, _).
limit(I, KW) if inverter(I, B), voltage(B, _).
";

#[test]
fn a_change_of_program_shows_its_effect_and_a_large_one_needs_yes() {
    let trial = Trial::village("curtail.rules", "seconds = 600");
    let _running = Running::start(&trial, &["--live", "--profile", "profile.toml"]);
    for (name, kw) in [("four.rules", "4"), ("less.rules", "3.9"), ("off.rules", "0")] {
        fs::write(trial.path(name), PROGRAM.replace("KW", kw)).unwrap();
    }
    let run = |line: &str| -> Output {
        trial.command(&line.split(' ').collect::<Vec<_>>()).env("POLETOP_PROFILE", "profile.toml").output().unwrap()
    };
    let json = |line: &str| serde_json::from_slice::<Value>(&run(&format!("{line} --json")).stdout).unwrap();
    let said = |line: &str, code| {
        let output = run(line);
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let settle_at = |name: &str, kw: f64| {
        assert_eq!(json("status")["program"]["name"], name);
        let deadline = Instant::now() + Duration::from_secs(60);
        let is_set = |row: &&Value| row[1] == kw && row[2] == "rule";
        while json("watch limit --once")["table"]["rows"].as_array().unwrap().iter().filter(is_set).count() < 150 {
            assert!(Instant::now() < deadline, "the limits are not {kw}");
        }
    };
    said("deploy four.rules --yes", 0);
    settle_at("four.rules", 4.0);

    let refusal = said("deploy off.rules", 1);
    for part in ["-limit(I, 4)", "+limit(I, 0)", "150 of 150 setpoints would move, down by 600.0 kw", "--yes"] {
        assert!(refusal.contains(part), "{refusal}");
    }
    said("deploy --shadow off.rules", 0);
    let answer = json("promote --insist");
    assert!(answer["outcome"] == "refused" && answer["preview"]["outputs"][0]["down"] == 600.0, "{answer}");
    settle_at("four.rules", 4.0);

    assert!(said("deploy less.rules", 0).contains("down by 15.0 kw"));
    said("promote --yes", 0);
    settle_at("off.rules", 0.0);
    assert!(said("rollback", 1).contains("up by 585.0 kw"));
    said("rollback --yes --id once", 0);
    // Repeating a request is no new change, so it is not judged as one.
    assert_eq!(said("rollback --id once", 0), "");
    settle_at("less.rules", 3.9);
}

#[test]
fn a_deploy_and_the_status_say_what_a_lease_means() {
    let trial = Trial::village("curtail.rules", "seconds = 600");
    let _running = Running::start(&trial, &["--live", "--profile", "profile.toml"]);
    fs::write(trial.path("slow.rules"), format!("lease 30 s.\n{}", PROGRAM.replace("KW", "4"))).unwrap();
    let run = |arguments: &[&str]| trial.command(arguments).env("POLETOP_PROFILE", "profile.toml").output().unwrap();
    let meaning = "Its lease is 30 s: a gateway that is cut off keeps its setpoint, and misses a stop, for that long.";

    let preview = String::from_utf8(run(&["deploy", "slow.rules"]).stderr).unwrap();
    assert!(preview.contains("The lease would go from 2 s to 30 s.") && preview.contains(meaning), "{preview}");
    assert!(!String::from_utf8(run(&["status"]).stdout).unwrap().contains("lease"));
    assert!(run(&["deploy", "slow.rules", "--yes"]).status.success());
    assert!(String::from_utf8(run(&["status"]).stdout).unwrap().contains(meaning));
}

#[test]
fn moving_a_bus_to_another_controller_is_shown_to_move_no_setpoint() {
    let trial = Trial::village("curtail.rules", "seconds = 600\nsun = 0.1");
    let _running = Running::start(&trial, &["--live", "--profile", "profile.toml"]);
    fs::create_dir(trial.path("moved")).unwrap();
    for file in fs::read_dir(repository("examples/grids/village")).unwrap().map(Result::unwrap) {
        let text = fs::read_to_string(file.path()).unwrap().replace("f1b5,f1,p2", "f1b5,f1,p5");
        fs::write(trial.path("moved").join(file.file_name()), text).unwrap();
    }
    let run = |words: &[&str]| trial.command(words).env("POLETOP_PROFILE", "profile.toml").output().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while String::from_utf8(run(&["watch", "limit", "--once"]).stdout).unwrap().matches(" rule").count() < 150 {
        assert!(Instant::now() < deadline, "the village is not under control");
    }

    let program = repository("examples/programs/curtail.rules");
    let deploy = run(&["deploy", program.to_str().unwrap(), "--grid", "moved"]);
    let said = String::from_utf8(deploy.stderr).unwrap();
    assert!(deploy.status.success() && said.contains("limit: 0 of 150 setpoints would move."), "{said}");
    assert!(said.contains("bus.csv") && !said.contains("could not be had"), "{said}");
}

#[test]
fn a_change_needs_yes_if_its_effect_on_many_setpoints_cannot_be_seen() {
    let events = r#"event = [{ at = 0, do = "kill", gateways = ["f3b2"] }]"#;
    let trial = Trial::village("curtail.rules", &format!("seconds = 600\n{events}"));
    let _running = Running::start(&trial, &["--live", "--profile", "profile.toml"]);
    let run = |words: &[&str]| trial.command(words).env("POLETOP_PROFILE", "profile.toml").output().unwrap();
    // Under both programs every limit rests on the dead sensor.
    for (name, kw) in [("four.rules", "4"), ("off.rules", "0")] {
        let program = PROGRAM.replace("KW", kw).replace("voltage(B, _).", "voltage(B, _), voltage(\"f3b2\", _).");
        fs::write(trial.path(name), program).unwrap();
    }
    assert!(run(&["deploy", "four.rules", "--yes"]).status.success());
    let deadline = Instant::now() + Duration::from_secs(60);
    while !String::from_utf8(run(&["watch", "voltage", "f3b2", "--once"]).stdout).unwrap().contains("IN DOUBT") {
        assert!(Instant::now() < deadline, "the sensor is still read");
    }
    let deploy = run(&["deploy", "off.rules"]);
    let said = String::from_utf8(deploy.stderr).unwrap();
    assert!(deploy.status.code() == Some(1) && said.contains("its effect on 150 setpoints is not known"), "{said}");
}
