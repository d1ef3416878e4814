//! Renews the lifts whose sealer has been revoked, or whose key has been retired.
//!
//! Such a lift is *void*. It may be a thief's, so it ends nothing and is given to nobody. But it may be genuine, and keepers
//! that lose their log would need it back. So a node keeps it, and asks upstream for the same lift until one comes whose seal
//! counts. A keeper seals one only if its ledger has the lift.

use poletop_plan::NodeId;
use poletop_plan::directive::DirectiveId;

use super::peer::MOST_OFFERED;
use super::{DirectiveTalk, Directives, LAST_TURN};
use crate::link::Links;
use crate::{Instant, Message};

/// Nobody answers for a thief's lift. So after this many tries each wait is twice the last, up to about a minute and a half.
const QUICK_TRIES: u32 = 16;
const MOST_DOUBLINGS: u32 = 6;
/// Of its peers' questions, a controller passes on so many at a time.
const MOST_PASSED_ON: usize = 256;

#[derive(Clone, Debug)]
pub struct Renewal {
    due: Instant,
    tries: u32,
}

impl Renewal {
    pub const IDLE: Renewal = Renewal { due: Instant::NEVER, tries: 0 };

    /// It first waits for the peers to hear of the revocation too.
    pub fn begin(now: Instant) -> Renewal {
        Renewal { due: now + LAST_TURN, tries: 0 }
    }
}

pub fn ask_for_lifts(peer: NodeId, lifts: &[DirectiveId], links: &mut Links) {
    for some in lifts.chunks(MOST_OFFERED) {
        links.send(peer, Message::Directives(DirectiveTalk::Stock { has: Vec::new(), lacks: some.to_vec() }));
    }
}

impl Directives {
    /// The void lifts, if it is time to ask for them, and how many tries there have been. Call it before each `advance`.
    pub fn poll_void_lifts(&mut self, now: Instant) -> Option<(Vec<DirectiveId>, usize)> {
        if self.void.is_empty() {
            self.renewal = Renewal::IDLE;
        }
        let Renewal { due, tries } = self.renewal;
        if now < due {
            return None;
        }
        let wait = LAST_TURN * 2_u32.pow(tries.saturating_sub(QUICK_TRIES).min(MOST_DOUBLINGS));
        self.renewal = Renewal { due: now + wait, tries: tries.wrapping_add(1) };
        Some((self.void.keys().copied().collect(), tries as usize))
    }

    /// The lifts that peers have asked for since the last call, and that were not here.
    pub fn take_lifts_asked_for(&mut self) -> Vec<DirectiveId> {
        std::mem::take(&mut self.asked_for).into_iter().collect()
    }

    pub(super) fn renewal_due(&self) -> Instant {
        self.renewal.due
    }

    pub(super) fn hear_wish_for(&mut self, lift: DirectiveId, from: NodeId, now: Instant) {
        self.take_out_lift(lift.subject);
        let peer = self.peers.entry(from).or_default();
        if self.held.contains_key(&lift) {
            if !peer.is_owed_this(lift) {
                peer.give_again(lift, now);
            }
        } else {
            peer.note_that_it_awaits(lift);
            if self.asked_for.len() < MOST_PASSED_ON {
                self.asked_for.insert(lift);
            }
        }
    }
}
