//! The check `in_force`.

use std::time::Duration;

use poletop_plan::Revision;
use poletop_record::{Answer, FaultKind, HistoryEntry, Operation, OverrideRequest, Saved, Source, Write};
use poletop_scenario::{Override, Overriding};
use poletop_verify::verify;

use crate::fault;
use crate::honest::{Story, ms, operation};

/// This edit of the program is acknowledged at 2.1 s, and the lamp stays on the first revision until the end, at 10.1 s.
fn ignoring(from: &str, to: &str) -> Story {
    let mut story = Story::new();
    let mut saved = story.record.revisions[&Revision(1)].clone();
    saved.program.text = saved.program.text.replace(from, to);
    save(&mut story, 2, 2_000, saved);
    story
}

/// It is acknowledged 100 ms after it is sent.
fn save(story: &mut Story, revision: u64, sent: u64, saved: Saved) {
    let (request, revision) = (revision.to_string(), Revision(revision));
    story.record.revisions.insert(revision, saved);
    story.record.operator.push(operation(&request, ms(sent), Answer::Saved(revision)));
    story.record.run.history.as_mut().unwrap().push(HistoryEntry { revision, request });
}

fn ignoring_a_stop() -> Story {
    ignoring("glow(L, X) if", "glow(L, X - X) if")
}

#[test]
fn a_device_may_stay_on_an_old_revision_only_if_the_change_does_not_concern_it() {
    assert_eq!(verify(&ignoring("total", "all").finish()).violations.in_force, 0);
    let mut record = ignoring_a_stop().finish();
    assert_eq!(verify(&record).violations.in_force, 1);
    (record.traces, record.plant.traces) = (Vec::new(), Vec::new());
    assert_eq!(verify(&record).violations.in_force, 1);
    let times = verify(&record).times_in_force;
    assert_eq!(Vec::from_iter(times.iter().map(|it| (&*it.device, it.took))), [("l", Duration::from_secs(8))]);
}

#[test]
fn only_an_outage_that_was_in_the_way_excuses_that_and_only_while_it_lasted() {
    for (node, until, violations) in [("bus/b", 9_000, 1), ("bus/a", 6_000, 0), ("bus/a", 4_000, 1), ("head", 4_000, 0)]
    {
        let mut story = ignoring_a_stop();
        fault(&mut story, 1_000, FaultKind::Partition, node);
        fault(&mut story, until, FaultKind::Heal, node);
        assert_eq!(verify(&story.finish()).violations.in_force, violations, "{node} until {until}");
    }
}

#[test]
fn a_poles_outage_is_in_the_way_only_of_a_gateway_that_can_reach_no_other_controller() {
    for (wired, until, violations) in [("bus/a", 6_000, 0), ("bus/a", 4_000, 1), ("bus/b", 6_000, 1)] {
        let mut story = ignoring_a_stop();
        story.record.plant.field.only_controller.insert(wired.into(), "lone".into());
        fault(&mut story, 1_000, FaultKind::Pause, "lone");
        fault(&mut story, until, FaultKind::Resume, "lone");
        assert_eq!(verify(&story.finish()).violations.in_force, violations, "{wired} until {until}");
    }
}

/// The violations if the lamp is written under the first revision at 8 s.
fn written_again_amid_a_lift(mut story: Story, output: &str, lifted: u64, source: Source) -> u64 {
    story.last_write().expires = ms(3_000);
    let again = Write { at: ms(8_000), version: 6, source, expires: ms(9_900), ..*story.last_write() };
    story.writes().push(again);
    let terms = Override { name: "work".into(), output: output.into(), on: vec!["lamp/l".into()], ..Override::stop() };
    for (sent, asked) in [(500, Overriding::Override(terms)), (lifted, Overriding::Lift { name: "work".into() })] {
        let operation =
            Operation { verb: "override".into(), ..operation("work", ms(sent), Answer::Saved(Revision(1))) };
        story.record.run.overrides.push(OverrideRequest { operation, asked });
    }
    let mut record = story.finish();
    (record.traces, record.plant.traces) = (Vec::new(), Vec::new());
    verify(&record).violations.in_force
}

#[test]
fn an_old_failsafe_may_be_written_again_only_as_an_override_changes_on_an_output_that_is_leased_no_more() {
    let dropping: fn() -> Story = || ignoring("glow", "shine");
    let cases = [
        (dropping, "glow", 7_900, Source::Failsafe, 0),
        (dropping, "glow", 7_900, Source::Rule, 1),
        (dropping, "glow", 1_000, Source::Failsafe, 1),
        (dropping, "shine", 7_900, Source::Failsafe, 1),
        (ignoring_a_stop, "glow", 7_900, Source::Failsafe, 1),
    ];
    for (case, (story, output, lifted, source, violations)) in cases.into_iter().enumerate() {
        assert_eq!(written_again_amid_a_lift(story(), output, lifted, source), violations, "case {case}");
    }
}

#[test]
fn a_change_that_leases_the_output_again_ends_that_excuse_once_it_is_due() {
    let violations = |restored| {
        let mut story = ignoring("glow", "shine");
        let first = story.record.revisions[&Revision(1)].clone();
        save(&mut story, 3, restored, first);
        written_again_amid_a_lift(story, "glow", 7_900, Source::Failsafe)
    };
    assert_eq!(violations(2_950), 0);
    assert_ne!(violations(2_850), 0);
}
