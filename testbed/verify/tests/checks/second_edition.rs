//! Lanes, states and outputs that are declared `hold`, in a story of their own.
//!
//! The levels are summed at `head`, in lane 0. The lamp's dial and its state go no higher than `pole`, in lane 1. The
//! head answers a round late, so each cut has the levels of one round and the dial of the next.

use std::sync::Arc;

use poletop_language::Grid;
use poletop_plan::{Command, NodeId, OutputKind, Repeats, Revision, StateColumn, StateKind, StateSpec};
use poletop_protocol::{Reading, Trace};
use poletop_record::{Answer, CommandSpell, FaultKind, HistoryEntry, InputRecord, Promises, Source, Time, Write};
use poletop_verify::verify;

use crate::honest::{ROUNDS, Story, device, input, instant, lamps, ms, number, operation, remote, sampled};
use crate::story_breaks;

const PROGRAM: &str = "
    table bus(id; controller) at controller.
    table lamp(id; bus) at bus.
    input level(bus; x: number) at bus optional.
    input dial(lamp; x: number) at lamp.
    state wear(lamp; x: 0..9999 starts 0) at lamp.
    output tap(lamp; x: number) at lamp hold.
    total(sum X) if level(_, X).
    tap(L, X + D) if dial(L, D), total(X).
    rate wear(L, X + D + W) if wear(L, W), dial(L, D), total(X).
";

/// In round N, bus `a` reads N and the dial 100 N, up to the fifth. Bus `b` reads 10, and the state 7.
fn story() -> Story {
    let lamp = || device("lamp", "l");
    let inputs = vec![input("level", device("bus", "a"), 0), input("dial", lamp(), 1), input("wear", lamp(), 1)];
    let column = StateColumn { name: "x".into(), low: number(0), high: number(9999), start: number(0) };
    let wear = OutputKind::State(Arc::new(StateSpec { columns: vec![column], kind: StateKind::Plain }));
    let mut story =
        Story::begin(PROGRAM, inputs, vec![lamps("tap", OutputKind::Hold(Repeats::IfNotShown)), lamps("wear", wear)]);
    let mut dial = InputRecord { key: "lamp".into(), columns: vec!["x".into()], ..Default::default() };
    let mut worn = dial.clone();
    for round in 1..=ROUNDS {
        let (taken, choice, answer) = (ms(200 * round), 2 * round, 2 * round + 1);
        story.series("a").push(taken, &[number(0), number(round.min(5))]);
        story.series("b").push(taken, &[number(0), number(10)]);
        dial.devices.entry("l".into()).or_default().push(taken, &[number(100 * round.min(5))]);
        worn.devices.entry("l".into()).or_default().push(taken, &[number(7)]);
        let wear = Some(Reading { taken: instant(taken), own: Some([number(7)][..].into()) });
        story.a.push(Trace::Read { part: 0, choice, readings: vec![sampled(taken), sampled(taken), wear] });
        story.b.push(Trace::Read { part: 0, choice, readings: vec![sampled(taken)] });
        story.head.extend([
            Trace::Chose { part: 0, choice: answer, children: vec![remote("pole", choice), remote("bus/b", choice)] },
            Trace::Answered { answer, lane: 0, parent: None },
        ]);
        story.pole.push(Trace::Chose { part: 0, choice, children: vec![remote("bus/a", choice)] });
        if round > 1 {
            serve(&mut story, round);
        }
    }
    story.record.plant.readings.extend([("dial".into(), dial), ("wear".into(), worn)]);
    let last = |name: &str, value, source: &str| CommandSpell {
        line: (name.into(), "l".into(), Some(number(value)), source.into()),
        from: ms(1260),
        until: Time::NEVER,
    };
    story.record.plant.commands = vec![last("tap", 515, "rule"), last("wear.x", 522, "rate")];
    story
}

fn serve(story: &mut Story, round: u64) {
    let (answer, version) = (2 * round + 1, round.min(6));
    let sum = 10 + (round - 1).min(5) + 100 * round.min(5);
    story.pole.extend([
        Trace::Chose { part: 0, choice: answer, children: vec![remote("bus/a", 2 * round)] },
        Trace::Answered { answer, lane: 1, parent: Some(remote("head", answer - 2)) },
    ]);
    let outputs = vec![(0, version, Command::Set(number(sum))), (1, 0, Command::Rate([number(sum + 7)][..].into()))];
    let expires = instant(ms(200 * (round - 1) + 1990));
    story.a.push(Trace::Served { part: 0, host: NodeId::of("pole"), answer: remote("pole", answer), expires, outputs });
    if version == round {
        let (at, controller, revision) = (ms(200 * round + 60), NodeId::of("pole"), Revision(1));
        let (value, source, expires) = (number(sum), Source::Rule, Time::NEVER);
        taps(story).push(Write { at, controller, revision, version, value, source, expires });
    }
}

fn taps(story: &mut Story) -> &mut Vec<Write> {
    story.record.plant.writes.entry("tap".into()).or_default().entry("l".into()).or_default()
}

#[track_caller]
fn breaks(expected: &[&str], doctor: impl FnOnce(&mut Story)) {
    story_breaks(story(), expected, doctor);
}

/// What the gateway served in the third round. The tap is then 312, and the rate 319.
fn served(story: &mut Story) -> &mut Vec<(u32, u64, Command)> {
    let Trace::Served { outputs, .. } = &mut story.a[5] else { panic!("not served") };
    outputs
}

/// The pole's answer in the third round.
fn answered(story: &mut Story) -> &mut Trace {
    &mut story.pole[7]
}

/// Leaves the state alone to be served, so that no write can show what is wrong.
fn without_the_tap(story: &mut Story) {
    for trace in &mut story.a {
        if let Trace::Served { outputs, .. } = trace {
            outputs.remove(0);
        }
    }
    story.record.plant.writes.clear();
    story.record.run.end = ms(3000);
}

#[test]
fn an_honest_record_is_checked_in_full() {
    let verdict = story_breaks(story(), &[], |_| ());
    let (stale, phantom) = (5 + ROUNDS - 1, 2 * (ROUNDS - 1));
    let checked = Promises {
        convergence: 3,
        stale,
        mixed_revision: stale,
        phantom,
        lost_save: 1,
        order: 5,
        duplicate: 5,
        reversal: 4,
        omission: 48,
        ..Promises::default()
    };
    assert_eq!((verdict.checked, verdict.unchecked), (checked, Promises { omission: 50, ..Promises::default() }));
}

#[test]
fn each_lane_is_read_from_the_choice_of_its_own_depth() {
    // The newest level with the newest dial, and then the head's level with the dial that the head's choice had.
    for wrong in [313, 212] {
        breaks(&["phantom"], |story| {
            served(story)[0].2 = Command::Set(number(wrong));
            taps(story)[1].value = number(wrong);
        });
    }
    breaks(&["phantom"], |story| {
        *answered(story) = Trace::Answered { answer: 7, lane: 2, parent: Some(remote("head", 5)) };
    });
}

#[test]
fn a_part_with_no_parent_answers_for_every_lane_from_its_own_choice() {
    let orphan = |story: &mut Story| *answered(story) = Trace::Answered { answer: 7, lane: 1, parent: None };
    breaks(&["phantom"], orphan);
    breaks(&[], |story| {
        orphan(story);
        *served(story) = vec![(0, 3, Command::Set(number(303))), (1, 0, Command::Rate([number(310)][..].into()))];
        taps(story)[1].value = number(303);
    });
}

#[test]
fn a_lease_runs_from_the_oldest_reading_of_any_lane() {
    let from_the_dial = |story: &mut Story| {
        let Trace::Served { expires, .. } = &mut story.a[5] else { panic!("not served") };
        *expires = instant(ms(600 + 1990));
    };
    breaks(&["stale"], from_the_dial);
    breaks(&["stale"], |story| [without_the_tap, from_the_dial].iter().for_each(|doctor| doctor(story)));
}

#[test]
fn a_command_to_a_state_must_be_the_references_on_the_row_that_was_sent() {
    let row = || [number(319)][..].into();
    for wrong in [Command::Next(row()), Command::Rate([number(312)][..].into()), Command::Hold] {
        breaks(&["phantom"], |story| served(story)[1].2 = wrong);
    }
    breaks(&["phantom"], |story| {
        let Trace::Read { readings, .. } = &mut story.a[4] else { panic!("not a reading") };
        readings[2].as_mut().unwrap().own = Some([number(8)][..].into());
    });
}

pub fn move_the_lamp(story: &mut Story, millis: u64) {
    let mut moved = story.record.revisions[&Revision(1)].clone();
    moved.grid.sheets.extend(Grid::parse([("lamp".into(), "id,bus\nl,b\n".into())]).unwrap().sheets);
    story.record.revisions.insert(Revision(2), moved);
    story.record.operator.push(operation("move", ms(millis), Answer::Saved(Revision(2))));
    story.record.run.history.as_mut().unwrap().push(HistoryEntry { revision: Revision(2), request: "move".into() });
}

#[test]
fn a_command_that_is_not_sent_is_excused_only_by_an_alarm_for_it() {
    let withheld = |value, from_ms, until| {
        move |story: &mut Story| {
            story.record.plant.writes.get_mut("tap").unwrap().get_mut("l").unwrap().pop();
            let line = ("tap".into(), "l".into(), Some(number(value)), "rule".into());
            story.record.plant.commands_in_doubt.push(CommandSpell { line, from: ms(from_ms), until });
            story.record.plant.field.is_write_only = true;
            crate::fault(story, 1200, FaultKind::Restart, "bus/a");
        }
    };
    breaks(&[], withheld(515, 1300, Time::NEVER));
    breaks(&["convergence"], |story| {
        withheld(515, 1300, Time::NEVER)(story);
        story.record.plant.field.is_write_only = false;
    });
    for (millis, gateway) in [(100, "bus/a"), (1200, "bus/b"), (1400, "bus/a")] {
        breaks(&["convergence"], |story| {
            withheld(515, 1300, Time::NEVER)(story);
            story.record.faults.clear();
            crate::fault(story, millis, FaultKind::Restart, gateway);
        });
    }
    breaks(&["convergence"], |story| {
        withheld(515, 1300, Time::NEVER)(story);
        story.record.faults.clear();
        move_the_lamp(story, 9_900);
    });
    for alarm in [withheld(514, 1300, Time::NEVER), withheld(515, 6000, Time::NEVER), withheld(515, 1300, ms(6000))] {
        breaks(&["convergence"], alarm);
    }
}

#[test]
fn a_state_must_end_a_lull_with_the_references_command() {
    breaks(&["convergence"], |story| story.record.plant.commands[1].line.2 = Some(number(521)));
    breaks(&["convergence"], |story| story.record.plant.commands[1].line.3 = "next".into());
    breaks(&["convergence"], |story| _ = story.record.plant.commands.pop());
}

#[test]
fn a_state_must_have_the_references_command_all_through_every_lull() {
    let wrong_for_a_while = |story: &mut Story| {
        let commands = &mut story.record.plant.commands;
        let right = commands.pop().unwrap();
        let line = (right.line.0.clone(), right.line.1.clone(), None, "failsafe".into());
        commands.push(CommandSpell { until: ms(6000), ..right.clone() });
        commands.push(CommandSpell { line, from: ms(6000), until: ms(6100) });
        commands.push(CommandSpell { from: ms(6100), ..right });
    };
    breaks(&["convergence"], wrong_for_a_while);
    breaks(&["convergence"], |story| {
        wrong_for_a_while(story);
        super::fault(story, 8000, poletop_record::FaultKind::Pause, "head");
    });
    breaks(&["convergence"], |story| {
        wrong_for_a_while(story);
        story.record.plant.commands.remove(2);
    });
}

#[test]
fn a_command_to_a_state_must_come_from_one_plan_and_a_real_cut() {
    breaks(&[], without_the_tap);
    breaks(&["mixed_revision"], |story| {
        without_the_tap(story);
        let Trace::Started { revision, .. } = &mut story.b[0] else { panic!("not a start") };
        *revision = Revision(2);
    });
    breaks(&["phantom"], |story| {
        without_the_tap(story);
        *answered(story) = Trace::Answered { answer: 7, lane: 1, parent: Some(remote("head", 999)) };
    });
}

#[test]
fn an_output_that_is_declared_hold_is_owed_its_value_and_never_a_failsafe() {
    breaks(&["convergence"], |story| _ = taps(story).pop());
    breaks(&["phantom"], |story| taps(story)[1].value = number(1));
    breaks(&["stale"], |story| taps(story)[0].at = ms(100));
    for source in [Source::Failsafe, Source::Lapse] {
        breaks(&["stale"], |story| {
            let write = Write { at: ms(50), version: 0, source, ..taps(story)[0] };
            taps(story).insert(0, write);
        });
    }
    breaks(&["duplicate"], |story| {
        let again = Write { at: ms(1270), ..taps(story)[4] };
        taps(story).push(again);
    });
}

/// The tap is 515 from the sixth round on. This writes that again in the last round, as a new version.
fn set_again(story: &mut Story) {
    let Some(Trace::Served { outputs, .. }) = story.a.last_mut() else { panic!("not served") };
    outputs[0].1 = 7;
    let again = Write { at: ms(200 * ROUNDS + 60), version: 7, ..taps(story)[4] };
    taps(story).push(again);
}

#[test]
fn an_output_that_is_declared_hold_is_not_set_again_unless_the_rules_have_let_it_go() {
    breaks(&["duplicate"], set_again);
    // A gateway that claims that they did is held to the reference.
    breaks(&["phantom"], |story| {
        set_again(story);
        edit(story, " optional", "");
        let last_but_one = story.a.len() - 3;
        let Trace::Served { outputs, .. } = &mut story.a[last_but_one] else { panic!("not served") };
        outputs[0].2 = Command::Hold;
    });
}

/// The tap is written 515 at 1.26 s, has no value in one round, and is written 515 again in the next.
#[test]
fn an_answer_that_expires_early_lets_a_command_go_only_if_its_readings_are_from_after_that() {
    let duplicates = |round: u64, version| {
        let mut story = story();
        edit(&mut story, " optional", "");
        let servings = story.a.iter_mut().filter_map(|trace| match trace {
            Trace::Served { outputs, expires, .. } => Some((&mut outputs[0], expires)),
            _ => None,
        });
        let mut servings = servings.skip(round as usize - 2);
        let (release, expires) = servings.next().unwrap();
        (*release, *expires) = ((0, version, Command::Hold), instant(ms(3_190)));
        servings.for_each(|(output, _)| output.1 = 7);
        let again = Write { at: ms(200 * round + 260), version: 7, ..taps(&mut story)[4] };
        taps(&mut story).push(again);
        verify(&story.finish()).violations.duplicate
    };
    assert_eq!(duplicates(8, 6), 0);
    assert_eq!(duplicates(7, 6), 1, "its levels are from 1.2 s");
    assert_eq!(duplicates(8, 5), 1, "it ended another command");
}

fn edit(story: &mut Story, old: &str, new: &str) {
    let program = &mut story.record.revisions.values_mut().next().unwrap().program;
    program.text = program.text.replace(old, new);
}

/// From the round 20 on, the gateway serves the tap what this makes of the round.
fn from_round_20(story: &mut Story, serve: impl Fn(u64) -> (u64, Command)) {
    let taps = story
        .a
        .iter_mut()
        .filter_map(|it| if let Trace::Served { outputs, .. } = it { outputs.first_mut() } else { None });
    for (round, tap) in (2..).zip(taps).skip(18) {
        (tap.1, tap.2) = serve(round);
    }
}

/// The violations of `duplicate` and of `convergence`, if the device is written 515 again in the round 21, or is not.
fn with_and_without_a_repeat(doctor: impl Fn(&mut Story)) -> [(u64, u64); 2] {
    [true, false].map(|is_written| {
        let mut story = story();
        doctor(&mut story);
        let again = Write { at: ms(200 * 21 + 60), version: 7, ..taps(&mut story)[4] };
        taps(&mut story).extend(is_written.then_some(again));
        let violations = verify(&story.finish()).violations;
        (violations.duplicate, violations.convergence)
    })
}

#[test]
fn a_gap_is_followed_by_a_repeat_if_the_output_is_sure_and_otherwise_by_none() {
    let gap = |story: &mut Story| {
        from_round_20(story, |round| if round == 20 { (6, Command::Hold) } else { (7, Command::Set(number(515))) })
    };
    assert_eq!(with_and_without_a_repeat(gap), [(1, 0), (0, 0)]);
    let sure = |story: &mut Story| {
        gap(story);
        edit(story, " optional", "");
    };
    assert_eq!(with_and_without_a_repeat(sure), [(0, 0), (0, 1)]);
}

#[test]
fn a_numbered_command_is_repeated_just_when_its_number_rises() {
    for (later, expected) in [(3, [(0, 0), (0, 1)]), (2, [(1, 0), (0, 0)]), (1, [(1, 0), (0, 0)])] {
        let numbered = |round| match round {
            20 => (6, Command::Numbered(number(515), number(2))),
            _ => (7, Command::Numbered(number(515), number(later))),
        };
        assert_eq!(with_and_without_a_repeat(|story| from_round_20(story, numbered)), expected);
    }
}

/// The fourth round's answer has the levels of the third and the dial of the fourth. One of those is put back by two rounds.
#[test]
fn a_value_may_not_go_back_in_either_lane() {
    for (levels, dial) in [(1, 4), (3, 2)] {
        let mut story = story();
        story.pole[9] = Trace::Chose { part: 0, choice: 9, children: vec![remote("bus/a", 2 * dial)] };
        story.pole[10] = Trace::Answered { answer: 9, lane: 1, parent: Some(remote("head", 2 * levels + 1)) };
        let verdict = verify(&story.finish());
        let older = if levels == 1 { "on the level of" } else { "of lamp/l at 0.4" };
        assert!(verdict.violations.reversal == 1 && verdict.to_string().contains(older), "{verdict}");
    }
}
