//! A clock that is never set, and that runs on while the board is suspended: leases do.
//!
//! It is the drivers' clock, the time since the board started, so their times need only a change of type.

use std::time::Duration;

use poletop_protocol::Instant;

pub fn now() -> Instant {
    from_drivers(poletop_drivers::now())
}

pub fn from_drivers(time: Duration) -> Instant {
    Instant(0) + time
}

pub fn for_drivers(time: Instant) -> Duration {
    time - Instant(0)
}
