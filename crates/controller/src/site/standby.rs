//! When a host that does not hold a site should take it.
//!
//! A missed heartbeat only makes a standby look. The site's devices settle it: they know whether the holder is still
//! talking to them, and whether it says that it is in touch with its tree. A standby displaces a live holder only if it
//! would do better, so two claimants cannot take turns. A wrong decision costs time and nothing else, since the fence at
//! the device keeps it to one writer.

use std::time::Duration;

use poletop_device::Holder;
use poletop_plan::{ControllerId, Slice};

use super::OUT_OF_TOUCH;
use crate::Instant;
use crate::devices::{Devices, is_alive};
use crate::outside::Outside;
use crate::time::Stamp;
use crate::timing::{HOME_FIRST, LATE, NO_WITNESS, RESEND, SETTLE, STAGGER, SUSPICION, TICK};
use crate::wire::Message;

/// Of a site's neighbours, how many stand for the rest when a host asks whether it can reach the tree.
const SAMPLE: usize = 7;

/// A host that is in touch has had its pings answered well within this.
const LONG_UNREACHED: Duration = Duration::from_secs(1);

pub struct Standby {
    since: Instant,
    /// The latest heartbeat from a holder that can hear its devices, and from any holder.
    heard_well: Option<Instant>,
    heard: Option<(ControllerId, Instant)>,
    /// How long after the latest the next is overdue.
    overdue_after: Duration,
    /// Since when the holder's heartbeats have come without a break.
    unbroken_since: Instant,
    /// Before this, a live holder is left alone.
    pub settled_at: Instant,
    inquiry: Option<Inquiry>,
}

struct Inquiry {
    began: Instant,
    ask_at: Instant,
    /// What a device last said of the holder, and when.
    seen: Option<(Option<Holder>, Instant)>,
    /// When this host began to find out whether it can reach the tree itself.
    canvassing: Option<Instant>,
    /// The last moment at which it had long been unable to.
    isolated: Option<Instant>,
}

impl Standby {
    pub fn new(now: Instant, settled_at: Instant) -> Standby {
        Standby {
            since: now,
            heard_well: None,
            heard: None,
            overdue_after: SUSPICION,
            unbroken_since: now,
            settled_at,
            inquiry: None,
        }
    }

    /// For a holder that has just given way.
    pub fn behind_a_holder(now: Instant, settled_at: Instant) -> Standby {
        Standby { heard_well: Some(now), ..Standby::new(now, settled_at) }
    }

    pub fn hear_heartbeat(&mut self, now: Instant, from: ControllerId, blind: bool, ticks: u8) {
        self.overdue_after = (TICK * ticks.into() + LATE).min(SUSPICION);
        if now - self.heard.map_or(self.since, |(_, at)| at) > SUSPICION * 2 {
            self.unbroken_since = now;
        }
        self.heard = Some((from, now));
        if !blind {
            self.heard_well = Some(now);
        }
    }

    pub fn hear_witness(&mut self, now: Instant, holder: Option<Holder>) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.seen = Some((holder, now));
        }
    }

    pub fn has_witnessed(&self, now: Instant) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.testimony(now).is_some())
    }

    pub fn should_take_over(&mut self, slice: &Slice, devices: &mut Devices, out: &mut Outside) -> bool {
        let (now, hosts) = (out.now, &slice.label.hosts);
        let is_first = hosts.first() == Some(&out.me);
        let holder = self.heard.map(|(holder, _)| holder);
        let ahead = hosts.iter().take_while(|&&host| host != out.me).filter(|&&host| Some(host) != holder).count();
        let overdue = self.heard_well.map_or(self.since, |heard| heard + self.overdue_after) + STAGGER * ahead as u32;
        let is_silent = out.due(overdue);
        // A home whose link keeps breaking would only lose the site again.
        if !(is_silent || is_first && out.due(self.settled_at.max(self.unbroken_since + SETTLE))) {
            self.inquiry = None;
            return false;
        }
        let inquiry = self.inquiry.get_or_insert(Inquiry {
            began: now,
            ask_at: now,
            seen: None,
            canvassing: None,
            isolated: None,
        });
        let is_settled = now >= self.settled_at;
        let nobody_came_first = is_first || self.heard_well.is_some() || out.due(self.since + HOME_FIRST);

        let verdict = match inquiry.testimony(now) {
            Some(Some(holder)) if !is_alive(&holder) => true,
            Some(None) => is_silent && nobody_came_first,
            // Handing back, or taking over from a holder that is cut off. Either needs a slice as new as the holder's.
            Some(Some(holder)) => {
                out.behind |= holder.claimant.revision > slice.label.revision;
                let would_do_better = if is_silent { holder.standing == OUT_OF_TOUCH } else { is_first };
                let is_up_to_date = is_silent || holder.claimant.revision <= slice.label.revision;
                would_do_better && is_up_to_date && is_settled && inquiry.reaches_tree(slice, is_silent, out)
            }
            None if !is_silent => !devices.has_witness() && inquiry.reaches_tree(slice, false, out),
            None => {
                let is_gone = self.heard.is_none_or(|(_, at)| out.due(at + SUSPICION));
                // A device's word is worth waiting for, and a link to it may only just be opening.
                let wait = if devices.has_witness() { NO_WITNESS * 3 } else { NO_WITNESS };
                let is_unopposed = is_first && self.heard.is_none() && !devices.has_witness();
                let began = self.heard.map_or(inquiry.began, |(_, at)| inquiry.began.max(at + SUSPICION));
                let is_worth_asking = is_gone && nobody_came_first && out.due(began + wait - NO_WITNESS);
                is_unopposed && self.heard_well.is_none()
                    || is_worth_asking && inquiry.reaches_tree(slice, true, out) && out.due(began + wait)
            }
        };
        if !verdict {
            inquiry.ask(slice, devices, out);
        }
        verdict
    }
}

impl Inquiry {
    /// What a device has just said of the holder.
    fn testimony(&self, now: Instant) -> Option<Option<Holder>> {
        self.seen.filter(|&(_, at)| now - at < TICK * 2).map(|(holder, _)| holder)
    }

    /// Quickly while a failure may be fresh, and then at leisure.
    fn ask(&mut self, slice: &Slice, devices: &mut Devices, out: &mut Outside) {
        if !out.due(self.ask_at) {
            return;
        }
        let elapsed = out.now - self.canvassing.unwrap_or(self.began);
        self.ask_at = out.now + (elapsed / 4).clamp(RESEND, TICK);
        out.due(self.ask_at);
        devices.peek();
        if let Some(since) = self.canvassing {
            let unreached = sample(slice).filter(|hosts| !any_answered(hosts, since, out)).flatten();
            let others = slice.label.hosts.iter().chain(&slice.label.depots);
            let to_ping: Vec<_> =
                unreached.chain(others).filter(|&&peer| !out.peers.has_answered(peer, since)).collect();
            for &peer in to_ping {
                out.send(peer, Message::Ping(Stamp::of(out.now)));
            }
        }
    }

    /// Whether at least half the site's neighbours answer, or with none, anyone in its area. If the holder is silent,
    /// a heartbeat that was only lost is first given time to be followed by another.
    fn reaches_tree(&mut self, slice: &Slice, holder_is_silent: bool, out: &mut Outside) -> bool {
        // Old answers say nothing of the links as they are now.
        self.canvassing = self.canvassing.filter(|&since| out.now - since < Duration::from_secs(3));
        let since = *self.canvassing.get_or_insert_with(|| {
            self.ask_at = out.now;
            out.now
        });
        let me = out.me;
        let others = || slice.label.hosts.iter().chain(&slice.label.depots).copied().filter(move |&peer| peer != me);
        let reached = sample(slice).filter(|hosts| any_answered(hosts, since, out)).count();
        let is_connected = others().next().is_none() || others().any(|peer| out.peers.has_answered(peer, since));
        let reaches = if slice.neighbours.is_empty() { is_connected } else { reached * 2 >= sample(slice).count() };
        let slowest = others().map(|peer| out.peers.round_trip(peer)).max().unwrap_or_default();
        // To a host that was itself cut off every holder seems silent, until heartbeats have had time to come again.
        if !reaches && out.now - self.began > LONG_UNREACHED {
            self.isolated = Some(out.now);
        }
        let fair = (since + slowest * 3 / 2).max(self.isolated.map_or(since, |isolated| isolated + SUSPICION));
        reaches && (!holder_is_silent || out.due(fair))
    }
}

/// Sites are in the order of their hashes, so the first few are a fair sample.
fn sample(slice: &Slice) -> impl Iterator<Item = &Vec<ControllerId>> {
    slice.neighbours.values().take(SAMPLE)
}

fn any_answered(hosts: &[ControllerId], since: Instant, out: &Outside) -> bool {
    hosts.iter().any(|&host| host != out.me && out.peers.has_answered(host, since))
}
