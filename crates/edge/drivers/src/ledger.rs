//! What all drivers share: the newest write to each output, its status, and the way back to the gateway.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::DeviceName;
use tokio::sync::mpsc::{Sender, UnboundedSender};

use crate::interface::OutputName;
use crate::{Event, Sample, Status, Write};

/// Drivers read a write from here just before they send it, and keep no queue. That is why none can go back.
pub struct Ledger {
    outputs: RefCell<BTreeMap<OutputName, Entry>>,
    samples: Sender<Vec<Sample>>,
    statuses: UnboundedSender<Event>,
    wake: Box<dyn Fn()>,
}

struct Entry {
    write: Write,
    status: Option<Status>,
    /// Whether a driver has given a status since this write.
    is_settled: bool,
}

impl Ledger {
    pub fn new(samples: Sender<Vec<Sample>>, statuses: UnboundedSender<Event>, wake: Box<dyn Fn()>) -> Ledger {
        Ledger { outputs: RefCell::default(), samples, statuses, wake }
    }

    pub fn record(&self, name: OutputName, write: Write) {
        let mut outputs = self.outputs.borrow_mut();
        let status = outputs.remove(&name).and_then(|entry| entry.status);
        outputs.insert(name, Entry { write, status, is_settled: false });
    }

    pub fn renew(&self, name: &OutputName, expires: Duration) {
        if let Some(entry) = self.outputs.borrow_mut().get_mut(name) {
            entry.write.renew(expires);
        }
    }

    pub fn newest(&self, name: &OutputName) -> Option<Write> {
        self.outputs.borrow().get(name).map(|entry| entry.write.clone())
    }

    pub fn outputs(&self) -> Vec<OutputName> {
        self.outputs.borrow().keys().cloned().collect()
    }

    pub fn outputs_of(&self, device: &DeviceName) -> Vec<OutputName> {
        let outputs = self.outputs.borrow();
        let from_first = outputs.range((device.clone(), "".into())..).map(|(name, _)| name);
        from_first.take_while(|name| name.0 == *device).cloned().collect()
    }

    pub fn is_settled(&self) -> bool {
        self.outputs.borrow().values().all(|entry| entry.is_settled)
    }

    /// Tells the gateway, if the status is a change.
    pub fn set_status(&self, name: &OutputName, status: Status) {
        let mut outputs = self.outputs.borrow_mut();
        let Some(entry) = outputs.get_mut(name) else { return };
        entry.is_settled = true;
        if entry.status.as_ref() == Some(&status) {
            return;
        }
        entry.status = Some(status.clone());
        let (device, output) = name.clone();
        if self.statuses.send(Event::Status { device, output, status }).is_ok() {
            (self.wake)();
        }
    }

    pub fn set_unreachable(&self, device: &DeviceName, reason: &str) {
        for name in self.outputs_of(device) {
            self.set_status(&name, Status::Unreachable(reason.into()));
        }
    }

    pub fn deliver(&self, samples: Vec<Sample>) {
        if !samples.is_empty() && self.samples.try_send(samples).is_ok() {
            (self.wake)();
        }
    }
}
