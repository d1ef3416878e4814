//! Meters that seldom report, beside sensors that do so at each tick; and what a longer lease saves.

use poletop_compiler::explain::{LinkModel, Report};
use poletop_language::Attachment;
use poletop_record::Source;
use poletop_scenario::{Fault, Happening, PlantEvent, ProgramText};

use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, seconds};
use crate::states::{cuts, swell, village};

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

#[test]
fn explain_gives_a_calm_gateways_megabytes_within_one_and_a_half_times() {
    for (times, length) in [("", 8.0), ("lease 10 s. pace 1 s.", 60.0)] {
        let mut scenario = Stage::village("curtail", length).attached(Attachment::Standard).0;
        (scenario.sun, scenario.trace, scenario.program.text) =
            (0.0, false, format!("{times}{}", scenario.program.text));
        let program = poletop_language::check("calm.rules", &scenario.program.text).unwrap();
        let plan = poletop_compiler::compile(&program, &scenario.grid, &Default::default()).unwrap();
        let bills = Report::new(&program, &plan, None, LinkModel::STANDARD).unwrap().gateways;
        let measured = crate::outcome::simulate(&scenario, Default::default()).unwrap().plant.field.gateways;
        let measured_mb: f64 = bills.iter().map(|bill| measured[&bill.gateway] * 30.0 * 86_400.0 / 1e6).sum();
        let ratio = bills.iter().map(|bill| bill.calm_mb).sum::<f64>() / measured_mb;
        assert!((1.0 / 1.5..1.5).contains(&ratio), "`{times}`: {ratio} times");
    }
}

/// Its hosts may make its shares from its bare readings, which it dates by the only plan that it has.
#[test]
fn a_deaf_gateways_readings_do_not_outlast_their_age_under_a_longer_lease() {
    let mut stage = with_fault(stage(LIMITS, 16.0).attached(Attachment::Standard), 1.0, Fault::Deafness, 14.0);
    let longer = ProgramText { name: "longer.rules".into(), text: format!("lease 11 s. {}", stage.0.program.text) };
    stage = stage.deploy(3.0, longer);
    let verdict = Outcome::unchecked(crate::outcome::simulate(&stage.0, Default::default()).unwrap()).verdict;
    assert!(verdict.checked.stale > 0 && verdict.violations.stale == 0, "{verdict}");
}

#[test]
fn a_deaf_gateways_quick_readings_still_count_under_a_longer_lease() {
    let mut stage = with_fault(stage(LIMITS, 16.0).attached(Attachment::Standard), 1.0, Fault::Deafness, 14.0);
    (stage.0.meters, stage.0.program.text) = (Default::default(), stage.0.program.text.replace(" fresh 12 s", ""));
    let longer = ProgramText { name: "longer.rules".into(), text: format!("lease 5 s. {}", stage.0.program.text) };
    let outcome =
        Outcome::unchecked(crate::outcome::simulate(&stage.deploy(3.0, longer).0, Default::default()).unwrap());
    assert!(outcome.verdict.promises_kept(), "{}", outcome.verdict);
    let own = outcome.inverters("id", "f1b5");
    assert_eq!(outcome.failsafes().into_iter().find(|(inverter, _)| !own.contains(inverter)), None);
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

/// The voltage is quick, and each inverter reports its power every 25 s. That has the default `fresh`, unless `declared` gives one.
fn beside_slow_power(declared: &str, rules: &str, length: f64) -> Stage {
    let head = format!(
        "lease 60 s. input power(inverter; kw: number) at inverter {declared}.
        total(F, sum P) if power(I, P), inverter(I, B), bus(B, F, _).
        high(I) if inverter(I, B), voltage(B, V), V > 1.2."
    );
    let mut stage = village(&(head + rules), length).attached(Attachment::Standard);
    stage.0.meters.insert("power".into(), seconds(25.0));
    stage
}

const ON_THE_TOTAL: &str = "limit(I, 5) if inverter(I, B), bus(B, F, _), total(F, P), P > -1.";

fn assert_cut_within(stage: Stage, times: std::ops::Range<f64>) -> Outcome {
    let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
    let last = cuts(&outcome, "f1i1").last().copied();
    assert!(last.is_some_and(|at| times.contains(&at)), "{:?}\n{}", cuts(&outcome, "f1i1"), stage.0.program.text);
    outcome
}

/// The first swell trips it, and the next report resets it. The trip is by way of a view that slow meters can give too.
#[test]
fn a_trip_waits_for_no_slow_meter_that_only_other_rules_read() {
    let rules = "state latch(inverter; on: 0..1 starts 0) at inverter kept.
        trip(I) if hot(I).
        trip(I) if inverter(I, B), bus(B, F, _), total(F, P), P > 9999.
        next latch(I, 1) if trip(I).
        next latch(I, 0) if inverter(I, _), not hot(I), power(I, P), P > -1.
        limit(I, 5 - 5 * On) if latch(I, On).";
    for declared in ["", "fresh 11 min"] {
        let mut stage = beside_slow_power(declared, rules, 33.0);
        swell(&mut stage, 2.0, 1.0);
        swell(&mut stage, 30.0, 2.0);
        let outcome = assert_cut_within(stage, 30.0..30.6);
        assert_eq!(cuts(&outcome, "f1i1").len(), 2);
    }
}

/// The first atom is its own gateway's, and the second the feeder's.
#[test]
fn a_timer_counts_through_slow_samples_and_makes_none_go_missing() {
    for atom in ["high(I)", "hot(I)"] {
        let mut stage = beside_slow_power("", &format!("{ON_THE_TOTAL} limit(I, 0) if {atom} for 8 s."), 20.0);
        swell(&mut stage, 9.0, 20.0);
        assert_cut_within(stage, 17.0..17.7).assert_no_failsafe();
    }
}

#[test]
fn no_restart_waits_for_slow_meters() {
    let stage = || {
        let mut stage = beside_slow_power("", &format!("{ON_THE_TOTAL} limit(I, 0) if hot(I)."), 12.0);
        swell(&mut stage, 8.0, 4.0);
        stage
    };
    assert_cut_within(with_fault(stage(), 4.0, KILL, 0.3), 8.0..8.5);
    assert_cut_within(stage().fault(4.0, KILL, poletop_scenario::Who::All, 0.3), 8.0..8.5).assert_no_failsafe();
}

#[test]
fn no_deploy_waits_for_slow_meters() {
    let mut stage = beside_slow_power("", "limit(I, 5) if inverter(I, _). limit(I, 3) if hot(I).", 12.0);
    let after = "all(sum P) if power(_, P). limit(I, 0) if inverter(I, _), all(P), P > -1.";
    swell(&mut stage, 4.0, 20.0);
    let stage = stage.deploy(6.0, beside_slow_power("", after, 0.0).0.program);
    assert_cut_within(stage, 6.0..8.5).assert_no_failsafe();
}
