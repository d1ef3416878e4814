//! The simulated peers against the reference. `ideal` runs Central's own forwarder, centre and dataflow.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// The report of the sunrise example, with these events added.
fn report(peer: &str, events: &str) -> Value {
    let (examples, folder) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples"), tempfile::tempdir().unwrap());
    let sunrise = std::fs::read_to_string(examples.join("scenarios/sunrise.toml")).unwrap();
    let (scenario, report) = (folder.path().join("scenario.toml"), folder.path().join("report.json"));
    std::fs::write(&scenario, sunrise.replace("\"..", &format!("\"{}", examples.display())) + events).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop-peers"));
    let output = command.args(peer.split(' ')).arg(scenario).arg("--report").arg(&report).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap()
}

#[test]
fn each_peer_curtails_and_settles_on_the_references_setpoints() {
    for peer in ["ideal", "textbook"] {
        let report = report(peer, "");
        assert_eq!(report["checked"]["convergence"], report["inverters"], "{peer}");
        assert_eq!(report["void"], false, "{peer}");
        assert!(report["reaction_ms"]["healthy"]["max"].is_number(), "{peer}");
    }
}

#[test]
fn the_centre_fails_safe_as_the_reference_does_when_a_voltage_is_missing() {
    let report = report("ideal", "[[event]]\nat = 4\ndo = \"mute\"\nbuses = [\"f1b2\"]\n");
    assert_eq!(report["checked"]["convergence"], report["inverters"]);
    assert_eq!(report["void"], false);
    assert!(report["failsafe_inverter_s"].as_f64().unwrap() > 100.0);
}

#[test]
fn the_textbook_keeps_the_rows_of_a_controller_that_has_rebooted() {
    // Old rows spoil the total, which matters only while the feeder is over its limit.
    let over = "[[event]]\nat = 8.5\ndo = \"oscillate\"\nbuses = [\"f1b9\"]\ncentre_pu = 1.051\namplitude_pu = 0\nperiod = 1\n";
    let reboot = "[[event]]\nat = 5\ndo = \"kill\"\ncontrollers = [\"p1\"]\nfor = 1\n";
    let wrong = |events: &str| report("textbook", events)["violations"]["convergence"].as_u64().unwrap();
    assert_eq!(wrong(over), 0);
    assert!(wrong(&format!("{over}{reboot}")) > 0);
}

/// On real processes. The centre is down for longer than a lease.
#[test]
fn a_standby_serves_while_the_centre_is_down() {
    let failsafe_s = |options| {
        let report = report(&format!("central --straight --centre-down 3 9 {options}"), "");
        report["failsafe_inverter_s"].as_f64().unwrap()
    };
    let (alone, with_a_standby) = (failsafe_s("--by-exception"), failsafe_s("--by-exception --standby"));
    assert!(alone > 150.0 * 3.0 && with_a_standby < alone / 3.0, "{alone} and {with_a_standby} inverter-seconds");
}
