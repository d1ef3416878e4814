//! Remembers every lift, since a piece may come back from a gateway that has been off for any time.
//!
//! Nearly all of a lift's bytes are its seal. That is kept for the newest few, and for each that some peer is still owed. If a
//! peer needs another after all, it is asked for upstream, as in `renewing`.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::directive::DirectiveId;

use super::{Directives, Held};
use crate::Instant;

const TRIM_PERIOD: Duration = Duration::from_secs(1);

impl Directives {
    /// Whether this is a piece that has ended, by a lift that this node cannot show.
    pub(super) fn cannot_show_the_end_of(&self, id: DirectiveId) -> bool {
        !id.is_a_lift() && self.ended.contains_key(&id.subject)
    }

    pub(super) fn drop_old_seals(&mut self, now: Instant) {
        if self.lifts.len() <= self.most_lifts || now < self.next_trim {
            return;
        }
        self.next_trim = now + TRIM_PERIOD;
        let owed = BTreeSet::from_iter(self.peers.values().flat_map(|peer| peer.owed_lifts()));
        let newest = self.lifts.split_off(self.lifts.len() - self.most_lifts);
        let (kept, old): (Vec<_>, Vec<_>) = self.lifts.drain(..).partition(|lift| owed.contains(lift));
        for lift in old {
            if let Some(Held { sealed, sealer }) = self.held.remove(&lift) {
                self.ended.insert(lift.subject, Held { sealed: sealed.without_its_seal(), sealer });
            }
            self.forget(lift);
        }
        self.lifts = kept.into_iter().chain(newest).collect();
    }
}
