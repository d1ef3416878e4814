//! Carries directives and manifests from the keepers' boards to each area's depots, on to the hosts, and to the gateways.
//!
//! They also go back up, so that keepers who have lost an override or a lift, or never saved a stop, are told of it. A controller
//! stores those of its own sites, and after a restart is offered them from both sides. `headcount` gathers the gateways' confirmations.

mod headcount;
mod manifests;
mod returning;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use headcount::Headcounts;
use manifests::{SiteManifests, Verdict};
use poletop_plan::directive::{Directive, DirectiveId, FromTheField, Headcount, SealedDirective, Subject};
use poletop_plan::manifest::{CheckedManifest, SealedManifest};
use poletop_plan::permit::Handover;
use poletop_plan::{KeyId, Label, NodeId, Revision, Revocations, SealedSlice, Signatures, SiteId};
use poletop_protocol::Message;
use poletop_protocol::directives::catching_up::CatchingUp;
use poletop_protocol::directives::{Checked, DirectiveTalk, Directives, Given, HeadcountTalk, Held, LAST_TURN, TURN};
use poletop_protocol::link::Sender;
use returning::Returning;

use crate::outside::Outside;
use crate::schedules::Courier;
use crate::stock::{Stock, first_stops};
use crate::{Action, Instant, StoredDirectives};

/// A controller that is short of memory still takes so many pieces, since one may be a stop.
const PIECES_ALWAYS_TAKEN: usize = 256;

#[derive(Default)]
pub struct Carrier {
    directives: Directives,
    manifests: SiteManifests,
    headcounts: Headcounts,
    returning: Returning,
    /// The pieces that the keeper on this board may not know to be here.
    found: BTreeSet<DirectiveId>,
    /// The overrides that manifests have ended, until that keeper has said that it knows.
    lifted: BTreeSet<Subject>,
    /// Restored keepers give out their overrides before they have published a plan.
    has_a_keeper: bool,
    /// On a keeper's board, the peers that did not answer at the last look.
    silent: BTreeSet<NodeId>,
    next_look: Option<Instant>,
    /// For each peer that does not answer: for how many rounds that has been so, since the last directive came.
    unreached: BTreeMap<NodeId, u64>,
    /// Only the leader's board looks up addresses as a matter of course. These have been looked up for a directive.
    sought: BTreeSet<NodeId>,
    /// They are addressed at once and by themselves, since they may come by the thousand. All are reviewed at the next round.
    new_pieces: BTreeSet<DirectiveId>,
    has_had_news: bool,
    has_new_peers: bool,
    has_a_new_asker: bool,
    /// What it last gave the disk, and whether that may be out of date.
    stored: BTreeSet<DirectiveId>,
    must_store: bool,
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

impl Carrier {
    /// The disk's are not checked again, or a certificate that has expired would lift them.
    pub fn new(StoredDirectives { pieces, manifests }: StoredDirectives) -> Carrier {
        let mut carrier = Carrier::default();
        pieces.into_iter().for_each(|held| carrier.add_piece(held, None));
        manifests.into_iter().for_each(|manifest| carrier.add_manifest(manifest));
        carrier.found.clone_from(&carrier.new_pieces);
        carrier
    }

    fn add_piece(&mut self, held: Held, from: Option<NodeId>) {
        self.new_pieces.insert(held.sealed.directive.id());
        self.directives.add(held, from);
    }

    /// One that has come with its slice.
    pub fn add_manifest(&mut self, manifest: CheckedManifest) {
        self.manifests.add(manifest, None, &mut self.directives);
    }

    /// From the keeper on this board.
    pub fn spread(&mut self, all: Vec<SealedDirective>, seals: &dyn Signatures, out: &Outside) {
        self.has_a_keeper = true;
        for sealed in all {
            self.found.remove(&sealed.directive.id());
            let sealer = KeyId { holder: out.me, generation: sealed.key_generation(seals) };
            self.add_piece(Held { sealed, sealer }, None);
        }
    }

    /// The same.
    pub fn spread_manifests(&mut self, all: Vec<SealedManifest>, seals: &dyn Signatures, out: &Outside) {
        all.into_iter().for_each(|sealed| self.add_manifest(sealed.as_sealed_by(out.me, seals)));
    }

    /// The keeper on this board has these lifts.
    pub fn note_lifts(&mut self, saved: &[Subject]) {
        saved.iter().for_each(|subject| _ = self.lifted.remove(subject));
    }

    /// The keeper on this board has forgotten this stop.
    pub fn recall(&mut self, stop: Subject) {
        let taken = BTreeSet::from_iter(self.directives.pieces_at_peers(stop));
        let untaken = self.directives.pieces_of(stop).map(Directive::id).filter(|id| !taken.contains(id));
        self.directives.forget(&untaken.collect());
        self.found.extend(taken);
    }

    pub fn hear_the_leader(&mut self, question: u64, handover: Handover, stock: &Stock, out: &Outside) {
        self.returning.hear_the_leader(question, handover, (stock, &self.manifests), out);
    }

    pub fn begin_headcount(&mut self, headcount: Headcount, stock: &Stock, out: &Outside) {
        self.headcounts.begin(headcount, &self.directives, stock, out);
    }

    /// A gateway may now have other hosts or depots.
    pub fn note_new_slices(&mut self) {
        self.has_new_peers = true;
        self.sought.clear();
    }

    pub fn distrust(&mut self, revocations: &Revocations) {
        let barred = self.directives.held().filter(|(_, held)| revocations.bars(held.sealer));
        self.directives.forget(&barred.map(|(id, _)| id).collect());
        self.manifests.retain(|manifest| !revocations.bars(manifest.sealer));
    }

    /// This controller no longer keeps these.
    pub fn leave(&mut self, sites: &[SiteId], stock: &Stock) {
        if !sites.is_empty() && stock.published().next().is_none() {
            self.manifests.retain(|manifest| !sites.contains(&manifest.site));
        }
    }

    /// A gateway that has lost its disk knows none of its hosts yet, so whichever controller it reaches offers what is for it.
    pub fn handle_connected(&mut self, peer: NodeId, is_gateway: bool, out: &Outside) {
        self.directives.handle_connected(peer, out.now);
        self.returning.handle_connected(peer);
        self.has_new_peers |= !is_gateway;
        let its = self.directives.pieces().filter(|(_, piece)| is_gateway && piece.is_for(peer));
        for id in Vec::from_iter(its.map(|(id, _)| id)) {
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
                // It cannot meet the reply until it has all that is for it.
                self.has_a_new_asker |=
                    self.has_new_peers || !self.returning.is_asked_by(from) && stock.is_bypassing(from);
            }
            return self.returning.hear(sender, talk, stock, out);
        }
        let Some(given) = self.directives.hear(from, talk, out.now, &mut out.links) else { return };
        if matches!(given, Given::Piece(_))
            && out.memory.is_short()
            && self.directives.pieces().nth(PIECES_ALWAYS_TAKEN).is_some()
        {
            return;
        }
        match self.directives.check(given, from, (seals, &stock.revocations), &mut out.links) {
            Some(Checked::Piece(held)) => {
                self.found.insert(held.sealed.directive.id());
                self.add_piece(held, Some(from));
            }
            Some(Checked::Manifest(it)) if out.memory.is_short() && stock.lacks(it.site, Revision(0)) => {}
            Some(Checked::Manifest(it)) => self.manifests.add(it, Some(from), &mut self.directives),
            None => out.counters.forged += 1,
        }
    }

    pub fn note_that_it_has(&mut self, gateway: NodeId, id: DirectiveId) {
        self.directives.note_that_it_has(gateway, id);
    }

    pub fn hear_headcount(&mut self, sender: Sender, talk: HeadcountTalk, stock: &Stock, out: &mut Outside) {
        self.headcounts.hear(sender, talk, &self.directives, stock, out);
    }

    /// Works out afresh who is owed what, if that may have changed. Gives those whose addresses must first be looked up.
    pub fn review(&mut self, stock: &Stock, out: &mut Outside) -> Vec<Strangers> {
        let (is_a_keepers, mut has_lost_a_peer) = (stock.published().next().is_some(), false);
        if is_a_keepers && self.next_look.is_none_or(|due| due <= out.now) {
            let before = std::mem::replace(&mut self.silent, self.directives.silent_peers().collect());
            (has_lost_a_peer, self.next_look) = (!self.silent.is_subset(&before), Some(out.now + TURN));
        }
        // Slices may change many times a second, and a keeper's board has all of them to look through.
        let is_all_due = self.has_a_new_asker
            || has_lost_a_peer
            || self.has_new_peers && !is_a_keepers
            || (self.has_new_peers || self.has_had_news) && out.round.is_some();
        let (mut pieces, sites) = (std::mem::take(&mut self.new_pieces), self.manifests.review(&mut self.directives));
        if !is_all_due && pieces.is_empty() && sites.is_empty() {
            return Vec::new();
        }
        (self.has_had_news, self.must_store) = (!is_all_due, true);
        if !pieces.is_empty() || !sites.is_empty() {
            self.unreached.clear();
        }
        if is_all_due {
            (self.has_new_peers, self.has_a_new_asker) = (false, false);
        }
        if is_all_due || !sites.is_empty() {
            pieces = self.directives.pieces().map(|(id, _)| id).collect();
        }
        self.end_pieces(&pieces, &sites, stock);
        self.tell_of_the_highest_number(&sites, stock, out);
        pieces.retain(|&id| self.directives.knows(id));
        self.address(&pieces, |site| is_all_due || sites.contains(&site), stock, out)
    }

    pub fn advance(&mut self, stock: &Stock, courier: &mut Courier, out: &mut Outside) {
        std::mem::take(&mut self.manifests.with_bundles).iter().for_each(|it| courier.note_manifest(it, stock));
        self.returning.advance((stock, &self.manifests), courier, out);
        let due = self.directives.advance(out.now, &mut out.links);
        out.wake_by(due);
        self.headcounts.advance(&self.directives, out);
        if out.round.is_some() {
            self.tell_of_unreached_twins(stock, out);
        }
        if out.round.is_some() && !self.found.is_empty() {
            self.found.retain(|&id| self.directives.knows(id));
            let found = self.found.iter().filter_map(|&id| self.directives.get(id).cloned()).collect();
            out.actions.push_back(Action::FromTheField(FromTheField::Found(found)));
        }
        if out.round.is_some() && !self.lifted.is_empty() {
            out.actions.push_back(Action::FromTheField(FromTheField::Lifted(self.lifted.iter().copied().collect())));
        }
        if out.round.is_some() && std::mem::take(&mut self.must_store) {
            self.store(stock, out);
        }
    }

    /// A gateway may be the only way to a twin that is cut off, and that serves others. They are told again, less and less often.
    fn tell_of_unreached_twins(&mut self, stock: &Stock, out: &mut Outside) {
        let rounds = |peer| (peer, self.unreached.get(&peer).map_or(1, |rounds| rounds + 1));
        self.unreached = self.directives.silent_peers().map(rounds).collect();
        let is_due = |twin: &&NodeId| self.unreached.get(twin).is_some_and(|rounds| rounds.is_power_of_two());
        for SealedSlice { label, gateways, .. } in stock.current().filter(|it| it.label.hosts.contains(&out.me)) {
            for &twin in label.hosts.iter().filter(is_due) {
                for &gateway in gateways.iter() {
                    out.links.send(gateway, Message::Directives(DirectiveTalk::Unreached(twin)));
                }
            }
        }
    }

    fn addressed(&self, pieces: &BTreeSet<DirectiveId>) -> Addressed {
        Addressed::of(pieces.iter().filter_map(|&id| Some((id, self.directives.get(id)?))))
    }

    /// Drops those of these pieces that any site's manifests end. The keepers must hear of any that a new one knows nothing of.
    fn end_pieces(&mut self, pieces: &BTreeSet<DirectiveId>, news: &BTreeSet<SiteId>, stock: &Stock) {
        let (addressed, mut ended, mut unknown) = (self.addressed(pieces), BTreeSet::new(), BTreeSet::new());
        for slice in stock.published().chain(stock.current()).filter(|it| !pieces.is_empty() && !it.gateways.is_empty())
        {
            let its = addressed.to(&slice.gateways);
            let manifests = if its.is_empty() { Vec::new() } else { self.manifests.speaking_for(slice) };
            for (id, piece) in its.into_iter().filter_map(|id| Some((id, self.directives.get(id)?))) {
                match Verdict::of(piece, &manifests) {
                    Verdict::Ended => _ = ended.insert(id),
                    Verdict::Unknown if news.contains(&slice.label.site) => _ = unknown.insert(id),
                    Verdict::Unknown | Verdict::Named => {}
                }
            }
        }
        let has_a_keeper = self.has_a_keeper || stock.published().next().is_some();
        self.lifted.extend(ended.iter().map(|id| id.subject).filter(|_| has_a_keeper));
        self.directives.forget(&ended);
        if !unknown.is_empty() {
            self.directives.doubt_that_peers_have(&unknown);
            self.found.append(&mut unknown);
        }
    }

    fn tell_of_the_highest_number(&self, sites: &BTreeSet<SiteId>, stock: &Stock, out: &mut Outside) {
        let published = stock.published().filter(|slice| !sites.is_empty() && sites.contains(&slice.label.site));
        let highest = published.map(|slice| self.manifests.summary(slice).version.number).max();
        out.actions.extend(highest.filter(|&it| it > 0).map(|it| Action::FromTheField(FromTheField::Numbered(it))));
    }

    fn store(&mut self, stock: &Stock, out: &mut Outside) {
        let addressed = Addressed::of(self.directives.pieces());
        let manifests = Vec::from_iter(stock.current().flat_map(|it| self.manifests.of(it.label.site)).cloned());
        let pieces = stock.current().flat_map(|slice| addressed.to(&slice.gateways));
        let ids = BTreeSet::from_iter(pieces.chain(manifests.iter().map(|it| it.id())));
        if ids != self.stored {
            let pieces =
                self.directives.held().filter(|(id, _)| ids.contains(id)).map(|(_, held)| held.clone()).collect();
            out.actions.push_back(Action::StoreDirectives(StoredDirectives { pieces, manifests }));
            self.stored = ids;
        }
    }

    /// Works out who is owed each of these pieces, and the manifests of the sites that are due.
    fn address(
        &mut self,
        pieces: &BTreeSet<DirectiveId>,
        is_due: impl Fn(SiteId) -> bool,
        stock: &Stock,
        out: &Outside,
    ) -> Vec<Strangers> {
        let (me, addressed, mut all_strangers) = (out.me, self.addressed(pieces), Vec::new());
        if pieces.is_empty() && self.directives.manifest_ids().next().is_none() {
            return all_strangers;
        }
        let manifests_of =
            |site| BTreeSet::from_iter(self.manifests.of(site).filter(|_| is_due(site)).map(|it| it.id()));
        let mut owe = |peers: &[NodeId], ids: &BTreeSet<DirectiveId>, wait| {
            for &peer in peers.iter().filter(|&&peer| peer != me) {
                ids.iter().for_each(|&id| self.directives.owe(peer, id, wait, out.now));
            }
        };
        for slice @ SealedSlice { label, gateways, .. } in stock.published() {
            let ids = &addressed.to(gateways) | &manifests_of(label.site);
            let wait = if stock.is_pushing() { Duration::ZERO } else { TURN };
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
        let mut upward = pieces.clone();
        for SealedSlice { label, gateways, .. } in stock.current() {
            let manifests = manifests_of(label.site);
            // Hosts offer them to each other too, in case one has lost its depots.
            owe(
                &label.hosts,
                &(&addressed.to(gateways) | &manifests),
                turn_among(&label.depots, me).unwrap_or(LAST_TURN),
            );
            if let Some(wait) = turn_among(&label.hosts, me) {
                for &gateway in gateways.iter() {
                    // The first host's word comes only after the gateway's.
                    let wait = if wait.is_zero() { wait } else { wait + out.links.round_trip(gateway) };
                    owe(&[gateway], &(&addressed.to(&[gateway]) | &manifests), wait);
                }
            }
            upward.extend(manifests);
        }
        // Those that poll a keeper's board are the depots, even before it has a plan, and the poles that have lost theirs.
        owe(&Vec::from_iter(stock.pollers()), &addressed.to(&[]), LAST_TURN / 2);
        let in_touch = stock.sources.keepers().iter().copied().filter(|&keeper| out.links.heard(keeper).is_some());
        owe(&Vec::from_iter(in_touch.chain(stock.sources.upstream().iter().copied())), &upward, LAST_TURN);
        all_strangers
    }
}

impl crate::Controller {
    pub fn has_an_override(&self) -> bool {
        self.carrier.directives.pieces().next().is_some()
    }
}
