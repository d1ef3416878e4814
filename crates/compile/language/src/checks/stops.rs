//! What the stop does with an output: `stop 0`, or `stop none`.

use super::Checker;
use crate::syntax::tree::{Clause, Declaration};
use crate::{LIMIT, Number, RelationId, Role, Stop};

impl Checker<'_> {
    pub(super) fn check_stops(&mut self) {
        for (relation, declaration) in self.declared() {
            self.check_stop(relation, declaration);
        }
    }

    fn check_stop(&mut self, relation: RelationId, declaration: &Declaration) {
        let said = declaration.clauses.iter().filter_map(|&(clause, span)| match clause {
            Clause::Stop(value) => Some((value, span)),
            _ => None,
        });
        for (earlier, (literal, span)) in said.enumerate() {
            let stop = literal.and_then(|it| self.signed(it)).map_or(Stop::Never, Stop::At);
            let output = &mut self.program.relations[relation];
            let range = output.columns.last().and_then(|column| column.range);
            let problem = match stop {
                _ if !output.kind.is_output() => "only an output has a `stop`",
                _ if output.role == Role::Hold => "the stop leaves an output that is declared `hold` as it is",
                _ if earlier > 0 => "an output has only one `stop`",
                _ if output.known_name() == LIMIT && stop != Stop::At(Number::ZERO) => {
                    "the stop always holds `limit` at 0"
                }
                Stop::At(value) if range.is_some_and(|it| !it.contains(value)) => "this is outside the output's range",
                _ => {
                    output.stop = stop;
                    continue;
                }
            };
            self.refuse(|c| c.error(problem, span, "").fix("remove it", span, ""));
        }
    }
}
