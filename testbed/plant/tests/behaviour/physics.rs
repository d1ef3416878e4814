use std::collections::BTreeMap;
use std::time::Duration;

use poletop_language::Grid;
use poletop_plant::Plant;
use poletop_record::Source;
use poletop_scenario::{PlantEvent, Quantity, cells};

use crate::rig::{Rig, at, event, files, reading, repository, scenario, step, tiny};

#[test]
fn voltages_agree_with_pandapower() {
    let folder = repository("testbed/plant/tests/pandapower");
    let (grid, expected) = (Grid::load(&folder.join("grid")).unwrap(), Grid::load(&folder).unwrap());
    let mut conditions: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for [sun, load, kvar, bus, pu] in cells(&expected, "voltages", ["sun", "load", "kvar", "bus", "pu"]) {
        conditions.entry([sun, load, kvar]).or_default().push((bus, pu.parse::<f64>().unwrap()));
    }
    assert_eq!(conditions.len(), 6);

    for (condition, voltages) in conditions {
        let [sun, load, kvar] = condition.map(|number| number.parse::<f64>().unwrap());
        let mut scenario = scenario("voltvar", grid.clone(), sun);
        scenario.devices.response_s = 0.0;
        scenario.events.push(event(0.0, step(Quantity::Load, load)));
        let mut rig = Rig::new(&scenario);
        for [inverter] in cells(&grid, "inverter", ["id"]) {
            rig.write("reactive", inverter, kvar, Source::Rule);
        }
        let record = rig.finish(1.0);
        for (bus, pu) in voltages {
            let ours = reading(&record, "voltage", bus, 1.0)[0];
            assert!((ours - pu).abs() < 2e-6, "{bus} is at {ours}, not {pu}, in {condition:?}");
        }
    }
}

#[test]
fn an_inverter_lags_behind_its_limit_and_reads_it_back_at_once() {
    let mut rig = Rig::new(&tiny("curtail", 1.0));
    rig.run_to(1.0);
    rig.limit("i1", 4.0);
    let record = rig.finish(2.9);
    for sample in record.readings["power"].devices["i1"].since(at(1.001)) {
        let expected = 4.0 + 6.0 * (-(sample.at.seconds() - 1.0) / 0.3).exp();
        assert!((sample.values[0].to_f64() - expected).abs() < 0.07 * (expected - 4.0), "{sample:?}");
        assert_eq!(sample.values[1].to_f64(), 4.0);
    }
    assert_eq!(reading(&record, "power", "i2", 2.9), [10.0, 10.0]);
}

#[test]
fn setpoints_have_no_effect_and_events_do_not_start_before_second_zero() {
    let mut scenario = tiny("curtail", 1.0);
    scenario.devices.response_s = 0.0;
    scenario.events.push(event(0.5, step(Quantity::Source, 0.98)));
    let mut rig = Rig::before_zero(&scenario, Plant::new(&scenario).unwrap());
    rig.limit("i1", 4.0);
    rig.write("limit", "i2", 1.5, Source::Failsafe);
    assert!(!rig.plant.all_controlled());
    rig.limit("i2", 5.0);
    assert!(rig.plant.all_controlled());

    rig.plant.begin(at(1.0));
    let record = rig.finish(1.9);
    assert_eq!(record.writes["limit"]["i1"].len(), 1);
    assert_eq!([0.999, 1.3].map(|seconds| reading(&record, "power", "i1", seconds)), [[10.0, 10.0], [4.0, 4.0]]);
    assert_eq!([1.499, 1.9].map(|seconds| reading(&record, "voltage", "b0", seconds)), [[1.0], [0.98]]);
    assert!((record.totals.energy_kwh * 3600.0 - 9.0 * 0.9).abs() < 0.2);
}

#[test]
fn a_ramp_takes_its_time_and_buses_over_the_limit_are_totalled() {
    let mut scenario = tiny("curtail", 0.0);
    let ramp = PlantEvent::Ramp { quantity: Quantity::Source, feeders: None, to: 1.1, over: Duration::from_secs(4) };
    scenario.events.push(event(1.0, ramp));
    let record = Rig::new(&scenario).finish(6.0);
    assert!((reading(&record, "voltage", "b1", 2.1)[0] - 1.025).abs() < 0.004);
    assert!((record.totals.over_limit_bus_s - 2.0 * 3.0).abs() < 0.05);
}

#[test]
fn a_feeder_with_no_solution_still_gives_readings_and_recovers() {
    let mut scenario = tiny("curtail", 0.0);
    let buses = files(&[("bus", "id,feeder,controller,load_kw,load_kvar\nb0,f,head,0,0\nb1,f,pole,90000000,0\n")]);
    scenario.grid.sheets.extend(buses.sheets);
    scenario.events.push(event(1.0, step(Quantity::Load, 0.0)));
    let record = Rig::new(&scenario).finish(2.0);
    assert!((0.0..=3.0).contains(&reading(&record, "voltage", "b1", 0.9)[0]));
    assert_eq!(reading(&record, "voltage", "b1", 2.0), [1.0]);
}

#[test]
fn a_grid_that_is_not_radial_is_refused_with_its_row() {
    for (lines, complaint) in [("", "no line leads here"), ("b0,b1,1,1\nb1,b0,1,1\n", "form a loop")] {
        let mut scenario = tiny("voltvar", 0.0);
        scenario.grid.sheets.extend(files(&[("line", &format!("from_bus,to_bus,r_ohm,x_ohm\n{lines}"))]).sheets);
        let refusal = Plant::new(&scenario).err().unwrap().to_string();
        assert!(refusal.contains(complaint) && refusal.contains("bus.csv"), "{refusal}");
    }
}
