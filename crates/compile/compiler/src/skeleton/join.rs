//! Enumerates the structural bindings of a rule.

use std::ops::Range;

use poletop_engine::arithmetic::{binary, holds, unary};
use poletop_engine::bind;
use poletop_language::{Diagnostic, Expr, Fault, Rule, Span};
use poletop_plan::{FAULT, Pattern, Word};

use super::Skeleton;
use super::order::{Join, Probe, Step};
use super::running::search;

/// The rows that one join may look at. It stops a runaway product after a few seconds.
pub(super) const MOST_VISITS: usize = 100_000_000;

pub struct Binding<'a> {
    pub skeleton: &'a Skeleton<'a>,
    rule: &'a Rule,
    registers: Vec<Word>,
    /// For each positive atom, the skeleton row that it matched.
    pub rows: Vec<u32>,
}

impl Binding<'_> {
    pub fn compute(&self, expr: &Expr) -> Result<Word, Fault> {
        match expr {
            Expr::Variable(variable) => {
                Some(self.registers[*variable]).filter(|&it| it != FAULT).ok_or(Fault::OutOfRange)
            }
            Expr::Literal(value) => Ok(self.skeleton.texts.word(value)),
            Expr::Unary(op, operand) => unary(*op, self.compute(operand)?),
            Expr::Binary(op, left, right) => binary(*op, self.compute(left)?, self.compute(right)?),
        }
    }

    /// Fills `row` with values that the program cannot do without.
    pub fn require(&self, exprs: &[Expr], row: &mut Vec<Word>) -> Result<(), Diagnostic> {
        row.clear();
        for expr in exprs {
            row.push(self.compute(expr).map_err(|fault| self.refusal(fault, self.rule.span))?);
        }
        Ok(())
    }

    /// Whatever the readings.
    fn has_a_faulty_head(&self) -> bool {
        self.rule.variables.iter().all(|it| !it.measured)
            && self.rule.terms.iter().any(|term| self.compute(term.expr()).is_err())
    }

    pub fn matching<'p>(&'p self, probe: &'p Probe) -> impl Iterator<Item = u32> + 'p {
        let table = &self.skeleton.tables[probe.relation];
        let fits = |(pattern, word): (&Pattern, &Word)| match *pattern {
            Pattern::Equal(register) => self.registers[register as usize] == *word,
            Pattern::Any | Pattern::Bind(_) => true,
        };
        let key = probe.key.iter().map(|&register| self.registers[register as usize]);
        table.candidates(probe.index, key).filter(move |&row| probe.patterns.iter().zip(table.row(row)).all(fits))
    }

    fn refusal(&self, fault: Fault, span: Span) -> Diagnostic {
        let values: Vec<String> = (self.rule.variables.iter().zip(&self.registers))
            .filter(|(variable, word)| !variable.measured && variable.name != "_" && **word != FAULT)
            .map(|(variable, &word)| format!("{} = {}", variable.name, self.skeleton.texts.show(word, variable.ty)))
            .collect();
        let label = if values.is_empty() { "always".to_owned() } else { format!("when {}", values.join(", ")) };
        Diagnostic::error(format!("this rule meets {fault} on this grid, whatever the readings"))
            .at(&self.skeleton.program.source, span, label)
            .help("correct the data, or add a comparison that leaves this case out")
    }
}

impl Join<'_> {
    /// Calls `emit` for each binding. With `newest`, the first atom reads only those rows.
    pub fn run(
        &self,
        skeleton: &Skeleton,
        newest: Option<Range<u32>>,
        emit: impl FnMut(&Binding) -> Result<(), Diagnostic>,
    ) -> Result<(), Diagnostic> {
        let (rule, registers) = (self.rule, self.registers.clone());
        let binding = Binding { skeleton, rule, registers, rows: vec![0; rule.atoms.len()] };
        let mut search = Search { binding, newest, visits: 0, emit };
        search.step(&self.steps, None)
    }
}

struct Search<'a, Emit> {
    binding: Binding<'a>,
    newest: Option<Range<u32>>,
    visits: usize,
    emit: Emit,
}

impl<Emit: FnMut(&Binding) -> Result<(), Diagnostic>> Search<'_, Emit> {
    /// A fault is carried along, since it counts only if all the rest of the body holds.
    fn step(&mut self, steps: &[Step], mut fault: Option<(Fault, Span)>) -> Result<(), Diagnostic> {
        for (at, step) in steps.iter().enumerate() {
            let binding = &mut self.binding;
            match step {
                Step::Scan { atom, probe } => return self.scan(*atom, probe, &steps[at + 1..], fault),
                Step::Search { atom, probe, comparison } => {
                    let threshold =
                        binding.compute(&comparison.right).map_err(|it| binding.refusal(it, comparison.span))?;
                    let shared: Vec<Word> = probe.key.iter().map(|&it| binding.registers[it as usize]).collect();
                    self.newest =
                        Some(search(&binding.skeleton.tables[probe.relation], &shared, comparison.op, threshold));
                    return self.scan(*atom, probe, &steps[at + 1..], fault);
                }
                Step::Absent(probe) if binding.matching(probe).next().is_some() => return Ok(()),
                Step::Absent(_) => {}
                Step::Assign(assignment) => {
                    let value = binding.compute(&assignment.value);
                    binding.registers[assignment.variable] = value.unwrap_or(FAULT);
                    fault = fault.or(value.err().map(|it| (it, assignment.span)));
                }
                Step::Test(test) => match (binding.compute(&test.left), binding.compute(&test.right)) {
                    (Ok(left), Ok(right)) if holds(left, test.op, right) => {}
                    (Ok(_), Ok(_)) => return Ok(()),
                    (Err(it), _) | (_, Err(it)) => fault = fault.or(Some((it, test.span))),
                },
            }
        }
        match fault {
            _ if self.binding.rule.is_unfolded && (fault.is_some() || self.binding.has_a_faulty_head()) => Ok(()),
            Some((fault, span)) => Err(self.binding.refusal(fault, span)),
            None => (self.emit)(&self.binding),
        }
    }

    fn scan(
        &mut self,
        atom: usize,
        probe: &Probe,
        rest: &[Step],
        fault: Option<(Fault, Span)>,
    ) -> Result<(), Diagnostic> {
        let skeleton = self.binding.skeleton;
        let table = &skeleton.tables[probe.relation];
        let newest = self.newest.take();
        let key: smallvec::SmallVec<[Word; 4]> =
            probe.key.iter().map(|&register| self.binding.registers[register as usize]).collect();
        let mut visit = |row: u32| {
            self.visits += 1;
            if self.visits > skeleton.most_visits {
                return Err(
                    skeleton.too_large(self.binding.rule, format!("it looks at over {} rows", skeleton.most_visits))
                );
            }
            self.binding.rows[atom] = row;
            if bind(&probe.patterns, table.row(row), &mut self.binding.registers) {
                self.step(rest, fault)
            } else {
                Ok(())
            }
        };
        match newest {
            Some(mut rows) => rows.try_for_each(&mut visit),
            None => table.candidates(probe.index, key.iter().copied()).try_for_each(&mut visit),
        }
    }
}
