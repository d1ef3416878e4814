//! A site that this controller may host: held, with its parts running, or watched as a standby.

mod complaints;
mod heartbeats;
mod inquiry;
mod rhythm;
mod stand_ins;
mod standby;
mod standing;
mod survey;
mod upcoming;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_device::{Epoch, FromDevice};
use poletop_plan::{ControllerId, PlanName, Revision, SiteId, Slice};
use stand_ins::StandIns;
use standby::{Grounds, Standby};
use standing::{IN_TOUCH, Standing, Touch};
use upcoming::Upcoming;

use crate::devices::{Devices, Event, User};
use crate::outside::Outside;
use crate::timing::{HANDOVER, LONGEST_SETTLE, SETTLE};
use crate::tree::{Host, Node};
use crate::wire::{Authority, Message};
use crate::{Instant, LinkId, Remote, Routes};

/// The place among a site's hosts of the one that watches only while the one before it has lost its own site or holds
/// one too large for it, or while a neighbour has it stand in.
const RESERVE: usize = 3;

pub struct Site {
    pub slice: Slice,
    pub devices: Devices,
    role: Role,
    /// The highest that any heartbeat or device has reported.
    highest_epoch: Epoch,
    stand_ins: StandIns,
    upcoming: Upcoming,
    /// Slices that were replaced while it stood by, and when.
    superseded: Vec<(Slice, Instant)>,
    /// How long to leave the next holder alone after losing the site.
    settle: Duration,
    gave_way: Option<Instant>,
}

enum Role {
    Standby(Standby),
    Holder(Holding),
}

struct Holding {
    epoch: Epoch,
    since: Instant,
    standing: Standing,
    /// Older plans first.
    nodes: Vec<Node>,
}

impl Site {
    pub fn new(slice: Slice, routes: Arc<Routes>, out: &mut Outside) -> Site {
        let role = Role::Standby(Standby::new(out.now, out.now));
        let devices = Devices::new(slice.label.site, routes);
        let (highest_epoch, stand_ins, upcoming, superseded, settle, gave_way) = Default::default();
        let mut site = Site { slice, devices, role, highest_epoch, stand_ins, upcoming, superseded, settle, gave_way };
        site.follow_slice(out);
        site
    }

    pub fn is_held(&self) -> bool {
        matches!(self.role, Role::Holder(_))
    }

    /// `None` if it is not held here.
    pub fn is_staying(&self, out: &Outside) -> Option<bool> {
        self.is_held().then(|| standing::is_staying(self.nodes(), &self.slice, out))
    }

    /// Its running parts.
    pub fn nodes(&self) -> &[Node] {
        match &self.role {
            Role::Holder(holding) => &holding.nodes,
            Role::Standby(_) => &[],
        }
    }

    pub fn receive(&mut self, slice: Slice, out: &mut Outside) {
        self.upcoming.put(out.now, slice);
        self.update_if_due(out);
    }

    /// Which may not be running yet.
    pub fn newest_slice(&self) -> &Slice {
        self.upcoming.slice().unwrap_or(&self.slice)
    }

    pub fn hear_stocked(&mut self, host: ControllerId, revision: Revision) {
        self.upcoming.hear_stocked(host, revision, &self.slice);
    }

    /// Whether it has just changed to a newer slice.
    pub fn update_if_due(&mut self, out: &mut Outside) -> bool {
        self.upcoming.take_if_due(self.is_held(), out).map(|slice| self.update(slice, out)).is_some()
    }

    fn update(&mut self, slice: Slice, out: &mut Outside) {
        out.notice(format!("site {} has revision {}", slice.name(), slice.label.revision));
        let old = std::mem::replace(&mut self.slice, slice);
        self.stand_ins = StandIns::default();
        if let Role::Standby(standby) = &mut self.role {
            if old.parts.is_empty() {
                *standby = Standby::new(out.now, out.now);
                standby.was_idle = true;
            } else if standby.has_heard_a_holder() {
                self.superseded.push((old, out.now));
            }
        }
        self.follow_slice(out);
    }

    fn follow_slice(&mut self, out: &mut Outside) {
        match &mut self.role {
            Role::Holder(holding) => holding.run(&self.slice, out.now, out),
            Role::Standby(standby) => {
                // Only the holder has the old plan, which is needed until the new one is whole.
                if self.slice.label.hosts.first() == Some(&out.me) {
                    standby.settled_at = standby.settled_at.max(out.now + SETTLE);
                }
            }
        }
        self.rewire(out);
    }

    fn rewire(&mut self, out: &mut Outside) {
        let revision = self.slice.label.revision;
        let Role::Holder(holding) = &mut self.role else {
            let users = self.slice.parts.iter().map(|part| User { part, current_in: Some(revision) });
            let wirings = self.devices.rewire(users, out);
            return self.stand_ins.rewire(wirings, &self.devices);
        };
        let users = holding.nodes.iter();
        let users = users.map(|node| User { part: &node.part, current_in: node.is_current().then_some(revision) });
        let wirings = self.devices.rewire(users, out);
        holding.nodes.iter_mut().zip(wirings).for_each(|(node, wiring)| node.rewire(wiring, &self.devices));
    }

    /// Two hosts never choose the same epoch, and of two that choose at once the better one wins.
    fn next_epoch(&mut self, me: ControllerId) -> Epoch {
        self.highest_epoch = Epoch((self.highest_epoch.0 | 3).saturating_add(1 + self.lowest_epoch(me).0));
        self.highest_epoch
    }

    fn lowest_epoch(&self, me: ControllerId) -> Epoch {
        Epoch(3 - self.slice.label.hosts.iter().take_while(|&&host| host != me).count().min(3) as u64)
    }

    /// A host that has had no word from the devices may be the one that is cut off, and its claims may land long
    /// after. So it bids too low to displace anyone, and raises its bid if they answer that the holder is gone.
    fn take_over(&mut self, Grounds { reason, is_guess }: Grounds, out: &mut Outside) {
        let mut holding =
            Holding { epoch: Epoch(0), since: out.now, standing: Standing::new(out.now), nodes: Vec::new() };
        // An old plan has only what is left of its time, or each takeover would keep a dropped output alive for longer.
        let mut came = out.now;
        for (old, replaced) in std::mem::take(&mut self.superseded) {
            holding.run(&still_relied_on(old, &self.slice), came, out);
            came = replaced;
        }
        holding.run(&self.slice, came, out);
        (self.role, self.stand_ins) = (Role::Holder(holding), StandIns::default());
        self.note_holder(out.me, out);
        out.counters.takeovers += u64::from(self.slice.label.site.home() != out.me);
        self.devices.set_standing(IN_TOUCH);
        self.rewire(out);
        let epoch = if is_guess { self.lowest_epoch(out.me) } else { self.next_epoch(out.me) };
        self.bid(epoch, out);
        out.notice(format!("holding site {} at epoch {}: {reason}", self.slice.name(), epoch.0));
    }

    fn raise_epoch(&mut self, out: &mut Outside) {
        let epoch = self.next_epoch(out.me);
        self.bid(epoch, out);
    }

    fn bid(&mut self, epoch: Epoch, out: &mut Outside) {
        let Role::Holder(holding) = &mut self.role else { return };
        holding.epoch = epoch;
        self.devices.claim_all(out.now, epoch);
        self.send_heartbeats(true, out);
    }

    fn give_way(&mut self, out: &mut Outside) {
        let Role::Holder(holding) = &self.role else { return };
        // A standby that hands the site back has not failed, and must be ready if the home fails again at once.
        let was_out_of_touch = !Touch::of(&holding.nodes, &self.slice, out).is_enough();
        let has_failed = self.slice.label.hosts.first() == Some(&out.me) || was_out_of_touch;
        self.settle = match out.now - holding.since < self.settle * 2 {
            _ if !has_failed => Duration::ZERO,
            true => (self.settle * 2).min(LONGEST_SETTLE),
            false => SETTLE,
        };
        out.notice(format!("giving up site {} to epoch {}", self.slice.name(), self.highest_epoch.0));
        let round_trip = inquiry::slowest_round_trip(&self.slice, out);
        let mut standby = Standby::behind_a_holder(out.now, out.now + self.settle, round_trip);
        standby.was_out_of_touch = was_out_of_touch;
        self.let_go(standby, out);
        self.rewire(out);
        self.gave_way = Some(out.now);
    }

    /// Whether children in that plan may still take this host for the holder.
    pub fn has_just_left(&self, plan: PlanName, now: Instant) -> bool {
        self.gave_way.is_some_and(|at| now - at < HANDOVER)
            && !self.is_held()
            && self.slice.parts.iter().any(|part| part.plan == plan)
    }

    fn let_go(&mut self, standby: Standby, out: &mut Outside) {
        self.role = Role::Standby(standby);
        self.note_holder(self.slice.label.site.home(), out);
        self.devices.release_all(out.now);
    }

    fn note_holder(&self, holder: ControllerId, out: &mut Outside) {
        let home = self.slice.label.site.home();
        if holder == home {
            out.away.remove(&home)
        } else {
            out.away.insert(home)
        };
    }

    /// The sender says that it holds that site.
    pub fn hear_found(&mut self, from: ControllerId, neighbour: SiteId, is_staying: bool) {
        if let Role::Standby(standby) = &mut self.role
            && self.slice.neighbours.get(&neighbour).is_some_and(|hosts| hosts.contains(&from))
        {
            standby.hear_found(neighbour, is_staying);
        }
    }

    /// Whether one of its nodes took the message.
    pub fn hear_neighbour(&mut self, from: Remote, message: &Message, out: &mut Outside) -> bool {
        let Role::Holder(holding) = &mut self.role else { return self.tell_stand_ins(from, message, out) };
        let mut host = Host { authority: Authority::holder(holding.epoch), devices: &mut self.devices, out };
        holding.nodes.iter_mut().any(|node| node.receive(from, message, &mut host))
    }

    /// Whether it calls for a pass before the next tick.
    pub fn hear_device(&mut self, link: LinkId, message: FromDevice, out: &mut Outside) -> bool {
        let mut prompted = false;
        let (role, stand_ins) = (&mut self.role, &mut self.stand_ins);
        let event = self.devices.hear(out.now, link, message, |node, input, reading| {
            prompted |= match role {
                Role::Holder(holding) => holding.nodes[node].hear_reading(input, reading),
                Role::Standby(_) => stand_ins.hear_reading(node, input, reading),
            }
        });
        match event {
            Event::None => return prompted,
            Event::Progress => {}
            Event::Displaced(epoch) => {
                self.highest_epoch = self.highest_epoch.max(epoch);
                self.give_way(out);
            }
            Event::Outbid(epoch) => {
                self.highest_epoch = self.highest_epoch.max(epoch);
                self.raise_epoch(out);
            }
            Event::Seen(holder) => {
                self.highest_epoch = self.highest_epoch.max(holder.map_or(Epoch(0), |holder| holder.claimant.epoch));
                if let Role::Standby(standby) = &mut self.role {
                    standby.hear_witness(out.now, holder);
                }
            }
        }
        true
    }

    pub fn may_doze(&self) -> bool {
        matches!(&self.role, Role::Standby(standby) if !standby.is_inquiring())
            && self.stand_ins.is_empty()
            && self.upcoming.slice().is_none()
    }

    pub fn advance(&mut self, may_act: bool, out: &mut Outside) {
        let is_on_watch = self.is_on_watch(out);
        if let Role::Standby(standby) = &mut self.role {
            if !is_on_watch {
                standby.rest();
            } else if may_act
                && !self.slice.parts.is_empty()
                && let Some(grounds) = standby.grounds_to_take_over(&self.slice, &mut self.devices, out)
            {
                self.take_over(grounds, out);
            }
        }
        if let Role::Holder(holding) = &mut self.role {
            let mut host = Host { authority: Authority::holder(holding.epoch), devices: &mut self.devices, out };
            for node in &mut holding.nodes {
                node.advance(&mut host);
                node.call_for_stand_ins(true, &mut host);
            }
            self.devices.set_standing(holding.standing.review(&holding.nodes, &self.slice, out));
        } else if !self.stand_ins.is_empty() {
            self.advance_stand_ins(out);
        }
        if out.tick.is_some() {
            self.superseded.retain(|&(_, at)| out.now - at < HANDOVER);
            self.retire_finished_parts(out);
        }
        self.send_due_heartbeats(out);
        self.devices.advance(is_on_watch, out);
    }

    fn is_on_watch(&self, out: &Outside) -> bool {
        let hosts = &self.slice.label.hosts;
        hosts.get(RESERVE) != Some(&out.me)
            || out.away.contains(&hosts[RESERVE - 1])
            || self.stand_ins.is_running()
            || matches!(&self.role, Role::Standby(standby) if standby.hears_an_overloaded_pole(&self.slice, out.now))
    }

    fn retire_finished_parts(&mut self, out: &mut Outside) {
        let Role::Holder(holding) = &mut self.role else { return };
        let host = Host { authority: Authority::holder(holding.epoch), devices: &mut self.devices, out };
        if holding.nodes.extract_if(.., |node| node.is_finished(&host)).count() == 0 {
            return;
        }
        if holding.nodes.is_empty() {
            self.let_go(Standby::new(out.now, out.now), out);
        }
        self.rewire(out);
    }
}

/// The parts of an old slice that a new holder must run too, because their neighbours may not have the new plan yet.
/// One that has lost a sensor to the new slice could only tell them to fail safe.
fn still_relied_on(mut old: Slice, new: &Slice) -> Slice {
    let kept: BTreeSet<_> = new.parts.iter().flat_map(|part| &part.inputs).map(|input| &input.device).collect();
    old.parts.retain(|part| part.parent.is_some() || !part.children.is_empty());
    old.parts.retain(|part| part.inputs.iter().all(|input| kept.contains(&input.device)));
    old
}

/// The place among its site's hosts of the one that chose this epoch.
fn rank_of(epoch: Epoch) -> usize {
    3 - (epoch.0 & 3) as usize
}

impl Holding {
    /// Starts the slice's new parts beside those that it has superseded since it `came`.
    fn run(&mut self, slice: &Slice, came: Instant, out: &mut Outside) {
        let mut new: Vec<_> = slice.parts.iter().collect();
        for node in &mut self.nodes {
            let same = new.iter().position(|part| (part.plan, part.revision) == (node.part.plan, node.part.revision));
            node.follow(came, slice, same.map(|at| new.remove(at)).is_some());
        }
        self.nodes.extend(new.into_iter().map(|part| Node::start(part.clone(), slice, out)));
    }
}
