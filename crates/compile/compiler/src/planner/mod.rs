//! Plans one revision after another, area by area, compiling only the pieces of the grid that a change can reach.
//!
//! Putting a ceiling on one feeder changes the rows of that feeder's piece. The planner makes a small grid of that piece
//! alone, runs the ordinary passes on it, and puts the scopes that come out in place of the piece's old ones. No pass
//! knows of this. A new program is planned in the same way, in many such small grids at once.
//!
//! `links` and `bridges` say when that is sound, `rows` finds what has changed, `batches` makes the small grids, `rounds`
//! compiles them, `follower` does all that for one program, and `assemble` renews the slices.
//! The planner is told nothing of a change: it compares each grid with the
//! last. So a change that is refused, or is never saved, needs no undoing.

mod assemble;
mod batches;
mod bridges;
mod follower;
mod links;
mod outline;
mod pieces;
mod rounds;
mod rows;
mod scopes;
mod sites;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostics, Gateways, Grid, Program, ProgramName, Programs, Sep2Row};

use self::follower::Follower;
pub(crate) use self::links::LinkColumns;
pub(crate) use self::outline::{Outline, grow_trees};
pub use self::pieces::Pieces;
pub(crate) use self::scopes::{AllScopes, PlannedScope, Scopes};
use crate::site_list::SiteList;
use crate::{Check, CheckOfEach, FAN_IN, Options, Plan, running};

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

/// What is kept for as long as any program stays, and no controller is removed.
#[derive(Default)]
struct Last {
    followers: BTreeMap<ProgramName, Follower>,
    /// That of the plan.
    grid: Grid,
    plan: Plan,
    compiled_scopes: usize,
}

/// Why there is no plan.
struct Refusal {
    /// `None` if each program could be planned by itself.
    program: Option<ProgramName>,
    errors: Diagnostics,
}

/// What one call is given.
struct Request<'a> {
    programs: &'a Programs,
    grid: &'a Grid,
    site_list: Arc<SiteList>,
    options: &'a Options,
    check: CheckOfEach<'a>,
    fan_in: usize,
    batch_rows: Option<usize>,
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
        self.plan_all(&program.clone().into(), grid, options, &|_, model| check(model))
    }

    /// For programs that run side by side, on a grid that has the facts of all. Each has the scopes and trees that it would
    /// have alone, so a change to one leaves the plans of the others as they are.
    pub fn plan_all(
        &mut self,
        programs: &Programs,
        grid: &Grid,
        options: &Options,
        check: CheckOfEach,
    ) -> Result<&Plan, Diagnostics> {
        let (site_list, areas) = self.site_list(grid)?;
        let Planner { fan_in, batch_rows, .. } = *self;
        let request = Request { programs, grid, site_list, options, check, fan_in, batch_rows };
        let mut as_written = BTreeSet::new();
        while let Err(Refusal { program, errors }) = self.attempt(&request, &as_written, areas.as_ref()) {
            // Half of a rule may meet a fault on rows that the whole rule never pairs. The program as written decides that.
            let suspects = programs.iter().filter(|it| program.as_ref().is_none_or(|name| *name == it.name));
            let mut sorting = suspects.filter(|it| !as_written.contains(&it.name) && crate::has_a_sort(it));
            as_written.insert(sorting.next().ok_or(errors)?.name.clone());
        }
        Ok(&self.last.as_ref().expect("it has just planned").plan)
    }

    /// See [`sites::follow`].
    fn site_list(&self, grid: &Grid) -> Result<(Arc<SiteList>, Option<BTreeSet<usize>>), Diagnostics> {
        Sep2Row::check(self.last.as_ref().map(|last| &last.grid), grid)?;
        let Some(last) = &self.last else {
            Gateways::check_names(grid)?;
            return Ok((Arc::new(SiteList::read(grid)?), None));
        };
        Gateways::check_new_names(&last.grid, grid)?;
        Ok(sites::follow(&last.plan.custody.site_list, &last.grid, grid)?)
    }

    /// The last plan is kept until this one is made, so that a program which is refused slows no later change. `areas` are
    /// those in which the site list has changed, unless sites have other numbers.
    fn attempt(
        &mut self,
        request: &Request,
        as_written: &BTreeSet<ProgramName>,
        areas: Option<&BTreeSet<usize>>,
    ) -> Result<(), Refusal> {
        let last = self.last.as_mut().zip(areas);
        let goes_on = |program: &Program| {
            let follower = last.as_ref().and_then(|(last, _)| last.followers.get(&program.name));
            follower.is_some_and(|it| it.can_go_on_with(program)) && !as_written.contains(&program.name)
        };
        let begin = |it: &Program| (it.name.clone(), Follower::new(it, as_written.contains(&it.name), request));
        let new = BTreeMap::from_iter(request.programs.iter().filter(|it| !goes_on(it)).map(begin));
        if let Some((last, areas)) = last.filter(|_| new.len() < request.programs.len()) {
            return last.follow(request, new, areas);
        }
        let mut fresh = Last::default();
        fresh.follow(request, new, &request.site_list.all_areas())?;
        if let Some(old) = self.last.replace(fresh) {
            // Freeing the plan of a million inverters takes a second.
            rayon::spawn(move || drop(old));
        }
        Ok(())
    }

    /// Spares a caller the indexing of a grid that is like the last plan's. `None` if it has no index for this program.
    pub fn with_pieces<T>(&mut self, program: &Program, work: impl FnOnce(&mut Pieces) -> T) -> Option<T> {
        let follower = self.last.as_mut()?.followers.get_mut(&program.name)?;
        follower.can_go_on_with(program).then(|| follower.with_pieces(work))?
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
    /// `new` has the followers of the programs that do not go on from the last plan. After an error all is as it was.
    fn follow(
        &mut self,
        request: &Request,
        mut new: BTreeMap<ProgramName, Follower>,
        areas: &BTreeSet<usize>,
    ) -> Result<(), Refusal> {
        let outcome = self.compile(request, &mut new, areas).and_then(|scopes| {
            let follower = |it: &Program| new.get(&it.name).unwrap_or_else(|| &self.followers[&it.name]);
            let planned = Vec::from_iter(request.programs.iter().map(|it| &follower(it).program));
            let compiled = scopes.since(&self.plan.scopes)[1].len();
            let assembled = self.plan.assemble(request, &planned, scopes, areas);
            assembled.map(|()| compiled).map_err(|errors| Refusal { program: None, errors })
        });
        self.compiled_scopes = outcome.inspect_err(|_| self.followers.values_mut().for_each(Follower::go_back))?;
        self.followers.retain(|name, _| request.programs.named(name).is_some());
        self.followers.extend(new);
        self.followers.values_mut().for_each(Follower::settle);
        self.grid = request.grid.clone();
        Ok(())
    }

    fn compile(
        &mut self,
        request: &Request,
        new: &mut BTreeMap<ProgramName, Follower>,
        areas: &BTreeSet<usize>,
    ) -> Result<AllScopes, Refusal> {
        let mut all = AllScopes::default();
        for Program { name, .. } in request.programs.iter() {
            let before = self.plan.scopes.of(name);
            let scopes = match new.get_mut(name) {
                Some(follower) => follower.follow(request, &before.emptied(), areas),
                None => self.followers.get_mut(name).expect("it goes on").follow(request, &before, areas),
            };
            all.set(name, scopes.map_err(|errors| Refusal { program: Some(name.clone()), errors })?);
        }
        Ok(all)
    }
}
