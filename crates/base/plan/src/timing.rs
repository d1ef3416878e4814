//! How long a plan's setpoints last. Every duration that follows from that is worked out here.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The same for all the parts and duties of one plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timing {
    /// The most that a setpoint may outlast its oldest reading, as operators are told it.
    promised_ms: u32,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing::USUAL
    }
}

impl Timing {
    pub const USUAL: Timing = Timing::promising(2_000);
    /// No plan has a longer lease. What serves all plans at once, or must outlast a plan that may have been forgotten, goes by this.
    pub const LONGEST: Timing = Timing::USUAL;

    pub const fn promising(promised_ms: u32) -> Timing {
        Timing { promised_ms }
    }

    pub const fn promised(self) -> Duration {
        Duration::from_millis(self.promised_ms as u64)
    }

    /// A setpoint's life from its oldest reading: what is promised, less the quarter of a percent that a slow clock could add.
    pub const fn lease(self) -> Duration {
        Duration::from_millis((self.promised_ms - self.promised_ms / 400) as u64)
    }

    /// A timer loses sight of its atom once no answer has shown that to hold on readings that are younger than this. A lease that
    /// lapses for a moment, as on poor links, must not keep a long timer from ever ending.
    pub const fn unwatched(self) -> Duration {
        self.lease().saturating_add(Duration::from_secs(1))
    }
}
