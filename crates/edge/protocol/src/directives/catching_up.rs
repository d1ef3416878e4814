//! How a node learns that it has missed nothing that was saved.
//!
//! A question goes from a gateway to a host, to a depot and to the leader. Each node numbers its own questions, and answers one
//! only on the reply to a question that it has asked since. So a reply speaks of a time after its question, however late either is.

use std::time::Duration;

use poletop_plan::{Revision, SiteId};
use serde::{Deserialize, Serialize};

use super::DirectiveTalk;
use crate::edge::{Post, Queue};
use crate::link::Links;
use crate::timing::{LEASE, REPEAT};
use crate::{Instant, Message};

/// The least and the greatest time between repeats of a question.
pub const ASKING_GAP: Duration = Duration::from_millis(250);
pub const LONGEST_ASKING_GAP: Duration = Duration::from_secs(1);

/// The saved revision of each of some sites. `None` if the leader has no plan, as after a loss.
pub type SavedRevisions = Option<Vec<(SiteId, Revision)>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatchingUp {
    Question(u64),
    /// The leader has been reached, and something that was saved is still on its way.
    Wait,
    /// A depot has been reached, and has no word of the leader's yet.
    NoLeader,
    /// The same, and some keeper has been reached too.
    OnlyFollowers,
    /// The asker has acknowledged each override, lift and schedule that was saved before that question. Its slices must be as new as these.
    Reply(u64, SavedRevisions),
    /// The same, but schedules may still be on their way.
    ReplyButForSchedules(u64, SavedRevisions),
    /// As `Reply`, but frames that rest on other gateways' replaced rows may still be made. Or else they were, until so many milliseconds ago.
    ReplyAsRowsSpread(u64, SavedRevisions, Option<u16>),
}

impl CatchingUp {
    /// For an asker that has its own schedules. Frames rest on replaced rows only if they are from before `settled`.
    pub fn whole_reply(question: u64, saved: SavedRevisions, settled: Instant, now: Instant) -> CatchingUp {
        match now - settled {
            ago if ago >= LEASE => CatchingUp::Reply(question, saved),
            ago => CatchingUp::ReplyAsRowsSpread(question, saved, (settled <= now).then_some(ago.as_millis() as u16)),
        }
    }

    /// What a reply says of that time, if it has passed.
    pub fn rows_settled(&self, now: Instant) -> Option<Instant> {
        match *self {
            CatchingUp::Reply(..) => Some(Instant::LONG_AGO),
            CatchingUp::ReplyAsRowsSpread(.., ago_ms) => Some(now - Duration::from_millis(ago_ms?.into())),
            _ => None,
        }
    }
}

impl From<CatchingUp> for Message {
    fn from(talk: CatchingUp) -> Message {
        Message::Directives(DirectiveTalk::CatchingUp(talk))
    }
}

/// One node's own.
#[derive(Clone, Copy, Debug, Default)]
pub struct Questions {
    last: u64,
    /// The highest number that anything waits for.
    needed: u64,
    asked: Option<Instant>,
}

impl Questions {
    /// The number of one that has yet to be asked.
    pub fn fresh(&mut self) -> u64 {
        self.needed = self.last + 1;
        self.needed
    }

    pub fn was_asked(&self, question: u64) -> bool {
        question <= self.last
    }

    /// When to ask next, if a repeat waits for this `gap`. Haste would keep a full queue full.
    pub fn due(&self, gap: Duration, links: &Links) -> Instant {
        let gap = match links.queue() {
            Queue::None if self.needed > self.last => REPEAT,
            Queue::None => gap,
            _ => LONGEST_ASKING_GAP,
        };
        self.asked.map_or(Instant::LONG_AGO, |at| at + gap.max(links.queueing()).min(LONGEST_ASKING_GAP))
    }

    pub fn ask(&mut self, now: Instant) -> u64 {
        (self.last, self.asked) = (self.needed, Some(now));
        self.last
    }
}
