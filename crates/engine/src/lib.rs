//! Runs one site's part of a scope: one pass up and one pass down. It knows nothing of time, sockets or voltage.

use std::sync::Arc;

use poletop_language::Number;
use poletop_plan::Part;

/// What new input does to the rows that depend on it directly.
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
pub struct Evaluator {}

/// One pass up, frozen: what goes to the parent, and what its answer will be joined with.
pub struct Choice {}

/// One pass down. Only what is asked for is computed.
pub struct Answer<'a> {
    _evaluator: &'a mut Evaluator,
}

impl Evaluator {
    pub fn new(_part: Arc<Part>) -> Evaluator {
        todo!()
    }

    /// Called for every reading, so its cost must not grow with the size of the part.
    pub fn set_reading(&mut self, _input: usize, _values: Option<&[Number]>) -> Change {
        todo!()
    }

    /// `None` stands for what the child would send with no readings in its subtree. An error changes nothing.
    pub fn set_child(&mut self, _child: usize, _rows: Option<&[u8]>) -> Result<Change, Malformed> {
        todo!()
    }

    pub fn choose(&mut self) -> Choice {
        todo!()
    }

    /// Joins the parent's rows with the choice that they answer, however many came after it. With `None`, as at the
    /// root, all that would have come down is marked.
    pub fn answer<'a>(&'a mut self, _choice: &'a Choice, _parent: Option<&[u8]>) -> Result<Answer<'a>, Malformed> {
        todo!()
    }
}

impl Choice {
    pub fn rows_up(&self) -> &Rows {
        todo!()
    }
}

impl Answer<'_> {
    pub fn rows_down(&mut self, _child: usize) -> Rows {
        todo!()
    }

    /// One for each output of the part; `None` calls for the fail-safe.
    pub fn setpoints(&mut self) -> Vec<Option<Number>> {
        todo!()
    }
}
