//! When a host that does not hold a site should take it.
//!
//! A missed heartbeat only makes a standby look. The site's devices settle it: they know whether the holder is still
//! talking to them, and whether it says that it is in touch with its tree. A standby displaces a live holder only if it
//! would do better, so two claimants cannot take turns. A wrong decision costs time and nothing else, since the fence at
//! the device keeps it to one writer.

use std::time::Duration;

use poletop_device::Holder;
use poletop_plan::{ControllerId, SiteId, Slice};

use super::OUT_OF_TOUCH;
use super::inquiry::{Inquiry, Share, Testimony};
use crate::Instant;
use crate::devices::Devices;
use crate::outside::Outside;
use crate::timing::{HASTE, HOME_FIRST, LATE, NO_WITNESS, SETTLE, STAGGER, SUSPICION};
use crate::wire::Health;

/// Beyond this many neighbours, a site's traffic may be too much for a pole's link.
const POLE_CARRIES: usize = 8;

pub struct Standby {
    since: Instant,
    /// The latest heartbeat from a holder that can hear its devices, and from any holder.
    heard_well: Option<Instant>,
    heard: Option<(ControllerId, Instant)>,
    /// How long after the latest the next is overdue.
    overdue_after: Duration,
    is_holder_stranded: bool,
    /// Since when the holder's heartbeats have come without a break.
    unbroken_since: Instant,
    /// Before this, a live holder is left alone.
    pub settled_at: Instant,
    inquiry: Option<Inquiry>,
}

/// Why a host looks into taking the site.
enum Motive {
    /// The holder's heartbeat is overdue.
    Silence,
    /// The holder cannot reach its tree, or may not be able to carry it.
    Rescue,
    /// The holder is well, but this is the site's home.
    Homecoming,
}

impl Standby {
    pub fn new(now: Instant, settled_at: Instant) -> Standby {
        Standby {
            since: now,
            heard_well: None,
            heard: None,
            overdue_after: SUSPICION,
            is_holder_stranded: false,
            unbroken_since: now,
            settled_at,
            inquiry: None,
        }
    }

    /// For a holder that has just given way.
    pub fn behind_a_holder(now: Instant, settled_at: Instant) -> Standby {
        Standby { heard_well: Some(now), ..Standby::new(now, settled_at) }
    }

    pub fn hear_heartbeat(&mut self, now: Instant, from: ControllerId, health: Health, next_in: Duration) {
        self.overdue_after = (next_in + LATE).min(SUSPICION);
        if now - self.heard.map_or(self.since, |(_, at)| at) > SUSPICION * 2 {
            self.unbroken_since = now;
        }
        self.heard = Some((from, now));
        self.is_holder_stranded = health == Health::Stranded;
        if health != Health::Blind {
            self.heard_well = Some(now);
        }
    }

    pub fn hear_witness(&mut self, now: Instant, holder: Option<Holder>) {
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.hear_witness(now, holder));
    }

    pub fn hear_found(&mut self, neighbour: SiteId) {
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.hear_found(neighbour));
    }

    pub fn has_witnessed(&self, now: Instant) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| !matches!(inquiry.testimony(now), Testimony::Nothing))
    }

    pub fn should_take_over(&mut self, slice: &Slice, devices: &mut Devices, out: &mut Outside) -> bool {
        let inquiry = self.inquiry.take();
        let Some(motive) = self.motive(slice, out) else { return false };
        let mut inquiry = inquiry.unwrap_or_else(|| Inquiry::new(out.now));
        if let Testimony::Alive(holder) = inquiry.testimony(out.now) {
            out.behind |= holder.claimant.revision > slice.label.revision;
        }
        let verdict = match motive {
            Motive::Silence => self.should_replace(&mut inquiry, slice, devices, out),
            Motive::Rescue => should_relieve(&mut inquiry, Share::Half, slice, devices, out),
            Motive::Homecoming => should_relieve(&mut inquiry, Share::All, slice, devices, out),
        };
        if !verdict {
            inquiry.ask(slice, devices, out);
        }
        self.inquiry = Some(inquiry);
        verdict
    }

    fn motive(&self, slice: &Slice, out: &mut Outside) -> Option<Motive> {
        if is_first(slice, out) && self.is_held_by_last_resort(slice, out.now) && out.due(self.settled_at - HASTE) {
            return Some(Motive::Rescue);
        }
        let holder = self.heard.map(|(holder, _)| holder);
        let ahead = slice.label.hosts.iter().take_while(|&&host| host != out.me).filter(|&&host| Some(host) != holder);
        let overdue =
            self.heard_well.map_or(self.since, |heard| heard + self.overdue_after) + STAGGER * ahead.count() as u32;
        if out.due(overdue) {
            return Some(Motive::Silence);
        }
        if self.is_holder_stranded && out.due(self.settled_at) {
            return Some(Motive::Rescue);
        }
        // A home whose link keeps breaking would only lose the site again.
        let is_steady = is_first(slice, out) && out.due(self.settled_at.max(self.unbroken_since + SETTLE));
        is_steady.then_some(Motive::Homecoming)
    }

    /// A large site's home is a substation controller, and its second standby a pole. If that pole's link overflows, its
    /// heartbeats are never steady, though it counts itself in touch.
    fn is_held_by_last_resort(&self, slice: &Slice, now: Instant) -> bool {
        let is_last_resort = |(holder, at)| slice.label.hosts.get(2) == Some(&holder) && now - at < SETTLE;
        slice.neighbours.len() > POLE_CARRIES && self.heard.is_some_and(is_last_resort)
    }

    /// Of a holder whose heartbeats have stopped, or never came.
    fn should_replace(&self, inquiry: &mut Inquiry, slice: &Slice, devices: &Devices, out: &mut Outside) -> bool {
        let is_our_turn = is_first(slice, out) || self.heard_well.is_some() || out.due(self.since + HOME_FIRST);
        match inquiry.testimony(out.now) {
            Testimony::Gone => true,
            Testimony::NeverHeld => is_our_turn,
            Testimony::Alive(holder) => {
                holder.standing == OUT_OF_TOUCH && out.now >= self.settled_at && inquiry.would_do_better(slice, out)
            }
            // With no device to ask and no sign of another host, the home has nothing to wait for.
            Testimony::Nothing if is_first(slice, out) && self.has_no_rival() && !devices.has_witness() => true,
            Testimony::Nothing => {
                // A device's word is worth waiting for, and a link to it may only just be opening.
                let began = self.heard.map_or(inquiry.began, |(_, at)| inquiry.began.max(at + SUSPICION));
                let canvass_at = began + NO_WITNESS * if devices.has_witness() { 2 } else { 0 };
                let is_worth_asking = is_our_turn && out.due(canvass_at);
                is_worth_asking && inquiry.is_not_cut_off(slice, out) && out.due(canvass_at + NO_WITNESS)
            }
        }
    }

    fn has_no_rival(&self) -> bool {
        self.heard.is_none() && self.heard_well.is_none()
    }
}

/// Of a holder that is still heard. That needs a slice as new as its own, and a way to the site's neighbours.
fn should_relieve(inquiry: &mut Inquiry, needed: Share, slice: &Slice, devices: &Devices, out: &mut Outside) -> bool {
    match inquiry.testimony(out.now) {
        Testimony::Gone => true,
        Testimony::NeverHeld => false,
        Testimony::Alive(holder) => {
            holder.claimant.revision <= slice.label.revision && inquiry.finds(needed, slice, out)
        }
        Testimony::Nothing => !devices.has_witness() && inquiry.finds(needed, slice, out),
    }
}

fn is_first(slice: &Slice, out: &Outside) -> bool {
    slice.label.hosts.first() == Some(&out.me)
}
