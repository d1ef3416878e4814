//! The slices give the answers in `cases/`, however deep their trees.

use std::fs;
use std::path::{Path, PathBuf};

use poletop_compiler::{Options, compile, compile_with_fan_in};
use poletop_language::{Attachment, Grid, Model, Readings, load};

use crate::wired::Wired;
use crate::{SHAPES, attached, case_grid, repository};

pub fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut entries: Vec<PathBuf> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    entries.sort();
    assert!(!entries.is_empty());
    entries
}

#[test]
fn slices_give_the_expected_setpoints() {
    for case in entries(&repository("cases")).into_iter().filter(|case| case.join("program.rules").exists()) {
        let (program, grid) = (load(&case.join("program.rules")).unwrap(), Grid::load(&case.join("grid")).unwrap());
        let model = Model::bind(&program, &grid).unwrap();
        for (fan_in, attachment) in SHAPES.into_iter().chain([(3, Attachment::Local)]) {
            let grid = attached(grid.clone(), attachment);
            let mut wired = Wired::new(&compile_with_fan_in(&program, &grid, &Options::default(), fan_in).unwrap());
            for expected in entries(&case.join("expected")) {
                let files = Grid::load(&case.join("readings").join(expected.file_stem().unwrap())).unwrap();
                let round = wired.round(&Readings::bind(&program, &model, &files).unwrap(), None);
                assert_eq!(round.to_csv(), fs::read_to_string(&expected).unwrap(), "{expected:?}, fan-in {fan_in}");
            }
        }
    }
}

#[test]
fn the_refused_programs_are_refused() {
    let grid = case_grid("curtail");
    for path in entries(&repository("cases/refused")) {
        assert!(load(&path).and_then(|program| compile(&program, &grid, &Options::default())).is_err(), "{path:?}");
    }
}
