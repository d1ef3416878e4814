//! One duty of the gateway's assignment: the inputs and outputs that it has in one scope, under one plan.

use std::time::Duration;

use poletop_plan::{Assignment, Duty, Input, Ranges, Revision, SharesName};
use poletop_protocol::edge::Post;
use poletop_protocol::leaf::Values;
use poletop_protocol::plans::Edition;

use super::fallback::Fallback;
use super::obeying::Moved;
use super::running::Running;
use crate::devices::Devices;
use crate::outputs::{Outputs, Port};
use crate::outside::Outside;
use crate::rollout::OVERLAP;
use crate::saves::LONGEST_DELIVERY;
use crate::{Instant, Trace};

/// How long a plan from before a revocation is kept, whatever is on it.
const DOUBTED_OVERLAP: Duration = Duration::from_secs(10);

pub struct Plan {
    pub charge: Charge,
    /// When it or any host last had a use for it.
    pub used: Instant,
    /// When an assignment came that does not have it.
    pub superseded: Option<Instant>,
    /// When an assignment came that follows a revocation, and does not have it. A thief may have sealed this one.
    doubted: Option<Instant>,
    /// `None` if the duty has no rules that can be run.
    pub running: Option<Running>,
    /// Whether its rules have the readings of the leaf's last frame. No other plan takes an answer.
    pub is_reading: bool,
    /// Whether it reads no schedule but those of a plan that was reading when it came. It then sends no row that was not being
    /// sent, and need not wait for newer ones. Those may go with a later plan, which comes only if the keepers live.
    pub follows_the_same_rows: bool,
    fallback: Option<Box<Fallback>>,
}

/// A duty, as it was taken up.
pub struct Charge {
    pub duty: Duty,
    /// Names it in traces.
    pub number: u64,
    pub started: Instant,
    /// When its outputs leave older plans, whatever they lose by it.
    pub deadline: Instant,
    /// The revision of the last assignment that had it, which says what its states are.
    pub as_of: Revision,
    /// That of the plan which brought its tree.
    pub tree_since: Revision,
    /// See [`Frame::left_for`](poletop_protocol::Frame::left_for).
    pub left_for: Revision,
}

impl Charge {
    pub fn lease(&self) -> Duration {
        self.duty.timing.lease()
    }

    /// Whether the scope's next beat may be too far off to wait for.
    pub fn has_rare_answers(&self) -> bool {
        self.duty.timing.of_frames().is_long()
    }

    pub fn has_a_timer(&self) -> bool {
        self.duty.outputs.iter().any(|output| output.atom().is_some())
    }

    /// Whether it has a `hold` output, or a state that is no timer.
    pub fn acts_on_reports(&self) -> bool {
        self.duty.outputs.iter().any(|output| output.kind.failsafe().is_none() && output.atom().is_none())
    }

    pub fn edition(&self) -> Edition {
        Edition::of(self.duty.plan, self.duty.revision)
    }

    /// Whether one frame will do for both.
    pub fn sends_the_same(&self, other: &Charge) -> bool {
        let name = |it: &Charge| (it.duty.shares, it.duty.revision.generation());
        name(self) == name(other)
    }
}

impl Plan {
    pub fn new(
        duty: Duty,
        (as_of, tree_since): (Revision, Revision),
        deadline: Instant,
        devices: &mut Devices,
        out: &mut Outside,
    ) -> Plan {
        let (part, &Duty { plan, revision, shares, ref inputs, ref outputs, .. }) = (out.links.next_number(), &duty);
        out.trace(|| Trace::Started {
            part,
            program: duty.program.clone(),
            plan,
            revision,
            inputs: inputs.to_vec(),
            outputs: outputs.to_vec(),
        });
        out.trace(|| Trace::Named {
            part,
            sends: vec![shares, SharesName::of_readings(&duty.program, inputs, outputs)],
            takes: Vec::new(),
        });
        let charge =
            Charge { duty, number: part, started: out.now, deadline, as_of, tree_since, left_for: Revision(0) };
        Plan {
            running: Running::new(&charge, &mut devices.outputs, out),
            fallback: Fallback::new(&charge, devices, out).map(Box::new),
            charge,
            used: out.now,
            superseded: None,
            doubted: None,
            is_reading: false,
            follows_the_same_rows: false,
        }
    }

    pub fn revision(&self) -> Revision {
        self.charge.duty.revision
    }

    /// There are none once it is superseded.
    pub fn inputs_with_ranges(&self) -> impl Iterator<Item = (&Input, &Ranges)> {
        let ranges = self.running.iter().filter(|_| self.superseded.is_none()).flat_map(Running::reading_ranges);
        self.charge.duty.inputs.iter().zip(ranges).filter(|(_, ranges)| ranges.iter().any(Option::is_some))
    }

    /// `frame` is the id of the leaf's last.
    pub fn follow_schedules(&mut self, frame: u64, devices: &mut Devices, out: &Outside) {
        let Some(mut fallback) = self.fallback.take() else { return };
        if fallback.is_waiting(out.now) {
            fallback.await_rows(self.has_its_rows_from(devices, out), self.charge.started + LONGEST_DELIVERY, devices);
        }
        fallback.follow(&self.charge, if self.is_reading { frame } else { 0 }, devices, out.now);
        self.fallback = Some(fallback);
    }

    /// The states that bound its fail-safes, with their rows.
    pub fn bounding_states(&self) -> impl Iterator<Item = (&Input, &Option<Values>)> {
        self.fallback.iter().flat_map(|fallback| fallback.states(&self.charge.duty))
    }

    fn has_its_rows_from(&self, devices: &Devices, out: &Outside) -> Instant {
        let is_permitted = |device: &_| out.disk.saved().devices.contains(device);
        devices.timetables.ready_from(&self.charge.duty.inputs, self.charge.started, is_permitted)
    }

    /// Whether it has rules, and none of their inputs is still on its way.
    pub fn is_readable(&self, devices: &Devices, out: &mut Outside) -> bool {
        let Charge { duty: Duty { inputs, .. }, as_of, started, .. } = &self.charge;
        self.running.is_some()
            && out.has_come(devices.readable_from(inputs, *as_of, *started, out))
            && (self.is_reading || self.follows_the_same_rows || out.has_come(self.has_its_rows_from(devices, out)))
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.superseded.is_some_and(|since| now - since.max(self.used) > OVERLAP)
            || self.doubted.is_some_and(|since| now - since > DOUBTED_OVERLAP)
    }

    pub fn follow(&mut self, assignment: &Assignment, now: Instant) {
        let is_current = assignment.duties.contains(&self.charge.duty);
        self.superseded = if is_current { None } else { self.superseded.or(Some(now)) };
        let is_doubted = !is_current && self.charge.as_of.generation() < assignment.revision.generation();
        self.doubted = self.doubted.or(Some(now)).filter(|_| is_doubted);
        if is_current {
            self.charge.as_of = assignment.revision;
        }
    }

    /// At the deadline, takes each of its outputs off older plans.
    pub fn roll_out(&mut self, outputs: &mut Outputs, out: &mut Outside) {
        if let Some(running) = &mut self.running
            && running.obedience.roll_out(&self.charge, outputs, out) == Moved::Yes
        {
            running.serve_again();
        }
    }

    pub fn ports<'a>(&'a self, outputs: &'a Outputs) -> impl Iterator<Item = &'a Port> {
        self.running.iter().flat_map(|it| &it.obedience.ports).map(|&port| outputs.port(port))
    }

    /// An old plan is wanted while any output would take its answers. But a gateway that is short of time keeps only the newest, and
    /// any that an output's lease rests on. And in the long run it keeps only those that its outputs are on.
    pub fn is_wanted(&self, outputs: &Outputs, out: &Outside) -> bool {
        let Some(since) = self.superseded else { return true };
        self.ports(outputs).any(|port| {
            let is_on_it = port.floor == self.revision();
            let may_be_of_use = !out.links.is_strained() && (is_on_it || out.now - since <= OVERLAP);
            port.takes(self.revision()) && (is_on_it && out.now < port.basis.expires || may_be_of_use)
        })
    }
}
