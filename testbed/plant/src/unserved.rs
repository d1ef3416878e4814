//! The inputs and outputs of a scenario's programs that the plant knows nothing of. Most are slips in a name.

use poletop_language::{Diagnostic, Diagnostics, Grid, Kind, Program, Relation};
use poletop_scenario::Scenario;

use crate::inputs::meter_of;
use crate::kinds::Kinds;

const NAMES: &str = "docs/names.md lists the kinds of device, and docs/plant.md the columns that their tables need";

/// A warning for each. A program that does not check is left for the run to refuse.
pub fn unserved(scenario: &Scenario) -> Diagnostics {
    let playbacks: Vec<&Grid> = scenario.later_readings().chain(&scenario.readings).collect();
    let mut texts = Vec::new();
    for (text, _) in scenario.deployments() {
        if !texts.contains(&text) {
            texts.push(text);
        }
    }
    let mut warnings = Diagnostics::default();
    for program in texts.iter().filter_map(|it| poletop_language::check(&it.name, &it.text).ok()) {
        warnings
            .0
            .extend(program.relations.iter().filter_map(|relation| warning(&program, relation, scenario, &playbacks)));
    }
    warnings
}

fn warning(program: &Program, relation: &Relation, scenario: &Scenario, playbacks: &[&Grid]) -> Option<Diagnostic> {
    let (name, table) = (relation.name.as_str(), program.relations[relation.device_table()?].name.as_str());
    let has_every_column = |all: &[&str]| relation.columns[1..].iter().all(|column| all.contains(&&*column.name));
    let (mut kinds, grids) = (Kinds::default(), scenario.deployments());
    grids.iter().for_each(|(_, grid)| kinds.learn(program, grid));
    let kind = kinds.of(table).filter(|_| grids.iter().any(|(_, grid)| kinds.is_wired(table, grid)));
    let is_measured = meter_of(relation.known_name(), kind).is_some_and(|(_, all)| has_every_column(all));
    let is_kept =
        relation.role != poletop_language::Role::Plain || poletop_protocol::report::is_clock(relation.known_name());
    let is_played = playbacks.iter().any(|files| files.sheets.contains_key(name));
    let is_obeyed = kind.is_some_and(|kind| kind.outputs.contains(&name));
    let (warning, offered) = match relation.kind {
        Kind::Input { .. } if !is_measured && !is_kept && !is_played && !scenario.readings_only => (
            Diagnostic::warning(format!("the plant never reports this `{name}`, so all such readings will be missing"))
                .help(format!("it can be played back from {name}.csv, in the scenario's `readings` folder")),
            Vec::from_iter(
                kind.iter().flat_map(|it| it.inputs).map(|(it, all)| format!("`{it}({table}; {})`", all.join(", "))),
            ),
        ),
        // Where readings are played back, nobody expects the setpoints to move them.
        Kind::Output { .. } if relation.has_setpoints() && !is_obeyed && playbacks.is_empty() => (
            Diagnostic::warning(format!("the plant records `{name}`, but it will have no effect on the grid")),
            Vec::from_iter(kind.iter().flat_map(|it| it.outputs).map(|it| format!("`{it}`"))),
        ),
        _ => return None,
    };
    let help = match offered.is_empty() {
        true => NAMES.to_owned(),
        false => {
            format!("these devices have {}. If this is one of those, give its name after `as`", offered.join(", "))
        }
    };
    Some(warning.help(help).at(&program.source, relation.span, ""))
}
