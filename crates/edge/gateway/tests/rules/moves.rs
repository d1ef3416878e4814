//! A device that a deploy takes from the gateway, or gives it.

use poletop_gateway::Source::{Failsafe, Lapse, Rule};
use poletop_number::Number;
use poletop_plan::kept::{Memo, SavedState, Series, Stamp, Writer};
use poletop_plan::permit::{Holding, Terms, number_at};
use poletop_plan::{Command, DeviceName, OutputKind, Revision, StateColumn, StateKind, StateSpec};
use poletop_protocol::message::Message;

use crate::host::{GATEWAY, Plan, device, id, input, leased, output};
use crate::leases::limited;
use crate::restarts::control;
use crate::rig::{Answer, Rig, START, ms, set};

/// The gateway is given no new assignment, as when it has no other device.
pub fn take_the_device(rig: &mut Rig) {
    hold_the_device(rig, Holding::Wanted);
}

fn hold_the_device(rig: &mut Rig, holding: fn(u64) -> Holding) {
    (rig.keepers.index, rig.keepers.revision) = (rig.keepers.index + 1, rig.keepers.revision + 1);
    rig.keepers.terms =
        Terms { devices: Vec::new(), held: vec![device()], holding: holding(number_at(rig.keepers.index)) };
    summon(rig);
}

fn summon(rig: &mut Rig) {
    rig.say(0, Message::Summons(vec![id(GATEWAY)]));
    rig.wait(ms(200));
}

fn has_let_go(rig: &Rig) -> bool {
    let let_go = rig.keepers.request.as_ref().and_then(|request| request.let_go.as_ref());
    let_go.is_some_and(|let_go| Some(let_go.number) > rig.keepers.terms.holding.since())
}

#[test]
fn a_holder_ends_the_lease_and_says_that_it_has_let_go_only_once_its_driver_has() {
    let mut rig = limited();
    control(&mut rig);
    take_the_device(&mut rig);
    assert_eq!((rig.written(), rig.is_letting_go), (vec![(1.5, Lapse)], true));
    rig.answer(0, [set(7.0)]);
    rig.wait(ms(10_000));
    assert_eq!((rig.written(), has_let_go(&rig)), (vec![], false));
    rig.gateway.handle_let_go(&device());
    rig.wait(ms(200));
    assert!(has_let_go(&rig));
}

#[test]
fn the_driver_may_wait_for_a_removed_device_until_it_is_wanted_or_released() {
    let wanted = Terms { devices: Vec::new(), held: vec![device()], holding: Holding::Wanted(1) };
    for next in [wanted, Terms::default(), Terms { devices: vec![device()], ..Terms::default() }] {
        let mut rig = limited();
        control(&mut rig);
        hold_the_device(&mut rig, |since| Holding::Removed(since, vec![0]));
        rig.wait(ms(60_000));
        assert_eq!((rig.written(), rig.driver_may_wait, has_let_go(&rig)), (vec![(1.5, Lapse)], true, false));
        rig.keepers.terms = next;
        rig.wait(ms(3_000));
        rig.deploy(Plan::new(3, [leased("limit", 1.5)]));
        rig.answer(0, [set(7.0)]);
        assert_eq!((rig.written(), rig.driver_may_wait, has_let_go(&rig)), (vec![], false, false));
    }
}

#[test]
fn a_holder_lets_go_of_a_wanted_device_while_it_waits_for_a_removed_one() {
    let mut rig = limited();
    control(&mut rig);
    hold_the_device(&mut rig, |since| Holding::Removed(since, vec![0]));
    rig.keepers.index += 1;
    rig.keepers.terms.held.push(DeviceName { id: "moved".into(), ..device() });
    rig.keepers.terms.holding = Holding::Removed(number_at(rig.keepers.index), vec![0]);
    rig.wait(ms(5_000));
    let word = rig.keepers.request.as_ref().and_then(|request| request.let_go.clone());
    assert_eq!(
        (word.map(|it| it.awaited), has_let_go(&rig), rig.driver_may_wait),
        (Some([device()].into()), true, true)
    );
}

#[test]
fn a_removed_device_is_still_owed_its_failsafe_after_a_restart_until_the_driver_has_let_go() {
    for is_owed in [true, false] {
        let mut rig = limited();
        control(&mut rig);
        rig.deploy(Plan::new(2, []));
        hold_the_device(&mut rig, |since| Holding::Removed(since, vec![0]));
        rig.wait(ms(10_000));
        if !is_owed {
            rig.gateway.handle_let_go(&device());
            rig.wait(ms(1_000));
        }
        rig.written();
        rig.restart(rig.disk.clone());
        rig.wait(ms(5_000));
        assert_eq!(rig.written(), Vec::from_iter(is_owed.then_some((1.5, Lapse))));
    }
}

#[test]
fn an_empty_disk_pays_what_the_keepers_say_is_owed_and_raises_no_limit_that_may_have_been_bounded() {
    for may_be_bounded in [false, true] {
        let mut rig = limited();
        control(&mut rig);
        let mut columns = Memo::Owed.columns(Number::from_f64(1.5));
        columns.extend(Memo::MayBeBounded.columns(Number::ONE).into_iter().filter(|_| may_be_bounded));
        let debt = SavedState { device: device(), name: "limit".into(), columns, stamp: Stamp::unset(Revision(1)) };
        rig.hosts.iter_mut().for_each(|host| host.plan = Plan::new(2, []));
        (rig.keepers.revision, rig.keepers.states) = (2, vec![debt]);
        rig.keepers.terms = Terms { devices: Vec::new(), held: vec![device()], holding: Holding::Removed(0, vec![0]) };
        rig.restart(Default::default());
        summon(&mut rig);
        rig.wait(ms(5_000));
        assert_eq!((rig.written(), rig.must_not_raise), (vec![(1.5, Lapse)], may_be_bounded));
    }
}

#[test]
fn a_holder_says_that_it_has_let_go_only_once_no_restart_could_write_the_failsafe() {
    let mut rig = limited();
    rig.is_disk_full = true;
    take_the_device(&mut rig);
    rig.gateway.handle_let_go(&device());
    rig.wait(ms(10_000));
    assert!(!has_let_go(&rig));
    rig.is_disk_full = false;
    rig.wait(ms(2_500));
    assert!(has_let_go(&rig));

    rig.written();
    rig.reach_only(&[]);
    rig.restart(rig.disk.clone());
    rig.wait(ms(10_000));
    assert_eq!(rig.written(), []);
}

#[test]
fn a_holder_that_has_just_started_waits_for_the_last_starts_requests_and_writes_the_failsafe() {
    let mut rig = limited();
    rig.restart(rig.disk.clone());
    take_the_device(&mut rig);
    rig.wait(ms(1_700));
    assert!(!has_let_go(&rig));
    rig.wait(ms(300));
    assert_eq!((rig.written(), has_let_go(&rig)), (vec![(1.5, Lapse)], false));
    rig.gateway.handle_let_go(&device());
    rig.wait(ms(200));
    assert!(has_let_go(&rig));
}

#[test]
fn a_stop_has_no_settled_value_replaced_at_a_device_that_left_while_the_gateway_was_down() {
    let mut rig = limited();
    rig.hosts.iter_mut().for_each(|host| host.plan = Plan::new(2, []));
    rig.restart(rig.disk.clone());
    take_the_device(&mut rig);
    rig.impose(crate::overrides::at_most(0.0));
    rig.wait(START);
    assert_eq!((rig.written(), rig.only_ends_a_lease), (vec![(0.0, Lapse)], true));
    assert!(rig.allowed.includes(Number::from_f64(1.5)));
}

#[test]
fn an_output_that_was_dropped_while_the_gateway_was_down_gets_its_failsafe_unless_its_device_is_anothers() {
    for is_its_own in [true, false] {
        let mut rig = limited();
        control(&mut rig);
        rig.hosts.iter_mut().for_each(|host| host.plan = Plan::new(2, []));
        rig.keepers.revision = 2;
        rig.keepers.terms.devices.retain(|_| is_its_own);
        rig.restart(rig.disk.clone());
        rig.wait(ms(10_000));
        assert_eq!(rig.written(), Vec::from_iter(is_its_own.then_some((1.5, Lapse))));
    }
}

#[test]
fn a_device_that_is_given_back_takes_no_answer_from_before_it_left() {
    let mut rig = limited();
    control(&mut rig);
    take_the_device(&mut rig);
    rig.gateway.handle_let_go(&device());
    (rig.keepers.terms, rig.keepers.revision) = (Terms { devices: vec![device()], ..Terms::default() }, 3);
    summon(&mut rig);
    for deploy in [None, Some(Plan::new(3, [leased("limit", 1.5)]))] {
        deploy.into_iter().for_each(|plan| rig.deploy(plan));
        rig.answer(0, Answer { revision: Some(1), ..[set(7.0)].into() });
        assert!(!rig.written().contains(&(7.0, Rule)));
    }
    control(&mut rig);
}

#[test]
fn a_device_that_is_given_back_does_not_return_to_the_other_gateways_value_on_older_readings() {
    let mut rig = limited();
    rig.answer(0, [set(7.0)]);
    take_the_device(&mut rig);
    rig.gateway.handle_let_go(&device());
    (rig.keepers.terms, rig.keepers.revision) = (Terms { devices: vec![device()], ..Terms::default() }, 3);
    summon(&mut rig);
    rig.deploy(Plan::new(3, [leased("limit", 1.5)]));
    rig.wait(ms(1_000));
    rig.written();
    crate::leases::assert_the_first_value_yields_only_to_later_readings(rig);
}

#[test]
fn an_assignment_is_no_leave_to_write_to_a_device_that_another_gateway_holds() {
    let mut rig = limited();
    rig.keepers.terms.devices.clear();
    rig.restart(Default::default());
    rig.wait(START);
    rig.answer(0, [set(7.0)]);
    assert_eq!(rig.written(), []);
    rig.keepers.terms.devices.push(device());
    rig.wait(ms(500));
    rig.answer(0, [set(7.0)]);
    assert_eq!(rig.written(), [(1.5, Failsafe), (7.0, Rule)]);
}

fn latch() -> Plan {
    let columns = vec![StateColumn { name: "x".into(), low: Number::ZERO, high: Number::ONE, start: Number::ZERO }];
    let state = output("latch", OutputKind::State(StateSpec { columns, kind: StateKind::Kept }.into()));
    Plan { inputs: vec![input("latch", &["x"])], ..Plan::new(1, [state]) }
}

/// As another gateway left it, under the permit of the entry with this index.
fn tripped(index: u64) -> SavedState {
    let mut stamp = Stamp::default();
    stamp.advance(Writer { start: 0, permit: Some((Series(1), number_at(index))) }, Revision(1));
    SavedState { device: device(), name: "latch".into(), columns: vec![("x".into(), Number::ONE)], stamp }
}

fn declared_again() -> Plan {
    Plan { revision: 3, ..latch() }.after_a_drop(2, "latch", &["x"])
}

fn latches(rows: Vec<SavedState>) -> Vec<Number> {
    rows.iter().map(|row| row.columns[0].1).collect()
}

fn read_latch(rig: &Rig) -> Option<Number> {
    rig.gateway.read_own(&input("latch", &["x"])).map(|row| row[0])
}

#[test]
fn a_kept_state_is_handed_over_even_if_the_assignment_drops_it_first_and_the_gateway_restarts() {
    for is_dropped_first in [false, true] {
        let mut rig = Rig::new(latch());
        rig.answer(0, [Command::Next([Number::ONE].into_iter().collect())]);
        rig.wait(ms(200));
        if is_dropped_first {
            // A leader would say at once that the device has left.
            rig.keepers.has_leader = false;
            rig.deploy(Plan::new(2, []));
            rig.restart(rig.disk.clone());
            rig.keepers.has_leader = true;
        }
        take_the_device(&mut rig);
        rig.wait(START);
        assert_eq!(latches(rig.keepers.request.clone().unwrap().let_go.unwrap().states), [Number::ONE]);
        assert_eq!(read_latch(&rig), None);
    }
}

#[test]
fn a_kept_state_is_missing_until_its_device_comes_and_takes_its_row_only_then() {
    let mut rig = Rig::new(latch());
    rig.keepers.terms.devices.clear();
    rig.restart(Default::default());
    rig.wait(START);
    assert_eq!(read_latch(&rig), None);
    (rig.keepers.terms.devices, rig.keepers.states) = (vec![device()], vec![tripped(0)]);
    rig.wait(ms(700));
    assert_eq!(read_latch(&rig), Some(Number::ONE));

    rig.answer(0, [Command::Next([Number::ZERO].into_iter().collect())]);
    rig.wait(ms(200));
    rig.restart(rig.disk.clone());
    rig.wait(START);
    assert_eq!(read_latch(&rig), Some(Number::ZERO));
}

#[test]
fn a_device_that_brings_a_kept_state_takes_no_answer_that_was_made_without_that() {
    let mut plan = latch();
    plan.outputs.push(leased("limit", 0.0));
    let mut rig = Rig::new(plan);
    rig.keepers.terms.devices.clear();
    rig.restart(Default::default());
    rig.wait(START);
    (rig.keepers.terms.devices, rig.keepers.states) = (vec![device()], vec![tripped(0)]);
    while read_latch(&rig).is_none() {
        rig.answer(0, [Command::Failsafe, set(9.0)]);
        rig.wait(ms(50));
    }
    rig.wait(ms(50));
    rig.answer(0, [Command::Failsafe, set(1.0)]);
    let computed = rig.written().into_iter().filter(|&(_, source)| source == Rule);
    assert_eq!(Vec::from_iter(computed), [(1.0, Rule)]);
}

#[test]
fn rows_that_were_handed_over_while_the_gateway_was_away_replace_its_own() {
    let mut rig = Rig::new(latch());
    rig.keepers.index += 10;
    rig.keepers.states = vec![tripped(rig.keepers.index)];
    rig.restart(rig.disk.clone());
    rig.wait(START);
    assert_eq!(read_latch(&rig), Some(Number::ONE));
}

/// The device has come with a tripped latch, while the disk was full or not.
fn given_a_tripped_latch(is_disk_full: bool) -> Rig {
    let mut rig = Rig::new(latch());
    (rig.is_disk_full, rig.keepers.index) = (is_disk_full, 10);
    rig.keepers.states = vec![tripped(10)];
    rig.restart(Default::default());
    rig.wait(START);
    assert_eq!(read_latch(&rig), Some(Number::ONE));
    rig
}

#[test]
fn a_start_with_an_empty_disk_is_handed_its_row_again() {
    for is_disk_full in [false, true] {
        let mut rig = given_a_tripped_latch(is_disk_full);
        rig.wipe_the_hosts_records();
        rig.restart(Default::default());
        rig.wait(START);
        assert_eq!(read_latch(&rig), Some(Number::ONE));
    }
}

#[test]
fn a_state_that_was_dropped_does_not_come_back_from_an_old_move_after_a_start_with_no_work() {
    let mut rig = given_a_tripped_latch(false);
    (rig.keepers.revision, rig.keepers.is_assigned) = (2, false);
    summon(&mut rig);
    rig.restart(rig.disk.clone());
    rig.wait(START * 2);
    assert!(rig.gateway.assignment().unwrap().duties.is_empty());

    rig.hosts.iter_mut().for_each(|host| host.plan = declared_again());
    (rig.keepers.revision, rig.keepers.is_assigned) = (3, true);
    rig.restart(rig.disk.clone());
    rig.wait(START);
    assert_eq!(read_latch(&rig), Some(Number::ZERO));
}

fn with_a_tripped_latch() -> Rig {
    let mut rig = Rig::new(latch());
    rig.answer(0, [Command::Next([Number::ONE].into_iter().collect())]);
    rig.wait(ms(200));
    rig
}

#[test]
fn a_holder_with_an_old_disk_hands_over_the_keepers_newer_row() {
    let mut rig = Rig::new(latch());
    let old = rig.disk.clone();
    rig.answer(0, [Command::Next([Number::ONE].into_iter().collect())]);
    rig.wait(ms(500));
    rig.keepers.has_leader = false;
    rig.wipe_the_hosts_records();
    rig.restart(old);
    rig.keepers.has_leader = true;
    take_the_device(&mut rig);
    assert_eq!(latches(handed_over(&mut rig)), [Number::ONE]);
}

pub fn handed_over(rig: &mut Rig) -> Vec<SavedState> {
    rig.wait(START);
    rig.keepers.request.clone().unwrap().let_go.unwrap().states
}

#[test]
fn a_kept_state_outlasts_a_move_that_is_rolled_back_before_it_is_handed_over() {
    for restarts in [false, true] {
        let mut rig = with_a_tripped_latch();
        rig.keepers.has_leader = false;
        rig.deploy(Plan::new(2, []));
        rig.deploy(Plan { revision: 3, ..latch() });
        if restarts {
            rig.restart(rig.disk.clone());
        }
        assert_eq!(read_latch(&rig), (!restarts).then_some(Number::ONE));
        (rig.keepers.has_leader, rig.keepers.revision) = (true, 2);
        take_the_device(&mut rig);
        assert_eq!(latches(handed_over(&mut rig)), [Number::ONE]);
        rig.keepers.terms = Terms { devices: vec![device()], ..Terms::default() };
        rig.keepers.states = vec![tripped(rig.keepers.index)];
        rig.wait(ms(700));
        assert_eq!(read_latch(&rig), Some(Number::ONE));
    }
}

#[test]
fn a_kept_state_outlasts_a_move_that_the_keepers_have_lost() {
    let mut rig = with_a_tripped_latch();
    rig.keepers.has_leader = false;
    rig.deploy(Plan::new(2, []));
    rig.deploy(Plan { revision: 1_000_000, ..latch() });
    summon(&mut rig);
    (rig.keepers.has_leader, rig.keepers.revision) = (true, 1_000_000);
    rig.wait(START);
    assert_eq!(read_latch(&rig), Some(Number::ONE));
}

#[test]
fn a_kept_state_that_a_program_has_dropped_starts_afresh_here_or_at_the_next_gateway() {
    for moves in [false, true] {
        let mut rig = with_a_tripped_latch();
        rig.deploy(Plan::new(2, []).after_a_drop(2, "latch", &["x"]));
        if moves {
            take_the_device(&mut rig);
            assert_eq!(handed_over(&mut rig), []);
        } else {
            rig.deploy(declared_again());
            assert_eq!(read_latch(&rig), Some(Number::ZERO));
        }
    }
}

#[test]
fn rows_that_come_after_their_device_has_been_moved_on_are_handed_on() {
    let mut rig = Rig::new(Plan::new(1, []));
    rig.keepers.has_leader = false;
    rig.deploy(Plan { revision: 2, ..latch() });
    rig.deploy(Plan::new(3, []));
    // The permit was on its way meanwhile, and the next is held up.
    (rig.keepers.has_leader, rig.keepers.revision, rig.keepers.states) = (true, 2, vec![tripped(0)]);
    rig.keepers.permits_left = 1;
    summon(&mut rig);
    rig.keepers.permits_left = u32::MAX;
    rig.keepers.states.clear();
    take_the_device(&mut rig);
    assert_eq!(latches(handed_over(&mut rig)), [Number::ONE]);
}

#[test]
fn rows_are_handed_over_only_once() {
    let mut rig = Rig::new(latch());
    rig.deploy(Plan::new(2, []));
    take_the_device(&mut rig);
    rig.keepers.terms = Terms::default();
    rig.keepers.states.clear();
    rig.wait(ms(1_000));
    take_the_device(&mut rig);
    rig.wait(ms(1_000));
    assert_eq!(rig.keepers.request.clone().unwrap().let_go.unwrap().states, []);
}

#[test]
fn with_no_permit_an_output_that_the_new_assignment_lacks_is_not_written() {
    let mut rig = limited();
    rig.hosts.iter_mut().for_each(|host| host.plan = Plan::new(2, []));
    rig.keepers.has_leader = false;
    rig.restart(rig.disk.clone());
    rig.wait(ms(10_000));
    assert_eq!(rig.written(), []);
}

#[test]
fn a_new_kept_state_is_not_reported_as_missing_while_its_permit_may_be_on_its_way() {
    let mut rig = Rig::new(Plan::new(1, []));
    rig.keepers.has_leader = false;
    rig.deploy(Plan { revision: 2, ..latch() });
    let has_reported = |rig: &Rig| rig.hosts[0].note.as_ref().is_some_and(|note| note.channel.tree.0 == 2);
    rig.wait(ms(700));
    assert!(!has_reported(&rig));
    rig.wait(ms(300));
    assert!(has_reported(&rig));
}

#[test]
fn a_running_gateway_writes_nothing_unnumbered_to_a_device_whose_permit_is_newer_than_its_assignment() {
    for had_a_permit in [false, true] {
        let mut rig = Rig::new(Plan::new(1, []));
        rig.keepers.terms.devices.clear();
        rig.keepers.has_leader = had_a_permit;
        rig.restart(Default::default());
        rig.wait(START);
        rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
        (rig.keepers.has_leader, rig.keepers.revision, rig.keepers.terms.devices) = (true, 3, vec![device()]);
        rig.wait(START);
        assert_eq!(rig.written(), []);
        rig.deploy(Plan::new(3, [leased("limit", 1.5)]));
        control(&mut rig);
    }
}

#[test]
fn a_device_that_has_just_come_takes_no_readings_from_before_its_last_gateway_let_go() {
    let mut rig = Rig::new(Plan::new(1, [leased("limit", 0.0)]));
    rig.keepers.terms.devices.clear();
    rig.restart(Default::default());
    rig.wait(START);
    rig.keepers.terms.devices = vec![device()];
    let without = rig.disk.clone();
    while rig.disk == without {
        rig.answer(0, [set(9.0)]);
        rig.wait(ms(50));
    }
    rig.wait(ms(50));
    rig.answer(0, [set(1.0)]);
    let computed = rig.written().into_iter().filter(|&(_, source)| source == Rule);
    assert_eq!(Vec::from_iter(computed), [(1.0, Rule)]);
}
