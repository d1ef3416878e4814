//! One output of one device: the last write to reach it, which is in force unless it has lapsed.
//!
//! A write that came too late is still the last write, so that the next holder learns its version and never uses it
//! again. It also ends the lease before it, whose writer has moved on. Were that left to run, the device would hold a
//! value that no controller knew of, and one of them might actuate it a second time.

use crate::{DeviceTime, InForce, Setpoint};

#[derive(Debug, Default)]
pub(crate) struct Lease {
    last: Option<InForce>,
}

impl Lease {
    pub fn last_write(&self) -> Option<InForce> {
        self.last
    }

    fn running(&mut self) -> Option<&mut InForce> {
        self.last.as_mut().filter(|last| !last.lapsed)
    }

    pub fn expiry(&self) -> Option<DeviceTime> {
        self.last.filter(|last| !last.lapsed).map(|running| running.setpoint.expires)
    }

    pub fn write(&mut self, now: DeviceTime, setpoint: Setpoint) {
        self.last = Some(InForce { setpoint, lapsed: setpoint.expires <= now });
    }

    /// Whether this version is running. A renewal never shortens a lease.
    pub fn renew(&mut self, version: u64, expires: DeviceTime) -> bool {
        let running = self.running().filter(|running| running.setpoint.version == version);
        running.map(|running| running.setpoint.expires = running.setpoint.expires.max(expires)).is_some()
    }

    /// Ends the running lease, if there is one, and returns it with `at` as its expiry.
    pub fn end(&mut self, at: DeviceTime) -> Option<Setpoint> {
        let running = self.running()?;
        (running.lapsed, running.setpoint.expires) = (true, at);
        Some(running.setpoint)
    }
}
