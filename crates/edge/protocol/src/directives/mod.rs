//! How [directives](poletop_plan::directive) pass between two nodes, whichever is the nearer to the keepers.
//!
//! A node says which peers it owes each directive, and goes on offering it until the peer has it. A new session makes it all
//! owed again. A peer that has a piece is owed its lift. Nothing is sent while nothing is owed, or needs `renewing`.

pub mod catching_up;
mod ended;
mod peer;
mod renewing;
#[cfg(test)]
mod tests;
mod urgent;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub use peer::MOST_OFFERED;
use peer::Peer;
use poletop_plan::directive::{Confirmation, Directive, DirectiveId, Headcount, SealedDirective, Subject};
use poletop_plan::evidence::Standing;
use poletop_plan::{KeyId, NodeId, Revocations, Signatures};
use renewing::Renewal;
pub use renewing::ask_for_lifts;
use serde::{Deserialize, Serialize};
use urgent::Urgent;

use crate::link::Links;
use crate::{Instant, Message};

/// Several nodes owe a peer the same directive. The first gives it at once, and the others offer it this far apart.
pub const TURN: Duration = Duration::from_millis(150);
/// A directive is offered upstream only after this long. By then it has nearly always been offered from there.
pub const LAST_TURN: Duration = Duration::from_millis(1_500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectiveTalk {
    /// Answered by `Stock`, as `Give` is.
    Offer(Vec<DirectiveId>),
    Give(SealedDirective),
    /// The sender needs no more word of the first, and asks for the second.
    Stock {
        has: Vec<DirectiveId>,
        lacks: Vec<DirectiveId>,
    },
    /// Goes ahead of all that a host sends a gateway which is owed this piece, so that no answer finds it behind unawares.
    Owed(DirectiveId),
    CatchingUp(catching_up::CatchingUp),
}

/// A keeper's board asks each area's depots, a depot asks the hosts, and a host asks the gateways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HeadcountTalk {
    AskArea(Headcount),
    /// A host is to ask the gateways of each site that has it among its first so many.
    AskSites(Headcount, u8),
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
    /// For each gateway, one more than its confirmed devices, or 0 if it has not answered.
    pub counts: Vec<u32>,
    /// By place in the list, its other devices.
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
    held: BTreeMap<DirectiveId, Held>,
    /// The lifts whose seals no longer count.
    void: BTreeMap<DirectiveId, Held>,
    renewal: Renewal,
    asked_for: BTreeSet<DirectiveId>,
    /// The lifts that are ready to be given, and the void ones, oldest first.
    lifts: VecDeque<DirectiveId>,
    most_lifts: usize,
    /// The lifts that have ever been put away, and their certificates by digest.
    ended: BTreeMap<Subject, Held>,
    certificates: BTreeMap<u64, Box<[u8]>>,
    next_trim: Instant,
    peers: BTreeMap<NodeId, Peer>,
    urgent: Urgent,
    due: Instant,
}

impl Held {
    /// `None` if it is forged, or its sealer is revoked. Either way the peer is told not to send it again.
    pub fn check(
        from: NodeId,
        sealed: SealedDirective,
        (signatures, revocations): (&dyn Signatures, &Revocations),
        links: &mut Links,
    ) -> Option<Held> {
        if !links.may_show_a_seal(from) {
            return None;
        }
        acknowledge(from, sealed.directive.id(), links);
        let Some(sealer) = sealed.sealer(signatures) else {
            links.note_forgery(from);
            return None;
        };
        (!revocations.bars(sealer)).then_some(Held { sealed, sealer })
    }
}

fn acknowledge(to: NodeId, id: DirectiveId, links: &mut Links) {
    links.send(to, Message::Directives(DirectiveTalk::Stock { has: vec![id], lacks: Vec::new() }));
}

impl Directives {
    pub fn new(most_lifts: usize) -> Directives {
        let (held, lifts, peers) = (BTreeMap::new(), VecDeque::new(), BTreeMap::new());
        let (void, asked_for) = (BTreeMap::new(), BTreeSet::new());
        Directives {
            held,
            void,
            renewal: Renewal::IDLE,
            asked_for,
            lifts,
            most_lifts,
            ended: BTreeMap::new(),
            certificates: BTreeMap::new(),
            next_trim: Instant::LONG_AGO,
            peers,
            urgent: Urgent::default(),
            due: Instant::NEVER,
        }
    }

    /// Takes back what [`all`](Directives::all) gave. A lift that has a piece beside it must have been void.
    pub fn restore(&mut self, all: &[Held], now: Instant) {
        for held in all {
            let lift = held.sealed.directive.subject.lift();
            if held.sealed.lacking_certificate().is_some() && held.sealed.directive.id() == lift {
                self.ended.insert(lift.subject, held.clone());
                continue;
            }
            if self.held.contains_key(&lift) && held.sealed.directive.id() != lift {
                self.make_void(lift, now);
            }
            self.add(held.clone(), None, now);
        }
        // The certificates that those lack are among these.
        for lift in if self.ended.is_empty() { VecDeque::new() } else { self.lifts.clone() } {
            self.put_a_copy_away(lift);
        }
    }

    /// The lifts, oldest first and with the void ones, and then the pieces.
    pub fn all(&self) -> impl Iterator<Item = &Held> {
        let pieces = self.held.iter().filter(|(id, _)| !id.is_a_lift()).map(|(_, held)| held);
        let sealed = self.lifts.iter().filter_map(|id| self.held.get(id).or(self.void.get(id)));
        self.ended.values().chain(sealed).chain(pieces)
    }

    /// Those that are in force.
    pub fn pieces(&self) -> impl Iterator<Item = (DirectiveId, &Directive)> + Clone {
        self.held.iter().filter(|(id, _)| !id.is_a_lift()).map(|(&id, held)| (id, &held.sealed.directive))
    }

    pub fn pieces_of(&self, subject: Subject) -> impl Iterator<Item = &Directive> + Clone {
        self.held.range(subject.pieces()).map(|(_, held)| &held.sealed.directive)
    }

    pub fn get(&self, id: DirectiveId) -> Option<&Directive> {
        self.held.get(&id).map(|held| &held.sealed.directive)
    }

    /// Whether it has this, or the lift that has ended it.
    pub fn knows(&self, id: DirectiveId) -> bool {
        self.held.contains_key(&id)
            || self.held.contains_key(&id.subject.lift())
            || self.ended.contains_key(&id.subject)
    }

    /// Whether the peer has yet to say that it has some piece of this subject.
    pub fn owes(&self, peer: NodeId, subject: Subject) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.is_owed(subject))
    }

    /// Each as often as a peer has said that it has it.
    pub fn pieces_at_peers(&self, subject: Subject) -> impl Iterator<Item = DirectiveId> {
        self.peers.values().flat_map(move |peer| peer.pieces_of(subject))
    }

    /// Of the pieces that the peer has yet to say that it has, the one that it is likeliest to lack.
    pub fn owed_piece(&self, peer: NodeId) -> Option<DirectiveId> {
        let peer = self.peers.get(&peer)?;
        let first = peer.first_owed_piece()?;
        Some(self.urgent.newest_first().find(|&id| !id.is_a_lift() && peer.is_owed_this(id)).unwrap_or(first))
    }

    /// The same, or else a lift.
    pub fn owed(&self, peer: NodeId) -> Option<DirectiveId> {
        self.owed_piece(peer).or_else(|| self.peers.get(&peer)?.owed_lifts().next())
    }

    /// The peer waits for what it is owed, so its turn is now.
    pub fn hurry(&mut self, peer: NodeId, now: Instant) {
        if let Some((id, peer)) = self.owed(peer).zip(self.peers.get_mut(&peer)) {
            peer.hear_stock(&[], &[id], now);
            self.due = self.due.min(peer.due);
        }
    }

    /// Those that have ignored two offers running.
    pub fn silent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_silent()).map(|(&id, _)| id)
    }

    /// It changes nothing if the directive is known. `from` is the peer that gave it.
    pub fn add(&mut self, held: Held, from: Option<NodeId>, now: Instant) {
        let id = held.sealed.directive.id();
        if !self.knows(id) {
            let directive = &held.sealed.directive;
            if id.is_a_lift() || directive.is_a_stop() || self.pieces_of(id.subject).next().is_none() {
                self.urgent.note(id, directive);
            }
            self.held.insert(id, held);
            if id.is_a_lift() {
                self.lift(id, now);
            }
        }
        if let Some(peer) = from {
            self.note_that_it_has(peer, id, now);
        }
    }

    fn lift(&mut self, lift: DirectiveId, now: Instant) {
        self.held.extract_if(lift.subject.pieces(), |_, _| true).for_each(drop);
        for peer in self.peers.values_mut() {
            peer.replace_pieces_with(lift, now);
            self.due = self.due.min(peer.due);
        }
        if self.void.remove(&lift).is_none() {
            self.lifts.push_back(lift);
        }
    }

    fn forget(&mut self, id: DirectiveId) {
        self.held.remove(&id);
        self.void.remove(&id);
        self.lifts.retain(|&lift| lift != id);
        self.peers.values_mut().for_each(|peer| peer.forget(id));
    }

    fn make_void(&mut self, lift: DirectiveId, now: Instant) {
        self.void.extend(self.held.remove_entry(&lift));
        self.peers.values_mut().for_each(|peer| peer.forget(lift));
        self.renewal = Renewal::begin(now);
    }

    /// Ends the effect of those whose seals no longer count, and says how many they were.
    pub fn discard(&mut self, is_void: impl Fn(DirectiveId, KeyId) -> bool, now: Instant) -> usize {
        let void = Vec::from_iter(self.held.iter().filter(|&(&id, held)| is_void(id, held.sealer)).map(|(&id, _)| id));
        for &id in &void {
            if id.is_a_lift() { self.make_void(id, now) } else { self.forget(id) }
        }
        void.len() + self.ended.extract_if(.., |subject, held| is_void(subject.lift(), held.sealer)).count()
    }

    /// The peer is to have this piece. With no `wait` it is given at once, and otherwise offered.
    pub fn owe(&mut self, peer: NodeId, id: DirectiveId, wait: Duration, now: Instant) {
        let peer = self.peers.entry(peer).or_default();
        peer.owe(id, wait, now);
        self.due = self.due.min(peer.due);
    }

    /// The peer may have restarted, and have lost what it had.
    pub fn handle_connected(&mut self, peer: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.start_afresh(now);
            self.due = self.due.min(peer.due);
        }
    }

    /// Gives back a directive that is news, for the caller to [check](Held::check) and [add](Directives::add).
    pub fn hear(
        &mut self,
        from: NodeId,
        talk: DirectiveTalk,
        now: Instant,
        links: &mut Links,
    ) -> Option<SealedDirective> {
        match talk {
            DirectiveTalk::Give(sealed) if !self.knows(sealed.directive.id()) => {
                return Some(sealed);
            }
            DirectiveTalk::Give(sealed) => {
                self.note_that_it_has(from, sealed.directive.id(), now);
                acknowledge(from, sealed.directive.id(), links);
            }
            DirectiveTalk::Offer(ids) => {
                let (has, lacks): (Vec<_>, _) = ids.into_iter().partition(|&id| self.knows(id));
                has.iter().for_each(|&id| self.note_that_it_has(from, id, now));
                links.send(from, Message::Directives(DirectiveTalk::Stock { has, lacks }));
            }
            DirectiveTalk::Owed(_) | DirectiveTalk::CatchingUp(_) => {}
            DirectiveTalk::Stock { has, lacks } => {
                for &lift in lacks.iter().filter(|id| id.is_a_lift()) {
                    self.hear_wish_for(lift, from, now);
                }
                let peer = self.peers.get_mut(&from)?;
                peer.hear_stock(&has, &lacks, now);
                self.due = self.due.min(peer.due);
            }
        }
        None
    }

    /// Of one that is known here.
    fn note_that_it_has(&mut self, peer: NodeId, id: DirectiveId, now: Instant) {
        self.take_out_lift(id.subject);
        let state = self.peers.entry(peer).or_default();
        if self.held.contains_key(&id) {
            state.note_that_it_has(id);
        } else if self.held.contains_key(&id.subject.lift()) {
            state.forget(id.subject.lift());
            self.owe(peer, id.subject.lift(), Duration::ZERO, now);
        }
    }

    /// Sends what is due, and says when more will be.
    pub fn advance(&mut self, now: Instant, links: &mut Links) -> Instant {
        self.put_old_lifts_away(now);
        if self.due <= now {
            let urgent = self.urgent.in_order();
            let piece = |id| self.held.get(&id)?.sealed.directive.piece();
            let allowed_by = |id| piece(id).map(|it| it.of.allowed).unwrap_or_default();
            for (&to, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.due <= now) {
                let round_trip = links.heard(to).map(|_| links.round_trip(to));
                let (given, offered) = peer.take_turn(now, round_trip, &urgent, allowed_by);
                let given = given.iter().map(|id| DirectiveTalk::Give(self.held[id].sealed.clone()));
                for talk in given.chain((!offered.is_empty()).then_some(DirectiveTalk::Offer(offered))) {
                    links.send(to, Message::Directives(talk));
                }
            }
            self.due = self.peers.values().map(|peer| peer.due).min().unwrap_or(Instant::NEVER);
        }
        self.due.min(self.renewal_due())
    }
}
