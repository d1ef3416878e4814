//! A fault never makes an ended timer false, and a timer that is missing holds up no trip.

use poletop_record::Source;
use poletop_scenario::{Disk, Fault, Happening, PlantEvent, Request};

use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, seconds};
use crate::states::{cut_off_f1b5, cuts, holding, move_f1i1, mute, swell, village};

type Trouble = fn(Stage) -> Stage;

/// Each befalls f1i1 at second 10, and is over by second 15.
const TROUBLES: [(&str, Trouble); 6] = [
    ("a restart", |stage| with_fault(stage, 10.0, KILL, 0.1)),
    ("an empty disk", |stage| with_fault(stage, 10.0, Fault::Kill { disk: Disk::Empty }, 1.0)),
    ("an outage", |stage| cut_off_f1b5(stage, 10.0, 5.0)),
    ("a silent sensor", |mut stage| {
        mute(&mut stage, "f1b5", 10.0, 2.0);
        stage
    }),
    ("a move", |stage| move_f1i1(stage, 10.0)),
    ("a move that is undone", |stage| move_and_back(stage, 10.0, 1.0)),
];

fn move_and_back(stage: Stage, at: f64, lasting: f64) -> Stage {
    let (program, grid) = (stage.0.program.clone(), Some(stage.0.grid.clone()));
    move_f1i1(stage, at).ask(at + lasting, Request::Deploy { program, grid, leave: Default::default() })
}

/// f1b5 is high from second 1.
fn high(rules: &str, length: f64) -> Stage {
    let mut stage = village(&format!("limit(I, 5) if inverter(I, _). {rules}"), length);
    swell(&mut stage, 1.0, 99.0);
    stage
}

/// What f1i1 was written from second 10 on.
fn later_writes(outcome: &Outcome) -> Vec<(f64, f64, Source)> {
    let all = outcome.writes("limit", "f1i1").map(|it| (outcome.seconds(it.at), it.value.to_f64(), it.source));
    all.filter(|it| it.0 > 10.0).collect()
}

#[test]
fn no_fault_takes_an_end_back_unless_the_timer_is_afresh() {
    for ((name, trouble), word) in TROUBLES.into_iter().flat_map(|it| [(it, ""), (it, "afresh")]) {
        let writes = later_writes(&trouble(high(&format!("limit(I, 0) if hot(I) for 8 s {word}."), 25.0)).play());
        assert_eq!(writes.iter().any(|it| it.1 == 5.0), word == "afresh", "after {name}: {writes:?}");
        assert_eq!(writes.iter().all(|it| it.1 == 0.0), word.is_empty(), "after {name}: {writes:?}");
        assert!(matches!(writes[..], [.., (17.0.., 0.0, Source::Rule)]), "after {name}: {writes:?}");
    }
}

#[test]
fn a_move_that_is_undone_lifts_no_cut_however_little_of_it_the_gateway_sees() {
    for (lasting, is_cut_off) in [0.05, 0.3, 0.6, 1.5].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let stage = move_and_back(high("limit(I, 0) if hot(I) for 8 s.", 25.0), 10.0, lasting);
        let writes = later_writes(&if is_cut_off { cut_off_f1b5(stage, 9.8, 2.5) } else { stage }.play());
        assert!(writes.iter().all(|it| it.1 == 0.0), "after {lasting} s: {writes:?}");
    }
}

#[test]
fn a_timer_that_reads_a_missing_one_is_missing_too() {
    let rules = "was(I) if hot(I) for 5 s. limit(I, 0) if was(I) for 2 s.";
    for (name, trouble) in TROUBLES {
        let writes = later_writes(&trouble(high(rules, 25.0)).play());
        assert!(writes.iter().all(|it| it.1 != 5.0), "after {name}: {writes:?}");
        assert!(matches!(writes[..], [.., (_, 0.0, Source::Rule)]), "after {name}: {writes:?}");
    }
}

#[test]
fn a_dip_ends_the_wait_at_once() {
    for rules in ["limit(I, 0) if hot(I) for 8 s.", "long(I) if hot(I) for 8 s. limit(I, 0) if long(I)."] {
        let mut stage = with_fault(village(&format!("limit(I, 5) if inverter(I, _). {rules}"), 24.0), 10.0, KILL, 0.1);
        [(1.0, 13.0), (15.0, 99.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
        let writes = later_writes(&stage.play());
        assert!(matches!(writes[..], [.., (14.0..15.0, 5.0, Source::Rule), (23.0..24.0, 0.0, _)]), "{writes:?}");
    }
}

#[test]
fn timers_that_read_each_other_recover() {
    let rules = "
        warm(I) if hot(I). warm(I) if cooling(I) for 9 s. cooling(I) if warm(I) for 3 s.
        limit(I, 0) if cooling(I).
    ";
    let writes = later_writes(&with_fault(high(rules, 18.0), 10.0, KILL, 0.1).play());
    assert!(matches!(writes[..], [.., (_, 0.0, Source::Rule)]), "{writes:?}");
}

/// The slow timer has run for 3 s when its gateway restarts, and so is missing at second 8, when f1b9 goes far higher.
#[test]
fn a_missing_timer_holds_up_no_trip() {
    let trip = "worse(I) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.4.";
    let latch = "state cut(inverter; on: 0..1 starts 0) at inverter kept. limit(I, 0) if cut(I, 1).";
    let stages = [
        (high(&format!("{trip} limit(I, 2) if hot(I) for 60 s. limit(I, 0) if worse(I)."), 11.0), 9.0),
        (high(&format!("{trip} limit(I, 2) if hot(I) for 60 s. limit(I, 0) if worse(I) for 1 s."), 11.0), 10.0),
        (high(&format!("{trip} {latch} next cut(I, 1) if hot(I) for 60 s. next cut(I, 1) if worse(I)."), 11.0), 9.0),
        (holding("", &format!("{trip} limit(I, 0) if hot(I) for 60 s. limit(I, 0) if worse(I)."), 11.0), 9.0),
    ];
    for (place, (mut stage, due)) in stages.into_iter().enumerate() {
        let (buses, period) = (vec!["f1b9".into()], seconds(1.0));
        let worse = PlantEvent::Oscillate { buses, centre_pu: 1.5, amplitude_pu: 0.0, period, lasting: None };
        stage.0.add(seconds(8.0), Happening::Plant(worse));
        let cuts = cuts(&with_fault(stage, 4.0, KILL, 0.1).play(), "f1i1");
        assert!(matches!(cuts[..], [at] if (8.0..due).contains(&at)), "program {place} tripped at {cuts:?}");
    }
}

#[test]
fn a_timer_whose_atom_holds_from_the_first_deploy_is_not_missing() {
    let outcome = village(
        "any(I) if inverter(I, B), voltage(B, _). limit(I, 5) if any(I). limit(I, 0) if any(I) for 1 min.",
        2.0,
    )
    .play();
    let last = outcome.record.plant.writes["limit"]["f1i1"][0];
    assert_eq!((last.value.to_f64(), last.source), (5.0, Source::Rule));
}
