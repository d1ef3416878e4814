//! What overrides need of the drivers.

use poletop_number::Number;
use poletop_plan::evidence::Standing::{self, Acknowledged, Contradicted, Seen};
use poletop_plan::overrides::Allowed;

use crate::failsafes::{KINDS, Kind, limited};
use crate::rig::{Gateway, LONG, lapse, name, rule, unnumbered, until, with_failsafe_of_zero};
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
        let gateway = Gateway::start(&device.sunspec("a", "revert_s = 3"));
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
        gateway.await_status("a limit", "unsupported: it holds another value");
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
fn a_power_that_is_withheld_from_the_rules_still_contradicts_the_stop() {
    let [mapped, sunspec] = KINDS;
    for ((entry, ..), flaw) in [
        (mapped, (VOLTS, 0xffff)),
        (mapped, (POWER, 9)),
        (sunspec, (OPERATING_STATE, 7)),
        (sunspec, (MOST_WATTS, 1_000)),
    ] {
        let device = Device::over_tcp();
        device.set_map(
            "input.power = { kw = { address = 2, max = 8 }, available_kw = { address = 0, max = 999 } }
            output.limit = { address = 10, scale = 0.1 }",
        );
        device.state().registers.extend([(LIMIT, 40), (PERCENT, 80), (POWER, 3), (WATTS, 3_000), flaw]);
        let mut gateway = Gateway::start(&entry(&device, "a", "timeout_ms = 600000"));
        gateway.give_the_stop();
        until(|| gateway.has_been(Contradicted) || gateway.has_been(Seen));
        assert!(!gateway.has_been(Seen), "{flaw:?}");
    }
}

#[test]
fn a_limit_that_always_reads_zero_is_sent_the_stop_and_proves_nothing() {
    for (entry, register, kw) in KINDS {
        let device = Device::over_tcp();
        device.state().registers.extend([(register, 4 * kw), (SWITCH, 1), (TIMER, NOT_IMPLEMENTED)]);
        device.state().read_as_zero.insert(register);
        let mut gateway = Gateway::start(&entry(&device, "a", "timeout_ms = 600000"));
        for value in [0, 2] {
            gateway.await_more("a", 4);
            gateway.drivers.write(rule("a", "limit", value.into(), LONG));
            device.await_value(register, value * kw);
        }
        device.state().registers.extend([(POWER, 0), (WATTS, 0)]);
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

#[test]
fn no_value_is_rounded_to_beyond_its_override() {
    for kind @ (_, register, kw) in KINDS {
        let (device, mut gateway, _) = limited(kind, "timeout_ms = 600000");
        let [most, least] = [2.99, 3.01].map(|it| Some(Number::from_f64(it)));
        for (at_most, at_least, steps) in [(most, None, 3 * kw - 1), (None, least, 3 * kw + 1)] {
            gateway.drivers.bound(name("a"), "limit".into(), Allowed { at_most, at_least });
            gateway.drivers.write(rule("a", "limit", at_most.or(at_least).unwrap().to_f64(), LONG));
            gateway.flush();
            assert_eq!(device.get(register), steps);
        }
    }
}

#[test]
fn a_register_map_that_cannot_go_down_to_the_stop_says_so() {
    let device = Device::over_tcp();
    device.set_map("output.limit = { address = 10, min = 1 }");
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.give_the_stop();
    gateway.await_status("a limit", "unsupported: it cannot be set");
    until(|| gateway.has_been(Contradicted));
}

/// It was taken out of the configuration while it was off, and is still being tried.
fn removed_while_off(kind: Kind) -> (Device, Gateway) {
    let (device, gateway, _) = limited(kind, "timeout_ms = 200");
    until(|| gateway.lists_equipment());
    device.state().is_off = true;
    let mut gateway = gateway.restart("");
    gateway.drivers.write(lapse("a"));
    gateway.flush();
    device.state().writes.clear();
    (device, gateway)
}

#[test]
fn the_failsafe_that_removed_equipment_is_owed_follows_a_later_stop() {
    for kind @ (_, register, _) in KINDS {
        let (device, mut gateway) = removed_while_off(kind);
        gateway.give_the_stop();
        gateway.flush();
        let asked = device.state().asked.len();
        until(|| device.state().asked.len() > asked + 2);
        device.state().is_off = false;
        until(|| !device.written(register).is_empty());
        assert_eq!(device.written(register)[0], 0);
    }
}

#[test]
fn removed_equipment_is_owed_nothing_at_an_address_that_a_later_entry_takes() {
    for kind @ (entry, ..) in KINDS {
        let (device, mut gateway) = removed_while_off(kind);
        gateway.drivers.write(rule("b", "limit", 0.0, LONG));
        gateway.drivers.note_start_is_over();
        gateway.reconfigure(&entry(&device, "b", "timeout_ms = 200"));
        until(|| !gateway.lists_equipment());
    }
}

#[test]
fn a_gateway_with_no_permit_raises_no_limit_for_want_of_one_read() {
    for (entry, register, _) in KINDS {
        let device = Device::over_tcp();
        device.set(SWITCH, 1);
        let mut gateway = Gateway::start(&entry(&device, "a", "timeout_ms = 600000"));
        gateway.await_more("a", 4);
        device.state().broken.insert(register);
        gateway.await_more("a", 6);
        gateway.drivers.write_unless_higher(unnumbered("a"));
        gateway.await_more("a", 10);
        assert_eq!(device.get(register), 0);
    }
}

#[test]
fn a_limit_that_is_held_and_not_obeyed_is_still_written() {
    let (device, mut gateway, _) = limited(KINDS[0], "timeout_ms = 600000");
    device.set(POWER, 5);
    gateway.await_more("a", 2 * 75);
    gateway.await_status("a limit", "written, but it goes on producing more");
}

#[test]
fn an_inverter_that_refuses_a_timer_of_zero_has_its_timer_kept_going_under_a_stop() {
    let (device, mut gateway, _) = limited(KINDS[1], "timeout_ms = 600000");
    device.state().refuses_zero.insert(TIMER);
    device.set(TIMER, 3);
    device.set(WATTS, 0);
    gateway.give_the_stop();
    until(|| gateway.has_been(Seen) || gateway.has_been(Contradicted));
    assert!(!gateway.has_been(Contradicted));
    let starts = device.written(TIMER).len();
    until(|| device.written(TIMER).len() > starts + 1);
    assert_eq!(device.get(PERCENT), 0);
}

#[test]
fn an_inverter_that_refuses_the_stop_keeps_its_failsafe_with_no_timer_to_end_that() {
    let (device, mut gateway, (register, failsafe)) = limited(KINDS[1], "timeout_ms = 600000");
    gateway.flush();
    device.state().refuses_zero.insert(register);
    gateway.give_the_stop();
    until(|| [register, TIMER, SWITCH].map(|it| device.get(it)) == [failsafe, 0, 1]);
    until(|| gateway.has_been(Contradicted));
    gateway.await_status("a limit", "unsupported");
    assert!(!gateway.has_been(Seen) && !gateway.has_been(Acknowledged));
    device.state().refuses_zero.clear();
    device.await_value(register, 0);
}

#[test]
fn a_logger_whose_registers_stand_still_confirms_no_stop_until_they_move() {
    let (device, mut gateway, _) = limited(KINDS[1], "timeout_ms = 600000");
    device.set(WATTS, 0);
    device.state().is_frozen = true;
    gateway.await_trouble("a", "stand still");
    gateway.give_the_stop();
    device.await_value(PERCENT, 0);
    let asked = device.state().asked.len();
    until(|| device.state().asked.len() > asked + 20);
    assert!(!gateway.has_been(Seen));
    device.state().is_frozen = false;
    until(|| gateway.has_been(Seen));
    assert!(!gateway.has_been(Acknowledged), "the stop would not have waited for its next measurement");
}

#[test]
fn a_battery_or_a_charger_whose_power_goes_on_contradicts_the_stop() {
    let stopped = Allowed { at_least: Some(Number::ZERO), at_most: Some(Number::ZERO) };
    let cases = [
        ("discharge", 5_000, true),
        ("discharge", -5_000, true),
        ("discharge", -100, false),
        ("allow", 5_000, true),
        ("reactive", 5_000, false),
    ];
    for (output, watts, is_contradicted) in cases {
        let device = Device::over_tcp();
        device.set_map(&format!("input.power.kw = {{ address = {POWER}, type = 'i16', scale = 0.001 }}\noutput.{output} = {{ address = {LIMIT} }}"));
        device.state().registers.extend([(POWER, i16::cast_unsigned(watts)), (LIMIT, 5)]);
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
        gateway.await_more("a", 2);
        gateway.drivers.bound(name("a"), output.into(), stopped);
        gateway.drivers.write(with_failsafe_of_zero(rule("a", output, 0.0, LONG)));
        gateway.drivers.watch(name("a"), output.into());
        let mut has_been = |standing| gateway.drain().evidence.iter().any(|it| it.standing(stopped) == standing);
        until(|| has_been(Contradicted) || has_been(Seen));
        assert_eq!(has_been(Seen), !is_contradicted, "{output} {watts}");
        device.set(POWER, 0);
        until(|| has_been(Seen));
    }
}
