//! Trees are as flat as their boards allow, and a gateway stays at its pole if it is wired to it.

use std::collections::{BTreeMap, BTreeSet};

use poletop_compiler::{Options, Plan, compile};
use poletop_lakeshore::Size;
use poletop_language::{Attachment, Grid, check};
use poletop_plan::NodeId;

use crate::{attached, example, lakeshore, plan, with_sheet};

const PEAK: &str = "table feeder(id; controller) at controller. table bus(id; feeder, controller) at controller.
    input voltage(bus; pu: number) at bus. output trim(bus; kw: number) at bus. failsafe trim(B, 0) if bus(B, _, _).
    view peak(feeder, pu: number) at feeder. peak(F, max V) if voltage(B, V), bus(B, F, _).
    trim(B, V) if peak(F, V), bus(B, F, _).";

/// The name of each gateway's site.
fn seats(plan: &Plan) -> BTreeMap<String, String> {
    let mut seats = BTreeMap::new();
    for slice in &plan.slices {
        seats.extend(slice.assignments().iter().map(|it| (it.gateway.to_string(), slice.name())));
    }
    seats
}

fn sites(plan: &Plan) -> BTreeSet<String> {
    plan.slices.iter().filter(|slice| !slice.parts.is_empty()).map(|slice| slice.name()).collect()
}

/// One feeder of so many buses, in equal stretches over the poles p0 to p3. `poles` has the cells `link,kbit_s,gateway_link`.
fn feeder(buses: usize, poles: &str) -> Grid {
    let poles = String::from_iter((0..4).map(|pole| format!("p{pole},a,pole,{poles}\n")));
    let controllers = "id,substation,kind,link,kbit_s,gateway_link\ns1,a,substation,,,\ns2,a,substation,,,\n";
    let rows = String::from_iter((0..buses).map(|bus| format!("b{bus},f,p{}\n", 4 * bus / buses)));
    let files = [
        ("controller", format!("{controllers}{poles}")),
        ("feeder", "id,controller\nf,p0\n".to_owned()),
        ("bus", format!("id,feeder,controller\n{rows}")),
    ];
    Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap()
}

fn peak(grid: &Grid) -> Plan {
    plan(&check("peak.rules", PEAK).unwrap(), grid)
}

/// For each site with work, a letter for each host: `s` for a substation's, or `p`.
fn kinds_of_hosts(plan: &Plan) -> Vec<String> {
    let kind = |host: &NodeId| if ["s1", "s2"].map(NodeId::of).contains(host) { 's' } else { 'p' };
    let busy = plan.slices.iter().filter(|slice| !slice.parts.is_empty());
    busy.map(|slice| slice.label.hosts.iter().map(kind).collect()).collect()
}

#[test]
fn nearly_every_feeder_of_lakeshore_has_one_site() {
    let grid = attached(lakeshore(1_000), Attachment::Standard);
    let mut sites = BTreeMap::<String, BTreeSet<String>>::new();
    for (gateway, site) in seats(&peak(&grid)) {
        sites.entry(gateway.rsplit_once('b').unwrap().0.to_owned()).or_default().insert(site);
    }
    let deeper = sites.values().filter(|sites| sites.len() > 1).count();
    assert!(sites.len() == 520 && deeper <= 5, "{deeper} of {}", sites.len());
}

#[test]
fn a_grid_that_says_nothing_is_flat_and_keeps_each_board_within_its_budget_even_with_120_000_inverters() {
    for inverters in [38_000, 120_000] {
        let size = Size { inverters: Some(inverters), ..Size::of(1_000) };
        let plan = plan(&example("curtail"), &poletop_lakeshore::generate(size, 1).unwrap());
        assert!(plan.warnings.is_empty(), "{}", plan.warnings);
        let depths = Vec::from_iter(plan.slices.iter().flat_map(|slice| &slice.parts).map(|part| part.depth));
        assert!(100 * depths.iter().filter(|&&depth| depth > 0).count() < depths.len());
        let poles = BTreeSet::from_iter((0..1_000).map(|pole| NodeId::of(&format!("p{pole}"))));
        for label in plan.slices.iter().map(|slice| &slice.label) {
            let on_poles = label.hosts.iter().filter(|host| poles.contains(host)).count();
            assert!(label.hosts.contains(&label.site.home()) && on_poles <= 2, "{label:?}");
        }
    }
}

#[test]
fn a_pole_with_local_gateways_has_only_the_twins_that_its_link_can_carry_mirrors_for() {
    for (buses, hosts) in [(40, "ppss"), (160, "ps"), (400, "p")] {
        let plan = peak(&feeder(buses, ",256,"));
        assert!(kinds_of_hosts(&plan).ends_with(&[hosts; 4].map(str::to_owned)), "{:?}", kinds_of_hosts(&plan));
        assert!(plan.unfit.is_empty(), "{}", plan.unfit);
    }
}

#[test]
fn gateways_that_are_wired_or_local_stay_at_their_poles_which_host_them_first() {
    for attachment in ["wired", "local"] {
        let plan = peak(&feeder(400, &format!(",,{attachment}")));
        assert!(
            (0..400)
                .zip(std::iter::repeat(&seats(&plan)))
                .all(|(bus, it)| it[&format!("bus/b{bus}")] == format!("p{}", bus / 100))
        );
        assert!(plan.slices.iter().all(|slice| slice.label.hosts[0] == slice.label.site.home()));
    }
}

#[test]
fn a_pole_with_wired_gateways_has_no_twins_and_is_above_no_other_poles_setpoints() {
    let plan = peak(&feeder(8, ",,wired"));
    assert_eq!(kinds_of_hosts(&plan)[1..], ["p"; 4]);
    let root = plan.slices.iter().find(|slice| slice.parts.iter().any(|part| part.parent.is_none())).unwrap();
    assert!(root.name().starts_with('s') && root.label.hosts.len() > 2);
    assert_eq!(kinds_of_hosts(&peak(&feeder(8, ",,local"))), ["ppss"; 4]);
}

#[test]
fn no_guess_moves_the_gateways_of_a_pole_whose_link_is_said_to_be_poor() {
    for poles in ["harsh,,", "mesh,,", ",512,"] {
        assert_eq!(sites(&peak(&feeder(8, poles))).len(), 4, "{poles}");
    }
}

#[test]
fn a_row_may_say_otherwise_than_its_controller() {
    let buses = "id,feeder,controller,gateway_link\na,f,p0,\nb,f,p1,\nc,f,p2,wired\n";
    let seats = seats(&peak(&with_sheet(feeder(1, ",,cellular"), "bus", buses)));
    assert!(seats["bus/a"] == seats["bus/b"] && seats["bus/a"] != "p2" && seats["bus/c"] == "p2", "{seats:?}");
}

#[test]
fn an_attachment_that_is_unknown_or_contradicted_is_refused_at_its_cell() {
    let refusal = |buses: &str| {
        let grid = with_sheet(feeder(1, ",,"), "bus", &format!("id,feeder,controller,gateway,gateway_link\n{buses}"));
        compile(&check("peak.rules", PEAK).unwrap(), &grid, &Options::default()).unwrap_err().to_string()
    };
    let unknown = refusal("a,f,p0,,radio\n");
    assert!(unknown.contains("`radio` is no value") && unknown.contains("bus.csv:2"), "{unknown}");
    let both = refusal("a,f,p0,g,wired\nb,f,p0,g,cellular\n");
    assert!(both.contains("`g` is said to be both `wired` and `cellular`") && both.contains("bus.csv:3"), "{both}");
}

#[test]
fn a_small_feeder_is_computed_at_a_pole_and_a_large_one_at_the_substation() {
    assert_eq!(kinds_of_hosts(&peak(&feeder(20, ",,standard"))), ["ppss"]);
    assert_eq!(kinds_of_hosts(&peak(&feeder(100, ",,standard"))), ["sspp"]);
}

#[test]
fn poles_that_are_slow_or_narrow_come_last() {
    for poles in ["harsh,,standard", ",128,standard", ",256,harsh"] {
        assert_eq!(kinds_of_hosts(&peak(&feeder(20, poles))), ["sspp"], "{poles}");
    }
}

#[test]
fn a_feeder_beyond_any_boards_budget_is_cut_into_runs_of_neighbours_unless_it_is_cellular() {
    let seats = seats(&peak(&feeder(200, ",,standard")));
    let along = Vec::from_iter((0..200).map(|bus| &seats[&format!("bus/b{bus}")]));
    assert_eq!(along.chunk_by(|a, b| a == b).count(), 2);
    assert_eq!(sites(&peak(&feeder(200, ",,cellular"))).len(), 1);
}

#[test]
fn a_gateway_that_the_grid_cannot_place_has_one_site_though_it_serves_two_feeders() {
    let grid = with_sheet(feeder(1, ",,standard"), "feeder", "id,controller\nf,s1\ng,s1\n");
    let row = |bus: usize| format!("b{bus},{},p{}\n", ["f", "g"][bus % 2], if bus < 2 { 2 } else { bus % 2 });
    let grid = with_sheet(grid, "bus", &format!("id,feeder,controller\n{}", String::from_iter((0..40).map(row))));
    let grid = with_sheet(grid, "switch", "id,near,gateway\nx,b0,box\ny,b1,box\nz,b1,\n");
    let more = "table switch(id; near: bus) at near. output open(switch; on: number) at switch hold.
        open(S, 1) if switch(S, B), voltage(B, V), V > 2.";
    let seats = seats(&plan(&check("switch.rules", &format!("{PEAK} {more}")).unwrap(), &grid));
    assert!(
        seats["bus/b0"] != seats["bus/b1"] && seats["box"] == "p2" && seats["switch/z"] == seats["bus/b1"],
        "{seats:?}"
    );
}

#[test]
fn one_more_bus_moves_few_gateways_and_none_in_another_area() {
    let grid = attached(lakeshore(60), Attachment::Standard);
    let (before, buses, controllers) = (seats(&peak(&grid)), &grid.sheets["bus"], &grid.sheets["controller"]);
    let areas = BTreeMap::from_iter((0..60).map(|row| (controllers.cell(row, 0), controllers.cell(row, 1))));
    let (rows, mut moves) = ((0..buses.row_count()).step_by(5), 0);
    for row in rows.clone() {
        let (feeder, pole) = (buses.cell(row, 1), buses.cell(row, 2));
        let more = format!("{}new{row},{feeder},{pole},0,0,0,0\n", buses.text());
        let after = seats(&peak(&with_sheet(grid.clone(), "bus", &more)));
        let moved = Vec::from_iter(before.iter().filter(|&(gateway, site)| after[gateway] != *site));
        assert!(moved.iter().all(|(_, site)| areas[site.as_str()] == areas[pole]));
        moves += moved.len();
    }
    assert!(moves <= 2 * rows.len(), "{moves} moves for {} buses", rows.len());
}
