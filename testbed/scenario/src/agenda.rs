//! Events that are yet to happen, in order of time. Those at one time happen in the order that they were added.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct Agenda<E> {
    /// Each event's time, its number, and its place in `events`. Events are large, so only these are moved about.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: slab::Slab<E>,
    added: u64,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Agenda { order: BinaryHeap::new(), events: slab::Slab::new(), added: 0 }
    }
}

impl<E> Agenda<E> {
    /// The time is kept in whole microseconds.
    pub fn add(&mut self, at: Duration, event: E) {
        self.added += 1;
        let micros = at.as_micros().try_into().unwrap_or(u64::MAX);
        self.order.push(Reverse((micros, self.added, self.events.insert(event))));
    }

    pub fn next_time(&self) -> Option<Duration> {
        self.order.peek().map(|Reverse((micros, ..))| Duration::from_micros(*micros))
    }

    /// The first event with its time, if that is no later than `limit`.
    pub fn pop_by(&mut self, limit: Duration) -> Option<(Duration, E)> {
        let at = self.next_time().filter(|&at| at <= limit)?;
        self.order.pop().map(|Reverse((.., place))| (at, self.events.remove(place)))
    }
}
