//! Tries again what nobody will ask for twice: making the plan that is saved, and ending a fact.
//!
//! That is only after a job that was cut short, as by a stalled compiler or a lack of memory. One that the compiler has
//! refused would be refused again, and waits for the next change.

use std::time::Duration;

use poletop_controller::Instant;

use crate::Keeper;

/// The wait doubles with each failure in a row, so that operators' changes get their turn.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Retry {
    wait: Duration,
    due: Option<Instant>,
}

impl Retry {
    /// Takes the outcome of such a job.
    pub fn note(&mut self, now: Instant, was_cut_short: bool) {
        if was_cut_short {
            self.wait = (2 * self.wait).clamp(FIRST_WAIT, LONGEST_WAIT);
            self.due = Some(now + self.wait);
        } else if self.due.is_none() {
            self.wait = Duration::ZERO;
        }
    }
}

impl Keeper {
    pub(super) fn retry_when_due(&mut self) {
        if self.desk.job.is_none() && self.desk.retry.due.take_if(|due| *due <= self.now).is_some() {
            self.desk.lifetimes.try_again();
            self.desk.publishing.try_again();
        }
    }
}
