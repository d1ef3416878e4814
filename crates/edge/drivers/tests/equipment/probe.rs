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

#[test]
fn a_trial_puts_back_every_point_that_it_changes() {
    let (device, before) = (Device::over_tcp(), [40, 7, 600, 9, 0]);
    device.state().registers.extend((PERCENT..).zip(before));
    probed(&device, Some(Number::ONE)).unwrap().trial.unwrap().unwrap();
    assert_eq!(Vec::from_iter((PERCENT..=SWITCH).map(|register| device.get(register))), before);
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
