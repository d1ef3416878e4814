//! How a node learns that it has missed nothing that was saved.
//!
//! A question goes from a gateway to a host, to a depot and to the leader. Each node numbers its own questions, and answers one
//! only on the reply to a question that it has asked since. So a reply speaks of a time after its question, however late either is.

use std::time::Duration;

use poletop_plan::SiteId;
use poletop_plan::Timing;
use poletop_plan::manifest::Summary;
use serde::{Deserialize, Serialize};

use super::DirectiveTalk;
use crate::edge::{Post, Queue};
use crate::link::Links;
use crate::timing::REPEAT;
use crate::{Instant, Message};

/// The least and the greatest time between repeats of a question.
pub const ASKING_GAP: Duration = Duration::from_millis(250);
pub const LONGEST_ASKING_GAP: Duration = Duration::from_secs(1);

/// The leader's manifest for each of some sites. `None` if it has no plan, as after a loss.
pub type Vouched = Option<Vec<(SiteId, Summary)>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatchingUp {
    Question(u64),
    /// The leader has been reached, and something that was saved is still on its way.
    Wait,
    /// A depot has been reached, and has no word of the leader's yet.
    NoLeader,
    /// Those manifests cover all that was saved before that question. While the grid's rows are spreading, the list has each of those
    /// sites whose own have settled.
    Reply(u64, Vouched, Rows, Vec<(SiteId, Rows)>),
}

/// Whether frames may rest on other gateways' rows that those saves have replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rows {
    Settled,
    /// Frames from over so many milliseconds ago may.
    SettledFor(u32),
    Spreading,
}

impl Rows {
    pub fn settled_at(settled: Instant, now: Instant) -> Rows {
        match now - settled {
            _ if now < settled => Rows::Spreading,
            ago if ago >= *Timing::LEASES.end() => Rows::Settled,
            ago => Rows::SettledFor(ago.as_millis() as u32),
        }
    }

    /// When they settled, if they have.
    pub fn settled(self, now: Instant) -> Option<Instant> {
        match self {
            Rows::Settled => Some(Instant::LONG_AGO),
            Rows::SettledFor(ago_ms) => Some(now - Duration::from_millis(ago_ms.into())),
            Rows::Spreading => None,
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

    /// When to ask next, if a repeat waits for this `gap`. Haste would keep a full queue full, but a new question is what ends the repeats.
    pub fn due(&self, gap: Duration, links: &Links) -> Instant {
        let gap = match links.queue() {
            Queue::None if self.needed > self.last => REPEAT,
            Queue::None => gap.max(links.rest()),
            _ if self.needed > self.last => ASKING_GAP,
            _ => LONGEST_ASKING_GAP,
        };
        self.asked.map_or(Instant::LONG_AGO, |at| at + gap.max(links.queueing()).min(LONGEST_ASKING_GAP))
    }

    pub fn ask(&mut self, now: Instant) -> u64 {
        (self.last, self.asked) = (self.needed, Some(now));
        self.last
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::NodeId;

    use super::*;
    use crate::link::Unsecured;

    #[test]
    fn an_overloaded_node_puts_off_a_repeat_for_longer_than_a_new_question() {
        let (me, mut now) = (NodeId(1), Instant(0));
        let mut links = Links::new(now, me, 1, Box::new(Unsecured { me, is_gateway: false }));
        while links.queue() == Queue::None {
            let due = now;
            now = now + Duration::from_millis(100);
            links.set_time(now, due);
        }
        let mut questions = Questions::default();
        questions.fresh();
        questions.ask(now);
        assert_eq!(questions.due(ASKING_GAP, &links), now + LONGEST_ASKING_GAP);
        questions.fresh();
        assert_eq!(questions.due(ASKING_GAP, &links), now + ASKING_GAP);
    }
}
