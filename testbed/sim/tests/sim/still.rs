//! Readings stand still, so nothing but the links and the protocol can cause a fail-safe.

use poletop_compiler::explain;
use poletop_lakeshore::{Size, chains, generate};
use poletop_language::Grid;
use poletop_record::{Record, Report, Source};
use poletop_scenario::{Conditions, ConditionsChange, Fault, Happening, PlantEvent, ProgramText, Request};
use rayon::prelude::*;

use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, example, named, seconds};

/// Each feeder is curtailed by its highest voltage.
const BY_FEEDER: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus, rated_kw: number) at bus.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 1.5) if inverter(I, _, _).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
    limit(I, Rated * clamp(10 * (1.15 - V), 0, 1)) if peak(F, V), bus(B, F, _), inverter(I, B, Rated).";

/// This makes the whole grid one scope.
const AND_BY_TOTAL: &str = "
    input power(inverter; kw: number) at inverter optional.
    solar(sum P) if power(_, P).
    limit(I, clamp(1000000 - Kw, 0, Rated)) if solar(Kw), inverter(I, _, Rated).";

/// Both hops are standard links.
fn still(grid: Grid, program: ProgramText, length: f64, seed: u64) -> Stage {
    let mut stage = Stage::on(grid, program, length);
    (stage.0.seed, stage.0.device_links, stage.0.trace) = (seed, Conditions::STANDARD, false);
    stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
    stage
}

fn rules(text: &str) -> ProgramText {
    ProgramText { name: "still.rules".into(), text: text.into() }
}

/// Two of its poles have over 25 gateways each.
fn lakeshore(length: f64, seed: u64) -> Stage {
    still(generate(Size::of(12), 7).unwrap(), example("curtail"), length, seed)
}

/// Changes those of some controllers, or of all if none is named.
pub fn with_links_to_gateways(mut stage: Stage, at: f64, change: ConditionsChange, of: &[&str], lasting: f64) -> Stage {
    let (controllers, lasting) = (of.iter().map(|&name| name.to_owned()).collect(), Some(seconds(lasting)));
    let event = PlantEvent::Field { buses: Vec::new(), controllers, fault: Fault::Links(change), lasting };
    stage.0.add(seconds(at), Happening::Plant(event));
    stage
}

fn simulate(stage: &Stage) -> Record {
    crate::outcome::simulate(&stage.0, Default::default()).unwrap()
}

/// Of 24 inverters, over several draws of two minutes.
fn share_in_failsafe(draws: u64, change: impl Fn(Stage) -> Stage) -> f64 {
    let play = |seed| simulate(&change(still(chains(1, "abc", 4, 6), rules(BY_FEEDER), 120.0, seed)));
    (1..=draws).map(|seed| play(seed).plant.totals.failsafe_inverter_s).sum::<f64>() / (draws * 24 * 120) as f64
}

/// A pole's link carries several times what a calm needs, but a burst to all its gateways queues for a few round trips.
#[test]
fn a_link_that_has_been_filled_empties_again() {
    let late_packets = |pole_kbit_s, seed| {
        let mut stage = lakeshore(36.0, seed);
        (stage.0.sun, stage.0.device_links.pole_kbit_s) = (0.3, pole_kbit_s);
        let change = ConditionsChange { delay_ms: Some(400.0), ..Default::default() };
        let stage = with_links_to_gateways(stage, 4.0, change, &[], 3.0);
        let Outcome { record, verdict, .. } = Outcome::of(&stage.0);
        let report = Report::new(&record, verdict.violations, verdict.checked);
        report.controller.packets_by_second[12..].iter().map(|&packets| packets as f64).sum::<f64>()
    };
    let [free, capped] = [None, Some(256.0)].map(|cap| (1..=3).map(|seed| late_packets(cap, seed)).sum::<f64>());
    assert!(capped < 2.0 * free, "{capped} packets, against {free} with no cap");
}

/// As a multiple of the usual.
fn traffic_two_seconds_after_narrow_links_have_healed(seed: u64) -> f64 {
    let change = ConditionsChange { pole_kbit_s: Some(8.0), delay_ms: Some(500.0), ..Default::default() };
    let stage = with_links_to_gateways(lakeshore(24.0, seed), 12.0, change, &[], 6.0);
    let report = Report::new(&simulate(&stage), Default::default(), Default::default());
    let from = |second: usize| report.controller.packets_by_second[second..][..2].iter().map(|&it| it as f64).sum();
    let (before, after): (f64, f64) = (from(9), from(20));
    after / before
}

/// The second and seventh draws are in the next test.
#[test]
fn traffic_is_back_to_usual_two_seconds_after_narrow_links_have_healed() {
    for seed in [1, 3, 4, 5, 6, 8] {
        let times = traffic_two_seconds_after_narrow_links_have_healed(seed);
        assert!(times < 1.5, "draw {seed}: {times:.1} times the usual");
    }
}

#[test]
fn known_issue_traffic_is_always_back_to_usual_two_seconds_after_narrow_links_have_healed() {
    let draws = [2, 7].into_iter().chain(9..=60);
    poletop_known::Issue { measure: "times the usual traffic", right: 1.5, worst: 2.0 }.is_on_average(
        2,
        draws,
        traffic_two_seconds_after_narrow_links_have_healed,
    );
}

#[test]
fn a_start_on_narrow_links_converges_in_time() {
    (1..=100).into_par_iter().for_each(|seed| {
        let mut stage = lakeshore(8.0, seed);
        (stage.0.sun, stage.0.device_links.pole_kbit_s, stage.0.device_links.loss) = (0.3, Some(256.0), 0.03);
        Outcome::of(&stage.0);
    });
}

#[test]
fn packets_that_are_held_back_on_both_hops_wake_standbys_but_end_no_lease() {
    for seed in 1..=2 {
        let mut stage = lakeshore(60.0, seed);
        let held_back = Conditions { reorder: 0.2, duplicate: 0.1, ..Conditions::STANDARD };
        (stage.0.links, stage.0.device_links) = (held_back, held_back);
        Outcome::of(&stage.0);
    }
}

/// The benchmark allows as much on harsh links. No design can allow none.
const RUNS_OF_LOSS: f64 = 0.0025;

#[test]
fn harsh_links_to_gateways_seldom_end_a_lease() {
    let share = share_in_failsafe(6, |mut stage| {
        stage.0.device_links = Conditions::HARSH;
        stage
    });
    assert!(share < RUNS_OF_LOSS, "{share}");
}

/// An answer is 1.5 s old when it comes, so a lost note cannot be asked for again. Without repeats the share is 0.1 or more.
#[test]
fn meters_that_measure_once_a_second_seldom_end_a_lease_on_harsh_links() {
    let share = share_in_failsafe(1, |mut stage| {
        (stage.0.device_links, stage.0.gateways.has_one_radio) = (Conditions::HARSH, true);
        stage.0.devices.measure_every = seconds(1.0);
        stage
    });
    assert!(share < 0.07, "{share}");
}

/// A pole has few gateways here, so its edges are brisk.
#[test]
fn a_feeder_of_small_poles_hardly_ever_ends_a_lease_on_harsh_links() {
    for (links, most) in [(Conditions::STANDARD, 0.0002), (Conditions::HARSH, 0.002)] {
        let share = share_in_failsafe(6, |mut stage| {
            (stage.0.links, stage.0.device_links) = (links, Conditions::HARSH);
            stage
        });
        assert!(share < most, "{share} of the time in fail-safe");
    }
}

/// Their standbys are poles too, and so one full link could fill the next. That took over 8,000 packets a second.
#[test]
fn known_issue_poles_with_many_gateways_do_not_keep_their_harsh_links_full() {
    let packets = |seed| {
        let mut stage = lakeshore(20.0, seed);
        stage.0.device_links = Conditions::HARSH;
        let report = Report::new(&simulate(&stage), Default::default(), Default::default());
        let late = &report.controller.packets_by_second[8..];
        late.iter().map(|&packets| packets as f64).sum::<f64>() / late.len() as f64
    };
    poletop_known::Issue { measure: "packets a second", right: 5500.0, worst: 8000.0 }.is_on_average(2, 1..=2, packets);
}

/// Each inverter follows its own bus.
fn each_by_itself() -> String {
    BY_FEEDER.split("peak(F, max").next().unwrap().to_owned()
        + "limit(I, Rated * V) if inverter(I, B, Rated), voltage(B, V)."
}

/// One of a pole's gateways is left, and of its hosts only the other pole, which has thirteen of its own.
#[test]
fn a_crowded_standby_serves_a_lone_gateway_that_has_no_other_host() {
    let mut stage = still(chains(1, "abc", 2, 13), rules(&each_by_itself()), 24.0, 1);
    stage.0.device_links = Conditions { loss: 0.1, burst: 3.0, ..Conditions::STANDARD };
    let (buses, controllers) = ((2..=13).map(|bus| format!("f1b{bus}")).collect(), Vec::new());
    let deaths = PlantEvent::Field { buses, controllers, fault: KILL, lasting: Some(seconds(30.0)) };
    stage.0.add(seconds(1.0), Happening::Plant(deaths));
    let record = simulate(&stage.fault(15.0, KILL, named(&["p1x1", "s1a", "s1b", "s1c"]), 15.0));
    let served = record.plant.writes["limit"]["f1i1"].iter().filter(|it| it.source == Source::Rule);
    assert!(served.map(|it| it.expires).max() > Some(record.run.zero + seconds(22.0)));
}

/// A spell of slow links strains it, so that it sheds the other pole's site.
#[test]
fn a_crowded_standby_soon_takes_back_the_work_that_no_other_host_does() {
    let mut stage = still(chains(1, "abc", 2, 13), rules(&each_by_itself()), 26.0, 1);
    stage.0.device_links = Conditions { loss: 0.1, burst: 3.0, ..Conditions::STANDARD };
    let slow = ConditionsChange { delay_ms: Some(700.0), ..Default::default() };
    let stage = with_links_to_gateways(stage, 16.0, slow, &[], 2.0);
    let record = simulate(&stage.fault(10.0, KILL, named(&["p1x1", "s1a", "s1b", "s1c"]), 20.0));
    let served = record.plant.writes["limit"]["f1i1"].iter().filter(|it| it.source == Source::Rule);
    assert!(served.map(|it| it.expires).max() > Some(record.run.zero + seconds(25.0)));
}

#[test]
fn poles_with_many_gateways_on_harsh_links_keep_their_leases() {
    for seed in 1..=12 {
        let mut stage = lakeshore(20.0, seed);
        stage.0.device_links = Conditions::HARSH;
        let inverters = poletop_scenario::cells(&stage.0.grid, "inverter", ["id"]).len() as f64;
        let failsafe_s = simulate(&stage).plant.totals.failsafe_inverter_s;
        assert!(failsafe_s < RUNS_OF_LOSS * inverters * 20.0, "draw {seed}: {failsafe_s} inverter-seconds");
    }
}

#[test]
fn short_pauses_end_no_more_leases_on_harsh_links() {
    let share = share_in_failsafe(6, |mut stage| {
        stage.0.links = Conditions::HARSH;
        let pole = |turn: u32| named(&[format!("p1x{}", turn % 4 + 1)]);
        (0..120).fold(stage, |stage, turn| stage.fault(turn.into(), Fault::Pause, pole(turn), 0.05))
    });
    assert!(share < RUNS_OF_LOSS, "{share}");
}

#[test]
fn a_tree_of_six_hops_keeps_its_leases() {
    let stage = still(chains(66, "a", 2, 1), rules(&[BY_FEEDER, AND_BY_TOTAL].concat()), 40.0, 1);
    let program = poletop_language::check("still.rules", &stage.0.program.text).unwrap();
    let plan = poletop_compiler::compile(&program, &stage.0.grid, &Default::default()).unwrap();
    let slowest = explain::Report::new(&program, &plan, None, explain::LinkModel::STANDARD).unwrap().slowest.unwrap();
    assert!(slowest.delay.hops == 6 && slowest.verdict != explain::Verdict::FailsSafe, "it would be refused");
    Outcome::of(&stage.0).assert_no_failsafe();
}

#[test]
fn a_standby_that_is_dropped_and_restored_serves_again() {
    let mut stage = lakeshore(16.0, 1).fault(2.0, KILL, named(&["p4"]), 14.0);
    let (grid, mut larger) = (stage.0.grid.clone(), stage.0.grid.clone());
    let controllers = poletop_scenario::cells(&grid, "controller", ["id", "substation", "kind"]);
    let rows: String = controllers.iter().map(|row| row.join(",") + "\n").collect();
    let sheet = format!("id,substation,kind\n{rows}p20,s1,pole\np21,s1,pole\n");
    larger.sheets.extend(Grid::parse([("controller".to_owned(), sheet)]).unwrap().sheets);
    for (at, grid) in [(5.0, larger), (6.0, grid)] {
        let deploy = Request::Deploy { program: example("curtail"), grid: Some(grid), leave: Default::default() };
        stage = stage.ask(at, deploy);
    }
    let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
    outcome.assert_all_saved();
    for inverter in outcome.inverters("controller", "p4") {
        // If its lease never lapsed, that is from before second 0.
        let last = outcome.record.plant.writes["limit"][inverter].last().unwrap();
        assert!(last.source == Source::Rule && outcome.seconds(last.at) < 11.0, "{last:?}");
    }
}

#[test]
fn one_controller_whose_links_become_slow_is_passed_over() {
    for (slow, delay_ms) in [("s1b", 450.0), ("s1b", 550.0), ("s2a", 350.0), ("p1x2", 350.0)] {
        let change = ConditionsChange { delay_ms: Some(delay_ms), ..Default::default() };
        let stage = still(chains(2, "ab", 4, 2), rules(&[BY_FEEDER, AND_BY_TOTAL].concat()), 30.0, 1);
        let stage = with_links_to_gateways(stage, 2.0, change, &[slow], 28.0);
        let record = simulate(&stage.fault(2.0, Fault::Links(change), named(&[slow]), 28.0));
        assert_eq!(record.plant.totals.failsafe_inverter_s, 0.0, "{slow} at {delay_ms} ms");
    }
}

/// Each site's standby hears its gateways, and its first host replies to the other's standby.
#[test]
fn standbys_find_each_other_when_a_root_and_its_child_have_both_lost_their_gateways() {
    let dead = ConditionsChange { loss: Some(1.0), ..Default::default() };
    for child in ["p1x2", "p1x3", "p1x4", "s1a"] {
        let stage = still(chains(1, "abc", 4, 2), rules(BY_FEEDER), 20.0, 1);
        let stage = with_links_to_gateways(stage, 2.0, dead, &["p1x1"], 19.0);
        let record = simulate(&with_links_to_gateways(stage, 6.0, dead, &[child], 15.0));
        for last in record.plant.writes["limit"].values().filter_map(|writes| writes.last()) {
            assert!(last.source == Source::Rule && last.at < record.run.zero + seconds(11.0), "{child}: {last:?}");
        }
    }
}

#[test]
fn a_dead_pole_costs_no_failsafe_where_links_to_gateways_are_long() {
    for pole in ["p1x1", "p1x2", "p1x3"] {
        let mut stage = still(chains(1, "abc", 4, 2), rules(BY_FEEDER), 20.0, 1);
        stage.0.device_links = Conditions { delay_ms: 225.0, jitter_ms: 0.0, loss: 0.0, ..Conditions::STANDARD };
        let record = simulate(&stage.fault(10.0, KILL, named(&[pole]), 9.0));
        let failsafe_s = record.plant.totals.failsafe_inverter_s;
        assert!(failsafe_s < 1.0, "the death of {pole} cost {failsafe_s} inverter-seconds");
    }
}

/// Each board has what it would if a hundred shared a third of a core. That is enough, once all are under control.
#[test]
fn known_issue_c17_a_cold_start_on_boards_with_no_time_to_spare_takes_under_ten_seconds() {
    let wait = |seed| {
        let mut stage = lakeshore(60.0, seed);
        stage.0.board_cores = 0.003;
        let record = simulate(&stage);
        let served_at = |writes: &Vec<poletop_record::Write>| {
            writes.iter().find(|it| it.source == poletop_record::Source::Rule).map_or(record.run.end, |it| it.at)
        };
        let inverters = poletop_scenario::cells(&stage.0.grid, "inverter", ["id"]);
        let limits = record.plant.writes.get("limit");
        let waits = inverters.iter().map(|&[id]| limits.and_then(|it| it.get(id)).map_or(record.run.end, served_at));
        waits.map(|at| (at.seconds() - 10.0).max(0.0)).sum::<f64>() / inverters.len() as f64
    };
    poletop_known::Issue { measure: "seconds beyond ten that an inverter waits", right: 0.0, worst: 30.0 }
        .is_on_average(3, 1..=5, wait);
}

/// Leases lapse while the change is being learnt, so only later writes count. The links lose packets too, and a death just
/// before a renewal can still cost one gateway a lapse: that is two writes to each of its inverters, of which it has at most two.
#[test]
fn failover_soon_works_again_when_links_to_gateways_become_long() {
    let change = ConditionsChange { delay_ms: Some(225.0), ..Default::default() };
    for pole in ["p1x1", "p1x2", "p1x3"] {
        let stage = still(chains(1, "abc", 4, 2), rules(BY_FEEDER), 32.0, 1);
        let stage = with_links_to_gateways(stage, 1.0, change, &[], 31.0);
        let record = simulate(&stage.fault(22.0, KILL, named(&[pole]), 9.0));
        let writes = record.plant.writes["limit"].values().flatten();
        let failsafes =
            writes.filter(|it| it.source != Source::Rule && it.at > record.run.zero + seconds(18.0)).count();
        assert!(failsafes <= 4, "the death of {pole} cost {failsafes} fail-safes");
    }
}

/// Links to gateways become long at second 1, and a pole dies this much later, at every phase of a renewal.
fn no_lease_ends_when_a_pole_dies_after_links_have_become_long(after: f64) {
    let change = ConditionsChange { delay_ms: Some(225.0), ..Default::default() };
    for (step, pole) in (0..12).zip(["p1x1", "p1x2", "p1x3"].into_iter().cycle()) {
        let stage = still(chains(1, "abc", 4, 2), rules(BY_FEEDER), after + 6.0, step);
        let (stage, at) = (with_links_to_gateways(stage, 1.0, change, &[], 30.0), 1.0 + after + 0.05 * step as f64);
        let record = simulate(&stage.fault(at, KILL, named(&[pole]), 3.0));
        let mut writes = record.plant.writes["limit"].values().flatten();
        let failsafe = writes.find(|it| it.source != Source::Rule && it.at > record.run.zero + seconds(at));
        assert!(failsafe.is_none(), "draw {step} cost a fail-safe: {failsafe:?}");
    }
}

#[test]
fn failover_works_five_seconds_after_links_to_gateways_have_become_long() {
    no_lease_ends_when_a_pole_dies_after_links_have_become_long(5.0);
}

#[test]
fn failover_works_two_seconds_after_links_to_gateways_have_become_long() {
    no_lease_ends_when_a_pole_dies_after_links_have_become_long(2.0);
}

/// Each inverter is told how many were heard, in thousands, and the time, so that the value keeps moving.
#[test]
fn no_total_is_short_when_a_pole_dies_as_links_to_gateways_become_long() {
    let program = "table bus(id; controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter optional.
        output tally(inverter; n: number) at inverter.
        failsafe tally(I, -1) if inverter(I, _).
        heard(count, max T) if stamp(_, T).
        tally(I, N * 1000 + T) if heard(N, T), inverter(I, _).";
    let change = ConditionsChange { delay_ms: Some(225.0), ..Default::default() };
    let afters = [-0.3, -0.15, 0.0, 0.15, 0.3, 0.6, 1.0, 2.0, 8.0].into_iter();
    for (seed, (after, pole)) in afters.flat_map(|it| [(it, "p1x1"), (it, "p1x2"), (it, "p1x3")]).enumerate() {
        let mut stage = Stage::on(chains(1, "abc", 4, 2), rules(program), after + 6.0);
        (stage.0.seed, stage.0.trace) = (seed as u64, false);
        let stage = with_links_to_gateways(stage, 1.0, change, &[], 30.0);
        let record = simulate(&stage.fault(1.0 + after, KILL, named(&[pole]), 3.0));
        let tallies = &record.plant.writes["tally"];
        for write in tallies.values().flatten().filter(|it| it.source == Source::Rule && it.at > record.run.zero) {
            assert!(write.value.to_f64() >= 1000.0 * tallies.len() as f64, "{pole} after {after} s: {write:?}");
        }
    }
}

/// As `a_dead_pole_costs_no_failsafe_where_links_to_gateways_are_long`, with loss, and at every phase of a renewal.
#[test]
fn a_pole_that_dies_behind_long_lossy_links_ends_no_lease() {
    for step in 0..20 {
        let mut stage = still(chains(1, "abc", 4, 2), rules(BY_FEEDER), 16.0, step);
        stage.0.device_links = Conditions { delay_ms: 225.0, ..Conditions::STANDARD };
        let record = simulate(&stage.fault(10.0 + 0.05 * step as f64, KILL, named(&["p1x2"]), 5.0));
        let failsafe_s = record.plant.totals.failsafe_inverter_s;
        assert!(failsafe_s == 0.0, "draw {step} cost {failsafe_s} inverter-seconds");
    }
}

/// The atom holds from the first stamp of 10 or more. Nothing fails.
#[test]
fn a_timer_behind_long_links_is_at_most_a_second_late() {
    let program = "table bus(id; controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter.
        output relay(inverter; on: number) at inverter hold.
        due(I) if stamp(I, T), T >= 10.
        relay(I, 1) if due(I) for 2 s.";
    let mut stage = Stage::on(chains(1, "abc", 4, 2), rules(program), 16.0);
    stage.0.device_links = Conditions { delay_ms: 250.0, ..Conditions::STANDARD };
    for writes in simulate(&stage).plant.writes["relay"].values() {
        let late = writes[0].at.seconds() - 12.0;
        assert!(late <= 1.0, "a timer ended {late:.2} s late");
    }
}

/// The same for a whole feeder's atom, where only one pole's link is long. How late the last timer is, in each of eight draws.
fn timers_behind_one_slow_pole() -> Vec<f64> {
    let program = "table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter.
        output relay(inverter; on: number) at inverter hold.
        oldest(F, min T) if stamp(I, T), inverter(I, B), bus(B, F, _).
        due(I) if inverter(I, B), bus(B, F, _), oldest(F, T), T >= 10.
        relay(I, 1) if due(I) for 2 s.";
    let latest = |seed| {
        let slow = Fault::Links(ConditionsChange { delay_ms: Some(170.0), ..ConditionsChange::default() });
        let mut stage = Stage::on(chains(1, "abc", 4, 2), rules(program), 18.0);
        stage.0.seed = seed;
        let record = simulate(&stage.fault(1.0, slow, named(&["p1x2"]), 17.0));
        record.plant.writes["relay"].values().map(|writes| writes[0].at.seconds() - 12.0).fold(0.0, f64::max)
    };
    (1..=8).map(latest).collect()
}

#[test]
fn a_timer_behind_one_slow_pole_is_at_most_a_second_late() {
    for late in timers_behind_one_slow_pole() {
        assert!(late <= 1.0, "a timer ended {late:.2} s late");
    }
}

#[test]
fn a_timer_behind_one_slow_pole_allows_for_no_more_delay_than_its_news_had() {
    let lates = timers_behind_one_slow_pole();
    assert!(lates.iter().sum::<f64>() / 8.0 < 1.25, "{lates:?}");
}
