//! Every keeper dies while facts and schedules are being saved. Control must go on under some state that was saved.

use poletop_language::Attachment;
use poletop_scenario::{Request, Who};
use rayon::prelude::*;

use crate::outcome::Outcome;
use crate::stage::{KILL, Stage};

/// From second 3, saves a fact for each `f` and a schedule for each `s`, until the keepers die. Every row rises at second 9, which
/// no gateway follows under a plan whose own rows it lacks.
fn amid_saves(saves: &str, gap: f64, death: f64, lease: f64) -> Stage {
    let length = 10.0 + lease;
    let mut stage = Stage::with_envelopes(length).schedule(0.5, &[(0, 11, "2"), (11, 59, "2.5")]);
    stage.0.program.text += &format!(
        "table feeder(id; controller) at controller.
        fact level(feeder; kw: number) at feeder.
        input voltage(bus; pu: number) at bus optional.
        limit(I, Kw) if inverter(I, _, _), level(_, Kw).
        limit(I, 99 * V) if inverter(I, B, _), voltage(B, V).
        lease {lease} s."
    );
    let times = (0..).map(|nth| (nth, 3.0 + gap * f64::from(nth))).take_while(|&(_, at)| at <= death);
    for ((nth, at), save) in times.zip(saves.chars()) {
        let row = [("feeder".into(), "f1".into()), ("kw".into(), format!("{}", 50 + nth))].into();
        stage = match save {
            's' => stage.schedule(at, &[(0, 11, &format!("2.{nth:02}")), (11, 59, &format!("{}", 3 + nth))]),
            _ => stage.ask(at, Request::Put { relation: "level".into(), row }),
        };
    }
    stage.attached(Attachment::Standard).fault(death, KILL, Who::Keepers, length - death)
}

fn play(stage: Stage) -> Outcome {
    Outcome::with_nothing_to_converge(&stage.0, Default::default())
}

/// Its rows have come, and so have later ones. Those go with a plan that never begins.
#[test]
fn a_plan_does_not_wait_for_rows_that_were_saved_after_it() {
    [4.4, 4.8].into_par_iter().for_each(|death| play(amid_saves("ffsfs", 0.15, death, 2.0)).assert_no_failsafe());
}

#[test]
fn rows_whose_plan_is_still_queued_do_not_replace_those_of_the_plan_before() {
    play(amid_saves("ffsfs", 0.01, 4.8, 2.0)).assert_no_failsafe();
}

/// Its rows go out as it is delivered, and are slower. The keepers die once it has begun, and before any other board has them.
#[test]
fn known_issue_a_plan_that_begins_just_ahead_of_its_rows_outlasts_the_keepers() {
    let stories = [5.4, 5.5].into_iter().cycle().zip(1..20).map(|(death, seed)| {
        Stage(poletop_scenario::Scenario { seed, ..amid_saves(&"fs".repeat(9), 0.01, death, 2.0).0 })
    });
    let issue = poletop_known::Issue { measure: "inverters in fail-safe", right: 0.0, worst: 113.0 };
    issue.is_on_average(2, stories, |stage| play(stage).failsafes().len() as f64);
}

/// Its frames are so far apart that each would look like a return from an outage.
#[test]
fn no_host_drops_a_calm_gateways_frames_for_want_of_rows_that_it_cannot_follow_yet() {
    play(amid_saves("ffs", 0.04, 3.6, 10.0)).assert_no_failsafe();
}
