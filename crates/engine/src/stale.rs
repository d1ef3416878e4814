//! Keeps track of which steps of the up pass must run again.

use poletop_plan::{Circuit, Derivation};
use smallvec::SmallVec;

pub struct Stale {
    /// By cell: the steps that read it. A cycle is known by its first step.
    readers: Vec<SmallVec<[u32; 4]>>,
    steps: Vec<bool>,
}

impl Stale {
    pub fn new(circuit: &Circuit, cells: usize) -> Stale {
        let mut readers = vec![SmallVec::new(); cells];
        let mut cycle = 0..0;
        for (step, at) in circuit.up.iter().zip(0..) {
            if !cycle.contains(&at) {
                cycle = at..at + step.cycle;
            }
            for cell in step.derivations.iter().flat_map(Derivation::reads).chain(step.shares.iter().copied()) {
                if readers[cell as usize].last() != Some(&cycle.start) {
                    readers[cell as usize].push(cycle.start);
                }
            }
        }
        Stale { readers, steps: vec![true; circuit.up.len()] }
    }

    pub fn changed(&mut self, cell: usize) {
        self.readers[cell].iter().for_each(|&step| self.steps[step as usize] = true);
    }

    pub fn is_stale(&self, step: usize) -> bool {
        self.steps[step]
    }

    pub fn clear(&mut self) {
        self.steps.fill(false);
    }
}
