//! Compares the cost model with the engine itself, to calibrate `src/cost/constants.rs`.
//!
//! `cargo run --release -p poletop-compiler --example cost_model -- GRID PROGRAM...`
//!
//! It plays `GRID/readings`, as `benches/suite/data.py` writes them, through every part of each program's plan. Then it
//! prints the board whose pass takes longest, and the board whose frames are largest, beside what `explain` says of them.

use std::collections::BTreeMap;
use std::error::Error;
use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use poletop_compiler::explain::{LinkModel, Report};
use poletop_compiler::{Options, compile, constants};
use poletop_engine::Evaluator;
use poletop_language::{Grid, Model, Readings};
use poletop_plan::{Part, Rows};

/// The best of several runs is little disturbed by whatever else the machine is doing.
const REPEATS: usize = 7;

#[derive(Clone, Copy, Default)]
struct Measured {
    pass_s: f64,
    bytes_per_s: f64,
}

struct Node {
    site: usize,
    part: Arc<Part>,
    up: Rows,
    down: Option<Rows>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (folder, programs) = arguments.split_first().ok_or("give a grid, and some programs")?;
    let (grid, played) = (Grid::load(Path::new(folder))?, Grid::load(&Path::new(folder).join("readings"))?);
    println!(
        "| program | compile, s | largest slice, kB | longest pass, ms | model | most kB/s | model | model's CPU |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    for path in programs.iter().map(Path::new) {
        let (name, program) = (path.file_stem().unwrap_or_default().display(), poletop_language::load(path)?);
        let start = Instant::now();
        let Ok(plan) = compile(&program, &grid, &Options::default()) else {
            println!("| {name} | refused |");
            continue;
        };
        let compile_s = start.elapsed().as_secs_f64();
        let readings = Readings::bind(&program, &Model::bind(&program, &grid)?, &played)?;
        let mut scopes = BTreeMap::<_, Vec<Node>>::new();
        for (site, part) in
            plan.slices.iter().enumerate().flat_map(|(site, it)| it.parts.iter().map(move |it| (site, it)))
        {
            scopes.entry(part.plan).or_default().push(Node {
                site,
                part: part.clone(),
                up: Rows::default(),
                down: None,
            });
        }
        let mut boards = vec![Measured::default(); plan.slices.len()];
        scopes.into_values().for_each(|nodes| measure(nodes, &readings, &mut boards));

        let most = |amount: fn(&Measured) -> f64| {
            let site = (0..boards.len()).max_by(|&a, &b| amount(&boards[a]).total_cmp(&amount(&boards[b])))?;
            let report = Report::new(&program, &plan, Some(&plan.slices[site].name()), LinkModel::STANDARD).ok()?;
            Some((amount(&boards[site]), report.busiest.into_iter().next()?))
        };
        let ((pass_s, slowest), (bytes, loudest)) =
            most(|it| it.pass_s).zip(most(|it| it.bytes_per_s)).ok_or("the grid has no controllers")?;
        let cpu = Report::new(&program, &plan, None, LinkModel::STANDARD).ok().and_then(|it| it.most_cpu);
        let slice = plan.slices.iter().map(|slice| slice.seal(|_| Vec::new()).body.len()).max().unwrap_or(0);
        println!(
            "| {name} | {compile_s:.2} | {:.0} | {:.2} | {:.2} | {:.0} | {:.0} | {:.1}% |",
            slice as f64 / 1e3,
            pass_s * 1e3,
            slowest.operations * constants::OPERATION_CPU_S * 1e3,
            bytes / 1e3,
            loudest.bytes_per_s() / 1e3,
            cpu.map_or(0.0, |it| 100.0 * it.load.cpu_share),
        );
    }
    Ok(())
}

/// One round of one scope. A parent's position is before its children's.
fn measure(mut nodes: Vec<Node>, readings: &Readings, boards: &mut [Measured]) {
    nodes.sort_by_key(|node| node.part.position);
    for at in (0..nodes.len()).rev() {
        nodes[at].up = pass(&nodes, at, readings).1;
    }
    for at in 0..nodes.len() {
        let runs = (0..REPEATS).map(|_| pass(&nodes, at, readings));
        let (seconds, _, answers) = runs.min_by(|a, b| a.0.total_cmp(&b.0)).expect("it is run at least once");
        boards[nodes[at].site].pass_s += seconds;
        for (child, answer) in nodes[at].part.clone().children.iter().zip(answers) {
            let child = child.position as usize;
            let on_the_wire = |rows: &Rows| {
                let rows = postcard::to_stdvec(rows).expect("rows always encode").len() as f64;
                rows + (rows / constants::PACKET_PAYLOAD_BYTES).ceil().max(1.0) * constants::PACKET_OVERHEAD_BYTES
            };
            let bytes = on_the_wire(&nodes[child].up) + on_the_wire(&answer);
            [at, child].iter().for_each(|&end| boards[nodes[end].site].bytes_per_s += constants::FRAMES_PER_S * bytes);
            nodes[child].down = Some(answer);
        }
    }
}

/// The seconds that it takes, the frame to the parent, and those to the children.
fn pass(nodes: &[Node], at: usize, readings: &Readings) -> (f64, Rows, Vec<Rows>) {
    let Node { part, down, .. } = &nodes[at];
    let mut evaluator = Evaluator::new(part.clone());
    for (index, input) in part.inputs.iter().enumerate() {
        let values = readings.inputs.get(&*input.name).and_then(|devices| devices.get(&input.device.id));
        evaluator.set_reading(index, values.map(Vec::as_slice));
    }
    let start = Instant::now();
    for (index, child) in part.children.iter().enumerate() {
        for lane in 0..=part.depth {
            let rows = &nodes[child.position as usize].up;
            evaluator.set_child(index, lane, Some(rows)).expect("the child made these rows");
        }
    }
    let up = evaluator.rows_up();
    evaluator.set_parent(down.as_ref()).expect("the parent made these rows");
    let answers = (0..part.children.len()).map(|child| evaluator.rows_down(child)).collect();
    (0..part.outputs.len()).for_each(|output| _ = black_box(evaluator.command(output)));
    (start.elapsed().as_secs_f64(), up, answers)
}
