//! The clock that facts' lifetimes run on.
//!
//! It is the leader's monotonic clock, which followers copy and carry on. A calendar is read only to bridge the time
//! for which every keeper was off, and then each board's against itself: they need not agree, and most must be wrong
//! in the same way to matter.

use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::schedule::EARLIEST_CALENDAR_S;
use serde::{Deserialize, Serialize};

/// A calendar that has gained or lost more than this since the last mark has been stepped.
const STEP: Duration = Duration::from_millis(500);
/// A follower's crystal may be faster than its leader's, so it carries one word of the time on only for so much of the leader's.
const CARRIED_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// Nothing to go by.
    Unset,
    /// The last mark on the disk, and what the calendar has gained since.
    Calendar,
    Leader,
}

/// A time that has surely come, and what the calendar would have read then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub time: Duration,
    pub wall: Duration,
}

pub struct Clock {
    pub time: Duration,
    pub source: Source,
    pub wall: Duration,
    /// The time is surely no earlier.
    floor: Duration,
    read_at: Instant,
    /// What it was last set to.
    last_set: Duration,
    /// That of the leader whose word it last took.
    term: u64,
    /// A calendar that had gone back at the start was not set. This is the least that a sound one would read, until it catches up.
    least_wall: Option<Duration>,
    /// The last mark to go to the disk.
    written: Option<Mark>,
}

impl Clock {
    pub fn new(now: Instant, wall: Duration, mark: Option<Mark>) -> Clock {
        let floor = mark.map_or(Duration::ZERO, |mark| mark.time);
        let then = mark.map(|mark| mark.wall).filter(|it| it.as_secs() >= EARLIEST_CALENDAR_S as u64);
        let (off, least_wall) = (wall.saturating_sub(then.unwrap_or(wall)), then.filter(|&then| wall < then));
        let source = if mark.is_some() { Source::Calendar } else { Source::Unset };
        let time = floor.saturating_add(off);
        Clock { time, source, wall, floor, read_at: now, last_set: floor, term: 0, least_wall, written: mark }
    }

    pub fn advance(&mut self, now: Instant, wall: Duration) {
        self.time = self.time.saturating_add(now - self.read_at);
        self.floor = self.floor.saturating_add(now - self.read_at);
        self.least_wall = self.least_wall.map(|it| it.saturating_add(now - self.read_at)).filter(|&it| wall < it);
        (self.read_at, self.wall) = (now, wall);
    }

    /// What the calendar added at the start stays a guess, which the others can still outvote after another restart.
    fn mark(&self) -> Option<Mark> {
        let wall = self.least_wall.unwrap_or(self.wall).saturating_sub(self.time.saturating_sub(self.floor));
        (self.source != Source::Unset).then_some(Mark { time: self.floor, wall })
    }

    pub fn mark_to_write(&mut self) -> Option<Mark> {
        self.written = self.mark();
        self.written
    }

    /// Whether a restart would take a step of the calendar for time spent switched off.
    pub fn needs_new_mark(&self) -> bool {
        self.written.zip(self.mark()).is_some_and(|(old, new)| {
            old.time.saturating_add(new.wall).abs_diff(new.time.saturating_add(old.wall)) > STEP
        })
    }

    pub fn set(&mut self, time: Duration) {
        (self.time, self.floor, self.last_set, self.source) = (time, time, time, Source::Leader);
    }

    /// The leader's time has grown stale on its way, so the highest that has lately been heard is the best.
    /// A new leader's may be far earlier, if its clock has stood still, and the ends that it logs are by that.
    pub fn follow(&mut self, term: u64, time: Duration) {
        let is_new = std::mem::replace(&mut self.term, term) != term || self.source != Source::Leader;
        if is_new || time >= self.time.min(self.last_set.saturating_add(CARRIED_FOR)) {
            self.set(time);
        }
    }

    /// Sets the clock of a new era from those of its founders. In doubt, a fact lasts longer.
    ///
    /// Gives the time that has passed unseen by this keeper and its disk.
    pub fn settle(&mut self, clocks: &[(Source, Duration)]) -> Duration {
        let floor = self.floor;
        let from = |source| clocks.iter().filter(move |clock| clock.0 == source).map(|clock| clock.1);
        let mut guesses: Vec<Duration> = from(Source::Calendar).collect();
        guesses.sort();
        let median = guesses.get(guesses.len().saturating_sub(1) / 2).copied();
        self.set(from(Source::Leader).max().or(median).unwrap_or_default().max(floor));
        self.time - floor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_takes_a_new_leaders_time_though_that_is_earlier() {
        let mut clock = Clock::new(Instant(0), Duration::ZERO, None);
        clock.follow(1, Duration::from_secs(100));
        clock.follow(2, Duration::from_secs(80));
        assert_eq!(clock.time, Duration::from_secs(80));
    }

    #[test]
    fn a_calendar_that_was_not_set_counts_no_time() {
        let [today, hour] = [1_800_000_000, 3_600].map(Duration::from_secs);
        for (first, unset, off) in
            [(today, hour, hour), (today, today - 900 * hour, hour), (hour, hour, Duration::ZERO)]
        {
            let mut clock = Clock::new(Instant(0), unset, Some(Mark { time: Duration::ZERO, wall: first }));
            assert_eq!(Clock::new(Instant(0), today + hour, clock.mark_to_write()).time, off);
        }
    }

    #[test]
    fn a_follower_with_a_fast_crystal_does_not_run_away_from_its_leader_and_is_not_set_back_by_old_news() {
        let mut clock = Clock::new(Instant(0), Duration::ZERO, None);
        for time in (0..72_000).map(|tick| Duration::from_millis(100 * tick)) {
            clock.advance(Instant(0) + time + time / 5_000, Duration::ZERO);
            clock.follow(1, time);
            clock.follow(1, time / 2);
            assert!((time..time + Duration::from_millis(1)).contains(&clock.time), "{:?} at {time:?}", clock.time);
        }
    }
}
