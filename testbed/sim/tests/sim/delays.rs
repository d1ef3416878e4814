//! When a `hold` command that waits behind timers, ramps and latches has ended and begun again, and when a fault has only hidden it.

use poletop_language::Sheet;
use poletop_record::Source;
use poletop_scenario::{Happening, PlantEvent};

use crate::stage::{Stage, seconds};
use crate::states::Commands::{NotRepeated, Sent, Withheld};
use crate::states::{assert_commands, cut_off_f1b5, cuts, holding, mute, swell};

/// Each has `limit` give its value from soon after a voltage is high, and withdraw it some seconds after none is.
const DELAYS: [&str; 11] = [
    "state on(inverter; x: 0..1 starts 0) at inverter.
     next on(I, 1) if hot(I). next on(I, 0) if cold(I) for 2 s. limit(I, 0) if on(I, 1).",
    "state off(inverter; x: 0..1 starts 0) at inverter kept.
     next off(I, 0) if hot(I). next off(I, 1) if cold(I) for 2 s. limit(I, 0) if off(I, 0).",
    "off(I) if cold(I) for 2 s. limit(I, 0) if inverter(I, _), not off(I).",
    "state level(inverter; x: 0..3 starts 0) at inverter.
     rate level(I, 1) if hot(I). rate level(I, -0.4) if cold(I). limit(I, 0) if level(I, X), X > 2.",
    // It comes to rest before the voltage is high again.
    "state level(inverter; x: 0..3 starts 0) at inverter.
     rate level(I, 2) if hot(I). rate level(I, -1) if cold(I). limit(I, 0) if level(I, X), X > 2.",
    // This one never does.
    "state level(inverter; x: -99..99 starts 0) at inverter.
     rate level(I, 6 - X) if hot(I), level(I, X). rate level(I, -1) if cold(I). limit(I, 0) if level(I, X), X > 4.",
    "state level(inverter; x: 0..3 starts 0) at inverter. state on(inverter; x: 0..1 starts 0) at inverter.
     rate level(I, 1) if hot(I). rate level(I, -0.5) if cold(I). limit(I, 0) if on(I, 1).
     next on(I, 1) if level(I, X), X > 2.5. next on(I, 0) if level(I, X), X < 2.",
    "state level(inverter; x: 0..3 starts 3) at inverter.
     rate level(I, 3) if hot(I). rate level(I, -0.5) if cold(I). low(I) if level(I, X), X < 2.5.
     off(I) if low(I) for 2 s. limit(I, 0) if inverter(I, _), not off(I).",
    // The delay that sets each of these rests until the reading is back.
    "state on(inverter; x: 0..1 starts 0) at inverter. limit(I, 0) if on(I, 1).
     setting(I) if on(I, 0), hot(I). resetting(I) if on(I, 1), cold(I).
     next on(I, 1) if setting(I) for 2 s. next on(I, 0) if resetting(I) for 2 s.",
    "state on(inverter; x: 0..1 starts 0) at inverter. limit(I, 0) if on(I, 1).
     setting(I) if on(I, 0), hot(I). next on(I, 1) if setting(I) for 2 s. next on(I, 0) if cold(I).",
    // Other gateways keep the states.
    "state on(bus; x: 0..1 starts 0) at bus. warm(B) if bus(B, F, _), peak(F, V), V > 1.2. cool(B) if bus(B, _, _), not warm(B).
     next on(B, 1) if warm(B). next on(B, 0) if cool(B) for 2 s. limit(I, 0) if inverter(I, _), on(\"f1b2\", 1).",
];

/// Two integrators beside them, which `limit` does not read. One never rests.
const BYSTANDERS: &str = "
    state heat(inverter; x: -9999..9999 starts 0) at inverter. state age(inverter; x: 0..9999 starts 0) at inverter.
    rate heat(I, 1) if hot(I). rate heat(I, -3 * Y) if cold(I), heat(I, Y). rate age(I, 1) if inverter(I, _).
    output fan(inverter; x: number) at inverter hold. fan(I, 1) if hot(I), heat(I, Y), age(I, A), Y + A > 2.
";

/// With each of the [`DELAYS`]. f1b5 is high from the start until `falls`. The rules give `count` commands.
///
/// With no `optional` voltage, every state is made `kept`, and each delay that has no ramp must then be sure.
fn assert_commands_behind_any_delay(
    clause: &str,
    count: usize,
    (falls, length): (f64, f64),
    story: impl Fn(Stage) -> Stage,
) {
    for delay in DELAYS {
        let kept =
            delay.replace(" kept", "").replace("at inverter.", "at inverter kept.").replace("at bus.", "at bus kept.");
        let rules = format!(
            "cold(I) if inverter(I, _), not hot(I). {} {BYSTANDERS}",
            if clause.is_empty() { &kept } else { delay }
        );
        let mut stage = shrunk(holding(clause, &rules, length));
        stage.0.events.clear();
        swell(&mut stage, 0.0, falls);
        let expected = match count {
            _ if clause.is_empty() && !delay.contains("rate ") => Sent(count),
            1 => NotRepeated,
            _ => Withheld,
        };
        assert_commands(story(stage), "f1i2", expected);
    }
}

/// f1b9 is high for a while.
fn swell_elsewhere(mut stage: Stage, at: f64, lasting: f64) -> Stage {
    let (buses, period, lasting) = (vec!["f1b9".into()], seconds(1.0), Some(seconds(lasting)));
    let swell = PlantEvent::Oscillate { buses, centre_pu: 1.3, amplitude_pu: 0.0, period, lasting };
    stage.0.add(seconds(at), Happening::Plant(swell));
    stage
}

#[test]
fn no_delay_repeats_a_command_when_its_reading_returns() {
    for clause in ["", "optional"] {
        assert_commands_behind_any_delay(clause, 1, (99.0, 30.0), |mut stage| {
            mute(&mut stage, "f1b5", 19.0, 6.0);
            cut_off_f1b5(stage, 6.0, 7.0)
        });
    }
}

#[test]
fn no_delay_swallows_a_command_in_silence_after_a_sensor_has_died() {
    assert_commands_behind_any_delay("optional", 3, (99.0, 29.0), |mut stage| {
        mute(&mut stage, "f1b5", 6.0, 99.0);
        swell_elsewhere(swell_elsewhere(stage, 13.0, 5.0), 24.0, 99.0)
    });
}

#[test]
fn no_delay_repeats_a_command_when_its_reading_returns_though_another_sensor_has_died() {
    assert_commands_behind_any_delay("optional", 2, (99.0, 30.0), |mut stage| {
        mute(&mut stage, "f1b5", 6.0, 99.0);
        mute(&mut stage, "f1b9", 18.0, 7.0);
        swell_elsewhere(stage, 13.0, 99.0)
    });
}

#[test]
fn no_delay_swallows_a_command_once_an_outage_is_over() {
    assert_commands_behind_any_delay("", 3, (19.0, 41.0), |stage| {
        swell_elsewhere(swell_elsewhere(cut_off_f1b5(stage, 6.0, 7.0), 25.0, 5.0), 36.0, 99.0)
    });
}

#[test]
fn no_delay_swallows_a_command_while_all_is_well() {
    assert_commands_behind_any_delay("", 3, (6.0, 28.0), |stage| {
        swell_elsewhere(swell_elsewhere(stage, 12.0, 5.0), 23.0, 99.0)
    });
}

/// It gives a command every 4 s or so while the voltage is high, and none of its states rests for long.
const PULSES: &str =
    "low(I) if on(I, 0), hot(I). up(I) if on(I, 1). next on(I, 1) if low(I) for 2 s. next on(I, 0) if up(I) for 2 s.";

/// The same from ramps, which are not sure, and so with a `kept` count of the pulses. One runs down, and `next` resets the other.
const NUMBERED_PULSES: [&str; 2] = [
    "state level(inverter; x: -9..9 starts 0) at inverter. state pulse(inverter; on: 0..1 starts 0, n: 0..999 starts 0) at inverter kept.
     rate level(I, 1) if pulse(I, 0, _), hot(I). rate level(I, -1) if pulse(I, 1, _).
     next pulse(I, 1, N + 1) if pulse(I, 0, N), level(I, X), X > 2. next pulse(I, 0, N) if pulse(I, 1, N), level(I, X), X < 0.",
    "state level(inverter; x: 0..9 starts 0) at inverter. state pulse(inverter; on: 0..1 starts 0, n: 0..999 starts 0) at inverter kept.
     rate level(I, 1) if pulse(I, 0, _), hot(I). next level(I, 0) if pulse(I, 1, _). up(I) if pulse(I, 1, _).
     next pulse(I, 1, N + 1) if pulse(I, 0, N), level(I, X), X > 2. next pulse(I, 0, N) if pulse(I, 1, N), up(I) for 2 s.",
];

/// The command is given while `when` holds. So is `lamp` lit, which thus counts the pulses.
fn with_ring(ring: &str, when: &str) -> Stage {
    let rules = format!(
        "state on(inverter; x: 0..1 starts 0) at inverter kept. cold(I) if inverter(I, _), not hot(I). limit(I, 0) if {when}. {ring}
         output lamp(inverter; x: number) at inverter take max. failsafe lamp(I, 0) if inverter(I, _).
         lamp(I, 0) if inverter(I, _). lamp(I, 1) if {when}."
    );
    let mut stage = shrunk(holding("", &rules, 32.0));
    stage.0.devices.read_back = false;
    stage
}

fn count_swallowed(stage: Stage) -> usize {
    let outcome = stage.play();
    // A lamp that has failed safe may be lit again in the same pulse.
    let mut lamp = Vec::from_iter(
        outcome.writes("lamp", "f1i2").filter(|it| it.source == Source::Rule).map(|it| it.value.to_f64()),
    );
    lamp.dedup();
    let pulses = lamp.iter().filter(|&&value| value == 1.0).count();
    assert!(pulses > 4);
    pulses.checked_sub(cuts(&outcome, "f1i2").len()).expect("no command is repeated")
}

#[test]
fn no_pulse_of_a_ring_is_swallowed_or_repeated() {
    let numbered = NUMBERED_PULSES.map(|ring| {
        let mut stage = with_ring(&[ring, BYSTANDERS].concat(), "pulse(I, 1, _N)");
        let text = &mut stage.0.program.text;
        *text = text.replace("kw: number)", "kw: number, n: number)").replace("limit(I, 0) if", "limit(I, 0, _N) if");
        stage
    });
    for calm in [with_ring(&[PULSES, BYSTANDERS].concat(), "on(I, 1)")].into_iter().chain(numbered) {
        let [mut from_its_deploy, mut disturbed] = [(); 2].map(|()| Stage(calm.0.clone()));
        from_its_deploy.0.program.text = calm.0.program.text.replace("V > 1.2", "V > 0.5");
        mute(&mut disturbed, "f1b5", 5.0, 5.0);
        assert_eq!([calm, from_its_deploy, disturbed].map(count_swallowed), [0; 3]);
    }
}

/// Each gateway's timers and latch turn a little before or after the others'.
#[test]
fn no_pulse_is_swallowed_in_a_ring_that_many_gateways_share() {
    let ring = "any(1) if on(_, 1). low(I) if hot(I), not any(1). up(I) if inverter(I, _), any(1).
        set(1) if low(I) for 2 s. reset(1) if up(I) for 2 s.
        next on(I, 1) if inverter(I, _), set(1). next on(I, 0) if inverter(I, _), reset(1). wanted(I) if up(I).";
    let mut stage = with_ring(&[ring, BYSTANDERS].concat(), "wanted(I)");
    stage.0.events.clear();
    swell(&mut stage, 0.0, 99.0);
    assert!(stage.draws(24).all(|draw| count_swallowed(draw) == 0), "pulses were swallowed");
}

/// With eight buses of one feeder, since each story is played many times.
fn shrunk(mut stage: Stage) -> Stage {
    let kept = "s1a s1b s2a p1 p2 p3 f1 f1b0 f1b1 f1b2 f1b3 f1b4 f1b5 f1b8 f1b9";
    for (table, column) in [("controller", 0), ("feeder", 0), ("bus", 0), ("line", 1), ("inverter", 1)] {
        let is_kept = |&(at, line): &(usize, &str)| {
            at == 0 || kept.split(' ').any(|name| line.split(',').nth(column) == Some(name))
        };
        let lines = stage.0.grid.sheets[table].text().lines().enumerate().filter(is_kept);
        let text = String::from_iter(lines.flat_map(|(_, line)| [line, "\n"]));
        stage.0.grid.sheets.insert(table.into(), Sheet::parse(format!("{table}.csv"), text).unwrap().into());
    }
    stage
}
