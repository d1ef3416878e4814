//! Hands the commands of one plan to the outputs and states that they are for.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Command, Duty, OutputKind, Revision};
use poletop_protocol::Frame;
use poletop_protocol::edge::Heard;
use poletop_protocol::leaf::decode_commands;
use poletop_protocol::past::Past;
use poletop_protocol::report::Obeyed;
use poletop_protocol::timing::{LEASE, REPEAT};

use super::Charge;
use crate::devices::Devices;
use crate::outputs::{Grant, Outputs, Port};
use crate::outside::Outside;
use crate::rollout::Rollout;
use crate::states::Evidence;
use crate::trail::Step;
use crate::whole::Whole;
use crate::{Instant, Trace};

/// A fail-safe that is written this long before a lease ends takes the place of its lapse.
const BLINK: Duration = Duration::from_millis(2);

/// What a duty's outputs have made of its answers.
pub struct Obedience {
    /// The port of each output.
    pub ports: Vec<usize>,
    /// The soonest that any output needs readings from, as of the last answer: the gateway's own, and the whole scope's.
    pub awaits_own: Option<Instant>,
    pub awaits_all: Option<Instant>,
    /// By output.
    wholes: Vec<Whole>,
    rollout: Rollout,
}

pub struct Answer<'a> {
    pub heard: &'a Heard,
    /// The name of the host that sent it, and how far away that is.
    pub host: &'a Arc<str>,
    pub round_trip: Duration,
}

pub enum Outcome {
    Done,
    /// Some output may take the same answer later.
    PutOff,
    Malformed,
}

/// Whether outputs have been taken off older plans.
#[derive(PartialEq)]
pub enum Moved {
    Yes,
    No,
}

impl Obedience {
    pub fn new(duty: &Duty, outputs: &mut Outputs, now: Instant) -> Obedience {
        let ports = Vec::from_iter(duty.outputs.iter().map(|output| outputs.find_or_add(output, now)));
        let wholes = ports.iter().map(|&port| Whole::after(outputs.port(port).whole, now)).collect();
        Obedience { ports, awaits_own: None, awaits_all: None, wholes, rollout: Rollout::new(now) }
    }

    /// At the deadline, takes each output off the plans before `revision`.
    pub fn roll_out(&mut self, revision: Revision, outputs: &mut Outputs, out: &mut Outside) -> Moved {
        let behind = self.ports.iter().map(|&port| outputs.port(port)).filter(|port| port.is_behind(revision));
        let Some(straggler) = behind.map(|port| port.straggler).max() else { return Moved::No };
        let deadline = self.rollout.advance(straggler, out);
        if !out.has_come(deadline) {
            return Moved::No;
        }
        self.ports.iter().for_each(|&port| outputs.move_on(port, revision, out.now));
        Moved::Yes
    }

    /// Hands the answer to each output.
    pub fn obey(&mut self, charge: &Charge, answer: &Answer, devices: &mut Devices, out: &mut Outside) -> Outcome {
        let Answer { heard: answer @ Heard { frame, .. }, host, round_trip } = *answer;
        let widths = charge.duty.outputs.iter().map(|output| match &output.kind {
            OutputKind::State(state) => state.columns.len(),
            _ => 1,
        });
        let Some(commands) = decode_commands(&frame.rows, widths) else { return Outcome::Malformed };
        let expires = frame.oldest + LEASE;
        out.counters.late_answers += u64::from(expires <= out.now);
        let grant = Grant {
            revision: charge.duty.revision,
            host,
            missing: frame.missing,
            unread: &frame.unread,
            rests_on_a_ramp: false,
            expires,
        };

        self.rollout.hear(frame, out.now);

        let mut spells = if let Past::Spells(spells) = &frame.past { spells.iter() } else { Default::default() };
        (self.awaits_own, self.awaits_all) = (None, None);
        let (mut obeyed, mut outcome) = (Vec::new(), Outcome::Done);
        for (place, ((output, &port), command)) in charge.duty.outputs.iter().zip(&self.ports).zip(commands).enumerate()
        {
            let spell = output.kind.is_timer().then(|| *spells.next()?).flatten();
            devices.outputs.reach(port).hear(grant.revision, frame, out.now);
            // It rests on a timer that is about to start again, so it may confirm the last command and change nothing.
            let Port { obeyed: last, basis, .. } = devices.outputs.port(port);
            let has_lapsed = matches!(output.kind, OutputKind::Leased { .. }) && basis.expires <= out.now;
            let last = last.as_ref().filter(|_| !has_lapsed);
            if frame.premature.has(place) && last.is_none_or(|last| last.command != command) {
                self.awaits_all = self.awaits_all.or(Some(out.now));
                continue;
            }
            let lacks_a_living_site = devices.outputs.port(port).reach.exceeds(grant.revision, frame, out.now);
            let (command, whole) = self.wholes[place].vet(frame, place, command, lacks_a_living_site, out.now);
            whole.into_iter().for_each(|cover| devices.outputs.note_whole(port, cover));
            let grant = Grant { rests_on_a_ramp: frame.ramping.has(place), ..grant };
            let evidence = Evidence {
                oldest: frame.oldest_behind(place).min(out.now),
                expires,
                held_since: spell.map(|spell| spell.since.time(frame.oldest)),
                follows_a_dip: spell.is_some_and(|spell| spell.follows_a_dip),
                dating_error: frame.patience().dating_error() + round_trip,
                planned: charge.started,
                restarted: frame.restarted_at().filter(|_| !frame.is_self_contained(place)),
                missing: if frame.is_self_contained(place) { 0 } else { frame.missing % Frame::ORPHANED },
                unread: &frame.unread,
                rests_on_a_ramp: grant.rests_on_a_ramp,
            };
            if devices.states.obey_if_dropped((output, charge.as_of), &command, evidence, out) {
                continue;
            }
            let Port { right, floor, basis, .. } = *devices.outputs.port(port);
            let is_early = frame.is_half_delivered || !self.rollout.is_delivered() && floor < grant.revision;
            if !right.covers(&output.kind) || is_early && basis.revision < grant.revision {
                continue;
            }
            let last_moment = basis.expires - REPEAT;
            let is_for_want_of_a_gateway = basis.missing < frame.missing || whole.is_none();
            let step = Step::of(&command, devices.outputs.port(port), is_for_want_of_a_gateway)
                .filter(|_| matches!(output.kind, OutputKind::Leased { .. }));
            // An output stays with an older plan that covers more gateways, for as long as its lease allows. If the new
            // command lacks their readings it waits even beyond that, since they may only be on another plan.
            let wait_until = if frame.partial.has(place) { Instant::NEVER } else { last_moment };
            if floor < grant.revision && basis.missing < frame.missing && out.now < wait_until {
                outcome = Outcome::PutOff;
                out.wake_by(wait_until);
            } else if let Some(replaced) =
                step.and_then(|it| devices.outputs.port(port).trail.goes_back(it, grant.revision, answer))
            {
                self.awaits_all = self.awaits_all.into_iter().chain([replaced]).min();
            } else if command == Command::Failsafe && is_for_want_of_a_gateway && out.now < basis.expires - BLINK {
                // The missing gateway may yet be heard before the lease ends.
                outcome = Outcome::PutOff;
                out.wake_by(basis.expires - BLINK);
            } else if devices.outputs.admit(port, &grant, out.now) {
                if frame.has_a_straggler {
                    devices.outputs.note_straggler(port, out.now);
                }
                if let Some(step) = step {
                    devices.outputs.trail(port).follow(step, grant.revision, answer, out.now);
                }
                let version = match output.kind {
                    OutputKind::State(_) => devices.states.obey(output, &command, evidence, out).then_some(0),
                    _ => devices.outputs.obey(port, &output.kind, &command, &grant, out),
                };
                let needed = match output.kind {
                    OutputKind::State(_) => devices.states.awaits(output),
                    OutputKind::Hold { .. } => devices.outputs.port(port).asking.awaits(),
                    OutputKind::Leased { .. } => None,
                };
                let awaits = if frame.is_self_contained(place) { &mut self.awaits_own } else { &mut self.awaits_all };
                *awaits = needed.into_iter().chain(*awaits).min();
                // A state, or an output that is declared `hold`, may find that the readings were too old to change it.
                let needs_young_readings = matches!(
                    (&output.kind, &command),
                    (OutputKind::State(_), _) | (OutputKind::Hold { .. }, Command::Set(_))
                );
                if version.is_some() || !needs_young_readings {
                    let (command, revision, answer) = (command.clone(), grant.revision, Some(answer.remote()));
                    devices.outputs.note_obeyed(port, Obeyed { command, revision, answer });
                }
                obeyed.extend(version.filter(|_| command != Command::Failsafe).map(|it| (place as u32, it, command)));
            }
        }
        if !obeyed.is_empty() {
            out.trace(|| Trace::Served { part: charge.number, answer: answer.remote(), expires, outputs: obeyed });
        }
        outcome
    }
}
