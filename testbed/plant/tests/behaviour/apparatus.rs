//! What an inverter does beyond following its limit, and the other apparatus of a feeder.

use std::time::Duration;

use poletop_plant::{Plant, unserved};
use poletop_record::Source;
use poletop_scenario::{Curves, PlantEvent, Quantity, Scenario};

use crate::rig::{Rig, event, files, reading, step, tiny};

const INVERTERS: &str = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
    input voltage(inverter; pu: number) at inverter.
    input power(inverter; kw: number, available_kw: number) at inverter.
    output limit(inverter; kw: number) at inverter. failsafe limit(I, 0) if inverter(I, _).
    output reactive(inverter; kvar: number) at inverter. failsafe reactive(I, 0) if inverter(I, _).";

/// The tiny feeder in full sun. Its line is 0.00125 + 0.00125j per unit for each kVA.
fn inverters() -> Scenario {
    let mut scenario = Scenario { length: Duration::from_secs(60), ..tiny("curtail", 1.0) };
    scenario.program.text = INVERTERS.into();
    scenario.devices.response_s = 0.0;
    scenario
}

/// The same with one more device, `d`, and a program that reads `voltage` and `input` and sets `output`.
fn with(table: &str, sheet: &str, input: &str, column: &str, output: &str) -> Scenario {
    let mut scenario = inverters();
    let bus = if table == "switch" { "near" } else { "bus" };
    scenario.program.text = format!(
        "table bus(id; controller) at controller. table {table}(id; {bus}: bus) at {bus}.
         input voltage({table}; pu: number) at {table}. input {input}({table}; {column}: number) at {table}.
         output {output}({table}; x: number) at {table}. failsafe {output}(D, 0) if {table}(D, _)."
    );
    scenario.grid.sheets.extend(files(&[(table, sheet)]).sheets);
    scenario
}

#[track_caller]
fn assert_near(ours: f64, expected: f64, within: f64) {
    assert!((ours - expected).abs() <= within, "{ours} is not {expected}");
}

#[test]
fn vars_come_first_within_a_kva_limit_and_the_loss_is_charged_to_that_customer() {
    for (kva_per_kw, kw) in [(None, 10.0), (Some(1.0), 8.0)] {
        let mut scenario = inverters();
        scenario.devices.kva_per_kw = kva_per_kw;
        let mut rig = Rig::new(&scenario);
        rig.write("reactive", "i2", -6.0, Source::Rule);
        let record = rig.finish(1.9);
        assert_eq!(reading(&record, "power", "i2", 1.9), [kw, 10.0, 10.0]);
        assert_near(reading(&record, "voltage", "i1", 1.9)[0], 1.0 + 0.00125 * (10.0 + kw - 6.0), 0.001);
        let worst = record.totals.quality.worst_customer.unwrap();
        assert_near(worst.lost_share, 1.0 - kw / 10.0, 0.005);
        assert!(kw == 10.0 || worst.inverter == "i2");
        assert_eq!(record.totals.quality.peak.unwrap().bus, "b1");
    }
}

#[test]
fn a_slow_inverter_waits_before_it_acts() {
    let mut scenario = inverters();
    scenario.devices.delay_s = 1.0;
    let mut rig = Rig::new(&scenario);
    rig.limit("i1", 4.0);
    let record = rig.finish(1.9);
    assert_eq!([0.99, 1.3].map(|at| reading(&record, "power", "i1", at)), [[10.0, 4.0, 10.0], [4.0, 4.0, 10.0]]);
}

#[test]
fn with_no_commands_an_inverter_settles_on_its_own_curves() {
    let mut scenario = inverters();
    scenario.devices.curves = Curves::Ieee1547;
    scenario.events.push(event(0.0, step(Quantity::Source, 1.07)));
    let record = Rig::new(&scenario).finish(60.0);
    let (pu, last) = (reading(&record, "voltage", "i1", 60.0)[0], *record.totals.quality.course.last().unwrap());
    assert!((1.07..1.08).contains(&pu), "{pu}");
    assert_near(last.output_w as f64, 20_000.0 * (1.10 - pu) / 0.04, 5.0);
    assert_near(last.output_var as f64, -20_000.0 * 0.44 * (pu - 1.02) / 0.06, 5.0);
}

#[test]
fn a_capacitor_lifts_the_voltage_when_it_closes() {
    let scenario = with("capacitor", "id,bus,kvar\nd,b1,8\n", "closed", "on", "switch");
    assert!(unserved(&scenario).0.is_empty());
    let mut rig = Rig::new(&scenario);
    rig.run_to(1.0);
    rig.write("switch", "d", 1.0, Source::Rule);
    let record = rig.finish(2.0);
    assert_eq!([1.0, 2.0].map(|at| reading(&record, "closed", "d", at)[0]), [0.0, 1.0]);
    assert_near(reading(&record, "voltage", "d", 2.0)[0] - reading(&record, "voltage", "d", 1.0)[0], 0.01, 0.0005);
}

#[test]
fn a_regulator_takes_a_second_for_each_tap() {
    for bus in ["b0", "b1"] {
        let scenario = with("regulator", &format!("id,bus,tap\nd,{bus},2\n"), "position", "tap", "tap");
        let mut rig = Rig::new(&Scenario { sun: 0.0, ..scenario });
        rig.write("tap", "d", 16.0, Source::Rule);
        let record = rig.finish(1.9);
        assert_eq!([0.9, 1.9].map(|at| reading(&record, "position", "d", at)[0]), [2.0, 3.0]);
        assert_eq!([0.9, 1.9].map(|at| reading(&record, "voltage", "d", at)[0]), [1.0125, 1.01875]);
    }
}

#[test]
fn a_battery_charges_at_no_more_than_its_rating_until_it_is_full() {
    let mut rig =
        Rig::new(&with("battery", "id,bus,rated_kw,kwh,soc\nd,b1,20,0.0076,0\n", "charge", "soc", "discharge"));
    rig.write("discharge", "d", -50.0, Source::Rule);
    let record = rig.finish(1.9);
    // It takes 1.44 s to fill, and meanwhile soaks up all the solar.
    assert_eq!([1.3, 1.9].map(|at| reading(&record, "charge", "d", at)[0] == 1.0), [false, true]);
    assert_near(reading(&record, "voltage", "d", 1.3)[0], 1.0, 1e-6);
    assert_near(reading(&record, "voltage", "d", 1.9)[0], 1.024, 0.001);
}

#[test]
fn an_open_switch_leaves_what_is_behind_it_dead_until_it_closes() {
    let mut scenario = with("switch", "id,near,far,closed\nd,b1,b0,1\n", "position", "closed", "close");
    // The inverters are one line further on than the switch.
    let longer = files(&[
        ("bus", "id,feeder,controller,load_kw,load_kvar\nb0,f,head,0,0\nb1,f,pole,0,0\nb2,f,pole,5,0\n"),
        ("line", "from_bus,to_bus,r_ohm,x_ohm\nb0,b1,0.2,0.2\nb1,b2,0.2,0.2\n"),
        ("inverter", "id,bus,rated_kw\ni1,b2,10\ni2,b2,10\n"),
    ]);
    scenario.grid.sheets.extend(longer.sheets);
    scenario.events.push(event(1.0, PlantEvent::Switch { switches: vec!["d".into()], closed: false }));
    let mut rig = Rig::new(&scenario);
    rig.run_to(2.0);
    rig.write("close", "d", 1.0, Source::Rule);
    let record = rig.finish(3.0);
    assert_eq!([0.9, 1.9, 2.9].map(|at| reading(&record, "position", "d", at)[0]), [1.0, 0.0, 1.0]);
    assert_eq!([0.9, 1.9, 2.9].map(|at| reading(&record, "voltage", "d", at)[0].round()), [1.0, 0.0, 1.0]);
    assert_near(record.totals.energy_kwh / record.totals.quality.available_kwh, 2.0 / 3.0, 0.02);
}

#[test]
fn apparatus_that_cannot_be_built_is_refused_and_one_without_its_columns_is_not_wired() {
    let refusal = |scenario: Scenario| Plant::new(&scenario).err().unwrap().to_string();
    assert!(refusal(with("switch", "id,near,far,closed\nd,b1,b1,1\n", "position", "closed", "close")).contains("tie"));
    assert!(refusal(with("regulator", "id,bus,tap\nd,b1,40\n", "position", "tap", "tap")).contains("-16 to 16"));
    let unwired = with("switch", "id,near,far\nd,b0,b1\n", "position", "closed", "close");
    assert_eq!(unserved(&unwired).0.len(), 3);
    assert!(Rig::new(&unwired).finish(1.0).readings["position"].devices.is_empty());
}

#[test]
fn with_readings_only_an_input_that_has_no_file_is_missing() {
    for readings_only in [false, true] {
        let readings = Some(files(&[("voltage", "inverter,pu\ni1,1.01\n")]));
        let record = Rig::new(&Scenario { readings, readings_only, ..inverters() }).finish(1.0);
        assert_eq!(reading(&record, "voltage", "i1", 1.0), [1.01]);
        assert_eq!(record.readings["power"].devices.is_empty(), readings_only);
    }
}

#[test]
fn a_plant_with_no_record_offers_meters_that_its_scenario_never_mentions() {
    let mut rig = Rig::before_zero(&inverters(), Plant::new(&tiny("curtail", 1.0)).unwrap().without_record());
    rig.run_to(0.5);
    assert_eq!((rig.readings.inputs["voltage"].len(), rig.readings.inputs["power"].len()), (2, 2));
}
