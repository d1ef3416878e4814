//! Devices whose registers do not show what is in force, or hold it back.

use crate::failsafes::{KINDS, limited};
use crate::rig::{Gateway, LONG, command, lapse, rule, until};
use crate::scripted::*;

const WINDOW: u16 = PERCENT + 1;
const RAMP: u16 = PERCENT + 3;

/// It has been written a limit of 4 that cannot be read back.
fn with_a_write_only_limit(inputs: &str, more: &str) -> (Device, Gateway) {
    let device = Device::over_tcp();
    device.set_map(&format!("{inputs}\noutput.limit = {{ address = 10, read_back = false{more} }}"));
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    gateway.await_status("a limit", "written");
    (device, gateway)
}

#[test]
fn a_write_only_limit_is_written_again_after_any_lost_contact() {
    for hangs_up in [true, false] {
        let (device, mut gateway) = with_a_write_only_limit("input.voltage.v = { address = 0 }", ", refresh_s = 600");
        gateway.await_more("a", 15);
        assert_eq!(device.written(LIMIT), [4]);
        device.set(LIMIT, 100);
        if hangs_up {
            device.state().hang_ups = 1;
        } else {
            device.state().busy_once.insert(VOLTS);
        }
        device.await_value(LIMIT, 4);
        gateway.await_status("a limit", "written");
    }
}

#[test]
fn a_write_only_limit_is_written_now_and_then_though_nothing_is_read() {
    let (device, _gateway) = with_a_write_only_limit("", "");
    device.set(LIMIT, 100);
    device.await_value(LIMIT, 4);
}

#[test]
fn a_write_only_command_is_written_again_for_neither_reason() {
    let device = Device::over_tcp();
    device.set_map(
        "input.voltage.v = { address = 0 }\noutput.pulse = { address = 14, read_back = false, refresh_s = 1 }",
    );
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.await_status("a pulse", "written");
    device.state().hang_ups = 1;
    gateway.await_more("a", 15);
    assert_eq!(device.written(PULSE), [1]);
}

#[test]
fn an_inverter_whose_switch_always_reads_off_is_never_reported_as_unlimited_while_it_is_held() {
    let device = Device::over_tcp();
    device.state().registers.extend([(PERCENT, 40), (WATTS, 2_000)]);
    device.state().read_as_zero.insert(SWITCH);
    let mut gateway = Gateway::start(&device.sunspec("a", ""));
    // An earlier start has left that limit.
    gateway.await_more("a", 4);
    gateway.drivers.write(rule("a", "limit", 1.0, LONG));
    until(|| device.written(SWITCH).len() > 4);
    gateway.await_more("a", 4);
    assert!(gateway.samples.iter().all(|it| !it.columns.contains(&"limit_kw".into())), "{:?}", gateway.samples);
    assert_eq!([device.get(PERCENT), device.get(SWITCH)], [20, 1]);
}

#[test]
fn a_window_and_a_ramp_are_cleared_whenever_they_are_found() {
    for is_point_by_point in [false, true] {
        let (device, gateway, (register, failsafe)) = limited(KINDS[1], "");
        device.state().takes_single_registers = is_point_by_point;
        gateway.drivers.write(lapse("a"));
        device.await_value(register, failsafe);
        for _ in 0..3 {
            device.state().registers.extend([(WINDOW, 60), (RAMP, 300)]);
            until(|| [WINDOW, RAMP].map(|it| device.get(it)) == [0, 0]);
            let polls = device.state().reads.len();
            until(|| device.state().reads.len() > polls + 6);
        }
        assert_eq!(device.state().writes.last(), Some(&(SWITCH, 1)), "model 123 acts only once its switch is written");
    }
}

#[test]
fn an_inverter_that_insists_on_its_ramp_is_limited_all_the_same() {
    let device = Device::over_tcp();
    device.set(RAMP, 2);
    device.state().read_only.insert(RAMP);
    let mut gateway = Gateway::start(&device.sunspec("a", ""));
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    until(|| [PERCENT, SWITCH].map(|it| device.get(it)) == [80, 1]);
    gateway.await_status("a limit", "written");
}
