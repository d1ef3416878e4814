//! All that several programs share, in the form of one. It serves whatever asks only which tables, facts and devices there are.

use std::sync::Arc;

use crate::{Column, Declared, Kind, Program, Programs, Relation, Source, Span, Type};

impl Programs {
    /// Every table, fact, schedule, input, state and output, with all the columns that any program gives it. Unless there is
    /// only one program, which is its own overview, it has no rules or views and cannot be run.
    pub fn overview(&self) -> Program {
        if let [only] = &self[..] {
            return only.clone();
        }
        let sources = || self.iter().map(|program| &program.source);
        let name = Vec::from_iter(sources().map(|it| it.name.as_str())).join(", ");
        let mut overview = Program::empty(Arc::new(Source { name, text: sources().map(|it| &*it.text).collect() }));
        // It sets every output, at no device that it knows of, as only a named program may.
        overview.name = self.last().map(|program| program.name.clone()).unwrap_or_default();
        let mut names = Vec::from_iter(self.declared().map(|it| it.relation.name.as_str()));
        names.sort_by_key(|&name| name != "controller");
        overview.relations = names.iter().filter_map(|name| united(self.declarations_of(name), &names)).collect();
        overview
    }

    /// The one that says which feeder each row is on. Any others that do so agree with it.
    pub fn with_topology(&self) -> Option<&Program> {
        self.iter().find(|program| program.topology.is_some())
    }
}

/// `names` are those of the overview's relations, in order.
fn united<'a>(all: impl Iterator<Item = Declared<'a>>, names: &[&str]) -> Option<Relation> {
    let mut united: Option<Relation> = None;
    for Declared { program, relation } in all {
        let moved = |column: &Column| {
            let Type::Id(table) = column.ty else { return column.clone() };
            let place = names.iter().position(|name| *name == program.relations[table].name);
            Column { ty: Type::Id(place.expect("every table is shared")), ..column.clone() }
        };
        let first = || Relation { columns: Vec::new(), span: Span::default(), ..relation.clone() };
        let united = united.get_or_insert_with(first);
        // Outputs agree but for the names of their columns.
        let known = if relation.kind.is_output() && !united.columns.is_empty() { usize::MAX } else { 0 };
        for (place, column) in relation.columns.iter().enumerate().skip(known) {
            let is_known = place < united.columns.len().min(united.key_len);
            if !is_known && united.columns.iter().all(|it| it.name != column.name) {
                united.columns.push(moved(column));
            }
        }
        if relation.kind == (Kind::Input { optional: false }) {
            united.kind = relation.kind;
        }
    }
    united
}
