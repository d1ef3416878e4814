//! Each age comes from the program of the revision that computed the value.

use std::time::Duration;

use poletop_plan::Revision;
use poletop_protocol::Trace;
use poletop_record::{Answer, HistoryEntry, Series, Source, Write};

use crate::honest::{ROUNDS, Story, ms, number, operation, sampled};
use crate::{breaks, override_last};

fn declare(story: &mut Story, statements: &str, fresh: &str) {
    let text = &mut story.record.revisions.get_mut(&Revision(1)).unwrap().program.text;
    *text = format!("{statements} {}", text.replace("at bus.\n    output", &format!("at bus {fresh}.\n    output")));
}

/// Every lease lasts this much longer than the honest 1,990 ms, at the device and in the traces alike.
fn lengthen(story: &mut Story, millis: u64) {
    let longer = Duration::from_millis(millis);
    story.writes().iter_mut().for_each(|write| write.expires = write.expires + longer);
    for trace in &mut story.a {
        if let Trace::Served { expires, .. } = trace {
            *expires = *expires + longer;
        }
    }
}

/// Bus `b` reports only once, at 200 ms, and its gateway goes on offering that.
fn slow_down(story: &mut Story) {
    *story.series("b") = Series::default();
    story.series("b").push(ms(200), &[number(0), number(10)]);
    for trace in &mut story.b {
        if let Trace::Read { readings, .. } = trace {
            readings[0] = sampled(ms(200));
        }
    }
}

#[test]
fn a_setpoint_may_last_for_its_declared_lease_and_no_longer() {
    let leased = |statements, millis| {
        move |story: &mut Story| {
            declare(story, statements, "");
            lengthen(story, millis);
        }
    };
    breaks(&[], leased("lease 10 s.", 8_010));
    breaks(&["stale"], leased("lease 10 s.", 8_011));
    breaks(&["stale"], leased("", 11));
}

#[test]
fn a_setpoint_may_rest_on_a_slow_reading_until_its_declared_age_and_no_longer() {
    let slow = |fresh| {
        move |story: &mut Story| {
            declare(story, "", fresh);
            slow_down(story);
        }
    };
    // The last lease ends 11.79 s after that reading.
    assert_eq!(breaks(&[], slow("fresh 12 s")).checked.convergence, 1);
    breaks(&["stale"], slow("fresh 11 s"));
}

#[test]
fn a_long_fresh_does_not_lengthen_the_lease() {
    let verdict = breaks(&["stale"], |story| {
        declare(story, "", "fresh 1 min");
        lengthen(story, 100);
    });
    assert!(verdict.to_string().contains("longer than its program's lease"), "{verdict}");
}

#[test]
fn a_slow_reading_is_owed_its_setpoint_for_as_long_as_it_is_fresh() {
    breaks(&["convergence", "bystanders"], |story| {
        declare(story, "", "fresh 1 min");
        slow_down(story);
        override_last(story, 6_000, Source::Failsafe, number(1).negated());
    });
}

#[test]
fn a_later_programs_lease_excuses_no_earlier_value() {
    breaks(&["stale"], |story| {
        let mut later = story.record.revisions[&Revision(1)].clone();
        later.program.text.push_str("lease 10 s.");
        story.record.revisions.insert(Revision(2), later);
        story.record.operator.push(operation("second", ms(200 * ROUNDS), Answer::Saved(Revision(2))));
        story
            .record
            .run
            .history
            .as_mut()
            .unwrap()
            .push(HistoryEntry { revision: Revision(2), request: "second".into() });
        lengthen(story, 100);
    });
}

#[test]
fn convergence_is_allowed_as_much_longer_as_the_lease_is() {
    // The deploy was answered at 100 ms, and the last value lands late.
    let late = |statements, millis| {
        move |story: &mut Story| {
            declare(story, statements, "");
            lengthen(story, 3_000);
            story.writes()[3].expires = ms(200 * 4 + 4_990);
            *story.last_write() = Write { at: ms(millis), ..*story.last_write() };
        }
    };
    let convergence = |doctor: &dyn Fn(&mut Story)| {
        let mut story = Story::new();
        doctor(&mut story);
        poletop_verify::verify(&story.finish()).violations.convergence
    };
    assert_eq!([8_090, 8_110].map(|millis| convergence(&late("lease 5 s.", millis))), [0, 1]);
}
