//! Remembers every lift, since a piece may come back at any time: from a gateway that has been off, or from a backup.
//!
//! Nearly all of a lift's bytes are its sealer's certificate. So lifts that are old, and that no peer is owed, are put away with
//! one copy of each certificate among them. Any of them can be shown again.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::directive::{DirectiveId, Subject};

use super::Directives;
use crate::Instant;

const TRIM_PERIOD: Duration = Duration::from_secs(1);

impl Directives {
    /// Has the subject's lift ready to be given, if it has been put away.
    pub fn take_out_lift(&mut self, subject: Subject) {
        let Some(mut held) = self.ended.get(&subject).cloned() else { return };
        if let Some(digest) = held.sealed.lacking_certificate() {
            let Some(certificate) = self.certificates.get(&digest) else { return };
            held.sealed.complete_with(certificate);
        }
        if self.held.insert(subject.lift(), held).is_none() {
            self.lifts.push_back(subject.lift());
        }
    }

    /// The first with each certificate stays whole, so that a disk has that too.
    pub(super) fn put_a_copy_away(&mut self, lift: DirectiveId) {
        let Some(held) = self.held.get(&lift).filter(|_| !self.ended.contains_key(&lift.subject)) else { return };
        let mut copy = held.clone();
        if let Some((abridged, certificate)) = held.sealed.abridged()
            && let Some(digest) = abridged.lacking_certificate()
            && self.certificates.insert(digest, certificate.into()).is_some()
        {
            copy.sealed = abridged;
        }
        self.ended.insert(lift.subject, copy);
    }

    pub(super) fn put_old_lifts_away(&mut self, now: Instant) {
        if self.lifts.len() <= self.most_lifts || now < self.next_trim {
            return;
        }
        self.next_trim = now + TRIM_PERIOD;
        let owed = BTreeSet::from_iter(self.peers.values().flat_map(|peer| peer.owed_lifts()));
        let newest = self.lifts.split_off(self.lifts.len() - self.most_lifts);
        let (kept, old): (Vec<_>, Vec<_>) = self.lifts.drain(..).partition(|lift| owed.contains(lift));
        for lift in old {
            self.put_a_copy_away(lift);
            self.forget(lift);
        }
        self.lifts = kept.into_iter().chain(newest).collect();
    }
}
