//! One part under each plan of its tree that is in use. All are computed from the one table.
//!
//! A child's frame counts under every plan that expects the same shares of it. Plans that agree on all that the part sends up share
//! one frame, so a change that alters only the way down is whole from its first pass.

use std::sync::Arc;

use poletop_part::{Basis, Computation, Node, Received, Sight, Unusable, View, Wishes};
use poletop_plan::{Band, Part, Revision, Snug};
use poletop_protocol::Frame;
use poletop_protocol::edge::Heard;
use poletop_protocol::host::Host;
use poletop_protocol::plans::{Edition, MOST_PLANS, Revisions};
use poletop_protocol::timing::RETRY;

use super::stand_ins::StandIns;
use crate::Instant;
use crate::outside::Outside;

#[derive(Default)]
pub struct Computations {
    /// In order of revision.
    each: Vec<Live>,
    /// The plans that any gateway below wants answers under, and those that any in the scope does.
    wanted: Revisions,
    in_use: Revisions,
    /// When an answer that has been kept back is to be given after all.
    kept_back_until: Option<Instant>,
}

struct Live {
    part: Arc<Part>,
    computation: Computation,
    stand_ins: StandIns,
    /// Since when a gateway below has wanted it.
    wanted_since: Instant,
    /// Whether the frame on offer to the parent has its choice, and whether that is the outer one.
    offered: Option<Placing>,
    /// The last pass down, which is traced only if any answer is sent.
    untraced: Option<Box<Basis>>,
    /// Whether it was the fullest in that pass. The bands are then its own.
    leads: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Placing {
    Outer,
    Inner,
}

pub fn edition_of(part: &Part) -> Edition {
    Edition::of(part.plan, part.revision)
}

/// The one that lacks the fewest gateways, or else the newest.
fn fullest<'a>(frames: impl Iterator<Item = (usize, &'a Frame)>) -> Option<usize> {
    frames.max_by_key(|(_, frame)| (std::cmp::Reverse(frame.missing), frame.edition)).map(|(at, _)| at)
}

impl Live {
    fn sends_the_same(&self, part: &Part) -> bool {
        self.part.shares == part.shares && self.part.revision.generation() == part.revision.generation()
    }

    fn trace_answer(&mut self, out: &mut Outside) {
        if let Some(basis) = self.untraced.take() {
            self.computation.trace_answer(&basis, out);
            out.capture.note(out.now, &self.part, basis.id, &basis.joined.own_view().frames, basis.joined.parent());
        }
    }

    /// What this plan can use of the table. A child whose frame has other shares is missing, and known to be alive.
    fn see(&mut self, table: &Sight, known: &[Arc<Part>], out: &mut Outside) {
        let (part, mut sight) = (&self.part, table.clone());
        let usable = |place: usize, heard: &Received| {
            let sent_under = |edition| Some(known.iter().rfind(|it| edition_of(it) == edition)?.shares_below(place));
            let frame = heard.frame.with_shares((part.shares_below(place), part.revision), sent_under)?;
            Some(Received { frame: frame.clone(), ..*heard })
        };
        for (place, frame) in sight.frames.iter_mut().enumerate() {
            let Some(heard) = frame.take() else { continue };
            *frame = usable(place, &heard).or_else(|| self.stand_ins.shares(part, place, &heard, out));
            if frame.is_none() {
                sight.coverage.lacks_the_living = true;
                sight.proof.iter_mut().for_each(|proof| proof.digest = None);
            }
        }
        for (place, departure) in sight.departures.iter_mut().enumerate() {
            *departure = departure.take().and_then(|(last, at)| Some((usable(place, &last)?, at)));
        }
        self.computation.see(sight, out.now);
    }
}

impl Computations {
    /// Wakes those of these plans that are not awake, as far as there is memory. It goes on from any that sends the same.
    pub fn wake<'a>(&mut self, parts: impl Iterator<Item = &'a Arc<Part>>, out: &mut Outside) {
        for part in parts {
            let Err(at) = self.each.binary_search_by_key(&edition_of(part), |it| edition_of(&it.part)) else {
                continue;
            };
            if part.bytes_to_run() > out.memory.spare() {
                continue;
            }
            let mut computation = Computation::new(part.clone(), out.memory, out);
            if let Some(same) = self.each.iter().find(|it| it.sends_the_same(part)) {
                computation.go_on_from(&same.computation);
            }
            let (part, stand_ins, wanted_since) = (part.clone(), StandIns::default(), Instant::NEVER);
            let live = Live { part, computation, stand_ins, wanted_since, offered: None, untraced: None, leads: false };
            self.each.make_room(1);
            self.each.insert(at, live);
        }
    }

    pub fn has_own_lane(&self) -> bool {
        self.each.iter().any(|it| it.computation.has_own_lane())
    }

    pub fn take_work(&mut self) -> u64 {
        self.each.iter_mut().map(|it| it.computation.take_work() + it.stand_ins.take_work()).sum()
    }

    /// The newest plan that any gateway below wants.
    pub fn most_wanted(&self) -> Revision {
        self.wanted.last().copied().unwrap_or_default()
    }

    pub fn kept_back_until(&self) -> Instant {
        self.kept_back_until.unwrap_or(Instant::NEVER)
    }

    pub fn forget_what_was_kept_back(&mut self) {
        self.kept_back_until = None;
    }

    pub fn in_use(&self) -> &[Revision] {
        &self.in_use
    }

    /// Gives the table to the newest of the `known` plans, and to each that is wanted below or by the parent's `answer`. A standby may
    /// have had no answer lately, so below the root it also goes by the plans that its children send for.
    pub fn see(&mut self, table: &Sight, known: &[Arc<Part>], answer: Option<&Frame>, out: &mut Outside) {
        let is_wanted = |it: &Revision| table.frames.iter().flatten().any(|heard| heard.frame.wanted.contains(it));
        let revisions = || known.iter().map(|part| part.revision);
        self.wanted = revisions().filter(is_wanted).collect();
        let sent = table.frames.iter().flatten().flat_map(|heard| heard.frame.all());
        let has_a_parent = known.last().is_some_and(|part| part.parent.is_some());
        let is_in_use = |it: &Revision| {
            self.wanted.contains(it)
                || has_a_parent && sent.clone().any(|frame| frame.edition.revision == *it && frame.shares.is_some())
                || answer.is_some_and(|answer| answer.wanted.contains(it))
                || Some(*it) == revisions().next_back()
        };
        self.in_use = revisions().filter(is_in_use).collect();
        // Outputs rest on the oldest, and are to end on the newest.
        while self.in_use.len() > MOST_PLANS {
            let dropped = self.in_use.remove(MOST_PLANS / 2);
            self.wanted.retain(|it| *it != dropped);
        }
        let in_use = self.in_use.clone();
        let parts = || known.iter().filter(|part| in_use.contains(&part.revision));
        self.wake(parts(), out);
        while let Some(at) = self.each.iter().position(|it| parts().all(|part| part.plan != it.part.plan)) {
            // What it has made is on offer until the next pass.
            self.keep_choice_of(at, out);
            self.each.remove(at).trace_answer(out);
        }
        for live in &mut self.each {
            let is_wanted = self.wanted.contains(&live.part.revision);
            live.wanted_since = if is_wanted { live.wanted_since.min(out.now) } else { Instant::NEVER };
            live.see(table, known, out);
        }
    }

    /// The frame for the parent. It names its shares, unless the parent's `answer` shows that the scope has settled on its plan.
    pub fn choose(&mut self, answer: Option<&Frame>, out: &mut Outside) -> Option<Arc<Frame>> {
        let (mut frames, is_settled) = (Vec::new(), |it| answer.is_some_and(|answer| answer.is_settled_on(it)));
        for at in 0..self.each.len() {
            let (live, later) = self.each[at..].split_first_mut()?;
            let is_shared = later.iter().any(|it| it.sends_the_same(&live.part));
            let frame = if is_shared { None } else { live.computation.choose(out) };
            live.offered = frame.is_some().then_some(Placing::Inner);
            let shares = Some(live.part.shares).filter(|_| !is_settled(edition_of(&live.part)));
            frames.extend(frame.map(|frame| (at, Frame { shares, ..frame })));
        }
        let (at, outer) = frames.remove(fullest(frames.iter().map(|(_, frame)| frame).enumerate())?);
        self.each[at].offered = Some(Placing::Outer);
        Some(Arc::new(outer.around(frames.into_iter().map(|(_, frame)| Arc::new(frame)), self.wanted.clone())))
    }

    /// The last frame has been sent, so it may be answered. The first time, this gives the id and the view of its outer choice.
    pub fn keep_choices(&mut self, out: &mut Outside) -> Option<(u64, Arc<View>)> {
        (0..self.each.len()).fold(None, |outer, at| self.keep_choice_of(at, out).or(outer))
    }

    fn keep_choice_of(&mut self, at: usize, out: &mut Outside) -> Option<(u64, Arc<View>)> {
        let Live { part, computation, offered, .. } = &mut self.each[at];
        let (part, placing, (id, view)) = (part.clone(), (*offered)?, computation.keep_choice(out)?);
        out.capture.note(out.now, &part, id, &view.frames, None);
        for same in self.each.iter_mut().filter(|it| it.part.plan != part.plan && it.sends_the_same(&part)) {
            same.computation.remember(out.name_of(id), view.clone(), out.now);
        }
        (placing == Placing::Outer).then_some((id, view))
    }

    /// Takes each choice of a twin's that this answer names. False if no plan can join it.
    pub fn adopt(&mut self, answer: &Arc<Frame>, host: &Host, now: Instant) -> bool {
        let mut can_join = false;
        for Live { part, computation, .. } in &mut self.each {
            let Some(answer) = answer.under(edition_of(part)) else { continue };
            for &name in &answer.answers {
                if !computation.can_join(answer)
                    && let Some((frames, lineup)) = host.recall(name)
                {
                    computation.adopt(name, frames.into_iter().map(|it| it.map(Received::from)).collect(), lineup, now);
                }
            }
            can_join |= computation.can_join(answer);
        }
        can_join
    }

    /// An answer for each child of the table. With none from the parent, that is alive if it `lacks_the_tree`.
    pub fn answers(
        &mut self,
        parent: Option<&Received>,
        lacks_the_tree: bool,
        host: &Host,
        out: &mut Outside,
    ) -> Result<Vec<Option<Arc<Frame>>>, Unusable> {
        let (mut passes, mut failure, newest) = (Vec::new(), Unusable::Late, self.in_use.last().copied());
        for (at, live) in self.each.iter_mut().enumerate() {
            if live.wanted_since == Instant::NEVER && Some(live.part.revision) != newest {
                continue;
            }
            let own =
                parent.and_then(|it| Some(Received { frame: it.frame.under(edition_of(&live.part))?.clone(), ..*it }));
            let lacks_the_plan = lacks_the_tree || parent.is_some() && own.is_none();
            match live.computation.join(own, out.now) {
                Ok(joined) => {
                    let mut basis = live.computation.pass_down(joined, out);
                    basis.coverage.lacks_the_living |= lacks_the_plan;
                    passes.push((at, basis));
                }
                Err(unusable) => failure = unusable,
            }
        }
        self.keep_back_the_unready(&mut passes, out.now);
        let leader = passes.iter().max_by_key(|(at, basis)| (std::cmp::Reverse(basis.coverage.missing), *at));
        let leader = leader.ok_or(failure)?.0;
        let answer = |(place, heard): (usize, Option<&Heard>)| {
            let wanted = heard.map_or(&[][..], |heard| &heard.frame.wanted);
            let least = wanted.first().copied().min(passes.last().map(|(at, _)| self.each[*at].part.revision));
            let mut frames = Vec::with_capacity(passes.len());
            for (at, basis) in &passes {
                let Live { part, computation, .. } = &mut self.each[*at];
                frames.extend((Some(part.revision) >= least).then(|| computation.answer_to(place, basis)).flatten());
            }
            let of_use = frames.iter().enumerate().filter(|(_, it)| wanted.contains(&it.edition.revision));
            let outer = frames.remove(fullest(of_use).or_else(|| fullest(frames.iter().enumerate()))?);
            Some(Arc::new(outer.around(frames.into_iter().map(Arc::new), self.in_use.clone())))
        };
        let answers = host.frames().enumerate().map(answer).collect();
        self.each.iter_mut().enumerate().for_each(|(at, live)| (live.untraced, live.leads) = (None, at == leader));
        passes.into_iter().for_each(|(at, basis)| self.each[at].untraced = Some(Box::new(basis)));
        Ok(answers)
    }

    /// No output takes a plan that is still being delivered while an older one serves it. So each step of that delivery is not worth a note.
    fn keep_back_the_unready(&mut self, passes: &mut Vec<(usize, Basis)>, now: Instant) {
        let served = passes.iter().find(|(_, basis)| !basis.coverage.lacks_the_living).map(|(at, _)| *at);
        passes.retain(|(at, basis)| {
            let until = self.each[*at].wanted_since + RETRY;
            let is_kept_back = basis.coverage.lacks_the_living && served.is_some_and(|it| it < *at) && now < until;
            self.kept_back_until = self.kept_back_until.into_iter().chain(is_kept_back.then_some(until)).min();
            !is_kept_back
        });
    }

    /// Some answer of the last pass down has been sent.
    pub fn trace_answers(&mut self, out: &mut Outside) {
        self.each.iter_mut().for_each(|live| live.trace_answer(out));
    }

    /// As [`Computation::bands`], with the plan that they are for. There are none for a child whose outer frame is of other shares.
    pub fn bands(&mut self, parent: &[Band], host: &Host, out: &mut Outside) -> Option<(Edition, Wishes)> {
        let Live { part, computation, .. } = self.each.iter_mut().max_by_key(|it| it.leads)?;
        let below = Vec::from_iter((0..part.circuit.children.len()).map(|place| host.allowed(place)));
        let mut wishes = computation.bands(parent, below.iter().map(Vec::as_slice).collect(), &[], out)?;
        for ((wish, seen), heard) in wishes.below.iter_mut().zip(&computation.view()?.frames).zip(host.frames()) {
            wish.take_if(|_| seen.as_ref().map(Received::remote) != heard.map(|heard| heard.remote()));
        }
        Some((edition_of(part), wishes))
    }
}
