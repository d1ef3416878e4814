//! Meters that seldom report, beside sensors that do so at each tick.

use poletop_record::Source;
use poletop_scenario::{Happening, PlantEvent, ProgramText};

use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, seconds};

const GRID: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    input voltage(bus; pu: number) at bus fresh 12 s.
    input power(inverter; kw: number) at inverter.
    on(I, F) if inverter(I, B), bus(B, F, _).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
";

const LIMITS: &str = "
    output limit(inverter; kw: number) at inverter.
    failsafe limit(I, 1) if inverter(I, _).
    limit(I, 20 * V) if on(I, F), peak(F, V), power(I, _).
";

/// Each bus reports its voltage every 5 s.
fn stage(rules: &str, length: f64) -> Stage {
    let mut stage = Stage::village("curtail", length);
    stage.0.program = ProgramText { name: "meters.rules".into(), text: format!("{GRID}{rules}") };
    stage.0.meters.insert("voltage".into(), seconds(5.0));
    stage
}

fn mute(mut stage: Stage, at: f64, buses: &[&str], inverters: &[&str]) -> Stage {
    let [buses, inverters] = [buses, inverters].map(|ids| ids.iter().map(|&id| id.to_owned()).collect());
    stage.0.add(seconds(at), Happening::Plant(PlantEvent::Mute { buses, inverters, lasting: None }));
    stage
}

/// The age of the device's last reading of this input, when the inverter first failed safe.
fn age_at_failsafe(outcome: &Outcome, inverter: &str, (input, device): (&str, &str)) -> f64 {
    let failsafe = outcome.writes("limit", inverter).find(|write| write.source != Source::Rule).expect("it fails safe");
    let last = outcome.record.plant.readings[input].devices[device].latest(failsafe.at).unwrap();
    (failsafe.at - last.at).as_secs_f64()
}

#[test]
fn a_slow_meter_and_a_quick_sensor_serve_one_program_and_each_goes_missing_on_time() {
    let outcome = mute(mute(stage(LIMITS, 24.0), 6.0, &[], &["f1i0"]), 11.0, &["f1b3"], &[]).play();
    let quick = age_at_failsafe(&outcome, "f1i0", ("power", "f1i0"));
    let slow = age_at_failsafe(&outcome, "f1i1", ("voltage", "f1b3"));
    assert!((1.0..=2.0).contains(&quick) && (11.0..=12.0).contains(&slow), "{quick} s and {slow} s");
    let of_f1 = outcome.inverters("feeder", "f1");
    assert!(outcome.failsafes().iter().all(|(inverter, _)| of_f1.contains(inverter)));
}

/// Of a meter that is behind another gateway.
fn assert_a_report_between(outcome: &Outcome, times: &[poletop_record::Time]) {
    let meter = &outcome.record.plant.readings["voltage"].devices["f1b3"];
    assert!(times.len() >= 3, "it acted only at {times:?}");
    for &[one, next] in times.array_windows() {
        assert!(meter.latest(next).unwrap().at > one, "one sample acted at {one} and at {next}");
    }
}

#[test]
fn one_sample_makes_one_jump_and_one_command_and_holds_up_no_state_that_does_not_read_it() {
    let rules = "
        state slow(inverter; n: 0..9999 starts 0) at inverter kept.
        state quick(inverter; n: 0..9999 starts 0) at inverter.
        output step(inverter; n: number) at inverter hold.
        next slow(I, N + 1) if slow(I, N), on(I, F), peak(F, V), V > 0.
        total(F, sum P) if power(I, P), on(I, F).
        next quick(I, N + 1) if quick(I, N), on(I, F), total(F, P), P >= 0.
        step(I, N) if quick(I, N), on(I, F), peak(F, V), V > 0.
    ";
    let mut stage = stage(&format!("{LIMITS}{rules}"), 24.0);
    let restart = PlantEvent::Field {
        buses: vec!["f1b16".into()],
        controllers: Vec::new(),
        fault: KILL,
        lasting: Some(seconds(0.2)),
    };
    stage.0.add(seconds(11.0), Happening::Plant(restart));
    let outcome = stage.play();
    let rises = |state: &str| {
        let mut samples = Vec::from_iter(outcome.record.plant.readings[state].devices["f1i0"].iter());
        samples.dedup_by(|next, one| next.values == one.values);
        Vec::from_iter(samples[1..].iter().map(|sample| sample.at))
    };
    assert!((3..=6).contains(&rises("slow").len()), "{:?}", rises("slow"));
    let commands = outcome.record.plant.writes["step"]["f1i0"].iter().map(|write| write.at);
    assert_a_report_between(&outcome, &Vec::from_iter(commands));
    assert!(rises("quick").len() > 20, "{:?}", rises("quick"));
}
