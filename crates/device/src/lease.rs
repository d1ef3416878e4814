//! One output of one device: the last write to reach it, and the lease that is running.
//!
//! The two differ after a write that came too late. Such a write is *the last write*, so that the next holder learns
//! its version and never uses it again. But the equipment never sees it: an earlier lease keeps its value, runs to its
//! own expiry, and lapses to its own fail-safe. That lease cannot be renewed, since its writer has already moved on.

use crate::{DeviceTime, InForce, Setpoint};

#[derive(Debug, Default)]
pub(crate) struct Lease {
    running: Option<Setpoint>,
    last: Option<InForce>,
}

impl Lease {
    pub fn last_write(&self) -> Option<InForce> {
        self.last
    }

    pub fn expiry(&self) -> Option<DeviceTime> {
        self.running.map(|setpoint| setpoint.expires)
    }

    /// Whether it came in time.
    pub fn write(&mut self, now: DeviceTime, setpoint: Setpoint) -> bool {
        let in_time = now < setpoint.expires;
        self.last = Some(InForce { setpoint, lapsed: !in_time });
        if in_time {
            self.running = Some(setpoint);
        }
        in_time
    }

    /// Whether this version is the last write and still running. A renewal never shortens a lease.
    pub fn renew(&mut self, version: u64, expires: DeviceTime) -> bool {
        match (&mut self.running, &mut self.last) {
            (Some(running), Some(last)) if !last.lapsed && running.version == version => {
                running.expires = running.expires.max(expires);
                last.setpoint.expires = running.expires;
                true
            }
            _ => false,
        }
    }

    /// Ends the running lease if its time has come, and returns it.
    pub fn lapse(&mut self, now: DeviceTime) -> Option<Setpoint> {
        let ended = self.running.take_if(|running| running.expires <= now)?;
        if let Some(last) = &mut self.last {
            last.lapsed = true;
        }
        Some(ended)
    }
}
