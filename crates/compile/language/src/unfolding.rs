//! Looks through the views that merge a fact or a schedule with sensors. Given
//!
//! ```text
//! cap(I, min Kw) if envelope(I, Kw).
//! cap(I, min 1)  if voltage(I, V), V > 1.05.
//! limit(I, Kw)   if cap(I, Kw).
//! ```
//!
//! one unfolding of the last rule is `limit(I, Kw) if envelope(I, Kw)`. Under `take min` it changes no computed setpoint.
//!
//! A chain of views can have exponentially many unfoldings, and each can double an expression. So each search may give up, and says so.

use std::collections::{BTreeMap, BTreeSet};

use crate::bounding::{OwnRows, is_an_order};
use crate::{Aggregate, Atom, Binary, Compare, Comparison, Expr, HeadTerm, Kind, Program, Rule, RuleId, Take, Term};
use crate::{Relation, RelationId};

/// For each rule.
const MOST_STEPS: usize = 1_024;
const DEEPEST: usize = 16;
/// Of the terms and the operators in one unfolding.
const LARGEST: usize = 1_024;

pub struct Found<T> {
    pub all: Vec<T>,
    /// The rules for which there may be more.
    pub given_up: BTreeSet<RuleId>,
}

impl<T> Default for Found<T> {
    fn default() -> Self {
        Found { all: Vec::new(), given_up: BTreeSet::new() }
    }
}

/// Whether a view's `min` or `max` may give way to any one of its candidates, which the rule has as this variable.
type MaySplit<'a> = &'a dyn Fn(&mut Rule, usize, Aggregate) -> bool;

impl Program {
    /// Of each rule of an output: the rules that have, in place of each live view with a fact or a schedule behind it, one of that
    /// view's bodies. They show what it could give, and may give more.
    pub fn unfoldings(&self, output: RelationId) -> Found<Rule> {
        let (is_ordered, mut found) = (self.readers_of(is_an_order), Found::default());
        let mut views = self.live_views();
        views.retain(|&view, _| is_ordered[view]);
        let may_split = |_: &mut Rule, _, aggregate| matches!(aggregate, Aggregate::Min | Aggregate::Max);
        for id in self.written_rules().filter(|&id| self.rules[id].head == output) {
            let is_wanted = |rule: &Rule| rule.reads().any(|atom| is_ordered[atom.relation]);
            self.unfold_fully(id, &views, &may_split, is_wanted, &mut found);
        }
        found
    }

    /// Those unfoldings of these rules that change no computed setpoint, that read a cause, and that may read nothing live but `own` rows.
    pub(crate) fn unfoldings_down_to(
        &self,
        own: &OwnRows,
        is_a_cause: impl Fn(&Relation) -> bool,
        is_to_unfold: impl Fn(&Rule) -> bool,
        found: &mut Found<Rule>,
    ) {
        let (has_a_cause, mut views) = (self.readers_of(is_a_cause), self.live_views());
        let could_be_own = |rule: &Rule, hopeful: &BTreeMap<RelationId, &[RuleId]>| {
            let is_own = |atom: &Atom| !self.relations[atom.relation].live || own.has(atom.relation);
            let could_be = |it: &Atom| is_own(it) || hopeful.contains_key(&it.relation) || self.is_timed_in(rule, it);
            rule.atoms.iter().all(could_be) && rule.negated.iter().all(is_own)
        };
        for view in self.strata.iter().map(|stratum| stratum.relations[0]) {
            let is_hopeful = |rules: &&[RuleId]| rules.iter().any(|&id| could_be_own(&self.rules[id], &views));
            if own.has(view) || !views.get(&view).is_some_and(is_hopeful) {
                views.remove(&view);
            }
        }
        let is_wanted =
            |rule: &Rule| could_be_own(rule, &views) && rule.atoms.iter().any(|atom| has_a_cause[atom.relation]);
        for id in self.written_rules().filter(|&id| is_to_unfold(&self.rules[id])) {
            self.unfold_fully(id, &views, &self.soundly(id), is_wanted, found);
        }
    }

    /// An atom that is timed is left as it is. No unfolding of a rule that is not wanted can be.
    fn unfold_fully(
        &self,
        id: RuleId,
        views: &BTreeMap<RelationId, &[RuleId]>,
        may_split: MaySplit,
        is_wanted: impl Fn(&Rule) -> bool,
        found: &mut Found<Rule>,
    ) {
        let mut pending = Vec::from_iter(is_wanted(&self.rules[id]).then(|| (self.rules[id].clone(), 0)));
        for _ in 0..MOST_STEPS {
            let Some((rule, depth)) = pending.pop() else { break };
            if is_too_much(&rule, depth) {
                found.given_up.insert(id);
                continue;
            }
            let through = |(at, atom): (usize, &Atom)| {
                let bodies = views.get(&atom.relation).filter(|_| !self.is_timed_in(&rule, atom))?;
                let mut next = bodies.iter().filter_map(|&it| unfold(&rule, at, &self.rules[it], may_split)).peekable();
                next.peek()?;
                Some(Vec::from_iter(next.filter(&is_wanted).take(MOST_STEPS)))
            };
            match rule.atoms.iter().enumerate().find_map(through) {
                Some(next) => pending.extend(next.into_iter().map(|rule| (rule, depth + 1))),
                None => found.all.extend((depth > 0).then(|| within_its_ranges(&rule))),
            }
            if pending.len() > MOST_STEPS {
                break;
            }
        }
        found.given_up.extend((!pending.is_empty()).then_some(id));
    }

    /// The ways from a [latch](Program::latches) of an output down to one that a view merges with other rules.
    pub(crate) fn ways_to_merged_latches(&self) -> Found<Way> {
        let (own, reads_a_latch) = (OwnRows::of_all(self), self.readers_of_latches());
        let (mut views, mut found) = (self.live_views(), Found::default());
        views.retain(|&view, _| !own.has(view));
        for top in self.latches().into_keys().filter(|&id| self.rules[id].implied.is_none()) {
            let Kind::Output { take } = self.relations[self.rules[top].head].kind else { continue };
            // Each way with its unfolding, and the place in that of its last rule's atoms.
            let mut pending = vec![(Way { steps: Vec::new(), last: top }, self.rules[top].clone(), 0)];
            let (may_split, mut steps_left) = (self.soundly(top), MOST_STEPS);
            while let Some((way, unfolding, first)) = pending.pop() {
                let rule = &self.rules[way.last];
                for (at, atom) in rule.atoms.iter().enumerate().filter(|(_, atom)| !self.is_timed_in(rule, atom)) {
                    let Some(bodies) = views.get(&atom.relation) else { continue };
                    for &last in bodies.iter().filter(|&&id| reads_a_latch(&self.rules[id])) {
                        let Some(next) = unfold(&unfolding, first + at, &self.rules[last], &may_split) else {
                            continue;
                        };
                        let further = Way { steps: [&way.steps[..], &[(way.last, at)]].concat(), last };
                        if steps_left == 0 || found.all.len() == MOST_STEPS || is_too_much(&next, further.steps.len()) {
                            found.given_up.insert(top);
                            break;
                        }
                        steps_left -= 1;
                        let is_an_own_bound = take.is_some() && own.are_all_that_is_read(&next);
                        found.all.extend((bodies.len() > 1 && !is_an_own_bound).then(|| further.clone()));
                        pending.push((further, next, first + at));
                    }
                }
            }
        }
        found
    }

    /// Only the `take` of this rule's output passes a candidate on unchanged.
    fn soundly(&self, id: RuleId) -> impl Fn(&mut Rule, usize, Aggregate) -> bool {
        let kind = self.relations[self.rules[id].head].kind;
        move |rule, variable, aggregate| match (aggregate, kind) {
            (Aggregate::Min, Kind::Output { take: Some(Take::Min) }) => only_passes_on(rule, variable, Binary::Min),
            (Aggregate::Max, Kind::Output { take: Some(Take::Max) }) => only_passes_on(rule, variable, Binary::Max),
            _ => false,
        }
    }

    fn written_rules(&self) -> impl Iterator<Item = RuleId> {
        (0..self.rules.len()).filter(|&id| !self.rules[id].failsafe && self.rules[id].implied.is_none())
    }

    /// Those that are not recursive, each with its rules.
    fn live_views(&self) -> BTreeMap<RelationId, &[RuleId]> {
        let views = self.strata.iter().filter(|it| !it.recursive).map(|it| (it.relations[0], &it.rules[..]));
        views.filter(|&(id, _)| self.relations[id].kind == Kind::View && self.relations[id].live).collect()
    }

    /// By relation: whether it is such a one, or reads one however indirectly.
    fn readers_of(&self, is_such: impl Fn(&Relation) -> bool) -> Vec<bool> {
        let mut reads = Vec::from_iter(self.relations.iter().map(is_such));
        for stratum in &self.strata {
            let any = stratum.rules.iter().flat_map(|&id| self.rules[id].reads()).any(|atom| reads[atom.relation]);
            stratum.relations.iter().for_each(|&relation| reads[relation] |= any);
        }
        reads
    }
}

fn is_too_much(unfolding: &Rule, depth: usize) -> bool {
    fn size(expr: &Expr) -> usize {
        match expr {
            Expr::Variable(_) | Expr::Literal(_) => 1,
            Expr::Unary(_, operand) => 1 + size(operand),
            Expr::Binary(_, left, right) => 1 + size(left) + size(right),
        }
    }
    let Rule { terms, assignments, comparisons, .. } = unfolding;
    let compared = comparisons.iter().flat_map(|it| [&it.left, &it.right]);
    let exprs = terms.iter().map(HeadTerm::expr).chain(assignments.iter().map(|it| &it.value)).chain(compared);
    let sizes = exprs.map(size).chain(unfolding.reads().map(|atom| atom.terms.len()));
    depth > DEEPEST || depth > 0 && sizes.sum::<usize>() > LARGEST
}

/// Rules, each of which has the head of the next at this place among its atoms. They could be unfolded into one.
#[derive(Clone)]
pub(crate) struct Way {
    pub steps: Vec<(RuleId, usize)>,
    pub last: RuleId,
}

/// With the body of `view` in place of the atom `at`. `None` if that could give a candidate which changes the output.
fn unfold(rule: &Rule, at: usize, view: &Rule, may_split: MaySplit) -> Option<Rule> {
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
                let is_sound = given.aggregate().is_none_or(|aggregate| may_split(&mut rule, variable, aggregate));
                (is_sound && !is_joined).then(|| replace(&mut rule, variable, given.expr()))?;
            }
            (given, _) => (given.aggregate().is_none() && *given.expr() == as_expr(term)?).then_some(())?,
        }
    }
    rule.atoms.splice(at..at, view.atoms);
    rule.negated.extend(view.negated);
    rule.assignments.splice(..0, view.assignments);
    rule.comparisons.extend(view.comparisons);
    let (variables, mut used) = ([rule.variables.clone(), view.variables].concat(), Vec::new());
    substitute(&mut rule, &mut |variable| {
        Expr::Variable(used.iter().position(|&it| it == variable).unwrap_or_else(|| {
            used.push(variable);
            used.len() - 1
        }))
    });
    rule.variables = used.into_iter().map(|it| variables[it].clone()).collect();
    Some(rule)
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
