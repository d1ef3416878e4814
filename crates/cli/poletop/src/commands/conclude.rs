//! How `run`, `sim` and `merge` end: check the record, write what was asked for, and say how it went.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::{eprintln, print, println};
use anyhow::Context;
use poletop_record::{Record, Report, Source};

use crate::columns::{align, some_of};
use crate::plot::{self, Run};

/// The run proves nothing, though no promise was seen to break. 1 is for one that was, and 2 for a mistake in the command.
const VOID: u8 = 3;

#[derive(clap::Args)]
pub struct Outputs {
    /// Write the run's figures to this JSON file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write every reading, setpoint, request and fault to this folder
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Draw the highest voltage and the inverters' power in this SVG file
    #[arg(long, value_name = "FILE", num_args = 0..=1, default_missing_value = "plot.svg")]
    plot: Option<PathBuf>,
}

impl Outputs {
    /// Finds out before a long run that its results could not be written.
    pub fn prepare(&self) -> anyhow::Result<()> {
        self.record.as_deref().map_or(Ok(()), Record::check_folder)?;
        for path in self.report.iter().chain(&self.plot) {
            let cannot_write = || format!("cannot write {}", path.display());
            path.parent().map_or(Ok(()), std::fs::create_dir_all).with_context(cannot_write)?;
            std::fs::write(path, "").and_then(|()| std::fs::remove_file(path)).with_context(cannot_write)?;
        }
        Ok(())
    }

    pub fn save(&self, record: &Record) -> anyhow::Result<()> {
        self.record.as_deref().map_or(Ok(()), |folder| record.save(folder))
    }

    /// Fails if a promise was broken, or the run itself went wrong or is void.
    pub fn conclude(&self, record: &Record) -> anyhow::Result<ExitCode> {
        self.conclude_beside(record, &[])
    }

    /// The same, with runs of other programs on the same scenario to compare it with.
    pub fn conclude_beside(&self, record: &Record, others: &[Record]) -> anyhow::Result<ExitCode> {
        let (verdict, saved) = std::thread::scope(|scope| {
            let saving = scope.spawn(|| self.save(record));
            (poletop_verify::verify(record), saving.join().expect("saving does not panic"))
        });
        let mut report = Report::with_hosts(record, verdict.violations, verdict.checked, &crate::hosts::of(record));
        report.note_times_in_force(record, verdict.times_in_force.iter().map(|it| (it.revision, it.took)));
        warn_of_idle_devices(record);
        print!("{report}");
        // What is owed may follow from readings that one machine's share lacks.
        let any_program = record.run.share.is_none().then(|| poletop_timing::time(record, &report)).flatten();
        match &any_program {
            Some(timing) => print!("\n{timing}"),
            None => println!("\nThis grid is too large for every reaction to be timed."),
        }
        if !verdict.promises_kept() || !verdict.excused.is_empty() || verdict.late_failsafes > 0 {
            print!("\n{verdict}");
        } else if verdict.unchecked.total() > 0 {
            println!("{} cases were left unchecked; `poletop verify` says which", verdict.unchecked.total());
        }
        let mut runs = vec![Run::new(record, report)];
        for other in others {
            let verdict = poletop_verify::verify(other);
            let run = Run::new(other, Report::new(other, verdict.violations, verdict.checked));
            if run.report.void {
                print!("\nThe run of {} is void: {}.\n{verdict}", run.name, run.report.void_reasons.join("; "));
            }
            runs.push(run);
        }
        if !others.is_empty() {
            println!("\n{}", comparison(&runs).join("\n"));
        }
        if let Some(path) = &self.report {
            let compared = runs[1..].iter().map(|run| Compared { program: &run.name, report: &run.report }).collect();
            write(
                path,
                serde_json::to_string_pretty(&ReportFile { report: &runs[0].report, any_program, compared })? + "\n",
            )?;
        }
        saved?;
        if let Some(path) = &self.plot {
            write(path, plot::svg(&runs)?)?;
            println!("The plot is in {}.", path.display());
        }
        let is_good = runs.iter().all(|run| run.report.violations.total() == 0)
            && others.iter().chain([record]).all(|record| record.run.errors.is_empty());
        Ok(match is_good {
            false => ExitCode::FAILURE,
            true if runs.iter().any(|run| run.report.void) => ExitCode::from(VOID),
            true => ExitCode::SUCCESS,
        })
    }
}

#[derive(serde::Serialize)]
struct ReportFile<'a> {
    #[serde(flatten)]
    report: &'a Report,
    any_program: Option<poletop_timing::Timing>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    compared: Vec<Compared<'a>>,
}

#[derive(serde::Serialize)]
struct Compared<'a> {
    program: &'a str,
    #[serde(flatten)]
    report: &'a Report,
}

fn write(path: &Path, text: String) -> anyhow::Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

/// A table with a column for each run.
fn comparison(runs: &[Run]) -> Vec<String> {
    let row = |label: &str, cell: fn(&Report) -> Option<String>| {
        let cells = runs.iter().map(|run| cell(&run.report).unwrap_or("-".into()));
        [label.to_owned()].into_iter().chain(cells).collect()
    };
    align([
        ["Compared".to_owned()].into_iter().chain(runs.iter().map(|run| run.name.clone())).collect(),
        row("  peak voltage, pu", |it| Some(format!("{:.4}", it.peak_voltage.as_ref()?.pu))),
        row("  bus-seconds over the limit", |it| Some(format!("{:.1}", it.over_limit_bus_s))),
        row("  energy lost", |it| Some(format!("{:.2} kWh, {:.1}%", it.energy_lost_kwh, it.lost_percent()))),
        row("  worst-treated customer", |it| {
            let worst = it.worst_customer.as_ref().filter(|worst| worst.lost_share >= 0.0005)?;
            Some(format!("{} lost {:.1}%", worst.inverter, 100.0 * worst.lost_share))
        }),
        row("  inverter-seconds in fail-safe", |it| Some(format!("{:.1}", it.failsafe_inverter_s))),
        row("  kB between controllers", |it| Some(format!("{:.0}", it.total_bytes as f64 / 1000.0))),
        row("  promises broken", |it| Some(it.violations.total().to_string())),
    ])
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
