//! How slices spread: from the leading keeper to one depot of each area, and from there to the hosts.
//!
//! Pushing makes it quick. What makes it sure is that everyone keeps telling those upstream what they have. Slices are
//! sealed and only ever replaced by newer ones, so it is safe to take one from anybody, in any order.

mod awaited;
mod bypass;
mod canvass;
mod forgotten;
mod forks;
mod sources;
#[cfg(test)]
pub mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use awaited::Awaited;
pub use canvass::Canvass;
use canvass::Witnesses;
use forgotten::Evidence;
use forks::Forks;
use poletop_plan::{Label, NodeId, Revision, Revocations, SealedSlice, SiteId, Slice};
use poletop_protocol::message::{Message, Offer, SliceTalk, encode};
use sources::Poll;
pub use sources::Sources;

use crate::outside::Outside;
use crate::{Action, Instant};

/// Slices are sent in batches of about this size, so that a small one does not wait for a large one.
const BATCH_BYTES: usize = 8_000;
/// A batch this small goes in datagrams, twice. A stream would need a handshake that is larger, and a round trip more.
const DATAGRAM_BYTES: usize = 3_300;
/// A peer that asks again this soon has only not heard that the slice is coming. Its link is probably full.
/// Datagrams come at once or never, so those are sent again after half of it.
const SAME_WANT: Duration = Duration::from_secs(2);
/// How often a peer that has missed a revocation is reminded of its slices: about every five seconds.
const ROUNDS_PER_REMINDER: u64 = 10;
/// If it has been silent this long, its address is looked up. That takes opening a slice, so it is done for a few at a time.
const LOST: Duration = Duration::from_secs(4);
const MOST_SOUGHT_AT_ONCE: usize = 16;

/// What a keeper gives the controller on its board.
#[derive(Debug)]
pub enum Publication {
    All(Vec<SealedSlice>),
    /// The others are as they were.
    Changed(Vec<SealedSlice>),
}

impl Publication {
    pub fn slices(&self) -> &[SealedSlice] {
        let (Publication::All(slices) | Publication::Changed(slices)) = self;
        slices
    }
}

impl From<Vec<SealedSlice>> for Publication {
    fn from(slices: Vec<SealedSlice>) -> Publication {
        Publication::All(slices)
    }
}

pub struct Stock {
    /// Those that this controller hosts or is a depot for.
    kept: BTreeMap<SiteId, SealedSlice>,
    /// On a keeper's board: every slice, and whose each is.
    published: BTreeMap<SiteId, SealedSlice>,
    published_for: BTreeMap<NodeId, Vec<SiteId>>,
    is_pushing: bool,
    /// When each was pushed that no depot has yet said it has.
    unconfirmed: BTreeMap<SiteId, Instant>,
    pub highest_revision: Revision,
    /// The last slice to raise that, or to show another history. It tells the keeper here who is revoked.
    pub newest: Option<SealedSlice>,
    pub revocations: Revocations,
    /// The newest revision that each peer has said it has, when it last polled.
    polled_with: BTreeMap<NodeId, Revision>,
    /// The peers whose addresses have been looked up for a reminder, and for which generation.
    sought: BTreeSet<(NodeId, u64)>,
    pub sources: Sources,
    awaited: Awaited,
    forks: Forks,
    /// Those that have just been replaced or dropped, and those of them that must not be thrown away.
    superseded: Vec<SealedSlice>,
    evidence: Vec<Evidence>,
    witnesses: Option<Witnesses>,
    /// What was said of each slice that was lately sent, to whom, and until when it is not sent again.
    granted: BTreeMap<(NodeId, (SiteId, Revision)), (Offer, Instant)>,
    offers: BTreeMap<NodeId, Vec<Offer>>,
    outbox: BTreeMap<NodeId, Vec<SealedSlice>>,
}

fn audience(label: &Label) -> impl Iterator<Item = NodeId> + '_ {
    label.depots.iter().chain(label.hosts.iter().filter(|host| !label.depots.contains(host))).copied()
}

fn is_for(peer: NodeId, slice: &SealedSlice) -> bool {
    audience(&slice.label).any(|keeper| keeper == peer)
}

/// Those that get the slice straight from the keepers.
pub fn first_stops(label: &Label) -> &[NodeId] {
    if label.depots.is_empty() { &label.hosts } else { &label.depots }
}

fn is_time_to_remind(out: &Outside) -> bool {
    out.round.is_some_and(|round| round % ROUNDS_PER_REMINDER == 0)
}

fn offer(slice: &SealedSlice, is_coming: bool) -> Offer {
    Offer { site: slice.label.site, revision: slice.label.revision, bytes: slice.body.len() as u32, is_coming }
}

fn version(slice: &SealedSlice) -> (SiteId, Revision) {
    (slice.label.site, slice.label.revision)
}

/// Of slices in the order of their sites. It tells two plans apart even if they have one revision.
fn digest<'a>(slices: impl Iterator<Item = &'a SealedSlice>) -> [u8; 4] {
    let versions: Vec<_> = slices.map(|slice| (version(slice), slice.assignments)).collect();
    *blake3::hash(&encode(&versions)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Stock {
    pub fn new(sources: Sources) -> Stock {
        Stock {
            kept: BTreeMap::new(),
            published: BTreeMap::new(),
            published_for: BTreeMap::new(),
            is_pushing: false,
            unconfirmed: BTreeMap::new(),
            highest_revision: Revision(0),
            newest: None,
            revocations: Revocations::default(),
            polled_with: BTreeMap::new(),
            sought: BTreeSet::new(),
            sources,
            awaited: Awaited::default(),
            forks: Forks::default(),
            superseded: Vec::new(),
            evidence: Vec::new(),
            witnesses: None,
            granted: BTreeMap::new(),
            offers: BTreeMap::new(),
            outbox: BTreeMap::new(),
        }
    }

    /// The newest slice of each site.
    pub fn current(&self) -> impl Iterator<Item = &SealedSlice> {
        self.kept.values()
    }

    /// All that should be on the disk.
    #[cfg(test)]
    fn kept(&self) -> impl Iterator<Item = &SealedSlice> {
        self.current().chain(self.evidence.iter().map(|evidence| &evidence.slice))
    }

    /// There are none but on a keeper's board.
    pub fn published(&self) -> impl Iterator<Item = &SealedSlice> {
        self.published.values()
    }

    pub fn is_pushing(&self) -> bool {
        self.is_pushing
    }

    pub fn pollers(&self) -> impl Iterator<Item = NodeId> {
        self.polled_with.keys().copied()
    }

    fn lacks(&self, site: SiteId, revision: Revision) -> bool {
        self.kept.get(&site).is_none_or(|kept| kept.label.revision < revision)
    }

    pub fn wants(&self, label: &Label, me: NodeId) -> bool {
        self.lacks(label.site, label.revision) && audience(label).any(|keeper| keeper == me)
    }

    /// `is_fresh` is false for one read from the disk.
    pub fn keep(&mut self, slice: SealedSlice, is_fresh: bool, out: &mut Outside) {
        let label = &slice.label;
        if is_fresh {
            out.actions.push_back(Action::Store(slice.clone()));
            match label.depots.iter().position(|&depot| depot == out.me) {
                Some(0) => audience(label).for_each(|to| self.push(to, &slice)),
                _ => label.hosts.iter().for_each(|&to| self.mention(to, &slice)),
            }
        }
        self.awaited.arrived(out.now, label.site, label.revision);
        self.superseded.extend(self.kept.insert(label.site, slice));
    }

    /// Follows this controller's own slice, and gives back the sites that it is no longer to keep.
    pub fn follow_own(&mut self, own: &Slice, out: &mut Outside) -> Vec<SiteId> {
        self.sources.follow(own, out.me);
        let is_stale = |site: &SiteId, kept: &mut SealedSlice| {
            *site != own.label.site && kept.label.revision <= own.label.revision && !own.keeps.contains(site)
        };
        let (dropped, slices): (Vec<_>, Vec<_>) = self.kept.extract_if(.., is_stale).unzip();
        self.superseded.extend(slices);
        out.actions.extend(dropped.iter().copied().map(Action::Forget));
        dropped
    }

    /// Gives back those that this controller is to keep itself.
    pub fn publish(&mut self, publication: Publication, push: bool, out: &mut Outside) -> Vec<SealedSlice> {
        let is_first = self.published.is_empty();
        let was_pushing = std::mem::replace(&mut self.is_pushing, push);
        let (before, slices) = match publication {
            Publication::All(slices) => {
                self.published_for.clear();
                self.forks.plan = Revision(0);
                (std::mem::take(&mut self.published), slices)
            }
            Publication::Changed(slices) => {
                (slices.iter().filter_map(|it| self.withdraw(it.label.site)).collect(), slices)
            }
        };
        for slice in slices {
            let label = &slice.label;
            self.highest_revision = self.highest_revision.max(label.revision);
            self.forks.plan = self.forks.plan.max(label.revision);
            audience(label).for_each(|keeper| self.published_for.entry(keeper).or_default().push(label.site));
            let has_changed = before.get(&label.site).is_none_or(|old| old.label.revision < label.revision);
            if is_first || (push && !was_pushing) {
                // A keeper that has just started, or begun to lead, cannot tell what the depots lack.
                first_stops(label).iter().for_each(|&to| self.mention(to, &slice));
            } else if push && has_changed {
                match label.depots.split_first() {
                    Some((&first, others)) => {
                        self.push(first, &slice);
                        others.iter().for_each(|&depot| self.mention(depot, &slice));
                        if !label.depots.contains(&out.me) {
                            self.unconfirmed.entry(label.site).or_insert(out.now);
                        }
                    }
                    None => label.hosts.iter().for_each(|&host| self.push(host, &slice)),
                }
            }
            self.published.insert(label.site, slice);
        }
        self.look_for_forks_here(out.now);
        self.published_to(out.me).cloned().collect()
    }

    fn withdraw(&mut self, site: SiteId) -> Option<(SiteId, SealedSlice)> {
        let old = self.published.remove(&site)?;
        audience(&old.label).for_each(|keeper| self.published_for.entry(keeper).or_default().retain(|&it| it != site));
        Some((site, old))
    }

    /// On a keeper's board: every area's depots, or all its controllers if it has none.
    pub fn all_depots(&self) -> BTreeSet<NodeId> {
        self.published.values().flat_map(|slice| first_stops(&slice.label)).copied().collect()
    }

    fn published_to(&self, keeper: NodeId) -> impl Iterator<Item = &SealedSlice> {
        self.published_for.get(&keeper).into_iter().flatten().map(|site| &self.published[site])
    }

    /// The newest here of each slice that the peer is to keep.
    fn meant_for(&self, peer: NodeId) -> BTreeMap<SiteId, &SealedSlice> {
        let kept = self.kept.values().filter(|slice| is_for(peer, slice));
        let mut slices: Vec<_> = self.published_to(peer).chain(kept).collect();
        slices.sort_by_key(|slice| slice.label.revision);
        slices.into_iter().map(|slice| (slice.label.site, slice)).collect()
    }

    fn push(&mut self, to: NodeId, slice: &SealedSlice) {
        self.outbox.entry(to).or_default().push(slice.clone());
    }

    /// The slice should be reaching the peer by another way. If it does not, the peer knows whom to ask.
    fn mention(&mut self, to: NodeId, slice: &SealedSlice) {
        self.offers.entry(to).or_default().push(offer(slice, false));
    }

    pub fn hear_have(&mut self, from: NodeId, theirs: Vec<(SiteId, Revision)>, out: &mut Outside) {
        self.note_confirmed(from, &theirs);
        // The one who asks may be the one who is ahead.
        let known = theirs.iter().filter(|(site, _)| self.kept.contains_key(site));
        let offers: Vec<_> =
            known.map(|&(site, revision)| Offer { site, revision, bytes: 0, is_coming: false }).collect();
        self.hear_offers(from, &offers, true, out);
        if let Some(&newest) = theirs.iter().max_by_key(|had| had.1) {
            self.hear_newest(from, newest, out);
        } else if let Some(witnesses) = &mut self.witnesses {
            witnesses.awaited.remove(&from);
        }
        let theirs: BTreeMap<_, _> = theirs.into_iter().collect();
        let ours = self.meant_for(from);
        let newer =
            ours.values().filter(|ours| theirs.get(&ours.label.site).is_none_or(|&had| had < ours.label.revision));
        let newer = newer.map(|slice| offer(slice, false)).collect();
        out.tell(from, SliceTalk::Stocked { is_empty: ours.is_empty(), newer });
    }

    /// A digest does not say which slices differ, so all are offered, and the peer asks for those that it lacks.
    pub fn hear_have_still(&mut self, from: NodeId, theirs: [u8; 4], newest: (SiteId, Revision), out: &mut Outside) {
        self.hear_newest(from, newest, out);
        let ours = self.meant_for(from);
        if !ours.is_empty() && digest(ours.values().copied()) != theirs {
            let newer = ours.values().map(|slice| offer(slice, false)).collect();
            out.tell(from, SliceTalk::Stocked { is_empty: false, newer });
            self.look_for_a_fork_at(from, theirs, newest, out);
        } else {
            self.forks.forget(from);
        }
    }

    /// Keepers that have lost their log must not use a revision again, but must not take a pole's word for one.
    /// So they ask for the slice as proof.
    fn hear_newest(&mut self, from: NodeId, (site, revision): (SiteId, Revision), out: &mut Outside) {
        self.polled_with.insert(from, revision);
        if revision > self.highest_revision && (self.kept.is_empty() || !self.published.is_empty()) {
            out.tell(from, SliceTalk::Want(vec![site]));
        }
    }

    pub fn hear_stocked(&mut self, from: NodeId, is_empty: bool, newer: &[Offer], out: &mut Outside) {
        self.sources.hear_reply(out.now, !is_empty && newer.is_empty());
        if !is_empty {
            self.note_shown_to(from);
        }
        self.hear_offers(from, newer, true, out);
    }

    pub fn hear_offers(&mut self, from: NodeId, offers: &[Offer], was_asked: bool, out: &Outside) {
        let lacked: Vec<Offer> = offers.iter().copied().filter(|it| self.lacks(it.site, it.revision)).collect();
        self.awaited.hear_offers(from, &lacked, was_asked, out);
    }

    pub fn hear_want(&mut self, now: Instant, from: NodeId, sites: &[SiteId]) {
        let ours = self.meant_for(from);
        let as_proof = |site| self.kept.get(site).filter(|_| self.sources.includes(from));
        let wanted: BTreeMap<_, _> =
            sites.iter().filter_map(|site| Some((site, ours.get(site).copied().or(as_proof(site))?.clone()))).collect();
        self.granted.retain(|_, (_, until)| now < *until);
        for slice in wanted.values() {
            match self.granted.get(&(from, version(slice))) {
                Some((said, _)) if is_for(from, slice) => self.offers.entry(from).or_default().push(*said),
                Some(_) => {}
                None => self.push(from, slice),
            }
        }
    }

    pub fn hear_new_session(&mut self, peer: NodeId, out: &mut Outside) {
        self.awaited.give_up_on(out.now, peer);
        self.granted.retain(|(to, _), _| *to != peer);
        // What was said of these before went nowhere, or the peer has restarted and may have lost them.
        let theirs: Vec<_> = self.meant_for(peer).into_values().cloned().collect();
        theirs.iter().for_each(|slice| self.mention(peer, slice));
        if self.sources.is_worth_asking_at_once(peer) {
            self.poll(peer, out);
        }
        self.ask_witnesses(|witness| witness == peer, out);
    }

    pub fn advance(&mut self, out: &mut Outside) {
        self.awaited.ask(out);
        self.ask_about_forks(out);
        self.show_evidence(out);
        if out.round.is_some() {
            self.ask_witnesses(|_| true, out);
        }
        if is_time_to_remind(out) {
            self.remind(out.me);
        }
        match self.sources.due(out) {
            Poll::None => {}
            Poll::Routine(source) => self.poll_briefly(source, out),
            Poll::Earnest(sources) => sources.into_iter().flatten().for_each(|source| self.poll(source, out)),
        }
        self.offers.remove(&out.me);
        self.outbox.remove(&out.me);
        while let Some((to, offers)) = self.offers.pop_first() {
            out.tell_twice(to, SliceTalk::Offers(offers));
        }
        while let Some((to, mut slices)) = self.outbox.pop_first() {
            slices.sort_by_key(|slice| (slice.label.site != to.home_site(), slice.body.len()));
            let mut batch = 0;
            for slices in slices.chunk_by(|this, next| {
                batch += this.body.len();
                batch + next.body.len() <= BATCH_BYTES || std::mem::take(&mut batch) == 0
            }) {
                let bytes = encode(&slices);
                let is_stream = bytes.len() > DATAGRAM_BYTES;
                // One that is sent as proof is not kept, so a peer that was offered it would ask for it for ever.
                let offers = Vec::from_iter(slices.iter().filter(|it| is_for(to, it)).map(|it| offer(it, is_stream)));
                if !offers.is_empty() {
                    out.tell_twice(to, SliceTalk::Offers(offers));
                }
                // A full queue drops two copies together, so a strained node sends them apart.
                let copies = if out.links.is_strained() { 1 } else { 2 };
                let until = out.now + if is_stream { SAME_WANT } else { SAME_WANT / 4 * copies };
                self.granted.retain(|_, (_, until)| out.now < *until);
                self.granted.extend(slices.iter().map(|it| ((to, version(it)), (offer(it, is_stream), until))));
                if is_stream {
                    out.actions.push_back(Action::Bulk { to, bytes });
                } else {
                    out.links.send_copies(to, Message::Slices(SliceTalk::Sent(bytes)), copies > 1);
                }
            }
        }
    }

    /// Each peer that this controller is upstream of, and that has not polled it with a revision of the newest generation.
    /// It comes once with each of its slices.
    fn laggards(&self, me: NodeId) -> impl Iterator<Item = (NodeId, &SealedSlice)> {
        let from_leader = self.published.values().filter(|_| self.is_pushing).map(|it| (it, first_stops(&it.label)));
        let as_depot =
            self.kept.values().filter(move |it| it.label.depots.contains(&me)).map(|it| (it, &*it.label.hosts));
        let all = from_leader.chain(as_depot).flat_map(|(slice, peers)| peers.iter().map(move |&peer| (peer, slice)));
        all.filter(move |(peer, slice)| {
            let shown = self.polled_with.get(peer).copied().unwrap_or_default();
            *peer != me && shown.generation() < slice.label.revision.generation()
        })
    }

    /// A thief's slice can tell a controller to poll nobody but the thief. So after a revocation, those upstream go on
    /// offering each slice until the peer has polled them with a revision of the new generation.
    fn remind(&mut self, me: NodeId) {
        let offers: Vec<_> = self.laggards(me).map(|(peer, slice)| (peer, offer(slice, false))).collect();
        offers.into_iter().for_each(|(peer, offer)| self.offers.entry(peer).or_default().push(offer));
    }

    /// Some who are about to be reminded and have been silent, each with a slice that has its true address. None is given
    /// twice in a generation.
    pub fn take_lost_laggards(&mut self, out: &Outside) -> Vec<(NodeId, SealedSlice)> {
        if !is_time_to_remind(out) {
            return Vec::new();
        }
        let mut sought = std::mem::take(&mut self.sought);
        let is_silent = |peer| out.links.heard(peer).is_none_or(|heard| out.now - heard > LOST);
        let lost = self
            .laggards(out.me)
            .filter(|&(peer, slice)| is_silent(peer) && sought.insert((peer, slice.label.revision.generation())));
        let lost = lost.take(MOST_SOUGHT_AT_ONCE).map(|(peer, slice)| (peer, slice.clone())).collect();
        self.sought = sought;
        lost
    }

    fn poll(&self, peer: NodeId, out: &mut Outside) {
        out.tell(peer, SliceTalk::Have(self.kept.values().map(version).collect()));
    }

    fn poll_briefly(&self, peer: NodeId, out: &mut Outside) {
        if let Some(newest) = self.kept.values().map(version).max_by_key(|&(_, revision)| revision) {
            out.tell(peer, SliceTalk::HaveStill { digest: digest(self.kept.values()), newest });
        }
    }
}
