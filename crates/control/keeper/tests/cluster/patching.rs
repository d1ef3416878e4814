//! Rows of the grid model are put and deleted without sending the rest.

use poletop_keeper::{Answer, Change};

use crate::bench::{Cluster, seconds};
use crate::operator::{CURTAIL, addressed, delete, deploy, grid, grid_with, program, put_for};
use crate::restoring::restore;

pub fn patch(put: &[(&str, &str)], delete: &[(&str, &str)]) -> Change {
    let files = |files: &[(&str, &str)]| files.iter().map(|&(name, text)| (name.into(), text.into())).collect();
    Change::patch_grid(files(put), files(delete))
}

fn text_of(cluster: &mut Cluster, table: &str) -> String {
    cluster.read().in_force().unwrap().1.sheets[table].text().to_owned()
}

#[test]
fn a_patch_changes_only_its_own_rows_and_cells() {
    let mut cluster = Cluster::of(3);
    let before = "Id;Owner;Note\r\na;Ann;\"x; y\"\r\nb;Bob;\r\nc;Cy;last";
    cluster.save(grid_with("customer", |_| before.into()));
    cluster.save(patch(&[("customer", "owner,id\nAda,a\n\"D;i\",d\n")], &[("customer", "id\nb\n")]));
    assert_eq!(text_of(&mut cluster, "customer"), "Id;Owner;Note\r\na;Ada;\"x; y\"\nc;Cy;last\nd;\"D;i\";\n");
    let what = cluster.read().history().last().unwrap().what;
    assert_eq!(what, "in the grid model, delete customer id=b, and put 2 rows of customer");
}

fn add_inverter(id: usize) -> Change {
    patch(&[("inverter", &format!("id,bus,rated_kw\nnew{id},f1b1,5\n"))], &[])
}

#[test]
fn a_program_can_be_rolled_back_after_any_number_of_patches_and_they_stay() {
    let mut cluster = Cluster::of(3);
    let bad = cluster.save(deploy("bad.rules", &CURTAIL.replace("0.003", "0.3")));
    (0..40).for_each(|id| _ = cluster.save(add_inverter(id)));
    let patched = text_of(&mut cluster, "inverter");
    cluster.save(Change::rollback(None).based_on(Some(bad)));
    assert_eq!(cluster.read().program().unwrap().name, "curtail.rules");
    assert_eq!(text_of(&mut cluster, "inverter"), patched);
}

#[test]
fn a_whole_model_that_would_undo_a_patch_needs_consent() {
    let mut cluster = Cluster::of(3);
    cluster.save(add_inverter(1));
    let stale = grid_with("feeder", |text| text.replace("12.47", "13.2"));
    cluster.assert_refuses(stale.clone(), "`grid put inverter bus=f1b1 id=new1 rated_kw=5` would be undone");
    let current = grid_with("inverter", |text| format!("{text}new2,f1b1,5\nnew1,f1b1,5\n"));
    cluster.save(current.clone());
    cluster.save(patch(&[], &[("inverter", "id\nnew2\n")]));
    cluster.assert_refuses(current.clone(), "`grid delete inverter bus=f1b1 id=new2 rated_kw=5` would be undone");
    let answer = cluster.try_change(current.shelving(vec!["inverter".into()]));
    assert!(matches!(answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("would be undone")));
    cluster.assert_refuses(stale, "id=new1 rated_kw=5` would be undone");
}

#[test]
fn a_bad_patch_is_refused_whole_with_the_reason() {
    let (mut cluster, grid) = (Cluster::of(3), grid());
    let bus = grid.sheets["inverter"].cell(0, 1);
    let good = ("inverter", &*format!("id,bus,rated_kw\nnew,{bus},5\n"));
    for (change, words) in [
        (patch(&[], &[]), "needs rows"),
        (patch(&[("inverters", "id\nx\n")], &[]), "did you mean `inverter`?"),
        (patch(&[("inverter", "id,rated\nx,5\n")], &[]), "has no column called `rated`"),
        (patch(&[("inverter", "rated_kw\n5\n")], &[]), "`id` is not given"),
        (patch(&[("inverter", "id\n")], &[]), "no rows are given"),
        (patch(&[("inverter", "id\nx\nx\n")], &[]), "is given two rows"),
        (patch(&[("inverter", "id,bus,rated_kw\nx,nowhere,5\n")], &[]), "there is no bus called `nowhere`"),
        (patch(&[("inverter", &format!("id,bus\nx,{bus}\n"))], &[]), "`rated_kw` is empty"),
        (patch(&[good], &[("bus", "id\nnowhere\n")]), "has no row with the key"),
        (patch(&[good], &[("bus", &format!("id\n{bus}\n"))]), "there is no bus called"),
        (patch(&[good], &[]).based_on(Some(0)), "another deploy was saved meanwhile"),
    ] {
        cluster.assert_refuses(change, words);
    }
    assert_eq!(cluster.save(patch(&[good], &[])), 2);
}

#[test]
fn an_address_that_is_nonsense_or_anothers_is_refused_in_a_patch_and_in_a_deploy() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("controller", addressed));
    let moving = |rows: &str| patch(&[("controller", &format!("id,address\n{rows}\n"))], &[]);
    let nonsense = ["nowhere", "host:0", "host:70000", "10.1.2:7400", "a b:1"].map(|it| (it, "is not host:port"));
    for (address, why) in nonsense.into_iter().chain([("HOST:01", "would both have"), ("", "has no address")]) {
        cluster.assert_refuses(moving(&format!("p1,{address}")), why);
        let deploy = grid_with("controller", |text| addressed(text) + &format!("p99,s1,pole,{address}\n"));
        cluster.assert_refuses(deploy, why);
    }
    cluster.save(moving("p1,10.1.2.3:1\np2,[fd00::7]:1"));
    cluster.assert_refuses(moving("p1,[FD00:0::7]:1"), "p1 and p2 would both have");
    cluster.save(moving("p2,10.1.2.3:1\np1,[fd00::7]:1"));
}

#[test]
fn a_patch_whose_feeders_could_each_be_inspected_but_not_all_together_is_refused() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("meter", |_| "feeder,number\nf1,0\n".to_owned()));
    let pairs = "table meter(feeder, number: number) at feeder. twins(F) if meter(F, A), meter(F, B), A * B = -1.";
    cluster.save(deploy("pairs.rules", &format!("{CURTAIL}{pairs}")));
    let rows = String::from_iter((1..20_100).map(|row| format!("f{},{row}\n", 1 + row % 4)));
    cluster.assert_refuses(patch(&[("meter", &format!("feeder,number\n{rows}"))], &[]), "pairs too many rows");
}

fn with_a_note(text: &str) -> String {
    text.lines().enumerate().map(|(at, line)| format!("{line},{}\n", if at == 0 { "note" } else { "x" })).collect()
}

#[test]
fn a_patch_is_known_by_its_key_whatever_columns_and_deploys_come_between() {
    let mut cluster = Cluster::of(3);
    cluster.save(patch(&[], &[("inverter", "id\nf1i0\n")]));
    let current = text_of(&mut cluster, "inverter");
    cluster.assert_refuses(grid_with("inverter", with_a_note), "`grid delete inverter");
    cluster.save(grid_with("inverter", |_| with_a_note(&current)));
    cluster.save(patch(&[("inverter", "id,rated_kw\nf1i1,1.25\n")], &[]));
    let respelt = text_of(&mut cluster, "inverter").replace("1.25", "1.2500").replace("rated_kw", "Rated_kW");
    cluster.save(grid_with("inverter", |_| respelt.clone()));
    cluster.assert_refuses(grid_with("inverter", |_| current.clone()), "`grid put inverter");
}

#[test]
fn a_rollback_to_another_model_takes_later_patches_along_or_asks() {
    let mut cluster = Cluster::of(3);
    let feeders = text_of(&mut cluster, "feeder");
    cluster.save(grid_with("feeder", |text| text.replace("12.47", "13.2")));
    cluster.save(add_inverter(1));
    cluster.save(patch(&[("inverter", "id,rated_kw\nf1i1,1.25\n")], &[("inverter", "id\nf1i0\n")]));
    let inverters = text_of(&mut cluster, "inverter");
    cluster.save(Change::rollback(None));
    assert_eq!([text_of(&mut cluster, "feeder"), text_of(&mut cluster, "inverter")], [feeders, inverters]);

    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("customer", |_| "id\na\n".into()));
    cluster.save(patch(&[("customer", "id\nb\n")], &[]));
    cluster.assert_refuses(Change::rollback(None), "`grid put customer id=b` would be undone");
    cluster.save(Change::rollback(None).shelving_all());
}

#[test]
fn a_large_patch_makes_the_keepers_forget_no_earlier_one() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("customer", |_| "id,owner\na,Ann\n".into()));
    cluster.save(grid_with("customer", |_| "id,owner\na,Bob\n".into()));
    cluster.save(patch(&[("inverter", "id,rated_kw\nf1i1,1.25\n")], &[]));
    let many = String::from_iter((0..3_000).map(|nth| format!("c{nth},Cy\n")));
    cluster.save(patch(&[("customer", &format!("id,owner\n{many}"))], &[]));
    let inverters = text_of(&mut cluster, "inverter");
    cluster.save(Change::rollback(None));
    assert_eq!(text_of(&mut cluster, "inverter"), inverters);
    assert_eq!(text_of(&mut cluster, "customer").matches("Cy").count(), 3_000);
}

#[test]
fn a_backups_patches_are_guarded_though_it_is_restored_after_a_stopgap_deploy() {
    let mut cluster = Cluster::of(3);
    cluster.save(patch(&[("inverter", "id,rated_kw\nf1i1,1.25\n")], &[]));
    let backup = cluster.backup();
    cluster.lose_every_disk(seconds(1));
    cluster.plans.clear();
    (0..3).for_each(|_| _ = cluster.save(Change::deploy(Some(program("stopgap.rules", CURTAIL)), Some(&grid()))));
    cluster.save(restore(&backup));
    cluster.assert_refuses(grid_with("inverter", str::to_owned), "`grid put inverter");
}

#[test]
fn patches_use_up_none_of_the_deploys_that_are_kept() {
    let mut cluster = Cluster::of(3);
    for edition in 1..32 {
        cluster.save(deploy("next.rules", &format!("{CURTAIL}// {edition}")));
        cluster.save(add_inverter(edition));
    }
    cluster.save(Change::rollback(Some(1)));
    assert_eq!(cluster.read().program().unwrap().name, "curtail.rules");
    assert!(text_of(&mut cluster, "inverter").contains("new31"));
}

#[test]
fn no_deploy_strands_a_row_that_a_timed_one_covers() {
    let mut cluster = Cluster::of(3);
    let rules =
        |range: &str| deploy("next.rules", &format!("{CURTAIL}fact lead(feeder; inverter, kw: {range}) at feeder."));
    cluster.save(rules("0..9"));
    cluster.save(put_for("lead feeder=f1 inverter=f1i0 kw=9", None));
    cluster.save(put_for("lead feeder=f1 inverter=f1i1 kw=1", Some(600)));
    cluster.assert_refuses(patch(&[], &[("inverter", "id\nf1i0\n")]), "first `poletop delete lead feeder=f1 --all`");
    cluster.assert_refuses(rules("0..5"), "that timed ones cover");
}

#[test]
fn a_facts_file_is_checked_for_thousands_though_it_has_a_put() {
    let mut cluster = Cluster::of(3);
    cluster.save(put_for("ceiling feeder=f2 pu=1.04", None));
    cluster.assert_refuses(grid_with("ceiling", |_| "feeder;pu\nf1;1.040\n".into()), "may group thousands");
}

#[test]
fn a_delete_of_no_row_says_so() {
    let answer = Cluster::of(3).try_change(delete("exempt inverter=f1i1"));
    assert!(matches!(answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("there was no row")));
}

#[test]
fn an_added_rows_cells_are_guarded_and_a_rollback_takes_only_later_patches_along() {
    let mut cluster = Cluster::of(3);
    cluster.save(add_inverter(1));
    let rated = |kw: u8| grid_with("inverter", |text| format!("{text}new1,f1b1,{kw}\n"));
    cluster.assert_refuses(rated(2), "id=new1 rated_kw=5` would be undone");
    cluster.save(rated(2).shelving_all());
    cluster.save(rated(5));
    cluster.save(Change::rollback(None).shelving_all());
    assert!(text_of(&mut cluster, "inverter").ends_with("new1,f1b1,2\n"));
}

#[test]
fn a_patch_of_a_facts_row_is_refused_if_an_operators_delete_or_put_would_hide_it() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("ceiling", |_| "feeder,pu\nf1,1.04\nf2,1.04\n".into()).shelving_all());
    let put = |feeder: &str| patch(&[("ceiling", &format!("PU;Feeder\n1.02;{feeder}\n"))], &[]);
    cluster.save(put_for("ceiling feeder=f2 pu=1.03", Some(3_600)));
    cluster.save(put("f2"));
    cluster.save(delete("ceiling feeder=f1"));
    cluster.save(put_for("ceiling feeder=f2 pu=1.01", None));
    cluster.assert_refuses(put("f1"), "no effect on `ceiling feeder=f1`");
    cluster.assert_refuses(put("f2"), "no effect on `ceiling feeder=f2`");
    cluster.assert_refuses(patch(&[], &[("ceiling", "feeder\nf2\n")]).shelving_all(), "use `poletop delete`");
    cluster.save(patch(&[], &[("ceiling", "feeder\nf1\n")]));
}

#[test]
fn a_whole_model_that_was_made_before_a_patch_is_refused_with_any_consent() {
    let mut cluster = Cluster::of(3);
    let patched = cluster.save(add_inverter(1));
    let stale = grid_with("feeder", |text| text.replace("12.47", "13.2")).shelving(vec!["inverter".into()]);
    cluster.assert_refuses(stale.based_on(Some(patched - 1)), "rows of the grid model were changed meanwhile");
    cluster.save(deploy("same.rules", CURTAIL).based_on(Some(patched - 1)));
}
