//! Answers that lack a gateway.

use poletop_gateway::Source::{Failsafe, Lapse, Rule};
use poletop_plan::Command;
use poletop_protocol::Frame;
use poletop_protocol::timing::TICK;

use crate::host::{Plan, leased};
use crate::leases::limited;
use crate::rig::{Answer, LEASE, Rig, ms, set};

/// One whole answer has set 9, and each since has given this value, for a lease and a little more.
fn after_a_gateway_is_given_up(is_partial: bool, value: f64) -> Rig {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    keep_answering(&mut rig, is_partial, value, LEASE + TICK);
    rig
}

fn keep_answering(rig: &mut Rig, is_partial: bool, value: f64, lasting: std::time::Duration) {
    let end = rig.now + lasting;
    while rig.now < end {
        rig.wait(TICK);
        rig.answer(1, Answer { missing: 1, is_partial, ..[set(value)].into() });
    }
}

#[test]
fn a_gateway_is_done_without_as_soon_as_it_could_have_been_given_up_and_with_no_failsafe() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0);
    keep_answering(&mut rig, true, 4.0, LEASE * 5);
    assert_eq!(rig.written(), [(9.0, Rule), (5.0, Rule), (4.0, Rule)]);
}

#[test]
fn an_answer_that_lacks_a_gateway_still_renews_what_the_last_whole_one_said() {
    assert_eq!(after_a_gateway_is_given_up(true, 9.0).written(), [(9.0, Rule)]);
}

#[test]
fn a_command_is_taken_whether_or_not_it_could_depend_on_what_is_missing() {
    assert_eq!(after_a_gateway_is_given_up(true, 5.0).written(), [(9.0, Rule), (5.0, Rule)]);
    assert_eq!(after_a_gateway_is_given_up(false, 5.0).written(), [(9.0, Rule), (5.0, Rule)]);
}

#[test]
fn a_new_plan_does_without_the_same_gateway_at_once() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0);
    keep_answering(&mut rig, true, 5.0, ms(3_000));
    rig.written();
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.answer(0, Answer { missing: 1, is_partial: true, ..[set(4.0)].into() });
    assert_eq!(rig.written(), [(4.0, Rule)]);
}

#[test]
fn a_value_that_lacks_a_gateway_is_only_renewed_by_the_next() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0);
    rig.answer(1, Answer { missing: 1, is_partial: true, ..[set(5.0)].into() });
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
fn a_second_gateway_is_done_without_like_the_first() {
    let mut rig = after_a_gateway_is_given_up(true, 5.0);
    rig.written();
    // Its host goes on answering, with the last frame that it has of that one.
    for ticks in 1..=9 {
        rig.wait(TICK);
        rig.answer(1, Answer { missing: 1, is_partial: true, age: TICK * ticks, ..[set(5.0)].into() });
    }
    rig.wait(LEASE - ms(40) - TICK * 9);
    rig.answer(1, Answer { missing: 2, is_partial: true, ..[set(4.0)].into() });
    rig.wait(TICK);
    assert_eq!(rig.written(), [(4.0, Rule)]);
}

#[test]
fn a_gateway_that_was_lost_during_this_ones_outage_has_a_second_to_come_back() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.wait(LEASE - ms(240));
    keep_answering(&mut rig, true, 5.0, ms(1_000));
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Lapse)]);
    keep_answering(&mut rig, true, 5.0, TICK);
    assert_eq!(rig.written(), [(5.0, Rule)]);
}

/// The first host has its frames in time, and renews once a second. The second has more news, and younger readings.
#[test]
fn no_value_lacks_a_gateway_that_one_host_still_hears_however_long_another_does_not() {
    let mut rig = limited();
    for _ in 0..30 {
        rig.answer(0, [set(9.0)]);
        keep_answering(&mut rig, true, 5.0, ms(1_000));
    }
    assert_eq!(rig.written(), [(9.0, Rule)]);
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
        rig.answer(0, Answer { missing: 2, lacks: 0b011, is_partial: true, ..[set(5.0)].into() });
    }
    rig.answer(1, Answer { missing: 1, lacks: 0b100, is_partial: true, ..[set(7.0)].into() });
    rig.answer(1, [set(9.0)]);
    assert!(!rig.written().contains(&(7.0, Rule)), "a total lacked a gateway that was never out of touch");
}

/// The host that lacks the site may only be cut off.
#[test]
fn a_site_is_done_without_on_the_word_of_two_hosts_or_a_lease_after_it_was_last_reached() {
    for (hosts, at_the_lapse) in [(1..3, (5.0, Rule)), (1..2, (1.5, Failsafe))] {
        let mut rig = limited();
        rig.answer(0, Answer { age: ms(1_000), ..[set(9.0)].into() });
        let mut go_on = |ticks| {
            for _ in 0..ticks {
                rig.wait(TICK);
                for host in hosts.clone() {
                    rig.answer(host, Answer { missing: 1, unreached: 1, is_partial: true, ..[set(5.0)].into() });
                }
            }
            rig.written()
        };
        assert_eq!(go_on(9), [(9.0, Rule), at_the_lapse]);
        assert_eq!(go_on(3).last().unwrap_or(&at_the_lapse), &(5.0, Rule));
    }
}

#[test]
fn hosts_that_have_lost_their_parent_do_not_second_one_that_is_cut_off() {
    let mut rig = limited();
    rig.answer(1, Answer { age: ms(1_000), ..[set(9.0)].into() });
    for _ in 0..9 {
        rig.wait(TICK);
        rig.answer(0, Answer { missing: 4, unreached: 4, is_partial: true, ..[set(5.0)].into() });
        for host in [1, 2] {
            let (missing, unreached) = (Frame::ORPHANED, Frame::ORPHANED);
            rig.answer(host, Answer { missing, unreached, is_partial: true, ..[Command::Failsafe].into() });
        }
    }
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe)]);
}

#[test]
fn a_gateway_is_waited_for_as_long_as_a_correction_can_be_put_off_however_the_other_readings_move() {
    let mut rig = limited();
    rig.answer(0, Answer { age: ms(1_100), ..[set(2.0)].into() });
    for value in [9.0, 9.1, 9.2, 9.3] {
        rig.wait(ms(150));
        rig.answer(0, Answer { missing: 1, is_partial: true, ..[set(value)].into() });
    }
    rig.answer(0, [set(2.0)]);
    assert_eq!(rig.written(), [(2.0, Rule)]);
}

#[test]
fn a_gateway_that_is_given_up_and_then_found_alive_changes_no_value_and_ends_none_that_stands_without_it() {
    for (without_it, written) in [(2.0, vec![(2.0, Rule)]), (9.0, vec![(2.0, Rule), (1.5, Failsafe)])] {
        let mut rig = limited();
        rig.answer(0, Answer { age: ms(1_200), ..[set(2.0)].into() });
        for tick in 0..15 {
            rig.wait(TICK);
            let short = Answer { missing: 1, is_partial: true, ..[set(without_it)].into() };
            rig.answer(0, Answer { lacks_the_living: tick > 0, ..short });
        }
        assert_eq!(rig.written(), written);
    }
}

#[test]
fn a_fuller_answer_that_was_held_up_takes_nothing_off_the_wait_for_a_missing_gateway() {
    let mut rig = limited();
    rig.answer(0, Answer { age: ms(1_000), ..[set(2.0)].into() });
    rig.answer(0, Answer { age: ms(1_800), ..[set(2.0)].into() });
    rig.answer(0, Answer { missing: 1, is_partial: true, ..[set(9.0)].into() });
    rig.wait(ms(700));
    rig.answer(0, [set(2.0)]);
    assert_eq!(rig.written(), [(2.0, Rule)]);
}
