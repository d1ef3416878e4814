//! While there is a leader, a saved change is in force within 5 s at every device that it can reach, if only as its fail-safe.

use poletop_language::Grid;
use poletop_record::Source;
use poletop_scenario::{Fault, ProgramText, Request};

use crate::field::with_fault;
use crate::half_delivered::{counting, counting_village};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named, seconds};

/// Each value is 1 more than the highest `mark`, and each fail-safe is minus that. Only `limit` reads beyond its own bus, and
/// it reads the buses that `read` allows.
fn marked(read: &str) -> ProgramText {
    let text = format!(
        "table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        fact mark(; n: number) everywhere.
        input voltage(bus; pu: number) at bus.
        output limit(inverter; n: number) at inverter.
        output flag(inverter; n: number) at inverter hold.
        code(I, N + 1) if inverter(I, _), mark(N).
        code(I, 1) if inverter(I, _), not mark(_).
        failsafe limit(I, -N) if code(I, N).
        peak(F, max V) if voltage(B, V), bus(B, F, _){read}.
        limit(I, N) if code(I, N), inverter(I, B), bus(B, F, _), peak(F, V), V < 2.
        flag(I, N) if code(I, N), inverter(I, B), voltage(B, _)."
    );
    ProgramText { name: "marked.rules".into(), text }
}

/// The bus f1b5 has no inverter, so its gateway is needed only if its voltage is read.
fn village(read: &str) -> Stage {
    let mut grid = Stage::village("probe", 0.0).0.grid;
    let inverters = grid.sheets["inverter"].text().replace(",f1b5,", ",f1b6,");
    grid.sheets.extend(Grid::parse([("inverter".to_owned(), inverters)]).unwrap().sheets);
    Stage::on(grid, marked(read), 12.0)
}

fn put_mark(stage: Stage, at: f64, mark: u32) -> Stage {
    stage.ask(at, Request::Put { relation: "mark".into(), row: [("n".into(), mark.to_string())].into() })
}

/// What an output had 5 s after this request was answered.
fn in_force(outcome: &Outcome, request: usize, output: &str, inverter: &str) -> (f64, Source) {
    let deadline = outcome.seconds(outcome.record.operator[request].answered) + 5.0;
    let writes = &outcome.record.plant.writes[output][inverter];
    let last = writes.iter().rfind(|write| outcome.seconds(write.at) <= deadline).unwrap();
    (last.value.to_f64(), last.source)
}

#[test]
fn a_change_that_needs_a_gateway_which_is_not_running_is_in_force_and_so_is_each_later_one() {
    for fault in [KILL, Fault::Pause, CUT] {
        let stage = with_fault(village(", B != \"f1b5\""), 0.5, fault, 11.5).deploy(1.0, marked(""));
        let outcome = (1..=6).fold(stage, |stage, mark| put_mark(stage, 1.0 + 0.7 * f64::from(mark), mark)).play();
        outcome.assert_all_saved();
        for inverter in outcome.inverters("feeder", "f1") {
            for mark in 0..=6 {
                let (limit, _) = in_force(&outcome, mark + 1, "limit", inverter);
                let (flag, _) = in_force(&outcome, mark + 1, "flag", inverter);
                assert!(limit.min(-flag) < -(mark as f64) && limit < 0.0, "{fault:?}: {inverter} had {limit}, {flag}");
            }
        }
    }
}

/// The site's poles miss the save. They then stay out of touch, so that nobody can tell whether they have the plan.
#[test]
fn a_site_that_lacks_a_change_and_then_dies_holds_up_no_other() {
    let stage = put_mark(village(""), 2.0, 1);
    let hosts = stage.hosts("p3");
    let outcome = stage.fault(2.0, CUT, named(&hosts), 0.5).fault(2.9, KILL, named(&hosts), 9.0).play();
    let lost = outcome.inverters("controller", "p3");
    for inverter in outcome.inverters("feeder", "f1").into_iter().filter(|it| !lost.contains(it)) {
        assert_eq!(in_force(&outcome, 1, "limit", inverter).0, -2.0, "{inverter}");
        assert_eq!(in_force(&outcome, 1, "flag", inverter), (2.0, Source::Rule), "{inverter}");
    }
}

/// The poles of the second area are dead, so each change waits to begin. Its plan then waits for the dead gateway.
#[test]
fn changes_that_wait_for_a_dead_site_and_then_for_a_dead_gateway_cost_the_others_no_failsafe() {
    let stage = with_fault(counting_village(10.0), 0.0, KILL, 10.0).fault(0.0, KILL, named(&["p7", "p8"]), 10.0);
    let outcome = stage.deploy(4.0, counting(1_000)).deploy(4.05, counting(2_000)).play();
    let dead = outcome.inverters("id", "f1b5");
    for inverter in outcome.inverters("feeder", "f1").into_iter().filter(|it| !dead.contains(it)) {
        let mut writes = outcome.writes("edition", inverter).filter(|it| outcome.seconds(it.at) > 4.0);
        assert_eq!(writes.find(|write| write.source != Source::Rule), None, "{inverter}");
    }
}

/// Each fact is a plan, which runs beside the last for a while. The boards have time to spare for one, but not for a stream of them.
#[test]
fn a_stream_of_facts_costs_no_failsafe_on_boards_with_little_time_to_spare() {
    let failsafes = |facts: u32| {
        let mut stage = village("");
        (stage.0.length, stage.0.board_cores) = (seconds(20.0), 0.004);
        let stage = (1..=facts).fold(stage, |stage, mark| put_mark(stage, 3.0 + 0.45 * f64::from(mark), mark));
        stage
            .draws(3)
            .map(|stage| {
                let record = crate::outcome::simulate(&stage.0, Default::default()).unwrap();
                let writes = record.plant.writes["limit"].values().flatten();
                writes
                    .filter(|write| {
                        write.at.seconds() > record.run.zero.seconds() + 3.0 && write.source != Source::Rule
                    })
                    .count()
            })
            .sum::<usize>()
    };
    assert_eq!(failsafes(1), 0, "even one fact is too much");
    assert_eq!(failsafes(31), 0);
}
