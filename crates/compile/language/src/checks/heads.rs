//! Which relations may have rules, and which must.

use super::Checker;
use crate::diagnostic::words::{closest, with_article};
use crate::syntax::tree::{self, Form};
use crate::{Diagnostic, Kind, RelationId, Role, Span, Type};

impl Checker<'_> {
    pub(super) fn check_heads(&mut self) {
        let mut rules = vec![Vec::new(); self.program.relations.len()];
        for rule in &self.tree.rules {
            match self.lookup(rule.head.name) {
                Some(relation) => rules[relation].push(rule),
                None if self.is_damaged(rule.head.name.text) => {}
                None => self.refuse(|c| c.unknown_head(rule)),
            }
        }
        for (relation, rules) in rules.iter().enumerate() {
            rules.iter().for_each(|rule| self.check_head(relation, rule));
            match (self.kind(relation), self.program.relations[relation].role) {
                (Kind::View, _) => self.check_same_aggregates(relation, rules),
                _ if rules.is_empty() && self.may_be_for_others(relation) => {}
                (Kind::Output { .. }, Role::Plain) if !rules.iter().any(|rule| rule.failsafe) => {
                    self.lacks_failsafe(relation)
                }
                _ => {}
            }
        }
    }

    /// For a `failsafe`, `rate` or `next` rule. Any other head makes a view.
    fn unknown_head(&self, rule: &tree::Rule) -> Diagnostic {
        let (name, word) = (rule.head.name, rule.verb.map_or("failsafe", tree::Verb::word));
        let noun = if rule.failsafe { "output" } else { "state" };
        let known = self.program.relations.iter().filter(|relation| relation.noun() == noun);
        self.error(format!("there is no {noun} called `{}`", name.text), name.span, "").suggest_or(
            name.span,
            closest(name.text, known.map(|relation| relation.name.as_str())),
            format!("a `{word}` rule is for a relation declared with `{noun}`"),
        )
    }

    fn check_head(&mut self, relation: RelationId, rule: &tree::Rule) {
        let (head, name) = (&self.program.relations[relation], rule.head.name);
        let (title, span, help) = match (head.kind, aggregate_in(rule)) {
            _ if head.is_state() && rule.verb.is_none() => (
                "a state's rules begin with `rate` or `next`",
                name.span,
                "`rate` changes each column by so much a second, and `next` sets them all at once",
            ),
            _ if !head.is_state() && rule.verb.is_some() => {
                ("only a state has `rate` and `next` rules", name.span, "remove that word, or declare a `state`")
            }
            (_, Some(span)) if head.is_state() => {
                ("a state's rule cannot aggregate", span, "aggregate in a view, and read that view here")
            }
            _ if head.is_state() => return,
            (Kind::View, _) if rule.failsafe => {
                ("only an output has `failsafe` rules", name.span, "remove `failsafe`, or declare an `output`")
            }
            _ if head.role == Role::Hold && rule.failsafe => (
                "an output that holds has no `failsafe` rules",
                name.span,
                "`hold` leaves the device as it is when readings are missing: remove this rule, or `hold`",
            ),
            (Kind::Output { .. }, Some(span)) => {
                ("an output cannot aggregate", span, "aggregate in a view, and read that view here")
            }
            (Kind::View | Kind::Output { .. }, _) => return,
            _ => ("only views and outputs have rules", name.span, "give this head a name of its own"),
        };
        let label = format!("`{}` is {}", name.text, with_article(head.noun()));
        self.refuse(|c| c.with_origin(c.error(title, span, ""), relation, label).help(help));
    }

    /// The bindings of all a view's rules are pooled, so they must agree on what to do with each column.
    fn check_same_aggregates(&mut self, view: RelationId, rules: &[&tree::Rule]) {
        let Some((first, others)) = rules.split_first() else { return };
        let mut pairs = others.iter().flat_map(|other| other.head.arguments.iter().zip(&first.head.arguments));
        let Some((here, there)) = pairs.find(|(here, there)| aggregate_of(here) != aggregate_of(there)) else { return };
        self.refuse(|c| {
            let label = |expr| aggregate_of(expr).map_or("no aggregate".to_owned(), |name| format!("`{name}`"));
            let title = format!("the rules of `{}` must have the same aggregates in the same columns", c.name(view));
            c.error(title, here.span, format!("this has {}", label(here)))
                .at(&c.program.source, there.span, format!("this has {}", label(there)))
                .help("their bindings are pooled, and each column is totalled in one way")
        });
    }

    fn lacks_failsafe(&mut self, output: RelationId) {
        if self.is_damaged(self.name(output)) {
            return;
        }
        self.refuse(|c| {
            let relation = &c.program.relations[output];
            let title = format!("the output `{}` has no `failsafe` rule", relation.name);
            let error = c
                .error(title, relation.span, "")
                .help("each device needs a value to fall back on when readings are missing or no rule speaks");
            let Some(Some(Type::Id(table))) = c.declared_types[output].first() else { return error };
            let devices = &c.program.relations[*table];
            let blanks = ", _".repeat(devices.columns.len() - 1);
            let rule = format!(".\nfailsafe {}(D, 0) if {}(D{blanks})", relation.name, devices.name);
            error.fix("add one, with a value that is safe for your devices", Span::point(relation.span.end), rule)
        });
    }
}

fn aggregate_in(rule: &tree::Rule) -> Option<Span> {
    rule.head.arguments.iter().find(|argument| aggregate_of(argument).is_some()).map(|found| found.span)
}

fn aggregate_of<'a>(argument: &tree::Expr<'a>) -> Option<&'a str> {
    if let Form::Aggregate(name, _) | Form::Word(name @ "count") = argument.form { Some(name) } else { None }
}
