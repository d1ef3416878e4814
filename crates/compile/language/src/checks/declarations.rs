//! Gives every relation its name, columns and key.

use rustc_hash::FxHashMap;

use super::Checker;
use crate::diagnostic::words::{closest, counted, with_article};
use crate::syntax::tree::{self, Clause, Declaration, Form};
use crate::{CONTROLLER, Column, Diagnostic, Home, Kind, Relation, RelationId, Role, Span, Stop, Type};

impl<'a> Checker<'a> {
    pub(super) fn declare(&mut self) {
        self.add("controller", Kind::Table, vec!["id".to_owned()], Span::default());
        self.names.insert("controller", CONTROLLER);
        self.program.relations[CONTROLLER].home = Home::At(0);
        self.set_type(CONTROLLER, 0, Type::Id(CONTROLLER));
        self.tree.declarations.iter().for_each(|declaration| self.add_declared(declaration));
        for rule in &self.tree.rules {
            let name = rule.head.name.text;
            let is_plain = !rule.failsafe && rule.verb.is_none();
            if is_plain && self.lookup(rule.head.name).is_none() && !self.is_damaged(name) {
                self.add_private(&rule.head);
            }
        }
        for (relation, declaration) in self.declared() {
            self.type_columns(relation, declaration);
            self.check_shape(relation, declaration);
            self.check_ranges(relation, declaration);
        }
    }

    pub(super) fn declared(&self) -> Vec<(RelationId, &'a Declaration<'a>)> {
        self.declarations.iter().enumerate().filter_map(|(relation, written)| Some((relation, (*written)?))).collect()
    }

    /// Operators name relations in `watch`, so a second file's `near` is shown as `near@volts.rules`.
    fn add_private(&mut self, head: &tree::Atom<'a>) {
        let (name, file) = (head.name.text, self.file_of(head.span));
        let is_taken = (0..file).any(|earlier| self.private.contains_key(&(earlier, name)));
        let shown = if is_taken { format!("{name}@{}", self.files[file].path) } else { name.to_owned() };
        let view = self.add(&shown, Kind::View, view_columns(head), head.span);
        self.private.insert((file, name), view);
    }

    pub(super) fn add(&mut self, name: &str, kind: Kind, columns: Vec<String>, span: Span) -> RelationId {
        self.declarations.push(None);
        self.declared_types.push(vec![None; columns.len()]);
        self.program.relations.push(relation(name, kind, columns, span));
        self.program.relations.len() - 1
    }

    fn add_declared(&mut self, declaration: &'a Declaration<'a>) {
        let Declaration { name, span, .. } = *declaration;
        let columns: Vec<_> = declaration.columns.iter().map(|column| column.name.text.to_owned()).collect();
        let (kind, role) = self.kind_with_clauses(declaration);
        match self.names.get(name.text) {
            None => {
                let id = self.add(name.text, kind, columns, span);
                self.names.insert(name.text, id);
            }
            Some(&CONTROLLER) if self.declarations[CONTROLLER].is_none() => {
                if kind != Kind::Table || !is_keyed_by_id(declaration) {
                    return self.refuse(|c| {
                        c.error("`controller` is a built-in table, whose key is `id`", span, "")
                            .help("to read more of its columns, write `table controller(id; kind: text) at id.`")
                    });
                }
                self.declared_types[CONTROLLER] = vec![None; columns.len()];
                self.program.relations[CONTROLLER] = relation(name.text, kind, columns, span);
            }
            Some(&first) => {
                return self.refuse(|c| {
                    let error = c.error(format!("`{}` is declared twice", name.text), name.span, "again here");
                    c.with_origin(error, first, "first here").help("remove one, or give it another name")
                });
            }
        }
        let id = self.names[name.text];
        self.declarations[id] = Some(declaration);
        self.program.relations[id].role = role;
        self.program.relations[id].stands = declaration.clauses.iter().any(|it| matches!(it.0, Clause::Stands));
        self.program.relations[id].key_len = key_len(declaration);
    }

    fn kind_with_clauses(&mut self, declaration: &Declaration) -> (Kind, Role) {
        let (mut kind, mut role) = (declaration.kind, declaration.role);
        for &(clause, span) in &declaration.clauses {
            let problem = match (clause, &mut kind) {
                (
                    Clause::At(_)
                    | Clause::As(_)
                    | Clause::Everywhere
                    | Clause::Stop(_)
                    | Clause::Fresh(_)
                    | Clause::Topology,
                    _,
                ) => {
                    continue;
                }
                (Clause::Optional, Kind::Input { optional: optional @ false }) => {
                    *optional = true;
                    continue;
                }
                (Clause::Take(which), Kind::Output { take: take @ None }) => {
                    *take = Some(which);
                    continue;
                }
                (Clause::Hold, Kind::Output { .. }) if role == Role::Plain => {
                    role = Role::Hold;
                    continue;
                }
                (Clause::Kept, _) if role == (Role::State { kept: false }) => {
                    role = Role::State { kept: true };
                    continue;
                }
                (Clause::Stands, _) if matches!(role, Role::State { .. }) => continue,
                (Clause::Stands, _) => "only a state can be declared `stands`",
                (Clause::Hold, Kind::Output { .. }) => "`hold` is said twice",
                (Clause::Kept, _) if role == (Role::State { kept: true }) => "`kept` is said twice",
                (Clause::Hold, _) => "only an output can `hold`",
                (Clause::Kept, _) => "only a state can be `kept`",
                (Clause::Optional, Kind::Input { .. }) => "`optional` is said twice",
                (Clause::Take(_), Kind::Output { .. }) => "an output has only one `take`",
                (Clause::Optional, _) => "only an input or a state can be `optional`",
                (Clause::Take(_), _) => "only an output can `take` the least or greatest of its candidates",
            };
            self.refuse(|c| c.error(problem, span, "").fix("remove it", span, ""));
        }
        (kind, role)
    }

    pub(super) fn set_type(&mut self, relation: RelationId, column: usize, ty: Type) {
        self.declared_types[relation][column] = Some(ty);
        self.program.relations[relation].columns[column].ty = ty;
    }

    fn type_columns(&mut self, relation: RelationId, declaration: &Declaration) {
        let mut seen = FxHashMap::default();
        for (index, column) in declaration.columns.iter().enumerate() {
            if let Some(first) = seen.insert(column.name.text, column.name.span) {
                self.refuse(|c| {
                    c.error(format!("two columns are called `{}`", column.name.text), column.name.span, "")
                        .at(&c.program.source, first, "the first")
                        .help("give each its own name before its type, as in `near: bus, far: bus`")
                });
            }
            let type_name = column.ty.unwrap_or(column.name).text;
            match self.column_type(relation, column) {
                Some(ty) => self.set_type(relation, index, ty),
                None if self.is_damaged(type_name) => {}
                None => self.refuse(|c| c.unknown_type(column)),
            }
        }
    }

    fn column_type(&self, relation: RelationId, column: &tree::Column) -> Option<Type> {
        match (column.ty.unwrap_or(column.name).text, column.ty) {
            ("number", _) => Some(Type::Number),
            ("text", _) if column.name.text == "id" && self.is_used_as_type(relation) => Some(Type::Id(relation)),
            ("text", _) => Some(Type::Text),
            ("id", None) if self.is_type(relation) => Some(Type::Id(relation)),
            // Nothing can name these rows, so their ids are only text.
            ("id", None) if self.kind(relation).is_stored() => Some(Type::Text),
            (name, _) => self.names.get(name).filter(|table| self.is_type(**table)).map(|table| Type::Id(*table)),
        }
    }

    fn is_type(&self, relation: RelationId) -> bool {
        self.kind(relation) == Kind::Table && self.declarations[relation].is_none_or(is_keyed_by_id)
    }

    /// A key written `id: text` is any text, until some column is typed by its table.
    fn is_used_as_type(&self, relation: RelationId) -> bool {
        self.is_type(relation) && (relation == CONTROLLER || self.type_names.contains(self.name(relation)))
    }

    fn unknown_type(&self, column: &tree::Column) -> Diagnostic {
        let name = column.ty.unwrap_or(column.name);
        let tables = (0..self.program.relations.len()).filter(|id| self.is_type(*id)).map(|id| self.name(id));
        let suggestion = closest(name.text, tables.chain(["number", "text"]));
        let help = "a type is `number`, `text`, or the name of a table whose key is `id`";
        match self.lookup(name) {
            Some(other) if column.ty.is_some() || self.kind(other).is_stored() => {
                let error = self.error(format!("`{}` cannot be a type", name.text), name.span, "").help(help);
                match self.declarations[other].and_then(borrowed_id).filter(|_| self.kind(other) == Kind::Table) {
                    Some(ty) => self
                        .with_origin(error, other, format!("its key is typed by `{ty}`, so it has no ids of its own"))
                        .help(format!("type this column by `{ty}`, or write the key as a plain `id`")),
                    None => self.with_origin(error, other, "this is not a table whose whole key is a plain `id`"),
                }
            }
            _ if column.ty.is_some() || suggestion.is_some() => self
                .error(format!("there is no type called `{}`", name.text), name.span, "")
                .suggest_or(name.span, suggestion, help),
            _ if self
                .declarations
                .iter()
                .flatten()
                .any(|it| it.columns.first().is_some_and(|it| it.name.span == name.span)) =>
            {
                self.error(format!("there is no table called `{}`", name.text), name.span, "")
                    .help(format!("if its rows are in {0}.csv, declare it: `table {0}(id; ...) at ...`", name.text))
                    .help(format!("or give this column a type, as in `{}: number`", name.text))
            }
            _ => self
                .error(format!("the column `{}` needs a type", name.text), name.span, "no table has this name")
                .help(help)
                .fix("if it holds numbers, say so", Span::point(name.span.end), ": number"),
        }
    }

    fn check_shape(&mut self, relation: RelationId, declaration: &Declaration) {
        match (self.kind(relation), declaration.semicolon) {
            (Kind::View, Some((_, span))) => self.refuse(|c| {
                c.error(format!("{} has no key", with_article(c.program.relations[relation].noun())), span, "").fix(
                    "separate all its columns with commas",
                    span,
                    ",",
                )
            }),
            (Kind::Input { .. }, _) if self.program.relations[relation].is_state() => {
                self.check_device(relation, declaration, "share(inverter; x: 0..1 starts 0)");
            }
            (Kind::Input { .. }, _) if declaration.role == Role::Schedule => {
                self.check_device(relation, declaration, "envelope(inverter; kw: number)");
                for tree::Column { name, .. } in &declaration.columns {
                    if ["from", "until"].contains(&name.text) {
                        self.refuse(|c| {
                            c.error(format!("a schedule's column cannot be called `{}`", name.text), name.span, "")
                                .help("its file gives each row's times in `from` and `until`, and rules read only the present row")
                        });
                    }
                }
            }
            (Kind::Input { .. }, _) => self.check_device(relation, declaration, "voltage(bus; pu: number)"),
            (Kind::Output { .. }, _) => self.check_device(relation, declaration, "limit(inverter; kw: number)"),
            _ => {}
        }
    }

    fn check_device(&mut self, relation: RelationId, declaration: &Declaration, example: &str) {
        let (kind, keys) = (self.kind(relation), key_len(declaration));
        let (noun, values) = (with_article(self.program.relations[relation].noun()), declaration.columns.len() - keys);
        let (wanted, enough) = match kind {
            Kind::Output { take: None } if self.program.relations[relation].role == Role::Hold => {
                ("a value and perhaps a number", (1..=2).contains(&values))
            }
            Kind::Output { .. } => ("one", values == 1),
            _ => ("one or more", values >= 1),
        };
        if keys != 1 || !enough {
            let label = format!("has {} and {}", counted(keys, "key column"), counted(values, "value"));
            return self.refuse(|c| {
                let error =
                    c.error(format!("{noun} has one key column, and {wanted} after its `;`"), declaration.span, label);
                match kind.is_output() && (keys, values) == (1, 2) {
                    true => error.help(
                        "a second value numbers the commands of an output that is declared `hold`, with no `take`",
                    ),
                    false => error.help(format!("the key is the device, as in `{example}`")),
                }
            });
        }
        for (index, column) in declaration.columns.iter().enumerate() {
            let title = match (index, self.declared_types[relation][index]) {
                (0, Some(Type::Number | Type::Text)) => {
                    format!("the key of {noun} must be typed by a table of devices")
                }
                (1.., Some(Type::Text | Type::Id(_))) => format!("the values of {noun} must be numbers"),
                _ => continue,
            };
            self.declared_types[relation][index] = None;
            self.refuse(|c| {
                c.error(title, column.ty.unwrap_or(column.name).span, "").help(format!("as in `{example}`"))
            });
        }
    }
}

fn relation(name: &str, kind: Kind, columns: Vec<String>, span: Span) -> Relation {
    let key_len = columns.len();
    let columns = columns
        .into_iter()
        .map(|name| Column { name, ty: Type::Number, measured: false, range: None, start: None })
        .collect();
    Relation {
        name: name.to_owned(),
        known_as: None,
        kind,
        role: Role::Plain,
        columns,
        key_len,
        home: Home::Free,
        live: kind.is_input(),
        stands: false,
        stop: Stop::Failsafe,
        fresh: None,
        running: None,
        span,
    }
}

fn key_len(declaration: &Declaration) -> usize {
    declaration.semicolon.map_or(declaration.columns.len(), |(before, _)| before)
}

fn is_keyed_by_id(declaration: &Declaration) -> bool {
    matches!(&declaration.columns[..key_len(declaration)], [key] if key.name.text == "id")
        && borrowed_id(declaration).is_none()
}

/// The type of a key such as `id: bus`, whose values are not the table's own.
fn borrowed_id<'a>(declaration: &Declaration<'a>) -> Option<&'a str> {
    let [key] = &declaration.columns[..key_len(declaration)] else { return None };
    Some(key.ty?.text).filter(|ty| key.name.text == "id" && !["text", declaration.name.text].contains(ty))
}

/// An undeclared view's columns are named after what its first rule puts in them.
fn view_columns(head: &tree::Atom) -> Vec<String> {
    let mut names: Vec<String> = Vec::new();
    for (index, argument) in head.arguments.iter().enumerate() {
        let name = match (&argument.form, argument.variables().next()) {
            (Form::Variable(_), Some(variable)) => variable.text.to_lowercase(),
            (Form::Aggregate(how, _), Some(variable)) => format!("{how}_{}", variable.text.to_lowercase()),
            (Form::Word(word), _) => (*word).to_owned(),
            _ => "value".to_owned(),
        };
        names.push(if names.contains(&name) { format!("{name}_{}", index + 1) } else { name });
    }
    names
}
