//! The pass down.
//!
//! The parent's answer names one of our choices for each lane that goes above us, and is joined with exactly those. The
//! readings that stop here come from the newest view, so local news gets a local answer. Together that is one cut.

use std::sync::Arc;

use poletop_plan::{CellId, Lane, Revision};
use poletop_protocol::order::Proof;
use poletop_protocol::past::Since;
use poletop_protocol::{Dates, Frame, Instant, Remote, Stir, Strays, Trace};
use smallvec::{SmallVec, smallvec};

use crate::below::Kind;
use crate::grounds::Grounds;
use crate::replay::{Pasts, restarted_at, watched_until};
use crate::{Computation, Coverage, Node, Received, View};

/// What a part's own news counts for in its answers. A twin that lacks some cannot make up for it with that of other branches.
const OWN_NEWS: u32 = 1 << 10;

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
    dates: Dates,
    grounds: Grounds,
    /// The owner may add what it knows of a parent that gave no answer.
    pub coverage: Coverage,
    left_for: Revision,
    rewired_after: Revision,
    shares_rows: bool,
    shares_far_rows: bool,
    strayed_without: u32,
    watched: Option<Instant>,
    restarted: Option<Instant>,
    news: u32,
    moves: u16,
    proofs: SmallVec<[Proof; 1]>,
    pub(crate) pasts: Pasts,
}

impl Joined {
    /// That of the readings which stop at this part.
    pub fn own_view(&self) -> &View {
        &self.views[self.views.len() - 1]
    }

    pub(crate) fn view_of(&self, lane: Lane) -> &View {
        &self.views[usize::from(lane)]
    }

    /// For a gateway: those of the frames of its own readings that are in the cut.
    pub fn ids_of_readings(&self) -> impl Iterator<Item = u64> {
        self.views.iter().flat_map(|view| view.frames.iter().flatten()).map(|it| it.frame.id)
    }

    pub fn parent(&self) -> Option<Remote> {
        self.parent.as_ref().map(Received::remote)
    }
}

impl Computation {
    /// Whether any reading stops here, as all do at the root. A gateway's count only if they are joined with answers.
    pub fn has_own_lane(&self) -> bool {
        self.rules.has_own_lane
    }

    /// Whether every choice that this answer names is kept.
    pub fn can_join(&self, answer: &Frame) -> bool {
        self.lanes_up().all(|lane| self.answered_in(answer, lane).is_some())
    }

    fn lanes_up(&self) -> impl Iterator<Item = usize> + use<> {
        let lanes = self.rules.circuit.to_parent.iter().fold(0_u32, |bits, field| bits | 1 << field.lane);
        (0..usize::from(self.rules.depth)).filter(move |lane| lanes >> lane & 1 == 1)
    }

    fn answered_in(&self, answer: &Frame, lane: usize) -> Option<Arc<View>> {
        match *answer.answers.get(lane)? {
            0 if self.rules.are_a_gateways() => Some(Arc::new(View::of_no_readings(&self.rules, answer.as_of()))),
            name => self.choices.named(name).cloned(),
        }
    }

    /// Takes the choice that the parent answered for each lane that goes above us, and the newest view for the rest.
    ///
    /// There is no answer at the root, or if the parent cannot be reached. Whatever needs nothing from above is then
    /// still computed, and the rest is marked.
    pub fn join(&mut self, parent: Option<Received>, now: Instant) -> Result<Joined, Unusable> {
        let newest = self.view.clone().ok_or(Unusable::Late)?;
        let mut views: SmallVec<_> = smallvec![newest; usize::from(self.rules.depth) + 1];
        if let Some(Received { frame, .. }) = &parent {
            for lane in self.lanes_up() {
                views[lane] = self.answered_in(frame, lane).ok_or(Unusable::Late)?;
            }
            if now - frame.oldest >= self.rules.timing.lease() {
                return Err(Unusable::Late);
            }
            self.choices.note_answer_to(&frame.answers);
        }
        let rows = parent.as_ref().map(|parent| &parent.frame.rows);
        self.circuit.evaluator.set_parent(rows).map_err(|_| Unusable::Malformed)?;
        Ok(Joined { views, parent })
    }

    /// Gives the circuit the views of the last [join](Computation::join), and works out how old and how complete an answer
    /// from them is.
    pub fn pass_down(&mut self, joined: Joined, node: &mut impl Node) -> Basis {
        let (rules, now, views, parent) = (&self.rules, node.now(), &joined.views, joined.parent.as_ref());
        let (view_of, above) = (|lane| &*views[usize::from(lane)], parent.map(|it| &*it.frame));
        self.circuit.load(view_of, node);
        let id = node.next_number();
        self.down.partial.follow_answer(rules, view_of, parent);
        let own = self.circuit.premature_steps(views, above, false, now);
        self.down.premature.follow_places((|it| &it.premature, own), rules, view_of, parent);
        self.down.strays.follow_places((|it| &it.strays.places, Vec::new()), rules, view_of, parent);

        let orphaned = if rules.are_a_gateways() { 0 } else { Frame::ORPHANED.saturating_mul(rules.depth.into()) };
        let (mut dates, mut news, mut coverage) = match above {
            Some(frame) => (frame.dates(), frame.news, Coverage::of(frame)),
            None => (
                Dates::at(now),
                0,
                Coverage {
                    missing: orphaned,
                    lacks: if orphaned > 0 { u32::MAX } else { 0 },
                    unreached: orphaned,
                    ..Coverage::default()
                },
            ),
        };
        let mut moves = above.map_or(0, |frame| frame.moves);
        let own = joined.own_view();
        if own.has_refused {
            node.note_malformed();
        }
        let views_up = || rules.circuit.to_parent.iter().map(|field| view_of(field.lane));
        if self.has_own_lane() || parent.is_none() {
            // The parent has counted what we told it that we lack. A gateway compares these counts from site to site.
            let with_own = |count: fn(&Coverage) -> u32| {
                let told = views_up().map(|it| count(&it.coverage)).min().filter(|_| parent.is_some()).unwrap_or(0);
                count(&coverage).saturating_add(count(&own.coverage).saturating_sub(told)).max(count(&own.coverage))
            };
            let (missing, unreached) = (with_own(|it| it.missing), with_own(|it| it.unreached));
            coverage = Coverage { missing, unreached, ..coverage.and(own.coverage) };
            news = news.wrapping_add(own.news.wrapping_mul(if parent.is_some() { OWN_NEWS } else { 1 }));
            (dates, moves) = (dates.and(own.dates), moves.wrapping_add(own.moves));
        }
        // The parent's age covers these too, but our own knowledge does not rest on its word.
        dates = views_up().map(|view| view.dates).fold(dates, Dates::and);
        let proofs = self.proofs(own, above);
        let pasts = self.circuit.replay.as_mut().map(|it| it.down(views, above, dates, now)).unwrap_or_default();
        let (watched, restarted) = (watched_until(views, above), restarted_at(views, above));
        let left_for =
            views.iter().map(|it| it.left_for()).chain(above.map(|it| it.left_for)).min().unwrap_or_default();
        let rewired_after =
            views.iter().map(|it| it.rewired_after()).chain(above.map(|it| it.rewired_after)).max().unwrap_or_default();
        let strayed_without =
            views.iter().map(|it| it.strayed_without()).fold(above.map_or(0, |it| it.strays.unreached), u32::max);
        let shares_rows = views.iter().any(|it| it.shares_rows()) || above.is_some_and(|it| it.shares_rows);
        let has_far_rows = |it: &Frame| if rules.are_a_gateways() { it.shares_far_rows } else { it.shares_rows };
        let shares_far_rows = views.iter().any(|it| it.shares_rows_of_sites(rules)) || above.is_some_and(has_far_rows);
        let grounds = self.circuit.grounds(view_of, above, true);
        Basis {
            id,
            joined,
            dates,
            grounds,
            coverage,
            left_for,
            rewired_after,
            shares_rows,
            shares_far_rows,
            strayed_without,
            watched,
            restarted,
            news,
            moves,
            proofs,
            pasts,
        }
    }

    /// The parent's go on as they are. Without those, its own view gives the lanes above too, but lacks the rest of their gateways.
    fn proofs(&self, own: &View, above: Option<&Frame>) -> SmallVec<[Proof; 1]> {
        let mut proofs = SmallVec::from_iter(above.iter().flat_map(|frame| &frame.proofs).cloned());
        if let Some(proof) = &own.proof {
            let in_lane = |lane: usize| Proof { lane: lane as Lane, digest: None, ..proof.clone() };
            proofs.extend(self.lanes_up().filter(|_| above.is_none()).map(in_lane));
            proofs.extend(self.has_own_lane().then(|| proof.clone()));
        }
        proofs
    }

    /// The answer of the last pass down for one child or gateway. It is `None` for a site that is not in the cut, since that
    /// has no choice to join an answer with. A gateway is told so, since its outputs may not need its own readings.
    pub fn answer_to(&mut self, place: usize, basis: &Basis) -> Option<Frame> {
        let below = &self.rules.below[place];
        let (mut answers, mut stirs) = (SmallVec::new(), SmallVec::<[Stir; 1]>::new());
        for lane in below.lanes().map(usize::from) {
            let chosen = basis.joined.views[lane].frames[place].as_ref();
            if chosen.is_none() && below.kind == Kind::Site {
                return None;
            }
            answers.resize(lane, 0);
            answers.push(chosen.map_or(0, Received::name));
            stirs.resize(lane, Stir::default());
            stirs.push(chosen.and_then(|it| it.frame.stirs.get(lane)).copied().unwrap_or_default());
        }
        Some(Frame {
            stirs,
            answers,
            rows: self.circuit.evaluator.rows_down(place),
            past: basis.pasts.children.get(place).cloned().unwrap_or_default(),
            ..self.frame_about(self.rules.circuit.children[place].down.iter().map(|field| field.cell), basis)
        })
    }

    /// All that the last pass down says of these cells, but for their contents.
    pub(crate) fn frame_about(&self, cells: impl Iterator<Item = CellId> + Clone, basis: &Basis) -> Frame {
        let witnessed =
            basis.pasts.witnesses.as_ref().map(|it| it.of_cells(cells.clone().enumerate(), basis.dates.oldest));
        Frame {
            edition: self.rules.edition,
            partial: self.down.partial.of_cells(cells.clone()),
            premature: self.down.premature.of_cells(cells.clone()),
            strays: Strays::new(basis.strayed_without, self.down.strays.of_cells(cells.clone())),
            watched: basis.watched.map(|until| Since::new(until, basis.dates.oldest)),
            restarted: basis.restarted.map(|at| Since::new(at, basis.dates.oldest)),
            left_for: basis.left_for,
            rewired_after: basis.rewired_after,
            shares_rows: basis.shares_rows,
            shares_far_rows: basis.shares_far_rows,
            witnessed: witnessed.unwrap_or_default(),
            slow: basis.grounds.of_cells(basis.dates, cells),
            news: basis.news,
            moves: basis.moves,
            proofs: basis.proofs[..].into(),
            ..basis.coverage.frame(basis.id, basis.dates.oldest)
        }
    }

    /// To be called once for each pass down that any answer is sent from.
    pub fn trace_answer(&self, Basis { id, joined, .. }: &Basis, node: &mut impl Node) {
        let Some(part) = self.number else { return };
        let has_own_readings = self.has_own_lane() || joined.parent.is_none();
        let children = || if has_own_readings { joined.own_view().remotes() } else { Vec::new() };
        node.trace(|| Trace::Chose { part, choice: *id, children: children() });
        node.trace(|| Trace::Answered { answer: *id, lane: self.rules.depth, parent: joined.parent() });
    }
}
