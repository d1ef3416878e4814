//! Every part that this controller hosts. One that has heard nothing lately costs only its plan.
//!
//! A new slice does not stop the old one's parts. Gateways go on using an old plan until the new one serves them as
//! well, and when the last has stopped, the old tree falls silent by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Part, Revision, SiteId, Slice};
use poletop_protocol::edge::{Header, Kind};
use poletop_protocol::host::Mirror;
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Message, Note};
use poletop_protocol::timing::HANDOVER;
use rustc_hash::FxHashMap;

use crate::Instant;
use crate::outside::Outside;
use crate::running::{Port, Running, most_words_of_a_choice};

/// How long an old plan's part is kept, unless it is still hearing anything.
const OVERLAP: Duration = Duration::from_secs(10);
/// A thief could want every old plan for ever. So beyond this, a site keeps parts of only so many of its oldest slices,
/// and none from before a revocation.
const LONG_OVERLAP: Duration = Duration::from_secs(30);
const MOST_LONG_OVERLAPS: usize = 4;
/// Children that come to a later host again within this time are not a new failover.
const ONE_FAILOVER: Duration = Duration::from_secs(10);

/// A part is known by the channel to its parent.
#[derive(Default)]
pub struct Parts {
    slots: BTreeMap<Channel, Slot>,
    /// For the channel from each child or gateway: the part that it leads to, and its place among that part's children.
    below: FxHashMap<Channel, (Channel, u32)>,
    /// Those that have heard something since they were last advanced, and when each of the others must be.
    stirred: Vec<Channel>,
    agenda: BTreeSet<(Instant, Channel)>,
    /// Who has been told, in this round of chores, that there is no part for a channel. Once is enough.
    told: BTreeSet<(NodeId, Channel)>,
}

struct Slot {
    part: Arc<Part>,
    /// The newest slice that had the part. It says who the neighbours' hosts are.
    slice: Arc<Slice>,
    /// The end of the handover, if it has replaced a part that was in use.
    takes_over_until: Instant,
    /// When a slice came that does not have it.
    superseded: Option<Instant>,
    /// For each of its gateways, the end of the handover if that has left the site. It is empty until the part is old.
    dismissed: Vec<Instant>,
    running: Option<Box<Running>>,
    /// Its entry in the agenda.
    due: Instant,
    /// When a child last named this controller as its host.
    chosen: Instant,
}

impl Slot {
    fn is_older_than(&self, age: Duration, now: Instant) -> bool {
        self.superseded.is_some_and(|since| now - since > age)
    }

    fn in_use(&self, now: Instant) -> Option<&Running> {
        self.running.as_deref().filter(|running| running.is_in_use(now))
    }

    /// `None` if there is no memory for it.
    fn run(&mut self, out: &Outside) -> Option<&mut Running> {
        if self.running.is_none() && self.part.bytes_to_run() <= out.memory.spare() {
            let running = self.running.insert(Box::new(Running::new(self.part.clone(), &self.slice, out)));
            if out.now < self.takes_over_until {
                running.begin_quietly(out.now);
            }
        }
        self.running.as_deref_mut()
    }

    fn note_chosen(&mut self, out: &mut Outside) {
        let is_new = out.now - std::mem::replace(&mut self.chosen, out.now) > ONE_FAILOVER;
        if is_new && self.slice.label.hosts.first() != Some(&out.me) {
            out.counters.failovers += 1;
            let site = self.slice.name();
            out.notice(format!("computing site {site} for a neighbour that does not hear its first host"));
        }
    }

    fn version(&self) -> (SiteId, Revision) {
        (self.slice.label.site, self.slice.label.revision)
    }

    /// After the handover a gateway that has left the site cannot keep an old plan in use.
    fn turns_away(&self, port: Port, now: Instant) -> bool {
        port.gateway_of(&self.part).and_then(|place| self.dismissed.get(place)).is_some_and(|&time| time < now)
    }
}

fn channels_below(part: &Part) -> impl Iterator<Item = Channel> {
    let positions = part.children.iter().map(|child| child.position).chain(part.gateways.iter().map(|it| it.position));
    positions.map(|child| Channel { plan: part.plan, child })
}

impl Parts {
    pub fn in_use(&self, now: Instant) -> impl Iterator<Item = &Running> {
        self.slots.values().filter_map(move |slot| slot.in_use(now))
    }

    /// Those of one site, each with whether the site's newest slice has it.
    pub fn in_use_at(&self, site: SiteId, now: Instant) -> impl Iterator<Item = (&Running, bool)> {
        let slots = self.slots.values().filter(move |slot| slot.slice.label.site == site);
        slots.filter_map(move |slot| Some((slot.in_use(now)?, slot.superseded.is_none())))
    }

    /// For each gateway, the revision of the newest plan under which a frame of its own is here.
    pub fn plans_of_gateways(&self) -> FxHashMap<NodeId, Revision> {
        let mut plans = FxHashMap::<_, Revision>::default();
        for Slot { part, running, .. } in self.slots.values() {
            for gateway in running.iter().flat_map(|running| running.gateways_heard()) {
                let newest = plans.entry(gateway).or_default();
                *newest = part.revision.max(*newest);
            }
        }
        plans
    }

    /// Takes a site's newest slice, or `None` if this controller may no longer host the site.
    pub fn follow(&mut self, out: &Outside, site: SiteId, slice: Option<&Arc<Slice>>) {
        let now = out.now;
        let gateways = slice.into_iter().flat_map(|slice| &slice.parts).flat_map(|part| &part.gateways);
        let staying: BTreeSet<&str> = gateways.map(|leaf| &*leaf.name).collect();
        for slot in self.slots.values_mut().filter(|slot| slot.slice.label.site == site) {
            slot.superseded.get_or_insert(now);
            slot.dismissed.resize(slot.part.gateways.len(), Instant::NEVER);
            for (time, leaf) in slot.dismissed.iter_mut().zip(&slot.part.gateways) {
                *time = if staying.contains(&*leaf.name) { Instant::NEVER } else { (now + HANDOVER).min(*time) };
            }
        }
        let Some(slice) = slice else { return };
        let takes_over_until = self.in_use_at(site, now).next().map_or(Instant::LONG_AGO, |_| now + HANDOVER);
        for part in &slice.parts {
            let key = Channel { plan: part.plan, child: part.position };
            self.below.extend(channels_below(part).zip(0..).map(|(channel, place)| (channel, (key, place))));
            let slot = self.slots.entry(key).or_insert_with(|| Slot {
                part: part.clone(),
                slice: slice.clone(),
                takes_over_until,
                superseded: None,
                dismissed: Vec::new(),
                running: None,
                due: Instant::NEVER,
                chosen: Instant::LONG_AGO,
            });
            (slot.slice, slot.superseded, slot.dismissed) = (slice.clone(), None, Vec::new());
            if let Some(running) = &mut slot.running {
                running.follow_hosts(slice, out);
                self.stirred.push(key);
            }
        }
    }

    /// What each neighbour's host and each gateway has reason to send, under old plans too.
    pub fn expected(&self) -> BTreeMap<NodeId, Expected> {
        let mut expected = BTreeMap::<_, Expected>::new();
        for Slot { part, slice, .. } in self.slots.values() {
            let of_a_choice = most_words_of_a_choice(part);
            for port in Port::all(part) {
                let words = port.most_words(part);
                port.hosts(part, slice).into_iter().for_each(|host| expected.entry(host).or_default().add_edge(words));
                // A twin passes on each child's frames, and choices, which have a few words for each child.
                let words = words.max(of_a_choice);
                slice.label.hosts.iter().for_each(|&twin| expected.entry(twin).or_default().add_edge(words));
            }
        }
        expected
    }

    /// Forgets the parts of old plans. `newest` is the highest revision that is known.
    pub fn retire(&mut self, now: Instant, newest: Revision) {
        self.told.clear();
        let long: BTreeSet<_> =
            self.slots.values().filter(|slot| slot.is_older_than(LONG_OVERLAP, now)).map(Slot::version).collect();
        let is_over = |_: &Channel, slot: &mut Slot| {
            let is_unused = slot.running.as_ref().is_none_or(|running| running.is_deserted(now));
            let (site, revision) = slot.version();
            let may_stay_long = || {
                let older = long.range((site, Revision(0))..(site, revision));
                revision.generation() == newest.generation() && older.count() < MOST_LONG_OVERLAPS
            };
            slot.is_older_than(OVERLAP, now) && is_unused || slot.is_older_than(LONG_OVERLAP, now) && !may_stay_long()
        };
        for (key, slot) in self.slots.extract_if(.., is_over).collect::<Vec<_>>() {
            self.agenda.remove(&(slot.due, key));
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

    pub fn has_a_part_for(&self, note: &Note) -> bool {
        self.find(note.channel, note.is_up()).is_some()
    }

    pub fn hear_no_such_part(&mut self, from: NodeId, channel: Channel, was_up: bool, now: Instant) {
        if let Some((key, port)) = self.find(channel, !was_up)
            && let Some(Slot { running: Some(running), .. }) = self.slots.get_mut(&key)
        {
            running.hear_no_such_part(port, from, now);
        }
    }

    /// Gives a note to the part that it is for.
    ///
    /// With no memory to spare nothing is heard, so the parts fall idle and free what they hold.
    pub fn hear(&mut self, sender: Sender, mut note: Note, out: &mut Outside) {
        if out.memory.spare() == 0 {
            return;
        }
        let found = self.find(note.channel, note.is_up());
        if let Header::Up(up) = note.header
            && sender.is_gateway
            && note.frame.is_some()
        {
            let others = self.slots.iter_mut().filter(|(key, _)| key.plan != note.channel.plan);
            for running in others.filter_map(|(_, slot)| slot.running.as_mut()) {
                running.hear_under_another_plan(sender, up.kind == Kind::Urgent, out.now);
            }
        }
        let Some((key, port, slot)) = found.and_then(|(key, port)| Some((key, port, self.slots.get_mut(&key)?))) else {
            return self.hear_of_unknown_plan(sender, &note, out);
        };
        if slot.running.is_none() && !port.hosts(&slot.part, &slot.slice).contains(&sender.id) {
            out.counters.forged += 1;
            return;
        }
        let mut is_chosen = false;
        if let Header::Up(up) = &mut note.header {
            if slot.turns_away(port, out.now) {
                (up.kind, up.is_chosen) = (Kind::Reply, false);
            }
            is_chosen = up.is_chosen;
        }
        match slot.run(out).map(|running| running.hear(port, sender, note, out)) {
            Some(Ok(())) if is_chosen => slot.note_chosen(out),
            Some(Err(_)) => out.counters.forged += 1,
            _ => {}
        }
        self.stirred.push(key);
    }

    /// The plan may not have come yet. The sender's scope must not take this site for dead.
    fn hear_of_unknown_plan(&mut self, sender: Sender, note: &Note, out: &mut Outside) {
        let is_waiting = match note.header {
            Header::Up(up) => up.kind != Kind::Reply || up.is_chosen,
            Header::Down(down) => down.is_call,
        };
        if is_waiting && !sender.is_gateway && self.told.insert((sender.id, note.channel)) {
            out.links.send(sender.id, Message::NoSuchPart { channel: note.channel, was_up: note.is_up() });
        }
        out.behind |= is_waiting;
    }

    pub fn hear_mirror(&mut self, sender: Sender, mirror: Mirror, out: &mut Outside) {
        let key = mirror.part;
        let Some(slot) = self.slots.get_mut(&key).filter(|_| out.memory.spare() > 0) else { return };
        let is_a_twin = slot.slice.label.hosts.contains(&sender.id);
        if !is_a_twin || slot.run(out).is_some_and(|running| running.hear_mirror(sender, mirror, out.now).is_err()) {
            out.counters.forged += 1;
        }
        self.stirred.push(key);
    }

    /// A session with this controller has just begun.
    pub fn handle_connected(&mut self, peer: NodeId, now: Instant) {
        for (&key, slot) in &mut self.slots {
            if slot.running.as_mut().is_some_and(|running| running.handle_connected(peer, now)) {
                self.stirred.push(key);
            }
        }
    }

    /// Drops every frame that a revoked node has made or carried, under old plans too.
    pub fn forget(&mut self, revoked: NodeId, now: Instant) {
        for (&key, slot) in &mut self.slots {
            if let Some(running) = &mut slot.running {
                running.forget(revoked, now);
                self.stirred.push(key);
            }
        }
    }

    /// Frees what parts hold that have had nothing to hear, or to compute, for some time.
    pub fn free_the_idle(&mut self, now: Instant) {
        for slot in self.slots.values_mut() {
            slot.running.take_if(|running| running.is_deserted(now));
            if let Some(running) = &mut slot.running {
                running.free_if_idle(now);
            }
        }
    }

    /// It looks only at the parts that have heard something, or whose time has come.
    pub fn advance(&mut self, out: &mut Outside) {
        self.stirred.extend(self.agenda.iter().take_while(|&&(due, _)| due <= out.now).map(|&(_, key)| key));
        self.stirred.sort_unstable();
        self.stirred.dedup();
        for key in self.stirred.drain(..) {
            let Some(slot) = self.slots.get_mut(&key) else { continue };
            let due = slot.running.as_mut().map_or(Instant::NEVER, |running| running.advance(out));
            if due != slot.due {
                self.agenda.remove(&(std::mem::replace(&mut slot.due, due), key));
                self.agenda.extend((due < Instant::NEVER).then_some((due, key)));
            }
        }
        if let Some(&(due, _)) = self.agenda.first() {
            out.wake_by(due);
        }
    }
}
