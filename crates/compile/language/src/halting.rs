//! A program that cannot run with the facts in force is halted, so that its fault blocks no fact that other programs need.
//!
//! A static binding that faults then gives no row. Since that could loosen anything, it claims no more than its fail-safes.

use crate::{Compare, Comparison, Expr, Kind, Number, Program, Role, Rule};

/// The keepers end a halted program's text with this, so every tool that is given the text runs it alike.
pub const HALTED: &str = "\n// The keepers have halted this program, which cannot run with the facts in force.\n";

impl Program {
    pub fn is_halted(&self) -> bool {
        self.source.text.ends_with(HALTED)
    }

    pub(crate) fn halt(&mut self) {
        let Program { relations, rules, strata, .. } = self;
        for view in relations.iter_mut().filter(|it| it.kind == Kind::View && !it.live) {
            view.columns.iter_mut().for_each(|column| column.range = None);
        }
        let mut ceilings = Vec::new();
        for rule in rules.iter_mut() {
            let is_static = rule.reads().all(|atom| !relations[atom.relation].live);
            rule.is_unfolded |= is_static;
            match (relations[rule.head].kind, relations[rule.head].role) {
                (_, Role::Commands { state }) if relations[state].is_timer() => {}
                // Its other rules go on, since they can then only tighten.
                (Kind::Output { take: Some(_) }, Role::Plain) if rule.failsafe => {
                    ceilings.push(Rule { failsafe: false, ..rule.clone() });
                }
                (Kind::Output { take: Some(_) }, Role::Plain) => {}
                (Kind::Output { .. }, _) if !rule.failsafe => {
                    let [left, right] = [(); 2].map(|()| Expr::number(Number::ZERO));
                    rule.comparisons.push(Comparison { left, op: Compare::Lt, right, span: rule.span });
                }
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
