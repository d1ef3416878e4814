//! Which of its writes a client has come to, by what it reads back. There is no I/O here.
//!
//! A device that shows the newest value may have it from an earlier write, with another value still to come between the two.
//! So what it shows is put down to the earliest write that could explain it.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::evidence::Taken;
use poletop_plan::overrides::LIMIT;

use super::holding::{PATIENCE, is_near};

const MOST_KEPT: usize = 256;

/// Of one output.
#[derive(Default)]
pub struct Backlog {
    /// From the one that the device was last seen with. Each has another value than the one before, and when it was sent.
    writes: VecDeque<(Taken, Duration)>,
    /// The value of the write before those.
    left: Option<Number>,
    /// What was last read back, and since when.
    shown: Option<(Number, Duration)>,
    /// By when the client had read them all.
    read: Option<Duration>,
}

impl Backlog {
    pub fn note_sent(&mut self, write: Taken, now: Duration) {
        match self.writes.back_mut().filter(|(last, _)| last.value == write.value) {
            Some((last, _)) => *last = write,
            None => {
                self.writes.push_back((write, now));
                self.read = None;
                self.go_on_to(self.writes.len().saturating_sub(MOST_KEPT));
            }
        }
    }

    pub fn note_read(&mut self, now: Duration) {
        self.read.get_or_insert(now);
    }

    /// The newest, if the client has read it.
    pub fn last_read(&self) -> Option<Taken> {
        self.read.and(self.writes.back()).map(|&(write, _)| write)
    }

    pub fn is_empty(&self) -> bool {
        self.writes.len() <= 1
    }

    pub fn shown(&self) -> Option<Number> {
        self.shown.map(|(value, _)| value)
    }

    fn go_on_to(&mut self, place: usize) {
        self.left = self.writes.drain(..place).next_back().map(|(write, _)| write.value).or(self.left);
    }

    /// The write that this read-back is of, if any, and the time as of which it speaks: before any later write was sent.
    pub fn place(&mut self, output: &str, held: Number, at: Duration) -> (Option<Taken>, Duration) {
        let unmoved = self.shown.filter(|&(last, _)| is_near(held, last));
        let (_, since) = *self.shown.insert(unmoved.unwrap_or((held, at)));
        // Whatever it has read, it has by now carried out or passed over.
        if self.read.is_some_and(|read| at >= read.max(since) + PATIENCE) {
            self.go_on_to(self.writes.len().saturating_sub(1));
        }
        let explains = |&(write, sent): &(Taken, Duration)| sent <= at && is_near(held, write.value);
        let before = |next: Option<&(Taken, Duration)>| {
            next.map_or(at, |&(_, sent)| at.min(sent.saturating_sub(Duration::from_nanos(1))))
        };
        match self.writes.iter().position(explains) {
            Some(1..) if unmoved.is_some() => (None, before(self.writes.front())),
            Some(first) => {
                let alike = self.writes.iter().skip(first + 1).take_while(|it| explains(it)).count();
                self.go_on_to(first + alike);
                (Some(self.writes[0].0), before(self.writes.get(1)))
            }
            None if self.writes.len() > 2 && self.read.is_none() => (None, before(self.writes.get(1))),
            None => {
                // A limit may be held lower, since the device may have no more to give.
                let is_its_most =
                    |wanted| output == LIMIT && held < wanted && !self.left.is_some_and(|it| is_near(held, it));
                let newest = self.writes.back().filter(|&&(_, sent)| sent <= at);
                (newest.map(|&(it, _)| if is_its_most(it.value) { it } else { Taken { value: held, ..it } }), at)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It was sent these, one each second from 1 s on, and has shown the first.
    fn sent(values: &[f64]) -> Backlog {
        let mut backlog = Backlog::default();
        for (version, &value) in (1..).zip(values) {
            backlog.note_sent(Taken { version, value: Number::from_f64(value) }, Duration::from_secs(version));
            if version == 1 {
                shows(&mut backlog, value, 1);
            }
        }
        backlog
    }

    fn shows(backlog: &mut Backlog, kw: f64, second: u64) -> Option<(u64, f64)> {
        let (taken, _) = backlog.place(LIMIT, Number::from_f64(kw), Duration::from_secs(second));
        taken.map(|it| (it.version, it.value.to_f64()))
    }

    #[test]
    fn a_value_is_put_down_to_the_earliest_write_that_could_explain_it() {
        let mut backlog = sent(&[0.0, 5.0, 0.0]);
        assert_eq!([0.0, 5.0, 0.0].map(|kw| shows(&mut backlog, kw, 9)), [(1, 0.0), (2, 5.0), (3, 0.0)].map(Some));
    }

    #[test]
    fn a_write_that_was_never_seen_is_passed_over_only_when_all_have_long_been_read() {
        let mut backlog = sent(&[0.0, 5.0, 0.0]);
        assert_eq!(shows(&mut backlog, 0.0, 60), Some((1, 0.0)));
        backlog.note_read(Duration::from_secs(60));
        assert_eq!([61, 62].map(|second| shows(&mut backlog, 0.0, second)), [(1, 0.0), (3, 0.0)].map(Some));
    }

    #[test]
    fn a_limit_may_be_held_lower_but_not_at_the_one_before() {
        for (held, taken) in [(5.0, 7.0), (2.0, 2.0), (8.0, 8.0)] {
            let mut backlog = sent(&[2.0, 7.0]);
            backlog.note_read(Duration::from_secs(2));
            assert_eq!(shows(&mut backlog, held, 9), Some((2, taken)));
        }
    }
}
