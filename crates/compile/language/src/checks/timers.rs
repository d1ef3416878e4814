//! Spells out `low(C) for 30 s` as `low(C), low_for_30(C, 30)`, with a hidden state and its two rules.

use std::collections::BTreeSet;

use super::Checker;
use crate::dependence::Dependence;
use crate::syntax::tree::{self, Lasting, Verb};
use crate::{Atom, Bounds, Diagnostic, Expr, HeadTerm, Home, Kind, Number, RelationId, Role, Rule, Span, Term};
use crate::{Program, Type, Value, Variable};

/// The state that counts how long a relation has held. All tests of one relation for one time share it, but for those that are `afresh`.
#[derive(Clone, Copy)]
pub(super) struct Timer {
    watched: RelationId,
    seconds: Number,
    is_afresh: bool,
    state: RelationId,
    commands: RelationId,
    /// The first test that asks for it.
    span: Span,
}

impl Checker<'_> {
    /// The atom that `for` adds beside `atom`.
    pub(super) fn timer_atom(&mut self, written: &tree::Atom, lasting: Lasting, atom: &Atom) -> Option<Atom> {
        let [device @ Term::Variable(_)] = &atom.terms[..] else {
            self.refuse(|c| {
                c.error("`for` times a relation with one column, which is a variable for a device", written.span, "")
                    .help("say what is timed in a view, as in `low(C) if voltage(C, V), V < 0.99`, and test `low(C) for 30 s`")
            });
            return None;
        };
        let seconds = self.seconds(lasting)?;
        let test = (atom.relation, seconds, lasting.is_afresh);
        let known = self.timers.iter().find(|timer| (timer.watched, timer.seconds, timer.is_afresh) == test);
        let state = match known {
            Some(timer) => timer.state,
            None => self.add_timer(written, test, written.span.to(lasting.span))?,
        };
        Some(Atom {
            relation: state,
            terms: vec![device.clone(), Term::Literal(Value::Number(seconds))],
            span: lasting.span,
        })
    }

    pub(super) fn negated_timer(&self, written: &tree::Atom, lasting: Lasting) -> Diagnostic {
        let name = written.name.text;
        self.error("`for` cannot follow `not`", lasting.span, "").help(format!(
            "to time an absence, make it a view: `quiet(D) if ..., not {name}(D)`, then `quiet(D) for ...`"
        ))
    }

    fn seconds(&mut self, Lasting { digits, seconds_per_unit, span, .. }: Lasting) -> Option<Number> {
        let seconds = self.number(digits, span)?.times(Number::from_integer(seconds_per_unit).ok()?);
        let seconds = seconds.ok().filter(|&seconds| seconds > Number::ZERO && seconds.floor() == Ok(seconds));
        if seconds.is_none() {
            self.refuse(|c| c.error("a time must be a whole number of seconds, above 0 and below 10^12", span, ""));
        }
        seconds
    }

    fn add_timer(
        &mut self,
        written: &tree::Atom,
        (watched, seconds, is_afresh): (RelationId, Number, bool),
        span: Span,
    ) -> Option<RelationId> {
        let name = format!("{}_for_{}{}", written.name.text, seconds.short(), if is_afresh { "_afresh" } else { "" });
        if let Some(other) = self.program.relation_named(&name) {
            self.refuse(|c| {
                let error = c.error(format!("the timer of this test is called `{name}`, and that is taken"), span, "");
                c.with_origin(error, other, "taken here").help("rename one of the two relations")
            });
            return None;
        }
        let state = self.add(&name, Kind::Input { optional: false }, vec![String::new(), "s".to_owned()], span);
        self.set_type(state, 1, Type::Number);
        let relation = &mut self.program.relations[state];
        (relation.role, relation.home, relation.key_len) =
            (Role::Timer { is_afresh, is_direct: false }, Home::At(0), 1);
        relation.columns[1].range = Some(Bounds { low: Number::ZERO, high: seconds });
        relation.columns[1].start = Some(Number::ZERO);
        let commands = self.add_commands(state);
        self.timers.push(Timer { watched, seconds, is_afresh, state, commands, span });
        Some(state)
    }

    pub(super) fn add_timer_rules(&mut self) {
        for Timer { watched, state, commands, span, .. } in self.timers.clone() {
            let (name, timer) = (self.name(watched), self.name(state));
            let holds = Atom { relation: watched, terms: vec![Term::Variable(0)], span };
            let runs = Atom { relation: state, terms: vec![Term::Variable(0), Term::Variable(1)], span };
            let variable = |name: &&str| Variable { name: (*name).to_owned(), ty: Type::Number, measured: false };
            let rule = |verb: Verb, value, variables: &[&str], atom, negated, text| Rule {
                head: commands,
                failsafe: false,
                terms: vec![HeadTerm::Expr(Expr::Variable(0)), HeadTerm::Expr(Expr::number(value)), verb.term()],
                atoms: vec![atom],
                negated,
                assignments: Vec::new(),
                comparisons: Vec::new(),
                variables: variables.iter().map(variable).collect(),
                span,
                implied: Some(text),
                is_unfolded: false,
            };
            let counting = format!("rate {timer}(D, 1) if {name}(D)");
            let resetting = format!("next {timer}(D, 0) if {timer}(D, _), not {name}(D)");
            self.program.rules.extend([
                rule(Verb::Rate, Number::ONE, &["D"], holds.clone(), Vec::new(), counting),
                rule(Verb::Next, Number::ZERO, &["D", "_"], runs, vec![holds], resetting),
            ]);
        }
    }

    /// A timer's devices are known only once the type of what it watches has been inferred.
    pub(super) fn type_timers(&mut self) {
        for Timer { watched, state, commands, span, .. } in self.timers.clone() {
            let ty = self.program.relations[watched].columns[0].ty;
            let Type::Id(table) = ty else {
                if self.errors.is_empty() {
                    self.refuse(|c| {
                        let label = format!("`{}` holds {}", c.name(watched), c.describe(ty));
                        c.error("`for` needs a device, whose gateway keeps the time", span, label)
                            .help("time a view whose one column names a row of a table, such as an inverter")
                    });
                }
                continue;
            };
            for relation in [state, commands] {
                self.set_type(relation, 0, ty);
                self.program.relations[relation].columns[0].name = self.name(table).to_owned();
            }
            self.program.rules.iter_mut().filter(|rule| rule.head == commands).for_each(|it| it.variables[0].ty = ty);
            self.reset_by_table(commands, table);
            self.check_chain(state);
        }
    }

    /// Until its type was known, the rule that resets a timer took its devices from the timer. But it must apply while that is missing.
    fn reset_by_table(&mut self, commands: RelationId, table: RelationId) {
        let Program { relations, rules, .. } = &mut self.program;
        let resets = |rule: &&mut Rule| rule.head == commands && !rule.negated.is_empty();
        let Some(rule) = rules.iter_mut().find(resets) else { return };
        let columns = &relations[table].columns;
        rule.variables.truncate(1);
        rule.variables.extend(columns[1..].iter().map(|it| Variable { name: "_".into(), ty: it.ty, measured: false }));
        let devices =
            Atom { relation: table, terms: (0..columns.len()).map(Term::Variable).collect(), span: rule.span };
        let timer = std::mem::replace(&mut rule.atoms[0], devices).relation;
        let [timer, table, name] = [timer, table, rule.negated[0].relation].map(|it| &relations[it].name);
        let others = ", _".repeat(columns.len() - 1);
        rule.implied = Some(format!("next {timer}(D, 0) if {table}(D{others}), not {name}(D)"));
    }

    /// Timers whose atoms read each other in a circle would keep each other missing for ever, so they count as `afresh`.
    pub(super) fn classify_timers(&mut self) {
        let mut dependence = Dependence::within_a_run(&self.program);
        self.timers.iter().filter(|it| !it.is_afresh).for_each(|it| dependence.add(it.state, it.watched));
        let of_views = self.program.rules.iter().filter(|rule| !self.kind(rule.head).is_output());
        let read_by_views = BTreeSet::from_iter(of_views.flat_map(|rule| &rule.atoms).map(|atom| atom.relation));
        for &Timer { watched, is_afresh, state, .. } in &self.timers {
            let is_afresh = is_afresh || dependence.behind([watched]).contains(&state);
            self.program.relations[state].stands = is_afresh;
            self.program.relations[state].role = Role::Timer { is_afresh, is_direct: !read_by_views.contains(&state) };
        }
    }
}
