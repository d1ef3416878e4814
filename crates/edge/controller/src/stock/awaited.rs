//! Slices that are on their way. The receiver decides when to ask again, and asks one source at a time: when each
//! source resent on its own, a large slice on a slow link was sent faster than it could arrive, and never did.
//!
//! The source with the highest offer is asked first. But anyone can offer anything, so after a while the sources take
//! turns, and a liar can then cost each slice no more than one turn.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use poletop_plan::{NodeId, Revision, SiteId};
use poletop_protocol::message::{Offer, SliceTalk};

use crate::Instant;
use crate::outside::Outside;

/// How long a push has to announce itself, after word of it has come by another way.
const PUSH_TIME: Duration = Duration::from_millis(300);
/// A source says at once that a slice is coming. One that does not is asked this often, and then given up.
const MOST_ASKS: u8 = 3;
/// After this many the others are polled, and any that has the slice is asked in its place.
const DOUBTFUL_ASKS: u8 = 2;
const LEAST_WAIT: Duration = Duration::from_millis(700);
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// A low guess at what a link carries in one round trip.
const BYTES_PER_ROUND_TRIP: u32 = 2_500;
/// Offers are not sealed, so what one source can make a controller remember is bounded.
const MOST_AWAITED_FROM_ONE: usize = 2_000;
/// When a slice has been awaited this long, no source is favoured for what it claims, and all take turns.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Awaited {
    slices: BTreeMap<SiteId, Wait>,
    /// How many of them each source is to send, as of the last `ask`, and how many it has offered since.
    counts: BTreeMap<NodeId, usize>,
}

/// The wait for one site's slice. It is one source's turn to send it.
struct Wait {
    /// When the wait began, or a slice of this site last came.
    since: Instant,
    from: NodeId,
    offer: Offer,
    tries: u32,
    state: State,
    /// The other sources that have offered it, each with its last offer, in the order that their turns will come.
    queue: VecDeque<(NodeId, Offer)>,
}

#[derive(Clone, Copy)]
enum State {
    AskAt { at: Instant, asks: u8 },
    ComingUntil(Instant),
}

impl Awaited {
    pub fn hear_offers(&mut self, from: NodeId, offers: &[Offer], was_asked: bool, out: &Outside) {
        let mut ahead = if offers.iter().any(|offer| offer.is_coming) { self.bytes_coming(out.now) } else { 0 };
        for offer in offers {
            self.hear_offer(from, offer, was_asked, ahead, out);
            ahead = ahead.saturating_add(if offer.is_coming { offer.bytes } else { 0 });
        }
    }

    /// `ahead` is the bytes that are coming already.
    fn hear_offer(&mut self, from: NodeId, offer: &Offer, was_asked: bool, ahead: u32, out: &Outside) {
        let state = State::AskAt { at: if was_asked { out.now } else { out.now + PUSH_TIME }, asks: 0 };
        let wait = match self.slices.entry(offer.site) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => {
                let count = self.counts.entry(from).or_default();
                if *count < MOST_AWAITED_FROM_ONE {
                    *count += 1;
                    let wait = Wait { since: out.now, from, offer: *offer, tries: 0, state, queue: VecDeque::new() };
                    unknown.insert(wait).begin_if_coming(ahead, out);
                }
                return;
            }
        };
        if wait.gives_way_to(from, offer, out.now) {
            wait.pass_turn(from, *offer, state);
            wait.begin_if_coming(ahead, out);
        } else {
            wait.enqueue(from, *offer);
        }
    }

    pub fn arrived(&mut self, now: Instant, site: SiteId, revision: Revision) {
        let Entry::Occupied(mut wait) = self.slices.entry(site) else { return };
        if wait.get().offer.revision <= revision {
            wait.remove();
        } else {
            wait.get_mut().since = now;
            wait.get_mut().queue.retain(|(_, offer)| offer.revision > revision);
        }
    }

    /// The peer has restarted, so nothing that it was sending will come.
    pub fn give_up_on(&mut self, now: Instant, peer: NodeId) {
        self.slices.retain(|_, wait| wait.from != peer || wait.next_turn(now));
    }

    pub fn ask(&mut self, out: &mut Outside) {
        let now = out.now;
        self.slices.retain(|_, wait| match wait.state {
            State::ComingUntil(until) if now >= until && wait.is_contested(now) => wait.next_turn(now),
            State::ComingUntil(until) => now - until <= LONGEST_WAIT,
            State::AskAt { at, asks: MOST_ASKS } if now >= at => wait.next_turn(now),
            State::AskAt { .. } => true,
        });
        // That may have begun new turns, whose sources are asked at once.
        let mut wants: BTreeMap<(NodeId, bool), Vec<SiteId>> = BTreeMap::new();
        for (&site, wait) in &mut self.slices {
            if let State::AskAt { at, asks } = wait.state
                && now >= at
            {
                wait.state = State::AskAt { at: now + out.links.round_trip(wait.from) + PUSH_TIME, asks: asks + 1 };
                out.behind |= asks + 1 >= DOUBTFUL_ASKS;
                wants.entry((wait.from, wait.offer.is_pending)).or_default().push(site);
            }
        }
        for ((source, is_pending), sites) in wants {
            out.tell_twice(source, if is_pending { SliceTalk::WantPending(sites) } else { SliceTalk::Want(sites) });
        }
        self.counts.clear();
        for wait in self.slices.values() {
            *self.counts.entry(wait.from).or_default() += 1;
            if let State::AskAt { at, .. } = wait.state {
                out.wake_by(at);
            }
        }
    }

    fn bytes_coming(&self, now: Instant) -> u32 {
        let coming = self.slices.values().filter(|wait| matches!(wait.state, State::ComingUntil(until) if now < until));
        coming.fold(0, |sum, wait| sum.saturating_add(wait.offer.bytes))
    }
}

impl Wait {
    /// Whether it has taken so long, with other sources waiting, that turns go strictly by the queue.
    fn is_contested(&self, now: Instant) -> bool {
        now - self.since >= PATIENCE && !self.queue.is_empty()
    }

    /// Whether this offer is to begin a new turn at once.
    fn gives_way_to(&self, from: NodeId, offer: &Offer, now: Instant) -> bool {
        if now - self.since >= PATIENCE && (from != self.from || !self.queue.is_empty()) {
            // The source that is being asked may say, once, that the slice is coming.
            return from == self.from && offer.is_coming && matches!(self.state, State::AskAt { .. });
        }
        offer.revision > self.offer.revision
            || match self.state {
                State::AskAt { asks, .. } => asks >= DOUBTFUL_ASKS || offer.is_coming,
                State::ComingUntil(until) => now >= until,
            }
    }

    /// A source that loses its turn to another goes to the back of the queue.
    fn pass_turn(&mut self, to: NodeId, offer: Offer, state: State) {
        let (last, last_offer) = (self.from, self.offer);
        self.tries = if offer.revision == last_offer.revision { self.tries } else { 0 };
        (self.from, self.offer, self.state) = (to, offer, state);
        self.queue.retain(|(source, _)| *source != to);
        self.enqueue(last, last_offer);
    }

    fn enqueue(&mut self, from: NodeId, offer: Offer) {
        match self.queue.iter_mut().find(|(source, _)| *source == from) {
            Some(place) => place.1 = offer,
            None if from != self.from => self.queue.push_back((from, offer)),
            None => {}
        }
    }

    /// Ends a turn that has brought nothing. That source must offer again to get another. False if nobody is next.
    fn next_turn(&mut self, now: Instant) -> bool {
        let Some((next, offer)) = self.queue.pop_front() else { return false };
        (self.from, self.offer, self.state) = (next, offer, State::AskAt { at: now, asks: 0 });
        true
    }

    /// `ahead` is the bytes that share the link with it.
    fn begin_if_coming(&mut self, ahead: u32, out: &Outside) {
        if !self.offer.is_coming {
            return;
        }
        let round_trips = 2 + self.offer.bytes.saturating_add(ahead) / BYTES_PER_ROUND_TRIP;
        let wait = (LEAST_WAIT + out.links.round_trip(self.from) * round_trips) * (2 + self.tries.min(6)) / 2;
        self.tries += 1;
        self.state = State::ComingUntil(out.now + wait.min(LONGEST_WAIT));
    }
}
