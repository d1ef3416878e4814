//! Bounds the time and the memory of one pass, whatever the circuit and its rows.
//!
//! The compiler's circuits end, and it refuses those that would take too long. But a thief can seal an endless cycle, and
//! a controller that is stuck in one could never take the slice that replaces it. So a step that finds the fuel used up
//! gives a mark, as for a fault, and whatever depends on it fails safe.

use poletop_plan::{Circuit, Derivation, Formula, Memory, Template};

use crate::derive::Marked;

/// In operations, such as a comparison or a product. So many take about a second, and no lease outlasts two such passes.
const FULL: u64 = 200_000_000;
/// What a word of a cell counts for. So a pass cannot fill more than 50 MB, however much is spare.
const WORD: u64 = 32;

/// The memory that must be spare for each word of a cell: to sort it, to send it, and for its band.
const BYTES_PER_WORD: usize = 64;

pub struct Fuel {
    left: u64,
    memory: Memory,
    /// How many more the step that is running has room for.
    words_left: usize,
    /// By template, the operations to conclude one binding.
    conclusions: Vec<u64>,
}

impl Fuel {
    pub fn new(circuit: &Circuit, memory: Memory) -> Fuel {
        let conclusion = |template: &Template| 1 + template.formulas().map(Formula::size).sum::<u64>();
        Fuel {
            left: FULL,
            memory,
            words_left: 0,
            conclusions: circuit.templates.iter().map(|template| conclusion(template)).collect(),
        }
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

    pub fn has_room_for(&self, words: usize) -> bool {
        words <= self.memory.spare() / BYTES_PER_WORD
    }

    pub fn begin_step(&mut self) {
        self.words_left = self.memory.spare() / BYTES_PER_WORD;
    }

    /// For words that are needed only for a moment. If the step has no room for them, the fuel is used up.
    pub fn borrow_words(&mut self, words: usize) -> Result<(), Marked> {
        self.burn_all(if words > self.words_left { u64::MAX } else { 0 })
    }

    pub fn burn_for_words(&mut self, words: usize) -> Result<(), Marked> {
        self.borrow_words(words)?;
        self.words_left -= words;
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
