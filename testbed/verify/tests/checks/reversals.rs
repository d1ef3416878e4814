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

#[test]
fn a_value_that_the_device_never_had_may_not_come_on_older_readings_either() {
    breaks(&["reversal"], |story| {
        go_back(story);
        story.writes().remove(3);
        story.a.remove(8);
    });
}
