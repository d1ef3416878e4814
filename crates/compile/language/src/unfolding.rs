//! Looks through the views that merge a fact or a schedule with sensors. Given
//!
//! ```text
//! cap(I, min Kw) if envelope(I, Kw).
//! cap(I, min 1)  if voltage(I, V), V > 1.05.
//! limit(I, Kw)   if cap(I, Kw).
//! ```
//!
//! one unfolding of the last rule is `limit(I, Kw) if envelope(I, Kw)`. Under `take min` it changes no computed setpoint.

use std::collections::BTreeMap;

use crate::bounding::OwnRows;
use crate::{Aggregate, Atom, Binary, Compare, Comparison, Expr, HeadTerm, Kind, Program, Rule, RuleId, Take, Term};

/// For each rule. A chain of views can have exponentially many unfoldings, and each can double an expression.
const MOST_STEPS: usize = 64;
const DEEPEST: usize = 4;
const MOST_MENTIONS: usize = 256;

impl Program {
    /// Of each rule of an output: the rules that have, in place of each such view, one of that view's bodies.
    pub fn unfoldings(&self) -> Vec<Rule> {
        self.unfoldings_down_to(&OwnRows::of_schedules(self))
    }

    /// The views that read only these rows are left as they are, and so is an atom that is timed.
    pub(crate) fn unfoldings_down_to(&self, own: &OwnRows) -> Vec<Rule> {
        let views = self.strata.iter().filter(|it| !it.recursive).map(|it| (it.relations[0], &it.rules));
        let is_merged = |id: usize| self.relations[id].kind == Kind::View && self.relations[id].live;
        let views = BTreeMap::from_iter(views.filter(|&(id, _)| is_merged(id) && !own.has(id)));
        let mut all = Vec::new();
        for rule in self.rules.iter().filter(|it| !it.failsafe && it.implied.is_none()) {
            let Kind::Output { take } = self.relations[rule.head].kind else { continue };
            let mut pending = vec![(rule.clone(), 0)];
            for _ in 0..MOST_STEPS {
                let Some((rule, depth)) = pending.pop() else { break };
                let through = |(at, atom): (usize, &Atom)| {
                    let is_open = depth < DEEPEST && !self.is_timed_in(&rule, atom);
                    let bodies = views.get(&atom.relation).filter(|_| is_open)?.iter().take(MOST_STEPS);
                    let next = Vec::from_iter(bodies.filter_map(|&id| unfold(&rule, at, &self.rules[id], take)));
                    Some(next).filter(|next| !next.is_empty())
                };
                match rule.atoms.iter().enumerate().find_map(through) {
                    Some(next) => pending.extend(next.into_iter().map(|rule| (rule, depth + 1))),
                    None => all.extend((depth > 0).then(|| within_its_ranges(&rule))),
                }
            }
        }
        all
    }

    /// The ways from a [latch](Program::latches) of an output down to one that a view merges with other rules.
    pub(crate) fn ways_to_merged_latches(&self) -> Vec<Way> {
        let (own, reads_a_latch) = (OwnRows::of_all(self), self.readers_of_latches());
        let views = self.strata.iter().filter(|it| !it.recursive && self.relations[it.relations[0]].kind == Kind::View);
        let views = BTreeMap::from_iter(views.map(|it| (it.relations[0], &it.rules)).filter(|it| !own.has(it.0)));
        let mut all = Vec::new();
        for top in self.latches().into_keys().filter(|&id| self.rules[id].implied.is_none()) {
            let Kind::Output { take } = self.relations[self.rules[top].head].kind else { continue };
            // Each way with its unfolding, and the place in that of its last rule's atoms.
            let mut pending = vec![(Way { steps: Vec::new(), last: top }, self.rules[top].clone(), 0)];
            for _ in 0..MOST_STEPS {
                let Some((way, unfolding, first)) = pending.pop() else { break };
                let rule = &self.rules[way.last];
                for (at, atom) in rule.atoms.iter().enumerate().filter(|(_, atom)| !self.is_timed_in(rule, atom)) {
                    let Some(bodies) = views.get(&atom.relation).filter(|_| way.steps.len() < DEEPEST) else {
                        continue;
                    };
                    for &last in bodies.iter().take(MOST_STEPS).filter(|&&id| reads_a_latch(&self.rules[id])) {
                        let Some(next) = unfold(&unfolding, first + at, &self.rules[last], take) else { continue };
                        let further = Way { steps: [&way.steps[..], &[(way.last, at)]].concat(), last };
                        let is_an_own_bound = take.is_some() && own.are_all_that_is_read(&next);
                        all.extend((bodies.len() > 1 && !is_an_own_bound).then(|| further.clone()));
                        pending.push((further, next, first + at));
                    }
                }
            }
        }
        all.truncate(MOST_STEPS);
        all
    }
}

/// Rules, each of which has the head of the next at this place among its atoms. They could be unfolded into one.
#[derive(Clone)]
pub(crate) struct Way {
    pub steps: Vec<(RuleId, usize)>,
    pub last: RuleId,
}

/// With the body of `view` in place of the atom `at`. `None` if that could give a candidate which changes the output.
fn unfold(rule: &Rule, at: usize, view: &Rule, take: Option<Take>) -> Option<Rule> {
    let (mut rule, mut view) = (rule.clone(), within_its_ranges(view));
    let (atom, first) = (rule.atoms.remove(at), rule.variables.len());
    substitute(&mut view, &mut |variable| Expr::Variable(first + variable));
    for (column, term) in atom.terms.iter().enumerate() {
        match (view.terms[column].clone(), term) {
            (HeadTerm::Expr(Expr::Variable(own)), _) if own >= first && has(&view.atoms, own) => {
                replace(&mut view, own, &as_expr(term)?);
            }
            (given, &Term::Variable(variable)) => {
                let is_joined = has(rule.reads(), variable) || atom.terms.iter().filter(|&it| it == term).count() > 1;
                let is_sound = match (given.aggregate(), take) {
                    (None, _) => true,
                    (Some(Aggregate::Min), Some(Take::Min)) => only_passes_on(&mut rule, variable, Binary::Min),
                    (Some(Aggregate::Max), Some(Take::Max)) => only_passes_on(&mut rule, variable, Binary::Max),
                    _ => false,
                };
                (is_sound && !is_joined).then(|| replace(&mut rule, variable, given.expr()))?;
            }
            (given, _) => (given.aggregate().is_none() && *given.expr() == as_expr(term)?).then_some(())?,
        }
    }
    rule.atoms.splice(at..at, view.atoms);
    rule.negated.extend(view.negated);
    rule.assignments.splice(..0, view.assignments);
    rule.comparisons.extend(view.comparisons);
    let (variables, mut used, mut mentions) = ([rule.variables.clone(), view.variables].concat(), Vec::new(), 0);
    substitute(&mut rule, &mut |variable| {
        mentions += 1;
        Expr::Variable(used.iter().position(|&it| it == variable).unwrap_or_else(|| {
            used.push(variable);
            used.len() - 1
        }))
    });
    rule.variables = used.into_iter().map(|it| variables[it].clone()).collect();
    (mentions <= MOST_MENTIONS).then_some(rule)
}

/// It gives no row where the rule would fault for a range. A `min` may pass over a value that its output could not take.
pub(crate) fn within_its_ranges(rule: &Rule) -> Rule {
    let mut rule = rule.clone();
    for term in &mut rule.terms {
        if let HeadTerm::Expr(Expr::Binary(Binary::NotAbove, tested, high)) = term.clone()
            && let Expr::Binary(Binary::NotBelow, value, low) = *tested
        {
            for (left, right) in [(*low, *value.clone()), (*value.clone(), *high)] {
                rule.comparisons.push(Comparison { left, op: Compare::Le, right, span: rule.span });
            }
            *term = HeadTerm::Expr(*value);
        }
    }
    rule
}

/// Whether the variable's one use is as the rule's value, or under nothing but this operator in that.
fn only_passes_on(rule: &mut Rule, variable: usize, op: Binary) -> bool {
    fn reaches(expr: &Expr, variable: usize, op: Binary) -> bool {
        match expr {
            Expr::Binary(Binary::NotAbove | Binary::NotBelow, value, _) => reaches(value, variable, op),
            Expr::Binary(it, left, right) => *it == op && [left, right].iter().any(|it| reaches(it, variable, op)),
            _ => *expr == Expr::Variable(variable),
        }
    }
    let mut uses = 0;
    substitute(rule, &mut |it| {
        uses += usize::from(it == variable);
        Expr::Variable(it)
    });
    uses == 1 && reaches(rule.terms[1].expr(), variable, op)
}

fn has<'a>(atoms: impl IntoIterator<Item = &'a Atom>, variable: usize) -> bool {
    atoms.into_iter().any(|atom| atom.terms.contains(&Term::Variable(variable)))
}

fn as_expr(term: &Term) -> Option<Expr> {
    match term {
        Term::Variable(variable) => Some(Expr::Variable(*variable)),
        Term::Literal(value) => Some(Expr::Literal(value.clone())),
        Term::Any => None,
    }
}

fn replace(rule: &mut Rule, variable: usize, by: &Expr) {
    substitute(rule, &mut |it| if it == variable { by.clone() } else { Expr::Variable(it) });
}

/// A variable of an atom must become a variable or a literal, and an assigned one a variable.
fn substitute(rule: &mut Rule, by: &mut dyn FnMut(usize) -> Expr) {
    fn within(expr: &mut Expr, by: &mut dyn FnMut(usize) -> Expr) {
        match expr {
            Expr::Variable(variable) => *expr = by(*variable),
            Expr::Literal(_) => {}
            Expr::Unary(_, operand) => within(operand, by),
            Expr::Binary(_, left, right) => [left, right].into_iter().for_each(|it| within(it, by)),
        }
    }
    for term in rule.atoms.iter_mut().chain(&mut rule.negated).flat_map(|atom| &mut atom.terms) {
        if let Term::Variable(variable) = *term {
            *term = match by(variable) {
                Expr::Variable(variable) => Term::Variable(variable),
                Expr::Literal(value) => Term::Literal(value),
                _ => unreachable!("an atom has no expressions"),
            };
        }
    }
    for assignment in &mut rule.assignments {
        let Expr::Variable(variable) = by(assignment.variable) else { unreachable!("only a variable is assigned") };
        assignment.variable = variable;
        within(&mut assignment.value, by);
    }
    for expr in rule.comparisons.iter_mut().flat_map(|it| [&mut it.left, &mut it.right]) {
        within(expr, by);
    }
    for HeadTerm::Expr(expr) | HeadTerm::Aggregate(_, expr) in &mut rule.terms {
        within(expr, by);
    }
}
