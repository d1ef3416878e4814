//! A program that cannot run with the facts in force is halted, so that its fault blocks no fact that other programs need.
//!
//! A static binding that faults then gives no row. Since that could loosen anything, it claims no more than its fail-safes.
//! What those, its states and its `hold` commands rest on must stay exact, so a fault there is still an error.

use crate::{Compare, Comparison, Expr, Kind, Number, Program, Role, Rule};

/// The keepers end a halted program's text with this, so every tool that is given the text runs it alike.
pub const HALTED: &str = "\n// The keepers have halted this program, which cannot run with the facts in force.\n";

impl Program {
    pub fn is_halted(&self) -> bool {
        self.source.text.ends_with(HALTED)
    }

    pub(crate) fn halt(&mut self) {
        let is_exact = |rule: &&Rule| {
            rule.failsafe || matches!(self.relations[rule.head].role, Role::Hold | Role::Commands { .. })
        };
        let exact =
            self.relations_behind(self.rules.iter().filter(is_exact).flat_map(Rule::reads).map(|it| it.relation));
        let Program { relations, rules, strata, .. } = self;
        for (_, view) in
            relations.iter_mut().enumerate().filter(|(id, it)| it.kind == Kind::View && !it.live && !exact.contains(id))
        {
            view.columns.iter_mut().for_each(|column| column.range = None);
        }
        let mut ceilings = Vec::new();
        for rule in rules.iter_mut().filter(|rule| !exact.contains(&rule.head)) {
            let is_static = rule.reads().all(|atom| !relations[atom.relation].live);
            match (relations[rule.head].kind, relations[rule.head].role, rule.failsafe) {
                // Its other rules go on, since they can then only tighten.
                (Kind::Output { take: Some(_) }, Role::Plain, true) => {
                    ceilings.push(Rule { failsafe: false, ..rule.clone() });
                }
                (Kind::Output { take: None }, Role::Plain, false) => {
                    let [left, right] = [(); 2].map(|()| Expr::number(Number::ZERO));
                    rule.comparisons.push(Comparison { left, op: Compare::Lt, right, span: rule.span });
                }
                (Kind::View, ..) | (_, Role::Plain, false) => rule.is_unfolded |= is_static,
                _ => {}
            }
        }
        for rule in ceilings {
            let stratum = strata.iter_mut().find(|it| it.relations.contains(&rule.head));
            stratum.expect("an output has a stratum").rules.push(rules.len());
            rules.push(rule);
        }
    }
}
