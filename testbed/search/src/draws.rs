//! Random draws, in the terms that a trial is made of.

use std::ops::Range;
use std::time::Duration;

pub struct Draws(pub fastrand::Rng);

impl Draws {
    pub fn percent(&mut self, percent: u32) -> bool {
        self.0.u32(..100) < percent
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())].clone()
    }

    /// From one of them to `most`.
    pub fn some<T: Clone>(&mut self, choices: &[T], most: usize) -> Vec<T> {
        let count = self.0.usize(1..=most.max(1));
        self.0.choose_multiple(choices.iter().cloned(), count)
    }

    /// Whole milliseconds, so that a trial that is written out reads back the same.
    pub fn ms(&mut self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.0.u64(range))
    }

    pub fn before(&mut self, limit: Duration) -> Duration {
        self.ms(0..limit.as_millis().max(1) as u64)
    }

    /// For the seed of something else.
    pub fn seed(&mut self) -> u64 {
        self.0.u64(..)
    }
}
