//! Plans one revision after another, area by area, compiling only the pieces of the grid that a change can reach.
//!
//! Putting a ceiling on one feeder changes the rows of that feeder's piece. The planner makes a small grid of that piece
//! alone, runs the ordinary passes on it, and puts the scopes that come out in place of the piece's old ones. No pass
//! knows of this. A new program is planned in the same way, in many such small grids at once.
//!
//! `links` and `bridges` say when that is sound, `rows` finds what has changed, `batches` makes the small grids, `rounds`
//! compiles them, and `assemble` renews the slices. The planner is told nothing of a change: it compares each grid with the
//! last. So a change that is refused, or is never saved, needs no undoing.

mod assemble;
mod batches;
mod bridges;
mod links;
mod outline;
mod pieces;
mod rounds;
mod rows;
mod scopes;
mod sites;

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_language::{Diagnostics, Gateways, Grid, Model, OwnBounds, Program};

use self::batches::Division;
pub(crate) use self::links::LinkColumns;
pub(crate) use self::outline::{Outline, grow_trees};
pub use self::pieces::Pieces;
use self::rounds::Rounds;
use self::rows::{Reach, Rows};
pub(crate) use self::scopes::{PlannedScope, Scopes};
use crate::site_list::SiteList;
use crate::{Check, FAN_IN, Options, Passes, Plan, running};

/// The fewest rows that are worth a batch of their own.
pub(crate) const BATCH_ROWS: usize = 4_000;

/// Gives the same plans as [`compile`](crate::compile), and refuses the same grids, whatever it was asked before. It
/// remembers its last plan so as to be quick when the next is like it.
pub struct Planner {
    fan_in: usize,
    /// `None` if it is never to divide a grid.
    batch_rows: Option<usize>,
    last: Option<Last>,
}

/// What is kept for as long as the program stays, and no controller is removed.
struct Last {
    /// As it is planned, with its running totals.
    program: Program,
    own_bounds: OwnBounds,
    /// False if the program had to be planned as written. That is one choice for the whole grid.
    can_go_on: bool,
    /// `None` if the program's grid cannot be divided.
    links: Option<LinkColumns>,
    rows: Rows,
    /// That of the plan.
    grid: Grid,
    plan: Plan,
    compiled_scopes: usize,
}

/// What one call is given, but for its program.
struct Request<'a> {
    grid: &'a Grid,
    site_list: Arc<SiteList>,
    options: &'a Options,
    check: Check<'a>,
    fan_in: usize,
    batch_rows: usize,
}

impl Default for Planner {
    fn default() -> Planner {
        Planner::with_fan_in(FAN_IN)
    }
}

impl Planner {
    /// For measuring and testing deeper trees.
    pub fn with_fan_in(fan_in: usize) -> Planner {
        Planner { fan_in, batch_rows: Some(BATCH_ROWS), last: None }
    }

    /// For tests: small batches on a small grid, or with `None` the whole grid at once.
    pub fn in_batches_of(self, rows: Option<usize>) -> Planner {
        Planner { batch_rows: rows, ..self }
    }

    pub fn plan(&mut self, program: &Program, grid: &Grid, options: &Options) -> Result<&Plan, Diagnostics> {
        self.plan_and_check(program, grid, options, &|_| Ok(()))
    }

    /// `check` is given the rows of each batch that is compiled, and may refuse them.
    pub fn plan_and_check(
        &mut self,
        program: &Program,
        grid: &Grid,
        options: &Options,
        check: Check,
    ) -> Result<&Plan, Diagnostics> {
        let (site_list, areas) = self.site_list(grid)?;
        let batch_rows = self.batch_rows.unwrap_or(BATCH_ROWS);
        let request = Request { grid, site_list, options, check, fan_in: self.fan_in, batch_rows };
        let similar = self.last.as_mut().filter(|last| last.can_go_on && last.program.source == program.source);
        let outcome = match similar.zip(areas) {
            Some((last, areas)) => last.follow(&request, areas),
            None => self.begin(program, true, &request),
        };
        match outcome {
            // Half of a rule may meet a fault on rows that the whole rule never pairs. The program as written decides that.
            Err(_) if crate::has_a_sort(program) => self.begin(program, false, &request)?,
            outcome => outcome?,
        }
        Ok(&self.last.as_ref().expect("it has just planned").plan)
    }

    /// See [`sites::follow`].
    fn site_list(&self, grid: &Grid) -> Result<(Arc<SiteList>, Option<BTreeSet<usize>>), Diagnostics> {
        let Some(last) = &self.last else {
            Gateways::check_names(grid)?;
            return Ok((Arc::new(SiteList::read(grid)?), None));
        };
        Gateways::check_new_names(&last.grid, grid)?;
        Ok(sites::follow(&last.plan.custody.site_list, &last.grid, grid)?)
    }

    /// The last plan is kept until this one is made, so that a program which is refused slows no later change.
    fn begin(&mut self, written: &Program, can_go_on: bool, request: &Request) -> Result<(), Diagnostics> {
        let program = can_go_on.then(|| running::rewrite(written)).flatten().unwrap_or_else(|| written.clone());
        let program = crate::blindness::declare(program);
        let own_bounds = written.own_bounds();
        let links = self.batch_rows.and_then(|_| LinkColumns::find(&program));
        let (rows, grid, plan) = (Rows::default(), Grid::default(), Plan::default());
        let mut fresh = Last { program, own_bounds, can_go_on, links, rows, grid, plan, compiled_scopes: 0 };
        fresh.follow(request, request.site_list.all_areas())?;
        if let Some(old) = self.last.replace(fresh) {
            // Freeing the plan of a million inverters takes a second.
            rayon::spawn(move || drop(old));
        }
        Ok(())
    }

    pub(crate) fn into_plan(self) -> Plan {
        self.last.expect("it has planned").plan
    }

    /// Whether the program's grids fall into pieces at all. If not, every change compiles the whole grid.
    pub fn can_divide(program: &Program) -> bool {
        LinkColumns::find(running::rewrite(program).as_ref().unwrap_or(program)).is_some()
    }

    pub fn kept_scopes(&self) -> usize {
        self.last.as_ref().map_or(0, |last| last.plan.scopes.count() - last.compiled_scopes)
    }

    /// How many scopes of the last plan were compiled for it. The others were kept from the plan before.
    pub fn compiled_scopes(&self) -> usize {
        self.last.as_ref().map_or(0, |last| last.compiled_scopes)
    }
}

impl Last {
    /// `areas` are those in which the site list has changed. After an error all is as it was.
    fn follow(&mut self, request: &Request, areas: BTreeSet<usize>) -> Result<(), Diagnostics> {
        let Request { grid, ref site_list, options, check, fan_in, batch_rows } = *request;
        let Last { program, own_bounds, links, rows, plan, .. } = self;
        let passes = Passes { program, own_bounds, whole: grid, site_list, options, check, fan_in };
        let before = plan.scopes.clone();
        let links = links.as_ref().filter(|_| Model::can_bind_in_pieces(program, grid));
        let scopes = match links {
            None => passes.run_whole(before.emptied()),
            Some(links) => {
                let reach = rows.follow(program, links, grid);
                let rounds = Rounds { passes: &passes, division: Division { program, links, rows }, batch_rows };
                compile(&rounds, &before, reach, &areas).map_err(|errors| as_for_the_whole(&passes, errors))
            }
        };
        let outcome = scopes.and_then(|scopes| {
            let compiled = scopes.since(&before)[1].len();
            plan.assemble(&passes, site_list, scopes, areas).map(|()| compiled)
        });
        if let Some(links) = links.filter(|_| outcome.is_err() && !self.grid.sheets.is_empty()) {
            rows.follow(program, links, &self.grid);
        }
        (self.compiled_scopes, self.grid) = (outcome?, grid.clone());
        Ok(())
    }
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
