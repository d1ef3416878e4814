//! Lowers expressions and aggregates.

use super::Checker;
use super::rules::{Scope, all};
use crate::diagnostic::words::{closest, counted};
use crate::syntax::tree::{self, Form, Name};
use crate::syntax::unquote;
use crate::{Aggregate, Binary, Diagnostic, Expr, HeadTerm, Number, Span, Unary, Value};

/// Everything that walks an [`Expr`] recurses, and a long sum is deep without any brackets.
const MAX_DEPTH: usize = 200;
const FUNCTIONS: [(&str, usize); 7] =
    [("abs", 1), ("sqrt", 1), ("floor", 1), ("mod", 2), ("min", 2), ("max", 2), ("clamp", 3)];

/// What people write when they want the time.
pub(super) const CLOCK_WORDS: [&str; 7] = ["now", "time", "today", "date", "hour", "day", "clock"];

impl Checker<'_> {
    pub(super) fn head_term(&mut self, term: &tree::Expr, scope: &Scope) -> Option<HeadTerm> {
        let (aggregate, of) = match &term.form {
            Form::Word("count") => return Some(HeadTerm::Aggregate(Aggregate::Count, Expr::number(Number::ZERO))),
            Form::Aggregate("sum", of) => (Aggregate::Sum, of),
            Form::Aggregate("avg", of) => (Aggregate::Avg, of),
            Form::Aggregate("min", of) => (Aggregate::Min, of),
            Form::Aggregate("max", of) => (Aggregate::Max, of),
            _ => return self.expression(term, scope).map(HeadTerm::Expr),
        };
        Some(HeadTerm::Aggregate(aggregate, self.expression(of, scope)?))
    }

    pub(super) fn expression(&mut self, expr: &tree::Expr, scope: &Scope) -> Option<Expr> {
        // A variable or a number is one more level, beneath the last operation.
        if is_deeper(expr, MAX_DEPTH + 1) {
            self.refuse(|c| {
                c.error(
                    format!("this expression is more than {MAX_DEPTH} steps deep"),
                    Span::point(expr.span.start),
                    "",
                )
                .help("split it up with assignments")
            });
            return None;
        }
        self.lower(expr, scope)
    }

    fn lower(&mut self, expr: &tree::Expr, scope: &Scope) -> Option<Expr> {
        match &expr.form {
            Form::Variable("_") => self.refuse(|c| {
                c.error("`_` has no value", expr.span, "")
                    .help("it can only skip a column of a relation in a body; write a variable or a literal here")
            }),
            // An unbound variable has been reported with its rule.
            Form::Variable(name) => return scope.names.get(name).map(|variable| Expr::Variable(*variable)),
            Form::Number(digits) => return self.number(digits, expr.span).map(|n| Expr::Literal(Value::Number(n))),
            Form::Text(literal) => return Some(Expr::Literal(Value::Text(unquote(literal).into()))),
            Form::Aggregate("count", _) => self.refuse(|c| {
                c.error("`count` takes no variable", expr.span, "").fix("it counts a group's rows", expr.span, "count")
            }),
            Form::Aggregate(..) | Form::Word("count") => self.refuse(|c| {
                c.error("an aggregate must stand alone, as a column of a view's head", expr.span, "")
                    .help("aggregate in one view, and compute with the result in a rule that reads it")
            }),
            Form::Word(word) => self.refuse(|c| c.bare_word(word, expr.span, scope)),
            Form::Call(name, arguments) => return self.call(*name, arguments, expr.span, scope),
            Form::Negate(operand) => {
                return Some(match self.lower(operand, scope)? {
                    Expr::Literal(Value::Number(number)) => Expr::Literal(Value::Number(number.negated())),
                    operand => Expr::Unary(Unary::Negate, Box::new(operand)),
                });
            }
            Form::Binary(op, operands) => {
                let [left, right] = operands.each_ref().map(|operand| self.lower(operand, scope));
                return Some(binary(*op, left?, right?));
            }
        }
        None
    }

    pub(super) fn number(&mut self, digits: &str, span: Span) -> Option<Number> {
        let number = digits.parse::<Number>().ok();
        let places = digits.split_once('.').map_or(0, |(_, fraction)| fraction.trim_end_matches('0').len());
        match number {
            None => self.refuse(|c| c.error("this number is too large", span, "").help("numbers are below 10^12")),
            Some(number) if places > 6 => {
                self.warn(|c| c.error("numbers have only six places", span, format!("this counts as {number}")));
            }
            Some(_) => {}
        }
        number
    }

    fn bare_word(&self, word: &str, span: Span, scope: &Scope) -> Diagnostic {
        let error = self.error(format!("`{word}` is not a value"), span, "");
        if matches!(word, "sum" | "avg" | "min" | "max") {
            return error.help(format!("an aggregate is followed by what it ranges over, as in `{word} X`"));
        }
        if CLOCK_WORDS.contains(&word) {
            return calendar(error);
        }
        // An id like `f1` is one edit from `F`, and is no slip for it.
        let likely = scope.names.keys().copied().filter(|variable| variable.len() > 1 || word.len() == 1);
        match closest(word, likely) {
            Some(variable) => error.fix("variables start with a capital", span, variable),
            None => error.help("variables start with a capital").fix("text is quoted", span, format!("\"{word}\"")),
        }
    }

    fn call(&mut self, name: Name, arguments: &[tree::Expr], span: Span, scope: &Scope) -> Option<Expr> {
        if !FUNCTIONS.contains(&(name.text, arguments.len())) {
            self.refuse(|c| c.bad_call(name, arguments, span));
            return None;
        }
        let mut operands = all(arguments.iter().map(|argument| self.lower(argument, scope)))?.into_iter();
        let first = operands.next()?;
        Some(match name.text {
            "abs" => Expr::Unary(Unary::Abs, Box::new(first)),
            "sqrt" => Expr::Unary(Unary::Sqrt, Box::new(first)),
            "floor" => Expr::Unary(Unary::Floor, Box::new(first)),
            "mod" => binary(Binary::Mod, first, operands.next()?),
            "min" => binary(Binary::Min, first, operands.next()?),
            "max" => binary(Binary::Max, first, operands.next()?),
            _ => binary(Binary::Min, binary(Binary::Max, first, operands.next()?), operands.next()?),
        })
    }

    fn bad_call(&self, name: Name, arguments: &[tree::Expr], span: Span) -> Diagnostic {
        let Name { text, .. } = name;
        let aggregate = || self.error(format!("the aggregate `{text}` is written without brackets"), span, "");
        match (text, arguments, FUNCTIONS.iter().find(|(function, _)| *function == text)) {
            ("count", ..) => aggregate().fix("it counts a group's rows", span, "count"),
            ("sum" | "avg" | "min" | "max", [only], _) => {
                aggregate().fix("as a column of a view's head, write", span, format!("{text} {}", self.text(only.span)))
            }
            (.., Some((_, wanted))) => {
                self.error(format!("`{text}` takes {}, not {}", counted(*wanted, "number"), arguments.len()), span, "")
            }
            _ if self.lookup(name).is_some() => self
                .error(format!("`{text}` is a relation, not a function"), span, "")
                .help("make it a condition of its own, with a variable for the value that you need"),
            _ if CLOCK_WORDS.contains(&text) => {
                calendar(self.error(format!("there is no function called `{text}`"), span, ""))
            }
            _ => self.error(format!("there is no function called `{text}`"), name.span, "").suggest_or(
                name.span,
                closest(text, FUNCTIONS.map(|(function, _)| function)),
                "the functions are `abs`, `sqrt`, `floor`, `mod`, `min`, `max` and `clamp`",
            ),
        }
    }
}

pub(super) fn calendar(error: Diagnostic) -> Diagnostic {
    error
        .help("the time is a reading: declare `input clock(inverter; day: number, hour: number) at inverter.`")
        .help("then read it with `clock(I, Day, Hour)`; for a delay, write `low(I) for 30 s`")
}

fn binary(op: Binary, left: Expr, right: Expr) -> Expr {
    Expr::Binary(op, Box::new(left), Box::new(right))
}

fn is_deeper(expr: &tree::Expr, depth: usize) -> bool {
    depth == 0 || expr.operands().iter().any(|operand| is_deeper(operand, depth - 1))
}
