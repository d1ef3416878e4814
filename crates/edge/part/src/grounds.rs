//! Carries the times at which slow samples were [taken](Frame::taken) through a circuit, from the frames that come in to those that go out.

use poletop_engine::Taken;
use poletop_plan::{CellId, Lane};
use poletop_protocol::{Dates, Frame, Instant, SlowSamples};

use crate::View;
use crate::circuit::Circuit;

const _: () = assert!(poletop_engine::ON_NO_SLOW_SAMPLE == Instant::NEVER.0);

/// By cell. It is empty if there is no slow sample.
pub struct Grounds(Vec<Taken>);

impl Grounds {
    /// For a frame that has these dates, and is about these cells.
    pub fn of_cells(&self, dates: Dates, cells: impl Iterator<Item = CellId>) -> SlowSamples {
        SlowSamples::new(dates, cells.map_while(|cell| self.0.get(cell as usize)).map(|&taken| Instant(taken)))
    }
}

impl Circuit {
    /// The views have been loaded.
    pub fn grounds<'a>(&mut self, view_of: impl Fn(Lane) -> &'a View, above: Option<&Frame>, is_down: bool) -> Grounds {
        let rules = &self.rules;
        if (0..=rules.depth).all(|lane| !view_of(lane).has_slow_samples) && above.is_none_or(|it| it.slow.fields() == 0)
        {
            return Grounds(Vec::new());
        }
        let below = |place: usize, lane, at| Some(view_of(lane).frames[place].as_ref()?.frame.taken(at).0);
        let mut given = Vec::new();
        for (place, child) in rules.circuit.children.iter().enumerate() {
            given
                .extend(child.up.iter().enumerate().filter_map(|(at, it)| Some((it.cell, below(place, it.lane, at)?))));
        }
        given.extend(
            rules.inputs.iter().enumerate().filter_map(|(at, it)| Some((at as CellId, below(0, it.lane, at)?))),
        );
        given.extend(
            rules.circuit.from_parent.iter().enumerate().filter_map(|(at, it)| Some((it.cell, above?.taken(at).0))),
        );
        Grounds(self.evaluator.grounds(&given, is_down.then_some(&rules.outputs)))
    }
}
