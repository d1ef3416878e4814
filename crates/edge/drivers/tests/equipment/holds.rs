//! Outputs that are declared `hold`: each command is sent, and a device is otherwise left as it is.

use std::time::Duration;

use poletop_drivers::{Write, now};
use poletop_plan::overrides::Allowed;
use poletop_plan::write::{Delivery, Sending};

use crate::rig::{Gateway, LONG, command, lapse, name, until};
use crate::scripted::*;

/// Polls enough for a device to be put right. Each gives two samples.
const A_WHILE: usize = 2 * 15;

#[test]
fn a_switch_is_put_right_only_while_the_rules_ask() {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&device.mapped("a", ""));
    gateway.drivers.write(command("a", "close", 1.0, LONG, false));
    gateway.await_status("a close", "written");
    device.set(CLOSE, 0);
    device.await_value(CLOSE, 1);
    gateway.await_more("a", 4);

    // The last answer that asks for it rests on readings from before somebody opens it.
    gateway.drivers.renew(&name("a"), &"close".into(), now() + Duration::from_secs(2), None);
    gateway.await_more("a", 2);
    device.set(CLOSE, 0);
    gateway.await_more("a", A_WHILE);
    assert_eq!(device.written(CLOSE), [1, 1]);
    gateway.await_status("a close", "written");
}

#[test]
fn a_command_that_ends_while_its_device_is_away_is_never_sent() {
    let device = Device::over_tcp();
    device.state().is_off = true;
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 100"));
    gateway.drivers.write(command("a", "close", 1.0, Duration::ZERO, false));
    gateway.await_status("a close", "unreachable");
    device.state().is_off = false;
    gateway.await_more("a", 6);
    assert!(device.written(CLOSE).is_empty());
    gateway.await_status("a close", "unreachable: its last command ended");
}

#[test]
fn each_command_is_sent_once_though_it_equals_the_last() {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    for version in 1..=2 {
        for output in ["close", "pulse"] {
            gateway.drivers.write(Write { version, ..command("a", output, 1.0, LONG, false) });
        }
        gateway.flush();
    }
    gateway.reconfigure(&device.mapped("a", "timeout_ms = 500000"));
    gateway.await_more("a", A_WHILE);
    assert_eq!([device.written(CLOSE), device.written(PULSE)], [[1, 1]; 2]);
}

#[test]
fn a_slow_command_is_not_given_up_for_a_failsafe_and_sent_again() {
    let device = Device::over_tcp();
    device.state().write_time = Duration::from_millis(600);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.until(|| device.get(PULSE) == 1);
    gateway.drivers.write(lapse("a"));
    device.await_value(LIMIT, 15);
    gateway.await_status("a pulse", "written");
    assert_eq!(device.written(PULSE), [1]);
}

/// The exceptions are "failure" and "acknowledge".
#[test]
fn a_command_that_was_carried_out_is_not_sent_again_whatever_the_answer() {
    for answer in [None, Some(4), Some(5)] {
        let device = Device::over_tcp();
        device.state().after_write = Some(answer);
        let mut gateway = Gateway::start(&device.mapped("a", answer.map_or("", |_| "timeout_ms = 600000")));
        ["close", "pulse"].into_iter().for_each(|it| gateway.drivers.write(command("a", it, 1.0, LONG, false)));
        gateway.until(|| device.get(PULSE) == 1);
        gateway.await_more("a", A_WHILE);
        assert_eq!([device.written(CLOSE), device.written(PULSE)], [[1]; 2], "{answer:?}");
        gateway.await_status("a close", "written");
        gateway.await_status("a pulse", if answer == Some(5) { "written" } else { "unreachable: it may or may not" });
    }
}

#[test]
fn a_command_whose_answer_is_lost_is_sent_again_only_if_it_does_not_show_in_time() {
    let device = Device::over_tcp();
    device.state().after_write = Some(None);
    // The register stays at 0.
    device.state().step = Some(2);
    let gateway = Gateway::start(&device.mapped("a", "timeout_ms = 200"));
    let began = now();
    gateway.drivers.write(command("a", "close", 1.0, LONG, false));
    until(|| device.written(CLOSE).len() >= 2);
    assert!(now() >= began + Duration::from_secs(2));
}

#[test]
fn a_command_that_cannot_be_read_back_waits_for_a_device_that_is_away() {
    waits_for(Device::over_tcp());
}

#[test]
fn a_command_waits_for_a_device_that_is_away_though_it_has_nothing_to_read() {
    let device = Device::over_tcp();
    device.map_only_the_pulse();
    waits_for(device);
}

fn waits_for(device: Device) {
    device.state().is_off = true;
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 3000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    until(|| device.state().asked.len() >= 3);
    device.state().is_off = false;
    gateway.await_status("a pulse", "written");
    assert_eq!(device.written(PULSE), [1]);
}

#[test]
fn a_command_in_doubt_is_not_sent_again_when_its_entry_changes() {
    let device = Device::over_tcp();
    device.state().after_write = Some(Some(4));
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.await_status("a pulse", "unreachable: it may or may not");
    gateway.reconfigure(&device.mapped("a", "timeout_ms = 500000"));
    gateway.await_more("a", 6);
    assert_eq!(device.written(PULSE), [1]);
}

#[test]
fn a_command_that_the_device_says_will_take_long_is_given_long() {
    let device = Device::over_tcp();
    (device.state().after_write, device.state().step) = (Some(Some(5)), Some(2));
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "close", 1.0, LONG, false));
    gateway.await_more("a", A_WHILE);
    device.set(CLOSE, 1);
    gateway.await_status("a close", "written");
    assert_eq!(device.written(CLOSE), [1]);
}

#[test]
fn a_command_reaches_a_device_that_answers_no_read_and_passes_a_bridge_that_had_no_path() {
    let device = Device::over_tcp();
    device.map_only_the_pulse();
    device.state().hangs_up_on_reads = true;
    device.state().pathless_writes = 1;
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.until(|| device.get(PULSE) == 1);
}

#[test]
fn a_connection_that_has_ended_is_no_sign_that_a_device_is_there() {
    let device = Device::over_tcp();
    device.map_only_the_pulse();
    device.state().hang_ups = 1;
    waits_for(device);
}

#[test]
fn a_command_that_is_replaced_while_its_device_is_asked_for_is_not_sent() {
    let device = Device::over_tcp();
    device.map_only_the_pulse();
    device.state().holds_answers = true;
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(Write { version: 1, ..command("a", "pulse", 1.0, LONG, false) });
    until(|| !device.state().asked.is_empty());
    gateway.drivers.write(Write { version: 2, ..command("a", "pulse", 2.0, LONG, false) });
    // The drivers take their orders in turn, so this shows that they have the new command.
    gateway.drivers.let_go(name("other"));
    until(|| !gateway.drain().let_go.is_empty());
    device.state().holds_answers = false;
    gateway.await_status("a pulse", "written");
    gateway.until(|| device.get(PULSE) == 2);
    assert_eq!(device.written(PULSE), [2]);
}

/// The exceptions are "illegal value" and "failure".
#[test]
fn the_gateway_is_told_what_becomes_of_each_command_that_cannot_be_read_back() {
    let cases = [
        (None, "written", "pulse Acknowledged"),
        (Some(3), "unsupported", "pulse Failed"),
        (Some(4), "unreachable: it may or may not", "pulse Unknown"),
    ];
    for (exception, status, outcome) in cases {
        let device = Device::over_tcp();
        device.state().after_write = exception.map(Some);
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
        ["close", "pulse"].into_iter().for_each(|it| gateway.drivers.write(command("a", it, 1.0, LONG, false)));
        gateway.await_status("a pulse", status);
        let told = Vec::from_iter(gateway.deliveries.iter().take(2).map(String::as_str));
        assert_eq!(told, ["pulse Pending", outcome]);
    }
}

#[test]
fn a_command_that_has_only_just_gone_is_not_sent_again_when_its_entry_changes() {
    for is_answered in [true, false] {
        let device = Device::over_tcp();
        device.state().after_write = (!is_answered).then_some(None);
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000\nwrite_gap_ms = 60000"));
        gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
        gateway.until(|| device.get(PULSE) == 1);
        gateway.await_more("a", if is_answered { 4 } else { 0 });
        gateway.reconfigure(&device.mapped("a", "timeout_ms = 500000"));
        gateway.await_more("a", 6);
        assert_eq!(device.written(PULSE), [1]);
    }
}

#[test]
fn a_command_waits_behind_a_forwarder_whose_device_is_off() {
    let device = Device::over_tcp();
    device.map_only_the_pulse();
    device.state().dead_ends = 8;
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.await_status("a pulse", "written");
    assert_eq!(device.written(PULSE), [1]);
}

#[test]
fn a_command_from_an_earlier_start_is_withheld_if_its_address_has_changed() {
    let [first, second, third] = [(); 3].map(|()| Device::over_tcp());
    let start = |device: &Device, output: &str, earlier| {
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
        let mut write = command("a", output, 1.0, LONG, true);
        write.hold.iter_mut().for_each(|hold| hold.earlier = earlier);
        gateway.drivers.write(write);
        gateway.flush();
        gateway.await_more("a", 4);
        gateway
    };
    let sent = start(&first, "pulse", None).last_sending;
    let mut gateway = start(&first, "pulse", sent);
    assert_eq!(gateway.last_sending, sent);
    assert_eq!(first.written(PULSE), [1]);
    // That ends any mark of a removal.
    assert_eq!(gateway.drain().deliveries, ["pulse Acknowledged"], "it has not said that the place is the same");

    gateway.reconfigure(&second.mapped("a", "timeout_ms = 600000"));
    gateway.await_status("a pulse", "unreachable: it may or may not");
    start(&third, "pulse", sent);
    start(&third, "close", sent);
    assert!(second.written(PULSE).is_empty() && third.written(PULSE).is_empty());
    assert_eq!(third.written(CLOSE), [1], "one that is read back shows whether it has had it");
}

/// It may as well be the same switch by another address, so an operator must say.
#[test]
fn a_switch_that_is_moved_and_then_replaced_while_it_has_no_command_gets_the_next_once_that_is_confirmed() {
    let [moved, replacement, corrected] = [(); 3].map(|()| Device::over_tcp());
    let mut gateway = Gateway::start(&moved.mapped("a", "timeout_ms = 600000"));
    let give = |gateway: &Gateway, version, earlier| {
        let mut write = Write { version, ..command("a", "pulse", 1.0, LONG, true) };
        write.hold.iter_mut().for_each(|hold| hold.earlier = earlier);
        gateway.drivers.write(write);
    };
    give(&gateway, 1, None);
    gateway.await_status("a pulse", "written");
    let sending = gateway.last_sending.unwrap();

    let mut gateway = Gateway::start(&replacement.mapped("a", "timeout_ms = 600000"));
    give(&gateway, 2, Some(sending));
    gateway.await_status("a pulse", "unreachable: it may or may not");
    gateway.reconfigure(&corrected.mapped("a", "timeout_ms = 600000"));
    gateway.await_more("a", 6);
    assert_eq!(gateway.deliveries, ["pulse Unknown"]);
    assert!(replacement.written(PULSE).is_empty() && corrected.written(PULSE).is_empty());

    give(&gateway, 3, Some(Sending { delivery: Delivery::Failed, place: None }));
    gateway.await_status("a pulse", "written");
    assert_eq!(corrected.written(PULSE), [1]);
}

#[test]
fn a_command_waits_to_be_recorded_and_holds_up_no_failsafe_meanwhile() {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.is_disk_full = true;
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.await_status("a pulse", "unreachable: its command cannot be sent until");
    gateway.drivers.write(lapse("a"));
    device.await_value(LIMIT, 15);
    assert!(device.written(PULSE).is_empty());
    gateway.drivers.note_recorded(name("a"), "pulse".into(), 1, gateway.last_sending.unwrap());
    gateway.await_status("a pulse", "written");
    assert_eq!(device.written(PULSE), [1]);
}

#[test]
fn a_command_that_ends_while_it_is_being_recorded_is_reported_as_not_sent() {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.is_disk_full = true;
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    until(|| gateway.drain().last_sending.is_some());
    gateway.drivers.renew(&name("a"), &"pulse".into(), now(), None);
    gateway.drivers.note_recorded(name("a"), "pulse".into(), 1, gateway.last_sending.unwrap());
    until(|| gateway.drain().deliveries == ["pulse Pending", "pulse Failed"]);
    assert!(device.written(PULSE).is_empty());
}

#[test]
fn a_command_is_recorded_only_once_for_a_device_that_is_busy() {
    let device = Device::over_tcp();
    device.state().after_write = Some(Some(6));
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.until(|| device.written(PULSE).len() >= 3);
    device.state().after_write = None;
    until(|| gateway.drain().deliveries == ["pulse Pending", "pulse Acknowledged"]);
}

#[test]
fn a_command_reaches_a_device_that_hangs_up_after_refusing_a_read() {
    let device = Device::over_tcp();
    device.map_only_the_pulse();
    device.state().broken.insert(PULSE);
    device.state().hangs_up_after_refusing = true;
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "pulse", 1.0, LONG, false));
    gateway.until(|| device.get(PULSE) == 1);
}

#[test]
fn a_command_of_several_steps_goes_on_once_an_acknowledged_step_shows() {
    let device = Device::over_tcp();
    device.set(PERCENT + 1, NOT_IMPLEMENTED);
    device.state().after_write = Some(Some(5));
    let gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "limit", 2.0, Duration::from_secs(25), false));
    device.await_value(SWITCH, 1);
    assert_eq!(device.written(PERCENT), [40]);
}

#[test]
fn a_command_that_the_device_rounds_is_written_and_is_sent_again_only_if_it_is_moved() {
    let device = Device::over_tcp();
    device.state().step = Some(10);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.drivers.write(command("a", "close", 12_237.0, LONG, false));
    device.await_value(CLOSE, 12_230);
    gateway.await_more("a", A_WHILE);
    assert_eq!(device.written(CLOSE), [12_237]);
    gateway.await_status("a close", "written");
    device.set(CLOSE, 12_300);
    device.await_value(CLOSE, 12_230);
}

#[test]
fn the_end_of_an_earlier_starts_lease_replaces_only_a_value_that_has_a_timer() {
    let timed = [(0, 0.0, 20), (0, 1.5, 30), (2, 0.0, 30), (NOT_IMPLEMENTED, 0.0, 30)].map(|it| (it, "revert_s = 3"));
    // With no `revert_s`, a computed limit has no timer either.
    for ((timer, at_least, percent), more) in timed.into_iter().chain([((0, 0.0, 30), "")]) {
        let device = Device::over_tcp();
        device.state().registers.extend([(PERCENT, 20), (SWITCH, 1), (TIMER, timer)]);
        let mut gateway = Gateway::start(&device.sunspec("a", &format!("timeout_ms = 600000\n{more}")));
        let allowed = Allowed { at_least: Some(poletop_number::Number::from_f64(at_least)), at_most: None };
        gateway.drivers.bound(crate::rig::name("a"), "limit".into(), allowed);
        gateway.drivers.end_lease(crate::rig::unnumbered("a"), true);
        gateway.flush();
        gateway.await_more("a", 3);
        assert_eq!(device.get(PERCENT), percent);
    }
}

#[test]
fn a_device_that_was_spared_gets_that_failsafe_once_it_shows_no_setpoint_as_at_full_power_under_model_123() {
    let device = Device::over_tcp();
    device.state().registers.extend([(PERCENT, 60), (SWITCH, 1), (TIMER, 0)]);
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000\nrevert_s = 3"));
    gateway.drivers.end_lease(crate::rig::unnumbered("a"), true);
    gateway.flush();
    gateway.await_more("a", 3);
    assert_eq!(device.get(PERCENT), 60);
    device.state().registers.extend([(PERCENT, 100), (SWITCH, 0)]);
    device.await_value(PERCENT, 30);
}

#[test]
fn a_switch_is_not_called_written_after_its_command_has_ended_unless_it_has_been_read_to_follow() {
    let faults: [fn(&mut State); 2] = [|state| state.ignores_writes = true, |state| _ = state.broken.insert(CLOSE)];
    for fault in faults {
        let device = Device::over_tcp();
        fault(&mut device.state());
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
        gateway.drivers.write(command("a", "close", 1.0, LONG, false));
        gateway.await_status("a close", "unsupported");
        gateway.drivers.renew(&name("a"), &"close".into(), now(), None);
        gateway.await_more("a", A_WHILE);
        gateway.await_status("a close", "unsupported");
        device.state().broken.clear();
        device.set(CLOSE, 1);
        gateway.await_status("a close", "written");
    }
}
