//! Programs that drive the plant, judged from the devices alone.

use std::collections::BTreeSet;
use std::fs;

use poletop_language::Number;
use poletop_plan::NodeId;
use poletop_record::{Answer, FaultKind, Record, Source, Write};

use crate::trial::{STANDARD_LINKS, Trial, held, repository, second};

#[test]
fn a_step_in_sun_is_cleared_by_cuts_in_proportion_to_output() {
    let rest = format!(
        r#"seconds = 12
        sun = 0.3
        {STANDARD_LINKS}
        event = [
            {{ at = 1, do = "sun", to = 1.0 }},
            # Then f1 is held over its limit with its outputs frozen, so that each limit can be set beside its output.
            {{ at = 7, do = "oscillate", buses = ["f1b1"], centre_pu = 1.06 }},
            {{ at = 7.5, do = "freeze" }},
        ]"#
    );
    let trial = Trial::village("curtail.rules", &rest);
    let record = trial.run();

    let peak = |from, to| {
        let buses = record.plant.readings["voltage"].devices.values();
        let samples = buses.flat_map(|bus| bus.since(second(&record, from))).filter(|at| at.at < second(&record, to));
        samples.map(|sample| sample.values[0].to_f64()).fold(0.0, f64::max)
    };
    assert!(peak(0.0, 1.0) < 1.05 && peak(1.0, 3.0) > 1.05, "the sun took no feeder over its limit");
    assert!((1.04..=1.05).contains(&peak(5.0, 7.0)), "it should sit just under the limit, not at {}", peak(5.0, 7.0));
    assert!(trial.figure("/reaction_ms/healthy/count") >= 2.0);
    assert_eq!(trial.figure("/reaction_ms/healthy/unanswered"), 0.0);

    let on_f1 = held(&record, record.run.end).into_iter().filter(|((_, inverter), _)| inverter.starts_with("f1i"));
    let shares_kept: Vec<f64> = Vec::from_iter(on_f1.map(|((_, inverter), write)| {
        let output = record.plant.readings["power"].devices[inverter].latest(record.run.end).unwrap().values[0];
        write.value.to_f64() / output.to_f64()
    }));
    assert!(shares_kept.len() > 20 && (0.05..0.95).contains(&shares_kept[0]), "{shares_kept:?}");
    assert!(shares_kept.iter().all(|share| (share - shares_kept[0]).abs() < 1e-4), "{shares_kept:?}");
}

fn computed<'a>(record: &'a Record, output: &str) -> impl Iterator<Item = &'a Write> {
    let writes = record.plant.writes[output].values().flatten();
    writes.filter(|write| write.source == Source::Rule)
}

#[test]
fn the_probe_finds_no_mixed_or_old_readings_through_a_deploy() {
    let rest = format!(
        "seconds = 8\n{STANDARD_LINKS}\nevent = [{{ at = 3, do = \"deploy\", program = \"second.rules\", grid = \"grid\" }}]"
    );
    let trial = Trial::village("probe.rules", &rest);
    std::os::unix::fs::symlink(repository("examples/grids/village"), trial.path("grid")).unwrap();
    let first = fs::read_to_string(repository("examples/programs/probe.rules")).unwrap();
    let edition_2 = first.replace("T + 1.", "T + 2.").replace("M + 10)", "M + 20)").replace("M + 100 ", "M + 200 ");
    fs::write(trial.path("second.rules"), edition_2).unwrap();
    let record = trial.run();

    assert!(computed(&record, "drift").all(|write| write.value == Number::ZERO));
    assert!(computed(&record, "oldest").count() > 1_000);
    assert!(computed(&record, "oldest").all(|write| write.at.seconds() - write.value.to_f64() <= 2.0));
    let editions: BTreeSet<_> = computed(&record, "edition").map(|write| write.value.to_f64() as i64).collect();
    assert_eq!(editions, [111, 222].into());
    let at_end = held(&record, record.run.end);
    assert!(at_end.iter().all(|((output, _), write)| *output != "edition" || write.value.to_f64() == 222.0));
    assert_eq!(trial.figure("/failsafe_inverter_s"), 0.0);
}

#[test]
fn every_kind_of_fault_is_carried_out_and_survived() {
    let rest = format!(
        r#"seconds = 18
        sun = 1.0
        {STANDARD_LINKS}
        devices = {{ noise_kw = 0.01 }}
        event = [
            {{ at = 0.5, do = "put", relation = "ceiling", row = {{ feeder = "f1", pu = 1.045 }} }},
            {{ at = 0.5, do = "put", relation = "ceiling", row = {{ feeder = "nowhere", pu = 1.0 }} }},
            {{ at = 1, do = "clock", controllers = "all", offset = -600 }},
            {{ at = 2, do = "kill", controllers = "leader", for = 3, disk = "old" }},
            {{ at = 2, do = "kill", controllers = ["p1"], for = 3, disk = "empty" }},
            {{ at = 2, do = "kill", controllers = ["p2"], for = 1, disk = "corrupt" }},
            {{ at = 4, do = "pause", controllers = ["p3"], for = 3 }},
            {{ at = 5, do = "cut", controllers = ["p4"], devices = true, for = 3 }},
            {{ at = 5, do = "links", controllers = ["p5"], loss = 0.3, for = 3 }},
            {{ at = 7, do = "delete", relation = "ceiling", row = {{ feeder = "f1" }} }},
            {{ at = 11, do = "freeze" }},
        ]"#
    );
    let trial = Trial::village("curtail.rules", &rest);
    let record = trial.run();

    let answers: Vec<_> = record.operator.iter().map(|operation| operation.answer).collect();
    assert!(
        matches!(answers[..], [Answer::Saved(_), Answer::Saved(_), Answer::Refused, Answer::Saved(_)]),
        "{answers:?}"
    );
    assert_eq!(record.faults.iter().filter(|fault| fault.kind == FaultKind::Kill).count(), 3);
    let controllers = Vec::from_iter(record.run.roster.0.iter().map(|member| NodeId::of(&member.name)));
    let starts = record.all_traces().filter(|traces| controllers.contains(&traces.controller));
    assert_eq!(starts.count(), 12 + 3, "one for each start");
    for (controller, outages) in record.outages() {
        let (from, to) = (outages[0].0 + std::time::Duration::from_millis(500), outages[0].1);
        let mut its_writes = computed(&record, "limit").filter(|write| write.controller == NodeId::of(controller));
        assert!(!its_writes.any(|write| from < write.at && write.at < to), "{controller} wrote while it was out");
    }
    assert_eq!((trial.figure("/checked/convergence"), trial.figure("/checked/lost_save")), (150.0, 4.0));
    for cost in ["frames_in_per_s", "bytes_per_s", "cpu_share", "rss_mb"] {
        assert!(trial.figure(&format!("/controller/{cost}/median")) > 0.0, "{cost}");
    }
}
