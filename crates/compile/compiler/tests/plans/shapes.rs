//! What the example programs must compile to.

use std::collections::{BTreeMap, BTreeSet};

use poletop_compiler::{FAN_IN, Options, Plan, compile};
use poletop_language::{Grid, Model, Readings};
use poletop_plan::{NodeId, Part};

use crate::wired::Wired;
use crate::{case_grid, example, lakeshore, plan, repository, with_sheet};

fn parts(plan: &Plan) -> impl Iterator<Item = &Part> {
    plan.slices.iter().flat_map(|slice| &slice.parts).map(|part| &**part)
}

fn most_children(plan: &Plan) -> usize {
    plan.slices.iter().map(|slice| slice.parts.iter().map(|part| part.children.len()).sum()).max().unwrap()
}

#[test]
fn voltvar_sends_nothing() {
    let plan = plan(&example("voltvar"), &lakeshore(100));
    assert!(parts(&plan).all(|part| part.parent.is_none() && part.children.is_empty()));
    assert_eq!(parts(&plan).map(|part| part.outputs.len()).sum::<usize>(), 3_800);
}

#[test]
fn in_curtail_a_pole_sends_one_small_frame_for_each_feeder_and_gets_one_back() {
    let (program, grid) = (example("curtail"), case_grid("curtail"));
    let plan = plan(&program, &grid);
    let buses = &grid.sheets["bus"];
    for (row, slice) in plan.slices.iter().enumerate() {
        let own = (0..buses.row_count()).filter(|&bus| buses.cell(bus, 2) == grid.sheets["controller"].cell(row, 0));
        let feeders: BTreeSet<&str> = own.map(|bus| buses.cell(bus, 1)).collect();
        assert!(slice.parts.iter().filter(|part| part.parent.is_some()).count() <= feeders.len());
    }
    let files = Grid::load(&repository("cases/curtail/readings/over")).unwrap();
    let readings = Readings::bind(&program, &Model::bind(&program, &grid).unwrap(), &files).unwrap();
    // Twelve bytes of rows, and three for the lengths of their shape, their bytes and their run of words.
    assert!((4..=15).contains(&Wired::new(&plan).round(&readings, None).largest_frame));
}

#[test]
fn on_lakeshore_curtail_takes_two_hops_and_no_slice_holds_much() {
    let plan = plan(&example("curtail"), &lakeshore(1_000));
    assert!(parts(&plan).all(|part| part.parent.is_none() || part.children.is_empty()));
    assert!(parts(&plan).all(|part| part.circuit.to_parent.len() <= 3 && part.circuit.from_parent.len() <= 3));
    assert!(most_children(&plan) <= FAN_IN);
    let sizes: Vec<usize> = plan.slices.iter().map(|slice| slice.seal(|_| Vec::new()).body.len()).collect();
    assert!(sizes.iter().max().unwrap() * 20 < sizes.iter().sum());
    assert!(plan.warnings.0.is_empty(), "{}", plan.warnings);
}

#[test]
fn backstop_is_one_tree_within_the_bound_on_fan_in() {
    let plan = plan(&example("backstop"), &with_sheet(lakeshore(1_000), "cap", "kw\n1000\n"));
    assert_eq!(parts(&plan).filter(|part| part.parent.is_none()).count(), 1);
    assert!(most_children(&plan) <= FAN_IN);
    assert!(parts(&plan).all(|part| part.circuit.to_parent.len() <= 1 && part.circuit.from_parent.len() <= 1));
    let is_root = |position| position == 0;
    assert!(parts(&plan).all(|part| part.children.is_empty() || part.parent.is_none_or(|it| is_root(it.position))));
}

#[test]
fn an_area_that_just_fills_a_branch_makes_the_tree_no_deeper() {
    // This grid has an area of 65 poles: one too many for a branch that is headed by a relay.
    let grid = poletop_lakeshore::generate(poletop_lakeshore::Size::of(1_000), 992).unwrap();
    let plan = plan(&example("backstop"), &with_sheet(grid, "cap", "kw\n1000\n"));
    assert!(parts(&plan).all(|part| part.children.is_empty() || part.parent.is_none_or(|it| it.position == 0)));
    assert!(plan.warnings.0.is_empty(), "{}", plan.warnings);
}

#[test]
fn a_constant_ties_no_sites_together() {
    let plan = plan(&example("backstop"), &with_sheet(case_grid("backstop"), "cap", "kw\n"));
    assert!(parts(&plan).all(|part| part.parent.is_none() && part.inputs.is_empty()));
}

#[test]
fn each_site_has_two_standbys_in_its_area_and_no_pole_has_many_duties() {
    let grid = lakeshore(200);
    let (plan, sheet) = (plan(&example("voltvar"), &grid), &grid.sheets["controller"]);
    let area = |row| sheet.cell(row, sheet.column("substation").unwrap());
    let areas: BTreeMap<_, _> = (0..200).map(|row| (NodeId::of(sheet.cell(row, 0)), area(row))).collect();
    let mut hosted = BTreeMap::<NodeId, usize>::new();
    for label in plan.slices.iter().map(|slice| &slice.label) {
        assert_eq!((label.hosts[0], BTreeSet::from_iter(&label.hosts).len()), (label.site.home(), label.hosts.len()));
        assert!((1..=3).contains(&label.depots.len()));
        for holder in label.hosts.iter().chain(&label.depots) {
            assert_eq!(areas[holder], areas[&label.site.home()]);
            assert!(plan.slices.iter().any(|it| it.label.site.home() == *holder && it.keeps.contains(&label.site)));
        }
        label.hosts.iter().for_each(|&host| *hosted.entry(host).or_default() += 1);
    }
    let is_pole = |row: &usize| sheet.cell(*row, sheet.column("kind").unwrap()) == "pole";
    let poles: BTreeSet<_> = (0..200).filter(is_pole).map(|row| NodeId::of(sheet.cell(row, 0))).collect();
    assert!(poles.iter().all(|pole| hosted[pole] <= 4));
    // Neither a storm that takes every pole nor a fire that takes the substation leaves a site with no host.
    for hosts in plan.slices.iter().map(|slice| &slice.label.hosts) {
        assert!((1..=2).contains(&hosts.iter().filter(|host| poles.contains(host)).count()));
        let substations = areas.iter().filter(|&(id, area)| *area == areas[&hosts[0]] && !poles.contains(id)).count();
        let has_reserve = poles.contains(&hosts[0]) || substations > 2;
        assert_eq!(hosts.len(), if has_reserve { 4 } else { 3 });
    }
}

#[test]
fn no_controller_stands_by_for_hundreds_of_poles() {
    let size =
        poletop_lakeshore::Size { controllers: 600, inverters: Some(5_000), feeders: Some(20), largest: Some(4_000) };
    let plan = plan(&example("voltvar"), &poletop_lakeshore::generate(size, 1).unwrap());
    let mut duties = BTreeMap::<NodeId, usize>::new();
    for slice in &plan.slices {
        slice.label.hosts[1..3].iter().for_each(|&standby| *duties.entry(standby).or_default() += 1);
    }
    assert_eq!(duties.into_values().max(), Some(64));
}

#[test]
fn a_revoked_controller_holds_nothing_and_its_site_lives_on() {
    let options = Options { revoked: vec!["s1a".into()], ..Options::default() };
    let plan = compile(&example("curtail"), &case_grid("curtail"), &options).unwrap();
    let revoked = NodeId::of("s1a");
    for slice in &plan.slices {
        let mut holders = slice.neighbours.values().flatten().chain(&slice.label.hosts).chain(&slice.label.depots);
        assert!(holders.all(|&holder| holder != revoked));
    }
    assert_eq!((plan.slices[0].label.site.home(), plan.slices[0].label.hosts.len()), (revoked, 2));
}

#[test]
fn the_hosts_that_are_left_after_a_revocation_keep_their_order_and_nobody_joins_them() {
    let (program, grid) = (example("curtail"), case_grid("curtail"));
    let before = plan(&program, &grid);
    for name in before.slices.iter().map(|slice| slice.name()) {
        let after = compile(&program, &grid, &Options { revoked: vec![name.clone()], ..Options::default() }).unwrap();
        for (before, after) in before.slices.iter().zip(&after.slices) {
            let left = before.label.hosts.iter().filter(|&&host| host != NodeId::of(&name));
            assert!(left.eq(&after.label.hosts) && !after.label.hosts.is_empty());
            let hosts_of = |site| &before.neighbours[site];
            assert!(after.neighbours.iter().all(|(site, hosts)| hosts.iter().all(|it| hosts_of(site).contains(it))));
        }
    }
}

/// One feeder that is a single line of buses, with ten to a pole and an inverter on each.
fn chain(buses: usize) -> Grid {
    let sheet = |header: &str, rows: std::ops::Range<usize>, row: &dyn Fn(usize) -> String| {
        rows.fold(format!("{header}\n"), |text, at| text + &row(at) + "\n")
    };
    let files = [
        ("controller", sheet("id,substation,kind\ns,s,substation", 0..buses / 10, &|at| format!("p{at},s,pole"))),
        ("feeder", "id,controller,base_kv,source_pu\nf,s,12.47,1.02\n".to_owned()),
        ("bus", sheet("id,feeder,controller", 0..buses, &|at| format!("b{at},f,p{}", at / 10))),
        ("line", sheet("to_bus,from_bus,r_ohm,x_ohm", 1..buses, &|at| format!("b{at},b{},0.02,0.03", at - 1))),
        ("inverter", sheet("id,bus,rated_kw", 0..buses, &|at| format!("i{at},b{at},5"))),
    ];
    Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap()
}

#[test]
fn a_sweep_is_linear_in_the_feeder_and_takes_no_hop_for_each_line() {
    for name in ["envelope", "prices"] {
        let derivations = |buses| {
            let plan = plan(&example(name), &chain(buses));
            assert!(parts(&plan).all(|part| part.parent.is_none() || part.children.is_empty()), "{name}");
            let steps = parts(&plan).flat_map(|part| part.circuit.up.iter().chain(&part.circuit.down));
            steps.inspect(|step| assert_eq!(step.cycle, 0)).map(|step| step.derivations.len()).sum::<usize>()
        };
        let (short, long) = (derivations(250), derivations(500));
        assert!(long.abs_diff(2 * short) < 10, "{name}: {short} and {long}");
    }
}

#[test]
fn a_gateway_may_not_have_the_name_of_a_controller() {
    let program = "table unit(id; controller) at controller. output on(unit; v: number) at unit. \
                   failsafe on(U, 0) if unit(U, _). on(U, 1) if unit(U, _).";
    let program = poletop_language::check("on.rules", program).unwrap();
    for (pole, gateway, is_refused) in [("p", "g", false), ("p", "p", true), ("unit/u", "", true)] {
        let controllers = ("controller".to_owned(), format!("id,substation\n{pole},a\n"));
        let units = ("unit".to_owned(), format!("id,controller,gateway\nu,{pole},{gateway}\n"));
        let (grid, options) = (Grid::parse([controllers, units]).unwrap(), Options::default());
        let afresh = compile(&program, &grid, &options).err();
        for refusal in [afresh, poletop_compiler::Planner::default().plan(&program, &grid, &options).err()] {
            assert_eq!(refusal.is_some_and(|it| it.to_string().contains("a controller and a gateway")), is_refused);
        }
    }
}

/// One feeder, whose buses are in a line.
fn line_of(buses: usize) -> Grid {
    let rows = |header: &str, from, row: fn(usize) -> String| {
        (from..buses).map(row).fold(header.to_owned(), |all, it| all + "\n" + &it)
    };
    let files = [
        ("controller", "id,substation\np,a".to_owned()),
        ("bus", rows("id,controller", 0, |n| format!("b{n},p"))),
        ("line", rows("from_bus,to_bus", 1, |n| format!("b{},b{n}", n - 1))),
    ];
    Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap()
}

fn compile_on_a_line(rules: &str, buses: usize) -> Plan {
    let text = format!(
        "table bus(id; controller) at controller. table line(from_bus: bus, to_bus: bus) at to_bus.
        input voltage(bus; pu: number) at bus. output out(bus; n: number) at bus. failsafe out(B, 0) if bus(B, _). {rules}"
    );
    compile(&poletop_language::check("line.rules", &text).unwrap(), &line_of(buses), &Options::default()).unwrap()
}

#[test]
fn a_long_chain_of_views_does_not_overflow_the_stack() {
    let chain: String = (0..9_000).map(|n| format!("v{}(B, C) if v{n}(B, C).\n", n + 1)).collect();
    let rank = "rank(B, count) if v9000(B, C), v9000(D, C), D < B. out(B, N) if rank(B, N).";
    compile_on_a_line(&format!("v0(B, C) if bus(B, C). {chain} {rank}"), 3);
}

#[test]
fn a_recursion_that_passes_many_values_along_a_long_line_is_too_much_for_a_board() {
    let rules = "joined(A, B) if line(A, B). joined(A, B) if line(B, A).
        sees(B, V) if voltage(B, V). sees(B, V) if sees(A, V), joined(A, B).
        peak(B, max V) if sees(B, V). out(B, V) if peak(B, V).";
    assert_eq!([20, 240].map(|buses| compile_on_a_line(rules, buses).unfit.is_empty()), [true, false]);
}
