//! Every part that this controller may compute. Most are asleep, and cost nothing until a neighbour wants them.
//!
//! A new slice does not stop the old one's parts. Gateways go on wanting an old plan until the new one serves them as
//! well, and when the last has stopped, the old tree falls asleep by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Part, SiteId, Slice};
use poletop_protocol::edge::Post;
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Flags, Message, Note};
use poletop_protocol::timing::{AWAKE, LATE};
use rustc_hash::FxHashMap;

use crate::Instant;
use crate::outside::Outside;
use crate::running::{Port, Running};

/// How long an old plan's part is kept if it is awake, and if it is not.
const LONGEST_OVERLAP: Duration = Duration::from_secs(30);
const SLEEPING_OVERLAP: Duration = Duration::from_secs(10);
/// How long an old plan serves a gateway that has left the site. It has moved by then, or has left the grid.
const HANDOVER: Duration = Duration::from_secs(2);

/// A part is known by the channel to its parent.
#[derive(Default)]
pub struct Parts {
    slots: BTreeMap<Channel, Slot>,
    /// For the channel from each child or gateway: the part that it leads to, and its place among that part's children.
    below: FxHashMap<Channel, (Channel, u32)>,
    /// Those that are awake, with when each must next be advanced.
    awake: BTreeMap<Channel, (Instant, Box<Running>)>,
}

struct Slot {
    part: Arc<Part>,
    /// The newest slice that had the part. It says who the neighbours' hosts are.
    slice: Arc<Slice>,
    /// When a slice came that does not have it.
    superseded: Option<Instant>,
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
    pub fn follow(&mut self, now: Instant, site: SiteId, slice: Option<&Arc<Slice>>) {
        for (key, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.slice.label.site == site) {
            slot.superseded.get_or_insert(now);
            if let Some((_, running)) = self.awake.get_mut(key) {
                let gateways = || slice.into_iter().flat_map(|slice| &slice.parts).flat_map(|part| &part.gateways);
                running.dismiss_gateways(now + HANDOVER, |name| !gateways().any(|leaf| *leaf.name == *name));
            }
        }
        for (slice, part) in slice.into_iter().flat_map(|slice| slice.parts.iter().map(move |part| (slice, part))) {
            let key = Channel { plan: part.plan, child: part.position };
            self.below.extend(channels_below(part).zip(0..).map(|(channel, place)| (channel, (key, place))));
            let part = self.slots.get(&key).map_or(part, |slot| &slot.part).clone();
            self.slots.insert(key, Slot { part, slice: slice.clone(), superseded: None });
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

    /// Forgets the parts of old plans.
    pub fn retire(&mut self, now: Instant) {
        let is_over = |key: &Channel, slot: &mut Slot| {
            let overlap = if self.awake.contains_key(key) { LONGEST_OVERLAP } else { SLEEPING_OVERLAP };
            slot.superseded.is_some_and(|since| now - since > overlap)
        };
        for (key, slot) in self.slots.extract_if(.., is_over).collect::<Vec<_>>() {
            self.awake.remove(&key);
            channels_below(&slot.part).for_each(|channel| _ = self.below.remove(&channel));
        }
    }

    /// Gives a note to the part that it is for, and first wakes that part if the note wants it.
    pub fn hear(&mut self, sender: Sender, note: Note, out: &mut Outside) {
        let found = match note.flags.contains(Flags::UP) {
            true => self.below.get(&note.channel).map(|&(key, place)| (key, Port::Below(place as usize))),
            false => self.slots.contains_key(&note.channel).then_some((note.channel, Port::Parent)),
        };
        let Some((key, port)) = found else {
            // It may be for a plan that has not come yet.
            return out.behind |= note.flags.contains(Flags::WANT);
        };
        if !self.awake.contains_key(&key) && note.flags.contains(Flags::WANT) {
            self.wake(key, port, sender, out);
        }
        if let Some((due, running)) = self.awake.get_mut(&key) {
            running.hear(port, sender, note, out);
            *due = out.now;
        }
    }

    /// Wakes a part for a neighbour that has the right to call it. An overloaded board does not take on a standby's
    /// work, or one failure could start a storm that never ends.
    fn wake(&mut self, key: Channel, port: Port, caller: Sender, out: &mut Outside) {
        let Slot { part, slice, superseded } = &self.slots[&key];
        let is_first_host = slice.label.hosts.first() == Some(&out.me);
        let has_left = superseded.is_some_and(|since| out.now - since > HANDOVER) && port.is_gateway_of(part);
        if !port.hosts(part, slice).contains(&caller.id) {
            out.counters.forged += 1;
        } else if !has_left && (is_first_host || !out.links.is_overloaded() && out.now - caller.sent < LATE) {
            if !is_first_host {
                out.counters.failovers += 1;
                out.notice(format!(
                    "computing site {} for a neighbour that does not hear its first host",
                    slice.name()
                ));
            }
            self.awake.insert(key, (out.now, Box::new(Running::wake(part.clone(), slice, is_first_host, out))));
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
        for (due, running) in self.awake.values_mut() {
            running.forget(revoked);
            *due = Instant::LONG_AGO;
        }
    }

    pub fn advance(&mut self, out: &mut Outside) {
        self.awake.retain(|_, (due, running)| {
            if *due <= out.now {
                let Some(next) = running.advance(out) else { return false };
                *due = next;
            }
            out.wake_by(*due);
            true
        });
    }
}
