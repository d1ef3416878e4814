//! A `hold` command to an output that cannot be read back is sent at most once, and is withheld only with an alarm.

use poletop_gateway::Saved;
use poletop_gateway::Source::Rule;
use poletop_plan::permit::Later;
use poletop_plan::write::Delivery;
use poletop_plan::{Command, NodeId, OutputKind, Repeats};

use crate::holds::{answer, asked_blindly, restart, with_optional_input, with_tap, write_only};
use crate::rig::{LEASE, Rig, set};

/// The rules give this command for 2 s. Gives what is sent, and the value that the keepers then have an alarm for.
fn give(rig: &mut Rig, command: Command) -> (Vec<f64>, Option<f64>) {
    (0..10).for_each(|_| answer(rig, [command.clone()]));
    let sent = rig.written().into_iter().map(|(value, _)| value).collect();
    (sent, rig.keepers.commands.first().and_then(|it| it.in_doubt()).map(|it| it.to_f64()))
}

/// As the keepers do for an operator.
fn settle(rig: &mut Rig, delivery: Delivery) {
    rig.keepers.commands[0].amend(|it| it.in_force.as_mut().unwrap().1.delivery = delivery);
}

/// A 3 has gone, and its gateway has crashed before the answer came.
fn in_doubt() -> Rig {
    let mut rig = asked_blindly(Delivery::Pending, true);
    let disk = rig.disk.clone();
    restart(&mut rig, disk);
    rig.delivery = Some(Delivery::Acknowledged);
    assert_eq!(give(&mut rig, set(3.0)), (vec![], Some(3.0)));
    rig
}

#[test]
fn a_command_waits_until_the_disk_or_the_keepers_have_it() {
    for disk_is_first in [true, false] {
        let mut rig = write_only(Delivery::Acknowledged);
        (rig.is_disk_full, rig.keepers.has_leader) = (true, false);
        assert!([(); 2].map(|()| give(&mut rig, set(3.0)).0).concat().is_empty());
        (rig.is_disk_full, rig.keepers.has_leader) = (!disk_is_first, !disk_is_first);
        assert_eq!([(); 2].map(|()| give(&mut rig, set(3.0)).0).concat(), [3.0]);
    }
}

#[test]
fn a_command_that_is_still_unrecorded_at_a_stop_is_sent_by_the_next_start() {
    let mut rig = write_only(Delivery::Acknowledged);
    (rig.is_disk_full, rig.keepers.has_leader) = (true, false);
    give(&mut rig, set(3.0));
    rig.is_disk_full = false;
    rig.stop();
    let disk = rig.disk.clone();
    restart(&mut rig, disk);
    assert_eq!(give(&mut rig, set(3.0)), (vec![3.0], None));
}

#[test]
fn a_first_command_is_sent_though_it_stands_at_a_start_or_the_keepers_are_lost_as_the_output_enters_service() {
    for (is_restarted, has_leader) in [(true, true), (false, false)] {
        let mut rig = Rig::new(with_tap(1));
        (rig.delivery, rig.keepers.has_leader) = (Some(Delivery::Acknowledged), has_leader);
        if is_restarted {
            restart(&mut rig, Saved::default());
        }
        assert_eq!([(); 2].map(|()| give(&mut rig, set(3.0)).0).concat(), [3.0]);
    }
}

#[test]
fn a_command_that_begins_while_the_gateway_is_down_is_sent_if_its_disk_is_whole() {
    for has_leader in [true, false] {
        let mut rig = asked_blindly(Delivery::Pending, has_leader);
        let disk = rig.disk.clone();
        restart(&mut rig, disk);
        assert_eq!(give(&mut rig, set(4.0)), (vec![4.0], None));
    }
}

#[test]
fn a_disk_that_is_empty_or_from_an_earlier_start_repeats_no_command_that_the_keepers_missed() {
    for (is_empty, restarts) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let mut rig = asked_blindly(Delivery::Acknowledged, true);
        rig.wait(LEASE);
        let earlier = rig.disk.clone();
        restart(&mut rig, earlier.clone());
        rig.keepers.has_leader = false;
        assert_eq!(give(&mut rig, set(4.0)).0, [4.0]);
        rig.wipe_the_hosts_records();
        restart(&mut rig, if is_empty { Saved::default() } else { earlier });
        for _ in 1..restarts {
            let disk = rig.disk.clone();
            restart(&mut rig, disk);
        }
        // A timer that the command rests on is missing.
        answer(&mut rig, [Command::Failsafe]);
        assert_eq!(give(&mut rig, set(4.0)), (vec![], Some(4.0)));
        assert_eq!(give(&mut rig, set(5.0)), (vec![5.0], None));
    }
}

/// A 3 has gone, and then a 4 that the keepers have missed. The gateway starts with its disk from between the two.
fn with_a_disk_from_the_same_start(hosts_restart: bool) -> (Vec<f64>, Option<f64>) {
    let mut rig = asked_blindly(Delivery::Acknowledged, true);
    rig.wait(LEASE);
    let earlier = rig.disk.clone();
    rig.keepers.has_leader = false;
    assert_eq!(give(&mut rig, set(4.0)).0, [4.0]);
    if hosts_restart {
        rig.wipe_the_hosts_records();
    }
    restart(&mut rig, earlier);
    give(&mut rig, set(4.0))
}

#[test]
fn a_disk_from_earlier_in_the_same_start_repeats_no_command_that_the_keepers_missed() {
    assert_eq!(with_a_disk_from_the_same_start(false), (vec![], Some(4.0)));
}

/// All that is left is just as if the 4 had begun while the gateway was down, so an operator must say.
#[test]
fn a_command_that_only_a_disk_knew_of_is_not_given_again_when_that_is_restored_from_a_backup() {
    assert_eq!(with_a_disk_from_the_same_start(true), (vec![], Some(4.0)));
}

#[test]
fn with_no_leader_a_command_waits_for_a_host_too() {
    let mut rig = write_only(Delivery::Acknowledged);
    rig.keepers.has_leader = false;
    for (keeps_a_record, sent) in [(false, vec![]), (true, vec![3.0])] {
        rig.hosts.iter_mut().for_each(|host| host.keeps_a_record = keeps_a_record);
        assert_eq!([(); 2].map(|()| give(&mut rig, set(3.0)).0).concat(), sent);
    }
}

#[test]
fn a_start_trusts_a_gap_only_under_the_states_that_gave_the_last_command() {
    let under = |revision, memory| {
        let mut plan = with_tap(revision);
        plan.outputs[0].kind = OutputKind::Hold(Repeats::AfterAGap { memory });
        plan
    };
    for (memory, outcome) in [(7, (vec![3.0], None)), (8, (vec![], Some(3.0)))] {
        let mut rig = write_only(Delivery::Acknowledged);
        rig.deploy(under(2, 7));
        assert_eq!([(); 2].map(|()| give(&mut rig, set(3.0)).0).concat(), [3.0]);
        rig.deploy(under(3, memory));
        let disk = rig.disk.clone();
        restart(&mut rig, disk);
        give(&mut rig, Command::Hold);
        assert_eq!(give(&mut rig, set(3.0)), outcome);
    }
}

#[test]
fn a_command_that_the_keepers_have_as_acknowledged_has_an_alarm_if_a_lost_one_may_have_undone_it() {
    for is_empty in [true, false] {
        let mut rig = asked_blindly(Delivery::Acknowledged, true);
        rig.wait(LEASE);
        let earlier = rig.disk.clone();
        rig.keepers.has_leader = false;
        assert_eq!(give(&mut rig, set(4.0)).0, [4.0]);
        restart(&mut rig, if is_empty { Saved::default() } else { earlier });
        assert_eq!(give(&mut rig, set(3.0)), (vec![], Some(3.0)));
        settle(&mut rig, Delivery::Failed);
        assert_eq!(give(&mut rig, set(3.0)), (vec![3.0], None));
    }
}

#[test]
fn a_lost_disk_withholds_no_command_that_begins_after_the_start() {
    let mut rig = asked_blindly(Delivery::Acknowledged, false);
    restart(&mut rig, Saved::default());
    assert_eq!(give(&mut rig, Command::Hold), (vec![], None));
    assert_eq!(give(&mut rig, set(3.0)), (vec![3.0], None));
}

#[test]
fn a_device_is_sent_a_new_command_at_once_only_if_its_last_gateway_has_let_go_of_it() {
    let other = NodeId::of("other");
    for (later, outcome) in [(Later::None, (vec![4.0], None)), (Later::OnDiskOf(other), (vec![], Some(4.0)))] {
        let mut rig = asked_blindly(Delivery::Acknowledged, true);
        rig.wait(LEASE);
        rig.keepers.commands[0].amend(|it| (it.later, it.in_force.as_mut().unwrap().2) = (later, other));
        restart(&mut rig, Saved::default());
        assert_eq!(give(&mut rig, set(4.0)), outcome);
    }
}

#[test]
fn an_operator_has_a_withheld_command_sent_once_or_dismisses_it() {
    for (delivery, sent) in [(Delivery::Failed, vec![3.0]), (Delivery::Acknowledged, vec![])] {
        let mut rig = in_doubt();
        settle(&mut rig, delivery);
        assert_eq!(give(&mut rig, set(3.0)), (sent, None));
        let disk = rig.disk.clone();
        restart(&mut rig, disk);
        assert_eq!(give(&mut rig, set(3.0)), (vec![], None));
    }
}

#[test]
fn an_order_waits_for_a_gateway_that_is_down_and_is_not_obeyed_again_after_a_lost_disk() {
    let mut rig = in_doubt();
    settle(&mut rig, Delivery::Failed);
    let disk = rig.disk.clone();
    restart(&mut rig, disk);
    rig.keepers.has_leader = false;
    assert_eq!(give(&mut rig, set(3.0)).0, [3.0]);
    restart(&mut rig, Saved::default());
    assert_eq!(give(&mut rig, set(3.0)), (vec![], Some(3.0)));
}

#[test]
fn an_order_that_comes_between_two_lost_disks_is_obeyed_once() {
    for is_empty in [true, false] {
        let mut rig = in_doubt();
        restart(&mut rig, Saved::default());
        assert_eq!(rig.keepers.commands[0].later, Later::Lost);
        settle(&mut rig, Delivery::Failed);
        rig.wait(LEASE);
        let earlier = rig.disk.clone();
        rig.keepers.has_leader = false;
        assert_eq!(give(&mut rig, set(3.0)).0, [3.0]);
        restart(&mut rig, if is_empty { Saved::default() } else { earlier });
        assert_eq!(give(&mut rig, set(3.0)), (vec![], Some(3.0)), "{is_empty}");
    }
}

#[test]
fn an_order_that_comes_after_the_next_command_sends_nothing() {
    let mut rig = in_doubt();
    rig.keepers.has_leader = false;
    answer(&mut rig, [set(4.0)]);
    settle(&mut rig, Delivery::Failed);
    rig.keepers.has_leader = true;
    assert_eq!(rig.written(), [(4.0, Rule)]);
    assert_eq!(give(&mut rig, set(4.0)), (vec![], None));
    assert_eq!(rig.keepers.commands[0].delivery(), Some(Delivery::Acknowledged));
}

#[test]
fn the_same_value_after_a_gap_that_a_fault_could_have_made_has_an_alarm_through_any_restart() {
    for restarts in [false, true] {
        let mut rig = write_only(Delivery::Acknowledged);
        rig.deploy(with_optional_input(2));
        assert_eq!(give(&mut rig, set(3.0)), (vec![3.0], None));
        for delivery in [Delivery::Failed, Delivery::Acknowledged] {
            assert_eq!(give(&mut rig, Command::Hold), (vec![], None));
            if restarts {
                let disk = rig.disk.clone();
                restart(&mut rig, disk);
            }
            assert_eq!(give(&mut rig, set(3.0)), (vec![], Some(3.0)));
            settle(&mut rig, delivery);
            assert_eq!(give(&mut rig, set(3.0)), (Vec::from_iter((delivery == Delivery::Failed).then_some(3.0)), None));
        }
        give(&mut rig, Command::Hold);
        assert_eq!(give(&mut rig, set(3.0)), (vec![], Some(3.0)));
        assert_eq!(give(&mut rig, Command::Hold), (vec![], None));
        assert_eq!(give(&mut rig, set(4.0)), (vec![4.0], None));
    }
}

#[test]
fn a_command_that_the_device_refused_is_sent_after_any_gap() {
    let mut rig = write_only(Delivery::Failed);
    rig.deploy(with_optional_input(2));
    give(&mut rig, set(3.0));
    give(&mut rig, Command::Hold);
    rig.delivery = Some(Delivery::Acknowledged);
    assert_eq!(give(&mut rig, set(3.0)), (vec![3.0], None));
}
