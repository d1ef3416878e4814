//! The check `schedules`.

use poletop_plan::Revision;
use poletop_record::{Answer, FaultKind, RowSpell, RowTurn, ScheduleRequest, Source, Watch, Write};
use poletop_verify::verify;

use crate::fault;
use crate::honest::{Story, ms, number, operation};

/// A row for bus `a` is acknowledged at 2.1 s, and its gateway has none until the end, at 10.1 s.
fn ignoring_a_row() -> Story {
    let mut story = Story::new();
    let text = "bus,from,until,x\na,1970-01-01T00:00Z,1970-01-02T00:00Z,3\n".into();
    story.record.operator.push(operation("rows", ms(2_000), Answer::Saved(Revision(2))));
    story.record.run.schedules.push(ScheduleRequest { request: "rows".into(), relation: "level".into(), text });
    let rows = &mut story.record.plant.obedience.rows;
    rows.calendar.extend((0..=10).map(|second| (second as i64, ms(1_000 * second))));
    rows.watches.push(Watch {
        schedule: "level".into(),
        device: "a".into(),
        columns: ["x".into()].into(),
        gateway: "bus/a".into(),
        started: ms(0),
        spells: vec![RowSpell { from: ms(0), to: story.record.run.end, values: None, is_controlled: true }],
    });
    story
}

#[test]
fn a_poles_outage_excuses_a_late_row_only_at_a_gateway_that_can_reach_no_other_controller() {
    for (wired, paused, until, violations) in [
        ("bus/a", "lone", 5_200, 0),
        ("bus/a", "lone", 5_000, 1),
        ("bus/a", "another", 5_200, 1),
        ("bus/b", "lone", 5_200, 1),
    ] {
        let mut story = ignoring_a_row();
        story.record.plant.field.only_controller.insert(wired.into(), "lone".into());
        fault(&mut story, 1_000, FaultKind::Pause, paused);
        fault(&mut story, until, FaultKind::Resume, paused);
        assert_eq!(verify(&story.finish()).violations.schedules, violations, "{wired}, {paused} until {until}");
    }
}

/// The lamp's row goes from 3 to 7 at second 9, and its fail-safe is the row.
#[test]
fn a_failsafe_may_follow_either_row_only_in_the_instant_that_they_change() {
    for (lapsed_us, value, is_right) in [(0, 3, true), (0, 7, true), (0, 5, false), (1, 3, false), (1, 7, true)] {
        let mut story = Story::new();
        let program = &mut story.record.revisions.get_mut(&Revision(1)).unwrap().program;
        program.text = program.text.replace("number) at lamp.", "number) at lamp take min.").replace("-1", "99");
        program.text += "schedule most(lamp; x: number) at lamp optional. glow(L, X) if most(L, X).";
        story.record.plant.obedience.rows.turns = Vec::from([(0, 3), (9_000, 7)].map(|(from, row)| RowTurn {
            schedule: "most".into(),
            device: "l".into(),
            start: ("bus/a".into(), ms(0)),
            from: ms(from),
            to: ms(from + 9_000),
            values: Some(vec![number(row)]),
        }));
        let at = poletop_record::Time(ms(9_000).0 + lapsed_us);
        let lapse = Write { at, source: Source::Lapse, value: number(value), ..*story.last_write() };
        story.writes().push(lapse);
        assert_eq!(verify(&story.finish()).violations.stale == 0, is_right, "{value} after {lapsed_us} us");
    }
}
