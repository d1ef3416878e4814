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
fn a_reading_is_missing_from_the_age_that_its_input_declares() {
    let case = cases().join("slow-meters");
    let limit_of_i1 = |voltage_s: &str, power_s: &str| {
        let files = [
            ("voltage", format!("bus,pu,age_s\nb1,1.06,{voltage_s}\n")),
            ("power", format!("inverter,kw,age_s\ni1,4,{power_s}\n")),
        ];
        let readings = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
        eval(&case.join("program.rules"), &case.join("grid"), &readings).map(|it| it.lines().nth(1).unwrap().to_owned())
    };
    assert_eq!(limit_of_i1("599", "9.9").unwrap(), "limit,i1,2.000000,rule");
    assert_eq!([limit_of_i1("600", "").unwrap(), limit_of_i1("", "10").unwrap()], ["limit,i1,1.000000,failsafe"; 2]);
    assert!(limit_of_i1("soon", "").unwrap_err().to_string().contains("`soon` is no value for `age_s`"));
}

#[test]
fn every_refused_program_is_refused() {
    for program in entries(&cases().join("refused")) {
        let result = eval(&program, &cases().join("curtail/grid"), &Grid::default());
        assert!(result.is_err(), "{} was accepted", program.display());
    }
}
