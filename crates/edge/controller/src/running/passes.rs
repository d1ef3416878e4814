//! Carries frames between a part's edges and its computation.

use std::sync::Arc;

use poletop_part::{Computation, Coverage, Received, Sight, Unusable};
use poletop_plan::Band;
use poletop_protocol::Frame;
use poletop_protocol::edge::{Heard, Rhythm};
use poletop_protocol::host::Choice;

use super::Running;
use crate::Instant;
use crate::outside::Outside;

fn received(heard: &Heard) -> Received {
    Received { sender: heard.host, boot: heard.boot, frame: heard.frame.clone() }
}

impl Running {
    /// It is to be put back. `None` if there is no memory for one.
    pub(super) fn take_computation(&mut self, out: &mut Outside) -> Option<Box<Computation>> {
        self.computation.take().or_else(|| {
            let has_room = self.part.bytes_to_run() <= out.memory.spare();
            has_room.then(|| Box::new(Computation::new(self.part.clone(), out.memory, out)))
        })
    }

    /// Holds an answer of the parent if it can be used: each choice that it names is this host's, or one that a twin has shared.
    pub(super) fn consider(&mut self, answer: Heard, out: &mut Outside) {
        let Some(mut computation) = self.take_computation(out) else { return };
        self.adopt_choices(&answer.frame, &mut computation, out.now);
        match &mut self.parent {
            Some(parent) if computation.can_join(&answer.frame) => parent.take(answer),
            Some(parent) => parent.refuse(&answer),
            None => {}
        }
        self.computation = Some(computation);
    }

    /// Gives the computation each choice of a twin's that this answer names.
    pub(super) fn adopt_choices(&self, answer: &Frame, computation: &mut Computation, now: Instant) {
        for &name in &answer.answers {
            if !computation.can_join(answer)
                && let Some((frames, lineup)) = self.host.recall(name)
            {
                computation.adopt(name, frames.into_iter().map(|it| it.map(received)).collect(), lineup, now);
            }
        }
    }

    /// The parent's answer, if that has yet to be passed down.
    pub(super) fn new_answer(&self) -> Option<&Frame> {
        let frame = &self.parent.as_ref()?.answer()?.frame;
        (Some(Arc::as_ptr(frame)) != self.answered.as_ref().map(Arc::as_ptr)).then_some(frame)
    }

    /// Gives the computation the table, and works out the rhythm from the round trips as they now are.
    pub(super) fn look(&mut self, computation: &mut Computation, out: &Outside) {
        let frames = self.host.frames().map(|heard| heard.map(received)).collect();
        let coverage = Coverage { lacks_the_living: self.host.lacks_the_living(out.now), ..Coverage::default() };
        let depth = self.host.ways().map(|(hop, descent)| hop + descent).max().unwrap_or_default();
        let departures = self.host.departures().map(|it| it.map(|(last, at)| (received(last), *at))).collect();
        computation.see(Sight { frames, departures, coverage, depth }, out.now);
        computation.see_courses(self.host.twins_courses(out.now));
        if self.is_in_use(out.now) {
            let rhythm = match &self.parent {
                Some(parent) => parent.rhythm_below(&out.links),
                None => Some(Rhythm::at_root(self.part.timing, self.host.ways(), Some(self.host.rhythm()), out.now)),
            };
            if let Some(rhythm) = rhythm {
                self.host.set_rhythm(rhythm);
            }
        }
    }

    /// Offers the parent a frame of the newest view.
    pub(super) fn report(&mut self, computation: &mut Computation, out: &mut Outside) {
        let offer = computation.choose(out).filter(|offer| !self.keeps_to_itself(&offer.frame, out.now));
        if let Some((parent, offer)) = self.parent.as_mut().zip(offer) {
            parent.offer(offer.frame);
        }
    }

    /// The choice on offer has been sent, so the answer to it may come here or to a twin.
    pub(super) fn keep_choice(&mut self, out: &mut Outside) {
        let Some((id, view)) = self.computation.as_mut().and_then(|computation| computation.keep_choice(out)) else {
            return;
        };
        out.capture.note(out.now, &self.part, id, &view.frames, None);
        if let Some(course) = self.computation.as_ref().and_then(|computation| computation.course_up()) {
            self.host.share_course(course, &out.links);
        }
        if let Some(lineup) = view.lineup(self.part.depth) {
            let frames = view.frames.iter().map(|frame| frame.as_ref().map(Received::remote));
            self.host.share(Choice::new(id, frames, lineup), out.now);
        }
    }

    /// Offers each child its answer. A part that `is_alone` does without its parent's.
    pub(super) fn answer(&mut self, computation: &mut Computation, is_alone: bool, has_news: bool, out: &mut Outside) {
        let is_new = self.new_answer().is_some();
        let held = self.parent.as_ref().filter(|_| !is_alone).and_then(|parent| parent.answer());
        self.answered = held.map(|it| it.frame.clone());
        let parent = if is_alone { None } else { self.best_answer(computation, out).as_ref().map(received) };
        if parent.is_none() && self.parent.is_some() && !is_alone {
            return;
        }
        match computation.join(parent, out.now) {
            Ok(joined) => {
                let basis = computation.pass_down(joined, out);
                let lacks_plan = is_alone && self.parent.as_ref().is_some_and(|parent| parent.lacks_plan(out.now));
                let marked = |it: Frame| Arc::new(Frame { lacks_the_living: it.lacks_the_living || lacks_plan, ..it });
                self.host.offer((0..).map(|place| computation.answer_to(place, &basis).map(marked)), has_news, out.now);
                self.host.offer_course(computation.course_down(&basis));
                self.untraced = Some(Box::new(basis));
            }
            Err(Unusable::Late) => out.counters.late_answers += u64::from(is_new),
            Err(Unusable::Malformed) => out.counters.malformed += 1,
        }
    }

    /// Some answer of the last pass down has been sent.
    pub(super) fn trace_answer(&mut self, out: &mut Outside) {
        if let Some((basis, computation)) = self.untraced.take().zip(self.computation.as_ref()) {
            computation.trace_answer(&basis, out);
            out.capture.note(out.now, &self.part, basis.id, &basis.joined.own_view().frames, basis.joined.parent());
        }
    }

    /// Tells each neighbour how far the values that it sends may move before they matter.
    pub(super) fn share_bands(&mut self, computation: &mut Computation, out: &mut Outside) {
        let above = self.allowed_by_parent().unwrap_or_default();
        let below = Vec::from_iter((0..self.part.circuit.children.len()).map(|place| self.host.allowed(place)));
        let Some(mut wishes) = computation.bands(&above, below.iter().map(Vec::as_slice).collect(), out) else {
            return;
        };
        for (wish, heard) in wishes.below.iter_mut().zip(self.host.frames()) {
            distort(wish.as_deref_mut().unwrap_or_default(), heard, out);
        }
        for (place, wish) in wishes.below.iter().enumerate() {
            if let Some(wish) = wish {
                self.host.wish(place, wish, out.now);
            }
        }
        if let Some(parent) = self.parent.as_mut().filter(|_| self.answered.is_some()) {
            distort(&mut wishes.parent, parent.answer(), out);
            parent.wish(&wishes.parent);
        }
    }
}

/// See [`Controller::distort_bands`](crate::Controller::distort_bands).
fn distort(bands: &mut [Band], heard: Option<&Heard>, out: &Outside) {
    if let Some((distortion, heard)) = out.distortion.zip(heard) {
        bands.iter_mut().zip(&heard.frame.rows.words).for_each(|(band, &word)| *band = distortion(word, *band));
    }
}
