//! Ranges and starts: reads them from declarations, and makes rules test what they put in a ranged column.

use super::Checker;
use crate::syntax::tree::{self, Declaration, Signed, Verb};
use crate::{Binary, Bounds, Expr, HeadTerm, Number, RelationId, Role, RuleId, Span, Value};

impl Checker<'_> {
    pub(super) fn check_ranges(&mut self, relation: RelationId, declaration: &Declaration) {
        let is_state = self.program.relations[relation].is_state();
        for (index, written) in declaration.columns.iter().enumerate() {
            let range = written.range.and_then(|ends| self.range(ends));
            let start = match written.start {
                _ if is_state && index > 0 => self.start(written, range),
                Some(Signed { span, .. }) => {
                    self.refuse(|c| {
                        c.error("only the values of a state have a start", span, "")
                            .help("a fact's first rows come from its CSV file, and an output's from its rules")
                    });
                    None
                }
                None => None,
            };
            let column = &mut self.program.relations[relation].columns[index];
            (column.range, column.start) = (range, start);
        }
    }

    pub(super) fn signed(&mut self, literal: Signed) -> Option<Number> {
        self.number(literal.digits, literal.span).map(|size| if literal.negative { size.negated() } else { size })
    }

    fn range(&mut self, [first, second]: [Signed; 2]) -> Option<Bounds> {
        let (low, high, span) = (self.signed(first)?, self.signed(second)?, first.span.to(second.span));
        if low > high {
            let turned = Bounds { low: high, high: low }.to_string();
            self.refuse(|c| c.error("this range is empty", span, "").fix("the lower end comes first", span, turned));
        }
        (low <= high).then_some(Bounds { low, high })
    }

    fn start(&mut self, column: &tree::Column, range: Option<Bounds>) -> Option<Number> {
        let (name, ty) = (column.name.text, column.ty.unwrap_or(column.name).span);
        if column.range.is_none() {
            self.refuse(|c| {
                c.error(format!("the state's column `{name}` needs a range"), ty, "")
                    .help(format!("a rate stops at the ends of the range; write it like `{name}: 0..1 starts 0`"))
            });
        }
        let range = range?;
        let Some(literal) = column.start else {
            self.refuse(|c| {
                let start = format!(" starts {}", Number::ZERO.clamp(range.low, range.high).short());
                let error = c.error(format!("the state's column `{name}` needs a start"), ty, "");
                error.fix("say what it holds when its gateway starts", Span::point(ty.end), start)
            });
            return None;
        };
        let start = self.signed(literal)?;
        if !range.contains(start) {
            self.refuse(|c| {
                c.error(format!("`{name}` starts outside its range"), literal.span, "")
                    .at(&c.program.source, ty, "the range")
                    .help("move the start, or widen the range")
            });
        }
        Some(start)
    }

    /// Wraps each expression for a ranged column in a test that faults outside the range. So every evaluator treats
    /// it as it does a division by zero. A `rate` is never tested, and an aggregate only in its result.
    pub(super) fn enforce_ranges(&mut self) {
        for id in (0..self.written.len()).filter(|&id| self.written[id].verb != Some(Verb::Rate)).collect::<Vec<_>>() {
            let head = self.program.rules[id].head;
            let declared = if let Role::Commands { state } = self.program.relations[head].role { state } else { head };
            for column in 0..self.program.relations[declared].columns.len() {
                if let Some(range) = self.program.relations[declared].columns[column].range {
                    self.enforce_range(id, column, range);
                }
            }
        }
    }

    fn enforce_range(&mut self, id: RuleId, column: usize, range: Bounds) {
        let HeadTerm::Expr(expr) = &self.program.rules[id].terms[column] else { return };
        let test = |op, value, end| Expr::Binary(op, Box::new(value), Box::new(Expr::number(end)));
        let tested = test(Binary::NotAbove, test(Binary::NotBelow, expr.clone(), range.low), range.high);
        if let Expr::Literal(Value::Number(number)) = *expr {
            if range.contains(number) {
                return;
            }
            self.warn(|c| {
                let span = c.written[id].head.arguments[column].span;
                c.error(format!("{} is outside the range {range}", number.short()), span, "")
                    .help("this rule will fault whenever it applies")
            });
        }
        self.program.rules[id].terms[column] = HeadTerm::Expr(tested);
    }
}
