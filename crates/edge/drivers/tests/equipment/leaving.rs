//! Outputs that are no longer this gateway's, or may not be. The fail-safe is 1.5 kW of 5.

use crate::failsafes::{KINDS, Kind, limited};
use crate::rig::{Gateway, LONG, lapse, name, rule, unnumbered, until};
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

/// As [`limited`], once the disk has its entry.
fn listed(kind: Kind) -> (Device, Gateway, (u16, u16)) {
    let (device, gateway, failsafe) = limited(kind, "");
    until(|| gateway.lists_equipment());
    (device, gateway, failsafe)
}

#[test]
fn e16_equipment_that_is_removed_while_its_gateway_is_down_gets_its_failsafe() {
    for kind in KINDS {
        let (device, crashed, (register, failsafe)) = listed(kind);
        device.set_map("");
        let gateway = crashed.restart("");
        gateway.drivers.write(unnumbered("a"));
        device.await_value(register, failsafe);
        gateway.drivers.note_start_is_over();
        until(|| !gateway.lists_equipment() && device.state().connections == 0);
    }
}

#[test]
fn equipment_that_is_removed_while_it_is_away_gets_its_failsafe_when_it_is_back_whatever_its_gateway_has_been_through()
{
    for (crashes, is_replaced) in [(0, false), (0, true), (2, false), (2, true)] {
        let ((device, mut gateway, (register, failsafe)), other) = (listed(KINDS[0]), Device::over_tcp());
        let config = if is_replaced { other.mapped("a", "") } else { String::new() };
        device.state().hang_ups = u32::MAX;
        gateway.reconfigure(&config);
        assert!(gateway.drivers.flush(LONG));
        for _ in 0..crashes {
            gateway = gateway.restart(&config);
            gateway.drivers.write(rule("a", "limit", 3.0, LONG));
            gateway.drivers.note_start_is_over();
            let hang_ups = device.state().hang_ups;
            until(|| device.state().hang_ups < hang_ups - 3);
        }
        device.state().hang_ups = 0;
        device.await_value(register, failsafe);
        assert_eq!(device.written(register), [40, failsafe]);
        assert!(!other.written(register).contains(&failsafe));
    }
}

#[test]
fn removed_equipment_is_left_alone_if_the_gateway_does_not_write_to_its_device_or_has_stopped_cleanly() {
    for has_crashed in [true, false] {
        let (device, gateway, _) = listed(KINDS[0]);
        if !has_crashed {
            gateway.drivers.write(lapse("a"));
            assert!(gateway.drivers.finish(LONG));
            until(|| !gateway.lists_equipment());
        }
        let gateway = gateway.restart("");
        until(|| device.state().connections == 0);
        let asked = device.state().asked.len();
        gateway.drivers.note_start_is_over();
        until(|| !gateway.lists_equipment());
        gateway.drivers.write(lapse("a"));
        assert!(gateway.drivers.flush(LONG));
        assert_eq!(device.state().asked.len(), asked);
    }
}

#[test]
fn removed_equipment_gets_its_failsafe_before_its_device_is_let_go() {
    let (device, crashed, (register, failsafe)) = listed(KINDS[0]);
    let mut gateway = crashed.restart("");
    gateway.drivers.write(unnumbered("a"));
    gateway.drivers.let_go(name("a"));
    until(|| !gateway.drain().let_go.is_empty());
    assert_eq!(device.get(register), failsafe);
    until(|| !gateway.lists_equipment());
}

#[test]
fn an_output_that_is_taken_out_of_a_map_gets_its_failsafe_and_one_that_stays_does_not() {
    let (device, crashed, (register, failsafe)) = listed(KINDS[0]);
    device.set_map("output.close = { address = 12 }");
    let gateway = crashed.restart(&device.mapped("a", ""));
    ["close", "limit"].into_iter().for_each(|output| gateway.drivers.write(rule("a", output, 4.0, LONG)));
    device.await_value(register, failsafe);
    device.await_value(CLOSE, 4);
    assert_eq!(device.written(CLOSE), [4]);
}

#[test]
fn a_silent_device_that_nobody_wants_is_waited_for_until_it_has_its_failsafe_or_is_wanted() {
    for is_wanted in [false, true] {
        let (device, mut gateway, (register, failsafe)) = listed(KINDS[0]);
        device.state().hang_ups = u32::MAX;
        gateway.drivers.write(lapse("a"));
        gateway.drivers.wait_for_failsafes([name("a")].into());
        gateway.drivers.let_go(name("a"));
        std::thread::sleep(std::time::Duration::from_secs(6));
        match is_wanted {
            true => gateway.drivers.wait_for_failsafes([name("b")].into()),
            false => device.state().hang_ups = 0,
        }
        until(|| !gateway.drain().let_go.is_empty());
        assert_eq!(device.get(register) == failsafe, !is_wanted);
    }
}

/// A device that is limited to `left_kw` is silent for longer than its farewell, and then answers with `kw` in force. Says whether
/// it is then written its fail-safe.
fn is_written_late(
    (entry, register, per_kw): Kind,
    [left_kw, kw]: [f64; 2],
    is_still_configured: bool,
    restarts: bool,
) -> bool {
    let (device, mut gateway, (_, failsafe)) = listed((entry, register, per_kw));
    gateway.drivers.write(rule("a", "limit", left_kw, LONG));
    let steps = |kw: f64| (kw * f64::from(per_kw)) as u16;
    device.await_value(register, steps(left_kw));
    gateway.await_more("a", 4);
    device.state().hang_ups = u32::MAX;
    let config = if is_still_configured { entry(&device, "a", "") } else { String::new() };
    gateway.reconfigure(&config);
    let let_go = |gateway: &Gateway, write| {
        gateway.drivers.write(write);
        gateway.drivers.wait_for_failsafes([name("a")].into());
        gateway.drivers.let_go(name("a"));
    };
    let_go(&gateway, lapse("a"));
    std::thread::sleep(std::time::Duration::from_secs(7));
    if restarts {
        gateway = gateway.restart(&config);
        let_go(&gateway, unnumbered("a"));
    }
    device.set(register, steps(kw));
    device.state().hang_ups = 0;
    until(|| !gateway.drain().let_go.is_empty());
    device.written(register).contains(&failsafe)
}

#[test]
fn a_late_failsafe_replaces_only_what_its_gateway_left_or_a_limit_that_has_been_reset() {
    let (written, spared) = ([[0.5, 0.5], [3.0, 5.0]], [[0.5, 0.0], [0.5, 1.0], [3.0, 2.0]]);
    std::thread::scope(|scope| {
        for (kind, kws) in
            KINDS.into_iter().flat_map(|kind| written.into_iter().chain(spared).map(move |it| (kind, it)))
        {
            for case @ (is_still_configured, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
                let is_written = move || is_written_late(kind, kws, is_still_configured, restarts);
                scope.spawn(move || assert_eq!(is_written(), written.contains(&kws), "{} {kws:?} {case:?}", kind.1));
            }
        }
    });
}

#[test]
fn a_removed_inverter_whose_timer_reads_zero_gets_its_failsafe() {
    let device = Device::over_tcp();
    device.state().read_as_zero.insert(TIMER);
    let mut crashed = Gateway::start(&device.sunspec("a", ""));
    crashed.drivers.write(rule("a", "limit", 4.0, LONG));
    crashed.await_status("a limit", "written");
    crashed.await_more("a", 2 * 8);
    let gateway = crashed.restart("");
    gateway.drivers.end_lease(unnumbered("a"), true);
    device.await_value(PERCENT, 30);
}
