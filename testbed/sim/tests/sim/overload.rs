//! Boards and gateways share cores that are short of time. The grid has 470 gateways, and sends 2,100 datagrams a second when it is calm.

use poletop_record::{Record, Source, Write};
use poletop_scenario::{Happening, PlantEvent, Who};
use poletop_sim::Options;

use crate::outcome::simulate;
use crate::stage::{KILL, Stage, seconds};
use crate::storms::calm;

const CALM: u32 = 2_100;

/// The cores have room for so many datagrams from 8 s after the boards are switched on, which is about second 6.
fn on_cores(Stage(scenario): &Stage, datagrams_per_s: u32, until: Option<f64>) -> Record {
    let (datagrams_per_s, limited_until) = (Some(datagrams_per_s), until.map(seconds));
    let cores =
        Options { datagrams_per_s, unlimited_for: seconds(8.0), limited_until, is_felt: true, ..Options::default() };
    let record = simulate(scenario, cores).unwrap();
    let verdict = poletop_verify::verify(&record);
    // The judges take the cores to be endless. The tests say how late control may be.
    let delays = verdict.violations.convergence + verdict.violations.bystanders;
    assert_eq!(verdict.violations.total(), delays, "seed {}:\n{verdict}", scenario.seed);
    record
}

/// The share of the inverters whose last write, so long after second 0, is as wanted.
fn share(record: &Record, at: f64, is_wanted: impl Fn(&Write) -> bool) -> f64 {
    let (all, at) = (&record.plant.writes["limit"], record.run.zero + seconds(at));
    let last = all.values().filter_map(|writes| writes.iter().rfind(|write| write.at <= at));
    last.filter(|write| is_wanted(write)).count() as f64 / all.len() as f64
}

fn served(record: &Record, span: std::ops::Range<u32>) -> Vec<f64> {
    span.map(|at| share(record, at.into(), |write| write.source == Source::Rule)).collect()
}

/// Each gateway's five handshakes alone would fill them for 6 s.
#[test]
fn the_share_that_is_served_rises_to_all_within_15_s_of_a_blackouts_end() {
    let mut stage = calm(40, 27.0).fault(6.0, KILL, Who::All, 3.0);
    let gateways = PlantEvent::Field { buses: vec![], controllers: vec![], fault: KILL, lasting: Some(seconds(3.0)) };
    stage.0.add(seconds(6.0), Happening::Plant(gateways));
    for stage in stage.draws(2) {
        let shares = served(&on_cores(&stage, CALM * 3, None), 9..27);
        let only_rises = shares.windows(2).all(|pair| pair[1] > pair[0] - 0.05);
        assert!(only_rises && shares[15..].iter().all(|&it| it > 0.99), "seed {}: {shares:.2?}", stage.0.seed);
    }
}

/// A large site that is let in can end the others' leases for a few seconds, so it goes by the mean of some draws.
#[test]
fn cores_that_are_too_few_serve_some_sites_and_all_are_served_five_seconds_after_the_load_has_gone() {
    for (percent, least) in [(140, 0.25), (200, 0.08)] {
        let mut plateau = Vec::new();
        for stage in calm(40, 45.0).draws(3) {
            let record = on_cores(&stage, CALM * 100 / percent, Some(40.0));
            assert_eq!(served(&record, 43..45), [1.0; 2], "{percent}%, seed {}", stage.0.seed);
            plateau.extend(served(&record, 18..38));
        }
        assert!(plateau.iter().sum::<f64>() / plateau.len() as f64 > least, "{percent}%: {plateau:.2?}");
    }
}
