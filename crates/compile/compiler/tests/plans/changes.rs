//! A new revision makes new plans only where something has changed.

use std::collections::BTreeSet;

use poletop_compiler::{Options, Plan, compile};
use poletop_language::{Grid, NamedRow, Program};
use poletop_plan::Revision;

use crate::{case_grid, example, lakeshore, plan, with_sheet};

fn next(program: &Program, grid: &Grid, before: &Plan, revision: u64) -> Plan {
    let options = Options { revision: Revision(revision), lineage: before.lineage.clone(), ..Options::default() };
    compile(program, grid, &options).unwrap()
}

fn row(columns: &[(&str, &str)]) -> NamedRow {
    columns.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}

#[test]
fn a_fact_changes_only_the_scope_that_uses_it() {
    let (program, grid) = (example("curtail"), lakeshore(200));
    let before = plan(&program, &grid);
    for feeder in [0, 17, 60].map(|row| grid.sheets["feeder"].cell(row, 0)) {
        let grid = grid.put(&program, "ceiling", &row(&[("feeder", feeder), ("pu", "1.031")])).unwrap();
        let after = next(&program, &grid, &before, 1);
        let mut new_plans = BTreeSet::new();
        for (old, new) in before.slices.iter().zip(&after.slices) {
            let new_here: Vec<_> = new.parts.iter().filter(|part| !old.parts.contains(part)).collect();
            assert!(new_here.iter().all(|part| part.revision == Revision(1)));
            assert_eq!(new_here.is_empty(), old == new);
            assert_eq!(new_here.is_empty(), new.label.revision == Revision(0));
            new_plans.extend(new_here.iter().map(|part| part.plan));
        }
        assert_eq!(new_plans.len(), 1);
    }
}

#[test]
fn a_plan_that_comes_back_has_a_new_name_and_revision() {
    let (program, grid) = (example("curtail"), case_grid("curtail"));
    let first = plan(&program, &grid);
    let second = next(&program, &grid.put(&program, "exempt", &row(&[("inverter", "f1i0")])).unwrap(), &first, 1);
    let third = next(&program, &grid, &second, 2);
    let part = |plan: &Plan| {
        let mut parts = plan.slices.iter().flat_map(|slice| &slice.parts);
        parts.find(|part| part.outputs.iter().any(|output| &*output.device.id == "f1i0")).unwrap().clone()
    };
    assert_eq!([&first, &second, &third].map(|plan| part(plan).revision.0), [0, 1, 2]);
    assert_eq!(part(&first).circuit, part(&third).circuit);
    assert_ne!(part(&first).plan, part(&third).plan);
    assert_eq!(next(&program, &grid, &third, 3).slices, third.slices);
}

#[test]
fn the_order_of_rows_does_not_matter() {
    for name in ["curtail", "islands", "thermal"] {
        let (program, grid) = (example(name), case_grid(name));
        let mut reversed = grid.clone();
        for (name, sheet) in grid.sheets.iter().filter(|(name, _)| *name != "controller") {
            let mut lines: Vec<&str> = sheet.text().lines().collect();
            lines[1..].reverse();
            reversed = with_sheet(reversed, name, &lines.join("\n"));
        }
        assert!(plan(&program, &grid).slices == plan(&program, &reversed).slices, "{name}");
    }
}
