//! Rewrites an aggregate over an inequality as a sort and a running total.
//!
//! As written, this rule pairs each inverter of a feeder with every other:
//!
//! ```text
//! taken(I, sum W) if on(I, F, Mine), on(J, F, Theirs), Theirs <= Mine, available(J, W).
//! ```
//!
//! Its body has an *inner* half, which gives the *key* `Theirs` and the values, and an *outer* half, which gives the
//! group and the *threshold* `Mine`. The halves share only `F`. So it becomes, roughly:
//!
//! ```text
//! taken.running(F, Theirs, sum W) if on(J, F, Theirs), available(J, W).    // sorted, each total including those before
//! taken(I, Total) if on(I, F, Mine), taken.running(F, Key, Total).         // the last row whose Key <= Mine
//! ```
//!
//! The first rule *collects* and the second *looks up*: see [`poletop_plan::Mode`], which also says how marks and faults
//! reach just the rows that they would have reached. A rule with no aggregate asks only whether there is a row.
//! A `min` or `max` of the two halves hides an inequality: `sum min(W, L)` is `sum W` if `W <= L`, and `sum L` if not.
//!
//! The rewritten program has the original's relations and rules under their old numbers, and the new ones after them.

mod dependencies;
mod halves;

use std::mem::replace;

use poletop_language::{
    Aggregate, Atom, Binary, Column, Compare, Comparison, Expr, HeadTerm, Home, Kind, Number, Program, Relation,
    RelationId, Role, Rule, RuleId, Stratum, Term, Type, Variable, VariableId,
};

use self::dependencies::Dependencies;
use self::halves::{Halves, is_pooled};
use crate::syntax::has_cells;

/// `None` if no rule gains by it. It depends on the program alone, never on the grid.
pub fn rewrite(program: &Program) -> Option<Program> {
    let mut dependencies = Dependencies::new(program);
    let mut rewritten = None;
    for &id in program.strata.iter().filter(|stratum| !stratum.recursive).flat_map(|stratum| &stratum.rules) {
        let mut best = |rule: &Rule| Halves::best(program, rule, &mut dependencies);
        let rule = &program.rules[id];
        if let Some(halves) = best(rule) {
            divide_rule(rewritten.get_or_insert_with(|| program.clone()), id, halves);
        } else if let Some((one, other)) = cases(rule).find_map(|[one, other]| Some((best(&one)?, best(&other)?))) {
            let rewritten = rewritten.get_or_insert_with(|| program.clone());
            let (twin, stratum) = (rewritten.rules.len(), stratum_of(rewritten, id));
            rewritten.rules.push(rule.clone());
            rewritten.strata[stratum].rules.push(twin);
            divide_rule(rewritten, id, one);
            divide_rule(rewritten, twin, other);
        }
    }
    rewritten
}

/// For each `min` or `max` of two readings that is aggregated or assigned, two rules that together mean the same.
fn cases(rule: &Rule) -> impl Iterator<Item = [Rule; 2]> {
    fn values(rule: &mut Rule) -> impl Iterator<Item = &mut Expr> {
        let aggregated = rule.terms.iter_mut().filter_map(|term| match term {
            HeadTerm::Aggregate(_, expr) => Some(expr),
            HeadTerm::Expr(_) => None,
        });
        aggregated.chain(rule.assignments.iter_mut().map(|assignment| &mut assignment.value))
    }
    let all: Vec<Expr> = values(&mut rule.clone()).map(|value| value.clone()).collect();
    all.into_iter().enumerate().filter_map(move |(at, value)| {
        let Expr::Binary(op @ (Binary::Min | Binary::Max), left, right) = value else { return None };
        let (when_less, otherwise) = if op == Binary::Min { (&left, &right) } else { (&right, &left) };
        let case = |(op, value): (Compare, &Expr)| {
            let mut case = rule.clone();
            *values(&mut case).nth(at).expect("it is a copy") = value.clone();
            case.comparisons.push(Comparison { left: (*left).clone(), op, right: (*right).clone(), span: rule.span });
            case
        };
        // Both must be measured, so that what was measured stays so, and the skeleton is the same.
        let are_measured = left.is_measured(&rule.variables) && right.is_measured(&rule.variables);
        are_measured.then(|| [(Compare::Le, &**when_less), (Compare::Gt, &**otherwise)].map(case))
    })
}

fn stratum_of(program: &Program, rule: RuleId) -> usize {
    program.strata.iter().position(|stratum| stratum.rules.contains(&rule)).expect("it was found in a stratum")
}

fn divide_rule(program: &mut Program, id: RuleId, halves: Halves) {
    let Halves { inner, mut outer, shared, key, test, threshold } = halves;
    let (span, live) = (outer.span, has_cells(&program.relations[outer.head]));
    let key_type = if let Expr::Variable(variable) = key { inner.variables[variable].ty } else { Type::Number };
    let shared_columns = || shared.iter().map(|&it| column(&inner.variables[it].name, inner.variables[it].ty, false));
    let shared_head = || shared.iter().map(|&it| HeadTerm::Expr(Expr::Variable(it)));
    let shared_terms = || shared.iter().map(|&it| Term::Variable(it));

    // The skeleton decides a structural inequality. So a row of the head exists only if the first key passes.
    if !key.is_measured(&inner.variables) && !threshold.is_measured(&inner.variables) {
        let mut first = inner.clone();
        let extreme = if matches!(test, Compare::Lt | Compare::Le) { Aggregate::Min } else { Aggregate::Max };
        first.terms = shared_head().chain([HeadTerm::Aggregate(extreme, key.clone())]).collect();
        let columns = shared_columns().chain([column("key", key_type, false)]).collect();
        let relation = add_view(program, id, "first", columns, None, first);
        let variable = add_variable(&mut outer, key_type, false);
        outer.atoms.push(Atom { relation, terms: shared_terms().chain([Term::Variable(variable)]).collect(), span });
        outer.comparisons.push(Comparison { left: Expr::Variable(variable), op: test, right: threshold.clone(), span });
    }

    let mut collect = inner.clone();
    let found_key = add_variable(&mut outer, key_type, live);
    collect.terms = shared_head().chain([HeadTerm::Expr(key)]).collect();
    let mut columns: Vec<Column> = shared_columns().chain([column("key", key_type, live)]).collect();
    let mut terms: Vec<Term> = shared_terms().chain([Term::Variable(found_key)]).collect();
    for at in 0..outer.terms.len() {
        let Some(aggregate) = outer.terms[at].aggregate() else { continue };
        if is_pooled(&inner, &outer.terms[at]) {
            let ty = program.relations[outer.head].columns[at].ty;
            let total = add_variable(&mut outer, ty, live);
            columns.push(column("total", ty, live));
            terms.push(Term::Variable(total));
            collect.terms.push(replace(&mut outer.terms[at], HeadTerm::Aggregate(aggregate, Expr::Variable(total))));
        } else if matches!(aggregate, Aggregate::Sum | Aggregate::Avg) {
            // An outer value counts once for each inner row that it is paired with.
            let count = add_variable(&mut outer, Type::Number, live);
            columns.push(column("count", Type::Number, live));
            terms.push(Term::Variable(count));
            collect.terms.push(HeadTerm::Aggregate(Aggregate::Count, Expr::number(Number::ZERO)));
            if !live {
                let [value, count] = [outer.terms[at].expr().clone(), Expr::Variable(count)].map(Box::new);
                outer.terms[at] = HeadTerm::Aggregate(aggregate, Expr::Binary(Binary::Multiply, value, count));
            }
        }
    }
    if live {
        columns.push(column("trouble", Type::Number, true));
        collect.terms.push(HeadTerm::Expr(Expr::number(Number::ZERO)));
        terms.push(Term::Any);
    }

    // `Residual` and `Join` know a rule that looks up by its last atom, and take its last comparison for the search.
    let relation = add_view(program, id, "running", columns, Some(test), collect);
    outer.atoms.push(Atom { relation, terms, span });
    outer.comparisons.push(Comparison { left: Expr::Variable(found_key), op: test, right: threshold, span });
    if !live {
        sum_counts(program, &mut outer);
    }
    program.rules[id] = outer;
}

/// A static rule adds up the counts that it looks up. The other rules of its view must then have a sum there too, of ones.
fn sum_counts(program: &mut Program, outer: &mut Rule) {
    let (head, one) = (outer.head, Expr::number(Number::from_integer(1).expect("it is in range")));
    let siblings = program.rules.iter_mut().filter(|rule| rule.head == head).flat_map(|rule| &mut rule.terms);
    let is_count = |term: &&mut HeadTerm| term.aggregate() == Some(Aggregate::Count);
    siblings.filter(is_count).for_each(|term| *term = HeadTerm::Aggregate(Aggregate::Sum, one.clone()));
    outer
        .terms
        .iter_mut()
        .filter(is_count)
        .for_each(|term| *term = HeadTerm::Aggregate(Aggregate::Sum, term.expr().clone()));
}

fn column(name: &str, ty: Type, measured: bool) -> Column {
    Column { name: name.to_lowercase(), ty, measured, range: None, start: None }
}

fn add_variable(rule: &mut Rule, ty: Type, measured: bool) -> VariableId {
    rule.variables.push(Variable { name: "_".to_owned(), ty, measured });
    rule.variables.len() - 1
}

/// Adds a view with one rule, just before the stratum of the rule that will read it.
fn add_view(
    program: &mut Program,
    reader: RuleId,
    suffix: &str,
    columns: Vec<Column>,
    running: Option<Compare>,
    rule: Rule,
) -> RelationId {
    let (head, name) = (program.relations.len(), format!("{}.{suffix}", program.relations[rule.head].name));
    let (key_len, live, span) =
        (columns.len(), running.is_some() && has_cells(&program.relations[rule.head]), rule.span);
    program.relations.push(Relation {
        known_as: None,
        name,
        kind: Kind::View,
        role: Role::Plain,
        columns,
        key_len,
        home: Home::Free,
        live,
        stands: false,
        stop: Default::default(),
        fresh: None,
        running,
        span,
    });
    let before = stratum_of(program, reader);
    program.strata.insert(
        before,
        Stratum {
            relations: vec![head],
            rules: vec![program.rules.len()],
            recursive: false,
            sweep: false,
            outline: Vec::new(),
        },
    );
    program.rules.push(Rule { head, ..rule });
    head
}
