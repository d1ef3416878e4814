//! Plans one revision after another, compiling only the pieces of the grid that have changed.
//!
//! Putting a ceiling on one feeder changes the rows of that feeder's piece. The planner makes a small grid of that piece
//! alone, runs the ordinary passes on it, and puts the scopes that come out in place of the piece's old ones. No pass
//! knows of this. `links` says when it is sound, `pieces` finds the piece, and `outline` deals with the two ways in
//! which a scope depends on the others.
//!
//! Whatever is in doubt is compiled whole: a new program, a change to a shared relation or to the controllers, a program
//! that cannot be divided, and a change that is refused, so that its error has the lines of the real files.

mod links;
mod outline;
mod pieces;

use std::sync::Arc;

use poletop_language::{Diagnostics, Gateways, Grid, Program};

pub(crate) use self::links::LinkColumns;
pub(crate) use self::outline::{Outline, grow_trees};
pub(crate) use self::pieces::LinkId;
use self::pieces::{LinkedGrid, Numbers, Region};
use crate::layout::ScopeLayout;
use crate::site_list::SiteList;
use crate::{FAN_IN, Options, Passes, Plan, PlannedScopes};

/// How often the region may be widened to take in scopes that its new ones have disturbed. Twice is rare.
const MOST_ROUNDS: usize = 4;

/// The limits on a plan's size hold for the whole grid, and a piece cannot test them. So the share of them that each
/// piece uses is added to that of the last whole compile, and past this much the grid is compiled whole again.
const MOST_FULLNESS: f64 = 0.75;

/// Gives the same plans and errors as [`compile`](crate::compile), whatever it was asked before, but remembers its last
/// plan so as to be quick when the next is like it.
pub struct Planner {
    fan_in: usize,
    last: Option<Last>,
    compiled_scopes: usize,
}

struct Last {
    /// The program, the controllers, the named gateways and the options that stay from one revision to the next.
    setting: String,
    roster_files: Grid,
    /// `None` if the program's grid cannot be divided.
    division: Option<Division>,
    plan: Plan,
}

struct Division {
    links: LinkColumns,
    numbers: Numbers,
    grid: LinkedGrid,
    fullness: f64,
}

impl Default for Planner {
    fn default() -> Planner {
        Planner::with_fan_in(FAN_IN)
    }
}

impl Planner {
    /// For measuring and testing deeper trees.
    pub fn with_fan_in(fan_in: usize) -> Planner {
        Planner { fan_in, last: None, compiled_scopes: 0 }
    }

    pub fn plan(&mut self, program: &Program, grid: &Grid, options: &Options) -> Result<&Plan, Diagnostics> {
        Gateways::check_names(grid)?;
        let Options { revision: _, lineage: _, keepers, revoked } = options;
        let controllers = grid.sheets.get("controller").map_or("", |sheet| sheet.text());
        let setting = format!("{program:?} {keepers:?} {revoked:?} {controllers} {:?}", Gateways::named_in(grid));
        let roster_files = SiteList::files(grid);
        let known = self.last.as_ref().filter(|last| texts(&last.roster_files).eq(texts(&roster_files)));
        let site_list = match known {
            Some(last) => last.plan.layout.site_list.clone(),
            None => Arc::new(SiteList::read(grid)?),
        };
        let passes = Passes { program, whole: grid, site_list: &site_list, options, fan_in: self.fan_in };

        let similar = self.last.as_mut().filter(|last| last.setting == setting);
        let (scopes, earlier, division) = match similar.and_then(|last| last.replan(&passes, grid)) {
            Some((scopes, is_kept)) => {
                let Last { plan, division, .. } = self.last.take().expect("it has just been planned again");
                (scopes, Some((plan, is_kept)), division)
            }
            None => {
                let links = LinkColumns::find(program);
                let scopes = passes.plan_scopes(grid, links.as_ref(), &[])?;
                let division = links.and_then(|links| Division::new(program, links, grid, scopes.fullness));
                (scopes, None, division)
            }
        };
        self.compiled_scopes = scopes.scopes.len();
        let plan = Plan::assemble(program, grid, site_list, options, scopes.scopes, earlier)?;
        Ok(&self.last.insert(Last { setting, roster_files, division, plan }).plan)
    }

    /// Whether the program's grids fall into pieces at all. If not, every change compiles the whole grid.
    pub fn can_divide(program: &Program) -> bool {
        LinkColumns::find(program).is_some()
    }

    /// How many scopes of the last plan were compiled for it. The others were kept from the plan before.
    pub fn compiled_scopes(&self) -> usize {
        self.compiled_scopes
    }
}

impl Division {
    fn new(program: &Program, links: LinkColumns, grid: &Grid, fullness: f64) -> Option<Division> {
        let mut numbers = Numbers::default();
        let grid = LinkedGrid::read(program, &links, grid, &mut numbers)?;
        Some(Division { links, numbers, grid, fullness })
    }
}

impl Last {
    /// The scopes of the pieces that have changed, and for each scope of the last plan whether it stays. With `None`
    /// the whole grid must be compiled, and the last plan is as good a start as it was.
    fn replan(&mut self, passes: &Passes, grid: &Grid) -> Option<(PlannedScopes, Vec<bool>)> {
        let Division { links, numbers, grid: last_grid, fullness } = self.division.as_mut()?;
        if *fullness > MOST_FULLNESS {
            return None;
        }
        let difference = last_grid.compare(passes.program, links, grid, numbers)?;
        let mut region = Region::around(&difference, links, numbers);
        let earlier = &*self.plan.layout.site_list;
        // A change to one feeder can move the gateways of another.
        let is_same = std::ptr::eq(earlier, passes.site_list);
        let left = if is_same { Default::default() } else { passes.site_list.seats.sites_left_since(&earlier.seats) };
        let old: Vec<(&Outline, &ScopeLayout)> =
            self.plan.scopes.iter().map(|scope| &scope.outline).zip(&self.plan.layout.scopes).collect();
        for (outline, _) in old.iter().filter(|(_, layout)| layout.tree.sites.iter().any(|it| left.contains(it))) {
            region.widen(&outline.anchors);
        }
        for _ in 0..MOST_ROUNDS {
            let is_kept = take_in_whole_scopes(&mut region, &old);
            let kept = old.iter().zip(&is_kept).filter(|(_, is_kept)| **is_kept);
            let kept: Vec<_> = kept.map(|((outline, layout), _)| (*outline, &layout.tree)).collect();
            let planned = passes.plan_scopes(&region.excerpt(passes.program, grid)?, Some(links), &kept).ok()?;
            if *fullness + planned.fullness > MOST_FULLNESS {
                return None;
            }
            if planned.disturbed.is_empty() {
                (*last_grid, *fullness) = (difference.grid, *fullness + planned.fullness);
                return Some((planned, is_kept));
            }
            region.widen(&planned.disturbed);
        }
        None
    }
}

/// Widens the region until each scope is all inside it or all outside, and says for each whether it is outside.
fn take_in_whole_scopes(region: &mut Region, scopes: &[(&Outline, &ScopeLayout)]) -> Vec<bool> {
    let (mut is_outside, mut has_widened) = (vec![true; scopes.len()], true);
    while std::mem::take(&mut has_widened) {
        for ((outline, _), is_outside) in scopes.iter().zip(&mut is_outside) {
            if *is_outside && outline.anchors.iter().any(|&id| region.has(id)) {
                *is_outside = false;
                has_widened |= region.widen(&outline.anchors);
            }
        }
    }
    is_outside
}

fn texts(grid: &Grid) -> impl Iterator<Item = (&String, &str)> {
    grid.sheets.iter().map(|(name, sheet)| (name, sheet.text()))
}
