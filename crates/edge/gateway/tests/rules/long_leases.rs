//! A declared lease and pace.

use std::time::Duration;

use poletop_gateway::Source::{Failsafe, Lapse, Rule};
use poletop_plan::write::OwnTimer;
use poletop_plan::{Command, Timing};

use crate::host::{Plan, leased};
use crate::rig::{Answer, Rig, START, ms, set};

const MINUTE: Duration = Duration::from_secs(60);

fn controlled(has_own_timer: bool) -> Rig {
    let timing = Timing::declared(MINUTE, ms(2_000)).unwrap();
    let mut rig = Rig::new(Plan { timing, ..Plan::new(1, [leased("limit", 1.5)]) });
    rig.answer(0, [set(9.0)]);
    assert_eq!(rig.written().last(), Some(&(9.0, Rule)));
    note_timer(&mut rig, has_own_timer);
    rig
}

fn note_timer(rig: &mut Rig, has_own_timer: bool) {
    rig.gateway.handle_own_timer(leased("limit", 1.5).device, has_own_timer.then(OwnTimer::default));
}

fn upgrade(rig: &mut Rig, has_own_timer: bool) {
    rig.stop();
    rig.restart(rig.disk.clone());
    note_timer(rig, has_own_timer);
    rig.wait(START * 2);
}

#[test]
fn an_upgrade_costs_equipment_with_its_own_timer_no_failsafe_and_no_actuation() {
    let mut rig = controlled(true);
    upgrade(&mut rig, true);
    rig.answer(0, [set(9.0)]);
    assert_eq!(rig.written(), [(9.0, Rule)]);
    assert!(rig.last().may_be_in_force());
    rig.wait(START);
    rig.answer(0, [set(8.0)]);
    assert!(rig.written() == [(8.0, Rule)] && !rig.last().may_be_in_force());
}

#[test]
fn equipment_with_no_timer_of_its_own_gets_its_failsafe_at_a_stop_and_at_a_start() {
    let mut rig = controlled(false);
    upgrade(&mut rig, false);
    assert_eq!(rig.written()[..2], [(1.5, Lapse), (1.5, Failsafe)]);
}

#[test]
fn a_start_that_gets_no_answer_writes_the_failsafe_once_the_lease_must_have_ended() {
    let mut rig = controlled(true);
    upgrade(&mut rig, true);
    rig.wait(MINUTE - START * 2);
    assert_eq!(rig.written().first(), Some(&(1.5, Failsafe)));
}

#[test]
fn a_start_that_has_answers_and_no_permit_to_obey_them_soon_writes_the_failsafe() {
    let mut rig = controlled(true);
    rig.keepers.permits_left = 0;
    upgrade(&mut rig, true);
    rig.wait(START * 2);
    assert_eq!(rig.written(), []);
    rig.answer(0, [set(2.0)]);
    rig.wait(ms(2_100));
    assert_eq!(rig.written().first(), Some(&(1.5, Lapse)));
}

#[test]
fn a_plan_that_comes_ahead_of_an_override_ends_the_last_starts_lease_in_no_looser_failsafe() {
    let mut rig = controlled(true);
    upgrade(&mut rig, true);
    rig.name(&crate::overrides::at_most(1.5));
    rig.deploy(Plan::new(2, [leased("limit", 4.0)]));
    rig.wait(START * 2);
    let written = rig.written();
    assert!(!written.is_empty() && written.iter().all(|&(value, _)| value == 1.5), "{written:?}");
}

#[test]
fn a_deploy_ends_a_lease_that_the_last_start_has_left() {
    let mut rig = controlled(true);
    upgrade(&mut rig, true);
    rig.deploy(Plan { timing: rig.hosts[0].plan.timing, ..Plan::new(2, [leased("limit", 0.5)]) });
    rig.wait(START * 2);
    assert_eq!(rig.written().first(), Some(&(0.5, Failsafe)));
}

#[test]
fn an_old_disks_failsafe_ends_no_lease_at_a_device_that_has_left_and_has_its_own_timer() {
    for has_own_timer in [true, false] {
        let mut rig = controlled(has_own_timer);
        let (old, timing) = (rig.disk.clone(), rig.hosts[0].plan.timing);
        rig.deploy(Plan { timing, ..Plan::new(2, [leased("limit", 0.0)]) });
        rig.answer(0, [set(0.0)]);
        rig.written();
        rig.hosts.iter_mut().for_each(|host| host.plan = Plan::new(3, []));
        rig.restart(old);
        note_timer(&mut rig, has_own_timer);
        crate::moves::take_the_device(&mut rig);
        rig.wait(START * 2);
        assert_eq!(rig.written(), Vec::from_iter((!has_own_timer).then_some((1.5, Lapse))));
    }
}

#[test]
fn a_move_waits_for_the_pace_and_news_does_not() {
    let mut rig = controlled(false);
    rig.answer(0, Answer { news: Some(1_000), ..[set(10.0)].into() });
    assert_eq!(rig.written(), [(10.0, Rule)]);
    let first = rig.now;
    for value in [8.0, 7.0, 6.0] {
        rig.wait(ms(400));
        rig.answer(0, Answer { news: Some(1_000), ..[set(value)].into() });
    }
    assert!(rig.written().is_empty());
    rig.wait(ms(1_000));
    rig.assert_written_by(first + ms(1_800));
    assert_eq!(rig.written(), [(6.0, Rule)]);
}

#[test]
fn an_output_hopes_for_a_gateway_no_longer_than_under_the_usual_lease() {
    let mut rig = controlled(false);
    rig.wait(START * 3);
    rig.answer(0, Answer { missing: 1, ..[Command::Failsafe].into() });
    assert!(rig.written().is_empty());
    rig.wait(ms(2_100));
    assert_eq!(rig.written(), [(1.5, Failsafe)]);
}

#[test]
fn known_issue_a_new_start_changes_no_value_on_older_readings_than_the_last_start_had() {
    let steps_back = |restarts: bool| {
        let mut rig = controlled(true);
        rig.wait(START);
        rig.answer(0, [set(2.0)]);
        if restarts {
            rig.restart(rig.disk.clone());
            note_timer(&mut rig, true);
        }
        rig.wait(START * 2);
        rig.written();
        rig.answer(1, Answer { age: START * 2 + ms(500), ..[set(9.0)].into() });
        rig.written().contains(&(9.0, Rule))
    };
    assert!(!steps_back(false));
    poletop_known::Issue { measure: "writes on older readings", right: 0.0, worst: 1.0 }
        .counts(steps_back(true).into());
}
