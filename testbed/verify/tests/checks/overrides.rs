//! An override excuses only what it can have caused.

use poletop_plan::Revision;
use poletop_protocol::Trace;
use poletop_record::{Answer, HistoryEntry, OverrideRequest, Source, Write};
use poletop_scenario::{Override, Overriding};

use crate::breaks;
use crate::honest::{Story, ms, operation};

fn ask(story: &mut Story, millis: u64, request: &str, asked: Overriding) {
    let operation = operation(request, ms(millis), Answer::Saved(Revision(1)));
    story.record.run.history.as_mut().unwrap().push(HistoryEntry { revision: Revision(1), request: request.into() });
    story.record.run.overrides.push(OverrideRequest { operation, asked });
}

/// It is asked for at the start, and the lamp has confirmed it by the given time.
pub fn cap(story: &mut Story, most: i64, confirmed_ms: u64) {
    let (name, output) = ("cap".into(), "glow".into());
    let mut terms =
        Override { name, output, allowed: Default::default(), on: vec!["lamp/l".parse().unwrap()], for_s: None };
    terms.allowed.at_most = Some(most.to_string().parse().unwrap());
    ask(story, 0, "capping", Overriding::Override(terms));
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
