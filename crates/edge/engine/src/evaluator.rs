//! Holds every cell of one part, and keeps the computed ones up to date with the given ones.

use std::ops::Range;
use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{Cell, CellId, Circuit, Command, Field, Lane, Memory, Mode, Output, OutputKind, Rows};
use smallvec::SmallVec;

use crate::bands::{self, Allowances, Bands};
use crate::command::{command, reading_cell, winner};
use crate::derive::{Cells, Scratch, derive, further_rows};
use crate::fuel::Fuel;
use crate::grounds::{Grounds, ON_NO_SLOW_SAMPLE, Taken};
use crate::limits::are_within_limits;
use crate::pass::Pass;
use crate::witness::{self, Known};
use crate::{Malformed, frame};

/// The present content of one part's cells. The `set_*` methods only note which steps are stale, and those run when a
/// result is asked for.
///
/// At first every reading is missing, every child is silent, and all that would come from the parent is marked.
pub struct Evaluator {
    circuit: Arc<Circuit>,
    /// As the circuit numbers them.
    cells: Vec<Cell>,
    /// How many of the cells belong to the pass up.
    up_cells: usize,
    readers: Readers,
    /// For each step of both passes, whether a cell that it reads has changed since it last ran.
    is_stale: Vec<bool>,
    /// No step before this one is stale.
    first_stale: usize,
    /// Where a frame's rows wait until all of it is known to be well formed.
    incoming: Vec<Cell>,
    scratch: Scratch,
    work: u64,
}

impl Evaluator {
    pub fn new(circuit: Arc<Circuit>) -> Evaluator {
        Evaluator::within(circuit, Memory::UNLIMITED)
    }

    /// Whatever there is no memory to take in, to compute or to send is marked.
    pub fn within(circuit: Arc<Circuit>, memory: Memory) -> Evaluator {
        let mut cells: Vec<Cell> =
            (0..circuit.optional.len()).map(|input| reading_cell(&circuit, input, None)).collect();
        cells.extend_from_slice(&circuit.constants);
        let mut incoming = Vec::new();
        for child in &circuit.children {
            frame::decode(&child.up, &child.silent, &mut incoming).expect("the compiler encoded these rows");
            cells.append(&mut incoming);
        }
        let up_cells = cells.len() + circuit.up.len();
        cells.resize(up_cells, Cell::default());
        cells.resize(up_cells + circuit.from_parent.len(), Cell::mark());
        cells.resize(cells.len() + circuit.down.len(), Cell::default());
        cells.shrink_to_fit();
        Evaluator {
            readers: Readers::new(&circuit, cells.len()),
            is_stale: vec![true; circuit.up.len() + circuit.down.len()],
            first_stale: 0,
            scratch: Scratch::new(Fuel::new(&circuit, memory)),
            work: 0,
            circuit,
            cells,
            up_cells,
            incoming,
        }
    }

    /// What faults then gives no row, and the other rows stand.
    pub fn skipping_faults(mut self) -> Evaluator {
        self.scratch.skips_faults = true;
        self
    }

    pub fn set_reading(&mut self, input: usize, values: Option<&[Number]>) {
        self.set(input as CellId, reading_cell(&self.circuit, input, values));
    }

    /// Takes those of a child's rows that are in `lane`. `None` stands for what the child would send with no readings
    /// in its subtree. An error changes nothing.
    pub fn set_child(&mut self, child: usize, lane: Lane, rows: Option<&Rows>) -> Result<(), Malformed> {
        let (circuit, mut incoming) = (self.circuit.clone(), std::mem::take(&mut self.incoming));
        let child = &circuit.children[child];
        self.decode(&child.up, rows.unwrap_or(&child.silent), &mut incoming)?;
        for (field, cell) in child.up.iter().zip(incoming.drain(..)).filter(|(field, _)| field.lane == lane) {
            self.set(field.cell, cell);
        }
        self.incoming = incoming;
        Ok(())
    }

    /// Whether the cells of a child that a timer could depend on, as they were last set in this lane, are within their limits.
    pub fn has_a_credible_moment(&self, child: usize, lane: Lane) -> bool {
        let child = &self.circuit.children[child];
        let cells = child.up.first().map_or(&[][..], |first| &self.cells[first.cell as usize..]);
        are_within_limits(child, cells, |field| field.is_timed && field.lane == lane)
    }

    /// Marks a reading of which it is not even known whether it was missing.
    pub fn mark_reading(&mut self, input: usize) {
        self.set(input as CellId, Cell::mark());
    }

    /// The same, for a child's rows in `lane`.
    pub fn mark_child(&mut self, child: usize, lane: Lane) {
        let circuit = self.circuit.clone();
        let fields = circuit.children[child].up.iter().filter(|field| field.lane == lane);
        fields.for_each(|field| self.set(field.cell, Cell::mark()));
    }

    /// With `None`, all that would have come down is marked. An error changes nothing.
    pub fn set_parent(&mut self, rows: Option<&Rows>) -> Result<(), Malformed> {
        let (circuit, mut incoming) = (self.circuit.clone(), std::mem::take(&mut self.incoming));
        match rows {
            Some(rows) => self.decode(&circuit.from_parent, rows, &mut incoming)?,
            None => incoming = vec![Cell::mark(); circuit.from_parent.len()],
        }
        circuit.from_parent.iter().zip(incoming.drain(..)).for_each(|(field, cell)| self.set(field.cell, cell));
        self.incoming = incoming;
        Ok(())
    }

    pub fn rows_up(&mut self) -> Rows {
        self.run_steps(self.circuit.up.len());
        self.encode(&self.circuit.to_parent, |_| true)
    }

    pub fn rows_down(&mut self, child: usize) -> Rows {
        self.run_steps(self.is_stale.len());
        self.encode(&self.circuit.children[child].down, |_| true)
    }

    /// Only the cells of this lane that a timer could depend on.
    pub fn timed_rows_up(&mut self, lane: Lane) -> Rows {
        self.run_steps(self.circuit.up.len());
        self.encode(&self.circuit.to_parent, |field| field.is_timed && field.lane == lane)
    }

    /// Only the cells that a timer could depend on.
    pub fn timed_rows_down(&mut self, child: usize) -> Rows {
        self.run_steps(self.is_stale.len());
        self.encode(&self.circuit.children[child].down, |field| field.is_timed)
    }

    /// What the rules make of one of a gateway's outputs, which is of this kind.
    pub fn command(&mut self, output: usize, kind: &OutputKind) -> Command {
        self.run_steps(self.is_stale.len());
        let cell = self.circuit.setpoints[output];
        let latched =
            kind.failsafe().filter(|_| self.cells[cell as usize].marked).and_then(|it| self.latched(cell, it));
        latched.map_or_else(|| command(kind, &self.cells[cell as usize]), Command::Set)
    }

    /// The tightest value that an output's [latches](Mode::Latch) give, if it is tighter than the fail-safe.
    fn latched(&mut self, cell: CellId, failsafe: Number) -> Option<Number> {
        let Evaluator { circuit, cells, scratch, up_cells, .. } = self;
        let is_up = (cell as usize) < *up_cells;
        let (steps, end) = if is_up { (&circuit.up, *up_cells) } else { (&circuit.down, cells.len()) };
        let step = &steps[(cell as usize).checked_sub(end - steps.len())?];
        let (mut tightest, skipped_faults) = (failsafe, std::mem::replace(&mut scratch.skips_faults, true));
        scratch.fuel.begin_step();
        for derivation in &step.derivations {
            let template = &circuit.templates[derivation.template as usize];
            let Mode::Latch(take) = template.mode else { continue };
            // One that reads a mark gives nothing.
            _ = derive(template, derivation, Cells { earlier: cells, own: &[] }, scratch, |row| {
                tightest = Number::try_from(row[0]).ok().filter(|&it| take.prefers(it, tightest)).unwrap_or(tightest);
                0
            });
        }
        scratch.skips_faults = skipped_faults;
        Some(tightest).filter(|&it| it != failsafe)
    }

    /// By cell: when the earliest slow sample that it rests on was taken, given that of these cells which come in. It is for the
    /// pass up alone, unless there are `outputs` to go by. A controller has none of those, and gives an empty list.
    pub fn grounds(&mut self, given: &[(CellId, Taken)], outputs: Option<&[Output]>) -> Vec<Taken> {
        self.run_steps(if outputs.is_some() { self.is_stale.len() } else { self.circuit.up.len() });
        let Evaluator { circuit, cells, up_cells, scratch, work, .. } = self;
        let mut taken = vec![ON_NO_SLOW_SAMPLE; cells.len()];
        given.iter().for_each(|&(cell, at)| taken[cell as usize] = at);
        let cells = if outputs.is_some() { cells } else { &cells[..*up_cells] };
        *work += cells.len() as u64;
        let mut grounds = Grounds { circuit, cells, up_cells: *up_cells, scratch, taken };
        grounds.follow();
        for (&cell, output) in circuit.setpoints.iter().zip(outputs.unwrap_or_default()) {
            let row = winner(&output.kind, &cells[cell as usize]).filter(|_| output.kind.failsafe().is_none());
            if let Some(taken) = row.and_then(|row| grounds.of_row(cell, row)) {
                grounds.taken[cell as usize] = taken;
            }
        }
        grounds.taken
    }

    /// By cell: what is known of it, given that of these cells which come in. It is for the pass up alone, unless it `is_down`.
    pub fn witnesses(&mut self, given: &[(CellId, Known)], is_down: bool) -> Vec<Known> {
        self.run_steps(if is_down { self.is_stale.len() } else { self.circuit.up.len() });
        let (circuit, mut known) = (&self.circuit, vec![Known::exactly(i64::MIN); self.cells.len()]);
        known[circuit.optional.len()..][..circuit.constants.len()].fill(Known::exactly(i64::MAX));
        given.iter().for_each(|&(cell, it)| known[cell as usize] = it);
        let cells = if is_down { &self.cells } else { &self.cells[..self.up_cells] };
        self.work += cells.len() as u64;
        witness::follow(circuit, cells, self.up_cells, &mut known);
        known
    }

    /// Every cell, as the circuit numbers them. Those of declared views are listed in [`Circuit::views`].
    pub fn cells(&mut self) -> &[Cell] {
        self.run_steps(self.is_stale.len());
        &self.cells
    }

    /// Those of the pass up, which come first.
    pub fn cells_up(&mut self) -> &[Cell] {
        self.run_steps(self.circuit.up.len());
        &self.cells[..self.up_cells]
    }

    /// Whether that cell belongs to the pass up.
    pub fn is_up(&self, cell: CellId) -> bool {
        (cell as usize) < self.up_cells
    }

    /// It runs the pass down only if the cell belongs to that.
    pub fn cell(&mut self, cell: CellId) -> &Cell {
        self.run_steps(if self.is_up(cell) { self.circuit.up.len() } else { self.is_stale.len() });
        &self.cells[cell as usize]
    }

    /// How far each value that comes in may move, given how far those that go out are allowed to.
    pub fn bands(&mut self, allowed: &Allowances) -> Bands<'_> {
        self.run_steps(self.is_stale.len());
        self.work +=
            self.cells.iter().map(|cell| 1 + further_rows(cell)).sum::<u64>() + self.readers.steps.len() as u64;
        bands::derive(&self.circuit, &self.cells, allowed)
    }

    /// About how many cells and rows have been read since this was last asked. It measures work where there is no clock.
    pub fn take_work(&mut self) -> u64 {
        std::mem::take(&mut self.work) + std::mem::take(&mut self.scratch.rows_read)
    }

    /// Whether there is the memory for [`Evaluator::bands`], which control can do without.
    pub fn has_room_for_bands(&mut self) -> bool {
        let words = self.cells().iter().map(|cell| cell.words.len()).sum::<usize>();
        self.scratch.fuel.has_room_for(words)
    }

    fn decode(&self, fields: &[Field], rows: &Rows, cells: &mut Vec<Cell>) -> Result<(), Malformed> {
        if self.scratch.fuel.has_room_for(rows.most_words_of_cells(fields)) {
            return frame::decode(fields, rows, cells);
        }
        *cells = vec![Cell::mark(); fields.len()];
        Ok(())
    }

    fn encode(&self, fields: &[Field], is_sent: impl Fn(&Field) -> bool) -> Rows {
        let words =
            fields.iter().map(|field| self.cells[field.cell as usize].words.len()).fold(0, usize::saturating_add);
        if self.scratch.fuel.has_room_for(words) {
            frame::encode(fields, &self.cells, is_sent)
        } else {
            frame::all_marked(fields)
        }
    }

    fn set(&mut self, id: CellId, cell: Cell) {
        self.work += 1 + further_rows(&cell);
        if self.cells[id as usize] != cell {
            self.cells[id as usize] = cell;
            self.disturb_readers(id as usize);
            self.refuel();
        }
    }

    /// A step that was marked for lack of fuel may do better with what has changed, even if it does not read that.
    fn refuel(&mut self) {
        if self.scratch.fuel.has_run_out() {
            self.is_stale.fill(true);
            self.first_stale = 0;
        }
        self.scratch.fuel.refill();
    }

    fn disturb_readers(&mut self, cell: usize) {
        for &step in self.readers.of(cell) {
            self.is_stale[step as usize] = true;
            self.first_stale = self.first_stale.min(step as usize);
        }
    }

    /// Runs the stale steps that come before `end`, in order.
    fn run_steps(&mut self, end: usize) {
        while self.first_stale < end {
            let step = self.first_stale;
            self.first_stale = if self.is_stale[step] { self.run(step) } else { step + 1 };
        }
    }

    /// Runs one step, or the cycle that starts there, and returns the step after.
    fn run(&mut self, step: usize) -> usize {
        let circuit = &self.circuit;
        let (up, down) = self.cells.split_at_mut(self.up_cells);
        let (steps, earlier, own, at): (_, &[Cell], _, _) = match step.checked_sub(circuit.up.len()) {
            None => (&circuit.up, &[], up, step),
            Some(at) => (&circuit.down, up, down, at),
        };
        let (count, slot) = (steps[at].cycle.max(1) as usize, own.len() - steps.len() + at);
        let first_cell = earlier.len() + slot;
        let copy = |cell: &Cell| Cell { words: SmallVec::from_slice(&cell.words), ..*cell };
        let mut before = SmallVec::<[Cell; 1]>::new();
        own[slot..slot + count].iter().for_each(|cell| before.push(copy(cell)));
        self.work += steps[at..at + count].iter().map(|step| 1 + step.reads().count() as u64).sum::<u64>();
        Pass { circuit, steps, earlier, own, scratch: &mut self.scratch }.run_from(at);

        for (cell, before) in (first_cell..).zip(before) {
            if self.cells[cell] != before {
                self.disturb_readers(cell);
            }
        }
        self.is_stale[step..step + count].fill(false);
        step + count
    }
}

/// For each cell, the steps that read it. A cycle is listed by its first step.
struct Readers {
    /// Where each cell's list begins in `steps`.
    starts: Vec<u32>,
    steps: Vec<u32>,
}

impl Readers {
    fn new(circuit: &Circuit, cells: usize) -> Readers {
        let mut pairs: Vec<(CellId, u32)> = Vec::new();
        let mut cycle: Range<u32> = 0..0;
        for (step, at) in circuit.up.iter().chain(&circuit.down).zip(0..) {
            if !cycle.contains(&at) {
                cycle = at..at + step.cycle.max(1);
            }
            pairs.extend(step.reads().map(|cell| (cell, cycle.start)));
        }
        pairs.sort_unstable();
        pairs.dedup();
        let starts = (0..=cells as CellId).map(|cell| pairs.partition_point(|pair| pair.0 < cell) as u32).collect();
        Readers { starts, steps: pairs.into_iter().map(|(_, step)| step).collect() }
    }

    fn of(&self, cell: usize) -> &[u32] {
        &self.steps[self.starts[cell] as usize..self.starts[cell + 1] as usize]
    }
}
