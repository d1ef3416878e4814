//! Which revision every live site should have by now.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::Revision;

/// Slices normally reach every site within a second or two.
const TIME_TO_SPREAD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Rollout {
    /// When this keeper first had each recent revision, oldest first.
    recent: VecDeque<(Instant, Revision)>,
    pub due: Revision,
}

impl Rollout {
    /// Called at each tick, with the newest revision that is saved.
    pub fn note(&mut self, now: Instant, revision: Revision) {
        if self.recent.back().map_or(self.due, |&(_, newest)| newest) != revision {
            self.recent.push_back((now, revision));
        }
        while let Some((_, revision)) = self.recent.pop_front_if(|(since, _)| now - *since >= TIME_TO_SPREAD) {
            self.due = revision;
        }
    }
}
