//! Keeps a duty's fail-safes within the present rows of their devices' schedules and states. It needs no sensor and no host.

use std::collections::BTreeSet;

use poletop_engine::{Evaluator, is_sound_for};
use poletop_plan::{CellId, Command, Duty, Input, Step};
use poletop_protocol::leaf::Values;

use super::Charge;
use crate::Instant;
use crate::devices::Devices;
use crate::outputs::PortId;
use crate::outside::Outside;

pub struct Fallback {
    evaluator: Evaluator,
    /// The port of each output.
    ports: Vec<PortId>,
    /// The place of each input that it reads, with the row that it last followed.
    rows: Vec<(usize, Option<Values>)>,
    /// The editions of the schedules and of the states then, and the duty's last frame.
    followed: Option<(u64, u64, u64)>,
    awaited_until: Option<Instant>,
}

impl Fallback {
    /// `None` if nothing bounds any of them. A rule can do so by the lack of a row that this duty has no input for.
    pub fn new(charge @ Charge { duty, .. }: &Charge, devices: &mut Devices, out: &Outside) -> Option<Fallback> {
        let circuit = duty.shape.fill(&duty.constants, out.memory)?.failsafes.filter(|it| is_sound_for(duty, it))?;
        let read = BTreeSet::from_iter(circuit.up.iter().flat_map(Step::reads));
        let mut fallback = Fallback {
            rows: read.range(..duty.inputs.len() as CellId).map(|&place| (place as usize, None)).collect(),
            evaluator: Evaluator::within(circuit.into(), out.memory).skipping_faults(),
            ports: duty.outputs.iter().map(|output| devices.outputs.port_of(&duty.program, output, out.now)).collect(),
            followed: None,
            awaited_until: None,
        };
        fallback.follow(charge, 0, devices, out.now);
        Some(fallback)
    }

    /// The states that bound its fail-safes, with the rows by which they do.
    pub fn states<'a>(&'a self, duty: &'a Duty) -> impl Iterator<Item = (&'a Input, &'a Option<Values>)> {
        self.rows.iter().map(|(place, row)| (&duty.inputs[*place], row)).filter(|(input, _)| !input.is_scheduled)
    }

    /// The rows of the duty's devices are known from then. Nothing waits for them beyond the `limit`.
    pub fn await_rows(&mut self, known: Instant, limit: Instant, devices: &mut Devices) {
        self.awaited_until = Some(known);
        self.ports.iter().for_each(|&port| devices.outputs.await_rows(port, known.min(limit), known == Instant::NEVER));
    }

    pub fn is_waiting(&self, now: Instant) -> bool {
        self.awaited_until.is_none_or(|until| now < until)
    }

    /// A ramp is looked at once for each `frame`, so that a value and its fail-safe change in one write.
    pub fn follow(&mut self, Charge { duty, as_of, .. }: &Charge, frame: u64, devices: &mut Devices, now: Instant) {
        let editions = (devices.timetables.edition, devices.states.edition, frame);
        if self.followed.replace(editions) == Some(editions) {
            return;
        }
        for (place, row) in &mut self.rows {
            *row = devices.read_bound((&duty.inputs[*place], duty.timing), *as_of, now);
            self.evaluator.set_reading(*place, row.as_deref());
        }
        for (place, (output, &port)) in duty.outputs.iter().zip(&self.ports).enumerate() {
            if let Command::Set(failsafe) = self.evaluator.command(place, &output.kind) {
                devices.outputs.schedule_failsafe(port, duty.revision, failsafe);
            }
        }
    }
}
