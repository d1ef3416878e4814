//! What a controller does for gateways besides control: it hands each its assignment.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{
    Assignments, Label, Memory, NodeId, Revision, SealedAssignment, SealedSlice, SignedRevocation, SiteId, Slice,
};
use poletop_protocol::budget::Budget;
use poletop_protocol::edge::{Post, Queue};
use poletop_protocol::link::Sender;
use poletop_protocol::message::{Age, CheckIn, Message, Narrowing, Receipt, Remit, SliceTalk};
use poletop_protocol::record;
use poletop_protocol::timing::{HANDOVER, LATE, PATIENCE};
use rustc_hash::FxHashMap;

use crate::Instant;
use crate::atoms::Atoms;
use crate::deposits::Deposits;
use crate::outside::Outside;
use crate::parts::Parts;
use crate::stock::Stock;

/// The first host sends new assignments at once, or else the standby that stands in for it. In case that fails, each host in turn mentions them, this far apart.
const REMINDER_GAP: Duration = Duration::from_millis(250);
/// A gateway that was paused or cut off has no other way to know that it missed a change, so reminders are repeated.
const REMINDER_PERIOD: Duration = Duration::from_secs(1);
/// How long a slice's excerpts are cached after a gateway last asked for one.
const CACHE_LIFE: Duration = Duration::from_secs(10);
/// A gateway that needs so many tries to enter a new generation is sent every revocation.
const TRIES_FOR_ALL_REVOCATIONS: u32 = 4;

/// One slice, cut up for its gateways. That takes time in proportion to their number, and after a start or a deploy they
/// all ask, again and again until they are answered. So it must be done once, and not for each check-in.
struct Excerpts {
    by_gateway: BTreeMap<NodeId, Excerpt>,
    revocations: Vec<SignedRevocation>,
    revision: Revision,
    used: Instant,
}

struct Excerpt {
    assignment: SealedAssignment,
    tries: u32,
    sent: Instant,
    /// An assignment is far longer than the check-in that asks for it. So a gateway that goes on asking gets one a second.
    budget: Budget<64, 1_000>,
}

impl Excerpts {
    /// There are none if the slice cannot be opened.
    fn of(sealed: &SealedSlice, now: Instant, memory: Memory) -> Excerpts {
        let unsent = |(gateway, assignment)| {
            (gateway, Excerpt { assignment, tries: 0, sent: Instant::LONG_AGO, budget: Budget::FULL })
        };
        let cut_up = |slice: Slice| (Assignments::of(&slice).excerpts(sealed).map(unsent).collect(), slice.revocations);
        let (by_gateway, revocations) = sealed.open_within(memory).map(cut_up).unwrap_or_default();
        Excerpts { by_gateway, revocations, revision: sealed.label.revision, used: now }
    }

    /// The gateway's assignment, with the revocations that it lacks.
    fn answer(
        &mut self,
        gateway: NodeId,
        check_in: &CheckIn,
        ages: Vec<(Revision, Age)>,
        narrowed: Vec<Narrowing>,
        now: Instant,
    ) -> Option<Message> {
        self.used = now;
        let excerpt = self.by_gateway.get_mut(&gateway)?;
        excerpt.tries += excerpt.budget.take(now).then_some(1)?;
        excerpt.sent = now;
        // Those that it knows are the first, unless a thief has chosen which to show it.
        let is_in_doubt = excerpt.tries.is_multiple_of(TRIES_FOR_ALL_REVOCATIONS)
            && check_in.revision.generation() < self.revision.generation();
        let known = if is_in_doubt { 0 } else { check_in.revocations as usize };
        let lacked = self.revocations.iter().skip(known).cloned().collect();
        Some(Message::Assignment(Box::new(excerpt.assignment.clone()), lacked, ages, narrowed))
    }
}

/// The new assignments that have been sent unasked, until they are acknowledged.
#[derive(Default)]
struct Pushed {
    untaken: BTreeMap<NodeId, Message>,
    taken: usize,
    /// When the last was sent or taken.
    latest: Option<Instant>,
}

impl Pushed {
    /// If most have been taken and no more are, the rest were lost, and are sent once more. If most have not, they may be in a queue,
    /// and are left to the reminders.
    fn advance(&mut self, out: &mut Outside) {
        let Some(latest) = self.latest else { return };
        let were_lost = self.taken >= self.untaken.len();
        let timeout = self.untaken.keys().filter(|_| were_lost).map(|&it| out.links.timeout(it)).min();
        let due = latest + timeout.map_or(REMINDER_PERIOD, |it| it + out.links.queueing());
        if out.now < due {
            return out.wake_by(due);
        }
        for (gateway, assignment) in std::mem::take(self).untaken.into_iter().filter(|_| were_lost) {
            out.links.send(gateway, assignment);
        }
    }
}

#[derive(Default)]
pub struct Gateways {
    pushed: Pushed,
    /// On a depot: the revision that is beginning, and how many gateways had yet to take it.
    beginning: Option<(Revision, usize)>,
    cache: BTreeMap<(SiteId, Revision), Excerpts>,
    /// The revision that each gateway has yet to note, when to remind it, and from when it is overdue.
    reminders: BTreeMap<NodeId, (Revision, Instant, Instant)>,
    /// The revision that each gateway last checked in with, or has since taken. It needs no reminder of that.
    reported: BTreeMap<NodeId, Revision>,
    /// See [`Receipt::remit`]. Each is with the start that gave it, whose frames may raise its revision.
    remits: BTreeMap<NodeId, (Remit, u64)>,
    /// The site that each gateway last left.
    left: BTreeMap<NodeId, SiteId>,
    joined: BTreeMap<NodeId, Joined>,
    /// When each site's gateways will have had time to take its newest slice.
    audits: BTreeMap<SiteId, (Instant, Arc<Slice>)>,
    atoms: Atoms,
    pub deposits: Deposits,
}

/// The ages of a slice's change, and of those before it that the gateway may have missed. It may have moved from the `former` site.
fn ages(
    label: &Label,
    former: Option<SiteId>,
    joined: Option<&Joined>,
    stock: &Stock,
    now: Instant,
) -> Vec<(Revision, Age)> {
    let before = |site| stock.ages.before(site, label.revision, now);
    // If its former site is not known here, that may have had each of this one's changes too.
    let joined = joined.filter(|it| it.site == label.site && former.is_none_or(|former| former == it.from));
    let former = former.or(joined.map(|it| it.from));
    let here = before(label.site).filter(|&(revision, _)| joined.is_none_or(|it| revision > it.after));
    let earlier = former.filter(|&site| site != label.site).into_iter().flat_map(before).chain(here);
    earlier.chain([(label.revision, stock.ages.of((label.site, label.revision), now))]).collect()
}

/// A gateway came from one site of this controller's to another, after that slice of the second.
struct Joined {
    from: SiteId,
    site: SiteId,
    after: Revision,
}

impl Gateways {
    /// Tells a site's gateways of its new slice. So it does those that the slice before had, which may have moved.
    pub fn announce(
        &mut self,
        (old, slice): (Option<&Slice>, &Arc<Slice>),
        sealed: &SealedSlice,
        stands_in: bool,
        stock: &Stock,
        out: &mut Outside,
    ) {
        let before = stock.current().find(|kept| kept.label.site == slice.label.site);
        let rank = slice.label.hosts.iter().position(|&host| host == out.me).unwrap_or_default();
        self.atoms.follow(slice);
        self.audits.entry(slice.label.site).or_insert((out.now + HANDOVER, slice.clone())).1 = slice.clone();
        if let Some(before) = before {
            self.note_moves(before, sealed, stock);
        }
        if (rank == 0 || stands_in) && slice.bytes_to_assign() <= out.memory.spare() {
            let old = old.into_iter().flat_map(Slice::assignments).map(|it| (NodeId::of(&it.gateway), it));
            let old = BTreeMap::from_iter(old);
            for (gateway, mut excerpt) in Assignments::of(slice).excerpts(sealed) {
                if let Some(old) = old.get(&gateway).filter(|_| self.reported.get(&gateway) > Some(&Revision(0))) {
                    excerpt = excerpt.abridged(old);
                }
                let ages = ages(&sealed.label, None, self.joined.get(&gateway), stock, out.now);
                let narrowed = self.atoms.narrowings(&slice.label, gateway, self.reported.get(&gateway).copied());
                let assignment = Message::Assignment(Box::new(excerpt), Vec::new(), ages, narrowed);
                // One with no remit acknowledges nothing.
                if self.remits.contains_key(&gateway) {
                    self.pushed.untaken.insert(gateway, assignment.clone());
                    self.pushed.latest = Some(out.now);
                }
                out.links.send(gateway, assignment);
            }
        }
        // One that has left may have done so in a slice that never came here, and have an older assignment than this slice.
        let former =
            before.iter().flat_map(|it| it.gateways.iter().map(|gateway| (gateway, Revision(it.label.revision.0 + 1))));
        for (&gateway, newer) in sealed.gateways.iter().map(|it| (it, slice.label.revision)).chain(former) {
            let at = out.now
                + REMINDER_GAP * rank as u32
                + out.links.timeout(gateway).max(REMINDER_GAP)
                + out.links.queueing();
            let (revision, due, _) = self.reminders.entry(gateway).or_insert((newer, at, at + REMINDER_PERIOD));
            (*revision, *due) = (newer.max(*revision), at.min(*due));
        }
        if before.is_some() && slice.label.depots.contains(&out.me) {
            self.beginning = Some((slice.label.revision, self.reminders.len()));
        }
    }

    /// The slices of a move's two sites may begin in either order.
    fn note_moves(&mut self, before: &SealedSlice, next: &SealedSlice, stock: &Stock) {
        let Label { site, revision: after, .. } = before.label;
        let [had, has] = [before, next].map(|it| BTreeSet::from_iter(it.gateways.iter().copied()));
        self.left.extend(had.difference(&has).map(|&gateway| (gateway, site)));
        for &gateway in has.difference(&had) {
            let still_in = stock.current().find(|it| it.gateways.contains(&gateway)).map(|it| it.label.site);
            match still_in.or(self.left.remove(&gateway)).filter(|&from| from != site) {
                Some(from) => self.joined.insert(gateway, Joined { from, site, after }),
                None => self.joined.remove(&gateway),
            };
        }
    }

    pub fn handle_connected(&mut self, peer: NodeId, now: Instant) {
        self.deposits.handle_connected(peer);
        if let Some((_, due, _)) = self.reminders.get_mut(&peer).filter(|(_, due, _)| *due == Instant::NEVER) {
            *due = now;
        }
    }

    /// For a gateway that has been away during a change.
    pub fn warning_for(&self, gateway: NodeId, now: Instant) -> Option<Message> {
        let &(revision, _, overdue) = self.reminders.get(&gateway)?;
        (overdue <= now).then_some(Message::Reminder(revision))
    }

    pub fn hear_noted(&mut self, gateway: NodeId, noted: Revision) {
        if self.reminders.get(&gateway).is_some_and(|&(revision, ..)| revision <= noted) {
            self.reminders.remove(&gateway);
        }
    }

    /// `remit` is the revision that its remit now has, and `boot` the start that says so.
    pub fn hear_taken(&mut self, gateway: NodeId, revision: Revision, (remit, boot): (Revision, u64), now: Instant) {
        self.hear_noted(gateway, revision);
        if !self.reminders.contains_key(&gateway) && self.pushed.untaken.remove(&gateway).is_some() {
            (self.pushed.taken, self.pushed.latest) = (self.pushed.taken + 1, Some(now));
        }
        self.reported.entry(gateway).and_modify(|reported| *reported = revision.max(*reported));
        if let Some((known, _)) = self.remits.get_mut(&gateway).filter(|it| it.1 == boot) {
            known.revision = known.revision.max(remit);
        }
    }

    /// `record` names the one that is kept for it here.
    pub fn hear_check_in(
        &mut self,
        sender: Sender,
        check_in: &CheckIn,
        record: record::Name,
        stock: &Stock,
        out: &mut Outside,
    ) {
        let gateway = sender.id;
        let has_asked_before = self.reported.insert(gateway, check_in.revision) == Some(check_in.revision);
        let slices = stock.shelf.spares().chain(stock.current());
        let current = slices.filter(|sealed| sealed.gateways.contains(&gateway)).max_by_key(|it| it.label.revision);
        if let Some(sealed) = current.filter(|sealed| sealed.label.revision > check_in.revision) {
            let cached = self.cache.entry((sealed.label.site, sealed.label.revision));
            let excerpts = cached.or_insert_with(|| Excerpts::of(sealed, out.now, out.memory));
            let ages = ages(&sealed.label, check_in.site, self.joined.get(&gateway), stock, out.now);
            let narrowed = self.atoms.narrowings(&sealed.label, gateway, Some(check_in.revision));
            // In a queue it has asked many times before the first answer can reach it.
            let is_queued =
                !out.links.is_lossy() && (out.links.queue() != Queue::None || !out.links.queueing().is_zero());
            let arrival = |it: &Excerpt| it.sent + (out.now - sender.sent).min(LATE);
            let has_crossed =
                is_queued && excerpts.by_gateway.get(&gateway).is_some_and(|it| sender.sent < arrival(it));
            if !has_crossed && let Some(assignment) = excerpts.answer(gateway, check_in, ages, narrowed, out.now) {
                // The last one was probably lost. Packets are lost in runs, so it is their number that gets one through.
                out.links.send_copies(gateway, assignment, has_asked_before && !out.links.is_strained());
            }
        }
        let former = stock.current().find(|sealed| Some(sealed.label.site) == check_in.site);
        // A revocation makes every slice new. Saying so frees a gateway that a thief has assigned to a site elsewhere.
        let elsewhere = || {
            let revoked = Revision::first_of(stock.highest_revision.generation());
            former.map_or(revoked, |sealed| sealed.label.revision.max(revoked))
        };
        let revision = current.map_or_else(elsewhere, |sealed| sealed.label.revision);
        let (is_depot, is_strained) = (stock.sources.is_depot(), out.links.is_strained());
        self.remits.extend(check_in.remit.map(|remit| (gateway, (remit, sender.boot))));
        let remit = self.remits.get(&gateway).map(|&(remit, _)| remit);
        let receipt = Receipt { revision, is_assigned: current.is_some(), is_depot, is_strained, remit, record };
        out.links.send(gateway, Message::Receipt(receipt));
        self.deposits.offer(gateway, stock, out);
    }

    /// Those of the site that are heard, and still lack a plan that they have had time to take. `plans` are as their frames show.
    pub fn behind(
        &self,
        site: SiteId,
        parts: &Parts,
        plans: &FxHashMap<NodeId, (Revision, u64)>,
        out: &Outside,
    ) -> Vec<NodeId> {
        let is_behind = |&(gateway, due): &(NodeId, Revision)| {
            let is_heard = out.links.last_sign_of(gateway).is_some_and(|at| out.now - at < HANDOVER + PATIENCE);
            is_heard
                && plans.get(&gateway).map(|it| &it.0).max(self.reported.get(&gateway)).is_some_and(|&has| has < due)
        };
        let is_computing = parts.in_use_at(site, out.now).next().is_some();
        let behind = parts.plans_due_at(site, HANDOVER, out.now).filter(|it| is_computing && is_behind(it));
        Vec::from_iter(BTreeSet::from_iter(behind.map(|(gateway, _)| gateway)))
    }

    pub fn advance(&mut self, parts: &Parts, stock: &Stock, out: &mut Outside) {
        self.pushed.advance(out);
        if let Some((revision, _)) = self.beginning.take_if(|&mut (_, awaited)| self.reminders.len() * 2 < awaited) {
            for &keeper in stock.sources.all_keepers().0 {
                if keeper == out.me || out.links.heard(keeper).is_some() {
                    out.tell(keeper, SliceTalk::Taken(revision));
                }
            }
        }
        self.cache.retain(|_, excerpts| out.now - excerpts.used < CACHE_LIFE);
        let plans = LazyCell::new(|| parts.plans_of_gateways());
        for (site, (_, slice)) in Vec::from_iter(self.audits.extract_if(.., |_, (due, _)| *due <= out.now)) {
            let behind = self.behind(site, parts, &plans, out);
            let names = slice.parts.iter().flat_map(|part| &part.gateways).map(|leaf| &*leaf.name);
            for name in
                BTreeSet::from_iter(names.filter(|name| !behind.is_empty() && behind.contains(&NodeId::of(name))))
            {
                out.notice(format!("gateway {name} is heard, and has not taken revision {}", slice.label.revision));
            }
        }
        self.reminders.retain(|&gateway, (revision, due, _)| {
            if *due <= out.now {
                let reported = self.reported.get(&gateway);
                // A twin may have carried the frame, and must not be able to hide its own revocation.
                let is_believed = reported.is_some_and(|it| it.generation() == revision.generation());
                if reported >= Some(revision) {
                    return false;
                }
                if let Some(&(_, boot)) = plans.get(&gateway).filter(|it| is_believed && it.0 >= *revision) {
                    if let Some((remit, _)) = self.remits.get_mut(&gateway).filter(|it| it.1 == boot) {
                        remit.revision = remit.revision.max(*revision);
                    }
                    return false;
                }
                if out.links.heard(gateway).is_none() {
                    // A gateway checks in when it first meets this start of ours. If it has, then we have hung up on it since,
                    // and it will take its next session for a mere renewal.
                    *due = Instant::NEVER;
                    return self.reported.contains_key(&gateway);
                }
                // In a queue its assignment is probably on the way. Once it is overdue, any note brings it a warning.
                if !out.links.is_full() {
                    out.links.send(gateway, Message::Reminder(*revision));
                }
                *due = out.now + REMINDER_PERIOD + out.links.queueing();
            }
            out.wake_by(*due);
            true
        });
    }
}
