//! All that the pieces of a controller share: the time, the peers, and what is to be done.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use poletop_plan::{ControllerId, Revocation};

use crate::inspect::Capture;
use crate::pace::Pace;
use crate::peers::Peers;
use crate::timing::{LATE, QUIET, SIGN_OF_LIFE};
use crate::wire::Message;
use crate::{Action, Config, Counters, Instant, Trace};

pub struct Outside {
    pub me: ControllerId,
    pub now: Instant,
    /// Counts ticks; set only in the pass that a tick begins.
    pub tick: Option<u64>,
    pub pace: Pace,
    /// The earliest deadline that this pass has met.
    pub wake: Instant,
    pub peers: Peers,
    pub actions: VecDeque<Action>,
    pub counters: Counters,
    pub tracing: bool,
    /// There are signs that a newer slice exists.
    pub behind: bool,
    /// This controller was lately held up, and until then does not hold silence against others.
    pub shaken_until: Instant,
    /// This controller lately heard others and was not heard, and until then takes no site from a live holder.
    pub unheard_until: Instant,
    /// Of the controllers whose sites this one may host, those that do not hold their own.
    pub away: BTreeSet<ControllerId>,
    pub numbered: u64,
    /// Those whose revocations `stock` has checked.
    pub revoked: Revocation,
    pub capture: Capture,
}

impl Outside {
    pub fn new(now: Instant, config: &Config) -> Outside {
        Outside {
            me: config.id,
            now,
            tick: None,
            pace: Pace::USUAL,
            wake: now,
            peers: Peers::new(config.id, config.boot),
            actions: VecDeque::new(),
            counters: Counters::default(),
            tracing: config.trace,
            behind: false,
            shaken_until: now,
            unheard_until: now,
            away: BTreeSet::new(),
            numbered: 0,
            revoked: Revocation::default(),
            capture: Capture::new(config.id, config.boot),
        }
    }

    /// Whether the deadline has come; if not, there will be a pass when it does. This is the only kind of timer.
    pub fn due(&mut self, deadline: Instant) -> bool {
        if deadline > self.now {
            self.wake = self.wake.min(deadline);
        }
        deadline <= self.now
    }

    /// Of those that `work` meets. They count for the whole pass as well.
    pub fn earliest_deadline_of(&mut self, work: impl FnOnce(&mut Outside)) -> Instant {
        let others = std::mem::replace(&mut self.wake, Instant(i64::MAX));
        work(self);
        let earliest = self.wake;
        self.wake = earliest.min(others);
        earliest
    }

    /// A holder that was as late would have seemed gone to its devices.
    pub fn note_lateness(&mut self, late: Duration) {
        if late > QUIET - SIGN_OF_LIFE {
            self.shaken_until = self.now + QUIET;
        }
    }

    pub fn hears_anybody(&self) -> bool {
        self.peers.heard_any.is_some_and(|at| self.now - at < self.pace.between_frames() + LATE)
    }

    /// One counter serves the whole boot, so a site that leaves and comes back never repeats a number.
    pub fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }

    pub fn send(&mut self, to: ControllerId, message: Message) {
        self.send_copies(to, message, false);
    }

    pub fn send_copies(&mut self, to: ControllerId, message: Message, twice: bool) {
        if message.is_frame() && to != self.me {
            self.counters.frames_out += 1 + u64::from(twice);
        }
        self.peers.queue(self.now, to, message, twice);
    }

    pub fn notice(&mut self, text: String) {
        self.actions.push_back(Action::Notice(text));
    }

    pub fn trace(&mut self, event: impl FnOnce() -> Trace) {
        if self.tracing {
            self.actions.push_back(Action::Trace(event()));
        }
    }
}
