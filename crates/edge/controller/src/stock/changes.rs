//! On a keeper's board: delivers the slices of a change, and only then lets it begin.
//!
//! Until then the board hands out the slices that the change replaces. So if the keepers die, either nothing has changed,
//! or each new slice is on other disks. Every keeper does this for itself, and one that is no leader has usually nothing left to do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::{NodeId, Revision, SealedSlice, SiteId};
use poletop_protocol::message::Offer;

use super::copies::Keepers;
use super::courier::Pending;
use super::queue::{Batch, Queue, Touched};
use super::turns::Turns;
use super::{Parcel, Stock, first_stops, is_for};
use crate::Instant;
use crate::outside::Outside;

/// A change begins this long after it was published, even if some slice has not been delivered. Word of that is repeated for as long.
pub const DELIVERY: Duration = Duration::from_millis(1_500);
/// How often those who have not confirmed are asked again. Each slice adds a little, which bounds what a large change sends.
const ASKING_GAP: Duration = Duration::from_millis(250);
const GAP_FOR_EACH_SLICE: Duration = Duration::from_micros(20);
/// The areas' [`Turns`] use what is left of [`DELIVERY`], and this much more. Delivery is slowest when they are most needed. A change that begins this much later still has the whole of its rollout.
const LAST_TURNS: Duration = Duration::from_millis(500);
/// A new plan runs beside the last for a second or two, and costs as much. So a site's next change is not sent until this long
/// after the last began, and all that is saved meanwhile becomes one plan. Only one that undoes the last waits longer, which leaves it time for its delivery.
const REST: Duration = DELIVERY.saturating_sub(ASKING_GAP.saturating_mul(2));

#[derive(Default)]
pub struct Changes {
    /// No two that are being delivered have a site in common.
    under_way: Vec<Change>,
    queue: Queue,
    steps: u64,
    /// The sites of each change that has lately begun, and the end of their [`REST`].
    resting: Vec<(BTreeSet<SiteId>, Instant)>,
    /// For each site whose newest slice has not begun: the last that has, if this board has seen it.
    pub in_force: BTreeMap<SiteId, Option<SealedSlice>>,
}

struct Change {
    /// See [`Batch::follows`].
    follows: Revision,
    parcels: BTreeMap<SiteId, Parcel>,
    revisions: BTreeSet<Revision>,
    /// Who is to keep a spare of each, for the sake of gateways that move to its site.
    guides: BTreeMap<SiteId, BTreeSet<NodeId>>,
    /// The slices that are yet to be confirmed as delivered, and later as begun.
    unconfirmed: BTreeMap<SiteId, Progress>,
    has_begun: bool,
    /// Once it has. A site is not among the `unconfirmed` before its area's turn.
    turns: Turns,
    /// When it first asked about the present stage, when it is to ask next, and when that stage ends regardless.
    first_asked: Instant,
    next_ask: Instant,
    deadline: Instant,
}

#[derive(Default)]
struct Progress {
    /// Those who have spoken for themselves.
    holders: BTreeSet<NodeId>,
    /// Whether a depot has spoken for the hosts.
    is_vouched_for: bool,
    /// Whether only its spare is lacking.
    is_enough: bool,
    /// When it was first asked about in the present stage, and when it is to be asked about next.
    asked: Option<(Instant, Instant)>,
}

impl Change {
    fn ask_afresh(&mut self, now: Instant, deadline: Instant) {
        self.unconfirmed = self.parcels.keys().map(|&site| (site, Progress::default())).collect();
        (self.first_asked, self.next_ask, self.deadline) = (now, now, deadline);
    }

    fn take_turns(&mut self, out: &mut Outside) {
        while let Some(sites) = self.turns.next(out.now) {
            self.unconfirmed.extend(sites.into_iter().map(|site| (site, Progress::default())));
            (self.next_ask, self.deadline) =
                (out.now, if self.turns.due().is_none() { out.now + DELIVERY } else { Instant::NEVER });
        }
        out.wake_by(self.turns.due().unwrap_or(Instant::NEVER));
    }

    fn parcel_for(&self, peer: NodeId, site: SiteId) -> Option<Parcel> {
        let parcel = self.parcels.get(&site)?.clone();
        Some(Parcel { is_spare: !is_for(peer, &parcel.slice), ..parcel })
    }
}

impl Changes {
    fn being_delivered(&self) -> impl Iterator<Item = &Change> {
        self.under_way.iter().filter(|change| !change.has_begun)
    }

    fn must_wait(&self, batch: &Batch) -> bool {
        self.being_delivered().any(|change| batch.slices.keys().any(|site| change.parcels.contains_key(site)))
    }

    /// A change of these sites has just begun.
    pub fn rest(&mut self, sites: BTreeSet<SiteId>, now: Instant) {
        self.resting.push((sites, now + REST));
    }

    fn rests_until(&self, batch: &Batch) -> Instant {
        let last = self.resting.iter().rfind(|(resting, _)| batch.slices.keys().any(|site| resting.contains(site)));
        last.map_or(Instant::LONG_AGO, |&(_, until)| until)
    }

    /// `spare` is whoever is to have one of that slice.
    pub fn hear_confirmed(
        &mut self,
        from: NodeId,
        offer: &Offer,
        spare: Option<NodeId>,
        me: NodeId,
        keepers: &Keepers,
    ) {
        for change in self.under_way.iter_mut().filter(|change| change.has_begun != offer.is_pending) {
            let Some(progress) = change.unconfirmed.get_mut(&offer.site) else { continue };
            let label = &change.parcels[&offer.site].slice.label;
            if label.revision != offer.revision {
                continue;
            }
            progress.holders.insert(from);
            // To another depot of its area, a depot speaks only for itself.
            progress.is_vouched_for |= label.depots.contains(&from) && (from == me || !label.depots.contains(&me));
            let guides = change.guides.get(&offer.site).filter(|guides| !guides.is_empty());
            progress.is_enough = (progress.is_vouched_for || keepers.can_leave(label, &progress.holders))
                && guides.is_none_or(|guides| !guides.is_disjoint(&progress.holders));
            if progress.is_enough && spare.is_none_or(|spare| progress.holders.contains(&spare)) {
                change.unconfirmed.remove(&offer.site);
            }
        }
    }
}

impl Stock {
    /// On a keeper's board: every change up to this revision has begun, and its sites have said so or are silent.
    pub fn begun_up_to(&self) -> Revision {
        let Changes { under_way, queue, .. } = &self.changes;
        let unfinished = under_way.iter().map(|it| it.follows).chain(queue.batches.iter().map(|it| it.follows));
        unfinished.fold(self.forks.plan, Revision::min)
    }

    /// The revision of the site's newest slice, if that has yet to begin.
    pub fn yet_to_begin(&self, site: SiteId) -> Option<Revision> {
        self.published.get(&site).filter(|_| self.changes.in_force.contains_key(&site)).map(|it| it.label.revision)
    }

    /// Whether the plan that has this slice's changes is being delivered, or at most so many are in the queue up to it. A follower
    /// has merged other saves than the leader, whose plans may come first. So its own is at hand only once it has begun.
    pub fn is_at_hand(&self, site: SiteId, slice: Revision, most_queued: usize) -> bool {
        let queued = self.changes.queue.batches.iter().filter(|it| it.follows < slice && it.slices.contains_key(&site));
        let is_delivering = |it: &Change| it.follows < slice && it.parcels.contains_key(&site);
        match self.is_pushing {
            true => queued.count() <= most_queued,
            false => queued.count() == 0 && !self.changes.being_delivered().any(is_delivering),
        }
    }

    /// It rises whenever a plan leaves the queue, or begins.
    pub fn steps(&self) -> u64 {
        self.changes.steps
    }

    /// These slices are new. They are one change, or part of the next if any of the sites is in another.
    pub(super) fn add_change(
        &mut self,
        slices: BTreeMap<SiteId, SealedSlice>,
        touched: Touched,
        follows: Revision,
        out: &Outside,
    ) {
        if slices.is_empty() {
            return;
        }
        let batch = Batch { follows, slices, touched, undoes_the_last: false, first: out.now, last: out.now };
        let is_behind = self.changes.must_wait(&batch) || batch.slices.keys().any(|site| self.changes.queue.has(site));
        if is_behind || batch.touched.hides_a_save || out.now < self.changes.rests_until(&batch) {
            self.changes.queue.add(batch);
        } else {
            self.deliver(batch, out.now, out);
        }
    }

    /// Nobody is asked about it before `from`.
    fn deliver(&mut self, Batch { follows, slices, first: published, .. }: Batch, from: Instant, out: &Outside) {
        let in_force = |site| self.changes.in_force.get(site).and_then(Option::as_ref);
        let slices = slices.iter().map(|(site, slice)| (slice, in_force(site)));
        let parcel = |(new, old): (&SealedSlice, Option<&SealedSlice>)| {
            let replaces = old.map_or(Revision(new.label.revision.0.saturating_sub(1)), |old| old.label.revision);
            (new.label.site, Parcel { pending: Some(Pending { replaces }), ..new.clone().into() })
        };
        let mut change = Change {
            follows,
            parcels: slices.clone().map(parcel).collect(),
            revisions: slices.clone().map(|(new, _)| new.label.revision).collect(),
            guides: self.sources.all_keepers().spares_for_moves(slices),
            unconfirmed: BTreeMap::new(),
            has_begun: false,
            turns: Turns::default(),
            first_asked: out.now,
            next_ask: out.now,
            deadline: out.now,
        };
        // One that has spent its time in the queue still has enough to reach those who answer.
        change.ask_afresh(from, (published + DELIVERY).max(from + 2 * ASKING_GAP));
        for (&site, Parcel { slice, .. }) in &change.parcels {
            self.ages.note((site, slice.label.revision), (out.now - published).into(), out.now);
            let first = slice.label.depots.get(..1).unwrap_or(&slice.label.hosts);
            let others = first.iter().copied().chain(self.spares_of(site, &change)).filter(|_| self.is_pushing);
            let own = (is_for(out.me, slice) && from <= out.now).then_some(out.me);
            for to in BTreeSet::from_iter(others.chain(own)) {
                self.courier.push(to, change.parcel_for(to, site).expect("the change has the site"));
            }
        }
        self.changes.under_way.push(change);
    }

    fn spares_of(&self, site: SiteId, change: &Change) -> Vec<NodeId> {
        change.guides.get(&site).into_iter().flatten().copied().chain(self.spares.holder(site)).collect()
    }

    /// The site's slice in a change that is under way, if the peer is to have that.
    pub(super) fn parcel_under_way(&self, peer: NodeId, site: SiteId, is_pending: bool) -> Option<Parcel> {
        let mut changes = self.changes.under_way.iter().rev().filter(|change| change.has_begun || is_pending);
        changes.find_map(|change| {
            let parcel = change.parcel_for(peer, site)?;
            (!parcel.is_spare || self.spares_of(site, change).contains(&peer)).then_some(parcel)
        })
    }

    pub fn hear_taken(&mut self, depot: NodeId, revision: Revision, now: Instant) {
        for change in self.changes.under_way.iter_mut().filter(|it| it.revisions.contains(&revision)) {
            change.turns.hear_taken(depot, now);
        }
    }

    pub fn advance_changes(&mut self, out: &mut Outside) {
        self.changes.resting.retain(|&(_, until)| out.now < until);
        let mut all = std::mem::take(&mut self.changes.under_way);
        // A spare is asked for only twice, so that one dead pole does not hold up the sites of others.
        for change in all.iter_mut().filter(|it| out.now >= it.next_ask.max(it.first_asked + 2 * ASKING_GAP)) {
            change.unconfirmed.retain(|_, progress| !progress.is_enough);
        }
        for change in all.iter_mut().filter(|change| !change.has_begun) {
            if self.is_pushing && out.now < change.first_asked {
                change.ask_afresh(out.now, out.now + 2 * ASKING_GAP);
            }
            let has_begun_elsewhere = change.revisions.iter().all(|&revision| self.shelf.has_begun(revision));
            if change.unconfirmed.is_empty() || out.now >= change.deadline || has_begun_elsewhere {
                self.begin_change(change, out);
            }
        }
        all.iter_mut().for_each(|change| change.take_turns(out));
        all.retain(|change| {
            (!change.unconfirmed.is_empty() || change.turns.due().is_some()) && out.now < change.deadline
        });
        self.changes.under_way = all;
        self.advance_the_queue(out);
        let mut all = std::mem::take(&mut self.changes.under_way);
        for change in &mut all {
            if out.now >= change.next_ask {
                self.ask_about(change, out);
            }
            out.wake_by(change.next_ask.min(change.deadline));
        }
        self.changes.under_way = all;
    }

    fn advance_the_queue(&mut self, out: &mut Outside) {
        let Some(next) = self.changes.queue.batches.front().filter(|it| !self.changes.must_wait(it)) else { return };
        // One that undoes the last gives that its whole rest in which to come into force, though it had to wait too.
        let due = self.changes.rests_until(next).min(next.first + REST * (1 + u32::from(next.undoes_the_last)));
        let Some(batch) = self.changes.queue.batches.pop_front_if(|_| due <= out.now) else { return out.wake_by(due) };
        self.changes.steps += 1;
        // Each keeper merges other saves, and would begin a plan of its own. By then the leader's has overtaken a follower's.
        let from = if self.is_pushing { out.now } else { out.now.max(batch.last + DELIVERY) };
        self.deliver(batch, from, out);
        self.advance_the_queue(out);
    }

    fn begin_change(&mut self, change: &mut Change, out: &Outside) {
        self.changes.rest(change.parcels.keys().copied().collect(), out.now);
        (change.has_begun, self.changes.steps) = (true, self.changes.steps + 1);
        let left = change.deadline - out.now;
        change.unconfirmed.clear();
        change.first_asked = out.now;
        change.turns = Turns::new(change.parcels.values().map(|it| &it.slice), left + LAST_TURNS, out.now);
        change.revisions.iter().for_each(|&revision| self.shelf.begin(revision, out.now));
        for (site, parcel) in &mut change.parcels {
            parcel.pending = None;
            if self.changes.queue.has(site) {
                self.changes.in_force.insert(*site, Some(parcel.slice.clone()));
            } else {
                self.changes.in_force.remove(site);
            }
            // The shelf may have had no room for it.
            if is_for(out.me, &parcel.slice) {
                self.courier.push(out.me, parcel.clone());
            }
        }
    }

    /// A pole takes many seconds to conclude that its depots are gone. So if they are all silent, its keeper calls it.
    fn ask_about(&mut self, change: &mut Change, out: &Outside) {
        let gap = ASKING_GAP + GAP_FOR_EACH_SLICE * change.unconfirmed.len() as u32;
        let mut due = Vec::new();
        change.next_ask = out.now + gap;
        for (&site, progress) in &mut change.unconfirmed {
            let (first, next) = progress.asked.get_or_insert((out.now, out.now));
            if *next <= out.now {
                *next = out.now + gap;
                due.push((site, *first));
            }
            change.next_ask = change.next_ask.min(*next);
        }
        for (site, first_asked) in due {
            let parcel = &change.parcels[&site];
            let label = &parcel.slice.label;
            let heard = |depot| out.links.heard(depot).unwrap_or(Instant::LONG_AGO).max(first_asked);
            let is_forsaken = label.depots.iter().all(|&depot| depot != out.me && out.now - heard(depot) >= 2 * gap);
            let direct = first_stops(label).iter().chain(label.hosts.iter().filter(|_| is_forsaken));
            for to in BTreeSet::from_iter(direct.copied().chain(self.spares_of(site, change))) {
                self.courier.ask_to_confirm(to, parcel);
                self.look_up(to, out);
            }
        }
    }
}
