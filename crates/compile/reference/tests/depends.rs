//! On every case: a row needs no reading but those said to be behind it, and a reading changes no row but those said to
//! be affected. `watch` and the SCADA outstation rely on both.

use std::fs;
use std::path::Path;

use poletop_language::{Grid, Kind, Model, Readings, RelationId, Value};
use poletop_reference::{Outline, Reference};

fn fits(outline: &Outline, row: &[Value]) -> bool {
    outline.iter().zip(row).all(|(known, cell)| known.as_ref().is_none_or(|known| known == cell))
}

/// Says how many of the view's rows it could work out with fewer than all the readings.
fn check(reference: &Reference, view: RelationId, all: &Readings) -> usize {
    let (program, whole) = (reference.program(), reference.evaluate(all).rows(view));
    let count = |readings: &Readings| readings.inputs.values().map(|devices| devices.len()).sum::<usize>();
    let mut narrowed = 0;
    for wanted in whole.iter().step_by(whole.len() / 4 + 1) {
        let (behind, mut few) = (reference.readings_behind(view, |outline| fits(outline, wanted)), all.clone());
        let mut withheld = Vec::new();
        for (name, devices) in &all.inputs {
            let input = program.relation_named(name).unwrap();
            for device in devices.keys().filter(|device| !behind.contains(&(input, device))) {
                few.inputs.get_mut(name).unwrap().remove(device);
                withheld.push((input, &**device));
            }
        }
        let (partial, affected) = (reference.evaluate(&few).rows(view), reference.first_affecting(view, &withheld));
        let is_sure = |row: &[Value]| !affected.iter().any(|(outline, _)| fits(outline, row));
        let name = &program.relations[view].name;
        assert!(partial.contains(wanted) && is_sure(wanted), "{name}{wanted:?}");
        assert!(whole.iter().filter(|row| is_sure(row)).eq(partial.iter().filter(|row| is_sure(row))), "{name}");
        narrowed += usize::from(count(&few) < count(all));
    }
    narrowed
}

#[test]
fn a_row_depends_on_no_reading_but_those_behind_it() {
    let folders = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect::<Vec<_>>();
    let mut narrowed = 0;
    for case in folders(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../cases")) {
        if !case.join("program.rules").exists() {
            continue;
        }
        let program = poletop_language::load(&case.join("program.rules")).unwrap();
        let model = Model::bind(&program, &Grid::load(&case.join("grid")).unwrap()).unwrap();
        let reference = Reference::prepare(&program, &model).unwrap();
        for folder in folders(&case.join("readings")) {
            let readings = Readings::bind(&program, &model, &Grid::load(&folder).unwrap()).unwrap();
            let views = program.relations.iter().enumerate().filter(|(_, it)| it.kind == Kind::View && it.live);
            narrowed += views.map(|(view, _)| check(&reference, view, &readings)).sum::<usize>();
        }
    }
    assert!(narrowed > 100, "only {narrowed} rows needed fewer than all the readings");
}
