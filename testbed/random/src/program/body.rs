//! A rule's body under construction.

use super::{Column, Draft, Relation};
use crate::schema::Sort;

/// An index into [`Body::variables`].
pub type Variable = usize;

#[derive(Clone)]
pub struct Body {
    pub variables: Vec<Column>,
    /// In any order.
    pub parts: Vec<String>,
    /// Those with an assigned variable alone before `=`, which must follow the assignment.
    pub last_parts: Vec<String>,
    pub live: bool,
    /// About how many bindings it has.
    pub size: f64,
}

impl Body {
    pub fn new() -> Body {
        Body { variables: Vec::new(), parts: Vec::new(), last_parts: Vec::new(), live: false, size: 1.0 }
    }

    pub fn name(&self, variable: Variable) -> String {
        format!("{}{variable}", &format!("{:?}", self.variables[variable].sort)[..1])
    }

    pub fn fresh(&mut self, column: Column) -> Variable {
        self.variables.push(column);
        self.variables.len() - 1
    }

    pub fn of_sort(&self, sort: Sort) -> Vec<Variable> {
        (0..self.variables.len()).filter(|&variable| self.variables[variable].sort == sort).collect()
    }

    /// The variables that hold ids or text.
    pub fn keys(&self) -> Vec<Variable> {
        (0..self.variables.len()).filter(|&variable| self.variables[variable].sort != Sort::Number).collect()
    }
}

impl Relation {
    /// The first column that holds ids or text.
    pub fn key(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.sort != Sort::Number)
    }
}

impl Draft<'_> {
    /// Adds a positive atom with the `shared` variables in their columns, and returns the variable of each column.
    /// A variable may turn structural here, so all atoms must come before any expression.
    pub fn join(&mut self, body: &mut Body, relation: &Relation, shared: &[(usize, Variable)]) -> Vec<Variable> {
        let mut variables = Vec::new();
        for (at, &column) in relation.columns.iter().enumerate() {
            let given = shared.iter().find(|(place, _)| *place == at).map(|&(_, variable)| variable);
            let variable = given.unwrap_or_else(|| body.fresh(column));
            body.variables[variable].measured &= column.measured;
            variables.push(variable);
        }
        let names: Vec<_> = variables.iter().map(|&variable| body.name(variable)).collect();
        body.parts.push(format!("{}({})", relation.name, names.join(", ")));
        body.live |= relation.live;
        let values = shared.iter().map(|&(at, _)| self.count(relation.columns[at].sort)).fold(1.0, f64::max);
        body.size *= (relation.rows / values).max(1.0);
        variables
    }

    /// Joins `relation` wherever a walk from `anchor` leads, unless that would make the body too large.
    pub fn join_near(&mut self, body: &mut Body, relation: &Relation, anchor: Option<Variable>) {
        let mut larger = body.clone();
        let mut shared = Vec::new();
        if let (Some(at), Some(anchor)) = (relation.key(), anchor) {
            shared.push((at, self.walk(&mut larger, anchor, relation.columns[at].sort)));
        }
        // Now and then on equal values as well, which may be readings on both sides.
        let last = relation.columns.len() - 1;
        if relation.key() != Some(last) && self.dice.percent(8) {
            shared.extend(self.dice.any(body.of_sort(relation.columns[last].sort)).map(|variable| (last, variable)));
        }
        self.join(&mut larger, relation, &shared);
        if larger.size <= self.budget() {
            *body = larger;
        }
    }

    /// Adds what narrows a body without binding anything: a negated atom, a comparison, an atom with a literal.
    pub fn conditions(&mut self, body: &mut Body) {
        if self.dice.percent(25) {
            let live = body.live && self.dice.percent(60);
            let relation = self.source(live);
            let atom = self.pattern(body, &relation);
            body.parts.push(format!("not {atom}"));
        }
        if self.dice.percent(25) {
            self.comparison(body);
        }
        if let Some(bus) = self.dice.any(body.of_sort(Sort::Bus)).filter(|&bus| !body.variables[bus].measured)
            && self.dice.percent(3)
        {
            let zone = self.literal(Sort::Zone);
            body.parts.push(format!("bus({}, _, _, {zone})", body.name(bus)));
        }
    }

    /// An atom of the body's variables, literals and `_`. It has few `_`, or its negation would seldom hold.
    fn pattern(&mut self, body: &Body, relation: &Relation) -> String {
        let mut term = |at: usize, sort| match self.dice.any(body.of_sort(sort)) {
            _ if at > 0 && self.dice.percent(20) => "_".into(),
            Some(variable) if self.dice.percent(85) => body.name(variable),
            _ if relation.columns.len() > 1 && self.dice.percent(30) => "_".into(),
            _ => self.literal(sort),
        };
        let terms: Vec<String> =
            relation.columns.iter().enumerate().map(|(at, column)| term(at, column.sort)).collect();
        format!("{}({})", relation.name, terms.join(", "))
    }

    pub fn literal(&mut self, sort: Sort) -> String {
        let value = self.world.value(sort, self.dice);
        if sort == Sort::Number { value } else { format!("{value:?}") }
    }

    /// Writes a rule. A variable that it uses only once becomes `_`.
    pub fn rule(&mut self, head: &str, terms: &[String], body: &Body) {
        let mut parts = body.parts.clone();
        if self.dice.percent(30) {
            self.dice.shuffle(&mut parts);
        }
        parts.extend_from_slice(&body.last_parts);
        let rule = format!("{head}({}) if {}", terms.join(", "), parts.join(", "));
        let pieces: Vec<&str> = rule.split_inclusive(['(', ')', ',', ' ', '-']).collect();
        let word = |piece: &str| piece.trim_end_matches(['(', ')', ',', ' ', '-']).to_string();
        let names: Vec<String> = pieces.iter().map(|piece| word(piece)).collect();
        let hidden = pieces.iter().zip(&names).map(|(piece, name)| {
            let in_atom = name.starts_with(char::is_uppercase) && piece.ends_with([',', ')']);
            let once = in_atom && names.iter().filter(|other| *other == name).count() == 1;
            if once { piece.replace(name, "_") } else { piece.to_string() }
        });
        self.statements.push(hidden.collect());
    }
}
