//! Carries frames between a part's edges and its computation.

use std::sync::Arc;

use poletop_part::{Coverage, Node, Received, Sight, Unusable};
use poletop_plan::Band;
use poletop_protocol::Frame;
use poletop_protocol::edge::{Heard, Rhythm};
use poletop_protocol::host::Choice;
use poletop_protocol::timing::{RETRY, TICK};

use super::{Computations, Running, edition_of};
use crate::outside::Outside;

/// So many are kept, for as many ticks.
const EARLY_ANSWERS: usize = 3;

impl Running {
    /// Holds an answer of the parent if it can be used: each choice that it names is this host's, or one that a twin has shared.
    pub(super) fn consider(&mut self, answer: Heard, out: &mut Outside) {
        let computation = self.computation.get_or_insert_default();
        computation.wake(self.plans.iter().filter(|part| answer.frame.under(edition_of(part)).is_some()), out);
        let can_join = computation.adopt(&answer.frame, &self.host, out.now);
        let Some(parent) = &mut self.parent else { return };
        if can_join {
            return parent.take_if_in_order(answer, &out.links);
        }
        parent.refuse(&answer);
        if self.host.is_used(out.now) {
            self.early_answers.drain(..self.early_answers.len().saturating_sub(EARLY_ANSWERS - 1));
            self.early_answers.push(answer);
        }
    }

    /// An answer may overtake the mirror of the choice that it names.
    pub(super) fn reconsider(&mut self, out: &Outside) {
        let Some((parent, computation)) = self.parent.as_mut().zip(self.computation.as_mut()) else { return };
        for answer in std::mem::take(&mut self.early_answers) {
            if out.now - answer.came > TICK * EARLY_ANSWERS as u32 || !parent.prefers(&answer, &out.links) {
                continue;
            }
            match computation.adopt(&answer.frame, &self.host, out.now) {
                true => parent.take_if_in_order(answer, &out.links),
                false => self.early_answers.push(answer),
            }
        }
    }

    /// The parent's answer, if that has yet to be passed down.
    pub(super) fn new_answer(&self) -> Option<&Frame> {
        let frame = &self.parent.as_ref()?.answer()?.frame;
        (Some(Arc::as_ptr(frame)) != self.answered.as_ref().map(Arc::as_ptr)).then_some(frame)
    }

    fn fresh_answer(&self, out: &Outside) -> Option<&Frame> {
        let frame = &*self.parent.as_ref()?.answer()?.frame;
        (out.now - frame.oldest < self.lease()).then_some(frame)
    }

    /// Gives the computation the table, and works out the rhythm from the round trips as they now are.
    pub(super) fn look(&mut self, computation: &mut Computations, out: &mut Outside) {
        let frames = self.host.frames().map(|heard| heard.map(Received::from)).collect();
        let coverage = Coverage { lacks_the_living: self.host.lacks_the_living(), ..Coverage::default() };
        let depth = self.host.ways().map(|(hop, descent)| hop + descent).max().unwrap_or_default();
        let departures = self.host.departures().map(|it| it.map(|(last, at)| (last.into(), *at))).collect();
        let proof = Some(self.host.proof(out.now));
        computation.see(
            &Sight { frames, departures, coverage, depth, proof },
            &self.plans,
            self.fresh_answer(out),
            out,
        );
        self.unserved.want(computation.most_wanted(), out.now);
        if self.is_in_use(out.now) {
            let rhythm = match &self.parent {
                Some(parent) => parent.rhythm_below(&out.links),
                None => Some(Rhythm::at_root(
                    self.part.timing.of_frames(),
                    self.host.ways(),
                    Some(self.host.rhythm()),
                    out.now,
                )),
            };
            if let Some(rhythm) = rhythm {
                self.host.set_rhythm(rhythm);
            }
        }
    }

    /// Offers the parent a frame of the newest view.
    pub(super) fn report(&mut self, computation: &mut Computations, out: &mut Outside) {
        let offer =
            computation.choose(self.fresh_answer(out), out).filter(|frame| !self.keeps_to_itself(frame, out.now));
        if let Some((parent, offer)) = self.parent.as_mut().zip(offer) {
            parent.offer(offer);
        }
    }

    /// The choice on offer has been sent, so the answer to it may come here or to a twin.
    pub(super) fn keep_choice(&mut self, out: &mut Outside) {
        let Some((id, view)) = self.computation.as_mut().and_then(|computation| computation.keep_choices(out)) else {
            return;
        };
        self.host.owe_a_mark(&out.links);
        if let Some(lineup) = view.lineup(self.part.depth) {
            let frames = view.frames.iter().map(|frame| frame.as_ref().map(Received::remote));
            let is_a_twins = |name: &u64| *name != 0 && name.wrapping_sub(out.name_of(0)) > id;
            let is_current = |answer: &&Heard| out.now - answer.came < RETRY;
            let answer = self.parent.as_ref().and_then(|parent| parent.answer()).filter(is_current);
            let keeps_to_a_twin = answer.is_some_and(|it| it.frame.answers.iter().any(is_a_twins));
            self.host.share(Choice::new(id, frames, lineup), keeps_to_a_twin, out.now);
        }
    }

    /// Offers each child its answer. A part that `is_alone` does without its parent's.
    pub(super) fn answer(&mut self, computation: &mut Computations, is_alone: bool, has_news: bool, out: &mut Outside) {
        let is_new = self.new_answer().is_some();
        computation.forget_what_was_kept_back();
        let held = self.parent.as_ref().filter(|_| !is_alone).and_then(|parent| parent.answer());
        self.answered = held.map(|it| it.frame.clone());
        let parent = if is_alone { None } else { self.best_answer(computation, out).as_ref().map(Received::from) };
        if parent.is_none() && self.parent.is_some() && !is_alone {
            return;
        }
        let lacks_plan = is_alone && self.parent.as_ref().is_some_and(|parent| parent.lacks_plan(out.now));
        match computation.answers(parent.as_ref(), lacks_plan, &self.host, out) {
            Ok(answers) => {
                self.host.offer(answers.into_iter(), has_news, out.now);
                self.host.note_that_answers_prove_its_table(is_alone || computation.has_own_lane());
            }
            Err(Unusable::Late) => out.counters.late_answers += u64::from(is_new),
            Err(Unusable::Malformed) => out.counters.malformed += 1,
        }
    }

    /// Tells each neighbour how far the values that it sends may move before they matter.
    pub(super) fn share_bands(&mut self, computation: &mut Computations, out: &mut Outside) {
        let above = self.allowed_by_parent().unwrap_or_default();
        let Some((edition, mut wishes)) = computation.bands(&above, &self.host, out) else { return };
        for (wish, heard) in wishes.below.iter_mut().zip(self.host.frames()) {
            distort(wish.as_deref_mut().unwrap_or_default(), heard, out);
        }
        for (place, wish) in wishes.below.iter().enumerate() {
            if let Some(wish) = wish {
                self.host.wish(place, wish, out.now);
            }
        }
        if let Some(parent) =
            self.parent.as_mut().filter(|_| self.answered.as_ref().is_some_and(|it| it.edition == edition))
        {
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
