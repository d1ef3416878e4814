//! Lateness adds no traffic, so a queue that has filled empties again.

use std::ops::Range;

use poletop_lakeshore::{Size, generate};
use poletop_language::Attachment;
use poletop_record::{Report, Source};
use poletop_scenario::{ConditionsChange, Fault, Happening, PlantEvent, ProgramText, Who};
use poletop_sim::Options;

use crate::outcome::Outcome;
use crate::stage::{Stage, example, seconds};
use crate::still::with_links_to_gateways;

/// Its 241 gateways and their hosts send about 1,400 datagrams a second.
fn calm(length: f64) -> Stage {
    let mut stage = Stage::on(generate(Size::of(24), 7).unwrap(), example("curtail"), length);
    (stage.0.sun, stage.0.trace) = (0.3, false);
    stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
    stage.attached(Attachment::Standard)
}

fn on_one_machine(stage: Stage) -> Outcome {
    let outcome = Outcome::with(&stage.0, Options { datagrams_per_s: Some(10_000), ..Options::default() });
    assert!(outcome.record.run.all_controlled, "seed {}: the start never ended", stage.0.seed);
    outcome
}

fn failsafes_after(outcome: &Outcome, time: f64) -> usize {
    let writes = outcome.record.plant.writes["limit"].values().flatten();
    writes.filter(|write| write.source != Source::Rule && outcome.seconds(write.at) > time).count()
}

fn packets(Outcome { record, .. }: &Outcome, span: Range<usize>) -> u32 {
    Report::new(record, Default::default(), Default::default()).controller.packets_by_second[span].iter().sum()
}

#[test]
fn a_deploy_on_a_machine_that_is_short_of_time_costs_no_failsafe() {
    let next = ProgramText { name: "next.rules".into(), text: example("curtail").text.replace("0.003", "0.004") };
    for outcome in calm(18.0).deploy(8.0, next).draws(3).map(on_one_machine) {
        outcome.assert_all_saved();
        assert_eq!(failsafes_after(&outcome, 7.0), 0, "seed {}", outcome.record.run.seed);
    }
}

#[test]
fn control_and_the_usual_traffic_are_back_five_seconds_after_every_link_has_been_slow() {
    let slow = ConditionsChange { delay_ms: Some(700.0), ..Default::default() };
    let stage = with_links_to_gateways(calm(20.0), 8.0, slow, &[], 3.0).fault(8.0, Fault::Links(slow), Who::All, 3.0);
    for outcome in stage.draws(3).map(on_one_machine) {
        let (seed, before, after) = (outcome.record.run.seed, packets(&outcome, 4..6), packets(&outcome, 16..18));
        assert_eq!(failsafes_after(&outcome, 16.0), 0, "seed {seed}");
        assert!(after < before * 3 / 2, "seed {seed}: {after} packets, against {before}");
    }
}
