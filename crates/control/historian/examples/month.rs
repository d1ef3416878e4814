//! Times `poletop report` over a month of made-up daily totals, for a grid of Lakeshore's size.
//!
//!     cargo run --release -p poletop-historian --example month

use std::collections::BTreeSet;
use std::time::Instant;

use jiff::civil::date;
use poletop_historian::api::ReportQuery;
use poletop_historian::store::{Store, Time, TotalRow, Totals};

const FEEDERS: usize = 520;
const CUSTOMERS: usize = 38_000;

fn main() -> anyhow::Result<()> {
    let (folder, mut random) = (tempfile::tempdir()?, fastrand::Rng::with_seed(1));
    let (store, mut lost_kwh) = (Store::open(folder.path())?, 0.0);
    for day in 1..=31 {
        let mut totals = Totals::default();
        for customer in 0..CUSTOMERS {
            let (feeder, lost) = (customer % FEEDERS, 3.0 * random.f64());
            lost_kwh += lost;
            totals.add(TotalRow {
                drawn_kwh: None,
                device: format!("f{feeder}i{}", customer / FEEDERS),
                feeder: Some(format!("f{feeder}")),
                metered_s: 86_400.0 - 60.0 * random.f64(),
                energy_kwh: 40.0 * random.f64(),
                lost_kwh: Some(lost),
                causes: poletop_historian::api::Causes([("program:main".into(), lost)].into()),
                unassessed_kwh: Some(0.0),
                failsafe_s: 10.0 * random.f64(),
            });
        }
        store.save_totals(date(2026, 12, day), totals, &BTreeSet::new())?;
    }
    let files = std::fs::read_dir(folder.path().join("totals"))?;
    let bytes = files.map(|file| Ok(file?.metadata()?.len())).sum::<anyhow::Result<u64>>()?;
    println!("31 days of {CUSTOMERS} customers take {:.1} MB", bytes as f64 / 1e6);
    for by_customer in [false, true] {
        let (from, to, began) = (Some("2026-12-01".to_owned()), Some("2026-12-31".to_owned()), Instant::now());
        let report =
            poletop_historian::report(&store, &ReportQuery { from, to, by_customer, feeder: None }, Time(i64::MAX))?;
        println!("a report of {} rows takes {:.2} s", report.rows.len(), began.elapsed().as_secs_f64());
        anyhow::ensure!(
            report.total.lost_kwh.is_some_and(|total| (total / lost_kwh - 1.0).abs() < 1e-9),
            "the total is wrong"
        );
    }
    Ok(())
}
