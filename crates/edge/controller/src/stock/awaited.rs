//! Slices that are on their way. The receiver decides when to ask again, and asks one source at a time: when each
//! source resent on its own, a large slice on a slow link was sent faster than it could arrive, and never did.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{ControllerId, Revision, SiteId};

use crate::Instant;
use crate::outside::Outside;
use crate::wire::{Message, Offer};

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
/// Offers are not sealed, so what they can make a controller remember is bounded.
const MOST_AWAITED: usize = 10_000;

#[derive(Default)]
pub struct Awaited {
    slices: BTreeMap<SiteId, Wait>,
}

struct Wait {
    from: ControllerId,
    revision: Revision,
    bytes: u32,
    tries: u32,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    AskAt { at: Instant, asks: u8 },
    ComingUntil(Instant),
}

impl Awaited {
    pub fn hear_offer(&mut self, from: ControllerId, offer: &Offer, was_asked: bool, out: &Outside) {
        let known = self.slices.get(&offer.site);
        let is_busy = known.is_some_and(|wait| match wait.state {
            State::AskAt { asks, .. } => asks < DOUBTFUL_ASKS && !offer.is_coming && wait.revision >= offer.revision,
            // A source that lied about a revision must not keep the true one away for ever, so this always ends.
            State::ComingUntil(until) => out.now < until && wait.revision >= offer.revision,
        });
        if is_busy || self.slices.len() >= MOST_AWAITED {
            return;
        }
        let tries = known.filter(|wait| wait.revision == offer.revision).map_or(0, |wait| wait.tries);
        let state = State::AskAt { at: if was_asked { out.now } else { out.now + PUSH_TIME }, asks: 0 };
        let mut wait = Wait { from, revision: offer.revision, bytes: offer.bytes, tries, state };
        if offer.is_coming {
            wait.begin(self.bytes_coming(out.now), out);
        }
        self.slices.insert(offer.site, wait);
    }

    pub fn arrived(&mut self, site: SiteId, revision: Revision) {
        self.slices.retain(|&awaited, wait| awaited != site || wait.revision > revision);
    }

    /// The peer has restarted, so nothing that it was sending will come.
    pub fn give_up_on(&mut self, peer: ControllerId) {
        self.slices.retain(|_, wait| wait.from != peer);
    }

    pub fn ask(&mut self, out: &mut Outside) {
        let now = out.now;
        let mut wants: BTreeMap<ControllerId, Vec<SiteId>> = BTreeMap::new();
        self.slices.retain(|&site, wait| match wait.state {
            State::ComingUntil(until) => now - until <= LONGEST_WAIT,
            State::AskAt { at, .. } if !out.due(at) => true,
            State::AskAt { asks: MOST_ASKS, .. } => false,
            State::AskAt { asks, .. } => {
                wait.state = State::AskAt { at: now + out.peers.round_trip(wait.from) + PUSH_TIME, asks: asks + 1 };
                out.behind |= asks + 1 >= DOUBTFUL_ASKS;
                wants.entry(wait.from).or_default().push(site);
                true
            }
        });
        wants.into_iter().for_each(|(source, sites)| out.send_copies(source, Message::Want(sites), true));
    }

    fn bytes_coming(&self, now: Instant) -> u32 {
        let coming = self.slices.values().filter(|wait| matches!(wait.state, State::ComingUntil(until) if now < until));
        coming.fold(0, |sum, wait| sum.saturating_add(wait.bytes))
    }
}

impl Wait {
    /// `ahead` is the bytes that share the link with it.
    fn begin(&mut self, ahead: u32, out: &Outside) {
        let round_trips = 2 + self.bytes.saturating_add(ahead) / BYTES_PER_ROUND_TRIP;
        let wait = (LEAST_WAIT + out.peers.round_trip(self.from) * round_trips) * (2 + self.tries.min(6)) / 2;
        self.tries += 1;
        self.state = State::ComingUntil(out.now + wait.min(LONGEST_WAIT));
    }
}
