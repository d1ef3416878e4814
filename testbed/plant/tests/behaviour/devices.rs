use std::collections::BTreeSet;
use std::time::Duration;

use poletop_lakeshore::{Size, generate};
use poletop_language::Grid;
use poletop_plant::{Plant, shards};
use poletop_record::{PlantRecord, Time};
use poletop_scenario::{PlantEvent, Quantity, Scenario, cells};

use crate::rig::{Rig, at, event, files, lasting, reading, repository, scenario, step, tiny};

fn noisy(controllers: usize) -> Scenario {
    let mut scenario = scenario("curtail", generate(Size::of(controllers), 1).unwrap(), 0.3);
    (scenario.devices.noise_pu, scenario.devices.noise_kw, scenario.devices.loss) = (0.0002, 0.01, 0.1);
    scenario
}

fn times(record: &PlantRecord, input: &str, device: &str) -> Vec<Time> {
    record.readings[input].devices[device].iter().map(|sample| sample.at).collect()
}

#[test]
fn each_gateways_devices_report_on_its_own_phase_with_the_noise_and_loss_asked_for() {
    let scenario = noisy(12);
    let record = Rig::new(&scenario).finish(9.9999);
    let inverters = &record.readings["power"].devices;
    let (mut phases, mut buses) = (BTreeSet::new(), BTreeSet::new());
    for [inverter, bus] in cells(&scenario.grid, "inverter", ["id", "bus"]) {
        let samples = [times(&record, "power", inverter), times(&record, "voltage", bus)].concat();
        let own: BTreeSet<_> = samples.iter().map(|time| time.0 % 200_000).collect();
        assert_eq!(own.len(), 1);
        phases.extend(own);
        buses.insert(bus);
    }
    let by_chance = 200.0 * (1.0 - (-(buses.len() as f64) / 200.0).exp());
    assert!(buses.len() > 50 && phases.len() as f64 > 0.85 * by_chance, "{phases:?}");
    let arrived = inverters.values().map(|series| series.len()).sum::<usize>() as f64 / (50 * inverters.len()) as f64;
    assert!((arrived - 0.9).abs() < 0.01, "{arrived}");

    let samples = inverters.values().flat_map(|series| series.iter());
    let squares: Vec<_> =
        samples.map(|sample| (sample.values[0].to_f64() - 0.3 * sample.values[1].to_f64()).powi(2)).collect();
    assert!(((squares.iter().sum::<f64>() / squares.len() as f64).sqrt() - 0.01).abs() < 0.0005);
}

#[test]
fn a_seed_gives_one_record_however_the_plant_is_sharded() {
    let mut scenario = noisy(60);
    scenario.events.push(event(1.0, step(Quantity::Sun, 1.0)));
    let run = |scenario: &Scenario, plant| {
        let mut rig = Rig::before_zero(scenario, plant);
        rig.plant.begin(Time(0));
        rig.control_until(scenario, 3.0);
        rig.finish(3.0)
    };
    let whole = run(&scenario, Plant::new(&scenario).unwrap());
    let shards = shards(&scenario, 8).unwrap();
    assert_eq!(shards.len(), 3);
    let mut merged = PlantRecord::default();
    for areas in shards {
        merged.merge(run(&scenario, Plant::shard(&scenario, |area| areas.iter().any(|own| own == area)).unwrap()));
    }
    assert!(whole.readings == merged.readings);
    assert!(!whole.episodes.is_empty() && whole.episodes == merged.episodes);
    assert!((whole.totals.energy_kwh - merged.totals.energy_kwh).abs() < 1e-9);

    scenario.seed += 1;
    assert!(run(&scenario, Plant::new(&scenario).unwrap()).readings != whole.readings);
}

#[test]
fn a_feeder_through_two_areas_keeps_them_in_one_shard_and_each_has_its_own_gateways() {
    let mut scenario = tiny("curtail", 0.0);
    let buses = files(&[("bus", "id,feeder,controller,load_kw,load_kvar\nb0,f,head,0,0\nb1,f,far,0,0\n")]);
    scenario.grid.sheets.extend(buses.sheets);
    assert_eq!(shards(&scenario, 2).unwrap(), [["north", "south"]]);
    assert!(Plant::shard(&scenario, |area| area == "north").is_err());
    let mut rig = Rig::new(&scenario);
    rig.run_to(0.2);
    assert_eq!(["b0", "b1", "i1"].map(|device| &rig.sampled_by[device]), ["bus/b0", "bus/b1", "bus/b1"]);
    assert!(rig.plant.gateways().map(|gateway| &*gateway.area).eq(["north", "south"]));
}

#[test]
fn freeze_mute_and_oscillate_change_only_what_is_reported() {
    let mut scenario = tiny("curtail", 1.0);
    scenario.devices.noise_kw = 0.01;
    let (buses, period) = (vec!["b0".to_owned()], Duration::from_millis(800));
    scenario.events = vec![
        event(1.0, PlantEvent::Freeze { lasting: lasting(1.0) }),
        event(3.0, PlantEvent::Mute { buses: vec![], inverters: vec!["i2".into()], lasting: lasting(1.0) }),
        event(3.0, PlantEvent::Oscillate { buses, centre_pu: 1.0, amplitude_pu: 0.25, period, lasting: lasting(1.2) }),
    ];
    let mut rig = Rig::new(&scenario);
    rig.run_to(1.1);
    rig.limit("i1", 4.0);
    let record = rig.finish(5.0);

    assert_eq!(reading(&record, "power", "i1", 1.999), reading(&record, "power", "i1", 0.999));
    assert!(matches!(reading(&record, "power", "i1", 2.2)[..], [..4.5, 4.0]));
    assert_eq!(times(&record, "power", "i1").len() - times(&record, "power", "i2").len(), 5);
    let wave = [3.399, 3.799, 4.199, 4.4].map(|seconds| reading(&record, "voltage", "b0", seconds)[0]);
    assert_eq!(wave, [1.25, 0.75, 1.25, 1.0]);
}

#[test]
fn any_table_can_have_devices_and_play_back_their_readings() {
    let mut scenario = scenario("islands", Grid::load(&repository("cases/islands/grid")).unwrap(), 0.0);
    scenario.readings = Some(files(&[("position", "closed,switch\n1,sw0\n1,sw1\n")]));
    scenario.events.push(event(1.0, PlantEvent::Readings(files(&[("position", "switch,closed\nsw0,0\n")]))));
    let mut rig = Rig::new(&scenario);
    rig.run_to(2.0);
    assert_eq!(rig.readings.inputs["position"].len(), 2);
    let record = rig.finish(2.0);
    assert_eq!([0.999, 1.2].map(|seconds| reading(&record, "position", "sw0", seconds)), [[1.0], [0.0]]);
    assert_eq!(times(&record, "position", "sw1").len(), 5);

    scenario.events.push(event(9.0, PlantEvent::Readings(files(&[("position", "switch,closed\nsw0,yes\n")]))));
    assert!(Plant::new(&scenario).err().unwrap().to_string().contains("not a number"));
}

#[test]
fn a_file_overrides_the_physics_for_its_input_alone() {
    let mut scenario = tiny("voltvar", 0.5);
    scenario.readings = Some(files(&[("power", "inverter,kw\ni1,7\n")]));
    scenario.events.push(event(1.0, PlantEvent::Readings(Grid::default())));
    let record = Rig::new(&scenario).finish(2.0);
    assert_eq!([0.999, 2.0].map(|seconds| reading(&record, "power", "i1", seconds)), [[7.0], [5.0]]);
    assert!(times(&record, "power", "i2")[0] >= at(1.0));
    assert_eq!(reading(&record, "voltage", "b0", 0.5), [1.0]);
}

#[test]
fn a_stamp_is_the_plants_time() {
    let record = Rig::new(&tiny("probe", 0.0)).finish(1.0);
    let sample = record.readings["stamp"].devices["i1"].latest(at(1.0)).unwrap();
    assert_eq!(sample.values[0].millionths() as u64, sample.at.0);
}
