//! How `run`, `sim` and `merge` end: check the record, write what was asked for, and say how it went.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{eprintln, print, println};
use anyhow::Context;
use poletop_record::{Record, Report, Source};

use crate::columns::some_of;

#[derive(clap::Args)]
pub struct Outputs {
    /// Write the run's figures to this JSON file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write every reading, setpoint, request and fault to this folder
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
}

impl Outputs {
    /// Finds out before a long run that its results could not be written.
    pub fn prepare(&self) -> anyhow::Result<()> {
        self.record.as_deref().map_or(Ok(()), Record::check_folder)?;
        let Some(path) = &self.report else { return Ok(()) };
        let cannot_write = || format!("cannot write {}", path.display());
        path.parent().map_or(Ok(()), std::fs::create_dir_all).with_context(cannot_write)?;
        std::fs::write(path, "").and_then(|()| std::fs::remove_file(path)).with_context(cannot_write)
    }

    pub fn save(&self, record: &Record) -> anyhow::Result<()> {
        self.record.as_deref().map_or(Ok(()), |folder| record.save(folder))
    }

    /// Fails if a promise was broken, or the run itself went wrong.
    pub fn conclude(&self, record: &Record) -> anyhow::Result<ExitCode> {
        let (verdict, saved) = std::thread::scope(|scope| {
            let saving = scope.spawn(|| self.save(record));
            (poletop_verify::verify(record), saving.join().expect("saving does not panic"))
        });
        let report = Report::new(record, verdict.violations, verdict.checked);
        warn_of_idle_devices(record);
        print!("{report}");
        if verdict.violations.total() > 0 {
            print!("\n{verdict}");
        } else if verdict.unchecked.total() > 0 {
            println!("{} cases were left unchecked; `poletop verify` says which", verdict.unchecked.total());
        }
        if let Some(path) = &self.report {
            let json = serde_json::to_string_pretty(&report)? + "\n";
            std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
        }
        saved?;
        let is_good = verdict.violations.total() == 0 && record.run.errors.is_empty();
        Ok(if is_good { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// No promise is broken by a program that leaves a device at its fail-safe throughout.
fn warn_of_idle_devices(record: &Record) {
    for (output, devices) in &record.plant.writes {
        let idle = devices.iter().filter(|(_, writes)| writes.iter().all(|write| write.source != Source::Rule));
        let idle: Vec<_> = idle.map(|(device, _)| device.to_string()).collect();
        if !idle.is_empty() {
            eprintln!(
                "warning: no rule ever set `{output}` for {}; `poletop check --grid` may say why",
                some_of(&idle)
            );
        }
    }
}
