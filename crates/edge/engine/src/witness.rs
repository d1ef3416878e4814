//! Until when each cell is known to have had its row, whatever the readings that are old or lacking have said since.
//!
//! Take `lowest(F, min V)` and `sagging(F) if lowest(F, V), V < 0.94`. The meter that reads 0.92 is the *witness*. For as long as that is
//! known to have read so, the true minimum can only have been lower, and so the feeder has been sagging. No other meter need be heard.

use poletop_number::{Binary, Compare, Unary};
use poletop_plan::{Cell, Circuit, Derivation, Fold, Formula, Pattern, Step, Word};
use smallvec::{SmallVec, smallvec};

use crate::arithmetic::holds;
use crate::derive::{bind, compute};

/// The ways in which the true values of a row may differ from those that it shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lean {
    pub falls: bool,
    pub rises: bool,
}

/// What is known of one cell. The times are in any measure that rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    /// It was just as it is shown until then.
    pub exact: i64,
    /// Between these times its one row was there, as far as `lean` allows, and perhaps beside others.
    pub from: i64,
    pub until: i64,
    pub lean: Lean,
}

impl Known {
    pub const fn exactly(until: i64) -> Known {
        Known { exact: until, from: i64::MIN, until, lean: Lean::NONE }
    }
}

impl Lean {
    const NONE: Lean = Lean { falls: false, rises: false };
    const ANY: Lean = Lean { falls: true, rises: true };

    pub fn or(self, other: Lean) -> Lean {
        Lean { falls: self.falls || other.falls, rises: self.rises || other.rises }
    }

    fn times(self, factor: Word) -> Lean {
        if factor < 0 { Lean { falls: self.rises, rises: self.falls } } else { self }
    }

    /// That of a formula, whose first registers have these.
    fn of(formula: &Formula, leans: &[Lean], values: &[Word]) -> Lean {
        match formula {
            Formula::Literal(_) => Lean::NONE,
            Formula::Register(register) => leans.get(*register as usize).copied().unwrap_or(Lean::NONE),
            Formula::Unary(op, operand) => match (op, Lean::of(operand, leans, values)) {
                (Unary::Negate, lean) => lean.times(-1),
                (Unary::Floor | Unary::Sqrt, lean) | (Unary::Abs, lean @ Lean::NONE) => lean,
                (Unary::Abs, _) => Lean::ANY,
            },
            Formula::Binary(op, left, right) => {
                match (op, Lean::of(left, leans, values), Lean::of(right, leans, values)) {
                    (_, Lean::NONE, Lean::NONE) => Lean::NONE,
                    (Binary::Add | Binary::Min | Binary::Max, one, other) => one.or(other),
                    (Binary::Subtract, one, other) => one.or(other.times(-1)),
                    (Binary::Multiply | Binary::Divide, lean, Lean::NONE) => lean.times(compute(right, values)),
                    (Binary::Multiply, Lean::NONE, lean) => lean.times(compute(left, values)),
                    _ => Lean::ANY,
                }
            }
        }
    }

    /// Whether a comparison that holds must go on doing so, if its left side less its right has this lean.
    fn keeps(self, op: Compare) -> bool {
        match op {
            Compare::Lt | Compare::Le => !self.rises,
            Compare::Gt | Compare::Ge => !self.falls,
            Compare::Eq | Compare::Ne => self == Lean::NONE,
        }
    }
}

/// Works out each step's from those of the cells that are given. The `cells` are those of the pass up, or of both.
pub fn follow(circuit: &Circuit, cells: &[Cell], up_cells: usize, known: &mut [Known]) {
    let passes = [(&circuit.up, up_cells - circuit.up.len()), (&circuit.down, up_cells + circuit.from_parent.len())];
    for (steps, mut first) in passes.into_iter().filter(|&(_, first)| first < cells.len()) {
        let mut steps = &steps[..];
        while let Some(step) = steps.first() {
            let (cycle, rest) = steps.split_at(step.cycle.max(1) as usize);
            let exact = cycle.iter().flat_map(Step::reads).map(|read| known[read as usize].exact).min();
            let whole = Known::exactly(exact.unwrap_or(i64::MAX));
            let has_one_row = step.cycle == 0 && cells[first].count == 1;
            let witness = has_one_row.then(|| best_witness(circuit, step, &cells[first], whole.exact, (cells, known)));
            known[first..][..cycle.len()]
                .fill(witness.flatten().map_or(whole, |it| Known { exact: whole.exact, ..it }));
            (steps, first) = (rest, first + cycle.len());
        }
    }
}

type Reads<'a> = (&'a [Cell], &'a [Known]);

/// Of the shares and rules that give the step's one row, that which vouches for it the longest beyond `exact`.
fn best_witness(
    circuit: &Circuit,
    step: &Step,
    cell: &Cell,
    exact: i64,
    reads @ (cells, known): Reads,
) -> Option<Known> {
    let folds = &circuit.merges[step.merge as usize];
    let of_fold = |fold: &Fold| match fold {
        Fold::Group => Lean::NONE,
        Fold::Min => Lean { falls: true, rises: false },
        Fold::Max => Lean { falls: false, rises: true },
        _ => Lean::ANY,
    };
    let of_others = folds.iter().map(of_fold).fold(Lean::NONE, Lean::or);
    let shares = step.shares.iter().map(|&share| (&cells[share as usize], known[share as usize]));
    let shares = shares.filter(|(share, _)| share.words == cell.words && share.count == 1);
    let rules = step.derivations.iter().filter_map(|derivation| of_rule(circuit, derivation, &cell.words, reads));
    let witnesses = shares.flat_map(|(_, it)| [it, Known::exactly(it.exact)]).chain(rules);
    let witnesses = witnesses.map(|it| Known { lean: it.lean.or(of_others), ..it });
    witnesses.filter(|it| it.until > exact && it.lean != Lean::ANY).max_by_key(|it| it.until)
}

/// For how long a rule is sure to give this row, if it does so from one row of each atom.
fn of_rule(circuit: &Circuit, derivation: &Derivation, row: &[Word], (cells, known): Reads) -> Option<Known> {
    let template = Some(&circuit.templates[derivation.template as usize]).filter(|it| it.mode.is_plain())?;
    let mut values: SmallVec<[Word; 16]> = smallvec![0; template.variables as usize];
    values.extend(derivation.constants.iter().copied());
    let atoms = || template.atoms.iter().zip(derivation.cells.iter().map(|&cell| cell as usize));
    if !atoms().all(|(patterns, cell)| cells[cell].count == 1 && bind(patterns, &cells[cell].words, &mut values)) {
        return None;
    }
    for (register, formula) in &template.assignments {
        values[*register as usize] = compute(formula, &values);
    }
    let negated = || derivation.negated.iter().map(|it| it.cell as usize);
    if !template.tests.iter().all(|(left, op, right)| holds(compute(left, &values), *op, compute(right, &values)))
        || negated().any(|cell| cells[cell].count > 0)
        || !template.head.iter().map(|formula| compute(formula, &values)).eq(row.iter().copied())
    {
        return None;
    }
    let sure_until = |until: i64| {
        let (mut leans, mut from) = (SmallVec::<[Lean; 16]>::from_elem(Lean::NONE, values.len()), i64::MIN);
        for (patterns, cell) in atoms() {
            let read = Some(known[cell]).filter(|it| it.exact < until).unwrap_or(Known::exactly(until));
            from = from.max(read.from);
            for pattern in patterns {
                match *pattern {
                    Pattern::Bind(register) => leans[register as usize] = read.lean,
                    Pattern::Equal(register) if leans[register as usize].or(read.lean) != Lean::NONE => return None,
                    Pattern::Equal(_) | Pattern::Any => {}
                }
            }
        }
        for (register, formula) in &template.assignments {
            leans[*register as usize] = Lean::of(formula, &leans, &values);
        }
        let lean = |formula| Lean::of(formula, &leans, &values);
        let are_kept = template.tests.iter().all(|(left, op, right)| lean(left).or(lean(right).times(-1)).keeps(*op));
        are_kept.then(|| Known {
            exact: i64::MIN,
            from,
            until,
            lean: template.head.iter().map(lean).fold(Lean::NONE, Lean::or),
        })
    };
    // Up to an earlier time more of its atoms are exact.
    let ends = atoms().map(|(_, cell)| known[cell].until).chain(negated().map(|cell| known[cell].exact));
    let latest = ends.min().unwrap_or(i64::MAX);
    let times = atoms().map(|(_, cell)| known[cell].exact.min(latest)).chain([latest]);
    times.filter_map(sure_until).max_by_key(|it| (it.until, it.lean == Lean::NONE))
}
