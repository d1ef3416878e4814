//! Where rows live: `at` and `everywhere`.

use super::Checker;
use crate::diagnostic::words::{closest, listed, with_article};
use crate::syntax::tree::{Clause, Declaration, Name};
use crate::{CONTROLLER, Diagnostic, Home, Kind, RelationId, Role, Span, Type};

impl Checker<'_> {
    pub(super) fn check_homes(&mut self) {
        let declared = self.declared();
        for &(relation, declaration) in &declared {
            self.program.relations[relation].home = self.home(relation, declaration).unwrap_or(Home::Free);
        }
        for (relation, _) in declared {
            self.check_chain(relation);
        }
    }

    fn home(&mut self, relation: RelationId, declaration: &Declaration) -> Option<Home> {
        let kind = self.kind(relation);
        let mut clauses = declaration.clauses.iter().filter(|(c, _)| matches!(c, Clause::At(_) | Clause::Everywhere));
        let first = clauses.next();
        if let Some(&(_, span)) = clauses.next() {
            self.refuse(|c| c.error("a relation has only one home", span, "").fix("remove this one", span, ""));
        }
        // A device, like a controller, has no choice.
        let fixed = relation == CONTROLLER || kind.is_input() || kind.is_output();
        let key = declaration.columns.first().map(|column| column.name.text);
        match first {
            None if fixed => return key.map(|_| Home::At(0)),
            None if kind == Kind::View && declaration.role != Role::Alarm => {}
            None => self.refuse(|c| c.homeless(relation, declaration)),
            Some(&(Clause::At(name), _)) if !fixed || Some(name.text) == key => {
                return self.at_column(relation, declaration, name);
            }
            Some(&(_, span)) if fixed => self.refuse(|c| {
                let error = c.error(format!("`{}` must live at its key", c.name(relation)), span, "");
                error.fix("name the key", span, format!("at {}", key.unwrap_or("id")))
            }),
            Some(&(_, span)) if kind == Kind::View => self.refuse(|c| {
                let error = c.error("only a table or a fact can be `everywhere`", span, "");
                error.fix("leave it out: a view's rows are sent to whoever needs them", span, "")
            }),
            Some(_) => return Some(Home::Everywhere),
        }
        None
    }

    fn homeless(&self, relation: RelationId, declaration: &Declaration) -> Diagnostic {
        let end = Span::point(declaration.span.end);
        let error = self.error(format!("`{}` does not say where its rows live", self.name(relation)), end, "");
        let names_a_row = |ty: &Option<Type>| matches!(ty, Some(Type::Id(table)) if *table != relation);
        match self.declared_types[relation].iter().position(names_a_row) {
            Some(column) => {
                let column = declaration.columns[column].name.text;
                error.fix(format!("keep each row with its `{column}`"), end, format!(" at {column}"))
            }
            None if declaration.role == Role::Alarm => {
                error.help("give it a column that names a row of a table, such as `feeder`, and declare it `at` that")
            }
            None => error.fix("copy it to whoever needs it", end, " everywhere"),
        }
    }

    fn at_column(&mut self, relation: RelationId, declaration: &Declaration, name: Name) -> Option<Home> {
        let names = || declaration.columns.iter().map(|column| column.name.text);
        let Some(column) = names().position(|column| column == name.text) else {
            self.refuse(|c| {
                let help = format!("its columns are {}", listed(names()));
                c.error(format!("`{}` has no column called `{}`", c.name(relation), name.text), name.span, "")
                    .suggest_or(name.span, closest(name.text, names()), help)
            });
            return None;
        };
        match self.declared_types[relation][column]? {
            Type::Id(_) => return Some(Home::At(column)),
            ty => self.refuse(|c| {
                c.error(format!("rows cannot live at `{}`", name.text), name.span, format!("holds {}", c.describe(ty)))
                    .help("`at` takes a column that names a row of a table, such as a bus or a controller")
            }),
        }
        None
    }

    /// Each broken chain is reported once, by a relation next to the break.
    pub(super) fn check_chain(&mut self, relation: RelationId) {
        let next = |relation: &RelationId| {
            let Home::At(column) = self.program.relations[*relation].home else { return None };
            let Some(Type::Id(table)) = self.declared_types[*relation][column] else { return None };
            (*relation != CONTROLLER).then_some(table)
        };
        let chain: Vec<_> = std::iter::successors(next(&relation), next).take(self.declarations.len()).collect();
        let title = format!("the rows of `{}` never reach a controller", self.name(relation));
        let span = self.program.relations[relation].span;
        if let Some(&table) = chain.first().filter(|table| self.program.relations[**table].home == Home::Everywhere) {
            self.refuse(|c| {
                let error = c.error(title, span, format!("each lives with {}", with_article(c.name(table))));
                c.with_origin(error, table, "which is at no controller")
                    .help(format!("give `{}` a `controller` column, and declare it `at controller`", c.name(table)))
            });
        } else if let Some(end) = chain.iter().position(|table| *table == relation)
            && chain[..end].iter().all(|table| *table > relation)
        {
            self.refuse(|c| {
                let circle = listed(chain[..=end].iter().map(|table| c.name(*table)));
                c.error(title, span, format!("`at` goes round in a circle, through {circle}"))
                    .help("following `at` from table to table must end at a column of the type `controller`")
            });
        }
    }
}
