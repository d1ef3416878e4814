//! The most rows that each cell of a circuit can hold, whatever the readings are.
//!
//! A reading is one row, and so is `max V` over any number of them. `level(V) if voltage(_, V)` over ten buses is at most
//! ten, and a rule that joins `level` with itself gives at most a hundred. A frame with more rows than this is refused,
//! so no peer can cause more work than honest readings could.

use std::ops::Range;

use crate::{CellId, Circuit, Derivation, Field, Mode, Step};

impl Circuit {
    /// By cell, given the [`Field::most_rows`] of what the circuit is sent. `u32::MAX` stands for that many or more.
    pub fn most_rows(&self) -> Vec<u32> {
        let sent = |field: &Field| field.most_rows;
        let mut rows = vec![1; self.optional.len()];
        rows.extend(self.constants.iter().map(|constant| constant.count));
        rows.extend(self.children.iter().flat_map(|child| &child.up).map(sent));
        self.add_steps(&self.up, &mut rows);
        rows.extend(self.from_parent.iter().map(sent));
        self.add_steps(&self.down, &mut rows);
        rows
    }

    fn add_steps(&self, mut steps: &[Step], rows: &mut Vec<u32>) {
        while let Some(step) = steps.first() {
            let (together, rest) = steps.split_at((step.cycle as usize).max(1));
            let values = (step.cycle > 0).then(|| self.most_values(together, rows));
            for step in together {
                let folds = self.merges[step.merge as usize].iter();
                let groups = folds.filter(|fold| fold.is_group()).count() as u32;
                let most = match values {
                    // All rows merge into one.
                    _ if groups == 0 => 1,
                    Some(values) => values.saturating_pow(groups),
                    None => {
                        let derived = step.derivations.iter().map(|derivation| self.most_derived(derivation, rows));
                        total(derived.chain(step.shares.iter().map(|&share| rows[share as usize])))
                    }
                };
                rows.push(most);
            }
            steps = rest;
        }
    }

    fn most_derived(&self, derivation: &Derivation, rows: &[u32]) -> u32 {
        match self.templates[derivation.template as usize].mode {
            Mode::Plain | Mode::Latch(_) => derivation.most_bindings(rows),
            // A mark gives a row too.
            Mode::Collect { .. } => derivation.most_bindings(rows).max(1),
            // It takes one row of its last cell, however many there are.
            Mode::LookUp { .. } => {
                let joined = derivation.cells.iter().rev().skip(1);
                joined.fold(1, |product, &cell| product.saturating_mul(rows[cell as usize]))
            }
        }
    }

    /// How many different values a cycle can hold. A recursive rule may only copy values, so each comes from outside.
    fn most_values(&self, cycle: &[Step], rows: &[u32]) -> u32 {
        let inside: Range<CellId> = rows.len() as CellId..(rows.len() + cycle.len()) as CellId;
        let brought_by = |derivation: &Derivation| {
            let template = &self.templates[derivation.template as usize];
            let width = template.head.len() as u32;
            if !derivation.cells.iter().any(|cell| inside.contains(cell)) {
                return derivation.most_bindings(rows).saturating_mul(width);
            }
            let outside = derivation.cells.iter().zip(&template.atoms).filter(|(cell, _)| !inside.contains(cell));
            let copied = outside.map(|(&cell, columns)| rows[cell as usize].saturating_mul(columns.len() as u32));
            // Each column of the head may also be a constant.
            total(copied).saturating_add(width)
        };
        let shared = |step: &Step| {
            let width = self.merges[step.merge as usize].len() as u32;
            total(step.shares.iter().map(|&share| rows[share as usize])).saturating_mul(width)
        };
        total(cycle.iter().flat_map(|step| step.derivations.iter().map(brought_by).chain([shared(step)])))
    }
}

impl Derivation {
    /// The most combinations of rows that it can try, given [`Circuit::most_rows`].
    pub fn most_bindings(&self, most_rows: &[u32]) -> u32 {
        self.cells.iter().fold(1, |product, &cell| product.saturating_mul(most_rows[cell as usize]))
    }
}

fn total(counts: impl Iterator<Item = u32>) -> u32 {
    counts.fold(0, u32::saturating_add)
}
