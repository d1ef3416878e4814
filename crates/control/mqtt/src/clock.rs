//! This machine's time of day, which is all that can give a timestamp an age.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use jiff::Timestamp;
use poletop_edge::gateway::{Config, WallClock};

/// How often the kernel is asked whether the time of day can be trusted.
const REVIEW: Duration = Duration::from_secs(1);

/// One moment on two clocks.
#[derive(Clone, Copy)]
pub struct Now {
    pub time: Timestamp,
    /// The clock of the gateways' sockets.
    pub since_boot: Duration,
}

pub struct Clock {
    wall: WallClock,
    is_trusted: bool,
    next_review: Duration,
}

impl Clock {
    pub fn new(trust_clock: Option<bool>) -> Result<Clock> {
        let wall = WallClock::new(&Config { trust_clock, ..Config::default() })?;
        Ok(Clock { wall, is_trusted: false, next_review: Duration::ZERO })
    }

    /// `None` while a gateway would not trust it either. A pause between the two reads makes a reading seem older, and never newer.
    pub fn read(&mut self) -> Option<Now> {
        let since_boot = poletop_drivers::now();
        if since_boot >= self.next_review {
            self.is_trusted = self.wall.is_trusted();
            self.next_review = since_boot + REVIEW;
        }
        Some(Now { time: SystemTime::now().try_into().ok().filter(|_| self.is_trusted)?, since_boot })
    }
}
