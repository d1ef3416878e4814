//! What a missing timer costs. One that has lost sight of its atom can be missing for its whole time, and must not hold up a trip meanwhile.
//!
//! So a timer that is tested only in the rules of outputs and states marks nothing by itself. Beside `limit(I, 2) if hot(I) for 30 s`, these are implied:
//!
//! ```text
//! limit.given(I, min Kw) if ...     // a copy of each rule of `limit`
//! limit(I, fault)        if hot(I), not hot_for_30(I, _), not limit.given(I, _).
//! limit(I, fault)        if hot(I), not hot_for_30(I, _), limit.given(I, Kw), 2 < Kw.
//! ```
//!
//! The output then fails safe just when the timer could have changed it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, measured};
use crate::dependence::Dependence;
use crate::syntax::tree::Verb;
use crate::{Aggregate, Atom, Binary, Compare, Comparison, Expr, HeadTerm, Home, Kind, Number, Program};
use crate::{Relation, RelationId, Role, Rule, RuleId, Stratum, Take, Term, Type, Variable};

impl Checker<'_> {
    /// A timer that a view tests is a required input like any other, and so can hold up whatever shares an output with it.
    pub(super) fn lint_held_up_trips(&mut self) {
        let dependence = Dependence::within_a_run(&self.program);
        let lingers =
            |id: &RelationId| self.program.relations[*id].role == Role::Timer { is_afresh: false, is_direct: false };
        let mut by_output = BTreeMap::<RelationId, Vec<(RuleId, Vec<RelationId>)>>::new();
        if !(0..self.program.relations.len()).any(|id| lingers(&id)) {
            return;
        }
        for (id, rule) in self.program.rules[..self.written.len()].iter().enumerate() {
            if self.kind(rule.head).is_output() && rule.reads().any(|it| self.program.relations[it.relation].live) {
                let timers = dependence.behind(rule.reads().map(|atom| atom.relation)).into_iter().filter(lingers);
                by_output.entry(rule.head).or_default().push((id, timers.collect()));
            }
        }
        let mut held_up = BTreeMap::new();
        for rules in by_output.values() {
            for timer in BTreeSet::from_iter(rules.iter().flat_map(|(_, timers)| timers)) {
                if let Some((other, _)) = rules.iter().find(|(_, timers)| !timers.contains(timer)) {
                    held_up.entry(*timer).or_insert(*other);
                }
            }
        }
        for (timer, other) in held_up {
            self.warn(|c| {
                let (head, test) = (&c.written[other].head, c.program.relations[timer].span);
                let title = format!("after a fault, this timer can hold up another rule of `{}`", head.name.text);
                c.error(title, test, "this can be missing for its whole time")
                    .at(&c.program.source, head.span, "and this has no effect meanwhile")
                    .help("test the timer only in the rules of outputs and states, and not in a view")
                    .help("or write `afresh` after its time, so that a fault starts it again")
            });
        }
    }

    pub(super) fn add_rules_for_missing_timers(&mut self) {
        let tests_one =
            |rule: &Rule| rule.atoms.iter().any(|atom| self.program.relations[atom.relation].is_a_direct_timer());
        let outputs = BTreeSet::from_iter(self.program.rules.iter().filter(|it| tests_one(it)).map(|it| it.head));
        for output in outputs {
            let is_its_own = |rule: &&Rule| rule.head == output && !rule.failsafe;
            let rules = Vec::from_iter(self.program.rules.iter().filter(is_its_own).cloned());
            let given = (rules.len() > 1).then(|| self.add_given(output, &rules));
            for rule in &rules {
                for timer in rule
                    .atoms
                    .iter()
                    .filter(|atom| self.program.relations[atom.relation].is_a_direct_timer())
                    .cloned()
                    .collect::<Vec<_>>()
                {
                    self.add_faults(rule, &timer, given);
                }
            }
        }
    }

    /// A view of the output's candidates, or under a `take` of the one that wins.
    fn add_given(&mut self, output: RelationId, rules: &[Rule]) -> RelationId {
        let given = self.add_view_like(output, "given");
        for rule in rules {
            let mut copy = Rule { head: given, ..rule.clone() };
            if let Some(take) = self.take_of(output) {
                let winner = if take == Take::Min { Aggregate::Min } else { Aggregate::Max };
                copy.terms[1] = HeadTerm::Aggregate(winner, rule.terms[1].expr().clone());
            }
            self.add_implied(copy, "copied, to tell whether a missing timer matters");
        }
        given
    }

    /// It has the same columns, with no ranges, and is computed just before. It has no rules yet.
    pub(super) fn add_view_like(&mut self, relation: RelationId, suffix: &str) -> RelationId {
        let Program { relations, strata, .. } = &mut self.program;
        let (id, original) = (relations.len(), relations[relation].clone());
        let (name, key_len, live) = (format!("{}.{suffix}", original.name), original.columns.len(), true);
        let mut view =
            Relation { name, kind: Kind::View, role: Role::Plain, home: Home::Free, key_len, live, ..original };
        view.columns.iter_mut().for_each(|column| column.range = None);
        relations.push(view);
        let place = strata.iter().position(|it| it.relations.contains(&relation)).expect("it has a stratum");
        strata.insert(
            place,
            Stratum { relations: vec![id], rules: Vec::new(), recursive: false, sweep: false, outline: Vec::new() },
        );
        id
    }

    /// The rule is to fault if this timer is missing, unless its candidate would change nothing.
    fn add_faults(&mut self, rule: &Rule, timer: &Atom, given: Option<RelationId>) {
        let mut fault = rule.clone();
        // Its other timers may be missing too.
        let is_a_timer = |atom: &Atom| self.program.relations[atom.relation].is_a_direct_timer();
        fault.atoms.retain(|atom| !is_a_timer(atom));
        fault.negated.push(Atom { terms: vec![timer.terms[0].clone(), Term::Any], ..timer.clone() });
        let [one, zero] = [Number::ONE, Number::ZERO].map(|it| Box::new(Expr::number(it)));
        fault.terms[1] = HeadTerm::Expr(Expr::Binary(Binary::Divide, one, zero));
        let Some(given) = given else {
            return self.add_implied(fault, "fails safe if its timer is missing and could matter");
        };

        // A candidate is weighed only against those of its own kind, and a `next` beats any `rate`.
        let (device, verb) = match self.program.relations[rule.head].has_setpoints() {
            true => (as_term(&rule.terms[0]), None),
            false => (as_term(&rule.terms[0]), rule.terms.last().map(as_term)),
        };
        let values = &rule.terms[1..rule.terms.len() - verb.iter().count()];
        let read = |values: Vec<Term>, verb: &Option<Term>| {
            let terms = [device.clone()].into_iter().chain(values).chain(verb.clone()).collect();
            Atom { relation: given, terms, span: timer.span }
        };
        let (any, next) = (vec![Term::Any; values.len()], Some(as_term(&Verb::Next.term())));
        fault.negated.extend((verb.is_some() && verb != next).then(|| read(any.clone(), &next)));
        let op = self
            .take_of(rule.head)
            .map_or(Compare::Ne, |take| if take == Take::Min { Compare::Lt } else { Compare::Gt });
        for (column, value) in values.iter().enumerate() {
            let (mut differs, first) = (fault.clone(), fault.variables.len());
            differs.variables.extend(values.iter().map(|_| Variable {
                name: "_".into(),
                ty: Type::Number,
                measured: true,
            }));
            differs.atoms.push(read((first..differs.variables.len()).map(Term::Variable).collect(), &verb));
            let (left, right) = (value.expr().clone(), Expr::Variable(first + column));
            differs.comparisons.push(Comparison { left, op, right, span: timer.span });
            self.add_implied(differs, "fails safe if its timer is missing and could matter");
        }
        fault.negated.push(read(any, &verb));
        self.add_implied(fault, "fails safe if its timer is missing and could matter");
    }

    fn take_of(&self, output: RelationId) -> Option<Take> {
        if let Kind::Output { take } = self.kind(output) { take } else { None }
    }

    /// The rule has been made from one that was written, after the passes that would have put it in its place.
    pub(super) fn add_implied(&mut self, mut rule: Rule, purpose: &str) {
        rule.implied = Some(format!("{}.  // {purpose}", self.text(rule.span)));
        let Program { relations, rules, strata, .. } = &mut self.program;
        rule.variables = measured::mark_variables(&rule, |it, column| relations[it].columns[column].measured);
        let stratum = strata.iter_mut().find(|it| it.relations.contains(&rule.head));
        stratum.expect("a derived relation has a stratum").rules.push(rules.len());
        rules.push(rule);
    }
}

/// For a device or a verb, neither of which can be computed.
fn as_term(term: &HeadTerm) -> Term {
    match term.expr() {
        Expr::Variable(variable) => Term::Variable(*variable),
        Expr::Literal(value) => Term::Literal(value.clone()),
        _ => Term::Any,
    }
}
