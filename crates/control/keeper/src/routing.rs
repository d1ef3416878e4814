//! How a message reaches another keeper: directly, and also by way of a third while the direct link is dead.
//!
//! A founder needs nearly every keeper, and only the one with the best log can be the founder. So without this, one dead
//! link could stop saves for good. A keeper calls those whom it does not hear through those whom it does. They answer
//! the same way for as long as it says that it does not hear them.

use poletop_plan::{Contact, NodeId};

use crate::standing::SILENCE;
use crate::wire::{Body, Envelope, Route};
use crate::{Action, Keeper};

/// So that a relay cannot fill the memory with names that it has made up.
const MAX_PEERS: usize = 64;

impl Keeper {
    pub(crate) fn send(&mut self, to: NodeId, body: Body) {
        let relays = self.relays_for(to, &body);
        let (hears_you, has_archive) = (self.hears(to), self.outside.is_none() && self.has_archive());
        let (seen, lost_revocations) = (self.seen, self.revocations_to_tell());
        let mut envelope = Envelope { route: Route::Direct, hears_you, has_archive, seen, body, lost_revocations };
        self.post(to, &envelope);
        envelope.route = Route::For(to);
        relays.into_iter().for_each(|relay| self.post(relay, &envelope));
    }

    /// Takes an envelope that came on the link from `neighbour`. Returns it with its author, if it is for this keeper.
    pub(crate) fn sort(&mut self, neighbour: NodeId, envelope: Envelope) -> Option<(NodeId, Envelope)> {
        self.peers.entry(neighbour).or_default().heard_at = Some(self.now);
        let author = match envelope.route {
            Route::Direct => neighbour,
            Route::From(author) if self.may_relay(neighbour) && self.has_room_for(author) => {
                self.peers.entry(author).or_default().relay = Some(neighbour);
                author
            }
            Route::For(to) if to != self.me => {
                self.post(to, &Envelope { route: Route::From(neighbour), ..envelope });
                return None;
            }
            Route::From(_) | Route::For(_) => return None,
        };
        let peer = self.peers.entry(author).or_default();
        peer.was_relayed = author != neighbour;
        (peer.hears_us, peer.has_archive) = (envelope.hears_you, envelope.has_archive);
        Some((author, envelope))
    }

    fn relays_for(&self, to: NodeId, body: &Body) -> Vec<NodeId> {
        if matches!(body, Body::Ask { .. } | Body::Report { question: None, .. }) && !self.hears(to) {
            return self.peers.keys().copied().filter(|&other| self.hears(other) && self.may_relay(other)).collect();
        }
        // Each copy of a question is answered the way it came. After an outage the transport may bring a queue of them.
        let is_an_answer = matches!(body, Body::Report { question: Some(_), .. });
        let relay = self
            .peers
            .get(&to)
            .filter(|peer| !peer.hears_us && (peer.was_relayed || !is_an_answer))
            .and_then(|peer| peer.relay);
        Vec::from_iter(relay.filter(|&relay| self.may_relay(relay)))
    }

    /// A relay could pose as anyone, so a leader takes only a keeper for one. The others may not know who those are.
    fn may_relay(&self, node: NodeId) -> bool {
        !self.is_leader() || self.knows(node)
    }

    fn has_room_for(&self, author: NodeId) -> bool {
        author != self.me && (self.knows(author) || self.peers.contains_key(&author) || self.peers.len() < MAX_PEERS)
    }

    /// Whether anything has lately come on the direct link from this keeper.
    pub(crate) fn hears(&self, keeper: NodeId) -> bool {
        self.peers.get(&keeper).is_some_and(|peer| self.is_within(peer.heard_at, SILENCE))
    }

    /// Whether the ledger has it as a keeper.
    pub(crate) fn knows(&self, keeper: NodeId) -> bool {
        self.contact_of(keeper).is_some()
    }

    pub(crate) fn contact_of(&self, keeper: NodeId) -> Option<&Contact> {
        self.ledger().everyone().find(|contact| contact.id() == keeper)
    }

    fn post(&mut self, to: NodeId, envelope: &Envelope) {
        if let Some(contact) = self.contact_of(to).filter(|contact| !self.introduced.contains(contact)).cloned() {
            self.introduced.retain(|known| known.name != contact.name);
            self.introduced.insert(contact.clone());
            self.actions.push_back(Action::Contact(contact));
        }
        self.actions.push_back(Action::Send { to, bytes: envelope.encode() });
    }
}
