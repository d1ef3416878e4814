//! When the slow samples that each cell rests on were taken.
//!
//! Say that one rule trips a latch on a quick sensor, and another resets it on a meter that reports every five minutes. A report may act
//! only once, so the reset waits for the next. The trip must not. So a command, or a row with no values, rests only on the rules
//! that give it just now. Any other cell rests on all that it reads.

use poletop_plan::{Cell, CellId, Circuit, Step, Word};
use smallvec::SmallVec;

use crate::derive::{Cells, Scratch, derive};

/// Any measure of time that rises.
pub type Taken = i64;
/// For a cell with no slow sample behind it.
pub const ON_NO_SLOW_SAMPLE: Taken = Taken::MAX;

pub struct Grounds<'a> {
    pub circuit: &'a Circuit,
    /// Those of the pass up, or of both. They are up to date.
    pub cells: &'a [Cell],
    pub up_cells: usize,
    pub scratch: &'a mut Scratch,
    /// By cell.
    pub taken: Vec<Taken>,
}

impl<'a> Grounds<'a> {
    /// Works out every step's from those of the cells that are given.
    pub fn follow(&mut self) {
        let mut cell = 0;
        while cell < self.cells.len() {
            let steps = self.steps_from(cell as CellId);
            let count = steps.first().map_or(1, |step| step.cycle.max(1) as usize);
            if let Some(cycle) = steps.get(..count) {
                let of_all = cycle.iter().flat_map(Step::reads).map(|read| self.taken[read as usize]).min();
                let of_all = of_all.unwrap_or(ON_NO_SLOW_SAMPLE);
                let is_a_flag = self.cells[cell].count == 1 && self.cells[cell].words.is_empty();
                let of_its_rules = (is_a_flag && of_all < ON_NO_SLOW_SAMPLE).then(|| self.of_row(cell as CellId, &[]));
                self.taken[cell..][..count]
                    .fill(of_its_rules.flatten().filter(|_| cycle[0].cycle == 0).unwrap_or(of_all));
            }
            cell += count;
        }
    }

    /// That of the rule which gives the row on the latest samples, if any gives it. Where one rule has several bindings that do,
    /// it is the earliest of them, so that a feeder's meters act together and not one by one.
    pub fn of_row(&mut self, cell: CellId, row: &[Word]) -> Option<Taken> {
        let Some(step) = self.steps_from(cell).first().filter(|step| step.cycle == 0) else {
            return self.cells[cell as usize].rows().any(|it| it == row).then_some(self.taken[cell as usize]);
        };
        // Shares do not say which rules gave them, and count as one.
        let mut givers: SmallVec<[(Option<u32>, Taken); 4]> = SmallVec::new();
        for &share in &step.shares {
            givers.extend(self.of_row(share, row).map(|taken| (None, taken)));
        }
        self.scratch.fuel.begin_step();
        for derivation in &step.derivations {
            let (template, mut gives_it) = (&self.circuit.templates[derivation.template as usize], false);
            _ = derive(template, derivation, Cells { earlier: self.cells, own: &[] }, self.scratch, |given| {
                gives_it |= given == row;
                0
            });
            let taken = derivation.reads().map(|read| self.taken[read as usize]).fold(ON_NO_SLOW_SAMPLE, Taken::min);
            givers.extend(gives_it.then_some((Some(derivation.template), taken)));
        }
        givers.sort_unstable();
        let of_rule = |givers: &[(_, Taken)]| {
            let needs_none = givers[givers.len() - 1].1 == ON_NO_SLOW_SAMPLE;
            if needs_none { ON_NO_SLOW_SAMPLE } else { givers[0].1 }
        };
        givers.chunk_by(|one, other| one.0 == other.0).map(of_rule).max()
    }

    /// The step that computes this cell, and the rest of its pass. There are none if the cell is given.
    fn steps_from(&self, cell: CellId) -> &'a [Step] {
        let (cell, circuit) = (cell as usize, self.circuit);
        let first_down = self.up_cells + circuit.from_parent.len();
        let (steps, first) = match cell < self.up_cells {
            true => (&circuit.up, self.up_cells - circuit.up.len()),
            false => (&circuit.down, first_down),
        };
        cell.checked_sub(first).map_or(&[], |at| &steps[at..])
    }
}
