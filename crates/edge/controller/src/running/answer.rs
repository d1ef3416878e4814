//! The pass down.
//!
//! The parent's answer names one of our choices for each lane that goes above us, and is joined with exactly those. The
//! readings that stop here come from the newest view, so local news gets a local answer. Together that is one cut.

use std::sync::Arc;

use poletop_plan::Lane;
use poletop_protocol::edge::{Heard, Post};
use poletop_protocol::past::{Past, Since};
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant, Remote, Silence, Stir, Trace, Unread};
use smallvec::{SmallVec, smallvec};

use super::Running;
use super::replay::{Replay, restarted_at, watched_until};
use super::view::View;
use crate::outside::Outside;

/// By lane, from the root's to our own.
type Views = SmallVec<[Arc<View>; 4]>;

/// What the last answer was made from.
#[derive(Default)]
pub struct Answered {
    pub parent: Option<Heard>,
    pub was_orphaned: bool,
    /// It is traced only if it is sent.
    untraced: Option<Basis>,
}

/// One pass down, apart from the rows that each child gets.
struct Basis {
    id: u64,
    views: Views,
    parent: Option<Remote>,
    oldest: Instant,
    missing: u32,
    unreached: u32,
    is_half_delivered: bool,
    has_a_straggler: bool,
    unread: Unread,
    watched: Option<Instant>,
    restarted: Option<Instant>,
    is_frail: bool,
    is_recovering: bool,
    silence: Silence,
    news: u32,
    route: u64,
    /// For each child and gateway, unless no timer depends on the part.
    pasts: Vec<Past>,
}

impl Running {
    /// Whether any reading stops here, as all do at the root.
    pub(super) fn has_own_lane(&self) -> bool {
        self.parent.is_none() || self.below.iter().any(|below| below.lanes >> self.part.depth != 0)
    }

    /// Whether no host of the parent can be reached, and its last answer is stale. Setpoints that need nothing from
    /// above are then still served, and the rest go to their fail-safes.
    pub(super) fn is_orphaned(&self, now: Instant) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.is_vain() && parent.fresh(now).is_none())
    }

    pub(super) fn parents_answer(&self, now: Instant) -> Option<&Heard> {
        self.parent.as_ref()?.believed().filter(|_| !self.is_orphaned(now))
    }

    /// Offers each child and gateway its answer.
    pub(super) fn answer(&mut self, view: &Arc<View>, out: &mut Outside) {
        let parent = self.parents_answer(out.now).cloned();
        let is_new = !super::view::is_same(parent.as_ref(), self.answered.parent.as_ref());
        (self.answered.parent, self.answered.was_orphaned) = (parent.clone(), self.is_orphaned(out.now));
        let Some(views) = self.views_for(parent.as_ref(), view, out.now) else {
            return out.counters.late_answers += u64::from(is_new && parent.is_some());
        };
        if self.circuit.evaluator.set_parent(parent.as_ref().map(|parent| &parent.frame.rows)).is_err() {
            return out.counters.malformed += 1;
        }

        self.below.iter_mut().for_each(|below| below.edge.withdraw());
        for place in 0..self.part.children.len() {
            for rival in Vec::from_iter(self.below[place].edge.rivals(out.now).cloned()) {
                self.answer_rival(place, &rival, views.clone(), out);
            }
        }
        let basis = self.load(views, out);
        for place in 0..self.below.len() {
            let believed = self.below[place].edge.believed().cloned();
            if let Some(frame) = self.frame_for(place, believed.as_ref(), &basis, out) {
                self.below[place].edge.offer(out.now, frame);
            }
        }
        (self.answered.untraced, self.stale.bands) = (Some(basis), true);
    }

    /// The view to use for each lane: the choice that the parent answered for lanes that go above us, and the newest
    /// for the rest. `None` if there is no answer yet, or it is too old to use.
    fn views_for(&self, parent: Option<&Heard>, newest: &Arc<View>, now: Instant) -> Option<Views> {
        let mut views: Views = smallvec![newest.clone(); usize::from(self.part.depth) + 1];
        let Some(Heard { frame, .. }) = parent else {
            return (self.parent.is_none() || self.is_orphaned(now)).then_some(views);
        };
        for lane in self.part.circuit.to_parent.iter().map(|field| usize::from(field.lane)) {
            let id = *frame.answers.get(lane)?;
            views[lane] = self.choices.iter().rfind(|choice| choice.id == id)?.view.clone();
        }
        (now - frame.oldest < LEASE).then_some(views)
    }

    /// A host that is not believed may still be the only one that some gateways hear. It gets the answer that it would
    /// have had, which is as good a cut as any.
    fn answer_rival(&mut self, place: usize, rival: &Heard, mut views: Views, out: &mut Outside) {
        let own = &mut views[usize::from(self.part.depth)];
        let mut frames = own.frames.clone();
        frames[place] = Some(rival.clone());
        let mut view = View::new(frames, Some(own), &self.part, &self.below, out);
        view.is_recovering |= own.is_recovering;
        *own = Arc::new(view);
        let basis = self.load(views, out);
        if let Some(frame) = self.frame_for(place, Some(rival), &basis, out) {
            self.below[place].edge.offer_to_rival(rival.rank, frame);
            self.trace(&basis, out);
        }
    }

    /// Gives the circuit these views, and works out how old and how complete an answer from them is.
    fn load(&mut self, views: Views, out: &mut Outside) -> Basis {
        self.circuit.load(&self.below, |lane| &views[usize::from(lane)], &mut out.counters);
        let (id, parent) = (out.links.next_number(), self.answered.parent.as_ref());
        self.partial.1.follow_answer(&self.part, |lane| &views[usize::from(lane)], parent);
        self.ramping.1.follow_places(
            (|it| &it.ramping, Vec::new()),
            (&self.part, self.circuit.evaluator.cells()),
            |lane| &views[usize::from(lane)],
            parent,
        );
        let own = self.circuit.premature_steps(&views, parent.map(|it| &*it.frame), false, out.now);
        self.premature.1.follow_places(
            (|it| &it.premature, own),
            (&self.part, &[]),
            |lane| &views[usize::from(lane)],
            parent,
        );
        let (mut oldest, mut missing, mut news) = match parent {
            Some(Heard { frame, .. }) => (frame.oldest, frame.missing, frame.news),
            None => (out.now, if self.parent.is_some() { Frame::ORPHANED } else { 0 }, 0),
        };
        let mut unreached = parent.map_or(missing, |parent| parent.frame.unreached);
        let lacks_plan = || self.parent.as_ref().is_some_and(|edge| edge.lacks_plan(out.now));
        let mut is_half_delivered = parent.map_or_else(lacks_plan, |parent| parent.frame.is_half_delivered);
        let mut has_a_straggler = parent.is_some_and(|parent| parent.frame.has_a_straggler);
        let (depth, mut is_frail) = (self.part.depth, parent.is_some_and(|parent| parent.frame.is_frail));
        let mut is_recovering = parent.is_some_and(|parent| parent.frame.is_recovering);
        let mut silence = parent.map_or(Silence::Long, |parent| parent.frame.silence);
        let above = parent.iter().flat_map(|parent| parent.frame.unread.within(|lane| lane < depth));
        let is_own = |lane| lane == depth || parent.is_none();
        let unread = above.chain(views[usize::from(depth)].unread.within(is_own)).collect();
        let views_up = || self.part.circuit.to_parent.iter().map(|field| &*views[usize::from(field.lane)]);
        if self.has_own_lane() || parent.is_none() {
            let own = &views[usize::from(self.part.depth)];
            // The parent has counted what we told it that we lack. A gateway compares these counts from site to site.
            let with_own = |above: u32, count: fn(&View) -> u32| {
                let told = views_up().map(count).min().filter(|_| parent.is_some()).unwrap_or(0);
                above.saturating_add(count(own).saturating_sub(told)).max(count(own))
            };
            (missing, unreached) = (with_own(missing, |it| it.missing), with_own(unreached, |it| it.unreached));
            news = news.wrapping_add(own.news);
            (oldest, is_frail, silence) = (oldest.min(own.oldest), is_frail || own.is_frail, silence.max(own.silence));
            is_half_delivered |= own.is_half_delivered;
            has_a_straggler |= own.has_a_straggler;
            is_recovering |= own.is_recovering;
        }
        // The parent's age covers these too, but our own knowledge does not rest on its word.
        oldest = views_up().map(|view| view.oldest).fold(oldest, Instant::min);
        let below = views.iter().flat_map(|view| view.frames.iter().map(Option::as_ref));
        let route = self.routes.1.number(below.chain([parent]), &mut out.links);
        let replay = |replay: &mut Replay| replay.down(&views, parent.map(|it| &*it.frame), oldest, out.now);
        let pasts = self.circuit.replay.as_mut().map(replay).unwrap_or_default();
        Basis {
            id,
            watched: watched_until(&views, parent.map(|it| &*it.frame)),
            restarted: restarted_at(&views, parent.map(|it| &*it.frame)),
            views,
            parent: parent.map(Heard::remote),
            oldest,
            missing,
            unreached,
            is_half_delivered,
            has_a_straggler,
            unread,
            is_frail,
            is_recovering,
            silence,
            news,
            route,
            pasts,
        }
    }

    /// The answer for one child or gateway. It is `None` for a child's host whose frames are not the ones in the cut,
    /// since that host could not join the answer with them.
    fn frame_for(&mut self, place: usize, to: Option<&Heard>, basis: &Basis, out: &Outside) -> Option<Arc<Frame>> {
        let below = &self.below[place];
        let (mut answers, mut stirs) = (SmallVec::new(), SmallVec::<[Stir; 1]>::new());
        for lane in below.lanes().filter(|_| place < self.part.children.len()).map(usize::from) {
            let chosen =
                basis.views[lane].frames[place].as_ref().filter(|it| to.is_some_and(|to| to.is_from_same_start(it)))?;
            answers.resize(lane, 0);
            answers.push(chosen.frame.id);
            stirs.resize(lane, Stir::default());
            stirs.push(chosen.frame.stirs.get(lane).copied().unwrap_or_default());
        }
        let Basis {
            id,
            oldest,
            missing,
            unreached,
            is_half_delivered,
            has_a_straggler,
            is_frail,
            is_recovering,
            silence,
            news,
            route,
            ..
        } = *basis;
        let timing_ms = Frame::timing(self.patience(out).0);
        let younger_ms = self.younger_ms(place, basis).unwrap_or_default();
        if !younger_ms.is_empty() {
            // Such a gateway may be waiting for the answer to its own readings, though no command changes.
            let moved =
                |lane: Lane| basis.views[usize::from(lane)].frames[place].as_ref()?.frame.stirs.get(usize::from(lane));
            stirs.extend(below.lanes().map(|lane| moved(lane).copied().unwrap_or_default()));
        }
        let rows = self.circuit.rows_down(place);
        Some(Arc::new(Frame {
            id,
            oldest,
            younger_ms,
            missing,
            unreached,
            is_half_delivered,
            has_a_straggler,
            unread: basis.unread.clone(),
            is_frail,
            is_recovering,
            silence,
            partial: self.partial.1.of_answer(&self.part, place),
            watched: basis.watched.map(|until| Since::new(until, oldest)),
            restarted: basis.restarted.map(|at| Since::new(at, oldest)),
            premature: self.premature.1.of_answer(&self.part, place),
            ramping: self.ramping.1.of_answer(&self.part, place),
            news,
            route,
            timing_ms,
            stirs,
            answers,
            rows,
            past: basis.pasts.get(place).cloned().unwrap_or_default(),
        }))
    }

    /// For [`Frame::younger_ms`], if this is a gateway with a state that rests on its own readings alone.
    fn younger_ms(&self, place: usize, basis: &Basis) -> Option<SmallVec<[Option<u16>; 4]>> {
        let outputs = &self.part.gateways[place.checked_sub(self.part.children.len())?].outputs;
        let is_self_contained = |&output: &u32| self.circuit.is_self_contained[output as usize];
        let last = outputs.iter().rposition(is_self_contained)?;
        let taken = |lane| Some(basis.views[usize::from(lane)].frames[place].as_ref()?.frame.oldest);
        let own_oldest = self.below[place].lanes().map(taken).min()??;
        // This node's clock may run a little fast.
        let younger = Frame::timing((own_oldest - basis.oldest).mul_f32(0.998));
        Some(outputs[..=last].iter().map(|output| is_self_contained(output).then_some(younger)).collect())
    }

    /// Traces the answer on offer, if it has now been sent to anyone.
    pub(super) fn trace_answer(&mut self, out: &mut Outside) {
        let is_sent = |_: &mut Basis| self.below.iter().any(|below| below.edge.has_sent_offer());
        if let Some(basis) = self.answered.untraced.take_if(is_sent) {
            self.trace(&basis, out);
        }
    }

    fn trace(&self, basis: &Basis, out: &mut Outside) {
        let (part, Basis { id, parent, .. }, lane): (_, _, Lane) = (self.number, basis, self.part.depth);
        let own = &basis.views[usize::from(lane)];
        let children = || if self.has_own_lane() || parent.is_none() { own.remotes() } else { Vec::new() };
        out.trace(|| Trace::Chose { part, choice: *id, children: children() });
        out.capture.note(out.now, &self.part, *id, &own.frames, *parent);
        out.trace(|| Trace::Answered { answer: *id, lane, parent: *parent });
    }
}
