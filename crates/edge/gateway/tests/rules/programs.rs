//! An output that two programs claim: `main` under the plan of revision 1, and `cap` under that of revision 2.

use poletop_gateway::Source::{self, Failsafe, Lapse, Rule};
use poletop_number::Number;
use poletop_plan::overrides::Stop;
use poletop_plan::write::OwnTimer;
use poletop_plan::{Command, OutputKind, Take, Timing};
use poletop_protocol::timing::TICK;

use crate::host::{Plan, output};
use crate::overrides::at_most;
use crate::reasons::limit;
use crate::rig::{Answer, LEASE, Rig, ms, set};

fn plan(program: &str, revision: u64, failsafe: f64) -> Plan {
    let kind = OutputKind::Leased { failsafe: Number::from_f64(failsafe), take: Some(Take::Min), stop: Stop::Failsafe };
    Plan { program: program.parse().unwrap(), ..Plan::new(revision, [output("limit", kind)]) }
}

fn main() -> Plan {
    plan("main", 1, 1.5)
}

fn both(failsafe: f64) -> Plan {
    Plan { beside: vec![main()], ..plan("cap", 2, failsafe) }
}

fn abstention() -> Command {
    Command::Set(Take::Min.abstention())
}

impl Rig {
    /// Answers under each of these plans five times a second, and gives what was written.
    fn claim(&mut self, millis: u64, commands: &[(u64, Command)]) -> Vec<(f64, Source)> {
        for _ in 0..millis / 200 {
            for (revision, command) in commands {
                self.answer(0, Answer { revision: Some(*revision), ..[command.clone()].into() });
            }
            self.wait(TICK);
        }
        self.written()
    }
}

fn in_service(failsafe: f64) -> Rig {
    let mut rig = Rig::new(both(failsafe));
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(8.0))]).pop(), Some((5.0, Rule)));
    rig
}

#[test]
fn the_tightest_claim_is_written_and_a_new_winner_at_an_equal_value_is_not() {
    let mut rig = in_service(1.0);
    assert_eq!(rig.equipment(), [5.0, 1.0]);
    assert_eq!(rig.claim(3_000, &[(1, set(5.0)), (2, set(3.0))]), [(3.0, Rule)]);
    assert_eq!(rig.claim(3_000, &[(1, set(3.0)), (2, set(9.0))]), []);
    assert!(rig.last().deadline().is_some());
}

#[test]
fn no_value_is_written_before_every_program_has_spoken() {
    let mut rig = Rig::new(both(9.0));
    assert_eq!(rig.claim(3_000, &[(2, set(8.0))]), [(1.5, Lapse)]);
    assert_eq!(rig.equipment(), [1.5, 1.5]);
}

#[test]
fn a_first_write_waits_for_a_program_that_is_about_to_speak_unless_it_is_within_that_ones_failsafe() {
    for (value, expected) in [(8.0, vec![]), (1.0, vec![(1.0, Rule)])] {
        let mut rig = Rig::new(Plan::new(1, []));
        rig.deploy(Plan { beside: vec![plan("main", 2, 1.5)], ..plan("cap", 3, 9.0) });
        assert_eq!(rig.claim(600, &[(3, set(value))]), expected);
    }
}

#[test]
fn operators_are_told_the_plans_and_the_source_that_an_equal_value_now_has() {
    let mut rig = in_service(0.0);
    rig.deploy(Plan { beside: vec![main()], ..plan("cap", 3, 0.0) });
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (3, set(8.0))]), []);
    assert_eq!(limit(&mut rig).written.map(|it| (it.source, it.revision.0)), Some((Rule, 3)));
    rig.claim(3_000, &[(3, set(8.0))]);
    assert_eq!((limit(&mut rig).written.map(|it| it.source), rig.gateway.outputs_in_failsafe()), (Some(Lapse), 1));
}

#[test]
fn a_program_that_is_cut_off_claims_its_failsafe_whatever_the_other_gives() {
    let mut rig = in_service(9.0);
    assert_eq!(rig.claim(6_000, &[(2, set(8.0))]), [(1.5, Lapse)]);
    assert_eq!(rig.claim(1_000, &[(2, set(0.5))]), [(0.5, Rule)]);
}

#[test]
fn a_program_that_is_cut_off_never_lifts_the_others_tighter_claim_even_for_a_moment() {
    let mut rig = in_service(9.0);
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(0.5))]), [(0.5, Rule)]);
    assert_eq!(rig.claim(6_000, &[(2, set(0.5))]), []);
}

#[test]
fn a_write_expires_with_the_earliest_claim_though_that_has_lost() {
    let mut rig = in_service(1.0);
    rig.claim(200, &[(2, set(8.0))]);
    let last_answer = rig.now - TICK;
    rig.claim(1_000, &[(1, set(5.0))]);
    assert!(rig.gateway.in_force().all(|write| write.deadline() <= Some(last_answer + LEASE)));
    assert_eq!(rig.claim(2_000, &[(1, set(5.0))]), [(1.0, Lapse)]);
}

#[test]
fn a_failsafe_that_wins_is_written_without_the_tighter_one_showing_first() {
    let mut rig = in_service(0.0);
    assert_eq!(rig.claim(4_000, &[(2, set(8.0))]), [(1.5, Rule)]);
    assert_eq!(rig.equipment(), [1.5, 0.0]);
}

#[test]
fn an_abstention_leaves_the_output_to_the_others_and_if_all_abstain_it_fails_safe() {
    let mut rig = in_service(1.0);
    rig.impose(at_most(4.0));
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, abstention())]), [(4.0, Rule)]);
    assert_eq!(rig.claim(3_000, &[(1, abstention()), (2, abstention())]), [(1.0, Failsafe)]);
    rig.lift(1);
    assert_eq!(rig.claim(3_000, &[(1, abstention()), (2, abstention())]), []);
}

#[test]
fn a_program_comes_and_goes_with_no_failsafe_and_the_revision_never_falls() {
    let mut rig = Rig::new(main());
    assert_eq!(rig.claim(1_000, &[(1, set(5.0))]), [(5.0, Rule)]);
    rig.deploy(both(1.5));
    assert_eq!(rig.claim(2_400, &[(1, set(5.0))]), []);
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(3.0))]), [(3.0, Rule)]);

    rig.deploy(Plan { beside: vec![main()], ..Plan::new(3, []) });
    assert_eq!(rig.claim(3_000, &[(1, set(5.0)), (2, set(3.0))]), [(5.0, Rule)]);
    rig.restart(rig.disk.clone());
    assert_eq!(rig.claim(4_000, &[(1, set(6.0))]).pop(), Some((6.0, Rule)));
    assert_eq!(rig.last().revision.0, 3);
}

#[test]
fn a_new_program_that_never_answers_claims_its_failsafe_by_the_deadline() {
    let mut rig = Rig::new(main());
    rig.claim(1_000, &[(1, set(5.0))]);
    rig.deploy(both(1.0));
    assert_eq!(rig.claim(4_000, &[(1, set(5.0))]), [(1.0, Failsafe)]);
}

#[test]
fn one_program_is_loosened_only_once_anothers_earlier_change_is_in_force() {
    let mut rig = in_service(1.5);
    rig.deploy(Plan { beside: vec![plan("cap", 3, 1.5)], ..plan("main", 4, 1.5) });
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(8.0)), (4, set(7.0))]), []);
    assert_eq!(rig.claim(1_000, &[(3, set(2.0)), (4, set(7.0))]), [(2.0, Rule)]);
}

#[test]
fn two_programs_that_one_change_loosens_do_not_wait_for_each_other() {
    let mut rig = in_service(1.5);
    rig.deploy(Plan { beside: vec![plan("cap", 3, 1.5)], ..plan("main", 4, 1.5) });
    assert_eq!(rig.claim(400, &[(4, set(7.0)), (3, set(9.0))]), [(7.0, Rule)]);
}

#[test]
fn a_lift_waits_for_a_program_that_was_deployed_before_it() {
    let mut rig = Rig::new(main());
    rig.impose(at_most(0.0));
    rig.claim(1_000, &[(1, set(5.0))]);
    rig.deploy(both(1.5));
    rig.lift(1);
    assert_eq!(rig.claim(1_000, &[(1, set(5.0))]), []);
    rig.wait(ms(100));
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(3.0))]), [(3.0, Rule)]);
}

#[test]
fn a_program_that_leaves_before_it_has_spoken_bounds_the_others_until_they_are_on_plans_as_new() {
    let mut rig = Rig::new(Plan::new(1, []));
    rig.deploy(Plan { beside: vec![plan("main", 2, 9.0)], ..plan("cap", 3, 1.5) });
    assert_eq!(rig.claim(400, &[(2, set(8.0))]), []);
    rig.deploy(plan("main", 4, 9.0));
    assert_eq!(rig.claim(400, &[(2, set(8.0))]), []);
    assert_eq!(rig.claim(400, &[(4, set(1.0))]), [(1.0, Rule)]);
}

/// The new start has written nothing, since it has left a long lease to the device.
#[test]
fn a_removal_that_comes_ahead_of_an_override_loosens_no_failsafe_after_a_restart() {
    let timing = Timing::declared(ms(60_000), ms(2_000)).unwrap();
    let slow = |plan| Plan { timing, ..plan };
    let mut rig = Rig::new(Plan { beside: vec![slow(main())], ..slow(both(0.0)) });
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(8.0))]).pop(), Some((5.0, Rule)));
    rig.keepers.permits_left = 0;
    rig.reach_only(&[]);
    rig.restart(rig.disk.clone());
    rig.gateway.handle_own_timer(crate::host::device(), Some(OwnTimer::default()));
    rig.reach_only(&[0, 1, 2]);
    rig.wait(ms(3_000));
    assert_eq!(rig.written(), []);
    rig.name(&at_most(0.0));
    rig.deploy(slow(plan("main", 3, 1.5)));
    assert_eq!(rig.written(), [(0.0, Lapse)]);
}

#[test]
fn a_program_that_is_removed_holds_its_output_until_its_successor_claims_though_that_has_a_later_plan() {
    let mut rig = in_service(1.5);
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(3.0))]), [(3.0, Rule)]);
    rig.deploy(Plan { beside: vec![main()], ..plan("successor", 4, 1.5) });
    rig.deploy(Plan { beside: vec![main()], ..plan("successor", 5, 1.5) });
    assert_eq!(rig.claim(600, &[(1, set(5.0))]), []);
    assert_eq!(rig.claim(600, &[(1, set(5.0)), (5, set(4.0))]), [(4.0, Rule)]);
}

/// The other's plan of revision 3, which tightened it, has never come.
#[test]
fn one_program_is_not_loosened_ahead_of_anothers_later_plan_that_came_with_it() {
    let mut rig = in_service(1.5);
    rig.deploy(Plan { beside: vec![plan("main", 4, 1.5)], ..plan("cap", 5, 1.5) });
    assert_eq!(rig.claim(1_000, &[(1, set(5.0)), (2, set(8.0)), (4, set(7.0))]), []);
    assert_eq!(rig.claim(1_000, &[(5, set(2.0)), (4, set(7.0))]), [(2.0, Rule)]);
}

#[test]
fn one_program_is_loosened_without_waiting_for_a_plan_that_is_known_to_be_later() {
    let mut rig = in_service(1.5);
    rig.deploy(Plan { beside: vec![plan("cap", 2, 1.5)], ..plan("main", 3, 1.5) });
    rig.deploy(Plan { beside: vec![plan("main", 3, 1.5)], ..plan("cap", 4, 1.5) });
    assert_eq!(rig.claim(400, &[(2, set(8.0)), (3, set(7.0))]), [(7.0, Rule)]);
}
