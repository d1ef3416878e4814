//! From bindings to rows: plain rules, and recursion to a fixed point.

use std::ops::ControlFlow;
use std::sync::Arc;

use poletop_language::{Expr, Fault, HeadTerm, Rule, RuleId, Value};
use rustc_hash::FxBuildHasher;

use crate::binding::{self, Binding};
use crate::clause::{Clause, Lookup};
use crate::limits::Limits;
use crate::table::{Cell, Row, Tables};

/// A binding, or an aggregate's group, that derived no row because of a fault.
pub struct Faulted<'p> {
    pub rule: RuleId,
    pub fault: Fault,
    /// As much of the head as can be computed, which includes its structural columns.
    pub head: Row<'p>,
    pub variables: Vec<(String, Value)>,
}

/// Fills tables, stratum by stratum.
pub struct Derivation<'p> {
    pub tables: Tables<'p>,
    pub faults: Vec<Faulted<'p>>,
    /// The rule at which a bounded derivation gave up. Its tables are then incomplete.
    pub outgrown: Option<RuleId>,
    limits: Option<Limits>,
    visits_left: usize,
    rows_left: usize,
}

impl<'p> Derivation<'p> {
    /// For readings. They can give no more work than the skeleton allows for, and their faults are results.
    pub fn new(tables: Tables<'p>) -> Self {
        let (visits_left, rows_left) = (usize::MAX, usize::MAX);
        Derivation { tables, faults: Vec::new(), outgrown: None, limits: None, visits_left, rows_left }
    }

    /// For what is known before any reading. It gives up at its first fault, or when it has grown too large.
    pub fn bounded(limits: Limits, tables: Tables<'p>) -> Self {
        Derivation {
            limits: Some(limits),
            visits_left: limits.visits,
            rows_left: limits.rows,
            ..Derivation::new(tables)
        }
    }

    /// For a stratum that is no sweep.
    pub fn stratum(&mut self, clauses: &[Clause<'p>]) {
        if let Some(limits) = self.limits {
            self.visits_left = limits.visits;
        }
        if clauses.iter().any(|clause| clause.head.iter().flatten().any(|term| term.aggregate().is_some())) {
            return self.aggregate(clauses);
        }
        self.fixed_point(clauses);
    }

    /// For a recursion that may never end.
    pub fn computing_recursion(&mut self, clauses: &[Clause<'p>]) {
        let spare = self.limits.map_or(0, |limits| self.rows_left.saturating_sub(limits.recursive_rows));
        self.rows_left -= spare;
        self.stratum(clauses);
        self.rows_left += spare;
    }

    /// Applies each clause once, and then again to only the bindings that use a row from the round before.
    fn fixed_point(&mut self, clauses: &[Clause<'p>]) {
        let sizes = |tables: &Tables| tables.iter().map(|table| table.rows.len()).collect::<Vec<_>>();
        let mut old = sizes(&self.tables);
        clauses.iter().for_each(|clause| self.apply(clause, &clause.join, 0));
        loop {
            let new = sizes(&self.tables);
            if new == old {
                return;
            }
            for clause in clauses {
                clause.recursive_joins.iter().for_each(|join| self.apply(clause, join, old[join[0].relation]));
            }
            old = new;
        }
    }

    fn apply(&mut self, clause: &Clause<'p>, join: &[Lookup<'p>], from: usize) {
        let mut rows = indexmap::IndexSet::with_hasher(FxBuildHasher);
        self.each_head(clause, join, from, |row, tables| {
            !tables[clause.rule.head].rows.contains(&row) && rows.insert(row)
        });
        let head = Arc::make_mut(&mut self.tables[clause.rule.head]);
        rows.into_iter().for_each(|row| head.insert(row));
    }

    /// Gives `take` the row that each binding derives, and notes the faults. `take` says whether it is one more to keep.
    pub fn each_head(
        &mut self,
        clause: &Clause<'p>,
        join: &[Lookup<'p>],
        from: usize,
        mut take: impl FnMut(Row<'p>, &Tables<'p>) -> bool,
    ) {
        if self.outgrown.is_some() {
            return;
        }
        let Derivation { tables, faults, rows_left, limits, .. } = self;
        self.visits_left = binding::search_within(self.visits_left, clause, join, from, tables, &mut |binding| {
            let is_kept = head_or_fault(clause, binding, faults).is_some_and(|row| take(row, tables));
            let gives_up = is_kept && *rows_left == 0 || limits.is_some() && !faults.is_empty();
            *rows_left = rows_left.saturating_sub(is_kept.into());
            if gives_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        self.outgrown = (self.visits_left == 0).then_some(clause.id);
    }
}

pub fn head_or_fault<'p>(clause: &Clause<'p>, binding: &Binding<'p>, faults: &mut Vec<Faulted<'p>>) -> Option<Row<'p>> {
    let note = |&fault: &Fault| {
        let head = binding.columns(clause).map(|cell| cell.unwrap_or(Cell::DROPPED)).collect();
        faults.push(Faulted { rule: clause.id, fault, head, variables: binding.named(clause) });
    };
    let head = binding.head(clause);
    if clause.rule.is_unfolded { head.ok() } else { head.inspect_err(note).ok() }
}

/// Whether the head can hold a value that is in no table.
pub fn computes(rule: &Rule) -> bool {
    rule.terms.iter().any(|term| match term {
        HeadTerm::Expr(Expr::Literal(_)) => false,
        HeadTerm::Expr(Expr::Variable(variable)) => rule.assignments.iter().any(|it| it.variable == *variable),
        _ => true,
    })
}
