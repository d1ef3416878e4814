//! Notes the commands that one gateway has in force for its states, and for its outputs that are declared `hold`.
//! No write to equipment shows those.

use std::sync::Arc;

use poletop_gateway::Gateway;
use poletop_plan::{Command, DeviceName, Output, OutputKind, PlanName, Repeats};
use poletop_record::{CommandLine, CommandSpell, PlantRecord, Time};

#[derive(Default)]
pub struct CommandWatch {
    /// Each with when it came.
    in_force: Vec<(Output, Command, Time)>,
    ended: Vec<CommandSpell>,
    /// Those that it has had the keepers raise an alarm for. Only the gateway ends one, so it outlasts a crash.
    in_doubt: Vec<CommandSpell>,
    /// The plans of the last assignment that had nothing to watch, so that its outputs are gone through only once.
    leased_only: smallvec::SmallVec<[PlanName; 2]>,
    /// A plant with no end keeps only what is in force.
    pub keeps_record: bool,
}

impl CommandWatch {
    /// Call it whenever the gateway has run.
    pub fn look(&mut self, now: Time, gateway: &Gateway) {
        self.note_doubts(now, gateway);
        let is_watched = |output: &Output| !matches!(output.kind, OutputKind::Leased { .. });
        let duties = gateway.assignment().into_iter().flat_map(|assignment| &assignment.duties);
        let plans = duties.clone().map(|duty| duty.plan);
        if plans.clone().eq(self.leased_only.iter().copied()) {
            return self.end_all(now);
        }
        if !duties.flat_map(|duty| duty.outputs.iter()).any(is_watched) {
            self.leased_only = plans.collect();
            return self.end_all(now);
        }
        let mut before = std::mem::take(&mut self.in_force);
        // Reversed, so that what has not changed is found at once, and is cheap to take out.
        before.reverse();
        for (output, command) in gateway.commands().filter(|(output, _)| is_watched(output)) {
            self.in_force.push(match before.iter().rposition(|it| it.0 == *output && it.1 == command) {
                Some(same) => before.remove(same),
                None => (output.clone(), command, now),
            });
        }
        if self.keeps_record {
            self.ended.extend(spells(before, now));
        }
    }

    fn note_doubts(&mut self, now: Time, gateway: &Gateway) {
        let Some(in_doubt) = gateway.commands_in_doubt().filter(|_| self.keeps_record) else { return };
        let line = |(device, output, value): (&DeviceName, &Arc<str>, _)| {
            (output.to_string(), device.id.to_string(), Some(value), "rule".to_owned())
        };
        let mut lines = Vec::from_iter(in_doubt.map(line));
        for spell in self.in_doubt.iter_mut().filter(|spell| spell.until == Time::NEVER) {
            if lines.extract_if(.., |line| *line == spell.line).count() == 0 {
                spell.until = now;
            }
        }
        self.in_doubt.extend(lines.into_iter().map(|line| CommandSpell { line, from: now, until: Time::NEVER }));
    }

    pub fn end_all(&mut self, now: Time) {
        self.ended.extend(spells(std::mem::take(&mut self.in_force), now));
    }

    pub fn finish(mut self, record: &mut PlantRecord) {
        self.end_all(Time::NEVER);
        record.commands.extend(self.ended);
        record.commands_in_doubt.extend(self.in_doubt);
    }
}

fn spells(commands: Vec<(Output, Command, Time)>, until: Time) -> impl Iterator<Item = CommandSpell> {
    commands.into_iter().flat_map(move |(output, command, from)| {
        lines(&output, &command).into_iter().map(move |line| CommandSpell { line, from, until })
    })
}

/// A state has one for each column.
fn lines(Output { device, name, kind, .. }: &Output, command: &Command) -> Vec<CommandLine> {
    let names = match kind {
        OutputKind::State(state) => state.columns.iter().map(|column| format!("{name}.{}", column.name)).collect(),
        OutputKind::Hold(Repeats::ByNumber) => vec![name.to_string(), format!("{name}.number")],
        _ => vec![name.to_string()],
    };
    let (values, source) = match command {
        Command::Failsafe => (&[][..], "failsafe"),
        Command::Hold => (&[][..], "hold"),
        Command::Set(value) => (std::slice::from_ref(value), "rule"),
        Command::Numbered(value, number) => (&[*value, *number][..], "rule"),
        Command::Next(values) => (&values[..], "next"),
        Command::Rate(values) => (&values[..], "rate"),
    };
    let line = |(at, name)| (name, device.id.to_string(), values.get(at).copied(), source.to_owned());
    names.into_iter().enumerate().map(line).collect()
}
