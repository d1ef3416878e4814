//! Runs one case through the reference, and says what differs from what it expects.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{anyhow, bail, ensure};
use poletop_language::{Grid, Model, Program, ProgramName, Programs, Readings, closest, counted};
use poletop_reference::{Explanation, Run, Together};

use super::file::{Case, Expected, Given, named_row};

const ALL_OTHERS: &str = "*";

/// One line for each setpoint that is not as expected. A case that makes no sense is an error, not a pass.
pub fn failures(case: &Case, programs: &Programs, grid: &Grid, folder: &Path) -> anyhow::Result<Vec<String>> {
    let mut grid = grid.clone();
    for (fact, rows) in &case.put {
        let program = programs.declarations_of(fact).next().map_or(&programs[0], |it| it.program);
        for row in rows {
            grid = grid.put(program, fact, &named_row(row))?;
        }
    }
    let inputs = programs.iter().flat_map(|program| program.relations.iter().map(move |it| (program, it)));
    let inputs =
        inputs.filter(|(_, it)| it.kind.is_input()).flat_map(|(program, it)| spellings(&program.name, &it.name));
    for name in case.given.keys() {
        require_known("input or state", name, inputs.clone().collect())?;
    }
    let readings = |program: &Program, model: &Model| readings(case, program, model, folder);
    crate::programs::evaluate((programs, &grid), &[], readings, |runs| compare(case, &runs))
}

/// A named program's state, or a column of one, may be called with or without the program's name.
fn spellings<'a>(program: &ProgramName, name: &'a str) -> [&'a str; 2] {
    let short = name.strip_prefix(program.as_str()).and_then(|rest| rest.strip_prefix('.'));
    [name, short.filter(|_| !program.is_main()).unwrap_or(name)]
}

fn compare(case: &Case, runs: &Together) -> anyhow::Result<Vec<String>> {
    let lines = runs.lines();
    ensure!(case.expect.values().any(|devices| !devices.is_empty()), "it expects nothing");
    let mut failures = Vec::new();
    for (output, expected) in &case.expect {
        require_known(
            "output or column of a state",
            output,
            lines.iter().flat_map(|(line, program)| spellings(program, &line.0)).collect(),
        )?;
        ensure!(
            !expected.values().any(Expected::is_empty),
            "it expects nothing of `{output}`: give `source`, `least` or `most`"
        );
        let own = || lines.iter().filter(|(line, program)| spellings(program, &line.0).contains(&output.as_str()));
        require_devices(output, expected.keys(), own().map(|(line, _)| line.1).collect())?;
        for &((ref name, device, value, source), program) in own() {
            let wanted = expected.get(device).or(expected.get(ALL_OTHERS));
            if let Some(wanted) = wanted.filter(|wanted| !wanted.matches(value, source)) {
                let got = value.map_or("no value".to_owned(), |value| value.short());
                let why =
                    runs.0.iter().find(|run| run.program().name == *program).and_then(|run| reason(run, name, device));
                let why = why.unwrap_or_default()
                    + &if runs.0.len() > 1 { format!(", in `{program}`") } else { String::new() };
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
    for (id, input) in inputs() {
        let Some(given) = spellings(&program.name, &input.name).into_iter().find_map(|it| case.given.get(it)) else {
            continue;
        };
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
fn reason(run: &Run, output: &str, device: &str) -> Option<String> {
    let program = run.program();
    let line = |rule| {
        format!(
            "{}{}",
            program.quote(rule).0,
            program.used_file(rule).map(|it| format!(" of {it}")).unwrap_or_default()
        )
    };
    Some(match run.explain(output.rsplit_once('.').map_or(output, |(state, _column)| state), device)? {
        _ if run.abstains(output, device) => ": it abstains".to_owned(),
        Explanation::Rule { winner, .. } => format!(" on line {}", line(winner.rule)),
        Explanation::MissingReading { input, device } => {
            format!(": `{}` of {device} is missing", program.relations[input].name)
        }
        Explanation::Fault { rule, fault, .. } => format!(": line {} meets {fault}", line(rule)),
        Explanation::NoCandidate => ": no rule applies".to_owned(),
        Explanation::Conflict(_) => ": rules disagree".to_owned(),
    })
}
