//! Simulated time, and all that is yet to happen in it.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::time::Duration;

use poletop_record::Time;

use crate::board::{Incarnation, KeeperInput};
use crate::transport::{Arrival, Packet, TransferId};

pub enum Event {
    /// A board's timer. It may have been set for another time since.
    Wake(usize),
    /// At the receiver's modem, which may have a queue.
    Reached(Packet),
    Delivered(Packet),
    /// A bulk message's sender looks at what is still missing.
    Round(TransferId),
    /// A bulk message from another region, whose last segment came in the window before.
    Whole(Incarnation, Arrival),
    Keeper(Incarnation, Box<KeeperInput>),
}

#[derive(Default)]
pub struct Agenda {
    pub now: Time,
    entries: BinaryHeap<Entry>,
    added: u64,
}

struct Entry {
    /// Events at one time happen in the order that they were added.
    rank: Reverse<(Time, u64)>,
    event: Event,
}

impl Agenda {
    pub fn at(&mut self, time: Time, event: Event) {
        self.added += 1;
        self.entries.push(Entry { rank: Reverse((time.max(self.now), self.added)), event });
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    pub fn next_time(&self) -> Option<Time> {
        self.entries.peek().map(|entry| entry.rank.0.0)
    }

    pub fn pop_due(&mut self) -> Option<Event> {
        self.next_time().filter(|&time| time <= self.now)?;
        self.entries.pop().map(|entry| entry.event)
    }

    /// The time as the link model takes it.
    pub fn elapsed(&self) -> Duration {
        self.now - Time(0)
    }
}

impl Ord for Entry {
    fn cmp(&self, other: &Entry) -> Ordering {
        self.rank.cmp(&other.rank)
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Entry) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Entry) -> bool {
        self.rank == other.rank
    }
}

impl Eq for Entry {}
