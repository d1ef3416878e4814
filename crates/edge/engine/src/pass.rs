//! Runs the steps of one pass, in order.

use std::collections::VecDeque;
use std::ops::Range;

use poletop_plan::{Cell, Circuit, Mode, Step};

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

    /// Starts from nothing, so that rows cannot keep each other alive. Each step runs once, and again only when a cell
    /// that it reads has changed.
    fn settle(&mut self, cycle: Range<usize>) {
        let first = self.own.len() - self.steps.len();
        self.own[first..][cycle.clone()].fill(Cell::default());
        let readers = Readers::within(&self.steps[cycle.clone()], self.earlier.len() + first + cycle.start);
        let (mut waiting, mut is_waiting) = (VecDeque::from_iter(0..cycle.len()), vec![true; cycle.len()]);
        while let Some(at) = waiting.pop_front() {
            is_waiting[at] = false;
            if self.update(cycle.start + at) {
                waiting.extend(readers.of(at).filter(|&reader| !std::mem::replace(&mut is_waiting[reader], true)));
            }
        }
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
            let gives_shares = matches!(template.mode, Mode::LookUp { .. });
            let add = |row: &[_]| if gives_shares { merger.add_share(row) } else { merger.add_row(row) };
            derive(template, derivation, cells, self.scratch, add)?;
        }
        if !step.whole {
            return Ok(merger.into_share());
        }
        let ranges = &self.circuit.merge_ranges[step.merge as usize];
        merger.into_whole().ok().filter(|cell| cell.rows().all(|row| is_within(ranges, row))).ok_or(Marked)
    }
}

/// For each step of a cycle, the steps of that cycle that read it, as linked lists in one allocation.
struct Readers {
    /// By step: its first link.
    first: Vec<Option<u32>>,
    /// A reader, and the next link.
    links: Vec<(u32, Option<u32>)>,
}

impl Readers {
    /// `first_cell` is the cell of the first step.
    fn within(steps: &[Step], first_cell: usize) -> Readers {
        let mut readers = Readers { first: vec![None; steps.len()], links: Vec::new() };
        for (step, reader) in steps.iter().zip(0..) {
            for read in step.reads().filter_map(|cell| (cell as usize).checked_sub(first_cell)) {
                if let Some(first) = readers.first.get_mut(read) {
                    readers.links.push((reader, first.replace(readers.links.len() as u32)));
                }
            }
        }
        readers
    }

    fn of(&self, step: usize) -> impl Iterator<Item = usize> {
        let links = std::iter::successors(self.first[step], |&link| self.links[link as usize].1);
        links.map(|link| self.links[link as usize].0 as usize)
    }
}
