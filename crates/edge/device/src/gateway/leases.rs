//! Writes, and the alarms that end their leases.

use super::{Actuation, ConnectionId, DeviceId, Effect, Event, Gateway};
use crate::{DeviceTime, Setpoint};

impl Gateway {
    /// Lapses every lease that has expired.
    pub fn handle_timeout(&mut self, now: DeviceTime) {
        while let Some(&(due, id, index)) = self.alarms.first().filter(|alarm| alarm.0 <= now) {
            if self.devices[id.0 as usize].outputs[usize::from(index)].lease.expiry() == Some(due) {
                self.lapse(due, id, index);
            }
            self.set_alarm(id, index);
        }
    }

    pub(super) fn lapse(&mut self, at: DeviceTime, id: DeviceId, index: u8) {
        let device = &mut self.devices[id.0 as usize];
        let output = &mut device.outputs[usize::from(index)];
        if let Some(setpoint) = output.lease.end(at) {
            let output = output.name.clone();
            let lapse = Actuation { at, device: id, output, setpoint, effect: Effect::Lapsed, ends: Some(at) };
            self.events.push_back(Event::Actuate(lapse));
            self.events.extend(device.lapse_notice(index, setpoint.version));
        }
    }

    pub fn poll_timeout(&self) -> Option<DeviceTime> {
        self.alarms.first().map(|alarm| alarm.0)
    }

    /// Whether it came in time.
    pub(super) fn write(
        &mut self,
        now: DeviceTime,
        by: ConnectionId,
        device: DeviceId,
        index: u8,
        setpoint: Setpoint,
    ) -> bool {
        let in_time = now < setpoint.expires;
        if !in_time {
            self.lapse(now, device, index);
        }
        let output = &mut self.devices[device.0 as usize].outputs[usize::from(index)];
        let ends = output.lease.expiry();
        output.lease.write(now, setpoint);
        output.author = Some(self.connections[&by].controller);
        let effect = if in_time { Effect::Applied { by } } else { Effect::Expired { by } };
        let actuation = Actuation { at: now, device, output: output.name.clone(), setpoint, effect, ends };
        self.events.push_back(Event::Actuate(actuation));
        if in_time && output.alarm.is_none_or(|alarm| setpoint.expires < alarm) {
            self.set_alarm(device, index);
        }
        in_time
    }

    pub(super) fn set_alarm(&mut self, device: DeviceId, index: u8) {
        let output = &mut self.devices[device.0 as usize].outputs[usize::from(index)];
        if let Some(old) = std::mem::replace(&mut output.alarm, output.lease.expiry()) {
            self.alarms.remove(&(old, device, index));
        }
        self.alarms.extend(output.alarm.map(|due| (due, device, index)));
    }
}
