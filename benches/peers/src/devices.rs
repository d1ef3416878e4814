//! A peer's end of the device link: it claims one site's devices, keeps their readings, and writes their limits.

use std::time::Duration;

use poletop_device::{Claimant, DeviceTime, Epoch, FromDevice, Reading, Setpoint, Source, ToDevice, Wanted};
use poletop_language::Number;
use poletop_plan::{ControllerId, DeviceName, Revision};

use crate::curtail::{Part, Power};

/// A peer has only one.
pub const REVISION: Revision = Revision(1);
/// Both as in Poletop: the longest that a setpoint outlives its oldest reading, and that a reading is used.
pub const LEASE: Duration = Duration::from_millis(1_995);
pub const READING_LIFE: Duration = Duration::from_millis(1_050);

pub struct Devices {
    pub parts: Vec<Part>,
    /// These three are by part, and then as the part lists its devices.
    pub voltages: Vec<Vec<Option<(DeviceTime, Number)>>>,
    pub powers: Vec<Vec<Option<(DeviceTime, Power)>>>,
    outputs: Vec<Vec<Output>>,
    /// The gateway's clock, by its latest reading.
    pub now: DeviceTime,
    /// For the driver to send.
    pub outbox: Vec<ToDevice>,
    channels: Vec<Device>,
}

/// A part, and an index into its buses or inverters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Device {
    Bus(usize, usize),
    Inverter(usize, usize),
}

#[derive(Clone, Copy, Default)]
struct Output {
    channel: u32,
    is_claimed: bool,
    version: u64,
    /// The computed value that is in force.
    running: Option<Number>,
}

pub fn after(time: DeviceTime, span: Duration) -> DeviceTime {
    DeviceTime(time.0 + span.as_micros() as u64)
}

impl Devices {
    /// The epoch must be higher at each start.
    pub fn claim(name: &str, parts: Vec<Part>, epoch: u64) -> Devices {
        let mut devices = Devices {
            voltages: parts.iter().map(|part| vec![None; part.buses.len()]).collect(),
            powers: parts.iter().map(|part| vec![None; part.inverters.len()]).collect(),
            outputs: parts.iter().map(|part| vec![Output::default(); part.inverters.len()]).collect(),
            parts: Vec::new(),
            now: DeviceTime(0),
            outbox: Vec::new(),
            channels: Vec::new(),
        };
        let claimant = Claimant { epoch: Epoch(epoch), site: ControllerId::of(name).home_site(), revision: REVISION };
        for (part, Part { buses, inverters, .. }) in parts.iter().enumerate() {
            for (index, bus) in buses.iter().enumerate() {
                devices.claim_one(claimant, Device::Bus(part, index), bus);
            }
            for (index, inverter) in inverters.iter().enumerate() {
                devices.outputs[part][index].channel = devices.channels.len() as u32;
                devices.claim_one(claimant, Device::Inverter(part, index), &inverter.id);
            }
        }
        Devices { parts, ..devices }
    }

    fn claim_one(&mut self, claimant: Claimant, device: Device, id: &str) {
        let (table, input, columns, outputs): (_, _, &[&str], _) = match device {
            Device::Bus(..) => ("bus", "voltage", &["pu"], Vec::new()),
            Device::Inverter(..) => ("inverter", "power", &["kw", "limit_kw"], vec!["limit".into()]),
        };
        let inputs = vec![Wanted { name: input.into(), columns: columns.iter().map(|&name| name.into()).collect() }];
        let (channel, name) = (self.channels.len() as u32, DeviceName { table: table.into(), id: id.into() });
        self.outbox.push(ToDevice::Claim { channel, device: name, claimant, inputs, outputs });
        self.channels.push(device);
    }

    /// Says which device has a new reading, if one has.
    pub fn handle(&mut self, message: FromDevice) -> Option<Device> {
        match message {
            FromDevice::Reading { channel, reading } => self.read(channel, &reading),
            FromDevice::Claimed { channel, readings, outputs } => {
                if let Some(output) = self.output(channel) {
                    output.is_claimed = true;
                    if let Some(&Some(last)) = outputs.first() {
                        let is_running = !last.lapsed && last.setpoint.source == Source::Rule;
                        output.version = last.setpoint.version;
                        output.running = is_running.then_some(last.setpoint.value);
                    }
                }
                self.read(channel, readings.first()?)
            }
            FromDevice::Lapsed { channel, version, .. } => {
                self.output(channel).filter(|output| output.version == version)?.running = None;
                None
            }
            _ => None,
        }
    }

    fn output(&mut self, channel: u32) -> Option<&mut Output> {
        let Device::Inverter(part, index) = *self.channels.get(channel as usize)? else { return None };
        Some(&mut self.outputs[part][index])
    }

    fn read(&mut self, channel: u32, &Reading { taken, ref values, .. }: &Reading) -> Option<Device> {
        let device = *self.channels.get(channel as usize)?;
        match (device, &values[..]) {
            (Device::Bus(part, index), &[pu]) => self.voltages[part][index] = Some((taken, pu)),
            (Device::Inverter(part, index), &[kw, held]) => {
                self.powers[part][index] = Some((taken, Power { kw, held }));
            }
            _ => return None,
        }
        self.now = self.now.max(taken);
        Some(device)
    }

    /// Writes a limit that has changed, and renews one that has not. `None` is the fail-safe.
    pub fn set(&mut self, part: usize, index: usize, limit: Option<Number>, expires: DeviceTime) {
        let (output, failsafe) = (&mut self.outputs[part][index], self.parts[part].inverters[index].failsafe());
        let channel = output.channel;
        if !output.is_claimed {
            return;
        }
        if output.running == limit {
            let renewal = ToDevice::Renew { channel, output: 0, version: output.version, expires };
            return self.outbox.extend(limit.map(|_| renewal));
        }
        (output.version, output.running) = (output.version + 1, limit);
        let (value, source) = limit.map_or((failsafe, Source::Failsafe), |limit| (limit, Source::Rule));
        let setpoint = Setpoint { revision: REVISION, version: output.version, value, source, failsafe, expires };
        self.outbox.push(ToDevice::Write { channel, output: 0, setpoint });
    }
}
