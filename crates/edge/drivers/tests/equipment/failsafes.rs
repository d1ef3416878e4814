//! A fail-safe that is due goes first, and nothing else that has failed may stand in its way. It is 1.5 kW of 5.

use std::time::{Duration, Instant};

use crate::rig::{Gateway, LONG, lapse, rule, until};
use crate::scripted::*;

/// One way to drive the device: its entry, the register of its limit, and what 1 kW is there.
pub type Kind = (fn(&Device, &str, &str) -> String, u16, u16);
pub const KINDS: [Kind; 2] = [(Device::mapped, LIMIT, 10), (Device::sunspec, PERCENT, 20)];

/// A device that has been limited to 4 kW, and what its register must hold for the fail-safe.
pub fn limited((entry, register, kw): Kind, more: &str) -> (Device, Gateway, (u16, u16)) {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&entry(&device, "a", more));
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    gateway.await_status("a limit", "written");
    assert_eq!(device.get(register), 4 * kw);
    (device, gateway, (register, kw * 3 / 2))
}

#[test]
fn a_device_whose_measurement_fails_is_still_written() {
    let faults: [fn(&mut State); 3] = [
        |state| state.broken.extend([POWER, WATTS]),
        |state| state.silent.extend([POWER, WATTS]),
        |state| _ = state.registers.insert(WATTS, 0x7fff),
    ];
    for (kind @ (.., kw), fault) in KINDS.into_iter().flat_map(|kind| faults.map(|fault| (kind, fault))) {
        let (device, gateway, (register, failsafe)) = limited(kind, "timeout_ms = 200");
        fault(&mut device.state());
        let asked = device.state().asked.len();
        until(|| device.state().asked.len() > asked + 6);
        gateway.drivers.write(rule("a", "limit", 3.0, LONG));
        device.await_value(register, 3 * kw);
        gateway.drivers.write(lapse("a"));
        device.await_value(register, failsafe);
    }
}

#[test]
fn an_inverter_on_a_serial_line_gets_its_failsafe_as_soon_as_it_answers_after_a_silence() {
    assert_its_failsafe_follows_its_return(&Device::over_rtu());
}

#[test]
fn reading_a_returning_inverters_serial_number_does_not_hold_its_failsafe_up() {
    let device = Device::over_rtu();
    let common = device.add_model(1, 66);
    device.set(common + 48, u16::from_be_bytes(*b"A1"));
    assert_its_failsafe_follows_its_return(&device);
}

fn assert_its_failsafe_follows_its_return(device: &Device) {
    let mut gateway = Gateway::start(&device.sunspec("a", ""));
    gateway.await_more("a", 2);
    device.state().is_off = true;
    let silent_since = Instant::now();
    gateway.drivers.write(lapse("a"));
    until(|| silent_since.elapsed() > Duration::from_secs(6));
    let asked = device.state().asked.len();
    until(|| device.state().asked.len() > asked);
    let back = Instant::now();
    device.state().is_off = false;
    device.await_value(PERCENT, 30);
    assert!(back.elapsed() < Duration::from_secs(1), "its fail-safe has waited {:?}", back.elapsed());
}

/// Its models must be found first, and its first answer may be a late one.
#[test]
fn an_inverter_on_a_serial_line_gets_its_failsafe_as_soon_as_it_first_answers() {
    let device = Device::over_rtu();
    device.state().is_off = true;
    let gateway = Gateway::start(&device.sunspec("a", ""));
    gateway.drivers.write(lapse("a"));
    until(|| device.state().asked.len() >= 8);
    let on = Instant::now();
    device.state().is_off = false;
    device.await_value(PERCENT, 30);
    assert!(on.elapsed() < Duration::from_secs(1), "its fail-safe has waited {:?}", on.elapsed());
}

#[test]
fn a_flush_ends_only_when_a_slow_device_has_its_failsafe() {
    for kind in KINDS {
        let (device, gateway, (register, failsafe)) = limited(kind, "write_gap_ms = 1000");
        gateway.drivers.write(lapse("a"));
        assert!(gateway.drivers.flush(LONG));
        assert_eq!(device.get(register), failsafe);
    }
}

#[test]
fn a_device_that_refuses_or_ignores_a_value_gets_its_failsafe_and_the_value_once_it_takes_it() {
    for (kind @ (.., kw), is_refused) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let (device, mut gateway, (register, failsafe)) = limited(kind, "");
        (device.state().refused, device.state().ignored) = (Some(kw).filter(|_| is_refused), Some(kw));
        gateway.drivers.write(rule("a", "limit", 1.0, LONG));
        device.await_value(register, failsafe);
        gateway.await_more("a", 2);
        gateway.await_status("a limit", "unsupported");
        (device.state().refused, device.state().ignored) = (None, None);
        device.await_value(register, kw);
        gateway.await_status("a limit", "written");
    }
}

#[test]
fn equipment_that_is_removed_or_given_another_address_is_left_at_its_failsafe() {
    for (kind @ (entry, _, kw), is_replaced) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let ((device, mut gateway, (register, failsafe)), other) = (limited(kind, ""), Device::over_tcp());
        gateway.reconfigure(&if is_replaced { entry(&other, "a", "") } else { String::new() });
        device.await_value(register, failsafe);
        until(|| device.state().connections == 0);
        if is_replaced {
            other.await_value(register, 4 * kw);
        }
    }
}

#[test]
fn a_change_to_an_entry_that_drives_the_same_registers_writes_no_failsafe() {
    let (device, mut gateway, (register, _)) = limited(KINDS[0], "");
    gateway.reconfigure(&device.mapped("a", "timeout_ms = 2000"));
    gateway.await_more("a", 4);
    assert_eq!(device.written(register), [40]);
}

/// A limited inverter, whose line has been taken by the first of four silent units. Each would hold it for ever.
fn beside_silent_units(more: &str) -> (Device, Gateway) {
    let (device, mut gateway, _) = limited(KINDS[1], more);
    let silent = (2..6).map(|unit| device.sunspec(&format!("{unit}"), &format!("unit = {unit}\ntimeout_ms = 600000")));
    gateway.reconfigure(&(device.sunspec("a", more) + &silent.collect::<String>()));
    until(|| device.state().asked.contains(&2));
    (device, gateway)
}

#[test]
fn silent_units_on_a_line_do_not_hold_up_a_failsafe() {
    let (device, gateway) = beside_silent_units("revert_s = 600");
    ["2", "3", "4", "5", "a"].into_iter().for_each(|id| gateway.drivers.write(lapse(id)));
    device.await_value(PERCENT, 30);
}

#[test]
fn silent_units_on_a_line_do_not_keep_a_reversion_timer_from_being_started_again() {
    let (device, _gateway) = beside_silent_units("timeout_ms = 600000\nrevert_s = 3");
    let before = device.written(TIMER).len();
    until(|| device.written(TIMER).len() >= before + 2);
}

#[test]
fn an_inverter_that_answers_before_it_knows_its_rating_is_written_once_it_does() {
    let device = Device::over_tcp();
    device.set(MOST_WATTS, NOT_IMPLEMENTED);
    let mut gateway = Gateway::start(&device.sunspec("a", ""));
    gateway.drivers.write(lapse("a"));
    gateway.await_status("a limit", "unsupported");
    device.set(MOST_WATTS, 5_000);
    device.await_value(PERCENT, 30);
}

#[test]
fn a_timer_that_would_only_lift_the_limit_is_stopped_though_the_limit_keeps_moving() {
    let device = Device::over_tcp();
    device.state().registers.extend([(PERCENT, 20), (SWITCH, 1), (TIMER, 300)]);
    device.state().objection = Some(|function, registers| (function == 16 && registers.len() > 1).then_some(2));
    let gateway = Gateway::start(&device.sunspec("a", "write_gap_ms = 300"));
    let mut kw = (31..100).cycle().map(|percent| f64::from(percent) / 20.0);
    until(|| {
        gateway.drivers.write(rule("a", "limit", kw.next().unwrap(), Duration::from_millis(1_990)));
        device.get(TIMER) == 0 && device.written(PERCENT).len() > 2
    });
    assert_eq!(device.written(TIMER), [0]);
}

#[test]
fn model_123s_timer_ends_within_the_lease_if_the_failsafe_is_full_power() {
    let device = Device::over_tcp();
    let gateway = Gateway::start(&device.sunspec("a", ""));
    let mut kw = [2.0, 3.0].into_iter().cycle();
    until(|| {
        let mut write = rule("a", "limit", kw.next().unwrap(), Duration::from_millis(1_990));
        write.lease.iter_mut().for_each(|lease| lease.failsafe = poletop_number::Number::from_f64(5.0));
        gateway.drivers.write(write);
        device.get(TIMER) == 1
    });
}

#[test]
fn a_socket_that_cannot_be_made_keeps_no_other_equipment_from_its_failsafe() {
    let device = Device::over_tcp();
    let gateway = Gateway::start(&format!("socket = '/dev/null/s'\n{}", device.sunspec("a", "")));
    gateway.drivers.write(lapse("a"));
    device.await_value(PERCENT, 30);
}

#[test]
fn a_slow_device_that_refuses_a_value_gets_its_failsafe_before_the_next_try() {
    for kind @ (.., kw) in KINDS {
        let (device, gateway, (register, failsafe)) = limited(kind, "write_gap_ms = 1000");
        device.state().refused = Some(kw);
        gateway.drivers.write(rule("a", "limit", 1.0, LONG));
        device.await_value(register, failsafe);
    }
}

#[test]
fn a_device_that_ignores_its_first_value_gets_its_failsafe() {
    let device = Device::over_tcp();
    device.set(LIMIT, 40);
    device.state().ignored = Some(10);
    let gateway = Gateway::start(&device.mapped("a", ""));
    gateway.drivers.write(rule("a", "limit", 1.0, LONG));
    device.await_value(LIMIT, 15);
}

#[test]
fn a_device_that_rounds_its_values_and_its_failsafe_is_not_left_at_that() {
    let device = Device::over_tcp();
    device.set(LIMIT, 50);
    device.state().step = Some(10);
    let mut gateway = Gateway::start(&device.mapped("a", ""));
    gateway.await_more("a", 1);
    gateway.drivers.write(rule("a", "limit", 4.2, LONG));
    gateway.await_status("a limit", "unsupported");
    gateway.await_more("a", 5);
    assert!(device.written(LIMIT).iter().all(|&it| it == 42), "{:?}", device.written(LIMIT));

    device.state().refused = Some(33);
    gateway.drivers.write(rule("a", "limit", 3.3, LONG));
    device.await_value(LIMIT, 10);
    device.state().refused = None;
    device.await_value(LIMIT, 30);
}

#[test]
fn a_device_that_rounds_a_new_value_to_the_last_comes_to_rest_there() {
    let device = Device::over_tcp();
    device.state().step = Some(10);
    let mut gateway = Gateway::start(&device.mapped("a", ""));
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    gateway.await_status("a limit", "written");
    gateway.drivers.write(rule("a", "limit", 4.2, LONG));
    until(|| device.written(LIMIT).contains(&15) && device.get(LIMIT) == 40);
    let tried = device.written(LIMIT).len();
    gateway.await_more("a", 2 * 20);
    assert!(!device.written(LIMIT)[tried..].contains(&15), "{:?}", device.written(LIMIT));
}

#[test]
fn a_device_that_is_within_a_hundredth_of_its_value_is_not_sent_its_failsafe() {
    let device = Device::over_tcp();
    device.state().step = Some(10);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(rule("a", "limit", 80.0, LONG));
    gateway.await_status("a limit", "written");
    gateway.drivers.write(rule("a", "limit", 80.4, LONG));
    until(|| device.written(LIMIT).len() >= 3);
    gateway.await_more("a", 2 * 15);
    assert_eq!(device.written(LIMIT), [800, 804, 804], "it did not move, and so may have missed the first");
    gateway.await_status("a limit", "written");
}

#[test]
fn a_limit_that_cannot_be_read_back_is_not_shown_as_written_and_is_sent_again() {
    for kind in KINDS {
        let (device, mut gateway, (register, failsafe)) = limited(kind, "");
        gateway.drivers.write(lapse("a"));
        device.await_value(register, failsafe);
        device.state().broken.insert(register);
        gateway.await_status("a limit", "unsupported: it refuses to be read back");
        device.set(register, 100);
        device.await_value(register, failsafe);
    }
}

#[test]
fn one_poll_that_fails_writes_nothing_and_takes_no_column_away() {
    let faults: [fn(&mut State); 2] = [|state| state.busy_reads = 1, |state| state.hang_ups = 1];
    for ((entry, register, _), fault) in KINDS.into_iter().flat_map(|kind| faults.map(|fault| (kind, fault))) {
        let device = Device::over_tcp();
        let mut gateway = Gateway::start(&entry(&device, "a", "timeout_ms = 600000"));
        gateway.drivers.write(lapse("a"));
        gateway.await_status("a limit", "written");
        gateway.await_more("a", 24);
        let written = device.state().writes.len();
        fault(&mut device.state());
        gateway.await_more("a", 8);
        assert_eq!(device.state().writes.len(), written);
        assert!(register == LIMIT || gateway.samples.iter().all(|it| it.columns.contains(&"limit_kw".into())));
    }
}

#[test]
fn quick_failures_do_not_end_the_wait_for_a_last_failsafe() {
    for is_removed in [false, true] {
        let (device, mut gateway, (register, failsafe)) = limited(KINDS[0], "");
        device.state().hang_ups = 5;
        if is_removed {
            gateway.reconfigure("");
        } else {
            gateway.drivers.write(lapse("a"));
        }
        gateway.drivers.finish(LONG);
        assert_eq!(device.get(register), failsafe);
    }
}
