//! No value does without an `optional` reading that is known to be alive.

use poletop_language::Attachment;
use poletop_record::Source;
use poletop_scenario::{Fault, Happening, PlantEvent};

use crate::bystanders::with_a_dark_area;
use crate::field::with_fault;
use crate::half_delivered::{BUSES_OF_F1, counting_village, value_at, with_grid};
use crate::outcome::Outcome;
use crate::stage::{CUT, Stage, seconds};

#[track_caller]
fn assert_no_short_count(outcome: &Outcome, inverter: &str) {
    let mut computed = outcome.writes("edition", inverter).filter(|write| write.source == Source::Rule);
    assert_eq!(computed.find(|write| write.value.to_f64() < BUSES_OF_F1 as f64), None, "{inverter}");
}

/// The links come back at every stage of a host's giving its gateways up.
#[test]
fn no_count_is_short_just_after_an_outage_of_every_gateways_link() {
    let mut stage = counting_village(130.0).attached(Attachment::Standard);
    for turn in (0..30).map(f64::from) {
        let lasting = Some(seconds(1.0 + 0.03 * turn));
        let outage = PlantEvent::Field { buses: Vec::new(), controllers: Vec::new(), fault: CUT, lasting };
        stage.0.add(seconds(1.0 + 4.27 * turn), Happening::Plant(outage));
    }
    let outcome = stage.play();
    for inverter in outcome.inverters("feeder", "f1") {
        assert_no_short_count(&outcome, inverter);
    }
}

/// It still hears the answers that do without it.
#[test]
fn a_gateway_that_cannot_send_takes_no_count_that_lacks_its_own_reading() {
    let mut stage = counting_village(10.0).attached(Attachment::Standard);
    for at in [3.0, 6.0] {
        let (buses, lasting) = (vec!["f1b9".to_owned()], Some(seconds(1.5)));
        stage.0.add(seconds(at), Happening::Plant(PlantEvent::Mute { buses, inverters: Vec::new(), lasting }));
    }
    let outcome = with_fault(stage, 1.0, Fault::Partition { one_way: true, devices: false }, 8.0).play();
    assert_no_short_count(&outcome, "f1i1");
}

/// Only its old hosts can hear it, and only under the old plan. It is rightly done without only while its link is down, but for
/// the rest of the time the others fail safe.
#[test]
fn known_issue_a_gateway_that_is_moved_to_a_dark_area_costs_the_others_no_failsafe() {
    for lasting in [4.0, 40.0] {
        let stage = with_a_dark_area(24.0 + lasting);
        let program = stage.0.program.clone();
        let stage = with_fault(with_grid(stage, program, "bus", "f1b5,f1,p2", "f1b5,f3,p9"), 14.0, CUT, lasting);
        let outcome = Outcome::but_for_bystanders(&stage.0);
        poletop_known::Issue { measure: "outputs that stay in fail-safe", right: 0.0, worst: 102.0 }.is(outcome
            .verdict
            .violations
            .bystanders
            as f64);
        let inverter = outcome.inverters("feeder", "f2")[0];
        let is_in_failsafe = [13.0, 14.0 + lasting, 23.0 + lasting].map(|at| value_at(&outcome, inverter, at) == -1);
        assert_eq!(is_in_failsafe, [true, false, true], "down for {lasting} s");
    }
}

/// Every sample changes the output, which is a million higher if it lacks f1i1. The outages begin at every phase of a tick.
#[test]
fn no_value_lacks_a_gateway_whose_link_is_back_within_the_lease_though_other_readings_move() {
    let mut stage = Stage::village("probe", 5.0).attached(Attachment::Standard).with_perfect_device_links();
    stage.0.program.text = r#"
        table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter optional.
        output newest(inverter; at_s: number) at inverter.
        failsafe newest(I, -1) if inverter(I, _).
        latest(max T) if stamp(I, T), inverter(I, B), bus(B, "f1", _).
        newest("f1i0", T) if latest(T), stamp("f1i1", _).
        newest("f1i0", T + 1000000) if latest(T), not stamp("f1i1", _)."#
        .into();
    for stage in stage.draws(15) {
        let at = 2.0 + 0.013 * stage.0.seed as f64;
        let outcome = Outcome::with_nothing_to_converge(&with_fault(stage, at, CUT, 1.6).0, Default::default());
        assert!(outcome.writes("newest", "f1i0").count() > 12);
        assert_eq!(outcome.writes("newest", "f1i0").find(|write| !(0.0..1e6).contains(&write.value.to_f64())), None);
    }
}
