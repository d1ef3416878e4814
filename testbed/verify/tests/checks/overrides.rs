//! An override excuses only what it can have caused.

use poletop_plan::{Command, Revision};
use poletop_protocol::Trace;
use poletop_record::{Answer, HistoryEntry, OverrideRequest, Promises, Source, Write};
use poletop_scenario::{Override, Overriding};

use crate::breaks;
use crate::honest::{Story, ms, number, operation};

fn ask(story: &mut Story, millis: u64, request: &str, asked: Overriding) {
    let operation = operation(request, ms(millis), Answer::Saved(Revision(1)));
    story.record.run.history.as_mut().unwrap().push(HistoryEntry { revision: Revision(1), request: request.into() });
    story.record.run.overrides.push(OverrideRequest { operation, asked });
}

/// It is asked for at the start, and the lamp has confirmed it by the given time.
pub fn cap(story: &mut Story, most: i64, confirmed_ms: u64) {
    cap_from(story, 0, most, confirmed_ms);
}

fn cap_from(story: &mut Story, asked_ms: u64, most: i64, confirmed_ms: u64) {
    let (name, output) = ("cap".into(), "glow".into());
    let mut terms =
        Override { name, output, allowed: Default::default(), on: vec!["lamp/l".parse().unwrap()], for_s: None };
    terms.allowed.at_most = Some(most.to_string().parse().unwrap());
    ask(story, asked_ms, "capping", Overriding::Override(terms));
    story.record.plant.obedience.confirmed.insert("capping".into(), [("l".into(), ms(confirmed_ms))].into());
}

fn lift(story: &mut Story, millis: u64) {
    ask(story, millis, "lifting", Overriding::Lift { name: "cap".into() });
}

/// The lamp is written its last value again, on the answer of this round.
fn repeat(story: &mut Story, round: u64) {
    for trace in &mut story.a[2 * round as usize..] {
        if let Trace::Served { outputs, .. } = trace {
            outputs[0].1 += 1;
        }
    }
    let last = *story.last_write();
    story.last_write().expires = ms(200 * (round - 1) + 1990);
    story.writes().push(Write { at: ms(200 * round + 60), version: last.version + 1, ..last });
}

#[test]
fn a_value_may_be_written_again_only_with_another_reversion_value() {
    let repeated = |rounds: &'static [u64], has_another_reversion: bool| {
        move |story: &mut Story| {
            cap(story, 99, 150);
            lift(story, 2000);
            for &round in rounds {
                repeat(story, round);
                let write = ("glow".into(), "l".into(), story.last_write().version);
                story.record.plant.obedience.reversions.extend(has_another_reversion.then_some(write));
            }
        }
    };
    breaks(&[], repeated(&[11], true));
    for (rounds, has_another_reversion) in [(&[11][..], false), (&[8], true), (&[11, 12], true), (&[40], true)] {
        breaks(&["duplicate"], repeated(rounds, has_another_reversion));
    }
}

/// The lamp falls back just before the answer of this round.
fn lapse(story: &mut Story, value: i64, millis: u64, round: u64) {
    let lapse = Write {
        at: ms(millis),
        source: Source::Lapse,
        value: value.to_string().parse().unwrap(),
        ..*story.last_write()
    };
    repeat(story, round);
    story.writes().insert(5, lapse);
}

#[test]
fn a_lifted_override_bounds_no_failsafe_once_the_lift_must_have_come() {
    let at_its_bound = |round| {
        move |story: &mut Story| {
            cap(story, -5, 150);
            lift(story, 150);
            lapse(story, -5, 200 * round, round);
        }
    };
    breaks(&[], at_its_bound(10));
    breaks(&["convergence", "stale"], at_its_bound(40));
}

#[test]
fn an_old_disk_may_undo_an_override_only_until_that_must_have_come_again() {
    let undone_until = |round| {
        let mut story = Story::new();
        cap(&mut story, 99, 150);
        lapse(&mut story, 100, 2000, round);
        story.record.plant.obedience.forgetful_failsafes.push(("glow".into(), "l".into(), ms(2000)));
        poletop_verify::verify(&story.finish()).violations.overrides
    };
    assert_eq!([30, 40].map(undone_until), [0, 1]);
}

#[test]
fn an_old_disk_may_write_what_its_program_says_of_a_stop_and_only_after_a_stop() {
    let stale = |(value, is_stopped)| {
        let mut story = Story::new();
        let program = &mut story.record.revisions.values_mut().next().unwrap().program;
        program.text = program.text.replace("number) at lamp.", "number) at lamp stop 0.");
        if is_stopped {
            ask(&mut story, 1900, "stopping", Overriding::Override(Override::stop()));
        }
        lapse(&mut story, value, 2000, 12);
        story.record.plant.obedience.forgetful_failsafes.push(("glow".into(), "l".into(), ms(2000)));
        poletop_verify::verify(&story.finish()).violations.stale
    };
    assert_eq!([(0, true), (0, false), (3, true)].map(stale), [0, 1, 1]);
}

#[test]
fn only_a_stop_in_force_may_hold_a_device_above_an_override_and_only_at_its_declared_value() {
    let violations = |(stop, is_stopped, is_lifted): (&str, bool, bool)| {
        let mut story = Story::new();
        let program = &mut story.record.revisions.values_mut().next().unwrap().program;
        program.text = program.text.replace("number) at lamp.", &format!("number) at lamp stop {stop}."));
        cap(&mut story, 3, 1_000);
        let held = Write { at: ms(900), source: Source::Lapse, value: number(4), ..*story.last_write() };
        *story.writes() = vec![held];
        if is_stopped {
            ask(&mut story, 500, "stopping", Overriding::Override(Override::stop()));
        }
        if is_lifted {
            ask(&mut story, 1_500, "lifting", Overriding::Lift { name: Override::stop().name });
        }
        let verdict = poletop_verify::verify(&story.finish());
        verdict.examples.iter().filter(|it| it.to_string().contains("in spite of the override cap")).count()
    };
    let cases = [("4", true, false), ("4", false, false), ("4", true, true), ("5", true, false)];
    assert_eq!(cases.map(violations), [0, 1, 1, 1]);
}

/// From this round on the rules give 16, and the gateway only renews the 15 that the lamp has.
fn renew_with_more(story: &mut Story, from: u64) {
    story.resample("a", |round| if round < from { round.min(5) } else { 6 });
    for trace in &mut story.a[2 * from as usize..] {
        if let Trace::Served { outputs, .. } = trace {
            outputs[0].2 = Command::Set(number(16));
        }
    }
}

#[test]
fn a_greater_value_renews_a_write_only_under_an_override_that_bounds_it_to_that() {
    let violations = |from, most, asked, lifted: Option<u64>| {
        let mut story = Story::new();
        renew_with_more(&mut story, from);
        cap_from(&mut story, asked, most, asked + 150);
        lifted.into_iter().for_each(|at| lift(&mut story, at));
        poletop_verify::verify(&story.finish()).violations
    };
    assert_eq!(violations(30, 15, 2_000, None), Promises::default());
    for (why, violations) in [
        ("another bound", violations(30, 16, 2_000, None)),
        ("lifted long before", violations(45, 15, 2_000, Some(2_500))),
        ("asked for after the lease", violations(30, 15, 12_000, None)),
    ] {
        assert_ne!(violations.stale, 0, "{why}");
    }
    for (why, violations) in [
        ("asked for long after the first renewal", violations(30, 15, 9_000, None)),
        ("lifted long before the last", violations(15, 15, 2_000, Some(2_500))),
        ("asked for after the write", violations(5, 15, 1_100, None)),
    ] {
        assert_ne!(violations.stale + violations.phantom, 0, "{why}");
    }
}

/// The lamp's output is called `limit`, and is left at 3 from second 2, perhaps by a deploy that drops it. A stop is saved at second 3.
fn stopped(story: &mut Story, is_dropped: bool, obeyed_ms: Option<u64>) -> u64 {
    let first = story.record.revisions.get_mut(&Revision(1)).unwrap();
    let mut second = first.clone();
    first.program.text = first.program.text.replace("glow", "limit");
    second.program.text = if is_dropped { second.program.text } else { first.program.text.clone() };
    story.record.revisions.insert(Revision(2), second);
    story.record.operator.push(operation("second", ms(1_500), Answer::Saved(Revision(2))));
    let left = Write { at: ms(2_000), source: Source::Lapse, value: number(3), ..*story.last_write() };
    let writes = [left].into_iter().chain(obeyed_ms.map(|at| Write { at: ms(at), value: number(0), ..left }));
    story.record.plant.writes = [("limit".into(), [("l".into(), writes.collect())].into())].into();
    ask(story, 3_000, "stopping", Overriding::Override(Override::stop()));
    poletop_verify::verify(&story.record).violations.overrides
}

#[test]
fn a_stop_must_reach_a_device_whose_output_has_been_dropped() {
    for is_dropped in [false, true] {
        let missed = [Some(8_050), Some(8_150), None].map(|at| stopped(&mut Story::new(), is_dropped, at));
        assert_eq!(missed, [0, 1, 1], "{is_dropped}");
    }
}

#[test]
fn an_override_must_reach_a_device_that_moves_before_confirming_it() {
    let missed = |end_ms| {
        let mut story = Story::new();
        cap(&mut story, 3, 0);
        story.record.plant.obedience.confirmed.clear();
        crate::second_edition::move_the_lamp(&mut story, 200);
        story.record.run.end = ms(end_ms);
        poletop_verify::verify(&story.finish()).violations.overrides
    };
    assert_eq!([10_250, 10_350].map(missed), [0, 1]);
}
