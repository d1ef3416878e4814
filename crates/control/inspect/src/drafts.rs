//! Programs that are not running: those that once were, and those being written.

use poletop_compiler::explain::{LinkModel, Report};
use poletop_compiler::{Options, compile};
use poletop_keeper::{Deployed, ProgramText, Snapshot, check_central_run};
use poletop_language::Diagnostics;

use crate::Error;
use crate::api::{Checked, Deploys, Draft};

pub fn deploys(snapshot: &Snapshot) -> Deploys {
    let deploys = snapshot.deploys().map(|(at, program)| Deployed { name: program.name.clone(), revision: at.0 });
    let new_grids = snapshot.new_grids().into_iter().map(|revision| revision.0).collect();
    Deploys { revision: snapshot.revision.0, deploys: deploys.collect(), new_grids }
}

/// The one that was in force at this revision.
pub fn program_at(snapshot: &Snapshot, revision: u64) -> Result<ProgramText, Error> {
    let deployed = snapshot.deploys().take_while(|(at, _)| at.0 <= revision).last();
    let known = deployed.filter(|_| revision <= snapshot.revision.0).map(|(_, program)| program.clone());
    known.ok_or_else(|| Error::NotFound(format!("the keepers have no program for revision {revision}")))
}

pub fn check(snapshot: &Snapshot, draft: &Draft) -> Checked {
    let (diagnostics, report) = try_out(snapshot, draft).unwrap_or_else(|errors| (errors, None));
    Checked {
        accepted: !diagnostics.has_errors(),
        diagnostics: diagnostics.reports(),
        rendered: diagnostics.to_string(),
        plan: report.as_ref().and_then(|report| serde_json::to_value(report).ok()),
        plan_text: report.as_ref().map(Report::to_string),
    }
}

fn try_out(snapshot: &Snapshot, draft: &Draft) -> Result<(Diagnostics, Option<Report>), Diagnostics> {
    let program = poletop_language::check(&draft.program.name, &draft.program.text)?;
    let is_in_force = snapshot.program().is_some_and(|it| it.text == draft.program.text);
    let program = if is_in_force { program } else { program.refusing_hazards()? };
    let mut warnings = program.warnings.clone();
    if !draft.plan {
        return Ok((warnings, None));
    }
    let grid = snapshot.grid_for(&program)?;
    let plan = compile(&program, &grid, &Options::default())?;
    check_central_run(&program, &grid)?;
    let report = Report::new(&program, &plan, draft.site.as_deref(), LinkModel::STANDARD)?;
    warnings.0.extend(plan.warnings.0);
    Ok((warnings, Some(report)))
}
