//! Views that compare each thing with the others of its group: ranks, queues, merit orders and water levels.

use std::ops::Range;
use std::rc::Rc;

use super::body::{Body, Variable};
use super::views::{Head, term};
use super::{Column, Draft, Relation};
use crate::schema::Sort::*;

impl Draft<'_> {
    /// Like `taken(I, sum W) if on(I, F, Mine), on(J, F, Theirs), Theirs <= Mine, available(J, W)`.
    pub fn inequality(&mut self, live: bool) {
        let mut body = Body::new();
        let (outer, anchor) = self.ranked(&mut body, live);
        let sort = self.dice.pick(&[Feeder, Feeder, Zone, Area]);
        let group = anchor.filter(|_| self.dice.percent(70)).map(|anchor| self.walk(&mut body, anchor, sort));
        let own = 0..body.variables.len();

        let inner = if !live || outer.live && self.dice.percent(60) { outer } else { self.small_source() };
        let shared =
            inner.key().zip(group).map(|(at, group)| (at, self.walk(&mut body, group, inner.columns[at].sort)));
        let variables = self.join(&mut body, &inner, shared.as_slice());
        let inner_anchor = inner.key().map(|at| variables[at]);
        if let Some(anchor) = inner_anchor.filter(|_| self.dice.percent(40)) {
            // Ratings are structural, so the skeleton can decide an inequality between them.
            let inverter = self.walk(&mut body, anchor, Inverter);
            self.join(&mut body, &self.table("inverter"), &[(0, inverter)]);
        }
        let others = own.end..body.variables.len();

        let mut head: Head = anchor.or(group).into_iter().map(|variable| term(&body, variable)).collect();
        let (key, threshold) = self.compared(&mut body, &others, &own);
        if head.is_empty() || self.dice.percent(10) {
            let value = self.value_of(&mut body, &own);
            head.push(value);
        }
        let rows = self.rows(&head, &body);
        let hidden = self.dice.percent(15);
        if hidden {
            let ((_, a), (_, b)) = (self.value_of(&mut body, &others), self.value_of(&mut body, &own));
            let total = format!("sum {}({a}, {b})", self.dice.pick(&["min", "max"]));
            head.push((Column { sort: Number, measured: live }, total));
        } else {
            body.parts.push(format!("{key} {} {threshold}", self.dice.pick(&["<", "<=", ">", ">="])));
        }
        for _ in 0..self.dice.pick(&[0, 1, 1, 1, 2, 3]) {
            let side = if self.dice.percent(80) { &others } else { &own };
            let (sort, text) = match (self.dice.pick(&["count", "sum", "sum", "avg", "min", "max"]), inner_anchor) {
                ("count", _) => (Number, "count".to_owned()),
                (extreme @ ("min" | "max"), Some(id)) if self.dice.percent(30) => {
                    (body.variables[id].sort, format!("{extreme} {}", body.name(id)))
                }
                (aggregate, _) => (Number, format!("{aggregate} 0 + {}", self.value_of(&mut body, side).1)),
            };
            head.push((Column { sort, measured: live }, text));
        }
        self.conditions(&mut body);
        self.view(vec![(head, body)], rows);
    }

    /// A total over the whole grid, which ties every setpoint that reads it into one scope.
    pub fn grid_wide_total(&mut self) -> Rc<Relation> {
        let (mut body, source) = (Body::new(), self.source(true));
        self.join(&mut body, &source, &[]);
        let value = self.assignment(&mut body);
        let total = format!("{} {}", self.dice.pick(&["sum", "avg", "max"]), body.name(value));
        self.view(vec![(vec![(Column { sort: Number, measured: true }, total)], body)], 1.0)
    }

    /// The things to be ranked: the rows of a live relation, or of a table.
    fn ranked(&mut self, body: &mut Body, live: bool) -> (Rc<Relation>, Option<Variable>) {
        let source = if live && self.dice.percent(70) { self.small_source() } else { self.table("inverter") };
        let variables = self.join(body, &source, &[]);
        let anchor = source.key().map(|at| variables[at]);
        (source, anchor)
    }

    /// A live relation small enough to pair with itself.
    fn small_source(&mut self) -> Rc<Relation> {
        let most = self.budget() / 10.0;
        let small: Vec<_> = self.sources(true).into_iter().filter(|it| it.rows <= most).collect();
        self.dice.pick(&small)
    }

    /// Something of each side: two ids, two numbers that the skeleton knows, or any two expressions.
    fn compared(&mut self, body: &mut Body, others: &Range<usize>, own: &Range<usize>) -> (String, String) {
        let alike = |(a, b): &(Variable, Variable)| {
            let (a, b) = (body.variables[*a], body.variables[*b]);
            a.sort == b.sort && (a.sort != Number || !(a.measured || b.measured))
        };
        let pairs = others.clone().flat_map(|a| own.clone().map(move |b| (a, b))).filter(alike);
        match self.dice.any(pairs).filter(|_| self.dice.percent(45)) {
            Some((a, b)) => (body.name(a), body.name(b)),
            None => (self.value_of(body, others).1, self.value_of(body, own).1),
        }
    }

    /// An expression of these variables alone.
    fn value_of(&mut self, body: &mut Body, variables: &Range<usize>) -> (Column, String) {
        let mut side = body.clone();
        let hidden = side.variables.iter_mut().enumerate().filter(|(at, _)| !variables.contains(at));
        hidden.for_each(|(_, column)| column.sort = Area);
        let value = self.expression(&mut side);
        body.parts = side.parts;
        (value.column(), value.text)
    }
}
