//! When a host that does not hold a site should take it.
//!
//! A missed heartbeat only makes a standby look. The site's devices settle it: they know whether the holder is still
//! talking to them, and whether it says that it is in touch with its tree. A standby displaces a live holder only if it
//! would do better, so two claimants cannot take turns. A wrong decision costs time and nothing else, since the fence at
//! the device keeps it to one writer.

use std::time::Duration;

use poletop_device::{Epoch, Holder};
use poletop_plan::{ControllerId, SiteId, Slice};

use super::inquiry::{Inquiry, Share, Testimony};
use super::standing::{ALONE, IN_TOUCH};
use crate::Instant;
use crate::devices::{Devices, is_alive};
use crate::outside::Outside;
use crate::timing::{
    DOUBT, HASTE, HOME_FIRST, LATE, LONGEST_BURDEN, LONGEST_DOUBT, NO_WITNESS, SETTLE, SLOW_ROUND_TRIP, STAGGER,
    SUSPICION, TICK,
};
use crate::wire::Health;

/// Beyond this many neighbours, a site's traffic may be too much for a pole's link.
const POLE_CARRIES: usize = 8;
/// That pole's place among the site's hosts.
const LAST_RESORT: usize = 2;

pub struct Standby {
    since: Instant,
    /// The latest heartbeat from a holder that can hear its devices, and from any holder.
    heard_well: Option<Instant>,
    heard: Option<(ControllerId, Instant)>,
    heard_epoch: Epoch,
    /// The epoch of a live holder that a device has spoken of since.
    witnessed: Option<Epoch>,
    /// How long after the latest the next is overdue.
    overdue_after: Duration,
    is_holder_stranded: bool,
    /// On a slow link late heartbeats are usual, and there is no bandwidth for asking early.
    is_holder_near: bool,
    /// Since when the holder's heartbeats have come without a break.
    unbroken_since: Instant,
    /// Before this, a live holder is left alone.
    pub settled_at: Instant,
    inquiries: Inquiries,
    /// How much longer a live holder is given to be heard. It grows with the share of heartbeats that come late.
    doubt: Duration,
    /// It was out of touch itself when it gave the site up, and has not since heard a holder that was well for long.
    pub was_out_of_touch: bool,
    /// The site had nothing to run until the slice that began this watch. Its devices can speak only of their old sites.
    pub was_idle: bool,
    /// It is a reserve that is not on watch.
    is_resting: bool,
}

#[derive(Default)]
struct Inquiries {
    into_silence: Option<Box<Inquiry>>,
    /// Into relieving a holder that is heard. It goes on through a lost heartbeat, but what it found before must not
    /// condemn the holder for that.
    into_relief: Option<Box<Inquiry>>,
}

impl Inquiries {
    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Box<Inquiry>> {
        self.into_silence.iter_mut().chain(&mut self.into_relief)
    }

    /// Where the one for this motive is kept. Any other motive than silence means that the silence has ended.
    fn slot(&mut self, motive: &Motive) -> &mut Option<Box<Inquiry>> {
        if matches!(motive, Motive::Silence) {
            return &mut self.into_silence;
        }
        self.into_silence = None;
        &mut self.into_relief
    }
}

/// For taking a site now.
pub struct Grounds {
    pub reason: &'static str,
    /// The devices could have settled it, but have not answered. Or there are none, and this pole is taking on more than
    /// it can carry: no other host may hear from it again, and so learn what to outbid.
    pub is_guess: bool,
}

/// Why a host looks into taking the site.
enum Motive {
    /// The holder's heartbeat is overdue.
    Silence,
    /// The holder cannot reach its tree.
    Stranded,
    /// The holder may not be able to carry its tree.
    Overloaded,
    /// The holder is well, but this is the site's home.
    Homecoming,
}

impl Motive {
    fn reason(&self, testimony: &Testimony) -> &'static str {
        match (self, testimony) {
            (_, Testimony::NeverHeld) => "nobody has held it",
            (_, Testimony::Gone) => "its holder has gone",
            (_, Testimony::Quiet) => "its devices do not hear its holder",
            (Motive::Silence, Testimony::Nothing) => "no holder is heard",
            (Motive::Silence, Testimony::Alive(_)) => "its holder is cut off",
            (Motive::Stranded, _) => "its holder cannot reach its tree",
            (Motive::Overloaded, _) => "it is too large for a pole",
            (Motive::Homecoming, _) => "this is its home",
        }
    }
}

impl Standby {
    pub fn new(now: Instant, settled_at: Instant) -> Standby {
        Standby {
            since: now,
            heard_well: None,
            heard: None,
            heard_epoch: Epoch(0),
            witnessed: None,
            overdue_after: SUSPICION,
            is_holder_stranded: false,
            is_holder_near: false,
            unbroken_since: now,
            settled_at,
            inquiries: Inquiries::default(),
            doubt: Duration::ZERO,
            was_out_of_touch: false,
            was_idle: false,
            is_resting: false,
        }
    }

    /// For a holder that has just given way. A host sends heartbeats as it claims, so if none comes at once, the one that
    /// has won at the devices may be cut off from all else.
    pub fn behind_a_holder(now: Instant, settled_at: Instant, round_trip: Duration) -> Standby {
        let overdue_after = (round_trip / 2 + LATE).min(SUSPICION);
        Standby { heard_well: Some(now), overdue_after, ..Standby::new(now, settled_at) }
    }

    pub fn hear_heartbeat(
        &mut self,
        from: ControllerId,
        epoch: Epoch,
        health: Health,
        next_in: Duration,
        out: &Outside,
    ) {
        let now = out.now;
        self.heard_epoch = epoch;
        self.is_holder_near = out.peers.round_trip(from) < SLOW_ROUND_TRIP && !out.peers.have_slowed();
        let due = self.heard.filter(|&(holder, _)| holder == from).map_or(now, |(_, at)| at + self.overdue_after);
        self.doubt = (self.doubt * 31 / 32 + DOUBT * (due < now).into()).min(LONGEST_DOUBT);
        self.overdue_after = (next_in + LATE).min(SUSPICION);
        if now - self.heard.map_or(self.since, |(_, at)| at) > SUSPICION * 2 {
            self.unbroken_since = now;
        }
        (self.heard, self.witnessed) = (Some((from, now)), None);
        self.is_holder_stranded = health == Health::Stranded;
        self.was_out_of_touch &= health != Health::Well || now - self.unbroken_since < SETTLE;
        if health != Health::Blind {
            // A late one may have been held back, and sent before a cut. Only the next shows that it was not.
            self.heard_well = Some(if self.is_holder_near { due.clamp(now - self.overdue_after, now) } else { now });
        }
    }

    /// The loser of two claimants may go on for a while, and its link may hold its heartbeats back.
    pub fn has_just_heard_a_better(&self, than: ControllerId, epoch: Epoch, now: Instant) -> bool {
        epoch < self.heard_epoch && self.heard.is_some_and(|(holder, at)| holder != than && now - at < SUSPICION)
    }

    pub fn hear_witness(&mut self, now: Instant, holder: Option<Holder>) {
        self.witnessed = holder.filter(is_alive).map(|holder| holder.claimant.epoch);
        self.inquiries.iter_mut().for_each(|inquiry| inquiry.hear_witness(now, holder));
    }

    pub fn hear_found(&mut self, neighbour: SiteId, is_staying: bool) {
        self.inquiries.iter_mut().for_each(|inquiry| inquiry.hear_found(neighbour, is_staying));
    }

    pub fn has_heard_a_holder(&self) -> bool {
        self.heard.is_some()
    }

    pub fn has_just_heard_the_holder(&self, now: Instant) -> bool {
        self.heard_well.is_some_and(|heard| now - heard < TICK)
    }

    /// When the holder will have been silent for longer than one lost packet explains.
    pub fn misses_the_holder_at(&self) -> Instant {
        self.heard_well.unwrap_or(self.since) + SUSPICION + self.doubt
    }

    pub fn is_inquiring(&self) -> bool {
        !self.is_resting && (self.inquiries.into_silence.is_some() || self.inquiries.into_relief.is_some())
    }

    pub fn rest(&mut self) {
        self.is_resting = true;
    }

    pub fn wake(&mut self, now: Instant) {
        if self.is_resting {
            *self = Standby::new(now, self.settled_at);
        }
    }

    pub fn hears_an_overloaded_pole(&self, slice: &Slice, now: Instant) -> bool {
        self.heard.is_some_and(|(holder, at)| Some(holder) == overloaded_pole(slice) && now - at < SETTLE)
    }

    pub fn grounds_to_take_over(&mut self, slice: &Slice, devices: &mut Devices, out: &mut Outside) -> Option<Grounds> {
        self.wake(out.now);
        let Some(motive) = self.motive(slice, out) else {
            self.inquiries = Default::default();
            return None;
        };
        let mut inquiry = self.inquiries.slot(&motive).take().unwrap_or_else(|| Box::new(Inquiry::new(out.now)));
        let testimony = inquiry.testimony(out.now);
        if let Testimony::Alive(holder) = testimony {
            out.behind |= holder.claimant.revision > slice.label.revision;
        }
        let is_unfit = matches!(&testimony, Testimony::Alive(holder) if would_do_worse(holder, slice, out));
        let verdict = match motive {
            _ if is_unfit => false,
            Motive::Silence => self.should_replace(&mut inquiry, slice, devices, out) && inquiry.is_sure(out),
            Motive::Overloaded => {
                should_relieve(&mut inquiry, Share::Half, slice, devices, out) && inquiry.is_sure(out)
            }
            // A host that is short of time does not look for more work.
            _ if !out.due(out.shaken_until) => false,
            Motive::Stranded if !inquiry.has_long_outdone(self.doubt, slice, out) => false,
            Motive::Stranded => should_relieve(&mut inquiry, Share::Half, slice, devices, out),
            Motive::Homecoming => should_relieve(&mut inquiry, Share::All, slice, devices, out),
        };
        if !verdict {
            inquiry.ask(slice, devices, out);
        }
        *self.inquiries.slot(&motive) = Some(inquiry);
        verdict.then(|| Grounds {
            reason: motive.reason(&testimony),
            is_guess: matches!(testimony, Testimony::Nothing)
                && (devices.has_witness()
                    || matches!(motive, Motive::Silence) && overloaded_pole(slice) == Some(out.me)),
        })
    }

    fn motive(&self, slice: &Slice, out: &mut Outside) -> Option<Motive> {
        if self.should_spare_a_pole(slice, out) {
            return Some(Motive::Overloaded);
        }
        let holder = self.heard.map(|(holder, _)| holder);
        let ahead = slice.label.hosts.iter().take_while(|&&host| host != out.me).filter(|&&host| Some(host) != holder);
        let overdue =
            self.heard_well.map_or(self.since, |heard| heard + self.overdue_after) + STAGGER * ahead.count() as u32;
        if out.due(overdue) {
            return Some(Motive::Silence);
        }
        if self.is_holder_stranded && out.due(self.settled_at) {
            return Some(Motive::Stranded);
        }
        // A home whose link keeps breaking would only lose the site again.
        let is_steady = is_first(slice, out) && out.due(self.settled_at.max(self.unbroken_since + SETTLE));
        is_steady.then_some(Motive::Homecoming)
    }

    /// A large site's home and first standby are substation controllers, and its second standby a pole. If that pole's link
    /// overflows it still counts itself in touch, and its heartbeats may never get out. Then only its epoch gives it away.
    fn should_spare_a_pole(&self, slice: &Slice, out: &mut Outside) -> bool {
        // The devices know better than a heartbeat: another host may have relieved the pole since.
        let holds_it = match self.witnessed {
            Some(epoch) => {
                super::rank_of(epoch) == LAST_RESORT && overloaded_pole(slice).is_some_and(|pole| pole != out.me)
            }
            None => self.hears_an_overloaded_pole(slice, out.now),
        };
        holds_it && out.due((self.settled_at - HASTE).min(self.since + LONGEST_BURDEN))
    }

    /// Whether to take the site from a holder whose heartbeats have stopped, or never came.
    fn should_replace(&self, inquiry: &mut Inquiry, slice: &Slice, devices: &Devices, out: &mut Outside) -> bool {
        let is_our_turn = is_first(slice, out) || self.heard_well.is_some() || out.due(self.since + HOME_FIRST);
        let has_nobody_to_ask = self.was_idle || !devices.has_witness();
        match inquiry.testimony(out.now) {
            Testimony::Gone | Testimony::Quiet => true,
            Testimony::NeverHeld => is_our_turn,
            Testimony::Alive(holder) => self.should_displace(&holder, inquiry, slice, out),
            // With no device to ask and no sign of another host, the home has nothing to wait for.
            Testimony::Nothing if is_first(slice, out) && self.has_no_rival() && has_nobody_to_ask => true,
            Testimony::Nothing => {
                // A device's word is worth waiting for, and a link to it may only just be opening.
                let began = self.heard.map_or(inquiry.began, |(_, at)| inquiry.began.max(at + SUSPICION));
                let canvass_at = began + NO_WITNESS * if devices.has_witness() { 2 } else { 0 };
                let is_worth_asking = is_our_turn && out.due(canvass_at);
                is_worth_asking && inquiry.is_not_cut_off(slice, out) && out.due(canvass_at + NO_WITNESS)
            }
        }
    }

    /// Whether to take the site from a silent holder that its devices still hear.
    fn should_displace(&self, holder: &Holder, inquiry: &mut Inquiry, slice: &Slice, out: &mut Outside) -> bool {
        let second_overdue = inquiry.began + (self.overdue_after - LATE).max(TICK);
        let is_long_silent =
            self.is_holder_near && !out.peers.have_slowed() && out.due(second_overdue + self.doubt / 2);
        // A holder is slow to miss a parent that has just moved to this side of a split, and there may be a chain.
        // And if the parent is here, the silence is the parent's too.
        let mut parents = slice.parts.iter().filter_map(|part| Some(part.parent?.site.home()));
        let is_in_doubt = holder.standing != IN_TOUCH
            || parents.any(|parent| out.away.contains(&parent) || is_long_silent && parent == out.me);
        // A first wrong move is undone at once, since leases are running out.
        let may_move = out.now >= self.settled_at - SETTLE;
        // The asking starts before the holder admits anything: it may end the silence, and if not the answers are ready.
        let should_ask = may_move && (is_in_doubt || is_long_silent) && out.due(inquiry.began + self.doubt / 2);
        let would_do_better = should_ask && inquiry.would_do_better(holder, slice, out);
        // If neither can reach the tree, they must not take turns at hoping to.
        let has_grounds = would_do_better && (!self.was_out_of_touch || inquiry.finds(Share::Half, slice, out));
        has_grounds && out.due(inquiry.began + self.doubt) && is_in_doubt
    }

    fn has_no_rival(&self) -> bool {
        self.heard.is_none() && self.heard_well.is_none()
    }
}

/// Whether this host would do worse than a live holder, whatever the links are like.
/// With an older slice it could write nothing, and if it is not heard it could answer nobody. And a substation
/// controller that reaches anybody can draw all its poles' sites to its side of a split, as a pole cannot.
fn would_do_worse(holder: &Holder, slice: &Slice, out: &Outside) -> bool {
    let depots = &slice.label.depots;
    let is_last_resort = depots.contains(&slice.label.site.home()) && !depots.contains(&out.me);
    holder.claimant.revision > slice.label.revision
        || out.now < out.unheard_until
        || is_last_resort && holder.standing != ALONE
}

/// Whether to take the site from a holder that is still heard. That needs a way to the site's neighbours.
fn should_relieve(inquiry: &mut Inquiry, needed: Share, slice: &Slice, devices: &Devices, out: &mut Outside) -> bool {
    match inquiry.testimony(out.now) {
        Testimony::Gone | Testimony::Quiet => true,
        Testimony::NeverHeld => false,
        Testimony::Alive(_) => inquiry.finds(needed, slice, out),
        Testimony::Nothing => !devices.has_witness() && inquiry.finds(needed, slice, out),
    }
}

/// The site's last resort, if that is a pole whose link may not carry it.
pub fn overloaded_pole(slice: &Slice) -> Option<ControllerId> {
    let pole = slice.label.hosts.get(LAST_RESORT).filter(|host| !slice.label.depots.contains(host));
    pole.copied().filter(|_| slice.neighbours.len() > POLE_CARRIES)
}

fn is_first(slice: &Slice, out: &Outside) -> bool {
    slice.label.hosts.first() == Some(&out.me)
}
