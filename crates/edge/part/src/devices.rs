//! The two ends of a gateway's part: frames of its own readings come in, and commands go out.
//!
//! An output is *local* if it needs nothing from the parent. Its command comes from a pass down with no answer, and so from the
//! newest readings, even if those are also on their way up for the sake of other outputs.

use std::collections::BTreeSet;

use poletop_engine::{Evaluator, dependents, is_unread};
use poletop_plan::{CellId, Circuit, Command, Duty, Input, Lane, Rows};
use poletop_protocol::past::Spell;
use poletop_protocol::{Absence, Frame, leaf};

use crate::{Basis, Computation, Rules};

/// What one pass down makes of a gateway's outputs.
pub struct Commands {
    /// What is known of the cut. It has no rows, and its places are those of the duty's outputs.
    pub cut: Frame,
    pub orders: Vec<Order>,
}

pub struct Order {
    /// Its place in the duty.
    pub output: usize,
    pub command: Command,
    /// Whether the rules cannot be trusted for it, as for want of a reading.
    pub is_marked: bool,
    /// For a timer: since when its atom has held, if it does.
    pub spell: Option<Spell>,
    /// For a timer: its command in the newest moment of the past.
    pub latest: Option<Command>,
}

/// By output, whether it is local; and whether any that is not could depend on a reading that stops at the gateway.
pub fn find_local(duty: &Duty, circuit: &Circuit) -> (Vec<bool>, bool) {
    let reached_from = |sources: Vec<CellId>| {
        let cells = dependents(circuit, &sources, &[]);
        circuit.setpoints.iter().map(move |&cell| cells[cell as usize])
    };
    let from_parent = circuit.from_parent.iter().map(|field| field.cell).collect();
    let is_local = Vec::from_iter(reached_from(from_parent).map(|is_reached| !is_reached));
    let stopping = (0..).zip(duty.inputs.iter()).filter(|(_, input)| input.lane == duty.depth).map(|(cell, _)| cell);
    let has_own_lane = reached_from(stopping.collect()).zip(&is_local).any(|(is_reached, local)| is_reached && !local);
    (is_local, has_own_lane)
}

impl Computation {
    pub fn has_local_outputs(&self) -> bool {
        self.rules.is_local.contains(&true)
    }

    /// Whether the cut does without the gateway, though that now has an optional reading for it.
    pub fn lacks_own_reading(&self, basis: &Basis) -> bool {
        let inputs = &self.rules.inputs;
        let is_left_out = |input: &Input| input.is_optional && basis.joined.view_of(input.lane).frames[0].is_none();
        let newest = basis.joined.own_view().frames.iter().flatten();
        let mut own = newest.flat_map(|it| readings(inputs, &it.frame.rows));
        own.any(|(input, words)| words.is_some() && is_left_out(&inputs[input]))
    }

    /// Those of the last pass down: for the local outputs if it had no answer, and else for all the others.
    pub fn commands(&mut self, basis: &Basis) -> Commands {
        let (rules, evaluator) = (&self.rules, &mut self.circuit.evaluator);
        let is_meant = |&output: &usize| rules.is_local[output] == basis.joined.parent().is_none();
        let order = |output: usize| Order {
            output,
            command: evaluator.command(output, &rules.outputs[output].kind),
            is_marked: evaluator.cells()[rules.circuit.setpoints[output] as usize].marked,
            spell: basis.pasts.spells.get(output).copied().flatten(),
            latest: basis.pasts.latest.get(output).cloned().flatten(),
        };
        let orders = (0..rules.outputs.len()).filter(is_meant).map(order).collect();
        Commands { cut: self.frame_about(rules.circuit.setpoints.iter().copied(), basis), orders }
    }
}

/// Each input, by its place in the duty, with its words in a frame of readings.
pub fn readings<'a>(inputs: &'a [Input], rows: &'a Rows) -> impl Iterator<Item = (usize, Option<&'a [i64]>)> {
    leaf::split_readings(rows, inputs.iter().map(|input| input.columns.len())).enumerate()
}

/// With no rows, every reading of the lane is missing.
pub fn set_readings(evaluator: &mut Evaluator, inputs: &[Input], lane: Lane, rows: Option<&Rows>) {
    let silence = Rows::default();
    for (input, words) in readings(inputs, rows.unwrap_or(&silence)).filter(|&(input, _)| inputs[input].lane == lane) {
        evaluator.set_reading(input, words.and_then(leaf::numbers).as_deref());
    }
}

/// The cells of a lane's optional readings that the frame lacks, and that an output which is declared `hold` could depend on.
pub fn unread_inputs(Rules { inputs, circuit, .. }: &Rules, lane: Lane, frame: Option<&Frame>) -> Vec<CellId> {
    let silence = Rows::default();
    let all = readings(inputs, frame.map_or(&silence, |frame| &frame.rows));
    let held = all.filter(|&(place, _)| inputs[place].is_held && inputs[place].lane == lane);
    held.filter(|&(place, words)| is_unread(circuit, place, words)).map(|(place, _)| place as CellId).collect()
}

/// The optional readings that the frame lacks, now or in a timer's past. Only what an output that is declared `hold` could
/// depend on is named.
pub fn find_unread(Rules { inputs, circuit, .. }: &Rules, frame: Option<&Frame>) -> Vec<(Lane, Absence)> {
    let (mut unread, mut gaps, silence) = (Vec::new(), BTreeSet::new(), Rows::default());
    let is_watched = |input: &Input| input.is_timed && input.is_held && input.is_optional;
    for lane in BTreeSet::from_iter(inputs.iter().filter(|input| is_watched(input)).map(|input| input.lane)) {
        let moments = frame.iter().flat_map(|frame| frame.past.of_lane(lane.into()));
        let past = moments.flat_map(|moment| readings(inputs, &moment.rows));
        let past = past.filter(|&(place, _)| is_watched(&inputs[place]) && inputs[place].lane == lane);
        gaps.extend(past.filter(|&(place, words)| is_unread(circuit, place, words)).map(|it| it.0));
    }
    for (place, words) in readings(inputs, frame.map_or(&silence, |frame| &frame.rows)) {
        let input = &inputs[place];
        if input.is_held && is_unread(circuit, place, words) {
            unread.push((input.lane, Absence::of_reading(input)));
        } else if gaps.contains(&place) {
            unread.push((input.lane, Absence::of_gap_in(input)));
        }
    }
    unread
}
