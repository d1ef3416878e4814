//! When a host tells its twins its [mark](crate::order).
//!
//! While it alone is at work, its twins have its table, and a few bytes with each batch say so. In company it lists its floors
//! as soon as it has sent a frame, and once more in case of loss.

use poletop_plan::NodeId;

use super::{Host, Post};
use crate::Instant;
use crate::order::{Mark, Proof, Waypoint};
use crate::timing::{PATIENCE, TICK};

pub struct Marking {
    /// Whether the answers on offer have the proof of its table. Those of a part that adds no readings have only the parent's.
    pub is_in_the_answers: bool,
    /// The place of its last proof, and that of its last listed mark.
    proved: Option<Waypoint>,
    listed: Option<Waypoint>,
    is_owed: bool,
    repeat: Option<(Mark, Instant)>,
    /// When a twin last listed its own.
    heard: Instant,
}

impl Marking {
    pub const NONE: Marking = Marking {
        is_in_the_answers: false,
        proved: None,
        listed: None,
        is_owed: false,
        repeat: None,
        heard: Instant::LONG_AGO,
    };

    pub fn repeat_at(&self) -> Instant {
        self.repeat.as_ref().map_or(Instant::NEVER, |&(_, at)| at)
    }
}

impl Host {
    /// That of the table as it is now. It looks at every child.
    pub fn proof(&mut self, now: Instant) -> Proof {
        let proof = self.table.proof(now);
        self.marking.proved = Some(proof.at);
        proof
    }

    pub fn note_that_answers_prove_its_table(&mut self, do_they: bool) {
        self.marking.is_in_the_answers = do_they;
    }

    /// It has sent a frame with its last proof.
    pub fn owe_a_mark(&mut self, post: &impl Post) {
        let Marking { proved, listed, .. } = self.marking;
        self.marking.is_owed |= proved.map(|it| it.id) > listed.map(|it| it.id);
        if self.marking.is_owed && self.should_list(post) {
            self.outbox.due = self.outbox.due.min(post.now());
        }
    }

    /// On slow links a list would come hardly sooner than stamps that prove as much, and would help to fill those links.
    /// But a scope that is only deep, or has a few weak gateways, has no time to wait for stamps.
    fn should_list(&self, post: &impl Post) -> bool {
        let has_company = self.twins_heard.iter().chain([&self.marking.heard]).any(|&at| post.now() - at < PATIENCE);
        let is_far = |&twin: &NodeId| post.hop(twin) >= TICK;
        has_company && !post.is_narrow() && (self.rhythm.depth < 2 * TICK || !self.twins.iter().all(is_far))
    }

    /// For the batch that is about to go.
    pub(super) fn take_mark(&mut self, post: &impl Post) -> Option<Mark> {
        let (now, repeat) = (post.now(), self.marking.repeat.take());
        if !self.should_list(post) {
            let route = self.marking.proved.map(|_| &mut self.table.route)?;
            return route.short_mark(now).or_else(|| (!post.is_narrow()).then(|| route.mark(now)));
        }
        if !std::mem::take(&mut self.marking.is_owed) {
            return repeat.map(|(mark, _)| mark);
        }
        let mark = self.table.route.mark(now);
        (self.marking.listed, self.marking.repeat) = (Some(mark.at()), Some((mark.clone(), now + TICK / 2)));
        Some(mark)
    }

    /// A twin that lacks a frame could not pass this host until that child sent again, which it may never do.
    pub(super) fn hear_mark(&mut self, twin: usize, mark: Mark, now: Instant) {
        for place in self.table.route.ahead_of(&mark) {
            if self.table.heard_directly(place).is_some_and(|held| now - held.came > 2 * TICK) {
                self.outbox.add(place, now);
            }
        }
        if mark.is_listed() {
            self.marking.heard = now;
            // Its next answer may then be proved.
            if self.is_used(now) {
                self.table.count_move();
            }
        }
        self.table.route.hear(twin, mark, now);
    }
}
