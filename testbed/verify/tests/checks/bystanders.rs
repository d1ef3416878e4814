//! The check `bystanders`.

use poletop_plan::Revision;
use poletop_record::{Answer, FaultKind, Source, Write};
use poletop_scenario::Member;
use poletop_verify::verify;

use crate::fault;
use crate::honest::{Story, ms, number, operation};
use crate::omissions::make_levels_optional;

/// How often the check fails, if the lamp is in fail-safe for these milliseconds.
fn failures(spells: &[(u64, u64)], doctor: impl FnOnce(&mut Story)) -> u64 {
    let mut story = Story::new();
    let served = *story.last_write();
    for &(from, until) in spells {
        let lapse = Write { at: ms(from), source: Source::Lapse, value: number(1).negated(), ..served };
        story.writes().extend([lapse, Write { at: ms(until), ..served }]);
    }
    story.record.plant.field.areas = ["bus/a", "bus/b"].map(|it| (it.into(), vec!["s".into()])).into();
    doctor(&mut story);
    let verdict = verify(&story.finish());
    assert!(verdict.checked.bystanders > 0 && verdict.unchecked.bystanders == 0, "{verdict}");
    verdict.violations.bystanders
}

fn out(story: &mut Story, node: &str, from: u64, until: u64) {
    fault(story, from, FaultKind::Pause, node);
    fault(story, until, FaultKind::Resume, node);
}

/// A pole that is no keeper, in this area.
fn add_pole(story: &mut Story, name: &str, area: &str) {
    story.record.run.roster.0.push(Member { name: name.into(), area: area.into(), is_pole: true });
}

const LONG: &[(u64, u64)] = &[(6_000, 9_500)];

#[test]
fn with_no_cause_an_output_may_be_in_failsafe_for_under_two_seconds() {
    assert_eq!(failures(&[(6_000, 7_990)], |_| ()), 0);
    assert_eq!(failures(&[(6_000, 8_000)], |_| ()), 1);
    assert_eq!(failures(&[(6_000, 7_000), (7_100, 8_100)], |_| ()), 1, "it flaps");
    assert_eq!(failures(&[(6_000, 7_000), (9_000, 10_000)], |_| ()), 0);
    assert_eq!(failures(&[], |story| story.writes().clear()), 1, "it was never served");
}

#[test]
fn its_own_gateways_outage_is_a_cause_for_five_seconds_more() {
    let out_until = |until| {
        move |story: &mut Story| {
            make_levels_optional(story);
            out(story, "bus/a", 4_000, until);
        }
    };
    assert_eq!([4_510, 4_490].map(|until| failures(LONG, out_until(until))), [0, 1]);
}

#[test]
fn another_gateways_outage_is_a_cause_only_if_its_reading_is_required() {
    assert_eq!(failures(LONG, |story| out(story, "bus/b", 5_000, 9_000)), 0);
    assert_eq!(failures(LONG, |story| out(story, "bus/c", 5_000, 9_000)), 1);
    let optional = |story: &mut Story| {
        make_levels_optional(story);
        out(story, "bus/b", 5_000, 9_000);
    };
    assert_eq!(failures(LONG, optional), 1);
}

#[test]
fn a_silent_sensor_is_a_cause() {
    let silent_from = |round| {
        move |story: &mut Story| {
            *story.series("b") = Default::default();
            (1..round).for_each(|round| story.series("b").push(ms(200 * round), &[number(0), number(10)]));
        }
    };
    assert_eq!([25, 48].map(|round| failures(LONG, silent_from(round))), [0, 1]);
}

#[test]
fn two_controllers_of_its_area_are_a_cause_and_one_is_not_unless_it_is_the_only_one_in_reach() {
    let with_out = |poles: &'static [(&str, &str)]| {
        move |story: &mut Story| {
            for (name, area) in poles {
                add_pole(story, name, area);
                out(story, name, 5_000, 9_000);
            }
        }
    };
    assert_eq!(failures(LONG, with_out(&[("p", "s"), ("q", "s")])), 0);
    assert_eq!(failures(LONG, with_out(&[("p", "s")])), 1);
    assert_eq!(failures(LONG, with_out(&[("p", "far"), ("q", "far")])), 1);
    assert_eq!(failures(LONG, with_out(&[("p", "s"), ("q", "far")])), 1);
    let wired = |story: &mut Story| {
        with_out(&[("p", "s")])(story);
        story.record.plant.field.only_controller.insert("bus/a".into(), "p".into());
    };
    assert_eq!(failures(LONG, wired), 0);
}

#[test]
fn a_scope_that_spans_areas_may_need_controllers_of_any_two() {
    let with_out = |areas: [&'static str; 2]| {
        move |story: &mut Story| {
            make_levels_optional(story);
            story.record.plant.field.areas.insert("bus/b".into(), vec!["far".into()]);
            for (name, area) in ["p", "q"].into_iter().zip(areas) {
                add_pole(story, name, area);
                out(story, name, 5_000, 9_000);
            }
        }
    };
    assert_eq!([["s", "far"], ["far", "far"]].map(|areas| failures(LONG, with_out(areas))), [0, 1]);
}

#[test]
fn a_deploy_is_a_cause_and_a_fact_is_not() {
    let saving = |verb: &'static str| {
        move |story: &mut Story| {
            let mut save = operation("second", ms(5_900), Answer::Saved(Revision(2)));
            save.verb = verb.into();
            story.record.operator.push(save);
            story.record.revisions.insert(Revision(2), story.record.revisions[&Revision(1)].clone());
        }
    };
    assert_eq!(["deploy", "put"].map(|verb| failures(LONG, saving(verb))), [0, 1]);
}

#[test]
fn nothing_is_checked_in_a_run_that_is_void_for_its_plants_lag() {
    for (lag_ms, counts) in [(20, (1, 0)), (21, (0, 1))] {
        let mut story = Story::new();
        story.writes().clear();
        story.record.plant.totals.lag.add(std::time::Duration::from_millis(lag_ms), 1);
        let verdict = verify(&story.finish());
        assert_eq!((verdict.violations.bystanders, verdict.unchecked.bystanders), counts);
    }
}
