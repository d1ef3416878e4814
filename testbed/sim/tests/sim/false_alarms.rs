//! A site stays with a holder that is alive and could not be bettered.

use poletop_scenario::{Conditions, ConditionsChange, Fault, Who};

use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, named};

const POLES: [&str; 6] = ["p1", "p2", "p3", "p4", "p5", "p6"];

/// Who has driven the inverters of those poles, other than the poles themselves.
fn usurpers<'a>(outcome: &'a Outcome, poles: &[&str]) -> Vec<(&'a str, f64)> {
    let spells =
        |&pole| outcome.spells(outcome.inverters("controller", pole)[0]).into_iter().filter(move |it| it.0 != pole);
    poles.iter().flat_map(spells).collect()
}

#[test]
fn heartbeats_that_are_held_back_move_no_site() {
    let mut stage = Stage::village("probe", 200.0);
    stage.0.links = Conditions { reorder: 0.3, ..Conditions::STANDARD };
    assert_eq!(usurpers(&stage.play(), &POLES), []);
}

/// As when controllers share a machine that is short of time. Each wakes to find that all the others have been silent.
#[test]
fn controllers_that_are_all_held_up_together_move_no_site() {
    for lasting in [0.35, 0.6, 3.5] {
        let pause =
            |stage: Stage, turn| stage.fault(1.0 + (lasting + 0.45) * f64::from(turn), Fault::Pause, Who::All, lasting);
        let outcome = (0..5).fold(Stage::village("probe", 22.0), pause).play();
        assert_eq!(usurpers(&outcome, &POLES), [], "held up for {lasting} s");
    }
}

/// While no host of the root is up, its children ask to be relieved. Their standbys may be the first to hear it again.
#[test]
fn a_root_that_comes_back_after_a_long_absence_moves_none_of_its_children() {
    for seed in 1..=8 {
        let mut stage = Stage::village("probe", 12.0);
        stage.0.seed = seed;
        let hosts = stage.hosts("p3");
        let children: Vec<_> = POLES.into_iter().filter(|pole| !hosts.iter().any(|host| host == pole)).collect();
        let stage = stage.fault(1.0, KILL, named(&hosts[1..]), 8.0).fault(2.0, KILL, named(&["p3"]), 3.0);
        assert_eq!(usurpers(&stage.play(), &children), [], "seed {seed}");
    }
}

/// Links may be slow because they are overloaded, and then every holder is out of touch and every standby looks into it.
#[test]
fn links_that_are_too_slow_do_not_multiply_traffic() {
    let packets = |links| {
        let change =
            ConditionsChange { delay_ms: links, jitter_ms: links.map(|delay| delay / 2.0), ..Default::default() };
        let stage = Stage::village("curtail", 20.0).fault(1.0, Fault::Links(change), Who::All, 19.0);
        let record = poletop_sim::simulate(&stage.0, Default::default()).unwrap();
        record.run.usage.values().map(|usage| usage.traffic.packets_out).sum::<u64>()
    };
    let (usual, slow) = (packets(None), packets(Some(400.0)));
    assert!(slow < usual * 5 / 2, "{slow} packets, against {usual}");
}
