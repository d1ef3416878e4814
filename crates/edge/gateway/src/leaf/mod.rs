//! The gateway as a leaf of one scope's tree: it sends up what its rules make of its readings, and computes its commands from the answer.
//!
//! When the plan changes, the old leaf and the new run side by side. Each output moves to the new plan, for good, once
//! that covers as many gateways as the old. The old leaf then sends only while a host answers it, for the gateways that have not moved.
//! [`rollout`](crate::rollout) says how long that may take.
//!
//! This file has the leaf's life and its edge. `running` has its rules, between `reading` and `obeying`.

mod fallback;
mod obeying;
mod reading;
mod running;
mod shortfall;

use std::collections::BTreeMap;
use std::time::Duration;

use fallback::Fallback;
use obeying::Moved;
use poletop_part::Received;
use poletop_plan::{Assignment, Contact, Duty, NodeId, Revision};
use poletop_protocol::Frame;
use poletop_protocol::edge::{Child, Heard, Post, Role, Stranger};
use poletop_protocol::leaf::Values;
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Note};
use poletop_protocol::report::GatewayStep;
use poletop_protocol::timing::{SOONEST, TICK};
use running::{Answer, Running, Served};

use crate::devices::Devices;
use crate::outputs::{Outputs, Port};
use crate::outside::Outside;
use crate::rollout::OVERLAP;
use crate::saves::LONGEST_DELIVERY;
use crate::{Instant, Trace};

/// How long a plan from before a revocation is kept, whatever is on it.
const DOUBTED_OVERLAP: Duration = Duration::from_secs(10);
/// How long before the readings that will end a timer the scope is asked for them, so that every gateway has heard.
const WARNING: Duration = Duration::from_millis(300);

/// One duty of the gateway's assignment: the inputs and outputs that it has in one scope, under one plan.
pub struct Leaf {
    charge: Charge,
    hosts: Vec<Contact>,
    edge: Child,
    /// The answers that have come since it was last served, in order.
    arrived: Vec<Heard>,
    /// If the last answer was refused: when to ask for younger readings, and how young. The next may be taken without.
    refused: Option<(Instant, Instant)>,
    /// When it or any host last had a use for it.
    used: Instant,
    /// When an assignment came that does not have it.
    superseded: Option<Instant>,
    /// When an assignment came that follows a revocation, and does not have it. A thief may have sealed this one.
    doubted: Option<Instant>,
    /// `None` if the duty has no rules that can be run.
    running: Option<Running>,
    fallback: Option<Box<Fallback>>,
}

/// A duty, as it was taken up.
struct Charge {
    duty: Duty,
    /// Names it in traces.
    number: u64,
    started: Instant,
    /// When its outputs leave older plans, whatever they lose by it.
    deadline: Instant,
    /// The revision of the last assignment that had it, which says what its states are.
    as_of: Revision,
    /// See [`Frame::left_for`].
    left_for: Revision,
}

impl Charge {
    fn lease(&self) -> Duration {
        self.duty.timing.lease()
    }
}

impl Leaf {
    pub fn new(
        duty: Duty,
        assignment: &Assignment,
        deadline: Instant,
        devices: &mut Devices,
        out: &mut Outside,
    ) -> Leaf {
        let (number, Duty { plan, revision, inputs, outputs, .. }) = (out.links.next_number(), &duty);
        let (plan, revision, timing, channel) =
            (*plan, *revision, duty.timing, Channel { plan: *plan, child: duty.position });
        out.trace(|| Trace::Started {
            part: number,
            plan,
            revision,
            inputs: inputs.to_vec(),
            outputs: outputs.to_vec(),
        });
        let charge =
            Charge { duty, number, started: out.now, deadline, as_of: assignment.revision, left_for: Revision(0) };
        Leaf {
            running: Running::new(&charge, &mut devices.outputs, out),
            fallback: Fallback::new(&charge, devices, out).map(Box::new),
            charge,
            hosts: assignment.hosts.clone(),
            edge: Child::new(channel, assignment.hosts.iter().map(Contact::id).collect(), Role::Gateway, timing),
            arrived: Vec::new(),
            refused: None,
            used: out.now,
            superseded: None,
            doubted: None,
        }
    }

    pub fn begin_quietly(&mut self, host: NodeId) {
        self.edge.begin_quietly(host);
    }

    /// There are none once it is superseded.
    pub fn inputs_with_ranges(&self) -> impl Iterator<Item = (&poletop_plan::Input, &poletop_plan::Ranges)> {
        let ranges = self.running.iter().filter(|_| self.superseded.is_none()).flat_map(Running::reading_ranges);
        self.charge.duty.inputs.iter().zip(ranges).filter(|(_, ranges)| ranges.iter().any(Option::is_some))
    }

    pub fn follow_schedules(&mut self, devices: &mut Devices, out: &Outside) {
        let Some(mut fallback) = self.fallback.take() else { return };
        if fallback.is_waiting(out.now) {
            fallback
                .await_rows(self.has_its_rows_from(devices, out).min(self.charge.started + LONGEST_DELIVERY), devices);
        }
        fallback.follow(&self.charge, self.edge.offered().map_or(0, |frame| frame.id), devices, out.now);
        self.fallback = Some(fallback);
    }

    /// The states that bound its fail-safes, with their rows.
    pub fn bounding_states(&self) -> impl Iterator<Item = (&poletop_plan::Input, &Option<Values>)> {
        self.fallback.iter().flat_map(|fallback| fallback.states(&self.charge.duty))
    }

    fn has_its_rows_from(&self, devices: &Devices, out: &Outside) -> Instant {
        let is_permitted = |device: &_| out.disk.saved().devices.contains(device);
        devices.timetables.ready_from(&self.charge.duty.inputs, self.charge.started, is_permitted)
    }

    pub fn channel(&self) -> Channel {
        Channel { plan: self.charge.duty.plan, child: self.charge.duty.position }
    }

    pub fn revision(&self) -> Revision {
        self.charge.duty.revision
    }

    pub fn as_of(&self) -> Revision {
        self.charge.as_of
    }

    /// The host whose answer is held, unless that is too old to hold a lease.
    pub fn served_by(&self, now: Instant) -> Option<NodeId> {
        self.edge.answer().filter(|answer| now - answer.frame.oldest < self.charge.lease()).map(|answer| answer.host)
    }

    /// Adds what its hosts have reason to send.
    pub fn expect(&self, expected: &mut BTreeMap<NodeId, Expected>) {
        let words = self.running.as_ref().map_or(0, Running::most_words);
        self.hosts.iter().for_each(|host| expected.entry(host.id()).or_default().add_edge(words));
    }

    pub fn is_for(&self, duty: &Duty) -> bool {
        self.charge.duty == *duty
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.superseded.is_some_and(|since| now - since.max(self.used) > OVERLAP)
            || self.doubted.is_some_and(|since| now - since > DOUBTED_OVERLAP)
    }

    /// An old plan keeps its old hosts, since the gateway may have moved to another site.
    pub fn follow(&mut self, now: Instant, is_current: bool, assignment: &Assignment) {
        self.superseded = if is_current { None } else { self.superseded.or(Some(now)) };
        let is_doubted = !is_current && self.charge.as_of.generation() < assignment.revision.generation();
        self.doubted = self.doubted.or(Some(now)).filter(|_| is_doubted);
        if is_current {
            self.charge.as_of = assignment.revision;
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

    pub fn hear(&mut self, sender: Sender, note: Note, out: &mut Outside) {
        match self.edge.hear(sender, note, &out.links) {
            Ok(answer) => self.arrived.extend(answer),
            Err(Stranger) => out.counters.forged += 1,
        }
    }

    /// An output may have entered service since the last answer came, and need not wait for the next.
    pub fn serve_again(&mut self) {
        if let Some(running) = &mut self.running {
            running.serve_again();
        }
    }

    pub fn recall(&self, number: u64) -> Option<GatewayStep> {
        self.running.as_ref()?.reader.recall(number)
    }

    /// At the deadline, takes each of its outputs off older plans.
    pub fn roll_out(&mut self, outputs: &mut Outputs, out: &mut Outside) {
        let moved = self.running.as_mut().map_or(Moved::No, |it| it.obedience.roll_out(&self.charge, outputs, out));
        if moved == Moved::Yes {
            self.serve_again();
        }
    }

    /// Hands each answer that has come to the outputs. One that would take an output back is not held, so that another
    /// host's answer with the same news may still replace the last.
    pub fn serve(&mut self, devices: &mut Devices, out: &mut Outside) {
        for answer in std::mem::take(&mut self.arrived) {
            if !self.edge.prefers(&answer, &out.links) {
                continue;
            }
            match self.obey(&answer, devices, out) {
                Served::Taken => {
                    self.edge.take(answer);
                    self.refused = None;
                }
                Served::Refused => self.note_refusal(&answer),
            }
        }
        if let Some(answer) = self.edge.answer().cloned() {
            self.obey(&answer, devices, out);
        }
    }

    fn note_refusal(&mut self, Heard { frame, came, .. }: &Heard) {
        let patience = match self.edge.answer().map(|held| &held.frame).filter(|held| held.news == frame.news) {
            None => TICK / 2,
            Some(held) if frame.moves_beside(held).is_gt() || frame.oldest - held.oldest >= 2 * TICK => SOONEST,
            // A twin's answer is often only a sample behind, which is no reason to stir the whole scope while the lease is young.
            Some(_) => self.charge.lease(),
        };
        let latest = self.edge.answer().map_or(*came, |held| held.frame.oldest + self.charge.lease() / 2);
        self.refused = self.refused.or(self.awaits().map(|after| (latest.min(*came + patience), after)));
    }

    /// As of the last answer that the outputs were shown.
    fn awaits(&self) -> Option<Instant> {
        self.running.as_ref()?.obedience.awaits_all()
    }

    fn ask_for_what_is_awaited(&mut self, out: &mut Outside) {
        for (from, after) in self.awaits().map(|after| (after - WARNING, after)).into_iter().chain(self.refused) {
            if out.has_come(from) {
                self.edge.await_readings(after, &out.links);
            }
        }
    }

    fn obey(&mut self, heard: &Heard, devices: &mut Devices, out: &mut Outside) -> Served {
        let host = self.hosts.get(heard.rank);
        let Some((running, host)) = self.running.as_mut().zip(host) else { return Served::Refused };
        if out.time.doubts(heard.frame.oldest) && out.links.shares_our_clock(heard.host) == Some(true) {
            return Served::Taken;
        }
        let received = Received { sender: heard.host, boot: heard.boot, frame: heard.frame.clone() };
        let (is_disputed, rhythm) = (self.edge.is_disputed(heard, out.now), self.edge.rhythm(&out.links));
        let answer = Answer { received, host: &host.name, came: heard.came, is_disputed, rhythm };
        running.serve(&self.charge, &answer, devices, out)
    }

    /// Sends up what the rules make of the newest readings, if that is worth sending.
    pub fn report(&mut self, devices: &Devices, out: &mut Outside) {
        let Charge { duty: Duty { inputs, .. }, as_of, started, .. } = &self.charge;
        let is_readable = out.has_come(devices.readable_from(inputs, *as_of, *started, out))
            && (self.edge.offered().is_some() || out.has_come(self.has_its_rows_from(devices, out)));
        self.ask_for_what_is_awaited(out);
        let (now, is_wanted) = (out.now, self.is_wanted(devices, out));
        let (edge, Some(running)) = (&mut self.edge, &mut self.running) else { return };
        edge.set_retiring(!is_wanted);
        if edge.has_retired(now) {
            return edge.withdraw(now);
        }
        self.used = now;
        // The readings are judged by the newest bands, and may then need others.
        share_bands(running, edge, out);
        if is_readable && (running.reader.is_due(devices, now) || edge.offered().is_none()) {
            edge.offer(running.read(&self.charge, devices, out));
            edge.expect_measurement(running.reader.next_measurement(devices, now));
            share_bands(running, edge, out);
        }
        if edge.send(&mut out.links) {
            running.note_sent(&self.charge, out);
        }
        let next_frame = if is_readable { running.reader.next_timer() } else { Instant::NEVER };
        out.wake_by(edge.next_timer(&out.links).min(next_frame));
    }

    /// An old plan is wanted while any output would take its answers. But each plan costs as much as the others, so a
    /// gateway that is short of time keeps only the newest, and any that an output's lease rests on. And in the long run
    /// it keeps only those that its outputs are on, and any that alone hears some site.
    fn is_wanted(&self, devices: &Devices, out: &Outside) -> bool {
        let Some(since) = self.superseded else { return true };
        let needs = |port: &Port| {
            let is_on_it = port.floor == self.charge.duty.revision;
            let may_be_of_use = !out.links.is_strained() && (is_on_it || out.now - since <= OVERLAP);
            port.takes(self.charge.duty.revision) && (is_on_it && out.now < port.basis.expires || may_be_of_use)
                || port.reach.rests_on(self.charge.duty.revision, port.floor, out.now)
        };
        self.running.iter().flat_map(|it| &it.obedience.ports).any(|&port| needs(devices.outputs.port(port)))
    }
}

/// Tells the leaf of each old plan whether the gateway is heard under all that have come since. They are in order of revision.
pub fn note_plans_left(leaves: &mut [Leaf], assigned: Revision, now: Instant) {
    let hears_us = |Heard { frame, .. }: &Heard, lease| {
        let is_in_the_cut = frame.answers.last().is_none_or(|&choice| choice != 0);
        is_in_the_cut && frame.missing < Frame::ORPHANED && now - frame.oldest < lease
    };
    let mut is_heard = true;
    for leaf in leaves.iter_mut().rev() {
        let is_old = leaf.superseded.is_some();
        is_heard &= is_old || leaf.edge.answer().is_some_and(|answer| hears_us(answer, leaf.charge.lease()));
        leaf.charge.left_for = if is_old && is_heard { assigned } else { Revision(0) };
    }
    // Its hosts may be the only ones that can tell the scope that the gateway is alive.
    if let Some(last_answered) = leaves.iter_mut().rfind(|leaf| leaf.edge.answer().is_some()).filter(|_| !is_heard) {
        last_answered.used = now;
    }
}

fn share_bands(running: &mut Running, edge: &mut Child, out: &mut Outside) {
    if let Some(wish) = running.share_bands(&edge.allowed(), out) {
        edge.wish(&wish);
    }
}
