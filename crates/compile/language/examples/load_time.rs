//! How long each step from files to a model takes: `cargo run --release -p poletop-language --example load_time PROGRAM GRID`

use std::path::PathBuf;
use std::time::Instant;

use poletop_language::{Diagnostics, Grid, Model};

fn main() -> Result<(), Diagnostics> {
    let arguments: Vec<PathBuf> = std::env::args().skip(1).map(PathBuf::from).collect();
    let [program, grid] = &arguments[..] else { panic!("give a program and a grid") };
    let program = timed("check", || poletop_language::load(program))?;
    let grid = timed("load", || Grid::load(grid))?;
    let model = timed("bind", || Model::bind(&program, &grid))?;
    println!("{} rows", model.rows.iter().map(Vec::len).sum::<usize>());
    Ok(())
}

/// Prints the median of eleven runs.
fn timed<T>(step: &str, run: impl Fn() -> T) -> T {
    let mut times: Vec<_> = (0..11).map(|_| (Instant::now(), run()).0.elapsed()).collect();
    times.sort();
    println!("{step}: {:.1?}", times[5]);
    run()
}
