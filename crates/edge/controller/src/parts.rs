//! Every part that this controller may compute. Most are asleep, and cost nothing until a neighbour wants them.
//!
//! A new slice does not stop the old one's parts. Gateways go on wanting an old plan until the new one serves them as
//! well, and when the last has stopped, the old tree falls asleep by itself. That can take as long as the keepers are
//! down, if the new plan has reached only some of a scope's sites.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Part, Revision, SealedSlice, SiteId, Slice};
use poletop_protocol::edge::Post;
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Flags, Message, Note};
use poletop_protocol::timing::{AWAKE, HANDOVER, READING_LIFE, RETRY};
use rustc_hash::FxHashMap;

use crate::outside::Outside;
use crate::running::{Port, Running};
use crate::{Action, Instant};

/// How long an old plan's part is kept after any host was last known to compute it.
const SLEEPING_OVERLAP: Duration = Duration::from_secs(10);
/// A thief could want every old plan for ever. So beyond this, a site keeps parts of only so many of its oldest slices,
/// and none from before a revocation.
const LONG_OVERLAP: Duration = Duration::from_secs(30);
const MOST_LONG_OVERLAPS: usize = 4;
/// How often a host says that an old plan is still in use, in rounds of chores, and how long that is believed.
const ROUNDS_PER_WORD: u64 = 2;
const WORD_LIFE: Duration = Duration::from_secs(4);
/// Parts that lose their callers at one moment fall asleep within this time of each other.
const FALLING_ASLEEP: Duration = Duration::from_secs(3);

/// A harsh link has no room for the usual repeats of more gateways than this.
const CROWD: usize = 12;
/// How long a crowded controller whose link has filled leaves a standby's work to later hosts.
const RESPITE: Duration = Duration::from_secs(10);
/// A neighbour that calls a standby for this long has really lost its first host.
const PERSISTENT: Duration = Duration::from_secs(1);

/// A part is known by the channel to its parent.
#[derive(Default)]
pub struct Parts {
    slots: BTreeMap<Channel, Slot>,
    /// For the channel from each child or gateway: the part that it leads to, and its place among that part's children.
    below: FxHashMap<Channel, (Channel, u32)>,
    /// Those that are awake, with when each must next be advanced.
    awake: BTreeMap<Channel, (Instant, Box<Running>)>,
    /// Who has been told, in this round of chores, that there is no part for a channel. Once is enough.
    told: BTreeSet<(NodeId, Channel)>,
    /// Whether the sites that are awake have more than a [`CROWD`] of gateways. `None` if they must be counted again.
    is_crowded: Option<bool>,
    /// When its link was last found to be full.
    filled: Option<Instant>,
    /// The old slices that the disk has been given.
    stored: Vec<(SiteId, Revision)>,
}

struct Slot {
    part: Arc<Part>,
    /// The newest slice that had the part. It says who the neighbours' hosts are.
    slice: Arc<Slice>,
    sealed: Arc<SealedSlice>,
    /// When a slice came that does not have it.
    superseded: Option<Instant>,
    /// When it was last known to be awake, here or at another host, though the handover should have been over.
    in_use: Instant,
    /// When it was last awake here, unless another host has gone on with it.
    computed: Option<Instant>,
    /// Whether it has ever been in use so late. It may then be part of the only whole plan, and must outlast a restart.
    is_lasting: bool,
    /// For each of its gateways, the end of the handover if that has left the site. It is empty until the part is old.
    dismissed: Vec<Instant>,
    /// The last frame that each of its gateways has sent while it slept, by the gateway's place below it.
    briefs: BTreeMap<usize, (Sender, Note)>,
    /// The last neighbour that it did not wake for, from its first call to its last. See [`Parts::has_room_for`].
    lone_caller: Option<(NodeId, Range<Instant>)>,
}

impl Slot {
    fn is_older_than(&self, age: Duration, now: Instant) -> bool {
        self.superseded.is_some_and(|since| now - since > age)
    }

    /// Whether it is a standby's work with gateways, which a later host could do.
    fn may_be_shed(&self, me: NodeId) -> bool {
        let hosts = &self.slice.label.hosts;
        !self.part.gateways.is_empty() && hosts.first() != Some(&me) && hosts.last() != Some(&me)
    }

    fn keep_brief(&mut self, port: Port, sender: Sender, note: Note) {
        let is_its_gateway = sender.is_gateway && port.hosts(&self.part, &self.slice) == [sender.id];
        if let Port::Below(place) = port
            && is_its_gateway
            && note.frame.is_some()
        {
            self.briefs.insert(place, (sender, note));
        }
    }

    fn version(&self) -> (SiteId, Revision) {
        (self.slice.label.site, self.slice.label.revision)
    }

    /// After the handover a gateway that has left the site cannot keep an old plan awake, and no gateway can wake one
    /// that is not in use.
    fn turns_away(&self, port: Port, now: Instant) -> bool {
        let is_unused = self.is_older_than(HANDOVER, now) && now - self.in_use > WORD_LIFE;
        let has_left = |place| self.dismissed.get(place).is_some_and(|&time| time < now);
        port.gateway_of(&self.part).is_some_and(|place| is_unused || has_left(place))
    }
}

fn channels_below(part: &Part) -> impl Iterator<Item = Channel> {
    let positions = part.children.iter().map(|child| child.position).chain(part.gateways.iter().map(|it| it.position));
    positions.map(|child| Channel { plan: part.plan, child })
}

impl Parts {
    pub fn awake(&self) -> impl Iterator<Item = &Running> {
        self.awake.values().map(|(_, running)| &**running)
    }

    /// Those of one site, each with whether the site's newest slice has it.
    pub fn awake_at(&self, site: SiteId) -> impl Iterator<Item = (&Running, bool)> {
        let all = self.awake.iter().map(|(key, (_, running))| (&**running, &self.slots[key]));
        all.filter(move |(_, slot)| slot.slice.label.site == site).map(|(it, slot)| (it, slot.superseded.is_none()))
    }

    /// Takes a site's newest slice, or `None` if this controller may no longer host the site.
    pub fn follow(&mut self, now: Instant, site: SiteId, newest: Option<(&Arc<Slice>, &SealedSlice)>) {
        let slice = newest.map(|(slice, _)| slice);
        let gateways = slice.into_iter().flat_map(|slice| &slice.parts).flat_map(|part| &part.gateways);
        let staying: BTreeSet<&str> = gateways.map(|leaf| &*leaf.name).collect();
        for (key, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.slice.label.site == site) {
            slot.superseded.get_or_insert(now);
            slot.dismissed.resize(slot.part.gateways.len(), Instant::NEVER);
            for (time, leaf) in slot.dismissed.iter_mut().zip(&slot.part.gateways) {
                *time = if staying.contains(&*leaf.name) { Instant::NEVER } else { (now + HANDOVER).min(*time) };
            }
            if let Some((_, running)) = self.awake.get_mut(key) {
                running.dismiss_gateways(&slot.dismissed);
            }
        }
        let Some((slice, sealed)) = newest.map(|(slice, sealed)| (slice, Arc::new(sealed.clone()))) else { return };
        for part in &slice.parts {
            let key = Channel { plan: part.plan, child: part.position };
            self.below.extend(channels_below(part).zip(0..).map(|(channel, place)| (channel, (key, place))));
            let part = self.slots.get(&key).map_or(part, |slot| &slot.part).clone();
            let (in_use, (superseded, computed, is_lasting, dismissed, briefs, lone_caller)) =
                (Instant::LONG_AGO, Default::default());
            let (slice_of_slot, sealed) = (slice.clone(), sealed.clone());
            let slot = Slot {
                part,
                slice: slice_of_slot,
                sealed,
                superseded,
                in_use,
                computed,
                is_lasting,
                dismissed,
                briefs,
                lone_caller,
            };
            self.slots.insert(key, slot);
            if let Some((due, running)) = self.awake.get_mut(&key) {
                running.follow_hosts(slice);
                *due = now;
            }
        }
    }

    /// What each neighbour's host and each gateway has reason to send, under old plans too.
    pub fn expected(&self) -> BTreeMap<NodeId, Expected> {
        let mut expected = BTreeMap::<_, Expected>::new();
        for Slot { part, slice, .. } in self.slots.values() {
            for port in Port::all(part) {
                let words = port.most_words(part);
                port.hosts(part, slice).into_iter().for_each(|host| expected.entry(host).or_default().add_edge(words));
            }
        }
        expected
    }

    /// A standby that is computing a site calls the hosts before it that it has not heard lately. One of them may be back
    /// with an empty disk, knowing nobody who has its slice, and a new session is offered the slices that are meant for it.
    pub fn call_better_hosts(&self, out: &mut Outside) {
        let (me, now) = (out.me, out.now);
        let current = self.awake.keys().map(|key| &self.slots[key]).filter(|slot| slot.superseded.is_none());
        let better = current.flat_map(|slot| slot.slice.label.hosts.iter().copied().take_while(|&host| host != me));
        for host in BTreeSet::from_iter(better) {
            if out.links.heard(host).is_none_or(|heard| now - heard > AWAKE) {
                out.links.send(host, Message::Ping);
            }
        }
    }

    /// An old plan that is still awake may be the only whole one, so the site's other hosts must stay ready to compute it.
    pub fn note_old_plans_in_use(&mut self, out: &mut Outside) {
        let (now, is_time) = (out.now, out.round.is_some_and(|round| round % ROUNDS_PER_WORD == 0));
        for &key in self.awake.keys().filter(|key| is_time && self.slots[key].is_older_than(HANDOVER, now)) {
            self.slots[&key].slice.label.hosts.iter().for_each(|&host| out.links.send(host, Message::InUse(key)));
        }
    }

    /// A host that nobody calls cannot tell whether the gateways have left an old plan, or are only cut off. So the last
    /// to compute one counts it as in use, until the site is computed without it.
    pub fn keep_old_plans_while_cut_off(&mut self, now: Instant) {
        let mut latest = BTreeMap::new();
        for (key, slot) in &mut self.slots {
            slot.computed = if self.awake.contains_key(key) { Some(now) } else { slot.computed };
            if slot.superseded.is_none() {
                let of_site = latest.entry(slot.slice.label.site).or_insert(Instant::LONG_AGO);
                *of_site = slot.computed.unwrap_or(Instant::LONG_AGO).max(*of_site);
            }
        }
        for slot in self.slots.values_mut().filter(|slot| slot.is_lasting) {
            let times = latest.get(&slot.slice.label.site).zip(slot.computed);
            if times.is_some_and(|(&newest, old)| newest - old < FALLING_ASLEEP) {
                slot.in_use = now;
            }
        }
    }

    pub fn hear_in_use(&mut self, from: NodeId, key: Channel, now: Instant) {
        if let Some(slot) = self.slots.get_mut(&key).filter(|slot| slot.slice.label.hosts.contains(&from)) {
            slot.in_use = now;
            slot.computed.take_if(|computed| now - *computed >= FALLING_ASLEEP);
        }
    }

    /// The controller has just started, and each old plan that it has is from these slices on its disk.
    pub fn note_restored(&mut self, earlier: &[SealedSlice]) {
        self.slots.values_mut().for_each(|slot| slot.is_lasting = slot.superseded.is_some());
        self.stored = earlier.iter().map(|sealed| (sealed.label.site, sealed.label.revision)).collect();
    }

    /// Has the disk keep the slices of old plans that are still in use.
    pub fn store_old_plans(&mut self, out: &mut Outside) {
        let (mut lasting, mut by_site) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        for (key, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.is_older_than(HANDOVER, out.now)) {
            slot.is_lasting |= self.awake.contains_key(key) || out.now - slot.in_use < WORD_LIFE;
        }
        lasting.extend(self.slots.values().filter(|slot| slot.is_lasting).map(|slot| (slot.version(), &*slot.sealed)));
        lasting.retain(|&(site, _), _| {
            *by_site.entry(site).and_modify(|older| *older += 1).or_default() < MOST_LONG_OVERLAPS
        });
        if !lasting.keys().eq(&self.stored) {
            self.stored = lasting.keys().copied().collect();
            out.actions.push_back(Action::StoreEarlier(lasting.into_values().cloned().collect()));
        }
    }

    /// Forgets the parts of old plans. `newest` is the highest revision that is known.
    pub fn retire(&mut self, now: Instant, newest: Revision) {
        self.told.clear();
        let long: BTreeSet<_> =
            self.slots.values().filter(|slot| slot.is_older_than(LONG_OVERLAP, now)).map(Slot::version).collect();
        let is_over = |key: &Channel, slot: &mut Slot| {
            let is_unused = !self.awake.contains_key(key) && now - slot.in_use > SLEEPING_OVERLAP;
            let (site, revision) = slot.version();
            let may_stay_long = || {
                let older = long.range((site, Revision(0))..(site, revision));
                revision.generation() == newest.generation() && older.count() < MOST_LONG_OVERLAPS
            };
            slot.is_older_than(SLEEPING_OVERLAP, now) && is_unused
                || slot.is_older_than(LONG_OVERLAP, now) && !may_stay_long()
        };
        for (key, slot) in self.slots.extract_if(.., is_over).collect::<Vec<_>>() {
            self.awake.remove(&key);
            self.is_crowded = None;
            channels_below(&slot.part).for_each(|channel| _ = self.below.remove(&channel));
        }
    }

    /// The part and the port at which something comes in along this channel.
    fn find(&self, channel: Channel, is_up: bool) -> Option<(Channel, Port)> {
        match is_up {
            true => self.below.get(&channel).map(|&(key, place)| (key, Port::Below(place as usize))),
            false => self.slots.contains_key(&channel).then_some((channel, Port::Parent)),
        }
    }

    pub fn hear_no_such_part(&mut self, from: NodeId, channel: Channel, was_up: bool, now: Instant) {
        if let Some((key, port)) = self.find(channel, !was_up)
            && let Some((_, running)) = self.awake.get_mut(&key)
        {
            running.hear_no_such_part(port, from, now);
        }
    }

    /// A gateway whose assignment is older than the plan is about to fetch that. One whose is newer never will.
    pub fn hear_no_such_duty(&mut self, from: NodeId, channel: Channel, assigned: Revision, now: Instant) {
        if self.find(channel, true).is_some_and(|(key, _)| self.slots[&key].part.revision < assigned) {
            self.hear_no_such_part(from, channel, false, now);
        }
    }

    /// Gives a note to the part that it is for, and first wakes that part if the note wants it.
    ///
    /// With no memory to spare nothing is heard, so the parts fall asleep and free what they hold.
    pub fn hear(&mut self, sender: Sender, note: Note, out: &mut Outside) {
        if out.memory.spare() == 0 {
            return;
        }
        let (channel, was_up) = (note.channel, note.flags.contains(Flags::UP));
        let Some((key, port)) = self.find(channel, was_up) else {
            // It may be for a plan that has not come yet. The caller's scope must not take this site for dead.
            let is_owed_a_reply = note.flags.contains(Flags::ASK) && !sender.is_gateway;
            if is_owed_a_reply && self.told.insert((sender.id, channel)) {
                out.links.send(sender.id, Message::NoSuchPart { channel, was_up });
            }
            return out.behind |= note.flags.contains(Flags::WANT);
        };
        if !self.awake.contains_key(&key) && note.flags.contains(Flags::WANT) {
            let is_unserved = sender.is_gateway && note.flags.contains(Flags::STUCK);
            // A link that has been full must be risked again if no other host has taken the work.
            if is_unserved && !out.links.is_strained() || self.has_room_for(key, sender.id, out) {
                self.wake(key, port, sender, out);
            }
        }
        if let Some((due, running)) = self.awake.get_mut(&key) {
            running.hear(port, sender, note, out);
            *due = out.now;
        } else if let Some(slot) = self.slots.get_mut(&key) {
            slot.keep_brief(port, sender, note);
        }
    }

    /// Wakes a part for a neighbour that has the right to call it. An overloaded board does not take on a standby's
    /// work, or one failure could start a storm that never ends.
    fn wake(&mut self, key: Channel, port: Port, caller: Sender, out: &mut Outside) {
        let slot @ Slot { part, slice, dismissed, .. } = &self.slots[&key];
        let is_first_host = slice.label.hosts.first() == Some(&out.me);
        let is_turned_away = slot.turns_away(port, out.now);
        if !port.hosts(part, slice).contains(&caller.id) {
            out.counters.forged += 1;
        } else if !is_turned_away
            && (is_first_host || !out.links.is_overloaded() && !out.links.is_late(caller))
            && part.bytes_to_run() <= out.memory.spare()
        {
            if !is_first_host {
                out.counters.failovers += 1;
                out.notice(format!(
                    "computing site {} for a neighbour that does not hear its first host",
                    slice.name()
                ));
            }
            let mut running = Box::new(Running::wake(part.clone(), slice, is_first_host, out));
            running.dismiss_gateways(dismissed);
            let briefs = self.slots.get_mut(&key).map(|slot| std::mem::take(&mut slot.briefs));
            for (place, (sender, note)) in briefs.into_iter().flatten() {
                if out.now - sender.sent < READING_LIFE {
                    running.hear(Port::Below(place), sender, note, out);
                }
            }
            self.awake.insert(key, (out.now, running));
            self.is_crowded = None;
        }
    }

    pub fn handle_connected(&mut self, peer: NodeId) {
        for (due, running) in self.awake.values_mut() {
            if running.handle_connected(peer) {
                *due = Instant::LONG_AGO;
            }
        }
    }

    /// Drops every frame that came from a revoked node, under old plans too.
    pub fn forget(&mut self, revoked: NodeId) {
        self.slots.values_mut().for_each(|slot| slot.briefs.retain(|_, (sender, _)| sender.id != revoked));
        for (due, running) in self.awake.values_mut() {
            running.forget(revoked);
            *due = Instant::LONG_AGO;
        }
    }

    /// Whether the parts that are awake have more than a [`CROWD`] of gateways, with any of this one.
    fn has_a_crowd(&self, with: Option<&Channel>) -> bool {
        let mut gateways = BTreeSet::new();
        let mut all = self.awake.keys().chain(with).flat_map(|key| &self.slots[key].part.gateways);
        all.any(|gateway| gateways.insert(&gateway.name) && gateways.len() > CROWD)
    }

    fn has_own_gateways(&self, me: NodeId) -> bool {
        let is_own = |slot: &Slot| !slot.part.gateways.is_empty() && slot.slice.label.hosts.first() == Some(&me);
        self.awake.keys().any(|key| is_own(&self.slots[key]))
    }

    /// On a lossy link one of a site's many gateways is often out of touch by chance. If that brought them all to a standby
    /// with gateways of its own, those would suffer, and wake the next. So it waits for a second caller, which a real
    /// failure soon brings. A lone one is served once it has called for longer than chance explains, since it
    /// may have no other host.
    fn has_room_for(&mut self, key: Channel, caller: NodeId, out: &Outside) -> bool {
        if !self.slots[&key].may_be_shed(out.me) {
            return true;
        }
        if self.filled.is_some_and(|filled| out.now - filled < RESPITE) {
            return false;
        }
        if !out.links.is_lossy() || !self.has_own_gateways(out.me) || !self.has_a_crowd(Some(&key)) {
            return true;
        }
        let Some(Slot { lone_caller, .. }) = self.slots.get_mut(&key) else { return false };
        let (since, is_second) = match lone_caller.take() {
            Some((other, calls)) if other != caller => (out.now, out.now - calls.end < RETRY),
            Some((_, calls)) if out.now - calls.end < AWAKE => (calls.start, false),
            _ => (out.now, false),
        };
        *lone_caller = Some((caller, since..out.now));
        is_second || out.now - since >= PERSISTENT
    }

    /// Two crowded poles that stand by for each other would keep both their links full. So one whose link has filled stops
    /// computing other sites, and their gateways go on to a later host.
    fn shed_standbys_work(&mut self, out: &mut Outside) {
        let me = out.me;
        self.filled = Some(out.now);
        for (_, (_, mut running)) in self.awake.extract_if(.., |key, _| self.slots[key].may_be_shed(me)) {
            running.close(out);
            self.is_crowded = None;
        }
    }

    pub fn advance(&mut self, out: &mut Outside) {
        let is_full = self.is_crowded == Some(true) && out.links.is_strained() && out.links.is_lossy();
        if is_full && self.has_own_gateways(out.me) {
            self.shed_standbys_work(out);
        }
        if self.is_crowded.is_none() {
            let is_crowded = self.has_a_crowd(None);
            self.awake.values_mut().for_each(|(_, running)| running.set_crowded(is_crowded));
            self.is_crowded = Some(is_crowded);
        }
        self.awake.retain(|_, (due, running)| {
            if *due <= out.now {
                let Some(next) = running.advance(out) else {
                    self.is_crowded = None;
                    return false;
                };
                *due = next;
            }
            out.wake_by(*due);
            true
        });
    }
}
