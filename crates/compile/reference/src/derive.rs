//! From bindings to rows: plain rules, and recursion to a fixed point.

use std::ops::ControlFlow;
use std::sync::Arc;

use poletop_language::{Expr, Fault, HeadTerm, MAX_STATIC_ROWS, Rule, RuleId, Value};
use rustc_hash::FxBuildHasher;

use crate::binding::{self, Binding};
use crate::clause::{Clause, Lookup};
use crate::table::{Cell, Row, Tables};

/// `step(A + B) if step(A), step(B)` would take days to reach the bound on rows, so its bindings have a bound too.
const MAX_STATIC_BINDINGS: usize = 25 * MAX_STATIC_ROWS;

/// A binding, or an aggregate's group, that derived no row because of a fault.
pub struct Faulted<'p> {
    pub rule: RuleId,
    pub fault: Fault,
    /// As much of the head as can be computed, which includes its structural columns.
    pub head: Row<'p>,
    pub variables: Vec<(String, Value)>,
}

/// A recursion that has outgrown its bound.
pub struct Endless;

/// Fills tables, stratum by stratum.
pub struct Derivation<'p> {
    pub tables: Tables<'p>,
    pub faults: Vec<Faulted<'p>>,
    bindings_left: usize,
}

impl<'p> Derivation<'p> {
    pub fn new(tables: Tables<'p>) -> Self {
        Derivation { tables, faults: Vec::new(), bindings_left: usize::MAX }
    }

    /// For a stratum that is sure to end, and is no sweep.
    pub fn stratum(&mut self, clauses: &[Clause<'p>]) {
        if clauses.iter().any(|clause| clause.head.iter().flatten().any(|term| term.aggregate().is_some())) {
            return self.aggregate(clauses);
        }
        let _ = self.fixed_point(clauses, usize::MAX, usize::MAX);
    }

    pub fn static_stratum(&mut self, clauses: &[Clause<'p>]) -> Result<(), Endless> {
        if clauses.iter().any(|clause| !clause.recursive_joins.is_empty() && computes(clause.rule)) {
            return self.fixed_point(clauses, MAX_STATIC_ROWS, MAX_STATIC_BINDINGS);
        }
        self.stratum(clauses);
        Ok(())
    }

    /// Applies each clause once, and then again to only the bindings that use a row from the round before.
    fn fixed_point(&mut self, clauses: &[Clause<'p>], max_rows: usize, max_bindings: usize) -> Result<(), Endless> {
        let sizes = |tables: &Tables| tables.iter().map(|table| table.rows.len()).collect::<Vec<_>>();
        let mut old = sizes(&self.tables);
        let rows_before: usize = old.iter().sum();
        self.bindings_left = max_bindings;
        clauses.iter().for_each(|clause| self.apply(clause, &clause.join, 0));
        loop {
            let new = sizes(&self.tables);
            if self.bindings_left == 0 || new.iter().sum::<usize>() - rows_before > max_rows {
                return Err(Endless);
            }
            if new == old {
                return Ok(());
            }
            for clause in clauses {
                clause.recursive_joins.iter().for_each(|join| self.apply(clause, join, old[join[0].relation]));
            }
            old = new;
        }
    }

    fn apply(&mut self, clause: &Clause<'p>, join: &[Lookup<'p>], from: usize) {
        let mut rows = indexmap::IndexSet::with_hasher(FxBuildHasher);
        binding::search(clause, join, from, &self.tables, &mut |binding| {
            rows.extend(head_or_fault(clause, binding, &mut self.faults));
            self.bindings_left = self.bindings_left.saturating_sub(1);
            if self.bindings_left == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        let head = Arc::make_mut(&mut self.tables[clause.rule.head]);
        rows.into_iter().for_each(|row| head.insert(row));
    }
}

pub fn head_or_fault<'p>(clause: &Clause<'p>, binding: &Binding<'p>, faults: &mut Vec<Faulted<'p>>) -> Option<Row<'p>> {
    let note = |&fault: &Fault| {
        let head = binding.columns(clause).map(|cell| cell.unwrap_or(Cell::DROPPED)).collect();
        faults.push(Faulted { rule: clause.id, fault, head, variables: binding.named(clause) });
    };
    binding.head(clause).inspect_err(note).ok()
}

/// Whether the head can hold a value that is in no table.
fn computes(rule: &Rule) -> bool {
    rule.terms.iter().any(|term| match term {
        HeadTerm::Expr(Expr::Literal(_)) => false,
        HeadTerm::Expr(Expr::Variable(variable)) => rule.assignments.iter().any(|it| it.variable == *variable),
        _ => true,
    })
}
