//! A change is in force within 5 s of its save, however late or indirectly the gateway hears of it.

use poletop_gateway::Source;
use poletop_plan::permit::Holding;
use poletop_plan::{Command, Revision};
use poletop_protocol::message::Message;

use crate::host::{Plan, SURE, leased, output};
use crate::leases::{limited, under};
use crate::rig::{Answer, Rig, ms};

/// The old plan's fail-safe is 1.5, and the new one's 2.5. `ages` are in milliseconds, by revision.
fn assign(rig: &mut Rig, ages: &[(u64, u64)]) {
    let plan = Plan::new(ages.last().unwrap().0, [leased("limit", 2.5)]);
    let ages = ages.iter().map(|&(revision, age)| (Revision(revision), ms(age).into())).collect();
    rig.say(0, Message::Assignment(Box::new(plan.sealed()), Vec::new(), ages, Vec::new()));
}

/// Only the old plan answers.
#[track_caller]
fn assert_rolls_out_in(rollout: u64, ages: &[(u64, u64)]) {
    let mut rig = limited();
    rig.answer(0, under(1, 9.0, 0));
    assign(&mut rig, ages);
    let deadline = rig.now + ms(rollout);
    while rig.now + ms(100) < deadline {
        rig.answer(0, under(1, 9.0, 0));
        rig.wait(ms(100));
        assert_eq!(rig.last().value.to_f64(), 9.0, "{ages:?}");
    }
    rig.wait(ms(101));
    assert_eq!(rig.last().value.to_f64(), 2.5, "{ages:?}");
}

#[test]
fn a_change_that_has_waited_to_begin_has_so_much_less_time_to_roll_out() {
    for (waited, rollout) in [(0, 3_500), (500, 3_500), (1_000, 3_000), (9_000, 2_500)] {
        assert_rolls_out_in(rollout, &[(2, waited)]);
    }
}

#[test]
fn a_change_that_comes_late_has_only_the_rest_of_its_five_seconds() {
    assert_rolls_out_in(1_600, &[(2, 3_000)]);
    assert_rolls_out_in(300, &[(2, 4_300)]);
}

#[test]
fn the_time_runs_from_the_first_change_that_the_gateway_has_missed() {
    assert_rolls_out_in(2_500, &[(1, 4_000), (2, 1_700), (3, 200)]);
    assert_rolls_out_in(3_500, &[(1, 4_000), (3, 200)]);
}

#[test]
fn an_output_with_no_lease_does_not_return_to_a_plan_that_is_overdue() {
    let mut rig = limited();
    assign(&mut rig, &[(2, 9_000)]);
    rig.answer(0, under(1, 9.0, 0));
    assert_eq!((rig.last().value.to_f64(), rig.last().revision), (2.5, Revision(2)));
}

#[test]
fn an_old_plans_lease_on_a_failsafe_ends_when_the_output_moves_to_one_that_declares_it_hold() {
    let mut rig = limited();
    rig.deploy(Plan::new(2, [output("limit", SURE)]));
    rig.answer(0, Answer { revision: Some(1), ..[Command::Failsafe].into() });
    assert_eq!(rig.last().source, Source::Failsafe);
    rig.answer(0, [Command::Hold]);
    assert_eq!((rig.last().value.to_f64(), rig.last().source), (1.5, Source::Lapse));
}

fn dropped(are_hosts_strained: bool) -> Rig {
    let mut rig = limited();
    rig.keepers.has_leader = false;
    for host in &mut rig.hosts {
        (host.plan.revision, host.is_assigned, host.is_strained) = (2, false, are_hosts_strained);
    }
    rig.keepers.request = None;
    rig.say(0, Message::Reminder(Revision(2)));
    rig
}

fn searches_within(rig: &mut Rig, millis: u64) -> bool {
    rig.wait(ms(millis));
    rig.keepers.request.take().is_some_and(|request| request.search.is_some())
}

#[test]
fn a_gateway_that_a_change_has_dropped_asks_the_keepers_until_they_answer() {
    let mut rig = dropped(false);
    for second in 0..25 {
        assert!(searches_within(&mut rig, 1_000), "it was silent after {second} s");
    }
}

#[test]
fn a_gateway_that_a_change_has_dropped_asks_strained_depots_at_once_and_then_seldom() {
    let mut rig = dropped(true);
    assert!(searches_within(&mut rig, 200));
    assert!(!searches_within(&mut rig, 2_000));
}

/// The hosts' old disks may be heard before the new start has made good the last one's lease, or after.
#[test]
fn a_gateway_that_restarts_just_after_it_is_dropped_takes_no_plan_older_than_its_last_write() {
    for wait in [0, 4_000] {
        let mut rig = Rig::new(Plan::new(3, [leased("limit", 1.5)]));
        rig.answer(0, under(3, 9.0, 0));
        (rig.keepers.revision, rig.keepers.is_assigned, rig.keepers.terms.holding) = (4, false, Holding::Wanted(0));
        rig.hosts.iter_mut().for_each(|host| (host.plan.revision, host.is_assigned) = (4, false));
        rig.say(0, Message::Reminder(Revision(4)));
        rig.wait(ms(600));
        assert!(rig.gateway.assignment().unwrap().duties.is_empty() && rig.last().source == Source::Rule);

        rig.restart(rig.disk.clone());
        rig.wait(ms(wait));
        rig.hosts.iter_mut().for_each(|host| (host.plan.revision, host.is_assigned) = (1, true));
        rig.say(0, rig.hosts[0].plan.message());
        rig.wait(ms(4_000));
        assert_eq!(rig.last().value.to_f64(), 1.5);
        assert!(rig.writes.iter().all(|(_, write)| write.revision == Revision(3)), "{wait}: {:?}", rig.last());
    }
}
