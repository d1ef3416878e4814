//! Times the engine on Lakeshore's busiest part, doing what a controller asks of it each second.
//!
//! `cargo run --release -p poletop-compiler --example engine_load -- examples/programs/curtail.rules`

use std::hint::black_box;
use std::path::Path;
use std::time::Instant;

use poletop_compiler::{Options, compile};
use poletop_engine::Evaluator;
use poletop_lakeshore::{Size, generate};
use poletop_language::Number;
use poletop_plan::{Duty, Memory, Part, Rows};

const TICKS_PER_S: usize = 5;
const SECONDS: usize = 2;
/// The best of many short runs is little disturbed by whatever else the machine is doing.
const REPEATS: usize = 500;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let program = poletop_language::load(Path::new(&std::env::args().nth(1).ok_or("give a program")?))?;
    let plan = compile(&program, &generate(Size::of(1_000), 1)?, &Options::default())?;
    let parts = plan.slices.iter().flat_map(|slice| &slice.parts);
    let part = parts.max_by_key(|part| part.gateways.len()).ok_or("the plan has no parts")?;
    let frames = Vec::from_iter(part.gateways.iter().map(|leaf| two_frames(&part.duty(leaf))));
    let [moving, quiet] = [1, 20].map(|period| {
        (0..REPEATS).map(|_| microseconds_per_second(part, &frames, period)).fold(f64::INFINITY, f64::min)
    });
    println!("{} gateways, in us of CPU a second:", frames.len());
    println!("  {moving:.0} if every share changes, {quiet:.0} if one in twenty does");
    Ok(())
}

/// Every reading is over the limit, so that every rule has work to do.
fn two_frames(duty: &Duty) -> [Rows; 2] {
    let mut evaluator = Evaluator::new(duty.circuit(Memory::UNLIMITED).expect("the compiler made it").into());
    [1.06, 1.061].map(|value| {
        for (at, input) in duty.inputs.iter().enumerate() {
            evaluator.set_reading(at, Some(&vec![Number::from_f64(value); input.columns.len()]));
        }
        evaluator.rows_up()
    })
}

/// In each tick: a frame from each gateway, and an answer to it.
fn microseconds_per_second(part: &Part, frames: &[[Rows; 2]], period: usize) -> f64 {
    let mut evaluator = Evaluator::new(part.circuit.clone());
    let start = Instant::now();
    for tick in 0..SECONDS * TICKS_PER_S {
        for (place, frames) in (part.children.len()..).zip(frames) {
            for lane in 0..=part.depth {
                let rows = &frames[(tick + place) / period % 2];
                evaluator.set_child(place, lane, Some(rows)).expect("the gateway made these rows");
            }
            black_box(evaluator.rows_down(place));
        }
    }
    start.elapsed().as_secs_f64() * 1e6 / SECONDS as f64
}
