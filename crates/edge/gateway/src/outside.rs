//! All that the pieces of a gateway share: the time, the links to controllers, the disk, and what is to be done.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use poletop_part::Node;
use poletop_plan::Memory;
use poletop_plan::write::OwnTimer;
use poletop_plan::{Band, DeviceName, Word};
use poletop_protocol::edge::Post;
use poletop_protocol::link::Links;

use crate::timekeeping::Timekeeping;
use crate::{Action, Counters, Instant, Saved, Trace};

/// A save that has not been confirmed is asked for again after this long.
const SAVE_AGAIN: Duration = Duration::from_secs(2);

pub struct Outside {
    pub name: Arc<str>,
    pub now: Instant,
    /// When the gateway must next be advanced.
    pub wake: Instant,
    pub time: Timekeeping,
    /// Whether the overrides need a new permit.
    pub awaits_the_leader: bool,
    /// That of the latest permit of this start.
    pub permit_number: Option<u64>,
    /// As the drivers have said. In a simulation every device has one.
    pub own_timers: BTreeMap<DeviceName, OwnTimer>,
    pub presumes_own_timers: bool,
    pub links: Links,
    pub memory: Memory,
    pub disk: Disk,
    pub actions: VecDeque<Action>,
    pub counters: Counters,
    /// See [`Gateway::distort_bands`](crate::Gateway::distort_bands).
    pub distortion: Option<fn(Word, Band) -> Band>,
    is_tracing: bool,
}

/// What should be on the disk. Each change makes a new edition.
#[derive(Clone, Debug)]
pub struct Disk {
    saved: Saved,
    edition: u64,
    /// The last that has a change which anything must wait for.
    needed: u64,
    /// The last edition that the driver was asked to save, and when.
    asked: (u64, Instant),
    synced: u64,
}

impl Disk {
    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    /// Gives the edition that will have the change.
    pub fn change(&mut self, change: impl FnOnce(&mut Saved)) -> u64 {
        self.hint(change);
        self.needed = self.edition;
        self.needed
    }

    /// A change that may be lost, and so holds nothing up while the disk is full.
    pub fn hint(&mut self, change: impl FnOnce(&mut Saved)) {
        change(&mut self.saved);
        self.edition += 1;
    }

    pub fn edition(&self) -> u64 {
        self.edition
    }

    /// The edition of the last change, hints aside.
    pub fn needed(&self) -> u64 {
        self.needed
    }

    pub fn note_synced(&mut self, edition: u64) {
        self.synced = self.synced.max(edition);
    }

    pub fn has_synced(&self, edition: u64) -> bool {
        self.synced >= edition
    }
}

impl Outside {
    pub fn new(now: Instant, name: Arc<str>, links: Links, saved: Saved, memory: Memory, is_tracing: bool) -> Outside {
        let disk = Disk { saved, edition: 0, needed: 0, asked: (0, now), synced: 0 };
        Outside {
            name,
            now,
            wake: now,
            time: Timekeeping::NEW,
            awaits_the_leader: false,
            permit_number: None,
            own_timers: BTreeMap::new(),
            presumes_own_timers: false,
            links,
            memory,
            disk,
            actions: VecDeque::new(),
            counters: Counters::default(),
            distortion: None,
            is_tracing,
        }
    }

    /// Has the gateway advanced again by this time.
    pub fn wake_by(&mut self, time: Instant) {
        self.wake = self.wake.min(time);
    }

    /// If that time has not come, the gateway is woken when it does.
    pub fn has_come(&mut self, time: Instant) -> bool {
        self.wake_by(if self.now < time { time } else { Instant::NEVER });
        self.now >= time
    }

    pub fn save_if_due(&mut self) {
        let disk = &mut self.disk;
        if disk.has_synced(disk.edition) {
            return;
        }
        if disk.asked.0 < disk.edition || self.now - disk.asked.1 >= SAVE_AGAIN {
            disk.asked = (disk.edition, self.now);
            self.actions.push_back(Action::Save { edition: disk.edition, saved: Box::new(disk.saved.clone()) });
        }
        self.wake_by(self.disk.asked.1 + SAVE_AGAIN);
    }

    pub fn notice(&mut self, text: String) {
        self.actions.push_back(Action::Notice(text));
    }

    pub fn trace(&mut self, event: impl FnOnce() -> Trace) {
        if self.is_tracing {
            self.actions.push_back(Action::Trace(event()));
        }
    }
}

impl Node for Outside {
    fn now(&self) -> Instant {
        self.now
    }

    fn next_number(&mut self) -> u64 {
        self.links.next_number()
    }

    fn name_of(&self, id: u64) -> u64 {
        self.links.name_of(id)
    }

    fn trace(&mut self, event: impl FnOnce() -> Trace) {
        Outside::trace(self, event);
    }

    fn note_malformed(&mut self) {
        self.counters.malformed += 1;
    }
}
