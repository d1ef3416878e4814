//! The check `reversal`.

use poletop_plan::Command;
use poletop_protocol::Trace;
use poletop_record::Write;

use crate::breaks;
use crate::honest::{Story, instant, ms, number, remote};

/// Just after the lamp has gone from 14 to 15, it is given the answer of the round before, and then that of this round again.
fn go_back(story: &mut Story) {
    let fifth = story.writes().pop().unwrap();
    story.writes().push(Write { expires: ms(2_990), ..fifth });
    for trace in &mut story.a[11..] {
        if let Trace::Served { outputs, .. } = trace {
            outputs[0].1 = 7;
        }
    }
    let served = |round: u64, version| Trace::Served {
        part: 0,
        host: poletop_plan::NodeId::of("pole"),
        answer: remote("pole", 2 * round + 1),
        expires: instant(ms(200 * round + 1_990)),
        outputs: vec![(0, version, Command::Set(number(10 + round)))],
    };
    story.a.splice(11..11, [served(4, 6), served(5, 7)]);
    story.writes().push(Write { at: ms(1_070), version: 6, value: number(14), expires: ms(2_790), ..fifth });
    story.writes().push(Write { at: ms(1_080), version: 7, ..fifth });
}

#[test]
fn a_value_may_come_back_on_newer_readings_but_not_on_older_ones() {
    let verdict = breaks(&["reversal"], go_back);
    assert_eq!((verdict.checked.reversal, verdict.violations.reversal), (6, 1));
    assert!(verdict.examples[0].what.starts_with("glow(l) was set to 15.000000 at 1.06"), "{verdict}");
}

#[test]
fn an_override_that_bounds_neither_value_excuses_nothing() {
    breaks(&["reversal"], |story| {
        go_back(story);
        crate::overrides::cap(story, 99, 150);
    });
}

/// Bus `a` reads 1, 2, 2, 4 and 1, and the lamp is given the answers of the rounds 1, 2, 5 and 3.
#[test]
fn an_override_that_is_on_its_way_does_not_put_a_write_down_to_an_answer_that_was_replaced() {
    let mut story = Story::new();
    *story.series("a") = Default::default();
    for (round, level) in (1..).zip([1, 2, 2, 4, 1]) {
        story.series("a").push(ms(200 * round), &[number(0), number(level)]);
    }
    story.a.truncate(11);
    story.a.retain(|trace| !matches!(trace, Trace::Served { .. }));
    let first = std::mem::take(story.writes())[0];
    for (version, (round, value, at)) in (1..).zip([(1, 11, 260), (2, 12, 460), (5, 11, 1_060), (3, 12, 1_070)]) {
        let (value, expires) = (number(value), ms(200 * round + 1_990));
        let (answer, outputs) = (remote("pole", 2 * round + 1), vec![(0, version, Command::Set(value))]);
        story.a.push(Trace::Served { part: 0, host: first.controller, answer, expires: instant(expires), outputs });
        story.writes().push(Write { at: ms(at), version, value, expires, ..first });
    }
    crate::overrides::cap(&mut story, 99, 2_000);
    story.record.run.end = ms(1_100);
    crate::story_breaks(story, &["reversal"], |_| {});
}

#[test]
fn a_value_that_the_device_never_had_may_not_come_on_older_readings_either() {
    breaks(&["reversal"], |story| {
        go_back(story);
        story.writes().remove(3);
        story.a.remove(8);
    });
}
