//! Carries frames between a part's edges and its computation.

use std::sync::Arc;
use std::time::Duration;

use poletop_part::{Basis, Coverage, Joined, Received, Sight, Unusable};
use poletop_plan::{Band, NodeId};
use poletop_protocol::edge::{Edge, Heard, Post, Urgency};
use poletop_protocol::timing::{LONG_WAY, TICK};
use poletop_protocol::{Frame, Instant, Silence};

use super::Running;
use crate::outside::Outside;

/// What the last answer was made from.
#[derive(Default)]
pub struct Answered {
    parent: Option<Arc<Frame>>,
    was_orphaned: bool,
    /// It is traced only if it is sent.
    untraced: Option<Basis>,
}

fn received(heard: &Heard) -> Received {
    Received { sender: heard.host, boot: heard.boot, frame: heard.frame.clone() }
}

impl Running {
    /// Computes nothing more from a revoked node's frames. If it was a child's host, the part waits for a standby as it
    /// does on waking. Giving the child up at once would send the rest of the scope to its fail-safe.
    pub fn forget(&mut self, revoked: NodeId) {
        self.computation.forget(revoked);
        self.edges().for_each(|edge| edge.forget(revoked));
    }

    /// Whether no host of the parent can be reached, and its last answer is stale. Setpoints that need nothing from
    /// above are then still served, and the rest go to their fail-safes.
    fn is_orphaned(&self, now: Instant) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.is_vain() && parent.fresh(now).is_none())
    }

    fn parents_answer(&self, now: Instant) -> Option<&Heard> {
        self.parent.as_ref()?.believed().filter(|_| !self.is_orphaned(now))
    }

    fn has_a_new_answer(&self, now: Instant) -> bool {
        self.parents_answer(now).map(|it| Arc::as_ptr(&it.frame)) != self.answered.parent.as_ref().map(Arc::as_ptr)
    }

    /// These frames, with what the edges and links know of those that are missing.
    fn sight(&self, frames: Vec<Option<Received>>, out: &Outside) -> Sight {
        let (mut coverage, mut depth) = (Coverage::default(), Duration::ZERO);
        for (heard, edge) in frames.iter().zip(self.below.iter().map(|below| &below.edge)) {
            if let Some(heard) = heard {
                depth = depth.max(heard.frame.depth() + out.links.round_trip(heard.sender));
                continue;
            }
            coverage.is_half_delivered |= edge.lacks_plan(out.now);
            // Strain slows a failover, and may be the first sign that links have become long.
            let is_hindered = out.links.is_strained() && edge.silence(out.now) != Silence::Long;
            coverage.is_frail |= edge.is_lagging(out.now) || is_hindered;
            coverage.silence = coverage.silence.max(edge.silence(out.now));
        }
        coverage.is_frail |= depth >= LONG_WAY || out.links.is_lossy();
        Sight { frames, coverage, depth }
    }

    /// Notes what the edges now believe, and so what must be worked out again.
    pub(super) fn look_around(&mut self, out: &Outside) {
        let now = out.now;
        if self.computation.view().is_none() && self.below.iter().any(|below| below.edge.is_awaited()) {
            return;
        }
        let fresh = || self.below.iter().map(|below| below.edge.fresh(now));
        if !self.computation.has_seen(fresh().map(|heard| heard.map(|it| &it.frame)), now) {
            let sight = self.sight(fresh().map(|heard| heard.map(received)).collect(), out);
            let before = self.computation.view().map(|view| (view.news, view.coverage.missing));
            let view = self.computation.see(sight, now);
            self.stale.is_news |= before != Some((view.news, view.coverage.missing));
            self.stale.report = self.parent.is_some();
            self.stale.answer |= self.computation.has_own_lane() || self.is_orphaned(now);
        }
        if self.has_a_new_answer(now) || self.is_orphaned(now) != self.answered.was_orphaned {
            // An answer that has given a child up comes when leases are nearly over, so it cannot wait either.
            let counts = |frame: &Arc<Frame>| (frame.news, frame.missing);
            self.stale.is_news |=
                self.parents_answer(now).map(|it| counts(&it.frame)) != self.answered.parent.as_ref().map(counts);
            self.stale.answer = true;
        }
    }

    /// Offers the parent a frame of the newest view.
    pub(super) fn report(&mut self, out: &mut Outside) {
        if let Some((parent, offer)) = self.parent.as_mut().zip(self.computation.choose(out)) {
            if offer.has_a_new_sender {
                parent.press(Urgency::Loud);
            }
            parent.offer(out.now, offer.frame);
        }
    }

    /// Offers each child and gateway its answer.
    pub(super) fn answer(&mut self, out: &mut Outside) {
        let parent = self.parents_answer(out.now).map(received);
        let is_new = parent.is_some() && self.has_a_new_answer(out.now);
        self.answered.parent = parent.as_ref().map(|it| it.frame.clone());
        self.answered.was_orphaned = self.is_orphaned(out.now);
        if parent.is_none() && self.parent.is_some() && !self.answered.was_orphaned {
            return;
        }
        let joined = match self.computation.join(parent, out.now) {
            Ok(joined) => joined,
            Err(unusable) => {
                out.counters.late_answers += u64::from(unusable == Unusable::Late && is_new);
                out.counters.malformed += u64::from(unusable == Unusable::Malformed);
                return;
            }
        };

        self.below.iter_mut().for_each(|below| below.edge.withdraw());
        // A host that is not believed may still be the only one that some gateways hear. It gets the answer that it would
        // have had, which is as good a cut as any.
        for place in 0..self.part.children.len() {
            for rival in Vec::from_iter(self.below[place].edge.rivals(out.now).cloned()) {
                let mut frames = joined.own_view().frames.clone();
                frames[place] = Some(received(&rival));
                let varied = self.computation.vary(&joined, self.sight(frames, out), out.now);
                let basis = self.pass_down(varied, out);
                if let Some(frame) = self.answer_to(place, Some(received(&rival)), &basis, out) {
                    self.below[place].edge.offer_to_rival(rival.rank, frame);
                    self.trace(&basis, out);
                }
            }
        }
        let basis = self.pass_down(joined, out);
        for place in 0..self.below.len() {
            if let Some(frame) = self.answer_to(place, self.below[place].edge.believed().map(received), &basis, out) {
                self.below[place].edge.offer(out.now, frame);
            }
        }
        (self.answered.untraced, self.stale.bands) = (Some(basis), true);
    }

    fn pass_down(&mut self, joined: Joined, out: &mut Outside) -> Basis {
        let lacks_plan = joined.parent().is_none() && self.parent.as_ref().is_some_and(|it| it.lacks_plan(out.now));
        let mut basis = self.computation.pass_down(joined, out);
        basis.coverage.is_half_delivered |= lacks_plan;
        basis
    }

    fn answer_to(&mut self, place: usize, to: Option<Received>, basis: &Basis, out: &Outside) -> Option<Arc<Frame>> {
        // A child's host could not join an answer to another host's frames.
        let is_anothers = |chosen: &Received| !to.as_ref().is_some_and(|to| to.is_from_same_start(chosen));
        if place < self.part.children.len() && self.computation.chosen(place, &basis.joined).any(is_anothers) {
            return None;
        }
        let frame = self.computation.answer_to(place, basis)?;
        Some(Arc::new(Frame { timing_ms: Frame::timing(self.patience(out).0), ..frame }))
    }

    /// Tells each neighbour how far the values that it sends may move before they matter.
    pub(super) fn share_bands(&mut self, out: &mut Outside) {
        (self.stale.bands, self.bands_due) = (false, out.now + TICK);
        let children = self.below[..self.part.children.len()].iter().map(|child| child.edge.allowed()).collect();
        let Some(wishes) = self.computation.bands(self.parent.as_ref().map_or(&[], Edge::allowed), children, out)
        else {
            return;
        };
        for (below, wish) in self.below.iter_mut().zip(&wishes.below) {
            if let Some(wish) = wish {
                tell(&mut below.edge, wish, out);
            }
        }
        if let Some(parent) = self.parent.as_mut().filter(|_| self.answered.parent.is_some()) {
            tell(parent, &wishes.parent, out);
        }
    }

    /// Keeps the choice on offer, and traces the answer on offer, if they have now been sent.
    pub(super) fn note_what_was_sent(&mut self, out: &mut Outside) {
        if self.parent.as_ref().is_some_and(Edge::has_sent_offer)
            && let Some((id, view)) = self.computation.keep_choice(out)
        {
            out.capture.note(out.now, &self.part, id, &view.frames, None);
        }
        let is_sent = |_: &mut Basis| self.below.iter().any(|below| below.edge.has_sent_offer());
        if let Some(basis) = self.answered.untraced.take_if(is_sent) {
            self.trace(&basis, out);
        }
    }

    fn trace(&self, basis: &Basis, out: &mut Outside) {
        self.computation.trace_answer(basis, out);
        out.capture.note(out.now, &self.part, basis.id, &basis.joined.own_view().frames, basis.joined.parent());
    }
}

fn tell(edge: &mut Edge, bands: &[Band], out: &Outside) {
    let Some((distort, heard)) = out.distortion.zip(edge.believed()) else { return edge.wish(bands) };
    edge.wish(&Vec::from_iter(heard.frame.rows.words.iter().zip(bands).map(|(&word, &band)| distort(word, band))));
}
