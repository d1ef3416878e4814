//! New programs, facts and grid models roll out with no fail-safe and no double actuation.

use poletop_language::Grid;
use poletop_record::{Answer, Source};
use poletop_scenario::{Disk, Fault, Happening, PlantEvent, ProgramText, Request};

use crate::outcome::Outcome;
use crate::stage::{KILL, SILENCE, Stage, example, named, second_probe, seconds};

/// Deploys the grid model with one piece of one sheet's text replaced.
fn remodel(stage: Stage, sheet: &str, from: &str, to: &str) -> Stage {
    let (mut grid, program) = (stage.0.grid.clone(), stage.0.program.clone());
    assert!(grid.sheets[sheet].text().contains(from));
    let text = grid.sheets[sheet].text().replacen(from, to, 1);
    grid.sheets.extend(Grid::parse([(sheet.to_owned(), text)]).unwrap().sheets);
    stage.ask(2.0, Request::Deploy { program, grid: Some(grid), leave: Default::default() })
}

#[test]
fn deploys_in_quick_succession_cause_no_fail_safe() {
    let edition = |turn: u32| if turn.is_multiple_of(2) { second_probe() } else { example("probe") };
    let deploy = |stage: Stage, turn| stage.deploy(1.0 + 0.15 * f64::from(turn * turn), edition(turn));
    let outcome = (0..6).fold(Stage::village("probe", 8.0), deploy).play();
    outcome.assert_all_saved();
    outcome.assert_no_failsafe();
}

#[test]
fn a_fact_causes_no_fail_safe_and_reaches_only_the_feeder_that_uses_it() {
    let outcome = Stage::village("curtail", 6.0).put_ceiling(2.0, 1.035).play();
    outcome.assert_no_failsafe();
    let revision = |inverter| outcome.record.plant.writes["limit"][inverter].last().unwrap().revision.0;
    assert!(outcome.inverters("feeder", "f1").into_iter().any(|inverter| revision(inverter) == 2));
    assert!(outcome.inverters("feeder", "f2").into_iter().all(|inverter| revision(inverter) == 1));
}

#[test]
fn a_bad_program_is_refused_and_the_running_one_is_untouched() {
    let bad = ProgramText { name: "bad.rules".into(), text: "limit(I, 0) if nothing(I).".into() };
    let outcome = Stage::village("probe", 4.0).deploy(1.0, bad).play();
    assert_eq!(outcome.record.operator[1].answer, Answer::Refused);
    outcome.assert_no_failsafe();
}

#[test]
fn a_site_that_is_away_does_not_hold_up_a_deploy() {
    let stage = Stage::village("probe", 16.0).fault(1.0, SILENCE, named(&["p3"]), 8.0);
    let outcome =
        stage.fault(2.0, Fault::Kill { disk: Disk::Old }, named(&["p7"]), 3.0).deploy(3.0, second_probe()).play();
    outcome.assert_no_failsafe();
    for inverter in outcome.record.plant.writes["edition"].keys() {
        let switched = outcome.writes("edition", inverter).find(|write| write.revision.0 == 2).unwrap();
        assert!(outcome.seconds(switched.at) < 9.0, "{inverter}");
    }
}

#[test]
fn an_inverter_is_added() {
    let outcome = remodel(Stage::village("probe", 6.0), "inverter", "f1i0,", "new,f1b5,5\nf1i0,").play();
    outcome.assert_no_failsafe();
    assert!(outcome.writes("drift", "new").any(|write| write.source == Source::Rule));
}

#[test]
fn reactions_are_timed_by_the_grid_model_in_force() {
    let mut stage = remodel(Stage::village("curtail", 12.0), "inverter", "f1i0,", "new,");
    stage.0.sun = 0.3;
    for at in [0.5, 9.0] {
        let (buses, period, lasting) = (vec!["f1b5".to_owned()], seconds(1.0), Some(seconds(0.3)));
        let over = PlantEvent::Oscillate { buses, centre_pu: 1.051, amplitude_pu: 0.0, period, lasting };
        stage.0.add(seconds(at), Happening::Plant(over));
    }
    // First `new` is wired but in no model yet, and then `f1i0` is retired.
    let episodes = stage.play().record.plant.episodes;
    assert_eq!(Vec::from_iter(episodes.iter().map(|it| (it.end.is_some(), it.not_in_model))), [(true, 1); 2]);
}

fn retire_f1i1() -> Stage {
    let stage = Stage::village("probe", 8.0);
    let row = stage.0.grid.sheets["inverter"].text().lines().find(|row| row.starts_with("f1i1,")).unwrap().to_owned();
    remodel(stage, "inverter", &format!("{row}\n"), "")
}

#[test]
fn a_root_or_a_leaf_that_fails_just_after_a_deploy_disturbs_no_inverter_that_stays() {
    for site in ["p3", "p4"] {
        let outcome = retire_f1i1().fault(2.6, KILL, named(&[site]), 4.0).play();
        assert!(outcome.failsafes().iter().all(|(device, _)| *device == "f1i1"), "{site}: {:?}", outcome.failsafes());
        for inverter in outcome.inverters("feeder", "f1") {
            assert!(outcome.slowest_reaction(inverter, 0.0..) < 1.0, "{site}: {inverter}");
        }
    }
}

#[test]
fn a_retired_inverter_whose_plan_has_died_is_given_its_fail_safe() {
    let mut slow_saves = 0;
    for stage in retire_f1i1().draws(8) {
        let hosts = stage.hosts("p3");
        let outcome = stage.fault(2.6, KILL, named(&hosts), 4.0).play();
        // A deploy that is not saved before those die has its time from when it is.
        let late = Some(outcome.seconds(outcome.record.operator[1].answered)).filter(|&saved| saved > 2.6);
        slow_saves += usize::from(late.is_some());
        let last = outcome.writes("oldest", "f1i1").find(|write| write.source != Source::Rule).unwrap();
        assert!(last.value.to_f64() == -1.0 && outcome.seconds(last.at) < late.unwrap_or(2.6) + 1.0, "{last:?}");
    }
    assert!(slow_saves <= 2, "{slow_saves} of 8 deploys took over 0.6 s to save");
}

#[test]
fn a_bus_moves_to_another_controller() {
    let outcome = remodel(Stage::village("probe", 8.0), "bus", "f1b5,f1,p2", "f1b5,f1,p5").play();
    outcome.assert_undisturbed();
    assert_it_moves_from_p2_to_p5_for_good(&outcome);
}

/// A twin of either site answers first whenever a packet is lost.
#[track_caller]
fn assert_it_moves_from_p2_to_p5_for_good(outcome: &Outcome) {
    let spells = outcome.spells("f1i1");
    let moved = outcome.seconds(outcome.writes("oldest", "f1i1").find(|write| write.revision.0 > 1).unwrap().at);
    assert!(spells.iter().rfind(|spell| spell.0 == "p2").is_some_and(|&(_, at)| at < moved), "{spells:?}");
    assert!(spells.iter().any(|&(host, at)| host == "p5" && at < 5.9), "{spells:?}");
    assert!(outcome.share_of("f1i1", "p5", 5.9) > 0.7, "{spells:?}");
}

#[test]
fn a_bus_moves_to_another_controller_while_its_old_one_is_paused() {
    let stage = remodel(Stage::village("probe", 12.0), "bus", "f1b5,f1,p2", "f1b5,f1,p5");
    let outcome = stage.fault(1.9, Fault::Pause, named(&["p2"]), 4.0).play();
    assert_it_moves_from_p2_to_p5_for_good(&outcome);
}

#[test]
fn a_site_that_has_restarted_does_not_take_back_a_bus_that_has_left_it() {
    let mut stage = Stage::village("curtail", 24.0);
    let (mut grid, program) = (stage.0.grid.clone(), stage.0.program.clone());
    for (at, moves) in [
        (8.0, [("f1b5,f1,p2", "f1b5,f1,p5"), ("f1b17,f1,p5", "f1b17,f1,p1")]),
        (10.5, [("f1b6,f1,p2", "f1b6,f1,p1"), ("f1b3,f1,p1", "f1b3,f1,p2")]),
    ] {
        let text = moves.iter().fold(grid.sheets["bus"].text().to_owned(), |text, (from, to)| {
            assert!(text.contains(from));
            text.replacen(from, to, 1)
        });
        grid.sheets.extend(Grid::parse([("bus".to_owned(), text)]).unwrap().sheets);
        stage = stage
            .ask(at, Request::Deploy { program: program.clone(), grid: Some(grid.clone()), leave: Default::default() });
    }
    stage.fault(1.0, Fault::Kill { disk: Disk::Keep }, named(&["p2"]), 1.0).play().assert_no_failsafe();
}

#[test]
fn a_retired_inverter_is_let_go_within_four_seconds_of_the_save() {
    let outcome = retire_f1i1().play();
    let saved = outcome.record.operator[1].answered;
    let let_go = outcome.writes("oldest", "f1i1").find(|write| write.source != Source::Rule).unwrap();
    assert!(outcome.seconds(let_go.at) - outcome.seconds(saved) < 4.0, "{let_go:?}");
}

#[test]
fn a_takeover_does_not_keep_a_dropped_output_any_longer() {
    let mut program = example("probe");
    program.text = Vec::from_iter(program.text.lines().filter(|line| !line.contains("oldest("))).join("\n");
    let outcome = Stage::village("probe", 8.0).deploy(2.0, program).fault(4.2, KILL, named(&["p2"]), 3.0).play();
    outcome.assert_all_saved();
    let saved = outcome.record.operator[1].answered;
    let last = outcome.writes("oldest", "f1i1").filter(|write| write.source == Source::Rule).last().unwrap();
    assert!(outcome.seconds(last.at) - outcome.seconds(saved) < 4.0, "{last:?}");
}

#[test]
fn an_output_that_a_deploy_leaves_at_a_value_is_set_to_it_and_never_lapses() {
    let text = "table bus(id; controller) at controller. table inverter(id; bus) at bus.".to_owned();
    let (program, leave) = (ProgramText { name: "none.rules".into(), text }, [("limit".into(), "2.5".into())].into());
    let outcome = Stage::village("curtail", 8.0).ask(2.0, Request::Deploy { program, grid: None, leave }).play();
    for writes in outcome.record.plant.writes["limit"].values() {
        let last = writes.last().unwrap();
        assert_eq!((last.value.to_f64(), last.source), (2.5, poletop_record::Source::Rule));
    }
}
