//! Lowers each rule: resolves its relations, finds what binds each variable, and tells assignments from comparisons.

use petgraph::algo::toposort;
use petgraph::graphmap::DiGraphMap;
use rustc_hash::FxHashMap;

use super::Checker;
use super::expressions::{CLOCK_WORDS, calendar};
use crate::diagnostic::words::{closest, counted, listed};
use crate::syntax::tree::{self, Form, Name};
use crate::{Assignment, Atom, Compare, Comparison, Diagnostic, Expr, RelationId, Rule, Term, Type};
use crate::{Variable, VariableId};

/// The variables of one rule.
#[derive(Default)]
pub(super) struct Scope<'a> {
    pub names: FxHashMap<&'a str, VariableId>,
    variables: Vec<Variable>,
}

impl<'a> Scope<'a> {
    fn fresh(&mut self, name: &str) -> VariableId {
        self.variables.push(Variable { name: name.to_owned(), ty: Type::Number, measured: false });
        self.variables.len() - 1
    }

    /// Returns the variable if it was not bound before.
    fn bind(&mut self, name: &'a str) -> Option<VariableId> {
        if self.names.contains_key(name) {
            return None;
        }
        let variable = self.fresh(name);
        self.names.insert(name, variable);
        Some(variable)
    }
}

/// Like collecting into an `Option`, but goes on after a failure so that every error is reported.
pub(super) fn all<T>(results: impl Iterator<Item = Option<T>>) -> Option<Vec<T>> {
    results.collect::<Vec<_>>().into_iter().collect()
}

impl<'a> Checker<'a> {
    pub(super) fn lower_rules(&mut self) {
        for written in &self.tree.rules {
            if let Some(rule) = self.rule(written) {
                self.program.rules.push(rule);
                self.written.push(written);
            }
        }
    }

    fn rule(&mut self, rule: &tree::Rule<'a>) -> Option<Rule> {
        let mut scope = Scope::default();
        for variable in rule.positive_atoms().flat_map(|atom| &atom.arguments).flat_map(tree::Expr::variables) {
            scope.bind(variable.text);
        }
        let (mut assignments, mut comparisons) = (Vec::new(), Vec::new());
        for (left, op, right) in rule.comparisons() {
            match left.as_variable().filter(|_| op == Compare::Eq).and_then(|name| scope.bind(name.text)) {
                Some(variable) => assignments.push((variable, left, right)),
                None => comparisons.push((left, op, right)),
            }
        }
        self.check_bound(rule, &scope);

        let head = self.head(rule);
        let terms = all(rule.head.arguments.iter().map(|term| self.head_term(term, &scope)));
        let atoms = all(rule.positive_atoms().map(|atom| self.atom(atom, &mut scope, false)));
        let timers = atoms.as_ref().and_then(|atoms| {
            let timed =
                rule.positive_atoms().zip(atoms).filter_map(|(written, atom)| Some((written, written.lasting?, atom)));
            all(timed.map(|(written, lasting, atom)| self.timer_atom(written, lasting, atom)))
        });
        let negated = all(rule.negated_atoms().map(|atom| self.atom(atom, &mut scope, true)));
        let assignments = all(assignments.into_iter().map(|(variable, left, right)| {
            Some(Assignment { variable, value: self.expression(right, &scope)?, span: left.span.to(right.span) })
        }));
        let comparisons = all(comparisons.into_iter().map(|(left, op, right)| {
            let span = left.span.to(right.span);
            let (left, right) = (self.expression(left, &scope), self.expression(right, &scope));
            Some(Comparison { left: left?, op, right: right?, span })
        }));
        Some(Rule {
            assignments: self.in_order(assignments?, &scope)?,
            head: head?,
            failsafe: rule.failsafe,
            terms: terms?.into_iter().chain(rule.verb.map(tree::Verb::term)).collect(),
            atoms: [atoms?, timers?].concat(),
            negated: negated?,
            comparisons: comparisons?,
            variables: scope.variables,
            span: rule.span,
            implied: None,
            is_unfolded: false,
        })
    }

    fn check_bound(&mut self, rule: &tree::Rule, scope: &Scope) {
        let mut reported = Vec::new();
        for name in rule.variables().filter(|name| !scope.names.contains_key(name.text)) {
            if !reported.contains(&name.text) {
                reported.push(name.text);
                self.refuse(|c| c.unbound(name, rule, scope));
            }
        }
    }

    fn unbound(&self, name: Name, rule: &tree::Rule, scope: &Scope) -> Diagnostic {
        let Name { text, span } = name;
        let error = self.error(format!("nothing gives `{text}` a value"), span, "");
        let is_this = |expr: &tree::Expr| expr.as_variable().is_some_and(|variable| variable.text == text);
        if let Some((left, _, right)) = rule.comparisons().find(|(_, op, right)| *op == Compare::Eq && is_this(right)) {
            let turned = format!("{text} = {}", self.text(left.span));
            return error.fix("to assign it, put it alone on the left", left.span.to(right.span), turned);
        }
        let suggestion = closest(text, scope.names.keys().copied());
        if suggestion.is_none() && rule.negated_atoms().flat_map(|atom| &atom.arguments).any(|term| term.span == span) {
            let error = error.help("`not` only tests values that the rest of the body has found");
            return error.fix("to match anything here, write `_`", span, "_");
        }
        let help = format!("take it from a relation in the body, or assign it with `{text} = ...`");
        error.suggest_or(span, suggestion, help)
    }

    /// What is wrong with the kind of a head has been said already.
    fn head(&mut self, rule: &tree::Rule) -> Option<RelationId> {
        let named = self.lookup(rule.head.name)?;
        let head = if rule.verb.is_some() { self.program.commands_of(named)? } else { named };
        (self.kind(head).is_derived() && self.check_arity(named, &rule.head)).then_some(head)
    }

    fn atom(&mut self, atom: &tree::Atom, scope: &mut Scope, negated: bool) -> Option<Atom> {
        if let Some(lasting) = atom.lasting.filter(|_| negated) {
            self.refuse(|c| c.negated_timer(atom, lasting));
        }
        let relation = self.readable(atom.name).filter(|relation| self.check_arity(*relation, atom))?;
        let terms = all(atom.arguments.iter().map(|argument| match argument.form {
            Form::Variable("_") if negated => Some(Term::Any),
            Form::Variable("_") => Some(Term::Variable(scope.fresh("_"))),
            _ => self.term(argument, scope),
        }));
        Some(Atom { relation, terms: terms?, span: atom.span })
    }

    fn term(&mut self, argument: &tree::Expr, scope: &Scope) -> Option<Term> {
        match self.expression(argument, scope)? {
            Expr::Variable(variable) => return Some(Term::Variable(variable)),
            Expr::Literal(value) => return Some(Term::Literal(value)),
            _ => self.refuse(|c| {
                c.error("a relation in a body takes only variables and literals", argument.span, "this computes")
                    .help(format!("put a new variable here, and add the condition `New = {}`", c.text(argument.span)))
            }),
        }
        None
    }

    fn readable(&mut self, name: Name) -> Option<RelationId> {
        match self.lookup(name) {
            Some(output) if self.kind(output).is_output() => self.refuse(|c| {
                let error = c.error(format!("`{}` is an output, and outputs cannot be read", name.text), name.span, "");
                c.with_origin(error, output, "")
                    .help("work the value out in a view that both rules read, or read what the device reports back")
            }),
            Some(relation) => return Some(relation),
            None if self.is_damaged(name.text) => {}
            None => self.refuse(|c| {
                if let Some(error) = c.private_elsewhere(name) {
                    return error;
                }
                let help = match name.text {
                    "not" => "`not` takes one relation and no brackets, as in `not exempt(I)`",
                    "min" | "max" | "abs" | "sqrt" | "clamp" | "floor" | "mod" => {
                        "this gives a number: compare it, or assign it"
                    }
                    _ => "declare it as a `table`, `fact` or `input`, or write a rule with it as the head",
                };
                let suggestion = closest(name.text, c.visible_names(name.span)).filter(|_| name.text != "not");
                let error = c.error(format!("there is no relation called `{}`", name.text), name.span, "");
                if CLOCK_WORDS.contains(&name.text) {
                    calendar(error)
                } else {
                    error.suggest_or(name.span, suggestion, help)
                }
            }),
        }
        None
    }

    fn check_arity(&mut self, relation: RelationId, atom: &tree::Atom) -> bool {
        let (wanted, given) = (self.program.relations[relation].columns.len(), atom.arguments.len());
        if wanted != given {
            self.refuse(|c| {
                let title = format!("`{}` has {}, not {given}", atom.name.text, counted(wanted, "column"));
                let columns = listed(c.program.relations[relation].columns.iter().map(|column| &column.name));
                let error = c.with_origin(c.error(title, atom.span, ""), relation, "its columns are set here");
                error.help(format!("give {columns}, in that order; in a body, `_` stands for one that is not needed"))
            });
        }
        wanted == given
    }

    /// Each after those whose variables it uses.
    fn in_order(&mut self, assignments: Vec<Assignment>, scope: &Scope) -> Option<Vec<Assignment>> {
        let mut pending: FxHashMap<_, _> = FxHashMap::default();
        let mut uses = DiGraphMap::<VariableId, ()>::new();
        // In reverse, so that assignments that do not depend on each other come out as they were written.
        for assignment in assignments.into_iter().rev() {
            uses.add_node(assignment.variable);
            assignment.value.each_variable(&mut |used| _ = uses.add_edge(used, assignment.variable, ()));
            pending.insert(assignment.variable, assignment);
        }
        match toposort(&uses, None) {
            Ok(order) => return Some(order.iter().filter_map(|variable| pending.remove(variable)).collect()),
            Err(circle) => self.refuse(|c| {
                let name = &scope.variables[circle.node_id()].name;
                c.error(format!("`{name}` is worked out from itself"), pending[&circle.node_id()].span, "")
                    .help("a variable never changes its value: give the new value a new name")
            }),
        }
        None
    }
}
