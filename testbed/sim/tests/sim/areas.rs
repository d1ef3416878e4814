//! Under a program that spans the whole grid, an area that is cut off harms no other.

use std::collections::BTreeSet;

use poletop_lakeshore::{Size, generate};
use poletop_language::Grid;
use poletop_plan::NodeId;
use poletop_scenario::{ProgramText, Who, cells};

use crate::stage::{CUT, KILL, Stage, named, program_at, repository};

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

/// Three areas have five substation controllers, so each of those is a keeper, and so is each host of the hub.
#[test]
#[should_panic(expected = "fail-safes, such as")]
fn known_issue_a_scope_that_spans_areas_goes_on_when_every_keeper_dies() {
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
    let stage = Stage::on(grid, ProgramText { name: "heard.rules".into(), text: text.into() }, 8.0);
    let hubs = stage.slices().into_iter().filter(|slice| slice.label.site != slice.label.hosts[0].home_site());
    let (hosts, keepers) = (Vec::from_iter(hubs.flat_map(|slice| slice.label.hosts)), stage.keepers());
    assert!(!hosts.is_empty() && hosts.iter().all(|&host| keepers.iter().any(|it| NodeId::of(it) == host)));
    stage.fault(2.0, KILL, Who::Keepers, 5.0).play().assert_no_failsafe();
}
