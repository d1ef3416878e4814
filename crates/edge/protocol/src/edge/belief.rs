//! Which host's frame to believe. Parents, children and gateways all use this one rule.
//!
//! Every frame is right for some cut of real readings, so the choice is a matter of time. Another host's cut may have
//! some older readings, and the gateway sees to it that this actuates no device twice.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::NodeId;

use crate::timing::FRESHER;
use crate::{Frame, Instant, Remote};

/// A frame, and the start of the host that sent it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heard {
    pub host: NodeId,
    /// The host's place in its site's list.
    pub rank: usize,
    pub boot: u64,
    pub frame: Arc<Frame>,
    /// When that host's frames first had this count of news. The news had happened by then.
    pub news_since: Instant,
}

impl Heard {
    /// The `news_since` of a frame that has just come, given the same host's frame before it.
    pub fn date_news(before: Option<&Heard>, frame: &Frame, now: Instant) -> Instant {
        before.filter(|before| before.frame.news == frame.news).map_or(now, |before| before.news_since)
    }

    /// Whether it has news that the other may have missed.
    ///
    /// A higher count does not say so for ever. Counts fall when a gateway restarts, and differ for good between hosts
    /// that lack different gateways. Readings that were all taken after the news had happened cannot have missed it.
    fn knows_more_than(&self, other: &Heard) -> bool {
        self.frame.news > other.frame.news && other.frame.oldest <= self.news_since
    }

    pub fn remote(&self) -> Remote {
        Remote { controller: self.host, boot: self.boot, number: self.frame.id }
    }

    pub fn is_from_same_start(&self, other: &Heard) -> bool {
        (self.host, self.boot) == (other.host, other.boot)
    }
}

/// The frame that is believed, and what else the rule needs to know.
pub struct Belief<'a> {
    pub held: &'a Heard,
    /// Whether the host of `held` has failed to reply in time.
    pub is_suspect: bool,
    /// The age from which a frame is of little use.
    pub stale: Duration,
    /// The age from which its own host is believed to have given a gateway up.
    pub given_up: Duration,
}

impl Belief<'_> {
    /// Whether `new` should be believed instead.
    pub fn yields_to(&self, new: &Heard, now: Instant) -> bool {
        let (old, frame) = (&*self.held.frame, &*new.frame);
        if new.is_from_same_start(self.held) {
            // That host has applied this rule to what it hears, but its part may have slept and forgotten better frames.
            let could_have_given_up = now - old.oldest >= self.given_up.min(self.stale);
            return frame.id > old.id && (frame.missing <= old.missing || could_have_given_up);
        }
        if now - old.oldest.min(frame.oldest) >= self.stale {
            return frame.oldest > old.oldest;
        }
        if frame.missing != old.missing {
            return frame.missing < old.missing;
        }
        if new.knows_more_than(self.held) || self.held.knows_more_than(new) {
            return frame.news > old.news;
        }
        if new.rank <= self.held.rank {
            return frame.oldest >= old.oldest;
        }
        frame.oldest > old.oldest && (self.is_suspect || frame.oldest - old.oldest >= FRESHER)
    }
}
