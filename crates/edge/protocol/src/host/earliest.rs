//! The earliest of many times that keep changing, found without looking at them all.

use crate::Instant;

/// A tournament tree. The second half has one time for each index, and each entry before that is the earlier of two.
pub struct Earliest(Vec<Instant>);

impl Earliest {
    /// Each time starts as [`Instant::NEVER`].
    pub fn new(count: usize) -> Earliest {
        Earliest(vec![Instant::NEVER; 2 * count.max(1)])
    }

    pub fn set(&mut self, index: usize, time: Instant) {
        let mut at = self.0.len() / 2 + index;
        let mut time = time;
        while self.0[at] != time {
            self.0[at] = time;
            if at > 1 {
                (at, time) = (at / 2, time.min(self.0[at ^ 1]));
            }
        }
    }

    pub fn time(&self) -> Instant {
        self.0[1]
    }

    /// The index of the earliest time, if that is no later than this.
    pub fn by(&self, time: Instant) -> Option<usize> {
        let (mut at, first) = (1, self.0.len() / 2);
        if self.time() > time {
            return None;
        }
        while at < first {
            at = 2 * at + usize::from(self.0[2 * at] != self.0[at]);
        }
        Some(at - first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_scan() {
        let mut random = fastrand::Rng::with_seed(1);
        for count in 1..20 {
            let (mut tree, mut times) = (Earliest::new(count), vec![Instant::NEVER; count]);
            for _ in 0..200 {
                let (index, time) = (random.usize(..count), Instant(random.i64(0..30)));
                tree.set(index, time);
                times[index] = time;
                let least = *times.iter().min().unwrap();
                assert_eq!((tree.time(), tree.by(least).map(|at| times[at])), (least, Some(least)));
                assert_eq!(tree.by(Instant(least.0 - 1)), None);
            }
        }
    }
}
