//! The inputs and outputs of a scenario's programs that the plant knows nothing of. Most are slips in a name.

use poletop_language::{Diagnostic, Diagnostics, Grid, Kind, Program, Relation};
use poletop_scenario::Scenario;

use crate::apparatus::{is_wired, output_of};
use crate::inputs::meter_of;

const METERS: &str = "it measures `voltage(bus; pu)`, `voltage(inverter; pu)`, \
                      `power(inverter; kw, limit_kw, available_kw)` and `stamp(inverter; at_s)`";
const ACTUATORS: &str = "it obeys `limit(inverter; kw)` and `reactive(inverter; kvar)`";
const APPARATUS: &str =
    "docs/plant.md gives the columns, inputs and outputs of batteries, capacitors, regulators and switches";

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
    let is_wired = scenario.deployments().iter().any(|(_, grid)| is_wired(table, grid));
    let is_measured = is_wired && meter_of(name, table).is_some_and(|(_, all)| has_every_column(all));
    let is_kept = relation.role != poletop_language::Role::Plain || poletop_protocol::report::is_clock(name);
    let is_played = playbacks.iter().any(|files| files.sheets.contains_key(name));
    let is_obeyed =
        table == "inverter" && ["limit", "reactive"].contains(&name) || is_wired && output_of(table) == Some(name);
    let warning = match relation.kind {
        Kind::Input { .. } if !is_measured && !is_kept && !is_played && !scenario.readings_only => {
            Diagnostic::warning(format!("the plant never reports this `{name}`, so all such readings will be missing"))
                .help(METERS)
                .help(format!("anything else is played back from {name}.csv, in the scenario's `readings` folder"))
        }
        // Where readings are played back, nobody expects the setpoints to move them.
        Kind::Output { .. } if relation.has_setpoints() && !is_obeyed && playbacks.is_empty() => {
            Diagnostic::warning(format!("the plant records `{name}`, but it will have no effect on the grid"))
                .help(ACTUATORS)
        }
        _ => return None,
    };
    let warning = if output_of(table).is_some() { warning.help(APPARATUS) } else { warning };
    Some(warning.at(&program.source, relation.span, ""))
}
