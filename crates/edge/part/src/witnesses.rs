//! Follows the [witnesses](poletop_engine::Known) of a pass back through the moments of its past.

use std::sync::Arc;

use poletop_engine::{Evaluator, Known, Lean};
use poletop_plan::{CellId, Field, Lane};
use poletop_protocol::past::{Since, Witnessed};
use poletop_protocol::timing::TICK;
use poletop_protocol::{Frame, Instant};

use crate::{Rules, View};

pub struct Witnesses {
    /// Of the cells that come in.
    given: Vec<(CellId, Known)>,
    /// In order. Each has the last stretch of time for which its row is vouched for, in the moments so far.
    followed: Vec<(CellId, Option<Known>)>,
    /// When the last of those began.
    reached: Instant,
    /// Until then every cell is exact.
    exact: Instant,
}

/// What is known of a frame's field at this place, by `now`.
fn known_of(frame: Option<&Frame>, at: usize, now: Instant) -> Known {
    let exact = frame.filter(|it| !it.partial.has(at)).map_or(Instant::LONG_AGO, Frame::as_of).min(now);
    let witnessed = frame.and_then(|frame| {
        let &Witnessed { from, until, may_fall: falls, may_rise: rises, .. } = frame.witnessed_at(at)?;
        let from = from.map(|it| it.time(frame.oldest)).filter(|&from| from > exact).map_or(i64::MIN, |it| it.0);
        Some(Known { exact: exact.0, from, until: until.time(frame.oldest).min(now).0, lean: Lean { falls, rises } })
    });
    witnessed.filter(|it| it.until > it.exact).unwrap_or(Known::exactly(exact.0))
}

impl Witnesses {
    /// For these cells, in a pass that has a view for each lane, and is `as_of` that time.
    pub fn new<'a>(
        rules: &Rules,
        (view_of, parent): (impl Fn(Lane) -> &'a View, Option<&Frame>),
        cells: impl Iterator<Item = CellId>,
        (as_of, now): (Instant, Instant),
    ) -> Witnesses {
        let below = |place: usize, lane| view_of(lane).frames[place].as_ref().map(|it| Arc::as_ref(&it.frame));
        let timed = |fields: &'_ [Field]| Vec::from_iter((0..).zip(fields.iter().copied()).filter(|it| it.1.is_timed));
        let mut given = Vec::new();
        for (place, child) in rules.circuit.children.iter().enumerate() {
            given.extend(timed(&child.up).iter().map(|(at, it)| (it.cell, known_of(below(place, it.lane), *at, now))));
        }
        let inputs = rules.inputs.iter().enumerate().filter(|(_, input)| input.is_timed);
        given.extend(inputs.map(|(at, input)| (at as CellId, known_of(below(0, input.lane), at, now))));
        let from_parent = timed(&rules.circuit.from_parent).into_iter().filter(|_| parent.is_some());
        given.extend(from_parent.map(|(at, field)| (field.cell, known_of(parent, at, now))));

        let exact = given.iter().map(|(_, it)| Instant(it.exact)).fold(as_of, Instant::min);
        let mut followed = Vec::from_iter(cells.map(|cell| (cell, None)));
        followed.sort_unstable_by_key(|it| it.0);
        followed.dedup();
        // Where all that comes in is about as old, there is nothing to gain.
        let reached = if given.iter().any(|(_, it)| it.until > (exact + TICK).0) { now } else { exact };
        Witnesses { given, followed, reached, exact }
    }

    /// The evaluator has the next older moment, which began then.
    pub fn step_back(&mut self, evaluator: &mut Evaluator, since: Instant) {
        let end = self.reached;
        let is_open = |stretch: &Option<Known>| stretch.is_none_or(|it| it.from == end.0);
        self.reached = since.min(end);
        if end <= self.exact || !self.followed.iter().any(|(_, stretch)| is_open(stretch)) {
            return;
        }
        let is_down = self.followed.last().is_some_and(|&(cell, _)| !evaluator.is_up(cell));
        let known = evaluator.witnesses(&self.given, is_down);
        for (cell, stretch) in self.followed.iter_mut().filter(|(_, stretch)| is_open(stretch)) {
            let it = Some(known[*cell as usize]).filter(|it| it.exact < end.0).unwrap_or(Known::exactly(end.0));
            let from = it.from.max(self.reached.0);
            match stretch {
                _ if evaluator.cell(*cell).count != 1 => {}
                None if it.until > from => *stretch = Some(Known { from, until: it.until.min(end.0), ..it }),
                Some(later) if it.until >= end.0 && from <= end.0 => {
                    *later = Known { from, lean: later.lean.or(it.lean), ..*later };
                }
                _ => {}
            }
        }
    }

    /// For a frame with this `oldest`, that has these cells at these places.
    pub fn of_cells(&self, cells: impl Iterator<Item = (usize, CellId)>, oldest: Instant) -> Box<[Witnessed]> {
        let witnessed = |(at, cell): (usize, CellId)| {
            let found = self.followed.binary_search_by_key(&cell, |it| it.0).ok()?;
            let Known { from, until, lean, .. } = self.followed[found].1.filter(|it| it.until > self.exact.0)?;
            let from = (from > self.exact.0).then(|| Since::new(Instant(from), oldest));
            let until = Since::new(Instant(until), oldest);
            Some(Witnessed { field: at as u32, from, until, may_fall: lean.falls, may_rise: lean.rises })
        };
        cells.filter_map(witnessed).collect()
    }
}
