//! The least and the most that a rule can give, whatever its readings are.

use std::collections::BTreeSet;

use poletop_language::{Binary, Expr, Number, Unary};

/// An expression and the assignments behind it, with each part that needs no reading taken out as a column.
pub struct Ceiling {
    pub columns: Vec<Expr>,
    /// The rule has so many variables. Those from here on stand for the columns.
    variables: usize,
    assignments: Vec<(usize, Expr)>,
    value: Expr,
}

/// The least and the most. Either may be infinite.
type Interval = [f64; 2];

const ANY: Interval = [f64::NEG_INFINITY, f64::INFINITY];

pub fn is_known(expr: &Expr, known: &BTreeSet<usize>) -> bool {
    let mut is_known = true;
    expr.each_variable(&mut |variable| is_known &= known.contains(&variable));
    is_known
}

impl Ceiling {
    pub fn of(value: &Expr, assignments: &[(usize, Expr)], variables: usize, known: &BTreeSet<usize>) -> Ceiling {
        let mut columns = Vec::new();
        let mut outline = |expr| outline(expr, variables, known, &mut columns);
        let assignments = assignments.iter().map(|(variable, expr)| (*variable, outline(expr))).collect();
        let value = outline(value);
        Ceiling { columns, variables, assignments, value }
    }

    /// The least and the most. Either is `None` if readings can take it as far as they like.
    pub fn given(&self, columns: impl Iterator<Item = Number>) -> [Option<Number>; 2] {
        let mut variables = vec![ANY; self.variables];
        variables.extend(columns.map(|it| [it.to_f64(); 2]));
        for (variable, expr) in &self.assignments {
            variables[*variable] = interval(expr, &variables);
        }
        interval(&self.value, &variables).map(|end| end.is_finite().then(|| Number::from_f64(end)))
    }
}

fn outline(expr: &Expr, variables: usize, known: &BTreeSet<usize>, columns: &mut Vec<Expr>) -> Expr {
    if is_known(expr, known) {
        columns.push(expr.clone());
        return Expr::Variable(variables + columns.len() - 1);
    }
    let mut part = |expr| Box::new(outline(expr, variables, known, columns));
    match expr {
        Expr::Unary(operator, operand) => Expr::Unary(*operator, part(operand)),
        Expr::Binary(operator, left, right) => Expr::Binary(*operator, part(left), part(right)),
        Expr::Variable(_) | Expr::Literal(_) => expr.clone(),
    }
}

fn interval(expr: &Expr, variables: &[Interval]) -> Interval {
    match expr {
        Expr::Variable(variable) => variables[*variable],
        Expr::Literal(_) => ANY,
        Expr::Unary(operator, operand) => unary(*operator, interval(operand, variables)),
        Expr::Binary(operator, left, right) => binary(*operator, interval(left, variables), interval(right, variables)),
    }
}

fn unary(operator: Unary, [low, high]: Interval) -> Interval {
    match operator {
        Unary::Negate => [-high, -low],
        Unary::Abs => [low.max(-high).max(0.0), high.max(-low)],
        Unary::Sqrt => [low, high].map(|end| end.max(0.0).sqrt()),
        Unary::Floor => [low, high].map(f64::floor),
    }
}

fn binary(operator: Binary, left: Interval, right: Interval) -> Interval {
    let ([a, b], [c, d]) = (left, right);
    match operator {
        Binary::Add => [a + c, b + d],
        Binary::Subtract => [a - d, b - c],
        Binary::Multiply => product(left, right),
        Binary::Divide => product(left, if c > 0.0 || d < 0.0 { [1.0 / d, 1.0 / c] } else { ANY }),
        Binary::Min => [a.min(c), b.min(d)],
        Binary::Max => [a.max(c), b.max(d)],
        Binary::Mod => [c.min(-d), d.max(-c)],
        // A declared range is no fact's doing.
        Binary::NotBelow | Binary::NotAbove => left,
    }
}

fn product([a, b]: Interval, [c, d]: Interval) -> Interval {
    // No reading is infinite, so none outweighs a zero.
    let corners = [a * c, a * d, b * c, b * d].map(|it| if it.is_nan() { 0.0 } else { it });
    [corners.into_iter().fold(f64::INFINITY, f64::min), corners.into_iter().fold(f64::NEG_INFINITY, f64::max)]
}
