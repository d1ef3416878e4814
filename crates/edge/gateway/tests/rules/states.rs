//! Each thing that the language says a gateway does with states, clocks and samples.

use std::sync::Arc;
use std::time::Duration;

use poletop_gateway::{Calendar, Instant, Saved};
use poletop_number::Number;
use poletop_plan::{Command, Input, OutputKind, Revision, StateColumn, StateKind, StateSpec, TimedAtom};
use poletop_protocol::leaf::split_readings;
use poletop_protocol::message::{Message, Narrowing};
use poletop_protocol::timing::{READING_LIFE, REMEMBERED, TICK};

use crate::host::{GATEWAY, Plan, device, id, input, leased, output};
use crate::rig::{Answer, LEASE, Rig, START, ms, set};

const TIMER: StateKind = StateKind::Timer { atom: TimedAtom { digest: 1, thresholds: Vec::new() }, is_afresh: true };
const DEFAULT_TIMER: StateKind =
    StateKind::Timer { atom: TimedAtom { digest: 1, thresholds: Vec::new() }, is_afresh: false };

fn numbers<T: FromIterator<Number>>(values: &[f64]) -> T {
    values.iter().copied().map(Number::from_f64).collect()
}

fn next(x: f64) -> [Command; 1] {
    [Command::Next(numbers(&[x, 1.0]))]
}

fn rate(x: f64) -> [Command; 1] {
    [Command::Rate(numbers(&[x, 0.0]))]
}

/// The state `name(inverter; x: -5..high starts 2, second: 0..1 starts 0)`.
fn declaring(revision: u64, name: &str, second: &str, high: f64, kept: bool) -> Plan {
    declaring_as(if kept { StateKind::Kept } else { StateKind::Plain }, revision, name, second, high)
}

fn declaring_as(kind: StateKind, revision: u64, name: &str, second: &str, high: f64) -> Plan {
    let column = |name: &str, range| {
        let [low, high, start] = numbers::<Vec<_>>(range)[..] else { unreachable!() };
        StateColumn { name: name.into(), low, high, start }
    };
    let (first, other) = ([-5.0, high, 2.0], [0.0, 1.0, 0.0]);
    let spec = StateSpec { columns: vec![column("x", &first), column(second, &other)], kind };
    let outputs = [output(name, OutputKind::State(Arc::new(spec)))];
    Plan { inputs: vec![input(name, &["x", second])], ..Plan::new(revision, outputs) }
}

fn with_state(kept: bool) -> Rig {
    Rig::new(declaring(1, "s", "y", 1_000.0, kept))
}

fn x(rig: &Rig) -> f64 {
    rig.gateway.read_own(&input("s", &["x"])).unwrap()[0].to_f64()
}

/// The one reading that the first host has last been sent, in millionths.
fn reported(rig: &Rig, width: usize) -> Option<Vec<i64>> {
    split_readings(&rig.hosts[0].readings.as_ref()?.rows, [width].into_iter()).next()?.map(Vec::from)
}

/// Lets enough time pass that a fresh answer's readings are surely later than all that has happened.
fn command(rig: &mut Rig, host: usize, answer: impl Into<Answer>) {
    rig.wait(ms(100));
    rig.answer(host, answer);
}

#[test]
fn a_state_begins_at_its_starts_and_next_sets_every_column_at_once() {
    let mut rig = with_state(false);
    assert_eq!(reported(&rig, 2).unwrap(), [2_000_000, 0]);
    command(&mut rig, 0, next(7.0));
    rig.wait(LEASE);
    assert_eq!(reported(&rig, 2).unwrap(), [7_000_000, 1_000_000]);
    assert!(rig.writes.is_empty(), "no equipment is told");
}

#[test]
fn each_command_replaces_the_last_and_all_but_a_rate_stand_still() {
    for (stop, expected) in [([Command::Hold], 5.3), ([Command::Failsafe], 5.3), (rate(0.0), 5.3), (next(0.0), 0.0)] {
        let mut rig = with_state(false);
        command(&mut rig, 0, rate(10.0));
        // Rates never add, whoever sends them.
        command(&mut rig, 1, rate(10.0));
        command(&mut rig, 0, rate(13.0));
        command(&mut rig, 0, stop);
        rig.wait(LEASE);
        assert_eq!(x(&rig), expected);
    }
}

#[test]
fn a_rate_ends_when_its_oldest_reading_is_two_seconds_old_even_through_a_pause() {
    for pass in [Rig::wait, Rig::pause] {
        let mut rig = with_state(false);
        command(&mut rig, 0, Answer { age: ms(500), ..rate(1.0).into() });
        pass(&mut rig, LEASE * 5);
        assert!((3.47..=3.5).contains(&x(&rig)), "{}", x(&rig));
    }
}

#[test]
fn a_rate_drops_no_remainders() {
    let mut rig = with_state(false);
    for _ in 0..100 {
        rig.answer(0, rate(0.000_001));
        rig.wait(ms(100));
    }
    assert_eq!(x(&rig), 2.000_01);
}

#[test]
fn values_stay_within_their_ranges_and_nothing_winds_up_beyond_them() {
    let mut rig = Rig::new(declaring(1, "s", "y", 3.0, false));
    command(&mut rig, 0, rate(100.0));
    command(&mut rig, 0, rate(-1.0));
    assert_eq!(x(&rig), 3.0);
    command(&mut rig, 0, [Command::Hold]);
    assert_eq!(x(&rig), 2.9);
    command(&mut rig, 0, next(-99.0));
    assert_eq!(x(&rig), -5.0);
}

/// The rule is `next s(X + 1) if s(X), event()`. Each host sees the event, and the state as it is when it answers.
#[test]
fn one_reading_causes_one_jump_however_many_hosts_answer() {
    for kept in [false, true] {
        let mut rig = with_state(kept);
        for event in 0..200 {
            rig.wait(ms(100));
            let taken = rig.now;
            for turn in 0..4 {
                rig.wait(ms(event % 7 * turn * 20));
                let answer = Answer { age: rig.now - taken, ..next(x(&rig) + 1.0).into() };
                rig.answer(((event + turn) % 2) as usize, answer);
            }
        }
        assert_eq!(x(&rig), 202.0);
    }
}

#[test]
fn a_rate_from_before_a_jump_is_ignored_but_a_next_that_changes_nothing_is_no_jump() {
    let mut rig = with_state(false);
    let old_rate = Answer { age: ms(150), ..rate(10.0).into() };
    command(&mut rig, 0, next(7.0));
    command(&mut rig, 0, old_rate.clone());
    command(&mut rig, 0, next(7.0));
    assert_eq!(x(&rig), 7.0);
    command(&mut rig, 0, old_rate);
    rig.wait(ms(100));
    assert_eq!(x(&rig), 8.0);
}

#[test]
fn a_restart_is_a_jump_to_the_starts_or_to_the_row_that_was_kept() {
    for (kept, has_disk, expected) in [(false, true, 2.0), (true, true, 7.0), (true, false, 7.0)] {
        let mut rig = with_state(kept);
        command(&mut rig, 0, next(7.0));
        rig.restart(if has_disk { rig.disk.clone() } else { Saved::default() });
        rig.wait(ms(100));
        rig.answer(0, Answer { age: ms(101), ..next(9.0).into() });
        rig.wait(START);
        assert_eq!(x(&rig), expected);
    }
}

#[test]
fn an_old_or_empty_disk_reports_no_kept_row_until_it_has_the_keepers_newer_one() {
    for is_empty in [false, true] {
        let mut rig = with_state(true);
        command(&mut rig, 0, next(5.0));
        rig.wait(ms(500));
        let disk = if is_empty { Saved::default() } else { rig.disk.clone() };
        command(&mut rig, 0, next(7.0));
        rig.wait(ms(500));
        rig.keepers.has_leader = false;
        rig.wipe_the_hosts_records();
        rig.restart(disk);
        for _ in 0..30 {
            rig.wait(ms(100));
            assert_eq!(rig.gateway.read_own(&input("s", &["x"])), None);
        }
        rig.keepers.has_leader = true;
        rig.wait(START);
        assert_eq!(x(&rig), 7.0);
    }
}

#[test]
fn the_keepers_copy_never_undoes_a_jump_that_the_disk_has() {
    for (permits, is_disk_full) in (0..6).flat_map(|permits| [(permits, false), (permits, true)]) {
        let mut rig = with_state(true);
        rig.keepers.permits_left = permits;
        for row in [5.0, 7.0, 2.0] {
            rig.wait(ms(500));
            command(&mut rig, 0, next(row));
        }
        rig.is_disk_full = is_disk_full;
        rig.wait(ms(500));
        rig.keepers.permits_left = u32::MAX;
        rig.restart(rig.disk.clone());
        rig.wait(START);
        assert_eq!(x(&rig), 2.0, "after {permits} permits");
    }
}

#[test]
fn the_keepers_hear_of_a_rate_each_minute_and_of_endless_jumps_within_a_budget() {
    for (jumps, most_permits, least) in [(false, 7, 230.0), (true, 65, 280.0)] {
        let mut rig = with_state(true);
        for second in 0..300 {
            rig.answer(0, if jumps { next(second.into()) } else { rate(1.0) });
            rig.wait(ms(1_000));
        }
        let permits = rig.keepers.request.as_ref().unwrap().nonce as u32;
        assert!(permits <= most_permits, "{permits} permits");
        rig.wipe_the_hosts_records();
        rig.restart(Saved::default());
        rig.wait(START);
        assert!(x(&rig) >= least, "{}", x(&rig));
    }
}

#[test]
fn a_kept_state_is_saved_before_its_jump_is_reported() {
    let mut rig = with_state(true);
    rig.is_disk_full = true;
    command(&mut rig, 0, next(7.0));
    rig.wait(ms(900));
    assert_eq!((x(&rig), reported(&rig, 2).unwrap()[0]), (2.0, 2_000_000));
    for _ in 0..40 {
        command(&mut rig, 0, next(7.0));
        assert!(reported(&rig, 2).is_none_or(|row| row[0] == 2_000_000));
        assert!(rig.gateway.read_own(&input("s", &["x"])).is_none_or(|row| row[0].to_f64() == 2.0));
    }
    rig.is_disk_full = false;
    rig.wait(LEASE * 2);
    tend(&mut rig);
    assert_eq!((x(&rig), reported(&rig, 2).unwrap()[0]), (7.0, 7_000_000));
}

#[test]
fn a_kept_state_that_cannot_be_saved_is_missing_and_then_makes_the_last_jump_that_was_asked_for() {
    for rows in [&[7.0][..], &[7.0, 9.0], &[7.0, 2.0]] {
        let (mut rig, last) = (with_state(true), rows[rows.len() - 1]);
        rig.is_disk_full = true;
        for &row in rows {
            command(&mut rig, 0, next(row));
            for wait in [LEASE, LEASE * 5] {
                rig.wait(wait);
                assert_eq!(reported(&rig, 2), None);
            }
        }
        rig.is_disk_full = false;
        rig.wait(LEASE * 2);
        tend(&mut rig);
        assert_eq!(reported(&rig, 2).unwrap()[0], (last * 1e6) as i64);
        rig.restart(rig.disk.clone());
        assert_eq!(x(&rig), last);
    }
}

fn tend(rig: &mut Rig) {
    command(rig, 0, [Command::Failsafe]);
    rig.wait(TICK * 3);
}

#[test]
fn a_required_state_is_missing_while_no_command_reaches_it() {
    let mut rig = with_state(false);
    for _ in 0..2 {
        tend(&mut rig);
        assert_eq!(reported(&rig, 2).unwrap(), [2_000_000, 0]);
        rig.wait(LEASE * 2);
        assert_eq!(reported(&rig, 2), None);
    }
}

#[test]
fn a_kept_state_is_saved_each_minute() {
    let mut rig = with_state(true);
    for _ in 0..170 {
        rig.answer(0, rate(1.0));
        rig.wait(Duration::from_secs(1));
    }
    rig.restart(rig.disk.clone());
    assert!((112.0..=172.0).contains(&x(&rig)), "{}", x(&rig));
}

#[test]
fn a_new_program_keeps_a_state_of_the_same_name_and_columns_and_clamps_it() {
    let programs = [("y", 1_000.0, 7.0), ("y", 4.0, 4.0), ("z", 1_000.0, 2.0)];
    for ((second, high, expected), kept) in programs.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = with_state(kept);
        command(&mut rig, 0, next(7.0));
        rig.deploy(declaring(2, "s", second, high, kept));
        assert_eq!(x(&rig), expected);
        if kept {
            rig.deploy(declaring(3, "s", second, 1_000.0, kept));
            rig.restart(rig.disk.clone());
            assert_eq!(x(&rig), expected, "what was reported was not saved");
        }
    }
}

#[test]
fn a_changed_declaration_is_a_jump_and_the_new_programs_first_command_ends_the_old_ones() {
    let mut rig = with_state(false);
    rig.wait(ms(1_000));
    rig.deploy(declaring(2, "s", "y", 500.0, false));
    command(&mut rig, 0, Answer { age: ms(1_000), ..next(9.0).into() });
    assert_eq!(x(&rig), 2.0);
    command(&mut rig, 0, next(9.0));
    command(&mut rig, 0, Answer { revision: Some(1), ..next(8.0).into() });
    command(&mut rig, 0, Answer { revision: Some(1), ..rate(1.0).into() });
    assert_eq!(x(&rig), 9.0);
}

#[test]
fn a_state_whose_declaration_has_changed_follows_the_old_program_while_that_serves() {
    for (high, expected) in [(2_000.0, 8.0), (5.0, 5.0)] {
        let mut rig = with_state(true);
        rig.deploy(declaring(2, "s", "y", high, true));
        command(&mut rig, 0, Answer { revision: Some(1), ..next(8.0).into() });
        assert_eq!(x(&rig), expected);
        rig.wait(LEASE);
        rig.restart(rig.disk.clone());
        assert_eq!(x(&rig), expected, "it was not saved");
    }
}

#[test]
fn a_kept_state_that_a_program_has_dropped_starts_afresh_even_after_a_restart() {
    let mut rig = with_state(true);
    command(&mut rig, 0, next(7.0));
    rig.deploy(declaring(2, "other", "y", 1_000.0, false).after_a_drop(2, "s", &["x", "y"]));
    assert_eq!(rig.gateway.read_own(&input("s", &["x"])), None);
    rig.restart(rig.disk.clone());
    rig.deploy(declaring(3, "s", "y", 1_000.0, true).after_a_drop(2, "s", &["x", "y"]));
    assert_eq!(x(&rig), 2.0);
}

#[test]
fn the_calendar_moves_in_seconds_and_is_missing_while_it_is_distrusted() {
    let mut rig = Rig::new(Plan { inputs: vec![input("meter_clock", &["hour", "day"])], ..Plan::new(1, []) });
    assert_eq!(reported(&rig, 2), None);
    rig.gateway.handle_calendar(Some(Calendar { at: rig.now, local_ms: 20_001 * 86_400_000 - 1_000, unix_ms: 0 }));
    let mut after = |millis| {
        rig.wait(ms(millis));
        ["clock", "clockwork"].map(|name| rig.gateway.read_own(&input(name, &["day", "hour"])).map(|it| it.to_vec()))
    };
    assert_eq!(after(0), [Some(numbers(&[20_000.0, 23.999_722])), None]);
    assert_eq!(after(999), [Some(numbers(&[20_000.0, 23.999_722])), None]);
    assert_eq!(after(1), [Some(numbers(&[20_001.0, 0.0])), None]);
    rig.wait(LEASE);
    assert_eq!(reported(&rig, 2).unwrap()[1], 20_001_000_000);
    rig.gateway.handle_calendar(None);
    rig.wait(LEASE);
    assert_eq!(reported(&rig, 2), None);
}

#[test]
fn a_sample_is_missing_once_it_is_old_and_one_from_the_future_or_the_past_changes_nothing() {
    let mut rig = Rig::new(Plan { inputs: vec![input("power", &["kw"])], ..Plan::new(1, []) });
    let power = rig.gateway.sensor(&device(), &"power".into(), &input("power", &["limit_kw", "kw"]).columns).unwrap();
    let sample = |rig: &mut Rig, taken, kw| rig.gateway.handle_sample(power, taken, &numbers::<Vec<_>>(&[9.0, kw]));
    let now = rig.now;
    sample(&mut rig, now, 4.0);
    sample(&mut rig, now - TICK, 5.0);
    rig.wait(ms(1));
    rig.wait(ms(999));
    assert_eq!(reported(&rig, 1).unwrap(), [4_000_000]);
    rig.wait(READING_LIFE - ms(1_000) + TICK);
    assert_eq!(reported(&rig, 1), None);

    // A driver's slip must not silence the sensor until that time comes.
    let now = rig.now;
    sample(&mut rig, now + Duration::from_secs(3_600), 6.0);
    rig.wait(TICK);
    assert_eq!(reported(&rig, 1), None);
    let now = rig.now;
    sample(&mut rig, now, 7.0);
    rig.wait(ms(1));
    rig.wait(ms(999));
    assert_eq!(reported(&rig, 1).unwrap(), [7_000_000]);
}

#[test]
fn a_timer_starts_again_once_nobody_has_watched_it_for_a_while() {
    for (kind, silence_ms, expected) in [(TIMER, 2_500, 4.0), (TIMER, 3_100, 2.0), (StateKind::Plain, 3_100, 4.0)] {
        let mut rig = Rig::new(declaring_as(kind, 1, "s", "y", 4.0));
        command(&mut rig, 0, rate(10.0));
        rig.wait(ms(300));
        rig.answer(0, rate(10.0));
        rig.answer(0, [Command::Failsafe]);
        rig.wait(ms(silence_ms));
        assert_eq!(x(&rig), expected);
    }
}

#[test]
fn a_timer_starts_again_once_the_gateways_clock_is_found_to_have_stood_still() {
    let mut rig = Rig::new(declaring_as(TIMER, 1, "s", "y", 1_000.0));
    command(&mut rig, 0, rate(10.0));
    rig.wait(ms(300));
    rig.pause_with_its_clock(ms(4_000));
    rig.say(0, poletop_protocol::message::Message::Ping);
    rig.wait(ms(300));
    assert_eq!(x(&rig), 2.0);
}

#[test]
fn a_default_timer_that_loses_sight_of_its_atom_counts_again_and_is_missing_meanwhile_if_it_had_ended() {
    let nobody_watches = |rig: &mut Rig| rig.wait(ms(4_000));
    let its_clock_stands_still = |rig: &mut Rig| {
        rig.pause_with_its_clock(ms(4_000));
        rig.say(0, Message::Ping);
        rig.wait(ms(300));
    };
    let faults = [nobody_watches as fn(&mut Rig), its_clock_stands_still];
    for (fault, had_ended) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new(declaring_as(DEFAULT_TIMER, 1, "s", "y", 12.0));
        command(&mut rig, 0, [Command::Next(numbers(&[2.0, 0.0]))]);
        let since = rig.now;
        hold(&mut rig, since, if had_ended { 110 } else { 80 });
        fault(&mut rig);
        hold(&mut rig, since, 40);
        let has_ended = rig.gateway.read_own(&input("s", &["x"])).map(|row| row[0].to_f64() == 12.0);
        assert_eq!(has_ended, (!had_ended).then_some(false));
        hold(&mut rig, since, 70);
        assert_eq!(x(&rig), 12.0);
    }
}

#[test]
fn a_missed_change_does_not_let_a_default_timer_end_early() {
    let plan = |revision| declaring_as(DEFAULT_TIMER, revision, "s", "y", 6.0);
    for is_certain in [false, true] {
        let mut rig = Rig::new(plan(1));
        command(&mut rig, 0, [Command::Next(numbers(&[2.0, 0.0]))]);
        let since = rig.now;
        hold(&mut rig, since, 32);
        let missed = vec![Narrowing { revision: Revision(2), is_certain, timers: vec![0] }];
        rig.say(0, Message::Assignment(Box::new(plan(3).sealed()), Vec::new(), Vec::new(), missed));
        rig.deploy(plan(3));
        hold(&mut rig, since, 30);
        let row = rig.gateway.read_own(&input("s", &["x"]));
        assert!(row.as_ref().is_none_or(|row| row[0].to_f64() < 6.0), "{row:?}, {is_certain}");
        hold(&mut rig, since, 15);
        assert_eq!(x(&rig), 6.0);
    }
}

/// A timer that was reset just now. It starts at 2.
fn with_timer() -> Rig {
    let mut rig = Rig::new(declaring_as(DEFAULT_TIMER, 1, "s", "y", 1_000.0));
    command(&mut rig, 0, rate(1.0));
    command(&mut rig, 0, [Command::Next(numbers(&[2.0, 0.0]))]);
    rig
}

/// Answers ten times a second for so long, that the atom has held since this time.
fn hold(rig: &mut Rig, since: Instant, tenths: u32) {
    for _ in 0..tenths {
        let held = Some((rig.now + ms(100) - since).min(REMEMBERED));
        command(rig, 0, Answer { held, ..rate(1.0).into() });
    }
}

#[test]
fn no_dip_makes_a_timer_late_for_the_spell_after_it() {
    for (dip_tenths, has_late_answer) in [(1, false), (10, false), (9, true)] {
        let mut rig = with_timer();
        let reset = || Answer::from([Command::Next(numbers(&[2.0, 0.0]))]);
        for _ in 0..3 {
            let since = rig.now;
            hold(&mut rig, since, 10);
            command(&mut rig, 0, reset());
            if has_late_answer {
                command(&mut rig, 0, Answer { age: ms(150), ..rate(1.0).into() });
            }
            (1..dip_tenths).for_each(|_| command(&mut rig, 0, reset()));
            assert_eq!(x(&rig), 2.0);
        }
        let since = rig.now;
        hold(&mut rig, since, 9);
        assert_eq!(x(&rig), 2.0);
        hold(&mut rig, since, 2);
        assert_eq!(x(&rig), 3.0);
    }
}

#[test]
fn a_timer_starts_again_from_a_dip_that_no_answer_told_of_in_its_time() {
    for silence_ms in [0, 2_500] {
        let mut rig = with_timer();
        let (first, second) = (rig.now, rig.now + ms(10_100));
        hold(&mut rig, first, 100);
        rig.wait(ms(silence_ms));
        hold(&mut rig, second, 1);
        assert_eq!(x(&rig), 2.0 + (silence_ms / 1_000) as f64);
    }
}

/// The timer has counted 2 s when it is told of revision 2, which it has missed.
#[test]
fn a_missed_change_restarts_only_its_own_timers_and_takes_an_end_back_only_if_certain() {
    let atom = || TIMER;
    let (running, ended) = (1_000.0, 4.0);
    let cases = [
        (running, 0, false, 2.0),
        (running, 1, true, 4.0),
        (ended, 0, false, 4.0),
        (ended, 0, true, 2.0),
        (ended, 1, true, 4.0),
    ];
    for (end, place, is_certain, expected) in cases {
        let mut rig = Rig::new(declaring_as(atom(), 1, "s", "y", end));
        command(&mut rig, 0, [Command::Next(numbers(&[2.0, 0.0]))]);
        let since = rig.now;
        hold(&mut rig, since, 22);
        let missed = vec![Narrowing { revision: Revision(2), is_certain, timers: vec![place] }];
        let plan = declaring_as(atom(), 3, "s", "y", end);
        rig.say(0, Message::Assignment(Box::new(plan.sealed()), Vec::new(), Vec::new(), missed));
        rig.deploy(plan);
        hold(&mut rig, since, 2);
        assert_eq!(x(&rig), expected, "{end}, {place}, {is_certain}");
    }
}

#[test]
fn a_missed_change_is_heeded_once_though_the_first_copy_of_the_assignment_does_not_tell_of_it() {
    let plan = |revision, end| declaring_as(TIMER, revision, "s", "y", end);
    for (end, is_certain) in [(4.0, true), (1_000.0, false)] {
        let mut rig = Rig::new(plan(1, end));
        command(&mut rig, 0, [Command::Next(numbers(&[2.0, 0.0]))]);
        let since = rig.now;
        hold(&mut rig, since, 22);
        rig.deploy(plan(3, end));
        for (tenths, expected) in [(2, 2.0), (12, 3.0)] {
            let missed = vec![Narrowing { revision: Revision(2), is_certain, timers: vec![0] }];
            rig.say(1, Message::Assignment(Box::new(plan(3, end).sealed()), Vec::new(), Vec::new(), missed));
            hold(&mut rig, since, tenths);
            assert_eq!(x(&rig), expected, "{end}");
        }
    }
}

#[test]
fn a_timer_allows_for_its_spell_having_been_dated_too_early() {
    let mut rig = with_timer();
    let since = rig.now;
    for _ in 0..10 {
        // A round trip of 50 ms adds that much to an age, each way.
        let held = Some(rig.now + ms(100) - since);
        command(&mut rig, 0, Answer { held, age: ms(100), ..rate(1.0).into() });
    }
    rig.wait(ms(50));
    assert_eq!(x(&rig), 2.0);
    rig.wait(ms(100));
    assert_eq!(x(&rig), 3.0);
}

#[test]
fn a_returning_gateway_that_dates_the_same_dip_a_little_later_takes_no_end_back() {
    let mut rig = Rig::new(declaring_as(DEFAULT_TIMER, 1, "s", "y", 3.0));
    command(&mut rig, 0, Answer { missing: 1, ..[Command::Next(numbers(&[2.0, 0.0]))].into() });
    let since = rig.now + ms(100);
    while x(&rig) == 2.0 && rig.now - since < ms(1_500) {
        let held = Some(rig.now + ms(100) - since);
        command(&mut rig, 0, Answer { held, missing: 1, ..rate(1.0).into() });
    }
    assert_eq!(x(&rig), 3.0);
    hold(&mut rig, since + ms(250), 1);
    assert_eq!(x(&rig), 3.0);
}

/// A link that has just become quick makes readings seem far older than its round trip would say.
#[test]
fn a_timer_allows_for_as_much_dating_error_as_its_answers_are_old() {
    let mut rig = with_timer();
    rig.wait(ms(1_000));
    let seems_since = rig.now - ms(550);
    for tenths in 1..=12 {
        let held = Some(rig.now + ms(100) - seems_since);
        command(&mut rig, 0, Answer { held, age: ms(600), ..rate(1.0).into() });
        assert!(tenths >= 10 || x(&rig) == 2.0, "it counted a second in {tenths} tenths");
    }
    assert_eq!(x(&rig), 3.0);
}

#[test]
fn a_timer_counts_a_silence_only_once_an_answer_has_covered_it() {
    let mut rig = with_timer();
    let since = rig.now;
    hold(&mut rig, since, 45);
    rig.wait(ms(2_700));
    assert_eq!(x(&rig), 6.0);
    hold(&mut rig, since, 1);
    assert_eq!(x(&rig), 9.0);
}

#[test]
fn a_readings_past_outlasts_a_change_of_its_columns_and_is_there_when_a_deploy_first_times_it() {
    let power = |is_timed| Plan { inputs: vec![Input { is_timed, ..input("power", &["kw"]) }], ..Plan::new(1, []) };
    let mut rig = Rig::new(power(false));
    for tick in 0..20 {
        let columns = input("power", if tick % 7 < 4 { &["kw"] } else { &["kw", "limit_kw"] }).columns;
        let sensor = rig.gateway.sensor(&device(), &"power".into(), &columns).unwrap();
        rig.gateway.handle_sample(sensor, rig.now, &numbers::<Vec<_>>(&[4.0, 9.0][..columns.len()]));
        rig.wait(TICK);
    }
    rig.deploy(Plan { revision: 2, ..power(true) });
    let past = rig.hosts[0].readings.as_ref().unwrap().past.of_lane(0);
    assert_eq!(Vec::from_iter(past.iter().map(|moment| &moment.rows.words[..])), [[4_000_000]]);
    let frame = rig.hosts[0].readings.as_ref().unwrap();
    assert!(frame.oldest - past[0].since.time(frame.oldest) > ms(2_500));
}

/// A failover has the gateway call four hosts, again and again. None of these ever answers.
#[test]
fn a_timer_on_200_readings_leaves_room_on_a_narrow_link() {
    let inputs = Vec::from_iter((0..200).map(|at| Input { is_timed: true, ..input(&format!("power{at}"), &["kw"]) }));
    let hosts = vec!["first", "second", "third", "thief"];
    let (mut rig, mut frames) = (Rig::new(Plan { inputs: inputs.clone(), hosts, ..Plan::new(1, []) }), Vec::new());
    let mut expected = poletop_protocol::link::Expected::default();
    expected.add_edge(20_000);
    rig.hosts.iter_mut().for_each(|host| host.links.expect(&[(id(GATEWAY), expected)].into()));
    for tick in 0..75 {
        if tick == 25 {
            rig.bytes_sent = 0;
            frames.clear();
        }
        for (at, input) in inputs.iter().enumerate() {
            let sensor = rig.gateway.sensor(&device(), &input.name, &input.columns).unwrap();
            let kw = 4.0 + ((at + 1) * tick * 37 % 101) as f64 / 1_000.0;
            rig.gateway.handle_sample(sensor, rig.now, &numbers::<Vec<_>>(&[kw]));
        }
        rig.wait(TICK);
        frames.push(Vec::from_iter(rig.hosts.iter().map(|host| host.readings.clone())));
    }
    let bits_per_s = rig.bytes_sent * 8 / 10;
    assert!(bits_per_s < 256_000, "it fills a link of 256 kbit/s, with {bits_per_s} bit/s");
    // Any of them could still serve it: each has a new frame within six ticks, with the whole past.
    for (old, new) in frames.iter().flatten().zip(frames[6..].iter().flatten()) {
        assert!(old != new && new.as_ref().unwrap().past.of_lane(0).len() >= 16);
    }
}

#[test]
fn a_clean_stop_saves_what_a_rate_has_added_to_a_kept_state() {
    let mut rig = with_state(true);
    command(&mut rig, 0, rate(10.0));
    command(&mut rig, 0, [Command::Hold]);
    rig.stop();
    rig.restart(rig.disk.clone());
    rig.wait(START);
    assert_eq!(x(&rig), 3.0);
}

#[test]
fn a_plan_that_is_still_serving_keeps_the_states_that_a_deploy_has_dropped() {
    for (name, second) in [("other", "y"), ("s", "z")] {
        let mut old = declaring(1, "s", "y", 1_000.0, false);
        old.outputs.push(leased("limit", 1.5));
        let mut rig = Rig::new(old);
        let mut new = Plan { inputs: Vec::new(), ..declaring(2, name, second, 1_000.0, false) };
        new.outputs.push(leased("limit", 1.5));
        rig.deploy(new);
        let [jump] = next(7.0);
        command(&mut rig, 0, Answer { revision: Some(1), ..[jump, set(9.0)].into() });
        let mut sent = Vec::new();
        for _ in 0..200 {
            rig.wait(ms(10));
            sent.extend(rig.hosts[0].old_plans_readings.take());
        }
        let rows = Vec::from_iter(sent.iter().map(|it| split_readings(&it.rows, [2].into_iter()).next().flatten()));
        assert!(
            rows.iter().all(Option::is_some) && rows.last() == Some(&Some(&[7_000_000, 1_000_000][..])),
            "{rows:?}"
        );
    }
}

#[test]
fn a_plan_that_is_still_serving_does_not_read_a_row_that_a_deploy_has_clamped() {
    let with_limit = |mut plan: Plan| {
        plan.outputs.push(leased("limit", 1.5));
        plan
    };
    let mut rig = Rig::new(with_limit(declaring(1, "s", "y", 1_000.0, false)));
    let [jump] = next(7.0);
    command(&mut rig, 0, [jump, set(9.0)]);
    rig.deploy(with_limit(declaring(2, "s", "y", 3.0, false)));
    rig.wait(LEASE);
    let sent = rig.hosts[0].old_plans_readings.take().unwrap();
    assert_eq!(split_readings(&sent.rows, [2].into_iter()).next().flatten(), Some(&[7_000_000, 1_000_000][..]));
    assert_eq!(x(&rig), 3.0);
}

#[test]
fn an_input_of_the_equipment_does_not_hide_a_state_of_its_name() {
    let mut rig = with_state(false);
    let sensor = rig.gateway.sensor(&device(), &"s".into(), &input("s", &["x", "y"]).columns).unwrap();
    tend(&mut rig);
    for _ in 0..10 {
        rig.gateway.handle_sample(sensor, rig.now, &numbers::<Vec<_>>(&[9.0, 1.0]));
        rig.wait(TICK);
        assert_eq!(reported(&rig, 2).unwrap(), [2_000_000, 0]);
    }
}

#[test]
fn inputs_that_no_program_reads_are_bounded_and_crowd_out_none_that_one_does() {
    let mut rig = Rig::new(Plan { inputs: vec![input("power", &["kw"])], ..Plan::new(1, []) });
    let mut is_taken = |name: &str| rig.gateway.sensor(&device(), &name.into(), &["kw".into()].into()).is_some();
    assert_eq!((0..5_000).filter(|number| is_taken(&format!("junk{number}"))).count(), 1_024);
    assert!(is_taken("power") && is_taken("junk0") && is_taken("voltage"));
}

#[test]
fn a_state_that_has_lapsed_is_not_set_by_a_plan_that_is_known_to_be_old() {
    let mut rig = with_state(true);
    rig.wait(2 * LEASE);
    rig.say(0, poletop_protocol::Message::Reminder(poletop_plan::Revision(2)));
    command(&mut rig, 0, next(7.0));
    rig.wait(ms(100));
    assert_eq!(x(&rig), 2.0);
}
