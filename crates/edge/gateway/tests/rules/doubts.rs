//! Answers that lack a gateway which may only have lost some packets.

use poletop_gateway::Source::{Failsafe, Rule};
use poletop_plan::Command;
use poletop_protocol::Silence;
use poletop_protocol::timing::{DOUBT, LEASE, TICK};

use crate::host::{Plan, leased};
use crate::leases::limited;
use crate::rig::{Answer, Rig, ms, set};

/// One whole answer has set 9, and each since has given this value, for a lease and a little more.
fn after_a_gateway_is_given_up(is_partial: bool, value: f64, is_frail: bool) -> Rig {
    let mut rig = limited();
    rig.answer(0, Answer { is_frail, ..[set(9.0)].into() });
    keep_answering(&mut rig, is_partial, value, LEASE + TICK);
    rig
}

/// The host has just woken, and knows nothing of the links.
fn keep_answering(rig: &mut Rig, is_partial: bool, value: f64, lasting: std::time::Duration) {
    let end = rig.now + lasting;
    while rig.now < end {
        rig.wait(TICK);
        rig.answer(1, Answer { missing: 1, is_partial, ..[set(value)].into() });
    }
}

#[test]
fn behind_poor_links_a_gateway_is_done_without_only_once_loss_cannot_explain_its_silence() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0, true);
    keep_answering(&mut rig, true, 5.0, DOUBT - TICK * 3);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe)]);
    keep_answering(&mut rig, true, 5.0, TICK * 3);
    assert_eq!(rig.written(), [(5.0, Rule)]);
}

#[test]
fn an_answer_that_lacks_a_gateway_still_renews_what_the_last_whole_one_said() {
    assert_eq!(after_a_gateway_is_given_up(true, 9.0, true).written(), [(9.0, Rule)]);
}

#[test]
fn nothing_is_doubted_on_good_links_or_that_could_not_depend_on_what_is_missing() {
    assert_eq!(after_a_gateway_is_given_up(true, 5.0, false).written(), [(9.0, Rule), (5.0, Rule)]);
    assert_eq!(after_a_gateway_is_given_up(false, 5.0, true).written(), [(9.0, Rule), (5.0, Rule)]);
}

#[test]
fn a_new_plan_does_not_doubt_a_silence_afresh() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0, true);
    keep_answering(&mut rig, true, 5.0, DOUBT);
    rig.written();
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.answer(0, Answer { missing: 1, is_partial: true, is_frail: true, ..[set(4.0)].into() });
    assert_eq!(rig.written(), [(4.0, Rule)]);
}

#[test]
fn links_that_turn_out_to_be_poor_cast_no_doubt_on_what_has_been_taken() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0, false);
    rig.answer(1, Answer { missing: 1, is_partial: true, is_frail: true, ..[set(5.0)].into() });
    assert_eq!(rig.written(), [(9.0, Rule), (5.0, Rule)]);
}

#[test]
fn a_failsafe_for_want_of_a_gateway_waits_until_the_lease_ends() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.wait(LEASE - ms(40));
    rig.answer(0, Answer { missing: 1, ..[Command::Failsafe].into() });
    rig.wait(ms(10));
    rig.answer(0, [set(9.0)]);
    assert_eq!(rig.written(), [(9.0, Rule)]);
}

#[test]
fn a_gateway_that_is_long_dead_leaves_the_next_silence_in_doubt() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0, true);
    keep_answering(&mut rig, true, 5.0, DOUBT * 2);
    rig.answer(1, Answer { missing: 1, is_partial: true, is_frail: true, ..[set(5.0)].into() });
    rig.written();
    rig.wait(LEASE - ms(40));
    rig.answer(1, Answer { missing: 2, is_partial: true, ..[set(4.0)].into() });
    rig.wait(TICK);
    assert_eq!(rig.written(), [(1.5, Failsafe)]);
}

#[test]
fn a_gateway_is_not_done_without_any_sooner_because_readings_move() {
    let mut rig = after_a_gateway_is_given_up(true, 9.0, true);
    keep_answering(&mut rig, true, 4.0, LEASE + TICK);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe)]);
}

fn keep_lacking_one(rig: &mut Rig, silence: Silence, value: f64, lasting: std::time::Duration) {
    let end = rig.now + lasting;
    while rig.now < end {
        rig.wait(TICK);
        rig.answer(1, Answer { missing: 1, is_partial: true, is_frail: true, silence, ..[set(value)].into() });
    }
}

/// The gateway is alive, and its scope is still recovering: its site hears it, or has only just begun to call it.
#[test]
fn no_value_lacks_a_living_gateway_however_long_its_scope_takes_to_be_whole() {
    for silence in [Silence::Broken, Silence::Short] {
        let mut rig = after_a_gateway_is_given_up(true, 5.0, true);
        keep_lacking_one(&mut rig, silence, 5.0, DOUBT * 10);
        rig.wait(TICK);
        rig.answer(0, Answer { is_frail: true, ..[set(9.0)].into() });
        assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe), (9.0, Rule)]);
    }
}

#[test]
fn a_living_gateway_is_not_mistaken_for_a_dead_one_that_has_returned() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0, true);
    keep_lacking_one(&mut rig, Silence::Long, 5.0, DOUBT);
    rig.written();
    keep_lacking_one(&mut rig, Silence::Short, 6.0, TICK);
    keep_lacking_one(&mut rig, Silence::Broken, 4.0, LEASE / 2);
    assert_eq!(rig.written(), [(6.0, Rule)]);
    keep_lacking_one(&mut rig, Silence::Broken, 4.0, LEASE);
    assert_eq!(rig.written(), [(1.5, Failsafe)]);
}

#[test]
fn a_gateway_does_not_begin_with_a_lease_that_is_all_but_over() {
    let mut rig = limited();
    rig.restart(rig.disk.clone());
    rig.wait(ms(1_950));
    rig.answer(0, Answer { age: LEASE - ms(100), ..[set(9.0)].into() });
    rig.wait(TICK);
    assert!(!rig.written().contains(&(9.0, Rule)));
}

/// Two gateways have long been cut off, with a host of the root. That host has given up all the others, and lacks fewer
/// as soon as it has heard all but one of them again.
#[test]
fn no_total_lacks_a_gateway_that_was_never_out_of_touch_when_others_return() {
    let mut rig = limited();
    for _ in 0..40 {
        rig.wait(TICK);
        rig.answer(0, Answer { missing: 2, is_partial: true, ..[set(5.0)].into() });
    }
    rig.answer(1, Answer { missing: 1, is_partial: true, is_recovering: true, ..[set(7.0)].into() });
    rig.answer(1, [set(9.0)]);
    assert!(!rig.written().contains(&(7.0, Rule)), "a total lacked a gateway that was never out of touch");
}
