//! The last few seconds of whatever a timer could depend on, which every frame carries beside its present.
//!
//! A frame replaces the one before, so a reading that lasted one tick may never have been sent. `hot(I) for 3 s` must not
//! miss it. So a gateway keeps its recent readings too, each part runs the timers' rules on every one of them, and a
//! timer's gateway learns since when its atom has held. Nobody but the gateways remembers anything, so a lost frame, a
//! failover and a deploy all have the usual repair: the next frame.

use std::time::Duration;

use poletop_plan::Rows;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::Instant;
use crate::timing::{REMEMBERED, TICK};

/// No reading has more than three moments begin within this long.
pub const THREE_MOMENTS: Duration = Duration::from_millis(120);
/// So this many are enough to reach back, and no list is longer.
pub const MOST_MOMENTS: usize = 108;
/// What steadily noisy readings come to, and so what the compiler allows for.
const USUAL_MOMENTS: usize = 20;
/// Dating on standard links can put changes that are closer than this in the wrong order.
const CLOSE: Duration = Duration::from_millis(60);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Past {
    /// No timer depends on this edge.
    #[default]
    Untimed,
    /// Going up, by lane.
    Choices(Vec<Moments>),
    /// Going down. With each moment, by lane: which moment of the receiver's choice it answers.
    Answers(Moments, Vec<Picks>),
}

/// The time for which a timer's atom has held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    pub since: Since,
    /// Whether the atom was seen to be false just before. If not, nothing is known of that time.
    pub follows_a_dip: bool,
}

/// A time for which one timed field has had the row that its moments show, whatever the frame's older or lacking readings would say.
/// It may have had others too. So a timer need not wait for a meter that could not break its atom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// Its place in the frame.
    pub field: u32,
    /// `None` if it joins up with the time of which all is known.
    pub from: Option<Since>,
    pub until: Since,
    /// How the row's true values may differ.
    pub may_fall: bool,
    pub may_rise: bool,
}

/// A place in each of several lists of moments. Nothing is known of one that is beyond the end of its list.
pub type Picks = SmallVec<[u8; 8]>;

/// What the timed cells of an edge held from some time until the next moment. All other cells are empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub since: Since,
    pub rows: Rows,
}

/// Newest first, beginning with the present.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Differences", into = "Differences")]
pub struct Moments(pub Vec<Moment>);

/// On the wire each word is its difference from the moment before, which is small.
#[derive(Serialize, Deserialize)]
struct Differences(Vec<Moment>);

/// A time, in milliseconds after the frame's [`oldest`](crate::Frame::oldest), so that it crosses links as that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since(i32);

impl Since {
    /// It is rounded up.
    pub fn new(time: Instant, oldest: Instant) -> Since {
        let millis = (time.0.saturating_sub(oldest.0).saturating_add(999)).div_euclid(1_000);
        Since(millis.clamp(i32::MIN.into(), i32::MAX.into()) as i32)
    }

    pub fn time(self, oldest: Instant) -> Instant {
        Instant(oldest.0 + i64::from(self.0) * 1_000)
    }
}

impl Past {
    /// Those of one lane of a frame that goes up.
    pub fn of_lane(&self, lane: usize) -> &[Moment] {
        match self {
            Past::Choices(lanes) => lanes.get(lane).map_or(&[], |moments| &moments.0),
            _ => &[],
        }
    }

    /// In words, with any other item as one.
    pub fn size(&self) -> usize {
        let of_moment = |moment: &Moment| 1 + moment.rows.words.len() + moment.rows.shape.len();
        let of_moments = |moments: &Moments| 1 + moments.0.iter().map(of_moment).sum::<usize>();
        match self {
            Past::Untimed => 0,
            Past::Choices(lanes) => lanes.iter().map(of_moments).sum(),
            Past::Answers(moments, picks) => of_moments(moments) + picks.iter().map(|it| 1 + it.len()).sum::<usize>(),
        }
    }
}

/// One moment of each of several sources.
#[derive(Debug, PartialEq)]
pub struct Cut {
    /// When the last of them began.
    pub since: Instant,
    pub picks: Picks,
}

/// Steps back through several sources together, from the present to [`REMEMBERED`] ago. Each source is the times at which
/// its moments began, newest first.
///
/// No moment of any source is skipped. If they have changed seldom, they step in the order in which they did. Otherwise those that
/// changed within a tick of each other step together, so there are hardly more cuts than the busiest one has moments.
pub fn line_up(sources: &[Vec<Instant>], now: Instant) -> Vec<Cut> {
    let in_order = step_back(sources, now, CLOSE, USUAL_MOMENTS + 1);
    if in_order.len() <= USUAL_MOMENTS { in_order } else { step_back(sources, now, TOGETHER, MOST_MOMENTS) }
}

fn step_back(sources: &[Vec<Instant>], now: Instant, together: Duration, most: usize) -> Vec<Cut> {
    let (horizon, mut cuts) = (now - REMEMBERED, Vec::new());
    let mut picks: Picks = smallvec![0; sources.len()];
    while cuts.len() < most {
        let began = |(source, &pick): (&Vec<Instant>, &u8)| source.get(usize::from(pick)).copied();
        let Some(since) = sources.iter().zip(&picks).filter_map(began).max() else { break };
        cuts.push(Cut { since: since.max(horizon), picks: picks.clone() });
        if since <= horizon {
            break;
        }
        for (source, pick) in sources.iter().zip(&mut picks) {
            *pick += u8::from(began((source, pick)).is_some_and(|began| began > horizon && since - began < together));
        }
    }
    cuts
}

/// A little under a tick, so that samples which come on time are never taken for one.
pub const TOGETHER: Duration = TICK.saturating_sub(Duration::from_millis(20));

impl From<Moments> for Differences {
    fn from(Moments(mut moments): Moments) -> Differences {
        (1..moments.len()).rev().for_each(|at| combine(&mut moments, at, i64::wrapping_sub));
        moments.iter_mut().for_each(|moment| moment.rows.pack_if_shorter());
        Differences(moments)
    }
}

impl From<Differences> for Moments {
    fn from(Differences(mut moments): Differences) -> Moments {
        (1..moments.len()).for_each(|at| combine(&mut moments, at, i64::wrapping_add));
        Moments(moments)
    }
}

fn combine(moments: &mut [Moment], at: usize, operation: fn(i64, i64) -> i64) {
    let [before, moment] = &mut moments[at - 1..=at] else { unreachable!("the range has two") };
    if before.rows.shape == moment.rows.shape {
        moment.rows.words.iter_mut().zip(&before.rows.words).for_each(|(word, &other)| *word = operation(*word, other));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_moment_of_every_source_is_in_some_cut_however_they_are_spaced() {
        let (mut dice, now) = (fastrand::Rng::with_seed(1), Instant(0));
        for _ in 0..1_000 {
            let source = |_| {
                let mut times = vec![now - Duration::from_millis(dice.u64(..1_500))];
                let slowest = dice.u64(100..600);
                while times[times.len() - 1] > now - REMEMBERED {
                    let next = times[times.len() - 1] - Duration::from_millis(dice.u64(..slowest));
                    times.push(times.len().checked_sub(2).map_or(next, |at| next.min(times[at] - TOGETHER)));
                }
                times
            };
            let sources: Vec<_> = (0..6).map(source).collect();
            let cuts = line_up(&sources, now);
            assert_eq!(cuts[cuts.len() - 1].since, now - REMEMBERED);
            for (at, source) in sources.iter().enumerate() {
                let mut picks = Vec::from_iter(cuts.iter().map(|cut| usize::from(cut.picks[at])));
                assert!(cuts.iter().zip(&picks).all(|(cut, &pick)| source[pick] <= cut.since));
                picks.dedup();
                assert_eq!(picks, Vec::from_iter(0..source.len()));
            }
        }
    }

    #[test]
    fn the_past_reaches_back_though_sensors_change_as_often_as_they_may() {
        let (mut dice, now) = (fastrand::Rng::with_seed(1), Instant(0));
        let mut fastest = |_| {
            let mut times = Vec::from_iter((0..3).map(|_| now - Duration::from_millis(dice.u64(..120))));
            times.sort_by(|one, other| other.cmp(one));
            (0..102).for_each(|at| times.push(times[at] - THREE_MOMENTS));
            times
        };
        for _ in 0..1_000 {
            let mut of_gateway = |_| {
                let cuts = line_up(&Vec::from_iter((0..5).map(&mut fastest)), now);
                Vec::from_iter(cuts.iter().map(|cut| cut.since))
            };
            let cuts = line_up(&Vec::from_iter((0..5).map(&mut of_gateway)), now);
            assert_eq!(cuts[cuts.len() - 1].since, now - REMEMBERED);
        }
    }

    /// One reading falls 1.1 s ago, and another rises 100 ms later. Each changes this often besides.
    fn has_the_moment_between(period: Duration) -> bool {
        let now = Instant(0);
        let changing = |ago| {
            let around = (-20..20).map(|step| Instant(now.0 - ago - step * period.as_micros() as i64));
            Vec::from_iter(around.filter(|&time| time <= now))
        };
        let (fell, rose) = (changing(1_100_000), changing(1_000_000));
        let is_between = |cut: &Cut| {
            fell[usize::from(cut.picks[0])] == Instant(-1_100_000)
                && rose[usize::from(cut.picks[1])] < Instant(-1_000_000)
        };
        line_up(&[fell.clone(), rose.clone()], now).iter().any(is_between)
    }

    #[test]
    fn a_timer_sees_a_short_dip_between_two_readings_that_seldom_change() {
        assert!(has_the_moment_between(Duration::from_secs(1)));
    }

    #[test]
    fn known_issue_a_timer_sees_a_short_dip_between_two_noisy_readings() {
        let missed = (1..=5).filter(|&ticks| !has_the_moment_between(TICK * ticks));
        poletop_known::Issue {
            measure: "periods of one to five ticks with which it is missed",
            right: 0.0,
            worst: 1.0,
        }
        .counts(missed.count());
    }

    #[test]
    fn moments_come_back_exactly() {
        let moment = |(at, words): (i32, &[i64])| {
            let mut rows = Rows::of_shape(words.len() % 2);
            rows.push(words.iter().copied());
            Moment { since: Since(-at), rows }
        };
        let words: [&[i64]; 5] = [&[5, i64::MIN], &[6, i64::MAX], &[1], &[2, 3, 4], &[]];
        let moments = Moments((0..).zip(words).map(moment).collect());
        assert_eq!(postcard::from_bytes(&crate::message::encode(&moments)), Ok(moments));
    }
}
