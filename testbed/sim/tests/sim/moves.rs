//! Grid models that give a device to another gateway, or a gateway to another area.

use poletop_language::{Grid, Sheet};
use poletop_record::{Source, Write};
use poletop_scenario::{Disk, Fault, ProgramText, Request, Who};

use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named};

pub fn edited(grid: &Grid, table: &str, old: &str, new: &str) -> Grid {
    let (text, mut grid) = (grid.sheets[table].text().replace(old, new), grid.clone());
    grid.sheets.insert(table.to_owned(), Sheet::parse(format!("{table}.csv"), text).unwrap().into());
    grid
}

pub fn remodel(stage: Stage, at: f64, grid: Grid) -> Stage {
    let program = stage.0.program.clone();
    stage.ask(at, Request::Deploy { program, grid: Some(grid), leave: Default::default() })
}

/// At second 2 the inverter f1i1 goes from the bus f1b5, whose gateway `with_fault` befalls, to f1b9.
fn moving_an_inverter(length: f64) -> Stage {
    let stage = Stage::village("probe", length);
    let moved = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "f1i1,f1b9,");
    remodel(stage, 2.0, moved)
}

/// When f1i1 was first written under the new model.
fn handed_over(outcome: &Outcome) -> f64 {
    let is_new = |write: &&Write| write.revision.0 > 1 && write.source != Source::Lapse;
    outcome.seconds(outcome.writes("edition", "f1i1").find(is_new).unwrap().at)
}

/// Only its permit then tells the gateway of the device.
#[test]
fn a_device_that_is_removed_while_its_gateway_loses_its_disk_is_failed_safe_at_once() {
    let mut stage = Stage::village("curtail", 24.0).attached(poletop_language::Attachment::Standard);
    stage.0.program.text += "lease 20 s.";
    let grid = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "new,f1b5,");
    let wipe = poletop_scenario::Fault::Kill { disk: poletop_scenario::Disk::Empty };
    let stage = remodel(crate::field::with_fault(stage, 1.0, wipe, 2.0), 1.5, grid);
    let outcome = Outcome::unchecked(crate::outcome::simulate(&stage.0, Default::default()).unwrap());
    let lapse = outcome.writes("limit", "f1i1").find(|it| it.source == poletop_record::Source::Lapse).unwrap();
    assert!(outcome.seconds(lapse.at) <= 8.0, "{lapse:?}");
}

#[test]
fn a_moved_device_is_handed_over_within_two_seconds_and_its_versions_rise() {
    assert!(handed_over(&moving_an_inverter(4.0).play()) < 4.0);
}

#[test]
fn a_moved_device_waits_for_an_old_gateway_that_is_away() {
    for fault in [CUT, Fault::Pause, KILL] {
        let outcome = with_fault(moving_an_inverter(9.0), 1.9, fault, 6.0).play();
        assert!(handed_over(&outcome) > 7.9, "{fault:?}");
    }
}

/// How many fail-safes come out of order, if the old gateway restarts after the move and is cut off.
fn late_failsafes_after_a_move(disk: Disk) -> u64 {
    let stage = with_fault(moving_an_inverter(10.0), 5.0, Fault::Kill { disk }, 0.5);
    with_fault(stage, 5.0, CUT, 4.0).play().verdict.late_failsafes
}

#[test]
fn an_old_gateway_that_restarts_alone_writes_nothing_to_a_device_that_has_moved() {
    assert_eq!([Disk::Keep, Disk::Empty].map(late_failsafes_after_a_move), [0, 0]);
}

#[test]
fn known_issue_e10_no_failsafe_comes_out_of_order_from_an_old_disk() {
    poletop_known::Issue { measure: "writes after the new gateway", right: 0.0, worst: 6.0 }
        .is(late_failsafes_after_a_move(Disk::Old) as f64);
}

/// The poles that host its site are restored from before the move, and it reaches only those. See E10 in the journal.
#[test]
fn an_old_gateway_with_an_empty_disk_writes_nothing_among_hosts_that_are_restored_from_before_a_move() {
    let stage = moving_an_inverter(10.0);
    let (poles, others): (Vec<_>, Vec<_>) = stage.hosts("p2").into_iter().partition(|host| host.starts_with('p'));
    assert!(poles.len() >= 2, "{poles:?}, {others:?}");
    let stage =
        stage.fault(5.0, Fault::Kill { disk: Disk::Old }, named(&poles), 0.5).fault(5.0, CUT, named(&poles), 4.0);
    let stage = stage.fault(5.0, KILL, Who::Keepers, 4.0);
    let outcome = with_fault(stage, 5.0, Fault::Kill { disk: Disk::Empty }, 0.5).play();
    assert_eq!(outcome.verdict.late_failsafes, 0);
}

#[test]
fn a_device_is_moved_on_removed_and_put_back_while_its_first_gateway_is_paused() {
    let stage = moving_an_inverter(9.0);
    let first = stage.0.grid.clone();
    let stage = remodel(stage, 3.0, edited(&first, "inverter", "f1i1,f1b5,5\n", ""));
    with_fault(remodel(stage, 4.0, first), 1.9, Fault::Pause, 4.0).play();
}

#[test]
fn a_bus_that_is_given_to_a_controller_of_another_area_is_served_there() {
    let stage = Stage::village("probe", 4.0);
    let moved = edited(&stage.0.grid, "bus", "f1b5,f1,p2,", "f1b5,f1,p7,");
    let outcome = remodel(stage, 2.0, moved).play();
    assert_eq!(outcome.writers("f1i1").last(), Some(&"p7"));
}

/// The second deploy runs on the first grid model, so the plant must have wired the meter of f1b5 as that says.
#[test]
fn a_bus_stays_with_its_gateway_if_the_deploy_that_moves_it_is_refused() {
    let mut stage = Stage::village("curtail", 3.0);
    let text = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
        output limit(inverter; kw: number) at inverter. failsafe limit(I, 0) if inverter(I, _).
        limit(I, 1) if inverter(I, _).";
    let reading = std::mem::replace(&mut stage.0.program, ProgramText { name: "one.rules".into(), text: text.into() });
    let with_column = edited(&edited(&stage.0.grid, "bus", "\n", ",\n"), "bus", "kvar,\n", "kvar,gateway\n");
    let grid = Some(edited(&with_column, "bus", "f1b5,f1,p2,8,2,", "f1b5,f1,p2,8,2,spare"));
    let program = ProgramText { name: "bad.rules".into(), text: "nonsense".into() };
    stage.ask(1.0, Request::Deploy { program, grid, leave: Default::default() }).deploy(2.0, reading).play();
}

/// The gateway of f1b5 loses its bus to another, and gets it back under a controller of another area.
#[test]
fn an_idle_gateway_that_is_given_a_bus_of_another_area_finds_its_hosts_in_time() {
    let stage = Stage::village("probe", 14.0);
    let with_column = edited(&edited(&stage.0.grid, "bus", "\n", ",\n"), "bus", "kvar,\n", "kvar,gateway\n");
    let away = edited(&with_column, "bus", "f1b5,f1,p2,8,2,", "f1b5,f1,p2,8,2,spare");
    let back = edited(&with_column, "bus", "f1b5,f1,p2,", "f1b5,f1,p7,");
    remodel(remodel(stage, 1.0, away), 11.0, back).play();
}

#[test]
fn it_does_so_at_any_time_between_its_searches_and_under_a_new_leader() {
    for at in [9.0, 15.0, 20.0, 27.0] {
        let stage = Stage::village("probe", at + 3.0).fault(5.0, KILL, Who::Leader, at - 3.0);
        let with_column = edited(&edited(&stage.0.grid, "bus", "\n", ",\n"), "bus", "kvar,\n", "kvar,gateway\n");
        let away = edited(&with_column, "bus", "f1b5,f1,p2,8,2,", "f1b5,f1,p2,8,2,spare");
        let back = edited(&with_column, "bus", "f1b5,f1,p2,", "f1b5,f1,p7,");
        let outcome = remodel(remodel(stage, 1.0, away), at, back).play();
        let served = outcome.spells("f1i1").into_iter().find(|(host, _)| *host == "p7").unwrap().1;
        assert!(served < at + 3.0, "{served}, after a deploy at {at}");
    }
}

/// Its own depots are among the keepers. Either all of those restart, or all the others.
#[test]
fn it_does_so_when_the_keepers_have_restarted_since_its_last_search() {
    for restarted in [&["s1a", "s1b", "s2a", "s2b", "s3a", "s3b"][..], &["s2a", "s2b", "s3a", "s3b"]] {
        let restart = |stage: Stage, (at, name): (u32, &&str)| stage.fault(at.into(), KILL, named(&[name]), 0.2);
        let stage = (6..).zip(restarted).fold(Stage::village("probe", 18.0), restart);
        let with_column = edited(&edited(&stage.0.grid, "bus", "\n", ",\n"), "bus", "kvar,\n", "kvar,gateway\n");
        let away = edited(&with_column, "bus", "f1b5,f1,p2,8,2,", "f1b5,f1,p2,8,2,spare");
        let back = edited(&with_column, "bus", "f1b5,f1,p2,", "f1b5,f1,p7,");
        let outcome = remodel(remodel(stage, 1.0, away), 15.0, back).play();
        let served = outcome.spells("f1i1").into_iter().find(|(host, _)| *host == "p7").unwrap().1;
        assert!(served < 18.0, "{served}, with {restarted:?} restarted");
    }
}

/// The poles compute something of their own, and so add what they lack to what their parent does.
#[test]
fn a_bus_that_is_given_to_a_pole_with_a_dead_gateway_does_not_fail_safe() {
    let mut stage = Stage::village("probe", 14.0);
    stage.0.program.text = "
        table feeder(id; controller) at controller.
        table bus(id; feeder, controller) at controller.
        table inverter(id; bus) at bus.
        input stamp(inverter; at_s: number) at inverter optional.
        input voltage(bus; pu: number) at bus.
        output seen(inverter; n: number) at inverter.
        failsafe seen(I, -1) if inverter(I, _).
        total(count) if stamp(_, _).
        seen(I, N + floor(V / 9)) if total(N), voltage(B, V), inverter(I, B)."
        .into();
    let moved = edited(&stage.0.grid, "bus", "f1b9,f1,p3,", "f1b9,f1,p2,");
    let Stage(scenario) = with_fault(remodel(stage, 6.0, moved), 1.0, KILL, 20.0);
    let outcome = Outcome::with_nothing_to_converge(&scenario, Default::default());
    for inverter in outcome.inverters("id", "f1b9") {
        let mut writes = outcome.writes("seen", inverter).filter(|write| outcome.seconds(write.at) > 6.0);
        assert_eq!(writes.find(|write| write.source != Source::Rule), None);
        assert_eq!(outcome.writes("seen", inverter).last().unwrap().revision.0, 2);
    }
}

#[test]
fn a_moved_device_does_not_wait_for_the_beat_of_a_long_lease() {
    let mut stage = Stage::village("curtail", 18.0);
    (stage.0.sun, stage.0.program.text) = (0.0, format!("lease 30 s.\n{}", stage.0.program.text));
    let moved = edited(&stage.0.grid, "inverter", "f1i1,f1b5,", "f1i1,f1b9,");
    let record = crate::outcome::simulate(&remodel(stage, 4.0, moved).0, Default::default()).unwrap();
    let outcome = Outcome::unchecked(record);
    assert!(outcome.verdict.promises_kept(), "{}", outcome.verdict);
    let served = outcome.writes("limit", "f1i1").find(|write| write.revision.0 > 1 && write.source == Source::Rule);
    assert!(served.is_some_and(|write| outcome.seconds(write.at) < 9.0), "{served:?}");
}
