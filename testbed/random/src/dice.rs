//! Seeded choices.

use std::ops::RangeInclusive;

pub struct Dice(fastrand::Rng);

impl Dice {
    /// Each `purpose` draws differently from one seed.
    pub fn new(purpose: &str, seed: u64) -> Dice {
        let stir = |state: u64, byte: u8| fastrand::Rng::with_seed(state ^ u64::from(byte)).u64(..);
        Dice(fastrand::Rng::with_seed(purpose.bytes().fold(seed, stir)))
    }

    /// Draws 32 bits whatever the machine's word, so that a seed means the same on a board.
    pub fn within(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.u32(*range.start() as u32..=*range.end() as u32) as usize
    }

    pub fn percent(&mut self, percent: usize) -> bool {
        self.within(1..=100) <= percent
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.within(0..=items.len() - 1)].clone()
    }

    pub fn any<T: Clone>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items: Vec<T> = items.into_iter().collect();
        (!items.is_empty()).then(|| self.pick(&items))
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).for_each(|last| items.swap(last, self.within(0..=last)));
    }

    /// Mostly one of a few small whole numbers, so that equal readings and ties are common.
    pub fn amount(&mut self) -> String {
        match self.percent(70) {
            true => self.within(0..=3).to_string(),
            false => format!("{}.{:06}", self.within(0..=3), self.within(0..=999_999)),
        }
    }
}
