//! `as NAME`: what the equipment and the tools call a table, an input or an output.

use poletop_plan::vocabulary::{BUS, KINDS};

use super::Checker;
use crate::diagnostic::words::closest;
use crate::syntax::tree::{Clause, Name};
use crate::{CONTROLLER, Diagnostic, Kind, Relation, RelationId, Role};

impl<'a> Checker<'a> {
    pub(super) fn declare_aliases(&mut self) {
        let mut given = Vec::new();
        for (id, declaration) in self.declared() {
            for &(clause, span) in &declaration.clauses {
                let Clause::As(name) = clause else { continue };
                if self.program.relations[id].known_as.replace(name.text.to_owned()).is_some() {
                    self.refuse(|c| c.error("`as` is said twice", span, "").fix("remove it", span, ""));
                } else {
                    given.push((id, name));
                }
            }
        }
        for (id, name) in given {
            if let Some(error) = self.objection_to_alias(id, name).filter(|_| !self.errors.is_full()) {
                self.errors.push(error);
            }
        }
    }

    /// Only the rules use an output's own name, so a stop, an override and a driver cannot mean different outputs by one word.
    pub(super) fn rename_outputs(&mut self) {
        for output in self.program.relations.iter_mut().filter(|it| it.kind.is_output()) {
            if let Some(name) = output.known_as.take() {
                output.name = name;
            }
        }
    }

    fn objection_to_alias(&self, id: RelationId, name: Name) -> Option<Diagnostic> {
        let (relations, relation) = (&self.program.relations, &self.program.relations[id]);
        let namesake =
            |is_it: &dyn Fn(&Relation) -> bool| (0..relations.len()).find(|&it| it != id && is_it(&relations[it]));
        let taken = |other: RelationId, help: &str| {
            let error = self.error(format!("the name `{}` is taken", name.text), name.span, "");
            self.with_origin(error, other, "by this").help(help)
        };
        match (relation.kind, relation.role) {
            (Kind::Table, _) if id != CONTROLLER && self.program.is_type(id) => self.objection_to_kind(relation, name),
            (Kind::Input { .. }, Role::Plain) => {
                let is_its_twin = |it: &Relation| {
                    it.kind.is_input() && it.known_name() == name.text && it.device_table() == relation.device_table()
                };
                namesake(&is_its_twin)
                    .map(|it| taken(it, "read all the columns of one device's input in one declaration"))
            }
            (Kind::Output { .. }, _) => {
                let has_it = |it: &Relation| name.text == if it.kind.is_output() { it.known_name() } else { &it.name };
                namesake(&has_it)
                    .map(|it| taken(it, "operators know an output by the name after `as`, so nothing else may have it"))
            }
            _ => {
                Some(self.error("only an input, an output or a table of devices has a name after `as`", name.span, ""))
            }
        }
    }

    fn objection_to_kind(&self, table: &Relation, name: Name) -> Option<Diagnostic> {
        let kinds = Vec::from_iter(KINDS.iter().map(|kind| kind.name).filter(|&kind| kind != BUS));
        if [BUS, "feeder"].iter().any(|&it| it == name.text || it == table.name) {
            let help =
                "the grid model gives them their gateways before any program is read, so their files have these names";
            return Some(self.error("buses and feeders cannot be renamed", name.span, "").help(help));
        }
        (!kinds.contains(&name.text)).then(|| {
            let help = format!("the kinds are {}", kinds.join(", "));
            let error = self.error(format!("there is no kind of device called `{}`", name.text), name.span, "");
            error.suggest_or(name.span, closest(name.text, kinds.iter().copied()), &help)
        })
    }
}
