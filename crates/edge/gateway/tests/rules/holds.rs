//! An output that is declared `hold` is written once for each command.

use poletop_gateway::Saved;
use poletop_gateway::Source::{Lapse, Rule};
use poletop_plan::permit::{Holding, SentCommand, Terms, VERSIONS_IN_A_PERMIT, number_at};
use poletop_plan::write::Delivery;
use poletop_plan::{Command, OutputKind, Repeats, Revision};
use poletop_protocol::timing::TICK;

use crate::host::{Keepers, Plan, SURE, device, leased, output, revocation};
use crate::rig::{Answer, LEASE, Rig, START, ms, set};

type Happening = fn(&mut Rig);

pub fn with_tap(revision: u64) -> Plan {
    Plan::new(revision, [output("tap", SURE)])
}

pub fn with_optional_input(revision: u64) -> Plan {
    Plan::new(revision, [output("tap", OutputKind::Hold(Repeats::IfNotShown))])
}

/// The rules have asked for 3, and it has been written.
fn asked_under(plan: Plan) -> Rig {
    let mut rig = Rig::new(plan);
    answer(&mut rig, [set(3.0)]);
    assert_eq!(rig.written(), [(3.0, Rule)]);
    rig
}

fn asked() -> Rig {
    asked_under(with_tap(1))
}

/// On readings that are younger than all that has happened.
pub fn answer(rig: &mut Rig, answer: impl Into<Answer>) {
    rig.wait(TICK);
    rig.answer(0, answer);
}

fn may_be_in_force(rig: &Rig) -> bool {
    rig.last().hold.unwrap().may_be_in_force
}

#[test]
fn missing_data_silence_and_a_new_revision_end_no_command() {
    let troubles: [Happening; 3] = [|rig| answer(rig, [Command::Failsafe]), |_| {}, |rig| rig.deploy(with_tap(2))];
    for trouble in troubles {
        let mut rig = asked();
        trouble(&mut rig);
        rig.wait(LEASE * 2);
        answer(&mut rig, [set(3.0)]);
        assert_eq!(rig.written(), []);
        let asked_until = rig.gateway.in_force().next().unwrap().hold.unwrap().asked_until;
        assert!(asked_until > rig.now + LEASE - ms(30) && asked_until <= rig.now + LEASE);
    }
}

#[test]
fn a_command_begins_or_ends_only_on_readings_that_are_younger_than_the_last_change() {
    let mut rig = asked();
    for late in [Command::Hold, set(4.0)] {
        answer(&mut rig, Answer { age: ms(1_000), ..[late].into() });
        answer(&mut rig, [set(3.0)]);
    }
    answer(&mut rig, [Command::Hold]);
    answer(&mut rig, Answer { age: ms(1_000), ..[set(3.0)].into() });
    assert_eq!(rig.written(), []);
    answer(&mut rig, [set(3.0)]);
    assert_eq!((rig.written(), may_be_in_force(&rig)), (vec![(3.0, Rule)], false));
}

#[test]
fn after_a_start_or_a_deploy_that_restores_the_output_the_device_decides() {
    let breaks: [Happening; 2] = [
        |rig| rig.restart(rig.disk.clone()),
        |rig| [Plan::new(2, []), with_tap(3)].into_iter().for_each(|plan| rig.deploy(plan)),
    ];
    for interrupt in breaks {
        let mut rig = asked();
        interrupt(&mut rig);
        rig.wait(START);
        answer(&mut rig, [Command::Hold]);
        answer(&mut rig, [set(3.0)]);
        assert_eq!((rig.written(), may_be_in_force(&rig)), (vec![(3.0, Rule)], true));
    }
}

#[test]
fn if_a_fault_may_have_ended_a_command_the_device_decides_on_the_same_value() {
    let other_timers = Plan::new(2, [output("tap", OutputKind::Hold(Repeats::AfterAGap { memory: 1 }))]);
    for (plan, value) in
        [with_optional_input(2), other_timers].into_iter().flat_map(|it| [(it.clone(), 3.0), (it, 4.0)])
    {
        let mut rig = asked();
        rig.deploy(plan.clone());
        for is_the_first_gap in [true, false] {
            let is_sure = !is_the_first_gap && plan.outputs[0].kind != OutputKind::Hold(Repeats::IfNotShown);
            answer(&mut rig, [Command::Hold]);
            answer(&mut rig, [set(value)]);
            let is_new = is_sure || is_the_first_gap && value != 3.0;
            assert_eq!((rig.written(), may_be_in_force(&rig)), (vec![(value, Rule)], !is_new));
        }
    }
}

#[test]
fn any_gap_ends_a_command_to_an_output_that_is_sure() {
    let before: [Happening; 3] =
        [|rig| rig.wait(LEASE), |rig| answer(rig, [Command::Failsafe]), |rig| rig.deploy(with_tap(2))];
    for happening in before {
        let mut rig = asked();
        happening(&mut rig);
        [Command::Hold, set(3.0)].into_iter().for_each(|command| answer(&mut rig, [command]));
        assert_eq!((rig.written(), may_be_in_force(&rig)), (vec![(3.0, Rule)], false));
    }
}

#[test]
fn a_numbered_command_is_new_if_its_value_is_or_its_number_has_risen() {
    let mut rig = asked();
    rig.deploy(Plan::new(2, [output("tap", OutputKind::Hold(Repeats::ByNumber))]));
    // The first only gives the standing command a number.
    for (value, number, is_new) in
        [(3, 5, None), (3, 6, Some(true)), (4, 6, Some(true)), (4, 6, None), (4, 1, Some(false)), (4, 2, Some(true))]
    {
        let [value, number] = [value, number].map(|it| poletop_number::Number::from_f64(it.into()));
        answer(&mut rig, [Command::Numbered(value, number)]);
        assert_eq!(rig.written().first().map(|_| !may_be_in_force(&rig)), is_new, "{value} as {number}");
        answer(&mut rig, [Command::Hold]);
    }
}

#[test]
fn a_dead_gateway_keeps_no_command_from_ending() {
    let mut rig = asked();
    // An answer that lacks a gateway is believed only once the whole one is old.
    rig.wait(LEASE);
    for command in [Command::Hold, set(3.0)] {
        answer(&mut rig, Answer { missing: 1, ..[command].into() });
    }
    assert_eq!(rig.written(), [(3.0, Rule)]);
}

/// Its output cannot be read back, and has had no command.
pub fn write_only(delivery: Delivery) -> Rig {
    let mut rig = Rig::new(with_tap(1));
    rig.delivery = Some(delivery);
    rig.wait(LEASE);
    rig
}

/// As [`asked`], with a device that cannot be read back. The keepers hear of it only if they have a leader.
pub fn asked_blindly(delivery: Delivery, has_leader: bool) -> Rig {
    let mut rig = write_only(delivery);
    rig.keepers.has_leader = has_leader;
    answer(&mut rig, [set(3.0)]);
    assert_eq!(rig.written(), [(3.0, Rule)]);
    rig
}

pub fn restart(rig: &mut Rig, disk: Saved) {
    rig.restart(disk);
    rig.keepers.has_leader = true;
    rig.wait(START);
}

#[test]
fn a_gateway_that_restarts_does_not_give_a_command_again_to_a_device_that_cannot_be_read() {
    for delivery in [Delivery::Acknowledged, Delivery::Unknown] {
        let mut rig = asked_blindly(delivery, false);
        for _ in 0..2 {
            let disk = rig.disk.clone();
            restart(&mut rig, disk);
            answer(&mut rig, [Command::Failsafe]);
            answer(&mut rig, [set(3.0)]);
            assert!(rig.written().is_empty(), "the command was given again");
            assert_eq!(rig.gateway.in_force().next().unwrap().value.to_f64(), 3.0);
        }
    }
}

#[test]
fn a_restart_swallows_no_command_that_the_device_has_not_had() {
    let endings: [(Delivery, Happening); 4] = [
        (Delivery::Failed, |_| {}),
        (Delivery::Acknowledged, |rig| answer(rig, [Command::Hold])),
        (Delivery::Acknowledged, |rig| answer(rig, [set(4.0)])),
        (Delivery::Acknowledged, |rig| {
            rig.deploy(Plan::new(2, [leased("tap", 0.0)]));
            answer(rig, [set(4.0)]);
            rig.deploy(with_tap(3));
        }),
    ];
    for (delivery, end) in endings {
        let mut rig = asked_blindly(delivery, false);
        end(&mut rig);
        let disk = rig.disk.clone();
        restart(&mut rig, disk);
        rig.written();
        answer(&mut rig, [set(3.0)]);
        assert_eq!(rig.written(), [(3.0, Rule)]);
    }
}

/// The output was leased, and then declared `hold` and sent 3. With the disk from when it was leased.
fn asked_blindly_after_a_lease() -> (Rig, Saved) {
    let mut rig = Rig::new(Plan::new(1, [leased("tap", 0.0)]));
    let old_disk = rig.disk.clone();
    rig.deploy(with_tap(2));
    rig.delivery = Some(Delivery::Acknowledged);
    answer(&mut rig, [set(3.0)]);
    rig.wait(LEASE * 2);
    assert_eq!(rig.written().last(), Some(&(3.0, Rule)));
    (rig, old_disk)
}

#[test]
fn a_command_that_a_starts_failsafe_has_overwritten_is_given_again() {
    for (is_reached, restarts_again) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut rig, old_disk) = asked_blindly_after_a_lease();
        rig.reach_only(if is_reached { &[0] } else { &[] });
        // Hosts that have kept their disks would tell it that no fail-safe is owed.
        rig.hosts[0].remit = None;
        rig.wipe_the_hosts_records();
        rig.restart(old_disk);
        rig.wait(START + LEASE);
        assert_eq!(rig.written(), [(0.0, Lapse)]);
        if restarts_again {
            rig.restart(rig.disk.clone());
        }
        rig.reach_only(&[0]);
        rig.wait(START);
        answer(&mut rig, [set(3.0)]);
        assert_eq!(rig.written().last(), Some(&(3.0, Rule)), "{is_reached}, {restarts_again}");
    }
}

#[test]
fn a_command_that_is_found_to_be_in_force_settles_the_failsafe_that_an_old_disk_owes() {
    let (mut rig, old_disk) = asked_blindly_after_a_lease();
    rig.restart(old_disk);
    rig.wait(ms(1_000));
    answer(&mut rig, [Command::Failsafe]);
    rig.wait(START);
    rig.restart(rig.disk.clone());
    rig.wait(START * 2);
    assert_eq!(rig.written(), []);
}

#[test]
fn a_driver_that_now_has_other_equipment_is_given_the_command_from_before_a_restart() {
    let mut rig = asked_blindly(Delivery::Acknowledged, true);
    let disk = rig.disk.clone();
    restart(&mut rig, disk);
    rig.delivery = None;
    answer(&mut rig, [set(3.0)]);
    assert_eq!((rig.written(), may_be_in_force(&rig)), (vec![(3.0, Rule)], true));
}

#[test]
fn a_command_from_before_a_restart_can_end_and_be_given_anew() {
    let mut rig = asked_blindly(Delivery::Acknowledged, true);
    let disk = rig.disk.clone();
    restart(&mut rig, disk);
    [Command::Hold, set(3.0)].into_iter().for_each(|command| answer(&mut rig, [command]));
    assert_eq!(rig.written(), [(3.0, Rule)]);
}

#[test]
fn the_keepers_make_up_for_a_disk_that_is_old_or_empty() {
    for (is_empty, value) in [(false, 3.0), (false, 4.0), (true, 3.0), (true, 4.0)] {
        let mut rig = asked_blindly(Delivery::Acknowledged, true);
        let disk = if is_empty { Saved::default() } else { rig.disk.clone() };
        answer(&mut rig, [set(4.0)]);
        rig.wait(LEASE);
        restart(&mut rig, disk);
        rig.written();
        answer(&mut rig, [set(value)]);
        rig.wait(LEASE);
        // Other commands may have followed the 4, with only the lost disk to show it.
        let in_doubt = rig.keepers.commands[0].in_doubt().map(|it| it.to_f64());
        assert_eq!((rig.written(), in_doubt), (vec![], Some(value)));
        // Once they know, they are left alone.
        let index = rig.keepers.index;
        rig.wait(LEASE * 5);
        assert_eq!(rig.keepers.index, index);
    }
}

/// The thief has sealed one permit, with a record or a number from far in the future.
#[test]
fn no_stamp_of_a_stolen_keeper_makes_a_command_lose_after_its_revocation() {
    for (stamp, index) in (u64::MAX - 3..=u64::MAX).map(|stamp| (stamp, 2)).chain([(0, 900_000_000)]) {
        // Only its disk keeps a gateway's versions above such a number.
        let has_a_sound_number = index == 2;
        for (is_empty, value) in [(false, 4.0), (false, 5.0), (has_a_sound_number, 4.0), (has_a_sound_number, 5.0)] {
            let mut rig = asked_blindly(Delivery::Acknowledged, true);
            rig.wait(LEASE);
            let mut thief = Keepers { leader: "keeper-stolen", index, ..Keepers::new(1) };
            thief.commands = vec![SentCommand { stamp, ..rig.keepers.commands[0].clone() }];
            let honest = std::mem::replace(&mut rig.keepers, thief);
            let disk = rig.disk.clone();
            restart(&mut rig, disk);
            answer(&mut rig, [set(2.0)]);
            rig.keepers = honest;
            rig.deploy(Plan { revocations: vec![revocation("keeper-stolen")], ..with_tap(Revision::first_of(1).0) });
            rig.wait(LEASE);

            answer(&mut rig, [set(4.0)]);
            rig.wait(LEASE);
            let old_disk = rig.disk.clone();
            answer(&mut rig, [set(5.0)]);
            rig.wait(LEASE);
            restart(&mut rig, if is_empty { Saved::default() } else { old_disk });
            rig.written();
            answer(&mut rig, [set(value)]);
            rig.wait(LEASE);
            let outcome = (rig.written().len(), rig.keepers.commands[0].in_doubt().is_some());
            assert_eq!(outcome, (0, true), "{stamp}, {index}, {is_empty}, {value}");
            let ceiling = (number_at(rig.keepers.index) + 1) * VERSIONS_IN_A_PERMIT;
            assert!(rig.keepers.commands[0].stamp < ceiling, "real keepers would not have taken it");
        }
    }
}

#[test]
fn a_holder_says_what_it_has_sent_as_it_lets_go() {
    let mut rig = asked_blindly(Delivery::Acknowledged, false);
    (rig.keepers.has_leader, rig.keepers.permits_left) = (true, 1);
    rig.keepers.terms = Terms { devices: Vec::new(), held: vec![device()], holding: Holding::Wanted(1) };
    rig.deploy(Plan::new(2, []));
    rig.wait(LEASE);
    rig.gateway.handle_let_go(&device());
    rig.wait(LEASE);
    let request = rig.keepers.request.as_ref().unwrap();
    assert!(request.let_go.is_some());
    assert_eq!(rig.keepers.commands[0].in_force.map(|(value, ..)| value.to_f64()), Some(3.0));
}

#[test]
fn a_command_that_neither_the_disk_nor_the_keepers_have_is_not_given_again() {
    let mut rig = asked_blindly(Delivery::Acknowledged, false);
    restart(&mut rig, Saved::default());
    answer(&mut rig, [set(3.0)]);
    assert!(rig.written().is_empty(), "the command was given again");
}

#[test]
fn the_driver_is_told_at_once_when_a_command_is_given_no_more() {
    let endings: [Happening; 3] = [
        |rig| answer(rig, [Command::Hold]),
        |rig| rig.deploy(Plan::new(2, [])),
        |rig| rig.deploy(Plan { revocations: vec![revocation("first")], ..with_tap(2) }),
    ];
    for end in endings {
        let mut rig = asked();
        end(&mut rig);
        assert!(rig.gateway.in_force().all(|write| write.is_left_alone(rig.now)));
    }
}

#[test]
fn an_output_that_is_newly_declared_hold_keeps_its_value_and_is_not_actuated() {
    for first in [Command::Hold, Command::Failsafe, set(3.0)] {
        let mut rig = Rig::new(Plan::new(1, [leased("tap", 0.0)]));
        answer(&mut rig, [set(3.0)]);
        let leased = rig.last().clone();
        rig.deploy(with_tap(2));
        answer(&mut rig, [first]);
        rig.wait(LEASE * 2);
        assert!(rig.last().cancels_lease_of(&leased), "{:?}", rig.last());
    }
}

#[test]
fn a_value_that_was_leased_is_ended_only_by_readings_from_after_its_write() {
    let mut rig = Rig::new(Plan::new(1, [leased("tap", 0.0)]));
    rig.wait(LEASE);
    answer(&mut rig, [set(3.0)]);
    rig.deploy(with_tap(2));
    answer(&mut rig, Answer { age: ms(1_500), ..[Command::Hold].into() });
    let kept = rig.last().clone();
    assert!(kept.hold.is_some());
    answer(&mut rig, [set(3.0)]);
    assert_eq!(rig.last().version, kept.version);
    answer(&mut rig, [Command::Hold]);
    answer(&mut rig, [set(3.0)]);
    assert_eq!(rig.last().version, kept.version + 1);
}

#[test]
fn the_first_gap_after_a_lease_leaves_the_same_value_to_the_device() {
    let mut rig = Rig::new(Plan::new(1, [leased("tap", 0.0)]));
    answer(&mut rig, [set(3.0)]);
    rig.deploy(with_tap(2));
    for is_the_first_gap in [true, false] {
        [Command::Hold, set(3.0)].into_iter().for_each(|command| answer(&mut rig, [command]));
        assert_eq!(may_be_in_force(&rig), is_the_first_gap);
    }
}
