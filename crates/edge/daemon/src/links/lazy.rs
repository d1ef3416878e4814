//! The links whose readings can wait. They are looked at when the thread is awake anyway, and seldom wake it.

use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry};

const SOONEST: Duration = Duration::from_millis(25);
const LATEST: Duration = Duration::from_millis(45);

pub struct Lazy {
    poll: Poll,
    events: Events,
    looked: Option<Instant>,
    pub is_in_use: bool,
}

impl Lazy {
    pub fn new() -> io::Result<Lazy> {
        Ok(Lazy { poll: Poll::new()?, events: Events::with_capacity(4_096), looked: None, is_in_use: false })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.looked.map(|looked| looked + LATEST)
    }

    pub fn look(&mut self, now: Instant, must: bool) -> Option<&Events> {
        if !self.is_in_use || !must && self.looked.is_some_and(|looked| now < looked + SOONEST) {
            return None;
        }
        self.looked = Some(now);
        self.poll.poll(&mut self.events, Some(Duration::ZERO)).ok()?;
        Some(&self.events)
    }
}
