//! A probe leaves a device as it found it, or leaves it alone.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use poletop_drivers::DriverConfig;
use poletop_drivers::probe::{Report, probe};
use poletop_number::Number;

use crate::rig::Gateway;
use crate::scripted::*;

fn probed(device: &Device, limit: Option<Number>) -> anyhow::Result<Report> {
    let mut config: DriverConfig = toml::from_str(&device.sunspec("a", "timeout_ms = 20000")).unwrap();
    probe(config.sunspec.remove(0), Duration::from_millis(100), limit, &AtomicBool::new(false))
}

fn assert_a_trial_passes_and_is_undone(device: &Device) {
    let before = [40, 7, 600, 9, 0];
    device.state().registers.extend((PERCENT..).zip(before));
    probed(device, Some(Number::from_f64(4.0))).unwrap().trial.unwrap().unwrap();
    assert_eq!(Vec::from_iter((PERCENT..=SWITCH).map(|register| device.get(register))), before);
}

#[test]
fn a_trial_puts_back_every_point_that_it_changes() {
    assert_a_trial_passes_and_is_undone(&Device::over_tcp());
}

#[test]
fn a_trial_puts_back_the_points_of_a_busy_inverter() {
    let device = Device::over_tcp();
    device.state().busy_writes = (2, 0);
    assert_a_trial_passes_and_is_undone(&device);
}

#[test]
fn a_slow_inverter_passes_its_trial() {
    let device = Device::over_tcp();
    (device.state().read_time, device.state().write_time) = (Duration::from_millis(300), Duration::from_millis(300));
    assert_a_trial_passes_and_is_undone(&device);
}

#[test]
fn an_inverter_that_shows_its_limit_and_does_not_come_down_fails_its_trial() {
    let device = Device::over_tcp();
    device.state().registers.extend([(PERCENT, 80), (SWITCH, 1)]);
    let error = probed(&device, Some(Number::ONE)).unwrap().trial.unwrap().err().unwrap();
    assert!(error.to_string().contains("goes on making 3 kW"), "{error}");
    assert_eq!(device.get(PERCENT), 80);
}

#[test]
fn a_trial_is_refused_if_the_old_limit_is_not_known() {
    let device = Device::over_tcp();
    device.state().registers.extend([(PERCENT, 60), (SWITCH, 1)]);
    device.state().read_as_zero.insert(SWITCH);
    assert!(probed(&device, Some(Number::ONE)).unwrap().trial.unwrap().is_err());
    assert_eq!(device.state().writes, []);
}

#[test]
fn a_serial_port_that_a_gateway_has_is_refused() {
    let device = Device::over_rtu();
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    gateway.await_more("a", 1);
    assert!(format!("{:#}", probed(&device, None).err().unwrap()).contains("in use"));
}
