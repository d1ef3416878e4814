//! Runs the steps of one pass, in order.

use std::collections::VecDeque;
use std::ops::Range;

use poletop_plan::{Cell, CellId, Circuit, Derivation, Mode, Step};

use crate::command::is_within;
use crate::derive::{Cells, Marked, Scratch, derive, further_rows};
use crate::merge::Merger;

/// To start and finish a step, whatever its rows.
const STEP_OPERATIONS: usize = 10;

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

    /// Runs the steps of a recursive rule until none of their cells changes.
    fn settle(&mut self, cycle: Range<usize>) {
        let first = self.own.len() - self.steps.len();
        // Each cell of a cycle depends on all the others, so one mark is a mark on all.
        if self.fill(cycle.clone()).is_err() {
            self.own[first..][cycle].fill(Cell::mark());
        }
    }

    /// Starts from nothing, so that rows cannot keep each other alive. A step runs when a cell that it reads has changed,
    /// and at first only if it can give a row while the cycle has none.
    fn fill(&mut self, cycle: Range<usize>) -> Result<(), Marked> {
        let (first, steps) = (self.own.len() - self.steps.len() + cycle.start, &self.steps[cycle.clone()]);
        self.own[first..][..steps.len()].fill(Cell::default());
        let cells = Cells { earlier: self.earlier, own: self.own };
        let place =
            |cell: CellId| (cell as usize).checked_sub(cells.earlier.len() + first).filter(|&at| at < steps.len());
        let (mut readers, mut waiting) = (Readers::new(steps.len()), VecDeque::new());
        for (at, step) in steps.iter().enumerate() {
            for read in step.reads() {
                match place(read) {
                    Some(read) => readers.add(read, at),
                    None if cells.get(read).marked => return Err(Marked),
                    None => {}
                }
            }
            let is_a_start = |derivation: &Derivation| derivation.cells.iter().all(|&cell| place(cell).is_none());
            waiting.extend((!step.shares.is_empty() || step.derivations.iter().any(is_a_start)).then_some(at));
        }
        let mut is_waiting = vec![false; steps.len()];
        waiting.iter().for_each(|&at| is_waiting[at] = true);
        while let Some(at) = waiting.pop_front() {
            let changed = self.update(cycle.start + at);
            if self.own[first + at].marked {
                return Err(Marked);
            }
            // A step that counts as still waiting is never queued again.
            is_waiting[at] = self.own[first + at].count == 1 && self.is_only_a_flag(&steps[at]);
            if changed {
                waiting.extend(readers.of(at).filter(|&reader| !std::mem::replace(&mut is_waiting[reader], true)));
            }
        }
        Ok(())
    }

    /// Whether its one row has no values, and no rule of it can fault. Once that row is there, nothing can change it.
    fn is_only_a_flag(&self, step: &Step) -> bool {
        let mut templates = step.derivations.iter().map(|it| &self.circuit.templates[it.template as usize]);
        templates.all(|it| it.head.is_empty() && it.assignments.is_empty() && it.tests.is_empty())
    }

    /// Whether the step's cell changed.
    pub fn update(&mut self, step: usize) -> bool {
        let cell = self
            .evaluate(&self.steps[step])
            .unwrap_or_else(|Marked| Cell { marked: !self.scratch.skips_faults, ..Cell::default() });
        let slot = &mut self.own[self.own.len() - self.steps.len() + step];
        let changed = *slot != cell;
        *slot = cell;
        changed
    }

    fn evaluate(&mut self, step: &Step) -> Result<Cell, Marked> {
        let cells = Cells { earlier: self.earlier, own: self.own };
        self.scratch.fuel.begin_step();
        let mut merger = Merger::new(&self.circuit.merges[step.merge as usize]);
        for share in step.shares.iter().map(|&share| cells.get(share)) {
            if share.marked {
                return Err(Marked);
            }
            self.scratch.rows_read += further_rows(share);
            self.scratch.fuel.burn_for_words(share.words.len())?;
            share.rows().for_each(|row| merger.add_share(row));
        }
        for derivation in &step.derivations {
            let template = &self.circuit.templates[derivation.template as usize];
            let gives_shares = matches!(template.mode, Mode::LookUp { .. });
            let add = |row: &[_]| {
                let before = merger.words();
                if gives_shares {
                    merger.add_share(row)
                } else {
                    merger.add_row(row)
                }
                merger.words() - before
            };
            derive(template, derivation, cells, self.scratch, add)?;
        }
        self.scratch.fuel.burn(STEP_OPERATIONS + step.shares.len())?;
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
    fn new(steps: usize) -> Readers {
        Readers { first: vec![None; steps], links: Vec::with_capacity(2 * steps) }
    }

    fn add(&mut self, step: usize, reader: usize) {
        self.links.push((reader as u32, self.first[step].replace(self.links.len() as u32)));
    }

    fn of(&self, step: usize) -> impl Iterator<Item = usize> {
        let links = std::iter::successors(self.first[step], |&link| self.links[link as usize].1);
        links.map(|link| self.links[link as usize].0 as usize)
    }
}
