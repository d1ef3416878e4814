//! Costs and deadlines follow the lease and the pace.

use poletop_compiler::explain::{Bill, LinkModel, Report, Verdict};
use poletop_compiler::{Options, compile};
use poletop_language::{Attachment, Grid, Program, check};

use crate::{attached, case_grid, example, plan, with_sheet};

fn declaring(times: &str, name: &str) -> Program {
    check("timed.rules", &format!("{times}\n{}", example(name).source.text)).unwrap()
}

fn report(times: &str, links: LinkModel) -> Report {
    let program = declaring(times, "curtail");
    Report::new(&program, &plan(&program, &case_grid("curtail")), None, links).unwrap()
}

fn warnings(times: &str, name: &str, grid: &Grid) -> String {
    plan(&declaring(times, name), grid).warnings.to_string()
}

#[test]
fn a_lease_lessens_the_calm_traffic_and_a_pace_the_busy() {
    let [usual, leased, paced] = ["", "lease 60 s.", "lease 60 s. pace 2 s."].map(|it| report(it, LinkModel::STANDARD));
    let bill = |report: &Report| -> Bill { report.gateways[0].clone() };
    assert!(bill(&leased).calm_mb < bill(&usual).calm_mb / 15.0 && bill(&leased).busy_mb == bill(&usual).busy_mb);
    assert!(bill(&paced).calm_mb == bill(&leased).calm_mb && bill(&paced).busy_mb < bill(&usual).busy_mb / 6.0);
    assert!(paced.busiest[0].all_bytes_per_s() < usual.busiest[0].all_bytes_per_s() / 6.0);
    assert_eq!(paced.slowest.as_ref().unwrap().verdict, Verdict::InTime);
    assert!(paced.to_string().contains("Its lease is 1 min: a gateway that is cut off keeps its setpoint"));
}

#[test]
fn a_program_that_would_exceed_a_data_plan_is_warned_of() {
    let mut grid = case_grid("curtail");
    grid.describe_controllers("gateway_mb", |_| "250");
    assert!(warnings("", "curtail", &grid).contains("only a longer lease"));
    assert!(warnings("lease 60 s.", "curtail", &grid).contains("a slower pace"));
    assert_eq!(warnings("lease 60 s. pace 2 s.", "curtail", &grid), "");

    let buses = grid.sheets["bus"].text().lines().enumerate().map(|(row, line)| match row {
        0 => format!("{line},gateway_mb\n"),
        _ => format!("{line},{}\n", if line.starts_with("f1b5,") { "20" } else { "" }),
    });
    let buses = String::from_iter(buses);
    let one_is_small = warnings("lease 60 s. pace 2 s.", "curtail", &with_sheet(grid.clone(), "bus", &buses));
    assert!(one_is_small.contains("`bus/f1b5`") && !one_is_small.contains("other gateway"), "{one_is_small}");
    let wrong = with_sheet(grid, "bus", &buses.replace(",20\n", ",lots\n"));
    let refusal = compile(&example("curtail"), &wrong, &Options::default()).err().unwrap();
    assert!(refusal.to_string().contains("`lots` is no value for `gateway_mb`"));
}

#[test]
fn a_lease_that_is_too_short_for_a_scopes_links_is_named() {
    let mut far = case_grid("curtail");
    far.describe_controllers("link", |_| "mesh");
    far.describe_controllers("kbit_s", |_| "5000");
    let unfit = |times| plan(&declaring(times, "curtail"), &far).unfit.to_string();
    assert!(unfit("").contains("its lease is too short for its links"), "{}", unfit(""));
    assert_eq!(unfit("lease 20 s."), "");

    let mut wide = attached(case_grid("backstop"), Attachment::Cellular);
    wide = with_sheet(wide, "cap", "kw\n100\n");
    assert!(warnings("", "backstop", &wide).contains("a lease of 2 s is short for"));
    assert_eq!(warnings("lease 30 s.", "backstop", &wide), "");
}
