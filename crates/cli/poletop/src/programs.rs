//! The programs that a command is given, which are to run together, and their reference runs.

use std::path::PathBuf;

use poletop_language::{Diagnostics, Grid, Model, Program, Programs, Readings};
use poletop_reference::{Override, Reference, Together};

pub fn load(paths: &[PathBuf]) -> Result<Programs, Diagnostics> {
    Programs::link(paths.iter().map(|path| poletop_language::load(path)).collect::<Result<_, _>>()?)?.refusing_hazards()
}

/// Runs each program on the readings that it is given, and shows what the runs come to.
pub fn evaluate<T>(
    (programs, grid): (&Programs, &Grid),
    overrides: &[Override],
    readings: impl Fn(&Program, &Model) -> anyhow::Result<Readings>,
    look: impl FnOnce(Together) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let models = programs.iter().map(|program| Model::bind(program, grid)).collect::<Result<Vec<_>, _>>()?;
    let prepare = |(program, model)| Reference::prepare(program, model);
    let references = programs.iter().zip(&models).map(prepare).collect::<Result<Vec<_>, _>>()?;
    let mut runs = Vec::new();
    for (reference, model) in references.iter().zip(&models) {
        runs.push(reference.evaluate(&readings(reference.program(), model)?).under(overrides.to_vec()));
    }
    look(Together(&runs))
}
