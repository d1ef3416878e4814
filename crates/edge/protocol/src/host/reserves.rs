//! Only the next twin is sent every move. The *reserves*, which come after it, are sent a busy child's frames twice a second.
//!
//! They are needed only if two hosts fail together, and a busy child soon finds that out for itself.

use std::collections::BTreeSet;

use super::table::Table;
use crate::Instant;
use crate::timing::{PACE, RETRY, TICK};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Audience {
    /// The next twin, and any that are better than this host.
    Seconds,
    Reserves,
}

pub struct Reserves {
    waiting: BTreeSet<usize>,
    /// By place: the id of the frame that they were last sent, and its oldest reading.
    sent: Vec<(u64, Instant)>,
    sent_at: Instant,
    /// Whether something is waiting that must not.
    is_pressed: bool,
    /// When one of them last showed that it is at work. It must then be sent everything.
    at_work: Instant,
}

impl Reserves {
    pub fn new(children: usize) -> Reserves {
        let sent = vec![(0, Instant::LONG_AGO); children];
        Reserves {
            waiting: BTreeSet::new(),
            sent,
            sent_at: Instant::LONG_AGO,
            is_pressed: false,
            at_work: Instant::LONG_AGO,
        }
    }

    pub fn hear_one_at_work(&mut self, now: Instant) {
        self.at_work = now;
    }

    /// These have just gone to the next twin. A calm child's frame does not wait, since the last is about to be too old.
    pub fn add(&mut self, places: &[usize], table: &Table, is_pressed: bool, now: Instant) {
        self.is_pressed |= is_pressed || now - self.at_work < RETRY;
        for (place, heard) in places.iter().filter_map(|&place| Some((place, table.held(place)?))) {
            let (id, oldest) = self.sent[place];
            if heard.frame.id != id {
                self.waiting.insert(place);
                self.is_pressed |= heard.frame.oldest - oldest > RETRY + 2 * TICK;
            }
        }
    }

    pub fn next_batch(&self) -> Instant {
        if self.sent_at - self.at_work < RETRY { self.sent_at } else { self.sent_at + RETRY }
    }

    /// Their batch goes with one of the next twin's, if there is one in time.
    pub fn due(&self) -> Instant {
        if self.waiting.is_empty() {
            Instant::NEVER
        } else if self.sent_at < self.at_work {
            self.at_work
        } else {
            self.next_batch() + PACE
        }
    }

    /// The places whose frames bring them up to date, if it is time for that.
    pub fn take(&mut self, table: &Table, now: Instant) -> Option<Vec<usize>> {
        if !std::mem::take(&mut self.is_pressed) && !self.waiting.is_empty() && now < self.next_batch() {
            return None;
        }
        let places = Vec::from_iter(std::mem::take(&mut self.waiting));
        for &place in &places {
            if let Some(heard) = table.heard_directly(place) {
                (self.sent[place], self.sent_at) = ((heard.frame.id, heard.frame.oldest), now);
            }
        }
        Some(places)
    }
}
