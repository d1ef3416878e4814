//! One connection to a gateway, and what is known of the gateway's clock.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_device::{Channel, DeviceTime, FromDevice, ToDevice};
use poletop_plan::DeviceName;

use crate::outside::Outside;
use crate::time::Floor;
use crate::timing::{SIGN_OF_LIFE, TICK};
use crate::{Action, Instant, LinkId, Route};

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
const OPENING: Duration = Duration::from_secs(5);
/// A link that leaves a ping unanswered this long is made anew.
const DEAD: Duration = Duration::from_secs(3);
const PING_IN_USE: Duration = Duration::from_secs(2);
const PING_IN_RESERVE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Destination {
    pub route: Route,
    /// Set if the connection is this device's alone.
    pub device: Option<DeviceName>,
    /// Its readings can make rows come and go, so each is worth waking up for. Most readings only feed a sum, and
    /// waking up is most of what a reading costs, so those have a connection of their own that is read now and then.
    pub is_watched: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    None,
    /// Kept open by a standby.
    Reserve,
    Holding,
}

pub struct Link {
    pub destination: Destination,
    pub id: Option<LinkId>,
    pub is_open: bool,
    pub heard: Instant,
    /// When to try next, or to give up the attempt.
    deadline: Instant,
    retry: Duration,
    clocks: Option<Clocks>,
    pinged: Instant,
    unanswered_since: Option<Instant>,
    sent: Instant,
    outbox: Vec<ToDevice>,
    /// Every claim that the gateway may still have open. A device knows only its latest, and one that is forgotten on a
    /// standby's connection would tell all the site's hosts for ever that it has a live holder.
    claims: BTreeSet<Channel>,
    /// How many revoked controllers the gateway has been told of on this connection. The list only grows.
    revoked: usize,
    /// As the driver was last told.
    is_prompt: bool,
}

struct Clocks {
    /// For expiries.
    device_by_ours: Floor,
    /// For ages.
    ours_by_device: Floor,
}

impl Link {
    pub fn new(now: Instant, destination: Destination) -> Link {
        Link {
            destination,
            id: None,
            is_open: false,
            heard: now,
            deadline: now,
            retry: FIRST_RETRY,
            clocks: None,
            pinged: now,
            unanswered_since: None,
            sent: now,
            outbox: Vec::new(),
            claims: BTreeSet::new(),
            revoked: 0,
            is_prompt: true,
        }
    }

    pub fn send(&mut self, message: ToDevice) {
        if !self.is_open {
            return;
        }
        match message {
            ToDevice::Claim { channel, .. } => self.claims.insert(channel),
            ToDevice::Release { channel } => self.claims.remove(&channel),
            _ => false,
        };
        self.outbox.push(message);
    }

    pub fn hear(&mut self, now: Instant, message: &FromDevice) {
        self.heard = now;
        if let FromDevice::Closed { channel, .. } | FromDevice::Unknown { channel } = message {
            self.claims.remove(channel);
        }
    }

    pub fn release_all(&mut self) {
        self.outbox.extend(std::mem::take(&mut self.claims).into_iter().map(|channel| ToDevice::Release { channel }));
    }

    /// Replies come in order, so the clocks are known before the answer to anything sent after this.
    pub fn ping(&mut self, now: Instant) {
        if self.is_open {
            self.pinged = now;
            self.unanswered_since.get_or_insert(now);
            self.send(ToDevice::Ping { token: now.0 as u64 });
        }
    }

    pub fn hear_pong(&mut self, now: Instant, token: u64, on_device: DeviceTime) {
        let (sent, on_device) = ((token as i64).min(now.0), on_device.0 as i64);
        let clocks = self.clocks.get_or_insert(Clocks {
            device_by_ours: Floor::new(now.0, on_device),
            ours_by_device: Floor::new(on_device, sent),
        });
        clocks.device_by_ours.observe(now.0, on_device);
        clocks.ours_by_device.observe(on_device, sent);
        self.unanswered_since = Some(self.pinged).filter(|pinged| pinged.0 > sent);
        self.retry = FIRST_RETRY;
        // A slow reply leaves loose bounds, which would cut every lease short until the next.
        if now - Instant(sent) > TICK / 4 {
            self.pinged = self.pinged.min(now + TICK - PING_IN_USE);
        }
    }

    /// Errs early, so that a reading errs old.
    pub fn our_time(&self, on_device: DeviceTime) -> Option<Instant> {
        Some(Instant(self.clocks.as_ref()?.ours_by_device.at(on_device.0 as i64)))
    }

    /// Errs early, so that a lease errs short.
    pub fn device_time(&self, moment: Instant) -> Option<DeviceTime> {
        Some(DeviceTime(self.clocks.as_ref()?.device_by_ours.at(moment.0).max(0) as u64))
    }

    pub fn opened(&mut self, now: Instant) {
        (self.is_open, self.heard) = (true, now);
        self.ping(now);
    }

    pub fn closed(&mut self, now: Instant) {
        let (retry, heard) = ((self.retry * 2).min(LONGEST_RETRY), self.heard);
        *self = Link { retry, heard, deadline: now + self.retry, ..Link::new(now, self.destination.clone()) };
    }

    pub fn close(&mut self, out: &mut Outside) {
        if let Some(link) = self.id {
            out.actions.push_back(Action::CloseLink { link });
        }
        self.closed(out.now);
    }

    /// Whether its id has changed.
    pub fn advance(&mut self, usage: Use, out: &mut Outside) -> bool {
        let before = self.id;
        let has_failed = match self.unanswered_since {
            _ if !self.is_open => before.is_some() && out.due(self.deadline),
            since => since.is_some_and(|since| out.now - since.max(self.heard) > DEAD),
        };
        if before.is_some() && (has_failed || usage == Use::None) {
            self.close(out);
        }
        if self.id.is_none() && usage != Use::None && out.due(self.deadline) {
            let link = LinkId(out.next_number());
            (self.id, self.deadline) = (Some(link), out.now + OPENING);
            out.actions.push_back(Action::OpenLink { link, gateway: self.destination.route.gateway });
        }
        if self.is_open {
            self.flush(usage == Use::Holding, out);
        }
        self.id != before
    }

    fn flush(&mut self, holding: bool, out: &mut Outside) {
        let now = out.now;
        if self.revoked < out.revoked.controllers.len() && self.destination.route.shared {
            self.revoked = out.revoked.controllers.len();
            self.outbox.insert(0, ToDevice::Revoke(out.revoked.clone()));
        }
        // A little early, in a pass that is happening anyway, saves waking up for it.
        if holding && self.outbox.is_empty() && now - self.sent >= TICK * 9 / 10 {
            self.send(ToDevice::Idle);
        }
        let wants_ping = match holding {
            // It rides with something else. Devices that only take setpoints are heard no other way.
            true => !self.outbox.is_empty() && (now - self.pinged >= PING_IN_USE || now - self.heard > TICK),
            false => now - self.pinged >= PING_IN_RESERVE,
        };
        if wants_ping {
            self.ping(now);
        }
        if let Some(link) = self.id.filter(|_| !self.outbox.is_empty()) {
            self.sent = now;
            out.actions.push_back(Action::SendLink { link, messages: std::mem::take(&mut self.outbox) });
        }
        if holding {
            out.due(self.sent + SIGN_OF_LIFE);
        }
        let promptly = self.destination.is_watched || !holding || self.unanswered_since.is_some();
        if let Some(link) = self.id.filter(|_| std::mem::replace(&mut self.is_prompt, promptly) != promptly) {
            out.actions.push_back(Action::Attend { link, promptly });
        }
    }
}
