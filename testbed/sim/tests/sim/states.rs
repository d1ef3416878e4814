//! States, timers and outputs that are declared `hold`, in a whole cluster.

use poletop_language::Sheet;
use poletop_record::{Source, Time};
use poletop_scenario::{Conditions, Disk, Fault, Happening, PlantEvent, ProgramText, Request};

use self::Commands::{NotRepeated, Sent, Withheld};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, SILENCE, Stage, named, seconds};

/// `hot` is true of a feeder's inverters while any of its buses is far over its limit.
const HEAD: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 1) if inverter(I, _).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
    hot(I) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.2.
";

pub fn village(rules: &str, length: f64) -> Stage {
    let mut stage = Stage::village("curtail", length);
    stage.0.program = ProgramText { name: "states.rules".into(), text: [HEAD, rules].concat() };
    stage
}

/// The bus f1b5, which has the inverter f1i1, is far over its limit for a while.
pub fn swell(stage: &mut Stage, at: f64, lasting: f64) {
    let (buses, period, lasting) = (vec!["f1b5".into()], seconds(1.0), Some(seconds(lasting)));
    let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting };
    stage.0.add(seconds(at), Happening::Plant(swell));
}

/// When a rule cut the inverter to nothing.
pub fn cuts(outcome: &Outcome, inverter: &str) -> Vec<f64> {
    let cuts = outcome.writes("limit", inverter).filter(|it| it.source == Source::Rule && it.value.to_f64() == 0.0);
    cuts.map(|write| outcome.seconds(write.at)).collect()
}

#[test]
fn an_output_that_a_deploy_declares_hold_is_left_as_it_is() {
    let held = HEAD.replace("take min.", "take min hold.").replace("failsafe limit(I, 1) if inverter(I, _).", "");
    let program = ProgramText { name: "held.rules".into(), text: held + "limit(I, 0) if hot(I)." };
    let outcome = village("limit(I, 5) if inverter(I, _).", 6.0).deploy(1.0, program).play();
    assert_eq!(outcome.writes("limit", "f1i1").find(|write| write.value.to_f64() != 5.0), None);
}

/// The second plan must write the value, to start the device's timer. The third cancels that lease.
#[test]
fn a_value_that_is_leased_between_two_holds_is_no_duplicate() {
    let (mut stage, rule) = (village("", 12.0), "limit(I, 5) if inverter(I, _).");
    let held =
        HEAD.replace("take min.", "take min hold.").replace("failsafe limit(I, 1) if inverter(I, _).", "") + rule;
    let [held, leased] = [held, [HEAD, rule].concat()].map(|text| ProgramText { name: "either.rules".into(), text });
    stage.0.program = held.clone();
    let outcome = stage.deploy(3.0, leased).deploy(5.0, held).play();
    assert_eq!(outcome.record.plant.writes["limit"]["f1i1"].len(), 2);
}

#[test]
fn a_command_is_not_given_again_when_an_optional_reading_comes_back() {
    let held = HEAD.replace("take min.", "hold.").replace("failsafe limit(I, 1) if inverter(I, _).", "");
    let (buses, lasting) = (|| vec!["f1b5".to_owned()], Some(seconds(3.0)));
    let mut stage = village("", 24.0);
    stage.0.program.text = held.replace("number) at bus.", "number) at bus optional.") + "limit(I, 0) if hot(I).";
    swell(&mut stage, 1.0, 40.0);
    let silence = PlantEvent::Mute { buses: buses(), inverters: Vec::new(), lasting };
    stage.0.add(seconds(4.0), Happening::Plant(silence));
    let restart = PlantEvent::Field { buses: buses(), controllers: Vec::new(), fault: KILL, lasting };
    stage.0.add(seconds(12.0), Happening::Plant(restart));
    assert_commands(stage, "f1i0", NotRepeated);
}

/// What becomes of the commands that the rules give an inverter, the last of which stands.
#[derive(Clone, Copy)]
pub enum Commands {
    /// So many are sent, and no alarm stands. The output is sure.
    Sent(usize),
    /// The output is not sure, so only the first is sent. The last is another, and has an alarm.
    Withheld,
    /// There is one, and it is sent. The output is not sure, so a fault may leave an alarm.
    NotRepeated,
}

/// With devices that cannot be read, which show every repeat.
#[track_caller]
pub fn assert_commands(mut stage: Stage, inverter: &str, expected: Commands) {
    stage.0.devices.read_back = false;
    let text = stage.0.program.text.clone();
    let outcome = stage.play();
    let mut alarms =
        outcome.record.plant.commands_in_doubt.iter().filter(|it| it.line.0 == "limit" && it.line.1 == inverter);
    let (sent, has_an_alarm) = (cuts(&outcome, inverter).len(), alarms.any(|it| it.until == Time::NEVER));
    match expected {
        Sent(count) => assert_eq!((sent, has_an_alarm), (count, false), "{text}"),
        Withheld => assert_eq!((sent, has_an_alarm), (1, true), "{text}"),
        NotRepeated => assert_eq!(sent, 1, "{text}"),
    }
}

/// f1i1 goes to the gateway of f1b9.
pub fn move_f1i1(stage: Stage, at: f64) -> Stage {
    let (mut grid, program) = (stage.0.grid.clone(), stage.0.program.clone());
    let moved = grid.sheets["inverter"].text().replace("f1i1,f1b5,", "f1i1,f1b9,");
    grid.sheets.insert("inverter".into(), Sheet::parse("inverter.csv".into(), moved).unwrap().into());
    stage.ask(at, Request::Deploy { program, grid: Some(grid), leave: Default::default() })
}

/// `limit` is declared `hold`, and `voltage` is followed by `clause`.
pub fn holding(clause: &str, rules: &str, length: f64) -> Stage {
    let held = HEAD.replace("take min.", "hold.").replace("failsafe limit(I, 1) if inverter(I, _).", "");
    let mut stage = village("", length);
    stage.0.program.text = held.replace("number) at bus.", &format!("number) at bus {clause}.")) + rules;
    swell(&mut stage, 1.0, 60.0);
    stage
}

pub fn mute(stage: &mut Stage, bus: &str, at: f64, lasting: f64) {
    let (buses, lasting) = (vec![bus.to_owned()], Some(seconds(lasting)));
    stage.0.add(seconds(at), Happening::Plant(PlantEvent::Mute { buses, inverters: Vec::new(), lasting }));
}

#[test]
fn a_command_is_not_given_again_when_one_optional_reading_goes_as_another_returns() {
    // Most of those changes are in one answer, since a reading is missing from 1.05 s after its last sample.
    for tenths in 0..6 {
        let mut stage = holding("optional", "limit(I, 0) if hot(I).", 10.0);
        mute(&mut stage, "f1b4", 1.0, 3.6 + 0.1 * f64::from(tenths));
        mute(&mut stage, "f1b5", 4.0, 3.0);
        assert_commands(stage, "f1i0", NotRepeated);
    }
}

/// The command is withdrawn for f1b5's voltage. The power of f1i1 could not have kept it.
#[test]
fn a_command_that_ends_and_begins_again_with_an_unrelated_reading_has_an_alarm() {
    let rules = "
        input power(inverter; kw: number) at inverter optional.
        metered(F, count) if power(I, _), inverter(I, B), bus(B, F, _).
        limit(I, 0) if hot(I), inverter(I, B), bus(B, F, _), metered(F, N), N > 0.
    ";
    let mut stage = holding("", rules, 13.0);
    stage.0.events.clear();
    stage.0.devices.read_back = false;
    [(1.0, 5.0), (9.0, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    // So that reading will go and come in the very frames in which the high voltage does.
    let mut stage = cut_off_f1b5(cut_off_f1b5(stage, 5.7, 0.7), 8.8, 0.7);
    assert_commands(Stage(stage.0.clone()), "f1i0", Withheld);
    let mute = PlantEvent::Mute { buses: Vec::new(), inverters: vec!["f1i1".to_owned()], lasting: Some(seconds(4.0)) };
    stage.0.add(seconds(5.0), Happening::Plant(mute));
    assert_commands(stage, "f1i0", Withheld);
}

#[test]
fn a_command_is_not_given_again_when_a_timer_has_ended_only_for_a_missing_reading() {
    let rules = "
        state on(inverter; x: 0..1 starts 0) at inverter.
        cold(I) if inverter(I, _), not hot(I).
        next on(I, 1) if hot(I).
        next on(I, 0) if cold(I) for 2 s.
        limit(I, 0) if on(I, 1).
    ";
    let mut stage = holding("optional", rules, 15.0);
    assert_commands(cut_off_f1b5(Stage(stage.0.clone()), 5.0, 7.0), "f1i0", NotRepeated);
    stage.0.events.clear();
    [(1.0, 4.0), (12.0, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    assert_commands(stage, "f1i0", Withheld);
}

#[test]
fn a_timer_whose_gateway_restarts_gives_a_hold_output_no_other_value() {
    let rules = format!("{TIMED_AT_F1B5} limit(I, 5) if inverter(I, B), bus(B, F, _), not tripped(F).");
    let outcome = kill_f1b5(holding("", &rules, 16.0), 8.0, 0.1).play();
    assert!(cuts(&outcome, "f1i0").len() == 1, "it was operated twice more");
}

/// f1b5 has the timer, and all the feeder's inverters are cut by it.
const TIMED_AT_F1B5: &str = "
    high(B) if voltage(B, V), V > 1.2.
    tripped(F) if high(B) for 4 s, bus(B, F, _).
    limit(I, 0) if inverter(I, B), bus(B, F, _), tripped(F).
";

#[test]
fn a_command_is_not_given_again_when_its_timer_starts_afresh() {
    type Trouble = fn(Stage) -> Stage;
    let troubles: [(&str, Trouble); 5] = [
        ("", |mut stage| {
            let (buses, lasting) = (vec!["f1b5".into()], Some(seconds(0.1)));
            let restart = PlantEvent::Field { buses, controllers: Vec::new(), fault: KILL, lasting };
            stage.0.add(seconds(8.0), Happening::Plant(restart));
            stage
        }),
        ("", |stage| {
            let text = stage.0.program.text.replace("for 4 s", "for 5 s");
            stage.deploy(8.0, ProgramText { name: "longer.rules".into(), text })
        }),
        ("", |stage| cut_off_f1b5(stage, 8.0, 5.0)),
        ("", |mut stage| {
            mute(&mut stage, "f1b5", 8.0, 2.0);
            stage
        }),
        ("optional", |mut stage| {
            mute(&mut stage, "f1b5", 8.0, 2.0);
            stage
        }),
    ];
    for (clause, trouble) in troubles {
        let mut stage = trouble(holding(clause, TIMED_AT_F1B5, 20.0));
        stage.0.devices.read_back = false;
        assert_eq!(cuts(&stage.play(), "f1i0").len(), 1);
    }
}

#[test]
fn a_command_is_not_given_again_when_a_timer_or_a_state_follows_one_that_starts_afresh() {
    let latch = "
        next latch(B, 1) if was(B).
        next latch(B, 0) if bus(B, _, _), not was(B).
        long(B) if latch(B, 1).
    ";
    let state = |kind| format!("state latch(bus; on: 0..1 starts 0) at bus {kind}. {latch}");
    assert_one_command_through_an_outage("long(B) if bus(B, _, _), was(B) for 2 s.", Sent(1));
    assert_one_command_through_an_outage(&state(""), NotRepeated);
    assert_one_command_through_an_outage(&state("kept"), Sent(1));
}

#[test]
fn a_command_is_not_given_again_behind_a_chain_of_three_timers() {
    let chain = "next_to(B) if bus(B, _, _), was(B) for 1 s. long(B) if bus(B, _, _), next_to(B) for 2 s.";
    assert_one_command_through_an_outage(chain, Sent(1));
}

/// Each link of a chain makes `after` of `before`.
const LINKS: [&str; 5] = [
    "after(B) if bus(B, _, _), before(B) for 1 s.",
    "state s_after(bus; on: 0..1 starts 0) at bus kept. after(B) if s_after(B, 1).
     next s_after(B, 1) if before(B). next s_after(B, 0) if bus(B, _, _), not before(B).",
    // A ramp that is far from its end.
    "state s_after(bus; x: 0..1000 starts 0) at bus. after(B) if s_after(B, X), X > 1.
     rate s_after(B, 1) if before(B). next s_after(B, 0) if bus(B, _, _), not before(B).",
    // A count of steps.
    "state s_after(bus; n: 0..4 starts 0) at bus. after(B) if s_after(B, 4).
     next s_after(B, min(N + 1, 4)) if before(B), s_after(B, N). next s_after(B, 0) if bus(B, _, _), not before(B).",
    // Every pole of the feeder sees this one, and none but its own sees those before.
    "t_after(B) if bus(B, _, _), before(B) for 1 s. after(B) if bus(B, F, _), bus(Other, F, _), t_after(Other).",
];

#[test]
fn a_command_is_not_given_again_behind_any_chain_of_states() {
    let sure = [&[0, 0, 0, 0, 0, 0][..], &[1, 1, 1, 0]].map(|chain| (chain, Sent(2)));
    let unsure = [&[2, 0, 2][..], &[3, 1, 3, 0], &[0, 0, 4, 0, 1, 2]].map(|chain| (chain, Withheld));
    for (chain, expected) in sure.into_iter().chain(unsure) {
        let link = |(at, &link): (usize, &usize)| {
            LINKS[link].replace("before", &format!("c{at}")).replace("after", &format!("c{}", at + 1))
        };
        let rules = format!(
            "high(B) if voltage(B, V), V > 1.2. c0(B) if high(B) for 6 s. {} limit(I, 0) if inverter(I, B), c{}(B).",
            Vec::from_iter(chain.iter().enumerate().map(link)).join(" "),
            chain.len()
        );
        let mut stage = holding("", &rules, 66.0);
        stage.0.events.clear();
        // An outage repeats nothing, and a real dip after it swallows nothing.
        [(0.0, 42.0), (46.0, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
        assert_commands(cut_off_f1b5(stage, 18.0, 5.0), "f1i1", expected);
    }
}

/// f1b5 keeps a ramp that never ends, and is restarted at these times.
fn with_a_long_ramp(rules: &str, restarts: &[f64]) -> Stage {
    let ramp = "state ramp(bus; s: 0..1000 starts 0) at bus. rate ramp(B, 1) if voltage(B, V), V > 1.2. ";
    let stage = holding("", &[ramp, rules].concat(), 22.0);
    restarts.iter().fold(stage, |stage, &at| crate::field::with_fault(stage, at, KILL, 0.1))
}

#[test]
fn a_command_is_not_given_again_when_it_returns_before_its_ramp_has_ended() {
    let rules = "limit(I, 0) if inverter(I, B), bus(B, F, _), bus(Other, F, _), ramp(Other, S), S > 2.";
    assert_commands(with_a_long_ramp(rules, &[6.0, 14.0]), "f1i0", NotRepeated);
}

#[test]
fn a_command_is_not_given_again_when_a_deploy_widens_a_ramp_that_is_on_its_way_back() {
    let rules = "limit(I, 0) if inverter(I, B), bus(B, F, _), bus(Other, F, _), ramp(Other, S), S > 6.";
    let stage = with_a_long_ramp(rules, &[9.0]);
    let text = stage.0.program.text.replace("0..1000", "0..2000");
    assert_commands(stage.deploy(13.0, ProgramText { name: "wider.rules".into(), text }), "f1i0", NotRepeated);
}

#[test]
fn a_ramp_that_an_output_cannot_depend_on_swallows_none_of_its_commands() {
    let rules = "
        rate ramp(B, 1) if voltage(B, V), V <= 1.2.
        longest(F, max S) if ramp(B, S), bus(B, F, _).
        output fan(inverter; x: number) at inverter hold.
        fan(\"f1i1\", 1) if longest(\"f1\", S), S > 2, peak(\"f1\", _).
        limit(\"f1i0\", 0) if hot(\"f1i0\").
    ";
    let mut stage = with_a_long_ramp(rules, &[]);
    stage.0.events.clear();
    [(1.0, 6.0), (14.0, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    // The first answers of its new start have no value, and name the ramp.
    let stage = crate::field::with_fault(stage, 6.0, KILL, 2.0);
    assert_commands(stage, "f1i0", Sent(2));
}

/// The rules make `long` of `was`, which is a timer.
fn assert_one_command_through_an_outage(rules: &str, expected: Commands) {
    let rules = format!(
        "high(B) if voltage(B, V), V > 1.2. was(B) if high(B) for 5 s. {rules}
         limit(I, 0) if inverter(I, B), long(B)."
    );
    assert_commands(cut_off_f1b5(holding("", &rules, 24.0), 10.0, 5.0), "f1i1", expected);
}

#[test]
fn a_command_is_not_given_again_when_a_ramp_at_another_gateway_starts_afresh() {
    let rules = "
        state ramp(bus; s: 0..3 starts 0) at bus.
        rate ramp(B, 1) if voltage(B, V), V > 1.2.
        limit(I, 0) if inverter(I, B), bus(B, F, _), bus(Other, F, _), ramp(Other, 3).
    ";
    let mut stage = holding("", rules, 16.0);
    let (buses, lasting) = (vec!["f1b5".into()], Some(seconds(0.1)));
    stage.0.add(seconds(6.0), Happening::Plant(PlantEvent::Field { buses, controllers: vec![], fault: KILL, lasting }));
    assert_commands(stage, "f1i0", NotRepeated);
}

#[test]
fn a_command_is_given_again_after_a_dip_that_its_timer_hears_of_late() {
    let mut stage = holding("", TIMED_AT_F1B5, 16.0);
    stage.0.events.clear();
    [(1.0, 7.0), (8.2, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    assert_commands(cut_off_f1b5(stage, 7.9, 0.6), "f1i0", Sent(2));
}

#[test]
fn a_command_is_given_again_when_its_timer_has_been_reset_by_a_dip() {
    let mut stage = holding("", TIMED_AT_F1B5, 16.0);
    stage.0.events.clear();
    [(1.0, 7.0), (9.0, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    assert_commands(stage, "f1i0", Sent(2));
}

/// The devices carry out every command that they are sent, so `duplicate` sees each repeat.
fn with_devices_that_cannot_be_read() -> Stage {
    let mut stage = holding("", "limit(I, 0) if hot(I).", 12.0);
    stage.0.devices.read_back = false;
    stage
}

#[test]
fn no_outage_repeats_a_command_to_a_device_that_cannot_be_read() {
    let stage = with_devices_that_cannot_be_read().fault(2.0, KILL, poletop_scenario::Who::All, 3.0);
    let outcome = crate::field::with_fault(stage, 7.0, CUT, 3.0).play();
    assert_eq!(["f1i0", "f1i1"].map(|inverter| cuts(&outcome, inverter).len()), [1, 1]);
}

#[test]
fn a_restart_repeats_no_command_to_a_device_that_cannot_be_read() {
    crate::field::with_fault(with_devices_that_cannot_be_read(), 4.0, KILL, 1.0).play();
}

#[test]
fn an_old_or_empty_disk_repeats_no_command_to_a_device_that_cannot_be_read() {
    for disk in [Disk::Old, Disk::Empty] {
        let outcome =
            crate::field::with_fault(with_devices_that_cannot_be_read(), 5.0, Fault::Kill { disk }, 1.0).play();
        assert_eq!(["f1i0", "f1i1"].map(|inverter| cuts(&outcome, inverter).len()), [1, 1]);
    }
}

/// The disk is from before the command, which no keeper has heard of. Only the gateway's hosts can tell.
#[test]
fn an_old_disk_repeats_no_command_to_a_device_that_cannot_be_read_though_the_keepers_missed_it() {
    let stage = with_devices_that_cannot_be_read().fault(0.2, KILL, poletop_scenario::Who::Keepers, 4.0);
    let outcome = crate::field::with_fault(stage, 3.0, Fault::Kill { disk: Disk::Old }, 2.0).play();
    assert_eq!((cuts(&outcome, "f1i1").len(), outcome.record.plant.commands_in_doubt.is_empty()), (1, false));
}

/// The disk is lost before the keepers have heard of the command, or just after, or before it is sent.
#[test]
fn a_lost_disk_never_repeats_a_command_to_a_device_that_cannot_be_read_and_withholds_one_only_with_an_alarm() {
    let mut withheld = 0;
    for step in 0..12 {
        let (at, fault) = (0.9 + 0.1 * f64::from(step), Fault::Kill { disk: Disk::Empty });
        let outcome = crate::field::with_fault(with_devices_that_cannot_be_read(), at, fault, 1.0).play();
        let plant = &outcome.record.plant;
        let (sent, alarms) = (plant.writes["limit"].get("f1i1").map_or(0, Vec::len), plant.commands_in_doubt.len());
        assert!(sent == 1 || sent == 0 && alarms > 0, "killed at {at} s: sent {sent} times, with {alarms} alarms");
        withheld += 1 - sent;
    }
    assert!((1..12).contains(&withheld), "the kills must fall on both sides of the command: {withheld}");
}

/// Its gateway hears the same as if the command had gone on. See the journal.
#[test]
fn known_issue_a_command_with_no_number_that_ends_and_begins_again_while_its_gateway_is_away_is_given_anew() {
    let mut stage = holding("", "limit(I, 0) if inverter(I, _), voltage(\"f1b9\", V), V > 1.2.", 16.0);
    stage.0.events.clear();
    stage.0.devices.read_back = false;
    let (buses, period) = (|| vec!["f1b9".to_owned()], seconds(1.0));
    for (at, lasting) in [(1.0, 5.0), (9.0, 30.0)] {
        let lasting = Some(seconds(lasting));
        let swell = PlantEvent::Oscillate { buses: buses(), centre_pu: 1.3, amplitude_pu: 0.0, period, lasting };
        stage.0.add(seconds(at), Happening::Plant(swell));
    }
    let outcome = cut_off_f1b5(stage, 4.0, 7.0).play();
    assert_eq!(cuts(&outcome, "f1i0").len(), 2);
    poletop_known::Issue { measure: "commands of two that are lost", right: 0.0, worst: 1.0 }
        .counts(cuts(&outcome, "f1i1").len().abs_diff(2));
}

#[test]
fn a_move_repeats_no_command_to_a_device_that_cannot_be_read() {
    for at in [1.6, 4.0] {
        let outcome = move_f1i1(with_devices_that_cannot_be_read(), at).play();
        assert_eq!(cuts(&outcome, "f1i1").len(), 1);
    }
}

#[test]
fn a_timer_is_not_ended_by_spells_that_are_each_too_short() {
    let mut stage = village("limit(I, 5) if inverter(I, _). limit(I, 0) if hot(I) for 1 s.", 30.0);
    stage.0.links = Conditions::HARSH;
    (0..36).for_each(|spell| swell(&mut stage, 0.8 * f64::from(spell), 0.6));
    let outcome = stage.play();
    let count = outcome.inverters("feeder", "f1").into_iter().flat_map(|inverter| cuts(&outcome, inverter)).count();
    assert!(count == 0, "`for 1 s` came true on spells of 0.6 s, {count} times");
}

/// A spell that lasts begins at second 5, after short ones that begin at `short_spells`. Two other buses oscillate.
fn assert_a_timer_of_2_s_ends_by(latest: f64, short_spells: &[f64], seed: Option<u64>) {
    let rules = "
        lowest(F, min V) if voltage(B, V), bus(B, F, _).
        limit(I, 5) if inverter(I, _).
        limit(I, 4) if inverter(I, B), bus(B, F, _), lowest(F, V), V < 0.9.
        limit(I, 0) if hot(I) for 2 s.
    ";
    let mut stage = village(rules, 12.0);
    stage.0.seed = seed.unwrap_or(stage.0.seed);
    short_spells.iter().for_each(|&at| swell(&mut stage, at, 0.6));
    swell(&mut stage, 5.0, 30.0);
    let (buses, period) = (vec!["f1b2".into(), "f1b9".into()], seconds(0.8));
    let churn = PlantEvent::Oscillate { buses, centre_pu: 0.9, amplitude_pu: 0.02, period, lasting: None };
    stage.0.add(seconds(0.0), Happening::Plant(churn));
    let outcome = stage.play();
    for inverter in outcome.inverters("feeder", "f1") {
        let cuts = cuts(&outcome, inverter);
        assert!(matches!(cuts[..], [at] if (7.0..latest).contains(&at)), "the timer of {inverter} ended at {cuts:?}");
    }
}

#[test]
fn a_timer_ends_though_other_buses_oscillate() {
    assert_a_timer_of_2_s_ends_by(8.0, &[], None);
    assert_a_timer_of_2_s_ends_by(8.0, &[4.0, 3.0, 2.0, 1.0], None);
}

#[test]
fn a_timer_that_has_just_been_reset_ends_within_a_second_of_its_time() {
    (1..=12).for_each(|seed| assert_a_timer_of_2_s_ends_by(8.0, &[4.0], Some(seed)));
}

#[test]
fn a_timer_sees_a_lone_dip_that_its_links_lose() {
    let mut stage = village("limit(I, 5) if inverter(I, _). limit(I, 0) if hot(I) for 3 s.", 7.0);
    [1.0, 3.2].into_iter().for_each(|at| swell(&mut stage, at, 2.0));
    let (buses, lasting) = (vec!["f1b5".into()], Some(seconds(0.6)));
    let loss = PlantEvent::Field { buses, controllers: Vec::new(), fault: CUT, lasting };
    stage.0.add(seconds(2.9), Happening::Plant(loss));
    assert!(cuts(&stage.play(), "f1i0").is_empty(), "`for 3 s` came true across a dip");
}

/// Ways to say that `over` is true of f1i1 while f1b5 swells.
const ATOMS: [&str; 5] = [
    "over(I) if inverter(I, B), voltage(B, V), V > 1.2.",
    "over(I) if hot(I).",
    "excess(F, sum max(0, V - 1.1)) if voltage(B, V), bus(B, F, _).
     over(I) if inverter(I, B), bus(B, F, _), excess(F, X), X > 0.1.",
    "fine(F) if peak(F, V), V < 1.2.
     over(I) if inverter(I, B), bus(B, F, _), not fine(F).",
    // Each reading is compared with itself on its way down, so a past that mixed two cuts would seem to dip.
    "worst(F, count) if peak(F, V), voltage(B, V), bus(B, F, _).
     over(I) if inverter(I, B), bus(B, F, _), worst(F, _), hot(I).",
];

fn timing(atom: &str, length: f64) -> Stage {
    village(&format!("{atom} limit(I, 5) if inverter(I, _). limit(I, 0) if over(I) for 3 s."), length)
}

pub fn cut_off_f1b5(mut stage: Stage, at: f64, lasting: f64) -> Stage {
    let (buses, lasting) = (vec!["f1b5".into()], Some(seconds(lasting)));
    stage.0.add(seconds(at), Happening::Plant(PlantEvent::Field { buses, controllers: vec![], fault: CUT, lasting }));
    stage
}

#[test]
fn a_timer_counts_from_a_dip_that_any_fault_has_hidden() {
    let faults: [fn(Stage) -> Stage; 4] = [
        |stage| cut_off_f1b5(stage, 2.9, 0.6),
        |stage| cut_off_f1b5(stage, 2.5, 2.0),
        |stage| stage.fault(2.95, KILL, named(&["s1a"]), 2.0),
        |stage| stage.fault(2.95, SILENCE, named(&["p1", "p2", "p3"]), 0.7),
    ];
    for (atom, (place, fault)) in ATOMS.iter().flat_map(|atom| faults.iter().enumerate().map(move |it| (atom, it))) {
        let mut stage = timing(atom, 8.0);
        [(1.0, 2.0), (3.2, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
        let cuts = cuts(&fault(stage).play(), "f1i1");
        assert!(matches!(cuts[..], [at] if (6.2..7.2).contains(&at)), "{cuts:?} after fault {place}, with {atom}");
    }
}

#[test]
fn a_timer_does_not_end_while_the_end_of_its_spell_is_on_its_way() {
    for atom in &ATOMS[..2] {
        let mut stage = timing(atom, 6.0);
        swell(&mut stage, 1.0, 2.6);
        let outcome = cut_off_f1b5(stage, 3.5, 1.2).play();
        assert_eq!([cuts(&outcome, "f1i0"), cuts(&outcome, "f1i1")], [[0.0; 0]; 2], "with {atom}");
    }
}

#[test]
fn a_timer_that_has_ended_starts_again_after_a_dip_that_its_links_lose() {
    let mut stage = timing(ATOMS[1], 10.0);
    [(1.0, 4.0), (5.2, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    let cuts = cuts(&cut_off_f1b5(stage, 4.9, 0.6).play(), "f1i0");
    assert!(matches!(cuts[..], [_, again] if (8.2..9.2).contains(&again)), "{cuts:?}");
}

#[test]
fn a_timer_that_has_ended_is_not_true_again_after_a_dip_that_its_gateway_has_yet_to_hear_of() {
    // f1b5 has the sensor, f1b9 has the timer, and f1i0 is at neither.
    let rules = "
        over(B) if bus(B, _, _), B = \"f1b9\", voltage(\"f1b5\", V), V > 1.2.
        long(B) if over(B) for 4 s.
        limit(I, 5) if inverter(I, _).
        limit(\"f1i0\", 0) if long(\"f1b9\").
    ";
    for fault in [CUT, Fault::Pause] {
        let mut stage = village(rules, 13.0);
        [(1.0, 6.0), (7.4, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
        let (buses, lasting) = (vec!["f1b9".into()], Some(seconds(1.2)));
        stage.0.add(seconds(6.9), Happening::Plant(PlantEvent::Field { buses, controllers: vec![], fault, lasting }));
        let cuts = cuts(&stage.play(), "f1i0");
        assert!(matches!(cuts[..], [_, again] if (11.4..12.4).contains(&again)), "{cuts:?} after {fault:?}");
    }
}

/// The past that comes with the first answer after that ends it again, or nearly.
#[test]
fn a_timer_that_nobody_could_watch_is_missing_until_it_counts_again() {
    for (time, lasting) in [(2, 3.0), (3, 6.0), (4, 4.5)] {
        let mut stage = village(&format!("limit(I, 5) if inverter(I, _). limit(I, 0) if hot(I) for {time} s."), 15.0);
        swell(&mut stage, 0.0, 30.0);
        let outcome = cut_off_f1b5(stage, 6.0, lasting).play();
        for inverter in outcome.inverters("feeder", "f1") {
            assert_the_cut_stands(&outcome, inverter, 6.0);
            assert!(cuts(&outcome, inverter).last() > Some(&(6.0 + lasting)), "{inverter} was not cut again");
        }
    }
}

/// A timer at one bus cuts the whole grid, for a high voltage in another area. At second 5 the controllers of an area fail so, for 8 s.
fn with_a_grid_wide_timer(clause: &str, [timed, high]: [&str; 2], fault: Fault, area: &str) -> Outcome {
    let rules = format!(
        "over(B) if bus(B, _, _), B = \"{timed}\", voltage(_, V), V > 1.2. long(B) if over(B) for 2 s.
         limit(I, 5) if inverter(I, _). limit(I, 0) if inverter(I, _), long(_)."
    );
    with_a_failing_area(&rules, clause, high, fault, area)
}

fn with_a_failing_area(rules: &str, clause: &str, high: &str, fault: Fault, area: &str) -> Outcome {
    let mut stage = village(rules, 18.0);
    stage.0.program.text = stage.0.program.text.replace("number) at bus.", &format!("number) at bus {clause}."));
    let (buses, period) = (vec![high.into()], seconds(1.0));
    let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting: None };
    stage.0.add(seconds(0.0), Happening::Plant(swell));
    let rows = stage.0.grid.sheets["controller"].text().lines().filter_map(|row| row.split_once(','));
    let area = named(&Vec::from_iter(rows.filter(|(_, rest)| rest.starts_with(area)).map(|(id, _)| id)));
    stage.fault(5.0, fault, area, 8.0).play()
}

#[test]
fn an_area_that_can_send_but_not_receive_lifts_no_cut_of_its_timer_elsewhere() {
    for (clause, timed, area) in [("optional", "f1b5", "s1"), ("optional", "f2b1", "s2"), ("", "f2b1", "s2")] {
        let outcome = with_a_grid_wide_timer(clause, [timed, "f3b1"], Fault::Deafness, area);
        let writes =
            Vec::from_iter(outcome.writes("limit", "f3i0").map(|it| (outcome.seconds(it.at), it.value.to_f64())));
        let is_lifted = writes.iter().any(|&(at, value)| (5.0..13.0).contains(&at) && value == 5.0);
        assert!(!is_lifted && writes.last().unwrap().1 == 0.0, "{area} was deaf, and {writes:?}");
    }
}

/// The first cut reads the voltages too, which puts it in the scope of the state's commands.
#[test]
fn an_area_that_can_send_but_not_receive_lifts_no_cut_of_its_state_in_another_scope() {
    for (scope, also) in [("the same", ", top(_)"), ("another", "")] {
        let rules = format!(
            "state high(bus; x: 0..1 starts 0) at bus. top(max V) if voltage(_, V).
             next high(\"f1b5\", 1) if top(V), V > 1.2. next high(\"f1b5\", 0) if top(V), V <= 1.2.
             limit(I, 5) if inverter(I, _). limit(I, 0) if inverter(I, _), high(_, X), X > 0.5{also}."
        );
        let outcome = with_a_failing_area(&rules, "optional", "f3b1", Fault::Deafness, "s1");
        assert!(cuts(&outcome, "f3i0")[0] < 5.0);
        let lift = outcome.writes("limit", "f3i0").find(|it| outcome.seconds(it.at) > 5.0 && it.value.to_f64() == 5.0);
        assert_eq!(lift, None, "lifted in {scope} scope");
    }
}

#[test]
fn a_timer_that_does_without_a_dead_area_costs_no_failsafe_when_that_returns() {
    let outcome = with_a_grid_wide_timer("optional", ["f1b5", "f1b9"], KILL, "s3");
    for inverter in ["f1i0", "f1i1", "f2i0"] {
        let later = outcome.writes("limit", inverter).find(|it| outcome.seconds(it.at) > 9.0);
        assert_eq!(
            (later, outcome.writes("limit", inverter).last().unwrap().value.to_f64()),
            (None, 0.0),
            "{inverter}"
        );
    }
}

#[test]
fn a_timer_that_has_ended_is_not_true_again_just_after_a_required_reading_was_missing() {
    let mut stage = timing(ATOMS[1], 13.0);
    swell(&mut stage, 1.0, 30.0);
    mute(&mut stage, "f1b5", 6.0, 1.8);
    let cuts = cuts(&stage.play(), "f1i0");
    assert!(matches!(cuts[..], [_, again] if (10.6..11.8).contains(&again)), "{cuts:?}");
}

/// When f1i1 is written after second 7, and what. Its voltage rises then, and 1.5 s later a deploy raises the timer's threshold.
fn writes_around_a_raised_threshold(timer_s: u32) -> Vec<(f64, f64)> {
    let rules = format!(
        "over(I) if inverter(I, B), bus(B, F, _), peak(F, V), V > 0.5.
         limit(I, 5) if inverter(I, _).
         limit(I, 2 * V) if over(I) for {timer_s} s, inverter(I, B), voltage(B, V)."
    );
    let mut stage = village(&rules, 14.0);
    let (buses, period) = (vec!["f1b5".into()], seconds(1.7));
    let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.08, period, lasting: None };
    stage.0.add(seconds(7.0), Happening::Plant(swell));
    let text = stage.0.program.text.replace("V > 0.5", "V > 1.2");
    let outcome = stage.deploy(8.5, ProgramText { name: "higher.rules".into(), text }).play();
    let writes = outcome.writes("limit", "f1i1").map(|it| (outcome.seconds(it.at), it.value.to_f64()));
    writes.filter(|&(at, _)| at > 7.0).collect()
}

#[test]
fn a_dip_that_only_a_new_plan_finds_in_the_past_takes_no_end_back_and_holds_up_no_output() {
    for timer_s in [1, 4] {
        let writes = writes_around_a_raised_threshold(timer_s);
        assert!(writes.windows(2).all(|it| it[1].0 - it[0].0 < 1.6), "{writes:?}");
        assert!(writes.iter().all(|&(_, value)| (2.0..3.0).contains(&value)), "{writes:?}");
    }
}

/// f1b5 is high but for seconds 7 to 14, and its ramp starts afresh as that begins.
fn assert_two_commands_while_a_ramp_is_in_doubt(rule: &str) {
    let mut stage = with_a_long_ramp(&format!("rate ramp(B, 1) if voltage(B, V), V <= 1.2. {rule}"), &[]);
    stage.0.events.clear();
    [(1.0, 6.0), (14.0, 30.0)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    assert_commands(crate::field::with_fault(stage, 6.0, KILL, 2.0), "f1i0", Withheld);
}

#[test]
fn a_command_that_ends_while_its_ramp_is_in_doubt_has_an_alarm() {
    let rule = "limit(I, 0) if hot(I), ramp(\"f1b5\", S), S < 900.";
    assert_two_commands_while_a_ramp_is_in_doubt(rule);
}

#[test]
fn a_command_that_facts_end_and_give_again_has_an_alarm_though_its_ramp_has_never_rested() {
    let rules = "
        fact ceiling(feeder; pu: number) at feeder.
        state heat(inverter; x: 0..1000 starts 0) at inverter.
        rate heat(I, V) if inverter(I, B), voltage(B, V).
        limit(I, 0) if heat(I, X), inverter(I, B), bus(B, F, _), ceiling(F, Top), X > Top.
    ";
    let mut stage = holding("", rules, 9.0);
    stage.0.events.clear();
    assert_commands(stage.put_ceiling(0.5, 0.5).put_ceiling(3.0, 500.0).put_ceiling(6.0, 0.5), "f1i0", Withheld);
}

/// Nothing can say what row the ramp would have had.
#[test]
fn a_command_that_ends_by_a_comparison_with_a_ramp_in_doubt_has_an_alarm() {
    let rule = "limit(I, 0) if inverter(I, B), bus(B, F, _), peak(F, V), ramp(\"f1b5\", S), V > 1.2 + S / 1000.";
    assert_two_commands_while_a_ramp_is_in_doubt(rule);
}

#[test]
fn a_command_is_not_given_again_when_only_a_timers_past_lacks_an_optional_reading() {
    // Its gateway restarts too quickly to be given up, and is not heard until it has a sample.
    let rules = "was(I) if hot(I) for 2 s. limit(I, 0) if was(I).";
    for tenths in 0..4 {
        let at = 5.0 + 0.1 * f64::from(tenths);
        let mut stage = crate::field::with_fault(holding("optional", rules, 12.0), at, KILL, 0.05);
        mute(&mut stage, "f1b5", at, 0.2);
        assert_commands(cut_off_f1b5(stage, at, 0.45), "f1i0", NotRepeated);
    }
}

#[test]
fn a_command_is_not_given_again_when_a_kept_ramp_goes_back_to_its_last_saved_row() {
    let rules = "
        state ramp(bus; s: 0..3 starts 0) at bus kept.
        rate ramp(B, 1) if voltage(B, V), V > 1.2.
        limit(I, 0) if inverter(I, B), bus(B, F, _), bus(Other, F, _), ramp(Other, 3).
    ";
    assert_commands(crate::field::with_fault(holding("", rules, 16.0), 6.0, KILL, 0.1), "f1i0", NotRepeated);
}

/// The feeder is cut once no voltage that is heard has been high for 5 s.
fn timing_an_absence(length: f64) -> Stage {
    let rules = "fine(I) if inverter(I, _), not hot(I). limit(I, 5) if inverter(I, _). limit(I, 0) if fine(I) for 5 s.";
    let mut stage = village(rules, length);
    stage.0.program.text = stage.0.program.text.replace("number) at bus.", "number) at bus optional.");
    stage
}

#[test]
fn a_timer_counts_the_silence_of_a_gateway_only_from_when_it_fell_silent() {
    for at in [8.0, 8.3, 8.6, 8.9] {
        let mut stage = timing_an_absence(18.0);
        swell(&mut stage, 0.0, 30.0);
        let cuts = cuts(&cut_off_f1b5(stage, at, 9.0).play(), "f1i0");
        assert!(matches!(cuts[..], [.., last] if last > at + 5.0), "cut off at {at}, and {cuts:?}");
    }
}

#[test]
fn a_timer_runs_on_when_a_gateway_dies_just_after_another_reading_has_taken_over() {
    for tenths in 0..8 {
        let (mut stage, at) = (timing(ATOMS[1], 18.0), 6.0 + 0.15 * f64::from(tenths));
        stage.0.program.text = stage.0.program.text.replace("number) at bus.", "number) at bus optional.");
        swell(&mut stage, 1.0, 30.0);
        let (buses, period) = (vec!["f1b9".into()], seconds(1.0));
        let second = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting: None };
        stage.0.add(seconds(at), Happening::Plant(second));
        let outcome = cut_off_f1b5(stage, at + 0.3, 4.0).play();
        let is_lifted = outcome
            .writes("limit", "f1i0")
            .any(|it| (at..at + 4.0).contains(&outcome.seconds(it.at)) && it.value.to_f64() == 5.0);
        assert!(!is_lifted, "the timer started again");
    }
}

#[test]
fn a_timer_counts_from_a_dip_that_facts_made_while_its_gateway_was_cut_off() {
    let rules = "
        fact ceiling(feeder; pu: number) at feeder.
        over(I) if inverter(I, B), bus(B, F, _), peak(F, V), ceiling(F, Top), V > Top.
        limit(I, 5) if inverter(I, _).
        limit(I, 0) if over(I) for 6 s.
    ";
    let ends = |meanwhile: f64, last: f64| {
        let stage = village(rules, 13.0).put_ceiling(0.5, 0.5).put_ceiling(4.0, meanwhile).put_ceiling(5.1, last);
        cuts(&cut_off_f1b5(stage, 4.0, 1.4).play(), "f1i1")[0]
    };
    assert!(ends(2.0, 0.5) > 11.1, "it counted through the dip");
    assert!(ends(0.4, 0.3) < 8.0, "it started again for no dip");
}

/// A tag is put at second 5 and deleted 1.1 s later, while f1b5 is cut off.
fn missing_a_tag(rules: &str) -> Outcome {
    let mut stage = village(&format!("fact tag(feeder) at feeder. limit(I, 5) if inverter(I, _). {rules}"), 12.0);
    swell(&mut stage, 0.5, 30.0);
    let (relation, row) = (|| "tag".to_owned(), || [("feeder".to_owned(), "f1".to_owned())].into());
    let stage = stage.ask(5.0, Request::Put { relation: relation(), row: row() });
    cut_off_f1b5(stage.ask(6.1, Request::Delete { relation: relation(), row: row() }), 5.0, 1.9).play()
}

#[test]
fn a_timer_runs_on_through_a_missed_fact_that_only_another_timer_reads() {
    let rules = "low(I) if inverter(I, B), bus(B, F, _), peak(F, V), V < 0.9, not tag(F).
        limit(I, 3) if low(I) for 5 s. limit(I, 0) if hot(I) for 8 s.";
    let cuts = cuts(&missing_a_tag(rules), "f1i1");
    assert!(matches!(cuts[..], [8.5..9.5]), "{cuts:?}");
}

#[test]
fn a_timer_that_has_ended_starts_again_for_a_missed_fact_that_made_its_atom_false() {
    for atom in ["hot(I), ", ""] {
        let rules =
            format!("over(I) if {atom} inverter(I, B), bus(B, F, _), not tag(F). limit(I, 0) if over(I) for 3 s.");
        let cuts = cuts(&missing_a_tag(&rules), "f1i1");
        assert!(matches!(cuts[..], [.., 9.1..10.9]), "{cuts:?} with {atom:?}");
    }
}

/// Voltages are optional, and a timer of 3 s on their peak has ended. f1b9 is high from `rise`, and f1b5 throughout.
fn with_two_high_voltages(rise: f64) -> Stage {
    let unrelated = "limit(I, 4) if inverter(I, B), bus(B, F, _), ceiling(F, Pu), peak(F, V), V > Pu + 1.";
    let mut stage = timing(&format!("fact ceiling(feeder; pu: number) at feeder. {unrelated} {}", ATOMS[1]), 11.0);
    stage.0.program.text = stage.0.program.text.replace("number) at bus.", "number) at bus optional.");
    swell(&mut stage, 0.5, 30.0);
    let (buses, period) = (vec!["f1b9".into()], seconds(1.0));
    let second = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting: None };
    stage.0.add(seconds(rise), Happening::Plant(second));
    stage
}

fn kill_f1b5(mut stage: Stage, at: f64, lasting: f64) -> Stage {
    let (buses, lasting) = (vec!["f1b5".into()], Some(seconds(lasting)));
    stage.0.add(seconds(at), Happening::Plant(PlantEvent::Field { buses, controllers: vec![], fault: KILL, lasting }));
    stage
}

#[track_caller]
fn assert_the_cut_stays(stage: Stage) {
    let outcome = stage.play();
    let lifted = outcome.writes("limit", "f1i0").find(|it| outcome.seconds(it.at) > 5.0 && it.value.to_f64() == 5.0);
    assert!(lifted.is_none(), "the timer started again: {lifted:?}");
}

#[test]
fn a_timer_runs_on_when_a_fact_is_saved_just_after_a_gateway_has_died() {
    for gap in [0.0, 0.5, 1.0, 1.5] {
        assert_the_cut_stays(kill_f1b5(with_two_high_voltages(5.6), 6.0, 5.0).put_ceiling(6.0 + gap, 1.04));
    }
}

#[test]
fn a_timer_runs_on_when_a_gateway_restarts_whose_optional_reading_it_does_not_need() {
    for outage in [0.3, 1.0, 4.0] {
        assert_the_cut_stays(kill_f1b5(with_two_high_voltages(0.5), 6.0, outage));
    }
    // The hosts of the new plan have heard nothing from its earlier start.
    assert_the_cut_stays(kill_f1b5(with_two_high_voltages(0.5), 6.0, 0.3).put_ceiling(6.6, 1.04));
}

#[test]
fn a_timer_runs_on_when_a_gateway_restarts_just_after_another_reading_has_taken_over() {
    for outage in [0.3, 1.0, 2.0] {
        assert_the_cut_stays(kill_f1b5(with_two_high_voltages(5.6), 6.0, outage));
    }
}

/// The hosts of the new plan never had its last frame.
#[test]
fn a_timer_runs_on_when_a_gateway_is_back_from_a_restart_just_after_a_fact() {
    for (outage, fact) in [(1.0, 6.3), (1.4, 6.2), (1.8, 6.5)] {
        assert_the_cut_stays(kill_f1b5(with_two_high_voltages(5.1), 6.0, outage).put_ceiling(fact, 1.04));
    }
}

/// The rise of f1b9 is heard of only after the moment in which f1b5 had no reading.
#[test]
fn a_timer_runs_on_when_a_gateway_restarts_before_the_reading_that_took_over_is_heard() {
    let mut stage = kill_f1b5(with_two_high_voltages(5.75), 6.0, 0.1);
    let (buses, lasting) = (vec!["f1b9".into()], Some(seconds(0.8)));
    stage.0.add(seconds(5.7), Happening::Plant(PlantEvent::Field { buses, controllers: vec![], fault: CUT, lasting }));
    stage.draws(8).for_each(assert_the_cut_stays);
}

/// The standby cannot know that the gateway is not merely looking for it, and so would wait 1.1 s.
#[test]
fn a_local_gateway_that_dies_as_its_pole_is_paused_costs_the_others_no_failsafe() {
    let mut stage = village("limit(I, 5 * V) if inverter(I, B), bus(B, F, _), peak(F, V).", 8.0);
    stage.0.program.text = stage.0.program.text.replace("number) at bus.", "number) at bus optional.");
    let draws = kill_f1b5(stage, 2.2, 4.0).fault(2.4, Fault::Pause, named(&["p2"]), 3.0).draws(24);
    for outcome in draws.map(Stage::play) {
        assert_eq!(outcome.writes("limit", "f1i0").find(|it| it.source != Source::Rule), None);
    }
}

/// Only the twins of the pole have its last readings.
#[test]
fn a_timer_runs_on_when_a_gateway_and_its_pole_die_just_after_another_reading_has_taken_over() {
    assert_the_cut_stays(kill_f1b5(with_two_high_voltages(5.6), 6.0, 0.3).fault(6.0, KILL, named(&["p2"]), 3.0));
}

#[test]
fn a_timer_on_an_absence_counts_nothing_from_before_a_gateway_restarted() {
    for at in [8.0, 8.3, 8.6, 8.9] {
        let mut stage = timing_an_absence(16.0);
        swell(&mut stage, 0.0, at + 0.3);
        let cuts = cuts(&kill_f1b5(stage, at, 0.3).fault(at, KILL, named(&["p2"]), 3.0).play(), "f1i0");
        assert!(matches!(cuts[..], [.., last] if last > at + 5.0), "it restarted at {at}, and {cuts:?}");
    }
}

/// The second restart leaves no host with the readings of the dip.
#[test]
fn a_timer_does_not_forgive_a_dip_that_a_restarted_gateway_has_forgotten() {
    for at in [8.0, 8.3, 8.6, 8.9] {
        let mut stage = timing_an_absence(16.0);
        swell(&mut stage, at - 0.8, 0.82);
        let cuts = cuts(&kill_f1b5(kill_f1b5(stage, at, 0.05), at + 0.4, 0.2).play(), "f1i0");
        assert!(matches!(cuts[..], [_, again] if again > at + 5.0), "it restarted at {at}, and {cuts:?}");
    }
}

/// A timer of 3 s has ended on f1b5. That falls at about second 5, and f1b9 rises `gap` later. When f1i0 is next written, and what.
fn writes_as_one_reading_takes_over(gap: f64, draw: u32) -> Vec<(f64, f64)> {
    let (mut stage, at) = (timing(ATOMS[1], 10.0), 5.0 + 0.0125 * f64::from(draw));
    (stage.0.seed, stage.0.devices.noise_pu) = (draw.into(), 0.002);
    for (bus, from, lasting) in [("f1b5", 0.5, at - 0.5), ("f1b9", at + gap, 30.0)] {
        let (buses, period, lasting) = (vec![bus.into()], seconds(1.7), Some(seconds(lasting)));
        let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.02, period, lasting };
        stage.0.add(seconds(from), Happening::Plant(swell));
    }
    let outcome = stage.play();
    let writes = outcome.writes("limit", "f1i0").map(|it| (outcome.seconds(it.at) - at, it.value.to_f64()));
    writes.filter(|&(after, _)| (0.0..4.5).contains(&after)).collect()
}

#[test]
fn a_timer_goes_on_after_a_dip_that_came_only_of_a_calm_gateways_old_reading() {
    for draw in 0..6 {
        let writes = writes_as_one_reading_takes_over(-0.4, draw);
        assert!(writes.last().is_none_or(|&(after, value)| after < 1.0 && value == 0.0), "{writes:?}");
    }
}

#[test]
fn a_timer_counts_from_a_dip_of_two_ticks_between_two_noisy_readings() {
    for draw in 0..6 {
        let writes = writes_as_one_reading_takes_over(0.4, draw);
        assert!(matches!(writes[..], [(_, 5.0), (after, 0.0)] if after >= 3.4), "{writes:?}");
    }
}

/// The voltage has always been over 0.5, and is over 1.2 from second 8. A deploy raises the threshold from the one to the other, and
/// makes the cut 0 in place of 3.
fn raising_the_threshold(timer_s: f64, at: f64) -> Stage {
    let rules = format!(
        "over(I) if inverter(I, B), bus(B, F, _), peak(F, V), V > 0.5.
        limit(I, 5) if inverter(I, _).
        limit(I, 3) if over(I) for {timer_s} s."
    );
    let mut stage = village(&rules, at + timer_s + 3.0);
    swell(&mut stage, 8.0, 30.0);
    let text = stage.0.program.text.replace("V > 0.5", "V > 1.2").replace("limit(I, 3)", "limit(I, 0)");
    stage.deploy(at, ProgramText { name: "higher.rules".into(), text })
}

#[test]
fn a_running_timer_counts_only_time_over_a_threshold_that_a_deploy_has_raised() {
    for at in [7.5, 8.1, 9.0, 10.5, 12.0_f64] {
        let (cut, due) = (cuts(&raising_the_threshold(14.0, at).play(), "f1i0")[0], at.max(8.0) + 14.0);
        assert!(cut >= due, "it counted time under the old threshold: {cut} after a deploy at {at}");
        assert!(cut < due + 1.0, "it was cut at {cut} after a deploy at {at}");
    }
}

#[test]
fn a_timer_runs_on_while_its_threshold_is_lowered_again_and_again() {
    let rules = "over(I) if inverter(I, B), bus(B, F, _), peak(F, V), V > 1.2.
        limit(I, 5) if inverter(I, _).
        limit(I, 0) if over(I) for 6 s.";
    let mut stage = village(rules, 10.0);
    swell(&mut stage, 2.0, 30.0);
    let text = stage.0.program.text.clone();
    for (at, lower) in [(4.0, "V > 1.19"), (6.0, "V > 1.18")] {
        stage = stage.deploy(at, ProgramText { name: "lower.rules".into(), text: text.replace("V > 1.2", lower) });
    }
    let cuts = cuts(&stage.play(), "f1i0");
    assert!(matches!(cuts[..], [at] if (8.0..9.0).contains(&at)), "{cuts:?}");
}

/// The value, source and revision of each write to f1i0 once the first plan has cut it to 3.
fn writes_after_the_first_cut(stage: Stage) -> Vec<(f64, Source, u64)> {
    let outcome = stage.play();
    let later = outcome.writes("limit", "f1i0").filter(|it| outcome.seconds(it.at) > 7.0);
    later.map(|it| (it.value.to_f64(), it.source, it.revision.0)).collect()
}

#[test]
fn a_timer_that_has_ended_stays_so_while_its_new_atom_holds() {
    for at in [9.0, 10.5, 12.0] {
        let writes = writes_after_the_first_cut(raising_the_threshold(3.0, at));
        assert_eq!(writes, [(0.0, Source::Rule, 2)], "after a deploy at {at}");
    }
}

/// The last answer of the old plan may be from before the new atom began. The timer is then missing under both plans, and
/// each has its own fail-safe: the old its declared 1, which is under its cut of 3, and the new its cut of 0.
#[test]
fn a_timer_that_has_ended_stays_so_or_fails_safe_if_its_new_atom_has_only_just_begun() {
    let longest = [(1.0, Source::Failsafe, 1), (0.0, Source::Failsafe, 2), (0.0, Source::Rule, 2)];
    for stage in raising_the_threshold(3.0, 8.3).draws(4) {
        let writes = writes_after_the_first_cut(stage);
        assert!(!writes.is_empty() && longest.ends_with(&writes), "{writes:?}");
    }
}

/// Nothing has failed, and one atom or the other has held all along.
#[test]
fn a_deploy_just_after_a_timers_new_atom_has_begun_costs_no_failsafe() {
    for outcome in raising_the_threshold(3.0, 8.3).draws(20).map(Stage::play) {
        let mut writes = outcome.writes("limit", "f1i0").filter(|it| outcome.seconds(it.at) > 7.0);
        assert_eq!(writes.find(|it| it.source == Source::Failsafe), None);
    }
}

#[test]
fn a_timer_that_has_ended_starts_again_if_its_new_atom_does_not_hold() {
    let cut = cuts(&raising_the_threshold(3.0, 7.0).play(), "f1i0")[0];
    assert!((11.0..12.0).contains(&cut), "{cut}");
}

#[test]
fn a_command_is_not_given_again_when_its_timers_threshold_is_raised() {
    let mut stage = holding("", &TIMED_AT_F1B5.replace("V > 1.2", "V > 0.5"), 16.0);
    stage.0.events.clear();
    swell(&mut stage, 7.0, 30.0);
    let text = stage.0.program.text.replace("V > 0.5", "V > 1.2");
    assert_commands(stage.deploy(8.5, ProgramText { name: "higher.rules".into(), text }), "f1i0", Sent(1));
}

#[test]
fn a_timer_counts_from_a_dip_that_an_optional_reading_tells_of_late() {
    let mut stage = timing_an_absence(14.0);
    [(0.0, 3.0), (4.2, 0.6)].into_iter().for_each(|(at, lasting)| swell(&mut stage, at, lasting));
    let cuts = cuts(&cut_off_f1b5(stage, 4.0, 2.4).play(), "f1i0");
    assert!(matches!(cuts[..], [.., last] if (9.8..10.8).contains(&last)), "{cuts:?}");
}

#[test]
fn a_timer_that_has_ended_stays_so_when_a_deploy_widens_a_state_that_it_reads() {
    let mut stage = timing("state mode(inverter; x: 0..9 starts 1) at inverter. over(I) if hot(I), mode(I, 1).", 10.0);
    swell(&mut stage, 1.0, 30.0);
    let text = stage.0.program.text.replace("0..9", "0..99");
    let outcome = stage.deploy(6.0, ProgramText { name: "wider.rules".into(), text }).play();
    let lifted = outcome.writes("limit", "f1i0").find(|it| outcome.seconds(it.at) > 5.0 && it.value.to_f64() != 0.0);
    assert_eq!(lifted, None);
}

#[test]
fn a_timer_that_has_ended_stays_so_when_a_deploy_adds_a_state_to_its_atom() {
    for clause in ["", "optional", "kept"] {
        let mut stage = timing("over(I) if hot(I).", 10.0);
        swell(&mut stage, 1.0, 30.0);
        let atom = format!("state on(inverter; x: 0..1 starts 1) at inverter {clause}. over(I) if hot(I), on(I, 1).");
        assert_the_cut_stands(&stage.deploy(6.0, timing(&atom, 0.0).0.program).play(), "f1i0", 5.0);
    }
}

#[test]
fn a_timer_that_has_ended_stays_so_when_an_inverter_is_added_to_its_atom() {
    for (name, declaration) in
        [("on", "state on(inverter; x: 0..1 starts 1)"), ("power", "input power(inverter; kw: number)")]
    {
        let atom = format!(
            "{declaration} at inverter.
            least(F, min X) if {name}(I, X), inverter(I, B), bus(B, F, _).
            over(I) if hot(I), inverter(I, B), bus(B, F, _), least(F, X), X > -1."
        );
        let mut stage = timing(&atom, 10.0);
        swell(&mut stage, 1.0, 30.0);
        let (mut grid, program) = (stage.0.grid.clone(), stage.0.program.clone());
        let more = grid.sheets["inverter"].text().to_owned() + "more,f1b5,4\n";
        grid.sheets.insert("inverter".into(), Sheet::parse("inverter.csv".into(), more).unwrap().into());
        let outcome = stage.ask(6.0, Request::Deploy { program, grid: Some(grid), leave: Default::default() }).play();
        for inverter in ["f1i0", "f1i1"] {
            assert_the_cut_stands(&outcome, inverter, 5.0);
        }
    }
}

/// It was made before this time, and no rule has lifted it since.
#[track_caller]
fn assert_the_cut_stands(outcome: &Outcome, inverter: &str, from: f64) {
    assert!(cuts(outcome, inverter).first().is_some_and(|&at| at < from), "{inverter} was not cut in time");
    let mut later = outcome.writes("limit", inverter).filter(|it| outcome.seconds(it.at) > from);
    assert_eq!(later.find(|it| it.source == Source::Rule && it.value.to_f64() != 0.0), None, "{inverter}");
}

/// Its commands then read nothing, and are in another scope than its own row.
#[test]
fn a_timer_on_a_fact_ends_on_time_and_stays_so() {
    let rules = "fact order(feeder) at feeder.
        ordered(I) if inverter(I, B), bus(B, F, _), order(F).
        limit(I, 5) if inverter(I, _).
        limit(I, 2) if hot(I).
        limit(I, 0) if ordered(I) for 3 s.";
    let row = [("feeder".to_owned(), "f1".to_owned())].into();
    let outcome = village(rules, 12.0).ask(1.0, Request::Put { relation: "order".into(), row }).play();
    assert_the_cut_stands(&outcome, "f1i1", 6.0);
    assert!(cuts(&outcome, "f1i1")[0] > 4.0);
}

#[test]
fn a_timer_runs_on_through_a_deploy_and_counts_nothing_from_before_the_rule_that_makes_its_atom_true() {
    for (before, expected) in [("over(I) if hot(I).", 4.0..5.0), ("over(I) if hot(I), not hot(I).", 5.0..6.5)] {
        let mut stage = timing(before, 7.0);
        swell(&mut stage, 1.0, 30.0);
        let text = timing(ATOMS[1], 0.0).0.program.text.replace("limit(I, 5)", "limit(I, 6)");
        let cuts = cuts(&stage.deploy(2.0, ProgramText { name: "next.rules".into(), text }).play(), "f1i0");
        assert!(matches!(cuts[..], [at] if expected.contains(&at)), "{cuts:?} after {before}");
    }
}

#[test]
fn the_second_change_of_a_hold_output_does_not_wait_for_calm_neighbours() {
    let held = HEAD.replace("take min.", "hold.").replace("failsafe limit(I, 1) if inverter(I, _).", "");
    let mut stage = village("", 56.0);
    stage.0.program.text = held + "limit(I, 0) if hot(I). limit(I, 5) if inverter(I, _), not hot(I).";
    (0..16).for_each(|spell| swell(&mut stage, 3.5 * f64::from(spell), 3.2));
    // The first reading of a spell is up to 0.2 s after its start. The first spell begins while the gateways are starting.
    let slowest = cuts(&stage.play(), "f1i0").into_iter().skip(1).map(|at| at % 3.5 - 0.2).reduce(f64::max);
    assert!(slowest.expect("it was cut") <= 0.5, "a command waited for calm neighbours: {slowest:?} s");
}

const LATCH: &str = "
    state cut(inverter; on: 0..1 starts 0) at inverter kept.
    next cut(I, 1) if hot(I).
    limit(I, 5 - 5 * On) if cut(I, On).
";

#[test]
fn a_kept_state_outlasts_a_move_to_another_gateway() {
    let mut stage = village(LATCH, 8.0);
    swell(&mut stage, 0.0, 2.0);
    let (mut grid, program) = (stage.0.grid.clone(), stage.0.program.clone());
    let moved = grid.sheets["inverter"].text().replace("f1i1,f1b5,", "f1i1,f1b9,");
    grid.sheets.insert("inverter".into(), Sheet::parse("inverter.csv".into(), moved).unwrap().into());
    let outcome = stage.ask(4.0, Request::Deploy { program, grid: Some(grid), leave: Default::default() }).play();
    let last = |inverter| outcome.writes("limit", inverter).last().unwrap().value.to_f64();
    assert_eq!(last("f1i0"), 0.0);
    assert_eq!(last("f1i1"), 0.0, "the latch starts afresh");
}

/// The bus f1b5 is given another gateway, with inverters whose rows come to 100 kB. Long names keep the test quick.
#[test]
fn kept_states_move_however_long_their_rows_are() {
    let latches = (0..4).map(|at| LATCH.replace("cut", &format!("{}_{at}", "cut".repeat(80))));
    let mut stage = village(&String::from_iter(latches), 16.0);
    let edit = |grid: &mut poletop_language::Grid, table: &str, edit: &dyn Fn(&str) -> String| {
        let text = edit(grid.sheets[table].text());
        grid.sheets.insert(table.into(), Sheet::parse(format!("{table}.csv"), text).unwrap().into());
    };
    let more = String::from_iter((0..100).map(|at| format!("more{at},f1b5,0.05\n")));
    edit(&mut stage.0.grid, "inverter", &|text| text.to_owned() + &more);
    swell(&mut stage, 0.0, 2.0);
    let (mut grid, program) = (stage.0.grid.clone(), stage.0.program.clone());
    edit(&mut grid, "bus", &|text| text.replace('\n', ",\n").replace("kvar,\n", "kvar,gateway\n"));
    edit(&mut grid, "bus", &|text| text.replace("f1b5,f1,p2,8,2,", "f1b5,f1,p2,8,2,spare"));
    let outcome = stage.ask(4.0, Request::Deploy { program, grid: Some(grid), leave: Default::default() }).play();
    for inverter in ["more0", "more99"] {
        let last = outcome.writes("limit", inverter).last().unwrap();
        assert_eq!((last.value.to_f64(), last.source, last.revision.0), (0.0, Source::Rule, 2), "{inverter}");
    }
}

/// The longest that f1i1 takes to be cut again by a latch that has just been released, and that watches `sensed`.
fn slowest_cut_after_a_jump(sensed: &str) -> f64 {
    let rules = format!(
        "
        state cut(inverter; on: 0..1 starts 0) at inverter.
        next cut(I, 1) if inverter(I, B), {sensed}, V > 1.2.
        next cut(I, 0) if inverter(I, B), {sensed}, V < 1.2.
        limit(I, 5 - 5 * On) if cut(I, On).
    "
    );
    let mut stage = village(&rules, 56.0);
    (0..16).for_each(|spell| swell(&mut stage, 3.5 * f64::from(spell), 3.2));
    // The first reading of a spell is up to 0.2 s after its start.
    cuts(&stage.play(), "f1i1").into_iter().map(|at| at % 3.5 - 0.2).reduce(f64::max).expect("it was cut")
}

#[test]
fn a_state_that_has_just_jumped_waits_for_no_reading_that_it_cannot_depend_on() {
    let slowest = slowest_cut_after_a_jump("voltage(B, V)");
    assert!(slowest <= 0.5, "a cut waited for calm neighbours: {slowest} s");
}

#[test]
fn a_state_that_reads_its_feeder_acts_as_soon_after_a_jump_as_at_other_times() {
    let slowest = slowest_cut_after_a_jump("bus(B, F, _), peak(F, V)");
    assert!(slowest <= 0.5, "a cut waited for calm neighbours: {slowest} s");
}

/// Its voltage also goes up the tree, for the sake of `reactive`.
const LOCAL_LIMIT: &str = "
    output reactive(inverter; kvar: number) at inverter.
    failsafe reactive(I, 0) if inverter(I, _).
    reactive(I, 0) if inverter(I, _), not hot(I).
    limit(I, 0) if inverter(I, B), voltage(B, V), V > 1.2.
    limit(I, 5) if inverter(I, _).
";

#[test]
fn an_output_that_needs_only_its_own_gateways_readings_reacts_with_no_hop() {
    for is_held in [false, true] {
        let mut stage = village(LOCAL_LIMIT, 10.0);
        if is_held {
            let text = stage.0.program.text.replace("failsafe limit(I, 1) if inverter(I, _).", "");
            stage.0.program.text = text.replace("take min.", "take min hold.");
        }
        (0..6).for_each(|spell| swell(&mut stage, 1.0 + 1.3 * f64::from(spell), 0.9));
        let outcome = stage.play();
        let voltages = &outcome.record.plant.readings["voltage"].devices["f1b5"];
        let cuts = Vec::from_iter(outcome.writes("limit", "f1i1").filter(|write| write.value.to_f64() == 0.0));
        assert_eq!(cuts.len(), 6);
        // Samples are taken at whole milliseconds.
        let is_at_once = |at: Time| voltages.taken_at(Time(at.0 / 1_000 * 1_000)).is_some();
        assert!(cuts.iter().all(|cut| is_at_once(cut.at)), "one came after its reading: {cuts:?}");
    }
}

#[test]
fn a_gateway_that_no_host_answers_fails_safe_though_its_rules_are_local() {
    let mut stage = village("limit(I, 5) if inverter(I, B), voltage(B, _).", 10.0);
    let (buses, lasting) = (vec!["f1b5".to_owned()], Some(seconds(4.0)));
    stage
        .0
        .add(seconds(1.0), Happening::Plant(PlantEvent::Field { buses, controllers: Vec::new(), fault: CUT, lasting }));
    let outcome = stage.play();
    let writes = Vec::from_iter(outcome.writes("limit", "f1i1").map(|it| (it.value.to_f64(), outcome.seconds(it.at))));
    assert!(matches!(writes[..], [(1.0, ..=3.0), (5.0, 5.0..)]), "{writes:?}");
}
