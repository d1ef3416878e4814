//! A planner that has seen any series of facts and grid edits gives what one compile of the whole grid gives.
//!
//! For more: `POLETOP_PROGRAMS=10000 cargo test --release -p poletop-compiler --test plans incremental -- --nocapture`

use std::sync::Arc;

use poletop_compiler::explain::{LinkModel, Report};
use poletop_compiler::{FAN_IN, Options, Plan, Planner};
use poletop_language::{Attachment, Grid, Program, Sheet, check};
use poletop_plan::Revision;
use poletop_random::{Shape, World};
use rayon::prelude::*;

use crate::{SHAPES, attached, example, lakeshore, with_sheet};

const CHANGES: u64 = 12;

/// A planner, and what a keeper would have saved of its plans.
struct Series<'a> {
    program: &'a Program,
    planner: Planner,
    fan_in: usize,
    options: Options,
    grid: Grid,
    /// Of the changes so far, how many compiled some scopes and kept others.
    partial: usize,
}

impl<'a> Series<'a> {
    fn new(program: &'a Program, grid: &Grid, fan_in: usize) -> Series<'a> {
        // The smallest cut areas apart, so that batches often bear on each other.
        let planner = Planner::with_fan_in(fan_in).in_batches_of(Some([1, 1, 30][grid.row_count() % 3]));
        let mut series =
            Series { program, planner, fan_in, options: Options::default(), grid: grid.clone(), partial: 0 };
        series.try_out(grid.clone(), true, "at first");
        series
    }

    /// Plans the grid both ways. One that is refused is not saved, and nor is any other unless `save`.
    fn try_out(&mut self, grid: Grid, save: bool, context: &str) {
        let options = Options { revision: Revision(self.options.revision.0 + 1), ..self.options.clone() };
        let mut undivided = Planner::with_fan_in(self.fan_in).in_batches_of(None);
        let fresh = undivided.plan(self.program, &grid, &options);
        // Whoever borrows its index must not hide a change from it.
        self.planner.with_pieces(self.program, |pieces| pieces.around(&grid, std::iter::empty()));
        let context = format!("{context}, fan-in {}:\n{}", self.fan_in, self.program.source.text);
        let (planned, fresh) = match (self.planner.plan(self.program, &grid, &options), fresh) {
            (Ok(planned), Ok(fresh)) => (planned, fresh),
            (planned, fresh) => {
                let [planned, fresh] = [planned.err(), fresh.err()].map(|it| it.map(|it| it.to_string()));
                return assert_eq!(planned, fresh, "{context}");
            }
        };
        let report = |plan: &Plan| Report::new(self.program, plan, None, LinkModel::STANDARD).unwrap();
        assert!(planned.slices == fresh.slices && planned.lineage == fresh.lineage, "{context}");
        assert_eq!(planned.warnings.to_string(), fresh.warnings.to_string(), "{context}");
        assert_eq!(report(planned).to_string(), report(fresh).to_string(), "{context}");
        self.partial += usize::from((1..report(fresh).scopes).contains(&self.planner.compiled_scopes()));
        if save {
            (self.grid, self.options) = (grid, Options { lineage: fresh.lineage.clone(), ..options });
        }
    }
}

/// Adds, removes, repeats or moves a row of one file, or gives it another row's cell. Many such grids are refused.
pub fn edit(grid: &Grid, dice: &mut fastrand::Rng) -> Grid {
    let (name, sheet) = dice.choice(&grid.sheets).unwrap();
    let mut rows: Vec<Vec<&str>> = (0..sheet.row_count()).map(|row| sheet.row(row).collect()).collect();
    if rows.is_empty() {
        return grid.clone();
    }
    let (row, other, column) = (dice.usize(..rows.len()), dice.usize(..rows.len()), dice.usize(..rows[0].len()));
    let new_id = format!("{}{}", dice.choice(["a", "z"]).unwrap(), dice.u16(..));
    match dice.u8(..10) {
        0..3 => rows.insert(other, [&[&*new_id], &rows[row][1..]].concat()),
        3..5 => drop(rows.remove(row)),
        5 => rows.insert(other, rows[row].clone()),
        6 => rows.swap(row, other),
        _ => rows[row][column] = rows[other][column],
    }
    let records = std::iter::once(sheet.header().collect()).chain(rows);
    let mut edited = grid.clone();
    edited.sheets.insert(name.clone(), Arc::new(Sheet::from_records(format!("{name}.csv"), records).unwrap()));
    edited
}

/// Saves one file with another separator and letter case, and with two of its columns exchanged: their names, their cells, or both.
fn save_again(grid: &Grid, dice: &mut fastrand::Rng) -> Grid {
    let (name, sheet) = dice.choice(&grid.sheets).unwrap();
    let header = Vec::from_iter(sheet.header().map(|it| if dice.bool() { it.to_uppercase() } else { it.to_owned() }));
    let mut records = vec![Vec::from_iter(header.iter().map(String::as_str))];
    records.extend((0..sheet.row_count()).map(|row| sheet.row(row).collect()));
    let (one, other, all) = (dice.usize(..header.len()), dice.usize(..header.len()), records.len());
    for record in &mut records[dice.choice([0..1, 1..all, 0..all]).unwrap()] {
        record.swap(one, other);
    }
    with_sheet(grid.clone(), name, &Sheet::lines(dice.choice(*b",;\t").unwrap(), records))
}

#[test]
fn files_that_are_saved_with_other_headers_are_planned_as_if_afresh() {
    let change =
        |grid: &Grid, dice: &mut fastrand::Rng| if dice.bool() { save_again(grid, dice) } else { edit(grid, dice) };
    let partial: usize = (0..300).into_par_iter().map(|seed| random_series(seed, change)).sum();
    assert!(partial > 300, "only {partial} changes were planned in part");
}

#[test]
fn random_programs_are_planned_as_if_afresh() {
    let programs: u64 = std::env::var("POLETOP_PROGRAMS").map_or(300, |count| count.parse().unwrap());
    let partial: usize = (0..programs).into_par_iter().map(|seed| random_series(seed, edit)).sum();
    println!("{} changes agreed; {partial} compiled some scopes and kept others", programs * CHANGES);
    assert!(partial as u64 > programs, "only {partial} changes were planned in part");
}

fn random_series(seed: u64, edit: fn(&Grid, &mut fastrand::Rng) -> Grid) -> usize {
    let world = World::with_shape(seed, Shape { feeders: 12, buses: 20, inverters: 24, ..Shape::small(seed) });
    let mut dice = fastrand::Rng::with_seed(seed);
    // Most random programs pair rows from all over the grid, and are always compiled whole. A few of those will do.
    let mut programs = std::iter::repeat_with(|| check("random.rules", &world.program(dice.u64(..))).unwrap());
    let program = programs.find(|program| seed.is_multiple_of(10) || Planner::can_divide(program)).unwrap();
    // Ties between random buses often join all the feeders into one piece.
    let ties: Vec<&str> =
        world.grid().sheets["switch"].text().lines().take(if seed.is_multiple_of(4) { 99 } else { 3 }).collect();
    let grid = with_sheet(world.grid().clone(), "switch", &ties.join("\n"));
    let (fan_in, attachment) = dice.choice(SHAPES).unwrap();
    let mut series = Series::new(&program, &attached(grid, attachment), fan_in);
    for change in 0..CHANGES {
        let fact = world.fact_change(dice.u64(..)).apply(&program, &series.grid).ok().filter(|_| dice.bool());
        let grid = fact.unwrap_or_else(|| edit(&series.grid, &mut dice));
        series.try_out(grid, dice.u8(..5) > 0, &format!("seed {seed}, change {change}"));
    }
    series.partial
}

#[test]
fn the_examples_are_planned_as_if_afresh_on_a_grid_whose_trees_compete() {
    let grid = with_sheet(lakeshore(40), "ceiling", "feeder,pu\nf1,1.04\nf2,1.03\n");
    let exempt: String = (0..40).map(|row| format!("{}\n", grid.sheets["inverter"].cell(row * 20, 0))).collect();
    let grid = with_sheet(grid, "exempt", &format!("inverter\n{exempt}"));
    for (name, fan_in) in [("curtail", 3), ("curtail", FAN_IN), ("voltvar", FAN_IN)] {
        let (program, mut dice) = (example(name), fastrand::Rng::with_seed(fan_in as u64));
        let mut series = Series::new(&program, &grid, fan_in);
        for change in 0..30 {
            series.try_out(edit(&series.grid, &mut dice), change % 7 > 0, &format!("change {change}"));
        }
        assert!(series.partial > 0, "{name}");
    }
}

#[test]
fn a_feeder_that_grows_and_crowds_another_out_of_its_site_replans_that_one_too() {
    let (program, grid) = (example("voltvar"), attached(lakeshore(40), Attachment::Standard));
    let buses = grid.sheets["bus"].clone();
    let last = buses.row_count() - 1;
    let mut series = Series::new(&program, &grid, FAN_IN);
    for pole in [last - 20, last - 10, last].map(|row| buses.cell(row, 2)) {
        let more = String::from_iter((0..100).map(|bus| format!("new{bus},f1,{pole},0,0,0,0\n")));
        series.try_out(with_sheet(grid.clone(), "bus", &format!("{}{more}", buses.text())), true, pole);
    }
    assert!(series.partial > 0);
}

#[test]
fn a_fact_or_one_more_inverter_compiles_one_scope() {
    let (program, grid) = (example("curtail"), lakeshore(100));
    let mut series = Series::new(&program, &grid, FAN_IN);
    assert!(series.planner.compiled_scopes() > 40);

    series.try_out(with_sheet(grid, "ceiling", "feeder,pu\nf7,1.04\n"), true, "a fact");
    assert_eq!(series.planner.compiled_scopes(), 1);

    let inverters = series.grid.sheets["inverter"].clone();
    let more = format!("{}added,{},5\n", inverters.text(), inverters.cell(9, 1));
    series.try_out(with_sheet(series.grid.clone(), "inverter", &more), true, "an inverter");
    assert_eq!((series.planner.compiled_scopes(), series.partial), (1, 2));
}

#[test]
fn an_exempt_inverter_gives_its_gateway_no_second_scope() {
    let (program, grid) = (example("curtail"), attached(lakeshore(40), Attachment::Standard));
    let scopes = |grid: &Grid| {
        let plan = poletop_compiler::compile(&program, grid, &Options::default()).unwrap();
        Report::new(&program, &plan, None, LinkModel::STANDARD).unwrap().scopes
    };
    let (mut series, inverters) = (Series::new(&program, &grid, FAN_IN), &grid.sheets["inverter"]);
    for step in [200, 7, 300] {
        let exempt = String::from_iter(
            (0..inverters.row_count()).step_by(step).map(|row| format!("{}\n", inverters.cell(row, 0))),
        );
        series.try_out(with_sheet(grid.clone(), "exempt", &format!("inverter\n{exempt}")), true, "exempt");
        assert_eq!(scopes(&series.grid), scopes(&grid));
    }
    assert!(series.partial > 0);
}

/// Each feeder has a switch halfway along it, and a tie from beyond that to the next feeder.
fn tied(grid: Grid) -> Grid {
    let (buses, lines) = (grid.sheets["bus"].clone(), grid.sheets["line"].clone());
    let [to, from] = ["to_bus", "from_bus"].map(|name| lines.column(name).unwrap());
    let feeder = |line| buses.cell(buses.rows_with(0, lines.cell(line, to)).next().unwrap(), 1);
    let all = Vec::from_iter(0..lines.row_count());
    let feeders = Vec::from_iter(all.chunk_by(|&a, &b| feeder(a) == feeder(b)));
    let mut text = "id,near,far,normal\n".to_owned();
    for (number, pair) in feeders.windows(2).enumerate() {
        let [near, far] = [from, to].map(|end| lines.cell(pair[0][pair[0].len() / 2], end));
        text += &format!("s{number},{near},{far},1\nt{number},{far},{},0\n", lines.cell(pair[1][0], to));
    }
    with_sheet(grid, "switch", &text)
}

fn switched(series: &Series, switch: &str, is_closed: bool) -> Grid {
    let row = [("switch".to_owned(), switch.to_owned()), ("closed".to_owned(), u8::from(is_closed).to_string())];
    series.grid.put(series.program, "position", &row.into()).unwrap_or_else(|_| series.grid.clone())
}

/// `switching.rules`, then one that reads each switch from both ends, and then two that refuse a dead bus. In those a
/// feeder can fail by itself, and be right once its neighbour's tie is known.
fn ways_to_switch() -> Vec<Program> {
    let text = example("switching").source.text.clone();
    let both_ends =
        "on(B, F) if on(A, F), switch(S, A, B, _), closed(S).\non(A, F) if on(B, F), switch(S, A, B, _), closed(S).";
    let texts = [
        text.replace("conducts(A, B) if switch(S, A, B, _), closed(S).", both_ends),
        text.replace("if inverter(I, _, Rated).", "if inverter(I, B, Rated), on(B, _)."),
        text.clone()
            + "spare(I, 1 / (R - R)) if inverter(I, B, R), not on(B, _).\nlimit(I, X) if spare(I, X), power(I, _, _).",
        text,
    ];
    texts.iter().map(|text| check("switching.rules", text).unwrap()).collect()
}

#[test]
fn switching_among_tied_feeders_is_planned_as_if_afresh_and_compiles_only_those_that_it_joins() {
    ways_to_switch().par_iter().enumerate().for_each(|(way, program)| {
        let (mut series, mut dice) =
            (Series::new(program, &tied(lakeshore(40)), FAN_IN), fastrand::Rng::with_seed(way as u64));
        assert!(series.planner.compiled_scopes() > 10);
        series.try_out(switched(&series, "t3", true), true, "a tie closes");
        series.try_out(switched(&series, "s3", false), true, "a section moves");
        let compiled = series.planner.compiled_scopes();
        assert!((1..=3).contains(&compiled), "way {way} compiled {compiled}");
        for change in 0..40 {
            let switch = format!("{}{}", dice.choice(["s", "t"]).unwrap(), dice.u8(..8));
            let grid =
                if dice.u8(..3) > 0 { switched(&series, &switch, dice.bool()) } else { edit(&series.grid, &mut dice) };
            if change % 8 == 0 {
                series.planner = Planner::default().in_batches_of(Some(1));
            }
            series.try_out(grid, change % 7 > 0, &format!("way {way}, change {change}"));
        }
    });
}

#[test]
fn a_bus_that_no_rule_reads_still_decides_its_inverters_gateways() {
    let text = "table bus(id; controller) at controller.
        table inverter(id; bus, rated_kw: number) at bus.
        input power(inverter; kw: number) at inverter.
        output limit(inverter; kw: number) at inverter.
        failsafe limit(I, 0) if inverter(I, _, _).
        limit(I, P) if power(I, P).";
    let (program, grid) = (check("local.rules", text).unwrap(), lakeshore(20));
    let named = |(row, line)| format!("{line},{}\n", if row == 0 { "gateway".into() } else { format!("g{row}") });
    let buses: String = grid.sheets["bus"].text().lines().enumerate().map(named).collect();
    let mut series = Series::new(&program, &grid, FAN_IN);
    series.try_out(with_sheet(grid, "bus", &buses), true, "every bus is named");
    let mut dice = fastrand::Rng::with_seed(1);
    for change in 0..40 {
        series.try_out(edit(&series.grid, &mut dice), true, &format!("change {change}"));
    }
}

#[test]
fn changes_to_buses_controllers_and_ties_between_areas_are_planned_as_if_afresh() {
    let size = poletop_lakeshore::Size {
        inverters: Some(400),
        feeders: Some(48),
        largest: Some(40),
        ..poletop_lakeshore::Size::of(100)
    };
    let (program, grid) = (example("switching"), tied(poletop_lakeshore::generate(size, 1).unwrap()));
    let feeders = grid.sheets["feeder"].row_count();
    (0..4).into_par_iter().for_each(|seed| {
        let (mut grid, mut dice) = (grid.clone(), fastrand::Rng::with_seed(seed));
        grid.describe_controllers("gateway_link", |_| if seed % 2 == 0 { "standard" } else { "wired" });
        grid.describe_controllers("address", |_| "here:1");
        let mut series = Series::new(&program, &grid, FAN_IN);
        // Each closed tie between two areas makes a hub.
        for tie in (0..feeders - 1).filter(|tie| (*tie as u64 + seed).is_multiple_of(2)) {
            series.grid = switched(&series, &format!("t{tie}"), true);
        }
        for change in 0..100 {
            let controllers = series.grid.sheets["controller"].text();
            let line = dice.choice(Vec::from_iter(controllers.lines().skip(1))).unwrap();
            let with = |text: String| with_sheet(series.grid.clone(), "controller", &text);
            let grid = match dice.u8(..8) {
                0 | 1 => switched(&series, &format!("t{}", dice.usize(..feeders - 1)), dice.bool()),
                2 => with(format!(
                    "{controllers}new{change}{}\n",
                    line.replacen(",s", dice.choice([",s", ",t"]).unwrap(), 1)
                )),
                3 => with(controllers.replace(line, &format!("{line}0"))),
                _ => edit(&series.grid, &mut dice),
            };
            series.options.keepers = vec!["s1a".into(), format!("s{}b", 1 + change / 40)];
            series.try_out(grid, change % 7 != 1, &format!("seed {seed}, change {change}"));
        }
        assert!(series.partial > 20, "{}", series.partial);
    });
}

#[test]
fn a_change_reaches_the_rows_that_only_mention_it() {
    let text = "table tariff(id; kw: number) everywhere.
        table contract(id; tariff) everywhere.
        table bus(id; controller, contract) at controller.
        table switch(id; near: bus, far: bus, closed: number) at near.
        input voltage(bus; pu: number) at bus.
        output limit(bus; kw: number) at bus take min.
        failsafe limit(B, 0) if bus(B, _, _).
        limit(B, Kw * V) if voltage(B, V), bus(B, _, C), contract(C, T), tariff(T, Kw).
        limit(A, V) if switch(_, A, B, 1), voltage(B, V).";
    let files = [
        ("controller", "id,substation p,1 q,2"),
        ("tariff", "id,kw day,1 night,2"),
        ("contract", "id,tariff c,day d,night"),
        ("bus", "id,controller,contract a,p,c b,q,d"),
        ("switch", "id,near,far,closed s,a,b,0"),
    ];
    let with = |grid, (name, rows): (&str, &str)| with_sheet(grid, name, &rows.replace(' ', "\n"));
    let program = check("mentions.rules", text).unwrap();
    let grid = files.into_iter().fold(Grid::default(), with);
    let mut series = Series::new(&program, &grid, FAN_IN);
    series.try_out(with(grid, ("tariff", "id,kw day,3 night,2")), true, "a tariff");
    assert_eq!((series.planner.compiled_scopes(), series.partial), (1, 1));
    series.try_out(with(series.grid.clone(), ("bus", "id,controller,contract a,p,c")), true, "a tie's far end goes");
    assert_eq!(series.grid.sheets["bus"].row_count(), 2);
}
