//! The shape of a tree follows the program's dependencies: local news stays local, and no area is above another.

use std::collections::{BTreeMap, BTreeSet};

use poletop_compiler::{FAN_IN, Options, Plan, compile_with_fan_in};
use poletop_language::{Grid, Program};
use poletop_plan::{NodeId, Part, Slice};

use crate::{example, lakeshore, plan, suite, with_sheet};

fn column<'a>(grid: &'a Grid, table: &str, name: &str) -> BTreeMap<&'a str, &'a str> {
    let sheet = &grid.sheets[table];
    (0..sheet.row_count()).map(|row| (sheet.cell(row, 0), sheet.cell(row, sheet.column(name).unwrap()))).collect()
}

/// The parts of a plan that has one scope, by position.
fn nodes(plan: &Plan) -> Vec<(&Slice, &Part)> {
    let mut nodes: Vec<_> = plan.slices.iter().flat_map(|it| it.parts.iter().map(move |part| (it, &**part))).collect();
    nodes.sort_by_key(|(_, part)| part.position);
    assert!(nodes.iter().zip(0..).all(|((_, part), at)| part.position == at));
    nodes
}

fn capped(controllers: usize) -> Grid {
    with_sheet(with_sheet(lakeshore(controllers), "ceiling_kw", "kw\n1000\n"), "cap", "kw\n1000\n")
}

#[test]
fn under_a_grid_wide_cap_every_voltage_is_still_answered_within_one_edge() {
    let plan = plan(&suite("two-teams"), &capped(1_000));
    for (_, part) in nodes(&plan) {
        assert!(part.depth <= 2 && part.children.len() <= FAN_IN);
        for input in &part.inputs {
            let is_right = if &*input.name == "power" { input.lane == 0 } else { input.lane >= 1 };
            assert!(is_right, "{input:?} at depth {}", part.depth);
        }
    }
    // This grid has an area that is too large for one branch, and feeders that share poles across the two.
    assert!(plan.slices[..1_000].iter().any(|slice| slice.parts.len() > 1));
    assert!(plan.warnings.0.is_empty(), "{}", plan.warnings);
}

#[test]
fn whichever_area_is_lost_every_other_site_keeps_a_host_at_each_node_above_it() {
    let grid = capped(200);
    let areas = column(&grid, "controller", "substation");
    let areas: BTreeMap<_, _> = areas.into_iter().map(|(name, area)| (NodeId::of(name), area)).collect();
    let check = |program: Program, fan_in| {
        let plan = compile_with_fan_in(&program, &grid, &Options::default(), fan_in).unwrap();
        let nodes = nodes(&plan);
        for &(slice, part) in nodes.iter().filter(|(_, part)| !part.gateways.is_empty()) {
            let own = areas[&slice.label.site.home()];
            let above = std::iter::successors(part.parent, |it| nodes[it.position as usize].1.parent);
            for above in above.map(|it| &nodes[it.position as usize].0.label) {
                let hosted_in: BTreeSet<&str> = above.hosts.iter().map(|host| areas[host]).collect();
                assert!(hosted_in.len() > 1 || hosted_in.contains(own), "{} is below {above:?}", slice.name());
            }
        }
        for hub in &plan.slices[200..] {
            assert!(hub.name().starts_with("hub/") && hub.parts.iter().all(|part| part.gateways.is_empty()));
            let keeps =
                |host| plan.slices.iter().any(|it| it.label.site.home() == host && it.keeps.contains(&hub.label.site));
            assert!(hub.label.hosts.len() == 3 && hub.label.hosts.iter().copied().all(keeps));
        }
    };
    for fan_in in [3, 16, FAN_IN] {
        check(suite("two-teams"), fan_in);
        check(example("backstop"), fan_in);
    }
}

#[test]
fn a_program_that_stays_within_areas_has_no_hubs() {
    assert_eq!(plan(&example("curtail"), &lakeshore(200)).slices.len(), 200);
}

#[test]
fn a_root_that_one_cell_could_overload_has_fewer_children_and_no_more_levels() {
    let grid = with_sheet(capped(200), "dispatch", "kw\n1000\n");
    let width = |program| {
        let plan = plan(&program, &grid);
        assert!(nodes(&plan).iter().all(|(_, part)| part.depth <= 2));
        nodes(&plan)[0].1.children.len()
    };
    assert!(2 * width(suite("vpp")) <= width(example("backstop")));
}

/// Two areas, each with a feeder over three poles.
#[test]
fn a_small_scope_has_branches_only_if_some_setpoint_could_outlive_the_loss_of_its_hub() {
    let rules = "table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input voltage(bus; pu: number) at bus.
        output limit(inverter; kw: number) at inverter.
        failsafe limit(I, 0) if inverter(I, _).
        peak(F, max V) if voltage(B, V), bus(B, F, _).
        worst(max V) if peak(_, V).
        limit(I, V + W) if peak(F, V), worst(W), bus(B, F, _), inverter(I, B).";
    let own = "output trim(inverter; kw: number) at inverter.
        failsafe trim(I, 0) if inverter(I, _).
        trim(I, V) if peak(F, V), bus(B, F, _), inverter(I, B).";
    let depth = |text: &str| {
        let program = poletop_language::check("small.rules", text).unwrap();
        let plan = plan(&program, &poletop_lakeshore::chains(2, "ab", 3, 1));
        nodes(&plan).iter().map(|(_, part)| part.depth).max()
    };
    assert_eq!([depth(rules), depth(&[rules, own].concat())], [Some(1), Some(2)]);
}
