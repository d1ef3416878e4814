//! What a line remembers of one unit's answers: how long they take, and whether any may still be on its way.
//!
//! An answer on a serial line does not say which address it is for. So one that comes after its question was given up
//! looks just like the answer to the next. The first answer after such a silence is therefore not believed, and the unit
//! is asked for nothing until any others have had time to come.

use std::time::Duration;

/// However quick a unit has been, its answer is not overdue before this.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
/// The longest wait for further late answers, once one has come.
const LONGEST_DOUBT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub struct Answers {
    /// The longest that a recent answer took.
    slowest: Duration,
    /// When the last one came.
    pub last: Duration,
    /// When the first of the questions that are still open was asked, and how many they are.
    open: Option<(Duration, u32)>,
    /// Until when answers to questions that were given up may still come.
    pub doubted_until: Option<Duration>,
}

impl Answers {
    pub fn note_question(&mut self, now: Duration) {
        let (since, count) = self.open.unwrap_or((now, 0));
        self.open = Some((since, count.saturating_add(1)));
    }

    /// `asked` is when the last question was. `is_numbered` if an answer says which question it is for, as on TCP.
    pub fn note_answer(&mut self, asked: Duration, now: Duration, is_numbered: bool) {
        (self.last, self.slowest) = (now, (now - asked).max(self.slowest * 15 / 16));
        if let Some((since, count @ 2..)) = self.open.take().filter(|_| !is_numbered) {
            // If this answer is to the first question, each of the others may take as long again, and half more.
            let doubt = ((now - since) * 3 / 2).saturating_mul(count - 1).min(LONGEST_DOUBT);
            self.doubted_until = self.doubted_until.max(Some(now + doubt));
        }
    }

    /// Whether its last question got no answer.
    pub fn is_silent(&self) -> bool {
        self.open.is_some()
    }

    /// After this long, an answer is not waited for at the cost of a fail-safe.
    pub fn overdue_after(&self) -> Duration {
        LEAST_PATIENCE.max(self.slowest * 2)
    }
}
