//! Infers the types of variables and of undeclared views by unification.
//!
//! A text literal is only known to be no number: it takes the type of whatever it meets, and stays text if that is
//! nothing.

use petgraph::unionfind::UnionFind;
use rustc_hash::FxHashMap;

use super::Checker;
use crate::diagnostic::words::with_article;
use crate::syntax::tree::{self, Form};
use crate::syntax::unquote;
use crate::{Diagnostic, NamedId, RelationId, RuleId, Span, Term, Type};

/// Something that has a type: a column, a variable or an expression.
type Slot = usize;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Known {
    Nothing,
    TextOrId,
    Is(Type),
}

/// Slots that must have the same type, and what is known of each such class.
struct Classes {
    sets: UnionFind<Slot>,
    known: Vec<Known>,
}

impl Classes {
    fn slot(&mut self, known: Known) -> Slot {
        self.known.push(known);
        self.sets.new_set()
    }

    fn known(&self, slot: Slot) -> Known {
        self.known[self.sets.find(slot)]
    }

    /// A view that can never have a row gives no clue, and then any type will do.
    fn solution(&self, slot: Slot) -> Type {
        match self.known(slot) {
            Known::Nothing => Type::Number,
            Known::TextOrId => Type::Text,
            Known::Is(ty) => ty,
        }
    }

    /// On a conflict, leaves the two apart and returns what they are.
    fn unify(&mut self, a: Slot, b: Slot) -> Result<(), (Known, Known)> {
        let both = match (self.known(a), self.known(b)) {
            (a, b) if a == b => a,
            (Known::Nothing, other) | (other, Known::Nothing) => other,
            (Known::TextOrId, other) | (other, Known::TextOrId) if other != Known::Is(Type::Number) => other,
            conflict => return Err(conflict),
        };
        self.sets.union(a, b);
        let class = self.sets.find(a);
        self.known[class] = both;
        Ok(())
    }
}

struct Inference<'c, 'a> {
    checker: &'c mut Checker<'a>,
    classes: Classes,
    /// By relation and column, with the first head that filled it.
    columns: Vec<Vec<(Slot, Option<Span>)>>,
    /// By rule and name, with the place that bound it.
    variables: FxHashMap<(RuleId, &'a str), (Slot, Span)>,
    literals: Vec<(Slot, &'a str, Span)>,
    rule: RuleId,
}

impl Checker<'_> {
    pub(super) fn infer_types(&mut self) {
        let mut classes = Classes { sets: UnionFind::new_empty(), known: Vec::new() };
        let mut column = |ty: &Option<Type>| (classes.slot(ty.map_or(Known::Nothing, Known::Is)), None);
        let columns = self.declared_types.iter().map(|types| types.iter().map(&mut column).collect()).collect();
        // A view's rules come before those that read it, so that a conflict is blamed on the reader.
        let mut order: Vec<_> = self.program.strata.iter().flat_map(|stratum| stratum.rules.clone()).collect();
        order.extend((0..self.program.rules.len()).filter(|rule| self.program.rules[*rule].failsafe));
        order.retain(|rule| *rule < self.written.len());
        let (variables, literals) = Default::default();
        let mut inference = Inference { checker: self, classes, columns, variables, literals, rule: 0 };
        order.into_iter().for_each(|rule| inference.rule(rule));
        inference.write_back();
    }

    /// "a number", "text", "an inverter".
    pub(super) fn describe(&self, ty: Type) -> String {
        match ty {
            Type::Number => "a number".to_owned(),
            Type::Text => "text".to_owned(),
            Type::Id(table) => with_article(self.name(table)),
        }
    }
}

impl<'a> Inference<'_, 'a> {
    fn rule(&mut self, id: RuleId) {
        self.rule = id;
        let rule = self.checker.written[id];
        rule.positive_atoms().for_each(|atom| self.atom(atom));
        let assignments: Vec<_> = self.checker.program.rules[id].assignments.iter().map(|a| a.span.start).collect();
        let mut comparisons: Vec<_> = rule.comparisons().collect();
        comparisons.sort_by_cached_key(|(left, ..)| {
            assignments.iter().position(|start| *start == left.span.start).unwrap_or(usize::MAX)
        });
        comparisons.into_iter().for_each(|(left, _, right)| self.comparison(left, right));
        rule.negated_atoms().for_each(|atom| self.atom(atom));
        self.atom(&rule.head);
        let head = self.checker.program.rules[id].head;
        for ((_, origin), argument) in self.columns[head].iter_mut().zip(&rule.head.arguments) {
            origin.get_or_insert(argument.span);
        }
    }

    fn atom(&mut self, atom: &tree::Atom<'a>) {
        let relation = self.checker.lookup(atom.name).expect("a rule with an unknown name was left out");
        for (column, argument) in atom.arguments.iter().enumerate() {
            let slot = self.expression(argument);
            if let Err((given, wanted)) = self.classes.unify(slot, self.columns[relation][column].0) {
                let title = format!("`{}` needs {} here", atom.name.text, self.describe(wanted));
                let error = self.with_column(self.conflict(title, argument, given), relation, column, wanted);
                self.report(error, given, wanted);
            }
        }
    }

    fn with_column(&self, error: Diagnostic, relation: RelationId, column: usize, known: Known) -> Diagnostic {
        let declared = self.checker.declarations[relation].map(|declaration| declaration.columns[column].name.span);
        let Some(span) = declared.or(self.columns[relation][column].1) else { return error };
        error.at(&self.checker.program.source, span, format!("this column holds {}", self.describe(known)))
    }

    fn comparison(&mut self, left: &tree::Expr<'a>, right: &tree::Expr<'a>) {
        let slots = (self.expression(left), self.expression(right));
        if let Err((a, b)) = self.classes.unify(slots.0, slots.1) {
            let title = format!("{} cannot be compared with {}", self.describe(a), self.describe(b));
            let error = self.label(self.conflict(title, left, a), right, b);
            self.report(error, a, b);
        }
    }

    fn expression(&mut self, expr: &tree::Expr<'a>) -> Slot {
        match &expr.form {
            Form::Variable("_") => self.classes.slot(Known::Nothing),
            Form::Variable(name) => {
                let entry = self.variables.entry((self.rule, name));
                entry.or_insert_with(|| (self.classes.slot(Known::Nothing), expr.span)).0
            }
            Form::Text(literal) => {
                let slot = self.classes.slot(Known::TextOrId);
                self.literals.push((slot, literal, expr.span));
                slot
            }
            Form::Aggregate("min" | "max", of) => self.expression(of),
            _ => self.arithmetic(expr),
        }
    }

    fn arithmetic(&mut self, expr: &tree::Expr<'a>) -> Slot {
        let number = self.classes.slot(Known::Is(Type::Number));
        for operand in expr.operands() {
            let slot = self.expression(operand);
            if let Err((given, wanted)) = self.classes.unify(slot, number) {
                let title = format!("only numbers can be computed with, not {}", self.describe(given));
                self.report(self.conflict(title, operand, given), given, wanted);
            }
        }
        number
    }

    fn conflict(&self, title: String, expr: &tree::Expr, known: Known) -> Diagnostic {
        self.label(Diagnostic::error(title), expr, known)
    }

    /// Says what an expression is and, for a variable, where it got that from.
    fn label(&self, error: Diagnostic, expr: &tree::Expr, known: Known) -> Diagnostic {
        let (source, what) = (&self.checker.program.source, self.describe(known));
        let Some(name) = expr.as_variable() else { return error.at(source, expr.span, format!("this is {what}")) };
        let error = error.at(source, expr.span, format!("`{}` is {what}", name.text));
        match self.variables[&(self.rule, name.text)] {
            (_, bound) if bound != expr.span => error.at(source, bound, format!("`{}` comes from here", name.text)),
            _ => error,
        }
    }

    fn report(&mut self, error: Diagnostic, a: Known, b: Known) {
        self.checker.refuse(|c| {
            let (Known::Is(Type::Id(a)), Known::Is(Type::Id(b))) = (a, b) else { return error };
            let links = |(from, to): &(RelationId, RelationId)| c.declared_types[*from].contains(&Some(Type::Id(*to)));
            error.help(match [(a, b), (b, a)].into_iter().find(links) {
                Some((from, to)) => format!("the table `{0}` gives each {0}'s {1}", c.name(from), c.name(to)),
                None => "ids of different tables never match, even if they are spelt the same".to_owned(),
            })
        });
    }

    fn describe(&self, known: Known) -> String {
        self.checker.describe(if let Known::Is(ty) = known { ty } else { Type::Text })
    }

    fn write_back(self) {
        let Inference { checker, classes, columns, variables, literals, .. } = self;
        let program = &mut checker.program;
        for (relation, slots) in program.relations.iter_mut().zip(&columns) {
            relation.columns.iter_mut().zip(slots).for_each(|(column, (slot, _))| column.ty = classes.solution(*slot));
        }
        for (id, rule) in program.rules.iter_mut().enumerate() {
            for variable in &mut rule.variables {
                if let Some((slot, _)) = variables.get(&(id, variable.name.as_str())) {
                    variable.ty = classes.solution(*slot);
                }
            }
            // Each `_` has its column's type.
            for atom in &rule.atoms {
                for (term, column) in atom.terms.iter().zip(&program.relations[atom.relation].columns) {
                    if let Term::Variable(variable) = term
                        && rule.variables[*variable].name == "_"
                    {
                        rule.variables[*variable].ty = column.ty;
                    }
                }
            }
        }
        program.named_ids.extend(literals.into_iter().filter_map(|(slot, literal, span)| {
            let Type::Id(table) = classes.solution(slot) else { return None };
            Some(NamedId { table, id: unquote(literal), span })
        }));
    }
}
