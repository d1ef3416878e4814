//! Times the compiler on a generated grid, measures the slices, and times a planner that adds one inverter.
//!
//! `cargo run --release -p poletop-compiler --example compile_time -- examples/programs/curtail.rules 2400`

use std::path::Path;
use std::time::Instant;

use poletop_compiler::{Options, Planner, compile};
use poletop_lakeshore::{Size, generate};
use poletop_language::Grid;

const REPEATS: usize = 7;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [program, controllers] = &arguments[..] else {
        return Err("give a program and a number of controllers".into());
    };
    let program = poletop_language::load(Path::new(program))?;
    let mut grid = generate(Size::of(controllers.parse()?), 1)?;
    // Without a cap, `backstop.rules` has nothing to do.
    grid.sheets.extend(Grid::parse([("cap".into(), "kw\n1000\n".into())])?.sheets);

    let (mut times, mut sizes) = (Vec::new(), Vec::new());
    for _ in 0..REPEATS {
        let start = Instant::now();
        let plan = compile(&program, &grid, &Options::default())?;
        times.push(start.elapsed());
        sizes = plan.slices.iter().map(|slice| slice.seal(|_| Vec::new()).body.len()).collect();
    }
    times.sort();
    sizes.sort();
    println!("compile: median {:.0?}, best {:.0?}, worst {:.0?}", times[REPEATS / 2], times[0], times[REPEATS - 1]);
    let (median, largest, all) = (sizes[sizes.len() / 2], sizes[sizes.len() - 1], sizes.iter().sum::<usize>());
    println!("slices: median {median} bytes, largest {largest}, {all} in all");

    let (mut planner, mut options, mut times) = (Planner::default(), Options::default(), Vec::new());
    for added in 0..=5 * REPEATS {
        let inverters = &grid.sheets["inverter"];
        let text =
            format!("{}added{added},{},5\n", inverters.text(), inverters.cell(added * 997 % inverters.row_count(), 1));
        grid.sheets.extend(Grid::parse([("inverter".into(), text)])?.sheets);
        options.revision.0 += 1;
        let start = Instant::now();
        let lineage = &planner.plan(&program, &grid, &options)?.lineage;
        times.extend((added > 0).then(|| start.elapsed()));
        options.lineage = lineage.clone();
    }
    times.sort();
    println!("one more inverter: median {:.0?}, worst {:.0?}", times[times.len() / 2], times[times.len() - 1]);
    Ok(())
}
