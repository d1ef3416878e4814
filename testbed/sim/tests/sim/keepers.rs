//! What was saved stays saved, and control does not need the keepers.

use poletop_record::Answer;
use poletop_scenario::{Conditions, Disk, Fault, Request, Who};

use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named, second_probe};

fn stream_of_saves(length: f64) -> Stage {
    let put = |stage: Stage, turn| stage.put_ceiling(0.2 * f64::from(turn), 1.03 + 0.0001 * f64::from(turn));
    (0..40).fold(Stage::village("curtail", length), put)
}

#[test]
fn the_leader_fails_amid_saves() {
    let kills = [Disk::Keep, Disk::Empty, Disk::Old, Disk::Corrupt].map(|disk| Fault::Kill { disk });
    for (turn, fault) in kills.into_iter().chain([Fault::Pause, CUT]).enumerate() {
        let outcome = stream_of_saves(20.0).fault(2.0 + 0.03 * turn as f64, fault, Who::Leader, 3.0).play();
        outcome.assert_all_saved();
        outcome.assert_no_failsafe();
    }
}

#[test]
fn all_keepers_lose_power_amid_saves_and_one_its_disk_and_they_return_unattended() {
    for disk in [Disk::Keep, Disk::Empty, Disk::Old, Disk::Corrupt] {
        let stage = stream_of_saves(25.0).fault(2.05, Fault::Kill { disk }, Who::Leader, 3.0);
        stage.fault(2.05, KILL, Who::Keepers, 3.0).play().assert_all_saved();
    }
}

/// The first deploy is lost, which is beyond promise 3, so only the second is judged.
#[test]
fn a_deploy_takes_effect_though_it_comes_just_as_every_keeper_starts_with_an_empty_disk() {
    for links in [Conditions::default(), Conditions::STANDARD, Conditions::HARSH] {
        let mut stage = Stage::example_village("probe", 25.0);
        stage.0.links = links;
        let (program, grid) = (second_probe(), Some(stage.0.grid.clone()));
        let stage = stage.fault(1.0, Fault::Kill { disk: Disk::Empty }, Who::Keepers, 0.2);
        for Stage(scenario) in stage.ask(1.2, Request::Deploy { program, grid, leave: Default::default() }).draws(3) {
            let record = crate::outcome::simulate(&scenario, Default::default()).unwrap();
            let deploy = &record.operator[1];
            assert!(matches!(deploy.answer, Answer::Saved(it) if it.0 > 1), "seed {}: {deploy:?}", scenario.seed);
            let outcome = Outcome::unchecked(record);
            assert_eq!(outcome.writes("edition", "f1i0").last().unwrap().value.to_string(), "222.000000");
        }
    }
}

#[test]
fn without_a_majority_nothing_is_saved() {
    let stage = Stage::village("curtail", 20.0).put_ceiling(3.0, 1.03);
    let most = named(&stage.keepers()[..3]);
    let outcome = stage.fault(2.0, KILL, most, 8.0).play();
    let put = &outcome.record.operator[1];
    assert!(matches!(put.answer, Answer::Saved(_)) && outcome.seconds(put.answered) > 10.0, "{put:?}");
}

#[test]
fn full_disks_hold_up_saves_and_not_control() {
    let outcome =
        Stage::village("curtail", 25.0).fault(1.0, Fault::FullDisk, Who::All, 8.0).put_ceiling(2.0, 1.03).play();
    let put = &outcome.record.operator[1];
    assert!(matches!(put.answer, Answer::Saved(_)) && outcome.seconds(put.answered) > 9.0, "{put:?}");
    outcome.assert_no_failsafe();
}

#[test]
fn with_every_keeper_down_a_controller_reboots_with_a_bad_disk_and_takes_its_site_back() {
    for disk in [Disk::Empty, Disk::Old] {
        let stage = Stage::village("probe", 26.0).deploy(0.5, second_probe()).fault(5.0, KILL, Who::Keepers, 20.0);
        let outcome = stage.fault(8.0, Fault::Kill { disk }, named(&["p3"]), 2.0).play();
        for inverter in outcome.inverters("controller", "p3") {
            let spells = outcome.spells_around(inverter, "p3", 8.0);
            assert!(
                spells[1..].iter().any(|&(host, back)| host == "p3" && (10.0..25.0).contains(&back)),
                "{disk:?}: {spells:?}"
            );
            assert!(outcome.share_of(inverter, "p3", 20.0) > 0.7, "{disk:?}: {spells:?}");
            assert_eq!(outcome.writes("edition", inverter).last().unwrap().value.to_string(), "222.000000");
        }
    }
}

/// A site's two poles miss the revision, and are back in touch with their neighbours by the time that the keepers die.
#[test]
fn control_goes_on_when_every_keeper_dies_with_a_revision_half_delivered() {
    let stage = Stage::village("probe", 20.0).deploy(2.0, second_probe());
    let poles = named(&stage.hosts("p3")[..2]);
    stage.fault(2.0, CUT, poles, 0.4).fault(2.4, KILL, Who::Keepers, 10.0).play().assert_no_failsafe();
}

#[test]
fn wall_clocks_do_not_matter() {
    let stage = stream_of_saves(10.0).fault(1.0, Fault::Clock { offset_s: 600.0 }, Who::Leader, 3.0);
    let outcome = stage.fault(2.0, Fault::Clock { offset_s: -600.0 }, named(&["p3", "s2a"]), 3.0).play();
    outcome.assert_all_saved();
    outcome.assert_no_failsafe();
}
