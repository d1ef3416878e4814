//! Runs one site's part of a scope: one pass up and one pass down. It knows nothing of time, sockets or voltage.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod arithmetic;
mod command;
mod derive;
mod frame;
mod merge;
mod pass;
mod search;
mod soundness;
mod watch;

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{Cell, CellId, Command, Part};
pub use soundness::is_sound;

pub use command::{cells_of, command, is_within, reading_cell};
use derive::Scratch;
pub use derive::known_column;
pub use derive::{Cells, bind};
pub use merge::Merger;
use pass::Pass;
use watch::{Outcomes, Watch};

/// What new input does to the rows that depend on it closely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// At most their values differ.
    Values,
    /// A row or a mark may have come or gone.
    Rows,
}

/// The whole present content of one channel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    pub bytes: Arc<[u8]>,
    /// A hash of which skeleton rows are present and which are marked, whatever their values.
    pub shape: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the rows in a frame do not fit the plan")]
pub struct Malformed;

/// Holds the latest reading of each input and the latest rows of each child. At first all are missing.
pub struct Evaluator {
    part: Arc<Part>,
    /// Readings, constants, the children's rows, and the results of the last pass up.
    up: Vec<Cell>,
    /// The parent's rows, and the results of the last pass down.
    down: Vec<Cell>,
    /// Where a child's rows wait until the whole frame is known to be well formed.
    incoming: Vec<Cell>,
    /// By input.
    watches: Vec<Watch>,
    scratch: Scratch,
}

/// One pass up, frozen: what goes to the parent, and what its answer will be joined with.
pub struct Choice {
    cells: Box<[Cell]>,
    rows_up: Rows,
}

/// One pass down. Only what is asked for is computed.
pub struct Answer<'a> {
    pass: Pass<'a>,
    steps_done: usize,
}

impl Evaluator {
    pub fn new(part: Arc<Part>) -> Evaluator {
        let circuit = &part.circuit;
        let mut up: Vec<Cell> = circuit.optional.iter().map(|&optional| missing(optional)).collect();
        up.extend_from_slice(&circuit.constants);
        let mut incoming = Vec::new();
        for child in &circuit.children {
            frame::decode(&child.up, &child.silent, &mut incoming).expect("the compiler encoded these rows");
            up.append(&mut incoming);
        }
        up.resize(up.len() + circuit.up.len(), Cell::default());
        let watches = Watch::all(circuit, up.len());
        Evaluator { up, down: Vec::new(), incoming, watches, scratch: Scratch::default(), part }
    }

    /// Called for every reading, so its cost must not grow with the size of the part. A reading with the wrong number
    /// of values counts as missing.
    pub fn set_reading(&mut self, input: usize, values: Option<&[Number]>) -> Change {
        let cell = reading_cell(&self.part.circuit, input, values);
        if cell == self.up[input] {
            return Change::Values;
        }
        let before = self.firing(input);
        self.up[input] = cell;
        if self.firing(input) == before { Change::Values } else { Change::Rows }
    }

    fn firing(&mut self, input: usize) -> (u32, Outcomes) {
        (self.up[input].count, self.watches[input].outcomes(&self.part.circuit, &mut self.up, &mut self.scratch))
    }

    /// `None` stands for what the child would send with no readings in its subtree. An error changes nothing.
    pub fn set_child(&mut self, child: usize, rows: Option<&[u8]>) -> Result<Change, Malformed> {
        let child = &self.part.circuit.children[child];
        frame::decode(&child.up, rows.unwrap_or(&child.silent), &mut self.incoming)?;
        let mut change = Change::Values;
        for (field, cell) in child.up.iter().zip(self.incoming.drain(..)) {
            let slot = &mut self.up[field.cell as usize];
            if frame::presence(slot) != frame::presence(&cell) {
                change = Change::Rows;
            }
            *slot = cell;
        }
        Ok(change)
    }

    pub fn choose(&mut self) -> Choice {
        let circuit = &self.part.circuit;
        let mut pass =
            Pass { circuit, steps: &circuit.up, earlier: &[], own: &mut self.up, scratch: &mut self.scratch };
        let mut step = 0;
        while step < circuit.up.len() {
            step = pass.run_from(step);
        }
        let rows_up = frame::encode(&circuit.to_parent, Cells { earlier: &self.up, own: &[] });
        Choice { cells: self.up.as_slice().into(), rows_up }
    }

    /// Joins the parent's rows with the choice that they answer, however many came after it. With `None`, as at the
    /// root, all that would have come down is marked.
    pub fn answer<'a>(&'a mut self, choice: &'a Choice, parent: Option<&[u8]>) -> Result<Answer<'a>, Malformed> {
        let circuit = &self.part.circuit;
        self.down.resize(circuit.from_parent.len() + circuit.down.len(), Cell::default());
        let from_parent = &mut self.down[..circuit.from_parent.len()];
        match parent {
            Some(rows) => {
                frame::decode(&circuit.from_parent, rows, &mut self.incoming)?;
                from_parent.swap_with_slice(&mut self.incoming);
            }
            None => from_parent.fill(Cell::mark()),
        }
        let (own, scratch) = (&mut self.down[..], &mut self.scratch);
        Ok(Answer { pass: Pass { circuit, steps: &circuit.down, earlier: &choice.cells, own, scratch }, steps_done: 0 })
    }
}

/// For each of the part's inputs, whether a change in its values alone can be a [`Change::Rows`].
pub fn watched_inputs(part: &Part) -> Vec<bool> {
    let circuit = &part.circuit;
    let from_children: usize = circuit.children.iter().map(|child| child.up.len()).sum();
    let cells = circuit.optional.len() + circuit.constants.len() + from_children + circuit.up.len();
    Watch::all(circuit, cells).iter().map(|watch| !watch.is_empty()).collect()
}

fn missing(optional: bool) -> Cell {
    if optional { Cell::default() } else { Cell::mark() }
}

impl Choice {
    pub fn rows_up(&self) -> &Rows {
        &self.rows_up
    }

    /// Every cell of the pass, as the circuit numbers them.
    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }
}

impl Answer<'_> {
    pub fn rows_down(&mut self, child: usize) -> Rows {
        let fields = &self.pass.circuit.children[child].down;
        frame::encode(fields, self.computed(fields.iter().map(|field| field.cell)))
    }

    /// One for each output of the part; `None` calls for the fail-safe.
    pub fn setpoints(&mut self) -> Vec<Option<Number>> {
        let setpoints = &self.pass.circuit.setpoints;
        let cells = self.computed(setpoints.iter().copied());
        let only_candidate = |cell: &Cell| (cell.count == 1).then(|| Number::try_from(cell.words[0]).ok())?;
        setpoints.iter().map(|&cell| only_candidate(cells.get(cell))).collect()
    }

    /// One for each output of `part`, which is the evaluator's.
    pub fn commands(&mut self, part: &Part) -> Vec<Command> {
        let cells = self.computed(part.circuit.setpoints.iter().copied());
        (0..part.outputs.len()).map(|output| command(part, output, cells)).collect()
    }

    /// The measured columns of one of [`poletop_plan::Circuit::views`].
    pub fn view(&mut self, view: usize) -> &Cell {
        let cell = self.pass.circuit.views[view].cell;
        self.computed([cell].into_iter()).get(cell)
    }

    /// Runs the pass as far as these cells. The compiler puts outputs last, so answering a child stops short of them.
    fn computed(&mut self, wanted: impl Iterator<Item = CellId>) -> Cells<'_> {
        let first_step = self.pass.earlier.len() + self.pass.circuit.from_parent.len();
        let steps = wanted.max().map_or(0, |cell| (cell as usize + 1).saturating_sub(first_step));
        while self.steps_done < steps {
            self.steps_done = self.pass.run_from(self.steps_done);
        }
        Cells { earlier: self.pass.earlier, own: self.pass.own }
    }
}
