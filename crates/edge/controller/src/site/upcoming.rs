//! A slice that a site's holder has received, and keeps back until its standbys have it too.
//!
//! A device's revision never goes down. So if a holder wrote under a revision that it alone had, and then failed, no
//! standby could write to that device at all.

use std::collections::BTreeMap;

use poletop_plan::{ControllerId, Revision, Slice};

use crate::Instant;
use crate::outside::Outside;
use crate::timing::{WAIT_FOR_ANY_STANDBY, WAIT_FOR_EVERY_STANDBY};

#[derive(Default)]
pub struct Upcoming {
    /// The newest, and since when any has been waiting.
    waiting: Option<(Slice, Instant)>,
    /// The newest revision that each other host has said it has. That word may come before the slice does.
    stocked: BTreeMap<ControllerId, Revision>,
}

impl Upcoming {
    pub fn put(&mut self, now: Instant, slice: Slice) {
        self.stocked.retain(|host, _| slice.label.hosts.contains(host));
        let since = self.waiting.take().map_or(now, |(_, since)| since);
        self.waiting = Some((slice, since));
    }

    pub fn slice(&self) -> Option<&Slice> {
        self.waiting.as_ref().map(|(slice, _)| slice)
    }

    pub fn hear_stocked(&mut self, host: ControllerId, revision: Revision, running: &Slice) {
        if self.slice().into_iter().chain([running]).any(|slice| slice.label.hosts.contains(&host)) {
            self.stocked.entry(host).and_modify(|known| *known = revision.max(*known)).or_insert(revision);
        }
    }

    /// A standby has nobody to wait for.
    pub fn take_if_due(&mut self, is_held: bool, out: &mut Outside) -> Option<Slice> {
        let (slice, since) = self.waiting.as_ref()?;
        let others = || slice.label.hosts.iter().filter(|&&host| host != out.me);
        let has_it = |host| self.stocked.get(host).is_some_and(|&revision| revision >= slice.label.revision);
        let wait = if others().any(has_it) { WAIT_FOR_EVERY_STANDBY } else { WAIT_FOR_ANY_STANDBY };
        let is_due = !is_held || others().all(has_it) || out.due(*since + wait);
        self.waiting.take_if(|_| is_due).map(|(slice, _)| slice)
    }
}
