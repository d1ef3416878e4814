//! Compiles programs, wires their slices together in memory, and looks at what comes out.

mod atoms;
mod bands;
mod cases;
mod changes;
mod costs;
mod engine;
mod explain;
mod halting;
mod incremental;
mod instructions;
mod names;
mod polling;
mod random;
mod refusals;
mod seats;
mod shapes;
mod times;
mod together;
mod trees;
mod wired;
mod witnesses;

use std::path::{Path, PathBuf};

use poletop_compiler::{FAN_IN, Options, Plan, compile};
use poletop_language::{Attachment, Grid, Program, check};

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

/// This and the next have `local` gateways, so that each pole is a site, and frames cross between them.
fn case_grid(name: &str) -> Grid {
    attached(Grid::load(&repository("cases").join(name).join("grid")).unwrap(), Attachment::Local)
}

fn lakeshore(controllers: usize) -> Grid {
    attached(poletop_lakeshore::generate(poletop_lakeshore::Size::of(controllers), 1).unwrap(), Attachment::Local)
}

fn attached(mut grid: Grid, attachment: Attachment) -> Grid {
    grid.describe_controllers(Attachment::COLUMN, |_| Attachment::Local.name());
    let text = grid.sheets["controller"].text().replace(Attachment::Local.name(), attachment.name());
    with_sheet(grid, "controller", &text)
}

/// Bounds on fan-in, with attachments, that give trees from the deepest to the flattest.
const SHAPES: [(usize, Attachment); 4] =
    [(2, Attachment::Local), (FAN_IN, Attachment::Wired), (3, Attachment::Standard), (FAN_IN, Attachment::Standard)];

fn with_sheet(mut grid: Grid, name: &str, text: &str) -> Grid {
    grid.sheets.extend(Grid::parse([(name.to_owned(), text.to_owned())]).unwrap().sheets);
    grid
}

fn plan(program: &Program, grid: &Grid) -> Plan {
    compile(program, grid, &Options::default()).unwrap()
}

/// One of Lakeshore's poles has 800 inverters. If it must serve them itself, and mirror them, it is over any board's budget.
#[track_caller]
fn assert_only_crowded_boards_are_warned_of(plan: &Plan) {
    let warnings = &plan.warnings;
    assert!(warnings.0.len() == 1 && warnings.to_string().contains("and the budget is 200"), "{warnings}");
}
