//! Tells restored keepers of a revocation that they have lost.
//!
//! Keepers learn of a loss from a slice that is newer than their log, and take their revocations back from it. But after a
//! restore their revisions leap, so a controller that was off comes back with an *older* slice, which theirs replaces. If
//! that had a revocation which theirs lacks, this may be the last copy. So a slice is not thrown away, in memory or on the
//! disk, until a newer one has all its revocations. Meanwhile it is *evidence*, which the controller shows to the keepers.

use poletop_plan::{Memory, NodeId, SealedSlice, Signatures};

use super::{Stock, is_time_to_remind};
use crate::outside::Outside;

/// Keepers take back no revocation whose signer has been revoked since, and do not say so. So after this many showings that
/// a keeper's board has answered, each wait is twice the last. They never end, since the keeper that answered may have restarted.
const QUICK_SHOWINGS: u32 = 12;
/// Each restore adds one at most. A thief could add any number, so the first are kept.
const MOST_EVIDENCE: usize = 8;

pub struct Evidence {
    pub slice: SealedSlice,
    /// How many keepers it has been sent to in turn, and the last of them until that answers.
    sent: usize,
    awaited: Option<NodeId>,
    answered: u32,
    /// How many turns it has yet to let pass.
    rest: u32,
}

impl Stock {
    /// Gives back the newest of each site's stored slices. The others were evidence.
    pub fn sort_stored(&mut self, mut slices: Vec<SealedSlice>) -> Vec<SealedSlice> {
        let versions = Vec::from_iter(slices.iter().map(super::version));
        let is_superseded = |it: &mut SealedSlice| {
            versions.iter().any(|&(site, revision)| site == it.label.site && revision > it.label.revision)
        };
        self.superseded.extend(slices.extract_if(.., is_superseded));
        slices
    }

    /// Judges the slices that have just been replaced or dropped. Gives back all the evidence, if that has changed.
    pub fn sift_superseded(&mut self, signatures: &dyn Signatures, memory: Memory) -> Option<Vec<SealedSlice>> {
        let mut superseded = std::mem::take(&mut self.superseded);
        let newest = self.kept.values().max_by_key(|it| it.label.revision).filter(|_| !superseded.is_empty())?;
        superseded.retain(|old| old.label.revision.last_before_a_leap() < newest.label.revision);
        if superseded.is_empty() && self.evidence.is_empty() {
            return None;
        }
        let before = Vec::from_iter(self.evidence.iter().map(|it| it.slice.clone()));
        superseded.sort_by_key(|old| std::cmp::Reverse(old.label.revision));
        let fresh = |slice| Evidence { slice, sent: 0, awaited: None, answered: 0, rest: 0 };
        self.evidence.extend(superseded.into_iter().map(fresh));
        // A thief's slice may list anything, and be of any size.
        self.evidence.retain(|Evidence { slice, .. }| {
            signatures.sealing_key(&slice.text(), &slice.seal).is_some_and(|it| !self.revocations.bars(it))
        });
        let mut known = newest.revocations(memory);
        self.evidence.retain(|evidence| {
            let mut own = evidence.slice.revocations(memory);
            own.retain(|it| !known.iter().any(|other| other.is_of_the_same_as(it)));
            let is_needed = !own.is_empty();
            known.append(&mut own);
            is_needed
        });
        self.evidence.truncate(MOST_EVIDENCE);
        let after = Vec::from_iter(self.evidence.iter().map(|it| it.slice.clone()));
        (after != before).then_some(after)
    }

    /// At once, and then to each keeper in turn. A slice draws no answer, so a poll goes with it.
    pub(super) fn show_evidence(&mut self, out: &mut Outside) {
        for evidence in self.evidence.iter_mut().filter(|_| is_time_to_remind(out)) {
            evidence.rest = evidence.rest.saturating_sub(1);
        }
        let next = self.evidence.iter_mut().filter(|it| it.rest == 0).min_by_key(|it| it.sent);
        let Some(evidence) = next.filter(|it| it.sent == 0 || is_time_to_remind(out)) else { return };
        // A keeper on this very board is told by no message. A slice that is ahead of it tells it more.
        if self.newest.as_ref().is_none_or(|newest| newest.label.revision <= self.forks.plan) {
            self.newest = Some(evidence.slice.clone());
        }
        let keepers = self.sources.keepers();
        evidence.awaited = keepers.get(evidence.sent % keepers.len().max(1)).copied();
        evidence.sent += 1;
        if let Some(keeper) = evidence.awaited {
            let slice = evidence.slice.clone();
            self.courier.push(keeper, slice);
            self.poll(keeper, out);
        }
    }

    /// This peer has answered a poll, and has slices.
    pub(super) fn note_shown_to(&mut self, peer: NodeId) {
        for evidence in self.evidence.iter_mut().filter(|evidence| evidence.awaited == Some(peer)) {
            (evidence.awaited, evidence.answered) = (None, evidence.answered + 1);
            evidence.rest = 2u32.saturating_pow(evidence.answered.saturating_sub(QUICK_SHOWINGS));
        }
    }

    /// On a keeper's board: whether it is from before the last leap of the published plan, so that it may be evidence.
    pub fn is_from_before_a_leap(&self, slice: &SealedSlice) -> bool {
        let ours = self.published.get(&slice.label.site).map_or(self.forks.plan, |ours| ours.label.revision);
        slice.label.revision.last_before_a_leap() < ours
    }
}
