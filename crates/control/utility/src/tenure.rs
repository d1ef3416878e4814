//! Whether this process is still the cluster's server.
//!
//! A new server takes the [seat](crate::seat) at the keepers, and then each gateway's sessions, since a host has only one for each
//! name. So the old one is still the server while the leader says so, or while a host answers it that has not refused its session
//! since the leader did. Control then goes on with every keeper down, and a server that is paused or cut off serves nothing.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use poletop_gateway::{Gateway, Instant};

/// For how long either answer counts, from when it was asked for.
const TERM: Duration = Duration::from_secs(4);
/// How long a new server waits for that to have ended at the old one.
pub const HANDOVER: Duration = Duration::from_secs(5);
/// The leader is asked each second. When its word is this old, the hosts are asked too.
const OVERDUE: Duration = Duration::from_millis(1_500);

pub struct Tenure {
    leader: AtomicI64,
    hosts: AtomicI64,
}

/// One gateway's part in it.
#[derive(Default)]
pub struct Canvass {
    pinged: Option<Instant>,
}

impl Tenure {
    pub fn new() -> Tenure {
        Tenure { leader: Instant::LONG_AGO.0.into(), hosts: Instant::LONG_AGO.0.into() }
    }

    pub fn note_leaders_word(&self, asked: Instant) {
        self.leader.fetch_max(asked.0, Relaxed);
    }

    fn leaders_word(&self) -> Instant {
        Instant(self.leader.load(Relaxed))
    }

    pub fn is_held(&self, now: Instant) -> bool {
        now < self.leaders_word().max(Instant(self.hosts.load(Relaxed))) + TERM
    }

    /// Such a gateway must keep quiet, or it would take its sessions back from a successor.
    pub fn may_be_ousted(&self, gateway: &Gateway, now: Instant) -> bool {
        !self.is_held(now) && gateway.hosts_heard().any(|[_, refused]| refused > Some(self.leaders_word()))
    }
}

impl Canvass {
    /// Call it each second, after reading all that has arrived.
    pub fn ask(&mut self, tenure: &Tenure, gateway: &mut Gateway, now: Instant) {
        if now - tenure.leaders_word() >= OVERDUE {
            gateway.ping_hosts(now);
            self.pinged = Some(now);
        }
    }

    pub fn listen(&mut self, tenure: &Tenure, gateway: &Gateway) {
        let vouches = |[heard, refused]: [_; 2], pinged| heard > Some(pinged) && refused < Some(tenure.leaders_word());
        if let Some(pinged) = self.pinged.take_if(|&mut pinged| gateway.hosts_heard().any(|it| vouches(it, pinged))) {
            tenure.hosts.fetch_max(pinged.0, Relaxed);
        }
    }
}
