//! `poletop test`: runs the tests that are kept beside a program.

mod case;
mod file;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, ensure};
use poletop_language::{Grid, counted, program_name};
use poletop_record::Report;
use poletop_scenario::{ProgramText, Scenario};

use crate::terminal;
use file::{ScenarioTest, TestFile};

/// A case may expect something of every device of a large grid.
const FAILURES_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Test {
    /// The file of rules, or those of several programs that are to run together
    #[arg(required = true, value_name = "PROGRAM")]
    programs: Vec<PathBuf>,
    /// The file of tests [default: NAME.tests.toml beside the first NAME.rules]
    #[arg(long, value_name = "FILE")]
    tests: Option<PathBuf>,
}

impl Test {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let programs = crate::programs::load(&self.programs)?;
        programs.iter().map(|it| &it.warnings).chain([&programs.warnings]).for_each(terminal::show);
        let path = self.tests.unwrap_or_else(|| self.programs[0].with_extension("tests.toml"));
        let cannot_read = || format!("cannot read the tests in {}", path.display());
        let text = std::fs::read_to_string(&path).with_context(cannot_read)?;
        let tests: TestFile = toml::from_str(&text).with_context(cannot_read)?;
        let (folder, total) = (path.parent().unwrap_or(Path::new("")), tests.cases.len() + tests.scenarios.len());
        ensure!(total > 0, "{} has no [[case]] and no [[scenario]]", path.display());

        let grid = tests.grid.map(|grid| Grid::load(&folder.join(grid))).transpose()?;
        let mut passed = 0;
        for case in &tests.cases {
            let grid =
                grid.as_ref().context("cases need a line such as `grid = \"village\"` at the top of the file")?;
            passed += usize::from(show(&case.name, case::failures(case, &programs, grid, folder)));
        }
        for scenario in &tests.scenarios {
            passed +=
                usize::from(show(&scenario.file.display().to_string(), simulate(scenario, &self.programs, folder)));
        }
        println!("{passed} of {} passed.", counted(total, "test"));
        Ok(if passed == total { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Prints how one test went, and returns whether it passed.
fn show(name: &str, failures: anyhow::Result<Vec<String>>) -> bool {
    let failures = failures.unwrap_or_else(|error| vec![format!("{error:#}")]);
    println!("{}  {name}", if failures.is_empty() { "ok    " } else { "FAILED" });
    failures
        .iter()
        .take(FAILURES_SHOWN)
        .flat_map(|failure| failure.lines())
        .for_each(|line| println!("        {line}"));
    if failures.len() > FAILURES_SHOWN {
        println!("        and {} more", failures.len() - FAILURES_SHOWN);
    }
    failures.is_empty()
}

/// Plays the scenario with these programs in place of its own of the same names, or else of its first. Returns one line for each thing that went wrong.
fn simulate(test: &ScenarioTest, programs: &[PathBuf], folder: &Path) -> anyhow::Result<Vec<String>> {
    let mut scenario = Scenario::load(&folder.join(&test.file))?;
    for (place, path) in programs.iter().enumerate() {
        let program = ProgramText::read(path)?;
        let is_its_namesake = |it: &&mut ProgramText| program_name(&it.text) == program_name(&program.text);
        let namesake = [&mut scenario.program].into_iter().chain(&mut scenario.beside).find(is_its_namesake);
        match namesake {
            Some(namesake) => *namesake = program,
            None if place == 0 => scenario.program = program,
            None => scenario.beside.push(program),
        }
    }
    terminal::show(&poletop_plant::unserved(&scenario));
    let record = poletop_sim::simulate(&scenario, poletop_sim::Options::default())?;
    let verdict = poletop_verify::verify(&record);
    let report = Report::new(&record, verdict.violations, verdict.checked);
    let share = (report.available_kwh > 0.0).then(|| report.energy_kwh / report.available_kwh);
    let figures = [
        ("peak_voltage_pu", test.peak_voltage_pu, report.peak_voltage.as_ref().map(|peak| peak.pu)),
        ("over_limit_bus_s", test.over_limit_bus_s, Some(report.over_limit_bus_s)),
        ("energy_kwh", test.energy_kwh, Some(report.energy_kwh)),
        ("energy_share", test.energy_share, share),
        ("failsafe_inverter_s", test.failsafe_inverter_s, Some(report.failsafe_inverter_s)),
    ];
    let missed = figures.into_iter().filter_map(|(name, limits, value)| {
        let limits = limits.filter(|limits| !limits.hold(value))?;
        Some(format!("{name}: expected {limits}, but got {}", value.map_or("none".to_owned(), |it| format!("{it:.4}"))))
    });
    let broken = (!verdict.promises_kept()).then(|| format!("a promise was broken:\n{verdict}"));
    Ok(missed.chain(broken).chain(record.run.errors.iter().cloned()).collect())
}
