//! Faults of gateways and of their links. The fault search found the first three.

use poletop_record::Source;
use poletop_scenario::{Conditions, ConditionsChange, Disk, Fault, Happening, PlantEvent, Request, Who, WrongBands};
use rayon::prelude::*;

use crate::stage::{CUT, KILL, Stage, named, second_probe, seconds};

/// It befalls the gateway of the inverter f1i1.
pub fn with_fault(stage: Stage, at: f64, fault: Fault, lasting: f64) -> Stage {
    with_fault_at("f1b5", stage, at, fault, lasting)
}

pub fn with_fault_at(bus: &str, mut stage: Stage, at: f64, fault: Fault, lasting: f64) -> Stage {
    let (buses, lasting) = (vec![bus.to_owned()], Some(seconds(lasting)));
    stage.0.add(seconds(at), Happening::Plant(PlantEvent::Field { buses, controllers: Vec::new(), fault, lasting }));
    stage
}

#[test]
fn a_gateway_that_misses_a_deploy_catches_up_in_time() {
    for fault in [CUT, Fault::Pause] {
        let stage = Stage::village("probe", 8.0).deploy(3.0, second_probe());
        let outcome = with_fault(stage, 1.0, fault, 6.0).play();
        let switched = outcome.writes("edition", "f1i1").find(|write| write.revision.0 == 2).unwrap();
        assert!(outcome.seconds(switched.at) < 9.0, "{fault:?}: {switched:?}");
    }
}

#[test]
fn a_gateway_that_comes_back_with_a_bad_disk_goes_back_to_no_earlier_revision() {
    for disk in [Disk::Old, Disk::Empty] {
        let stage = Stage::village("probe", 8.0).deploy(1.0, second_probe());
        with_fault(stage, 4.0, Fault::Kill { disk }, 0.5).play();
    }
}

#[test]
fn gateways_take_up_a_deploy_in_time_over_harsh_links() {
    for seed in 1..=6 {
        let mut stage = Stage::village("probe", 1.5).deploy(1.0, second_probe());
        (stage.0.seed, stage.0.device_links) = (seed, Conditions::HARSH);
        stage.play();
    }
}

#[test]
fn wrong_bands_cost_traffic_or_time_and_no_promise() {
    let packets = |wrong_bands, noise_pu, seed| {
        let mut stage = Stage::village("curtail", 10.0);
        (stage.0.wrong_bands, stage.0.devices.noise_pu, stage.0.seed) = (wrong_bands, noise_pu, seed);
        let outcome = stage.play();
        outcome.assert_no_failsafe();
        let between_controllers = outcome.record.run.usage.values().map(|usage| usage.traffic.packets_out);
        let with_gateways = outcome.record.plant.field.traffic.values().map(|it| it.packets_in + it.packets_out);
        [between_controllers.clone().sum::<u64>(), between_controllers.chain(with_gateways).sum()]
    };
    let are_fewer = |one: [u64; 2], other: [u64; 2]| one[0] < other[0] && one[1] < other[1];
    for seed in 1..=3 {
        let [wide, right, narrow, _] =
            [Some(WrongBands::Wide), None, Some(WrongBands::Narrow), Some(WrongBands::Erratic)]
                .map(|bands| packets(bands, 0.0002, seed));
        assert!(
            are_fewer(wide, narrow) && are_fewer(right, narrow),
            "seed {seed}: {wide:?}, {right:?} and {narrow:?} packets"
        );
    }
    // Wide bands have something to save only if readings leave the right ones. One draw's losses can cost more than that.
    let [wide, right] = [Some(WrongBands::Wide), None].map(|bands| {
        (1..=12).map(|seed| packets(bands, 0.005, seed)).fold([0, 0], |sum, one| [sum[0] + one[0], sum[1] + one[1]])
    });
    println!("{wide:?} packets with wide bands, and {right:?} with the right ones");
    assert!(are_fewer(wide.map(|it| it * 102 / 100), right));
}

#[test]
fn controllers_that_restart_at_new_addresses_are_found_there() {
    let mut stage = Stage::village("probe", 4.0).fault(1.0, KILL, Who::All, 1.0);
    stage.0.new_addresses = true;
    stage.play();
}

#[test]
fn versions_and_revisions_rise_whatever_disks_are_harmed_but_the_keepers() {
    for disk in [Disk::Old, Disk::Empty] {
        let stage = Stage::village("probe", 12.0).deploy(1.0, second_probe());
        let (keepers, controllers) = (stage.keepers(), poletop_scenario::Roster::of(&stage.0.grid).0);
        let others = Vec::from_iter(controllers.into_iter().map(|it| it.name).filter(|it| !keepers.contains(it)));
        let stage = with_fault(stage, 3.0, KILL, 0.5).fault(8.0, Fault::Kill { disk }, named(&others), 0.5);
        with_fault(stage.fault(8.0, KILL, Who::Keepers, 3.0), 8.0, Fault::Kill { disk }, 0.5).play();
    }
}

#[test]
fn a_gateway_that_starts_while_its_depots_are_down_gets_its_permit_through_a_pole() {
    let stage = Stage::village("probe", 16.0).fault(1.0, KILL, named(&["s1a", "s1b"]), 14.0);
    let outcome = with_fault(stage, 7.0, KILL, 0.5).play();
    let again = outcome.writes("edition", "f1i1").find(|it| it.source != Source::Lapse && outcome.seconds(it.at) > 7.5);
    assert!(outcome.seconds(again.unwrap().at) < 10.0, "{again:?}");
}

/// Every controller is paused for 3 s, and its clock with it.
fn with_stopped_clocks(seed: u64) -> Stage {
    let mut stage = Stage::village("probe", 6.0).fault(1.0 + 0.037 * seed as f64, Fault::Pause, Who::All, 3.0);
    (stage.0.seed, stage.0.clocks_stop_in_pauses) = (seed, true);
    stage
}

/// Convergence is left out, since with every clock stopped it comes a little late.
fn assert_nothing_is_stale(Stage(scenario): Stage) {
    let verdict = poletop_verify::verify(&crate::outcome::simulate(&scenario, Default::default()).unwrap());
    assert!(verdict.violations.stale == 0 && verdict.checked.stale > 0, "seed {}:\n{verdict}", scenario.seed);
}

#[test]
fn controllers_whose_clocks_have_stood_still_serve_nothing_stale() {
    (1..=3).map(with_stopped_clocks).for_each(assert_nothing_is_stale);
}

/// A node has no earlier reading of a new peer's clock, to show it that its own has lost time.
#[test]
fn a_controller_whose_clock_has_stood_still_serves_nothing_stale_to_a_new_peer() {
    (1..=40)
        .map(|seed| with_stopped_clocks(seed).fault(2.6, KILL, named(&["s1a"]), 0.5))
        .for_each(assert_nothing_is_stale);
}

#[test]
fn a_clock_that_stands_still_for_less_than_a_lease_stretches_none() {
    for (seed, lost) in (1..=12).zip([0.1, 0.3, 0.8, 1.5].into_iter().cycle()) {
        let at = 1.0 + 0.137 * seed as f64;
        let mut stage = Stage::village("probe", 7.0).fault(at, Fault::Pause, Who::All, lost);
        (stage.0.seed, stage.0.clocks_stop_in_pauses) = (seed, true);
        // Leases then run to their ends.
        assert_nothing_is_stale(stage.fault(at + lost + 0.3, KILL, Who::All, 3.0));
    }
}

/// The links to gateways take no time, so they add nothing to an age that could make up for what was lost.
#[test]
fn a_clock_that_stands_still_for_about_a_round_trip_of_a_long_link_stretches_no_lease() {
    for (seed, pole) in (1..=40).zip(["p4", "s1a", "p9", "p11", "p3"].into_iter().cycle()) {
        let mut stage = Stage::village("probe", 9.0).with_perfect_device_links();
        (stage.0.seed, stage.0.links, stage.0.clocks_stop_in_pauses) = (seed, Conditions::HARSH, true);
        assert_nothing_is_stale(stage.fault(2.0, Fault::Pause, named(&[pole]), 0.1 + 0.03 * (seed % 8) as f64));
    }
}

#[test]
fn a_pole_whose_clock_stands_still_for_a_moment_costs_no_failsafe() {
    for (seed, pole) in (1..=40).zip(["p2", "p3", "p4"].into_iter().cycle()) {
        let mut stage =
            Stage::village("curtail", 9.0).fault(4.0 + 0.037 * seed as f64, Fault::Pause, named(&[pole]), 0.6);
        (stage.0.seed, stage.0.clocks_stop_in_pauses) = (seed, true);
        stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
        crate::outcome::Outcome::with_nothing_to_converge(&stage.0, Default::default()).assert_no_failsafe();
    }
}

/// Readings stand still, nothing fails, and both hops have these links.
fn still(mut stage: Stage, links: Conditions) -> Stage {
    (stage.0.links, stage.0.device_links) = (links, links);
    stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
    stage
}

fn judged(Stage(scenario): Stage) -> (poletop_record::Record, poletop_verify::Verdict) {
    let record = crate::outcome::simulate(&scenario, Default::default()).unwrap();
    let verdict = poletop_verify::verify(&record);
    (record, verdict)
}

#[test]
fn only_a_long_burst_of_loss_ends_a_lease_on_harsh_links() {
    still(Stage::village("probe", 60.0), Conditions::HARSH).draws(120).par_bridge().for_each(|stage| {
        let (seed, misses) = (stage.0.seed, judged(stage).1.examples);
        assert_eq!(misses.iter().find(|it| it.what.contains("(failsafe) until")), None, "draw {seed}");
    });
}

/// The program can do without some readings, and each inverter's limit depends on all of them.
fn backstop(length: f64) -> Stage {
    let mut stage = Stage::village("backstop", length);
    stage.0.grid.sheets.extend(poletop_language::Grid::parse([("cap".into(), "kw\n600\n".into())]).unwrap().sheets);
    stage
}

/// Runs of loss may excuse a short value or a fail-safe, but together for no more time than the benchmark allows on harsh links.
fn assert_no_value_is_short(links: Conditions, draws: u64) {
    let draws = still(backstop(60.0), links).draws(draws).par_bridge().map(judged).map(|(record, verdict)| {
        let (mut wrong_s, mut all_s) = (0.0, 0.0);
        assert_eq!(verdict.violations.omission, 0, "{verdict}");
        assert_eq!(verdict.examples.iter().find(|it| it.what.contains("(rule) until")), None);
        let (from, end) = (record.run.zero + seconds(5.0), record.run.end);
        for writes in record.plant.writes["limit"].values() {
            let mut held_s = std::collections::BTreeMap::new();
            for (write, until) in writes.iter().zip(writes.iter().skip(1).map(|it| it.at).chain([end])) {
                *held_s.entry(write.value).or_insert(0.0) += (until.max(from) - write.at.max(from)).as_secs_f64();
            }
            all_s += (end - from).as_secs_f64();
            wrong_s += (end - from).as_secs_f64() - held_s.into_values().fold(0.0, f64::max);
        }
        (wrong_s, all_s)
    });
    let (wrong_s, all_s) = draws.reduce(|| (0.0, 0.0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
    assert!(wrong_s < 0.0025 * all_s, "{wrong_s} of {all_s} inverter-seconds");
}

#[test]
fn no_value_is_computed_without_a_living_gateway_on_harsh_links() {
    assert_no_value_is_short(Conditions::HARSH, 40);
}

#[test]
fn no_value_is_computed_without_a_living_gateway_on_quick_links_that_lose_runs_of_packets() {
    let links = Conditions { loss: 0.1, burst: 3.0, ..Conditions::STANDARD };
    assert_no_value_is_short(links, 6);
}

/// What another gateway's inverter is given, and when, after this has befallen one gateway at 6 s.
fn writes_beside(fault: Fault, links: Conditions) -> Vec<(Source, poletop_language::Number, f64)> {
    let mut stage = with_fault(backstop(24.0), 6.0, fault, 20.0);
    stage.0.device_links = links;
    stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
    let outcome = crate::outcome::Outcome::with_nothing_to_converge(&stage.0, Default::default());
    let writes = outcome.writes("limit", "f1i9").map(|it| (it.source, it.value, outcome.seconds(it.at)));
    writes.filter(|(.., at)| (6.0..24.0).contains(at)).collect()
}

/// Its frames are too old when they come. The others change once, as for its death, by the time that its last timely reading is 2 s old.
#[test]
fn a_gateway_that_is_heard_but_late_is_done_without_as_a_dead_one_is() {
    for links in [Conditions::STANDARD, Conditions::HARSH] {
        let late = Fault::Links(ConditionsChange { delay_ms: Some(1_700.0), ..Default::default() });
        let (late, without) = (writes_beside(late, links), writes_beside(KILL, links).last().unwrap().1);
        assert!(
            matches!(late[..], [(Source::Rule, value, at)] if value == without && (6.5..8.0).contains(&at)),
            "{late:?}"
        );
    }
}

/// Each new plan's part has yet to hear it, but the outputs have long done without it.
#[test]
fn a_gateway_that_has_long_been_late_is_not_doubted_afresh_after_a_change() {
    let late = Fault::Links(ConditionsChange { delay_ms: Some(1_700.0), ..Default::default() });
    let put = |kw: &str| Request::Put { relation: "cap".into(), row: [("kw".into(), kw.into())].into() };
    let mut stage = with_fault(backstop(48.0), 2.0, late, 50.0).ask(18.0, put("500")).ask(34.0, put("400"));
    stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
    let outcome = crate::outcome::Outcome::with_nothing_to_converge(&stage.0, Default::default());
    let writes = outcome.writes("limit", "f1i9").map(|it| (it.revision.0, it.source, outcome.seconds(it.at)));
    let writes = Vec::from_iter(writes.filter(|&(.., at)| at > 18.0));
    let is_right =
        matches!(writes[..], [(2, Source::Rule, first), (3, Source::Rule, second)] if first < 23.0 && second < 39.0);
    assert!(is_right, "{writes:?}");
}

#[test]
fn a_gateway_that_dies_again_and_again_costs_the_others_no_failsafe_on_standard_links() {
    let stage = (0..5).fold(backstop(24.0), |stage, turn| with_fault(stage, 2.0 + 4.0 * f64::from(turn), KILL, 3.0));
    let outcome = crate::outcome::Outcome::with_nothing_to_converge(&stage.0, Default::default());
    assert_eq!(outcome.writes("limit", "f1i9").find(|it| it.source != Source::Rule), None);
}

/// The pole that finds the gateway silent has its standby woken, which must not put the death in doubt.
#[test]
fn a_dead_gateway_costs_the_others_no_failsafe_whichever_host_is_believed() {
    let stage = (0..5).fold(backstop(22.0), |stage, turn| with_fault(stage, 2.0 + 4.0 * f64::from(turn), KILL, 3.0));
    for Stage(scenario) in stage.draws(16) {
        let outcome = crate::outcome::Outcome::with_nothing_to_converge(&scenario, Default::default());
        assert_eq!(outcome.writes("limit", "f1i9").find(|it| it.source != Source::Rule), None, "{}", scenario.seed);
    }
}

#[test]
fn a_dead_gateway_is_done_without_at_once_on_standard_links_and_on_harsh_ones() {
    for links in [Conditions::STANDARD, Conditions::HARSH] {
        let mut stage = with_fault(backstop(16.0), 6.0, KILL, 20.0);
        stage.0.device_links = links;
        let outcome = crate::outcome::Outcome::with_nothing_to_converge(&stage.0, Default::default());
        // From the write that is in force by then.
        let writes = &outcome.record.plant.writes["limit"]["f1i9"];
        let late = &writes[writes.partition_point(|it| outcome.seconds(it.at) <= 6.0) - 1..];
        assert!(late.iter().all(|it| it.source == Source::Rule), "{late:?}");
        assert!(outcome.seconds(late[late.len() - 1].expires) > 16.0, "{late:?}");
    }
}

/// Each inverter is sent the newest stamp of its feeder, in the output that `slowest_reaction` reads.
/// A change may come 200 ms before the reading that shows it.
#[test]
fn a_dead_gateway_delays_no_correction_beyond_a_second() {
    let text = "table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter optional.
        output oldest(inverter; at_s: number) at inverter.
        failsafe oldest(I, -1) if inverter(I, _).
        newest(F, max T) if stamp(I, T), inverter(I, B), bus(B, F, _).
        oldest(I, T) if newest(F, T), inverter(I, B), bus(B, F, _).";
    let program = poletop_scenario::ProgramText { name: "newest.rules".into(), text: text.into() };
    for (turn, stage) in Stage::on(Stage::village("probe", 0.0).0.grid, program, 7.0).draws(60).enumerate() {
        let outcome = with_fault(stage, 2.0 + 0.013 * turn as f64, KILL, 4.0).play();
        let dead = outcome.inverters("id", "f1b5");
        for inverter in outcome.inverters("feeder", "f1").into_iter().filter(|it| !dead.contains(it)) {
            let wait = 0.2 + outcome.slowest_reaction(inverter, 1.0..5.5);
            assert!(wait < 1.0, "{inverter} could be corrected {wait:.2} s after a change");
        }
    }
}

/// The outputs read one inverter, its feeder, and the whole grid. The dead gateway is on the first feeder. Each output
/// steps every 3 s, and so at one of these times does so just as the gateway is given up.
#[test]
fn on_slow_links_a_dead_gateway_costs_no_other_a_failsafe() {
    let mut stage = Stage::village("probe", 12.0);
    stage.0.program.text = "
        table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter optional.
        output own(inverter; s: number) at inverter.
        output near(inverter; s: number) at inverter.
        output far(inverter; s: number) at inverter.
        failsafe own(I, -1) if inverter(I, _).
        failsafe near(I, -1) if inverter(I, _).
        failsafe far(I, -1) if inverter(I, _).
        first(F, min T) if stamp(I, T), inverter(I, B), bus(B, F, _).
        total(count) if stamp(_, T).
        own(I, floor(T / 3)) if stamp(I, T).
        near(I, floor(T / 3)) if first(F, T), inverter(I, B), bus(B, F, _).
        far(I, N + floor(T / 3)) if total(N), stamp(I, T), first(F, _), inverter(I, B), bus(B, F, _)."
        .into();
    stage.0.device_links = Conditions { delay_ms: 100.0, ..Conditions::STANDARD };
    for at in [4.0, 5.0, 6.0] {
        let Stage(scenario) = with_fault(Stage(stage.0.clone()), at, KILL, 20.0);
        let outcome = crate::outcome::Outcome::with_nothing_to_converge(&scenario, Default::default());
        let fails_safe = |(output, device)| outcome.writes(output, device).any(|write| write.source != Source::Rule);
        let others = [("own", "f1i9"), ("own", "f2i1"), ("near", "f2i1"), ("far", "f2i1")];
        assert_eq!(others.map(fails_safe), [false; 4], "killed at {at} s");
        let value = |output: &str, at: f64| {
            let mut writes = outcome.record.plant.writes[output]["f2i1"].iter();
            writes.rfind(|it| outcome.seconds(it.at) < at).unwrap().value.to_f64()
        };
        let counted = |at| value("far", at) - value("own", at);
        // Halfway between two steps, before the death and after it.
        let step = outcome.seconds(outcome.writes("own", "f2i1").next().unwrap().at);
        let before = (step + 1.5) % 3.0 + 0.5;
        assert_eq!(counted(before) - counted(before + 9.0), outcome.inverters("id", "f1b5").len() as f64);
    }
}
