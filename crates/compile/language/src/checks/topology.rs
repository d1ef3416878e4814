//! The view that is marked `topology`. It tells overrides and the control room which feeder each device is on now.

use super::Checker;
use crate::syntax::tree::Clause;
use crate::{FEEDER, Kind, Role, Type};

impl Checker<'_> {
    pub(super) fn check_topology(&mut self) {
        for (view, declaration) in self.declared() {
            let Some(&(_, span)) = declaration.clauses.iter().find(|it| matches!(it.0, Clause::Topology)) else {
                continue;
            };
            let relation = &self.program.relations[view];
            let types = Vec::from_iter(relation.columns.iter().map(|column| column.ty));
            let is_of_feeders =
                matches!(types[..], [Type::Id(own), Type::Id(on)] if own != on && self.name(on) == FEEDER);
            let (problem, help) = if relation.kind != Kind::View || relation.role != Role::Plain || !is_of_feeders {
                (
                    "only a view of rows and their feeders can be the `topology`",
                    "as in `view on(bus, feeder) topology.`",
                )
            } else if relation.live {
                ("the `topology` cannot depend on readings", "keep the positions of switches in a `fact`")
            } else if self.program.topology.replace(view).is_some() {
                ("a program has only one `topology`", "mark the view of buses: what is on a bus follows it")
            } else {
                continue;
            };
            self.refuse(|c| c.error(problem, span, "").help(help));
        }
    }
}
