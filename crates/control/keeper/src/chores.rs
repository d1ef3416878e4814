//! Work that grows with the grid is done on other threads, so that the one which runs Raft is never late.
//!
//! A *chore* is a pure computation, such as compressing a snapshot, with what the keeper then does with its result. Mostly
//! the keeper goes on meanwhile. If order matters it *pauses*, as it does for its disk, and only keeps up its heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_controller::Instant;

use crate::{Action, Keeper};

/// About what a server's core takes, for each byte or item. They only decide where work is done.
pub(crate) mod cost {
    use std::time::Duration;

    pub const DEFLATING: Duration = Duration::from_nanos(15);
    /// For each byte of what is compressed.
    pub const INFLATING: Duration = Duration::from_nanos(20);
    pub const DECODING: Duration = Duration::from_nanos(10);
    pub const ENCODING: Duration = Duration::from_nanos(3);
    /// For each byte of a grid model.
    pub const INDEXING: Duration = Duration::from_nanos(15);
    /// For each request or permit.
    pub const HEARING: Duration = Duration::from_nanos(300);
    pub const GRANTING: Duration = Duration::from_micros(3);
    pub const SEALING: Duration = Duration::from_micros(8);

    pub fn of(count: usize, each: Duration) -> Duration {
        each * u32::try_from(count).unwrap_or(u32::MAX)
    }
}

pub struct Chore {
    /// An estimate, which a simulation can go by.
    pub cost: Duration,
    work: Box<dyn FnOnce() -> Done + Send>,
}

/// The result of a [`Chore`].
pub struct Done {
    ends_a_pause: bool,
    then: Box<dyn FnOnce(&mut Keeper) + Send>,
}

impl Chore {
    /// Anything shorter gains nothing by going to another thread.
    pub const BRIEF: Duration = Duration::from_millis(3);

    pub fn run(self) -> Done {
        (self.work)()
    }
}

pub struct Chores {
    /// The keeper does those that cost no more itself.
    brief: Duration,
    is_paused: bool,
    done: VecDeque<Done>,
    /// While the keeper waits for a large write, it keeps up its heartbeats until then.
    pub beats_until: Option<Instant>,
    /// The cost of all that the keeper has done itself.
    pub effort: Duration,
}

impl Default for Chores {
    fn default() -> Chores {
        Chores {
            brief: Chore::BRIEF,
            is_paused: false,
            done: VecDeque::new(),
            beats_until: None,
            effort: Duration::ZERO,
        }
    }
}

impl Keeper {
    /// The answer to [`Action::Chore`].
    pub fn handle_done(&mut self, done: Done) {
        match done.ends_a_pause {
            true => self.chores.done.push_front(done),
            false => self.chores.done.push_back(done),
        }
    }

    /// So that a test on a small grid meets the orders of events that a large one would.
    pub fn hand_over_every_chore(&mut self) {
        self.chores.brief = Duration::ZERO;
    }

    /// An estimate of the time that this keeper's own thread has spent on chores and on requests for permits.
    pub fn effort(&self) -> Duration {
        self.chores.effort
    }

    /// Anything may have happened by the time of `then`.
    pub(crate) fn chore<T: Send + 'static>(
        &mut self,
        cost: Duration,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Keeper, T) + Send + 'static,
    ) {
        self.begin_chore(false, cost, work, then);
    }

    /// Nothing happens to Raft or the ledger before `then`. It must be the last thing that its caller does to either.
    pub(crate) fn pause_for<T: Send + 'static>(
        &mut self,
        cost: Duration,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Keeper, T) + Send + 'static,
    ) {
        self.begin_chore(true, cost, work, then);
    }

    fn begin_chore<T: Send + 'static>(
        &mut self,
        pauses: bool,
        cost: Duration,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Keeper, T) + Send + 'static,
    ) {
        if self.is_brief(cost) {
            self.chores.effort += cost;
            return then(self, work());
        }
        assert!(!(pauses && self.is_paused()), "a keeper waits for one thing at a time");
        self.chores.is_paused |= pauses;
        let work = Box::new(move || {
            let result = work();
            Done { ends_a_pause: pauses, then: Box::new(move |keeper| then(keeper, result)) }
        });
        self.actions.push_back(Action::Chore(Chore { cost, work }));
    }

    pub(crate) fn is_brief(&self, cost: Duration) -> bool {
        cost <= self.chores.brief
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.chores.is_paused || self.disk.is_busy()
    }

    /// A chore always ends. A write may not, and a keeper whose disk hangs must lose its place.
    pub(crate) fn keeps_beating(&self) -> bool {
        self.chores.is_paused || self.chores.beats_until.is_some_and(|until| self.now < until)
    }

    /// Acts on one result, if there is any that may be acted on now.
    pub(crate) fn finish_chore(&mut self) -> bool {
        let is_paused = self.is_paused();
        let Some(done) = self.chores.done.pop_front_if(|done| done.ends_a_pause || !is_paused) else { return false };
        self.chores.is_paused = false;
        (done.then)(self);
        true
    }
}
