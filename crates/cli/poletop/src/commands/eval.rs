//! `poletop eval`: the reference run, on a folder of readings or on one moment of a recorded run.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anstream::{eprintln, print};
use anyhow::Context;
use poletop_language::{Grid, Model, Program, Programs, Readings};
use poletop_record::{Answer, Record, Time};

use crate::programs;

#[derive(clap::Args)]
pub struct Eval {
    /// The file of rules, or those of several programs [default with --record: those that were saved at that time]
    #[arg(required_unless_present = "record", value_name = "PROGRAM")]
    programs: Vec<PathBuf>,
    /// The grid's folder of CSV files [default with --record: the grid and facts of that time]
    #[arg(long, value_name = "DIR", required_unless_present = "record")]
    grid: Option<PathBuf>,
    /// A folder with NAME.csv for each input and state; a device with no row is missing
    #[arg(long, value_name = "DIR", required_unless_present = "record", conflicts_with = "record")]
    readings: Option<PathBuf>,
    /// Take the readings from the folder that `run` or `sim` wrote with --record
    #[arg(long, value_name = "DIR", requires = "at")]
    record: Option<PathBuf>,
    /// The second of the recorded scenario, such as 12.5
    #[arg(long, value_name = "SECONDS", requires = "record")]
    at: Option<f64>,
}

impl Eval {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let programs = (!self.programs.is_empty()).then(|| programs::load(&self.programs)).transpose()?;
        let grid = self.grid.as_deref().map(crate::grid_folder::load).transpose()?;
        let csv = match (programs, grid, self.readings, self.record.zip(self.at)) {
            (programs, grid, _, Some((record, at))) => on_record(programs, grid, &Record::load(&record)?, at)?,
            (Some(programs), Some(grid), Some(readings), None) => on_files(&programs, &grid, &readings)?,
            _ => unreachable!("the options require each other"),
        };
        print!("{csv}");
        Ok(ExitCode::SUCCESS)
    }
}

fn on_files(programs: &Programs, grid: &Grid, folder: &Path) -> anyhow::Result<String> {
    let readings = |program: &Program, model: &Model| {
        crate::terminal::show(&Model::warnings_of(program, &programs.grid_of(program, grid)));
        let files = Grid::load(folder)?;
        let readings = Readings::bind(program, model, &files)?;
        for input in program.relations.iter().filter(|it| it.kind.is_input() && !files.sheets.contains_key(&it.name)) {
            eprintln!("warning: {} has no {}.csv, so all such readings are missing", folder.display(), input.name);
        }
        Ok(readings)
    };
    programs::evaluate((programs, grid), &[], readings, |runs| Ok(runs.to_csv()))
}

fn on_record(programs: Option<Programs>, grid: Option<Grid>, record: &Record, seconds: f64) -> anyhow::Result<String> {
    let length = record.run.end - record.run.zero;
    let since_zero = Duration::try_from_secs_f64(seconds).ok().filter(|&since_zero| since_zero <= length);
    let at =
        record.run.zero + since_zero.with_context(|| format!("--at must be from 0 to {}", length.as_secs_f64()))?;
    let confirmed = record.operator.iter().filter(|operation| operation.answered <= at);
    let newest =
        confirmed.filter_map(|it| if let Answer::Saved(revision) = it.answer { Some(revision) } else { None }).max();
    let saved = newest.and_then(|revision| record.revisions.get(&revision));
    let saved = saved.with_context(|| format!("no program had been confirmed as saved by second {seconds}"))?;
    let programs = programs.map_or_else(|| Programs::link(saved.checked()), Ok)?;
    let overrides = poletop_verify::overrides_at(record, at, newest.unwrap_or_default());
    let readings = |program: &Program, _: &Model| Ok(recorded_readings(program, record, at));
    programs::evaluate(
        (&programs, grid.as_ref().unwrap_or(&saved.grid)),
        &overrides,
        readings,
        |runs| Ok(runs.to_csv()),
    )
}

/// Each device's latest reading as the plant took it, whether or not it ever reached a controller.
fn recorded_readings(program: &Program, record: &Record, at: Time) -> Readings {
    let mut readings = Readings::default();
    for input in program.relations.iter().filter(|relation| relation.kind.is_input()) {
        let found = record.plant.readings.get(&input.name).and_then(|recorded| {
            let place = |name| recorded.columns.iter().position(|column| column == name);
            Some((recorded, input.columns[1..].iter().map(|it| place(&it.name)).collect::<Option<Vec<usize>>>()?))
        });
        let Some((recorded, columns)) = found else {
            eprintln!(
                "warning: the record has no `{}` with these columns, so all such readings are missing",
                input.name
            );
            continue;
        };
        let latest = recorded.devices.iter().filter_map(|(device, series)| {
            let sample =
                series.latest(at).filter(|sample| at - sample.at < poletop_verify::Age::of(program, input).fresh)?;
            Some((device.clone(), columns.iter().filter_map(|&column| sample.values.get(column).copied()).collect()))
        });
        readings.inputs.insert(input.name.clone(), latest.collect());
    }
    readings
}
