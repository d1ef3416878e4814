//! Whether the inspector and the historian could run a revision. They run the reference, which can find too large what the
//! compiler plans well: it pairs the rows that the compiler sorts, and its limits are on the whole grid.
//!
//! Trying the whole of a large grid takes many seconds. That is spared if every batch that is compiled is
//! [light](Reference::is_light), since the rest was either light too, or tried whole when it last changed.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use poletop_language::{Diagnostics, Grid, Model, Program};
use poletop_plan::ProgramName;
use poletop_reference::Reference;

use crate::ledger::{Content, Edit};

/// One for each program that a change could make too large.
pub(super) struct Trials<'a>(Vec<Trial<'a>>);

impl<'a> Trials<'a> {
    /// A trial can take seconds. A rollback, a delete or a fact's end may be what an emergency calls for, so those have none.
    pub fn of(edits: &[Edit], grid: &'a Grid, before: &Content, after: &'a Content) -> Trials<'a> {
        let is_tried_by = |edit: &Edit, program| match edit {
            Edit::Put(rows) => rows.first().is_some_and(|fact| poletop_compiler::feeds_a_sort(program, &fact.relation)),
            _ => edit.is_deploy() && !edit.is_rollback() && is_remade(program, before, after),
        };
        let tried = after.programs.checked().iter().filter(|it| edits.iter().any(|edit| is_tried_by(edit, it)));
        Trials(tried.map(|program| Trial::new(program, grid, before, after)).collect())
    }

    pub fn weigh(&self, program: &ProgramName, batch: &Model) {
        self.0.iter().filter(|trial| trial.program.name == *program).for_each(|trial| trial.weigh(batch));
    }

    pub fn verdict(&self) -> Result<(), Diagnostics> {
        self.0.iter().try_for_each(Trial::verdict)
    }
}

/// Whether the deploy between these is of this program, or of the grid model.
pub(super) fn is_remade(program: &Program, before: &Content, after: &Content) -> bool {
    let [old, new] = [before, after].map(|it| it.programs.editions_of(&program.name).last().map(|it| it.revision));
    old != new || after.deploys.last().is_some_and(|deploy| deploy.is_of_the_grid)
}

struct Trial<'a> {
    program: &'a Program,
    grid: &'a Grid,
    needs_the_whole: AtomicBool,
    of_the_whole: OnceLock<Result<(), Diagnostics>>,
}

impl<'a> Trial<'a> {
    fn new(program: &'a Program, grid: &'a Grid, before: &Content, after: &Content) -> Trial<'a> {
        // The limits fall with the rows, so a grid is tried again before it has lost a third of them.
        let size_class = |it: &Content| (it.model()?.grid().ok()?.row_count() as u128).pow(2).checked_ilog2();
        let needs_the_whole = poletop_compiler::has_a_sort(program) || size_class(after) < size_class(before);
        Trial { program, grid, needs_the_whole: needs_the_whole.into(), of_the_whole: OnceLock::new() }
    }

    /// A relation that the batch has all of may be in every other batch too, so it earns no share.
    fn weigh(&self, batch: &Model) {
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
    fn verdict(&self) -> Result<(), Diagnostics> {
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
