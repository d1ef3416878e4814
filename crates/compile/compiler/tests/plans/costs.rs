//! The planner makes programs cheap as they are written, and the cost model says truly what they cost.

use std::sync::Arc;

use poletop_compiler::Plan;
use poletop_compiler::constants::PACKET_OVERHEAD_BYTES;
use poletop_compiler::explain::{LinkModel, Load, Report, Resource};
use poletop_language::{Grid, Model, Program, Readings, check};
use poletop_plan::Circuit;
use poletop_reference::Reference;

use crate::wired::Wired;
use crate::{case_grid, example, instructions, lakeshore, plan, repository, suite, with_sheet};

/// A file with a row for each row of a table, which is given its number and id.
fn file(grid: &Grid, table: &str, header: &str, row: impl Fn(usize, &str) -> String) -> String {
    let sheet = &grid.sheets[table];
    let rows = (0..sheet.row_count()).map(|at| row(at, sheet.cell(at, sheet.column("id").unwrap())) + "\n");
    format!("{header}\n") + &rows.collect::<String>()
}

/// With the tables that the suite reads, and the readings. Many values are equal, and some readings are missing.
fn furnished(grid: Grid) -> (Grid, Grid) {
    let controller = grid.sheets["controller"].cell(0, grid.sheets["controller"].column("id").unwrap());
    let tables = [
        ("substation", format!("id,controller,limit_kw\nall,{controller},300\n")),
        ("supply", file(&grid, "feeder", "feeder,substation,limit_kw", |_, id| format!("{id},all,100"))),
        ("export_limit", file(&grid, "feeder", "feeder,kw", |_, id| format!("{id},100"))),
        ("queue", file(&grid, "inverter", "inverter,place,year", |at, id| format!("{id},{},2020", at * 37 % 101))),
        ("dispatch", "kw\n60\n".to_owned()),
    ];
    let unless_silent = |at: usize, row: String| if at % 17 == 3 { String::new() } else { row };
    let available = |at, id: &str| unless_silent(at, format!("{id},{}.5", 1 + at * 7 % 5));
    let readings = [
        ("available", file(&grid, "inverter", "inverter,kw", available)),
        ("offer", file(&grid, "inverter", "inverter,price,kw", |at, id| format!("{id},{},2", 2 + at * 13 % 41))),
        ("power", file(&grid, "inverter", "inverter,kw,limit_kw", |_, id| format!("{id},3,4"))),
        ("voltage", file(&grid, "bus", "bus,pu", |at, id| unless_silent(at, format!("{id},1.0{}", 30 + at * 7 % 23)))),
    ];
    let readings = Grid::parse(readings.map(|(name, text)| (name.to_owned(), text))).unwrap();
    (tables.iter().fold(grid, |grid, (name, text)| with_sheet(grid, name, text)), readings)
}

fn report(program: &Program, plan: &Plan) -> Report {
    Report::new(program, plan, None, LinkModel::STANDARD).unwrap()
}

fn busiest(program: &Program, grid: &Grid) -> Load {
    report(program, &plan(program, grid)).busiest.remove(0)
}

fn derivations(plan: &Plan) -> usize {
    let circuits = plan.slices.iter().flat_map(|slice| &slice.parts).map(|part| &part.circuit);
    circuits.flat_map(|it| it.up.iter().chain(&it.down)).map(|step| step.derivations.len()).sum()
}

#[test]
fn aggregates_over_inequalities_equal_the_reference_and_grow_with_the_grid_and_not_its_square() {
    let (small, readings) = furnished(case_grid("curtail"));
    let (large, _) = furnished(lakeshore(100));
    for program in ["lifo", "percentile", "vpp", "waterfill"].map(suite).into_iter().chain([example("waterfill")]) {
        let model = Model::bind(&program, &small).unwrap();
        let readings = Readings::bind(&program, &model, &readings).unwrap();
        let expected = Reference::prepare(&program, &model).unwrap().evaluate(&readings).to_csv();
        assert!(expected.matches(",rule").count() > 90, "{expected}");
        assert_eq!(Wired::new(&plan(&program, &small)).round(&readings, None).to_csv(), expected);

        let (plan, inverters) = (plan(&program, &large), large.sheets["inverter"].row_count());
        assert!(derivations(&plan) < 20 * inverters, "{}: {}", program.source.name, derivations(&plan));
        assert!(plan.unfit.is_empty(), "{}", plan.unfit);
    }
}

#[test]
fn water_filling_gives_out_the_whole_limit() {
    let ((grid, played), program) = (furnished(case_grid("curtail")), example("waterfill"));
    let readings = Readings::bind(&program, &Model::bind(&program, &grid).unwrap(), &played).unwrap();
    let csv = Wired::new(&plan(&program, &grid)).round(&readings, None).to_csv();
    let rows =
        csv.lines().map(|line| Vec::from_iter(line.split(','))).filter(|it| it[1].starts_with("f1") && it[3] == "rule");
    let exported =
        |row: Vec<&str>| row[2].parse::<f64>().unwrap().min(readings.inputs["available"][row[1]][0].to_f64());
    let total: f64 = rows.map(exported).sum();
    assert!((99.999..=100.0).contains(&total), "{total}");
}

#[test]
fn nothing_is_gained_by_pinning_a_view_by_hand() {
    let (grid, _) = furnished(lakeshore(100));
    for name in ["lifo", "feedback"] {
        let [free, pinned] = [name, &format!("{name}-pinned")].map(|name| busiest(&suite(name), &grid).bytes_per_s());
        assert!(free <= 1.25 * pinned, "{name}: {free} against {pinned}");
    }
}

#[test]
fn a_few_thresholds_are_compared_beside_each_reading() {
    let text = std::fs::read_to_string(repository("benches/suite/vpp.rules")).unwrap();
    let declarations = &text[..text.find("stack(").unwrap()];
    let rules = "step(10). step(20). step(30).\ncheaper(T, count) if step(T), offer(_, P, _), P < T.\n\
                 limit(I, N) if inverter(I, _, _), cheaper(_, N).";
    let program = check("steps.rules", &format!("{declarations}{rules}")).unwrap();
    let load = busiest(&program, &furnished(lakeshore(100)).0);
    assert!(load.rows_in <= 3.0 * load.frames_in_per_s / 5.0, "{load:?}");
}

#[test]
fn a_join_that_no_board_could_run_is_unfit_and_its_rule_is_blamed() {
    let text = std::fs::read_to_string(repository("benches/suite/vpp.rules")).unwrap();
    // With both prices on one side, there is nothing to sort by.
    let program = check("vpp.rules", &text.replace("Cheaper <= Price", "Cheaper * Price <= 100")).unwrap();
    let plan = plan(&program, &furnished(lakeshore(100)).0);
    let overload = report(&program, &plan).overloaded.remove(0);
    assert_eq!(overload.resource, Resource::Cpu);
    assert!(overload.blame.text.starts_with("supply("), "{}", overload.blame);
    assert!(plan.unfit.to_string().contains("--insist"));
}

#[test]
fn the_predicted_frames_are_near_the_real_ones() {
    let (grid, played) = furnished(lakeshore(100));
    for program in ["lifo", "feedback", "percentile"].map(suite) {
        let plan = plan(&program, &grid);
        let readings = Readings::bind(&program, &Model::bind(&program, &grid).unwrap(), &played).unwrap();
        let real = Wired::new(&plan).round(&readings, None).largest_frame as f64;
        let predicted = report(&program, &plan).channels.iter().map(|it| it.up_bytes.max(it.down_bytes)).max().unwrap();
        let ratio = (predicted as f64 + PACKET_OVERHEAD_BYTES) / (real + PACKET_OVERHEAD_BYTES);
        assert!((1.0 / 1.5..1.5).contains(&ratio), "{predicted} against {real}");
    }
}

#[test]
fn a_static_rank_over_the_whole_grid_is_sorted_too() {
    let text = std::fs::read_to_string(repository("benches/suite/vpp.rules")).unwrap();
    let rules = "ahead(I, count, sum Kw) if inverter(I, _, _), inverter(J, _, Kw), J <= I.\n\
                 limit(I, Kw / N) if ahead(I, N, Kw).";
    let program = check("ahead.rules", &format!("{}{rules}", &text[..text.find("stack(").unwrap()])).unwrap();
    // As a join, it would look at more rows than the compiler allows.
    assert!(plan(&program, &lakeshore(300)).warnings.is_empty());

    let grid = case_grid("curtail");
    let model = Model::bind(&program, &grid).unwrap();
    let readings = Readings::bind(&program, &model, &Grid::default()).unwrap();
    let expected = Reference::prepare(&program, &model).unwrap().evaluate(&readings).to_csv();
    assert_eq!(Wired::new(&plan(&program, &grid)).round(&readings, None).to_csv(), expected);
}

#[test]
fn joins_and_negations_on_equal_readings_equal_the_reference() {
    let text = std::fs::read_to_string(repository("benches/suite/vpp.rules")).unwrap();
    // Each cell has dozens of rows. `stack` is searched by its first column, and `turned` by its second.
    let rules = "stack(Price, sum Kw) if offer(_, Price, Kw).\nturned(Kw, Price + 1) if stack(Price, Kw).\n\
                 both(Price, A + B) if stack(Price, A), turned(B, Price).\n\
                 gaps(count, sum Price) if stack(Price, _), not turned(_, Price).\n\
                 tops(sum Price) if turned(_, Price), not stack(Price, _).\n\
                 limit(I, Kw + N + Low + Top) if offer(I, Price, _), both(Price, Kw), gaps(N, Low), tops(Top).";
    let program = check("equal.rules", &format!("{}{rules}", &text[..text.find("stack(").unwrap()])).unwrap();
    let (grid, played) = furnished(case_grid("curtail"));
    let model = Model::bind(&program, &grid).unwrap();
    let readings = Readings::bind(&program, &model, &played).unwrap();
    let expected = Reference::prepare(&program, &model).unwrap().evaluate(&readings).to_csv();
    assert!(expected.matches(",rule").count() > 90, "{expected}");
    assert_eq!(Wired::new(&plan(&program, &grid)).round(&readings, None).to_csv(), expected);
}

#[test]
fn the_past_that_gateways_send_for_a_timer_counts_against_their_controllers_link() {
    let rows = |row: fn(usize) -> String| (0..200).map(row).collect::<String>();
    let files = [
        ("controller", "id,substation,kind,kbit_s\ns1,a,substation,\ns2,a,substation,\np1,a,pole,256\n".to_owned()),
        ("bus", "id,controller\nb,p1\nother,p1\n".to_owned()),
        ("inverter", "id,bus\n".to_owned() + &rows(|at| format!("i{at},b\n"))),
    ];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
    let is_unfit = |(bus, lasting): (&str, &str)| {
        let text = format!(
            "table bus(id; controller) at controller. table inverter(id; bus) at bus.
             input power(inverter; kw: number) at inverter. output open(bus; on: number) at bus hold.
             input voltage(bus; pu: number) at bus.
             over(B) if voltage(B, V), B = \"{bus}\", power(_, P), P * P > V * P + 500.
             open(B, 1) if over(B) {lasting}."
        );
        plan(&check("timed.rules", &text).unwrap(), &grid).unfit.to_string().contains("--insist")
    };
    // A timer on a gateway's own readings needs no past in any frame.
    assert_eq!([("other", ""), ("other", "for 10 s"), ("b", "for 10 s")].map(is_unfit), [false, true, false]);
}

/// With this many operations. The lower `balance` is, the deeper it goes on one side.
fn formula(random: &mut fastrand::Rng, operations: usize, balance: f64) -> String {
    let Some(rest) = operations.checked_sub(1) else {
        return random.choice(["V", "V", "W", "1", "0.5"]).unwrap().to_owned();
    };
    let share = if random.f64() < balance { rest / 2 } else { rest * random.usize(..2) };
    let (left, right) = (formula(random, share, balance), formula(random, rest - share, balance));
    match random.choice(["+", "-", "*", "/", "/", "min", "max"]).unwrap() {
        name @ ("min" | "max") => format!("{name}({left}, {right})"),
        "/" => format!("{left} / (7 + {right})"),
        operator => format!("({left} {operator} {right})"),
    }
}

/// The gateway's circuit for these rules over 20 buses, and the operations that are predicted for it. `None` if they are refused.
fn predicted(rules: &str) -> Option<(Arc<Circuit>, f64)> {
    let buses: String = (0..20).map(|bus| format!("b{bus},c,g\n")).collect();
    let files = [("controller", "id\nc\n".to_owned()), ("bus", format!("id,controller,gateway\n{buses}"))];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
    let text = "table bus(id; controller) at controller. input voltage(bus; pu: number) at bus.
        output limit(bus; kw: number) at bus take min. failsafe limit(B, 0) if bus(B, _).
        peak(max V) if voltage(_, V).\n";
    let program = check("random.rules", &(text.to_owned() + rules)).ok()?;
    let plan = poletop_compiler::compile(&program, &grid, &Default::default()).ok()?;
    let [part] = &plan.slices[0].parts[..] else { panic!("the rules have one scope") };
    Some((crate::wired::circuit_of(part, 0), report(&program, &plan).busiest_gateway?.operations))
}

/// The model's constants are for an optimised build, so a small and shallow program gives the scale.
#[test]
fn a_random_program_of_deep_and_wide_formulas_is_refused_or_runs_in_about_its_predicted_time() {
    if instructions::is_being_counted() {
        return;
    }
    let rule = |formula: String| format!("limit(B, {formula}) if voltage(B, V), peak(W).\n");
    let mut random = fastrand::Rng::with_seed(0);
    let shallow: String = (0..12).map(|_| rule(formula(&mut random, 15, 1.0))).collect();
    let drawn = (0..60).filter_map(|seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        let (most, balance) = random.choice([(70, 0.0), (150, 0.1), (400, 1.0)]).unwrap();
        let operations = random.usize(10..most);
        predicted(&String::from_iter((0..1 + seed % 12).map(|_| rule(formula(&mut random, operations, balance)))))
    });
    let programs = Vec::from_iter([predicted(&shallow).unwrap()].into_iter().chain(drawn));
    let counts = instructions::of_one_pass(&Vec::from_iter(programs.iter().map(|(circuit, _)| &**circuit)));
    let each = Vec::from_iter(counts.iter().zip(&programs).map(|(count, (_, operations))| count / operations));
    let ratios = Vec::from_iter(each[1..].iter().map(|it| it / each[0]));
    println!("{:.1} instructions for each operation, and the others have so many times that: {ratios:.2?}", each[0]);
    assert!(ratios.iter().all(|&ratio| ratio < 3.0));
    assert!((20..60).contains(&ratios.len()), "{} were accepted", ratios.len());
}

/// A table of so many steps, at the first of these controllers.
fn plan_of_steps(count: i32, controllers: &str) -> (Program, Plan) {
    let step = |at: i32| format!("t{at},b,{:.6},{:.5}\n", 1.1 + f64::from(at) / 1e6, 4.0 - f64::from(at) / 1e5);
    let steps = format!("id,bus,pu,kw\n{}", String::from_iter((0..count).map(step)));
    let files = [("controller", controllers), ("bus", "id,controller\nb,c\n"), ("step", &steps)];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
    let text = "table bus(id; controller) at controller. input voltage(bus; pu: number) at bus.
        output limit(bus; kw: number) at bus take min. failsafe limit(B, 0) if bus(B, _).
        table step(id; bus, pu: number, kw: number) at bus. limit(B, K) if allowed(B, K).
        allowed(B, min K) if voltage(B, V), step(_, B, Pu, K), V > Pu.";
    let program = check("steps.rules", text).unwrap();
    let plan = plan(&program, &grid);
    (program, plan)
}

/// A board of 64 MB runs this slice, and then has no room to open the next beside it.
#[test]
fn a_plan_that_could_not_be_replaced_is_refused() {
    let (program, plan) = plan_of_steps(200_000, "id\nc\n");
    assert!(report(&program, &plan).busiest[0].memory_mb > 40.0, "the slice is too small to show it");
    assert!(!plan.unfit.0.is_empty(), "it is said to fit");
}

#[test]
fn a_standby_must_have_room_to_replace_what_it_stands_by_for() {
    let unfit = |controllers| plan_of_steps(70_000, controllers).1.unfit.to_string();
    assert_eq!(unfit("id,substation,memory_mb\nc,here,\nd,here,\n"), "");
    assert!(unfit("id,substation,memory_mb\nc,here,\nd,here,16\n").contains("`d` could need"));
}

#[test]
fn a_board_that_is_too_weak_is_found_though_every_rule_runs_at_gateways() {
    let (program, mut grid) = (example("voltvar"), Grid::load(&repository("examples/grids/village")).unwrap());
    grid.describe_controllers("cores", |_| "0.000001");
    let overloaded = report(&program, &plan(&program, &grid)).overloaded;
    assert!(overloaded.iter().any(|it| it.resource == Resource::Cpu));
}
