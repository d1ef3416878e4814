//! Programs that need more time or memory than a keeper has. They must cost their author an error, and nobody else anything.

use std::thread;

use poletop_operator::{Client, ProgramText};
use poletop_trust::{Access, Profile};
use rustix::process::{Signal, kill_process};

use crate::cluster::{Cluster, PROGRAM};

fn cluster_with(setting: &str) -> Cluster {
    let mut cluster = Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")]);
    cluster.restart_with(setting);
    cluster.says("deploy first.rules --grid cluster/grid");
    cluster
}

/// Each view is within the language's own limit, and all of them together are gigabytes.
fn huge_program() -> String {
    let views = (0..40).map(|k| format!("v{k}(A, B) if n(A), n(B). limit(P, 5) if v{k}(1, 1), pump(P, _).\n"));
    format!("{PROGRAM} n(0). n(X + 1) if n(X), X < 2200.\n{}", views.collect::<String>())
}

/// Each view tries 81 million pairs and keeps none.
fn slow_program() -> String {
    let views =
        (0..2000).map(|k| format!("v{k}(A) if n(A), n(B), A + B < -{k}. limit(P, 5) if v{k}(_), pump(P, _).\n"));
    format!("{PROGRAM} n(0). n(X + 1) if n(X), X < 9000.\n{}", views.collect::<String>())
}

#[test]
fn a_program_that_needs_too_much_memory_is_refused_and_no_controller_dies() {
    let mut cluster = cluster_with("compile_memory_mb = 200\ncompile_deadline_s = 100");
    cluster.write("huge.rules", &huge_program());
    cluster.assert_fails("deploy --shadow huge.rules --timeout 2m", 1, "needs more than 200 MB");
    cluster.assert_fails("deploy huge.rules --timeout 2m", 1, "needs more than 200 MB");

    let client = Client::new(Profile::load(&cluster.layout().profile(Access::Operate)).unwrap());
    let program = ProgramText { name: "huge.rules".into(), text: huge_program() };
    let draft = poletop_inspect::api::Draft { program, plan: true, site: None };
    assert!(client.check(&draft).unwrap_err().to_string().contains("needs more than 200 MB"));

    assert!(cluster.are_all_running());
    assert_eq!(cluster.json("put cap pump=p1 kw=5")["revision"], 2);
}

#[test]
fn facts_and_revocations_are_saved_while_a_slow_shadow_compiles_and_status_shows_it() {
    let cluster = cluster_with("compile_deadline_s = 12");
    cluster.write("slow.rules", &slow_program());
    thread::scope(|scope| {
        let shadow =
            scope.spawn(|| cluster.assert_fails("deploy --shadow slow.rules --timeout 2m", 1, "more than 12 s"));
        let is_shown = || cluster.says("status").contains("compiling shadow slow.rules, for administer");
        while !is_shown() {
            assert!(!shadow.is_finished(), "status never showed the compile");
        }
        cluster.says("put cap pump=p1 kw=5");
        cluster.says("revoke --operator operate");
        assert!(is_shown(), "they waited for the shadow");
    });
    assert!(cluster.json("status")["shadow"].is_null());
}

#[test]
fn the_compiler_of_the_plan_in_force_lasts_from_job_to_job_and_is_started_again_if_killed() {
    let cluster = cluster_with("");
    let before = cluster.compilers();
    cluster.says("put cap pump=p1 kw=5");
    let after = cluster.compilers();
    assert!(!before.is_empty() && before.iter().all(|compiler| after.contains(compiler)));
    after.into_iter().for_each(|compiler| kill_process(compiler, Signal::KILL).unwrap());
    assert_eq!(cluster.json("put cap pump=p1 kw=4")["revision"], 3);
}
