//! An output that is declared `hold` is written once for each command.

use poletop_gateway::Source::Rule;
use poletop_plan::{Command, OutputKind};
use poletop_protocol::timing::{LEASE, TICK};

use crate::host::{Plan, output};
use crate::rig::{Answer, Rig, START, ms, set};

fn with_tap(revision: u64) -> Plan {
    Plan::new(revision, [output("tap", OutputKind::Hold)])
}

/// The rules have asked for 3, and it has been written.
fn asked() -> Rig {
    let mut rig = Rig::new(with_tap(1));
    answer(&mut rig, [set(3.0)]);
    assert_eq!(rig.written(), [(3.0, Rule)]);
    rig
}

/// On readings that are younger than all that has happened.
fn answer(rig: &mut Rig, answer: impl Into<Answer>) {
    rig.wait(TICK);
    rig.answer(0, answer);
}

fn may_be_in_force(rig: &Rig) -> bool {
    rig.last().hold.unwrap().may_be_in_force
}

#[test]
fn missing_data_silence_and_a_new_revision_end_no_command() {
    let troubles: [fn(&mut Rig); 4] = [
        |rig| answer(rig, [Command::Failsafe]),
        |rig| answer(rig, Answer { missing: 1, ..[Command::Hold].into() }),
        |_| {},
        |rig| rig.deploy(with_tap(2)),
    ];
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
    let breaks: [fn(&mut Rig); 2] = [
        |rig| rig.restart(rig.disk.clone()),
        |rig| [Plan::new(2, []), with_tap(3)].into_iter().for_each(|plan| rig.deploy(plan)),
    ];
    for (interrupt, missing) in breaks.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut rig = asked();
        interrupt(&mut rig);
        rig.wait(START);
        // Only an answer that lacks nothing shows that the command from before has ended.
        answer(&mut rig, Answer { missing, ..[Command::Hold].into() });
        answer(&mut rig, [set(3.0)]);
        assert_eq!((rig.written(), may_be_in_force(&rig)), (vec![(3.0, Rule)], missing > 0));
    }
}
