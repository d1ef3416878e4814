//! Sends the pieces of long messages, and the asks for them, when they are due. `fragments` has the rules.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::NodeId;

use super::fragments::{Fragment, LONGEST_MESSAGE, Lacking};
use super::{Connection, Links};
use crate::edge::Post;
use crate::{Instant, Message};

/// How often old messages are looked for, while a node is awake for other reasons.
const SWEEP: Duration = Duration::from_secs(1);

pub struct Transfers {
    /// Those for whom any long message is held, in either direction.
    peers: BTreeSet<NodeId>,
    next_ask: Instant,
    next_sweep: Instant,
}

impl Transfers {
    pub const NONE: Transfers =
        Transfers { peers: BTreeSet::new(), next_ask: Instant::NEVER, next_sweep: Instant::LONG_AGO };
}

impl Links {
    /// When to call [`Links::flush`] again, even with nothing to send.
    pub fn next_timer(&self) -> Instant {
        self.transfers.next_ask
    }

    /// Whether the pieces of a long reply from this gateway are still coming.
    pub fn is_receiving_a_reply(&self, from: NodeId) -> bool {
        let connection = self.peers.get(&from).and_then(|peer| peer.connection.as_deref());
        connection.is_some_and(|it| it.incoming.has_a_reply_under_way(self.now))
    }

    pub(super) fn send_in_pieces(&mut self, to: NodeId, bytes: Vec<u8>, is_urgent: bool, twice: bool) {
        if bytes.len() > LONGEST_MESSAGE {
            return self.counters.oversized += 1;
        }
        let (now, id) = (self.now, self.next_number() as u32);
        let pieces = self.connection_mut(to).map(|it| it.outgoing.begin(now, id, bytes, is_urgent));
        pieces.into_iter().flatten().for_each(|piece| self.send_copies(to, Message::Fragment(piece), twice));
        self.transfers.peers.insert(to);
    }

    pub(super) fn hear_lacking(&mut self, from: NodeId, lacking: &Lacking) {
        let (now, is_strained) = (self.now, self.is_strained());
        let pieces = self.connection_mut(from).map(|it| it.outgoing.answer(now, lacking, &it.clock, is_strained));
        pieces.into_iter().flatten().for_each(|piece| self.send(from, Message::Fragment(piece)));
    }

    /// The whole message once this is its last piece, with a time no later than it was made.
    pub(super) fn hear_fragment(&mut self, from: NodeId, sent: Instant, piece: Fragment) -> Option<(Instant, Vec<u8>)> {
        let (now, queueing) = (self.now, self.queueing());
        let Connection { incoming, clock, .. } = self.connection_mut(from)?;
        let (whole, next_ask) = (incoming.add(now, sent, piece), incoming.next_ask(clock.timeout() + queueing));
        self.transfers.peers.insert(from);
        self.transfers.next_ask = self.transfers.next_ask.min(next_ask);
        whole
    }

    pub(super) fn tend_transfers(&mut self) {
        let (now, queueing) = (self.now, self.queueing());
        if now < self.transfers.next_ask.min(self.transfers.next_sweep) {
            return;
        }
        let (mut asks, mut next_ask) = (Vec::new(), Instant::NEVER);
        self.transfers.peers.retain(|&id| {
            let connection = self.peers.get_mut(&id).and_then(|peer| peer.connection.as_deref_mut());
            let Some(Connection { incoming, outgoing, clock, .. }) = connection else { return false };
            let holds_any = incoming.forget_the_old(now) | outgoing.forget_the_old(now);
            let timeout = clock.timeout() + queueing;
            asks.extend(incoming.asks(now, timeout).map(|lacking| (id, lacking)));
            next_ask = next_ask.min(incoming.next_ask(timeout));
            holds_any
        });
        (self.transfers.next_ask, self.transfers.next_sweep) = (next_ask, now + SWEEP);
        asks.into_iter().for_each(|(to, lacking)| self.send(to, Message::Lacking(lacking)));
    }
}
