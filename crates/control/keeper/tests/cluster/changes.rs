//! What each kind of change does on a healthy cluster.

use poletop_compiler::{Options, compile};
use poletop_keeper::{Answer, Change, Role};
use poletop_plan::Revision;

use crate::bench::{Cluster, NAMES, STANDARD, seconds};
use crate::operator::{
    CURTAIL, addressed, delete, deploy, deploy_instead, grid, grid_with, program, promote, put, replace,
};

const LOW: &str = "ceiling feeder=f1 pu=1.03";

#[test]
fn a_fact_changes_only_the_slices_that_use_it() {
    let mut cluster = Cluster::of(5);
    assert_eq!(cluster.save(put(LOW)), 2);
    cluster.settle(5);
    let revisions: Vec<_> = cluster.plans[&Revision(2)].iter().map(|slice| slice.label.revision.0).collect();
    assert!(revisions.contains(&1) && revisions.contains(&2), "{revisions:?}");
    assert!(cluster.boards[..5].iter().all(|board| board.published == Revision(2)));
}

#[test]
fn the_plan_is_that_of_the_grid_with_the_fact_put() {
    let mut cluster = Cluster::of(3);
    cluster.save(put(LOW));
    let rules = poletop_language::check("curtail.rules", CURTAIL).unwrap();
    let keepers = NAMES[..3].iter().map(|name| name.to_string()).collect();
    let mut options = Options { revision: Revision(1), keepers, ..Options::default() };
    (options.lineage, options.revision) = (compile(&rules, &grid(), &options).unwrap().lineage, Revision(2));
    let Change::Put { relation, row, .. } = put(LOW) else { unreachable!() };
    let mut expected = compile(&rules, &grid().put(&rules, &relation, &row).unwrap(), &options).unwrap();
    expected.slices.sort_by_key(|slice| slice.label.site);
    assert!(cluster.plans[&Revision(2)].iter().map(|slice| slice.open().unwrap()).eq(expected.slices));
}

#[test]
fn one_more_inverter_is_logged_as_its_own_line_and_outlasts_a_restart() {
    let mut cluster = Cluster::of(3);
    let mut dice = fastrand::Rng::with_seed(1);
    let notes: String = (0..20_000).map(|_| format!("{:x}\n", dice.u64(..))).collect();
    let with_notes = |mut change: Change| {
        let Change::Deploy { grid: Some(files), .. } = &mut change else { unreachable!() };
        files.insert("notes".to_owned(), format!("text\n{notes}"));
        change
    };
    cluster.save(with_notes(grid_with("inverter", str::to_owned)));
    cluster.settle(3);
    let before = cluster.bytes;
    cluster.save(with_notes(grid_with("inverter", |text| format!("{text}added,f1b5,5\n"))));
    assert!(cluster.bytes - before < notes.len() as u64 / 10, "{} bytes", cluster.bytes - before);

    cluster.crash(0..3);
    cluster.start(0..3);
    cluster.save(put("exempt inverter=added"));
}

#[test]
fn a_bad_change_is_refused_with_the_compilers_words_and_changes_nothing() {
    let mut cluster = Cluster::of(3);
    cluster.assert_refuses(deploy("typo.rules", &CURTAIL.replace("not exempt", "not exemtp")), "typo.rules:");
    cluster.assert_refuses(put("ceiling feeder=f99 pu=1"), "f99");
    cluster.assert_refuses(put("ceiling feeder=f1 pu=high"), "high");
    cluster.assert_refuses(put("bus id=b"), "only facts");
    cluster.assert_refuses(delete("celing feeder=f1"), "did you mean `ceiling`");
    cluster.assert_refuses(Change::rollback(None), "no deploy before revision 1");
    cluster.assert_refuses(promote(CURTAIL), "no shadow");
    assert_eq!((cluster.read().revision, cluster.plans.len()), (Revision(1), 1));
}

fn put_file(relation: &str, text: &str, for_s: Option<u32>) -> Change {
    Change::PutFile { relation: relation.into(), name: "rows.csv".into(), text: text.into(), for_s }
}

#[test]
fn the_rows_of_a_file_are_saved_as_one_revision_or_not_at_all() {
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    cluster.assert_refuses(put_file("ceiling", "feeder,pu\nf1,1.03\nf99,1.03\n", None), "rows.csv:3");
    cluster.assert_refuses(put_file("ceiling", "feeder,pu\nf1,1.03\nf1,1.02\n", None), "two rows");
    cluster.assert_refuses(put_file("ceiling", "feeder,pu\nf1,1.03\nf3,0\n", None), "inverse.rules");
    cluster.assert_refuses(put_file("ceiling", "feeder\nf1\n", None), "needs a column called `pu`");
    cluster.assert_refuses(put_file("ceiling", "feeder,pu\n", None), "no rows");
    assert!(!cluster.has(LOW));

    cluster.save(put("ceiling feeder=f1 pu=1.01"));
    assert_eq!(cluster.save(put_file("ceiling", "note,pu,feeder\nstorm,1.03,f1\n,1.02,f3\n", None)), 4);
    cluster.crash(0..3);
    cluster.start(0..3);
    assert!(cluster.has(LOW) && cluster.has("ceiling feeder=f3 pu=1.02") && cluster.has("ceiling feeder=f2 pu=1.04"));
    assert_eq!(cluster.read().history().last().unwrap().what, "put ceiling from rows.csv");
}

#[test]
fn the_rows_of_a_file_end_together_and_uncover_lasting_ones() {
    let mut cluster = Cluster::of(3);
    cluster.save(put(LOW));
    cluster.save(put_file("ceiling", "feeder,pu\nf1,1.01\nf3,1.02\n", Some(20)));
    assert!(!cluster.has(LOW) && cluster.has("ceiling feeder=f3 pu=1.02"));
    cluster.run_for(seconds(25));
    assert!(cluster.has(LOW) && !cluster.has("ceiling feeder=f3 pu=1.02"));
    assert_eq!(cluster.read().history().last().unwrap().what, "end of 2 rows of ceiling");
}

#[test]
fn a_put_after_which_the_program_would_be_refused_is_refused() {
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    cluster.assert_refuses(put("ceiling feeder=f1 pu=0"), "inverse.rules");
}

#[test]
fn a_request_is_applied_once_whichever_leader_gets_it() {
    let mut cluster = Cluster::of(5);
    let Some(Answer::Saved { revision: first, .. }) = cluster.try_as("<once>", &put(LOW)) else { panic!("not saved") };
    cluster.save(delete("ceiling feeder=f1"));
    cluster.crash(0..5);
    cluster.start(0..5);
    let Some(Answer::Saved { revision, warnings }) = cluster.try_as("<once>", &put(LOW)) else { panic!("not saved") };
    assert!(revision == first && warnings.contains("NOT in force"), "{revision}: {warnings}");
    assert!(!cluster.has(LOW));
    assert!(matches!(cluster.try_as("<once>", &put("exempt inverter=f1i0")), Some(Answer::Refused { .. })));
}

#[test]
fn a_late_copy_of_a_refused_request_is_not_saved() {
    let mut cluster = Cluster::of(3);
    let refusal = cluster.try_as("<late>", &put("storm"));
    cluster.save(deploy("storm.rules", &format!("{CURTAIL} fact storm() everywhere.")));
    assert_eq!(cluster.try_as("<late>", &put("storm")), refusal);
    cluster.save(put("storm"));
    assert!(cluster.has("storm"));
}

#[test]
fn what_operators_put_and_deleted_survives_deploys() {
    let mut cluster = Cluster::of(3);
    cluster.save(put(LOW));
    cluster.save(delete("exempt inverter=f1i3"));
    cluster.save(grid_with("ceiling", |_| "feeder,pu\nf1,1.06\nf3,1.02\n".into()).shelving_all());
    assert!(cluster.has(LOW) && cluster.has("ceiling feeder=f3 pu=1.02") && !cluster.has("ceiling feeder=f2 pu=1.04"));

    cluster.save(deploy("renamed.rules", &CURTAIL.replace("ceiling", "roof")).shelving_all());
    assert!(!cluster.has(LOW));
    cluster.save(Change::rollback(None));
    assert!(cluster.has(LOW) && !cluster.has("exempt inverter=f1i3") && cluster.has("exempt inverter=f4i0"));
}

#[test]
fn a_grid_model_that_would_orphan_a_fact_waits_for_its_delete() {
    let mut cluster = Cluster::of(3);
    cluster.save(put("exempt inverter=f1i0"));
    let without = || grid_with("inverter", |text| text.replace("f1i0,", "other,"));
    cluster.assert_refuses(without(), "which `exempt inverter=f1i0` names");
    cluster.save(delete("exempt inverter=f1i0"));
    cluster.save(without());
}

#[test]
fn a_rollback_brings_back_a_program_and_its_grid_model_as_a_new_revision() {
    let mut cluster = Cluster::of(3);
    cluster.save(put(LOW));
    cluster.save(deploy("second.rules", &CURTAIL.replace("1.5", "2.5")));
    cluster.save(grid_with("controller", |text| format!("{text}p99,s1,pole\n")));
    assert_eq!(cluster.save(Change::rollback(Some(2))), 5);
    assert_eq!(cluster.read().program().unwrap().name, "curtail.rules");
    assert_eq!(cluster.plans[&Revision(5)].len() + 1, cluster.plans[&Revision(4)].len());
}

#[test]
fn a_shadow_program_is_checked_and_kept_from_the_controllers_until_promoted() {
    let mut cluster = Cluster::of(3);
    let shadow = |text: &str| Change::Shadow { program: program("shadow.rules", text) };
    cluster.assert_refuses(shadow("nonsense"), "shadow.rules");
    cluster.save(shadow(CURTAIL));
    cluster.save(Change::Drop { program: None });
    cluster.save(shadow(&CURTAIL.replace("1.5", "2.5")));
    cluster.settle(3);
    assert_eq!(cluster.plans.len(), 1);

    let reviewed = cluster.read().shadow().unwrap().text.clone();
    cluster.assert_refuses(promote(&format!("{reviewed} ")), "not the one that you named");
    let promoted = Revision(cluster.save(promote(&reviewed)));
    assert!(cluster.plans[&promoted].iter().any(|slice| slice.label.revision == promoted));
    assert!(cluster.read().shadow().is_none());
}

#[test]
fn a_revocation_reaches_every_slice_and_outlasts_retirement() {
    let mut cluster = Cluster::of(3);
    let revoke = |name: &str| Change::Revoke { controller: name.into() };
    cluster.assert_refuses(revoke("s1a"), "keeper replace");
    cluster.assert_refuses(revoke("p99"), "no controller p99");
    cluster.save(grid_with("controller", |text| format!("{text}p99,s1,pole\n")));
    let revoked = Revision(cluster.save(revoke("p99")));
    let mut parts = cluster.plans[&revoked].iter().flat_map(|slice| slice.open().unwrap().parts);
    assert!(revoked == Revision::first_of(1) && parts.all(|part| part.revision == revoked));
    let retired = Revision(cluster.save(Change::rollback(None)));
    assert!(
        cluster.plans[&retired].iter().all(|slice| slice
            .open()
            .unwrap()
            .revocations
            .iter()
            .map(|it| &it.name)
            .eq(["p99"]))
    );
}

#[test]
fn a_gateway_is_revoked_by_the_name_in_its_certificate() {
    let mut cluster = Cluster::of(3);
    let revoke = |name: &str| Change::Revoke { controller: name.into() };
    ["bus/b9999", "f1b0", "controller/p3"].into_iter().for_each(|name| cluster.assert_refuses(revoke(name), name));
    let revoked = Revision(cluster.save(revoke("bus/f1b0")));
    let mut slices = cluster.plans[&revoked].iter().map(|slice| slice.open().unwrap());
    assert!(slices.all(|slice| slice.revocations.iter().map(|it| &it.name).eq(["bus/f1b0"])));
}

#[test]
fn what_a_revoked_operator_has_in_the_queue_is_refused() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    let revoke = |name: &str| Change::RevokeOperator { operator: name.into() };
    let asked = [
        ("ann", revoke("bob")),
        ("ann", put("exempt inverter=f1i0")),
        ("bob", put("exempt inverter=f1i1")),
        ("bob", revoke("ann")),
    ];
    let tickets = asked.map(|(operator, change)| cluster.send_as(operator, leader, change));
    cluster.run_for(seconds(3));
    let is_saved = tickets.map(|ticket| matches!(cluster.answers[&ticket], Answer::Saved { .. }));
    assert_eq!(is_saved, [true, true, false, false]);
}

#[test]
fn a_grid_model_may_not_strand_a_keeper() {
    let mut cluster = Cluster::of(3);
    cluster.assert_refuses(grid_with("controller", |text| text.replace("s1b,", "s1c,")), "s1b is a keeper");
    cluster.save(grid_with("controller", addressed));
    cluster.assert_refuses(Change::deploy(None, Some(&grid())), "no address");
    cluster.assert_refuses(grid_with("controller", |text| addressed(text).replace("host:", "far:")), "a new address");
    cluster.save(grid_with("controller", |text| addressed(text).replacen("host:", "far:", 1)));
}

#[test]
fn a_dead_keeper_is_replaced_by_a_dormant_one() {
    let mut cluster = Cluster::of(3);
    cluster.assert_refuses(replace("s1a", "p1"), "not a substation controller");
    cluster.crash([0]);
    cluster.save(replace("s1a", "s3b"));
    cluster.settle(3);
    cluster.crash([1]);
    cluster.save(put(LOW));

    // The new keeper loses its disk, and with it all knowledge that it is one. The old one comes back.
    cluster.start([0, 1]);
    cluster.settle(3);
    cluster.crash([1, 2, 5]);
    cluster.boards[5].disk.clear();
    cluster.start([1, 2, 5]);
    cluster.settle(3);
    assert!(cluster.has(LOW));
    assert!(!matches!(cluster.role(0), Some(Role::Leader | Role::Follower)));
}

#[test]
fn a_leader_can_replace_itself_and_falls_asleep() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    cluster.save(replace(NAMES[leader], "s3b"));
    cluster.run_for(seconds(15));
    assert_eq!(cluster.role(leader), Some(Role::Dormant));
    cluster.save(put(LOW));
    cluster.settle(5);
}

#[test]
fn a_keeper_keeps_its_seat_until_its_successor_answers() {
    let mut cluster = Cluster::of(3);
    cluster.crash([5]);
    cluster.save(replace("s1a", "s3b"));
    cluster.crash([1]);
    cluster.save(put(LOW));
    cluster.start([1, 5]);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.role(0), Some(Role::Dormant));
    cluster.settle(3);
}

#[test]
fn one_keeper_saves_nothing_and_two_need_each_other() {
    Cluster::boot(1, STANDARD, 1).assert_refuses(deploy("curtail.rules", CURTAIL), "two controllers");
    let mut two = Cluster::of(2);
    two.crash([0]);
    assert_eq!(two.try_change(delete("exempt inverter=f1i3")), None);
    two.start([0]);
    two.save(put(LOW));
}

#[test]
fn the_log_is_compacted_and_the_history_is_not() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(&[0]);
    for step in 0..600 {
        cluster.save(put(&format!("ceiling feeder=f1 pu=1.0{step}")));
    }
    assert!(cluster.boards[1].disk.len() < 500, "{} records", cluster.boards[1].disk.len());
    cluster.cuts.clear();
    cluster.settle(3);
    cluster.crash(0..3);
    cluster.start(0..3);
    assert!(cluster.read().history().map(|record| record.revision).eq(1..=601));
}

#[test]
fn a_warning_is_given_only_by_the_deploy_that_brings_it() {
    let mut cluster = Cluster::of(3);
    let warns = |cluster: &mut Cluster, change| match cluster.try_change(change) {
        Some(Answer::Saved { warnings, .. }) => warnings.contains("falls silent"),
        other => panic!("not saved: {other:?}"),
    };
    let fragile =
        format!("{CURTAIL} worst(max V) if voltage(_, V). limit(I, 0) if worst(V), V > 2, inverter(I, _, _).");
    assert!(warns(&mut cluster, deploy("fragile.rules", &fragile)));
    cluster.crash(0..3);
    cluster.start(0..3);
    assert!(!warns(&mut cluster, Change::Shadow { program: program("again.rules", &fragile) }));
    assert!(!warns(&mut cluster, promote(&fragile)));
    assert!(!warns(&mut cluster, Change::rollback(None)));
    assert!(!warns(&mut cluster, deploy("curtail.rules", CURTAIL)));
    assert!(warns(&mut cluster, Change::rollback(None)));
}

#[test]
fn a_plan_that_the_boards_cannot_run_is_saved_only_if_the_operator_insists() {
    let mut cluster = Cluster::of(3);
    let declaring = |column: &'static str, value: &'static str| {
        let cells = move || std::iter::once(column).chain(std::iter::repeat(value));
        grid_with("controller", move |text| {
            text.lines().zip(cells()).map(|(row, it)| format!("{row},{it}\n")).collect()
        })
    };
    cluster.assert_refuses(declaring("kbit_s", "2"), "its link carries 2");
    cluster.assert_refuses(declaring("cores", "0.0001"), "of a core");
    cluster.assert_refuses(declaring("memory_mb", "1"), "MB of memory");
    cluster.assert_refuses(declaring("link", "mesh"), "would fail safe");
    cluster.assert_refuses(declaring("cores", "many").insisting(true), "a number above 0");
    assert_eq!(cluster.save(declaring("link", "harsh")), 2);
    assert_eq!(cluster.save(declaring("kbit_s", "2").insisting(true)), 3);

    // A fact is still taken, and a shadow is stored. Putting the shadow in force is a deploy.
    assert_eq!(cluster.save(put(LOW)), 4);
    cluster.save(Change::Shadow { program: program("again.rules", CURTAIL) });
    cluster.assert_refuses(promote(CURTAIL), "--insist");
    cluster.save(promote(CURTAIL).insisting(true));
}

#[test]
fn a_revocation_overtakes_every_revision_that_a_thief_can_show_the_keepers() {
    let mut cluster = Cluster::of(3);
    let forged = Revision(Revision::first_of(1).0 - 1);
    cluster.plans.insert(forged, Vec::new());
    cluster.assert_refuses(put("exempt inverter=f1i0"), "LOST");
    let revoke = Change::Revoke { controller: "p1".into() };
    let revoked = cluster.save(revoke.clone());
    assert_eq!(cluster.plans.keys().next_back(), Some(&forged), "nothing goes out until the loss is answered");

    let deployed = Revision(cluster.save(Change::rollback(Some(revoked))));
    assert_eq!(deployed.generation(), 1);
    for slice in cluster.plans[&deployed].iter().map(|slice| slice.open().unwrap()) {
        assert!(slice.label.revision > forged && slice.parts.iter().all(|part| part.revision > forged));
        let [revocation] = &slice.revocations[..] else { panic!("one is revoked") };
        assert_eq!(revocation.statement(), revoke.statement(&revocation.request));
    }
}

#[test]
fn the_plan_of_another_build_is_saved_as_a_revision_of_its_own_before_anyone_has_it() {
    let mut cluster = Cluster::of(3);
    // A flat tree has no children, and so is the same under any bound on them.
    let mut deep = grid();
    deep.describe_controllers("gateway_link", |_| "local");
    cluster.save(Change::deploy(None, Some(&deep)));
    for planner in [poletop_keeper::Planner::with_fan_in(2), poletop_keeper::Planner::with_fan_in(2)] {
        cluster.crash(0..3);
        cluster.planner = planner;
        cluster.start(0..3);
        cluster.settle(3);
        cluster.run_for(seconds(10));
        assert_eq!(cluster.read().revision, Revision(3));
        assert!(cluster.boards[..3].iter().all(|board| board.published == Revision(3)));
    }
    assert!(cluster.plans[&Revision(3)].iter().any(|slice| slice.label.revision == Revision(3)));
}

#[test]
fn an_output_that_moves_to_another_table_counts_as_dropped() {
    let on = |table: &str| {
        let tables = "table bus(id; controller) at controller. table inverter(id; bus) at bus.";
        let rules = format!("failsafe on(D, 0) if {table}(D, _). on(D, 1) if {table}(D, _).");
        format!("{tables} output on({table}; v: number) at {table}. {rules}")
    };
    let mut cluster = Cluster::of(3);
    cluster.save(deploy_instead("on.rules", &on("inverter")));
    cluster.assert_refuses(deploy("on.rules", &on("bus")), "each inverter would stay at its fail-safe");
}

#[test]
fn revoking_a_row_that_is_behind_another_gateway_is_warned_of() {
    let answer = Cluster::of(3).try_change(Change::Revoke { controller: "inverter/f1i0".into() });
    assert!(matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("gateway bus/")), "{answer:?}");
}

#[test]
fn a_rank_that_the_boards_could_run_and_nobody_could_inspect_is_refused() {
    let rank = "table permit(id; bus) at bus. rank(P, count) if permit(P, _), permit(Q, _), Q <= P.
        limit(I, 0) if inverter(I, B, _), permit(P, B), rank(P, 7).";
    let (mut grid, ids) = (grid(), Vec::from_iter((0..16_000).map(|id| id.to_string())));
    let rows = [["id", "bus"]].into_iter().chain(ids.iter().map(|id| [id, "f1b1"]));
    let permits = poletop_language::Sheet::from_records("permit.csv".to_owned(), rows).unwrap();
    grid.sheets.insert("permit".to_owned(), permits.into());
    let change = Change::deploy(Some(program("rank.rules", &format!("{CURTAIL}\n{rank}"))), Some(&grid));
    Cluster::of(3).assert_refuses(change, "`watch`, `why` and the alarms could not");
}

/// Gives the answer to a rollback that brings back a rank which has grown too large meanwhile.
fn roll_back_to_a_grown_rank() -> (Cluster, Option<Answer>) {
    let rank = "table permit(id; bus) at bus. fact queued(permit) at permit. fact open(feeder) at feeder.
        fact unranked(feeder) at feeder. limit(I, 1) if inverter(I, _, _), unranked(_).
        waiting(P) if queued(P), open(_). rank(P, count) if waiting(P), waiting(Q), Q <= P.
        limit(I, 0) if inverter(I, B, _), permit(P, B), rank(P, 7).";
    let (mut grid, ids) = (grid(), Vec::from_iter((0..16_000).map(|id| id.to_string())));
    let rows = [["id", "bus"]].into_iter().chain(ids.iter().map(|id| [id, "f1b1"]));
    let permits = poletop_language::Sheet::from_records("permit.csv".to_owned(), rows).unwrap();
    grid.sheets.insert("permit".to_owned(), permits.into());
    let mut cluster = Cluster::of(3);
    let ranked = cluster.save(Change::deploy(Some(program("rank.rules", &format!("{CURTAIL}\n{rank}"))), Some(&grid)));
    let text = format!("permit\n{}\n", ids.join("\n"));
    cluster.save(Change::PutFile { relation: "queued".into(), name: "all.csv".into(), text, for_s: None });
    cluster.assert_refuses(put("open feeder=f1"), "`watch`, `why` and the alarms could not");

    // The fact comes while another program is in force. Nothing stands in the way of a rollback, or of mending it.
    cluster.save(deploy("other.rules", &format!("{CURTAIL} fact open(feeder) at feeder.")).shelving_all());
    cluster.save(put("open feeder=f1"));
    let answer = cluster.try_change(Change::rollback(Some(ranked)));
    assert!(matches!(answer, Some(Answer::Saved { .. })), "{answer:?}");
    (cluster, answer)
}

#[test]
fn a_rollback_that_blinds_the_inspector_says_so() {
    let (_, answer) = roll_back_to_a_grown_rank();
    assert!(format!("{answer:?}").contains("nobody can look"), "it gave no warning");
}

#[test]
fn facts_cannot_grow_a_rank_until_nobody_could_inspect_it() {
    let (mut cluster, _) = roll_back_to_a_grown_rank();
    // The reference is not run for a fact that the rank does not read, or it would warn.
    let answer = cluster.try_change(put("unranked feeder=f1"));
    assert!(matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.is_empty()), "{answer:?}");
    let answer = cluster.try_change(put("open feeder=f2"));
    assert!(
        matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("nobody can look")),
        "{answer:?}"
    );
    cluster.save(delete("open feeder=f1"));
}

#[test]
fn a_rollback_that_brings_a_revoked_gateway_back_says_so() {
    let mut cluster = Cluster::of(3);
    cluster.save(Change::Revoke { controller: "bus/f1b0".into() });
    let gateway = |line: &str| {
        if line.starts_with("id,") {
            "gateway"
        } else if line.starts_with("f1b0,") {
            "g"
        } else {
            ""
        }
    };
    cluster.save(grid_with("bus", |text| text.lines().map(|line| format!("{line},{}\n", gateway(line))).collect()));
    let now = cluster.read();
    assert_eq!(now.after(Change::rollback(None)).unwrap().revoked_gateways_back_since(&now), ["bus/f1b0"]);
    let answer = cluster.try_change(Change::rollback(None));
    assert!(
        matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("revoked gateway")),
        "{answer:?}"
    );
}

#[test]
fn revoking_the_last_controller_of_an_area_is_warned_of() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("controller", |text| format!("{text}p99,s9,pole\n")));
    let answer = cluster.try_change(Change::Revoke { controller: "p99".into() });
    assert!(matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("left to host")), "{answer:?}");
}

/// Gives these keepers 1 MB to spare, and makes a deploy of a grid model that is more than half of that.
fn too_large_for(cluster: &mut Cluster, keepers: impl Iterator<Item = usize>) -> Change {
    let memory = poletop_plan::Memory::new(1_000_000, || 0);
    keepers.for_each(|at| cluster.boards[at].keeper.as_mut().unwrap().limit_memory(memory));
    grid_with("notes", |_| format!("id\n{}", String::from_iter((0..100_000).map(|id| format!("n{id}\n")))))
}

#[test]
fn a_change_that_the_keepers_have_no_memory_for_is_refused_and_says_so() {
    let mut cluster = Cluster::of(3);
    let change = too_large_for(&mut cluster, 0..3);
    cluster.assert_refuses(change, "the keepers have no memory for this change");
    assert_eq!(cluster.save(put("exempt inverter=f1i0")), 2);
}

#[test]
fn saves_go_on_after_a_change_that_only_the_leader_has_memory_for() {
    for keepers in [3, 5] {
        let mut cluster = Cluster::of(keepers);
        let leader = cluster.settle(keepers);
        let change = too_large_for(&mut cluster, (0..keepers).filter(|&at| at != leader));
        cluster.assert_refuses(change, "the keepers have no memory for this change");
        assert_eq!(cluster.save(put("exempt inverter=f1i0")), 2);
        cluster.settle(keepers);
        assert!(cluster.alarms.iter().any(|alarm| alarm.contains("has no memory")), "{:?}", cluster.alarms);
    }
}

#[test]
fn a_keeper_that_alone_has_no_memory_for_a_change_is_named_by_the_leader() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    let small = (leader + 1) % 3;
    let change = too_large_for(&mut cluster, [small].into_iter());
    cluster.save(change);
    cluster.run_for(seconds(20));
    let status = cluster.boards[leader].keeper.as_ref().unwrap().status();
    let named = format!("{} has no memory", crate::bench::NAMES[small]);
    assert!(status.role == poletop_keeper::Role::Leader && status.alarms.concat().contains(&named), "{status:?}");
    assert_eq!(cluster.alarms.len(), 2, "{:?}", cluster.alarms);
}

#[test]
fn no_more_facts_are_saved_than_a_keeper_that_restarts_has_memory_for() {
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("notes.rules", &format!("{CURTAIL} fact note(id: number; n: number) everywhere.")));
    too_large_for(&mut cluster, 0..3);
    // Its rows take 15 kB in the log, and over half a megabyte in memory.
    let text = format!("id,n\n{}", String::from_iter((0..500).map(|id| format!("{id},1\n"))));
    let file = Change::PutFile { relation: "note".into(), name: "all.csv".into(), text, for_s: None };
    cluster.assert_refuses(file, "the keepers have no memory for this change");
    let is_saved =
        |id: &u32| matches!(cluster.try_change(put(&format!("note id={id} n=1"))), Some(Answer::Saved { .. }));
    let saved = (0..500).take_while(is_saved).count();
    assert!((100..300).contains(&saved), "{saved}");
    cluster.save(put("note id=0 n=2"));
    cluster.save(delete("note id=0"));
}

#[test]
fn followers_that_restart_with_plenty_of_memory_no_longer_count_as_small() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    let followers = [1, 2].map(|step| (leader + step) % 3);
    let change = too_large_for(&mut cluster, followers.into_iter());
    cluster.run_for(seconds(2));
    cluster.assert_refuses(change.clone(), "the keepers have no memory for this change");
    for at in followers {
        cluster.crash([at]);
        cluster.start([at]);
        assert_eq!(cluster.settle(3), leader);
    }
    cluster.run_for(seconds(5));
    cluster.save(change);
}

#[test]
fn a_change_that_too_few_of_the_living_keepers_have_memory_for_is_never_logged() {
    for keepers in [3, 5] {
        let mut cluster = Cluster::of(keepers);
        let leader = cluster.settle(keepers);
        let followers = Vec::from_iter((0..keepers).filter(|&at| at != leader));
        let change = too_large_for(&mut cluster, followers[..2].iter().copied());
        cluster.crash(followers.last().copied());
        cluster.run_for(seconds(10));
        cluster.assert_refuses(change, "the keepers have no memory for this change");
        assert_eq!((cluster.save(put("exempt inverter=f1i0")), cluster.alarms.len()), (2, 0));
    }
}

#[test]
fn a_program_whose_feeders_could_each_be_inspected_but_not_all_together_is_refused() {
    let mut cluster = Cluster::of(3);
    let feeders = grid().sheets["feeder"].clone();
    let rows = (0..24_000).map(|row| format!("{},{row}\n", feeders.cell(row % 4, 0)));
    cluster.save(grid_with("meter", |_| "feeder,number\n".to_owned() + &rows.collect::<String>()));
    let pairs = "table meter(feeder, number: number) at feeder. twins(F) if meter(F, A), meter(F, B), A * B = -1.";
    cluster.assert_refuses(deploy("pairs.rules", &format!("{CURTAIL}{pairs}")), "pairs too many rows");
}
