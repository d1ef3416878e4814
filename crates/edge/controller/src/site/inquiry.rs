//! What a host finds out before it takes a site: what the devices say of the holder, and whom it can reach itself.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_device::Holder;
use poletop_plan::{ControllerId, SiteId, Slice};

use super::RESERVE;
use super::standing::{ALONE, IN_TOUCH, follows_any, is_anchor, stands_still};
use crate::Instant;
use crate::devices::{Devices, is_alive};
use crate::outside::Outside;
use crate::time::Stamp;
use crate::timing::{LONGEST_SHAKEN, QUIET, RESEND, SUSPICION, TICK};
use crate::wire::Message;

/// Of a site's neighbours, how many stand for the rest when a host asks whether it can reach the tree.
const SAMPLE: usize = 7;
/// A host that is in touch has had its pings answered well within this.
const LONG_UNREACHED: Duration = Duration::from_secs(1);
/// Older answers say nothing of the links as they are now.
const CANVASS_LIFE: Duration = Duration::from_secs(3);
/// A neighbour whose holder has not been found in this time may have none.
const LONG_SOUGHT: Duration = Duration::from_secs(10);
/// A holder that was out of touch only for a neighbour's takeover is back in touch within this.
const NEIGHBOURS_TAKEOVER: Duration = Duration::from_millis(600);

pub struct Inquiry {
    pub began: Instant,
    ask_at: Instant,
    /// What a device last said of the holder, and when.
    seen: Option<(Option<Holder>, Instant)>,
    /// Since when it has said each time that the holder is out of touch.
    out_of_touch_since: Option<Instant>,
    /// And that it reaches nobody at all.
    alone_since: Option<Instant>,
    canvass: Option<Canvass>,
    /// The last moment at which this host had long been unable to reach the tree.
    isolated: Option<Instant>,
    /// When this host first reached half the neighbours of a stranded holder.
    outdone_since: Option<Instant>,
    /// When it would first have taken the site, had it not been running late.
    withheld_since: Option<Instant>,
    /// When it pinged the hosts a last time, having grounds to displace the holder.
    last_called: Option<Instant>,
}

/// One attempt to find out whether this host can reach the tree.
struct Canvass {
    since: Instant,
    ask_at: Instant,
    /// Whether it matters who answers, and not only whose holders do.
    is_pinging: bool,
    /// The neighbours whose holders have answered, if they are being sought, and whether each is staying.
    found: Option<BTreeMap<SiteId, bool>>,
}

/// What a device has just said of the holder.
pub enum Testimony {
    Nothing,
    NeverHeld,
    /// It has closed its connection, or let the device go.
    Gone,
    /// Its connection is open, but it has stopped talking.
    Quiet,
    Alive(Holder),
}

/// Of a site's neighbours.
pub enum Share {
    /// Enough to do better than a holder that is in trouble.
    Half,
    /// As many as a sound holder reaches. One child that goes unheard can put a whole scope into fail-safe.
    All,
}

impl Inquiry {
    pub fn new(now: Instant) -> Inquiry {
        let (seen, out_of_touch_since, alone_since, canvass, isolated, outdone_since, withheld_since, last_called) =
            Default::default();
        Inquiry {
            began: now,
            ask_at: now,
            seen,
            out_of_touch_since,
            alone_since,
            canvass,
            isolated,
            outdone_since,
            withheld_since,
            last_called,
        }
    }

    pub fn hear_witness(&mut self, now: Instant, holder: Option<Holder>) {
        self.seen = Some((holder, now));
        let is_out_of_touch = holder.is_some_and(|holder| holder.standing != IN_TOUCH);
        self.out_of_touch_since = is_out_of_touch.then(|| self.out_of_touch_since.unwrap_or(now));
        let is_alone = holder.is_some_and(|holder| holder.standing == ALONE);
        self.alone_since = is_alone.then(|| self.alone_since.unwrap_or(now));
    }

    pub fn hear_found(&mut self, neighbour: SiteId, is_staying: bool) {
        if let Some(Canvass { found: Some(found), .. }) = &mut self.canvass {
            found.insert(neighbour, is_staying);
        }
    }

    pub fn testimony(&self, now: Instant) -> Testimony {
        match self.seen.filter(|&(_, at)| now - at < TICK * 2) {
            None => Testimony::Nothing,
            Some((None, _)) => Testimony::NeverHeld,
            Some((Some(holder), _)) if is_alive(&holder) => Testimony::Alive(holder),
            Some((Some(Holder { quiet_ms: Some(_), .. }), _)) => Testimony::Quiet,
            Some(_) => Testimony::Gone,
        }
    }

    /// Quickly while a failure may be fresh, and then at leisure.
    pub fn ask(&mut self, slice: &Slice, devices: &mut Devices, out: &mut Outside) {
        self.canvass.iter_mut().for_each(|canvass| canvass.ask_if_due(self.began, slice, out));
        if !out.due(self.ask_at) {
            return;
        }
        let elapsed = out.now - self.canvass.as_ref().map_or(self.began, |canvass| canvass.since);
        self.ask_at = out.now + (elapsed / 4).clamp(RESEND, TICK);
        out.due(self.ask_at);
        devices.peek();
    }

    /// What held this host up may have held up the holder too. But a host that is always late must still replace one that
    /// stays silent.
    pub fn is_sure(&mut self, out: &mut Outside) -> bool {
        let since = *self.withheld_since.get_or_insert(out.now);
        let is_vacant = matches!(self.testimony(out.now), Testimony::Gone | Testimony::NeverHeld);
        is_vacant || out.due(out.shaken_until.min(since + LONGEST_SHAKEN))
    }

    /// Whether this host reaches the tree, and a heartbeat that was only lost has had time to be followed by another.
    pub fn is_not_cut_off(&mut self, slice: &Slice, out: &mut Outside) -> bool {
        let canvass = self.canvass(out.now);
        canvass.is_pinging = true;
        let (since, reaches) = (canvass.since, canvass.reaches_tree(slice, out) || canvass.has_anchor(slice));
        // To a host that was itself cut off every holder seems silent, until heartbeats have had time to come again.
        if !reaches && out.now - self.began > LONG_UNREACHED {
            self.isolated = Some(out.now);
        }
        let slowest = slowest_round_trip(slice, out);
        let fair = (since + slowest * 3 / 2).max(self.isolated.map_or(since, |isolated| isolated + SUSPICION));
        reaches && out.due(fair)
    }

    /// Whether this host would do better than a holder that is out of touch.
    pub fn would_do_better(&mut self, holder: &Holder, slice: &Slice, out: &mut Outside) -> bool {
        // Any holder that loses its tree is alone until its first call is answered.
        let is_abandoned = self.alone_since.is_some_and(|since| out.due(since + slowest_round_trip(slice, out) * 2));
        let is_the_side = self.is_the_side(holder, slice, out);
        let is_better = self.is_not_cut_off(slice, out) && (is_the_side || is_abandoned && out.hears_anybody());
        self.last_called.take_if(|_| !is_better);
        is_better && (out.now - self.began < LONG_UNREACHED || self.has_called_in_vain(slice, out))
    }

    /// Grounds that come late may mean that this host's own links have just come back. By then it asks seldom, and the
    /// holder has had no ping to answer.
    fn has_called_in_vain(&mut self, slice: &Slice, out: &mut Outside) -> bool {
        let called = *self.last_called.get_or_insert_with(|| {
            slice.label.hosts.iter().for_each(|&host| out.send_copies(host, Message::Ping(Stamp::of(out.now)), true));
            out.now
        });
        out.due(called + slowest_round_trip(slice, out) * 3 / 2)
    }

    /// If the area has split, each side might take the other's sites and leave every tree in two pieces, so a host needs
    /// a reason to think that its side is the one. But not for ever: the others may have failed.
    fn is_the_side(&mut self, holder: &Holder, slice: &Slice, out: &mut Outside) -> bool {
        let has_waited = self.out_of_touch_since.is_some_and(|since| out.due(since + NEIGHBOURS_TAKEOVER));
        let finds_holders = self.finds(Share::Half, slice, out);
        let (canvass, depots) = (self.canvass(out.now), &slice.label.depots);
        let reached = depots.iter().filter(|&&depot| out.peers.has_answered(depot, canvass.since)).count();
        let has_reason = match (reached * 2).cmp(&depots.len()) {
            // Between them they can host every site of the area.
            Ordering::Greater => true,
            Ordering::Equal => holder.standing == ALONE || canvass.finds_staying(slice) && !stands_still(slice),
            Ordering::Less => canvass.has_anchor(slice),
        };
        // Its own sites answer a host that is cut off alone, and would make it seem the side that all should come to.
        let has_reached = |peer| canvass.has_reached(&[peer], out);
        let has_company = match holder.standing {
            IN_TOUCH => others(slice, out.me).any(has_reached),
            _ => company(slice, out.me).any(has_reached),
        };
        has_company && (finds_holders && has_reason || has_waited)
    }

    /// Whether this host has reached the neighbours for so long that a holder with a way to them would have too. They may
    /// only just have come back.
    pub fn has_long_outdone(&mut self, doubt: Duration, slice: &Slice, out: &mut Outside) -> bool {
        let finds = self.finds(Share::Half, slice, out);
        let is_back = matches!(self.testimony(out.now), Testimony::Alive(holder) if holder.standing == IN_TOUCH);
        self.outdone_since = (finds && !is_back).then(|| self.outdone_since.unwrap_or(out.now));
        self.outdone_since.is_some_and(|since| out.due(since + QUIET + doubt))
    }

    /// Whether this host reaches the present holders of so many neighbours.
    pub fn finds(&mut self, share: Share, slice: &Slice, out: &Outside) -> bool {
        let needs_all = matches!(share, Share::All) && out.now - self.began < LONG_SOUGHT;
        let canvass = self.canvass(out.now);
        canvass.is_pinging |= slice.neighbours.is_empty();
        let found = canvass.found.get_or_insert_default();
        match that_count(slice).count() {
            0 => canvass.reaches_tree(slice, out),
            _ if needs_all => found.len() >= slice.neighbours.len() && is_ready_for_homecomings(slice, out),
            count => that_count(slice).filter(|site| found.contains_key(site)).count() * 2 >= count,
        }
    }

    fn canvass(&mut self, now: Instant) -> &mut Canvass {
        self.canvass.take_if(|canvass| now - canvass.since >= CANVASS_LIFE);
        self.canvass.get_or_insert_with(|| {
            self.ask_at = now;
            Canvass { since: now, ask_at: now, is_pinging: false, found: None }
        })
    }
}

impl Canvass {
    /// Ever more seldom, and never much faster than answers could come. The silence may be an overloaded network, and then
    /// every standby in it is asking.
    fn ask_if_due(&mut self, inquiry_began: Instant, slice: &Slice, out: &mut Outside) {
        if !out.due(self.ask_at) {
            return;
        }
        let is_renewed = self.since - inquiry_began >= CANVASS_LIFE;
        let least = if is_renewed { SUSPICION } else { RESEND };
        self.ask_at = out.now + least.max((out.now - self.since) / 2).max(slowest_round_trip(slice, out) / 2);
        out.due(self.ask_at);
        if self.is_pinging {
            self.ping(out.now - inquiry_began < SUSPICION, slice, out);
        }
        self.seek(slice, out);
    }

    fn ping(&self, is_fresh: bool, slice: &Slice, out: &mut Outside) {
        let unreached = sample(slice).filter(|hosts| !self.has_reached(hosts, out)).flatten().copied();
        for peer in unreached.chain(others(slice, out.me)).collect::<BTreeSet<_>>() {
            if !out.peers.has_answered(peer, self.since) {
                // One heartbeat from the holder would end the matter, so it gets two chances.
                let twice = is_fresh && peer == slice.label.site.home();
                out.send_copies(peer, Message::Ping(Stamp::of(out.now)), twice);
            }
        }
    }

    fn seek(&self, slice: &Slice, out: &mut Outside) {
        let Some(found) = &self.found else { return };
        for (&site, hosts) in slice.neighbours.iter().filter(|(site, _)| found.get(site) != Some(&true)) {
            hosts.iter().for_each(|&host| out.send(host, Message::Seek(site, Stamp::of(out.now))));
        }
    }

    /// Whether at least half the site's neighbours answer, from any host. With no neighbours, anyone in its area will do.
    fn reaches_tree(&self, slice: &Slice, out: &Outside) -> bool {
        if slice.neighbours.is_empty() {
            let others: Vec<_> = others(slice, out.me).collect();
            return others.is_empty() || self.has_reached(&others, out);
        }
        sample(slice).filter(|hosts| self.has_reached(hosts, out)).count() * 2 >= sample(slice).count()
    }

    fn finds_staying(&self, slice: &Slice) -> bool {
        let is_staying = |site: &SiteId| self.found.as_ref().is_some_and(|found| found.get(site) == Some(&true));
        that_count(slice).filter(is_staying).count() * 2 >= that_count(slice).count()
    }

    /// Whether the site follows others, and they are staying on this side.
    fn has_anchor(&self, slice: &Slice) -> bool {
        follows_any(slice) && self.finds_staying(slice)
    }

    fn has_reached(&self, any_of: &[ControllerId], out: &Outside) -> bool {
        any_of.iter().any(|&peer| peer != out.me && out.peers.has_answered(peer, self.since))
    }
}

/// After a power cut the neighbours' sites go home at about the same time, and on slow links a first connection can take
/// longer than a lease.
fn is_ready_for_homecomings(slice: &Slice, out: &Outside) -> bool {
    !out.peers.have_slowed() || slice.neighbours.keys().all(|site| out.peers.boot_of(site.home()).is_some())
}

/// The neighbours that the site follows, or if there are none, all.
fn that_count(slice: &Slice) -> impl Iterator<Item = SiteId> {
    let follows = follows_any(slice);
    slice.neighbours.keys().copied().filter(move |&site| !follows || is_anchor(site, slice))
}

/// Sites are in the order of their hashes, so the first few are a fair sample.
fn sample(slice: &Slice) -> impl Iterator<Item = &Vec<ControllerId>> {
    slice.neighbours.values().take(SAMPLE)
}

pub fn slowest_round_trip(slice: &Slice, out: &Outside) -> Duration {
    others(slice, out.me).map(|peer| out.peers.round_trip(peer)).max().unwrap_or_default()
}

/// The site's other hosts, and its depots.
pub fn others(slice: &Slice, me: ControllerId) -> impl Iterator<Item = ControllerId> {
    slice.label.hosts.iter().chain(&slice.label.depots).copied().filter(move |&peer| peer != me)
}

/// Those whose answer shows a host that it is not alone. A reserve is needed only when the others have failed, so for it the
/// neighbours' hosts count too. For a pole they would let any two that are cut off together take a site.
pub fn company(slice: &Slice, me: ControllerId) -> impl Iterator<Item = ControllerId> {
    let is_reserve = slice.label.hosts.get(RESERVE) == Some(&me);
    others(slice, me).chain(sample(slice).flatten().copied().filter(move |&peer| is_reserve && peer != me))
}
