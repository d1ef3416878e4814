//! No deploy loosens a stop that is in force, and no new program has a fail-safe that ignores a fact.

use poletop_keeper::{Answer, Change};

use crate::bench::{Cluster, STANDARD, seconds};
use crate::operator::{delete, deploy, grid, program, put};

fn text(clause: &str, failsafe: i32) -> String {
    format!(
        "table feeder(id; controller) at controller.
        output export(feeder; kw: number) at feeder {clause}.
        failsafe export(F, {failsafe}) if feeder(F, _). export(F, 9) if feeder(F, _)."
    )
}

fn running(text: &str) -> Cluster {
    let mut cluster = Cluster::boot(3, STANDARD, 1);
    cluster.save(Change::deploy(Some(program("first.rules", text)), Some(&grid())));
    cluster
}

fn stop() -> Change {
    Change::Stop { reason: "an order".into() }
}

#[test]
fn a_deploy_or_a_rollback_may_narrow_a_stops_bounds_and_never_widen_or_move_them() {
    let mut cluster = running(&text("", 2));
    cluster.save(stop());
    let held = "table feeder(id; controller) at controller. output export(feeder; kw: number) at feeder hold.";
    for looser in [text("stop 3", 5), text("stop -1", 5), text("stop none", 0), text("", 5), held.into()] {
        cluster.assert_refuses(deploy("next.rules", &looser).shelving(vec!["*".into()]), "a stop holds `export`");
    }
    cluster.save(deploy("next.rules", &text("", 1)));
    cluster.assert_refuses(deploy("next.rules", &text("", 2)), "would move it to 0..2");
    cluster.assert_refuses(Change::rollback(None), "would move it to 0..2");
    cluster.save(deploy("next.rules", &text("stop 1", 1)));
    cluster.assert_refuses(Change::rollback(None), "at 1, and this would move it to 0..1");
    for moved in [text("stop 0", 1), text("stop 2", 5), text("stop none", 0), text("", 0), held.into()] {
        cluster.assert_refuses(deploy("next.rules", &moved).shelving(vec!["*".into()]), "a stop holds `export`");
    }
    cluster.save(Change::lift("stop", false));
    cluster.save(deploy("next.rules", &text("stop none", 0)));
}

#[test]
fn a_stop_that_is_saved_while_a_deploy_compiles_is_not_loosened_by_it() {
    let mut cluster = running(&text("stop 0", 5));
    let leader = cluster.settle(3);
    cluster.compile_time = seconds(3);
    let ticket = cluster.send_as("bob", leader, deploy("next.rules", &text("stop none", 5)));
    cluster.run_for(seconds(1));
    cluster.save(stop());
    cluster.run_for(seconds(10));
    let answer = &cluster.answers[&ticket];
    assert!(matches!(answer, Answer::Refused { reason } if reason.contains("let it go")), "{answer:?}");
}

#[test]
fn a_new_program_whose_failsafe_ignores_a_tag_is_refused_whatever_is_confirmed() {
    let tagged = |take| {
        format!(
            "table feeder(id; controller) at controller. fact tag(feeder) at feeder.
            output limit(feeder; kw: number) at feeder {take}. failsafe limit(F, 1) if feeder(F, _).
            limit(F, 0) if tag(F). limit(F, 9) if feeder(F, _), not tag(F)."
        )
    };
    let mut cluster = running(&tagged("take min"));
    cluster.assert_refuses(deploy("next.rules", &tagged("")).shelving(vec!["*".into()]), "take min");
    cluster.assert_refuses(Change::Shadow { program: program("next.rules", &tagged("")) }, "would ignore `tag`");
    let heeded = "failsafe limit(F, 0) if tag(F). failsafe limit(F, 1) if feeder(F, _), not tag(F).";
    cluster.save(deploy("next.rules", &tagged("").replace("failsafe limit(F, 1) if feeder(F, _).", heeded)));
}

#[test]
fn a_fact_may_not_raise_the_failsafe_that_bounds_a_stopped_output() {
    let mut cluster = running(
        "table feeder(id; controller) at controller. fact fallback(feeder; kw: number) at feeder.
        output export(feeder; kw: number) at feeder. export(F, 9) if feeder(F, _).
        failsafe export(F, Kw) if fallback(F, Kw). failsafe export(F, 2) if feeder(F, _), not fallback(F, _).",
    );
    cluster.save(stop());
    cluster.assert_refuses(put("fallback feeder=f1 kw=3"), "would move it to 0..3");
    cluster.save(put("fallback feeder=f1 kw=0"));
    cluster.assert_refuses(delete("fallback feeder=f1"), "would move it to 0..2");
}

#[test]
fn a_limit_may_not_become_a_hold_output_under_a_stop() {
    let mut cluster = running(&text("", 1).replace("export", "limit"));
    cluster.save(stop());
    let held = "table feeder(id; controller) at controller. output limit(feeder; kw: number) at feeder hold.";
    cluster.assert_refuses(deploy("next.rules", held).shelving_all(), "a stop holds `limit`");
}
