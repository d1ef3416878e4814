//! The pass up. A view that is sent to the parent is a *choice*, and is remembered until it is too old to answer.

use std::sync::Arc;

use poletop_protocol::past::Since;
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant, Stir, Trace};
use smallvec::{SmallVec, smallvec};

use crate::{Computation, Node, Received, View};

#[derive(Clone)]
pub struct Choice {
    pub name: u64,
    pub view: Arc<View>,
}

/// What a pass up gives.
pub struct Offer {
    pub frame: Arc<Frame>,
    /// Whether some child's frame is from another sender than in the choice before. That sender cannot be answered until
    /// this choice has been, so it counts as a move at every level of the tree.
    pub has_a_new_sender: bool,
}

impl Computation {
    /// The parent's frame of the newest view. `None` at the root, or if there is no view yet.
    pub fn choose(&mut self, node: &mut impl Node) -> Option<Offer> {
        let view = &self.view.clone().filter(|_| self.part.parent.is_some())?;
        let (part, now) = (&self.part, node.now());
        self.circuit.load(&self.below, |_| view, node);

        let is_new_sender = |(new, old): (&Option<Received>, &Option<Received>)| {
            new.as_ref().is_some_and(|new| !old.as_ref().is_some_and(|old| old.is_from_same_start(new)))
        };
        let has_a_new_sender = self
            .offered
            .as_ref()
            .or(self.choices.back())
            .is_some_and(|last| view.frames.iter().zip(&last.view.frames).any(is_new_sender));
        self.sender_changes = self.sender_changes.wrapping_add(has_a_new_sender.into());

        let sent = &part.circuit.to_parent;
        let lanes_up = sent.iter().map(|field| usize::from(field.lane) + 1).max();
        let mut stirs: SmallVec<[Stir; 1]> =
            smallvec![Stir { news: 0, moves: self.sender_changes }; lanes_up.unwrap_or(0)];
        for heard in view.frames.iter().flatten() {
            stirs.iter_mut().zip(&heard.frame.stirs).for_each(|(sum, stir)| *sum = sum.plus(*stir));
        }
        self.up.partial.follow_view(part, view);
        let known = self.circuit.evaluator.cells_up();
        self.up.ramping.follow_places((|it| &it.ramping, Vec::new()), (part, known), |_| view, None);
        let own = self.circuit.premature_steps(&vec![view.clone(); usize::from(part.depth) + 1], None, true, now);
        self.up.premature.follow_places((|it| &it.premature, own), (part, &[]), |_| view, None);
        let id = node.next_number();
        let frame = Frame {
            unread: view.unread.within(|lane| lane < part.depth).collect(),
            partial: self.up.partial.of_fields(sent),
            ramping: self.up.ramping.of_fields(sent),
            premature: self.up.premature.of_fields(sent),
            watched: view.watched_until().map(|until| Since::new(until, view.oldest)),
            restarted: view.restarted_at().map(|at| Since::new(at, view.oldest)),
            news: view.news,
            route: self.up.routes.number(view.frames.iter().map(Option::as_ref), node),
            timing_ms: Frame::timing(view.depth),
            stirs,
            rows: self.circuit.evaluator.rows_up(),
            past: self.circuit.replay.as_mut().map(|replay| replay.up(view)).unwrap_or_default(),
            ..view.coverage.frame(id, view.oldest)
        };
        self.offered = Some(Choice { name: id, view: view.clone() });
        Some(Offer { frame: Arc::new(frame), has_a_new_sender })
    }

    /// Lets answers that give this name be joined with this view, for as long as it could hold a lease.
    pub fn remember(&mut self, name: u64, view: Arc<View>, now: Instant) {
        self.choices.retain(|choice| now - choice.view.oldest < LEASE);
        self.choices.push_back(Choice { name, view });
    }

    /// The last choice has been sent, so it may be answered. The first time, this traces it and gives its id and its view.
    pub fn keep_choice(&mut self, node: &mut impl Node) -> Option<(u64, Arc<View>)> {
        let is_new = |offered: &&Choice| self.choices.iter().rev().all(|kept| kept.name != offered.name);
        let Choice { name, view } = self.offered.as_ref().filter(is_new)?.clone();
        node.trace(|| Trace::Chose { part: self.number, choice: name, children: view.remotes() });
        self.remember(name, view.clone(), node.now());
        Some((name, view))
    }
}
