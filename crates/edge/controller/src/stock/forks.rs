//! Finds a slice that the keepers cannot have made, though its revision is one that they have.
//!
//! Keepers that are all restored from a backup learn of their loss from a slice that is newer than their log. If those who
//! have one are away until the keepers have used its revision again, the history has a *fork*. Nothing would then replace
//! that slice. So a keeper's board asks for the slices of a peer that goes on differing from it without being behind.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{NodeId, Revision, SealedSlice, SiteId};
use poletop_protocol::message::SliceTalk;

use super::Stock;
use crate::Instant;
use crate::outside::Outside;

/// For this long after a plan is published, a peer that differs may only be being brought up to date.
const LASTING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Forks {
    /// The highest revision of the published slices.
    pub plan: Revision,
    published_at: Option<Instant>,
    differing: BTreeMap<NodeId, Difference>,
    /// What the keeper is to be told once a fork has been found, or a gateway has shown a loss.
    seen: Revision,
}

struct Difference {
    digest: [u8; 4],
    /// From when it may be asked.
    due: Instant,
    /// The slice to ask for then, if it has polled since it was last asked.
    wanted: Option<SiteId>,
    /// How many of its slices have been asked for. It is one at each poll, since the peer may only have a slow link.
    asked: usize,
}

impl Forks {
    pub fn forget(&mut self, peer: NodeId) {
        self.differing.remove(&peer);
    }
}

impl Stock {
    /// The highest revision on any slice. After a fork it is one that the keepers are sure to lack.
    pub fn revision_seen(&self) -> Revision {
        self.highest_revision.max(self.forks.seen)
    }

    /// Whether the published plan, or one before it in the same history, would have had to give the site this slice and has not.
    pub fn is_of_a_fork(&self, slice: &SealedSlice) -> bool {
        let Some(ours) = self.published.get(&slice.label.site) else { return false };
        (ours.label.revision..=self.forks.plan).contains(&slice.label.revision)
            && (ours.label.revision, ours.assignments) != (slice.label.revision, slice.assignments)
    }

    /// Its seal has been checked.
    pub fn note_seen(&mut self, slice: &SealedSlice) {
        let before = self.revision_seen();
        self.highest_revision = self.highest_revision.max(slice.label.revision);
        if self.is_of_a_fork(slice) {
            self.forks.seen = self.forks.seen.max(self.forks.plan.last_before_a_leap());
        }
        if self.revision_seen() > before || self.is_from_before_a_leap(slice) {
            self.newest = Some(slice.clone());
        }
    }

    /// A sealed assignment has this revision, and no slice here has.
    pub fn note_lost(&mut self, revision: Revision) {
        self.forks.seen = self.forks.seen.max(revision);
    }

    /// For a plan that has just been published.
    pub(super) fn look_for_forks_here(&mut self, now: Instant) {
        self.forks.published_at = Some(now);
        if let Some(forked) = self.kept.values().find(|slice| self.is_of_a_fork(slice)).cloned() {
            self.note_seen(&forked);
        }
    }

    /// The peer's digest is not that of the slices that are meant for it.
    pub(super) fn look_for_a_fork_at(
        &mut self,
        peer: NodeId,
        digest: [u8; 4],
        newest: (SiteId, Revision),
        out: &Outside,
    ) {
        let mut ours = Vec::from_iter(self.published_to(peer).map(|slice| (slice.label.revision, slice.label.site)));
        ours.sort_by_key(|&(revision, site)| std::cmp::Reverse((site == newest.0, revision)));
        let latest = ours.iter().map(|&(revision, _)| revision).max();
        if !latest.is_some_and(|latest| (latest..=self.forks.plan).contains(&newest.1)) {
            return self.forks.forget(peer);
        }
        let due = self.forks.published_at.unwrap_or(out.now) + LASTING;
        let begun = || Difference { digest, due, wanted: None, asked: 0 };
        let difference = self.forks.differing.entry(peer).or_insert_with(begun);
        if difference.digest != digest {
            *difference = begun();
        }
        difference.wanted = ours.get(difference.asked % ours.len()).map(|&(_, site)| site);
    }

    /// A pole polls each keeper seldom, so this does not wait for a second poll.
    pub(super) fn ask_about_forks(&mut self, out: &mut Outside) {
        for (&peer, difference) in &mut self.forks.differing {
            if let Some(site) = difference.wanted.take_if(|_| out.now >= difference.due) {
                difference.asked += 1;
                out.tell(peer, SliceTalk::Want(vec![site]));
            }
        }
    }
}
