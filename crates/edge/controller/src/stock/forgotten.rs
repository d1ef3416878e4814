//! Tells restored keepers of a revocation that they have lost.
//!
//! Keepers learn of a loss from a slice that is newer than their log, and take their revocations back from it. But after a
//! restore their revisions leap, so a controller that was off comes back with an *older* slice, which theirs replaces. If
//! that had a revocation which theirs lacks, this is the last copy. So the controller shows it to them.

use poletop_plan::{Memory, NodeId, SealedSlice, Signatures};

use super::{Stock, is_time_to_remind};
use crate::outside::Outside;

/// Keepers take back no revocation whose signer has been revoked since, and do not say so. So it ends after this many
/// showings that a keeper's board has answered.
const MOST_SHOWINGS: usize = 12;

pub struct Forgotten {
    slice: SealedSlice,
    /// How many keepers it has been sent to in turn, and the last of them until that answers.
    sent: usize,
    awaited: Option<NodeId>,
    answered: usize,
}

fn lacks_a_revocation_of(new: &SealedSlice, old: &SealedSlice, memory: Memory) -> bool {
    let (old, new) = (old.revocations(memory), new.revocations(memory));
    old.iter().any(|it| !new.iter().any(|other| other.is_of_the_same_as(it)))
}

impl Stock {
    /// For a new slice of this controller's own site, before it is kept.
    pub fn look_for_forgotten_revocations(&mut self, new: &SealedSlice, signatures: &dyn Signatures, memory: Memory) {
        self.forgotten.take_if(|forgotten| !lacks_a_revocation_of(new, &forgotten.slice, memory));
        let old =
            self.kept.get(&new.label.site).filter(|old| old.label.revision.last_before_a_leap() < new.label.revision);
        // A thief's slice may list anything, and be of any size.
        let is_believed = |old: &&SealedSlice| {
            signatures.sealed_by(&old.text(), &old.seal).is_some_and(|it| !self.revocations.contains(it))
        };
        if let Some(old) =
            old.filter(is_believed).filter(|old| self.forgotten.is_none() && lacks_a_revocation_of(new, old, memory))
        {
            self.forgotten = Some(Forgotten { slice: old.clone(), sent: 0, awaited: None, answered: 0 });
            // A keeper on this very board is told by no message.
            self.newest = Some(old.clone());
        }
    }

    /// At once, and then to each keeper in turn. A slice draws no answer, so a poll goes with it.
    pub(super) fn show_forgotten_revocations(&mut self, out: &mut Outside) {
        let is_due = |it: &&mut Forgotten| it.sent == 0 || is_time_to_remind(out);
        let Some(forgotten) = self.forgotten.as_mut().filter(is_due) else { return };
        let keepers = self.sources.keepers();
        let Some(&keeper) = keepers.get(forgotten.sent % keepers.len().max(1)) else { return };
        (forgotten.sent, forgotten.awaited) = (forgotten.sent + 1, Some(keeper));
        let slice = forgotten.slice.clone();
        self.push(keeper, &slice);
        self.poll(keeper, out);
    }

    /// This peer has answered a poll, and has slices.
    pub(super) fn note_shown_to(&mut self, peer: NodeId) {
        if let Some(forgotten) = self.forgotten.as_mut().filter(|forgotten| forgotten.awaited == Some(peer)) {
            (forgotten.awaited, forgotten.answered) = (None, forgotten.answered + 1);
        }
        self.forgotten.take_if(|forgotten| forgotten.answered == MOST_SHOWINGS);
    }

    /// On a keeper's board: whether it is from before the last leap of the published plan, so that it may be such a slice.
    pub fn is_from_before_a_leap(&self, slice: &SealedSlice) -> bool {
        let ours = self.published.get(&slice.label.site);
        ours.is_some_and(|ours| slice.label.revision.last_before_a_leap() < ours.label.revision)
    }
}
