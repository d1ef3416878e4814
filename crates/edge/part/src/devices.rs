//! The two ends of a gateway's part: frames of its own readings come in, and commands go out.
//!
//! An output is *local* if it needs nothing from the parent. Its command comes from a pass down with no answer, and so from the
//! newest readings, even if those are also on their way up for the sake of other outputs.

use poletop_engine::{Evaluator, dependents};
use poletop_plan::{CellId, Circuit, Command, Duty, Input, Lane, Rows};
use poletop_protocol::past::Spell;
use poletop_protocol::{Frame, leaf};

use crate::{Basis, Computation};

/// What one pass down makes of a gateway's outputs.
pub struct Commands {
    /// What is known of the cut. It has no rows, and its places are those of the duty's outputs.
    pub cut: Frame,
    pub orders: Vec<Order>,
}

#[derive(Clone)]
pub struct Order {
    /// Its place in the duty.
    pub output: usize,
    pub command: Command,
    /// Whether the rules cannot be trusted for it, as for want of a reading.
    pub is_marked: bool,
    /// Whether it could depend on a schedule of this gateway, other than by way of the parent.
    pub reads_rows: bool,
    /// For a timer: since when its atom has held, if it does.
    pub spell: Option<Spell>,
    /// For a timer: its command in the newest moment of the past.
    pub latest: Option<Command>,
}

/// By output, whether it is local; and whether any that is not could depend on a reading that stops at the gateway.
pub fn find_local(duty: &Duty, circuit: &Circuit) -> (Vec<bool>, bool) {
    let reached_from = |sources: Vec<CellId>| {
        let cells = dependents(circuit, &sources);
        circuit.setpoints.iter().map(move |&cell| cells[cell as usize])
    };
    let from_parent = circuit.from_parent.iter().map(|field| field.cell).collect();
    let is_local = Vec::from_iter(reached_from(from_parent).map(|is_reached| !is_reached));
    let stopping = (0..).zip(duty.inputs.iter()).filter(|(_, input)| input.lane == duty.depth).map(|(cell, _)| cell);
    let has_own_lane = reached_from(stopping.collect()).zip(&is_local).any(|(is_reached, local)| is_reached && !local);
    (is_local, has_own_lane)
}

pub fn find_readers_of_rows(duty: &Duty, circuit: &Circuit) -> Vec<bool> {
    let rows = (0..).zip(duty.inputs.iter()).filter(|(_, input)| input.is_scheduled).map(|(cell, _)| cell);
    let cells = dependents(circuit, &Vec::from_iter(rows));
    circuit.setpoints.iter().map(|&cell| cells[cell as usize]).collect()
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
            reads_rows: rules.reads_rows[output],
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
