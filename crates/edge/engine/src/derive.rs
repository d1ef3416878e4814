//! Fires one derivation: a small join over the measured rows of its cells.

use poletop_number::Compare;
use poletop_plan::{Cell, CellId, Derivation, FAULT, Formula, Mode, Negated, Pattern, Source, Template, Trouble, Word};

use crate::arithmetic::{binary, holds, unary};
use crate::fuel::Fuel;
use crate::merge::repeated;
use crate::search::{FEW_ROWS, Index, running_total};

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
pub struct Scratch {
    registers: Vec<Word>,
    head: Vec<Word>,
    /// For each atom, and then for each negated cell.
    indexes: Vec<Index>,
    /// How many rows have been tried or merged, of cells that have several.
    pub rows_read: u64,
    pub fuel: Fuel,
    /// Whether a fault only gives no row, and marks nothing.
    pub skips_faults: bool,
}

impl Scratch {
    pub fn new(fuel: Fuel) -> Scratch {
        Scratch {
            registers: Vec::new(),
            head: Vec::new(),
            indexes: Vec::new(),
            rows_read: 0,
            fuel,
            skips_faults: false,
        }
    }
}

/// Work is counted in cells, and each row after a cell's first counts as one more.
pub fn further_rows(cell: &Cell) -> u64 {
    cell.count.saturating_sub(1).into()
}

/// Calls `emit` with the head's measured columns, once for each binding. For [`Mode::LookUp`] they are a share.
/// It says how many words it has added to a cell.
pub fn derive(
    template: &Template,
    derivation: &Derivation,
    cells: Cells,
    scratch: &mut Scratch,
    mut emit: impl FnMut(&[Word]) -> usize,
) -> Result<(), Marked> {
    scratch.fuel.burn(template.variables as usize + derivation.constants.len() + derivation.cells.len())?;
    scratch.registers.resize(template.variables as usize, 0);
    scratch.registers.extend(derivation.constants.iter().copied());
    let mut is_marked = derivation.reads().any(|cell| cells.get(cell).marked);
    match &template.mode {
        Mode::Collect { structural_key: Some(key) } if is_marked => {
            scratch.head.clear();
            scratch.head.resize(template.head.len(), 0);
            scratch.head[0] = compute(key, &scratch.registers);
            scratch.head[template.head.len() - 1] = Trouble::Mark as Word;
            return scratch.fuel.burn_for_words(emit(&scratch.head));
        }
        Mode::LookUp { test, threshold, is_structural: true, .. } => {
            let totals = cells.get(derivation.cells[derivation.cells.len() - 1]);
            let total = running_total(totals, *test, compute(threshold, &scratch.registers));
            is_marked |= total.and_then(<[_]>::last) == Some(&(Trouble::Mark as Word));
        }
        _ => {}
    }
    if is_marked {
        return Err(Marked);
    }
    // Each cell that is searched may need an index of its rows.
    let rows = derivation.reads().map(|cell| further_rows(cells.get(cell)) as usize);
    scratch.fuel.borrow_words(rows.fold(0, usize::saturating_add) / 4)?;
    let searched = derivation.cells.len() + derivation.negated.len();
    if scratch.indexes.len() < searched {
        scratch.indexes.resize_with(searched, Index::default);
    }
    scratch.indexes[..searched].iter_mut().for_each(Index::clear);
    let joined = template.atoms.len() - usize::from(matches!(template.mode, Mode::LookUp { .. }));
    Firing { template, atoms: &template.atoms[..joined], derivation, cells, scratch, emit }.join(0)
}

struct Firing<'a, Emit> {
    template: &'a Template,
    /// Those to join, which leaves out a cell of running totals.
    atoms: &'a [Vec<Pattern>],
    derivation: &'a Derivation,
    cells: Cells<'a>,
    scratch: &'a mut Scratch,
    emit: Emit,
}

impl<Emit: FnMut(&[Word]) -> usize> Firing<'_, Emit> {
    fn join(&mut self, atom: usize) -> Result<(), Marked> {
        let Some(patterns) = self.atoms.get(atom) else { return self.conclude() };
        let cell = self.cells.get(self.derivation.cells[atom]);
        let Some((column, register)) = (cell.count > FEW_ROWS).then(|| known_column(patterns)).flatten() else {
            self.scratch.rows_read += further_rows(cell);
            return cell.rows().try_for_each(|row| self.try_row(atom, row));
        };
        let (word, is_ordered) = (self.scratch.registers[register as usize], self.template.ordered[atom]);
        let mut places = self.scratch.indexes[atom].find(cell, is_ordered, column, word);
        self.scratch.rows_read += places.len() as u64;
        places.try_for_each(|place| self.try_row(atom, self.scratch.indexes[atom].row_at(cell, place)))
    }

    fn try_row(&mut self, atom: usize, row: &[Word]) -> Result<(), Marked> {
        self.scratch.fuel.burn(1 + row.len())?;
        if bind(&self.atoms[atom], row, &mut self.scratch.registers) { self.join(atom + 1) } else { Ok(()) }
    }

    /// A fault counts only if everything that can be computed holds.
    fn conclude(&mut self) -> Result<(), Marked> {
        self.scratch.fuel.burn_for_conclusion(self.derivation)?;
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
        if (0..self.derivation.negated.len()).any(|at| self.matches(at)) {
            return Ok(());
        }
        let Scratch { registers, head, fuel, skips_faults, .. } = &mut *self.scratch;
        head.clear();
        head.extend(self.template.head.iter().map(|formula| compute(formula, registers)));
        faulted |= head.contains(&FAULT);
        match &self.template.mode {
            mode if faulted && mode.is_plain() => return if *skips_faults { Ok(()) } else { Err(Marked) },
            Mode::Collect { .. } if faulted => {
                // A key that cannot be computed stays a fault, which the cell puts first, so that every threshold finds it.
                head[1..].fill(0);
                *head.last_mut().expect("it has a key") = Trouble::Fault as Word;
            }
            Mode::LookUp { test, threshold, sources, .. } => {
                let threshold = compute(threshold, registers);
                return self.look_up(*test, threshold, sources, faulted);
            }
            Mode::Plain | Mode::Latch(_) | Mode::Collect { .. } => {}
        }
        fuel.burn_for_words((self.emit)(head))
    }

    /// Pairs the binding with all the collected rows whose keys pass, at once.
    fn look_up(&mut self, test: Compare, threshold: Word, sources: &[Source], faulted: bool) -> Result<(), Marked> {
        let totals = self.cells.get(self.derivation.cells[self.atoms.len()]);
        if threshold == FAULT {
            return if totals.count > 0 { Err(Marked) } else { Ok(()) };
        }
        let mut words = match running_total(totals, test, threshold) {
            None => return Ok(()),
            Some([_key, words @ .., 0]) if !faulted => words.iter().copied(),
            Some(_) => return Err(Marked),
        };
        let mut share = smallvec::SmallVec::<[Word; 8]>::new();
        for (&own, source) in self.scratch.head.iter().zip(sources) {
            match *source {
                Source::Own => share.push(own),
                Source::Total(fold) => share.extend(words.by_ref().take(fold.share_width())),
                Source::Repeated(fold) => share.extend(repeated(fold, own, words.next().unwrap_or(0))),
            }
        }
        self.scratch.fuel.burn_for_words((self.emit)(&share))
    }

    /// No row holds [`FAULT`], so a negation that cannot be computed matches nothing.
    fn matches(&mut self, at: usize) -> bool {
        let Negated { negation, cell, key } = &self.derivation.negated[at];
        let is_ordered = self.template.ordered[self.template.atoms.len() + *negation as usize];
        let (negation, cell) = (&self.template.negations[*negation as usize], self.cells.get(*cell));
        let Scratch { registers, indexes, fuel, .. } = &mut *self.scratch;
        if fuel.burn(1 + key.len()).is_err() {
            // The step is marked, whatever is said here.
            return true;
        }
        let equal = |register: u32, word: Word| registers[register as usize] == word;
        if !negation.key.iter().zip(key).all(|(&register, &word)| equal(register, word)) {
            return false;
        }
        let mut fits = |row: &[Word]| {
            fuel.burn(row.len()).is_err()
                || negation.columns.iter().zip(row).all(|(column, &word)| column.is_none_or(|it| equal(it, word)))
        };
        let known = negation.columns.iter().enumerate().find_map(|(column, register)| Some((column, (*register)?)));
        let Some((column, register)) = known.filter(|_| cell.count > FEW_ROWS) else { return cell.rows().any(fits) };
        let index = &mut indexes[self.derivation.cells.len() + at];
        index.find(cell, is_ordered, column, registers[register as usize]).any(|place| fits(index.row_at(cell, place)))
    }
}

/// The first column whose value is known before the atom is read, and the register that holds it.
pub fn known_column(patterns: &[Pattern]) -> Option<(usize, u32)> {
    patterns.iter().enumerate().find_map(|(column, pattern)| match *pattern {
        Pattern::Equal(register) if !patterns.contains(&Pattern::Bind(register)) => Some((column, register)),
        _ => None,
    })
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

pub fn compute(formula: &Formula, registers: &[Word]) -> Word {
    match formula {
        Formula::Register(register) => registers[*register as usize],
        Formula::Literal(word) => *word,
        Formula::Unary(op, operand) => unary(*op, compute(operand, registers)).unwrap_or(FAULT),
        Formula::Binary(op, left, right) => {
            binary(*op, compute(left, registers), compute(right, registers)).unwrap_or(FAULT)
        }
    }
}
