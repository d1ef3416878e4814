//! Charges a board for its work. While it is busy, what arrives waits in its socket, and its timers ring late.
//!
//! The costs are those of one core of a server, as `docs/costs.md` has them. A slower board has a share of such a core.

use std::time::Duration;

use poletop_record::Time;

/// A turn of the daemon's loop, with the system calls for sleeping and waking.
pub const TURN: Duration = Duration::from_micros(15);
/// Sending or receiving, with the cipher.
pub const DATAGRAM: Duration = Duration::from_micros(12);
pub const CELL: Duration = Duration::from_nanos(50);

pub struct Processor {
    cores: f64,
    pub busy_until: Time,
    /// What has been done since the last settling.
    owed: Duration,
}

impl Processor {
    pub fn new(cores: f64) -> Processor {
        Processor { cores, busy_until: Time(0), owed: Duration::ZERO }
    }

    pub fn charge(&mut self, work: Duration) {
        self.owed += work;
    }

    /// The daemon has one thread for control, so more than one core is no help.
    pub fn settle(&mut self, now: Time) {
        self.busy_until = self.busy_until.max(now) + std::mem::take(&mut self.owed).div_f64(self.cores.min(1.0));
    }
}
