//! Warns of two rules that can give one device different candidates, where there is no `take` to choose.
//!
//! It supposes that both rules fire for one device, and looks for a contradiction: an atom beside its own negation,
//! or comparisons such as `V < 0.99` and `V > 1.04`. Keys tell it that two atoms read the same row, and views are
//! opened up rule by rule. It knows no arithmetic, so a warning says that rules may disagree, not that they will.

use std::collections::BTreeMap;

use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;

use super::Checker;
use crate::{Binary, Compare, Expr, HeadTerm, Kind, Program, RelationId, Role, Rule, RuleId, Term, Unary, Value};

/// The work allowed for one output. Past it nothing is said, so that a huge program is still checked quickly.
const BUDGET: usize = 2_000_000;

/// A value that is not known. Those found to be equal are merged.
type Unknown = usize;

#[derive(Clone, Copy, PartialEq)]
enum Symbol {
    Relation(RelationId),
    Unary(Unary),
    Binary(Binary),
}

/// All that must hold for some rules to fire together.
#[derive(Clone, Default)]
struct Supposition {
    /// Each unknown points to one that it equals, or to itself.
    equals: Vec<Unknown>,
    literals: BTreeMap<Value, Unknown>,
    /// A row of a relation, or a function's arguments and then its result.
    rows: Vec<(Symbol, Vec<Unknown>)>,
    negated: Vec<(RelationId, Vec<Option<Unknown>>)>,
    tests: Vec<(Unknown, Compare, Unknown)>,
}

impl Checker<'_> {
    pub(super) fn lint_disagreement(&mut self) {
        for at in 0..self.program.strata.len() {
            let stratum = &self.program.strata[at];
            let output = stratum.relations[0];
            if self.kind(output) != (Kind::Output { take: None }) {
                continue;
            }
            let (rules, mut search) = (&stratum.rules, Search { program: &self.program, budget: BUDGET });
            let pairs = rules
                .iter()
                .enumerate()
                .flat_map(|(at, &second)| rules[..at].iter().map(move |&first| (first, second)));
            if let Some((first, second)) =
                pairs.take(BUDGET).find(|&(first, second)| search.can_disagree(first, second))
            {
                self.warn_of_disagreement(output, first, second);
            }
        }
    }

    fn warn_of_disagreement(&mut self, output: RelationId, first: RuleId, second: RuleId) {
        self.warn(|c| {
            let (first, second) = (&c.written[first].head, &c.written[second].head);
            let (outcome, choice) = match c.program.relations[output].role {
                Role::Commands { .. } => {
                    ("the state stands still", "work the value out in a view, with `min` or `max`")
                }
                Role::Hold => ("the device is left as it is", "declare the output `take min` or `take max`"),
                _ => ("the device goes to its fail-safe", "declare the output `take min` or `take max`"),
            };
            let title = format!("two rules may give one device different values of `{}`", first.name.text);
            c.error(title, second.span, format!("if both apply, {outcome}"))
                .at(&c.program.source, first.span, "the other")
                .help(format!("make them exclude each other, with `not` or a comparison; or {choice}"))
        });
    }
}

struct Search<'a> {
    program: &'a Program,
    budget: usize,
}

impl Search<'_> {
    fn can_disagree(&mut self, first: RuleId, second: RuleId) -> bool {
        let (first, second) = (&self.program.rules[first], &self.program.rules[second]);
        // A `next` simply beats a `rate`.
        let is_state = !self.program.relations[first.head].has_setpoints();
        if self.budget == 0
            || (is_state && first.terms.last().map(|it| it.expr()) != second.terms.last().map(|it| it.expr()))
        {
            return false;
        }
        let mut both = Supposition::default();
        let heads = [both.fire(first), both.fire(second)];
        both.merge(heads[0][0], heads[1][0]);
        self.is_possible(both, 0, &heads)
    }

    /// Whether the heads may differ, once each view from row `from` on has been opened up in some way.
    fn is_possible(&mut self, mut case: Supposition, from: usize, heads: &[Vec<Unknown>; 2]) -> bool {
        if !self.follow_keys(&mut case) || case.are_equal(&heads[0], &heads[1]) || case.is_contradictory(self.program) {
            return false;
        }
        let opens = |at: usize| Some((at, self.plain_rules(case.rows[at].0)?));
        let Some((at, rules)) = (from..case.rows.len()).find_map(opens) else { return true };
        rules.into_iter().any(|rule| {
            let mut opened = case.clone();
            let head = opened.fire(&self.program.rules[rule]);
            head.iter().zip(&case.rows[at].1).for_each(|(&a, &b)| _ = opened.merge(a, b));
            self.is_possible(opened, at + 1, heads)
        })
    }

    /// The rules of a view that neither recurs nor aggregates.
    fn plain_rules(&self, symbol: Symbol) -> Option<Vec<RuleId>> {
        let Symbol::Relation(view) = symbol else { return None };
        let stratum = self.program.strata.iter().find(|it| it.relations == [view] && !it.recursive)?;
        (!stratum.rules.iter().any(|&rule| self.program.rules[rule].aggregates())).then(|| stratum.rules.clone())
    }

    /// Two rows with the same key are the same row. Returns false if the budget runs out.
    fn follow_keys(&mut self, case: &mut Supposition) -> bool {
        loop {
            self.budget = self.budget.saturating_sub((case.rows.len() + case.tests.len() + 10).pow(2));
            if self.budget == 0 {
                return false;
            }
            let mut merged = false;
            for (at, (symbol, row)) in case.rows.clone().iter().enumerate() {
                let key = self.key(*symbol, row.len());
                for (_, other) in case.rows[..at].iter().filter(|it| it.0 == *symbol).cloned().collect::<Vec<_>>() {
                    if key.iter().all(|&column| case.find(row[column]) == case.find(other[column])) {
                        row.iter().zip(other).for_each(|(&a, b)| merged |= case.merge(a, b));
                    }
                }
            }
            if !merged {
                return true;
            }
        }
    }

    /// The columns that decide the rest: a relation's key, an aggregate's group, or a function's arguments.
    fn key(&self, symbol: Symbol, width: usize) -> Vec<usize> {
        let Symbol::Relation(relation) = symbol else { return (0..width - 1).collect() };
        match self.program.rules.iter().find(|rule| rule.head == relation) {
            Some(rule) => (0..width).filter(|&column| rule.terms[column].aggregate().is_none()).collect(),
            None => (0..self.program.relations[relation].key_len).collect(),
        }
    }
}

impl Supposition {
    fn fresh(&mut self) -> Unknown {
        self.equals.push(self.equals.len());
        self.equals.len() - 1
    }

    fn find(&self, mut unknown: Unknown) -> Unknown {
        while self.equals[unknown] != unknown {
            unknown = self.equals[unknown];
        }
        unknown
    }

    /// Returns whether that is news.
    fn merge(&mut self, a: Unknown, b: Unknown) -> bool {
        let (a, b) = (self.find(a), self.find(b));
        self.equals[a.max(b)] = a.min(b);
        a != b
    }

    fn are_equal(&self, a: &[Unknown], b: &[Unknown]) -> bool {
        a.iter().zip(b).all(|(&a, &b)| self.find(a) == self.find(b))
    }

    /// Supposes that the rule fires, and returns its head.
    fn fire(&mut self, rule: &Rule) -> Vec<Unknown> {
        let variables: Vec<Unknown> = rule.variables.iter().map(|_| self.fresh()).collect();
        for atom in &rule.atoms {
            let row = atom.terms.iter().filter_map(|term| self.term(term, &variables)).collect();
            self.rows.push((Symbol::Relation(atom.relation), row));
        }
        for atom in &rule.negated {
            let pattern = atom.terms.iter().map(|term| self.term(term, &variables)).collect();
            self.negated.push((atom.relation, pattern));
        }
        for assignment in &rule.assignments {
            let value = self.value(&assignment.value, &variables);
            self.merge(variables[assignment.variable], value);
        }
        for test in &rule.comparisons {
            match (self.value(&test.left, &variables), test.op, self.value(&test.right, &variables)) {
                (left, Compare::Eq, right) => _ = self.merge(left, right),
                (left, Compare::Gt, right) => self.tests.push((right, Compare::Lt, left)),
                (left, Compare::Ge, right) => self.tests.push((right, Compare::Le, left)),
                test => self.tests.push(test),
            }
        }
        rule.terms.iter().map(|term| self.value(term.expr(), &variables)).collect()
    }

    fn term(&mut self, term: &Term, variables: &[Unknown]) -> Option<Unknown> {
        match term {
            Term::Variable(variable) => Some(variables[*variable]),
            Term::Literal(value) => Some(self.value(&Expr::Literal(value.clone()), variables)),
            Term::Any => None,
        }
    }

    fn value(&mut self, expr: &Expr, variables: &[Unknown]) -> Unknown {
        let result = self.fresh();
        let row = match expr {
            Expr::Variable(variable) => return variables[*variable],
            Expr::Literal(value) => return *self.literals.entry(value.clone()).or_insert(result),
            Expr::Unary(op, operand) => (Symbol::Unary(*op), vec![self.value(operand, variables), result]),
            Expr::Binary(op, a, b) => {
                (Symbol::Binary(*op), vec![self.value(a, variables), self.value(b, variables), result])
            }
        };
        self.rows.push(row);
        result
    }

    /// The head of a rule that only copies one atom, such as `any(F) if sagging(F, _)`, given a row for that atom.
    fn copy(&self, rule: &Rule, symbol: Symbol, row: &[Unknown]) -> Option<Vec<Unknown>> {
        let ([atom], [], [], []) = (&rule.atoms[..], &rule.negated[..], &rule.assignments[..], &rule.comparisons[..])
        else {
            return None;
        };
        // With as many variables as columns, each column has its own, and so any row matches.
        if symbol != Symbol::Relation(atom.relation) || rule.variables.len() != row.len() {
            return None;
        }
        let value = |term: &HeadTerm| {
            let HeadTerm::Expr(Expr::Variable(variable)) = term else { return None };
            Some(row[atom.terms.iter().position(|term| *term == Term::Variable(*variable))?])
        };
        rule.terms.iter().map(value).collect()
    }

    fn is_contradictory(&self, program: &Program) -> bool {
        let is_denied = |(relation, pattern): &(RelationId, Vec<Option<Unknown>>)| {
            let fits = |(wanted, &value): (&Option<Unknown>, &Unknown)| {
                wanted.is_none_or(|it| self.find(it) == self.find(value))
            };
            let matches = |row: &[Unknown]| pattern.iter().zip(row).all(fits);
            let rules: Vec<&Rule> = program.rules.iter().filter(|rule| rule.head == *relation).collect();
            self.rows.iter().any(|(symbol, row)| {
                (*symbol == Symbol::Relation(*relation) && matches(row))
                    || rules.iter().filter_map(|rule| self.copy(rule, *symbol, row)).any(|head| matches(&head))
            })
        };
        self.negated.iter().any(is_denied) || self.is_out_of_order()
    }

    /// Values on a circle of `<=` are all equal, so no `<` or `!=` can hold between two of them.
    fn is_out_of_order(&self) -> bool {
        let literals = self.literals.values().zip(self.literals.values().skip(1)).map(|(&a, &b)| (a, Compare::Lt, b));
        let tests = self.tests.iter().copied().chain(literals).map(|(a, op, b)| (self.find(a), op, self.find(b)));
        let ordered = tests.clone().filter(|test| test.1 != Compare::Ne).map(|(a, _, b)| (a, b));
        let mut circles: Vec<Unknown> = (0..self.equals.len()).collect();
        for circle in kosaraju_scc(&DiGraphMap::<Unknown, ()>::from_edges(ordered)) {
            circle.iter().for_each(|&member| circles[member] = circle[0]);
        }
        tests.into_iter().any(|(a, op, b)| op != Compare::Le && circles[a] == circles[b])
    }
}
