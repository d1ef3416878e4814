//! Whether a node's links lose packets in runs, which is how a living neighbour comes to be given up.

use std::ops::Range;

/// One lost packet says nothing of the next, and a longer run is more likely an outage.
const RUN: Range<u32> = 2..8;
/// A run is forgotten after this many packets. Standard links have a tenth as many runs, and harsh ones ten times as many.
const PACKETS_FOR_A_RUN: u32 = 1_000;
const MOST_RUNS_REMEMBERED: u32 = 8;
const RUNS_BY_CHANCE: u32 = 2;

#[derive(Default)]
pub struct Loss {
    /// How many packets must come before every run is forgotten.
    owed: u32,
    noted: u32,
}

impl Loss {
    /// Takes the fates of some packets of one link, in order: whether each came.
    pub fn note(&mut self, fates: impl Iterator<Item = bool>) {
        let mut lost = 0;
        for has_come in fates {
            self.noted = self.noted.saturating_add(1);
            if has_come && RUN.contains(&lost) {
                self.owed = (self.owed + PACKETS_FOR_A_RUN).min(MOST_RUNS_REMEMBERED * PACKETS_FOR_A_RUN);
            }
            (lost, self.owed) = if has_come { (0, self.owed.saturating_sub(1)) } else { (lost + 1, self.owed) };
        }
    }

    /// Whether too few packets have come to show that there are no runs.
    pub fn is_unknown(&self) -> bool {
        self.noted < PACKETS_FOR_A_RUN
    }

    pub fn comes_in_runs(&self) -> bool {
        self.owed > RUNS_BY_CHANCE * PACKETS_FOR_A_RUN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_short_runs_count_and_they_are_forgotten() {
        let after = |run| {
            let mut loss = Loss::default();
            loss.note((0..500).map(|at| at % 100 >= run));
            loss
        };
        assert_eq!([1, 2, 7, 50].map(|run| after(run).comes_in_runs()), [false, true, true, false]);
        let mut loss = after(3);
        loss.note((0..3_000).map(|_| true));
        assert!(!loss.comes_in_runs());
    }
}
