//! A clock that is never set, and that runs on while the board is suspended: leases do.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const SOURCE: ClockId = ClockId::Boottime;
/// On macOS and the BSDs it is this one that counts a suspension.
#[cfg(not(target_os = "linux"))]
const SOURCE: ClockId = ClockId::Monotonic;

#[derive(Clone, Copy)]
pub struct Clock {
    start: Duration,
    /// Only a name for `start`. The standard library's clock stops during a suspension, and is never read again.
    origin: Instant,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { start: read(), origin: Instant::now() }
    }

    pub fn uptime(&self) -> Duration {
        read().saturating_sub(self.start)
    }

    pub fn now(&self) -> Instant {
        self.origin + self.uptime()
    }

    pub fn controller_now(&self) -> poletop_controller::Instant {
        poletop_controller::Instant(0) + self.uptime()
    }

    pub fn instant(&self, at: poletop_controller::Instant) -> Instant {
        self.origin + (at - poletop_controller::Instant(0))
    }
}

fn read() -> Duration {
    clock_gettime(SOURCE).try_into().expect("the time since boot is not negative")
}
