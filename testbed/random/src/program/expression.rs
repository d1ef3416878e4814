//! Expressions, assignments and comparisons.
//!
//! Only an expression with a measured variable may be able to fault, since any other fault refuses the program.

use super::body::{Body, Variable};
use super::{Column, Draft};
use crate::schema::Sort;

pub struct Expression {
    pub text: String,
    pub measured: bool,
}

impl Expression {
    pub fn column(&self) -> Column {
        Column { sort: Sort::Number, measured: self.measured }
    }
}

impl Draft<'_> {
    /// Uses up to three of the body's numbers, measured ones first.
    pub fn expression(&mut self, body: &mut Body) -> Expression {
        let mut numbers = body.of_sort(Sort::Number);
        self.dice.shuffle(&mut numbers);
        numbers.sort_by_key(|&variable| !body.variables[variable].measured);
        numbers.truncate(self.dice.within(1..=3));
        let mut leaves: Vec<_> = numbers
            .into_iter()
            .map(|variable| Expression { text: body.name(variable), measured: body.variables[variable].measured })
            .collect();
        let mut result = leaves.pop().unwrap_or_else(|| self.constant());
        if self.dice.percent(30) {
            leaves.push(self.constant());
        }
        for leaf in leaves {
            result = self.binary(body, result, leaf);
        }
        if self.dice.percent(25) { self.unary(result) } else { result }
    }

    fn constant(&mut self) -> Expression {
        Expression { text: self.dice.pick(&["1", "2", "0.5", "-1.5", "0.333333", "3"]).into(), measured: false }
    }

    fn binary(&mut self, body: &mut Body, left: Expression, right: Expression) -> Expression {
        let (a, b, measured) = (left.text, right.text, left.measured || right.measured);
        let text = match self.dice.within(0..=13) {
            _ if self.newly(10) => {
                format!("mod({a}, {})", if right.measured { &b } else { self.dice.pick(&["2", "-1.5"]) })
            }
            0..=3 => format!("{a} + {b}"),
            4..=5 => format!("{a} - {b}"),
            6..=7 if measured => format!("({a}) * {b}"),
            8 => format!("{}({a}, {b})", self.dice.pick(&["min", "max"])),
            9 => format!("clamp({a}, -{b}, 4)"),
            10 if right.measured => format!("({a}) / ({b} + 3)"),
            11 if right.measured => {
                if self.dice.percent(75) {
                    body.parts.push(format!("{b} != 0"));
                }
                format!("({a}) / {b}")
            }
            _ => format!("{a} - {b} / (abs({b}) + 1.5)"),
        };
        Expression { text, measured }
    }

    fn unary(&mut self, Expression { text, measured }: Expression) -> Expression {
        let text = match self.dice.within(0..=4) {
            _ if self.newly(40) => format!("floor({text})"),
            0 => format!("-({text})"),
            1 => format!("abs({text})"),
            2 | 3 if measured => format!("sqrt({text})"),
            _ => format!("sqrt(abs({text}))"),
        };
        Expression { text, measured }
    }

    pub fn assignment(&mut self, body: &mut Body) -> Variable {
        let value = self.expression(body);
        let variable = body.fresh(value.column());
        body.parts.push(format!("{} = {}", body.name(variable), value.text));
        if self.dice.percent(5) {
            body.last_parts.push(format!("{0} = abs({0})", body.name(variable)));
        }
        variable
    }

    /// Mostly one that holds more often than not.
    pub fn comparison(&mut self, body: &mut Body) {
        let comparison = match self.dice.any(body.keys()) {
            Some(left) if self.dice.percent(25) => {
                let sort = body.variables[left].sort;
                let other = self.dice.any(body.of_sort(sort).into_iter().filter(|&other| other != left));
                let right = other.map_or_else(|| self.literal(sort), |other| body.name(other));
                format!("{} {} {right}", body.name(left), self.dice.pick(&["!=", "!=", "<", "<=", ">", ">=", "="]))
            }
            _ => {
                let test = self.dice.pick(&["1 <", "1 <=", "1.02 <", "0 <", "2 >=", "3 >", "1 !=", "0 !=", "1 ="]);
                format!("{test} {}", self.expression(body).text)
            }
        };
        body.parts.push(comparison);
    }
}
