//! The pass up. A view that is sent to the parent is a *choice*, and is remembered until it is too old to answer.

use std::sync::Arc;

use poletop_protocol::past::{Past, Since};
use poletop_protocol::{Frame, Instant, Stir, Strays, Trace};
use smallvec::{SmallVec, smallvec};

use crate::{Computation, Node, Received, View};

#[derive(Clone)]
pub struct Choice {
    pub name: u64,
    pub view: Arc<View>,
}

impl Computation {
    /// The parent's frame of the newest view. `None` at the root, or if there is no view yet.
    pub fn choose(&mut self, node: &mut impl Node) -> Option<Frame> {
        let view = &self.view.clone().filter(|_| self.rules.depth > 0)?;
        let (rules, now) = (&self.rules, node.now());
        self.circuit.load(|_| view, node);

        let is_new_sender = |(new, old): (&Option<Received>, &Option<Received>)| {
            new.as_ref().is_some_and(|new| !old.as_ref().is_some_and(|old| old.is_from_same_start(new)))
        };
        // A new sender cannot be answered until this choice has been, so it counts as a move at every level of the tree.
        let last = self.chosen.replace(view.clone());
        let last = last.as_ref().or(self.choices.newest());
        let has_a_new_sender = last.is_some_and(|last| view.frames.iter().zip(&last.frames).any(is_new_sender));
        self.sender_changes = self.sender_changes.wrapping_add(has_a_new_sender.into());

        let sent = &rules.circuit.to_parent;
        let lanes_up = sent.iter().map(|field| usize::from(field.lane) + 1).max();
        let mut stirs: SmallVec<[Stir; 1]> =
            smallvec![Stir { news: 0, moves: self.sender_changes }; lanes_up.unwrap_or(0)];
        for heard in view.frames.iter().flatten() {
            stirs.iter_mut().zip(&heard.frame.stirs).for_each(|(sum, stir)| *sum = sum.plus(*stir));
        }
        self.up.partial.follow_view(rules, view);
        let own = self.circuit.premature_steps(&vec![view.clone(); usize::from(rules.depth) + 1], None, true, now);
        self.up.premature.follow_places((|it| &it.premature, own), rules, |_| view, None);
        self.up.strays.follow_places((|it| &it.strays.places, Vec::new()), rules, |_| view, None);
        // A gateway's choice is one frame of its readings.
        let (id, made) = match &view.frames[..] {
            [Some(readings)] if rules.are_a_gateways() => (readings.frame.id, readings.frame.made),
            _ => (node.next_number(), None),
        };
        let cells = || sent.iter().map(|field| field.cell);
        let (past, witnessed) = self.circuit.replay.as_mut().map(|replay| replay.up(view, now)).unwrap_or_default();
        let grounds = self.circuit.grounds(|_| view, None, false);
        let frame = Frame {
            edition: rules.edition,
            partial: self.up.partial.of_cells(cells()),
            premature: self.up.premature.of_cells(cells()),
            strays: Strays::new(view.strayed_without(), self.up.strays.of_cells(cells())),
            watched: view.watched_until().map(|until| Since::new(until, view.dates.oldest)),
            restarted: view
                .restarted_at()
                .filter(|_| past != Past::Untimed)
                .map(|at| Since::new(at, view.dates.oldest)),
            left_for: view.left_for(),
            rewired_after: view.rewired_after(),
            shares_rows: view.shares_rows(),
            slow: grounds.of_cells(view.dates, cells()),
            news: view.news,
            moves: view.moves,
            made,
            proofs: view.proof.iter().cloned().collect(),
            descent_ms: Frame::timing(view.depth),
            stirs,
            rows: self.circuit.evaluator.rows_up(),
            past,
            witnessed,
            ..view.coverage.frame(id, view.dates.oldest)
        };
        self.offered = Some(Choice { name: id, view: view.clone() });
        Some(frame)
    }

    /// Takes over the views of another plan that sends the same shares, so that answers to its choices can be joined.
    pub fn go_on_from(&mut self, same: &Computation) {
        self.chosen.clone_from(&same.chosen);
        (self.view, self.choices, self.sender_changes) = (same.view.clone(), same.choices.clone(), same.sender_changes);
    }

    /// Lets answers that give this name be joined with this view, for as long as it could hold a lease.
    pub fn remember(&mut self, name: u64, view: Arc<View>, now: Instant) {
        self.choices.add(name, view, |view| now - view.dates.oldest < self.rules.timing.lease());
    }

    /// The last choice has been sent, so it may be answered. The first time, this traces it and gives its id and its view.
    pub fn keep_choice(&mut self, node: &mut impl Node) -> Option<(u64, Arc<View>)> {
        let Choice { name: id, view } = self.offered.take()?;
        let name = node.name_of(id);
        if let Some(part) = self.number {
            node.trace(|| Trace::Chose { part, choice: id, children: view.remotes() });
        }
        self.remember(name, view.clone(), node.now());
        Some((id, view))
    }
}
