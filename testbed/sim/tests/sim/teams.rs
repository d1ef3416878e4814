//! Several programs on the same inverters, and a judge that notices when their claims are merged wrongly.

use poletop_language::{Grid, Model, Number, Readings};
use poletop_protocol::Trace;
use poletop_record::{Record, Source, Write};
use poletop_reference::{Reference, Together};
use poletop_scenario::{Happening, PlantEvent, ProgramText, Request, Scenario};

use crate::outcome::Outcome;
use crate::stage::{Stage, example, program_at, repository, seconds};

fn team(name: &str) -> ProgramText {
    program_at(&repository().join(format!("examples/teams/{name}.rules")))
}

fn three_teams() -> Outcome {
    Outcome::of(&Scenario::load(&repository().join("examples/scenarios/teams.toml")).unwrap())
}

fn put(relation: &str, row: &[(&str, &str)]) -> Request {
    Request::Put {
        relation: relation.into(),
        row: row.iter().map(|&(name, value)| (name.into(), value.into())).collect(),
    }
}

fn kw(value: f64) -> Number {
    Number::from_f64(value)
}

/// It uses no trace: only the plant's own readings and writes.
fn assert_ends_as_the_references_merge(record: &Record) {
    let saved = record.revisions.values().next_back().unwrap();
    let programs = saved.checked();
    let models = Vec::from_iter(programs.iter().map(|program| Model::bind(program, &saved.grid).unwrap()));
    let references =
        Vec::from_iter(programs.iter().zip(&models).map(|(it, model)| Reference::prepare(it, model).unwrap()));
    let run = |reference| {
        let mut readings = Readings::default();
        for input in Reference::program(reference).relations.iter().filter(|it| it.kind.is_input()) {
            let recorded = &record.plant.readings[&input.name];
            let place = |name: &String| recorded.columns.iter().position(|column| column == name).unwrap();
            let latest = recorded.devices.iter().map(|(device, series)| {
                let sample = series.latest(record.run.end).unwrap();
                (device.clone(), input.columns[1..].iter().map(|it| sample.values[place(&it.name)]).collect())
            });
            readings.inputs.insert(input.name.clone(), latest.collect());
        }
        reference.evaluate(&readings)
    };
    let runs = Vec::from_iter(references.iter().map(run));
    for (output, device, write) in record.plant.held_at_end() {
        assert_eq!(write.value, Together(&runs).setpoint(output, device).unwrap().0.value, "{device}");
    }
}

#[test]
fn three_teams_each_bound_their_own_inverters_and_none_disturbs_another() {
    let outcome = three_teams();
    outcome.assert_all_saved();
    outcome.assert_no_failsafe();
    assert_ends_as_the_references_merge(&outcome.record);
    let at = |device, second: f64| {
        outcome.writes("limit", device).filter(|it| outcome.seconds(it.at) < second).last().unwrap().value
    };
    assert_eq!([at("f4i1", 17.0), at("f4i2", 17.0)], [kw(1.0), kw(0.0)]);
    assert!(at("f4i3", 17.0) <= kw(1.0) && at("f4i3", 30.0) > kw(1.0));
    assert!(
        outcome.verdict.checked.phantom > 1_000 && outcome.verdict.unchecked.convergence == 0,
        "{}",
        outcome.verdict
    );
}

#[test]
fn no_teams_value_replaces_the_failsafe_of_one_that_has_lost_its_sensors() {
    let mut stage = Stage::example_village("village", 8.0);
    (stage.0.program, stage.0.beside) = (team("voltage"), vec![team("market")]);
    let buses = poletop_scenario::cells(&stage.0.grid, "bus", ["id"]).concat().into_iter().map(String::from).collect();
    stage.0.add(seconds(3.0), Happening::Plant(PlantEvent::Mute { buses, inverters: Vec::new(), lasting: None }));
    let outcome =
        stage.ask(0.5, put("enrolled", &[("inverter", "f4i3")])).ask(1.0, put("dispatch", &[("share", "1")])).play();
    let last = outcome.writes("limit", "f4i3").last().unwrap();
    assert!(last.value == kw(1.5) && last.source != Source::Rule, "{last:?}");
}

#[test]
fn a_program_comes_and_goes_beside_main_with_no_failsafe_and_main_keeps_its_plans() {
    let cap = ProgramText { name: "cap.rules".into(), text: format!("program cap.\n{}", example("backstop").text) };
    let stage = Stage::example_village("curtail-tolerant", 16.0).deploy(1.0, cap).ask(5.0, put("cap", &[("kw", "50")]));
    let outcome = stage.ask(11.0, Request::Remove("cap".parse().unwrap())).play();
    outcome.assert_all_saved();
    outcome.assert_no_failsafe();
    let traces = outcome.record.plant.traces.iter().flat_map(|traces| traces.iter());
    let of_main = |trace| match trace {
        Trace::Started { program, revision, .. } if program.is_main() => Some(revision),
        _ => None,
    };
    assert_eq!(std::collections::BTreeSet::from_iter(traces.filter_map(of_main)).len(), 1);
    let held = |second: f64| {
        let writes = outcome.record.plant.writes["limit"].values();
        writes.map(|it| it.iter().rfind(|it| outcome.seconds(it.at) < second).unwrap().value.to_f64()).sum::<f64>()
    };
    assert!(held(10.0) < 75.0 && held(4.0) > 300.0 && held(20.0) > 300.0, "{:?}", [4.0, 10.0, 20.0].map(held));
}

#[test]
fn the_judge_catches_each_wrong_merge() {
    let Outcome { record, .. } = three_teams();
    let doctored = |device: &str, change: fn(&mut Vec<Write>)| {
        let mut record = record.clone();
        change(record.plant.writes.get_mut("limit").unwrap().get_mut(device).unwrap());
        poletop_verify::verify(&record).violations
    };
    // The thermal team's cut is never written, so the device keeps the voltage team's value.
    assert!(doctored("f4i2", |writes| writes.retain(|it| it.value > Number::ZERO)).phantom > 0);
    // The last write outlasts the earliest of its claims.
    assert!(doctored("f4i1", |writes| writes.last_mut().unwrap().expires.0 += 1_000_000).stale > 0);
    // A new winner writes the same value again.
    let again = |writes: &mut Vec<Write>| {
        let last = *writes.last().unwrap();
        writes.push(Write { at: last.at + seconds(0.1), version: last.version + 1, ..last });
    };
    assert!(doctored("f4i1", again).duplicate > 0);

    // A claim that its own program's reference does not give, though it is merged rightly.
    let mut record = record.clone();
    let halved = Grid::parse([("export_cap".to_owned(), "feeder,kw\nf4,0.5\n".to_owned())]).unwrap();
    record.revisions.values_mut().for_each(|saved| saved.grid.sheets.extend(halved.sheets.clone()));
    let verdict = poletop_verify::verify(&record);
    assert!(verdict.violations.convergence > 0 && verdict.to_string().contains("as `thermal` claimed it"), "{verdict}");
}

/// A host uses a lagging gateway's bare readings in any newer tree that takes readings of that name.
#[test]
fn no_program_takes_anothers_readings_though_they_declare_them_alike() {
    let mut stage = Stage::example_village("village", 1.0);
    let copy = team("voltage").text.replace("program voltage", "program copy");
    (stage.0.program, stage.0.beside) = (team("voltage"), vec![ProgramText { name: "copy.rules".into(), text: copy }]);
    let mut names = std::collections::BTreeMap::<_, std::collections::BTreeSet<_>>::new();
    for traces in &Outcome::with_nothing_to_converge(&stage.0, Default::default()).record.plant.traces {
        for pair in Vec::from_iter(traces.iter()).windows(2) {
            if let [Trace::Started { program, inputs, .. }, Trace::Named { sends, .. }] = pair
                && !inputs.is_empty()
            {
                names.entry(program.to_string()).or_default().extend(sends.iter().map(|name| name.0));
            }
        }
    }
    assert!(names["voltage"].is_disjoint(&names["copy"]));
}

#[test]
fn main_alone_gives_its_failsafe_where_it_abstains() {
    let mut stage = crate::states::village("limit(I, 0) if hot(I).", 6.0);
    stage.0.program.text.insert_str(0, "program main abstains.");
    crate::states::swell(&mut stage, 2.0, 1.0);
    let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
    let values = Vec::from_iter(outcome.record.plant.writes["limit"]["f1i1"].iter().map(|it| it.value.to_f64()));
    assert!(values.contains(&0.0) && values.iter().all(|it| [0.0, 1.0].contains(it)), "{values:?}");
}

/// With no cap each inverter is a scope, so the old plan lacks no gateway and the new one does.
#[test]
fn a_cap_that_is_put_is_in_force_within_two_seconds_though_a_gateway_is_dark() {
    let mut stage = Stage::village("curtail-tolerant", 7.0).attached(poletop_language::Attachment::Standard);
    stage.0.beside = vec![team("cap")];
    let stage = crate::field::with_fault(stage, 0.5, crate::stage::CUT, 6.5).ask(2.0, put("cap", &[("kw", "0")]));
    let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
    let capped = outcome.writes("limit", "f3i0").find(|it| it.source == Source::Rule && it.value < kw(0.5));
    let took = outcome.seconds(capped.unwrap().at) - 2.0;
    assert!(took < 2.0, "it took {took} s");
}
