//! Follows one program from one edition of the grid to the next, as if it were the only one.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_language::{Diagnostics, Grid, Model, OwnBounds, Program};

use super::batches::Division;
use super::rounds::Rounds;
use super::rows::{Reach, Rows};
use super::{BATCH_ROWS, LinkColumns, Pieces, Request, Scopes};
use crate::{Passes, blindness, running};

pub struct Follower {
    /// As it is planned, with its running totals.
    pub program: Program,
    own_bounds: OwnBounds,
    /// Whether it had to be planned as written. That is one choice for the whole grid, so it is made again each time.
    is_as_written: bool,
    /// `None` if the program's grid cannot be divided.
    links: Option<LinkColumns>,
    rows: Rows,
    /// As the program saw it in the last plan.
    grid: Grid,
    /// The same in the plan that is being made, and whether `rows` has followed that.
    next: Option<(Grid, bool)>,
}

impl Follower {
    pub fn new(written: &Program, is_as_written: bool, request: &Request) -> Follower {
        let rewritten = (!is_as_written).then(|| running::rewrite(written)).flatten();
        let program = blindness::declare(rewritten.unwrap_or_else(|| written.clone()));
        let links = request.batch_rows.and_then(|_| LinkColumns::find(&program));
        let (rows, grid) = Default::default();
        Follower { program, own_bounds: written.own_bounds(), is_as_written, links, rows, grid, next: None }
    }

    pub fn can_go_on_with(&self, program: &Program) -> bool {
        !self.is_as_written && self.program.source == program.source
    }

    /// Gives its scopes. `areas` are those in which the site list has changed. Call `settle` or `go_back` next.
    pub fn follow(
        &mut self,
        request: &Request,
        before: &Scopes,
        areas: &BTreeSet<usize>,
    ) -> Result<Scopes, Diagnostics> {
        let Request { programs, ref site_list, options, fan_in, .. } = *request;
        let Follower { program, own_bounds, links, rows, .. } = self;
        let grid = &programs.grid_of(program, request.grid);
        if programs.len() > 1 && areas.is_empty() && is_the_same(grid, &self.grid) {
            return Ok(before.clone());
        }
        let check = &|model: &Model| (request.check)(&program.name, model);
        let passes = Passes { program, own_bounds, whole: grid, site_list, options, check, fan_in };
        let links = links.as_ref().filter(|_| Model::can_bind_in_pieces(program, grid));
        self.next = Some((grid.clone(), links.is_some()));
        let Some(links) = links else { return passes.run_whole(before.emptied()) };
        let (reach, batch_rows) = (rows.follow(program, links, grid), request.batch_rows.unwrap_or(BATCH_ROWS));
        let rounds = Rounds { passes: &passes, division: Division { program, links, rows }, batch_rows };
        compile(&rounds, before, reach, areas).map_err(|errors| as_for_the_whole(&passes, errors))
    }

    /// `None` if it has no index.
    pub fn with_pieces<T>(&mut self, work: impl FnOnce(&mut Pieces) -> T) -> Option<T> {
        let links = self.links.as_ref().filter(|_| !self.rows.edition().sheets.is_empty())?;
        Some(Pieces::with_index(&self.program, links, &mut self.rows, work))
    }

    /// The plan has been made.
    pub fn settle(&mut self) {
        if let Some((grid, _)) = self.next.take() {
            self.grid = grid;
        }
    }

    /// It has been refused.
    pub fn go_back(&mut self) {
        if let (Some((_, true)), Some(links)) = (self.next.take(), &self.links) {
            self.rows.follow(&self.program, links, &self.grid);
        }
    }
}

fn is_the_same(one: &Grid, other: &Grid) -> bool {
    one.sheets.keys().eq(other.sheets.keys())
        && one.sheets.values().zip(other.sheets.values()).all(|(one, other)| Arc::ptr_eq(one, other))
}

fn compile(rounds: &Rounds, before: &Scopes, reach: Reach, areas: &BTreeSet<usize>) -> Result<Scopes, Diagnostics> {
    match reach {
        Reach::Everything => rounds.run(before.emptied(), rounds.division.rows.all_ids()),
        Reach::PiecesOf(mut ids) => {
            ids.extend(before.in_areas(areas).into_iter().map(|(_, scope)| scope.outline.anchors[0]));
            rounds.run(before.clone(), ids)
        }
    }
}

/// A batch's errors have the lines of no real file. And of several faults, a small grid names the first.
fn as_for_the_whole(passes: &Passes, errors: Diagnostics) -> Diagnostics {
    let whole = match passes.whole.row_count() <= BATCH_ROWS {
        true => passes.run_whole(Scopes::default()).err(),
        false => Model::bind(passes.program, passes.whole).err(),
    };
    whole.unwrap_or(errors)
}
