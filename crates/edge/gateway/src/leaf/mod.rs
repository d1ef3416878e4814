//! The gateway as a leaf of one scope's tree: readings go up, and commands come down.
//!
//! When the plan changes, the old leaf and the new run side by side. Each output moves to the new plan, for good, once
//! that covers as many gateways as the old. The old leaf then only answers calls, for the gateways that have not moved.
//! [`Rollout`](crate::rollout::Rollout) says how long that may take.
//!
//! This file has the leaf's life and its edge. `reading` makes frames of readings, and `obeying` carries commands out.

mod obeying;
mod reading;

use std::collections::BTreeMap;
use std::time::Duration;

use obeying::{Answer, Moved, Obedience, Outcome};
use poletop_plan::{Assignment, Contact, Duty, NodeId, Revision};
use poletop_protocol::Remote;
use poletop_protocol::edge::{Edge, Facing, Heard, Post, Stance};
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Note};
use poletop_protocol::timing::{HANDOVER, LEASE, answer_life};
use reading::Reader;

use crate::devices::Devices;
use crate::outputs::{Outputs, Port};
use crate::outside::Outside;
use crate::{Instant, Trace};

/// How long a plan from before a revocation is kept, whatever is on it.
const DOUBTED_OVERLAP: Duration = Duration::from_secs(10);
/// How long a new plan's leaf says nothing, rather than report a state as missing whose permit is on its way.
const PERMIT_WAIT: Duration = Duration::from_secs(1);
/// How long before the readings that will end a timer the scope is asked for them, so that every gateway has heard.
const WARNING: Duration = Duration::from_millis(300);
/// How long the leaf of an old plan is kept after it was last awake. It is wanted beyond this only by outputs that are on it.
pub const OVERLAP: Duration = Duration::from_secs(30);

/// One duty of the gateway's assignment: the inputs and outputs that it has in one scope, under one plan.
pub struct Leaf {
    charge: Charge,
    hosts: Vec<Contact>,
    /// `None` while it is asleep.
    edge: Option<Edge>,
    /// When it was last awake.
    used: Instant,
    /// When an assignment came that does not have it.
    superseded: Option<Instant>,
    /// When an assignment came that follows a revocation, and does not have it. A thief may have sealed this one.
    doubted: Option<Instant>,
    /// The last answer that every output has had its chance to take.
    served: Option<Remote>,
    reader: Reader,
    obedience: Obedience,
}

/// A duty, as it was taken up.
struct Charge {
    duty: Duty,
    /// Names it in traces.
    number: u64,
    started: Instant,
    /// The revision of the last assignment that had it, which says what its states are.
    as_of: Revision,
}

impl Leaf {
    pub fn new(duty: Duty, assignment: &Assignment, devices: &mut Devices, out: &mut Outside) -> Leaf {
        let (number, Duty { plan, revision, inputs, outputs, .. }) = (out.links.next_number(), &duty);
        let (plan, revision) = (*plan, *revision);
        out.trace(|| Trace::Started { part: number, plan, revision, inputs: inputs.clone(), outputs: outputs.clone() });
        Leaf {
            reader: Reader::new(&duty),
            obedience: Obedience::new(&duty, &mut devices.outputs, out.now),
            charge: Charge { duty, number, started: out.now, as_of: assignment.revision },
            hosts: assignment.hosts.clone(),
            edge: None,
            used: out.now,
            superseded: None,
            doubted: None,
            served: None,
        }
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

    /// The host whose answer is believed, unless that is too old to hold a lease.
    pub fn served_by(&self, now: Instant) -> Option<NodeId> {
        self.edge.as_ref()?.believed().filter(|answer| now - answer.frame.oldest < LEASE).map(|answer| answer.host)
    }

    /// Adds what its hosts have reason to send.
    pub fn expect(&self, expected: &mut BTreeMap<NodeId, Expected>) {
        let words = self.charge.duty.outputs.iter().map(|output| 3 + output.kind.width()).sum();
        self.hosts.iter().for_each(|host| expected.entry(host.id()).or_default().add_edge(words));
    }

    pub fn is_for(&self, duty: &Duty) -> bool {
        self.charge.duty == *duty
    }

    /// Whether it is of an old plan that may be the only whole one: it has outlasted the usual handover, or still could.
    pub fn is_lasting(&self, now: Instant) -> bool {
        self.superseded
            .is_some_and(|since| self.used - since >= HANDOVER || now - since < HANDOVER || self.edge.is_some())
    }

    /// For one that was lasting when the gateway last ran.
    pub fn into_lasting(self) -> Leaf {
        Leaf { superseded: Some(self.used - HANDOVER), ..self }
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
            self.edge.iter_mut().for_each(|edge| edge.set_hosts(self.hosts.iter().map(Contact::id).collect()));
        }
    }

    /// The edge to the site, which is opened if the leaf was asleep.
    fn wake(&mut self) -> &mut Edge {
        let (channel, hosts) = (self.channel(), self.hosts.iter().map(Contact::id));
        self.edge.get_or_insert_with(|| {
            let mut edge = Edge::new(channel, Facing::Site, hosts);
            edge.allow_for_rollout(self.charge.started);
            edge
        })
    }

    /// Stops asking any host that is not among these, unless that would leave none.
    pub fn keep_only(&mut self, hosts: &[Contact]) {
        if self.hosts.iter().any(|host| hosts.contains(host)) {
            self.hosts.retain(|host| hosts.contains(host));
            self.edge.iter_mut().for_each(|edge| edge.set_hosts(self.hosts.iter().map(Contact::id).collect()));
        }
    }

    pub fn forget(&mut self, revoked: NodeId) {
        self.edge.iter_mut().for_each(|edge| edge.forget(revoked));
    }

    pub fn handle_connected(&mut self, peer: NodeId) {
        self.edge.iter_mut().for_each(|edge| _ = edge.handle_connected(peer));
    }

    pub fn hear(&mut self, sender: Sender, note: Note, out: &mut Outside) {
        out.counters.forged += u64::from(!self.wake().hear(sender, note, &mut out.links));
    }

    /// An output may have entered service since the last answer came, and need not wait for the next.
    pub fn serve_again(&mut self) {
        self.served = None;
    }

    /// At the deadline, takes each of its outputs off older plans.
    pub fn roll_out(&mut self, outputs: &mut Outputs, out: &mut Outside) {
        if self.obedience.roll_out(self.revision(), outputs, out) == Moved::Yes {
            self.serve_again();
        }
    }

    /// Hands the answer that is believed to each output.
    pub fn serve(&mut self, devices: &mut Devices, out: &mut Outside) {
        let Some(edge) = &mut self.edge else { return };
        edge.review(&mut out.links);
        let Some(answer) = edge.believed().filter(|it| Some(it.remote()) != self.served) else { return };
        let Heard { frame, rank, host, .. } = answer;
        if out.time.doubts(frame.oldest) && out.links.shares_our_clock(*host) == Some(true) {
            return;
        }
        self.served = Some(answer.remote());
        if frame.oldest < out.time.lost_before {
            return out.counters.late_answers += 1;
        }
        let answer = Answer { heard: answer, host: &self.hosts[*rank].name, round_trip: out.links.round_trip(*host) };
        match self.obedience.obey(&self.charge, &answer, devices, out) {
            Outcome::Done => {}
            Outcome::PutOff => self.served = None,
            Outcome::Malformed => return out.counters.malformed += 1,
        }
        let (renewal, life) =
            (frame.patience().below(out.links.round_trip(*host)).renewal(), answer_life(Duration::ZERO));
        edge.set_ages(out.now, renewal, life);
    }

    /// Sends the newest readings up, if they are worth sending.
    pub fn report(&mut self, devices: &Devices, out: &mut Outside) {
        let awaits_a_permit = |input| devices.states.awaits_a_permit(input, self.charge.as_of);
        if out.now < self.charge.started + PERMIT_WAIT && self.charge.duty.inputs.iter().any(awaits_a_permit) {
            return out.wake_by(self.charge.started + PERMIT_WAIT);
        }
        let (now, wants) = (out.now, self.is_wanted(devices, out));
        if !wants && self.edge.as_ref().is_none_or(|edge| edge.wanted_until() <= now) {
            self.edge.take().into_iter().for_each(|mut edge| edge.close(&mut out.links));
            self.reader.rest();
            return;
        }
        self.used = now;
        self.wake();
        let Some(edge) = &mut self.edge else { return };
        if self.reader.is_due(devices, now) || edge.offered().is_none() {
            let bands = self.reader.last().map_or(&[][..], |last| edge.allowed_for(&last.rows));
            let frame = self.reader.read(&self.charge, bands, self.obedience.awaits_own, devices, out);
            edge.offer(now, frame);
        }
        if let Some(after) = self.obedience.awaits_all.filter(|&after| out.has_come(after - WARNING)) {
            edge.await_readings(after, &out.links);
        }
        edge.send(Stance { wants, is_stuck: false }, &mut out.links);
        out.wake_by(edge.next_timer(now));
        if edge.has_sent_offer() {
            self.reader.trace(&self.charge, out);
        }
        out.wake_by(self.reader.next_timer());
    }

    /// An old plan is wanted while any output would take its answers. But each plan costs as much as the others, so a
    /// gateway that is short of time keeps only the newest, and any that an output's lease rests on. And in the long run
    /// it keeps only those that its outputs are on.
    fn is_wanted(&self, devices: &Devices, out: &Outside) -> bool {
        let Some(since) = self.superseded else { return true };
        let needs = |port: &Port| {
            let is_on_it = port.floor == self.charge.duty.revision;
            let may_be_of_use = !out.links.is_strained() && (is_on_it || out.now - since <= OVERLAP);
            port.takes(self.charge.duty.revision) && (is_on_it && out.now < port.basis.expires || may_be_of_use)
        };
        self.obedience.ports.iter().any(|&port| needs(devices.outputs.port(port)))
    }
}
