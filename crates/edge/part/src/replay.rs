//! Runs what timers depend on again, on each moment of the [`Past`] that frames carry.
//!
//! It follows the two passes. Going up, each lane's moments are lined up and give the moments for the parent. Going down,
//! each of the parent's moments is joined with just those that it answers, so that it too is one cut.

use std::sync::Arc;

use poletop_engine::{Evaluator, timed_circuit};
use poletop_plan::{CellId, Child, Command, Field, Lane, Memory, Rows, TimerTest};
use poletop_protocol::past::{Cut, Moment, Moments, Past, Picks, Since, Spell, Witnessed, line_up};
use poletop_protocol::timing::{DATING_ERROR, TICK};
use poletop_protocol::{Dates, Frame, Instant};
use smallvec::SmallVec;

use crate::Rules;
use crate::devices::set_readings;
use crate::view::{Said, View};
use crate::witnesses::Witnesses;

pub struct Replay {
    rules: Arc<Rules>,
    /// Of only the steps that timers depend on.
    evaluator: Evaluator,
}

/// What a pass down makes of the past. It is empty if no timer depends on the part.
#[derive(Default)]
pub struct Pasts {
    /// For the answer to each child and gateway.
    pub children: Vec<Past>,
    /// By output.
    pub spells: Vec<Option<Spell>>,
    /// By output: a timer's command in the newest moment.
    pub latest: Vec<Option<Command>>,
    pub witnesses: Option<Witnesses>,
}

/// One moment of a whole answer's past.
struct Then<'a> {
    since: Instant,
    /// By lane.
    cuts: SmallVec<[Option<&'a Cut>; 4]>,
    above: Option<&'a Rows>,
}

/// The lanes in which any of these fields is timed, as a bit for each.
fn timed_lanes(fields: &[Field]) -> u32 {
    fields.iter().filter(|field| field.is_timed).fold(0, |bits, field| bits | 1 << field.lane)
}

/// How many lanes there are up to the last of these.
fn count(lanes: u32) -> usize {
    (u32::BITS - lanes.leading_zeros()) as usize
}

/// The earliest [`Frame::watched`] behind an answer.
pub fn watched_until(views: &[Arc<View>], parent: Option<&Frame>) -> Option<Instant> {
    views.iter().filter_map(|view| view.watched_until()).chain(parent.and_then(Frame::watched_until)).min()
}

/// The latest [`Frame::restarted`] behind an answer.
pub fn restarted_at(views: &[Arc<View>], parent: Option<&Frame>) -> Option<Instant> {
    views.iter().filter_map(|view| view.restarted_at()).chain(parent.and_then(Frame::restarted_at)).max()
}

impl Replay {
    /// `None` if no timer depends on the part.
    pub fn new(rules: &Arc<Rules>, memory: Memory) -> Option<Replay> {
        let circuit = Arc::new(timed_circuit(&rules.circuit, &rules.outputs)?);
        Some(Replay { rules: rules.clone(), evaluator: Evaluator::within(circuit, memory) })
    }

    pub fn take_work(&mut self) -> u64 {
        self.evaluator.take_work()
    }

    /// For the frame of this view.
    pub fn up(&mut self, view: &View, now: Instant) -> (Past, Box<[Witnessed]>) {
        let (rules, mut witnessed) = (self.rules.clone(), Vec::new());
        let lanes = timed_lanes(&rules.circuit.to_parent);
        let of_lane = |lane: usize| {
            let fields = rules.circuit.to_parent.iter().enumerate();
            let cells =
                fields.filter(|(_, it)| it.is_timed && usize::from(it.lane) == lane).map(|(at, it)| (at, it.cell));
            let mut witnesses =
                Witnesses::new(&rules, (|_| view, None), cells.clone().map(|it| it.1), (view.dates.as_of, now));
            let moment = |cut: &Cut| {
                self.load(lane, view, Some(cut));
                witnesses.step_back(&mut self.evaluator, cut.since);
                Moment {
                    since: Since::new(cut.since, view.dates.oldest),
                    rows: self.evaluator.timed_rows_up(lane as Lane),
                }
            };
            let moments = Moments(view.cuts(lane).iter().filter(|_| lanes >> lane & 1 == 1).map(moment).collect());
            witnessed.extend(witnesses.of_cells(cells, view.dates.oldest));
            moments
        };
        let past = if lanes == 0 { Past::Untimed } else { Past::Choices((0..count(lanes)).map(of_lane).collect()) };
        witnessed.sort_unstable_by_key(|it| it.field);
        (past, witnessed.into())
    }

    /// For a pass down that has these dates. There is a view for each lane.
    pub fn down(
        &mut self,
        views: &[Arc<View>],
        parent: Option<&Frame>,
        Dates { oldest, as_of, .. }: Dates,
        now: Instant,
    ) -> Pasts {
        let rules = self.rules.clone();
        let mut answers = vec![(Moments::default(), Vec::<Picks>::new()); rules.circuit.children.len()];
        let (mut spells, mut latest) = (vec![None; rules.outputs.len()], vec![None; rules.outputs.len()]);
        let is_timer = |&output: &usize| rules.outputs[output].kind.is_timer();
        let mut unbroken = Vec::from_iter((0..rules.outputs.len()).filter(is_timer));
        let is_timed = |child: &Child| child.down.iter().any(|field| field.is_timed);
        let children = Vec::from_iter(rules.circuit.children.iter().enumerate().filter(|(_, child)| is_timed(child)));
        let sent = children.iter().flat_map(|(_, child)| &child.down).filter(|it| it.is_timed).map(|it| it.cell);
        let cells = sent.chain(unbroken.iter().map(|&timer| rules.circuit.setpoints[timer]));
        let mut witnesses = Witnesses::new(&rules, (|lane| &*views[usize::from(lane)], parent), cells, (as_of, now));
        for then in self.moments(views, parent, now) {
            if unbroken.is_empty() && children.is_empty() {
                break;
            }
            self.load_moment(views, &then);
            witnesses.step_back(&mut self.evaluator, then.since);
            let since = Since::new(then.since, oldest);
            for &(place, child) in &children {
                let pick = |lane: usize| then.cuts[lane].map_or(u8::MAX, |cut| cut.picks[place]);
                let picked: Picks = (0..count(timed_lanes(&child.up))).map(pick).collect();
                let ((Moments(moments), picks), rows) = (&mut answers[place], self.evaluator.timed_rows_down(place));
                // Most moments begin with a change that this child is not told of.
                if moments.pop_if(|later| later.rows == rows && picks.last() == Some(&picked)).is_none() {
                    picks.push(picked);
                }
                moments.push(Moment { since, rows });
            }
            unbroken.retain(|&timer| {
                let command = self.evaluator.command(timer, &rules.outputs[timer].kind);
                match (&command, &mut spells[timer]) {
                    (Command::Rate(_), spell) => *spell = Some(Spell { since, follows_a_dip: false }),
                    (Command::Next(_), Some(spell)) => spell.follows_a_dip = true,
                    _ => {}
                }
                let holds = matches!(command, Command::Rate(_));
                latest[timer].get_or_insert(command);
                holds
            });
        }

        let to_child = |((moments, picks), child): (_, &Child)| match is_timed(child) {
            true => Past::Answers(moments, picks),
            false => Past::Untimed,
        };
        let children = answers.into_iter().zip(&rules.circuit.children).map(to_child).collect();
        Pasts { children, spells, latest, witnesses: Some(witnesses) }
    }

    /// The step of each of these tests whose timer will start again, by the rule of its gateway, once that hears of the atom's past.
    pub fn refute(
        &mut self,
        mut tests: Vec<TimerTest>,
        views: &[Arc<View>],
        parent: Option<&Frame>,
        now: Instant,
    ) -> Vec<CellId> {
        let (mut refuted, mut held_since) = (Vec::new(), now);
        let watched = watched_until(views, parent).unwrap_or(Instant::NEVER);
        for then in self.moments(views, parent, now) {
            // Lining up can date a dip a little late.
            tests.retain(|test| ((now - held_since + TICK / 2).as_micros() as i64) < test.end);
            if tests.is_empty() || held_since + DATING_ERROR <= watched {
                break;
            }
            self.load_moment(views, &then);
            tests.retain(|test| {
                let holds = self.evaluator.cell(test.atom).count > 0;
                refuted.extend((!holds).then_some(test.step));
                holds
            });
            held_since = then.since;
        }
        refuted
    }

    /// Newest first.
    fn moments<'a>(&self, views: &'a [Arc<View>], parent: Option<&'a Frame>, now: Instant) -> Vec<Then<'a>> {
        let rules = &self.rules;
        let (above, answered, tied) = match parent {
            Some(Frame { past: Past::Answers(moments, picks), oldest, .. }) => {
                let above = moments.0.iter().map(|moment| (moment.since.time(*oldest), &moment.rows));
                (above.collect(), &picks[..], timed_lanes(&rules.circuit.to_parent))
            }
            _ => (Vec::new(), &[][..], 0),
        };
        // The parent's moments say which to take in the lanes that it has read. The other lanes step back by themselves.
        let is_tied = |lane: usize| tied >> lane & 1 == 1;
        let of_lane = |(lane, view): (usize, &Arc<View>)| {
            view.cuts(lane).iter().filter(|_| !is_tied(lane)).map(|cut| cut.since).collect()
        };
        let mut sources: Vec<Vec<Instant>> = views.iter().enumerate().map(of_lane).collect();
        sources.push(above.iter().map(|&(since, _)| since).collect());
        // What depends on the plan's constants alone has one moment, which has always been.
        if sources.iter().all(Vec::is_empty) {
            sources.push(vec![Instant::LONG_AGO]);
        }
        let then = |Cut { since, picks }| {
            let of_parent = usize::from(picks[views.len()]);
            let cut_of = |lane: usize| {
                let pick = if is_tied(lane) { answered.get(of_parent)?.get(lane)? } else { &picks[lane] };
                views[lane].cuts(lane).get(usize::from(*pick))
            };
            Then { since, cuts: (0..views.len()).map(cut_of).collect(), above: above.get(of_parent).map(|it| it.1) }
        };
        line_up(&sources, now).into_iter().map(then).collect()
    }

    fn load_moment(&mut self, views: &[Arc<View>], then: &Then) {
        views.iter().enumerate().for_each(|(lane, view)| self.load(lane, view, then.cuts[lane]));
        if self.evaluator.set_parent(then.above).is_err() {
            self.evaluator.set_parent(None).expect("marks always fit");
        }
    }

    /// Gives the evaluator one lane as it was in this cut. A child or gateway is marked where its past does not reach, or
    /// is malformed, so that nothing is concluded of that time.
    fn load(&mut self, lane: usize, view: &View, cut: Option<&Cut>) {
        let (rules, evaluator) = (&self.rules, &mut self.evaluator);
        for place in (0..view.frames.len()).filter(|&place| rules.below[place].is_timed_in(lane)) {
            let (rows, is_known) = match view.said(place, lane, cut) {
                Said::Rows(rows) => (Some(rows), true),
                // A site that has given its gateway up still has the last frame, and the gateway cannot know which that was.
                Said::Nothing => (None, cut.is_some() || !rules.are_a_gateways()),
                Said::Unknown => (None, false),
            };
            let lane = lane as Lane;
            if !rules.are_a_gateways() {
                let is_set = is_known && evaluator.set_child(place, lane, rows).is_ok();
                if !is_set || !evaluator.has_a_credible_moment(place, lane) {
                    evaluator.mark_child(place, lane);
                }
            } else if is_known {
                set_readings(evaluator, &rules.inputs, lane, rows);
            } else {
                let inputs = (0..rules.inputs.len()).filter(|&input| rules.inputs[input].lane == lane);
                inputs.for_each(|input| evaluator.mark_reading(input));
            }
        }
    }
}
