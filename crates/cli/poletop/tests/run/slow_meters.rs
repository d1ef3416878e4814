//! A long lease, a slow pace and meters that seldom report.

use poletop_record::Source;

use crate::trial::{STANDARD_LINKS, Trial, repository};

#[test]
fn a_slow_meter_and_a_quick_sensor_serve_one_program_and_each_goes_missing_on_time() {
    let (trial, grid) = (Trial::empty(), repository("examples/grids/village"));
    let program = std::fs::read_to_string(repository("cases/slow-meters/program.rules")).unwrap();
    let program = program.replace("lease 10 s", "lease 5 s").replace("fresh 10 min", "fresh 11 s");
    std::fs::write(trial.path("meters.rules"), program).unwrap();
    let scenario = format!(
        r#"grid = {grid:?}
        program = "meters.rules"
        seconds = 16
        sun = 0.3
        {STANDARD_LINKS}
        device_{STANDARD_LINKS}
        meter = [{{ input = "voltage", every_s = 3 }}]
        event = [{{ at = 4, do = "mute", buses = ["f1b5"], inverters = ["f2i0"] }}]"#
    );
    std::fs::write(trial.path("scenario.toml"), scenario).unwrap();
    let record = trial.run();

    let failsafe = |inverter: &str| {
        let mut writes = record.plant.writes["limit"][inverter].iter();
        writes.find(|write| write.at > record.run.zero && write.source != Source::Rule).map(|write| write.at)
    };
    let age = |inverter, input: &str, device: &str| {
        let at = failsafe(inverter).expect("it fails safe");
        (at - record.plant.readings[input].devices[device].latest(at).unwrap().at).as_secs_f64()
    };
    let on_the_bus =
        poletop_scenario::cells(&record.revisions.values().next().unwrap().grid, "inverter", ["id", "bus"]);
    let on_the_bus = Vec::from_iter(on_the_bus.iter().filter(|[_, bus]| *bus == "f1b5").map(|[id, _]| *id));
    let (quick, slow) = (age("f2i0", "power", "f2i0"), age(on_the_bus[0], "voltage", "f1b5"));
    assert!((1.0..=5.0).contains(&quick) && (8.5..=11.0).contains(&slow), "{quick} s and {slow} s");
    let mut others = record.plant.writes["limit"].keys().filter(|&id| **id != *"f2i0" && !on_the_bus.contains(&&**id));
    assert!(others.all(|inverter| failsafe(inverter).is_none()));
}
