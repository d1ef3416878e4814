//! The gateway as a leaf of one scope's tree: it sends up what its rules make of its readings, and computes its commands from the answer.
//!
//! When the plan changes, the old one and the new run side by side on the leaf's one edge. Each output moves to the new plan, for good, once
//! that covers as many gateways as the old. [`rollout`](crate::rollout) says how long that may take. Only a tree of another shape brings another leaf,
//! and the old leaf then sends while a host calls it, for the gateways that have not moved.
//!
//! This file has the leaf's edge and its answers, and `reporting` its frames. Each `plan` has `running` rules, between `reading` and `obeying`.

mod drift;
mod fallback;
mod haste;
mod obeying;
mod plan;
mod reading;
mod reporting;
mod running;
mod shortfall;

use std::collections::BTreeMap;
use std::time::Duration;

use plan::{Charge, Plan};
use poletop_part::Received;
use poletop_plan::{Assignment, Contact, Duty, Input, NodeId, Ranges, Revision, Snug};
use poletop_protocol::Frame;
use poletop_protocol::edge::{Child, Heard, Post, Role, Stranger};
use poletop_protocol::leaf::Values;
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Note};
use poletop_protocol::plans::{Revisions, Unserved, most_words_of_all};
use poletop_protocol::report::GatewayStep;
use poletop_protocol::timing::{PATIENCE, SOONEST, TICK};
use reporting::Currency;
use running::{Answer, Running, Served};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Instant;
use crate::devices::Devices;
use crate::outputs::Outputs;
use crate::outside::Outside;

/// How long before the readings that will end a timer the scope is asked for them, so that every gateway has heard.
const WARNING: Duration = Duration::from_millis(300);

pub struct Leaf {
    /// In order of revision. There is at least one.
    plans: Vec<Plan>,
    hosts: Vec<Contact>,
    edge: Child,
    unserved: Unserved,
    /// When a host's note last came, or else when it began.
    heard: Instant,
    /// What its last frame said: the plans that it wants, and whether it may lack one.
    said: (Revisions, Currency),
    /// The answers that have come since it was last served, or that are waiting for its own host's, in order.
    arrived: Vec<Heard>,
    /// If the last answer was refused: when to ask for younger readings, and how young. The next may be taken without.
    doubt: Option<(Instant, Instant)>,
    /// When it last asked for younger readings for the sake of a change of plan.
    hastened: Instant,
}

fn channel_of(duty: &Duty) -> Channel {
    Channel { tree: duty.tree, child: duty.position }
}

fn has_the_schedules_of(own: &[Input], other: &[Input]) -> bool {
    let mut by_device = FxHashMap::<_, Vec<_>>::default();
    own.iter().filter(|it| it.is_scheduled).for_each(|it| by_device.entry(&it.device).or_default().push(it));
    other.iter().all(|it| !it.is_scheduled || by_device.get(&it.device).is_some_and(|own| own.contains(&it)))
}

impl Leaf {
    pub fn new(
        duty: Duty,
        assignment: &Assignment,
        deadline: Instant,
        devices: &mut Devices,
        out: &mut Outside,
    ) -> Leaf {
        out.links.date_frames_for(duty.timing.of_frames().lease());
        let (hosts, revisions) = (assignment.hosts.clone(), (assignment.revision, duty.revision));
        Leaf {
            edge: Child::new(channel_of(&duty), hosts.iter().map(Contact::id).collect(), Role::Gateway, duty.timing),
            plans: vec![Plan::new(duty, revisions, deadline, devices, out)],
            hosts,
            unserved: Unserved::NOT,
            heard: out.now,
            said: (Revisions::new(), Currency::Current),
            arrived: Vec::new(),
            doubt: None,
            hastened: Instant::LONG_AGO,
        }
    }

    /// Whether the duty is of its tree. Only a thief would give that another timing.
    pub fn is_for(&self, duty: &Duty) -> bool {
        self.channel() == channel_of(duty) && self.newest().charge.duty.timing == duty.timing
    }

    /// Takes up a duty of its tree, unless it has that already.
    pub fn add(&mut self, duty: &Duty, as_of: Revision, deadline: Instant, devices: &mut Devices, out: &mut Outside) {
        // Another tree may have come between.
        let last = Some(self.newest()).filter(|it| it.superseded == Some(out.now));
        let tree_since = last.map_or(duty.revision, |it| it.charge.tree_since);
        self.plans.retain(|plan| plan.revision() <= duty.revision);
        if self.plans.last().is_none_or(|newest| newest.superseded.is_some()) {
            let mut plan = Plan::new(duty.clone(), (as_of, tree_since), deadline, devices, out);
            let mut sent = self.plans.iter().filter(|it| it.is_reading).map(|it| &it.charge.duty.inputs);
            plan.follows_the_same_rows = sent.any(|sent| has_the_schedules_of(sent, &duty.inputs));
            self.plans.push_snug(plan);
        }
    }

    fn newest(&self) -> &Plan {
        &self.plans[self.plans.len() - 1]
    }

    fn running(&self) -> impl Iterator<Item = &Running> + Clone {
        self.plans.iter().flat_map(|plan| &plan.running)
    }

    fn reading(&self) -> impl Iterator<Item = &Running> {
        self.plans.iter().filter(|plan| plan.is_reading).flat_map(|plan| &plan.running)
    }

    pub fn begin_quietly(&mut self, host: NodeId) {
        self.edge.begin_quietly(host);
    }

    pub fn inputs_with_ranges(&self) -> impl Iterator<Item = (&Input, &Ranges)> {
        self.plans.iter().flat_map(Plan::inputs_with_ranges)
    }

    pub fn follow_schedules(&mut self, devices: &mut Devices, out: &Outside) {
        let frame = self.edge.offered().map_or(0, |frame| frame.id);
        self.plans.iter_mut().rev().for_each(|plan| plan.follow_schedules(frame, devices, out));
    }

    /// The states that bound its fail-safes, with their rows. The newest plan's come first.
    pub fn bounding_states(&self) -> impl Iterator<Item = (&Input, &Option<Values>)> {
        self.plans.iter().rev().flat_map(Plan::bounding_states)
    }

    pub fn channel(&self) -> Channel {
        channel_of(&self.newest().charge.duty)
    }

    pub fn revision(&self) -> Revision {
        self.newest().revision()
    }

    /// The oldest assignment that any of its plans goes by.
    pub fn as_of(&self) -> Revision {
        self.plans[0].charge.as_of
    }

    /// The host whose answer is held, unless that is too old to hold a lease.
    pub fn served_by(&self, now: Instant) -> Option<NodeId> {
        let lease = self.newest().charge.lease();
        self.edge.answer().filter(|answer| now - answer.frame.oldest < lease).map(|answer| answer.host)
    }

    /// Adds what its hosts have reason to send.
    pub fn expect(&self, expected: &mut BTreeMap<NodeId, Expected>) {
        let words = most_words_of_all(self.running().map(Running::most_words));
        self.hosts.iter().for_each(|host| expected.entry(host.id()).or_default().add_edge(words));
    }

    /// Forgets the plans that are over. False if that leaves none.
    pub fn retire(&mut self, out: &mut Outside) -> bool {
        while let Some(at) = self.plans.iter().position(|plan| plan.is_over(out.now)) {
            // What it has made is on offer until the next frame.
            self.keep_choice(at, out);
            self.plans.remove(at);
        }
        !self.plans.is_empty()
    }

    /// An old tree keeps its old hosts, since the gateway may have moved to another site.
    pub fn follow(&mut self, assignment: &Assignment, now: Instant) {
        self.plans.iter_mut().for_each(|plan| plan.follow(assignment, now));
        if assignment.duties.iter().any(|duty| self.is_for(duty)) {
            self.hosts.clone_from(&assignment.hosts);
            self.follow_hosts();
        }
    }

    fn follow_hosts(&mut self) {
        let hosts = Vec::from_iter(self.hosts.iter().map(Contact::id));
        self.arrived.retain(|answer| hosts.get(answer.rank) == Some(&answer.host));
        self.edge.set_hosts(hosts);
    }

    /// Stops asking any host that is not among these, unless that would leave none.
    pub fn keep_only(&mut self, hosts: &[Contact]) {
        if self.hosts.iter().any(|host| hosts.contains(host)) {
            self.hosts.retain(|host| hosts.contains(host));
            self.follow_hosts();
        }
    }

    pub fn forget(&mut self, revoked: NodeId) {
        self.arrived.retain(|answer| answer.host != revoked);
        self.edge.forget(revoked);
    }

    pub fn handle_connected(&mut self, peer: NodeId) {
        self.edge.handle_connected(peer);
    }

    pub fn hear(&mut self, sender: Sender, mut note: Note, out: &mut Outside) {
        if self.edge.rank_of(sender.id).is_some() {
            let knows = |edition| self.plans.iter().any(|plan| plan.charge.edition() == edition);
            (self.heard, _) = (out.now, self.unserved.screen(&mut note, knows, out.now));
        }
        match self.edge.hear(sender, note, &out.links) {
            Ok(answer) => self.arrived.extend(answer),
            Err(Stranger) => out.counters.forged += 1,
        }
    }

    /// An output may have entered service since the last answer came, and need not wait for the next.
    pub fn serve_again(&mut self) {
        self.plans.iter_mut().flat_map(|plan| &mut plan.running).for_each(Running::serve_again);
    }

    pub fn recall(&self, number: u64) -> Option<GatewayStep> {
        self.running().find_map(|running| running.reader.recall(number))
    }

    pub fn roll_out(&mut self, outputs: &mut Outputs, out: &mut Outside) {
        self.plans.iter_mut().for_each(|plan| plan.roll_out(outputs, out));
    }

    /// A new plan goes on from the counts of the one before. If it sends the same shares, it can at once use the answers to that one's frames.
    fn begin_the_newest(&mut self, devices: &Devices, out: &mut Outside) {
        let Some((newest, older)) = self.plans.split_last_mut() else { return };
        let Some(Plan { charge: old, running: Some(before), .. }) = older.iter().rfind(|it| it.is_reading) else {
            return;
        };
        if !newest.is_reading
            && newest.is_readable(devices, out)
            && let Some(running) = &mut newest.running
        {
            newest.is_reading = newest.charge.sends_the_same(old);
            running.go_on_from(before, &newest.charge, newest.is_reading);
        }
    }

    /// Hands each answer that has come to the outputs. One that would take an output back is not held, so that another
    /// host's answer with the same news may still replace the last.
    pub fn serve(&mut self, devices: &mut Devices, out: &mut Outside) {
        self.begin_the_newest(devices, out);
        for answer in std::mem::take(&mut self.arrived) {
            if !self.edge.prefers(&answer, &out.links) {
                continue;
            }
            let is_deep = self.newest().charge.duty.depth > 1;
            if !out.has_come(self.edge.waits_until(&answer))
                || is_deep && !out.has_come(self.edge.waits_for_an_echo_until(&answer))
            {
                self.arrived.retain(|it| it.host != answer.host);
                self.arrived.push(answer);
                continue;
            }
            match self.obey(&answer, devices, out) {
                Served::Taken => {
                    self.edge.take(answer);
                    self.doubt = None;
                }
                Served::Refused => self.note_refusal(&answer, &out.links),
            }
        }
        if let Some(answer) = self.edge.answer().cloned() {
            self.obey(&answer, devices, out);
        }
        // Else each gateway of a large scope would ask every host, whenever any other was given up.
        if self.newest().charge.has_rare_answers() && self.reading().all(|it| !it.is_held_back) {
            self.edge.be_content();
        }
    }

    fn note_refusal(&mut self, refused @ Heard { frame, came, .. }: &Heard, post: &impl Post) {
        if let Some(after) = self.awaits().filter(|_| self.newest().charge.duty.depth > 1) {
            self.edge.ask_all_if_outrun(refused, after, post);
        }
        let patience = match self.edge.answer().map(|held| &held.frame).filter(|held| held.news == frame.news) {
            None => TICK / 2,
            Some(held) if frame.moves_beside(held).is_gt() || frame.oldest - held.oldest >= 2 * TICK => SOONEST,
            // A twin's answer is often only a sample behind, which is no reason to stir the whole scope while the lease is young.
            Some(_) => PATIENCE,
        };
        let latest = self.edge.answer().map_or(*came, |held| held.frame.oldest + self.newest().charge.lease() / 2);
        let (from, rhythm) = (latest.min(*came + patience), self.edge.rhythm(post));
        let from = match self.newest().charge.duty.depth {
            ..=1 => from,
            // That would stir more than its site, and the next beat brings them as soon.
            _ if rhythm.beat <= rhythm.depth.max(TICK) => Instant::NEVER,
            // By then the hosts have had each other's marks.
            _ => from + TICK,
        };
        self.doubt = self.doubt.or(self.awaits().map(|after| (from, after)));
    }

    /// As of the last answer that the outputs were shown.
    fn awaits(&self) -> Option<Instant> {
        self.reading().filter_map(|running| running.obedience.awaits_all()).min()
    }

    fn ask_for_what_is_awaited(&mut self, outputs: &Outputs, out: &mut Outside) {
        // A gateway with a slow meter sends on each measurement, and not on the beat.
        let has_slow_meters = self.edge.answer().is_some_and(|it| it.frame.as_of() > it.frame.oldest);
        let is_far_off =
            self.newest().charge.has_rare_answers() || has_slow_meters && self.reading().any(|it| it.is_held_back);
        if let Some(after) = outputs.awaited().filter(|_| is_far_off) {
            self.edge.await_readings(after, &out.links);
        }
        for (from, after) in self.awaits().map(|after| (after - WARNING, after)).into_iter().chain(self.doubt) {
            if out.has_come(from) {
                self.edge.await_readings(after, &out.links);
            }
        }
    }

    /// Plans that no output is on come first, in order, so that an output which can leave its plan is not written under both.
    /// But a timer must see its old atom hold until its new one does.
    fn obey(&mut self, heard: &Heard, devices: &mut Devices, out: &mut Outside) -> Served {
        let Some(host) = self.hosts.get(heard.rank) else { return Served::Refused };
        if heard.frame.all().any(|it| out.time.doubts(it.oldest))
            && out.links.shares_our_clock(heard.host) == Some(true)
        {
            return Served::Taken;
        }
        let (is_disputed, rhythm) = (self.edge.is_disputed(heard, out.now), self.edge.rhythm(&out.links));
        let mut plans: SmallVec<[_; 2]> = self.plans.iter_mut().filter(|plan| plan.is_reading).collect();
        plans.sort_by_key(|plan| {
            !plan.charge.has_a_timer()
                && plan.ports(&devices.outputs).any(|port| port.basis.revision >= plan.revision())
        });
        let serve = |Plan { charge, running, .. }: &mut Plan| {
            let received = Received { frame: heard.frame.under(charge.edition())?.clone(), ..heard.into() };
            let answer = Answer { received, host: &host.name, came: heard.came, is_disputed, rhythm };
            Some(running.as_mut()?.serve(charge, &answer, devices, out))
        };
        // While one plan takes the answers, another that cannot is no reason to ask for others.
        plans.into_iter().filter_map(serve).min().unwrap_or(Served::Refused)
    }
}

/// Tells the leaf of each old tree whether the gateway is heard under all that have come since. They are in order of revision.
pub fn note_plans_left(leaves: &mut [Leaf], assigned: Revision, now: Instant) {
    let hears_us = |Heard { frame, .. }: &Heard, lease| {
        let is_in_the_cut = frame.answers.last().is_none_or(|&choice| choice != 0);
        is_in_the_cut && frame.missing < Frame::ORPHANED && now - frame.oldest < lease
    };
    let mut is_heard = true;
    for leaf in leaves.iter_mut().rev() {
        let (is_old, lease) = (leaf.newest().superseded.is_some(), leaf.newest().charge.lease());
        is_heard &= is_old || leaf.edge.answer().is_some_and(|answer| hears_us(answer, lease));
        leaf.plans
            .iter_mut()
            .for_each(|it| it.charge.left_for = if is_old && is_heard { assigned } else { Revision(0) });
    }
    // Its hosts may be the only ones that can tell the scope that the gateway is alive.
    if let Some(last_answered) = leaves.iter_mut().rfind(|leaf| leaf.edge.answer().is_some()).filter(|_| !is_heard) {
        last_answered.plans.iter_mut().rev().take(1).for_each(|newest| newest.used = now);
    }
}
