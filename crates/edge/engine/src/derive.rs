//! Fires one derivation: a small join over the measured rows of its cells.

use poletop_plan::{Cell, CellId, Derivation, FAULT, Formula, Negated, Pattern, Template, Word};

use crate::arithmetic::{binary, holds, unary};

/// The derivation read a marked cell, or faulted.
#[derive(Debug, PartialEq, Eq)]
pub struct Marked;

/// The cells that a pass can read: those of the pass before it, then its own.
#[derive(Clone, Copy)]
pub struct Cells<'a> {
    pub earlier: &'a [Cell],
    pub own: &'a [Cell],
}

impl<'a> Cells<'a> {
    pub fn get(self, cell: CellId) -> &'a Cell {
        self.earlier.get(cell as usize).unwrap_or_else(|| &self.own[cell as usize - self.earlier.len()])
    }
}

/// Reused from one derivation to the next, so that firing allocates nothing.
#[derive(Default)]
pub struct Scratch {
    registers: Vec<Word>,
    head: Vec<Word>,
}

/// Calls `emit` with the head's measured columns, once for each binding.
pub fn derive(
    template: &Template,
    derivation: &Derivation,
    cells: Cells,
    scratch: &mut Scratch,
    emit: impl FnMut(&[Word]),
) -> Result<(), Marked> {
    if derivation.reads().any(|cell| cells.get(cell).marked) {
        return Err(Marked);
    }
    scratch.registers.resize(template.variables as usize, 0);
    scratch.registers.extend(derivation.constants.iter().copied());
    Firing { template, derivation, cells, scratch, emit }.join(0)
}

struct Firing<'a, Emit> {
    template: &'a Template,
    derivation: &'a Derivation,
    cells: Cells<'a>,
    scratch: &'a mut Scratch,
    emit: Emit,
}

impl<Emit: FnMut(&[Word])> Firing<'_, Emit> {
    fn join(&mut self, atom: usize) -> Result<(), Marked> {
        let Some(patterns) = self.template.atoms.get(atom) else { return self.conclude() };
        for row in self.cells.get(self.derivation.cells[atom]).rows() {
            if bind(patterns, row, &mut self.scratch.registers) {
                self.join(atom + 1)?;
            }
        }
        Ok(())
    }

    /// A fault counts only if everything that can be computed holds.
    fn conclude(&mut self) -> Result<(), Marked> {
        let mut faulted = false;
        for (register, formula) in &self.template.assignments {
            let word = compute(formula, &self.scratch.registers);
            self.scratch.registers[*register as usize] = word;
            faulted |= word == FAULT;
        }
        for (left, op, right) in &self.template.tests {
            let (left, right) = (compute(left, &self.scratch.registers), compute(right, &self.scratch.registers));
            if left == FAULT || right == FAULT {
                faulted = true;
            } else if !holds(left, *op, right) {
                return Ok(());
            }
        }
        if self.derivation.negated.iter().any(|negated| self.matches(negated)) {
            return Ok(());
        }
        let Scratch { registers, head } = &mut *self.scratch;
        head.clear();
        head.extend(self.template.head.iter().map(|formula| compute(formula, registers)));
        if faulted || head.contains(&FAULT) {
            return Err(Marked);
        }
        (self.emit)(head);
        Ok(())
    }

    /// No row holds [`FAULT`], so a negation that cannot be computed matches nothing.
    fn matches(&self, negated: &Negated) -> bool {
        let negation = &self.template.negations[negated.negation as usize];
        let equal = |register: u32, word: Word| self.scratch.registers[register as usize] == word;
        negation.key.iter().zip(&negated.key).all(|(&register, &word)| equal(register, word))
            && self.cells.get(negated.cell).rows().any(|row| {
                negation.columns.iter().zip(row).all(|(column, &word)| column.is_none_or(|it| equal(it, word)))
            })
    }
}

/// Whether the row fits the patterns, whose variables it then sets.
pub fn bind(patterns: &[Pattern], row: &[Word], registers: &mut [Word]) -> bool {
    patterns.iter().zip(row).all(|(pattern, &word)| match *pattern {
        Pattern::Any => true,
        Pattern::Equal(register) => registers[register as usize] == word,
        Pattern::Bind(register) => {
            registers[register as usize] = word;
            true
        }
    })
}

fn compute(formula: &Formula, registers: &[Word]) -> Word {
    match formula {
        Formula::Register(register) => registers[*register as usize],
        Formula::Literal(word) => *word,
        Formula::Unary(op, operand) => unary(*op, compute(operand, registers)).unwrap_or(FAULT),
        Formula::Binary(op, left, right) => {
            binary(*op, compute(left, registers), compute(right, registers)).unwrap_or(FAULT)
        }
    }
}
