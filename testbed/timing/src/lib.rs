//! Times the reactions of any program: from a reading, or from when a timer is due, until each device that the reference says should
//! move holds the new value. `benches/method.md` has the method.
//!
//! It takes only the plant's record, and no trace. `inputs` says what a perfect system would know at each moment, and `course` runs
//! the reference on that. It does so for the timers and then the states, which `memory` turns into inputs, and last for the outputs.
//! `episodes` holds the writes against those, and `figures` adds them up by `phases`.

mod course;
mod episodes;
mod figures;
mod inputs;
mod memory;
mod periods;
mod phases;
mod summary;

use std::time::Duration;

use course::Courses;
pub use episodes::{Episode, Fate};
pub use figures::{Figures, Phase, Timing};
use inputs::Memory;
use poletop_language::Role;
use poletop_record::{Record, Report};

/// Devices times runs of the reference that any record may have. It counts work and not seconds, so that figures repeat.
const BUDGET: usize = 4_000_000;
/// A large grid gets this many runs for each second, which costs about a quarter of what simulating it does.
const RUNS_A_SECOND: f64 = 20.0;
/// Beyond this many inputs and outputs, the reference's runs would not fit in memory beside the record.
const MOST_DEVICES: usize = 500_000;

/// The `report` is of the same record, and gives the bytes. It is `None` for a grid that is too large.
pub fn time(record: &Record, report: &Report) -> Option<Timing> {
    let (episodes, resolution) = episodes(record)?;
    Some(Timing::new(record, report, &episodes, resolution))
}

/// Every episode from second 0 on, in order; and the most by which any may be dated too early.
pub fn episodes(record: &Record) -> Option<(Vec<Episode>, Duration)> {
    let inputs = record.plant.readings.values().map(|input| input.devices.len());
    let devices: usize = inputs.chain(record.plant.writes.values().map(|output| output.len())).sum();
    if devices > MOST_DEVICES {
        return None;
    }
    let seconds = (record.run.end - record.run.zero).as_secs_f64();
    let runs_a_second = RUNS_A_SECOND.max((BUDGET / devices.max(1)) as f64 / seconds);
    let (periods, mut memory) = (periods::of(record), Memory::default());
    let mut resolution = Duration::ZERO;
    for is_a_timer in [true, false] {
        let is_wanted =
            |role| if is_a_timer { matches!(role, Role::Timer { .. }) } else { matches!(role, Role::State { .. }) };
        let commands = Courses::of_states(record, &periods, &memory, runs_a_second, is_wanted);
        resolution = resolution.max(commands.resolution);
        memory.learn(record, commands);
    }
    let outputs = Courses::of_outputs(record, &periods, &memory, runs_a_second);
    Some((episodes::find(record, &outputs), resolution.max(outputs.resolution)))
}
