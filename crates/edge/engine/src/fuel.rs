//! Bounds the time and the memory of one pass, whatever the circuit and its rows.
//!
//! The compiler's circuits end, and it refuses those that would take too long. But a thief can seal an endless cycle, and
//! a controller that is stuck in one could never take the slice that replaces it. So a step that finds the fuel used up
//! gives a mark, as for a fault, and whatever depends on it fails safe.

use poletop_plan::{Circuit, Derivation, Formula, Template};

use crate::derive::Marked;

/// In operations, such as a comparison or a product. So many take about a second, and no lease outlasts two such passes.
const FULL: u64 = 200_000_000;
/// What a word of a cell counts for. So a pass cannot fill more than 50 MB.
const WORD: u64 = 32;

pub struct Fuel {
    left: u64,
    /// By template, the operations to conclude one binding.
    conclusions: Vec<u64>,
}

impl Fuel {
    pub fn new(circuit: &Circuit) -> Fuel {
        let conclusion = |template: &Template| 1 + template.formulas().map(Formula::size).sum::<u64>();
        Fuel { left: FULL, conclusions: circuit.templates.iter().map(|template| conclusion(template)).collect() }
    }

    pub fn refill(&mut self) {
        self.left = FULL;
    }

    pub fn has_run_out(&self) -> bool {
        self.left == 0
    }

    pub fn burn(&mut self, operations: usize) -> Result<(), Marked> {
        self.burn_all(operations as u64)
    }

    pub fn burn_for_words(&mut self, words: usize) -> Result<(), Marked> {
        self.burn_all(words as u64 * WORD)
    }

    pub fn burn_for_conclusion(&mut self, derivation: &Derivation) -> Result<(), Marked> {
        self.burn_all(self.conclusions[derivation.template as usize])
    }

    fn burn_all(&mut self, operations: u64) -> Result<(), Marked> {
        self.left = self.left.saturating_sub(operations);
        if self.has_run_out() { Err(Marked) } else { Ok(()) }
    }
}
