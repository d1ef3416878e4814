//! What overrides need of the drivers.

use crate::failsafes::{KINDS, limited};
use crate::rig::{Gateway, LONG, name, rule, unnumbered, until, with_failsafe_of_zero};
use crate::scripted::*;

#[test]
fn an_inverter_that_is_held_at_zero_has_no_timer_to_give_it_full_power() {
    for value_before in [4.0, 0.0] {
        let device = Device::over_tcp();
        let gateway = Gateway::start(&device.sunspec("a", ""));
        gateway.drivers.write(rule("a", "limit", value_before, LONG));
        until(|| device.get(TIMER) > 0 && device.get(SWITCH) == 1);
        gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
        until(|| [PERCENT, TIMER, SWITCH].map(|register| device.get(register)) == [0, 0, 1]);
    }
}

#[test]
fn a_gateway_with_no_permit_lowers_a_limit_to_its_failsafe_and_raises_none() {
    for kind @ (entry, ..) in KINDS {
        let (device, gateway, (register, failsafe)) = limited(kind, "");
        let config = entry(&device, "a", "timeout_ms = 600000");
        let mut gateway = gateway.restart(&config);
        gateway.drivers.write_unless_higher(unnumbered("a"));
        device.await_value(register, failsafe);
        gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
        gateway.drivers.await_arrival(name("a"), "limit".into());
        until(|| gateway.drain().arrivals == [0.0]);

        let mut gateway = gateway.restart(&config);
        gateway.drivers.write_unless_higher(unnumbered("a"));
        gateway.await_more("a", 10);
        assert_eq!(device.get(register), 0);
    }
}

#[test]
fn an_arrival_is_reported_only_once_the_device_has_the_value() {
    for kind in KINDS {
        let (device, mut gateway, (register, _)) = limited(kind, "timeout_ms = 200");
        device.state().is_off = true;
        gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
        gateway.drivers.await_arrival(name("a"), "limit".into());
        gateway.await_status("a limit", "unreachable");
        assert_eq!(gateway.arrivals, [0.0; 0]);
        device.state().is_off = false;
        until(|| gateway.drain().arrivals == [0.0]);
        assert_eq!(device.get(register), 0);
    }
}
