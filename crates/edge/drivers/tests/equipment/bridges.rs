//! Bridges and dongles that take liberties with Modbus TCP.

use std::time::Duration;

use crate::rig::{Gateway, LONG, rule, until};
use crate::scripted::*;

const PATIENT: &str = "timeout_ms = 600000";
const THREE_READS: &str = "input = { voltage.v.address = 0, power.kw.address = 2, heat.c.address = 6 }";

fn values(gateway: &mut Gateway, input: &str) -> Vec<f64> {
    let samples = gateway.drain().samples.iter().filter(|sample| &*sample.input == input);
    let mut values = Vec::from_iter(samples.map(|sample| sample.values[0].to_f64()));
    values.dedup();
    values
}

/// It takes any read, or refuses those of other registers than its own, or ignores them.
fn meters() -> [(Device, &'static str); 3] {
    let meters = [PATIENT, PATIENT, ""].map(|entry| (Device::over_tcp(), entry));
    meters[1].0.state().broken.extend([1, 3, 7]);
    meters[2].0.state().silent.extend([1, 3, 7]);
    for (meter, _) in &meters {
        meter.set_map(THREE_READS);
        meter.set(6, 40);
    }
    meters
}

#[test]
fn an_earlier_answer_that_a_bridge_repeats_is_not_taken_for_another_reading() {
    for (meter, entry) in meters() {
        let mut gateway = Gateway::start(&meter.mapped("a", entry));
        for mix_up in [([POWER, VOLTS], 1), ([6, VOLTS], 1), ([VOLTS, 6], 1), ([POWER, VOLTS], 2)] {
            gateway.await_more("a", 6);
            meter.state().mix_up = Some(mix_up).filter(|&(_, times)| times == 1 || entry == PATIENT);
            until(|| meter.state().mix_up.is_none_or(|(_, times)| times == 0));
        }
        gateway.await_more("a", 6);
        assert_eq!(["voltage", "power", "heat"].map(|input| values(&mut gateway, input)), [[230.0], [3.0], [40.0]]);
    }
}

#[test]
fn a_bridge_that_falls_an_answer_behind_while_all_are_equal_gives_no_wrong_reading_once_they_part() {
    for (meter, entry) in meters().into_iter().take(2) {
        meter.state().registers.extend([(VOLTS, 0), (POWER, 0), (6, 0)]);
        let mut gateway = Gateway::start(&meter.mapped("a", entry));
        gateway.await_more("a", 6);
        meter.state().is_behind = true;
        gateway.await_more("a", 6);
        meter.state().registers.extend([(VOLTS, 230), (POWER, 3), (6, 40)]);
        let asked = meter.state().asked.len();
        until(|| meter.state().asked.len() > asked + 40);
        for (input, right) in [("voltage", 230.0), ("power", 3.0), ("heat", 40.0)] {
            let values = values(&mut gateway, input);
            assert!(values.iter().all(|value| [0.0, right].contains(value)), "{input}: {values:?}");
        }
    }
}

#[test]
fn a_sound_device_is_asked_no_more_for_having_equal_registers() {
    let meter = Device::over_tcp();
    meter.set_map(THREE_READS);
    meter.state().registers.extend([(VOLTS, 0), (POWER, 0)]);
    let mut gateway = Gateway::start(&meter.mapped("a", PATIENT));
    gateway.await_more("a", 30);
    let asked = meter.state().asked.len();
    assert!(asked <= gateway.count("a") + 5, "{asked} requests");
}

#[test]
fn a_device_that_ignores_the_start_of_each_connection_is_reached() {
    for has_inputs in [true, false] {
        let device = Device::over_tcp();
        device.state().waking_time = Duration::from_secs(2);
        // It also refuses the read that looks for the end of its models.
        device.state().broken.insert(40_158);
        device.set_map("output.limit = { address = 10, read_back = false }");
        let gateway = Gateway::start(&if has_inputs { device.sunspec("a", "") } else { device.mapped("a", "") });
        gateway.drivers.write(rule("a", "limit", 2.0, LONG));
        until(|| device.get(PERCENT) == 40 || device.get(LIMIT) == 2);
    }
}

#[test]
fn a_device_whose_headers_have_a_wrong_length_is_read_and_written() {
    for claimed_length in [0, 6, 200] {
        let device = Device::over_tcp();
        device.state().claimed_length = Some(claimed_length);
        let mut gateway = Gateway::start(&device.sunspec("a", ""));
        gateway.drivers.write(rule("a", "limit", 2.0, LONG));
        gateway.await_sample("a power kw=3 limit_kw=2");
    }
}

#[test]
fn a_unit_that_is_slowly_refused_everything_gets_ever_less_of_the_line() {
    let trial = |code| {
        let device = Device::over_tcp();
        (device.state().neighbours_refusal, device.state().silence_time) = (Some(code), Duration::from_millis(200));
        let mut gateway =
            Gateway::start(&(device.mapped("a", PATIENT) + &device.mapped("b", &format!("unit = 2\n{PATIENT}"))));
        let refusals = || device.state().asked.iter().filter(|&&unit| unit == 2).count();
        until(|| refusals() >= 8);
        let asked = device.state().asked.clone();
        let longest_run = asked.split(|&unit| unit == 1).skip(2).map(<[u8]>::len).max();
        assert!(longest_run <= Some(2), "{asked:?}");
        gateway.await_more("a", 2);
    };
    std::thread::scope(|scope| {
        for code in [2, 4, 6] {
            scope.spawn(move || trial(code));
        }
    });
}
