//! The plant's clock, as the runner reads it.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use nix::time::ClockId;
use poletop_record::Time;
use serde::{Deserialize, Serialize};

use crate::Options;
use crate::cluster::Cluster;

/// The plant's time 0 on the machine's monotonic clock, which all its processes share and nobody can step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    origin_us: i64,
}

impl Clock {
    /// On one machine, it starts now.
    pub fn of(options: &Options, cluster: &Cluster) -> Result<Clock> {
        match &options.share {
            Some(share) => Clock::starting_at(UNIX_EPOCH + Duration::from_secs(share.start), &cluster.scratch()),
            None => Ok(Clock { origin_us: monotonic_us() }),
        }
    }

    /// Machines agree on a start by their wall clocks, and read them only once: the answer is kept in `folder`, and
    /// serves a restarted runner for as long as the machine itself has not rebooted.
    fn starting_at(start: SystemTime, folder: &Path) -> Result<Clock> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let path = folder.join(format!("clock-{}.json", boot.trim()));
        if let Some(clock) = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()) {
            return Ok(clock);
        }
        let ahead = start.duration_since(SystemTime::now());
        let ahead_us =
            ahead.map_or_else(|behind| -(behind.duration().as_micros() as i64), |ahead| ahead.as_micros() as i64);
        let clock = Clock { origin_us: monotonic_us() + ahead_us };
        let file = std::fs::File::create(path)?;
        serde_json::to_writer(&file, &clock)?;
        file.sync_all()?;
        Ok(clock)
    }

    /// 0 until the start.
    pub fn now(self) -> Time {
        Time((monotonic_us() - self.origin_us).max(0) as u64)
    }

    /// Time 0 by the wall clock as it stands now.
    pub fn origin(self) -> SystemTime {
        SystemTime::now() + self.until(Time(0)) - (self.now() - Time(0))
    }

    /// The same, for timers. If it is before this machine booted, it is now.
    pub fn origin_instant(self) -> Instant {
        let now = Instant::now();
        (now + self.until(Time(0))).checked_sub(self.now() - Time(0)).unwrap_or(now)
    }

    pub fn until(self, at: Time) -> Duration {
        Duration::from_micros((self.origin_us + at.0 as i64 - monotonic_us()).max(0) as u64)
    }
}

fn monotonic_us() -> i64 {
    Duration::from(ClockId::CLOCK_MONOTONIC.now().expect("Linux has a monotonic clock")).as_micros() as i64
}
