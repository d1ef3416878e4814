//! Which of a site's bundles go with the slice that has begun, and which with a later one.
//!
//! No gateway can follow a bundle until the slice that was saved before it has begun, and if the keepers die that may be never.
//! So a gateway is not behind for want of it.

use std::collections::BTreeMap;

use poletop_plan::Revision;
use poletop_plan::schedule::Edition;

/// Of the slices that have yet to begin. Forgetting the first of more makes a bundle due too early, and never too late.
const MOST_AHEAD: usize = 16;

/// The latest editions that one site's manifests have named.
#[derive(Default)]
pub struct Named {
    due: Edition,
    /// By the revision of a slice that has yet to begin here.
    ahead: BTreeMap<Revision, Edition>,
}

impl Named {
    pub fn note(&mut self, slice: Revision, edition: Edition, has_begun: impl Fn(Revision) -> bool) {
        let known = self.ahead.entry(slice).or_default();
        *known = edition.max(*known);
        while let Some((&first, &edition)) = self.ahead.first_key_value()
            && (has_begun(first) || self.ahead.len() > MOST_AHEAD)
        {
            self.due = self.due.max(edition);
            self.ahead.remove(&first);
        }
    }

    /// Whether a gateway that has the one edition is as current as it can be, though there is the other.
    pub fn excuses(&self, has: Edition, lacks: Edition) -> bool {
        self.due <= has && self.ahead.values().any(|&it| it == lacks)
    }
}
