//! Under a program that spans the whole grid, an area that is cut off harms no other.

use std::collections::BTreeSet;

use poletop_lakeshore::{Size, generate};
use poletop_language::Grid;
use poletop_plan::NodeId;
use poletop_record::{Source, Write};
use poletop_scenario::{Disk, Fault, ProgramText, Roster, Who, cells};

use crate::stage::{CUT, KILL, Stage, name_of, named, program_at, repository};

/// Four areas, with a cap that never binds.
pub fn grid() -> Grid {
    let size = Size { inverters: Some(600), feeders: Some(40), largest: Some(30), ..Size::of(80) };
    let mut grid = generate(size, 1).unwrap();
    grid.sheets.extend(Grid::parse([("ceiling_kw".to_owned(), "kw\n1000000\n".to_owned())]).unwrap().sheets);
    grid
}

pub fn suite(name: &str) -> ProgramText {
    program_at(&repository().join(format!("benches/suite/{name}.rules")))
}

#[test]
fn hubs_come_and_go_with_a_deploy_and_cause_no_failsafe() {
    let stage = Stage::on(grid(), suite("one-team"), 12.0).deploy(1.0, suite("two-teams"));
    let outcome = stage.deploy(7.0, suite("one-team")).play();
    outcome.assert_all_saved();
    outcome.assert_no_failsafe();
}

#[test]
fn whichever_area_is_cut_off_no_inverter_of_another_fails_safe() {
    let grid = grid();
    let controllers = cells(&grid, "controller", ["id", "substation"]);
    let areas: BTreeSet<&str> = controllers.iter().map(|[_, area]| *area).collect();
    assert!(areas.len() >= 3);
    for area in areas {
        let inside: Vec<&str> = controllers.iter().filter(|[_, it]| *it == area).map(|[name, _]| *name).collect();
        let stage = Stage::on(grid.clone(), suite("two-teams"), 8.0);
        let outcome = stage.fault(1.0, CUT, named(&inside), 5.0).play();
        assert!(outcome.record.run.all_controlled);

        let buses = cells(&grid, "bus", ["id", "controller"]);
        let buses: Vec<&str> = buses.iter().filter(|[_, it]| inside.contains(it)).map(|[bus, _]| *bus).collect();
        let inverters = cells(&grid, "inverter", ["id", "bus"]);
        let is_inside = |device: &str| inverters.iter().any(|[id, bus]| *id == device && buses.contains(bus));
        let harmed: Vec<_> = outcome.failsafes().into_iter().filter(|(device, _)| !is_inside(device)).collect();
        assert!(harmed.is_empty(), "with {area} cut off, {} fail-safes, such as {:?}", harmed.len(), harmed[0]);
    }
}

/// Three areas have five substation controllers, so each of those is a keeper, and so is each host of the hub but its reserve.
fn with_a_hub_on_keepers(length: f64) -> (Stage, String) {
    let text = "table bus(id; controller) at controller.
        table inverter(id; bus) at bus.
        input voltage(bus; pu: number) at bus.
        output edition(inverter; n: number) at inverter.
        failsafe edition(I, -1) if inverter(I, _).
        heard(count) if voltage(_, _).
        edition(I, N) if heard(N), inverter(I, _).";
    let mut grid = Stage::village("probe", 0.0).0.grid;
    let controllers = grid.sheets["controller"].text().replace("s3b,s3,substation", "s3b,s3,pole");
    grid.sheets.extend(Grid::parse([("controller".to_owned(), controllers)]).unwrap().sheets);
    let stage = Stage::on(grid, ProgramText { name: "heard.rules".into(), text: text.into() }, length);
    let hubs = stage.slices().into_iter().filter(|slice| slice.label.site != slice.label.hosts[0].home_site());
    let (hosts, keepers) = (Vec::from_iter(hubs.flat_map(|slice| slice.label.hosts)), stage.keepers());
    assert!(hosts[..3].iter().all(|&host| keepers.iter().any(|it| NodeId::of(it) == host)));
    let last = name_of(&Roster::of(&stage.0.grid), hosts[hosts.len() - 1]).to_owned();
    (stage, last)
}

#[test]
fn a_scope_that_spans_areas_goes_on_when_every_keeper_dies() {
    with_a_hub_on_keepers(8.0).0.fault(2.0, KILL, Who::Keepers, 5.0).play().assert_no_failsafe();
}

#[test]
fn the_reserve_of_a_hub_makes_good_a_deploy_that_it_missed_and_a_lost_disk() {
    for fault in [CUT, Fault::Kill { disk: Disk::Empty }] {
        let (stage, reserve) = with_a_hub_on_keepers(18.0);
        let next =
            ProgramText { text: stage.0.program.text.replace("(I, N)", "(I, N + 1)"), ..stage.0.program.clone() };
        let stage = stage.fault(1.0, fault, named(&[reserve]), 4.0).deploy(2.0, next);
        stage.fault(12.0, KILL, Who::Keepers, 5.0).play().assert_no_failsafe();
    }
}

/// The total counts 1 for each bus that is heard, and 1,000 if it is in the area that is cut off.
#[test]
fn no_total_lacks_a_gateway_of_its_own_side_when_an_area_comes_back() {
    for area in ["s1", "s2", "s3"] {
        let text = format!(
            "table controller(id; substation: text) at id.
            table bus(id; controller) at controller.
            table inverter(id; bus) at bus.
            input voltage(bus; pu: number) at bus optional.
            output edition(inverter; n: number) at inverter.
            failsafe edition(I, -1) if inverter(I, _).
            inside(B) if bus(B, C), controller(C, \"{area}\").
            near(count) if voltage(B, _), inside(B).
            far(count) if voltage(B, _), not inside(B).
            edition(I, 1000 * Near + Far) if near(Near), far(Far), inverter(I, _)."
        );
        let grid = Stage::village("probe", 0.0).0.grid;
        let controllers = cells(&grid, "controller", ["id", "substation"]);
        let inside = Vec::from_iter(controllers.iter().filter(|[_, it]| *it == area).map(|[name, _]| *name));
        let buses = cells(&grid, "bus", ["id", "controller"]);
        let buses = Vec::from_iter(buses.iter().filter(|[_, it]| inside.contains(it)).map(|[bus, _]| *bus));
        let stage = Stage::on(grid.clone(), ProgramText { name: "total.rules".into(), text }, 10.0);
        let stage = stage.fault(1.0, CUT, named(&inside), 7.0);
        for outcome in stage.draws(8).map(Stage::play) {
            for [device, bus] in cells(&grid, "inverter", ["id", "bus"]) {
                let own_side = |write: &Write| match buses.contains(&bus) {
                    true => write.value.to_f64() as u32 / 1_000,
                    false => write.value.to_f64() as u32 % 1_000,
                };
                let writes = &outcome.record.plant.writes["edition"][device];
                let all = own_side(writes.last().unwrap());
                let mut since_the_heal = writes.iter().filter(|it| outcome.seconds(it.at) > 8.0);
                let short = since_the_heal.find(|it| it.source == Source::Rule && own_side(it) < all);
                assert_eq!(short, None, "{area} cut off, seed {}: {device}", outcome.record.run.seed);
            }
        }
    }
}
