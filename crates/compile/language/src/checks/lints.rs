//! Warnings of what is legal but probably wrong.

use rustc_hash::FxHashMap;

use super::Checker;
use crate::diagnostic::words::closest;
use crate::syntax::tree;
use crate::{CONTROLLER, Kind, Role, Span, Type};

impl Checker<'_> {
    pub(super) fn lint(&mut self) {
        self.tree.rules.iter().for_each(|rule| self.lint_lone_variables(rule));
        self.tree.rules.iter().for_each(|rule| self.lint_reading_own_head(rule));
        self.lint_idle_relations();
        self.lint_facts_with_no_key();
        self.lint_fragility();
        self.lint_disagreement();
        self.lint_silence();
        self.lint_held_up_trips();
        self.lint_unsure_outputs();
        self.lint_loose_restraints();
        self.lint_loose_latches();
    }

    fn lint_loose_latches(&mut self) {
        for (rule, state) in self.program.loose_latches() {
            self.warn(|c| {
                let (output, state) = (c.name(c.program.rules[rule].head), c.name(state));
                let title = format!("in fail-safe, `{output}` ignores the state `{state}`");
                c.error(title, c.written[rule].head.span, "this stops applying when a sensor or the hosts are lost")
                    .help(format!(
                        "declare `{output}` with `take min` or `take max`, so that this rule bounds its fail-safe"
                    ))
            });
        }
    }

    fn lint_loose_restraints(&mut self) {
        for (rule, order) in self.program.loose_restraints() {
            let output = self.program.rules[rule].head;
            let (name, end) = (self.name(output), Span::point(self.program.relations[output].span.end));
            let title = format!("in fail-safe, `{name}` would ignore `{}`", self.name(order));
            let error = self
                .error(title, self.written[rule].head.span, "this stops applying when a sensor or the hosts are lost")
                .fix("under `take min`, or `take max`, this rule bounds the fail-safe too", end, " take min");
            if !self.program.hazards.is_full() {
                self.program.hazards.push(error);
            }
        }
    }

    fn lint_lone_variables(&mut self, rule: &tree::Rule) {
        let mut uses = FxHashMap::<_, usize>::default();
        rule.variables().for_each(|variable| *uses.entry(variable.text).or_default() += 1);
        for lone in rule.variables().filter(|variable| uses[variable.text] == 1 && !variable.text.starts_with('_')) {
            self.warn(|c| {
                let warning = c.error(format!("`{}` is used only once", lone.text), lone.span, "");
                match closest(lone.text, uses.keys().copied()) {
                    Some(other) => warning.fix(format!("did you mean `{other}`?"), lone.span, other),
                    None if rule.comparisons().any(|(left, ..)| left.span == lone.span) => {
                        warning.help("remove the assignment: it is still worked out, and can fault")
                    }
                    None => warning.fix("if any value will do, write `_`", lone.span, "_"),
                }
            });
        }
    }

    /// `off(I) if off(I), not cool(I)` looks like a latch, but it gives a row only when that row is there already.
    fn lint_reading_own_head(&mut self, rule: &tree::Rule) {
        fn row<'a>(atom: &tree::Atom<'a>) -> Option<(&'a str, Vec<&'a str>)> {
            let variables = atom.arguments.iter().map(|argument| Some(argument.as_variable()?.text));
            Some((atom.name.text, variables.collect::<Option<_>>()?))
        }
        let Some(head) = row(&rule.head).filter(|_| rule.verb.is_none()) else { return };
        let is_head = |atom: &&tree::Atom| atom.lasting.is_none() && row(atom).as_ref() == Some(&head);
        if let Some(atom) = rule.positive_atoms().find(is_head) {
            self.warn(|c| {
                c.error("this rule can never add a row", atom.span, "it needs the very row that it gives")
                    .help("a view does not remember earlier moments; for a latch, use a `state` and `next` rules")
            });
        }
    }

    /// A second `put` is meant to replace a number, and would add a row beside the first.
    fn lint_facts_with_no_key(&mut self) {
        for id in 0..self.program.relations.len() {
            let columns = &self.program.relations[id].columns;
            let ends_in_number = columns.len() > 1 && columns.last().is_some_and(|last| last.ty == Type::Number);
            let has_no_key = self.declarations[id].is_some_and(|declaration| declaration.semicolon.is_none());
            if self.kind(id) == Kind::Fact && ends_in_number && has_no_key {
                self.warn(|c| {
                    let fact = &c.program.relations[id];
                    c.error(format!("a new number for `{}` will not replace the old", fact.name), fact.span, "")
                        .help("with no `;`, every column is part of the key; write one after those that name the row")
                });
            }
        }
    }

    fn lint_idle_relations(&mut self) {
        let count = self.program.relations.len();
        let (mut used, mut derived) = (vec![false; count], vec![false; count]);
        used[CONTROLLER] = true;
        used[self.program.topology.unwrap_or(CONTROLLER)] = true;
        for rule in &self.program.rules {
            derived[rule.head] |= !rule.failsafe;
            rule.reads().for_each(|atom| used[atom.relation] |= atom.relation != rule.head);
        }
        for (relation, types) in self.declared_types.iter().enumerate() {
            for ty in types {
                if let Some(Type::Id(table)) = *ty {
                    used[table] |= table != relation;
                }
            }
        }
        for relation in 0..count {
            let role = self.program.relations[relation].role;
            let is_commanded = || self.program.commands_of(relation).is_some_and(|commands| derived[commands]);
            let (problem, help) = match self.kind(relation) {
                _ if matches!(role, Role::Commands { .. }) || (role == Role::Alarm && derived[relation]) => continue,
                _ if self.may_be_for_others(relation) && !self.program.rules.iter().any(|it| it.head == relation) => {
                    continue;
                }
                _ if matches!(role, Role::State { .. }) && !is_commanded() => {
                    ("has no `rate` or `next` rule", "it will never leave its start")
                }
                _ if role == Role::Hold && !derived[relation] => ("has no rules", "its devices will never be set"),
                Kind::Output { .. } if derived[relation] => continue,
                Kind::Output { .. } => ("has only `failsafe` rules", "its devices will never leave fail-safe"),
                Kind::View if !derived[relation] => ("has no rules", "it will always be empty"),
                _ if used[relation] || self.may_be_for_others(relation) => continue,
                _ => ("is never read", "it has no effect on any setpoint"),
            };
            self.warn(|c| {
                let idle = &c.program.relations[relation];
                let warning = c.error(format!("the {} `{}` {problem}", idle.noun(), idle.name), idle.span, "");
                // A slip in a head quietly makes a new view.
                let heads = c.program.relations.iter().filter(|other| other.kind.is_derived());
                let meant = closest(&idle.name, heads.map(|other| other.name.as_str()));
                let name = (idle.span.start..idle.span.start + idle.name.find('@').unwrap_or(idle.name.len())).into();
                warning.suggest_or(name, meant.filter(|_| c.declarations[relation].is_none()), help)
            });
        }
    }
}
