//! Rehoming when no device can say whether a holder is alive, as with SunSpec inverters.

use poletop_scenario::Conditions;
use poletop_sim::Options;

use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, SILENCE, Stage, UNRELIABLE, named};

fn play(stage: Stage) -> Outcome {
    stage.play_with(Options { no_witnesses: true, ..Options::default() })
}

/// Each one costs a stock inverter its connection, and perhaps its limit.
fn false_takeovers(links: Conditions) -> usize {
    let mut stage = Stage::village("probe", 120.0);
    stage.0.links = links;
    let outcome = play(stage);
    let poles = ["p1", "p2", "p3", "p4", "p5", "p6"];
    let writers =
        |pole| outcome.writers(outcome.inverters("controller", pole)[0]).into_iter().filter(move |&by| by != pole);
    poles.into_iter().flat_map(writers).count()
}

#[test]
fn a_lost_heartbeat_does_not_move_a_site() {
    assert_eq!([Conditions::STANDARD, UNRELIABLE].map(false_takeovers), [0, 0]);
}

#[test]
fn a_failed_site_is_taken_over_and_handed_back() {
    for (site, fault) in [("p3", KILL), ("p3", SILENCE), ("p3", CUT), ("s1a", KILL)] {
        let outcome = play(Stage::village("probe", 14.0).fault(2.0, fault, named(&[site]), 4.0));
        outcome.assert_no_failsafe();
        if site == "p3" {
            let spells = outcome.spells(outcome.inverters("controller", site)[0]);
            assert!(matches!(spells[..], [("p3", _), (_, ..3.2), ("p3", 6.0..)]), "{fault:?}: {spells:?}");
        }
    }
}
