//! Runs the steps of one pass, in order.

use std::ops::Range;

use poletop_plan::{Cell, Circuit, Step};

use crate::command::is_within;
use crate::derive::{Cells, Marked, Scratch, derive};
use crate::merge::Merger;

pub struct Pass<'a> {
    pub circuit: &'a Circuit,
    pub steps: &'a [Step],
    pub earlier: &'a [Cell],
    /// What the pass is given, then one cell for each step.
    pub own: &'a mut [Cell],
    pub scratch: &'a mut Scratch,
}

impl Pass<'_> {
    /// Runs one step, or the cycle that starts there, and returns the step after.
    pub fn run_from(&mut self, step: usize) -> usize {
        let cycle = self.steps[step].cycle as usize;
        if cycle == 0 {
            self.update(step);
        } else {
            self.settle(step..step + cycle);
        }
        step + cycle.max(1)
    }

    /// Starts from nothing, so that rows cannot keep each other alive. Sweeps go back and forth, because a fact may
    /// have to travel either way along a chain.
    fn settle(&mut self, cycle: Range<usize>) {
        let first = self.own.len() - self.steps.len();
        self.own[first..][cycle.clone()].fill(Cell::default());
        while self.sweep(cycle.clone()) && self.sweep(cycle.clone().rev()) {}
    }

    fn sweep(&mut self, steps: impl Iterator<Item = usize>) -> bool {
        steps.fold(false, |changed, step| self.update(step) | changed)
    }

    /// Whether the step's cell changed.
    pub fn update(&mut self, step: usize) -> bool {
        let cell = self.evaluate(&self.steps[step]).unwrap_or_else(|Marked| Cell::mark());
        let slot = &mut self.own[self.own.len() - self.steps.len() + step];
        let changed = *slot != cell;
        *slot = cell;
        changed
    }

    fn evaluate(&mut self, step: &Step) -> Result<Cell, Marked> {
        let cells = Cells { earlier: self.earlier, own: self.own };
        let mut merger = Merger::new(&self.circuit.merges[step.merge as usize]);
        for share in step.shares.iter().map(|&share| cells.get(share)) {
            if share.marked {
                return Err(Marked);
            }
            share.rows().for_each(|row| merger.add_share(row));
        }
        for derivation in &step.derivations {
            let template = &self.circuit.templates[derivation.template as usize];
            derive(template, derivation, cells, self.scratch, |row| merger.add_row(row))?;
        }
        if !step.whole {
            return Ok(merger.into_share());
        }
        let ranges = &self.circuit.merge_ranges[step.merge as usize];
        merger.into_whole().ok().filter(|cell| cell.rows().all(|row| is_within(ranges, row))).ok_or(Marked)
    }
}
