//! Bounds the rows of each cell of a scope, and counts the operations that each derivation takes.
//!
//! For example, `stack(Price, sum Kw) if offer(_, Price, Kw)` has one cell, with a derivation for each inverter. Each
//! gives at most one row, and all prices may differ, so the cell has at most as many rows as there are inverters.

use poletop_engine::known_column;
use poletop_plan::{Derivation, Fold, Formula, Mode, Pattern, Template};

use super::constants::{
    BUDGET_BYTES_PER_S, DERIVATION_OPERATIONS, FRAMES_PER_S, HALVING_OPERATIONS, ROW_OPERATIONS, RUNS_IN_A_CYCLE,
    VALUE_BYTES,
};
use crate::ground::Ground;
use crate::scope::Scope;

/// Far more than any board could bear. It keeps products of products finite.
const MOST_ROWS: f64 = 1e15;

pub struct Sizes {
    /// By cell: the most rows that it can have.
    pub rows: Vec<f64>,
    /// In the order of the scope's.
    pub derivations: Vec<DerivationSize>,
}

#[derive(Clone, Copy)]
pub struct DerivationSize {
    /// The most rows that it can give.
    pub rows: f64,
    /// To run it once and merge its rows.
    pub operations: f64,
}

impl Sizes {
    pub fn of(ground: &Ground, scope: &Scope) -> Sizes {
        let mut rows: Vec<f64> = scope.constants.iter().map(|constant| constant.count.into()).collect();
        rows.resize(scope.cells.len(), 1.0);
        let mut sizes = Sizes { rows, derivations: Vec::with_capacity(scope.derivations.items.len()) };
        let conclusions: Vec<f64> = ground.residuals.iter().map(|it| conclusion_operations(&it.template)).collect();
        for cells in scope.components() {
            let derivations = &scope.derivations.items[scope.derivations.span(cells.clone())];
            let size = |sizes: &Sizes, derivation: &Derivation| {
                sizes.measure(ground, scope, derivation, conclusions[derivation.template as usize])
            };
            // A recursion only passes on the values that enter it, so its own cells count as one row each here.
            let entering: f64 = derivations.iter().map(|it| size(&sizes, it).rows).sum();
            for cell in cells.clone().filter(|&cell| has_groups(ground, scope, cell) && !derivations.is_empty()) {
                sizes.rows[cell] = entering.min(MOST_ROWS);
            }
            let runs =
                runs(scope.cells[cells.start].cycle, sizes.rows[cells.clone()].iter().copied().fold(0.0, f64::max));
            for cell in cells {
                let merging = merge_operations(sizes.rows[cell]);
                for derivation in &scope.derivations[cell] {
                    let DerivationSize { rows, operations } = size(&sizes, derivation);
                    sizes.derivations.push(DerivationSize { rows, operations: runs * (operations + rows * merging) });
                }
            }
        }
        sizes
    }

    /// Whether one cell alone could overload a root. Then few children are better, since rows that are equal in their
    /// groups merge on the way. Whether any are is up to the readings.
    pub fn is_heavy(&self, ground: &Ground, scope: &Scope) -> bool {
        let values = |cell: usize| self.rows[cell] * ground.family(scope.cells[cell].id).folds.len() as f64;
        let most = (scope.constants.len()..scope.cells.len()).map(values).fold(0.0, f64::max);
        most * VALUE_BYTES * FRAMES_PER_S > BUDGET_BYTES_PER_S
    }

    /// Follows the engine's join, one atom after another.
    fn measure(&self, ground: &Ground, scope: &Scope, derivation: &Derivation, conclusion: f64) -> DerivationSize {
        let template = &ground.residuals[derivation.template as usize].template;
        let (mut bindings, mut operations) = (1.0, DERIVATION_OPERATIONS);
        for (at, (patterns, &cell)) in template.atoms.iter().zip(&derivation.cells).enumerate() {
            let rows = self.rows[cell as usize];
            if matches!(template.mode, Mode::LookUp { .. }) && at + 1 == template.atoms.len() {
                operations += bindings * search_operations(rows);
                break;
            }
            // A search by any column but the first of an ordered cell has to sort it first.
            operations += match known_column(patterns) {
                Some((0, _)) if template.ordered[at] => bindings * search_operations(rows),
                Some(_) if bindings > 1.0 => (bindings + rows) * search_operations(rows),
                _ => bindings * rows,
            };
            let folds = ground.family(scope.cells[cell as usize].id).folds.iter();
            let is_known = |(fold, pattern): (&Fold, &Pattern)| *fold != Fold::Group || is_equal(pattern);
            // No two rows agree in all their group columns.
            if !folds.zip(patterns).all(is_known) {
                bindings = (bindings * rows).min(MOST_ROWS);
            }
        }
        let negated: f64 = derivation.negated.iter().map(|it| search_operations(self.rows[it.cell as usize])).sum();
        DerivationSize { rows: bindings, operations: operations + bindings * (conclusion + negated) }
    }
}

/// How often each step is run, in a cycle of so many whose cells have so many rows. A step runs again whenever a new row
/// reaches it. Rows move at least one step in each round, and come from both sides.
fn runs(cycle: u32, rows: f64) -> f64 {
    if cycle == 0 { 1.0 } else { (rows.min(cycle.into()) / 2.0).max(RUNS_IN_A_CYCLE) }
}

fn is_equal(pattern: &Pattern) -> bool {
    matches!(pattern, Pattern::Equal(_))
}

/// A cell with no measured group column has one row at most.
fn has_groups(ground: &Ground, scope: &Scope, cell: usize) -> bool {
    ground.family(scope.cells[cell].id).folds.iter().any(|fold| fold.is_group())
}

fn search_operations(rows: f64) -> f64 {
    1.0 + HALVING_OPERATIONS * rows.max(1.0).log2()
}

/// To merge one row into a cell that has this many, which are sorted.
pub fn merge_operations(rows: f64) -> f64 {
    ROW_OPERATIONS + HALVING_OPERATIONS * rows.max(1.0).log2()
}

/// To compute the assignments, tests and head for one binding.
fn conclusion_operations(template: &Template) -> f64 {
    let tested = template.tests.iter().flat_map(|(left, _, right)| [left, right]);
    let formulas = template.assignments.iter().map(|(_, formula)| formula).chain(tested).chain(&template.head);
    formulas.map(nodes).sum()
}

fn nodes(formula: &Formula) -> f64 {
    match formula {
        Formula::Register(_) | Formula::Literal(_) => 1.0,
        Formula::Unary(_, operand) => 1.0 + nodes(operand),
        Formula::Binary(_, left, right) => 1.0 + nodes(left) + nodes(right),
    }
}
