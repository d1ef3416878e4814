//! How long a plan's setpoints last.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Every duration that follows from a lease is worked out from this. All the parts and duties of one plan have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timing {
    /// Beyond the usual promise, so that no plan can have less.
    extra_ms: u32,
}

impl Timing {
    /// No setpoint outlasts its oldest reading by more than 2 s.
    pub const USUAL: Timing = Timing { extra_ms: 0 };
    /// The compiler gives no plan a longer lease. What serves all plans at once, or must outlast one that may have been forgotten, goes by this.
    pub const LONGEST: Timing = Timing::USUAL;
    const USUAL_MS: u32 = 2_000;

    /// A promise of less than the usual counts as that.
    pub const fn promising_ms(ms: u32) -> Timing {
        Timing { extra_ms: ms.saturating_sub(Timing::USUAL_MS) }
    }

    /// A setpoint's life from its oldest reading: what is promised, less the quarter of a percent that a slow clock could add.
    pub const fn lease(self) -> Duration {
        let promised_ms = Timing::USUAL_MS as u64 + self.extra_ms as u64;
        Duration::from_millis(promised_ms - promised_ms / 400)
    }
}
