//! A fault or a change costs only the devices that it touches.

use poletop_language::{Attachment, Grid};
use poletop_record::Source;
use poletop_scenario::{Disk, Fault, Happening, PlantEvent, ProgramText, Request, cells};

use crate::field::with_fault;
use crate::flat::counting_buses;
use crate::half_delivered::{BUSES_OF_F1, counting, counting_village, value_at, with_grid};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named, seconds};

/// Each inverter counts the buses of the whole grid, and area s3 is dark from second 1 to the end.
pub fn with_a_dark_area(length: f64) -> Stage {
    let (mut stage, area) = (counting_buses(length).0.attached(Attachment::Standard), ["s3a", "s3b", "p9"]);
    let inside = cells(&stage.0.grid, "bus", ["id", "controller"]).into_iter().filter(|[_, it]| area.contains(it));
    let (buses, controllers) = (inside.map(|[id, _]| id.to_owned()).collect(), Vec::new());
    let dark = PlantEvent::Field { buses, controllers, fault: KILL, lasting: None };
    stage.0.add(seconds(1.0), Happening::Plant(dark));
    stage.fault(1.0, KILL, named(&area), length - 1.0)
}

/// At second 8 that count is deployed, with these rows added to the grid.
fn assert_the_other_areas_go_on(before: ProgramText, added: &[(&str, &str)]) {
    let mut stage = with_a_dark_area(16.0);
    let (program, mut grid) = (std::mem::replace(&mut stage.0.program, before), stage.0.grid.clone());
    for &(sheet, row) in added {
        let text = format!("{}{row}\n", grid.sheets[sheet].text());
        grid.sheets.extend(Grid::parse([(sheet.to_owned(), text)]).unwrap().sheets);
    }
    let stage = stage.ask(8.0, Request::Deploy { program, grid: Some(grid), leave: Default::default() });
    let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
    for inverter in ["f1", "f2"].into_iter().flat_map(|feeder| outcome.inverters("feeder", feeder)) {
        let writes = Vec::from_iter(outcome.writes("edition", inverter).filter(|it| outcome.seconds(it.at) > 8.0));
        assert!(writes.iter().all(|write| write.source == Source::Rule), "{inverter} failed safe: {writes:?}");
        assert!(writes.iter().any(|write| write.revision.0 == 2), "{inverter} is still on the old plan");
    }
}

#[test]
fn a_bus_that_is_added_to_a_dark_area_costs_the_other_areas_nothing() {
    assert_the_other_areas_go_on(
        counting_buses(0.0).0.0.program,
        &[("bus", "new,f3,p9,8,2"), ("line", "f3b4,new,1,0.9")],
    );
}

#[test]
fn a_program_that_begins_to_read_a_dark_area_costs_the_other_areas_nothing() {
    assert_the_other_areas_go_on(counting(0), &[]);
}

/// Its first reading is often from before its new sessions, and cannot be dated for any host.
#[test]
fn a_gateway_with_a_slow_meter_restarts_at_no_cost_to_its_feeder() {
    let mut stage = counting_village(84.0).attached(Attachment::Standard);
    stage.0.program.text = stage.0.program.text.replace("N + 0", "clamp(N, 0, 20)");
    (stage.0.devices.measure_every, stage.0.device_links.loss, stage.0.links.loss) = (seconds(1.0), 0.0, 0.0);
    let restart = |stage, turn| with_fault(stage, 2.0 + 4.05 * f64::from(turn), KILL, 0.5);
    let outcome = (0..20).fold(stage, restart).play();
    let own = outcome.inverters("id", "f1b5");
    assert_eq!(outcome.failsafes().into_iter().find(|(inverter, _)| !own.contains(inverter)), None);
}

/// The pole hears its gateway a moment before it has its slice, and no other host has a session with that gateway.
#[test]
fn a_gateway_that_has_moved_while_its_only_host_lost_its_disk_soon_has_its_assignment() {
    let stage = counting_village(12.0).attached(Attachment::Wired);
    let stage = with_grid(stage, counting(0), "bus", "f1b5,f1,p2", "f1b5,f1,p5");
    let stage = stage.fault(1.0, Fault::Kill { disk: Disk::Empty }, named(&["p2"]), 2.6);
    let outcome = stage.fault(3.5, CUT, named(&["p2"]), 1.0).play();
    assert_eq!(value_at(&outcome, "f1i1", 9.5), BUSES_OF_F1);
}

/// All readings are `optional`. One gateway has this fault from second 2 to 16, and a fact for its feeder may come at second 4.
fn bystanders_of(fault: Fault, has_a_fact: bool) -> u64 {
    let stage = with_fault(Stage::village("curtail-tolerant", 22.0).attached(Attachment::Standard), 2.0, fault, 14.0);
    let Stage(scenario) = if has_a_fact { stage.put_ceiling(4.0, 1.049) } else { stage };
    let Outcome { verdict, .. } = Outcome::but_for_bystanders(&scenario);
    assert!(verdict.checked.bystanders > 0, "{verdict}");
    verdict.violations.bystanders
}

#[test]
fn a_dark_gateway_and_a_fact_or_a_deaf_one_alone_cost_the_others_no_failsafe() {
    assert_eq!([bystanders_of(CUT, true), bystanders_of(Fault::Deafness, false)], [0, 0]);
}

#[test]
fn a_deaf_gateway_and_a_fact_cost_the_others_no_failsafe() {
    assert_eq!(bystanders_of(Fault::Deafness, true), 0);
}
