//! The part's evaluator, and which frames it has been given. Only frames that differ from those are given again.

use std::sync::Arc;

use poletop_engine::Evaluator;
use poletop_plan::{CellId, Lane, Memory, TimerTest};
use poletop_protocol::{Frame, Instant};

use crate::below::Kind;
use crate::devices::set_readings;
use crate::replay::Replay;
use crate::{Node, Rules, View};

pub struct Circuit {
    pub rules: Arc<Rules>,
    pub evaluator: Evaluator,
    /// `None` if no timer depends on the part.
    pub replay: Option<Box<Replay>>,
    /// For each place, and then for each lane.
    loaded: Vec<Option<Arc<Frame>>>,
}

impl Circuit {
    pub fn new(rules: Arc<Rules>, memory: Memory) -> Circuit {
        Circuit {
            evaluator: Evaluator::within(rules.circuit.clone(), memory),
            replay: Replay::new(&rules, memory).map(Box::new),
            loaded: vec![None; rules.below.len() * (usize::from(rules.depth) + 1)],
            rules,
        }
    }

    /// Gives the evaluator each lane from the view that `view_of` picks for it. A malformed frame counts as silence.
    pub fn load<'a>(&mut self, view_of: impl Fn(Lane) -> &'a View, node: &mut impl Node) {
        let (rules, evaluator) = (&self.rules, &mut self.evaluator);
        let by_place = self.loaded.chunks_mut(usize::from(rules.depth) + 1);
        for ((place, below), loaded) in rules.below.iter().enumerate().zip(by_place) {
            for lane in below.lanes() {
                let frame = view_of(lane).frames[place].as_ref().map(|heard| &heard.frame);
                if frame.map(Arc::as_ptr) == loaded[usize::from(lane)].as_ref().map(Arc::as_ptr) {
                    continue;
                }
                loaded[usize::from(lane)] = frame.cloned();
                let rows = frame.map(|frame| &frame.rows);
                if below.kind == Kind::Devices {
                    set_readings(evaluator, &rules.inputs, lane, rows);
                } else if evaluator.set_child(place, lane, rows).is_err() {
                    node.note_malformed();
                    evaluator.set_child(place, lane, None).expect("the compiler encoded these rows");
                }
            }
        }
    }

    /// The steps whose test of a timer is true only because its gateway has yet to hear of a dip. The views have been loaded.
    pub fn premature_steps(
        &mut self,
        views: &[Arc<View>],
        parent: Option<&Frame>,
        is_up: bool,
        now: Instant,
    ) -> Vec<CellId> {
        let evaluator = &mut self.evaluator;
        let is_true = |test: &TimerTest| {
            (!is_up || evaluator.is_up(test.step))
                && evaluator.cell(test.timer).words[..] == [test.end]
                && evaluator.cell(test.atom).count > 0
        };
        let tests = Vec::from_iter(self.rules.circuit.timer_tests.iter().copied().filter(is_true));
        let replay = self.replay.as_mut().filter(|_| !tests.is_empty());
        replay.map(|replay| replay.refute(tests, views, parent, now)).unwrap_or_default()
    }

    /// Each frame that is built counts as a few cells.
    pub fn take_work(&mut self) -> u64 {
        match self.evaluator.take_work() + self.replay.as_mut().map_or(0, |replay| replay.take_work()) {
            0 => 0,
            cells => cells + 4 * self.loaded.len() as u64,
        }
    }
}
