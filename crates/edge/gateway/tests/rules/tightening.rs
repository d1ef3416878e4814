//! What an answer may do if it lacks the optional readings of a gateway that is alive, or cannot prove its order.

use poletop_gateway::Source::{self, Failsafe, Rule};
use poletop_number::Number;
use poletop_plan::overrides::Stop;
use poletop_plan::{OutputKind, Take};
use poletop_protocol::timing::TICK;

use crate::host::{Plan, SURE, output};
use crate::rig::{Answer, Rig, ms, set};

fn taking(revision: u64, take: Option<Take>, failsafe: f64) -> Plan {
    Plan::new(
        revision,
        [output("limit", OutputKind::Leased { failsafe: Number::from_f64(failsafe), take, stop: Stop::Failsafe })],
    )
}

fn whole(value: f64) -> Answer {
    [set(value)].into()
}

fn dead(value: f64) -> Answer {
    Answer { missing: 1, is_partial: true, ..whole(value) }
}

fn living(value: f64) -> Answer {
    Answer { lacks_the_living: true, ..dead(value) }
}

/// Each is given for 4 s.
fn written(rig: &mut Rig, answers: impl IntoIterator<Item = Answer>) -> Vec<(f64, Source)> {
    for answer in answers {
        for _ in 0..20 {
            rig.answer(0, answer.clone());
            rig.wait(TICK);
        }
    }
    rig.written()
}

#[test]
fn it_tightens_an_output_that_has_a_take_and_renews_that_value() {
    for (take, failsafe, tighter) in [(Take::Min, 1.0, 2.0), (Take::Max, 9.0, 8.0)] {
        let mut rig = Rig::new(taking(1, Some(take), failsafe));
        assert_eq!(written(&mut rig, [whole(5.0), living(5.0), living(tighter)]), [(5.0, Rule), (tighter, Rule)]);
    }
}

#[test]
fn it_loosens_nothing_even_back_to_the_last_whole_value_or_from_the_failsafe() {
    let mut rig = Rig::new(taking(1, Some(Take::Min), 1.0));
    let answers = [whole(5.0), living(3.0), living(5.0), living(3.0), living(2.0), whole(5.0)];
    assert_eq!(written(&mut rig, answers), [(5.0, Rule), (3.0, Rule), (1.0, Failsafe), (5.0, Rule)]);
}

#[test]
fn it_tightens_a_failsafe_too() {
    let mut rig = Rig::new(taking(1, Some(Take::Min), 5.0));
    assert_eq!(written(&mut rig, [living(7.0), living(2.0)]).pop(), Some((2.0, Rule)));
}

/// Doing without that gateway may be what lifted a cut.
#[test]
fn it_keeps_no_value_that_was_computed_while_the_gateway_was_taken_for_dead() {
    for value in [5.0, 4.0] {
        let mut rig = Rig::new(taking(1, Some(Take::Min), 1.0));
        let answers = [whole(2.0), dead(5.0), living(value)];
        assert_eq!(written(&mut rig, answers), [(2.0, Rule), (5.0, Rule), (1.0, Failsafe)]);
    }
}

#[test]
fn a_new_plan_that_has_never_heard_a_living_gateway_gives_nothing_looser_than_the_old_ones_value() {
    for (value, expected) in
        [(0.5, (0.5, Rule)), (1.5, (1.5, Rule)), (2.0, (2.0, Rule)), (2.1, (1.0, Failsafe)), (11.0, (1.0, Failsafe))]
    {
        let mut rig = Rig::new(taking(1, Some(Take::Min), 1.0));
        written(&mut rig, [whole(2.0)]);
        rig.deploy(taking(2, Some(Take::Min), 1.0));
        for _ in 0..40 {
            rig.answer(0, Answer { revision: Some(1), ..whole(2.0) });
            rig.answer(0, living(value));
            rig.wait(TICK);
        }
        assert_eq!(rig.written(), [expected]);
    }
}

#[test]
fn nor_does_that_keep_a_value_which_the_old_plan_computed_without_the_gateway() {
    let mut rig = Rig::new(taking(1, Some(Take::Min), 1.0));
    written(&mut rig, [whole(2.0), dead(5.0)]);
    rig.deploy(taking(2, Some(Take::Min), 1.0));
    for _ in 0..40 {
        rig.answer(0, Answer { revision: Some(1), ..dead(5.0) });
        rig.answer(0, living(5.0));
        rig.wait(TICK);
    }
    assert_eq!(rig.written(), [(1.0, Failsafe)]);
}

#[test]
fn it_moves_no_output_that_has_no_take_or_is_declared_hold() {
    let mut rig = Rig::new(taking(1, None, 1.0));
    assert_eq!(written(&mut rig, [whole(5.0), living(2.0)]), [(5.0, Rule), (1.0, Failsafe)]);
    let mut rig = Rig::new(Plan::new(1, [output("tap", SURE)]));
    assert_eq!(written(&mut rig, [whole(5.0), living(2.0)]), [(5.0, Rule)]);
}

#[test]
fn an_answer_that_cannot_prove_its_order_renews_an_equal_value_and_does_not_even_tighten() {
    for (value, lasts) in [(3.0, true), (2.0, false)] {
        let mut rig = Rig::new(taking(1, Some(Take::Min), 1.0));
        written(&mut rig, [whole(5.0)]);
        rig.wait(ms(1_200));
        rig.answer(0, Answer { age: ms(1_200), ..whole(3.0) });
        rig.wait(ms(300));
        rig.answer(1, Answer { age: ms(400), route: 7, ..whole(value) });
        rig.wait(ms(1_000));
        assert_eq!(rig.last().source == Rule, lasts, "{:?}", rig.written());
        assert!(rig.written().iter().all(|&(value, _)| value != 2.0));
    }
}
