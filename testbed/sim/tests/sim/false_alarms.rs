//! Silence that is no failure sends children to twins. That must disturb no device, and they must go back to their first host.

use poletop_record::Source;
use poletop_scenario::{Conditions, ConditionsChange, Fault, Who};

use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, UNRELIABLE, named};

const POLES: [&str; 6] = ["p1", "p2", "p3", "p4", "p5", "p6"];

/// A twin may answer first at any time, but a pole must be back within 2 s.
#[track_caller]
fn assert_at_home(outcome: &Outcome, poles: &[&str], from: f64) {
    for pole in poles {
        let away = outcome.longest_away(pole, from);
        assert!(away < 2.0, "seed {}: standbys served {pole} for {away:.2} s", outcome.record.run.seed);
    }
}

#[test]
fn packets_that_are_lost_disturb_nothing() {
    for links in [Conditions::STANDARD, UNRELIABLE] {
        let mut stage = Stage::village("probe", 120.0);
        stage.0.links = links;
        let outcome = stage.play();
        outcome.assert_undisturbed();
        assert_at_home(&outcome, &POLES, 0.0);
    }
}

fn no_twin_computes_a_setpoint(stage: Stage) {
    let outcome = stage.play();
    for pole in POLES {
        let spells = outcome.spells(outcome.inverters("controller", pole)[0]);
        assert!(matches!(spells[..], [(only, _)] if only == pole), "twins served {pole}: {spells:.2?}");
    }
}

#[test]
fn no_twin_computes_a_setpoint_while_no_packet_is_lost() {
    no_twin_computes_a_setpoint(Stage::village("probe", 120.0).with_no_loss());
}

#[test]
fn known_issue_what_standard_links_lose_has_no_twin_compute_a_setpoint() {
    let outcome = Stage::village("probe", 120.0).play();
    let shares = POLES.map(|pole| 1.0 - outcome.share_of(outcome.inverters("controller", pole)[0], pole, 0.0));
    poletop_known::Issue { measure: "twins' share of one pole's setpoints", right: 0.0, worst: 0.06 }
        .is(shares.into_iter().fold(0.0, f64::max));
}

#[test]
fn packets_that_are_held_back_cause_no_fail_safe() {
    let mut stage = Stage::village("probe", 200.0);
    stage.0.links = Conditions { reorder: 0.3, ..Conditions::STANDARD };
    let outcome = stage.play();
    outcome.assert_no_failsafe();
    assert_at_home(&outcome, &POLES, 0.0);
}

/// As when controllers share a machine that is short of time. Each wakes to find that all the others have been silent.
#[test]
fn controllers_that_are_all_held_up_together_go_on_as_before() {
    for lasting in [0.35, 0.6, 3.5] {
        let pause =
            |stage: Stage, turn| stage.fault(1.0 + (lasting + 0.45) * f64::from(turn), Fault::Pause, Who::All, lasting);
        let outcome = (0..5).fold(Stage::village("probe", 22.0), pause).play();
        if lasting < 1.0 {
            outcome.assert_no_failsafe();
            assert_at_home(&outcome, &POLES, 0.0);
        } else {
            // A pause is longer than the time allowed, so only what follows the last one can be judged.
            assert_at_home(&outcome, &POLES, 0.55 + (lasting + 0.45) * 5.0);
        }
    }
}

/// Each value is the sum of readings that only step up, so one that falls is an old actuation over again.
#[test]
fn no_change_of_hosts_takes_a_device_back_to_its_last_setpoint() {
    let mut stage = Stage::village("probe", 60.0);
    stage.0.program.text += "
        output steps(inverter; n: number) at inverter.
        failsafe steps(I, -1) if inverter(I, _).
        steps(I, floor(First) + floor(Sum / N + 0.5)) if times(F, First, Sum, N), on(I, F).";
    (stage.0.links, stage.0.device_links) = (UNRELIABLE, UNRELIABLE);
    let pause = |stage: Stage, turn: u32| {
        stage.fault(1.0 + 1.37 * f64::from(turn), Fault::Pause, named(&[POLES[turn as usize % 6]]), 0.5)
    };
    for stage in (0..42).fold(stage, pause).draws(4) {
        let outcome = stage.play();
        for device in outcome.record.plant.writes["steps"].keys() {
            let values = Vec::from_iter(outcome.writes("steps", device).filter(|it| it.source == Source::Rule));
            for (at, pair) in values.windows(2).enumerate() {
                let has_had = values[..at].iter().any(|earlier| earlier.value == pair[1].value);
                assert!(pair[0].value <= pair[1].value || !has_had, "seed {}: {pair:?}", outcome.record.run.seed);
            }
        }
    }
}

/// While no host of the root is up, its children try them all in vain. One is back from second 5, and the others from 9.
#[test]
fn a_root_that_comes_back_after_a_long_absence_soon_has_its_children_back() {
    for seed in 1..=8 {
        let mut stage = Stage::village("probe", 12.0);
        stage.0.seed = seed;
        let hosts = stage.hosts("p3");
        let children: Vec<_> = POLES.into_iter().filter(|pole| !hosts.iter().any(|host| host == pole)).collect();
        let stage = stage.fault(1.0, KILL, named(&hosts[1..]), 8.0).fault(2.0, KILL, named(&["p3"]), 3.0);
        let outcome = stage.play();
        assert_at_home(&outcome, &children, 5.0);
        for inverter in outcome.inverters("feeder", "f1") {
            let mut computed = outcome.writes("oldest", inverter).filter(|it| it.source == Source::Rule);
            assert!(computed.any(|it| (5.0..9.0).contains(&outcome.seconds(it.at))), "seed {seed}: {inverter}");
        }
    }
}

/// Links may be slow because they are overloaded, and then every reply is late and every standby is called.
#[test]
fn links_that_are_too_slow_do_not_multiply_traffic() {
    let packets = |links| {
        let change =
            ConditionsChange { delay_ms: links, jitter_ms: links.map(|delay| delay / 2.0), ..Default::default() };
        let stage = Stage::village("curtail", 20.0).fault(1.0, Fault::Links(change), Who::All, 19.0);
        let record = crate::outcome::simulate(&stage.0, Default::default()).unwrap();
        record.run.usage.values().map(|usage| usage.traffic.packets_out).sum::<u64>()
    };
    let (usual, slow) = (packets(None), packets(Some(400.0)));
    assert!(slow < usual * 5 / 2, "{slow} packets, against {usual}");
}
