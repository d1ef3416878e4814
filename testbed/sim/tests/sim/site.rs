//! A home's meter, inverter, battery and charger all report `power`, and one program holds the home to its limits.

use poletop_scenario::Scenario;

use crate::outcome::Outcome;
use crate::stage::repository;

fn example() -> Scenario {
    Scenario::load(&repository().join("examples/scenarios/site.toml")).unwrap()
}

/// Each is an input, a device, and the kW that it must read at that time.
#[track_caller]
fn assert_reads(outcome: &Outcome, at_s: f64, expected: &[(&str, &str, f64)]) {
    for &(input, device, kw) in expected {
        let mut samples = outcome.record.plant.readings[input].devices[device].iter();
        let read = samples.find(|it| outcome.seconds(it.at) >= at_s).unwrap().values[0].to_f64();
        assert!((read - kw).abs() < 0.1, "at {at_s} s, {input} of {device} is {read} and not {kw}");
    }
}

fn assert_keeps_to_its_limits(scenario: &Scenario) {
    assert_eq!(poletop_plant::unserved(scenario).to_string(), "");
    let outcome = Outcome::of(scenario);
    let first_home = [("power", "pv1", 10.0), ("draw", "ev1", 3.6), ("storage", "bat1", -2.4), ("net", "m1", 3.0)];
    assert_reads(&outcome, 9.0, &first_home);
    assert_reads(&outcome, 9.0, &[("power", "pv2", 5.0), ("net", "m2", 3.0)]);
    assert_reads(&outcome, 19.0, &[("storage", "bat1", -3.4), ("net", "m1", 3.0), ("power", "pv2", 3.0)]);
    assert_reads(&outcome, 32.0, &[("draw", "ev1", 2.0), ("net", "m1", -8.0), ("net", "m2", -12.0)]);
}

#[test]
fn the_battery_takes_the_surplus_and_the_car_yields_to_the_import_limit() {
    assert_keeps_to_its_limits(&example());
}

#[test]
fn and_so_they_do_under_names_of_the_programs_own() {
    let mut scenario = example();
    for (usual, own) in [("inverter", "roof"), ("battery", "store"), ("meter", "connection"), ("charger", "wallbox")] {
        let sheet = scenario.grid.sheets.remove(usual).unwrap();
        scenario.grid.sheets.insert(own.into(), sheet);
        let rename = |line: &str| match line.starts_with(&format!("table {usual}(")) {
            true => line.replace(usual, own).replace("at bus.", &format!("at bus as {usual}.\n")),
            false => line.replace(usual, own) + "\n",
        };
        scenario.program.text = scenario.program.text.lines().map(rename).collect();
    }
    scenario.program.text =
        scenario.program.text.replace("limit(", "cap(").replace("roof take min", "roof take min as limit");
    assert_keeps_to_its_limits(&scenario);
}
