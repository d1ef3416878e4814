//! The site at the other end of a channel, and which of its hosts to believe.

use std::time::Duration;

use poletop_plan::{ControllerId, PlanName, SiteId, Slice};

use super::pacing::Punctuality;
use crate::outside::Outside;
use crate::peers::USUAL_ROUND_TRIP;
use crate::timing::{LONGEST_DOUBT, SLOW_ROUND_TRIP, patience};
use crate::wire::{Authority, Message, MissedBy};
use crate::{Instant, Remote};

/// Any host's frame is a true cut of the site's readings, so the choice between two claimants is never a matter of
/// safety. The higher epoch is preferred because it is the one that has the devices.
pub struct Neighbour {
    pub site: SiteId,
    pub hosts: Vec<ControllerId>,
    /// The latest frame taken, and on what authority it was sent.
    pub holder: Option<(Remote, Authority)>,
    /// At first, when the part started.
    pub heard: Instant,
    /// To the holder when it was last heard; at first, to the home.
    pub round_trip: Duration,
    punctuality: Punctuality,
    /// Its hosts have been told that the holder is missed.
    has_called: bool,
}

#[derive(PartialEq, Eq)]
pub enum Verdict {
    New,
    /// The latest frame, again.
    Repeated,
    Ignored,
}

impl Neighbour {
    pub fn new(site: SiteId, slice: &Slice, out: &Outside) -> Neighbour {
        let round_trip = out.peers.round_trip(site.home());
        let mut neighbour = Neighbour {
            site,
            hosts: Vec::new(),
            holder: None,
            heard: out.now,
            round_trip,
            punctuality: Punctuality::new(),
            has_called: false,
        };
        neighbour.follow(slice);
        neighbour
    }

    /// A part of an old plan may have neighbours that the new slice does not list; their hosts stay as they were.
    pub fn follow(&mut self, slice: &Slice) {
        if let Some(hosts) = slice.neighbours.get(&self.site) {
            self.hosts.clone_from(hosts);
        }
    }

    pub fn may_speak(&self, from: ControllerId, out: &mut Outside) -> bool {
        let is_host = self.hosts.contains(&from);
        out.counters.forged += u64::from(!is_host);
        is_host
    }

    pub fn judge(&self, sender: Remote, authority: Authority, out: &mut Outside) -> Verdict {
        match self.holder {
            _ if !self.may_speak(sender.controller, out) => Verdict::Ignored,
            Some((last, _)) if last == sender => Verdict::Repeated,
            Some((last, _)) if (last.controller, last.boot) == (sender.controller, sender.boot) => {
                if sender.number > last.number { Verdict::New } else { Verdict::Ignored }
            }
            Some((last, held)) if authority < held && last.controller != sender.controller && self.is_heard(out) => {
                Verdict::Ignored
            }
            _ => Verdict::New,
        }
    }

    pub fn take(&mut self, sender: Remote, authority: Authority, out: &Outside) {
        self.punctuality.observe(out.now - self.heard, out);
        self.holder = Some((sender, authority));
        (self.heard, self.round_trip) = (out.now, out.peers.round_trip(sender.controller));
    }

    /// In a deep tree each hop that holds a frame back takes that much from every lease. A second copy is seldom held too.
    pub fn is_worth_two_copies(&self, oldest: Instant, aged: Duration, now: Instant) -> bool {
        now - oldest > aged && self.round_trip < SLOW_ROUND_TRIP && self.punctuality.is_poor(now)
    }

    /// A slow link gets more patience, and fewer packets that might not be needed.
    pub fn is_near(&self, out: &Outside) -> bool {
        self.round_trip < SLOW_ROUND_TRIP && !out.peers.have_slowed()
    }

    pub fn is_held_by(&self, controller: ControllerId) -> bool {
        self.holder.is_some_and(|(holder, _)| holder.controller == controller)
    }

    pub fn is_heard(&self, out: &mut Outside) -> bool {
        self.is_recent(self.heard, out)
    }

    pub fn is_stood_in_for(&self) -> bool {
        self.holder.is_some_and(|(_, authority)| !authority.is_holder)
    }

    /// A stand-in does not count.
    pub fn is_holder_heard(&self, out: &mut Outside) -> bool {
        !self.is_stood_in_for() && self.is_heard(out)
    }

    /// As soon as the holder is missed, and then at each tick.
    pub fn call_for_stand_in(&mut self, plan: PlanName, by: MissedBy, is_missed: bool, out: &mut Outside) {
        // On a slow link a stand-in would come too late to save a lease, and the silence may be an overloaded network.
        let is_missed = is_missed && self.is_near(out);
        // Where frames are often held back, most silences end by themselves.
        let is_just_late = self.punctuality.is_poor(out.now) && !self.is_stood_in_for();
        let is_missed = is_missed && !(is_just_late && self.is_recent(self.heard + LONGEST_DOUBT, out));
        let is_first = is_missed && !self.has_called;
        self.has_called = is_missed;
        if is_first || is_missed && out.tick.is_some() {
            self.hosts.iter().for_each(|&host| out.send(host, Message::Missed(self.site, plan, by)));
        }
    }

    /// With its holder, whose last sign was at that moment. Packets that are held back swell the round trip, and a
    /// cut would be noticed too late. To be out of touch for a moment costs little, since a standby asks before it acts.
    pub fn is_in_touch(&self, moment: Instant, out: &mut Outside) -> bool {
        let is_swollen = self.punctuality.is_poor(out.now) && self.is_near(out);
        let round_trip = if is_swollen { self.round_trip.min(USUAL_ROUND_TRIP) } else { self.round_trip };
        !self.is_stood_in_for() && !out.due(moment + patience(out.pace.between_frames(), round_trip))
    }

    /// By the standards of this link.
    fn is_recent(&self, moment: Instant, out: &mut Outside) -> bool {
        !out.due(moment + patience(out.pace.between_frames(), self.round_trip))
    }
}
