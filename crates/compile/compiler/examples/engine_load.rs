//! Times the engine on Lakeshore's busiest parts, doing what a controller asks of it each second.
//!
//! `cargo run --release -p poletop-compiler --example engine_load -- examples/programs/curtail.rules`

use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use poletop_compiler::{Options, compile};
use poletop_engine::Evaluator;
use poletop_lakeshore::{Size, generate};
use poletop_language::Number;
use poletop_plan::{Part, Rows};

const TICKS_PER_S: usize = 5;
const SECONDS: usize = 2;
/// The best of many short runs is little disturbed by whatever else the machine is doing.
const REPEATS: usize = 500;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let program = poletop_language::load(Path::new(&std::env::args().nth(1).ok_or("give a program")?))?;
    let plan = compile(&program, &generate(Size::of(1_000), 1)?, &Options::default())?;
    let parts: Vec<&Arc<Part>> = plan.slices.iter().flat_map(|slice| &slice.parts).collect();
    let most = |what: fn(&Part) -> usize| *parts.iter().max_by_key(|part| what(part)).expect("a plan has parts");
    let busiest =
        [("most readings", most(|part| part.inputs.len())), ("most children", most(|part| part.children.len()))];
    for (name, part) in busiest {
        let at = |position| parts.iter().find(|it| (it.plan, it.position) == (part.plan, position));
        let children = part.children.iter().filter_map(|child| at(child.position));
        let frames: Vec<[Rows; 2]> = children.map(|child| two_frames(child)).collect();
        let [moving, quiet] = [1, 20].map(|period| {
            (0..REPEATS).map(|_| microseconds_per_second(part, &frames, period)).fold(f64::INFINITY, f64::min)
        });
        println!("{name} ({} readings, {} children), in us of CPU a second:", part.inputs.len(), frames.len());
        println!("  {moving:.0} if every reading changes, {quiet:.0} if one in twenty does");
    }
    Ok(())
}

/// Over the limit, so that every rule has work to do.
fn read(evaluator: &mut Evaluator, part: &Part, input: usize, variation: usize) {
    let value = Number::from_f64(1.06 + (variation % 7) as f64 / 1000.0);
    evaluator.set_reading(input, Some(&[value; 8][..part.inputs[input].columns.len()]));
}

fn two_frames(part: &Arc<Part>) -> [Rows; 2] {
    let mut evaluator = Evaluator::new(part.clone());
    [0, 1].map(|variation| {
        (0..part.inputs.len()).for_each(|input| read(&mut evaluator, part, input, variation));
        evaluator.rows_up()
    })
}

/// In each tick: every reading, spread between the children's frames; an answer to each frame; and the setpoints.
fn microseconds_per_second(part: &Arc<Part>, frames: &[[Rows; 2]], period: usize) -> f64 {
    let mut evaluator = Evaluator::new(part.clone());
    let start = Instant::now();
    for tick in 0..SECONDS * TICKS_PER_S {
        for turn in 0..=frames.len() {
            for input in (turn..part.inputs.len()).step_by(frames.len() + 1) {
                read(&mut evaluator, part, input, (tick + input) / period);
            }
            if let Some(frames) = frames.get(turn) {
                for lane in 0..=part.depth {
                    evaluator.set_child(turn, lane, Some(&frames[tick % 2])).expect("the child made these rows");
                }
                black_box(evaluator.rows_down(turn));
            } else {
                (0..part.outputs.len()).for_each(|output| _ = black_box(evaluator.command(output)));
            }
        }
    }
    start.elapsed().as_secs_f64() * 1e6 / SECONDS as f64
}
