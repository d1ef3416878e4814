//! The kinds of view that do not recur.

use std::rc::Rc;

use super::body::{Body, Variable};
use super::{Column, Draft, Relation};
use crate::schema::Sort::{self, *};

/// A view's head: each column, and the term that fills it.
pub type Head = Vec<(Column, String)>;

pub fn term(body: &Body, variable: Variable) -> (Column, String) {
    (body.variables[variable], body.name(variable))
}

impl Draft<'_> {
    pub fn static_view(&mut self) {
        match self.dice.within(0..=3) {
            _ if self.newly(40) => self.sweep(false),
            0 => self.aggregate(false),
            1 => self.formula(false),
            _ => self.static_recursion(),
        }
    }

    pub fn live_view(&mut self) {
        match self.dice.within(0..=15) {
            _ if self.newly(25) => self.sweep(true),
            _ if self.newly(10) => self.timed(),
            0..=5 => self.aggregate(true),
            6..=8 => self.formula(true),
            9..=10 => self.arg_max(),
            11 => self.flag(),
            12 => self.with_default(),
            _ => self.live_recursion(),
        }
    }

    /// A body that reads one relation, and up to two more near it.
    pub fn opening(&mut self, live: bool) -> (Body, Option<Variable>) {
        let (mut body, first) = (Body::new(), self.source(live));
        let variables = self.join(&mut body, &first, &[]);
        let mut anchor = first.key().map(|at| variables[at]);
        for _ in 0..self.dice.pick(&[0, 0, 1, 1, 2]) {
            let live = live && self.dice.percent(75);
            let relation = self.source(live);
            self.join_near(&mut body, &relation, anchor);
            anchor = anchor.or(body.keys().first().copied());
        }
        (body, anchor)
    }

    /// The variables to group by: none, one, or two that a walk leads to.
    fn group(&mut self, body: &mut Body, anchor: Option<Variable>) -> Vec<Variable> {
        let walks = anchor.map_or(0, |_| self.dice.pick(&[0, 0, 1, 1, 1, 1, 1, 1, 1, 2]));
        let sorts = [Feeder, Feeder, Feeder, Feeder, Zone, Zone, Area, Controller, Bus];
        let mut walk = |anchor| {
            let sort = self.dice.pick(&sorts);
            self.walk(body, anchor, sort)
        };
        (0..walks).filter_map(|_| anchor.map(&mut walk)).collect()
    }

    pub fn aggregate(&mut self, live: bool) {
        let (mut body, anchor) = self.opening(live);
        let group = self.group(&mut body, anchor);
        let mut head: Head = group.into_iter().map(|variable| term(&body, variable)).collect();
        if self.dice.percent(15) {
            let bucket = self.expression(&mut body);
            head.push((bucket.column(), bucket.text));
        }
        let rows = self.rows(&head, &body);
        for _ in 0..self.dice.pick(&[1, 1, 1, 2, 3]) {
            let (sort, text) = self.aggregate_term(&mut body);
            head.push((Column { sort, measured: live }, text));
        }
        // Pooled with a second rule, which has many of the same bindings.
        let mut rules = vec![(head, body); if self.newly(35) { 2 } else { 1 }];
        rules.iter_mut().for_each(|(_, body)| self.conditions(body));
        self.view(rules, rows);
    }

    fn aggregate_term(&mut self, body: &mut Body) -> (Sort, String) {
        let measured = body.of_sort(Number).into_iter().filter(|&variable| body.variables[variable].measured);
        match (self.dice.within(0..=9), self.dice.any(body.keys()), self.dice.any(measured)) {
            (0, ..) => (Number, "count".into()),
            (1, Some(key), _) => {
                (body.variables[key].sort, format!("{} {}", self.dice.pick(&["min", "max"]), body.name(key)))
            }
            _ if self.newly(50) => (Number, self.aggregate_of_expression(body, None)),
            (_, _, number) => {
                let number = number.filter(|_| self.dice.percent(60)).unwrap_or_else(|| self.assignment(body));
                (Number, format!("{} {}", self.dice.pick(&["sum", "sum", "avg", "min", "max"]), body.name(number)))
            }
        }
    }

    /// A value for each of some things, by one rule or two.
    fn formula(&mut self, live: bool) {
        let (mut rules, mut sort) = (Vec::new(), None);
        for _ in 0..self.dice.pick(&[1, 1, 2]) {
            let (mut body, anchor) = self.opening(live);
            let sort = *sort.get_or_insert(anchor.map(|anchor| body.variables[anchor].sort));
            let key = sort.map(|sort| match anchor {
                Some(anchor) => self.walk(&mut body, anchor, sort),
                None => self.any_of(&mut body, sort),
            });
            let mut head: Head = key.into_iter().map(|key| term(&body, key)).collect();
            if self.dice.percent(30) {
                self.assignment(&mut body);
            }
            let value = self.expression(&mut body);
            head.push((value.column(), value.text));
            self.conditions(&mut body);
            rules.push((head, body));
        }
        let rows = rules.iter().map(|(_, body)| body.size).sum();
        self.view(rules, rows);
    }

    /// Like `over(F)`: no values, only whether a row is there.
    fn flag(&mut self) {
        let (mut body, anchor) = self.opening(true);
        let mut keys = self.group(&mut body, anchor);
        if keys.is_empty() {
            keys.push(anchor.unwrap_or_else(|| self.any_of(&mut body, Feeder)));
        }
        let head: Head = keys.into_iter().map(|key| term(&body, key)).collect();
        self.comparison(&mut body);
        let rows = self.rows(&head, &body);
        self.view(vec![(head, body)], rows);
    }

    /// The extreme of each group, and then whatever has that very value.
    fn arg_max(&mut self) {
        let source = self.source(true);
        let value_at = source.columns.iter().position(|column| column.sort == Number && column.measured);
        let (Some(key_at), Some(value_at)) = (source.key(), value_at) else { return self.aggregate(true) };
        let mut body = Body::new();
        let variables = self.join(&mut body, &source, &[]);
        let (key, value) = (variables[key_at], variables[value_at]);
        let group = self.group(&mut body, Some(key));

        let mut head: Head = group.iter().map(|&variable| term(&body, variable)).collect();
        let rows = self.rows(&head, &body);
        let mut winners = head.clone();
        head.push((body.variables[value], format!("{} {}", self.dice.pick(&["max", "min"]), body.name(value))));
        let extreme = self.view(vec![(head, body.clone())], rows);

        let size = body.size;
        self.join(&mut body, &extreme, &group.into_iter().chain([value]).enumerate().collect::<Vec<_>>());
        winners.truncate(self.dice.within(0..=1));
        winners.extend([term(&body, key), term(&body, value)]);
        self.view(vec![(winners, body)], size);
    }

    /// A value for every thing: its own, or a constant where it has none.
    fn with_default(&mut self) {
        let source = self.source(true);
        let [key, value, ..] = source.columns[..] else { return self.flag() };
        if key.sort == Number || value.sort != Number {
            return self.flag();
        }
        let mut own = Body::new();
        let own_head = self.join(&mut own, &source, &[])[..2].iter().map(|&variable| term(&own, variable)).collect();
        let mut other = Body::new();
        let thing = self.any_of(&mut other, key.sort);
        other.parts.push(format!(
            "not {}({}{})",
            source.name,
            other.name(thing),
            ", _".repeat(source.columns.len() - 1)
        ));
        let other_head = vec![term(&other, thing), (Column { sort: Number, measured: false }, self.literal(Number))];
        self.view(vec![(own_head, own), (other_head, other)], source.rows.max(self.count(key.sort)));
    }

    /// A variable that ranges over all things of a sort.
    pub fn any_of(&mut self, body: &mut Body, sort: Sort) -> Variable {
        let (table, column) = match sort {
            Zone => ("bus", 3),
            Area => ("controller", 1),
            id => (id.type_name(), 0),
        };
        self.join(body, &self.table(table), &[])[column]
    }

    pub fn rows(&self, head: &Head, body: &Body) -> f64 {
        let values =
            head.iter().map(|(column, _)| if column.sort == Number { body.size } else { self.count(column.sort) });
        values.product::<f64>().min(body.size)
    }

    pub fn view(&mut self, rules: Vec<(Head, Body)>, rows: f64) -> Rc<Relation> {
        let measured = |at: usize| rules.iter().any(|(head, _)| head[at].0.measured);
        let columns =
            rules[0].0.iter().enumerate().map(|(at, (column, _))| Column { measured: measured(at), ..*column });
        let view = self.new_view(columns.collect(), rules.iter().any(|(_, body)| body.live), rows);
        for (head, body) in rules {
            self.rule(&view.name, &head.into_iter().map(|(_, text)| text).collect::<Vec<_>>(), &body);
        }
        view
    }

    /// Some are pinned to a home by a declaration.
    pub fn new_view(&mut self, columns: Vec<Column>, live: bool, rows: f64) -> Rc<Relation> {
        let name = format!("v{}", self.statements.len());
        let homes = (0..columns.len()).filter(|&at| columns[at].sort.is_id() && !columns[at].measured);
        if let Some(home) = self.dice.any(homes).filter(|_| self.dice.percent(25)) {
            let typed = columns.iter().enumerate().map(|(at, column)| format!("c{at}: {}", column.sort.type_name()));
            let typed = self.ranged(typed.collect::<Vec<_>>().join(", "), "-2..9");
            let kind = if self.newly(30) { "alarm" } else { "view" };
            self.statements.push(format!("{kind} {name}({typed}) at c{home}"));
        }
        let view = Rc::new(Relation { name, columns, live, rows });
        self.relations.push(view.clone());
        view
    }
}
