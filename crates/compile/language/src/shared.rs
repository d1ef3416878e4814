//! What programs truly share, in the form of a program with no rules. It serves whatever asks only which tables, facts and devices there are.
//!
//! Nothing in it depends on the programs' names or order. Where they may differ, it has what leaves each of them its say: every
//! column of a table, only those of an input that all read, and a range only as wide as all of theirs together.

use std::sync::Arc;

use poletop_plan::vocabulary::INVERTER;

use crate::{Bounds, Column, Declared, Kind, Program, ProgramName, Programs, Relation, Source, Span, Type};

impl Programs {
    /// Every table, fact, schedule, input and output, and each program's states under their full names. One program shares all
    /// that it has with itself. Otherwise the result cannot be run.
    pub fn overview(&self) -> Program {
        if let [only] = &self[..] {
            return only.clone();
        }
        let sources = || self.iter().map(|program| &program.source);
        let name = Vec::from_iter(sources().map(|it| it.name.as_str())).join(", ");
        let mut shared = Program::empty(Arc::new(Source { name, text: sources().map(|it| &*it.text).collect() }));
        shared.name = ProgramName::nobodys();
        let mut names = Vec::from_iter(self.declared().map(|it| it.relation.name.as_str()));
        names.sort_by_key(|&name| name != "controller");
        shared.relations = names.iter().map(|name| in_common(self.declarations_of(name).collect(), &names)).collect();
        for table in self.iter().flat_map(driven_as_inverters) {
            if let Some(id) = shared.relation_named(table).filter(|_| shared.kind_of(table).is_none()) {
                shared.relations[id].known_as = Some(INVERTER.to_owned());
            }
        }
        shared
    }

    /// The one that says which feeder each row is on. Any others that do so agree with it, or are among the hazards.
    pub fn with_topology(&self) -> Option<&Program> {
        self.iter().find(|program| program.topology.is_some())
    }
}

/// A program that declares no table of inverters has some all the same, which another program's must not hide.
fn driven_as_inverters(program: &Program) -> impl Iterator<Item = &str> {
    let is_driven =
        |table: &&str| program.relations.iter().any(|it| it.has_setpoints() && program.table_of(it) == Some(table));
    program.inverter_tables().into_iter().filter(is_driven)
}

/// `all` declare one name, and agree on its kind and its key. `names` are those of the result's relations, in order.
fn in_common(all: Vec<Declared>, names: &[&str]) -> Relation {
    let moved = |Declared { program, relation }: &Declared| {
        let moved = |column: &Column| {
            let Type::Id(table) = column.ty else { return column.clone() };
            let place = names.iter().position(|name| *name == program.relations[table].name);
            Column { ty: Type::Id(place.expect("every table is shared")), ..column.clone() }
        };
        Vec::from_iter(relation.columns.iter().map(moved))
    };
    let mut common = Relation { columns: moved(&all[0]), span: Span::default(), ..all[0].relation.clone() };
    for other in &all[1..] {
        let (theirs, key_len) = (moved(other), common.key_len);
        if common.kind.is_input() {
            let values = common.columns.split_off(key_len);
            common
                .columns
                .extend(values.into_iter().filter(|it| theirs[key_len..].iter().any(|its| its.name == it.name)));
            common.fresh = common.fresh.max(other.relation.fresh);
            if other.relation.kind == (Kind::Input { optional: false }) {
                common.kind = other.relation.kind;
            }
        }
        for (place, column) in theirs.into_iter().enumerate() {
            // Outputs agree but for the names of their columns.
            let is_by_place = place < key_len || common.kind.is_output();
            let known =
                if is_by_place { Some(place) } else { common.columns.iter().position(|it| it.name == column.name) };
            match known.and_then(|known| common.columns.get_mut(known)) {
                Some(known) => widen(known, &column),
                None if common.kind == Kind::Table => common.columns.push(column),
                None => {}
            }
        }
    }
    common
}

/// The cells of a table are sound under every declaration, so the type that says most of them holds.
fn widen(column: &mut Column, other: &Column) {
    let says = |ty: &Type| match *ty {
        Type::Text => (0, 0),
        Type::Number => (1, 0),
        Type::Id(table) => (2, table),
    };
    column.ty = std::cmp::max_by_key(column.ty, other.ty, says);
    let both = column.range.zip(other.range);
    column.range = both.map(|(one, other)| Bounds { low: one.low.min(other.low), high: one.high.max(other.high) });
}
