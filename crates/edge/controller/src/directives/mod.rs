//! Carries directives from the keepers' boards to each area's depots, on to the hosts, and to the gateways.
//!
//! They also go back up, so that keepers who have lost one, or never saved it, are told of it. A controller keeps them only in
//! memory: after a restart it is offered them from both sides. `headcount` gathers the gateways' confirmations.

mod headcount;
mod returning;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use headcount::Headcounts;
use poletop_plan::directive::{Directive, DirectiveId, FromTheField, Headcount, SealedDirective, Subject};
use poletop_plan::{KeyId, Label, NodeId, SealedSlice, Signatures};
use poletop_protocol::Message;
use poletop_protocol::directives::catching_up::CatchingUp;
use poletop_protocol::directives::{
    DirectiveTalk, Directives, HeadcountTalk, Held, LAST_TURN, MOST_OFFERED, TURN, ask_for_lifts,
};
use poletop_protocol::link::Sender;
use poletop_protocol::timing::LEASE;
use returning::Returning;

use crate::outside::Outside;
use crate::schedules::Courier;
use crate::stock::{Stock, first_stops};
use crate::{Action, Instant};

const SEALED_LIFTS_KEPT: usize = 256;
/// A controller that is short of memory still takes so many pieces, since one may be a stop.
const PIECES_ALWAYS_TAKEN: usize = 256;

pub struct Carrier {
    directives: Directives,
    headcounts: Headcounts,
    pub returning: Returning,
    /// Those that the keeper on this board may not know of.
    found: BTreeSet<DirectiveId>,
    /// Pieces with only a lower bound that have come only from below. An old disk's may have been lifted, so they go only up.
    unvouched: BTreeSet<DirectiveId>,
    /// On a keeper's board, the peers that did not answer at the last look.
    silent: BTreeSet<NodeId>,
    next_look: Instant,
    /// Only the leader's board looks up addresses as a matter of course. These have been looked up for a directive.
    sought: BTreeSet<NodeId>,
    /// They are addressed at once and by themselves, since they may come by the thousand. All are reviewed at the next round.
    new_pieces: BTreeSet<DirectiveId>,
    has_had_new_pieces: bool,
    /// Each peer whose slices or bundles wait for it to take its pieces, with the first and the last of its present run of replies.
    awaited: BTreeMap<NodeId, Option<(Instant, Instant)>>,
    has_new_peers: bool,
    has_a_new_asker: bool,
}

/// Some peers, and a slice that has their addresses.
type Strangers = (Vec<NodeId>, SealedSlice);

/// Some pieces, by whom they are for.
#[derive(Default)]
struct Addressed {
    to_all: Vec<DirectiveId>,
    by_gateway: BTreeMap<NodeId, Vec<DirectiveId>>,
}

impl Addressed {
    fn of<'a>(pieces: impl Iterator<Item = (DirectiveId, &'a Directive)>) -> Addressed {
        let mut addressed = Addressed::default();
        for (id, piece) in pieces {
            match piece.gateways() {
                Some(gateways) => gateways.for_each(|it| addressed.by_gateway.entry(it).or_default().push(id)),
                None => addressed.to_all.push(id),
            }
        }
        addressed
    }

    fn to(&self, gateways: &[NodeId]) -> BTreeSet<DirectiveId> {
        let theirs = gateways.iter().filter_map(|gateway| self.by_gateway.get(gateway)).flatten();
        theirs.chain(&self.to_all).copied().collect()
    }
}

/// How long this controller leaves it to those before it.
fn turn_among(nodes: &[NodeId], me: NodeId) -> Option<Duration> {
    nodes.iter().position(|&node| node == me).map(|place| TURN * place as u32)
}

/// The keepers then deal with the site's hosts themselves.
fn has_lost_its_depots(label: &Label, silent: &BTreeSet<NodeId>) -> bool {
    first_stops(label).iter().all(|depot| silent.contains(depot))
}

impl Default for Carrier {
    fn default() -> Carrier {
        let (directives, headcounts) = (Directives::new(SEALED_LIFTS_KEPT), Headcounts::default());
        Carrier {
            directives,
            headcounts,
            returning: Returning::default(),
            found: BTreeSet::new(),
            unvouched: BTreeSet::new(),
            silent: BTreeSet::new(),
            sought: BTreeSet::new(),
            next_look: Instant::LONG_AGO,
            new_pieces: BTreeSet::new(),
            has_had_new_pieces: false,
            awaited: BTreeMap::new(),
            has_new_peers: false,
            has_a_new_asker: false,
        }
    }
}

impl Carrier {
    /// From the keeper on this board.
    pub fn spread(&mut self, all: Vec<SealedDirective>, seals: &dyn Signatures, out: &Outside) {
        for sealed in all {
            let id = sealed.directive.id();
            self.found.remove(&id);
            self.unvouched.remove(&id);
            self.new_pieces.extend((!id.is_a_lift()).then_some(id));
            let sealer = KeyId { holder: out.me, generation: sealed.key_generation(seals) };
            self.directives.add(Held { sealed, sealer }, None, out.now);
            // Its lift has come first, as it may after a restore.
            if !id.is_a_lift() && self.directives.get(id).is_none() {
                self.directives.take_out_lift(id.subject);
                self.found.insert(id.subject.lift());
            }
        }
    }

    /// The keeper on this board has forgotten this stop.
    pub fn recall(&mut self, stop: Subject, now: Instant) {
        let taken = BTreeSet::from_iter(self.directives.pieces_at_peers(stop));
        self.directives.discard(|id, _| stop.pieces().contains(&id) && !taken.contains(&id), now);
        self.found.extend(taken);
    }

    pub fn begin_headcount(&mut self, headcount: Headcount, stock: &Stock, out: &Outside) {
        self.headcounts.begin(headcount, &self.directives, stock, out);
    }

    /// A gateway may now have other hosts or depots, and a sealer may be revoked.
    pub fn note_new_slices(&mut self, stock: &Stock, now: Instant) {
        self.has_new_peers = true;
        self.sought.clear();
        self.directives.discard(|_, sealer| stock.revocations.bars(sealer), now);
    }

    /// A gateway that has lost its disk knows none of its hosts yet, so whichever controller it reaches offers what is for it.
    pub fn handle_connected(&mut self, peer: NodeId, is_gateway: bool, out: &Outside) {
        self.directives.handle_connected(peer, out.now);
        self.returning.handle_connected(peer);
        self.has_new_peers |= !is_gateway;
        let its = self.directives.pieces().filter(|(_, piece)| is_gateway && piece.is_for(peer));
        for id in Vec::from_iter(its.map(|(id, _)| id).filter(|id| !self.unvouched.contains(id))) {
            self.directives.owe(peer, id, LAST_TURN / 2, out.now);
        }
    }

    pub fn hear(
        &mut self,
        sender @ Sender { id: from, .. }: Sender,
        talk: DirectiveTalk,
        seals: &dyn Signatures,
        stock: &Stock,
        out: &mut Outside,
    ) {
        if let DirectiveTalk::CatchingUp(talk) = talk {
            if let CatchingUp::Question(_) = talk {
                self.directives.hurry(from, out.now);
                // It must be owed all that is for it before it has a reply.
                self.has_a_new_asker |=
                    self.has_new_peers || !self.returning.is_asked_by(from) && stock.is_bypassing(from);
            }
            return self.returning.hear(sender, talk, stock, out);
        }
        if let (DirectiveTalk::Stock { .. }, Some(replies)) = (&talk, self.awaited.get_mut(&from)) {
            *replies = Some((replies.map_or(out.now, |(first, _)| first), out.now));
        }
        let is_from_above = !sender.is_gateway
            && stock.published().next().is_none()
            && (!stock.sources.is_depot() || stock.sources.keepers().contains(&from));
        self.hear_of_lower_bounds(sender, &talk, is_from_above, out);
        let Some(sealed) = self.directives.hear(from, talk, out.now, &mut out.links) else { return };
        let id = sealed.directive.id();
        if !id.is_a_lift() && out.memory.is_short() && self.directives.pieces().nth(PIECES_ALWAYS_TAKEN).is_some() {
            return;
        }
        let Some(held) = Held::check(from, sealed, (seals, &stock.revocations), &mut out.links) else {
            out.counters.forged += 1;
            return;
        };
        if !id.is_a_lift() || self.directives.pieces_of(id.subject).next().is_some() {
            self.found.insert(id);
        }
        self.unvouched.extend((!is_from_above && held.sealed.directive.has_no_upper_bound()).then_some(id));
        self.directives.add(held, Some(from), out.now);
        self.new_pieces.extend((!id.is_a_lift()).then_some(id));
    }

    /// An offer from above vouches for one. A controller asks for that by saying that it lacks the piece.
    fn hear_of_lower_bounds(&mut self, from: Sender, talk: &DirectiveTalk, is_from_above: bool, out: &mut Outside) {
        match talk {
            DirectiveTalk::Offer(ids) if is_from_above => {
                self.new_pieces.extend(ids.iter().filter(|id| self.unvouched.remove(id)));
            }
            DirectiveTalk::Stock { lacks, .. } if !from.is_gateway => {
                let is_sound = |id: &DirectiveId| {
                    self.directives.get(*id).is_some_and(Directive::has_no_upper_bound) && !self.unvouched.contains(id)
                };
                let asked = lacks.iter().copied().filter(|id| !self.directives.owes(from.id, id.subject));
                let sound = Vec::from_iter(asked.filter(is_sound));
                if !sound.is_empty() {
                    out.links.send(from.id, Message::Directives(DirectiveTalk::Offer(sound)));
                }
            }
            _ => {}
        }
    }

    fn ask_about_lower_bounds(&mut self, stock: &Stock, out: &mut Outside) {
        self.unvouched.retain(|&id| self.directives.get(id).is_some());
        let lacks = Vec::from_iter(self.unvouched.iter().copied().take(MOST_OFFERED));
        let sources = stock.sources.upstream().iter().chain(stock.sources.keepers());
        for peer in
            BTreeSet::from_iter(sources.copied().filter(|&it| !lacks.is_empty() && out.links.heard(it).is_some()))
        {
            out.links.send(peer, Message::Directives(DirectiveTalk::Stock { has: Vec::new(), lacks: lacks.clone() }));
        }
    }

    pub fn warning_for(&self, gateway: NodeId) -> Option<Message> {
        self.directives.owed_piece(gateway).map(|id| Message::Directives(DirectiveTalk::Owed(id)))
    }

    /// A slice or a bundle must not overtake an override that was saved before it. But a backlog of those holds nothing up for long.
    pub fn holds_back_changes_to(&mut self, peer: NodeId, out: &Outside) -> bool {
        if self.directives.owed_piece(peer).is_none() {
            return false;
        }
        if !self.awaited.contains_key(&peer) || out.round.is_some() {
            self.directives.hurry(peer, out.now);
        }
        self.awaited.entry(peer).or_default().is_none_or(|(first, last)| last < first + LEASE)
    }

    pub fn hear_headcount(&mut self, sender: Sender, talk: HeadcountTalk, stock: &Stock, out: &mut Outside) {
        self.headcounts.hear(sender, talk, &self.directives, stock, out);
    }

    /// Works out afresh who is owed what, if that may have changed. Gives those whose addresses must first be looked up.
    pub fn review(&mut self, stock: &Stock, out: &Outside) -> Vec<Strangers> {
        let (is_a_keepers, mut has_lost_a_peer) = (stock.published().next().is_some(), false);
        if is_a_keepers && out.now >= self.next_look {
            let before = std::mem::replace(&mut self.silent, self.directives.silent_peers().collect());
            (has_lost_a_peer, self.next_look) = (!self.silent.is_subset(&before), out.now + TURN);
        }
        // Slices may change many times a second, and a keeper's board has all of them to look through.
        let is_all_due = self.has_a_new_asker
            || has_lost_a_peer
            || self.has_new_peers && !is_a_keepers
            || (self.has_new_peers || self.has_had_new_pieces) && out.round.is_some();
        let mut ids = std::mem::take(&mut self.new_pieces);
        ids.retain(|&id| self.directives.get(id).is_some());
        self.has_had_new_pieces |= !ids.is_empty();
        if is_all_due {
            (self.has_had_new_pieces, self.has_new_peers, self.has_a_new_asker) = (false, false, false);
            ids = self.directives.pieces().map(|(id, _)| id).collect();
        }
        self.address(ids, stock, out)
    }

    pub fn advance(&mut self, stock: &Stock, courier: &Courier, out: &mut Outside) {
        self.renew_lifts(stock, out);
        if out.round.is_some() {
            self.ask_about_lower_bounds(stock, out);
        }
        self.awaited.retain(|&peer, replies| {
            replies.take_if(|&mut (_, last)| last + LEASE < out.now);
            self.directives.owed_piece(peer).is_some()
        });
        let held_back = || self.unvouched.iter().filter_map(|&id| self.directives.get(id));
        let is_owed = |peer| self.directives.owed(peer).is_some() || held_back().any(|it| it.is_for(peer));
        self.returning.advance(stock, courier, is_owed, out);
        let due = self.directives.advance(out.now, &mut out.links);
        out.wake_by(due);
        self.headcounts.advance(&self.directives, out);
        if out.round.is_some() && !self.found.is_empty() {
            self.found.retain(|&id| self.directives.get(id).is_some());
            let found = self.found.iter().filter_map(|&id| self.directives.get(id).cloned()).collect();
            out.actions.push_back(Action::FromTheField(FromTheField::Found(found)));
        }
    }

    /// Asks upstream, and any keeper on this board, for its own void lifts and for those that its peers have asked for.
    fn renew_lifts(&mut self, stock: &Stock, out: &mut Outside) {
        let mut lifts = self.directives.poll_void_lifts(out.now).map_or(Vec::new(), |(own, _)| own);
        if out.round.is_some() {
            lifts.extend(self.directives.take_lifts_asked_for());
        }
        if lifts.is_empty() {
            return;
        }
        // A question ends at a keeper's board, or it could go round for ever.
        if stock.published().next().is_some() {
            let subjects = lifts.iter().map(|lift| lift.subject).collect();
            out.actions.push_back(Action::FromTheField(FromTheField::VoidLifts(subjects)));
        } else {
            for &peer in stock.sources.upstream() {
                ask_for_lifts(peer, &lifts, &mut out.links);
            }
        }
    }

    /// Works out who is owed each of these pieces.
    fn address(&mut self, all: BTreeSet<DirectiveId>, stock: &Stock, out: &Outside) -> Vec<Strangers> {
        let mut all_strangers = Vec::new();
        if all.is_empty() {
            return all_strangers;
        }
        let (me, addressed) = (
            out.me,
            Addressed::of(all.difference(&self.unvouched).filter_map(|&id| Some((id, self.directives.get(id)?)))),
        );
        let mut owe = |peers: &[NodeId], ids: &BTreeSet<DirectiveId>, wait| {
            for &peer in peers.iter().filter(|&&peer| peer != me) {
                ids.iter().for_each(|&id| self.directives.owe(peer, id, wait, out.now));
            }
        };
        for slice @ SealedSlice { label, gateways, .. } in stock.published() {
            let (ids, wait) = (addressed.to(gateways), if stock.is_pushing() { Duration::ZERO } else { TURN });
            let askers = label.hosts.iter().copied().filter(|&host| self.returning.is_asked_by(host));
            owe(&Vec::from_iter(askers), &ids, wait);
            let hosts = has_lost_its_depots(label, &self.silent).then_some((&label.hosts[..], Duration::ZERO));
            for (peers, wait) in [(first_stops(label), wait)].into_iter().chain(hosts).filter(|_| !ids.is_empty()) {
                owe(peers, &ids, wait);
                let unheard = peers.iter().copied().filter(|&it| it != me && out.links.heard(it).is_none());
                let strangers = Vec::from_iter(unheard.filter(|peer| !self.sought.contains(peer)));
                self.sought.extend(&strangers);
                all_strangers.extend((!strangers.is_empty()).then(|| (strangers, slice.clone())));
            }
        }
        for SealedSlice { label, gateways, .. } in stock.current() {
            // Hosts offer them to each other too, in case one has lost its depots.
            owe(&label.hosts, &addressed.to(gateways), turn_among(&label.depots, me).unwrap_or(LAST_TURN));
            if let Some(wait) = turn_among(&label.hosts, me) {
                gateways.iter().for_each(|&gateway| owe(&[gateway], &addressed.to(&[gateway]), wait));
            }
        }
        // Those that poll a keeper's board are the depots, even before it has a plan, and the poles that have lost theirs.
        owe(&Vec::from_iter(stock.pollers()), &addressed.to(&[]), LAST_TURN / 2);
        owe(stock.sources.upstream(), &(&all & &self.unvouched), Duration::ZERO);
        owe(stock.sources.upstream(), &all, LAST_TURN);
        let in_touch = stock.sources.keepers().iter().copied().filter(|&keeper| out.links.heard(keeper).is_some());
        owe(&Vec::from_iter(in_touch), &all, LAST_TURN);
        all_strangers
    }
}

impl crate::Controller {
    pub fn has_an_override(&self) -> bool {
        self.carrier.directives.pieces().next().is_some()
    }
}
