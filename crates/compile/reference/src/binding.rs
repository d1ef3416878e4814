//! The bindings of a rule's body: joins, expressions, and when a binding faults.

use std::ops::ControlFlow;

use poletop_language::{Binary, Compare, Comparison, Expr, Fault, Term, Unary, Value};

use crate::clause::{Clause, Lookup};
use crate::table::{Cell, Key, Row, Tables};

pub struct Binding<'p> {
    /// By variable. One that is assigned from a fault, however indirectly, holds that fault.
    values: Vec<Result<Cell<'p>, Fault>>,
    /// The number of the row that each lookup of the join has matched.
    pub matched: Vec<usize>,
    /// Set if the body needs a value that cannot be computed.
    fault: Option<Fault>,
    /// The search breaks off after looking at this many more rows.
    visits_left: usize,
}

/// Called for each binding under which all of the body that can be computed holds. It may break off the search.
pub type Visit<'a, 'p> = &'a mut dyn FnMut(&Binding<'p>) -> ControlFlow<()>;

/// Visits the bindings in which the first atom of `join` matches a row numbered `from` or later.
pub fn search<'p>(clause: &Clause<'p>, join: &[Lookup<'p>], from: usize, tables: &Tables<'p>, visit: Visit<'_, 'p>) {
    search_within(usize::MAX, clause, join, from, tables, visit);
}

/// The same, looking at no more than so many rows. Gives back how many are left, which is none if it broke off.
pub fn search_within<'p>(
    visits_left: usize,
    clause: &Clause<'p>,
    join: &[Lookup<'p>],
    from: usize,
    tables: &Tables<'p>,
    visit: Visit<'_, 'p>,
) -> usize {
    let values = vec![Ok(Cell::DROPPED); clause.rule.variables.len()];
    let mut binding = Binding { values, matched: Vec::new(), fault: None, visits_left };
    if binding.extend(clause, join, from, tables, visit).is_break() { 0 } else { binding.visits_left }
}

/// Visits every binding. Relations are sets and each `_` is a variable, so no two are the same.
pub fn for_each<'p>(clause: &Clause<'p>, tables: &Tables<'p>, mut visit: impl FnMut(&Binding<'p>)) {
    search(clause, &clause.join, 0, tables, &mut |binding| {
        visit(binding);
        ControlFlow::Continue(())
    });
}

impl<'p> Binding<'p> {
    fn extend(
        &mut self,
        clause: &Clause<'p>,
        join: &[Lookup<'p>],
        from: usize,
        tables: &Tables<'p>,
        visit: Visit<'_, 'p>,
    ) -> ControlFlow<()> {
        let Some((lookup, rest)) = join.split_first() else {
            return if self.holds(clause, tables) { visit(self) } else { ControlFlow::Continue(()) };
        };
        let numbers = self.matching(lookup, tables).expect("positive atoms use no assigned variable");
        for &number in &numbers[numbers.partition_point(|&number| number < from)..] {
            let Some(visits_left) = self.visits_left.checked_sub(1) else { return ControlFlow::Break(()) };
            self.visits_left = visits_left;
            let row = &tables[lookup.relation].rows[number];
            lookup.binds.iter().for_each(|&(column, variable)| self.values[variable] = Ok(row[column]));
            // A variable may stand twice in one atom.
            if lookup.binds.iter().all(|&(column, variable)| self.values[variable] == Ok(row[column])) {
                self.matched.push(number);
                self.extend(clause, rest, 0, tables, visit)?;
                self.matched.pop();
                if lookup.is_a_test {
                    break;
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// Makes the assignments, and says whether every test that can be computed holds.
    fn holds(&mut self, clause: &Clause<'p>, tables: &Tables<'p>) -> bool {
        let mut fault = None;
        for assignment in &clause.assignments {
            self.values[assignment.variable] = self.compute(&assignment.value);
            fault = fault.or(self.values[assignment.variable].err());
        }
        let comparisons = clause.comparisons.iter().map(|comparison| self.compare(comparison));
        let negations = clause.negated.iter().map(|lookup| Ok(self.matching(lookup, tables)?.is_empty()));
        for test in comparisons.chain(negations) {
            if test == Ok(false) {
                return false;
            }
            fault = fault.or(test.err());
        }
        self.fault = fault;
        true
    }

    pub fn key(&self, lookup: &Lookup<'p>) -> Result<Key<'p>, Fault> {
        let cell = |term: &&'p Term| match term {
            Term::Variable(variable) => self.values[*variable],
            Term::Literal(value) => Ok(Cell::of(value)),
            Term::Any => unreachable!("`_` is in no key"),
        };
        lookup.key.iter().map(cell).collect()
    }

    pub fn matching<'t>(&self, lookup: &Lookup<'p>, tables: &'t Tables<'p>) -> Result<&'t [usize], Fault> {
        Ok(tables[lookup.relation].matching(&lookup.columns, &self.key(lookup)?))
    }

    /// The row that this binding derives. In an aggregate's column stands what the binding brings to it.
    pub fn head(&self, clause: &Clause<'p>) -> Result<Row<'p>, Fault> {
        self.fault.map_or_else(|| self.columns(clause).collect(), Err)
    }

    pub fn columns(&self, clause: &Clause<'p>) -> impl Iterator<Item = Result<Cell<'p>, Fault>> {
        clause.head.iter().map(|term| term.map_or(Ok(Cell::DROPPED), |term| self.compute(term.expr())))
    }

    /// Tells this binding from the rule's others, whichever order of joining found it.
    pub fn identity(&self) -> Row<'p> {
        self.values.iter().map(|value| value.unwrap_or(Cell::DROPPED)).collect()
    }

    /// The variables that have a name and a value.
    pub fn named(&self, clause: &Clause<'p>) -> Vec<(String, Value)> {
        let variables = clause.rule.variables.iter().zip(&self.values).filter(|(variable, _)| variable.name != "_");
        variables.filter_map(|(variable, cell)| Some((variable.name.clone(), cell.ok()?.value()))).collect()
    }

    fn compare(&self, comparison: &'p Comparison) -> Result<bool, Fault> {
        let (left, right) = (self.compute(&comparison.left)?, self.compute(&comparison.right)?);
        Ok(match comparison.op {
            Compare::Eq => left == right,
            Compare::Ne => left != right,
            Compare::Lt => left < right,
            Compare::Le => left <= right,
            Compare::Gt => left > right,
            Compare::Ge => left >= right,
        })
    }

    fn compute(&self, expr: &'p Expr) -> Result<Cell<'p>, Fault> {
        let number = |expr| self.compute(expr).map(Cell::number);
        Ok(Cell::Number(match expr {
            Expr::Variable(variable) => return self.values[*variable],
            Expr::Literal(value) => return Ok(Cell::of(value)),
            Expr::Unary(Unary::Negate, operand) => number(operand)?.negated(),
            Expr::Unary(Unary::Abs, operand) => number(operand)?.abs(),
            Expr::Unary(Unary::Sqrt, operand) => number(operand)?.sqrt()?,
            Expr::Unary(Unary::Floor, operand) => number(operand)?.floor()?,
            Expr::Binary(Binary::Add, left, right) => number(left)?.plus(number(right)?)?,
            Expr::Binary(Binary::Subtract, left, right) => number(left)?.minus(number(right)?)?,
            Expr::Binary(Binary::Multiply, left, right) => number(left)?.times(number(right)?)?,
            Expr::Binary(Binary::Divide, left, right) => number(left)?.divided_by(number(right)?)?,
            Expr::Binary(Binary::Min, left, right) => number(left)?.min(number(right)?),
            Expr::Binary(Binary::Max, left, right) => number(left)?.max(number(right)?),
            Expr::Binary(Binary::Mod, left, right) => number(left)?.modulo(number(right)?)?,
            Expr::Binary(Binary::NotBelow, left, right) => number(left)?.not_below(number(right)?)?,
            Expr::Binary(Binary::NotAbove, left, right) => number(left)?.not_above(number(right)?)?,
        }))
    }
}
