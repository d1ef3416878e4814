//! Every file in `cases/`. Adding a test is adding a folder there.

use std::fs;
use std::path::{Path, PathBuf};

use poletop_language::{Diagnostics, Grid, Model, Readings};
use poletop_reference::Reference;

fn cases() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../cases")
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    let entries: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!entries.is_empty(), "nothing in {}", folder.display());
    entries
}

fn eval(program: &Path, grid: &Path, readings: &Grid) -> Result<String, Diagnostics> {
    let program = poletop_language::load(program)?;
    let model = Model::bind(&program, &Grid::load(grid)?)?;
    let readings = Readings::bind(&program, &model, readings)?;
    Ok(Reference::prepare(&program, &model)?.evaluate(&readings).to_csv())
}

#[test]
fn every_case_matches_byte_for_byte() {
    for case in entries(&cases()).into_iter().filter(|case| case.join("program.rules").exists()) {
        for expected in entries(&case.join("expected")) {
            let readings = Grid::load(&case.join("readings").join(expected.file_stem().unwrap())).unwrap();
            let printed = eval(&case.join("program.rules"), &case.join("grid"), &readings).unwrap();
            assert_eq!(printed, fs::read_to_string(&expected).unwrap(), "{}", expected.display());
        }
    }
}

#[test]
fn every_refused_program_is_refused() {
    for program in entries(&cases().join("refused")) {
        let result = eval(&program, &cases().join("curtail/grid"), &Grid::default());
        assert!(result.is_err(), "{} was accepted", program.display());
    }
}
