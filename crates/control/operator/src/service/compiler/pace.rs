//! How long each job may take, so that whatever is saved can be compiled again from nothing, as after a restart.
//!
//! A process keeps its plan, and compiles only what a change touches. So many changes, each of them quick, could add up to a
//! plan that takes too long as a whole. The whole takes no longer than all that the process has done since it last made the
//! whole. Once that is more than a change is allowed, the change is judged again by a new process.

use std::time::Duration;

use poletop_keeper::Work;

/// However the saved plan came to be too slow, as on a weaker board, it must be made in the end.
const MOST_PATIENCE: u32 = 64;
/// A job that takes under this share of the deadline is not counted. Nearly all of that is spent on making again what was
/// there, and a steady stream of facts would otherwise stop every few minutes for a whole compile.
const SLIGHT: u32 = 100;

pub struct Pace {
    deadline: Duration,
    /// By the present process, on its last whole plan and its jobs since.
    spent: Duration,
    /// Doubles each time that the saved plan takes too long.
    patience: u32,
}

/// One try at a job.
pub struct Attempt {
    pub is_afresh: bool,
    pub limit: Duration,
}

impl Pace {
    pub fn new(deadline: Duration) -> Pace {
        Pace { deadline, spent: Duration::ZERO, patience: 1 }
    }

    /// `attempt` gives its outcome and how long it took. An error means that its process has ended.
    pub fn run<T, E>(
        &mut self,
        work: Work,
        made_the_whole: impl Fn(&T) -> bool,
        mut attempt: impl FnMut(Attempt) -> (Result<T, E>, Duration),
    ) -> Result<T, E> {
        let limit = self.limit(work);
        let (mut outcome, mut took) = attempt(Attempt { is_afresh: false, limit });
        if outcome.as_ref().is_ok_and(made_the_whole) {
            self.spent = Duration::ZERO;
        } else if outcome.is_ok() && took < self.deadline / SLIGHT {
            return outcome;
        }
        if outcome.is_ok() && self.spent + took > limit && matches!(work, Work::PutFile | Work::Put | Work::Delete) {
            self.spent = Duration::ZERO;
            (outcome, took) = attempt(Attempt { is_afresh: true, limit });
        }
        self.spent = if outcome.is_ok() { self.spent + took } else { Duration::ZERO };
        if work == Work::Saved && took >= limit {
            self.patience = MOST_PATIENCE.min(2 * self.patience);
        }
        outcome
    }

    /// Each kind has room beyond the one before, so that a plan which is at one limit can still be mended on a busy board.
    fn limit(&self, work: Work) -> Duration {
        match work {
            Work::NewProgram => self.deadline,
            Work::PutFile => 2 * self.deadline,
            Work::Put => 4 * self.deadline,
            Work::Delete => 5 * self.deadline * self.patience,
            Work::Upkeep | Work::Saved => 6 * self.deadline * self.patience,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A keeper whose plan takes a second for each row that its process has not yet compiled.
    struct Board {
        pace: Pace,
        saved: u32,
        compiled: u32,
    }

    impl Board {
        fn started_with(saved: u32) -> Board {
            Board { pace: Pace::new(10 * SECOND), saved, compiled: 0 }
        }

        fn does(&mut self, work: Work, rows: u32) -> bool {
            let outcome = self.pace.run(
                work,
                |()| false,
                |Attempt { is_afresh, limit }| {
                    let takes = SECOND * rows.saturating_sub(if is_afresh { 0 } else { self.compiled });
                    self.compiled = if takes <= limit { rows } else { 0 };
                    (if takes <= limit { Ok(()) } else { Err(()) }, takes.min(limit))
                },
            );
            outcome.inspect(|()| self.saved = rows).is_ok()
        }
    }

    #[test]
    fn quick_puts_never_add_up_to_a_plan_that_cannot_be_made_after_a_restart() {
        let mut board = Board::started_with(0);
        (0..100).for_each(|_| _ = board.does(Work::PutFile, board.saved + 3));
        assert_eq!(board.saved, 18);
        (0..100).for_each(|_| _ = board.does(Work::Put, board.saved + 1));
        assert_eq!(board.saved, 40);
        for work in [Work::Saved, Work::Upkeep, Work::Delete] {
            assert!(Board::started_with(40).does(work, 40));
        }
    }

    #[test]
    fn neither_a_stream_of_slight_puts_nor_many_whole_plans_cost_a_compile_from_nothing() {
        let mut pace = Pace::new(10 * SECOND);
        for (is_whole, takes) in
            [(false, SECOND / 200), (true, 8 * SECOND)]
                .repeat(100)
                .into_iter()
                .chain(vec![(false, SECOND / 200); 20_000])
        {
            let attempt = |Attempt { is_afresh, .. }| (if is_afresh { Err(()) } else { Ok(()) }, takes);
            assert!(pace.run(Work::Put, |()| is_whole, attempt).is_ok());
        }
    }

    #[test]
    fn a_saved_plan_that_is_too_slow_is_made_in_the_end_and_can_then_be_changed() {
        let mut board = Board::started_with(200);
        assert_eq!([(); 3].map(|()| board.does(Work::Saved, 200)), [false, false, true]);
        assert!(board.does(Work::Delete, 199));
    }
}
