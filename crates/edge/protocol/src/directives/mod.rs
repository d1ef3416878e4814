//! How [directives](poletop_plan::directive) and [manifests](poletop_plan::manifest) pass between two nodes, whichever is the
//! nearer to the keepers.
//!
//! A node says which peers it owes each one, and goes on offering it until the peer has it. A new session makes it all owed again.
//! Nothing is sent while nothing is owed. The order in which they arrive does not matter.
//!
//! All of a gateway's hosts owe it the same. The first gives it, and tells the others that it was [taken](Taken) before their turns come.

pub mod catching_up;
mod peer;
#[cfg(test)]
mod tests;
mod urgent;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use peer::MOST_OFFERED;
use peer::Peer;
use poletop_plan::directive::{Confirmation, Directive, DirectiveId, Headcount, Roll, SealedDirective, Subject};
use poletop_plan::evidence::Standing;
use poletop_plan::manifest::{CheckedManifest, SealedManifest};
use poletop_plan::{KeyId, NodeId, Revocations, Signatures};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use urgent::Urgent;

use crate::link::{Links, Taken};
use crate::{Instant, Message};

/// Several nodes owe a peer the same directive. The first gives it at once, and the others offer it this far apart.
pub const TURN: Duration = Duration::from_millis(150);
/// A directive is offered upstream only after this long. By then it has nearly always been offered from there.
pub const LAST_TURN: Duration = Duration::from_millis(1_500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectiveTalk {
    /// Answered by `Stock`.
    Offer(Vec<DirectiveId>),
    /// The same, or by [`Message::Taken`] from a gateway to a host.
    Give(Given),
    /// The sender needs no more word of the first, and asks for the second. It may ask for a piece by its name.
    Stock {
        has: Vec<DirectiveId>,
        lacks: Vec<DirectiveId>,
    },
    CatchingUp(catching_up::CatchingUp),
    /// From a host to its gateways: this other host does not answer its offers, so they are to make their own.
    Unreached(NodeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Given {
    Piece(SealedDirective),
    Manifest(SealedManifest),
}

/// The same, once its seal has been checked.
pub enum Checked {
    Piece(Held),
    Manifest(CheckedManifest),
}

/// A keeper's board asks each area's depots, a depot asks the hosts, and a host asks the gateways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HeadcountTalk {
    AskArea(Headcount),
    /// A host is to ask these gateways.
    AskSites(Headcount, Vec<NodeId>),
    /// It answers at once if it can, and again once its answer is settled.
    AskGateway(Headcount),
    Gateway(Headcount, Confirmation),
    Sites(Headcount, Tally),
    Area(Headcount, Tally),
}

/// The confirmations of a list of gateways that both ends know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// A digest of the list.
    pub list: u64,
    /// For each gateway, the outputs that it has spoken for, if it has answered.
    pub rolls: Vec<Option<Roll>>,
    /// By place in the list, those of them that have not been seen.
    pub others: BTreeMap<u32, Vec<(Arc<str>, Standing)>>,
}

/// A directive whose seal has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub sealed: SealedDirective,
    pub sealer: KeyId,
}

/// What one node has, and what it owes.
#[derive(Clone, Debug)]
pub struct Directives {
    pieces: BTreeMap<DirectiveId, Held>,
    manifests: BTreeMap<DirectiveId, SealedManifest>,
    peers: BTreeMap<NodeId, Peer>,
    /// A gateway's.
    pub hosts: SmallVec<[NodeId; 4]>,
    urgent: Urgent,
    due: Instant,
}

impl Given {
    pub fn id(&self) -> DirectiveId {
        match self {
            Given::Piece(sealed) => sealed.directive.id(),
            Given::Manifest(sealed) => sealed.manifest.id(),
        }
    }
}

impl Directives {
    /// `None` if it is forged, or its sealer is revoked. Either way the peer is told not to send it again.
    pub fn check(
        &self,
        given: Given,
        from: NodeId,
        (signatures, revocations): (&dyn Signatures, &Revocations),
        links: &mut Links,
    ) -> Option<Checked> {
        if !links.may_show_a_seal(from) {
            return None;
        }
        let id = given.id();
        let checked = match given {
            Given::Piece(sealed) => {
                sealed.sealer(signatures).map(|sealer| (sealer, Checked::Piece(Held { sealed, sealer })))
            }
            Given::Manifest(sealed) => sealed.check(signatures).map(|it| (it.sealer, Checked::Manifest(it))),
        };
        match &checked {
            None => links.note_forgery(from),
            // It may follow a revocation that is yet to be heard of here, so the peer is to go on offering it.
            Some((sealer, Checked::Manifest(it))) if !revocations.bars(*sealer) && !it.is_admitted_by(revocations) => {
                return None;
            }
            Some(_) => {}
        }
        let checked = checked.filter(|&(sealer, _)| !revocations.bars(sealer)).map(|(_, checked)| checked);
        self.acknowledge(from, id, checked.is_some(), links);
        checked
    }

    /// The other hosts may have a sound copy of one that is refused, so they are told nothing of that.
    fn acknowledge(&self, to: NodeId, id: DirectiveId, is_taken: bool, links: &mut Links) {
        if is_taken && self.hosts.contains(&to) {
            links.acknowledge(Taken::Directive(id), to, self.hosts.iter().copied());
        } else {
            links.send(to, Message::Directives(DirectiveTalk::Stock { has: vec![id], lacks: Vec::new() }));
        }
    }
}

impl Default for Directives {
    fn default() -> Directives {
        let (pieces, manifests, peers) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        Directives { pieces, manifests, peers, hosts: SmallVec::new(), urgent: Urgent::default(), due: Instant::NEVER }
    }
}

impl Directives {
    pub fn held(&self) -> impl Iterator<Item = (DirectiveId, &Held)> + Clone {
        self.pieces.iter().map(|(&id, held)| (id, held))
    }

    pub fn pieces(&self) -> impl Iterator<Item = (DirectiveId, &Directive)> + Clone {
        self.held().map(|(id, held)| (id, &held.sealed.directive))
    }

    pub fn pieces_of(&self, subject: Subject) -> impl Iterator<Item = &Directive> + Clone {
        self.pieces.range(subject.pieces()).map(|(_, held)| &held.sealed.directive)
    }

    pub fn get(&self, id: DirectiveId) -> Option<&Directive> {
        self.pieces.get(&id).map(|held| &held.sealed.directive)
    }

    /// The latest sealing of the piece with this name.
    pub fn named(&self, name: DirectiveId) -> Option<&Directive> {
        let sealed_afresh =
            || self.pieces_of(name.subject).filter(|it| it.name() == name).max_by_key(|it| it.generation);
        self.get(name).or_else(sealed_afresh)
    }

    pub fn knows(&self, id: DirectiveId) -> bool {
        self.pieces.contains_key(&id) || self.manifests.contains_key(&id)
    }

    /// Whether the peer has yet to say that it has some piece of this subject.
    pub fn owes(&self, peer: NodeId, subject: Subject) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.is_owed(subject))
    }

    /// Each as often as a peer has said that it has it.
    pub fn pieces_at_peers(&self, subject: Subject) -> impl Iterator<Item = DirectiveId> {
        self.peers.values().flat_map(move |peer| peer.pieces_of(subject))
    }

    /// The peer waits for what it is owed, so its turn is now.
    pub fn hurry(&mut self, peer: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.hurry(now);
            self.due = self.due.min(peer.due);
        }
    }

    /// Those that have ignored two offers running.
    pub fn silent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_silent()).map(|(&id, _)| id)
    }

    /// It changes nothing if the piece is known. `from` is the peer that gave it.
    pub fn add(&mut self, held: Held, from: Option<NodeId>) {
        let (id, directive) = (held.sealed.directive.id(), &held.sealed.directive);
        if !self.knows(id) {
            if directive.is_a_stop() || self.pieces_of(id.subject).next().is_none() {
                self.urgent.note(id, directive);
            }
            self.pieces.insert(id, held);
        }
        from.inspect(|&peer| self.note_that_it_has(peer, id));
    }

    /// It takes the place of any with its id.
    pub fn add_manifest(&mut self, sealed: SealedManifest, from: Option<NodeId>) {
        let id = sealed.manifest.id();
        self.manifests.insert(id, sealed);
        from.inspect(|&peer| self.note_that_it_has(peer, id));
    }

    pub fn manifest_ids(&self) -> impl Iterator<Item = DirectiveId> {
        self.manifests.keys().copied()
    }

    pub fn forget(&mut self, ids: &BTreeSet<DirectiveId>) {
        if ids.is_empty() {
            return;
        }
        for id in ids {
            self.pieces.remove(id);
            self.manifests.remove(id);
        }
        self.peers.values_mut().for_each(|peer| peer.forget_all(ids));
    }

    /// The peer is to have this. With no `wait` it is given at once, and otherwise offered.
    pub fn owe(&mut self, peer: NodeId, id: DirectiveId, wait: Duration, now: Instant) {
        let peer = self.peers.entry(peer).or_default();
        peer.owe(id, wait, now);
        self.due = self.due.min(peer.due);
    }

    /// Those who had it may have dropped it since. It is offered once more to each that is next owed it.
    pub fn doubt_that_peers_have(&mut self, ids: &BTreeSet<DirectiveId>) {
        self.peers.values_mut().for_each(|peer| peer.doubt(ids));
    }

    /// The peer may have restarted, and have lost what it had.
    pub fn handle_connected(&mut self, peer: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.start_afresh(now);
            self.due = self.due.min(peer.due);
        }
    }

    /// Gives back what is news, for the caller to [check](Directives::check) and add.
    pub fn hear(&mut self, from: NodeId, talk: DirectiveTalk, now: Instant, links: &mut Links) -> Option<Given> {
        match talk {
            DirectiveTalk::Give(given) if !self.knows(given.id()) => return Some(given),
            DirectiveTalk::Give(given) => {
                self.note_that_it_has(from, given.id());
                self.acknowledge(from, given.id(), true, links);
            }
            DirectiveTalk::Offer(ids) => {
                let (has, lacks): (Vec<_>, _) = ids.into_iter().partition(|&id| self.knows(id));
                has.iter().for_each(|&id| self.note_that_it_has(from, id));
                links.send(from, Message::Directives(DirectiveTalk::Stock { has, lacks }));
            }
            DirectiveTalk::Unreached(host) if self.hosts.contains(&from) && self.hosts.contains(&host) => {
                self.handle_connected(host, now);
                self.hurry(host, now);
            }
            DirectiveTalk::CatchingUp(_) | DirectiveTalk::Unreached(_) => {}
            DirectiveTalk::Stock { has, lacks } => {
                let find = |id| if self.knows(id) { Some(id) } else { self.named(id).map(Directive::id) };
                let lacks = Vec::from_iter(lacks.into_iter().take(MOST_OFFERED).filter_map(find));
                let peer = self.peers.entry(from).or_default();
                peer.hear_stock(&has, &lacks, now);
                self.due = self.due.min(peer.due);
            }
        }
        None
    }

    /// It changes nothing unless this node has it too.
    pub fn note_that_it_has(&mut self, peer: NodeId, id: DirectiveId) {
        if self.knows(id) {
            self.peers.entry(peer).or_default().note_that_it_has(id);
        }
    }

    /// Sends what is due, and says when more will be.
    pub fn advance(&mut self, now: Instant, links: &mut Links) -> Instant {
        if self.due <= now {
            let urgent = self.urgent.in_order();
            let give = |id| {
                let piece = self.pieces.get(&id).map(|held| Given::Piece(held.sealed.clone()));
                piece.or_else(|| self.manifests.get(&id).cloned().map(Given::Manifest)).map(DirectiveTalk::Give)
            };
            for (&to, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.due <= now) {
                peer.put_off(now, links.queueing(), self.urgent.stops());
                if now < peer.due {
                    continue;
                }
                if links.is_a_gateway(to) {
                    peer.spare_an_offer_of(self.urgent.stops());
                }
                let round_trip = links.heard(to).map(|_| links.round_trip(to));
                let (given, offered) = peer.take_turn(now, round_trip, &urgent);
                let offer = (!offered.is_empty()).then_some(DirectiveTalk::Offer(offered));
                for talk in given.into_iter().filter_map(give).chain(offer) {
                    links.send(to, Message::Directives(talk));
                }
            }
            self.due = self.peers.values().map(|peer| peer.due).min().unwrap_or(Instant::NEVER);
        }
        self.due
    }
}
