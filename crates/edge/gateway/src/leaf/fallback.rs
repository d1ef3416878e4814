//! Keeps a duty's fail-safes within the present rows of their devices' schedules. It needs no sensor and no host.

use poletop_engine::{Evaluator, is_sound_for};
use poletop_plan::{Command, Duty};

use crate::Instant;
use crate::devices::Devices;
use crate::outside::Outside;

pub struct Fallback {
    evaluator: Evaluator,
    /// The port of each output.
    ports: Vec<usize>,
    /// That of the rows which it last followed.
    edition: Option<u64>,
    awaited_until: Option<Instant>,
}

impl Fallback {
    /// `None` if no schedule bounds any of them.
    pub fn new(duty: &Duty, devices: &mut Devices, out: &Outside) -> Option<Fallback> {
        duty.inputs.iter().find(|input| input.is_scheduled)?;
        let circuit = duty.shape.fill(&duty.constants, out.memory)?.failsafes.filter(|it| is_sound_for(duty, it))?;
        let mut fallback = Fallback {
            evaluator: Evaluator::within(circuit.into(), out.memory).skipping_faults(),
            ports: duty.outputs.iter().map(|output| devices.outputs.find_or_add(output, out.now)).collect(),
            edition: None,
            awaited_until: None,
        };
        fallback.follow(duty, devices);
        Some(fallback)
    }

    /// The rows of the duty's devices are known from then.
    pub fn await_rows(&mut self, until: Instant, devices: &mut Devices) {
        if self.awaited_until.replace(until) != Some(until) {
            self.ports.iter().for_each(|&port| devices.outputs.await_rows(port, until));
        }
    }

    pub fn is_waiting(&self, now: Instant) -> bool {
        self.awaited_until.is_none_or(|until| now < until)
    }

    pub fn follow(&mut self, duty: &Duty, Devices { timetables, outputs, .. }: &mut Devices) {
        if self.edition.replace(timetables.edition) == Some(timetables.edition) {
            return;
        }
        for (place, input) in duty.inputs.iter().enumerate().filter(|(_, input)| input.is_scheduled) {
            self.evaluator.set_reading(place, timetables.read(input).as_deref());
        }
        for (place, (output, &port)) in duty.outputs.iter().zip(&self.ports).enumerate() {
            if let Command::Set(failsafe) = self.evaluator.command(place, &output.kind) {
                outputs.schedule_failsafe(port, duty.revision, failsafe);
            }
        }
    }
}
