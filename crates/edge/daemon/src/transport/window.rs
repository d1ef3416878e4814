//! How many stream bytes may be unacknowledged. Control does not use QUIC, but its datagrams queue behind these bytes
//! on a slow hop, so the window is kept small.

use std::time::{Duration, Instant};

/// The queue that a long message may keep at the slowest hop.
const QUEUE: Duration = Duration::from_millis(100);
/// quinn drops a packet that 128 others have overtaken, as a possible duplicate.
const LARGEST: u64 = 128 << 10;

/// Follows what the path delivers in its shortest round trip plus [`QUEUE`]. With room to spare that is more than the
/// window, which grows; on a full link it settles. Loss is not taken as a sign of anything: radio loses packets anyway.
pub struct Window {
    size: u64,
    smallest: u64,
    written: u64,
    measured: Instant,
    delivered: u64,
}

impl Window {
    pub fn new(now: Instant, smallest: u64) -> Window {
        Window { size: smallest, smallest, written: 0, measured: now, delivered: 0 }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// After each write, which took all that the window had room for.
    pub fn wrote(&mut self, now: Instant, bytes: usize, shortest_round_trip: Duration) {
        self.written += bytes as u64;
        let (period, elapsed) = (shortest_round_trip + QUEUE, now - self.measured);
        if elapsed >= period {
            let delivered = self.written.saturating_sub(self.size).max(self.delivered);
            let per_period = (delivered - self.delivered) as f64 * period.div_duration_f64(elapsed);
            self.size = (per_period as u64).clamp(self.smallest, LARGEST);
            (self.measured, self.delivered) = (now, delivered);
        }
    }
}
