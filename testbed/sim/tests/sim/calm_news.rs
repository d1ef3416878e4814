//! In a calm scope no gateway has yet missed a dead host, so news must reach each without its asking.

use poletop_scenario::{Fault, Happening, PlantEvent};

use crate::stage::{KILL, SILENCE, Stage, named, seconds};

const PROGRAM: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 1) if inverter(I, _).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
    limit(I, 50) if inverter(I, _).
    limit(I, 40) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.2.";

/// Every four seconds a host fails for two, and just afterwards one voltage is high for 0.6 s.
#[test]
fn news_is_as_quick_just_after_a_host_has_failed() {
    let turns = || (0..21).map(|turn: u32| (turn as usize, 2.0 + 4.0 * f64::from(turn)));
    let mut stage = Stage::village("probe", 88.0);
    stage.0.program.text = PROGRAM.into();
    for (turn, at) in turns() {
        let (host, lead) = (["p1", "p2", "p3", "p4", "p5", "p6", "s1a"][turn % 7], 0.03 + 0.19 * (turn % 5) as f64);
        stage = stage.fault(at - lead, [KILL, SILENCE, Fault::Pause][turn % 3], named(&[host]), 2.0);
        let (buses, period, lasting) = (vec!["f1b5".into()], seconds(1.0), Some(seconds(0.6)));
        let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting };
        stage.0.add(seconds(at), Happening::Plant(swell));
    }
    for stage in stage.draws(3) {
        let outcome = stage.play();
        outcome.assert_no_failsafe();
        for inverter in outcome.inverters("feeder", "f1") {
            let cuts = outcome.writes("limit", inverter).filter(|write| write.value.to_f64() == 40.0);
            let cuts = Vec::from_iter(cuts.map(|write| outcome.seconds(write.at)));
            for (_, at) in turns() {
                // The first high reading is up to a tick after the voltage rose.
                let wait = cuts.iter().find(|&&cut| cut > at).map_or(f64::INFINITY, |cut| cut - at - 0.2);
                assert!(
                    wait < 0.25,
                    "seed {}: {inverter} waited {wait:.2} s from second {at}",
                    outcome.record.run.seed
                );
            }
        }
    }
}
