//! A revision that has reached only some of a scope's sites when the keepers die does not begin, so the whole scope stays on the one before.

use std::collections::BTreeSet;
use std::ops::Range;

use poletop_language::Grid;
use poletop_record::Source;
use poletop_scenario::{Disk, Fault, Happening, PlantEvent, ProgramText, Request, Who, cells};

use crate::areas::{grid, suite};
use crate::dead_link::with_dead_links;
use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, SILENCE, Stage, named, second_probe, seconds};

/// The site's two poles miss what is saved at second 2, and are back in touch with their neighbours at 2.4.
fn missed_by(site: &str, stage: Stage) -> Stage {
    let poles = named(&stage.hosts(site)[..2]);
    stage.fault(2.0, CUT, poles, 0.4)
}

fn new_edition(length: f64) -> Stage {
    missed_by("p3", Stage::village("probe", length).deploy(2.0, second_probe()))
}

pub fn with_grid(stage: Stage, program: ProgramText, sheet: &str, from: &str, to: &str) -> Stage {
    let mut grid = stage.0.grid.clone();
    assert!(grid.sheets[sheet].text().contains(from));
    let text = grid.sheets[sheet].text().replacen(from, to, 1);
    grid.sheets.extend(Grid::parse([(sheet.to_owned(), text)]).unwrap().sheets);
    stage.ask(2.0, Request::Deploy { program, grid: Some(grid), leave: Default::default() })
}

/// When the first inverter of f1 had the new edition. Without this, a test might not have held anything up.
fn first_switch(outcome: &Outcome) -> f64 {
    let writes = outcome.inverters("feeder", "f1").into_iter().flat_map(|it| outcome.writes("edition", it));
    outcome.seconds(writes.filter(|write| write.revision.0 == 2).map(|write| write.at).min().unwrap())
}

#[test]
fn the_old_plan_outlasts_a_long_outage_of_the_keepers_and_the_death_of_any_pole() {
    for pole in ["p1", "p2", "p3", "p4", "p5", "p6"] {
        let stage = new_edition(52.0).fault(2.4, KILL, Who::Keepers, 45.0);
        let outcome = stage.fault(40.0, KILL, named(&[pole]), 3.0).play();
        outcome.assert_no_failsafe();
        assert!(first_switch(&outcome) > 47.0, "{pole}");
    }
}

#[test]
fn control_goes_on_when_poles_restart_with_a_revision_half_delivered() {
    let stage = new_edition(24.0).fault(2.4, KILL, Who::Keepers, 20.0);
    let hosts = stage.hosts("p1");
    stage
        .fault(8.0, KILL, named(&hosts[..1]), 1.0)
        .fault(14.0, KILL, named(&hosts[1..2]), 1.0)
        .play()
        .assert_no_failsafe();
}

#[test]
fn control_returns_when_every_pole_restarts_at_once_with_a_revision_half_delivered() {
    let stage = missed_by("p3", counting_village(24.0).deploy(2.0, counting(1_000)));
    let poles = named(&["p1", "p2", "p3", "p4", "p5", "p6", "p10", "p11"]);
    let outcome = stage.fault(2.4, KILL, Who::Keepers, 20.0).fault(8.0, KILL, poles, 3.0).play();
    assert_eq!(values_at(&outcome, 16.0), [BUSES_OF_F1].into());
}

/// The poles that are behind turn to the other keepers.
#[test]
fn control_goes_on_when_an_areas_depots_die_in_mid_delivery() {
    let stages = new_edition(16.0).fault(2.4, KILL, named(&["s1a", "s1b"]), 13.0).draws(8);
    let outcomes = Vec::from_iter(stages.map(Stage::play));
    outcomes.iter().for_each(Outcome::assert_no_failsafe);
    assert!(outcomes.iter().any(|outcome| first_switch(outcome) > 3.3));
    assert!(outcomes.iter().all(|outcome| first_switch(outcome) < 7.0));
}

/// Its depots die too, or they would serve the whole of the new plan by themselves.
#[test]
fn control_goes_on_in_an_area_that_is_cut_off_in_mid_delivery() {
    let area = named(&["s1a", "s1b", "p1", "p2", "p3", "p4", "p5", "p6", "p10", "p11"]);
    let outcome = new_edition(16.0).fault(2.4, CUT, area, 10.0).fault(2.4, KILL, named(&["s1a", "s1b"]), 10.0).play();
    outcome.assert_no_failsafe();
    assert!(first_switch(&outcome) > 12.0);
}

#[test]
fn a_bus_that_is_half_moved_is_served_by_its_old_site() {
    for to in ["p3", "p5"] {
        let stage = Stage::village("probe", 16.0);
        let stage = with_grid(stage, second_probe(), "bus", "f1b5,f1,p2", &format!("f1b5,f1,{to}"));
        let outcome = missed_by("p3", stage).fault(2.4, KILL, Who::Keepers, 10.0).play();
        outcome.assert_no_failsafe();
        assert!(first_switch(&outcome) > 12.0);
    }
}

/// Each inverter is told how many of its feeder's buses are heard, plus this.
pub fn counting(added: u32) -> ProgramText {
    let text = format!(
        "table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input voltage(bus; pu: number) at bus optional.
        output edition(inverter; n: number) at inverter.
        failsafe edition(I, -1) if inverter(I, _).
        heard(F, count) if voltage(B, _), bus(B, F, _).
        edition(I, N + {added}) if heard(F, N), bus(B, F, _), inverter(I, B)."
    );
    ProgramText { name: "heard.rules".into(), text }
}

pub const BUSES_OF_F1: i64 = 24;

pub fn counting_village(length: f64) -> Stage {
    Stage::on(Stage::village("probe", 0.0).0.grid, counting(0), length)
}

pub fn value_at(outcome: &Outcome, inverter: &str, time: f64) -> i64 {
    let writes = &outcome.record.plant.writes["edition"][inverter];
    writes.iter().rfind(|write| outcome.seconds(write.at) < time).unwrap().value.to_f64() as i64
}

/// What each inverter of f1 has at this time.
fn values_at(outcome: &Outcome, time: f64) -> BTreeSet<i64> {
    outcome.inverters("feeder", "f1").into_iter().map(|inverter| value_at(outcome, inverter, time)).collect()
}

/// The deploy also adds an inverter, which has no older plan to stay on.
#[test]
fn no_value_is_computed_from_half_a_feeders_optional_readings() {
    let stage = with_grid(counting_village(16.0), counting(1_000), "inverter", "f1i0,", "new,f1b5,5\nf1i0,");
    let outcome = missed_by("p3", stage).fault(2.4, KILL, Who::Keepers, 10.0).play();
    let writes = outcome.inverters("feeder", "f1").into_iter().flat_map(|it| outcome.writes("edition", it));
    let values = writes.filter(|write| write.source == Source::Rule).map(|write| write.value.to_f64() as i64);
    assert_eq!(BTreeSet::from_iter(values.map(|value| value % 1_000)), [BUSES_OF_F1].into());
    assert!(outcome.failsafes().iter().all(|(device, _)| *device == "new"), "{:?}", outcome.failsafes());
}

#[test]
fn the_feeder_is_whole_again_after_the_site_that_is_behind_has_been_cut_off() {
    let stage = missed_by("p3", counting_village(24.0).deploy(2.0, counting(1_000)));
    let poles = named(&stage.hosts("p3")[..2]);
    let outcome = stage.fault(2.4, KILL, Who::Keepers, 20.0).fault(8.0, CUT, poles, 8.0).play();
    assert_eq!(values_at(&outcome, 22.0), [BUSES_OF_F1].into());
}

/// The rest of the feeder has moved on by the time that they are back, and their depots are dead.
#[test]
fn poles_that_were_down_at_the_save_leave_their_feeder_with_no_wrong_count() {
    let stage = counting_village(24.0).deploy(4.0, counting(1_000));
    let poles = named(&stage.hosts("p3")[..2]);
    let outcome = stage.fault(1.0, KILL, poles, 12.0).fault(8.0, KILL, Who::Keepers, 14.0).play();
    let values = values_at(&outcome, 21.0);
    assert!(values.iter().all(|&value| value == -1 || value % 1_000 == BUSES_OF_F1), "{values:?}");
}

/// The others have moved on, an output's revision never falls, and only the spares of their new slices survive.
#[test]
fn control_goes_on_when_poles_that_were_down_at_the_save_return_with_no_keeper() {
    let stage = counting_village(24.0).deploy(4.0, counting(1_000));
    let poles = named(&stage.hosts("p3")[..2]);
    let outcome = stage.fault(1.0, KILL, poles, 12.0).fault(8.0, KILL, Who::Keepers, 14.0).play();
    assert!(!values_at(&outcome, 21.0).contains(&-1), "it is in fail-safe");
}

/// Nobody wants the old plan for over 10 s, but only because its hosts are cut off from those who do.
#[test]
fn control_returns_after_a_long_loss_of_every_link_with_a_revision_half_delivered() {
    let stage = missed_by("p3", counting_village(32.0).deploy(2.0, counting(1_000)));
    let outcome = stage.fault(2.4, KILL, Who::Keepers, 29.0).fault(8.0, SILENCE, Who::All, 16.0).play();
    assert!(!values_at(&outcome, 30.0).contains(&-1), "it is in fail-safe");
}

/// Whether an inverter of f1 that is not behind f1b5 is in fail-safe, well after this restart and with no keeper back.
fn fails_safe_after(restart: impl Fn(Stage, f64, Fault) -> Stage, at: f64, disk: Disk) -> bool {
    let stage = missed_by("p3", counting_village(20.0).deploy(2.0, counting(1_000)));
    let outcome = restart(stage.fault(2.4, KILL, Who::Keepers, 16.0), at, Fault::Kill { disk }).play();
    let own = outcome.inverters("id", "f1b5");
    let mut others = outcome.inverters("feeder", "f1").into_iter().filter(|it| !own.contains(it));
    others.any(|inverter| value_at(&outcome, inverter, 17.0) == -1)
}

/// A restart at second 8 with the disk kept finds the old plan there, and does no harm.
fn assert_control_outlasts(restart: fn(Stage, f64, Fault) -> Stage, at: f64, disk: Disk) {
    assert!(!fails_safe_after(restart, 8.0, Disk::Keep), "even a late restart with its disk stops control");
    assert!(!fails_safe_after(restart, at, disk), "it is in fail-safe");
}

fn restart_a_gateway(stage: Stage, at: f64, kill: Fault) -> Stage {
    with_fault(stage, at, kill, 1.0)
}

/// The third host is a keeper, and is dead.
fn restart_a_sites_poles(stage: Stage, at: f64, kill: Fault) -> Stage {
    let poles = named(&stage.hosts("p1")[..2]);
    stage.fault(at, kill, poles, 1.0)
}

#[test]
fn a_half_delivered_revision_stops_no_control_when_a_gateway_loses_its_disk() {
    assert_control_outlasts(restart_a_gateway, 8.0, Disk::Empty);
}

#[test]
fn a_half_delivered_revision_stops_no_control_when_a_gateway_restarts_at_once() {
    assert_control_outlasts(restart_a_gateway, 3.0, Disk::Keep);
}

#[test]
fn a_half_delivered_revision_stops_no_control_when_a_sites_hosts_lose_their_disks() {
    assert_control_outlasts(restart_a_sites_poles, 8.0, Disk::Empty);
}

#[test]
fn a_half_delivered_revision_stops_no_control_when_a_sites_hosts_restart_at_once() {
    assert_control_outlasts(restart_a_sites_poles, 3.0, Disk::Keep);
}

/// Each count that an inverter of f1 was given in this time.
pub fn counts_in(outcome: &Outcome, span: Range<f64>) -> BTreeSet<i64> {
    let writes = outcome.inverters("feeder", "f1").into_iter().flat_map(|it| outcome.writes("edition", it));
    let computed = writes.filter(|write| write.source == Source::Rule && span.contains(&outcome.seconds(write.at)));
    computed.map(|write| write.value.to_f64() as i64 % 1_000).collect()
}

/// Every site has revision 2, and only some have revision 3. One gateway is out of touch while both come.
#[test]
fn a_gateway_that_has_missed_two_plans_is_given_the_one_that_has_begun() {
    for stage in counting_village(16.0).deploy(2.0, counting(1_000)).deploy(2.4, counting(2_000)).draws(4) {
        let poles = named(&stage.hosts("p3")[..2]);
        let stage = with_fault(stage, 2.0, CUT, 0.7).fault(2.4, CUT, poles, 0.4);
        let outcome = stage.fault(2.8, KILL, Who::Keepers, 12.0).play();
        assert_eq!(values_at(&outcome, 14.0), [1_000 + BUSES_OF_F1].into());
        assert_eq!(counts_in(&outcome, 0.0..24.0), [BUSES_OF_F1].into());
    }
}

/// Its own inverters have their fail-safe, since it can get no permit.
#[test]
fn a_gateway_that_restarts_with_a_revision_half_delivered_is_counted() {
    for disk in [Disk::Keep, Disk::Empty] {
        let stage = missed_by("p3", counting_village(20.0).deploy(2.0, counting(1_000)));
        let outcome = with_fault(stage.fault(2.4, KILL, Who::Keepers, 16.0), 8.0, Fault::Kill { disk }, 3.0).play();
        let own = outcome.inverters("id", "f1b5");
        for inverter in outcome.inverters("feeder", "f1") {
            let expected = if own.contains(&inverter) { -1 } else { BUSES_OF_F1 };
            assert_eq!(value_at(&outcome, inverter, 16.0), expected, "{inverter}, {disk:?}");
        }
    }
}

/// The gateway of f1b5 is out of touch for as long as the keepers live. Its old hosts then give it its assignment.
#[test]
fn a_gateway_that_has_yet_to_find_its_hosts_in_another_area_does_not_count_as_dead() {
    let stage = with_grid(counting_village(16.0), counting(1_000), "bus", "f1b5,f1,p2", "f1b5,f1,p7");
    let outcome = with_fault(stage, 2.0, CUT, 0.7).fault(2.7, KILL, Who::Keepers, 12.0).play();
    assert_eq!(values_at(&outcome, 14.0), [1_000 + BUSES_OF_F1].into());
    assert_eq!(counts_in(&outcome, 0.0..24.0), [BUSES_OF_F1].into());
}

/// No gateway joins the plan when the site gets it, since all of that site's are dead.
#[test]
fn a_plan_is_taken_up_as_soon_as_the_site_that_is_behind_has_it_though_its_gateways_are_dead() {
    let mut stage = missed_by("p3", counting_village(16.0).deploy(2.0, counting(1_000)));
    let buses = cells(&stage.0.grid, "bus", ["id", "controller"]).into_iter().filter(|[_, site]| *site == "p3");
    let (buses, controllers) = (buses.map(|[id, _]| id.to_owned()).collect(), Vec::new());
    let death = PlantEvent::Field { buses, controllers, fault: KILL, lasting: Some(seconds(15.0)) };
    stage.0.add(seconds(0.0), Happening::Plant(death));
    let switched = first_switch(&stage.fault(2.4, KILL, Who::Keepers, 3.0).play());
    assert!((5.4..10.4).contains(&switched), "{switched}");
}

/// Each old plan is whole and has all of its slices replaced, so only the new one can tell that an area is behind.
#[test]
fn feeders_stay_on_their_plans_while_an_area_lacks_the_one_that_is_to_span_them_all() {
    let mut spanning = suite("two-teams");
    spanning.text = spanning.text.replace("at inverter optional", "at inverter");
    let stage = Stage::on(grid(), suite("one-team"), 18.0).deploy(2.0, spanning);
    let (keepers, controllers) = (stage.keepers(), cells(&stage.0.grid, "controller", ["id", "substation"]));
    let area = controllers.last().unwrap()[1];
    let behind = controllers.iter().filter(|[id, it]| *it == area && !keepers.iter().any(|keeper| keeper == id));
    let behind = named(&Vec::from_iter(behind.map(|[id, _]| id)));
    let outcome = stage.fault(1.9, CUT, behind, 0.9).fault(2.8, KILL, Who::Keepers, 10.0).play();
    outcome.assert_all_saved();
    outcome.assert_no_failsafe();
    let writes = outcome.record.plant.writes["limit"].values().flatten();
    assert!(outcome.seconds(outcome.record.operator[1].answered) < 2.8);
    assert!(writes.filter(|write| write.revision.0 == 2).all(|write| outcome.seconds(write.at) > 12.8));
}

/// These poles are an area with no depot. They hear every pole and gateway, but only one keeper, which dies. Gives the counts
/// of each draw, through eight deploys.
fn counts_with_poles_cut_off_from_the_keepers(
    poles: &[&str],
    next: fn(u32) -> ProgramText,
    draws: u64,
) -> Vec<BTreeSet<i64>> {
    let mut stage = counting_village(14.0);
    let far = |text: String, pole: &&str| text.replace(&format!("{pole},s1"), &format!("{pole},far"));
    let controllers = poles.iter().fold(stage.0.grid.sheets["controller"].text().to_owned(), far);
    let inverters = "id,bus,rated_kw\nnear,f1b1,5\nnext,f1b5,5\n".to_owned();
    let sheets = [("controller".to_owned(), controllers), ("inverter".to_owned(), inverters)];
    stage.0.grid.sheets.extend(Grid::parse(sheets).unwrap().sheets);
    let keepers = stage.keepers();
    let (last, others) = keepers.split_last().unwrap();
    let options = with_dead_links(others.iter().flat_map(|keeper| poles.iter().map(move |&pole| [pole, keeper])));
    let stage = stage.fault(0.5, KILL, named(&[last]), 12.0);
    let counts = |stage: Stage| {
        let outcome = stage.play_with(options);
        outcome.assert_all_saved();
        let writes = outcome.record.plant.writes["edition"].values().flatten();
        let writes = writes.filter(|write| write.revision.0 > 1 || write.source == Source::Rule);
        writes.map(|write| write.value.to_f64() as i64 % 1_000).collect()
    };
    let deploy = |stage: Stage, n: u32| stage.deploy(2.0 + f64::from(n), next(1_000 * n));
    (1..=8).fold(stage, deploy).draws(draws).map(counts).collect()
}

/// The count is the same, but every gateway's share is made by another rule.
fn counting_otherwise(added: u32) -> ProgramText {
    let ProgramText { name, text } = counting(added);
    ProgramText { name, text: text.replace("voltage(B, _),", &format!("voltage(B, V), V < {added},")) }
}

#[test]
fn the_shares_of_sites_that_lack_a_plan_count_if_it_makes_them_alike() {
    let counts = counts_with_poles_cut_off_from_the_keepers(&["p5", "p6", "p10"], counting, 3);
    assert!(counts.iter().all(|it| *it == [BUSES_OF_F1].into()), "{counts:?}");
}

/// With three hosts their sites have no spare. The old plan goes on hearing them, and no new one does.
#[test]
fn no_value_of_a_new_plan_lacks_a_site_that_the_old_plan_still_hears() {
    let counts = counts_with_poles_cut_off_from_the_keepers(&["p5", "p6", "p10"], counting_otherwise, 20);
    assert!(counts.iter().all(|it| *it == [-1, BUSES_OF_F1].into()), "{counts:?}");
}

#[test]
fn sites_that_no_keeper_can_reach_have_each_plan_from_their_spares() {
    let counts = counts_with_poles_cut_off_from_the_keepers(&["p5", "p6"], counting_otherwise, 3);
    assert!(counts.iter().all(|it| *it == [BUSES_OF_F1].into()), "{counts:?}");
}
