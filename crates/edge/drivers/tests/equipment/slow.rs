//! Devices that answer slowly, or measure seldom. They are judged by the order of requests, which no load on the machine changes.

use std::time::Duration;

use poletop_drivers::now;

use crate::rig::{Gateway, LONG, rule, until};
use crate::scripted::*;

const PATIENT: &str = "timeout_ms = 600000";

fn slow_device() -> Device {
    let device = Device::over_tcp();
    (device.state().read_time, device.state().write_time) = (Duration::from_millis(300), Duration::from_millis(300));
    device
}

/// For each request after the next few: whether it reads from this address. Meanwhile the limit keeps moving.
fn measurements_among_requests(device: &Device, gateway: &mut Gateway, address: u16) -> Vec<bool> {
    let (mut kw, skipped) = ([2.0, 3.0, 4.0].into_iter().cycle(), device.state().begun.len());
    until(|| {
        gateway.drivers.write(rule("a", "limit", kw.next().unwrap(), LONG));
        device.state().begun.len() > skipped + 20
    });
    device.state().begun[skipped + 5..].iter().map(|&first| first == address).collect()
}

#[test]
fn a_slow_inverter_is_written_and_read_back_but_only_once_in_three_requests() {
    let device = slow_device();
    let mut gateway = Gateway::start(&device.sunspec("a", PATIENT));
    gateway.await_sample("a power kw=3 limit_kw=5");
    let order = measurements_among_requests(&device, &mut gateway, MEASUREMENTS);
    let is_sparing = |three: &[bool]| three.iter().filter(|is_measurement| !**is_measurement).count() <= 1;
    assert!(order.windows(3).any(|three| three == [true, false, true]), "{order:?}");
    assert!(order.windows(6).any(|six| six.windows(3).all(is_sparing)), "{order:?}");
    gateway.await_status("a limit", "written");
}

#[test]
fn a_new_value_for_a_slow_inverter_does_not_wait_for_the_last_to_be_read_back() {
    let device = slow_device();
    let mut gateway = Gateway::start(&device.sunspec("a", PATIENT));
    gateway.await_more("a", 3);
    let move_for = |requests| {
        let wanted = device.state().begun.len() + requests;
        until(|| {
            // It is never the value that the inverter holds.
            let requests = device.state().begun.len();
            gateway.drivers.write(rule("a", "limit", (31 + requests % 60) as f64 / 20.0, LONG));
            requests >= wanted
        });
    };
    move_for(2);
    device.state().reads.clear();
    move_for(24);
    assert!(device.state().reads.iter().filter(|&&first| first == PERCENT).count() <= 1);
}

#[test]
fn a_slow_meter_is_read_in_one_request_unless_it_refuses_that() {
    for refuses_gaps in [false, true] {
        let device = slow_device();
        device.state().broken.extend(refuses_gaps.then_some(VOLTS + 1));
        let mut gateway = Gateway::start(&device.mapped("a", PATIENT));
        gateway.await_more("a", 4);
        device.state().reads.clear();
        gateway.await_more("a", 6);
        assert_eq!(device.state().reads.contains(&POWER), refuses_gaps);
    }
}

#[test]
fn a_device_on_a_serial_line_may_take_300_ms() {
    let device = Device::over_rtu();
    device.set_map("input.voltage.v = { address = 0 }");
    let mut gateway = Gateway::start(&device.mapped("a", ""));
    device.state().lag = Duration::from_millis(310);
    until(|| gateway.drain().samples.iter().any(|it| it.arrived - it.taken >= Duration::from_millis(310)));
}

#[test]
fn no_sample_is_dated_after_a_freeze_unless_its_steady_ms_is_longer_than_any_lease() {
    for (steady_ms, is_believed) in [(1_500, false), (600_000, true)] {
        let device = Device::over_tcp();
        let mut gateway = Gateway::start(&device.sunspec("a", &format!("{PATIENT}\nsteady_ms = {steady_ms}")));
        gateway.await_more("a", 2);
        device.state().is_frozen = true;
        let froze = now();
        gateway.await_trouble("a", if is_believed { "`steady_ms`" } else { "stand still" });
        assert_eq!(gateway.samples.iter().any(|sample| sample.taken > froze), is_believed);
    }
}

#[test]
fn a_sample_arrives_no_earlier_than_a_value_that_changes_while_its_answer_is_held_up() {
    let device = Device::over_rtu();
    device.set_map("input.voltage.v = { address = 0 }");
    let mut gateway = Gateway::start(&device.mapped("a", PATIENT));
    gateway.await_more("a", 1);
    device.state().late = Some((VOLTS, Duration::from_millis(600)));
    until(|| device.state().late.is_none());
    let rose = now();
    device.set(VOLTS, 250);
    gateway.await_sample("a voltage v=250");
    assert!(gateway.samples.iter().all(|it| it.values[0].to_f64() == 230.0 || it.arrived >= rose));
}
