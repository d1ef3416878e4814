//! Times the planner on a generated grid: all of it, one more inverter or bus at a time, and a new program. It measures the
//! slices too, and prints a digest of the plan, which no tuning may change.
//!
//! `cargo run --release -p poletop-compiler --example compile_time -- examples/programs/curtail.rules 2400`

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use poletop_compiler::{Options, Planner};
use poletop_lakeshore::{Size, generate};
use poletop_language::{CsvText, Sheet};
use rayon::prelude::*;

const CHANGES: usize = 35;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [program, controllers] = &arguments[..] else {
        return Err("give a program and a number of controllers".into());
    };
    let program = poletop_language::load(Path::new(program))?;
    let mut grid = generate(Size::of(controllers.parse()?), 1)?;
    // Without a cap, `backstop.rules` has nothing to do.
    grid.sheets.insert("cap".into(), Arc::new(Sheet::parse("cap.csv".into(), "kw\n1000\n".into())?));
    let texts = ["inverter", "bus"].map(|table| (table, CsvText::new(grid.sheets[table].text())));
    for (table, text) in &texts {
        grid.sheets.insert(table.to_string(), Arc::new(Sheet::of_text(table.to_string(), text)?));
    }

    let (mut planner, mut options, start) = (Planner::default(), Options::default(), Instant::now());
    let plan = planner.plan(&program, &grid, &options)?;
    println!("compile: {:.2?}", start.elapsed());
    let start = Instant::now();
    let mut sizes: Vec<_> = plan.slices.par_iter().map(|slice| slice.seal(|_| Vec::new()).body.len()).collect();
    sizes.sort();
    let (median, largest, all) = (sizes[sizes.len() / 2], sizes[sizes.len() - 1], sizes.iter().sum::<usize>());
    println!("slices: median {median} bytes, largest {largest}, {all} in all, packed in {:.2?}", start.elapsed());
    println!("digest: {:016x}", plan.lineage.keys().fold(0, |all, hash| all ^ hash));
    options.lineage = plan.lineage.clone();

    for (table, mut text) in texts {
        let mut times = Vec::new();
        for added in 0..CHANGES {
            let (sheet, id) = (&grid.sheets[table], format!("added{added}"));
            let row = [id.as_str()].into_iter().chain(sheet.row(added * 99_991 % sheet.row_count()).skip(1));
            let row = Sheet::from_records("added.csv".into(), [Vec::from_iter(sheet.header()), row.collect()])?;
            options.revision.0 += 1;
            let start = Instant::now();
            text = text.spliced(&sheet.amendment(table, None, Some(&row), None)?).ok_or("it does not fit")?;
            grid.sheets.insert(table.into(), Arc::new(Sheet::of_text(table.into(), &text)?));
            options.lineage = planner.plan(&program, &grid, &options)?.lineage.clone();
            times.push(start.elapsed());
        }
        times.sort();
        println!("one more {table}: median {:.1?}, worst {:.1?}", times[CHANGES / 2], times[CHANGES - 1]);
    }

    let program = poletop_language::check("new.rules", &format!("{}\n// Edited.\n", program.source.text))?;
    let start = Instant::now();
    planner.plan(&program, &grid, &options)?;
    println!("a new program: {:.2?}", start.elapsed());
    // Freeing it all would only blur a profile.
    std::mem::forget((planner, grid));
    Ok(())
}
