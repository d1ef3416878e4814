//! A driver for stock inverters: SunSpec Modbus TCP on one side, the device link's messages on the other.
//!
//! It is a gateway inside the controller's own process, so it cannot see other controllers, and its fence holds only
//! against this one. `docs/sunspec.md` says which promises that weakens.

mod hub;
mod inverter;
mod limit;
mod modbus;
mod session;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, channel};

use hub::{Hub, Input};
use poletop_device::{ConnectionId, LinkEvent, ToDevice};
use poletop_plan::DeviceName;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// One row of the grid. Rows with the same place share a connection, as an inverter and its bus do.
#[derive(Clone, Debug)]
pub struct Device {
    pub name: DeviceName,
    pub place: Place,
    /// Line to neutral. Without it the device has no voltage to report.
    pub nominal_v: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// `host:port`.
    pub address: String,
    pub unit: u8,
}

/// The handle to the driver's thread, which ends when this is dropped. No call waits.
pub struct Driver {
    inputs: UnboundedSender<Input>,
    events: Receiver<(ConnectionId, LinkEvent)>,
    open: BTreeSet<ConnectionId>,
}

impl Driver {
    /// `wake` is called when there are events. A device is connected to only while it is claimed.
    pub fn start(devices: &[Device], wake: impl Fn() + Send + 'static) -> std::io::Result<Driver> {
        let ((inputs, inbox), (outbox, events)) = (unbounded_channel(), channel());
        let hub = Hub::new(devices, inputs.downgrade(), outbox);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("sunspec".into()).spawn(move || runtime.block_on(hub.run(inbox, wake)))?;
        Ok(Driver { inputs, events, open: BTreeSet::new() })
    }

    pub fn has(&self, link: ConnectionId) -> bool {
        self.open.contains(&link)
    }

    pub fn open(&mut self, link: ConnectionId) {
        self.open.insert(link);
        self.give(Input::Open(link));
    }

    pub fn send(&self, link: ConnectionId, messages: Vec<ToDevice>) {
        self.give(Input::Messages(link, messages));
    }

    pub fn close(&mut self, link: ConnectionId) {
        self.open.remove(&link);
        self.give(Input::Close(link));
    }

    /// There are none for a link that has closed.
    pub fn poll_event(&mut self) -> Option<(ConnectionId, LinkEvent)> {
        let (link, event) = self.events.try_iter().find(|(link, _)| self.open.contains(link))?;
        if event == LinkEvent::Closed {
            self.open.remove(&link);
        }
        Some((link, event))
    }

    fn give(&self, input: Input) {
        assert!(self.inputs.send(input).is_ok(), "the driver's thread outlives its handle");
    }
}
