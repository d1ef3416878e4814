//! What an operator is told of a command that is held back, and of the claim in force.

use poletop_number::Number;
use poletop_plan::{Command, Revision};
use poletop_protocol::Reason;
use poletop_protocol::history::{Cursor, Pace, Period};
use poletop_protocol::message::{Message, encode};
use poletop_protocol::report::{OutputReport, Query, Report};
use poletop_protocol::timing::TICK;

use crate::host::{Plan, device, leased};
use crate::leases::{long_limited_to, under};
use crate::rig::{Answer, LEASE, Rig, START, ms, set};

pub fn ask(rig: &mut Rig, history: Option<(Pace, Cursor)>) -> Report {
    rig.say(0, Message::Question(encode(&Query { number: 1, wants_answers: true, steps: Vec::new(), history })));
    postcard::from_bytes::<(u64, Report)>(&rig.hosts[0].replies.pop().unwrap()).unwrap().1
}

pub fn limit(rig: &mut Rig) -> OutputReport {
    ask(rig, None).output("limit", &device().id).unwrap().clone()
}

pub fn held_back(rig: &mut Rig) -> Option<(Option<Command>, Reason)> {
    limit(rig).held_back.map(|it| (it.command, it.reason))
}

#[test]
fn an_output_in_service_shows_its_claim_and_holds_nothing_back() {
    let mut rig = long_limited_to(4.0);
    rig.answer(1, Answer { age: ms(500), ..[set(3.0)].into() });
    let report = limit(&mut rig);
    let claim = &report.claims[0];
    assert_eq!((claim.value, claim.failsafe), (Some(Number::from_f64(3.0)), Number::from_f64(1.5)));
    assert_eq!((&*claim.host, claim.revision, report.held_back), ("second", Revision(1), None));
    assert!((1_450..1_500).contains(&claim.left_ms), "{claim:?}");
}

#[test]
fn a_start_says_that_it_is_silent_and_then_that_it_has_no_permit() {
    let mut rig = long_limited_to(4.0);
    rig.keepers.has_leader = false;
    rig.restart(rig.disk.clone());
    for (wait, reason) in [(TICK, Reason::Starting), (START, Reason::NoPermit)] {
        rig.wait(wait);
        rig.answer(0, [set(4.0)]);
        assert_eq!(held_back(&mut rig), Some((Some(set(4.0)), reason)));
    }
    rig.keepers.has_leader = true;
    rig.wait(ms(600));
    rig.answer(0, [set(4.0)]);
    assert_eq!((held_back(&mut rig), rig.last().value), (None, Number::from_f64(4.0)));
}

#[test]
fn the_answer_in_force_does_not_hide_why_a_later_one_is_refused() {
    let mut rig = long_limited_to(4.0);
    rig.answer(0, Answer { age: ms(300), ..[set(3.0)].into() });
    rig.answer(1, Answer { age: ms(200), route: 7, ..[set(5.0)].into() });
    rig.wait(TICK);
    assert_eq!(held_back(&mut rig), Some((Some(set(5.0)), Reason::OutOfOrder)));
    rig.answer(0, [set(3.0)]);
    assert_eq!(held_back(&mut rig), None);
}

#[test]
fn a_failsafe_for_want_of_a_gateway_waits_for_that_until_the_lease_ends() {
    let mut rig = long_limited_to(4.0);
    rig.wait(ms(1_260));
    rig.answer(0, Answer { missing: 1, ..[Command::Failsafe].into() });
    assert_eq!(held_back(&mut rig), Some((Some(Command::Failsafe), Reason::AwaitsAGateway)));
    rig.wait(TICK);
    assert_eq!((held_back(&mut rig), rig.last().value), (None, Number::from_f64(1.5)));
}

#[test]
fn a_value_that_lacks_a_living_gateway_is_shown_until_its_answer_is_too_old_to_matter() {
    let mut rig = long_limited_to(4.0);
    for _ in 0..15 {
        rig.wait(TICK);
        rig.answer(0, Answer { missing: 1, is_partial: true, lacks_the_living: true, ..[set(9.0)].into() });
    }
    assert_eq!(held_back(&mut rig), Some((Some(set(9.0)), Reason::LacksTheLiving)));
    rig.wait(LEASE);
    assert_eq!(held_back(&mut rig), None);
}

#[test]
fn a_new_plan_that_waits_says_why_and_the_old_one_that_is_then_refused_says_nothing() {
    let mut rig = long_limited_to(4.0);
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.answer(0, under(2, 5.0, 3));
    assert_eq!(held_back(&mut rig), Some((Some(set(5.0)), Reason::FullerPlan)));
    rig.answer(0, under(2, 5.0, 0));
    rig.answer(0, under(1, 4.0, 0));
    assert_eq!((held_back(&mut rig), rig.last().revision), (None, Revision(2)));
}

#[test]
fn answers_that_all_come_too_late_are_not_taken_for_silence() {
    let mut rig = long_limited_to(4.0);
    rig.wait(2 * LEASE);
    rig.answer(0, Answer { age: LEASE - ms(100), ..[set(4.0)].into() });
    assert_eq!(held_back(&mut rig), Some((Some(set(4.0)), Reason::TooLate)));
}

#[test]
fn the_history_has_the_reason_for_a_failsafe_that_a_wait_has_caused() {
    let mut rig = long_limited_to(4.0);
    let pace = |rig: &Rig| Some((Pace { unix_ms: rig.now.0 / 1_000, period_s: 10 }, Cursor::default()));
    let question = pace(&rig);
    ask(&mut rig, question);
    rig.hosts.iter_mut().for_each(|host| host.reply_to_a_question = |_| None);
    rig.wait(2 * LEASE);
    for _ in 0..100 {
        rig.answer(0, Answer { missing: 1, is_partial: true, lacks_the_living: true, ..[set(9.0)].into() });
        rig.wait(TICK);
    }
    let question = pace(&rig);
    let page = ask(&mut rig, question).history.unwrap();
    let period = Period::decode(&page.periods[1]).unwrap();
    let reasons = Vec::from_iter(period.held_back.into_iter().map(|it| (it.because, it.outputs)));
    assert_eq!(reasons, [(Reason::LacksTheLiving.to_string(), [0].into())]);
}

#[test]
fn the_history_weighs_each_value_of_an_output_by_how_long_it_stood() {
    let mut rig = long_limited_to(4.0);
    let began_ms = rig.now.0 / 1_000;
    let pace = |rig: &Rig| Some((Pace { unix_ms: rig.now.0 / 1_000 - began_ms, period_s: 10 }, Cursor::default()));
    let question = pace(&rig);
    ask(&mut rig, question);
    // The second period has 2 s of the first value, and ends amid the other.
    for tick in 0..130 {
        rig.answer(0, [set(if tick < 60 { 4.0 } else { 2.0 })]);
        rig.wait(TICK);
    }
    let question = pace(&rig);
    let page = ask(&mut rig, question).history.unwrap();
    let mut periods = page.periods.iter().map(|bytes| Period::decode(bytes).unwrap());
    let period = periods.find(|it| (it.began_ms - began_ms - 10_000).abs() < 200).unwrap();
    let (values, time_ms) = (period.outputs[0].values, period.outputs[0].ms.iter().sum::<u32>());
    assert_eq!(([values.least, values.most].map(Number::to_f64), time_ms), ([2.0, 4.0], period.length_ms));
    assert!((values.mean.to_f64() - 2.4).abs() < 0.05, "{values:?}");
}
