//! Compiles programs, wires their slices together in memory, and looks at what comes out.

mod atoms;
mod bands;
mod cases;
mod changes;
mod costs;
mod engine;
mod explain;
mod incremental;
mod random;
mod refusals;
mod shapes;
mod trees;
mod wired;

use std::path::{Path, PathBuf};

use poletop_compiler::{Options, Plan, compile};
use poletop_language::{Grid, Program, check};

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

fn example(name: &str) -> Program {
    let name = format!("{name}.rules");
    check(&name, &std::fs::read_to_string(repository("examples/programs").join(&name)).unwrap()).unwrap()
}

fn suite(name: &str) -> Program {
    poletop_language::load(&repository("benches/suite").join(format!("{name}.rules"))).unwrap()
}

fn case_grid(name: &str) -> Grid {
    Grid::load(&repository("cases").join(name).join("grid")).unwrap()
}

fn lakeshore(controllers: usize) -> Grid {
    poletop_lakeshore::generate(poletop_lakeshore::Size::of(controllers), 1).unwrap()
}

fn with_sheet(mut grid: Grid, name: &str, text: &str) -> Grid {
    grid.sheets.extend(Grid::parse([(name.to_owned(), text.to_owned())]).unwrap().sheets);
    grid
}

fn plan(program: &Program, grid: &Grid) -> Plan {
    compile(program, grid, &Options::default()).unwrap()
}
