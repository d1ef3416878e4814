//! Shutting a revoked controller out, and undoing what it left behind.
//!
//! A thief could claim with the highest epoch, and write the highest version with a lease that never ends. Closing its
//! connections alone would leave those devices beyond every honest controller's reach.

use poletop_plan::ControllerId;

use super::{DeviceId, Event, Gateway};
use crate::{DeviceTime, FromDevice};

impl Gateway {
    pub(super) fn revoke(&mut self, now: DeviceTime, controllers: Vec<ControllerId>) {
        let known = self.revoked.len();
        self.revoked.extend(controllers);
        if self.revoked.len() == known {
            return;
        }
        let barred = self.connections.iter().filter(|(_, connection)| self.revoked.contains(&connection.controller));
        let mut barred: Vec<_> = barred.map(|(&id, _)| id).collect();
        barred.sort();
        for connection in barred {
            self.handle_closed(connection);
            self.events.push_back(Event::Close(connection));
        }
        for device in (0..self.devices.len() as u32).map(DeviceId) {
            self.devices[device.0 as usize].claim.take_if(|claim| self.revoked.contains(&claim.controller));
            if self.forget_writes(now, device) {
                self.make_holder_claim_again(now, device);
            }
        }
    }

    /// Whether there were any.
    fn forget_writes(&mut self, now: DeviceTime, device: DeviceId) -> bool {
        let outputs = (0..=u8::MAX).zip(&self.devices[device.0 as usize].outputs);
        let tainted = outputs.filter(|(_, output)| output.author.is_some_and(|author| self.revoked.contains(&author)));
        let tainted: Vec<_> = tainted.map(|(index, _)| index).collect();
        for &index in &tainted {
            self.lapse(now, device, index);
            let output = &mut self.devices[device.0 as usize].outputs[usize::from(index)];
            (output.lease, output.author) = Default::default();
        }
        !tainted.is_empty()
    }

    /// It was told of writes that are now forgotten, and would go on from them.
    fn make_holder_claim_again(&mut self, now: DeviceTime, device: DeviceId) {
        let Some(claim) = &mut self.devices[device.0 as usize].claim else { return };
        let Some(channel) = claim.channel.take() else { return };
        let (connection, holder) = (claim.connection, claim.holder(now, &self.connections));
        self.open_channels(connection).remove(&channel);
        self.send(connection, FromDevice::Closed { channel, holder });
    }
}
