//! Leases, fail-safes, outputs that are declared `hold`, and changes of plan.

use poletop_gateway::Source::{self, Failsafe, Lapse, Rule};
use poletop_plan::{Command, NodeId, Revision, Timing, TreeName};
use poletop_protocol::Remote;
use poletop_protocol::edge::{Down, Header, Post};
use poletop_protocol::message::{Channel, Message, Note};
use poletop_protocol::order::{LogicalClock, Waypoint};
use poletop_protocol::timing::TICK;

use crate::assignments::after_revoking;
use crate::dropped::dropping;
use crate::host::{GATEWAY, Plan, SURE, leased, output};
use crate::rig::{Answer, LEASE, Rig, START, ms, set};

pub fn limited() -> Rig {
    Rig::new(Plan::new(1, [leased("limit", 1.5)]))
}

/// A first value replaces one that is not known, and so yields only to later readings. This one is past that.
pub fn long_limited_to(value: f64) -> Rig {
    let mut rig = limited();
    rig.answer(0, [set(value)]);
    rig.wait(ms(700));
    rig
}

pub fn under(revision: u64, value: f64, missing: u32) -> Answer {
    Answer { revision: Some(revision), missing, unreached: missing, ..[set(value)].into() }
}

#[test]
fn an_output_that_nobody_has_spoken_for_gets_its_failsafe() {
    let rig = limited();
    assert_eq!((rig.writes.len(), rig.last().value.to_f64(), rig.last().source), (1, 1.5, Failsafe));
    assert_eq!(&*rig.last().host, GATEWAY);
}

#[test]
fn a_value_whose_renewal_came_too_late_for_the_driver_lapses_and_is_given_a_new_version() {
    let mut rig = long_limited_to(4.0);
    rig.answer(0, [set(4.0)]);
    let (_, last) = (rig.written(), rig.last().clone());
    for _ in 0..2 {
        rig.gateway.handle_late_renewal(&last.device, &last.output, last.version);
        rig.wait(ms(1));
    }
    assert_eq!(rig.written(), [(1.5, Lapse), (4.0, Rule)]);
}

#[test]
fn a_value_has_the_lease_of_the_plan_that_computed_it() {
    let slow = Timing::promising_ms(10_000);
    let mut rig = Rig::new(Plan { timing: slow, ..Plan::new(1, [leased("limit", 1.5)]) });
    rig.answer(0, Answer { age: ms(3_000), ..[set(9.0)].into() });
    let ends = rig.now - ms(3_000) + slow.lease();
    rig.wait(slow.lease());
    rig.assert_written_by(ends);

    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.answer(0, [set(8.0)]);
    let ends = rig.now + LEASE;
    rig.wait(slow.lease());
    rig.assert_written_by(ends);
    let computed = Vec::from_iter(rig.written().into_iter().filter(|&(_, source)| source != Failsafe));
    assert_eq!(computed, [(9.0, Rule), (1.5, Lapse), (8.0, Rule), (1.5, Lapse)]);
}

#[test]
fn a_lease_runs_from_the_oldest_reading_and_is_renewed_without_a_write() {
    let mut rig = limited();
    for _ in 0..5 {
        rig.wait(ms(1_000));
        rig.answer(0, Answer { age: ms(700), ..[set(9.0)].into() });
    }
    let ends = rig.now - ms(700) + LEASE;
    rig.wait(LEASE * 3);
    rig.assert_written_by(ends);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Lapse)]);
}

#[test]
fn a_new_value_may_end_sooner_than_the_one_it_replaces_but_a_renewal_never_shortens_a_lease() {
    for (value, lost) in [(9.0, 0), (8.0, 1_000)] {
        let mut rig = limited();
        rig.answer(0, [set(9.0)]);
        rig.answer(0, Answer { age: ms(1_000), ..[set(value)].into() });
        let ends = rig.now - ms(lost) + LEASE;
        rig.wait(LEASE);
        rig.assert_written_by(ends);
        assert_eq!(rig.last().source, Lapse);
    }
}

#[test]
fn an_answer_that_comes_too_late_is_counted_and_never_written() {
    let mut rig = limited();
    rig.answer(0, Answer { age: LEASE, ..[set(9.0)].into() });
    assert_eq!((rig.written(), rig.gateway.counters().late_answers), (vec![], 1));
}

#[test]
fn a_gateway_that_was_paused_ends_the_lease_first_of_all() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.pause(LEASE * 2);
    rig.answer(0, [set(9.0)]);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Lapse), (9.0, Rule)]);
}

#[test]
fn a_failover_and_a_failback_write_nothing() {
    let mut rig = limited();
    for host in [0, 0, 1, 1, 2, 0, 0] {
        rig.reach_only(&[host]);
        rig.wait(ms(1_000));
        rig.answer(host, Answer { news: Some(1), ..[set(9.0)].into() });
    }
    assert_eq!(rig.written(), [(9.0, Rule)]);
}

#[test]
fn another_host_takes_an_output_back_to_its_last_value_only_on_readings_from_after_the_change() {
    for (host, age, goes_back) in [(0, 300, false), (0, 0, true), (1, 300, true)] {
        let mut rig = long_limited_to(9.0);
        rig.answer(0, [set(9.0)]);
        rig.answer(1, [set(8.0)]);
        rig.wait(TICK);
        rig.answer(host, Answer { age: ms(age), ..[set(9.0)].into() });
        assert_eq!(rig.written().len(), 2 + usize::from(goes_back), "from host {host}, {age} ms old");
    }
}

/// The answers lack one gateway, then as given, and then none.
#[test]
fn a_gateway_that_returns_brings_a_value_back_only_on_readings_from_after_the_change() {
    for (missing, is_partial) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut rig = limited();
        rig.answer(0, Answer { missing: 1, is_partial, age: ms(1_700), ..[set(9.0)].into() });
        rig.wait(ms(260));
        rig.answer(1, Answer { missing, is_partial, ..[set(8.0)].into() });
        rig.wait(TICK);
        rig.answer(0, Answer { age: ms(300), ..[set(9.0)].into() });
        assert_eq!(rig.written().len(), 2, "{missing} missing, {is_partial}");
        rig.answer(0, [set(9.0)]);
        assert_eq!(rig.written(), [(9.0, Rule)], "{missing} missing, {is_partial}");
    }
}

/// The second answer lacks a gateway, though that is not why its value differs. The third is older than the second.
#[test]
fn a_value_does_not_come_back_after_one_from_an_answer_that_lacked_a_gateway() {
    let mut rig = limited();
    rig.answer(0, Answer { age: ms(1_700), ..[set(9.0)].into() });
    rig.wait(ms(260));
    rig.answer(1, Answer { missing: 1, is_partial: true, ..[set(8.0)].into() });
    rig.wait(TICK);
    rig.answer(0, Answer { age: ms(300), ..[set(9.0)].into() });
    assert_eq!(rig.written().len(), 2, "it came back");
}

/// The third host is behind the other two, and passes through a value that the device has never had.
#[test]
fn a_host_that_is_catching_up_does_not_take_an_output_through_its_old_values() {
    for passed in [7.0, 10.0] {
        let mut rig = long_limited_to(9.0);
        rig.answer(0, [set(9.0)]);
        rig.answer(1, [set(8.0)]);
        rig.wait(TICK);
        rig.answer(2, Answer { age: ms(400), ..[set(passed)].into() });
        rig.answer(2, Answer { age: ms(300), ..[set(9.0)].into() });
        assert_eq!(rig.written(), [(9.0, Rule), (8.0, Rule)]);
    }
}

#[test]
fn a_failsafe_that_the_rules_gave_is_neither_undone_nor_repeated_on_older_readings() {
    for (first, second) in [(set(9.0), Command::Failsafe), (Command::Failsafe, set(9.0))] {
        for (host, route) in [(1, 0), (0, 1)] {
            let mut rig = limited();
            for command in [set(7.0), first.clone(), second.clone()] {
                rig.answer(0, [command]);
            }
            assert_eq!(rig.written().len(), 3);
            rig.wait(TICK);
            rig.answer(host, Answer { route, age: TICK + ms(10), ..[first.clone()].into() });
            assert_eq!(rig.written(), []);
            rig.answer(host, Answer { route, ..[first.clone()].into() });
            assert_eq!(rig.written().len(), 1);
        }
    }
}

#[test]
fn a_value_from_before_a_failsafe_does_not_replace_the_next_on_older_readings() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.answer(0, [Command::Failsafe]);
    rig.wait(ms(1_000));
    rig.answer(0, Answer { age: TICK, ..[set(8.0)].into() });
    rig.answer(0, Answer { route: 1, age: TICK * 2, ..[set(9.0)].into() });
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe), (8.0, Rule)]);
}

#[test]
fn a_value_from_before_a_restart_does_not_replace_the_next_on_older_readings() {
    for keeps_its_disk in [true, false] {
        let mut rig = limited();
        rig.answer(0, [set(9.0)]);
        let disk = if keeps_its_disk { rig.disk.clone() } else { Default::default() };
        rig.restart(disk);
        rig.keepers.has_leader = true;
        rig.wait(START + ms(1_000));
        rig.written();
        assert_the_first_value_yields_only_to_later_readings(rig);
    }
}

#[test]
fn a_value_from_another_gateway_does_not_replace_this_ones_first_on_older_readings() {
    assert_the_first_value_yields_only_to_later_readings(limited());
}

pub fn assert_the_first_value_yields_only_to_later_readings(mut rig: Rig) {
    rig.answer(0, Answer { age: TICK, ..[set(8.0)].into() });
    rig.answer(0, Answer { route: 1, age: TICK * 2, ..[set(9.0)].into() });
    assert_eq!(rig.written(), [(8.0, Rule)]);
    rig.wait(TICK);
    rig.answer(0, Answer { route: 1, ..[set(9.0)].into() });
    assert_eq!(rig.written(), [(9.0, Rule)]);
}

#[test]
fn a_new_plan_takes_an_output_back_to_its_last_value_only_on_readings_from_after_the_change() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.answer(0, [set(8.0)]);
    let changed = rig.now;
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.answer(0, Answer { age: rig.now - changed + TICK, ..[set(9.0)].into() });
    assert_eq!(rig.written(), [(9.0, Rule), (8.0, Rule)]);
    rig.wait(TICK);
    rig.answer(0, [set(9.0)]);
    assert_eq!(rig.written(), [(9.0, Rule)]);
}

#[test]
fn a_new_plan_nearly_undoes_the_last_change_only_on_readings_from_after_it() {
    let mut rig = refusing_a_new_plan();
    rig.wait(TICK);
    rig.answer(0, under(2, 2.05, 0));
    assert_eq!(rig.written(), [(2.05, Rule)]);
}

/// The old plan has just lifted a cut, and the new one has answered on readings from before that.
fn refusing_a_new_plan() -> Rig {
    let mut rig = long_limited_to(2.0);
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.answer(0, under(1, 3.0, 0));
    rig.written();
    rig.answer(0, Answer { age: ms(50), ..under(2, 2.05, 0) });
    assert_eq!(rig.written(), []);
    rig
}

/// The first host gives one command, and the second replaces it, on readings that are 150 ms old.
fn changed_by_the_second_host(before: Command, after: Command) -> Rig {
    let mut rig = long_limited_to(2.0);
    rig.answer(0, Answer { news: Some(50), ..[before].into() });
    rig.wait(TICK);
    rig.answer(1, Answer { news: Some(51), age: ms(150), ..[after].into() });
    assert_eq!(rig.written().len(), 3);
    rig
}

/// Each host has heard one piece of news that the other has not. The inverter's own power has moved, so the cut is not quite the same.
#[test]
fn a_cut_that_one_host_has_lifted_is_not_made_again_by_another_on_older_readings() {
    let mut rig = changed_by_the_second_host(set(2.1), set(3.0));
    assert_eq!(rig.last().value.to_f64(), 3.0);
    rig.answer(0, Answer { news: Some(51), age: ms(100), ..[set(2.05)].into() });
    assert_eq!(rig.last().value.to_f64(), 3.0, "the cut came back");
}

#[test]
fn a_change_either_way_is_undone_only_by_its_own_route_or_on_later_readings_whatever_the_count_of_news() {
    let lifts = [(2.1, set(3.0), 2.5), (2.1, set(3.0), 0.5)];
    let cuts = [(2.9, set(1.0), 2.0), (2.9, set(1.0), 5.0), (2.9, Command::Failsafe, 2.8)];
    for (before, after, back) in lifts.into_iter().chain(cuts) {
        for (host, route, age, is_taken) in [(0, 0, 100, false), (1, 1, 100, false), (1, 0, 100, true), (0, 0, 0, true)]
        {
            let mut rig = changed_by_the_second_host(set(before), after.clone());
            rig.wait(ms(50));
            rig.answer(host, Answer { news: Some(60), route, age: ms(age), ..[set(back)].into() });
            assert_eq!(rig.written().len(), usize::from(is_taken), "to {back} by {host} and {route}, {age} ms old");
        }
    }
}

/// Neither a small step, nor one onwards, nor one after mere noise, nor any amount of news from the same host is an exception.
#[test]
fn no_change_at_all_is_made_on_readings_that_may_be_older() {
    for (after, next) in [(1.0, 1.1), (1.0, 0.5), (2.91, 1.0), (3.0, 3.001)] {
        for (host, route) in [(0, 0), (1, 1)] {
            let mut rig = changed_by_the_second_host(set(2.9), set(after));
            for news in [52, 5_000] {
                rig.answer(host, Answer { news: Some(news), route, age: ms(100), ..[set(next)].into() });
            }
            assert_eq!(rig.written(), [], "from {after} to {next}, by {host}");
        }
    }
}

/// One gateway is dark, so no dates could show it.
#[test]
fn another_host_changes_a_value_at_once_if_it_has_passed_the_answer_of_the_last_write() {
    for (behind, is_taken) in [(0, true), (1_000, false)] {
        let mut rig = changed_by_the_second_host(set(2.9), set(2.91));
        let links = &mut rig.hosts[1].links;
        let route = Remote { controller: NodeId(1), boot: links.boot(), number: 1 << 8 }.name() as u32;
        let passed = vec![Waypoint { route, id: links.next_number().saturating_sub(behind) }];
        rig.answer(0, Answer { news: Some(52), age: ms(900), passed, ..[set(1.0)].into() });
        assert_eq!(rig.written().len(), usize::from(is_taken));
    }
}

#[test]
fn a_change_is_not_undone_to_save_its_lease() {
    for age in [100, 300] {
        let mut rig = changed_by_the_second_host(set(2.1), set(3.0));
        rig.wait(ms(90));
        rig.answer(0, Answer { news: Some(52), age: ms(age), ..[set(2.05)].into() });
        rig.wait(ms(1_600));
        assert_eq!(rig.written(), []);
        rig.wait(ms(200));
        assert_eq!(rig.written(), [(1.5, Lapse)]);
    }
}

/// Each write of the old plan is later than the new one's readings. If that lacks a gateway, it waits for its deadline.
#[test]
fn a_busy_old_plan_makes_way_for_a_new_one_by_its_deadline_with_no_failsafe() {
    for missing in [0, 1] {
        let mut rig = long_limited_to(2.0);
        rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
        for round in 0..36 {
            rig.answer(0, Answer { age: ms(300), ..under(1, 3.0 + f64::from(round), 0) });
            rig.answer(0, Answer { age: ms(300), ..under(2, 2.05, missing) });
            rig.wait(ms(100));
        }
        let written = rig.written();
        assert!(written.iter().all(|it| it.1 == Rule) && written.last() == Some(&(2.05, Rule)), "{written:?}");
    }
}

/// The old plan has a slow gateway that the new one lacks, so its leases are short, and one may end just before the deadline.
#[test]
fn an_old_plan_with_short_leases_makes_way_too() {
    for age in (1_200..=1_500).step_by(50).map(ms) {
        let mut rig = long_limited_to(2.0);
        rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
        for round in 0..40 {
            rig.answer(0, Answer { age, ..under(1, 3.0 + f64::from(round), 0) });
            rig.answer(0, Answer { age: ms(300), is_partial: true, unreached: 0, ..under(2, 2.05, 1) });
            rig.wait(ms(100));
        }
        let written = rig.written();
        assert!(written.iter().all(|it| it.1 == Rule) && written.last() == Some(&(2.05, Rule)), "{age:?}: {written:?}");
    }
}

#[test]
fn a_lifted_cut_is_not_made_again_by_a_new_plan_as_its_lease_ends() {
    let mut rig = refusing_a_new_plan();
    rig.wait(LEASE);
    assert!(!rig.written().contains(&(2.05, Rule)), "the cut came back");
}

/// On poor links its assignment can be seconds behind its neighbours'.
#[test]
fn a_gateway_that_is_called_under_a_plan_which_it_has_yet_to_get_says_so_while_another_serves_it() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    let channel = Channel { tree: TreeName(99), ..rig.hosts[0].note.as_ref().unwrap().channel };
    let call = Message::Note(Note::new(channel, Header::Down(Down { is_call: true, ..Down::default() }), None));
    rig.say(0, call.clone());
    assert_eq!(rig.hosts[0].lacked.take(), Some(channel));
    rig.wait(LEASE + TICK);
    rig.say(0, call);
    assert_eq!(rig.hosts[0].lacked, None);
}

#[test]
fn a_new_plan_that_changes_an_outputs_kind_does_not_take_it_back_on_older_readings() {
    let [leased, held] = [leased("limit", 1.5), output("limit", SURE)];
    for (before, after) in [(held.clone(), leased.clone()), (leased, held)] {
        let mut rig = Rig::new(Plan::new(1, [before]));
        for value in [9.0, 8.0] {
            rig.wait(TICK * 2);
            rig.answer(0, [set(value)]);
        }
        let changed = rig.now;
        rig.wait(TICK);
        rig.deploy(Plan::new(2, [after]));
        rig.answer(0, Answer { age: rig.now - changed + TICK, ..[set(9.0)].into() });
        rig.wait(TICK);
        assert_eq!(rig.written(), [(9.0, Rule), (8.0, Rule)]);
        rig.answer(0, [set(9.0)]);
        assert_eq!(rig.written().pop(), Some((9.0, Rule)));
    }
}

/// The readings are 1.1 s old when they come, as on harsh links, and the value truly returns.
#[test]
fn a_value_that_returns_just_as_a_new_plan_comes_costs_no_failsafe_on_slow_links() {
    let mut rig = limited();
    let clock = LogicalClock::new(rig.now - 2 * LEASE);
    let answer_slowly = |rig: &mut Rig, value| {
        rig.answer(0, Answer { age: ms(1_100), made: clock.stamp(LEASE, rig.now - ms(1_100)), ..[set(value)].into() });
    };
    answer_slowly(&mut rig, 9.0);
    answer_slowly(&mut rig, 8.0);
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    for _ in 0..8 {
        answer_slowly(&mut rig, 9.0);
        rig.wait(TICK);
    }
    assert_eq!(rig.last().value.to_f64(), 9.0);
    assert!(!rig.written().contains(&(1.5, Lapse)), "it failed safe");
}

#[test]
fn a_value_that_was_replaced_does_not_come_back_as_the_lease_ends() {
    let mut rig = long_limited_to(9.0);
    rig.answer(0, Answer { age: ms(600), ..[set(9.0)].into() });
    rig.answer(1, Answer { age: ms(200), ..[set(8.0)].into() });
    rig.wait(TICK);
    rig.answer(0, Answer { age: ms(300), ..[set(9.0)].into() });
    rig.wait(ms(2_000));
    assert_eq!(rig.written(), [(9.0, Rule), (8.0, Rule), (1.5, Lapse)]);
}

#[test]
fn a_host_that_is_cut_off_from_the_tree_does_not_fight_its_standby() {
    let mut rig = limited();
    rig.answer(1, [set(0.0)]);
    for _ in 0..75 {
        rig.answer(0, Answer { missing: 5, ..[set(9.0)].into() });
        rig.wait(TICK);
        rig.answer(1, Answer { news: Some(1), ..[set(0.0)].into() });
    }
    assert_eq!(rig.written(), [(0.0, Rule)]);
}

#[test]
fn a_command_that_is_no_setpoint_gives_the_sealed_failsafe_and_a_damaged_answer_gives_nothing() {
    let mut rig = limited();
    for command in [Command::Failsafe, Command::Hold] {
        rig.answer(0, [set(9.0)]);
        rig.answer(0, [command]);
        assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe)]);
    }
    rig.answer(0, []);
    assert_eq!((rig.written(), rig.gateway.counters().malformed), (vec![], 1));
}

#[test]
fn a_new_plan_takes_over_for_good_and_with_no_failsafe_once_it_covers_as_much_as_the_old() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.deploy(Plan::new(2, [leased("limit", 2.5)]));
    for _ in 0..3 {
        rig.answer(0, under(2, 5.0, 1));
        rig.wait(ms(1_000));
        rig.answer(0, under(1, 9.0, 0));
    }
    assert_eq!(rig.written(), [(9.0, Rule)]);
    rig.answer(0, under(2, 8.0, 0));
    rig.answer(0, under(1, 7.0, 0));
    rig.wait(LEASE);
    rig.answer(0, under(1, 7.0, 0));
    assert_eq!(rig.written(), [(8.0, Rule), (2.5, Lapse)]);
}

#[test]
fn a_new_plan_that_covers_less_takes_over_in_the_end_or_as_soon_as_the_old_one_stops() {
    for old_rounds in [0, 20] {
        let mut rig = limited();
        rig.answer(0, [set(9.0)]);
        rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
        for round in 0..old_rounds.max(4) {
            rig.answer(0, under(2, 5.0, 1));
            rig.wait(ms(1_000));
            if round < old_rounds {
                rig.answer(0, under(1, 9.0, 0));
            }
        }
        assert_eq!(rig.written(), [(9.0, Rule), (5.0, Rule)]);
    }
}

/// Plan 1 goes on setting 9, and plan 2 has another fail-safe. Gives what was written in the 3.6 s after that came.
fn written_in_a_rollout(has_leader: bool, answer: impl Fn(u32) -> Option<Answer>) -> Vec<(f64, Source)> {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.written();
    rig.keepers.has_leader = has_leader;
    rig.deploy(Plan::new(2, [leased("limit", 2.5)]));
    for round in 0..34 {
        rig.answer(0, under(1, 9.0, 0));
        if let Some(answer) = answer(round) {
            rig.answer(0, answer);
        }
        rig.wait(ms(100));
    }
    rig.written()
}

#[test]
fn a_new_plan_that_lacks_gateways_is_in_force_within_five_seconds_whatever_it_says() {
    for has_leader in [true, false] {
        for joiners in [0, 1] {
            let written = written_in_a_rollout(has_leader, |round| Some(under(2, 5.0, 50 - round * joiners)));
            assert_eq!(written, [(5.0, Rule)]);
        }
        let failsafe = |_| Some(Answer { missing: 1, ..[Command::Failsafe].into() });
        assert_eq!(written_in_a_rollout(has_leader, failsafe), [(2.5, Failsafe)]);
    }
}

#[test]
fn a_plan_that_lacks_the_living_or_gives_no_answer_is_in_force_at_its_deadline_with_a_leader_or_none() {
    let half = |is_partial| Some(Answer { lacks_the_living: true, is_partial, ..under(2, 5.0, 3) });
    let late = Some(Answer { age: LEASE, ..under(2, 5.0, 0) });
    let failsafe = (2.5, Failsafe);
    for (answer, expected) in [(None, failsafe), (late, failsafe), (half(true), failsafe), (half(false), (5.0, Rule))] {
        assert_eq!(written_in_a_rollout(true, |_| answer.clone()), [expected]);
        assert_eq!(written_in_a_rollout(false, |_| answer.clone()), [expected]);
    }
}

#[test]
fn later_changes_do_not_put_off_the_end_of_an_old_plan() {
    let mut rig = limited();
    for revision in 2..21 {
        rig.answer(0, under(1, 9.0, 0));
        rig.deploy(Plan::new(revision, [leased("limit", 1.5)]));
    }
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe), (1.5, Failsafe)]);
    let writes = rig.writes.last_chunk::<3>().unwrap();
    let times = writes.each_ref().map(|(at, write)| (*at - writes[0].0, write.revision.0));
    assert_eq!(times, [(ms(0), 1), (ms(3_500), 2), (ms(3_700), 3)]);
}

#[test]
fn a_rollout_that_lacks_only_dead_gateways_asks_nothing_of_the_keepers() {
    let mut rig = limited();
    let entries = rig.keepers.index;
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    for _ in 0..25 {
        rig.answer(0, under(1, 9.0, 0));
        rig.answer(0, under(2, 5.0, 1));
        rig.wait(TICK);
    }
    assert_eq!((rig.last().value.to_f64(), rig.keepers.index), (5.0, entries));
}

#[test]
fn no_output_moves_before_the_deadline_to_a_plan_that_a_living_site_lacks_even_when_its_lease_ends() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    for _ in 0..11 {
        rig.answer(0, Answer { lacks_the_living: true, ..under(2, 5.0, 3) });
        rig.wait(TICK);
    }
    rig.answer(0, under(1, 9.0, 0));
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Lapse), (9.0, Rule)]);

    // The site has the plan now, and its gateways are given time to join.
    rig.answer(0, under(2, 5.0, 2));
    rig.wait(ms(500));
    rig.answer(0, under(2, 6.0, 0));
    assert_eq!(rig.written(), [(6.0, Rule)]);
}

#[test]
fn a_plan_from_before_a_revocation_is_not_kept_for_the_sake_of_a_site_that_is_behind() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.deploy(after_revoking(&["a sealer"]));
    rig.keepers.has_leader = false;
    for _ in 0..26 {
        rig.answer(0, under(1, 9.0, 0));
        rig.answer(0, Answer { lacks_the_living: true, is_partial: true, ..under(Revision::first_of(1).0, 5.0, 3) });
        rig.wait(ms(500));
    }
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe)]);
}

#[test]
fn a_bus_moves_to_other_hosts_with_one_write() {
    let mut rig = Rig::new(Plan { hosts: vec!["first"], ..Plan::new(1, [leased("limit", 1.5)]) });
    rig.answer(0, [set(9.0)]);
    rig.deploy(Plan { hosts: vec!["second", "third"], ..Plan::new(2, [leased("limit", 1.5)]) });
    for round in 0..20 {
        rig.answer(0, under(1, 9.0, 0));
        rig.wait(TICK);
        if round > 12 {
            rig.answer(1, under(2, 8.0, 0));
        }
    }
    assert_eq!(rig.written(), [(9.0, Rule), (8.0, Rule)]);
}

#[test]
fn a_dropped_output_goes_to_its_last_failsafe_whatever_the_old_plan_says() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    let ends = rig.now + LEASE / 2;
    rig.deploy(dropping(2, 1.5));
    for value in [9.0, 8.0, 9.0, 9.0] {
        rig.answer(0, under(1, value, 0));
        rig.wait(ms(1_000));
    }
    rig.assert_written_by(ends);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Lapse)]);
}

#[test]
fn a_dropped_output_is_no_longer_tallied() {
    let mut rig = limited();
    assert_eq!(rig.gateway.outputs_in_failsafe(), 1);
    rig.deploy(dropping(2, 1.5));
    rig.wait(LEASE);
    assert_eq!(rig.gateway.outputs_in_failsafe(), 0);
}

#[test]
fn an_output_that_is_declared_hold_is_written_when_the_rules_ask_and_otherwise_left() {
    let mut rig = Rig::new(Plan::new(1, [output("tap", SURE)]));
    assert!(rig.writes.is_empty());
    for (host, command) in [(0, set(3.0)), (1, set(3.0)), (0, Command::Hold), (0, Command::Failsafe)] {
        rig.answer(host, [command]);
        rig.wait(LEASE * 2);
    }
    assert_eq!((rig.written(), rig.last().lease), (vec![(3.0, Rule)], None));
    // Someone may have moved it by hand meanwhile.
    rig.answer(0, [set(3.0)]);
    rig.answer(0, Answer { age: LEASE, ..[set(4.0)].into() });
    assert_eq!(rig.written(), [(3.0, Rule)]);
}

#[test]
fn a_held_value_gets_no_more_time_than_a_lease_once_its_output_has_a_failsafe() {
    let mut rig = Rig::new(Plan::new(1, [output("tap", SURE)]));
    rig.answer(0, [set(3.0)]);
    let ends = rig.now + LEASE;
    rig.deploy(Plan::new(2, [leased("tap", 0.0)]));
    rig.wait(LEASE);
    rig.assert_written_by(ends);
    assert_eq!(rig.written(), [(3.0, Rule), (0.0, Failsafe)]);
}

#[test]
fn the_failsafe_of_an_output_that_is_dropped_or_declared_hold_is_not_kept_in_force_until_it_is_leased_again() {
    for plan in [dropping(2, 1.5), Plan::new(2, [output("limit", SURE)])] {
        let mut rig = limited();
        rig.deploy(plan);
        rig.wait(LEASE);
        assert_eq!((rig.written(), rig.is_driven), (vec![(1.5, Lapse)], false));
        rig.deploy(Plan::new(3, [leased("limit", 1.5)]));
        rig.wait(LEASE);
        assert_eq!((rig.written()[0], rig.is_driven), ((1.5, Failsafe), true));
    }
}

/// Those gateways may only be on another plan, and word of that may have been lost.
#[test]
fn an_output_whose_old_plan_fails_early_in_a_rollout_takes_no_value_that_lacks_more_optional_readings() {
    let mut rig = limited();
    rig.answer(0, [set(4.0)]);
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    let answer_for = |rig: &mut Rig, ticks| {
        for _ in 0..ticks {
            rig.answer(0, Answer { is_partial: true, ..under(2, 5.0, 3) });
            rig.wait(ms(200));
        }
        rig.written()
    };
    assert_eq!(answer_for(&mut rig, 16), [(4.0, Rule), (1.5, Lapse)]);
    assert_eq!(answer_for(&mut rig, 2), [(5.0, Rule)]);
}

#[test]
fn a_command_that_rests_on_a_timer_in_doubt_renews_a_lease_but_begins_none() {
    let mut rig = limited();
    let in_doubt = || Answer { is_premature: true, ..[set(9.0)].into() };
    rig.answer(0, [set(9.0)]);
    for _ in 0..3 {
        rig.wait(ms(1_000));
        rig.answer(0, in_doubt());
    }
    assert_eq!(rig.written(), [(9.0, Rule)]);
    rig.wait(LEASE + TICK);
    rig.answer(0, in_doubt());
    assert_eq!(rig.written(), [(1.5, Lapse)]);
}

/// Revisions may not fall, so the fail-safe at the second plan's deadline must not be the third's.
#[test]
fn a_plan_that_answers_just_after_its_deadline_ends_the_failsafe_though_another_has_come() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    for revision in [2, 3] {
        rig.deploy(Plan::new(revision, [leased("limit", 1.5)]));
        for _ in 0..10 {
            rig.answer(0, Answer { revision: Some(1), ..[set(9.0)].into() });
            rig.wait(TICK);
        }
    }
    assert_eq!(rig.last().value.to_f64(), 1.5);
    rig.answer(0, Answer { revision: Some(2), ..[set(8.0)].into() });
    assert_eq!(rig.last().value.to_f64(), 8.0, "it stayed at its fail-safe");
}
