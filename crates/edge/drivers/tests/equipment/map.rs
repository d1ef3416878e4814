//! Register maps, with those in `examples/`.

use poletop_drivers::now;
use serde_json::json;

use crate::rig::{Equipment, Gateway, LONG, command, name, rule, until, with_failsafe_of_zero};
use crate::scripted::{Device, LIMIT};

#[test]
fn the_example_maps_read_a_meter_and_switch_a_capacitor_bank_once() {
    let mut line = Equipment::start(false, &["bank"]);
    let meter = line.entry("modbus", "meter", 1, "map = 'examples/meter.toml'");
    let config = meter + &line.entry("modbus", "cap", 1, "map = 'examples/capacitor-bank.toml'");
    // The second gateway is the first after a restart. It finds the values in place.
    for _ in 0..2 {
        let mut gateway = Gateway::start(&config);
        for (output, value) in [("close", 1.0), ("band", 500.0), ("tap", 2.0)] {
            gateway.drivers.write(command("cap", output, value, LONG, true));
        }
        gateway.await_sample("meter voltage pu=1.05");
        gateway.await_sample("meter flow kvar=0.5 kw=-2.5");
        gateway.await_sample("cap bank closed=1 kvar=-150 local=1");
        gateway.await_status("cap close", "written");
        gateway.await_status("cap band", "written");
        gateway.await_status("cap tap", "unsupported: its register map has no [output.tap]");
        gateway.await_more("cap", 2);
        let band = json!({"function": 6, "address": 20, "values": [1300]});
        assert_eq!(line.log(1), [band, json!({"function": 5, "address": 0, "values": [1]})]);
    }

    let mut gateway = Gateway::start(&config);
    gateway.await_more("meter", 1);
    line.set(1, "frozen", json!(true));
    let froze = now();
    gateway.drivers.write(with_failsafe_of_zero(rule("cap", "close", 1.0, LONG)));
    gateway.drivers.renew(&name("cap"), &"close".into(), now(), None);
    until(|| line.log(1).last() == Some(&json!({"function": 5, "address": 0, "values": [0]})));
    gateway.await_more("cap", 5);
    assert!(gateway.samples.iter().all(|sample| sample.device != name("meter") || sample.taken < froze));
}

#[test]
fn a_value_that_does_not_fit_its_register_is_not_called_written() {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    for (value, held) in [(7_000.0, u16::MAX), (-3.0, 0)] {
        gateway.drivers.write(rule("a", "limit", 6_553.5, LONG));
        gateway.await_status("a limit", "written");
        gateway.drivers.write(rule("a", "limit", value, LONG));
        gateway.await_status("a limit", "unsupported: the value is beyond");
        device.await_value(LIMIT, held);
    }
}

#[test]
fn a_refused_register_costs_only_its_own_input_and_the_rest_are_still_read_together() {
    let device = Device::over_tcp();
    device.set_map(&String::from_iter((0..4).map(|at| format!("input.at{at}.raw = {{ address = {at} }}\n"))));
    device.state().broken.insert(1);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.await_sample("a at0 raw=230");
    gateway.await_sample("a at2 raw=3");
    until(|| device.state().reads.ends_with(&[0, 2, 0, 2]));
    device.state().broken.clear();
    gateway.await_sample("a at1 raw=0");
    until(|| device.state().reads.ends_with(&[0, 0]));
}

#[test]
fn a_reading_that_is_exactly_at_a_bound_is_within_it() {
    let device = Device::over_tcp();
    device.set_map("input.power.kw = { address = 2, scale = 0.1, max = 0.3 }");
    Gateway::start(&device.mapped("a", "timeout_ms = 600000")).await_sample("a power kw=0.3");
}
