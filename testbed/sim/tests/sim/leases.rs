//! A declared lease and pace save bytes, and make nothing else slower.

use poletop_language::Attachment;
use poletop_record::{Source, Write};
use poletop_scenario::{Fault, Happening, PlantEvent, Quantity, Request, Who};

use crate::field::{with_fault, with_fault_at};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named, seconds};
use crate::states::{cuts, swell, village};

const CUT_IF_HOT: &str = "limit(I, 5) if inverter(I, _). limit(I, 0) if hot(I).";

/// On a flat tree, behind a NAT that forgets in 30 s.
fn declaring(timing: &str, stage: Stage) -> Stage {
    let mut stage = stage.attached(Attachment::Standard);
    stage.0.program.text += timing;
    stage.0.gateways.nat = Some(seconds(30.0));
    stage
}

/// Every promise must be kept, but the run is too short for a long lease to converge.
fn play(stage: Stage) -> Outcome {
    Outcome::with_nothing_to_converge(&stage.0, Default::default())
}

/// Of the median gateway, with headers. The village has a few with no work.
fn bytes_a_second(outcome: &Outcome) -> f64 {
    let (record, verdict) = (&outcome.record, &outcome.verdict);
    poletop_record::Report::new(record, verdict.violations, verdict.checked).gateway_bytes_per_s.spread.median.unwrap()
}

/// The reserve of a long lease has shortened the beat.
#[test]
fn known_issue_a_calm_gateway_fits_a_small_data_plan() {
    for (timing, length, right, worst) in [("lease 10 s.", 100.0, 40.0, 53.0), ("lease 60 s.", 270.0, 19.0, 22.0)] {
        let mut stage = declaring(timing, Stage::village("curtail", length));
        stage.0.sun = 0.1;
        let outcome = play(stage);
        outcome.assert_no_failsafe();
        poletop_known::Issue { measure: "a calm gateway's bytes a second", right, worst }.is(bytes_a_second(&outcome));
    }
}

#[test]
fn a_busy_gateway_pays_one_exchange_and_one_write_for_each_pace() {
    let rules = "limit(I, 100 * V - 100) if inverter(I, B), bus(B, F, _), peak(F, V), voltage(B, _).";
    let mut stage = declaring("lease 60 s. pace 2 s.", village(rules, 60.0));
    stage.0.devices.noise_pu = 0.005;
    let outcome = play(stage);
    let writes = Vec::from_iter(outcome.writes("limit", "f1i1").map(|write| outcome.seconds(write.at)));
    assert!(writes.len() >= 25 && writes.windows(2).all(|two| two[1] - two[0] > 1.79), "{writes:?}");
    assert!(bytes_a_second(&outcome) < 125.0, "{}", bytes_a_second(&outcome));
}

/// A droop has no comparison. The second swell comes after a rest.
#[test]
fn a_leap_and_the_first_move_after_a_rest_wait_for_no_pace() {
    let rules = "limit(I, 5 * clamp((1.25 - V) / 0.05, 0, 1)) if inverter(I, B), bus(B, F, _), peak(F, V).";
    let mut stage = declaring("lease 60 s. pace 10 s.", village(rules, 40.0));
    swell(&mut stage, 4.0, 2.0);
    swell(&mut stage, 37.0, 2.0);
    let outcome = play(stage);
    for inverter in outcome.inverters("feeder", "f1") {
        assert!(matches!(cuts(&outcome, inverter)[..], [4.0..4.4, 37.0..37.6]), "{:?}", cuts(&outcome, inverter));
    }
}

fn pin(stage: &mut Stage, bus: &str, at: f64, centre_pu: f64) {
    let (buses, period) = (vec![bus.into()], seconds(1.0));
    let pinned = PlantEvent::Oscillate { buses, centre_pu, amplitude_pu: 0.0, period, lasting: None };
    stage.0.add(seconds(at), Happening::Plant(pinned));
}

/// One voltage ramps through the other at 14 s, and every limit follows it meanwhile.
#[test]
fn no_pace_holds_back_a_comparison() {
    let both = r#"voltage("f1b5", A), voltage("f1b3", B)"#;
    let tests = [
        r#"mean(avg V) if voltage("f1b5", V). mean(avg V) if voltage("f1b3", V). over(1) if mean(V), V > 1.25."#.into(),
        format!("over(1) if {both}, A * B > 1.5625."),
        format!("over(1) if {both}, A / B > 1."),
        r#"above(B, count) if voltage(B, V), bus(B, F, _), voltage(Other, W), bus(Other, F, _), W >= V.
        over(1) if above("f1b5", 1)."#
            .into(),
    ];
    for test in tests {
        let rules =
            r#"limit(I, 50 - 30 * V) if inverter(I, _), voltage("f1b5", V). limit(I, 0) if inverter(I, _), over(1)."#;
        let mut stage = declaring("lease 60 s. pace 15 s.", village(&(test + rules), 16.0));
        pin(&mut stage, "f1b3", 0.0, 1.25);
        (0..=70).for_each(|step| pin(&mut stage, "f1b5", 0.2 * f64::from(step), 1.1105 + 0.002 * f64::from(step)));
        let (text, outcome) = (stage.0.program.text.clone(), play(stage));
        // Both are pinned by the first second.
        let cuts = Vec::from_iter(cuts(&outcome, "f1i0").into_iter().filter(|&at| at > 1.0));
        assert!(matches!(cuts[..], [14.0..15.0]), "{cuts:?} {text}");
    }
}

/// The second has a timer on the feeder, so that its frames have the usual lease.
#[test]
fn no_pace_holds_back_a_large_step_that_follows_smaller_ones() {
    for timer in ["", "limit(I, 0) if hot(I) for 1 min."] {
        let rules = "limit(I, 5 * clamp((1.3 - V) / 0.2, 0, 1)) if inverter(I, B), bus(B, F, _), peak(F, V).";
        let mut stage = declaring("lease 60 s. pace 15 s.", village(&format!("{rules}{timer}"), 12.0));
        [(4.0, 1.15), (6.0, 1.2), (8.0, 1.3)].into_iter().for_each(|(at, pu)| pin(&mut stage, "f1b5", at, pu));
        let outcome = play(stage);
        assert!(matches!(cuts(&outcome, "f1i0")[..], [8.0..8.6]), "{timer} {:?}", cuts(&outcome, "f1i0"));
    }
}

/// When the last inverter of the feeder had the stop, or the fail-safe that stands for it.
fn stopped(stage: Stage, at: f64) -> f64 {
    let outcome = play(stage.impose(at, poletop_scenario::Override::stop()));
    let first_zero = |inverter| outcome.writes("limit", inverter).find(|it| it.value.to_f64() == 0.0).map(|it| it.at);
    let times = outcome.inverters("feeder", "f1").into_iter().map(first_zero);
    times.map(|it| it.map_or(f64::INFINITY, |it| outcome.seconds(it) - at)).fold(0.0, f64::max)
}

/// Whenever its keepalives were due, the outage has swallowed one.
#[test]
fn a_stop_waits_for_no_keepalive_after_an_outage_has_closed_a_nat() {
    let stage = with_fault(declaring("lease 1 h.", village(CUT_IF_HOT, 44.0)), 5.0, CUT, 33.0);
    let took = stopped(stage, 39.0);
    assert!(took < 1.5, "{took} s");
}

#[test]
fn a_stop_waits_for_no_keepalive_after_every_host_has_lost_its_disk() {
    let stage = declaring("lease 1 h.", village(CUT_IF_HOT, 20.0));
    let (hosts, keepers) = (stage.hosts_of("bus/f1b5"), stage.keepers());
    let (kept, wiped): (Vec<_>, Vec<_>) = hosts.into_iter().partition(|it| keepers.contains(it));
    let stage = stage.fault(8.0, Fault::Kill { disk: poletop_scenario::Disk::Empty }, named(&wiped), 0.5);
    let took = stopped(stage.fault(8.0, CUT, named(&kept), 20.0), 13.0);
    assert!(took < 2.0, "{took} s, with {kept:?} cut off");
}

#[test]
fn a_deploy_waits_for_no_pace() {
    let timing = "lease 60 s. pace 15 s.";
    let program = |rules| declaring(timing, village(rules, 0.0)).0.program;
    let stage = declaring(timing, village(CUT_IF_HOT, 12.0));
    let outcome = play(stage.deploy(3.0, program("limit(I, 0) if inverter(I, _). limit(I, 0) if hot(I).")));
    outcome.assert_no_failsafe();
    for inverter in outcome.inverters("feeder", "f1") {
        assert!(matches!(cuts(&outcome, inverter)[..], [3.0..4.5]), "{:?}", cuts(&outcome, inverter));
    }
}

#[test]
fn news_is_as_quick_long_after_the_last_beat_and_with_the_first_host_dead() {
    for timing in ["lease 60 s. pace 2 s.", "lease 1 h. pace 1 min."] {
        let mut stage = declaring(timing, village(CUT_IF_HOT, 42.0));
        let first_host = stage.hosts_of("bus/f1b5").swap_remove(0);
        swell(&mut stage, 35.0, 3.0);
        let outcome = play(stage.fault(20.0, KILL, named(&[first_host]), 20.0));
        outcome.assert_no_failsafe();
        for inverter in outcome.inverters("feeder", "f1") {
            assert!(matches!(cuts(&outcome, inverter)[..], [35.0..35.4]), "{timing} {:?}", cuts(&outcome, inverter));
        }
    }
}

/// The swell begins during the outage. With no comparison, the cut is only a move.
#[test]
fn no_outage_of_a_gateways_link_loses_a_cut() {
    let droop = "limit(I, 5 * clamp((1.25 - V) / 0.05, 0, 1)) if inverter(I, B), bus(B, F, _), peak(F, V).";
    for (rules, lasting) in [(CUT_IF_HOT, 0.6), (CUT_IF_HOT, 9.0), (droop, 0.6)] {
        let mut stage = declaring("lease 1 h.", village(rules, 8.0 + lasting));
        swell(&mut stage, 5.05, 20.0);
        let buses = poletop_scenario::cells(&stage.0.grid.clone(), "inverter", ["id", "bus"]).concat().join(" ");
        let bus = buses.split(' ').skip_while(|&it| it != "f1i0").nth(1).unwrap();
        let outcome = play(with_fault_at(bus, stage, 5.0, CUT, lasting));
        let late = Vec::from_iter(cuts(&outcome, "f1i0").iter().map(|at| at - 5.0 - lasting));
        assert!(matches!(late[..], [0.0..0.6]), "{rules} {lasting}: {late:?}");
    }
}

#[test]
fn no_outage_of_a_sites_hosts_loses_a_cut_from_another_site() {
    let rules = "top(max V) if voltage(_, V).
        limit(I, 5) if inverter(I, _). limit(I, 0) if inverter(I, _), top(V), V > 1.2.";
    let mut stage = declaring("lease 1 h.", village(rules, 9.0));
    swell(&mut stage, 5.05, 20.0);
    for host in stage.hosts_of("bus/f2b1") {
        for outcome in Stage(stage.0.clone()).fault(5.0, CUT, named(&[&host]), 0.6).draws(2).map(play) {
            for inverter in outcome.inverters("feeder", "f2") {
                assert!(matches!(cuts(&outcome, inverter)[..], [5.0..6.4]), "{host}: {:?}", cuts(&outcome, inverter));
            }
        }
    }
    let all = named(&stage.hosts_of("bus/f2b1"));
    let outcome = play(stage.fault(5.0, CUT, all, 0.6));
    for inverter in outcome.inverters("feeder", "f2") {
        assert!(matches!(cuts(&outcome, inverter)[..], [5.0..6.4]), "{:?}", cuts(&outcome, inverter));
    }
}

/// Another gateway of its feeder is dead throughout, so no answer is younger than the new start's sessions.
#[test]
fn a_restart_under_a_running_lease_renews_the_value_in_force() {
    let stage = with_fault_at("f1b2", declaring("lease 60 s.", village(CUT_IF_HOT, 30.0)), 5.0, KILL, 30.0);
    let mut stage = with_fault(stage, 10.0, KILL, 3.0);
    swell(&mut stage, 20.0, 3.0);
    let outcome = play(stage);
    outcome.assert_no_failsafe();
    assert!(matches!(cuts(&outcome, "f1i1")[..], [20.0..20.4]), "{:?}", cuts(&outcome, "f1i1"));
    assert_eq!(outcome.record.plant.obedience.resumptions.iter().filter(|it| &*it.1 == "f1i1").count(), 1);
}

/// The first atom is its own gateway's, and the second the feeder's.
#[test]
fn a_timer_misses_no_dip_and_ends_on_time() {
    for atom in ["high(I)", "hot(I)"] {
        let rules = format!(
            "high(I) if inverter(I, B), voltage(B, V), V > 1.2.
            limit(I, 5) if inverter(I, _). limit(I, 0) if {atom} for 12 s."
        );
        let mut stage = declaring("lease 60 s. pace 2 s.", village(&rules, 32.0));
        swell(&mut stage, 3.0, 10.0);
        swell(&mut stage, 13.3, 30.0);
        let outcome = play(stage);
        assert!(matches!(cuts(&outcome, "f1i1")[..], [25.0..26.3]), "{atom}: {:?}", cuts(&outcome, "f1i1"));
    }
}

/// Each jump needs readings from after the last.
#[test]
fn a_dead_gateway_holds_no_state_up_for_a_whole_lease() {
    let rules = "state latch(inverter; on: 0..1 starts 0) at inverter.
        next latch(I, 1) if hot(I). next latch(I, 0) if inverter(I, _), not hot(I).
        limit(I, 5 - 5 * On) if latch(I, On).";
    let mut stage = declaring("lease 60 s.", village(rules, 25.0));
    stage.0.program.text = stage.0.program.text.replace("pu: number) at bus.", "pu: number) at bus optional.");
    swell(&mut stage, 8.0, 6.0);
    let outcome = play(with_fault_at("f1b2", stage, 5.0, Fault::Pause, 30.0));
    let is_release = |write: &&Write| write.source == Source::Rule && write.value.to_f64() == 5.0;
    let released = outcome.writes("limit", "f1i1").find(is_release).map(|write| outcome.seconds(write.at));
    assert!(matches!(released, Some(14.0..15.0)), "{released:?}");
}

/// No setpoint depends on the power until the voltage is high.
#[test]
fn the_first_cut_after_a_cloud_rests_on_the_present_power() {
    let rules = "input power(inverter; kw: number) at inverter.
        total(F, sum P) if power(I, P), inverter(I, B), bus(B, F, _).
        limit(I, 500) if inverter(I, _).
        limit(I, Kw) if hot(I), inverter(I, B), bus(B, F, _), total(F, Kw).";
    let mut stage = declaring("lease 60 s.", village(rules, 22.0));
    let cloud = PlantEvent::Ramp { quantity: Quantity::Sun, feeders: None, to: 0.3, over: seconds(3.0) };
    stage.0.add(seconds(12.0), Happening::Plant(cloud));
    swell(&mut stage, 18.0, 4.0);
    let outcome = play(stage);
    let limits = Vec::from_iter(outcome.writes("limit", "f1i1").map(|write| write.value.to_f64()));
    let settled = limits.iter().copied().fold(f64::MAX, f64::min);
    assert!(limits[0] < 1.1 * settled, "{limits:?}");
}

/// No twin is left that has a session with any gateway.
#[test]
fn news_is_as_quick_once_every_controller_has_restarted() {
    let mut stage = declaring("lease 60 s.", village(CUT_IF_HOT, 18.0));
    swell(&mut stage, 13.0, 3.0);
    let outcome = play(stage.fault(10.0, KILL, poletop_scenario::Who::All, 0.1));
    outcome.assert_no_failsafe();
    for inverter in outcome.inverters("feeder", "f1") {
        assert!(matches!(cuts(&outcome, inverter)[..], [13.0..13.4]), "{:?}", cuts(&outcome, inverter));
    }
}

/// The fact changes what every gateway sends up.
fn with_a_fact_under_a_total(timing: &str) -> Stage {
    let rules = "fact tight(; on: 0..1) everywhere.
        top(max V) if voltage(_, V). top(max V * 2) if voltage(_, V), tight(1).
        limit(I, 5) if inverter(I, _). limit(I, 3) if inverter(I, _), top(V), V > 1.5.";
    let mut stage = declaring(timing, village(rules, 12.0));
    stage.0.program.text = stage.0.program.text.replace("pu: number) at bus.", "pu: number) at bus optional.");
    stage.ask(3.1, Request::Put { relation: "tight".into(), row: [("on".into(), "1".into())].into() })
}

#[test]
fn a_fact_fails_nothing_safe_beside_a_dead_gateway_or_a_host_that_is_cut_off() {
    let stage = || with_a_fact_under_a_total("lease 30 s.");
    let first_host = named(&stage().hosts_of("bus/f1b5")[..1]);
    for faulty in [with_fault_at("f1b2", stage(), 3.0, KILL, 20.0), stage().fault(3.0, CUT, first_host, 20.0)] {
        for outcome in faulty.draws(3).map(play) {
            let writes = outcome.writes("limit", "f1i1").map(|it| (it.source, it.value.to_f64()));
            assert_eq!(Vec::from_iter(writes).last(), Some(&(Source::Rule, 3.0)));
            outcome.assert_no_failsafe();
        }
    }
}

/// The dead gateway's last frame is from before the pause, and only other controllers could say how long ago that was.
#[test]
fn no_lease_outlasts_its_readings_when_every_controllers_clock_has_stood_still_while_the_gateways_were_down() {
    let mut stage = with_fault_at("f1b2", declaring("lease 10 s.", village(CUT_IF_HOT, 14.0)), 3.0, KILL, 20.0);
    for bus in poletop_scenario::cells(&stage.0.grid.clone(), "bus", ["id"]).concat() {
        stage = with_fault_at(bus, stage, 4.0, KILL, 1.6);
    }
    stage.0.clocks_stop_in_pauses = true;
    play(stage.fault(4.3, Fault::Pause, Who::All, 0.8));
}

#[test]
fn a_timer_starts_again_after_a_pause_in_which_its_hosts_have_forgotten_its_gateway() {
    let rules = "high(I) if inverter(I, B), voltage(B, V), V > 1.2.
        limit(I, 5) if inverter(I, _). limit(I, 0) if high(I) for 10 s afresh.";
    let mut stage = declaring("lease 1 h.", village(rules, 210.0));
    swell(&mut stage, 3.0, 8.0);
    swell(&mut stage, 194.0, 30.0);
    stage.0.clocks_stop_in_pauses = true;
    let outcome = play(with_fault(with_fault(stage, 10.0, Fault::Pause, 185.0), 10.0, CUT, 185.0));
    assert!(matches!(cuts(&outcome, "f1i1")[..], [204.0..210.0]), "{:?}", cuts(&outcome, "f1i1"));
}
