//! Every part that this controller hosts. One that has heard nothing lately costs only its plan.
//!
//! A new slice does not stop the old one's plans. Gateways go on using an old plan until the new one serves them as well. Plans that
//! have one tree share its edges and tables. A tree that has been replaced falls silent by itself, when the last gateway has left it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, Part, PlanName, Revision, SiteId, Slice, TreeName};
use poletop_protocol::edge::{Dated, Header, Kind, Up};
use poletop_protocol::host::Mirror;
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Message, Note};
use poletop_protocol::plans::most_words_of_all;
use poletop_protocol::timing::{HANDOVER, LEAST_LIMIT};
use rustc_hash::FxHashMap;

use crate::Instant;
use crate::outside::Outside;
use crate::running::{Port, Running, most_words_of_a_choice, readings_for};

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
    /// Oldest first. There is at least one.
    plans: Vec<Plan>,
    /// The newest slice that had any of them. It says who the neighbours' hosts are.
    slice: Arc<Slice>,
    /// The end of the handover, if it has replaced a part that was in use.
    takes_over_until: Instant,
    /// For each of its gateways, the end of the handover if that has left the site. It is empty until the part is old.
    dismissed: Vec<Instant>,
    /// Until it runs: the gateways whose frames under other trees counted when it came, and until when they do.
    counted: Vec<(NodeId, Instant)>,
    running: Option<Box<Running>>,
    /// Its entry in the agenda.
    due: Instant,
    /// When a child last named this controller as its host.
    chosen: Instant,
}

struct Plan {
    part: Arc<Part>,
    /// That of the newest slice that had it.
    version: (SiteId, Revision),
    /// When it came, and when a slice came that does not have it.
    came: Instant,
    superseded: Option<Instant>,
}

impl Plan {
    fn is_older_than(&self, age: Duration, now: Instant) -> bool {
        self.superseded.is_some_and(|since| now - since > age)
    }
}

impl Slot {
    /// Under its newest plan.
    fn part(&self) -> &Arc<Part> {
        &self.plans[self.plans.len() - 1].part
    }

    fn parts(&self) -> Vec<Arc<Part>> {
        self.plans.iter().map(|plan| plan.part.clone()).collect()
    }

    /// Whether the site's newest slice has it.
    fn is_current(&self) -> bool {
        self.plans.iter().any(|plan| plan.superseded.is_none())
    }

    fn tell_of_its_plans(&mut self) {
        let parts = self.parts();
        if let Some(running) = &mut self.running {
            running.follow_plans(parts);
        }
    }

    fn in_use(&self, now: Instant) -> Option<&Running> {
        self.running.as_deref().filter(|running| running.is_in_use(now))
    }

    /// `None` if there is no memory for it.
    fn run(&mut self, out: &Outside) -> Option<&mut Running> {
        if self.running.is_none() && self.part().bytes_to_run() <= out.memory.spare() {
            let running = self.running.insert(Box::new(Running::new(self.parts(), &self.slice, out)));
            if out.now < self.takes_over_until {
                running.begin_quietly(out.now);
            }
            for (gateway, until) in std::mem::take(&mut self.counted) {
                running.hear_of_a_frame(gateway, until, out.now);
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

    /// After the handover a gateway that has left the site cannot keep an old plan in use.
    fn turns_away(&self, port: Port, now: Instant) -> bool {
        port.gateway_of(self.part()).and_then(|place| self.dismissed.get(place)).is_some_and(|&time| time < now)
    }
}

fn channels_below(part: &Part) -> impl Iterator<Item = Channel> {
    let positions = part.children.iter().map(|child| child.position).chain(part.gateways.iter().map(|it| it.position));
    positions.map(|child| Channel { tree: part.tree, child })
}

impl Parts {
    pub fn in_use(&self, now: Instant) -> impl Iterator<Item = &Running> {
        self.slots.values().filter_map(move |slot| slot.in_use(now))
    }

    /// Those of one site, each with whether the site's newest slice has it.
    pub fn in_use_at(&self, site: SiteId, now: Instant) -> impl Iterator<Item = (&Running, bool)> {
        let slots = self.slots.values().filter(move |slot| slot.slice.label.site == site);
        slots.filter_map(move |slot| Some((slot.in_use(now)?, slot.is_current())))
    }

    /// For each gateway, the revision of the newest plan under which a frame of its own is here, and the start that made that.
    pub fn plans_of_gateways(&self) -> FxHashMap<NodeId, (Revision, u64)> {
        let mut plans = FxHashMap::<_, (Revision, u64)>::default();
        for heard in self.slots.values().flat_map(|slot| &slot.running).flat_map(|it| it.gateways_heard()) {
            let newest = plans.entry(heard.host).or_default();
            *newest = (heard.frame.latest(), heard.boot).max(*newest);
        }
        plans
    }

    /// Each gateway of the site, with the newest of its plans that has been here for this long.
    pub fn plans_due_at(&self, site: SiteId, age: Duration, now: Instant) -> impl Iterator<Item = (NodeId, Revision)> {
        let slots = self.slots.values().filter(move |slot| slot.slice.label.site == site && slot.is_current());
        let plans = slots.filter_map(move |slot| slot.plans.iter().rfind(|plan| now - plan.came >= age));
        plans.flat_map(|Plan { part, .. }| part.gateways.iter().map(|leaf| (NodeId::of(&leaf.name), part.revision)))
    }

    /// Takes a site's newest slice, or `None` if this controller may no longer host the site.
    pub fn follow(&mut self, out: &Outside, site: SiteId, slice: Option<&Arc<Slice>>) {
        let now = out.now;
        let gateways = slice.into_iter().flat_map(|slice| &slice.parts).flat_map(|part| &part.gateways);
        let staying: BTreeSet<&str> = gateways.map(|leaf| &*leaf.name).collect();
        for slot in self.slots.values_mut().filter(|slot| slot.slice.label.site == site) {
            slot.plans.iter_mut().for_each(|plan| _ = plan.superseded.get_or_insert(now));
            let part = slot.part().clone();
            slot.dismissed.resize(part.gateways.len(), Instant::NEVER);
            for (time, leaf) in slot.dismissed.iter_mut().zip(&part.gateways) {
                *time = if staying.contains(&*leaf.name) { Instant::NEVER } else { (now + HANDOVER).min(*time) };
            }
        }
        let Some(slice) = slice else { return };
        let takes_over_until = self.in_use_at(site, now).next().map_or(Instant::LONG_AGO, |_| now + HANDOVER);
        for part in &slice.parts {
            let key = Channel { tree: part.tree, child: part.position };
            // Only a thief would give two shapes one name.
            if self
                .slots
                .get(&key)
                .is_some_and(|slot| slot.slice.label.site != site || slot.part().shape() != part.shape())
            {
                self.remove(key);
            }
            let counted = if self.slots.contains_key(&key) { Vec::new() } else { self.gateways_that_count(part, now) };
            self.below.extend(channels_below(part).zip(0..).map(|(channel, place)| (channel, (key, place))));
            let slot = self.slots.entry(key).or_insert_with(|| Slot {
                plans: Vec::new(),
                slice: slice.clone(),
                takes_over_until,
                dismissed: Vec::new(),
                counted,
                running: None,
                due: Instant::NEVER,
                chosen: Instant::LONG_AGO,
            });
            let came = slot.plans.iter().find(|plan| plan.part.plan == part.plan).map_or(now, |plan| plan.came);
            slot.plans.retain(|plan| plan.part.revision < part.revision);
            slot.plans.push(Plan { part: part.clone(), version: (site, slice.label.revision), came, superseded: None });
            (slot.slice, slot.dismissed) = (slice.clone(), Vec::new());
            slot.tell_of_its_plans();
            if let Some(running) = &mut slot.running {
                running.follow_hosts(slice, out);
                self.stirred.push(key);
            }
        }
    }

    /// Those of this part whose frames are here under any tree, and will count for longer than a new part waits for them.
    fn gateways_that_count(&self, part: &Part, now: Instant) -> Vec<(NodeId, Instant)> {
        let own = BTreeSet::from_iter(part.gateways.iter().map(|leaf| NodeId::of(&leaf.name)));
        let others = self.slots.values().filter(|slot| slot.part().program == part.program && part.timing.is_long());
        let all = others.flat_map(|slot| &slot.running).flat_map(|running| running.gateways_that_count());
        all.filter(|(gateway, until)| *until - now > LEAST_LIMIT && own.contains(gateway)).collect()
    }

    /// What each neighbour's host and each gateway has reason to send, under old plans too.
    pub fn expected(&self) -> BTreeMap<NodeId, Expected> {
        let mut expected = BTreeMap::<_, Expected>::new();
        for slot @ Slot { plans, slice, .. } in self.slots.values() {
            let (part, of_a_choice) = (slot.part(), plans.iter().map(|plan| most_words_of_a_choice(&plan.part)).max());
            let of_a_choice = of_a_choice.unwrap_or_default();
            for port in Port::all(part) {
                let words = most_words_of_all(plans.iter().map(|plan| port.most_words(&plan.part)));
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
        let plans = self.slots.values().flat_map(|slot| &slot.plans);
        let long: BTreeSet<_> = plans.filter(|it| it.is_older_than(LONG_OVERLAP, now)).map(|it| it.version).collect();
        let mut empty = Vec::new();
        for (&key, slot) in &mut self.slots {
            let running = slot.running.as_ref().filter(|running| !running.is_quiet(now));
            let (last, count) = (slot.part().revision, slot.plans.len());
            let is_over = |plan: &Plan| {
                let is_used =
                    running.is_some_and(|it| plan.part.revision == last || it.has_a_use_for(plan.part.revision));
                let (site, revision) = plan.version;
                let may_stay_long = || {
                    let older = long.range((site, Revision(0))..(site, revision));
                    revision.generation() == newest.generation() && older.count() < MOST_LONG_OVERLAPS
                };
                plan.is_older_than(OVERLAP, now) && !is_used
                    || plan.is_older_than(LONG_OVERLAP, now) && !may_stay_long()
            };
            if slot.plans.iter().all(is_over) {
                empty.push(key);
                continue;
            }
            slot.plans.retain(|plan| !is_over(plan));
            if slot.plans.len() < count {
                slot.tell_of_its_plans();
            }
        }
        empty.into_iter().for_each(|key| self.remove(key));
    }

    fn remove(&mut self, key: Channel) {
        if let Some(slot) = self.slots.remove(&key) {
            self.agenda.remove(&(slot.due, key));
            channels_below(slot.part()).for_each(|channel| _ = self.below.remove(&channel));
        }
    }

    /// The part and the port at which something comes in along this channel.
    fn find(&self, channel: Channel, is_up: bool) -> Option<(Channel, Port)> {
        match is_up {
            true => self.below.get(&channel).map(|&(key, place)| (key, Port::Below(place as usize))),
            false => self.slots.contains_key(&channel).then_some((channel, Port::Parent)),
        }
    }

    /// If its sender runs a plan that is not known here: its tree, and the latest that it could be.
    pub fn unknown_plan_of(&self, message: &Message) -> Option<(TreeName, Revision)> {
        let (key, latest) = match message {
            Message::Note(note) => match self.find(note.channel, note.is_up()) {
                Some((key, _)) => (key, note.frame.as_ref()?.frame.latest_known()),
                None => return Some((note.channel.tree, Revision(u64::MAX))),
            },
            Message::Mirror(mirror) => {
                (mirror.part, mirror.frames.iter().map(|it| it.frame.frame.latest_known()).max()?)
            }
            _ => return None,
        };
        (latest > self.slots.get(&key)?.part().revision).then_some((key.tree, latest))
    }

    pub fn hear_no_such_part(&mut self, from: NodeId, channel: Channel, was_up: bool, now: Instant) {
        if let Some((key, port)) = self.find(channel, !was_up)
            && let Some(Slot { running: Some(running), .. }) = self.slots.get_mut(&key)
        {
            running.hear_no_such_part(port, from, now);
        }
    }

    pub fn hear_receipt(&mut self, from: NodeId, channel: Channel, number: u8, now: Instant) {
        if let Some((key, Port::Below(place))) = self.find(channel, true)
            && let Some(Slot { running: Some(running), .. }) = self.slots.get_mut(&key)
        {
            running.hear_receipt(place, from, number, now);
        }
    }

    /// The gateway's readings do not count, but it must not be taken for dead.
    pub fn hear_of_a_dropped_note(&mut self, gateway: Sender, channel: Channel, now: Instant) {
        if let Some((key, Port::Below(place))) = self.find(channel, true)
            && let Some(Slot { running: Some(running), .. }) = self.slots.get_mut(&key)
            && running.place_of(gateway.id) == Some(place)
        {
            running.hear_sign_of_life(place, gateway, now);
            self.stirred.push(key);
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
        if sender.is_gateway {
            self.lend_to_newer_trees(sender, &note, out);
        }
        if let Header::Up(up) = note.header
            && sender.is_gateway
            && note.frame.is_some()
        {
            let others = self.slots.iter_mut().filter(|(key, _)| key.tree != note.channel.tree);
            for running in others.filter_map(|(_, slot)| slot.running.as_mut()) {
                running.hear_under_another_plan(sender, up.kind == Kind::Urgent, out.now);
            }
        }
        let Some((key, port, slot)) = found.and_then(|(key, port)| Some((key, port, self.slots.get_mut(&key)?))) else {
            return self.hear_of_unknown_plan(sender, &note, out);
        };
        if slot.running.is_none() && !port.hosts(slot.part(), &slot.slice).contains(&sender.id) {
            out.counters.forged += 1;
            return;
        }
        out.behind |= note.frame.as_ref().is_some_and(|it| it.frame.latest_known() > slot.part().revision);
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

    /// A gateway that sends its bare readings may lack the tree that has replaced its own. They count there, and it gets no answer.
    fn lend_to_newer_trees(&mut self, sender: Sender, note: &Note, out: &mut Outside) {
        let (Header::Up(up), Some(Dated { frame, .. })) = (note.header, &note.frame) else { return };
        if frame.others.is_empty()
            || self.find(note.channel, true).is_some_and(|(key, _)| self.slots[&key].is_current())
        {
            return;
        }
        for (&key, slot) in
            self.slots.iter_mut().filter(|(_, it)| it.is_current() && it.part().revision > frame.latest())
        {
            let part = slot.part().clone();
            let Some(place) = slot.running.as_ref().and_then(|it| it.place_of(sender.id)) else { continue };
            let leaf = Port::Below(place).gateway_of(&part).map(|at| &part.gateways[at]);
            if let Some(running) =
                slot.running.as_mut().filter(|_| leaf.and_then(|it| readings_for(&part, it, frame)).is_some())
            {
                let header = Header::Up(Up { kind: Kind::Plain, is_chosen: false, ..up });
                _ = running.hear(Port::Below(place), sender, Note::new(note.channel, header, note.frame.clone()), out);
                self.stirred.push(key);
            }
        }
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

    /// An operator wants an answer of this plan that can be followed back.
    pub fn renew_early(&mut self, plan: PlanName, now: Instant) {
        for (&key, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.plans.iter().any(|it| it.part.plan == plan)) {
            if let Some(running) = &mut slot.running {
                running.renew_early(now);
                self.stirred.push(key);
            }
        }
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
