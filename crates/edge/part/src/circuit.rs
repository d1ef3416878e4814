//! The part's evaluator, and which frames it has been given. Only frames that differ from those are given again.

use std::sync::Arc;

use poletop_engine::{Evaluator, self_contained_states};
use poletop_plan::{CellId, Lane, Leaf, Memory, Part, Rows, TimerTest};
use poletop_protocol::{Frame, Instant, leaf};

use crate::replay::Replay;
use crate::{Below, Node, View};

pub struct Circuit {
    part: Arc<Part>,
    pub evaluator: Evaluator,
    /// `None` if no timer depends on the part.
    pub replay: Option<Replay>,
    /// By output: whether it is a state that could depend on no readings but those of its own gateway.
    pub is_self_contained: Vec<bool>,
    /// For each child and gateway, and then for each lane.
    loaded: Vec<Option<Arc<Frame>>>,
}

impl Circuit {
    pub fn new(part: Arc<Part>, memory: Memory) -> Circuit {
        let loaded = vec![None; (part.children.len() + part.gateways.len()) * (usize::from(part.depth) + 1)];
        Circuit {
            evaluator: Evaluator::within(part.clone(), memory),
            replay: Replay::new(&part, memory),
            is_self_contained: self_contained_states(&part),
            part,
            loaded,
        }
    }

    /// Gives the evaluator each lane from the view that `view_of` picks for it. A malformed frame counts as silence.
    pub fn load<'a>(&mut self, below: &[Below], view_of: impl Fn(Lane) -> &'a View, node: &mut impl Node) {
        let (part, evaluator) = (&self.part, &mut self.evaluator);
        for ((place, below), loaded) in
            below.iter().enumerate().zip(self.loaded.chunks_mut(usize::from(part.depth) + 1))
        {
            for lane in below.lanes() {
                let frame = view_of(lane).frames[place].as_ref().map(|heard| &heard.frame);
                if frame.map(Arc::as_ptr) == loaded[usize::from(lane)].as_ref().map(Arc::as_ptr) {
                    continue;
                }
                loaded[usize::from(lane)] = frame.cloned();
                let rows = frame.map(|frame| &frame.rows);
                if let Some(gateway) = place.checked_sub(part.children.len()) {
                    set_readings(evaluator, part, &part.gateways[gateway], lane, rows.unwrap_or(&Rows::default()));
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
        let tests = Vec::from_iter(self.part.circuit.timer_tests.iter().copied().filter(is_true));
        let replay = self.replay.as_mut().filter(|_| !tests.is_empty());
        replay.map(|replay| replay.refute(tests, views, parent, now)).unwrap_or_default()
    }

    /// For a child its cells, and for a gateway its commands.
    pub fn rows_down(&mut self, place: usize) -> Rows {
        let Some(gateway) = place.checked_sub(self.part.children.len()) else { return self.evaluator.rows_down(place) };
        let outputs = self.part.gateways[gateway].outputs.iter();
        leaf::encode_commands(outputs.map(|&output| self.evaluator.command(output as usize)))
    }

    /// Each frame that is built counts as a few cells.
    pub fn take_work(&mut self) -> u64 {
        match self.evaluator.take_work() + self.replay.as_mut().map_or(0, Replay::take_work) {
            0 => 0,
            cells => cells + 4 * self.loaded.len() as u64,
        }
    }
}

/// Each of a gateway's inputs, by its place in the part, with its words in the gateway's frame.
pub fn readings<'a>(
    part: &'a Part,
    gateway: &'a Leaf,
    rows: &'a Rows,
) -> impl Iterator<Item = (usize, Option<&'a [i64]>)> {
    let inputs = || gateway.inputs.iter().map(|&input| input as usize);
    inputs().zip(leaf::split_readings(rows, inputs().map(|input| part.inputs[input].columns.len())))
}

pub fn set_readings(evaluator: &mut Evaluator, part: &Part, gateway: &Leaf, lane: Lane, rows: &Rows) {
    for (input, words) in readings(part, gateway, rows).filter(|&(input, _)| part.inputs[input].lane == lane) {
        evaluator.set_reading(input, words.and_then(leaf::numbers).as_deref());
    }
}
