//! Keeps a slow device's time for its measurements. There is no I/O here.
//!
//! A sample is dated by the measurement before its own, and stands until the one after. So whatever else is asked between three
//! measurements adds to its age. Such a request goes only if there is *room* for it, and there always is for one after two
//! measurements in a row. A device that takes 300 ms is thus asked measurement, measurement, other, and its samples reach 1.2 s.

use std::time::Duration;

/// Other requests may make a sample this old. That leaves a slow sensor's reading time for one stumble.
const OLDEST: Duration = Duration::from_millis(1_200);
/// No order of requests keeps the samples of a device that would need longer than this.
pub const HOPELESS: Duration = Duration::from_millis(1_500);
/// Once the last sample is this old there is nothing to keep fresh.
const NO_SAMPLES: Duration = Duration::from_secs(3);
/// The most requests that it takes to write one output.
const REQUESTS_IN_A_WRITE: u32 = 3;

#[derive(Clone, Copy, Default)]
pub struct Cadence {
    /// When the last two measurements began, the older first.
    began: [Duration; 2],
    /// How many other requests came between them, and how many have come since.
    others: [u32; 2],
    /// How many requests the last one took.
    requests: u32,
    /// The date of the last samples, and whether they were dated by the poll before theirs.
    sampled: Option<(Duration, bool)>,
}

impl Cadence {
    pub fn note_request(&mut self) {
        self.others[1] = self.others[1].saturating_add(1);
    }

    pub fn begin_measurement(&mut self, now: Duration) {
        (self.began, self.others) = ([self.began[1], now], [self.others[1], 0]);
    }

    pub fn end_measurement(&mut self) {
        self.requests = std::mem::take(&mut self.others[1]);
    }

    /// When the last measurement began.
    pub fn began(&self) -> Duration {
        self.began[1]
    }

    pub fn note_samples(&mut self, taken: Duration, are_dated_by_the_poll_before: bool) {
        self.sampled = Some((taken, are_dated_by_the_poll_before));
    }

    /// A poll that fails stops no write.
    pub fn note_failure(&mut self) {
        self.sampled = None;
    }

    /// For how many measurements a sample stands, counting those that date it. `None` if there is none to keep fresh.
    fn span(&self, answer: Duration, now: Duration) -> Option<u32> {
        let span =
            self.sampled.filter(|&(at, _)| now < at + NO_SAMPLES).map(|(_, is_earlier)| 2 + u32::from(is_earlier));
        span.filter(|span| answer * self.requests * *span < HOPELESS)
    }

    /// How many other requests may go before the next measurement, if each takes this long.
    pub fn room(&self, answer: Duration, now: Duration) -> u32 {
        let Some((span, (taken, _))) = self.span(answer, now).zip(self.sampled) else { return u32::MAX };
        let first = 3 - span as usize;
        let spare = (taken + OLDEST).saturating_sub(now + answer * self.requests);
        how_many(answer, spare).max(self.others[first..].iter().all(|&others| others == 0).into())
    }

    /// How long each request of a write takes in all, with the measurements that must come between them.
    pub fn time_for_a_write(&self, answer: Duration, now: Duration) -> Duration {
        let Some(span) = self.span(answer, now) else { return answer };
        let room = how_many(answer, OLDEST).saturating_sub(span * self.requests).max(1);
        if room < REQUESTS_IN_A_WRITE { answer * (room + (span - 1) * self.requests) / room } else { answer }
    }
}

/// Whether samples stay fresh, with one other request, if a measurement takes so many that each take this long.
pub fn can_afford(requests: u32, answer: Duration) -> bool {
    answer * (3 * requests + 1) <= OLDEST + OLDEST / 8
}

fn how_many(each: Duration, all: Duration) -> u32 {
    all.as_micros().checked_div(each.as_micros()).and_then(|count| count.try_into().ok()).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// There is always something else to ask. Gives the greatest age of a sample, and how many other requests went in a minute.
    fn drive(answer_ms: u64) -> (u128, u32) {
        let (answer, mut cadence) = (Duration::from_millis(answer_ms), Cadence::default());
        let (mut now, mut began, mut others) = (Duration::ZERO, Vec::new(), 0);
        while now < Duration::from_secs(60) {
            began.push(now);
            cadence.begin_measurement(now);
            cadence.note_request();
            now += answer;
            cadence.end_measurement();
            cadence.note_samples(cadence.began[0], true);
            for _ in 0..100 {
                if cadence.room(answer, now) > 0 {
                    cadence.note_request();
                    (now, others) = (now + answer, others + 1);
                }
            }
        }
        (began.windows(3).skip(2).map(|it| (it[2] + answer - it[0]).as_millis()).max().unwrap(), others)
    }

    #[test]
    fn other_requests_go_on_and_make_no_sample_too_old() {
        for answer_ms in (10..=300).step_by(10) {
            let (oldest_ms, others) = drive(answer_ms);
            assert!(oldest_ms <= 1_200 && others >= 60, "{answer_ms} ms: {oldest_ms} ms old, with {others} others");
        }
    }

    #[test]
    fn a_device_that_is_too_slow_for_any_order_is_not_kept_from_its_writes() {
        let mut cadence = Cadence { requests: 1, others: [1, 1], ..Cadence::default() };
        cadence.note_samples(Duration::ZERO, true);
        assert_eq!(cadence.room(Duration::from_millis(600), Duration::from_secs(1)), u32::MAX);
    }
}
