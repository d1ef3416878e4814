//! What overrides need of the drivers.

use poletop_plan::evidence::Standing::{self, Acknowledged, Contradicted, Seen};
use poletop_plan::overrides::Allowed;

use crate::failsafes::{KINDS, limited};
use crate::rig::{Gateway, LONG, name, rule, unnumbered, until, with_failsafe_of_zero};
use crate::scripted::*;

impl Gateway {
    pub fn give_the_stop(&self) {
        self.drivers.bound(name("a"), "limit".into(), Allowed::NO_POWER);
        self.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
        self.drivers.watch(name("a"), "limit".into());
    }

    /// Whether the stop has stood so at any time.
    pub fn has_been(&mut self, standing: Standing) -> bool {
        self.drain().evidence.iter().any(|it| it.standing(Allowed::NO_POWER) == standing)
    }
}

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
        device.state().registers.extend([(POWER, 0), (WATTS, 0)]);
        gateway.give_the_stop();
        until(|| gateway.has_been(Seen));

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
        device.state().registers.extend([(POWER, 0), (WATTS, 0)]);
        gateway.give_the_stop();
        gateway.await_status("a limit", "unreachable");
        assert!(!gateway.has_been(Seen));
        device.state().is_off = false;
        until(|| gateway.has_been(Seen));
        assert_eq!(device.get(register), 0);
    }
}

#[test]
fn a_device_that_ignores_refuses_clamps_or_disobeys_the_stop_is_never_seen_to_have_it() {
    let faults: [fn(&mut State); 4] = [
        |state| state.ignores_writes = true,
        |state| state.read_only.extend([LIMIT, PERCENT]),
        |state| state.least = 10,
        |state| state.registers.extend([(POWER, 3), (WATTS, 3_000)]),
    ];
    for (kind, fault) in KINDS.into_iter().flat_map(|kind| faults.map(|fault| (kind, fault))) {
        let (device, mut gateway, _) = limited(kind, "timeout_ms = 600000");
        device.state().registers.extend([(POWER, 0), (WATTS, 0)]);
        fault(&mut device.state());
        gateway.give_the_stop();
        gateway.await_more("a", 4);
        until(|| gateway.has_been(Contradicted) || gateway.has_been(Seen));
        assert!(!gateway.has_been(Seen));
    }
}

#[test]
fn a_limit_that_always_reads_zero_is_sent_the_stop_and_proves_nothing() {
    for (entry, register, kw) in KINDS {
        let device = Device::over_tcp();
        device.state().registers.extend([
            (POWER, 0),
            (WATTS, 0),
            (register, kw),
            (SWITCH, 1),
            (TIMER, NOT_IMPLEMENTED),
        ]);
        device.state().read_as_zero.insert(register);
        let mut gateway = Gateway::start(&entry(&device, "a", "timeout_ms = 600000"));
        for value in [0, 2] {
            gateway.await_more("a", 4);
            gateway.drivers.write(rule("a", "limit", value.into(), LONG));
            device.await_value(register, value * kw);
        }
        gateway.await_more("a", 4);
        gateway.give_the_stop();
        until(|| gateway.has_been(Acknowledged) || gateway.has_been(Seen));
        assert_eq!((device.get(register), gateway.has_been(Seen)), (0, false));
    }
}

#[test]
fn an_adapters_echo_is_no_answer() {
    let device = Device::over_rtu();
    // The echo of a read at this address has the form of an answer.
    device.set_map("input.level.raw = { address = 0x300 }\noutput.limit = { address = 10, read_back = false }");
    device.state().echoes = true;
    device.state().refused = Some(0);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.await_more("a", 1);
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    gateway.await_status("a limit", "written");
    gateway.give_the_stop();
    until(|| gateway.has_been(Contradicted) || gateway.has_been(Acknowledged));
    assert!(!gateway.has_been(Acknowledged));
}
