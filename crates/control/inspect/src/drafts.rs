//! Programs that are not running: those that once were, and those being written.

use std::collections::BTreeMap;

use poletop_compiler::explain::{LinkModel, Report};
use poletop_compiler::{Options, compile};
use poletop_keeper::{Deployed, ProgramText, Snapshot, check_central_run};
use poletop_language::Diagnostics;
use poletop_plan::Revision;

use crate::Error;
use crate::api::{Checked, Deploys, Draft, Edition, Texts};

pub fn deploys(snapshot: &Snapshot) -> Deploys {
    let deploys = snapshot.deploys().map(|revision| Deployed::all(revision, snapshot.programs())).collect();
    let new_grids = snapshot.new_grids().into_iter().map(|revision| revision.0).collect();
    let editions = snapshot.programs().editions().into_iter().map(|(program, edition)| Edition {
        program: program.to_string(),
        name: edition.text.as_ref().map(|text| text.name.clone()),
        revision: edition.revision.0,
    });
    Deploys { revision: snapshot.revision.0, deploys, new_grids, editions: editions.collect() }
}

/// Those that were in force at this revision, as far as they are still kept.
pub fn programs_at(snapshot: &Snapshot, revision: u64) -> Result<Texts, Error> {
    let known = snapshot.programs().at(Revision(revision)).filter(|_| revision <= snapshot.revision.0);
    let programs = BTreeMap::from_iter(known.map(|(name, _, text)| (name.to_string(), ProgramText::clone(text))));
    let none = || Error::NotFound(format!("the keepers have no program for revision {revision}"));
    (!programs.is_empty()).then_some(Texts { programs }).ok_or_else(none)
}

pub fn check(snapshot: &Snapshot, draft: &Draft) -> Checked {
    let (diagnostics, report) = try_out(snapshot, draft).unwrap_or_else(|errors| (errors, None));
    Checked {
        program: draft.program.program().to_string(),
        accepted: !diagnostics.has_errors(),
        diagnostics: diagnostics.reports(),
        rendered: diagnostics.to_string(),
        plan: report.as_ref().and_then(|report| serde_json::to_value(report).ok()),
        plan_text: report.as_ref().map(Report::to_string),
    }
}

fn try_out(snapshot: &Snapshot, draft: &Draft) -> Result<(Diagnostics, Option<Report>), Diagnostics> {
    let program = poletop_language::check(&draft.program.name, &draft.program.text)?;
    let is_in_force = snapshot.programs().text_of(&program.name).is_some_and(|it| it.text == draft.program.text);
    let program = if is_in_force { program } else { program.refusing_hazards()? };
    let mut warnings = program.warnings.clone();
    warnings.0.extend(snapshot.with_program(&draft.program).programs().linked()?.programs.warnings.0.clone());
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
