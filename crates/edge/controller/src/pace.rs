//! How often this controller ticks.
//!
//! A parent pays for every child's frame and its answer, so the head of the largest feeder is the busiest board by far.
//! A *crowded* parent therefore asks its children to tick more slowly. That makes each lease a little shorter, so a child
//! agrees only while its answers arrive young: never on slow links, in a deep tree, or while a sibling is missing.
//! News does not wait for a tick at either pace.

use std::time::Duration;

use crate::timing::{EASY_TICK, TICK};

/// With more children than this, in all the trees that it has a part in, a controller is crowded.
const CROWD: usize = 36;

#[derive(Clone, Copy)]
pub struct Pace {
    /// From this tick to the next.
    pub period: Duration,
    pub is_crowded: bool,
}

/// What one running part needs of the pace.
pub struct Demand {
    pub children: usize,
    pub may_ease: bool,
}

impl Pace {
    pub const USUAL: Pace = Pace { period: TICK, is_crowded: false };

    pub fn of(demands: impl Iterator<Item = Demand>) -> Pace {
        let all =
            demands.reduce(|a, b| Demand { children: a.children + b.children, may_ease: a.may_ease && b.may_ease });
        all.map_or(Pace::USUAL, |all| Pace {
            period: if all.may_ease { EASY_TICK } else { TICK },
            is_crowded: all.children > CROWD,
        })
    }

    /// The longest that a neighbour's frames may be apart with nothing lost.
    pub fn between_frames(self) -> Duration {
        if self.is_crowded { EASY_TICK } else { self.period }
    }
}
