//! A set of stretches of time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// Each from its start to its end, in order, with gaps between them. One that is still open ends at [`Time::NEVER`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(Vec<(Time, Time)>);

impl Spans {
    pub const NONE: Spans = Spans(Vec::new());

    /// None that is there already may begin after `to`.
    pub fn add(&mut self, mut from: Time, mut to: Time) {
        while let Some(last) = self.0.pop_if(|last| last.1 >= from) {
            (from, to) = (from.min(last.0), to.max(last.1));
        }
        self.0.push((from, to));
    }

    /// Ends the last one, if it is open.
    pub fn close(&mut self, now: Time) {
        if let Some((from, to @ Time::NEVER)) = self.0.last_mut() {
            *to = now.max(*from);
        }
    }

    pub fn last_end(&self) -> Option<Time> {
        self.0.last().map(|&(_, to)| to)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Time, Time)> {
        self.0.iter().copied()
    }

    pub fn contains(&self, at: Time) -> bool {
        self.overlaps(at, at)
    }

    /// Whether any of them meets this stretch.
    pub fn overlaps(&self, from: Time, to: Time) -> bool {
        self.0.get(self.0.partition_point(|&(_, end)| end < from)).is_some_and(|&(start, _)| start <= to)
    }

    pub fn with(&self, others: &Spans) -> Spans {
        self.iter().chain(others.iter()).collect()
    }

    /// What is left of these stretches without them.
    pub fn outside(&self, stretches: &[(Time, Time)]) -> Vec<(Time, Time)> {
        let mut left = Vec::new();
        for &(mut from, to) in stretches {
            for (start, end) in self.iter().take_while(|&(start, _)| start < to) {
                left.extend((from < start).then_some((from, start)));
                from = from.max(end);
            }
            left.extend((from < to).then_some((from, to)));
        }
        left
    }

    /// How much of this stretch is in none of them.
    pub fn time_outside(&self, from: Time, to: Time) -> Duration {
        (to - from) - self.iter().map(|(start, end)| end.min(to) - start.max(from)).sum()
    }
}

/// In any order.
impl FromIterator<(Time, Time)> for Spans {
    fn from_iter<T: IntoIterator<Item = (Time, Time)>>(stretches: T) -> Spans {
        let (mut stretches, mut spans) = (Vec::from_iter(stretches), Spans::default());
        stretches.sort_unstable();
        stretches.into_iter().for_each(|(from, to)| spans.add(from, to));
        spans
    }
}
