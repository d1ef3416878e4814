//! How a peer's run begins and ends: as one of Poletop's does, so that the same tools read both.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use poletop_record::{Answer, Operation, Record, Report, Saved, Time};
use poletop_scenario::{Fault, Happening, PlantEvent, Request, Roster, Scenario};

use crate::field::REVISION;

const CURTAIL: &str = include_str!("../../../examples/programs/curtail.rules");
const TOLERANT: &str = include_str!("../../../examples/programs/curtail-tolerant.rules");

#[derive(clap::Args)]
pub struct Job {
    /// As for `poletop run`
    pub scenario: PathBuf,
    /// Write the run's figures to this JSON file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write every reading, setpoint and fault to this folder
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
}

impl Job {
    pub fn load(&self) -> Result<Scenario> {
        let scenario = Scenario::load(&self.scenario)?;
        let is_known = scenario.program.text == CURTAIL || is_tolerant(&scenario);
        ensure!(is_known, "the peers are written by hand, and run only curtail.rules and curtail-tolerant.rules");
        ensure!(!scenario.gateways.is_wired, "the peers' gateways cannot be wired");
        let has_operator = scenario.events.iter().any(|event| matches!(event.happening, Happening::Operator(_)));
        ensure!(!has_operator, "the peers take no `deploy`, `put` or `delete`");
        let fails = |event: &PlantEvent| matches!(event, PlantEvent::Field { fault, .. } if matches!(fault, Fault::Pause | Fault::FullDisk));
        ensure!(
            !scenario.plant_events().any(|(_, event)| fails(event)),
            "the peers' gateways cannot be paused, and have no disks"
        );
        self.record.as_deref().map_or(Ok(()), Record::check_folder)?;
        Ok(scenario)
    }

    /// Peers leave no traces, so a setpoint is compared with the reference only when the readings hold still.
    pub fn conclude(&self, record: &Record) -> Result<ExitCode> {
        self.record.as_deref().map_or(Ok(()), |folder| record.save(folder))?;
        if record.run.share.is_some() {
            return Ok(ExitCode::SUCCESS);
        }
        let mut verdict = poletop_verify::verify(record);
        // All of a peer's devices need its one centre, so none is a bystander. The report has their time in fail-safe.
        (verdict.violations.bystanders, verdict.checked.bystanders) = (0, 0);
        let report = Report::new(record, verdict.violations, verdict.checked);
        if let Some(path) = &self.report {
            std::fs::write(path, serde_json::to_string_pretty(&report)?)?;
        }
        if !verdict.promises_kept() {
            println!("{verdict}");
        }
        print!("{report}");
        Ok(ExitCode::from(u8::from(!verdict.promises_kept() || !record.run.errors.is_empty())))
    }
}

pub fn is_tolerant(scenario: &Scenario) -> bool {
    scenario.program.text == TOLERANT
}

/// With the scenario's program in force from the start.
pub fn new_record(scenario: &Scenario, roster: Roster) -> Record {
    let mut record = Record::default();
    (record.run.seed, record.run.roster) = (scenario.seed, roster);
    record.run.links.push((Time(0), scenario.links));
    record.revisions.insert(REVISION, Saved::alone(scenario.program.clone(), scenario.grid.clone()));
    let deploy = Request::Deploy { program: scenario.program.clone(), grid: None, leave: Default::default() };
    record
        .operator
        .push(Operation { answer: Answer::Saved(REVISION), ..Operation::sent(Time(0), &deploy, "start".into()) });
    record
}
