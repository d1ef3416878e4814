//! Which relations may have rules, and which must.

use super::Checker;
use crate::diagnostic::words::{closest, with_article};
use crate::syntax::tree::{self, Form};
use crate::{Diagnostic, Kind, RelationId, Span, Type};

impl Checker<'_> {
    pub(super) fn check_heads(&mut self) {
        let mut rules = vec![Vec::new(); self.program.relations.len()];
        for rule in &self.tree.rules {
            match self.names.get(rule.head.name.text) {
                Some(&relation) => rules[relation].push(rule),
                None if self.is_damaged(rule.head.name.text) => {}
                None => self.refuse(|c| c.unknown_output(rule.head.name)),
            }
        }
        for (relation, rules) in rules.iter().enumerate() {
            rules.iter().for_each(|rule| self.check_head(relation, rule));
            match self.kind(relation) {
                Kind::View => self.check_single_aggregate(relation, rules),
                Kind::Output { .. } if !rules.iter().any(|rule| rule.failsafe) => self.lacks_failsafe(relation),
                _ => {}
            }
        }
    }

    fn unknown_output(&self, name: tree::Name) -> Diagnostic {
        let outputs = self.program.relations.iter().filter(|relation| relation.kind.is_output());
        self.error(format!("there is no output called `{}`", name.text), name.span, "").suggest_or(
            name.span,
            closest(name.text, outputs.map(|output| output.name.as_str())),
            "a `failsafe` rule is for a relation declared with `output`",
        )
    }

    fn check_head(&mut self, relation: RelationId, rule: &tree::Rule) {
        let (kind, name) = (self.kind(relation), rule.head.name);
        let (title, span, help) = match (kind, aggregate_in(rule)) {
            (Kind::View, _) if rule.failsafe => {
                ("only an output has `failsafe` rules", name.span, "remove `failsafe`, or declare an `output`")
            }
            (Kind::Output { .. }, Some(span)) => {
                ("an output cannot aggregate", span, "aggregate in a view, and read that view here")
            }
            (Kind::View | Kind::Output { .. }, _) => return,
            _ => ("only views and outputs have rules", name.span, "give this head a name of its own"),
        };
        self.refuse(|c| {
            let label = format!("`{}` is {}", name.text, with_article(kind.noun()));
            c.with_origin(c.error(title, span, ""), relation, label).help(help)
        });
    }

    fn check_single_aggregate(&mut self, view: RelationId, rules: &[&tree::Rule]) {
        let aggregating = rules.iter().enumerate().find_map(|(index, rule)| Some((index, aggregate_in(rule)?)));
        let Some((index, aggregate)) = aggregating else { return };
        let Some(other) = rules.get(usize::from(index == 0)) else { return };
        self.refuse(|c| {
            c.error(format!("`{}` aggregates, so it can have only one rule", c.name(view)), other.head.span, "another")
                .at(&c.program.source, aggregate, "the aggregate")
                .help("collect the rows in one view with several rules, and aggregate over that in a second view")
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
    let mut arguments = rule.head.arguments.iter();
    arguments
        .find(|argument| matches!(argument.form, Form::Aggregate(..) | Form::Word("count")))
        .map(|found| found.span)
}
