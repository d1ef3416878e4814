//! A value that crosses no threshold is told by one host alone. It must still land in time if that host is dead, or a packet is lost.

use poletop_language::Attachment;
use poletop_scenario::{Fault, Happening, Override, PlantEvent};

use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, SILENCE, Stage, named, seconds};

const PROGRAM: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter.
    failsafe limit(I, 1) if inverter(I, _).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
    limit(I, 100 * V) if inverter(I, B), bus(B, F, _), peak(F, V).";

/// Every 4.1 s a host fails for two, and just afterwards one voltage is high for 1.5 s.
fn assert_moves_land_within(longest: f64, attachment: Attachment) {
    let turns = || (0..12).map(|turn: u32| (turn as usize, 2.0 + 4.1 * f64::from(turn)));
    let mut stage = Stage::village("probe", 52.0).attached(attachment);
    stage.0.program.text = PROGRAM.into();
    let victims = ["bus/f1b5", "bus/f1b10", "bus/f1b14"].map(|gateway| stage.hosts_of(gateway).swap_remove(0));
    for (turn, at) in turns() {
        let (fault, lead) = ([KILL, SILENCE, Fault::Pause, CUT][turn % 4], 0.03 + 0.09 * (turn % 5) as f64);
        stage = stage.fault(at - lead, fault, named(&[&victims[turn % 3]]), 2.0);
        let (buses, period, lasting) = (vec!["f1b5".into()], seconds(1.0), Some(seconds(1.5)));
        let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting };
        stage.0.add(seconds(at), Happening::Plant(swell));
    }
    for outcome in stage.draws(3).map(Stage::play) {
        outcome.assert_no_failsafe();
        for inverter in outcome.inverters("feeder", "f1") {
            let high = outcome.writes("limit", inverter).filter(|write| write.value.to_f64() > 125.0);
            let high = Vec::from_iter(high.map(|write| outcome.seconds(write.at)));
            for (_, at) in turns() {
                let wait = high.iter().find(|&&time| time > at).map_or(f64::INFINITY, |time| time - at);
                assert!(wait < longest, "seed {}: {inverter} waited {wait:.2} s from {at}", outcome.record.run.seed);
            }
        }
    }
}

#[test]
fn a_move_lands_in_time_just_after_the_host_of_a_flat_tree_has_failed() {
    assert_moves_land_within(0.8, Attachment::Standard);
}

#[test]
fn a_move_lands_in_time_just_after_any_host_of_a_deep_tree_has_failed() {
    assert_moves_land_within(1.0, Attachment::Local);
}

/// The voltage rises unannounced during the stop, and again just after the lift.
#[test]
fn a_lift_after_a_quiet_stop_gives_present_values_and_moves_land_at_once_again() {
    for lease in ["", "lease 60 s."] {
        let mut stage = Stage::village("probe", 12.0).attached(Attachment::Standard).with_no_loss();
        stage.0.program.text = [lease, PROGRAM].concat();
        for (at, centre_pu) in [(5.0, 1.2), (6.6, 1.3)] {
            let (buses, period) = (vec!["f1b5".into()], seconds(1.0));
            let swell = PlantEvent::Oscillate { buses, centre_pu, amplitude_pu: 0.0, period, lasting: None };
            stage.0.add(seconds(at), Happening::Plant(swell));
        }
        for stage in stage.impose(1.0, Override::stop()).lift(6.0, "stop").draws(3) {
            let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
            let writes = outcome.writes("limit", "f1i0").map(|it| (outcome.seconds(it.at), it.value.to_f64()));
            let writes = Vec::from_iter(writes.filter(|it| it.0 > 3.0));
            assert!(matches!(writes[..], [(6.0..6.6, 120.0), (6.6..7.0, 130.0)]), "{lease} {writes:?}");
        }
    }
}
