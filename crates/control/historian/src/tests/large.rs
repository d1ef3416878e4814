//! A large grid is worked on in lots, which must change no row.

use rayon::prelude::*;

use super::accounts::minute_of;
use super::*;
use crate::minute::{self, Collected};
use crate::references::References;
use crate::store::{Batch, DeviceRow, SetpointRow};

const FEEDERS: usize = 3_000;
const BY_FEEDER: &str = "table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
fact ceiling(feeder; pu: number) at feeder.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, 2 * V) if inverter(I, B, _), bus(B, F, _), peak(F, V).
limit(I, Pu) if inverter(I, B, _), bus(B, F, _), ceiling(F, Pu), peak(F, _).";

/// Each feeder has two buses, with an inverter on each.
fn grid() -> Grid {
    let rows =
        |header: &str, count, row: fn(usize) -> String| format!("{header}\n{}", String::from_iter((0..count).map(row)));
    let files = [
        ("controller", rows("id", FEEDERS, |at| format!("c{at}\n"))),
        ("feeder", rows("id,controller", FEEDERS, |at| format!("f{at},c{at}\n"))),
        ("bus", rows("id,feeder,controller", 2 * FEEDERS, |at| format!("b{at},f{0},c{0}\n", at / 2))),
        ("inverter", rows("id,bus,rated_kw", 2 * FEEDERS, |at| format!("i{at},b{at},5\n"))),
    ];
    Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap()
}

/// Some gateways are not heard, and some sensors had a gap, which failed their feeders safe.
fn pages() -> Vec<Collected> {
    let page = |at: usize| {
        minute_of(&format!("b{at}"), |page, period| {
            page.inputs[1].device.id = format!("i{at}").into();
            page.outputs[0].0.id = format!("i{at}").into();
            period.inputs[0].last = Some([Number::from_f64(1.0 + at as f64 / 1e5)].into_iter().collect());
            period.inputs[0].has_gap = at % 2_000 == 11;
            if at % 1_000 == 10 {
                period.outputs[0].ms = [50_000, 0, 10_000, 0, 0];
            }
            period.revision = Revision(2);
        })
    };
    (0..2 * FEEDERS).filter(|at| at % 2_000 != 1_011).map(page).collect()
}

fn ceiling() -> Grid {
    Grid::parse([("ceiling".to_owned(), "feeder,pu\nf7,0.5\n".to_owned())]).unwrap()
}

#[test]
fn a_minute_is_explained_in_lots_as_it_would_be_on_the_whole_grid_and_after_a_fact_too() {
    let setpoints = |deployed: &Deployed| -> Vec<SetpointRow> {
        let (unbuilt, metered) = Default::default();
        minute::rows(Time(NOON), &[pages()], (deployed, Some(deployed)), &unbuilt, metered).remove(0).setpoints
    };
    let (mut grid, mut deployed) = (grid(), deployed(BY_FEEDER, &grid()).with_facts(2, ceiling()).unwrap());
    let in_lots = setpoints(&deployed);
    assert!(deployed.programs[0].references.par_iter().len() > 1);
    grid.sheets.extend(ceiling().sheets);
    deployed.programs[0].references = References::default().then(&deployed.program, &grid, usize::MAX).unwrap();
    assert!(deployed.programs[0].references.par_iter().len() == 1 && in_lots == setpoints(&deployed));
    assert_eq!([0, 14].map(|at| in_lots[at].rule_value), [Some(2.00002), Some(0.5)]);
    assert_eq!(in_lots[10].cause.as_deref(), Some("the voltage of b11 was missing"));
    assert!(in_lots[1_010].cause.as_ref().unwrap().contains("bus/b1011 has no record"));
}

#[test]
fn a_fact_has_only_its_own_lot_prepared_again() {
    let before = deployed(BY_FEEDER, &grid());
    let after = before.with_facts(2, ceiling()).unwrap();
    let pairs = before.programs[0].references.par_iter().zip(after.programs[0].references.par_iter());
    assert!(pairs.len() > 1 && pairs.filter(|&(old, new)| !std::ptr::eq(old, new)).count() == 1);
}

#[test]
fn a_file_of_many_row_groups_is_read_back_whole_and_in_order() {
    let (folder, row) = (TempDir::new().unwrap(), |at: i64| DeviceRow {
        device: format!("i{at}"),
        energy_kwh: (at % 3 > 0).then_some(at as f64),
        ..DeviceRow::default()
    });
    let (store, devices) = (store(&folder), Vec::from_iter((0..150_000).map(row)));
    store.append(Time(NOON), Batch { devices: devices.clone(), ..Batch::default() }, &()).unwrap();
    let name = store.names_at(Time(NOON)).unwrap()[0];
    assert!(store.read::<DeviceRow>(name).unwrap() == devices && store.read::<SetpointRow>(name).unwrap().is_empty());
    assert!(store.damaged().is_empty());
}
