//! A parent with many children gets few frames from each, and its feeder still fails over before any lease ends.

use poletop_lakeshore::Size;
use poletop_plan::Slice;
use poletop_record::Report;
use poletop_scenario::{Fault, Roster};

use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, SILENCE, Stage, example, named};

/// Its largest feeder has over forty poles.
fn crowded(length: f64) -> Stage {
    let size = Size { controllers: 100, inverters: None, feeders: None, largest: None };
    Stage::on(poletop_lakeshore::generate(size, 1).unwrap(), example("curtail"), length)
}

fn children(slice: &Slice) -> usize {
    slice.parts.iter().map(|part| part.children.len()).sum()
}

#[test]
fn a_crowded_parent_gets_fewer_frames_than_one_a_tick() {
    let stage = crowded(4.0);
    let most_children = stage.slices().iter().map(children).max().unwrap();
    let Outcome { record, verdict, .. } = stage.play();
    let frames = Report::new(&record, verdict.violations, verdict.checked).controller.frames_in_per_s.max.unwrap();
    assert!(frames < 4.7 * most_children as f64, "{frames} frames a second from {most_children} children");
}

fn a_child_and_then_the_parent_meet(fault: Fault) -> Stage {
    let stage = crowded(13.0);
    let (slices, roster) = (stage.slices(), Roster::of(&stage.0.grid));
    let head = slices.iter().max_by_key(|slice| children(slice)).unwrap();
    let child = head.parts.iter().max_by_key(|part| part.children.len()).unwrap().children[0].site;
    let [head, child] = [head.label.site, child].map(|site| crate::stage::name_of(&roster, site.home()));
    stage.fault(2.0, fault, named(&[child]), 2.0).fault(8.0, fault, named(&[head]), 2.0)
}

#[test]
fn a_crowded_feeder_has_time_to_take_over_the_parent_or_a_child() {
    for fault in [KILL, SILENCE, Fault::Pause] {
        a_child_and_then_the_parent_meet(fault).play().assert_no_failsafe();
    }
}

/// Its gateways still hear it, and each of its stale moves puts the standbys' answers out of order.
#[test]
fn known_issue_a_crowded_feeder_has_time_to_take_over_from_a_pole_that_is_cut_off() {
    let failsafes = |stage: Stage| stage.play().failsafes().len() as f64;
    let draws = a_child_and_then_the_parent_meet(CUT).draws(24);
    poletop_known::Issue { measure: "fail-safes", right: 0.0, worst: 6.0 }.is_on_average(1, draws, failsafes);
}
