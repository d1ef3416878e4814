//! How a test says that a bug is open, and how bad it may be.
//!
//! Such a test is called `known_issue_…`. It passes while the bug shows, and fails once that has gone or has grown:
//!
//! ```
//! # let seconds = 20.0;
//! poletop_known::Issue { measure: "seconds to start", right: 10.0, worst: 25.0 }.is(seconds);
//! ```

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use rayon::prelude::*;

pub struct Issue {
    /// What is counted. More is worse.
    pub measure: &'static str,
    /// The most that it would be without the bug.
    pub right: f64,
    /// The most that it may be while the bug is open. Lower it as things improve, and never raise it.
    pub worst: f64,
}

impl Issue {
    #[track_caller]
    pub fn is(&self, found: f64) {
        let Issue { measure, right, worst } = *self;
        println!("{measure}: {found}, of at most {worst}");
        assert!(found <= worst, "this known issue has got worse. {measure}: {found}, and at most {worst} before");
        assert!(
            found > right,
            "this known issue has gone. {measure}: {found}. Make it a plain test, and delete its row"
        );
    }

    /// For what is measured by counting.
    #[track_caller]
    pub fn counts(&self, found: usize) {
        self.is(found as f64);
    }

    /// For a bug that needs luck. This plays the `fewest` draws, and then more until one shows it. The bound is on their mean, so it
    /// holds both how often the bug shows and how badly.
    ///
    /// Draws are played side by side. Those after the last that is needed do not count, so the number of cores changes nothing.
    #[track_caller]
    pub fn is_on_average<Draw: Send>(
        &self,
        fewest: usize,
        draws: impl IntoIterator<Item = Draw>,
        measure: impl Fn(Draw) -> f64 + Sync,
    ) {
        let mut draws = draws.into_iter();
        let batches = std::iter::once(fewest).chain(std::iter::repeat(rayon::current_num_threads()));
        let batches = batches.map(|size| Vec::from_iter(draws.by_ref().take(size))).take_while(|it| !it.is_empty());
        let play = |draw| catch_unwind(AssertUnwindSafe(|| measure(draw)));
        let mut found = Vec::new();
        for played in batches.flat_map(|batch| batch.into_par_iter().map(play).collect::<Vec<_>>()) {
            found.push(played.unwrap_or_else(|panic| resume_unwind(panic)).max(self.right));
            if found.len() >= fewest && found.iter().any(|&it| it > self.right) {
                break;
            }
        }
        println!("{} in each draw: {found:?}", self.measure);
        self.is(self.right + found.iter().map(|it| it - self.right).sum::<f64>() / found.len() as f64);
    }
}

#[cfg(test)]
mod tests {
    use std::convert::identity;

    use super::Issue;

    const LATE: Issue = Issue { measure: "late writes", right: 1.0, worst: 3.0 };

    fn fails(test: fn()) -> bool {
        std::panic::catch_unwind(test).is_err()
    }

    #[test]
    fn an_issue_passes_only_between_its_bounds() {
        assert!(!fails(|| LATE.counts(2)) && !fails(|| LATE.counts(3)));
        assert!(fails(|| LATE.counts(1)) && fails(|| LATE.counts(4)) && fails(|| LATE.is(f64::NAN)));
    }

    #[test]
    fn draws_go_on_until_one_shows_it_and_their_mean_is_bounded() {
        assert!(!fails(|| LATE.is_on_average(2, [0.0, 1.0, 7.0, 99.0], identity)));
        assert!(fails(|| LATE.is_on_average(2, [0.0, 1.0, 7.1], identity)));
        assert!(fails(|| LATE.is_on_average(2, [2.0, 5.0], identity)));
        assert!(fails(|| LATE.is_on_average(2, [1.0; 9], identity)) && fails(|| LATE.is_on_average(2, [], identity)));
    }

    #[test]
    fn a_draw_that_panics_counts_only_if_it_is_needed() {
        assert!(!fails(|| LATE.is_on_average(1, [Some(0.0), Some(3.0), None], Option::unwrap)));
        assert!(fails(|| LATE.is_on_average(1, [Some(0.0), None, Some(3.0)], Option::unwrap)));
    }
}
