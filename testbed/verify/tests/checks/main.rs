//! Each check passes an honest record, and fails one that has been doctored to break its promise.

mod ages;
mod bystanders;
mod changes;
mod honest;
mod omissions;
mod overrides;
mod reversals;
mod schedules;
mod second_edition;

use std::time::Duration;

use poletop_language::Number;
use poletop_plan::{Command, NodeId, Revision};
use poletop_protocol::{Reading, Remote, Trace};
use poletop_record::{Answer, Fault, FaultKind, HistoryEntry, InputRecord, Promises, Source, Write};
use poletop_scenario::{Burst, Conditions};
use poletop_verify::{Verdict, verify};

use honest::{ROUNDS, Story, ms, number, operation, sampled};

/// Asserts that exactly these checks fail.
#[track_caller]
fn breaks(expected: &[&str], doctor: impl FnOnce(&mut Story)) -> Verdict {
    story_breaks(Story::new(), expected, doctor)
}

#[track_caller]
fn story_breaks(mut story: Story, expected: &[&str], doctor: impl FnOnce(&mut Story)) -> Verdict {
    doctor(&mut story);
    let verdict = verify(&story.finish());
    let broken = verdict.violations.named().into_iter().filter(|&(_, count)| count > 0);
    assert_eq!(broken.map(|(check, _)| check).collect::<Vec<_>>(), expected, "{verdict}");
    verdict
}

fn fault(story: &mut Story, millis: u64, kind: FaultKind, controller: &str) {
    story.record.faults.push(Fault { at: ms(millis), kind, controller: controller.into() });
}

/// The pole takes the lamp to this value for good, from its honest fifth version on.
fn override_last(story: &mut Story, millis: u64, source: Source, value: Number) {
    let write = Write { at: ms(millis), version: 6, source, value, ..*story.last_write() };
    story.writes().push(write);
}

fn fall_back(story: &mut Story, millis: u64) {
    override_last(story, millis, Source::Failsafe, number(1).negated());
}

/// Changes what the gateway served as this version, in its traces and at the device alike.
fn serve_instead(story: &mut Story, version: u64, value: Number) {
    for trace in &mut story.a {
        if let Trace::Served { outputs, .. } = trace
            && outputs[0].1 == version
        {
            outputs[0].2 = Command::Set(value);
        }
    }
    story.writes()[version as usize - 1].value = value;
}

/// The children of the head's choice in the third round: the pole's choice, and then its own gateway's.
fn head_chose(story: &mut Story) -> &mut Vec<Remote> {
    let Trace::Chose { children, .. } = &mut story.head[5] else { panic!("not a choice") };
    children
}

/// What the head's gateway says that it read in the third round.
fn b_read(story: &mut Story) -> &mut Option<Reading> {
    let Trace::Read { readings, .. } = &mut story.b[3] else { panic!("not a reading") };
    &mut readings[0]
}

#[test]
fn an_honest_record_is_checked_in_full() {
    let verdict = breaks(&[], |_| ());
    let checked = Promises {
        convergence: 1,
        stale: 5,
        mixed_revision: 5,
        phantom: ROUNDS,
        lost_save: 1,
        order: 5,
        duplicate: 5,
        reversal: 4,
        ..Promises::default()
    };
    assert_eq!((verdict.checked, verdict.unchecked), (checked, Promises::default()));
}

#[test]
fn a_device_must_be_right_from_the_deadline_to_the_end_of_a_lull() {
    breaks(&["convergence", "bystanders"], |story| fall_back(story, 2000));
    breaks(&["convergence"], |story| fall_back(story, 9000));
    breaks(&["convergence", "bystanders"], |story| story.writes().clear());
}

#[test]
fn convergence_waits_for_controllers_to_return_and_no_longer() {
    let paused_until = |resumed| {
        move |story: &mut Story| {
            fall_back(story, 2000);
            fault(story, 1500, FaultKind::Pause, "head");
            fault(story, resumed, FaultKind::Resume, "head");
        }
    };
    assert_eq!(breaks(&[], paused_until(5200)).checked.convergence, 0);
    let verdict = breaks(&["convergence"], paused_until(5000));
    assert!(verdict.to_string().contains("fault: Pause head"), "{verdict}");
}

#[test]
fn convergence_waits_for_gateways_and_their_links_too() {
    let paused_until = |resumed| {
        move |story: &mut Story| {
            fall_back(story, 2000);
            let fault = |millis, kind| Fault { at: ms(millis), kind, controller: "bus/b".into() };
            story.record.plant.faults = vec![fault(1500, FaultKind::Pause), fault(resumed, FaultKind::Resume)];
        }
    };
    breaks(&[], paused_until(5200));
    breaks(&["convergence"], paused_until(5000));
    breaks(&["convergence", "bystanders"], |story| {
        story.record.plant.field.links = vec![(ms(0), Conditions::HARSH)];
        fall_back(story, 2000);
    });
}

#[test]
fn a_silent_device_counts_as_missing() {
    let silent_after_the_rounds = |story: &mut Story| story.record.run.end = ms(16_000);
    let lapse = |story: &mut Story| {
        let last = *story.last_write();
        story.writes().push(Write { at: last.expires, source: Source::Lapse, value: number(1).negated(), ..last });
    };
    breaks(&["convergence", "stale"], silent_after_the_rounds);
    let verdict = breaks(&[], |story| [silent_after_the_rounds, lapse].iter().for_each(|doctor| doctor(story)));
    assert_eq!(verdict.checked.convergence, 2);
}

/// The lamp has this from second 9 to the end, 1.1 s later. Before that, a link of the scope loses these packets.
fn relapse(links: Conditions, source: Source, burst: Burst) -> Verdict {
    let mut story = Story::new();
    (story.record.run.links, story.record.run.bursts) = (vec![(ms(0), links)], vec![burst]);
    override_last(&mut story, 9000, source, number(1).negated());
    verify(&story.finish())
}

/// So many packets from the pole to the head, evenly spread between these milliseconds.
fn burst(packets: u64, from: u64, until: u64) -> Burst {
    let lost = (0..packets).map(|packet| Duration::from_millis(from + (until - from) * packet / packets)).collect();
    Burst { from: "pole".into(), to: "head".into(), lost, ended: Some(Duration::from_millis(until)) }
}

#[test]
fn a_failsafe_is_excused_only_by_a_long_burst_of_loss_in_its_scope() {
    let verdict = relapse(Conditions::HARSH, Source::Failsafe, burst(8, 8400, 9050));
    assert_eq!((verdict.violations.convergence, verdict.excused.len()), (0, 1));
    let told = "glow(l) failed safe until 10.099999: from 8.400000, 8 packets from pole to head were lost";
    assert!(verdict.to_string().contains(told), "{verdict}");
    for (why, burst) in [
        ("too few", burst(7, 8400, 9050)),
        ("too few within the lease", burst(20, 1000, 9100)),
        ("too short", burst(20, 8600, 9100)),
        ("too late", burst(20, 9010, 9900)),
        ("over for too long", burst(20, 7100, 8000)),
        ("in another scope", Burst { from: "stranger".into(), ..burst(20, 8400, 9100) }),
    ] {
        let verdict = relapse(Conditions::HARSH, Source::Failsafe, burst);
        assert_eq!((verdict.violations.convergence, verdict.excused.len()), (1, 0), "{why}");
    }
}

#[test]
fn no_loss_excuses_a_wrong_computed_value_or_a_failsafe_on_good_links() {
    assert_eq!(relapse(Conditions::HARSH, Source::Rule, burst(20, 8400, 9100)).violations.convergence, 1);
    assert_eq!(relapse(Conditions::STANDARD, Source::Failsafe, burst(20, 8400, 9100)).violations.convergence, 1);
}

/// Nothing was sent on the link after the burst, so the record does not say when that ended.
#[test]
fn no_loss_excuses_never_converging() {
    breaks(&["convergence", "bystanders"], |story| {
        story.record.run.links = vec![(ms(0), Conditions::HARSH)];
        story.record.run.bursts = vec![Burst { ended: None, ..burst(60, 1000, 6000) }];
        fall_back(story, 2000);
    });
}

#[test]
fn a_relapse_on_harsh_links_is_a_miss_and_is_told_from_never_converging() {
    let is_relapse = |links, failsafe_at| {
        let broken = if failsafe_at < 8000 { &["convergence", "bystanders"][..] } else { &["convergence"] };
        let verdict = breaks(broken, |story| {
            story.record.run.links = vec![(ms(0), links)];
            fall_back(story, failsafe_at);
        });
        verdict.examples[0].is_relapse
    };
    assert_eq!([9000, 2000, 4500].map(|at| is_relapse(Conditions::HARSH, at)), [true, false, false]);
    assert!(!is_relapse(Conditions::STANDARD, 9000));
}

#[test]
fn hopeless_links_are_not_judged_but_the_time_before_them_is() {
    let from = |millis| {
        move |story: &mut Story| {
            let hopeless = Conditions { delay_ms: 600.0, ..Conditions::default() };
            story.record.run.links = vec![(ms(0), Conditions::STANDARD), (ms(millis), hopeless)];
            fall_back(story, 2000);
        }
    };
    assert_eq!(breaks(&[], from(1)).unchecked.convergence, 1);
    breaks(&["convergence", "bystanders"], from(9000));
}

#[test]
fn a_lease_may_not_outlast_its_oldest_reading_anywhere_in_the_tree() {
    breaks(&["stale"], |story| *b_read(story) = sampled(ms(400)));
}

#[test]
fn a_renewal_that_no_trace_accounts_for_is_stale() {
    breaks(&["stale"], |story| story.last_write().expires.0 += 1);
}

#[test]
fn a_write_cannot_land_before_its_readings_or_long_after() {
    breaks(&["stale"], |story| story.writes()[0].at = ms(100));
    let verdict = breaks(&["stale"], |story| {
        story.a.truncate(11);
        (story.last_write().at, story.last_write().expires) = (ms(4100), ms(2990));
    });
    assert!(verdict.to_string().contains("landed with readings that were taken from 1.000000"), "{verdict}");
}

#[test]
fn a_failsafe_must_be_the_declared_one() {
    breaks(&["stale"], |story| {
        let write = Write { at: ms(50), version: 0, source: Source::Failsafe, value: number(0), ..story.writes()[0] };
        story.writes().insert(0, write);
    });
}

#[test]
fn a_cut_may_not_span_revisions() {
    let verdict = breaks(&["mixed_revision"], |story| {
        let Trace::Started { revision, .. } = &mut story.head[0] else { panic!("not a start") };
        *revision = Revision(2);
    });
    assert_eq!(verdict.unchecked.phantom, ROUNDS);
}

#[test]
fn a_write_must_carry_the_saved_revision_that_computed_it() {
    breaks(&["mixed_revision"], |story| story.last_write().revision = Revision(2));
    breaks(&["mixed_revision"], |story| {
        story.record.revisions.insert(Revision(2), story.record.revisions[&Revision(1)].clone());
        story.last_write().revision = Revision(2);
    });
}

#[test]
fn a_value_that_its_cut_does_not_give_is_a_phantom() {
    let told = breaks(&["phantom"], |story| serve_instead(story, 3, number(23))).to_string();
    assert!(
        told.contains("glow(l) was served 23.000000 as version 3, but on its cut the reference gives 13.000000"),
        "{told}"
    );
    assert!(told.contains("pole wrote 12.000000 (computed) as version 2") && told.contains("level(a)"), "{told}");
}

#[test]
fn an_answer_joined_with_the_wrong_choice_is_a_phantom() {
    breaks(&["stale", "phantom"], |story| head_chose(story)[0].number -= 2);
    breaks(&["phantom"], |story| _ = head_chose(story).remove(0));
}

#[test]
fn traces_are_not_believed() {
    breaks(&["phantom"], |story| story.writes()[2].value = number(23));
    breaks(&["phantom"], |story| *b_read(story) = sampled(ms(601)));
    breaks(&["phantom"], |story| head_chose(story)[0].number = 999);
    breaks(&["phantom"], |story| head_chose(story)[0].controller = NodeId::of("head"));
    breaks(&["phantom"], |story| head_chose(story)[0] = honest::remote("head", 7));
    // A gateway passes off a value that no meter gave as if it were one of its own states.
    breaks(&["phantom"], |story| {
        b_read(story).as_mut().unwrap().own = Some([number(20)][..].into());
        serve_instead(story, 3, number(23));
    });
}

#[test]
fn only_a_kill_excuses_the_lost_tail_of_a_trace() {
    let lose_tail = |story: &mut Story| story.pole.truncate(13);
    breaks(&["phantom"], lose_tail);
    let verdict = breaks(&[], |story| {
        lose_tail(story);
        fault(story, 1100, FaultKind::Kill, "pole");
    });
    assert_eq!((verdict.unchecked.phantom, verdict.unchecked.stale, verdict.checked.stale), (ROUNDS - 4, 1, 4));
    // The plant keeps its gateways' traces itself, so nothing excuses a gap in those.
    breaks(&["phantom"], |story| {
        story.a.truncate(9);
        story.record.plant.faults.push(Fault { at: ms(1100), kind: FaultKind::Kill, controller: "bus/a".into() });
    });
}

#[test]
fn an_acknowledged_save_must_be_in_the_history_and_a_refused_one_must_not() {
    let entry = |revision, request: &str| HistoryEntry { revision: Revision(revision), request: request.into() };
    breaks(&["lost_save"], |story| story.record.run.history = Some(vec![entry(1, "another")]));
    breaks(&["lost_save"], |story| story.record.run.history = Some(vec![entry(1, "first"), entry(2, "first")]));
    for answer in [Answer::Refused, Answer::Saved(Revision(1))] {
        breaks(&["lost_save"], |story| {
            story.record.operator.push(operation("second", ms(9000), answer));
            story.record.run.history = Some(vec![entry(1, "first"), entry(1, "second")]);
        });
    }
    assert_eq!(breaks(&[], |story| story.record.run.history = None).unchecked.lost_save, 1);
}

#[test]
fn versions_and_revisions_never_go_down() {
    let late = |version, revision| {
        move |story: &mut Story| {
            // Just after the end, where no other check minds a fail-safe.
            fall_back(story, story.record.run.end.0 / 1000 + 1);
            (story.last_write().version, story.last_write().revision) = (version, Revision(revision));
        }
    };
    breaks(&[], late(6, 1));
    breaks(&["order"], late(0, 1));
    breaks(&["order"], late(6, 0));
    breaks(&["duplicate"], late(5, 1));
}

#[test]
fn a_setpoint_in_force_is_not_actuated_again() {
    breaks(&["duplicate"], |story| {
        override_last(story, 10_060, Source::Rule, number(15));
        let Some(Trace::Served { outputs, .. }) = story.a.last_mut() else { panic!("not served") };
        outputs[0].1 = 6;
        story.writes()[4].expires = ms(11_790);
    });
}

/// A record with no traces, in which a device got these from `probe.rules` at second 3, good until second 4.
fn probed(oldest: u64, drift: u64, edition: u64, frozen: bool) -> Promises {
    let mut story = Story::new();
    let write = Write { at: ms(3000), expires: ms(4000), ..*story.last_write() };
    let mut record = poletop_record::Record::default();
    let mut stamps = InputRecord::default();
    for second in 1..=3 {
        let stamp = if frozen { 1 } else { second };
        stamps.devices.entry("i".into()).or_default().push(ms(1000 * second), &[number(stamp)]);
    }
    record.plant.readings.insert("stamp".into(), stamps);
    for (output, value) in [("oldest", oldest), ("drift", drift), ("edition", edition)] {
        record.plant.writes.insert(output.into(), [("i".into(), vec![Write { value: number(value), ..write }])].into());
    }
    verify(&record).violations
}

#[test]
fn the_probe_betrays_broken_promises_without_traces() {
    let none = Promises::default();
    assert_eq!(probed(2, 0, 222, false), none);
    assert_eq!(probed(1, 0, 111, true), none);
    assert_eq!(probed(1, 0, 111, false), Promises { stale: 1, ..none });
    assert_eq!(probed(2, 1, 111, false), Promises { phantom: 1, ..none });
    assert_eq!(probed(2, 0, 112, false), Promises { mixed_revision: 1, ..none });
}
