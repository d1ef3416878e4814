//! Warns of a program that lets go when all its optional sensors are silent.
//!
//! With `voltage` optional, `limit(I, Rated) if inverter(I, _, Rated), not over(I)` gives full power when no sensor is
//! heard: `over` has no rows, and no news passes for good news.

use super::Checker;
use crate::{Expr, Kind, Number, RelationId, Rule, RuleId, Span};

/// How a relation, or one rule, behaves when no optional sensor is heard.
#[derive(Clone, Copy, Default, PartialEq)]
struct Silence {
    /// An optional sensor that it depends on.
    sensor: Option<RelationId>,
    /// It can still have rows.
    has_rows: bool,
    /// Its rows depend on a test of such a sensor's values, and not only on which were heard.
    judges: bool,
    /// A negated atom that then holds only because there is nothing to judge, and the sensor behind it.
    reassured: Option<(Span, RelationId)>,
}

impl Checker<'_> {
    pub(super) fn lint_silence(&mut self) {
        let relations = self.silences();
        for at in 0..self.program.strata.len() {
            let stratum = &self.program.strata[at];
            let output = stratum.relations[0];
            if !self.program.relations[output].has_setpoints() {
                continue;
            }
            let Some((rule, reason, sensor)) = self.letting_go(output, &stratum.rules, &relations) else { continue };
            self.warn(|c| {
                let (output, name) = (c.name(output), c.name(sensor));
                let title = format!("if every `{name}` sensor falls silent, `{output}` lets go and does not fail safe");
                let mut warning = c.error(title, c.written[rule].head.span, "this still applies");
                if let Some(span) = reason {
                    warning = warning.at(&c.program.source, span, "this holds when nothing is heard");
                }
                c.with_origin(warning, sensor, "`optional`").help(format!(
                    "make the rule need a reading: add `heard(F)`, with `heard(F) if {name}(...), ...`; or remove `optional`"
                ))
            });
        }
    }

    /// A rule that sets the output in spite of the silence, what reassures it, and the sensor that it ignores.
    fn letting_go(
        &self,
        output: RelationId,
        rules: &[RuleId],
        relations: &[Silence],
    ) -> Option<(RuleId, Option<Span>, RelationId)> {
        let each =
            || rules.iter().map(|&id| (id, &self.program.rules[id], silence_of(&self.program.rules[id], relations)));
        let asks_who_was_heard = |rule: &Rule| {
            rule.negated.iter().map(|atom| relations[atom.relation]).any(|it| it.sensor.is_some() && !it.judges)
        };
        if each().any(|(_, rule, silence)| silence.has_rows && asks_who_was_heard(rule)) {
            return None;
        }
        // Under `take`, a rule for every device is a default that the rules with readings override.
        let overridden_by = each().find_map(|(.., silence)| silence.sensor.filter(|_| !silence.has_rows));
        let has_take = self.kind(output) != Kind::Output { take: None };
        each().filter(|(_, rule, silence)| silence.has_rows && !self.is_cautious(rule)).find_map(
            |(id, rule, silence)| {
                let reads_facts =
                    rule.reads().any(|atom| !matches!(self.kind(atom.relation), Kind::Table | Kind::Input { .. }));
                let is_default = has_take && silence.sensor.is_none() && rule.comparisons.is_empty() && !reads_facts;
                let reassured = silence.reassured.map(|(span, sensor)| (id, Some(span), sensor));
                reassured.or(overridden_by.filter(|_| is_default).map(|sensor| (id, None, sensor)))
            },
        )
    }

    /// Whether an output's rule gives zero, or the very number of a `failsafe` rule.
    fn is_cautious(&self, rule: &Rule) -> bool {
        let value = rule.terms[1].expr();
        let mut failsafes = self.program.rules.iter().filter(|other| other.failsafe && other.head == rule.head);
        *value == Expr::number(Number::ZERO)
            || (matches!(value, Expr::Literal(_)) && failsafes.any(|other| other.terms[1].expr() == value))
    }

    /// By relation.
    fn silences(&self) -> Vec<Silence> {
        let given = |(id, relation): (RelationId, &crate::Relation)| {
            let is_sensor = relation.kind == Kind::Input { optional: true } && relation.role == crate::Role::Plain;
            Silence {
                sensor: is_sensor.then_some(id),
                has_rows: !is_sensor && !relation.kind.is_derived(),
                ..Silence::default()
            }
        };
        let mut relations: Vec<Silence> = self.program.relations.iter().enumerate().map(given).collect();
        for stratum in &self.program.strata {
            let mut changed = true;
            while std::mem::take(&mut changed) {
                for rule in stratum.rules.iter().map(|&rule| &self.program.rules[rule]) {
                    let (old, new) = (relations[rule.head], silence_of(rule, &relations));
                    relations[rule.head] = Silence {
                        sensor: old.sensor.or(new.sensor),
                        has_rows: old.has_rows || new.has_rows,
                        judges: old.judges || new.judges,
                        reassured: old.reassured.or(new.reassured),
                    };
                    changed |= relations[rule.head] != old;
                }
            }
        }
        relations
    }
}

fn silence_of(rule: &Rule, relations: &[Silence]) -> Silence {
    let positive = || rule.atoms.iter().map(|atom| relations[atom.relation]);
    let sensor = rule.reads().find_map(|atom| relations[atom.relation].sensor);
    let has_rows = positive().all(|it| it.has_rows);
    let tests_values =
        rule.comparisons.iter().flat_map(|it| [&it.left, &it.right]).any(|it| it.is_measured(&rule.variables));
    let mut negated = rule.negated.iter().map(|atom| (atom.span, relations[atom.relation]));
    let reassured = negated.find_map(|(span, it)| Some((span, it.sensor.filter(|_| it.judges && !it.has_rows)?)));
    Silence {
        sensor,
        has_rows,
        judges: sensor.is_some() && (tests_values || positive().any(|it| it.judges)),
        reassured: reassured.or_else(|| positive().find_map(|it| it.reassured)).filter(|_| has_rows),
    }
}
