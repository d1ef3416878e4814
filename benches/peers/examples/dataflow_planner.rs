//! A trial of differential-dataflow as an incremental planner: the skeleton and grounding of `curtail.rules`, written by
//! hand over integers. It stops where scopes would be found, so its figures are the least that the design could cost.
//!
//! `cargo run --release -p poletop-peers --example dataflow_planner -- 24000`

use std::collections::HashMap;
use std::time::Instant;

use differential_dataflow::input::Input;
use differential_dataflow::operators::Iterate;
use poletop_lakeshore::{Size, generate};
use timely::WorkerConfig;
use timely::communication::allocator::{Allocator, thread::Thread};
use timely::dataflow::ProbeHandle;
use timely::dataflow::operators::Probe;
use timely::worker::Worker;

fn main() -> anyhow::Result<()> {
    let controllers = std::env::args().nth(1).unwrap_or_default().parse()?;
    let grid = generate(Size::of(controllers), 1).map_err(|error| anyhow::anyhow!("{error}"))?;
    let mut numbers = HashMap::new();
    let mut pairs = |file: &str, columns: [&str; 2]| -> Vec<(u32, u32)> {
        let sheet = &grid.sheets[file];
        let mut number = |row, column| {
            let next = numbers.len() as u32;
            *numbers.entry(sheet.cell(row, sheet.column(column).unwrap()).to_owned()).or_insert(next)
        };
        (0..sheet.row_count()).map(|row| (number(row, columns[0]), number(row, columns[1]))).collect()
    };
    let tables =
        [pairs("bus", ["id", "feeder"]), pairs("line", ["from_bus", "to_bus"]), pairs("inverter", ["bus", "id"])];

    let mut worker = Worker::new(WorkerConfig::default(), Allocator::Thread(Thread::default()), None);
    let probe = ProbeHandle::new();
    let mut inputs = worker.dataflow::<u64, _, _>(|scope| {
        let [(bus_in, bus), (line_in, line), (inverter_in, inverter), (exempt_in, exempt)] =
            [(); 4].map(|()| scope.new_collection::<(u32, u32), isize>());
        let on = inverter.clone().join_map(bus.clone(), |&bus, &id, &feeder| (id, (bus, feeder)));
        let shares = on.antijoin(exempt.map(|(id, _)| id)).map(|(id, (bus, feeder))| (bus, (feeder, id)));
        let heads = bus.clone().antijoin(line.clone().map(|(_, to)| to)).map(|(bus, _)| (bus, 0_u32));
        let ohms = heads.clone().iterate(|scope, ohms| {
            let below = ohms.join_map(line.enter(scope), |_, up, &to| (to, up + 1));
            below.concat(heads.enter(scope)).distinct()
        });
        let fleet = shares.clone().join_map(ohms, |_, &(feeder, _), &ohms| (feeder, ohms));
        let fleet =
            fleet.reduce(|_, all, sum| sum.push((all.iter().map(|(it, n)| **it as isize * n).sum::<isize>(), 1_isize)));
        // Each derivation is its head's key, with its rule and one more word.
        let sharing = shares.map(|(_, share)| share);
        let readings = bus.flat_map(|(bus, feeder)| [(feeder, (0, bus)), (feeder, (1, bus))]);
        let totals = sharing.clone().map(|(feeder, id)| (feeder, (2, id)));
        let rated = inverter.map(|(bus, id)| (id, (3, bus)));
        let limits = sharing.join_map(fleet, |&feeder, &id, &sum| [(id, (4, feeder)), (id, (5, sum as u32))]);
        let derivations = readings.concat(totals).concat(rated).concat(limits.flat_map(|both| both));
        derivations.arrange_by_key().stream.probe_with(&probe);
        [bus_in, line_in, inverter_in, exempt_in]
    });

    let (bus, inverter) = tables[2][0];
    let whole = tables.into_iter().enumerate().flat_map(|(at, rows)| rows.into_iter().map(move |row| (at, row)));
    let changes =
        [("whole", whole.collect()), ("a fact", vec![(3, (inverter, 0))]), ("an inverter", vec![(2, (bus, u32::MAX))])];
    for ((what, rows), time) in changes.into_iter().zip(1..) {
        let start = Instant::now();
        rows.into_iter().for_each(|(at, row)| inputs[at].insert(row));
        for input in &mut inputs {
            input.advance_to(time);
            input.flush();
        }
        worker.step_while(|| probe.less_than(&time));
        println!("{what}: {:.1?}", start.elapsed());
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    status
        .lines()
        .filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"))
        .for_each(|it| println!("{it}"));
    Ok(())
}
