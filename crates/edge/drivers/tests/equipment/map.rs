//! The register maps in `examples/`.

use poletop_drivers::now;
use serde_json::json;

use crate::rig::{Equipment, Gateway, LONG, command, name, rule, until, with_failsafe_of_zero};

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
    gateway.drivers.renew(&name("cap"), &"close".into(), now());
    until(|| line.log(1).last() == Some(&json!({"function": 5, "address": 0, "values": [0]})));
    gateway.await_more("cap", 5);
    assert!(gateway.samples.iter().all(|sample| sample.device != name("meter") || sample.taken < froze));
}
