//! The pass down.
//!
//! The parent's answer names one of our choices for each lane that goes above us, and is joined with exactly those. The
//! readings that stop here come from the newest view, so local news gets a local answer. Together that is one cut.

use std::sync::Arc;

use poletop_plan::Lane;
use poletop_protocol::past::{Past, Since};
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant, Remote, Stir, Trace, Unread};
use smallvec::{SmallVec, smallvec};

use crate::replay::{Replay, restarted_at, watched_until};
use crate::{Computation, Coverage, Node, Received, Sight, View};

/// An answer of the parent, or none, with the views that make one cut with it.
#[derive(Clone)]
pub struct Joined {
    /// By lane, from the root's to our own.
    views: SmallVec<[Arc<View>; 4]>,
    parent: Option<Received>,
}

/// Why an answer of the parent cannot be joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unusable {
    /// It is too old, or names a choice that is not kept.
    Late,
    Malformed,
}

/// One pass down, apart from the rows that each child gets.
pub struct Basis {
    /// That of each of its answers.
    pub id: u64,
    pub joined: Joined,
    oldest: Instant,
    /// The owner may add what it knows of a parent that gave no answer.
    pub coverage: Coverage,
    unread: Unread,
    watched: Option<Instant>,
    restarted: Option<Instant>,
    news: u32,
    route: u64,
    /// For each child and gateway, unless no timer depends on the part.
    pasts: Vec<Past>,
}

impl Joined {
    /// That of the readings which stop at this part.
    pub fn own_view(&self) -> &View {
        &self.views[self.views.len() - 1]
    }

    pub fn parent(&self) -> Option<Remote> {
        self.parent.as_ref().map(Received::remote)
    }
}

impl Computation {
    /// Whether any reading stops here, as all do at the root.
    pub fn has_own_lane(&self) -> bool {
        self.part.parent.is_none() || self.below.iter().any(|below| below.lanes >> self.part.depth != 0)
    }

    /// Whether every choice that this answer names is kept.
    pub fn can_join(&self, answer: &Frame) -> bool {
        self.part.circuit.to_parent.iter().all(|field| self.answered_in(answer, field.lane.into()).is_some())
    }

    fn answered_in(&self, answer: &Frame, lane: usize) -> Option<&Arc<View>> {
        let name = *answer.answers.get(lane)?;
        self.choices.iter().rfind(|choice| choice.name == name).map(|choice| &choice.view)
    }

    /// Takes the choice that the parent answered for each lane that goes above us, and the newest view for the rest.
    ///
    /// There is no answer at the root, or if the parent cannot be reached. Whatever needs nothing from above is then
    /// still computed, and the rest is marked.
    pub fn join(&mut self, parent: Option<Received>, now: Instant) -> Result<Joined, Unusable> {
        let newest = self.view.clone().ok_or(Unusable::Late)?;
        let mut views: SmallVec<_> = smallvec![newest; usize::from(self.part.depth) + 1];
        if let Some(Received { frame, .. }) = &parent {
            for lane in self.part.circuit.to_parent.iter().map(|field| usize::from(field.lane)) {
                views[lane] = self.answered_in(frame, lane).ok_or(Unusable::Late)?.clone();
            }
            if now - frame.oldest >= LEASE {
                return Err(Unusable::Late);
            }
        }
        let rows = parent.as_ref().map(|parent| &parent.frame.rows);
        self.circuit.evaluator.set_parent(rows).map_err(|_| Unusable::Malformed)?;
        Ok(Joined { views, parent })
    }

    /// The same cut, but for the readings that stop here, which are taken from other frames.
    pub fn vary(&self, joined: &Joined, sight: Sight, now: Instant) -> Joined {
        let mut view = View::new(sight, Some(joined.own_view()), &self.part, &self.below, now);
        view.coverage.is_recovering |= joined.own_view().coverage.is_recovering;
        let mut varied = joined.clone();
        varied.views[usize::from(self.part.depth)] = Arc::new(view);
        varied
    }

    /// Gives the circuit the views of the last [join](Computation::join), and works out how old and how complete an answer
    /// from them is.
    pub fn pass_down(&mut self, joined: Joined, node: &mut impl Node) -> Basis {
        let (part, now, views, parent) = (&self.part, node.now(), &joined.views, joined.parent.as_ref());
        let (view_of, above) = (|lane| &*views[usize::from(lane)], parent.map(|it| &*it.frame));
        self.circuit.load(&self.below, view_of, node);
        let id = node.next_number();
        self.down.partial.follow_answer(part, view_of, parent);
        let known = self.circuit.evaluator.cells();
        self.down.ramping.follow_places((|it| &it.ramping, Vec::new()), (part, known), view_of, parent);
        let own = self.circuit.premature_steps(views, above, false, now);
        self.down.premature.follow_places((|it| &it.premature, own), (part, &[]), view_of, parent);

        let orphaned = if part.parent.is_some() { Frame::ORPHANED } else { 0 };
        let (mut oldest, mut news, mut coverage) = match above {
            Some(frame) => (frame.oldest, frame.news, Coverage::of(frame)),
            None => (now, 0, Coverage { missing: orphaned, unreached: orphaned, ..Coverage::default() }),
        };
        let own = joined.own_view();
        let unread_above = above.iter().flat_map(|frame| frame.unread.within(|lane| lane < part.depth));
        let unread = unread_above.chain(own.unread.within(|lane| lane == part.depth || parent.is_none())).collect();
        let views_up = || part.circuit.to_parent.iter().map(|field| view_of(field.lane));
        if self.has_own_lane() || parent.is_none() {
            // The parent has counted what we told it that we lack. A gateway compares these counts from site to site.
            let with_own = |count: fn(&Coverage) -> u32| {
                let told = views_up().map(|it| count(&it.coverage)).min().filter(|_| parent.is_some()).unwrap_or(0);
                count(&coverage).saturating_add(count(&own.coverage).saturating_sub(told)).max(count(&own.coverage))
            };
            let (missing, unreached) = (with_own(|it| it.missing), with_own(|it| it.unreached));
            coverage = Coverage { missing, unreached, ..coverage.and(own.coverage) };
            (oldest, news) = (oldest.min(own.oldest), news.wrapping_add(own.news));
        }
        // The parent's age covers these too, but our own knowledge does not rest on its word.
        oldest = views_up().map(|view| view.oldest).fold(oldest, Instant::min);
        let below = views.iter().flat_map(|view| view.frames.iter().map(Option::as_ref));
        let route = self.down.routes.number(below.chain([parent]), node);
        let replay = |replay: &mut Replay| replay.down(views, above, oldest, now);
        let pasts = self.circuit.replay.as_mut().map(replay).unwrap_or_default();
        let (watched, restarted) = (watched_until(views, above), restarted_at(views, above));
        Basis { id, joined, oldest, coverage, unread, watched, restarted, news, route, pasts }
    }

    /// The frames of a child that are in this cut, one for each lane in which it has any.
    pub fn chosen<'a>(&self, child: usize, joined: &'a Joined) -> impl Iterator<Item = &'a Received> + use<'a> {
        self.below[child].lanes().filter_map(move |lane| joined.views[usize::from(lane)].frames[child].as_ref())
    }

    /// The answer of the last pass down for one child or gateway. It is `None` for a child that is not in the cut, since that
    /// has no choice to join an answer with.
    pub fn answer_to(&mut self, place: usize, basis: &Basis) -> Option<Frame> {
        let (below, views, oldest) = (&self.below[place], &basis.joined.views, basis.oldest);
        let (mut answers, mut stirs) = (SmallVec::new(), SmallVec::<[Stir; 1]>::new());
        for lane in below.lanes().filter(|_| place < self.part.children.len()).map(usize::from) {
            let chosen = views[lane].frames[place].as_ref()?;
            answers.resize(lane, 0);
            answers.push(chosen.name());
            stirs.resize(lane, Stir::default());
            stirs.push(chosen.frame.stirs.get(lane).copied().unwrap_or_default());
        }
        let younger_ms = self.younger_ms(place, basis).unwrap_or_default();
        if !younger_ms.is_empty() {
            // Such a gateway may be waiting for the answer to its own readings, though no command changes.
            let moved =
                |lane: Lane| views[usize::from(lane)].frames[place].as_ref()?.frame.stirs.get(usize::from(lane));
            stirs.extend(below.lanes().map(|lane| moved(lane).copied().unwrap_or_default()));
        }
        Some(Frame {
            younger_ms,
            unread: basis.unread.clone(),
            partial: self.down.partial.of_answer(&self.part, place),
            premature: self.down.premature.of_answer(&self.part, place),
            ramping: self.down.ramping.of_answer(&self.part, place),
            watched: basis.watched.map(|until| Since::new(until, oldest)),
            restarted: basis.restarted.map(|at| Since::new(at, oldest)),
            news: basis.news,
            route: basis.route,
            stirs,
            answers,
            rows: self.circuit.rows_down(place),
            past: basis.pasts.get(place).cloned().unwrap_or_default(),
            ..basis.coverage.frame(basis.id, oldest)
        })
    }

    /// For [`Frame::younger_ms`], if this is a gateway with a state that rests on its own readings alone.
    fn younger_ms(&self, place: usize, basis: &Basis) -> Option<SmallVec<[Option<u16>; 4]>> {
        let outputs = &self.part.gateways[place.checked_sub(self.part.children.len())?].outputs;
        let is_self_contained = |&output: &u32| self.circuit.is_self_contained[output as usize];
        let last = outputs.iter().rposition(is_self_contained)?;
        let taken = |lane| Some(basis.joined.views[usize::from(lane)].frames[place].as_ref()?.frame.oldest);
        let own_oldest = self.below[place].lanes().map(taken).min()??;
        // This node's clock may run a little fast.
        let younger = Frame::timing((own_oldest - basis.oldest).mul_f32(0.998));
        Some(outputs[..=last].iter().map(|output| is_self_contained(output).then_some(younger)).collect())
    }

    /// To be called once for each pass down that any answer is sent from.
    pub fn trace_answer(&self, Basis { id, joined, .. }: &Basis, node: &mut impl Node) {
        let has_own_readings = self.has_own_lane() || joined.parent.is_none();
        let children = || if has_own_readings { joined.own_view().remotes() } else { Vec::new() };
        node.trace(|| Trace::Chose { part: self.number, choice: *id, children: children() });
        node.trace(|| Trace::Answered { answer: *id, lane: self.part.depth, parent: joined.parent() });
    }
}
