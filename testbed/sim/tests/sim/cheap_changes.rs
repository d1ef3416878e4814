//! A change costs a gateway one message and its acknowledgement, and is no less sure for that.

use std::sync::Arc;

use poletop_language::Sheet;
use poletop_record::Report;
use poletop_scenario::{Override, ProgramText, Request, cells};

use crate::outcome::{Outcome, simulate};
use crate::stage::{KILL, Stage, named};
use crate::storms::calm;

/// No change moves a reading of this one's, so its frames go on as they were.
fn program(gain: u32) -> ProgramText {
    let text = format!(
        "table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus, rated_kw: number) at bus.
        fact spared(inverter) at inverter.
        input voltage(bus; pu: number) at bus.
        output limit(inverter; kw: number) at inverter take min.
        failsafe limit(I, 1.5) if inverter(I, _, _).
        peak(F, max V) if voltage(B, V), bus(B, F, _).
        limit(I, Rated) if inverter(I, B, Rated), bus(B, F, _), peak(F, _).
        limit(I, {gain}) if peak(F, V), V > 1.5, bus(B, F, _), inverter(I, B, _), not spared(I)."
    );
    ProgramText { name: format!("gain-{gain}.rules"), text }
}

fn grid(length: f64) -> Stage {
    let mut stage = calm(24, length);
    stage.0.program = program(1);
    stage
}

/// For each gateway, from second 3 on: the datagrams on its own link, and those between controllers. One packet that was lost on
/// its way to a large site would add a fifth, so none is.
fn datagrams(stage: Stage) -> [f64; 2] {
    let stage = stage.with_no_loss();
    let record = simulate(&stage.0, Default::default()).unwrap();
    let first = record.run.zero.seconds() as usize + 3;
    let sum = |by_second: &Vec<u32>| by_second.iter().skip(first).sum::<u32>() as f64;
    let own: f64 = record.plant.field.packets_by_second.values().map(sum).sum();
    let between: f64 = record.run.usage.values().map(|it| sum(&it.packets_by_second) / 2.0).sum();
    [own, between].map(|it| it / cells(&stage.0.grid, "bus", ["id"]).len() as f64)
}

/// Each change has a message and an acknowledgement, and a stop has its manifest too. A new plan adds an answer and a frame.
#[test]
fn a_change_costs_each_gateway_few_datagrams() {
    let inverters = Vec::from_iter(cells(&grid(0.0).0.grid, "inverter", ["id"]).into_iter().map(|[id]| id.to_owned()));
    let rows = inverters.iter().step_by(2).fold("inverter\n".to_owned(), |text, id| text + id + "\n");
    let file = Arc::new(Sheet::parse("spared.csv".into(), rows).unwrap());
    let stopped = || grid(8.0).impose(0.0, Override::stop());
    let [still, under_a_stop] = [grid(8.0), stopped()].map(datagrams);
    let changes = [
        ("a deploy", grid(8.0).deploy(4.0, program(2)), still, [4.4, 3.4]),
        ("a fact", grid(8.0).ask(4.0, Request::PutFile { relation: "spared".into(), file }), still, [4.4, 3.4]),
        ("a stop", grid(8.0).impose(4.0, Override::stop()), still, [5.4, 1.5]),
        ("a lift", stopped().lift(4.0, "stop"), under_a_stop, [3.5, 1.0]),
        ("a deploy under a stop", stopped().deploy(4.0, program(2)), under_a_stop, [4.4, 3.4]),
    ];
    for (name, stage, without, most) in changes {
        let with = datagrams(stage);
        let cost = [0, 1].map(|link| with[link] - without[link]);
        assert!(cost[0] < most[0] && cost[1] < most[1], "{name} cost {cost:.1?}");
    }
}

/// No gateway has turned to a standby yet, and no twin knows.
#[test]
fn a_stop_is_in_force_within_a_second_though_the_hosts_that_would_give_it_have_just_died() {
    for dead in 1..=2 {
        let stage = grid(4.0).impose(2.0, Override::stop());
        let hosts = stage.hosts_of(&format!("bus/{}", cells(&stage.0.grid, "inverter", ["bus"])[0][0]));
        let keepers = stage.keepers();
        let poles = Vec::from_iter(hosts[..dead].iter().filter(|host| !keepers.contains(host)));
        let Outcome { record, verdict, .. } = stage.fault(2.0, KILL, named(&poles), 1.5).play();
        let report = Report::new(&record, verdict.violations, verdict.checked);
        let confirmed = report.overrides[0].confirmed_ms.clone().unwrap();
        assert!(!poles.is_empty() && confirmed.count == report.inverters, "{dead} dead: {confirmed:?}");
        assert!(confirmed.max < 1_000.0, "{dead} dead: {confirmed:?}");
    }
}
