//! The device link, from outside: its bytes, its document and its gateway.

mod codec;
mod document;
mod gateway;

use poletop_device::{Channel, Claimant, DeviceTime, Epoch, Setpoint, Source, ToDevice, Wanted};
use poletop_number::Number;
use poletop_plan::{ControllerId, DeviceName, Revision};

fn ms(millis: u64) -> DeviceTime {
    DeviceTime(millis * 1000)
}

fn inverter() -> DeviceName {
    DeviceName { table: "inverter".into(), id: "f1i3".into() }
}

fn claimant(epoch: u64) -> Claimant {
    Claimant { epoch: Epoch(epoch), site: ControllerId::of("p1").home_site(), revision: Revision(12) }
}

fn wanted(name: &str, columns: &[&str]) -> Wanted {
    Wanted { name: name.into(), columns: columns.iter().map(|&column| column.into()).collect() }
}

fn claim(channel: Channel, epoch: u64) -> ToDevice {
    let (inputs, outputs) = (vec![wanted("power", &["kw"])], vec!["limit".into()]);
    ToDevice::Claim { channel, device: inverter(), claimant: claimant(epoch), inputs, outputs }
}

fn setpoint(version: u64, value: f64, expires_ms: u64) -> Setpoint {
    let (value, failsafe) = (Number::from_f64(value), Number::from_f64(1.5));
    Setpoint { revision: Revision(12), version, value, source: Source::Rule, failsafe, expires: ms(expires_ms) }
}
