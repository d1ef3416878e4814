//! Outputs that are no longer this gateway's, or may not be. The fail-safe is 1.5 kW of 5.

use crate::failsafes::{KINDS, limited};
use crate::rig::{Gateway, LONG, lapse, name, unnumbered, until};
use crate::scripted::*;

#[test]
fn an_output_that_is_left_alone_gets_its_last_write_and_no_more() {
    for kind in KINDS {
        let (device, mut gateway, (register, failsafe)) = limited(kind, "");
        gateway.drivers.write(lapse("a"));
        gateway.drivers.leave_alone(name("a"), "limit".into());
        device.await_value(register, failsafe);
        gateway.await_more("a", 2 * 8);
        device.set(register, 50);
        gateway.await_more("a", 2 * 15);
        assert_eq!(device.get(register), 50);
    }
}

#[test]
fn a_device_that_is_let_go_gets_its_failsafe_though_the_first_attempts_fail() {
    let (device, mut gateway, (register, failsafe)) = limited(KINDS[0], "timeout_ms = 400");
    device.state().is_off = true;
    gateway.drivers.write(lapse("a"));
    assert!(gateway.drivers.flush(LONG));
    gateway.drivers.let_go(name("a"));
    assert!(gateway.drivers.flush(LONG));
    device.state().is_off = false;
    until(|| !gateway.drain().let_go.is_empty());
    assert_eq!(device.get(register), failsafe);
}

#[test]
fn with_no_permit_an_inverter_gets_its_failsafe_whenever_it_shows_no_setpoint_and_only_then() {
    for was_its_own in [true, false] {
        let device = Device::over_tcp();
        let mut gateway = Gateway::start(&device.sunspec("a", ""));
        if was_its_own {
            gateway.drivers.write(unnumbered("a"));
            device.await_value(PERCENT, 30);
            gateway.await_more("a", 8);
        }
        device.state().registers.extend([(PERCENT, 80), (SWITCH, 1)]);
        if !was_its_own {
            gateway.drivers.write_if_vacant(unnumbered("a"));
        }
        gateway.await_more("a", 10);
        assert_eq!(device.get(PERCENT), 80);
        // Its timer has ended, or it has rebooted.
        device.set(SWITCH, 0);
        until(|| [PERCENT, SWITCH, TIMER].map(|register| device.get(register)) == [30, 1, 0]);
    }
}

/// Only the file says where a device is, so the next start cannot reach it.
#[test]
#[should_panic(expected = "it keeps its setpoint")]
fn known_issue_e16_equipment_that_is_removed_while_its_gateway_is_down_gets_its_failsafe() {
    let (device, crashed, (register, failsafe)) = limited(KINDS[0], "");
    drop(crashed);
    let gateway = Gateway::start("");
    gateway.drivers.write(unnumbered("a"));
    gateway.drivers.flush(std::time::Duration::from_secs(2));
    assert_eq!(device.get(register), failsafe, "it keeps its setpoint");
}
