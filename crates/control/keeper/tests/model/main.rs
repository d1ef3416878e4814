//! The recovery protocol, checked in every state within small bounds. `--nocapture` shows how many states there are.

mod protocol;

use protocol::{Flaw, NOTHING_LOST, RECOVERS, Recovery};
use stateright::{Checker, HasDiscoveries, Model};

const THREE: Recovery = Recovery { keepers: 3, changes: 2, elections: 1, foundings: 2, vouches: false, flaw: None };
const FIVE: Recovery = Recovery { keepers: 5, changes: 1, elections: 1, foundings: 1, vouches: false, flaw: None };

fn assert_holds(model: Recovery) {
    let keepers = model.keepers;
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{keepers} keepers: {} states", checker.unique_state_count());
    checker.assert_no_discovery(NOTHING_LOST);
    checker.assert_any_discovery(RECOVERS);
}

fn assert_fails(flaw: Flaw, model: Recovery) {
    let checker =
        Recovery { flaw: Some(flaw), ..model }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(NOTHING_LOST).into_actions());
}

#[test]
fn three_keepers_lose_nothing() {
    assert_holds(THREE);
}

/// `KEEPER_MODEL=1,0,2` checks other numbers of changes, elections and foundings, which can take minutes. A fourth number adds an administrator's word.
#[test]
fn five_keepers_lose_nothing() {
    let bounds = std::env::var("KEEPER_MODEL").unwrap_or("1,1,1".to_owned());
    let bounds: Vec<u8> = bounds.split(',').map(|bound| bound.parse().unwrap()).collect();
    assert_holds(Recovery {
        changes: bounds[0],
        elections: bounds[1],
        foundings: bounds[2].into(),
        vouches: bounds.len() > 3,
        ..FIVE
    });
}

#[test]
fn a_majority_loses_nothing_on_a_true_word_for_its_disks() {
    assert_holds(Recovery { vouches: true, ..THREE });
    assert_holds(Recovery { vouches: true, elections: 0, ..FIVE });
}

#[test]
fn voting_with_an_empty_disk_loses_a_save() {
    assert_fails(Flaw::VotesWithAnEmptyDisk, FIVE);
}

#[test]
fn founding_with_three_of_five_loses_a_save() {
    assert_fails(Flaw::MajorityFounds, Recovery { elections: 0, ..FIVE });
}

#[test]
fn founding_without_asking_again_loses_a_save() {
    assert_fails(Flaw::NoConfirmation, Recovery { elections: 0, ..FIVE });
}

#[test]
fn seating_a_latecomer_without_asking_again_loses_what_a_bare_majority_has_saved() {
    assert_fails(Flaw::SeatsLatecomers, Recovery { vouches: true, ..THREE });
}

#[test]
fn two_lost_disks_can_lose_a_save() {
    assert_fails(Flaw::TwoDisksLost, THREE);
}
