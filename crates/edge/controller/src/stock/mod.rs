//! How slices spread: from the leading keeper to one depot of each area, and from there to the hosts.
//!
//! Pushing makes it quick. What makes it sure is that everyone keeps telling those upstream what they have. Slices are
//! sealed and only ever replaced by newer ones, so it is safe to take one from anybody, in any order.
//!
//! A new slice first spreads as *pending*, and waits on the `shelf`. Its hosts and depots are `confirming` that, and
//! the keeper's `changes` then let its revision *begin*. `copies` says who must have it by then, and `spares` adds to those.

mod ages;
mod awaited;
mod canvass;
mod changes;
mod confirming;
mod copies;
mod courier;
mod forgotten;
mod forks;
mod queue;
mod shelf;
mod sources;
mod spares;
#[cfg(test)]
pub mod tests;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ages::Ages;
use awaited::Awaited;
pub use canvass::Canvass;
use canvass::Witnesses;
use changes::Changes;
pub use changes::DELIVERY;
use confirming::Questions;
use courier::Courier;
pub use courier::Parcel;
use forgotten::Evidence;
use forks::Forks;
use poletop_plan::{Label, NodeId, Revision, Revocations, SealedSlice, SiteId, Slice};
use poletop_protocol::message::{Age, Offer, SliceTalk, encode};
pub use queue::{Bursts, Touched};
use shelf::Shelf;
use sources::Poll;
pub use sources::Sources;
use spares::Spares;

use crate::outside::Outside;
use crate::{Action, Instant};

/// How often a peer that has missed a revocation is reminded of its slices: about every five seconds.
const ROUNDS_PER_REMINDER: u64 = 10;
/// If it has been silent this long, its address is looked up. That takes opening a slice, so it is done for a few at a time.
const LOST: Duration = Duration::from_secs(4);
const MOST_SOUGHT_AT_ONCE: usize = 16;
/// A change may have to call a whole area.
const MOST_STRANGERS: usize = 128;
/// A change may begin before earlier ones for other sites. That is more than are saved while one is delivered.
const MOST_OVERTAKEN: u64 = 1_000;

/// What a keeper gives the controller on its board.
#[derive(Debug)]
pub enum Publication {
    All(Vec<SealedSlice>),
    /// The others are as they were.
    Changed(Vec<SealedSlice>, Touched),
}

impl Publication {
    pub fn slices(&self) -> &[SealedSlice] {
        let (Publication::All(slices) | Publication::Changed(slices, _)) = self;
        slices
    }
}

impl From<Vec<SealedSlice>> for Publication {
    fn from(slices: Vec<SealedSlice>) -> Publication {
        Publication::All(slices)
    }
}

/// How a slice has come to be kept.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Disk,
    /// The one on this board.
    Keeper,
    Peer(NodeId),
    /// Its revision has begun.
    Shelf,
}

pub struct Stock {
    /// Those that this controller hosts or is a depot for.
    kept: BTreeMap<SiteId, SealedSlice>,
    /// On a keeper's board: every slice, and whose each is.
    published: BTreeMap<SiteId, SealedSlice>,
    published_for: BTreeMap<NodeId, Vec<SiteId>>,
    is_pushing: bool,
    changes: Changes,
    spares: Spares,
    /// Those who are being called and have no session, each with its own slice, which has its address.
    strangers: BTreeMap<NodeId, SealedSlice>,
    /// The revision of the slice in which each was last looked up.
    looked_up: BTreeMap<NodeId, Revision>,
    pub shelf: Shelf,
    pub ages: Ages,
    questions: Questions,
    /// The revision of a gateway's assignment, from a slice that is not here. It goes with each earnest poll.
    shown: Option<Revision>,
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
    courier: Courier,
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
    Offer {
        site: slice.label.site,
        revision: slice.label.revision,
        bytes: slice.body.len() as u32,
        is_coming,
        is_pending: false,
        age: Age::UNKNOWN,
    }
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
            changes: Changes::default(),
            spares: Spares::default(),
            strangers: BTreeMap::new(),
            looked_up: BTreeMap::new(),
            shelf: Shelf::default(),
            ages: Ages::default(),
            questions: Questions::default(),
            shown: None,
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
            courier: Courier::default(),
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

    /// On a keeper's board: the pollers that have an older slice, and no place in the published plan.
    pub fn strays(&self) -> impl Iterator<Item = NodeId> {
        let older = self.polled_with.iter().filter(|&(_, &revision)| revision < self.forks.plan);
        older.map(|(&peer, _)| peer).filter(|peer| !self.published.contains_key(&peer.home_site()))
    }

    pub fn lacks(&self, site: SiteId, revision: Revision) -> bool {
        self.kept.get(&site).is_none_or(|kept| kept.label.revision < revision)
    }

    /// Whether that slice has this host or gateway, or may have, since it is not here yet.
    pub fn may_concern(&self, peer: NodeId, site: SiteId, revision: Revision) -> bool {
        let has_it = |slice: &SealedSlice| is_for(peer, slice) || slice.gateways.contains(&peer);
        self.lacks(site, revision) || has_it(&self.kept[&site])
    }

    pub fn is_depot_of(&self, pole: NodeId, me: NodeId) -> bool {
        self.kept
            .get(&pole.home_site())
            .is_some_and(|own| own.label.depots.contains(&me) && !own.label.depots.contains(&pole))
    }

    /// On the leader's board: whether the peer usually has its news by way of a depot.
    pub fn is_bypassing(&self, peer: NodeId) -> bool {
        self.is_pushing
            && self.published.get(&peer.home_site()).is_some_and(|own| !first_stops(&own.label).contains(&peer))
    }

    pub fn wants(&self, label: &Label, me: NodeId) -> bool {
        self.lacks(label.site, label.revision) && audience(label).any(|keeper| keeper == me)
    }

    /// Whether a pending slice or a spare is to go on the shelf. Only a keeper may ask for a spare to be kept.
    pub fn wants_to_shelve(&self, Parcel { slice, is_spare, .. }: &Parcel, origin: Origin, me: NodeId) -> bool {
        let (site, revision) = version(slice);
        let may_be_spare = !matches!(origin, Origin::Peer(peer) if !self.sources.keepers().contains(&peer));
        let is_ours = if *is_spare { may_be_spare && !is_for(me, slice) } else { is_for(me, slice) };
        is_ours && self.lacks(site, revision) && self.shelf.get(site, revision).is_none()
    }

    pub fn keep(&mut self, slice: SealedSlice, origin: Origin, out: &mut Outside) {
        let label = &slice.label;
        if origin != Origin::Disk {
            out.actions.push_back(Action::Store(slice.clone()));
            let is_first_depot = label.depots.first() == Some(&out.me);
            for to in audience(label).filter(|&to| to != out.me && (is_first_depot || label.hosts.contains(&to))) {
                match origin {
                    Origin::Keeper | Origin::Peer(_) if is_first_depot => self.courier.push(to, slice.clone()),
                    Origin::Shelf if !is_first_depot => self.courier.second(to, &slice),
                    _ => self.courier.mention(to, &slice),
                }
            }
        }
        self.shelf.drop_before(label.site, label.revision);
        self.shelf.begin(label.revision, out.now);
        self.questions.are_stirred = true;
        self.awaited.arrived(out.now, label.site, label.revision);
        self.superseded.extend(self.kept.insert(label.site, slice));
    }

    pub fn note_synced(&mut self, edition: u64) {
        self.shelf.note_synced(edition);
        self.questions.are_stirred = true;
    }

    /// A gateway has an assignment from this slice.
    pub fn note_assigned(&mut self, site: SiteId, revision: Revision, now: Instant) {
        if self.lacks(site, revision) {
            self.shelf.begin(revision, now);
            self.shown = Some(revision);
        }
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

    pub fn publish(&mut self, publication: Publication, push: bool, out: &mut Outside) {
        let (is_first, is_a_new_cluster) = (self.published.is_empty(), self.highest_revision == Revision(0));
        let begun_here = BTreeSet::from_iter(self.kept.values().map(|slice| slice.label.revision).filter(|_| is_first));
        let has_surely_begun = |it: Revision| {
            begun_here.contains(&it) || Some(Revision(it.0.saturating_add(MOST_OVERTAKEN))) < begun_here.last().copied()
        };
        let was_pushing = std::mem::replace(&mut self.is_pushing, push);
        self.sources.note_keeper_here(out.me);
        self.witnesses = None;
        let follows = self.forks.plan;
        let (mut before, slices, touched) = match publication {
            Publication::All(slices) => {
                self.published_for.clear();
                self.spares = Spares::default();
                self.forks.plan = Revision(0);
                (std::mem::take(&mut self.published), slices, Touched::default())
            }
            Publication::Changed(slices, touched) => {
                (slices.iter().filter_map(|it| self.withdraw(it.label.site)).collect(), slices, touched)
            }
        };
        self.spares.choose(&slices, &self.sources.all_keepers());
        let (mut changed, mut begun) = (BTreeMap::new(), BTreeSet::new());
        for slice in slices {
            let label = &slice.label;
            self.highest_revision = self.highest_revision.max(label.revision);
            self.forks.plan = self.forks.plan.max(label.revision);
            audience(label).for_each(|keeper| self.published_for.entry(keeper).or_default().push(label.site));
            let old = before.remove(&label.site);
            // The very first plan has no other to disturb.
            let has_begun = match is_first {
                true => is_a_new_cluster || has_surely_begun(label.revision),
                false => !push && self.shelf.has_begun(label.revision),
            };
            let is_waiting = self.changes.in_force.contains_key(&label.site);
            let is_new = old.as_ref().is_none_or(|old| old.label.revision < label.revision);
            if is_new && (is_waiting || !has_begun) {
                changed.insert(label.site, slice.clone());
                self.changes.in_force.entry(label.site).or_insert(old);
            } else if !is_waiting {
                begun.extend((is_new && !is_first).then_some(label.site));
                // A keeper that has just started, or begun to lead, cannot tell what the depots lack.
                for &to in first_stops(label).iter().filter(|_| is_first || push && !was_pushing) {
                    self.courier.mention(to, &slice);
                }
                if is_for(out.me, &slice) {
                    self.courier.push(out.me, slice.clone());
                }
            }
            self.published.insert(label.site, slice);
        }
        self.add_change(changed, touched, follows, out);
        self.changes.rest(begun, out.now);
        self.mention_spares(|_| is_first || push && !was_pushing, out);
        self.look_for_forks_here(out.now);
    }

    /// What has been published for this controller itself.
    pub fn take_own(&mut self, me: NodeId) -> Vec<Parcel> {
        self.courier.take_own(me)
    }

    /// Peers that are about to be called, each with a slice that has its address.
    pub fn take_strangers(&mut self) -> BTreeMap<NodeId, SealedSlice> {
        std::mem::take(&mut self.strangers)
    }

    /// That takes opening a slice, so it is done for only so many at a time.
    fn look_up(&mut self, peer: NodeId, out: &Outside) {
        if peer != out.me
            && out.links.heard(peer).is_none()
            && self.strangers.len() < MOST_STRANGERS
            && let Some(own) = self.published.get(&peer.home_site())
            && self.looked_up.get(&peer) != Some(&own.label.revision)
        {
            self.looked_up.insert(peer, own.label.revision);
            self.strangers.insert(peer, own.clone());
        }
    }

    fn withdraw(&mut self, site: SiteId) -> Option<(SiteId, SealedSlice)> {
        let old = self.published.remove(&site)?;
        self.spares.forget(&old.label);
        audience(&old.label).for_each(|keeper| self.published_for.entry(keeper).or_default().retain(|&it| it != site));
        Some((site, old))
    }

    /// On a keeper's board: every area's depots, or all its controllers if it has none.
    pub fn all_depots(&self) -> BTreeSet<NodeId> {
        self.published.values().flat_map(|slice| first_stops(&slice.label)).copied().collect()
    }

    /// Whether each site has one of those that passes this test.
    pub fn reaches_every_site(&self, is_heard: impl Fn(NodeId) -> bool) -> bool {
        self.published.values().all(|slice| first_stops(&slice.label).iter().any(|&depot| is_heard(depot)))
    }

    pub fn published_to(&self, keeper: NodeId) -> impl Iterator<Item = &SealedSlice> {
        self.published_for.get(&keeper).into_iter().flatten().map(|site| &self.published[site])
    }

    /// The site's newest published slice that has begun.
    fn published_in_force(&self, site: SiteId) -> Option<&SealedSlice> {
        self.changes.in_force.get(&site).map_or(self.published.get(&site), Option::as_ref)
    }

    /// The newest here that has begun, of each slice that the peer is to keep.
    fn meant_for(&self, peer: NodeId) -> BTreeMap<SiteId, &SealedSlice> {
        let published = self.published_to(peer).filter_map(|slice| self.published_in_force(slice.label.site));
        let all = published.chain(self.shelf.spares()).chain(self.kept.values());
        let mut slices = Vec::from_iter(all.filter(|slice| is_for(peer, slice)));
        slices.sort_by_key(|slice| slice.label.revision);
        slices.into_iter().map(|slice| (slice.label.site, slice)).collect()
    }

    pub fn hear_have(&mut self, from: NodeId, theirs: Vec<(SiteId, Revision)>, out: &mut Outside) {
        // The one who asks may be the one who is ahead.
        let known = theirs.iter().filter(|(site, _)| self.kept.contains_key(site));
        let offers: Vec<_> = known
            .map(|&(site, revision)| Offer {
                site,
                revision,
                bytes: 0,
                is_coming: false,
                is_pending: false,
                age: Age::UNKNOWN,
            })
            .collect();
        self.hear_offers(from, &offers, true, out);
        if let Some(&newest) = theirs.iter().max_by_key(|had| had.1) {
            self.hear_newest(from, newest, out);
        } else {
            self.note_nothing_newer_at(from);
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
        if revision <= self.highest_revision {
            self.note_nothing_newer_at(from);
        } else if self.kept.is_empty() || self.may_be_a_keepers(out.me) {
            out.tell(from, SliceTalk::Want(vec![site]));
        }
    }

    /// A keeper that has lost its log publishes nothing, and its board may get other slices before its own.
    fn may_be_a_keepers(&self, me: NodeId) -> bool {
        !self.published.is_empty() || self.witnesses.is_some() || self.sources.all_keepers().0.contains(&me)
    }

    pub fn hear_stocked(&mut self, from: NodeId, is_empty: bool, newer: &[Offer], out: &mut Outside) {
        self.sources.hear_reply(out.now, !is_empty && newer.is_empty());
        if !is_empty {
            self.note_shown_to(from);
        }
        self.hear_offers(from, newer, true, out);
    }

    pub fn hear_offers(&mut self, from: NodeId, offers: &[Offer], was_asked: bool, out: &Outside) {
        let mut lacked = Vec::from_iter(offers.iter().copied().filter(|it| self.lacks(it.site, it.revision)));
        if self.sources.upstream().contains(&from) || self.sources.keepers().contains(&from) {
            for offer in lacked.iter().filter(|offer| self.kept.contains_key(&offer.site)) {
                self.ages.note((offer.site, offer.revision), offer.age, out.now);
            }
        }
        for begun in lacked.iter().filter(|offer| !offer.is_pending) {
            self.shelf.begin(begun.revision, out.now);
            self.shelf.renew_spare(begun.site, begun.revision, out.now);
        }
        // One that has begun is awaited until it is kept, since the copy on the shelf may be a thief's.
        lacked.retain(|offer| {
            let is_enough = |copy: &shelf::Shelved| {
                offer.is_pending || copy.parcel.is_spare && !self.kept.contains_key(&offer.site)
            };
            from != out.me && !self.shelf.get(offer.site, offer.revision).is_some_and(is_enough)
        });
        self.awaited.hear_offers(from, &lacked, was_asked, out);
    }

    /// A pending slice that is asked for may have begun meanwhile.
    pub fn hear_want(&mut self, now: Instant, from: NodeId, sites: Vec<SiteId>, is_pending: bool) {
        let ours = self.meant_for(from);
        let newest = |site: SiteId| {
            let as_proof = self.kept.get(&site).filter(|_| !is_pending && self.sources.includes(from));
            let [as_proof, begun] = [as_proof, ours.get(&site).copied()].map(|it| it.cloned().map(Parcel::from));
            let spare = self.published_in_force(site).filter(|_| self.spares.holder(site) == Some(from));
            let spare = spare.map(|slice| Parcel { is_spare: !is_for(from, slice), ..slice.clone().into() });
            let shelved = self.shelf.newest_pending(site).filter(|it| is_pending && is_for(from, &it.parcel.slice));
            let under_way = self.parcel_under_way(from, site, is_pending);
            // Of two with one revision, the later counts.
            let all = [as_proof, shelved.map(shelf::Shelved::to_send), under_way, spare, begun];
            all.into_iter().flatten().max_by_key(|parcel| parcel.slice.label.revision)
        };
        let wanted = BTreeSet::from_iter(sites).into_iter().filter_map(newest).collect();
        self.courier.grant(now, from, wanted);
    }

    pub fn hear_new_session(&mut self, peer: NodeId, out: &mut Outside) {
        self.awaited.give_up_on(out.now, peer);
        self.courier.forget(peer);
        // What was said of these before went nowhere, or the peer has restarted and may have lost them.
        let theirs = Vec::from_iter(self.meant_for(peer).into_values().cloned());
        theirs.iter().for_each(|slice| self.courier.mention(peer, slice));
        self.mention_spares(|holder| holder == peer, out);
        if self.sources.is_worth_asking_at_once(peer) {
            self.poll(peer, out);
        }
        self.ask_witnesses(|witness| witness == peer, out);
    }

    pub fn advance(&mut self, out: &mut Outside) {
        self.answer_questions(out);
        self.awaited.ask(out);
        self.ask_about_forks(out);
        self.show_evidence(out);
        if out.round.is_some() {
            self.ask_witnesses(|_| true, out);
            self.shelf.tidy(out.now, self.kept.get(&out.me.home_site()).map(|own| own.label.revision));
            self.courier.tidy(out.now);
            self.ages.tidy(out.now);
        }
        self.offer_spares(out);
        if is_time_to_remind(out) {
            self.remind(out.me);
        }
        match self.sources.due(out) {
            Poll::None => {}
            Poll::Routine(source) => self.poll_briefly(source, out),
            Poll::Earnest(sources) => {
                for source in sources.into_iter().flatten() {
                    if let Some(revision) = self.shown {
                        out.tell(source, SliceTalk::Begun(revision));
                    }
                    self.poll(source, out);
                }
            }
        }
        self.shelf.store(out);
        self.courier.send(&self.ages, out);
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
        let owed = Vec::from_iter(self.laggards(me).map(|(peer, slice)| (peer, slice.clone())));
        owed.iter().for_each(|(peer, slice)| self.courier.mention(*peer, slice));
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

    pub fn poll(&self, peer: NodeId, out: &mut Outside) {
        out.tell(peer, SliceTalk::Have(self.kept.values().map(version).collect()));
    }

    fn poll_briefly(&self, peer: NodeId, out: &mut Outside) {
        if let Some(newest) = self.kept.values().map(version).max_by_key(|&(_, revision)| revision) {
            out.tell(peer, SliceTalk::HaveStill { digest: digest(self.kept.values()), newest });
        }
    }
}
