//! The keepers' copies of `kept` rows.

use poletop_gateway::Saved;
use poletop_number::Number;
use poletop_plan::permit::{SavedState, number_at};
use poletop_plan::{Command, Input, OutputKind, Revision, StateColumn, StateKind, StateSpec};

use crate::host::{Plan, device, input, leased, output};
use crate::moves::{handed_over, take_the_device};
use crate::rig::{Rig, START, ms};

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

fn start_with(rig: &mut Rig, disk: Saved) {
    rig.restart(disk);
    rig.wait(START);
}

fn rows_at_a_move(rig: &mut Rig) -> Vec<SavedState> {
    take_the_device(rig);
    rig.wait(START);
    rig.gateway.handle_let_go(&device());
    handed_over(rig)
}

/// The gateway has not been told of it.
fn save(rig: &mut Rig, plan: Plan) {
    rig.keepers.revision = plan.revision;
    rig.hosts.iter_mut().for_each(|host| host.plan = plan.clone());
}

/// Revision 2 drops the states, and 3 declares them again.
fn drop_and_declare_again(rig: &mut Rig) {
    rig.keepers.index += 1;
    for (number, row) in &mut rig.keepers.states {
        (*number, *row) = (number_at(rig.keepers.index), row.clone().with_a_drop_at(Revision(2)));
    }
    save(rig, declaring(3, "x", 0.0));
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
    let copy = rig.keepers.states.iter().find(|(_, row)| *row.name == *"latch").unwrap().1.clone();
    assert_eq!(copy.columns, [("x".into(), Number::ONE)]);
    rig.hosts.iter_mut().for_each(|host| host.is_assigned = false);
    rig.keepers.has_leader = false;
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
fn a_holder_that_has_missed_a_drop_does_not_hand_the_old_row_over() {
    for is_assigned in [false, true] {
        let mut rig = tripped();
        drop_and_declare_again(&mut rig);
        save(&mut rig, Plan::new(4, []));
        rig.hosts.iter_mut().for_each(|host| host.is_assigned = is_assigned);
        rig.keepers.has_leader = false;
        rig.restart(rig.disk.clone());
        rig.wait(START);
        rig.keepers.has_leader = true;
        assert!(rows_at_a_move(&mut rig).iter().all(|row| row.columns.is_empty()));
    }
}

#[test]
fn a_running_gateway_that_skips_a_drop_starts_afresh_but_loses_no_trip_since() {
    for (since, expected) in [(Command::Hold, 0.0), (next(1.0), 1.0), (next(2.0), 2.0)] {
        let mut rig = tripped();
        rig.keepers.has_leader = false;
        drop_and_declare_again(&mut rig);
        rig.deploy(declaring(3, "x", 0.0));
        (0..10).for_each(|_| command(&mut rig, since.clone(), Command::Hold));
        rig.keepers.has_leader = true;
        rig.wait(START);
        assert_eq!(latch(&rig), Some(expected));
    }
}

#[test]
fn a_drop_that_the_gateway_has_seen_does_not_end_the_row_that_came_after_it() {
    let mut rig = tripped();
    rig.keepers.has_leader = false;
    rig.deploy(declaring(2, "between", 0.0));
    drop_and_declare_again(&mut rig);
    rig.deploy(declaring(3, "x", 0.0));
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
#[should_panic(expected = "the dropped state's row")]
fn known_issue_a_dropped_state_starts_afresh_at_a_gateway_that_restarts_twice_with_no_leader() {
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
#[should_panic(expected = "the copy has undone")]
fn known_issue_a_trip_on_an_empty_disk_outlasts_a_restart_with_no_leader() {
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
#[should_panic(expected = "it had no copy")]
fn known_issue_a_busy_row_has_a_copy_of_its_last_jump_at_once() {
    let mut rig = Rig::new(declaring(1, "x", 0.0));
    (0..=100).for_each(|count| command(&mut rig, next(count.into()), Command::Hold));
    start_with(&mut rig, Saved::default());
    assert_eq!(latch(&rig), Some(100.0), "it had no copy");
}
