//! What the runs of several programs come to. Each leased output takes the tightest of their claims.

use std::collections::BTreeSet;

use poletop_language::{Kind, Number, Program, ProgramName, Take};

use crate::{Command, Run, Setpoint, Source};

/// An output or a column of a state, a device, its value and the source of that.
pub type Line<'p> = (String, &'p str, Option<Number>, &'static str);

/// One run of each program, on the same readings.
pub struct Together<'r, 'p>(pub &'r [Run<'r, 'p>]);

impl<'p> Run<'_, 'p> {
    pub fn program(&self) -> &'p Program {
        self.reference.program
    }

    /// Whether its program leaves this device to the others.
    pub fn abstains(&self, output: &str, device: &str) -> bool {
        let abstention = self.take(output).filter(|_| self.reference.program.abstains).map(Take::abstention);
        abstention.is_some_and(|value| self.command(output, device) == Some(Command::Set(value)))
    }

    fn take(&self, output: &str) -> Option<Take> {
        if let Kind::Output { take } = self.reference.program.output(output)?.kind { take } else { None }
    }

    fn failing_safe(&self, claim: Setpoint<'p>) -> Option<Setpoint<'p>> {
        let value = self.bounded(claim.output, claim.device, self.failsafe(claim.output, claim.device)?);
        Some(Setpoint { value, source: Source::Failsafe, ..claim })
    }
}

impl<'p> Together<'_, 'p> {
    /// With the program whose claim has won, which is the first of those that are equal. If all abstain, the device has the
    /// tightest of their fail-safes. `None` if no program claims it.
    pub fn setpoint(&self, output: &str, device: &str) -> Option<(Setpoint<'p>, &'p ProgramName)> {
        let claims = || self.0.iter().filter_map(|run| Some((run.setpoint(output, device)?, run)));
        let tightness = |(claim, run): &(Setpoint, &Run)| {
            let value = if run.take(output) == Some(Take::Max) { claim.value.negated() } else { claim.value };
            (value, claim.source == Source::Failsafe)
        };
        let spoken = claims().filter(|(_, run)| !run.abstains(output, device)).min_by_key(tightness);
        let failsafes = claims().filter_map(|(claim, run)| Some((run.failing_safe(claim)?, run)));
        let (setpoint, run) = spoken.or_else(|| failsafes.min_by_key(tightness))?;
        Some((setpoint, &run.reference.program.name))
    }

    /// As [`Run::lines`], each with the program that decides it.
    pub fn lines(&self) -> Vec<(Line<'p>, &'p ProgramName)> {
        let mut lines = BTreeSet::new();
        for run in self.0 {
            lines.extend(run.lines().into_iter().map(|line| match self.setpoint(&line.0, line.1) {
                Some((won, program)) => ((line.0, line.1, Some(won.value), won.source.word()), program),
                None => (line, &run.reference.program.name),
            }));
        }
        lines.into_iter().collect()
    }

    /// As `poletop eval` prints it. With several programs, a last column names the one that decides each line.
    pub fn to_csv(&self) -> String {
        const IN_MEMORY: &str = "text is written to memory";
        let (mut csv, width) = (csv::Writer::from_writer(Vec::new()), if self.0.len() > 1 { 5 } else { 4 });
        csv.write_record(&["output", "device", "value", "source", "program"][..width]).expect(IN_MEMORY);
        for ((name, device, value, source), program) in self.lines() {
            let value = value.map(|value| value.to_string()).unwrap_or_default();
            csv.write_record(&[&name, device, &value, source, program.as_str()][..width]).expect(IN_MEMORY);
        }
        String::from_utf8(csv.into_inner().expect(IN_MEMORY)).expect(IN_MEMORY)
    }
}
