//! A change that keeps a tree's shape keeps its edges, and a gateway that cannot take it costs the others nothing that it need not.

use std::collections::BTreeSet;

use poletop_language::{Attachment, Grid};
use poletop_record::Source;
use poletop_scenario::{Fault, ProgramText, Request};

use crate::field::with_fault;
use crate::half_delivered::{BUSES_OF_F1, counting, counting_village, value_at};
use crate::outcome::Outcome;
use crate::stage::{Stage, example};

/// Gateway bus/f1b5 hears nothing from second 2 until second 14.
fn with_a_deaf_gateway(stage: Stage) -> Stage {
    with_fault(stage.attached(Attachment::Standard), 2.0, Fault::Deafness, 12.0)
}

fn with_sheet(mut grid: Grid, sheet: &str, text: String) -> Grid {
    grid.sheets.extend(Grid::parse([(sheet.to_owned(), text)]).unwrap().sheets);
    grid
}

fn put_cap(stage: Stage, at: f64, kw: u32) -> Stage {
    stage.ask(at, Request::Put { relation: "cap".into(), row: [("kw".into(), kw.to_string())].into() })
}

/// Every other inverter of its feeder follows the last change while it is still deaf, none of any feeder fails safe, and its hosts name it.
#[track_caller]
fn assert_the_others_go_on(stage: Stage, output: &str) -> Outcome {
    let (outcome, log) = stage.play_and_log();
    let named =
        BTreeSet::from_iter(log.lines().filter_map(|it| it.split_once(" is heard, and has not")?.0.rsplit(' ').next()));
    assert_eq!(named, ["bus/f1b5"].into());
    outcome.assert_all_saved();
    let (own, last) = (outcome.inverters("id", "f1b5"), *outcome.record.revisions.keys().next_back().unwrap());
    assert_eq!(outcome.failsafes().into_iter().find(|(inverter, _)| !own.contains(inverter)), None);
    // The rules give that one no share of any cut, so no fact reaches it.
    for inverter in outcome.inverters("feeder", "f1").into_iter().filter(|it| !own.contains(it) && *it != "f1i3") {
        let mut writes = outcome.writes(output, inverter).filter(|write| outcome.seconds(write.at) < 14.0);
        assert!(writes.any(|write| (write.revision, write.source) == (last, Source::Rule)), "{inverter}");
    }
    outcome
}

/// The cap is needed only on the way down, so its shares are as good as before. The second comes as it goes deaf.
#[test]
fn a_deaf_gateways_shares_count_under_a_new_cap() {
    for at in [2.0, 6.0] {
        let mut stage = with_a_deaf_gateway(Stage::village("backstop", 15.0));
        stage.0.grid = with_sheet(stage.0.grid, "cap", "kw\n1000000\n".into());
        assert_the_others_go_on(put_cap(stage, at, 900_000), "limit");
    }
}

/// Each gateway compares its voltage with the ceiling, so its hosts must do that for it.
#[test]
fn a_deaf_gateways_readings_count_under_each_new_ceiling() {
    for at in [2.0, 6.0] {
        let stage = with_a_deaf_gateway(Stage::village("curtail-tolerant", 15.0));
        assert_the_others_go_on(stage.put_ceiling(at, 1.049).put_ceiling(at + 3.0, 1.048), "limit");
    }
}

#[test]
fn a_deaf_gateways_readings_count_in_a_tree_that_it_has_never_heard_of() {
    let stage = with_a_deaf_gateway(counting_village(15.0));
    let add = |grid: Grid, (sheet, row): (&str, &str)| {
        let text = format!("{}{row}\n", grid.sheets[sheet].text());
        with_sheet(grid, sheet, text)
    };
    let grid = [("bus", "new,f1,p2,8,2"), ("line", "f1b4,new,1,0.9")].into_iter().fold(stage.0.grid.clone(), add);
    let deploy = Request::Deploy { program: counting(100), grid: Some(grid), leave: Default::default() };
    let outcome = assert_the_others_go_on(stage.ask(6.0, deploy), "edition");
    assert_eq!(value_at(&outcome, outcome.inverters("id", "f1b9")[0], 13.0), 100 + BUSES_OF_F1 + 1);
}

/// With no cap it reads nothing, so nothing that it sends can count. The others keep their values, since a cap loosens none.
#[test]
fn a_deaf_gateway_that_lacks_the_new_plans_inputs_costs_only_what_it_would_loosen() {
    assert_the_others_go_on(put_cap(with_a_deaf_gateway(Stage::village("backstop", 15.0)), 6.0, 900_000), "limit");
}

/// The first changes only the way down, and the second every gateway's shares.
#[test]
fn a_deploy_costs_fewer_packets_than_four_calm_seconds() {
    let calm = crate::storms::calm(24, 12.0);
    let packets = |stage: Stage| {
        let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
        outcome.assert_no_failsafe();
        crate::storms::packets(&outcome, 1..11)
    };
    let usual = packets(Stage(calm.0.clone()));
    for (old, new) in [("0.003", "0.004"), ("1.05", "1.049")] {
        let next = ProgramText { name: "next.rules".into(), text: example("curtail").text.replace(old, new) };
        let busy = packets(Stage(calm.0.clone()).deploy(4.0, next));
        assert!(busy - usual < usual * 4 / 10, "{busy} packets, against {usual}");
    }
}
