//! Works out the [`Limit`] of each cell that a gateway sends: all that its rules could make of any readings.
//!
//! It runs the pass up on intervals in place of numbers. For example, `total(F, sum min(P, 5)) if power(I, P), P > 0` at a gateway
//! with three inverters gives a share from 0 to 15, which is never marked.

use poletop_engine::arithmetic::{binary, unary};
use poletop_language::{Binary, Compare};
use poletop_plan::{
    Circuit, ColumnLimit, Derivation, FAULT, Fold, Formula, Interval, Limit, Mode, Pattern, Step, Template, Word,
};
use smallvec::SmallVec;

/// Every number, and every rank of a text.
const ANY: Interval = Interval { low: -LARGEST, high: LARGEST };
const LARGEST: Word = 999_999_999_999_999_999;
const ONE: Word = 1_000_000;

type Row = SmallVec<[Interval; 8]>;

/// What is known of a cell whatever the readings are.
#[derive(Clone)]
struct Known {
    may_be_marked: bool,
    /// Whether it has a row unless it is marked.
    is_certain: bool,
    /// `None` if its rows may hold anything.
    columns: Option<SmallVec<[ColumnLimit; 2]>>,
}

const UNKNOWN: Known = Known { may_be_marked: true, is_certain: false, columns: None };

/// What one derivation can add to a cell.
struct Terms {
    may_be_marked: bool,
    is_certain: bool,
    most: u32,
    head: Row,
}

/// For each field of a gateway's frames.
pub fn of_frames(circuit: &Circuit) -> Vec<Limit> {
    let mut cells = Vec::new();
    for (&is_optional, ranges) in circuit.optional.iter().zip(&circuit.reading_ranges) {
        let columns = ranges.iter().map(|range| value(range.map_or(ANY, Interval::from))).collect();
        cells.push(Known { may_be_marked: !is_optional, is_certain: !is_optional, columns: Some(columns) });
    }
    for cell in &circuit.constants {
        let column = |at| value(hull(cell.rows().map(|row| point(row[at]))));
        let columns = cell.rows().next().map(|row| (0..row.len()).map(column).collect());
        cells.push(Known { may_be_marked: cell.marked, is_certain: cell.count > 0, columns });
    }
    let (most_rows, mut steps) = (circuit.most_rows(), &circuit.up[..]);
    while let Some(step) = steps.first() {
        let count = step.cycle.max(1) as usize;
        let known = if step.cycle == 0 { of_step(circuit, step, &cells, &most_rows) } else { UNKNOWN };
        cells.extend(std::iter::repeat_n(known, count));
        steps = &steps[count..];
    }
    let limit = |Known { may_be_marked, is_certain, columns }: Known| Limit {
        may_be_marked,
        may_be_empty: !is_certain,
        columns: columns.into_iter().flatten().collect(),
    };
    circuit.to_parent.iter().map(|field| limit(cells[field.cell as usize].clone())).collect()
}

fn of_step(circuit: &Circuit, step: &Step, cells: &[Known], most_rows: &[u32]) -> Known {
    let template = |derivation: &Derivation| &*circuit.templates[derivation.template as usize];
    if step.derivations.iter().any(|derivation| matches!(template(derivation).mode, Mode::LookUp { .. })) {
        return UNKNOWN;
    }
    let (folds, ranges) = (&circuit.merges[step.merge as usize], &circuit.merge_ranges[step.merge as usize]);
    let all = Vec::from_iter(step.derivations.iter().map(|it| terms(template(it), it, cells, most_rows)));
    let mut may_be_marked = all.iter().any(|terms| terms.may_be_marked);
    // Running totals turn a fault into a row that says so, and each of their whole rows includes those before it.
    if Fold::are_running(folds) && (may_be_marked || step.whole) {
        return UNKNOWN;
    }
    let is_grouped = folds.iter().any(|fold| fold.is_group());
    let least = all.iter().filter(|terms| terms.is_certain && !is_grouped).count().max(1) as i64;
    // No interval is empty, even that of a cell which can have no row.
    let most = all.iter().map(|terms| i64::from(terms.most)).sum::<i64>().max(least);
    let mut columns = SmallVec::new();
    for (at, &fold) in folds.iter().enumerate() {
        let each = hull(all.iter().filter(|terms| terms.most > 0).map(|terms| terms.head[at]));
        let share = match fold {
            Fold::Count => ColumnLimit::Count(Interval { low: least, high: most }),
            Fold::Avg => ColumnLimit::Mean { each, count: Interval { low: least, high: most } },
            Fold::Sum => {
                let totals = all.iter().map(|terms| terms.total(at, is_grouped));
                let [low, high] = totals.fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
                ColumnLimit::Total { low, high }
            }
            _ => ColumnLimit::Value(each),
        };
        columns.push(if step.whole {
            let range = ranges.get(at).copied().flatten().map_or(ANY, Interval::from);
            let (whole, may_fault) = finished(share, range);
            may_be_marked |= may_fault;
            value(whole)
        } else {
            share
        });
    }
    Known { may_be_marked, is_certain: all.iter().any(|terms| terms.is_certain), columns: Some(columns) }
}

/// The values of a whole cell's column, which is declared with this range, and whether finishing it can fault.
fn finished(share: ColumnLimit, range: Interval) -> (Interval, bool) {
    let ends = |it: Interval, scale: i64| [it.low, it.high].map(|end| i128::from(end) * i128::from(scale));
    let ([low, high], total) = match share {
        ColumnLimit::Value(each) => (ends(each, 1), [0; 2]),
        ColumnLimit::Count(count) => (ends(count, ONE), [0; 2]),
        ColumnLimit::Total { low, high } => ([low, high], [0; 2]),
        ColumnLimit::Mean { each, count } => (ends(each, 1), ends(each, count.high)),
    };
    let within = |end: i128| end.clamp(range.low.into(), range.high.into());
    let may_fault = [low, high] != [low, high].map(within) || total.iter().any(|end| end.abs() > LARGEST.into());
    (Interval { low: within(low) as Word, high: within(high) as Word }, may_fault)
}

impl Terms {
    /// The least and the most that they can add to a sum.
    fn total(&self, column: usize, is_grouped: bool) -> [i128; 2] {
        let counts = [i128::from(self.is_certain && !is_grouped), self.most.into()];
        let [lows, highs] =
            [self.head[column].low, self.head[column].high].map(|it| counts.map(|n| n * i128::from(it)));
        [lows[0].min(lows[1]), highs[0].max(highs[1])]
    }
}

fn terms(template: &Template, derivation: &Derivation, cells: &[Known], most_rows: &[u32]) -> Terms {
    let constants = derivation.constants.iter().map(|&word| if word == FAULT { ANY } else { point(word) });
    let registers = std::iter::repeat_n(ANY, template.variables as usize).chain(constants).collect();
    let mut binding = Binding { registers, may_fault: derivation.constants.contains(&FAULT) };
    let mut is_certain = template.tests.is_empty() && derivation.negated.is_empty();
    for (patterns, &cell) in template.atoms.iter().zip(&derivation.cells) {
        let known = &cells[cell as usize];
        is_certain &= known.is_certain && !patterns.iter().any(|pattern| matches!(pattern, Pattern::Equal(_)));
        for (pattern, column) in patterns.iter().zip(known.columns.iter().flatten()) {
            if let (&Pattern::Bind(register), &ColumnLimit::Value(values)) = (pattern, column) {
                binding.registers[register as usize] = values;
            }
        }
    }
    // A fault counts only if the tests hold. So what they say of the readings goes first, and what they say of the results last.
    binding.assume(&template.tests, |formula| !reads_any(formula, &template.assignments));
    for (register, formula) in &template.assignments {
        binding.registers[*register as usize] = binding.compute(formula);
    }
    binding.assume(&template.tests, |_| true);
    let head = template.head.iter().map(|formula| binding.compute(formula)).collect();
    let may_be_marked = binding.may_fault || derivation.reads().any(|cell| cells[cell as usize].may_be_marked);
    Terms { may_be_marked, is_certain, most: derivation.most_bindings(most_rows), head }
}

fn reads_any(formula: &Formula, assignments: &[(u32, Formula)]) -> bool {
    match formula {
        Formula::Literal(_) => false,
        Formula::Register(register) => assignments.iter().any(|(assigned, _)| assigned == register),
        Formula::Unary(_, operand) => reads_any(operand, assignments),
        Formula::Binary(_, left, right) => reads_any(left, assignments) || reads_any(right, assignments),
    }
}

/// Every binding of one derivation at once.
struct Binding {
    registers: Row,
    may_fault: bool,
}

impl Binding {
    /// Narrows each variable that is one side of a test, if both sides are `known`.
    fn assume(&mut self, tests: &[(Formula, Compare, Formula)], is_known: impl Fn(&Formula) -> bool) {
        for (left, test, right) in tests.iter().filter(|(left, _, right)| is_known(left) && is_known(right)) {
            let (of_left, of_right) = (self.compute(left), self.compute(right));
            let gap = Word::from(matches!(test, Compare::Lt | Compare::Gt));
            let below = |other: Interval| Interval { high: other.high - gap, ..ANY };
            let above = |other: Interval| Interval { low: other.low + gap, ..ANY };
            let bounds = match test {
                Compare::Lt | Compare::Le => [below(of_right), above(of_left)],
                Compare::Gt | Compare::Ge => [above(of_right), below(of_left)],
                Compare::Eq => [of_right, of_left],
                Compare::Ne => [ANY; 2],
            };
            for (side, bound) in [left, right].into_iter().zip(bounds) {
                if let Formula::Register(register) = *side {
                    self.registers[register as usize] = narrowed(self.registers[register as usize], bound);
                }
            }
        }
    }

    /// The values that it can have when it does not fault.
    fn compute(&mut self, formula: &Formula) -> Interval {
        let values = match formula {
            Formula::Register(register) => Some(self.registers[*register as usize]),
            Formula::Literal(word) => Some(point(*word)).filter(|_| *word != FAULT),
            Formula::Unary(op, operand) => {
                let it = self.compute(operand);
                spanning([it.low, it.high, 0.clamp(it.low, it.high)].map(|word| unary(*op, word).ok()))
            }
            Formula::Binary(op, left, right) => {
                let (left, right) = (self.compute(left), self.compute(right));
                self.apply(*op, left, right)
            }
        };
        self.may_fault |= values.is_none();
        values.unwrap_or(ANY)
    }

    fn apply(&mut self, op: Binary, left: Interval, right: Interval) -> Option<Interval> {
        // With no zero in a divisor, each operator but `mod` is at its extremes when its operands are.
        let corners = [(left.low, right.low), (left.low, right.high), (left.high, right.low), (left.high, right.high)];
        let at_corners = spanning(corners.map(|(left, right)| binary(op, left, right).ok()));
        let range = match op {
            Binary::Divide | Binary::Mod if right.contains(0) => return None,
            Binary::Mod => return Some(hull([right, point(0)].into_iter())),
            Binary::NotBelow => Interval { low: right.low, ..ANY },
            Binary::NotAbove => Interval { high: right.high, ..ANY },
            _ => return at_corners,
        };
        self.may_fault |= at_corners.is_none();
        Some(narrowed(left, range))
    }
}

fn point(word: Word) -> Interval {
    Interval { low: word, high: word }
}

fn value(values: Interval) -> ColumnLimit {
    ColumnLimit::Value(values)
}

/// If they have nothing in common no row can come of it, and then any value will do.
fn narrowed(values: Interval, bound: Interval) -> Interval {
    let within = |end: Word| end.clamp(values.low, values.high);
    Interval { low: within(bound.low.min(bound.high)), high: within(bound.high) }
}

fn hull(all: impl Iterator<Item = Interval>) -> Interval {
    all.reduce(|one, other| Interval { low: one.low.min(other.low), high: one.high.max(other.high) })
        .unwrap_or(point(0))
}

/// `None` if any has faulted.
fn spanning<const N: usize>(words: [Option<Word>; N]) -> Option<Interval> {
    words.iter().all(Option::is_some).then(|| hull(words.into_iter().flatten().map(point)))
}
