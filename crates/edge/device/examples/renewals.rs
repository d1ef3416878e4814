//! What renewals cost a gateway: ten minutes of Lakeshore's 190,000 a second. Run it under `time`.

use poletop_device::{Claimant, ConnectionId, DeviceTime, Epoch, Gateway, Setpoint, Source, ToDevice, Violation};
use poletop_number::Number;
use poletop_plan::{ControllerId, DeviceName, Revision};

const INVERTERS: u32 = 38_000;
const CONNECTIONS: u32 = 1_000;
const ROUNDS: u64 = 3_000;

fn main() -> Result<(), Violation> {
    let mut gateway = Gateway::default();
    let connection = |channel| ConnectionId(u64::from(channel % CONNECTIONS));
    (0..CONNECTIONS)
        .for_each(|index| gateway.handle_opened(DeviceTime(0), connection(index), poletop_plan::ControllerId(0)));
    let (revision, value) = (Revision(1), Number::ZERO);
    let claimant = Claimant { epoch: Epoch(1), site: ControllerId(0).home_site(), revision };
    let setpoint =
        Setpoint { revision, version: 1, value, source: Source::Rule, failsafe: value, expires: DeviceTime(2_000_000) };
    for channel in 0..INVERTERS {
        let device = DeviceName { table: "inverter".into(), id: channel.to_string().into() };
        gateway.add_device(device.clone());
        let claim = ToDevice::Claim { channel, device, claimant, inputs: Vec::new(), outputs: vec!["limit".into()] };
        for message in [claim, ToDevice::Write { channel, output: 0, setpoint }] {
            gateway.handle_message(DeviceTime(0), connection(channel), message)?;
        }
    }
    while gateway.poll_event().is_some() {}

    for (round, channel) in (0..ROUNDS).flat_map(|round| (0..INVERTERS).map(move |channel| (round, channel))) {
        let now = DeviceTime(200_000 * round + 5 * u64::from(channel));
        let renewal = ToDevice::Renew { channel, output: 0, version: 1, expires: DeviceTime(now.0 + 2_000_000) };
        gateway.handle_message(now, connection(channel), renewal)?;
    }
    assert_eq!(gateway.poll_event(), None, "nothing may have lapsed");
    println!("{} renewals", ROUNDS * u64::from(INVERTERS));
    Ok(())
}
