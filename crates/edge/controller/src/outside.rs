//! All that the pieces of a controller share: the time, the links to other nodes, and what is to be done.

use std::collections::VecDeque;

use poletop_part::Node;
use poletop_plan::{Band, Memory, NodeId, Word};
use poletop_protocol::edge::Post;
use poletop_protocol::link::Links;
use poletop_protocol::message::{Message, SliceTalk};

use crate::inspect::Capture;
use crate::{Action, Counters, Instant, Trace};

pub struct Outside {
    pub me: NodeId,
    /// Whether this is a substation controller, by its own slice.
    pub is_a_substations: bool,
    pub now: Instant,
    /// Counts rounds of chores. It is set only while one is being done.
    pub round: Option<u64>,
    /// When the controller must next be advanced.
    pub wake: Instant,
    pub links: Links,
    pub memory: Memory,
    pub actions: VecDeque<Action>,
    pub counters: Counters,
    /// There are signs that a newer slice exists.
    pub behind: bool,
    pub capture: Capture,
    /// See [`Controller::distort_bands`](crate::Controller::distort_bands).
    pub distortion: Option<fn(Word, Band) -> Band>,
    is_tracing: bool,
}

impl Outside {
    pub fn new(now: Instant, me: NodeId, links: Links, memory: Memory, is_tracing: bool) -> Outside {
        let (round, actions, counters, behind, capture) = Default::default();
        Outside {
            me,
            is_a_substations: false,
            now,
            round,
            wake: now,
            links,
            memory,
            actions,
            counters,
            behind,
            capture,
            distortion: None,
            is_tracing,
        }
    }

    /// Has the controller advanced again by this time.
    pub fn wake_by(&mut self, time: Instant) {
        self.wake = self.wake.min(time);
    }

    pub fn tell(&mut self, to: NodeId, talk: SliceTalk) {
        self.links.send(to, Message::Slices(talk));
    }

    pub fn tell_twice(&mut self, to: NodeId, talk: SliceTalk) {
        self.links.send_copies(to, Message::Slices(talk), true);
    }

    pub fn notice(&mut self, text: String) {
        self.actions.push_back(Action::Notice(text));
    }
}

impl Node for Outside {
    fn now(&self) -> Instant {
        self.now
    }

    fn next_number(&mut self) -> u64 {
        self.links.next_number()
    }

    fn name_of(&self, id: u64) -> u64 {
        self.links.name_of(id)
    }

    fn note_malformed(&mut self) {
        self.counters.malformed += 1;
    }

    fn trace(&mut self, event: impl FnOnce() -> Trace) {
        if self.is_tracing {
            self.actions.push_back(Action::Trace(event()));
        }
    }
}
