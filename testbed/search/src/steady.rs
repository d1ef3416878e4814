//! Trials whose readings stand still, so that the right limits are known even amid a fault or a change. The judge lets much
//! by at those times, since in general it cannot tell.

use std::ops::Range;
use std::time::Duration;

use poletop_language::{Grid, Number};
use poletop_record::{Record, Source};
use poletop_scenario::{
    Conditions, ConditionsChange, Disk, Fault, Happening, Override, Overriding, PlantEvent, ProgramText, Request,
    Scenario, Who, cells,
};

use crate::draws::Draws;
use crate::faults::Faults;
use crate::overrides::deploy;
use crate::ranges::FIRST_STEADY_WITH_RARE_FAULTS;
use crate::remodel;
use crate::subject::ids;

const BY_FEEDER: &str = "voltage(B, V), bus(B, F, _)";
const BY_GRID: &str = "voltage(_, V), feeder(F, _)";
const TIMER: &str = "limit(I, 0) if ordered(I) for 1 s.\n";
const OVER_VOLTAGE: &str = "1.2";
const CUT: Fault = Fault::Partition { one_way: false, devices: false };
const KILL: Fault = Fault::Kill { disk: Disk::Keep };
const SECOND: Duration = Duration::from_secs(1);
/// For a change to be in force, or an outage to be got over.
const SETTLING: Duration = Duration::from_secs(5);

pub fn scenario(seed: u64, draws: &mut Draws) -> Scenario {
    let [areas, poles, buses] = [3..5, 1..4, 1..4].map(|range| draws.0.usize(range));
    let mut grid = poletop_lakeshore::chains(areas, draws.pick(&["ab", "abc"]), poles, buses);
    for like in draws.some(&ids(&grid, "inverter"), 3) {
        grid = remodel::add_inverter(&grid, &format!("{like}b"), &like);
    }
    let mut scenario = Scenario {
        seed,
        readings: Some(voltages(&grid, "")),
        links: Conditions::STANDARD,
        device_links: Conditions::STANDARD,
        drift_ppm: 400.0,
        ..Scenario::new(grid, program(draws.percent(50)), SECOND)
    };
    let stories: &[fn(&mut Scenario, &mut Draws)] = match seed < FIRST_STEADY_WITH_RARE_FAULTS {
        true => &[order_inverters, disturb_a_cut, change_beside_a_dark_area, stop_during_a_cut, exchange_headers],
        false => {
            &[change_beside_a_deaf_gateway, stop_the_clocks, lose_disks_under_a_stop, restore_disks_after_a_deploy]
        }
    };
    stories[seed as usize % stories.len()](&mut scenario, draws);
    scenario
}

fn order_inverters(scenario: &mut Scenario, draws: &mut Draws) {
    scenario.program.text += TIMER;
    for inverter in draws.some(&ids(&scenario.grid, "inverter"), 12) {
        ask(scenario, put("ordered", [("inverter", &inverter)]), draws.ms(100..2_500));
    }
    // The lull stops timers.
    scenario.length += SETTLING + SECOND;
}

/// Nothing befalls the gateway of the bus that is too high, unless it befalls them all.
fn disturb_a_cut(scenario: &mut Scenario, draws: &mut Draws) {
    let (mut others, faults) = (ids(&scenario.grid, "bus"), Faults::new(scenario, draws));
    scenario.readings = Some(voltages(&scenario.grid, &others.remove(draws.0.usize(..others.len()))));
    for turn in 0..draws.0.u32(4..10) {
        match draws.0.u32(..6) {
            0 => faults.add_single(scenario.length, scenario, draws),
            1 => strike(scenario, vec![draws.pick(&others)], draws.pick(&[KILL, CUT]), draws.ms(100..3_000)),
            2 => {
                let inverter = draws.pick(&ids(&scenario.grid, "inverter"));
                ask(scenario, put("cap", [("inverter", &inverter), ("kw", &format!("2.{turn}"))]), Duration::ZERO);
            }
            _ => strike(scenario, Vec::new(), CUT, draws.ms(700..2_200)),
        }
        scenario.length += SETTLING + draws.ms(0..1_000);
    }
}

fn change_beside_a_dark_area(scenario: &mut Scenario, draws: &mut Draws) {
    let (grid, lasting) = (scenario.grid.clone(), SETTLING * 3 + draws.ms(0..3_000));
    let controllers = cells(&grid, "controller", ["id", "substation"]);
    let [_, area] = draws.pick(&controllers);
    let inside = Vec::from_iter(controllers.iter().filter(|it| it[1] == area).map(|it| it[0].to_owned()));
    let mut buses = cells(&grid, "bus", ["id", "feeder", "controller"]);
    buses.retain(|[.., owner]| inside.iter().any(|it| it == owner));
    strike(scenario, buses.iter().map(|it| it[0].to_owned()).collect(), KILL, lasting);
    scenario.add(scenario.length, Happening::Fault { who: Who::Named(inside), fault: KILL, lasting: Some(lasting) });
    scenario.length += SETTLING + draws.ms(0..3_000);

    let [from, feeder, owner] = draws.pick(&buses);
    let larger = rewritten(&grid, "bus", |text| format!("{text}new,{feeder},{owner},1,0.3\n"));
    let larger = rewritten(&larger, "line", |text| format!("{text}{from},new,0.1,0.1\n"));
    ask(scenario, deploy(&program(true), draws.percent(70).then_some(larger)), SECOND);
}

/// The gateways' leases have ended before the stop is given, and their hosts have it before they return.
fn stop_during_a_cut(scenario: &mut Scenario, draws: &mut Draws) {
    let (buses, lapsed) = (ids(&scenario.grid, "bus"), draws.ms(2_000..3_000));
    strike(scenario, draws.some(&buses, buses.len()), CUT, lapsed + draws.ms(2_000..4_000));
    scenario.length += lapsed;
    ask(scenario, Request::Overriding(Overriding::Override(Override::stop())), SECOND);
}

/// Each deploy has the two ratings the other way round, and the same rows.
fn exchange_headers(scenario: &mut Scenario, draws: &mut Draws) {
    let widened = |text: &str| text.replace("rated_kw", "rated_kw,panels_kw").replace(",5\n", ",5,3\n");
    let grid = rewritten(&scenario.grid, "inverter", widened);
    let exchanged = rewritten(&grid, "inverter", |text| text.replace("rated_kw,panels_kw", "panels_kw,rated_kw"));
    scenario.grid = grid.clone();
    for grid in [exchanged, grid].into_iter().cycle().take(draws.0.usize(1..4)) {
        ask(scenario, deploy(&scenario.program, Some(grid)), draws.ms(100..8_000));
    }
}

/// The gateway of the bus that is too high can send and not receive, so it never gets the new plan.
fn change_beside_a_deaf_gateway(scenario: &mut Scenario, draws: &mut Draws) {
    let deaf = draws.pick(&ids(&scenario.grid, "bus"));
    scenario.readings = Some(voltages(&scenario.grid, &deaf));
    strike(scenario, vec![deaf], Fault::Deafness, SETTLING * 2);
    scenario.length += draws.ms(0..4_000);
    steepen(scenario);
}

/// Only one gateway is left to show the controllers that their clocks have stood still.
fn stop_the_clocks(scenario: &mut Scenario, draws: &mut Draws) {
    scenario.clocks_stop_in_pauses = true;
    for _ in 0..draws.0.u32(1..4) {
        let (mut others, lasting) = (ids(&scenario.grid, "bus"), draws.ms(500..3_000));
        others.remove(draws.0.usize(..others.len()));
        strike(scenario, others, KILL, lasting + SECOND * 2);
        let pause = Happening::Fault { who: Who::All, fault: Fault::Pause, lasting: Some(lasting) };
        scenario.add(scenario.length + draws.ms(50..200), pause);
        scenario.length += lasting + SETTLING * 2;
    }
}

fn lose_disks_under_a_stop(scenario: &mut Scenario, draws: &mut Draws) {
    ask(scenario, Request::Overriding(Overriding::Override(Override::stop())), SETTLING);
    restart_on_lossy_links(scenario, Disk::Empty, draws);
}

fn restore_disks_after_a_deploy(scenario: &mut Scenario, draws: &mut Draws) {
    steepen(scenario);
    restart_on_lossy_links(scenario, Disk::Old, draws);
}

/// Every gateway is cut off until it may write. Its permit, its assignment and its overrides may then come in any order.
fn restart_on_lossy_links(scenario: &mut Scenario, disk: Disk, draws: &mut Draws) {
    let lossy = ConditionsChange { loss: Some(0.4), jitter_ms: Some(300.0), ..Default::default() };
    strike(scenario, Vec::new(), Fault::Kill { disk }, draws.ms(1..500));
    strike(scenario, Vec::new(), CUT, draws.ms(2_500..4_000));
    strike(scenario, Vec::new(), Fault::Links(lossy), SETTLING * 2);
}

/// A deploy that changes every plan.
fn steepen(scenario: &mut Scenario) {
    let text = scenario.program.text.replace("clamp(10 *", "clamp(20 *");
    ask(scenario, deploy(&ProgramText { name: "steeper.rules".into(), text }, None), SETTLING);
}

/// The first computed limit that was not 0 where the readings or a request had cut it, and the first fail-safe beside a dark area.
pub fn unmet(scenario: &Scenario, record: &Record) -> Vec<String> {
    let (grid, mut unmet) = (&scenario.grid, Vec::new());
    let (buses, inverters) =
        (cells(grid, "bus", ["id", "feeder", "controller"]), cells(grid, "inverter", ["id", "bus"]));
    let feeder_of = |name: &str| buses.iter().find(|[bus, _, owner]| name == *bus || name == *owner).map(|it| it[1]);
    let voltages = scenario.readings.iter().flat_map(|readings| cells(readings, "voltage", ["bus", "pu"]));
    let too_high = voltages.filter(|[_, pu]| *pu == OVER_VOLTAGE).find_map(|[bus, _]| feeder_of(bus));
    for [inverter, bus] in inverters {
        let is_cut = too_high.is_some() && (too_high == feeder_of(bus) || scenario.program.text.contains(BY_GRID));
        let mut cut_from = is_cut.then_some(Duration::ZERO);
        for event in &scenario.events {
            match &event.happening {
                Happening::Operator(Request::Put { relation, row })
                    if relation == "ordered" && row["inverter"] == inverter =>
                {
                    cut_from = Some(event.at + SETTLING + SECOND)
                }
                Happening::Operator(Request::Overriding(_)) => cut_from = Some(event.at + SECOND * 2),
                Happening::Fault { who: Who::Named(area), lasting: Some(lasting), .. } if area.len() > 1 => {
                    let is_beside = area.iter().all(|controller| feeder_of(controller) != feeder_of(bus));
                    let span = event.at + SETTLING..event.at + *lasting;
                    let failsafe = first_held(record, inverter, span, |source, _| is_beside && source != Source::Rule);
                    unmet.extend(failsafe.map(|it| format!("bystander: {it}, beside a dark area")));
                }
                _ => {}
            }
        }
        let is_lifted = |source, value| source == Source::Rule && value != Number::ZERO;
        let lifted = cut_from.and_then(|from| first_held(record, inverter, from..scenario.length, is_lifted));
        unmet.extend(lifted.map(|it| format!("lifted: {it}, and was to be cut")));
    }
    unmet.truncate(1);
    unmet
}

/// Tells of the first such limit that the inverter held at any time in the span.
fn first_held(
    record: &Record,
    inverter: &str,
    span: Range<Duration>,
    is_it: impl Fn(Source, Number) -> bool,
) -> Option<String> {
    let (writes, zero) = (record.plant.writes.get("limit")?.get(inverter)?, record.run.zero);
    let [from, until] = [span.start, span.end].map(|time| writes.partition_point(|write| write.at <= zero + time));
    let write = writes.get(from.saturating_sub(1)..until)?.iter().find(|write| is_it(write.source, write.value))?;
    Some(format!(
        "limit({inverter}) had {} ({:?}) from {}; second 0 was at {zero}",
        write.value, write.source, write.at
    ))
}

fn program(is_by_grid: bool) -> ProgramText {
    let text = include_str!("steady.rules").replace(BY_FEEDER, if is_by_grid { BY_GRID } else { BY_FEEDER });
    ProgramText { name: format!("steady-{}.rules", if is_by_grid { "grid" } else { "feeders" }), text }
}

fn voltages(grid: &Grid, too_high: &str) -> Grid {
    let row = |bus: String| format!("{bus},{}\n", if bus == too_high { OVER_VOLTAGE } else { "1" });
    let text = "bus,pu\n".to_owned() + &String::from_iter(ids(grid, "bus").into_iter().map(row));
    Grid::parse([("voltage".to_owned(), text)]).expect("it is well formed")
}

fn rewritten(grid: &Grid, table: &str, rewrite: impl FnOnce(&str) -> String) -> Grid {
    let (mut grid, text) = (grid.clone(), rewrite(grid.sheets[table].text()));
    grid.sheets.extend(Grid::parse([(table.to_owned(), text)]).expect("it is well formed").sheets);
    grid
}

fn put<const N: usize>(relation: &str, row: [(&str, &str); N]) -> Request {
    Request::Put { relation: relation.to_owned(), row: row.map(|(column, cell)| (column.into(), cell.into())).into() }
}

/// At the scenario's present end, which then moves on.
fn ask(scenario: &mut Scenario, request: Request, then: Duration) {
    scenario.add(scenario.length, Happening::Operator(request));
    scenario.length += then;
}

/// The gateways of these buses, or all if there are none.
fn strike(scenario: &mut Scenario, buses: Vec<String>, fault: Fault, lasting: Duration) {
    let event = PlantEvent::Field { buses, controllers: Vec::new(), fault, lasting: Some(lasting) };
    scenario.add(scenario.length, Happening::Plant(event));
}
