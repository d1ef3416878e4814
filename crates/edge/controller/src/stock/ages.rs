//! When each recent slice's change was published. Its [`Age`] goes with every copy and offer, and on to the gateways, which
//! must have the change in force within 5 s of that however it has reached them.

use std::collections::BTreeMap;

use poletop_plan::{Revision, SiteId};
use poletop_protocol::message::Age;

use crate::Instant;

/// Of one site. That bounds what offers can make a controller remember, and what goes with an assignment.
const MOST_REVISIONS: usize = 16;

#[derive(Default)]
pub struct Ages {
    published: BTreeMap<(SiteId, Revision), Instant>,
}

impl Ages {
    /// Each keeper publishes a change in its own time, and every hop makes it look younger. So the greatest age counts.
    pub fn note(&mut self, slice: (SiteId, Revision), age: Age, now: Instant) {
        if let Some(age) = age.known() {
            let published = self.published.entry(slice).or_insert(now);
            *published = (now - age).min(*published);
            let mut all = self.published.range((slice.0, Revision(0))..=(slice.0, Revision(u64::MAX)));
            if let Some((&oldest, _)) = all.nth_back(MOST_REVISIONS) {
                self.published.remove(&oldest);
            }
        }
    }

    pub fn of(&self, slice: (SiteId, Revision), now: Instant) -> Age {
        self.published.get(&slice).map_or(Age::UNKNOWN, |&published| (now - published).into())
    }

    /// The site's recent changes before this revision, which a gateway may have missed.
    pub fn before(&self, site: SiteId, revision: Revision, now: Instant) -> impl Iterator<Item = (Revision, Age)> {
        let earlier = self.published.range((site, Revision(0))..(site, revision));
        earlier.map(move |(&(_, revision), &published)| (revision, (now - published).into()))
    }

    pub fn tidy(&mut self, now: Instant) {
        self.published.retain(|_, &mut published| Age::from(now - published) != Age::UNKNOWN);
    }
}
