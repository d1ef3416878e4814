//! Whether the inspector and the historian could run a revision. They run the reference, which can find too large what the
//! compiler plans well: it pairs the rows that the compiler sorts, and its limits are on the whole grid.
//!
//! Trying the whole of a large grid takes many seconds. That is spared if every batch that is compiled is
//! [light](Reference::is_light), since the rest was either light too, or tried whole when it last changed.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use poletop_language::{Diagnostics, Grid, Model, Program};
use poletop_reference::Reference;

use crate::ledger::Content;

pub(super) struct Trial<'a> {
    program: &'a Program,
    grid: &'a Grid,
    needs_the_whole: AtomicBool,
    of_the_whole: OnceLock<Result<(), Diagnostics>>,
}

impl<'a> Trial<'a> {
    pub fn new(program: &'a Program, grid: &'a Grid, before: &Content, after: &Content) -> Trial<'a> {
        // The limits fall with the rows, so a grid is tried again before it has lost a third of them.
        let size_class = |it: &Content| (it.model()?.grid().ok()?.row_count() as u128).pow(2).checked_ilog2();
        let needs_the_whole = poletop_compiler::has_a_sort(program) || size_class(after) < size_class(before);
        Trial { program, grid, needs_the_whole: needs_the_whole.into(), of_the_whole: OnceLock::new() }
    }

    /// A relation that the batch has all of may be in every other batch too, so it earns no share.
    pub fn weigh(&self, batch: &Model) {
        let (mut own, mut all) = (0, 0);
        for (relation, rows) in self.program.relations.iter().zip(&batch.rows) {
            let is_a_part = self.grid.sheets.get(&relation.name).is_some_and(|whole| rows.len() < whole.row_count());
            own += if is_a_part { rows.len() } else { 0 };
            all += rows.len();
        }
        let rows = if own == 0 { all } else { own };
        if !self.needs_the_whole.load(Ordering::Relaxed) && !Reference::is_light(self.program, batch, rows.max(1)) {
            self.needs_the_whole.store(true, Ordering::Relaxed);
        }
    }

    /// As far as the batches that have been weighed show.
    pub fn verdict(&self) -> Result<(), Diagnostics> {
        if !self.needs_the_whole.load(Ordering::Relaxed) {
            return Ok(());
        }
        self.of_the_whole.get_or_init(|| check_central_run(self.program, self.grid)).clone()
    }
}

/// With a program in force that fails this, all that rests on the rule which it names is unknown to `watch`, `why` and the alarms.
pub fn check_central_run(program: &Program, grid: &Grid) -> Result<(), Diagnostics> {
    let why = "the boards could run this, but `watch`, `why` and the alarms could not, since they run it in one place";
    let explain = |errors: Diagnostics| Diagnostics(errors.0.into_iter().map(|error| error.help(why)).collect());
    Reference::prepare(program, &Model::bind(program, grid)?).map(drop).map_err(explain)
}
