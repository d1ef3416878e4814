//! Dates a poll by when its registers were last seen to change.
//!
//! Modbus has no timestamps, and a logger goes on answering from its cache after the inverter behind it has died. But
//! live measurements flicker in their last digits. So registers that changed between two polls were measured after the
//! first of them, and registers that did not change say nothing new: the last sample stands, and grows old.

use std::ops::Range;
use std::time::Duration;

/// A device that has shown no change at these ages may measure once a second. It is watched, so that its next measurement is
/// dated closely and seen soon.
const MEASUREMENT_DUE: Range<Duration> = Duration::from_millis(650)..Duration::from_millis(1_500);

/// Registers that keep changing while a device is measuring.
#[derive(Default)]
pub struct Signs {
    pub words: Vec<u16>,
    /// For each, whether it was read after some value.
    pub are_late: Vec<bool>,
    /// The addresses that they were read from, if those can change. Signs from elsewhere differ, and show no life by that.
    pub origin: Vec<Range<u16>>,
    /// Measurements that may be stored a moment after the signs. A change in them is news, though it shows no life.
    pub others: Vec<u16>,
}

impl Signs {
    pub fn late_if(self, are_all_late: bool) -> Signs {
        Signs { are_late: self.are_late.iter().map(|&is_late| is_late || are_all_late).collect(), ..self }
    }
}

pub struct Freshness {
    /// For this long after a change, the device is trusted to answer with new measurements.
    steady: Duration,
    origin: Vec<Range<u16>>,
    last_poll: Option<(Duration, Vec<u16>)>,
    /// The earliest that the registers can last have changed, or else when they were first read.
    changed: Duration,
    has_changed: bool,
    /// When the poll began that last saw them change.
    change_seen: Duration,
    /// The date of a change that was seen too late in the last poll to vouch for all of that.
    owed: Option<Duration>,
    /// The date of the last samples, and the [other measurements](Signs::others) in those.
    last_given: Option<(Duration, Vec<u16>)>,
}

impl Freshness {
    pub fn new(steady: Duration) -> Freshness {
        Freshness {
            steady,
            origin: Vec::new(),
            last_poll: None,
            changed: Duration::ZERO,
            has_changed: false,
            change_seen: Duration::ZERO,
            owed: None,
            last_given: None,
        }
    }

    /// The time that the samples of a poll begun at `asked` may claim, or `None` if they must be dropped.
    pub fn date_poll(&mut self, asked: Duration, mut signs: Signs) -> Option<Duration> {
        let others = std::mem::take(&mut signs.others);
        let date = self.date_by_signs(asked, signs)?;
        self.last_given = Some((date, others));
        Some(date)
    }

    /// For a poll that has no date of its own: that of the last samples, if it has other measurements than they had. So those
    /// are put right, and count for no longer.
    pub fn date_amendment(&mut self, others: Vec<u16>) -> Option<Duration> {
        let (date, last) = self.last_given.as_mut().filter(|(_, last)| *last != others)?;
        *last = others;
        Some(*date)
    }

    /// A change vouches only for what is read after it, which may be the next poll.
    fn date_by_signs(&mut self, asked: Duration, Signs { words, are_late, origin, .. }: Signs) -> Option<Duration> {
        if origin != self.origin {
            *self = Freshness { origin, ..Freshness::new(self.steady) };
        }
        let is_late = |(_, last): &(_, Vec<u16>)| {
            *last != words
                && last.iter().zip(&words).zip(&are_late).all(|((last, word), &is_late)| is_late || last == word)
        };
        let is_late = self.last_poll.as_ref().is_some_and(is_late) && !self.is_trusted(asked);
        let (date, owed) = (self.date(asked, words), self.owed.take());
        if is_late {
            self.owed = Some(self.changed);
            return owed;
        }
        // A poll that vouches for nothing leaves the debt.
        self.owed = owed.filter(|_| !are_late.contains(&false));
        date.or(owed)
    }

    /// After a poll that began at `asked` and has given nothing new.
    pub fn expects_a_measurement(&self, asked: Duration) -> bool {
        self.has_changed && MEASUREMENT_DUE.contains(&self.unchanged_for(asked))
    }

    /// Whether unchanged registers count as new measurements.
    pub fn is_trusted(&self, now: Duration) -> bool {
        self.has_changed && self.unchanged_for(now) < self.steady
    }

    /// When it last showed that it is measuring.
    pub fn last_alive(&self, now: Duration) -> Duration {
        if self.is_trusted(now) { now } else { self.change_seen }
    }

    fn date(&mut self, asked: Duration, registers: Vec<u16>) -> Option<Duration> {
        let is_same = self.last_poll.as_ref().is_some_and(|(_, last)| *last == registers);
        let last_asked = self.last_poll.replace((asked, registers)).map(|(last_asked, _)| last_asked);
        if !is_same {
            // The change may have come just after the last poll. What the first poll finds may have stood still for any time.
            (self.changed, self.has_changed) = (last_asked.unwrap_or(asked), last_asked.is_some());
            self.change_seen = if self.has_changed { asked } else { Duration::ZERO };
        }
        if self.is_trusted(asked) { Some(asked) } else { last_asked.filter(|_| !is_same) }
    }

    pub fn unchanged_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls one register once a second.
    fn dates(steady_s: u64, registers: [u16; 6]) -> Vec<Option<u64>> {
        let mut freshness = Freshness::new(Duration::from_secs(steady_s));
        let date = |(at, register)| freshness.date(Duration::from_secs(at), vec![register]).map(|at| at.as_secs());
        (0..).zip(registers).map(date).collect()
    }

    #[test]
    fn a_change_is_dated_by_the_poll_before_it_and_a_repeat_is_dropped() {
        assert_eq!(dates(0, [7, 8, 8, 8, 9, 7]), [None, Some(0), None, None, Some(3), Some(4)]);
    }

    #[test]
    fn a_change_that_is_seen_after_some_values_were_read_dates_only_the_next_poll() {
        let mut freshness = Freshness::new(Duration::ZERO);
        let polls = [[1, 1], [1, 1], [1, 2], [1, 2], [1, 2], [1, 3], [1, 4], [2, 5]];
        let date = |(at, words): (u64, [u16; 2])| {
            freshness
                .date_poll(
                    Duration::from_secs(at),
                    Signs { words: words.into(), are_late: vec![false, true], ..Signs::default() },
                )
                .map(|at| at.as_secs())
        };
        let dates: Vec<_> = (0..).zip(polls).map(date).collect();
        assert_eq!(dates, [None, None, None, Some(1), None, None, Some(4), Some(6)]);
    }

    #[test]
    fn a_change_is_kept_through_any_number_of_polls_that_give_too_little() {
        let mut freshness = Freshness::new(Duration::ZERO);
        let date = |(at, (word, is_late))| {
            freshness
                .date_poll(
                    Duration::from_secs(at),
                    Signs { words: vec![word], are_late: vec![is_late], ..Signs::default() },
                )
                .map(|at| at.as_secs())
        };
        let dates: Vec<_> = (0..).zip([(1, false), (2, true), (2, true), (2, false), (2, false)]).map(date).collect();
        assert_eq!(dates[3..], [Some(0), None]);
    }

    #[test]
    fn a_steady_device_is_believed_for_a_while_after_a_change_and_not_before_one() {
        assert_eq!(dates(2, [7, 7, 7, 7, 9, 9]), [None, None, None, None, Some(4), None]);
        assert_eq!(dates(3, [6, 7, 7, 7, 7, 9]), [None, Some(1), Some(2), None, None, Some(5)]);
    }

    #[test]
    fn a_change_that_may_have_come_early_in_an_outage_is_not_fresh_after_it() {
        let (mut freshness, second) = (Freshness::new(Duration::from_secs(5)), Duration::from_secs);
        let dates = [(0, 1), (1, 2), (16, 3), (17, 3)].map(|(at, register)| freshness.date(second(at), vec![register]));
        assert_eq!(dates, [None, Some(second(1)), Some(second(1)), None]);
    }
}
