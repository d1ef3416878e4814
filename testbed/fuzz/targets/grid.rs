//! Any files are refused with a reason that can be shown, or become a model whose facts can be put and deleted.
//!
//! The input is the text of each of `FILES`, with a form feed between them.

#![no_main]

use std::sync::LazyLock;

use poletop_language::{Diagnostics, Grid, Model, NamedRow, Program, Readings, Sheet};

const FILES: [&str; 4] = ["controller", "bus", "ceiling", "voltage"];
const RULES: &str = r#"
    table bus(id; controller) at controller.
    fact ceiling(bus; pu: number) at bus.
    input voltage(bus; pu: number) at bus.
    named(Pu) if ceiling("b1", Pu).
"#;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| poletop_language::check("fuzz.rules", RULES).unwrap());

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Err(errors) = load(text) {
        assert!(errors.has_errors());
        std::hint::black_box((errors.to_string(), errors.reports()));
    }
});

fn load(text: &str) -> Result<(), Diagnostics> {
    let grid = Grid::parse(FILES.into_iter().map(String::from).zip(text.split('\x0c').map(String::from)))?;
    grid.sheets.values().for_each(|sheet| check_spans(sheet));
    let model = Model::bind(&PROGRAM, &grid)?;
    std::hint::black_box(Model::warnings_of(&PROGRAM, &grid).to_string());
    let voltage = PROGRAM.relation_named("voltage").unwrap();
    for bus in model.devices(&PROGRAM, voltage).take(3) {
        assert!(model.controller_of_device(&PROGRAM, voltage, bus).is_some());
        check_put_and_delete(&grid, bus);
    }
    Readings::bind(&PROGRAM, &model, &grid).map(drop)
}

/// A diagnostic must point at the very cell that it speaks of.
fn check_spans(sheet: &Sheet) {
    for row in 0..sheet.row_count() {
        for (column, cell) in sheet.row(row).enumerate().take(8) {
            let written = &sheet.text()[sheet.cell_span(row, column).range()];
            assert!(written == cell || written == format!("\"{}\"", cell.replace('"', "\"\"")));
        }
    }
}

fn check_put_and_delete(grid: &Grid, bus: &str) {
    let ceilings =
        |grid: &Grid| Model::bind(&PROGRAM, grid).unwrap().rows[PROGRAM.relation_named("ceiling").unwrap()].len();
    let row = NamedRow::from([("bus".into(), bus.into()), ("pu".into(), "1.04".into())]);
    let with = grid.put(&PROGRAM, "ceiling", &row).unwrap();
    let without = with.delete(&PROGRAM, "ceiling", &row).unwrap();
    assert_eq!(ceilings(&with), ceilings(&without) + 1);
    assert!([ceilings(&with), ceilings(&without)].contains(&ceilings(grid)));
}
