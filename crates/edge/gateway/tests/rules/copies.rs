//! The hosts' and the keepers' copies of `kept` rows.

use poletop_gateway::Saved;
use poletop_number::Number;
use poletop_plan::kept::{SavedState, Series};
use poletop_plan::{Command, Input, OutputKind, Revision, StateColumn, StateKind, StateSpec};

use poletop_protocol::Message;
use poletop_protocol::edge::{Down, Header, Note};

use crate::host::{GATEWAY, Plan, device, id, input, leased, output, retiring_the_first_key_of};
use crate::moves::{handed_over, take_the_device};
use crate::rig::{Answer, Rig, START, ms};

/// The states `latch` and `busy`, each with this one column.
fn declaring(revision: u64, column: &str, start: f64) -> Plan {
    let [low, high, start] = [0.0, 1_000.0, start].map(Number::from_f64);
    let columns = vec![StateColumn { name: column.into(), low, high, start }];
    let kind = OutputKind::State(StateSpec { columns, kind: StateKind::Kept }.into());
    let outputs = [output("latch", kind.clone()), output("busy", kind), leased("limit", 0.0)];
    Plan { inputs: vec![Input { is_optional: true, ..input("latch", &[column]) }], ..Plan::new(revision, outputs) }
}

fn next(x: f64) -> Command {
    Command::Next([Number::from_f64(x)].into_iter().collect())
}

fn rate(x: f64) -> Command {
    Command::Rate([Number::from_f64(x)].into_iter().collect())
}

fn command(rig: &mut Rig, latch: Command, busy: Command) {
    rig.wait(ms(100));
    rig.answer(0, [latch, busy, Command::Failsafe]);
    rig.wait(ms(500));
}

fn latch(rig: &Rig) -> Option<f64> {
    rig.gateway.read_own(&input("latch", &["x"])).map(|row| row[0].to_f64())
}

fn tripped() -> Rig {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    command(&mut rig, next(1.0), Command::Hold);
    rig
}

fn restart(rig: &mut Rig, disk: Saved) {
    rig.restart(disk);
    rig.wait(START);
}

/// Only the keepers then have copies.
fn start_with(rig: &mut Rig, disk: Saved) {
    rig.wipe_the_hosts_records();
    restart(rig, disk);
}

fn rows_at_a_move(rig: &mut Rig) -> Vec<SavedState> {
    take_the_device(rig);
    rig.wait(START);
    rig.gateway.handle_let_go(&device());
    handed_over(rig)
}

/// The gateway has not been told of it.
fn save(rig: &mut Rig, plan: Plan) {
    (rig.keepers.revision, rig.keepers.drops) = (plan.revision, plan.drops.clone());
    rig.hosts.iter_mut().for_each(|host| host.plan = plan.clone());
}

/// Revision 2 has dropped the states.
fn after_the_drop(plan: Plan) -> Plan {
    plan.after_a_drop(2, "latch", &["x"]).after_a_drop(2, "busy", &["x"])
}

fn drop_and_declare_again(rig: &mut Rig) {
    save(rig, after_the_drop(declaring(3, "x", 0.0)));
}

#[test]
fn a_row_that_is_back_at_its_copy_still_beats_a_disk_from_in_between() {
    for restarts in [false, true] {
        let mut rig = tripped();
        rig.keepers.has_leader = false;
        command(&mut rig, next(0.0), Command::Hold);
        let image = rig.disk.clone();
        command(&mut rig, next(1.0), Command::Hold);
        if restarts {
            rig.restart(rig.disk.clone());
        }
        rig.keepers.has_leader = true;
        rig.wait(if restarts { ms(6_000) } else { START });
        start_with(&mut rig, image);
        assert_eq!(latch(&rig), Some(1.0));
    }
}

#[test]
fn a_trip_that_is_reset_while_its_state_is_not_kept_stays_reset() {
    let with_kind = |revision, kind| {
        let mut plan = declaring(revision, "x", 0.0);
        let OutputKind::State(spec) = &plan.outputs[0].kind else { unreachable!() };
        plan.outputs[0].kind = OutputKind::State(StateSpec { columns: spec.columns.clone(), kind }.into());
        plan
    };
    for (between, loses_its_disk) in [0.0, 1.0].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = tripped();
        rig.deploy(with_kind(2, StateKind::Plain));
        command(&mut rig, next(between), Command::Hold);
        save(&mut rig, with_kind(3, StateKind::Kept));
        let disk = if loses_its_disk { Saved::default() } else { rig.disk.clone() };
        start_with(&mut rig, disk);
        assert_eq!(latch(&rig), Some(between));
    }
}

#[test]
fn no_rule_does_without_a_latch_whose_jump_cannot_be_saved() {
    let mut rig = tripped();
    rig.is_disk_full = true;
    (0..20).for_each(|_| command(&mut rig, next(2.0), Command::Hold));
    assert!(rig.hosts[0].readings.as_ref().unwrap().lacks_the_living);
}

#[test]
fn a_busy_state_does_not_hold_up_the_copy_of_a_latch() {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    (0..100).for_each(|count| command(&mut rig, Command::Hold, next(count.into())));
    command(&mut rig, next(1.0), Command::Hold);
    start_with(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(1.0));
}

#[test]
fn a_row_at_its_start_outlasts_its_disk_and_a_change_of_that_start() {
    let mut rig = Rig::new(declaring(1, "x", 1.0));
    save(&mut rig, declaring(2, "x", 0.0));
    start_with(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(1.0));
}

#[test]
fn a_clean_stop_leaves_the_keepers_what_a_rate_has_added_and_then_writes_nothing() {
    for is_replaced in [false, true] {
        let mut rig = Rig::new(declaring(1, "x", 0.0));
        command(&mut rig, rate(10.0), Command::Hold);
        command(&mut rig, Command::Hold, Command::Hold);
        rig.stop();
        let writes = rig.writes.len();
        assert!(rig.leave_copies());
        assert_eq!(rig.writes.len(), writes);
        let disk = if is_replaced { Saved::default() } else { rig.disk.clone() };
        start_with(&mut rig, disk);
        assert_eq!(latch(&rig), Some(6.0));
    }
}

#[test]
fn a_stop_waits_for_no_leader_if_the_copies_are_up_to_date() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    rig.stop();
    assert_eq!(rig.gateway.leave_copies(rig.now), None);
}

#[test]
fn a_stop_that_no_leader_answers_is_over_before_hosts_would_give_the_gateway_up() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    command(&mut rig, next(2.0), Command::Hold);
    let stopped = rig.now;
    rig.stop();
    assert!(rig.leave_copies() && rig.now - stopped <= ms(600));
}

#[test]
fn a_copy_puts_no_save_in_the_way_of_the_next_jump() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    command(&mut rig, next(2.0), Command::Hold);
    let disk = rig.disk.clone();
    rig.keepers.has_leader = true;
    rig.wait(START);
    assert_eq!(rig.disk, disk);
    start_with(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(2.0));
}

#[test]
fn a_holder_hands_on_a_newer_copy_whatever_its_old_disk_declares() {
    let mut rig = Rig::new(declaring(1, "earlier", 0.0));
    let image = rig.disk.clone();
    rig.deploy(declaring(2, "x", 0.0));
    command(&mut rig, next(1.0), Command::Hold);
    let copy = rig.keepers.states.iter().find(|row| *row.name == *"latch").unwrap().clone();
    assert_eq!(copy.columns, [("x".into(), Number::ONE)]);
    rig.hosts.iter_mut().for_each(|host| host.is_assigned = false);
    rig.keepers.has_leader = false;
    rig.wipe_the_hosts_records();
    rig.restart(image);
    rig.keepers.has_leader = true;
    assert!(rows_at_a_move(&mut rig).contains(&copy));
}

#[test]
fn a_state_starts_afresh_at_a_gateway_that_was_down_while_it_was_dropped_and_declared_again() {
    for has_a_disk in [true, false] {
        let mut rig = tripped();
        drop_and_declare_again(&mut rig);
        for _ in 0..2 {
            let disk = if has_a_disk { rig.disk.clone() } else { Saved::default() };
            start_with(&mut rig, disk);
            assert_eq!(latch(&rig), Some(0.0));
        }
    }
}

#[test]
fn a_holder_that_has_missed_a_drop_hands_over_no_row_that_counts() {
    for is_assigned in [false, true] {
        let mut rig = tripped();
        drop_and_declare_again(&mut rig);
        save(&mut rig, after_the_drop(Plan::new(4, [])));
        rig.hosts.iter_mut().for_each(|host| host.is_assigned = is_assigned);
        rig.keepers.has_leader = false;
        rig.restart(rig.disk.clone());
        rig.wait(START);
        rig.keepers.has_leader = true;
        assert!(rows_at_a_move(&mut rig).iter().all(|row| rig.keepers.drops.voids(row)));
    }
}

#[test]
fn a_running_gateway_that_skips_a_drop_starts_afresh_but_loses_no_trip_since() {
    for (since, expected) in [(Command::Hold, 0.0), (next(1.0), 1.0), (next(2.0), 2.0)] {
        let mut rig = tripped();
        rig.keepers.has_leader = false;
        drop_and_declare_again(&mut rig);
        rig.deploy(after_the_drop(declaring(3, "x", 0.0)));
        assert_eq!(latch(&rig), Some(0.0));
        (0..10).for_each(|_| command(&mut rig, since.clone(), Command::Hold));
        rig.keepers.has_leader = true;
        rig.wait(START);
        assert_eq!(latch(&rig), Some(expected));
    }
}

#[test]
fn a_gateway_that_hears_of_a_drop_late_keeps_no_row_for_the_states_return() {
    let mut rig = tripped();
    rig.deploy(after_the_drop(Plan::new(3, [leased("limit", 0.0)])));
    rig.deploy(after_the_drop(declaring(4, "x", 0.0)));
    assert_eq!(latch(&rig), Some(0.0));
}

#[test]
fn a_jump_that_a_long_cut_has_held_up_is_made_as_soon_as_a_host_is_heard() {
    let mut rig = tripped();
    rig.hosts.iter_mut().for_each(|host| host.keeps_a_record = false);
    command(&mut rig, next(2.0), Command::Hold);
    rig.wait(ms(9_000));
    rig.hosts[0].keeps_a_record = true;
    command(&mut rig, next(2.0), Command::Hold);
    assert_eq!(latch(&rig), Some(2.0));
}

#[test]
fn a_drop_that_the_gateway_has_seen_does_not_end_the_row_that_came_after_it() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    rig.deploy(after_the_drop(declaring(2, "between", 0.0)));
    drop_and_declare_again(&mut rig);
    rig.deploy(after_the_drop(declaring(3, "x", 0.0)));
    // The plan in between has its turn first.
    (0..10).for_each(|_| command(&mut rig, next(2.0), Command::Hold));
    assert_eq!(latch(&rig), Some(2.0));
    rig.restart(rig.disk.clone());
    rig.keepers.has_leader = true;
    rig.wait(START);
    assert_eq!(latch(&rig), Some(2.0));
}

#[test]
fn no_rule_does_without_an_optional_latch_that_waits_for_the_first_permit() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    rig.restart(rig.disk.clone());
    rig.wait(ms(20_000));
    assert!(rig.hosts[0].readings.as_ref().unwrap().lacks_the_living);
    rig.keepers.has_leader = true;
    rig.wait(START);
    assert!(!rig.hosts[0].readings.as_ref().unwrap().lacks_the_living && latch(&rig) == Some(1.0));
}

#[test]
fn no_old_plan_does_without_an_optional_latch_that_has_moved_away() {
    let mut rig = tripped();
    let channel = rig.hosts[0].note.as_ref().unwrap().channel;
    rig.deploy(Plan::new(2, [leased("limit", 0.0)]));
    take_the_device(&mut rig);
    let call = Note::new(channel, Header::Down(Down { is_call: true, ..Down::default() }), None);
    for _ in 0..8 {
        rig.hosts[0].old_plans_readings = None;
        for _ in 0..10 {
            rig.say(0, Message::Note(call.clone()));
            rig.wait(ms(100));
        }
    }
    let frame = rig.hosts[0].old_plans_readings.as_ref().expect("the old plan sends while it is called");
    assert!(frame.lacks_the_living);
}

#[test]
fn a_latch_trips_before_the_first_permit_and_no_copy_undoes_that() {
    for (has_a_disk, restarts_again) in [(true, false), (false, false), (true, true)] {
        let mut rig = tripped();
        command(&mut rig, next(0.0), Command::Hold);
        rig.wait(ms(6_000));
        rig.keepers.has_leader = false;
        let disk = if has_a_disk { rig.disk.clone() } else { Saved::default() };
        start_with(&mut rig, disk);
        (0..10).for_each(|_| command(&mut rig, rate(1.0), Command::Hold));
        assert_eq!(latch(&rig), None);
        command(&mut rig, next(1.0), Command::Hold);
        assert_eq!(latch(&rig), Some(1.0));
        if restarts_again {
            rig.restart(rig.disk.clone());
        }
        rig.keepers.has_leader = true;
        rig.wait(START);
        assert_eq!(latch(&rig), Some(1.0));
        start_with(&mut rig, Saved::default());
        assert_eq!(latch(&rig), Some(1.0));
    }
}

#[test]
fn a_start_whose_rows_are_as_their_copies_asks_nothing_more_while_others_may_need_their_first_permits() {
    let mut rig = tripped();
    rig.restart(rig.disk.clone());
    rig.wait(ms(4_900));
    assert_eq!(rig.keepers.request.unwrap().kept, None);
}

#[test]
fn a_dropped_state_starts_afresh_at_a_gateway_that_restarts_twice_with_no_leader() {
    let mut rig = tripped();
    drop_and_declare_again(&mut rig);
    for has_leader in [false, true] {
        rig.keepers.has_leader = has_leader;
        rig.restart(rig.disk.clone());
        rig.wait(START);
    }
    assert_eq!(latch(&rig), Some(0.0), "it has the dropped state's row");
}

#[test]
fn a_trip_on_an_empty_disk_outlasts_a_restart_with_no_leader() {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    rig.keepers.has_leader = false;
    start_with(&mut rig, Saved::default());
    (0..10).for_each(|_| command(&mut rig, next(1.0), Command::Hold));
    assert_eq!(latch(&rig), Some(1.0));
    rig.restart(rig.disk.clone());
    rig.keepers.has_leader = true;
    rig.wait(START);
    assert_eq!(latch(&rig), Some(1.0), "the copy has undone the trip");
}

#[test]
fn a_busy_row_has_a_copy_of_its_last_jump_at_once() {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    (0..=100).for_each(|count| command(&mut rig, next(count.into()), Command::Hold));
    restart(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(100.0), "it had no copy");
}

#[test]
fn a_jump_is_reported_only_once_a_host_has_it() {
    let mut rig = tripped();
    rig.hosts.iter_mut().for_each(|host| host.keeps_a_record = false);
    command(&mut rig, next(2.0), Command::Hold);
    assert_eq!(latch(&rig), Some(1.0));
    command(&mut rig, next(2.0), Command::Hold);
    assert_eq!(latch(&rig), None);
    rig.hosts[2].keeps_a_record = true;
    rig.wait(ms(3_000));
    assert_eq!(latch(&rig), Some(2.0));
}

#[test]
fn an_old_or_empty_disk_reports_no_row_before_it_has_heard_the_one_host_that_had_the_last_jump() {
    for is_empty in [false, true] {
        let mut rig = tripped();
        let disk = if is_empty { Saved::default() } else { rig.disk.clone() };
        rig.keepers.has_leader = false;
        rig.hosts.iter_mut().for_each(|host| host.keeps_a_record = host.name == "third");
        command(&mut rig, next(2.0), Command::Hold);
        rig.hosts.iter_mut().for_each(|host| host.keeps_a_record = host.name != "third");
        rig.keepers.has_leader = true;
        rig.restart(disk);
        rig.wait(ms(700));
        assert_eq!(latch(&rig), None);
        rig.hosts[2].keeps_a_record = true;
        rig.wait(START);
        assert_eq!(latch(&rig), Some(2.0));
    }
}

#[test]
fn a_dead_host_holds_a_start_up_for_a_second_and_is_not_overwritten_unread_when_it_returns() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    rig.reach_only(&[0]);
    command(&mut rig, next(2.0), Command::Hold);
    rig.reach_only(&[1, 2]);
    rig.keepers.has_leader = true;
    rig.restart(Saved::default());
    rig.wait(ms(1_100));
    assert_eq!(latch(&rig), Some(1.0));
    rig.reach_only(&[0, 1, 2]);
    rig.wait(ms(25_000));
    assert_eq!(latch(&rig), Some(2.0));
}

#[test]
fn a_trip_with_no_leader_outlasts_two_lost_disks() {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    command(&mut rig, next(2.0), Command::Hold);
    rig.keepers.has_leader = false;
    start_with(&mut rig, Saved::default());
    (0..10).for_each(|_| command(&mut rig, next(1.0), Command::Hold));
    rig.keepers.has_leader = true;
    restart(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(1.0));
}

#[test]
fn hosts_that_restart_are_given_the_record_again() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    command(&mut rig, next(2.0), Command::Hold);
    rig.wipe_the_hosts_records();
    rig.wait(ms(21_000));
    rig.keepers.has_leader = true;
    restart(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(2.0));
}

#[test]
fn a_record_counts_under_an_earlier_key_but_not_under_a_retired_one_or_anothers() {
    for (signer, is_retired, expected) in [(GATEWAY, false, 2.0), (GATEWAY, true, 1.0), ("bus/other", false, 1.0)] {
        let mut rig = tripped();
        rig.key = signer;
        restart(&mut rig, Saved::default());
        rig.keepers.has_leader = false;
        (0..3).for_each(|_| command(&mut rig, next(2.0), Command::Hold));
        assert_eq!(latch(&rig), Some(2.0));
        if is_retired {
            let revocations = vec![retiring_the_first_key_of(GATEWAY)];
            save(&mut rig, Plan { revocations, ..declaring(Revision::first_of(1).0, "x", 0.0) });
        }
        (rig.key, rig.keepers.has_leader) = ("bus/b+", true);
        restart(&mut rig, Saved::default());
        assert_eq!(latch(&rig), Some(expected));
    }
}

#[test]
fn a_late_restore_gives_the_backups_row_only_to_a_state_that_nothing_has_set() {
    for (commands, expected) in [(&[][..], 1.0), (&[0.0], 0.0), (&[1.0, 0.0], 0.0)] {
        let mut rig = tripped();
        let backup = std::mem::take(&mut rig.keepers.states);
        (rig.keepers.series, rig.keepers.index) = (Series(2), 0);
        rig.writes.clear();
        start_with(&mut rig, Saved::default());
        commands.iter().for_each(|&row| command(&mut rig, next(row), Command::Hold));
        (rig.keepers.series, rig.keepers.index, rig.keepers.states) = (Series(3), 1_000, backup);
        rig.say(0, Message::Summons(vec![id(GATEWAY)]));
        rig.wait(START);
        assert_eq!(latch(&rig), Some(expected));
    }
}

#[test]
fn an_old_assignment_does_not_cut_a_newer_row_down() {
    let mut narrow = declaring(1, "x", 0.0);
    let OutputKind::State(spec) = &mut narrow.outputs[0].kind else { unreachable!() };
    std::sync::Arc::make_mut(spec).columns[0].high = Number::ONE;
    let mut rig = Rig::new(narrow);
    let image = rig.disk.clone();
    rig.deploy(declaring(2, "x", 0.0));
    (0..10).for_each(|_| command(&mut rig, next(7.0), Command::Hold));
    rig.hosts.iter_mut().for_each(|host| host.is_assigned = false);
    restart(&mut rig, image);
    assert_eq!(latch(&rig), None);
    rig.hosts.iter_mut().for_each(|host| host.is_assigned = true);
    rig.wait(START);
    assert_eq!(latch(&rig), Some(7.0));
}

#[test]
fn a_jump_costs_each_host_one_short_patch_however_many_rows_there_are() {
    let mut plan = declaring(1, "x", 0.0);
    let kind = plan.outputs[0].kind.clone();
    plan.outputs.extend((0..200).map(|at| output(&format!("s{at}"), kind.clone())));
    let mut rig = Rig::new(plan);
    for count in 1..=50 {
        rig.hosts[0].record_bytes.clear();
        rig.wait(ms(200));
        let others = (0..200).map(|_| next(1.0));
        let commands = [next(count.into()), Command::Hold, Command::Failsafe].into_iter().chain(others).collect();
        rig.answer(0, Answer { commands, ..Answer::default() });
        assert_eq!(latch(&rig), Some(count.into()));
        // The rig's signature is 27 bytes shorter than a real one.
        assert!(count == 1 || matches!(rig.hosts[0].record_bytes[..], [..=100]), "{:?}", rig.hosts[0].record_bytes);
    }
}

/// All that is left is just as if the disk's jump had been the later.
#[test]
fn known_issue_a_disk_that_is_put_back_undoes_no_jump_of_an_empty_one_whose_hosts_had_restarted() {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    rig.keepers.has_leader = false;
    command(&mut rig, next(1.0), Command::Hold);
    let set_aside = rig.disk.clone();
    start_with(&mut rig, Saved::default());
    (0..10).for_each(|_| command(&mut rig, next(2.0), Command::Hold));
    assert_eq!(latch(&rig), Some(2.0));
    rig.keepers.has_leader = true;
    restart(&mut rig, set_aside);
    poletop_known::Issue { measure: "jumps that are undone", right: 0.0, worst: 1.0 }.is(2.0 - latch(&rig).unwrap());
}
