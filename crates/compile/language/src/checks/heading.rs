//! `program market abstains.`: a program's name, and all that follows from having one.

use super::Checker;
use crate::syntax::tree::Heading;
use crate::{Expr, HeadTerm, Home, Kind, Program, RelationId, Role, Rule, Take};

impl Checker<'_> {
    pub(super) fn check_heading(&mut self) {
        for (earlier, &Heading { name, span, abstains }) in self.tree.headings.iter().enumerate() {
            match name.text.parse() {
                _ if self.file_of(span) > 0 => self.refuse(|c| {
                    c.error("a file that is named with `use` cannot be a program", span, "")
                        .help("deploy it by itself, and move what the two share to a file that both name with `use`")
                }),
                _ if earlier > 0 => self.refuse(|c| {
                    c.error("a program has one name", span, "").at(&c.program.source, c.program.heading, "named here")
                }),
                Err(why) => self.refuse(|c| c.error(format!("{why}"), name.span, "")),
                Ok(name) => (self.program.name, self.program.heading, self.program.abstains) = (name, span, abstains),
            }
        }
    }

    /// Whether it is in a file that other programs may share, and so need be of no use to this one.
    pub(super) fn may_be_for_others(&self, relation: RelationId) -> bool {
        !self.program.name.is_main() && self.file_of(self.program.relations[relation].span) > 0
    }

    /// To abstain is to claim the loosest of all values, so each evaluator needs only one more rule. A missing reading or a
    /// fault marks the output as ever, and the program then claims its fail-safe.
    pub(super) fn add_abstentions(&mut self) {
        let has_a_take = |rule: &&Rule| rule.failsafe && self.kind(rule.head) != Kind::Output { take: None };
        let failsafes = Vec::from_iter(self.program.rules.iter().filter(has_a_take).cloned());
        if self.program.abstains && failsafes.is_empty() {
            self.refuse(|c| {
                c.error("this program has no output at which it could abstain", c.program.heading, "")
                    .help("only an output with `take min` or `take max` can be left to other programs")
            });
        }
        for mut rule in failsafes.into_iter().filter(|_| self.program.abstains).collect::<Vec<_>>() {
            let take =
                if self.kind(rule.head) == (Kind::Output { take: Some(Take::Min) }) { Take::Min } else { Take::Max };
            (rule.failsafe, rule.terms[1]) = (false, HeadTerm::Expr(Expr::number(take.abstention())));
            self.add_implied(rule, "abstains, unless another rule gives a value");
        }
    }

    /// A named program has only the outputs for which it has rules, and its states bear its name.
    pub(super) fn set_apart(&mut self) {
        let Program { name, relations, rules, .. } = &mut self.program;
        for (id, relation) in relations.iter_mut().enumerate().filter(|_| !name.is_main()) {
            if relation.is_state() || matches!(relation.role, Role::Commands { .. }) {
                relation.name = format!("{name}.{}", relation.name);
            } else if relation.has_setpoints() && rules.iter().all(|rule| rule.head != id) {
                (relation.kind, relation.role, relation.home) = (Kind::View, Role::Plain, Home::Free);
            }
        }
    }
}
