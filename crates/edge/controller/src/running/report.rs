//! The pass up. A view that is sent to the parent is a *choice*, and is remembered until it is too old to answer.

use std::sync::Arc;

use poletop_protocol::edge::{Heard, Post, Urgency};
use poletop_protocol::past::Since;
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Stir, Trace};
use smallvec::{SmallVec, smallvec};

use super::Running;
use super::view::View;
use crate::outside::Outside;

pub struct Choice {
    pub id: u64,
    pub view: Arc<View>,
    is_sent: bool,
}

impl Running {
    /// Offers the parent a frame of this view.
    pub(super) fn report(&mut self, view: &Arc<View>, out: &mut Outside) {
        let Some(parent) = &mut self.parent else { return };
        self.circuit.load(&self.below, |_| view, &mut out.counters);

        // A child's new host cannot be answered until a choice that holds its frame has been. So that counts as a move,
        // which is hurried up and down every level of the tree.
        let is_new_host = |(new, old): (&Option<Heard>, &Option<Heard>)| {
            new.as_ref().is_some_and(|new| !old.as_ref().is_some_and(|old| old.is_from_same_start(new)))
        };
        if self.choices.back().is_some_and(|last| view.frames.iter().zip(&last.view.frames).any(is_new_host)) {
            self.host_changes = self.host_changes.wrapping_add(1);
            parent.press(Urgency::Loud);
        }

        let lanes_up = self.part.circuit.to_parent.iter().map(|field| usize::from(field.lane) + 1).max();
        let mut stirs: SmallVec<[Stir; 1]> =
            smallvec![Stir { news: 0, moves: self.host_changes }; lanes_up.unwrap_or(0)];
        for heard in view.frames.iter().flatten() {
            stirs.iter_mut().zip(&heard.frame.stirs).for_each(|(sum, stir)| *sum = sum.plus(*stir));
        }
        self.partial.0.follow_view(&self.part, view);
        let known = self.circuit.evaluator.cells_up();
        self.ramping.0.follow_places((|it| &it.ramping, Vec::new()), (&self.part, known), |_| view, None);
        let own =
            self.circuit.premature_steps(&vec![view.clone(); usize::from(self.part.depth) + 1], None, true, out.now);
        self.premature.0.follow_places((|it| &it.premature, own), (&self.part, &[]), |_| view, None);
        let unread = view.unread.within(|lane| lane < self.part.depth).collect();
        let id = out.links.next_number();
        let frame = Frame {
            id,
            oldest: view.oldest,
            younger_ms: SmallVec::new(),
            missing: view.missing,
            unreached: view.unreached,
            is_half_delivered: view.is_half_delivered,
            has_a_straggler: view.has_a_straggler,
            unread,
            is_frail: view.is_frail,
            is_recovering: view.is_recovering,
            silence: view.silence,
            partial: self.partial.0.of_fields(&self.part.circuit.to_parent),
            ramping: self.ramping.0.of_fields(&self.part.circuit.to_parent),
            premature: self.premature.0.of_fields(&self.part.circuit.to_parent),
            watched: view.watched_until().map(|until| Since::new(until, view.oldest)),
            restarted: view.restarted_at().map(|at| Since::new(at, view.oldest)),
            news: view.news,
            route: self.routes.0.number(view.frames.iter().map(Option::as_ref), &mut out.links),
            timing_ms: Frame::timing(view.depth),
            stirs,
            answers: SmallVec::new(),
            rows: self.circuit.evaluator.rows_up(),
            past: self.circuit.replay.as_mut().map(|replay| replay.up(view)).unwrap_or_default(),
        };
        parent.offer(out.now, Arc::new(frame));

        self.choices.retain(|choice| choice.is_sent && out.now - choice.view.oldest < LEASE);
        self.choices.push_back(Choice { id, view: view.clone(), is_sent: false });
    }

    /// Keeps the choice on offer, if it has now been sent.
    pub(super) fn remember_choice(&mut self, out: &mut Outside) {
        let is_sent = self.parent.as_ref().is_some_and(|parent| parent.has_sent_offer());
        if let Some(choice) = self.choices.back_mut().filter(|choice| is_sent && !choice.is_sent) {
            choice.is_sent = true;
            out.capture.note(out.now, &self.part, choice.id, &choice.view.frames, None);
            let (part, children) = (self.number, || choice.view.remotes());
            out.trace(|| Trace::Chose { part, choice: choice.id, children: children() });
        }
    }
}
