//! One edge carries every plan of its tree that is in use. While there are several, a frame has the others inside it.
//!
//! All of them are made at one time, from one table or one gateway's devices. Timing, bands and proofs of order go by the outer one.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{PlanName, Revision, SharesName};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::edge::{Dated, Header, Note};
use crate::timing::PATIENCE;
use crate::{Frame, Instant};

/// No frame has more, and no node computes more at once.
pub const MOST_PLANS: usize = 12;

/// In rising order.
pub type Revisions = SmallVec<[Revision; 2]>;

/// Tells one plan from the others of its tree, in few bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    pub revision: Revision,
    /// Keepers that are restored from a backup may use a revision again, until they learn of their loss.
    check: [u8; 2],
}

impl Edition {
    pub fn of(plan: PlanName, revision: Revision) -> Edition {
        Edition { revision, check: (plan.0 as u16).to_le_bytes() }
    }
}

/// The most in a frame, given the most under each plan that its receiver knows. The sender may have one more.
pub fn most_words_of_all(each: impl Iterator<Item = usize> + Clone) -> usize {
    each.clone().max().unwrap_or(0).saturating_mul((each.count() + 1).min(MOST_PLANS))
}

impl Frame {
    /// Puts the others inside this one. Each is dated by itself whenever they are sent.
    pub fn around(self, others: impl IntoIterator<Item = Arc<Frame>>, wanted: Revisions) -> Frame {
        Frame { wanted, others: others.into_iter().map(|frame| Dated { age_ms: 0, frame }).collect(), ..self }
    }

    /// Itself, and then those inside it.
    pub fn all(self: &Arc<Frame>) -> impl Iterator<Item = &Arc<Frame>> + Clone {
        std::iter::once(self).chain(self.others.iter().map(|it| &it.frame))
    }

    fn each(&self) -> impl Iterator<Item = &Frame> + Clone {
        std::iter::once(self).chain(self.others.iter().map(|it| &*it.frame))
    }

    /// Of an answer.
    pub fn under(self: &Arc<Frame>, edition: Edition) -> Option<&Arc<Frame>> {
        self.all().find(|frame| frame.edition == edition)
    }

    /// Going up: one that has these shares. `sent_under` says what its sender sends under each plan that the receiver knows.
    pub fn with_shares(
        self: &Arc<Frame>,
        (shares, wanted_for): (SharesName, Revision),
        sent_under: impl Fn(Edition) -> Option<SharesName>,
    ) -> Option<&Arc<Frame>> {
        // A thief could have sealed any plan from before a revocation, and given it any name.
        let is_trusted = |it: &Frame| it.edition.revision.generation() >= wanted_for.generation();
        self.all().find(|it| it.shares.or_else(|| sent_under(it.edition)) == Some(shares) && is_trusted(it))
    }

    /// Whether this answer shows that its scope has a use for that plan alone.
    pub fn is_settled_on(&self, edition: Edition) -> bool {
        self.edition == edition && self.wanted[..] == [edition.revision]
    }

    /// The newest plan under which any was made.
    pub fn latest(&self) -> Revision {
        self.each().map(|frame| frame.edition.revision).max().unwrap_or_default()
    }

    /// The newest that it shows to have begun.
    pub fn latest_known(&self) -> Revision {
        self.wanted.iter().copied().fold(self.latest(), Revision::max)
    }

    /// Whether it serves, or asks for, a plan that `old` did not. That a plan has been left can wait for a renewal.
    pub(crate) fn has_more_plans_than(&self, old: &Frame) -> bool {
        let is_new = |it: &Frame| {
            let state = |it: &Frame| (it.edition, it.missing, it.lacks_the_living);
            old.each().all(|old| state(old) != state(it))
        };
        let is_between_plans = self.wanted.len() > 1 || self.wanted.first() < old.wanted.first();
        is_between_plans && self.wanted.iter().any(|it| !old.wanted.contains(it))
            || !self.others.is_empty() && (self.others.len() > old.others.len() || self.each().any(is_new))
    }
}

/// Keeps a child from settling for a host that lacks its newest plan, since another host may have that.
#[derive(Clone, Copy)]
pub struct Unserved {
    wanted: Revision,
    /// The newest of its plans that any answer has had, and when one last did.
    served: Revision,
    served_at: Instant,
    /// Since when it has wanted a later.
    since: Instant,
}

/// An answer had none of the receiver's plans.
pub struct OtherPlans;

impl Unserved {
    pub const NOT: Unserved =
        Unserved { wanted: Revision(0), served: Revision(0), served_at: Instant::LONG_AGO, since: Instant::NEVER };
    /// It leaves time to find another host before the plan's deadline.
    const GRACE: Duration = PATIENCE.checked_div(2).unwrap();

    pub fn want(&mut self, newest: Revision, now: Instant) {
        (self.wanted, self.since) = (newest, if newest > self.served { self.since.min(now) } else { Instant::NEVER });
    }

    /// Takes the echo out of such a host's note, so that the child goes on asking them all. While another host has more to give, it takes the answer out too.
    pub fn screen(&mut self, note: &mut Note, knows: impl Fn(Edition) -> bool, now: Instant) -> Result<(), OtherPlans> {
        let (Header::Down(down), Some(dated)) = (&mut note.header, &note.frame) else { return Ok(()) };
        let Some(had) = dated.frame.each().map(|it| it.edition).filter(|&it| knows(it)).map(|it| it.revision).max()
        else {
            (down.echo, note.frame) = (None, None);
            return Err(OtherPlans);
        };
        if had >= self.served {
            self.since = if had > self.served { Instant::NEVER } else { self.since };
            (self.served, self.served_at) = (had, now);
            self.want(self.wanted, now);
        }
        let is_outdone = had < self.served.min(self.wanted);
        down.echo.take_if(|_| is_outdone || now - self.since >= Unserved::GRACE);
        note.frame.take_if(|_| is_outdone && now - self.served_at < Unserved::GRACE);
        Ok(())
    }
}
