//! The figures in journal/numbers.md: `cargo run --release -p poletop-number --example number_options`

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::Instant;

use poletop_number::{Fault, Number};

const SCALE: i128 = 1_000_000;

fn main() {
    // The outputs of 38,000 inverters, between 0.001 and 10 kW.
    let outputs: Vec<_> = (0..38_000).map(|n| Number::try_from((n * 7_919 % 10_000 + 1) * 1_000).unwrap()).collect();
    let floats: Vec<_> = outputs.iter().map(|kw| kw.to_f64()).collect();
    let sum_by_sites = |size| floats.chunks(size).map(|site| site.iter().sum::<f64>()).sum::<f64>();
    let sums: BTreeSet<_> = (1..=100).map(|size| sum_by_sites(size).to_bits()).collect();
    println!("f64: {} different totals from 100 ways of grouping one sum", sums.len());
    let cut = |kw: f64| (kw * 1e6).trunc() as i64;
    let wrong = outputs.iter().filter(|kw| cut(kw.to_f64()) != kw.millionths()).count();
    println!("f64: {wrong} of {} readings change when cut to six places", outputs.len());

    let wide = |number: Number| i128::from(number.millionths());
    time("multiply, 64 bits when it fits", &outputs, Number::times);
    time("multiply, always 128 bits", &outputs, |a, b| Number::from_millionths(wide(a) * wide(b) / SCALE));
    time("divide, 64 bits when it fits", &outputs, Number::divided_by);
    time("divide, always 128 bits", &outputs, |a, b| Number::from_millionths(wide(a) * SCALE / wide(b)));
}

fn time(what: &str, numbers: &[Number], operation: impl Fn(Number, Number) -> Result<Number, Fault>) {
    let round = |_| {
        let start = Instant::now();
        numbers.windows(2).for_each(|pair| _ = black_box(operation(black_box(pair[0]), pair[1])));
        start.elapsed()
    };
    let best = (0..200).map(round).min().unwrap();
    println!("{what}: {:.1} ns", best.as_secs_f64() * 1e9 / numbers.len() as f64);
}
