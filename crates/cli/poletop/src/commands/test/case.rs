//! Runs one case through the reference, and says what differs from what it expects.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{anyhow, bail, ensure};
use poletop_language::{Grid, Model, Program, Readings, closest, counted};
use poletop_reference::{Explanation, Reference, Run};

use super::file::{Case, Expected, Given, named_row};

const ALL_OTHERS: &str = "*";

/// One line for each setpoint that is not as expected. A case that makes no sense is an error, not a pass.
pub fn failures(case: &Case, program: &Program, grid: &Grid, folder: &Path) -> anyhow::Result<Vec<String>> {
    let mut grid = grid.clone();
    for (fact, rows) in &case.put {
        for row in rows {
            grid = grid.put(program, fact, &named_row(row))?;
        }
    }
    let model = Model::bind(program, &grid)?;
    let reference = Reference::prepare(program, &model)?;
    let run = reference.evaluate(&readings(case, program, &model, folder)?);
    let lines = run.lines();
    ensure!(case.expect.values().any(|devices| !devices.is_empty()), "it expects nothing");
    let mut failures = Vec::new();
    for (output, expected) in &case.expect {
        require_known("output or column of a state", output, lines.iter().map(|line| line.0.as_str()).collect())?;
        ensure!(
            !expected.values().any(Expected::is_empty),
            "it expects nothing of `{output}`: give `source`, `least` or `most`"
        );
        let own = || lines.iter().filter(|line| line.0 == *output);
        require_devices(output, expected.keys(), own().map(|line| line.1).collect())?;
        for &(_, device, value, source) in own() {
            let wanted = expected.get(device).or(expected.get(ALL_OTHERS));
            if let Some(wanted) = wanted.filter(|wanted| !wanted.matches(value, source)) {
                let got = value.map_or("no value".to_owned(), |value| value.short());
                let why = reason(program, &run, output, device).unwrap_or_default();
                failures.push(format!("{output} of {device}: expected {wanted}, but got {got} ({source}{why})"));
            }
        }
    }
    Ok(failures)
}

fn readings(case: &Case, program: &Program, model: &Model, folder: &Path) -> anyhow::Result<Readings> {
    let files = case.readings.as_ref().map(|readings| Grid::load(&folder.join(readings))).transpose()?;
    let files = files.unwrap_or_default();
    let mut readings = Readings::bind(program, model, &files)?;
    let inputs = || program.relations.iter().enumerate().filter(|(_, relation)| relation.kind.is_input());
    // Other programs may share the folder, so a file is refused only if it looks like one that is lacking.
    for name in files.sheets.keys().filter(|name| program.relation_named(name).is_none()) {
        let lacking = inputs().map(|(_, input)| input.name.as_str()).filter(|input| !files.sheets.contains_key(*input));
        if let Some(meant) = closest(name, lacking) {
            bail!("its readings have {name}.csv, and there is no such input; did you mean `{meant}`?");
        }
    }
    for name in case.given.keys() {
        require_known("input or state", name, inputs().map(|(_, input)| input.name.as_str()).collect())?;
    }
    for (id, input) in inputs() {
        let Some(given) = case.given.get(&input.name) else { continue };
        ensure!(given.values().all(Given::is_finite), "a reading of `{}` is not a number", input.name);
        require_devices(&input.name, given.keys(), model.devices(program, id).map(|device| &**device).collect())?;
        let (heard, columns) = (readings.inputs.entry(input.name.clone()).or_default(), input.columns.len() - 1);
        for device in model.devices(program, id) {
            match given.get(&**device).or(given.get(ALL_OTHERS)).map(|given| given.values()) {
                Some(Some(values)) if values.len() == columns => drop(heard.insert(device.clone(), values)),
                Some(Some(_)) => bail!("a reading of `{}` has {}", input.name, counted(columns, "value")),
                Some(None) => drop(heard.remove(device)),
                None => {}
            }
        }
    }
    Ok(readings)
}

fn require_devices<'a>(of: &str, named: impl Iterator<Item = &'a String>, known: BTreeSet<&str>) -> anyhow::Result<()> {
    let mut unknown = named.filter(|name| *name != ALL_OTHERS && !known.contains(name.as_str()));
    unknown.next().map_or(Ok(()), |name| require_known(&format!("device of `{of}`"), name, known))
}

fn require_known(what: &str, name: &str, known: BTreeSet<&str>) -> anyhow::Result<()> {
    if known.contains(name) {
        return Ok(());
    }
    let hint = closest(name, known).map(|meant| format!("; did you mean `{meant}`?")).unwrap_or_default();
    Err(anyhow!("there is no {what} called `{name}`{hint}"))
}

/// What to add to a setpoint's source, so that the reader knows where to look.
fn reason(program: &Program, run: &Run, output: &str, device: &str) -> Option<String> {
    let line = |rule| {
        format!(
            "{}{}",
            program.quote(rule).0,
            program.used_file(rule).map(|it| format!(" of {it}")).unwrap_or_default()
        )
    };
    Some(match run.explain(output.split('.').next()?, device)? {
        Explanation::Rule { winner, .. } => format!(" on line {}", line(winner.rule)),
        Explanation::MissingReading { input, device } => {
            format!(": `{}` of {device} is missing", program.relations[input].name)
        }
        Explanation::Fault { rule, fault, .. } => format!(": line {} meets {fault}", line(rule)),
        Explanation::NoCandidate => ": no rule applies".to_owned(),
        Explanation::Conflict(_) => ": rules disagree".to_owned(),
    })
}
