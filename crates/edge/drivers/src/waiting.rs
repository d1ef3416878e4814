//! The samples that wait for the gateway. None is ever dropped, since a slow meter will not send its report again.
//!
//! While too many wait, the socket is not read, so its clients keep the rest. A Modbus device gives only a few each second, and a
//! gateway that takes none is soon ended by its watchdog.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::Sample;

/// They take about 10 MB.
const MOST_SAMPLES: usize = 1 << 15;
const GLANCE: Duration = Duration::from_millis(2);

pub struct Giver {
    queue: UnboundedSender<Vec<Sample>>,
    count: Arc<AtomicUsize>,
}

pub struct Taker {
    queue: UnboundedReceiver<Vec<Sample>>,
    count: Arc<AtomicUsize>,
    /// How many batches are left of those that waited when this round began.
    round: Option<usize>,
}

pub fn samples() -> (Giver, Taker) {
    let ((sender, receiver), count) = (unbounded_channel(), Arc::<AtomicUsize>::default());
    (Giver { queue: sender, count: count.clone() }, Taker { queue: receiver, count, round: None })
}

impl Giver {
    /// False if nobody is there to take them.
    pub fn give(&self, samples: Vec<Sample>) -> bool {
        self.count.fetch_add(samples.len(), Relaxed);
        self.queue.send(samples).is_ok()
    }

    pub async fn wait_for_room(&self) {
        while self.count.load(Relaxed) >= MOST_SAMPLES {
            tokio::time::sleep(GLANCE).await;
        }
    }
}

impl Taker {
    /// `None` ends a round. What has come during one is left for the next, so that no flood keeps the gateway from its other work.
    pub fn take(&mut self) -> Option<Vec<Sample>> {
        let left = self.round.take().unwrap_or_else(|| self.queue.len()).checked_sub(1)?;
        let samples = self.queue.try_recv().ok()?;
        self.round = Some(left);
        self.count.fetch_sub(samples.len(), Relaxed);
        Some(samples)
    }
}
