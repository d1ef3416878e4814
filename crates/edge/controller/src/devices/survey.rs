//! What an operator who is looking is told of the devices.

use poletop_device::{Channel, InForce, ToDevice, Wanted};
use poletop_number::Number;
use poletop_plan::DeviceName;
use smallvec::SmallVec;

use super::{Devices, Port};
use crate::inspect::{Held, InputReadings, OutputSetpoints, Reading};
use crate::timing::READING_LIFE;
use crate::{Instant, LinkId};

impl Devices {
    pub fn survey(&self, now: Instant, held: &mut Held) {
        for (at, device) in self.devices.iter().enumerate() {
            for input in &device.inputs {
                let latest = input.latest.as_ref().filter(|latest| now - latest.taken <= READING_LIFE);
                match latest.map(|latest| reading(now, &device.name, latest.taken, &latest.values)) {
                    Some(reading) => InputReadings::add(&mut held.readings, &input.wanted, reading),
                    None => held.missing += 1,
                }
            }
            for (index, output) in device.outputs.iter().enumerate() {
                let Some(in_force) = self.in_force(now, Port { device: at, index }) else { continue };
                let setpoint = (device.name.id.clone(), in_force);
                match held.setpoints.iter_mut().find(|known| known.output == output.name) {
                    Some(known) => known.setpoints.push(setpoint),
                    None => {
                        held.setpoints.push(OutputSetpoints { output: output.name.clone(), setpoints: vec![setpoint] })
                    }
                }
            }
        }
    }

    /// A device that cannot be heard lapses all the same. One that has gone to another site is not ours to speak for.
    pub fn in_force(&self, now: Instant, port: Port) -> Option<InForce> {
        let device = Some(&self.devices[port.device]).filter(|device| !device.claim.is_denied())?;
        let InForce { setpoint, lapsed } = device.outputs[port.index].in_force?;
        let has_expired = self.links[device.link].device_time(now).is_none_or(|now| now >= setpoint.expires);
        Some(InForce { setpoint, lapsed: lapsed || has_expired })
    }

    /// The reading that a part has for this input, however old.
    pub fn reading(&self, now: Instant, port: Port) -> Option<(&Wanted, Reading)> {
        let (device, latest) = (&self.devices[port.device], self.latest(port)?);
        Some((&device.inputs[port.index].wanted, reading(now, &device.name, latest.taken, &latest.values)))
    }

    /// Where the answer will come, if one of this site's links leads to the device.
    pub fn peek_at(&mut self, device: &DeviceName, input: &Wanted) -> Option<(LinkId, Channel)> {
        let gateway = self.routes.devices.get(device).map_or(0, |route| route.gateway);
        let link = self.links.iter_mut().find(|link| link.is_open && link.destination.route.gateway == gateway)?;
        self.channels_used += 1;
        link.send(ToDevice::Peek { channel: self.channels_used, device: device.clone(), inputs: vec![input.clone()] });
        Some((link.id?, self.channels_used))
    }

    /// A peeked reading, if the link is this site's and the reading does not count as missing.
    pub fn fresh(
        &self,
        now: Instant,
        link: LinkId,
        device: &DeviceName,
        seen: &poletop_device::Reading,
    ) -> Option<Reading> {
        let taken = self.links[*self.by_link_id.get(&link)?].our_time(seen.taken)?;
        (now - taken <= READING_LIFE).then(|| reading(now, device, taken, &seen.values))
    }
}

fn reading(now: Instant, device: &DeviceName, taken: Instant, values: &SmallVec<[Number; 2]>) -> Reading {
    Reading { device: device.id.clone(), age_ms: (now - taken).as_millis() as u32, values: values.clone() }
}
