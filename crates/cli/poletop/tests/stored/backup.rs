//! `poletop backup` and `poletop restore`, on a cluster with a long history, moved devices and a replaced keeper.

use std::fs;

use poletop_operator::Backup;
use poletop_operator::api::Record;
use serde_json::{Value, json};

use crate::equipment::Inverters;
use crate::fixture::{Fixture, eventually};
use crate::{has, has_first, list};

fn refusal(fixture: &Fixture, line: &str) -> String {
    let output = fixture.run(line);
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn revision(answer: &Value) -> u64 {
    answer["revision"].as_u64().unwrap()
}

#[test]
fn a_running_cluster_is_restored_only_from_a_sound_backup_of_its_own_and_if_that_is_confirmed() {
    let mut fixture = Fixture::of("88b231a");
    fixture.start(&["s1", "s2", "s4", "p1", "p2"]);
    fixture.json("backup night.backup --profile cluster/operators/operate.toml");
    let text = fs::read_to_string(fixture.path("night.backup")).unwrap();
    fs::write(fixture.path("short.backup"), &text[..text.len() - 9]).unwrap();
    assert!(fixture.run_alone("init grid --out other").status.success());
    for (line, why) in [
        ("backup first.rules", "first.rules is not a backup"),
        ("backup nowhere/night.backup", "cannot write nowhere/night.backup"),
        ("backup viewed.backup --profile cluster/operators/view.toml", "needs the role operate"),
        ("restore nothing.backup", "cannot read nothing.backup"),
        ("restore /dev/zero", "is not a file that `poletop backup` wrote"),
        ("restore short.backup", "short.backup is damaged or cut short"),
        ("restore night.backup --profile other/operators/administer.toml", "of another cluster"),
        ("restore night.backup --profile cluster/operators/operate.toml", "needs the role administer"),
    ] {
        let said = refusal(&fixture, line);
        assert!(said.contains(why), "{line}: {said}");
    }

    let later = revision(&fixture.json("put cap inverter=i6 kw=0"));
    fixture.json("revoke --operator operate");
    let said = refusal(&fixture, "restore night.backup");
    assert!(said.contains("put cap inverter=i6 kw=0") && said.contains("--yes") && !said.contains("revoke"), "{said}");
    assert!(revision(&fixture.json("restore night.backup --yes")) > later);
    assert!(!fixture.json("facts").to_string().contains("i6"));
}

#[test]
fn keepers_that_are_all_gone_are_restored_while_the_poles_that_have_later_changes_are_off() {
    let mut fixture = Fixture::of("88f3375");
    fixture.start(&["s1", "s2", "s4", "p1", "p2", "bus/a"]);
    let inverters = Inverters::default();
    inverters.connect(&fixture, "a");
    inverters.first_limit("i1");
    fixture.json("backup night.backup");
    let history = list(&fixture.json("history -n 1000")["records"]);

    fixture.json("revoke --operator operate");
    fixture.json("put cap inverter=i1 kw=2");
    let last = inverters.await_limit("i1", 2.0);
    eventually("the slice on the pole's disk", || fixture.has_stored("p1", "operate").then_some(()));
    fixture.kill(&["s1", "s2", "s4", "p1", "p2", "bus/a"]);
    for keeper in ["s1", "s2", "s3", "s4"] {
        fs::remove_dir_all(fixture.path(&format!("cluster/controllers/{keeper}/data"))).unwrap();
    }
    fs::remove_file(fixture.path("cluster/gateways/bus/a/data/state")).unwrap();

    // Keepers with empty disks begin with the first three.
    fixture.start(&["s1", "s2", "s3"]);
    fixture.json("restore night.backup");
    fixture.json("put cap inverter=i2 kw=3");
    assert!(has_first(&list(&fixture.json("history -n 1000")["records"]), &history));

    fixture.start(&["s4", "p1", "p2", "bus/a"]);
    let inverters = Inverters::default();
    inverters.connect(&fixture, "a");
    // Its gateway has lost its disk, and those that are off could have been given its devices since the backup.
    let held = eventually("held devices", || Some(list(&fixture.json("status")["held"])).filter(|it| !it.is_empty()));
    fixture
        .json(&format!("release {}", Vec::from_iter(held.iter().map(|it| it["device"].as_str().unwrap())).join(" ")));
    inverters.await_limit("i2", 3.0);
    let first = inverters.first_limit("i1");
    assert!(first["version"].as_u64() > last["version"].as_u64(), "{first} after {last}");
    assert!(revision(&inverters.await_limit("i1", 6.0)) > revision(&last));
    let revoked = json!({"revoked": ["p3"], "revoked_operators": ["ann", "bob", "operate"], "alarms": []});
    eventually("the lost revocation", || has(&fixture.json("status"), &revoked).then_some(()));
}

#[test]
fn a_revocation_that_only_a_gateway_still_knows_of_comes_back_and_the_restore_takes_effect() {
    let (mut fixture, controllers) = (Fixture::of("88f3375"), ["s1", "s2", "s3", "s4", "p1", "p2"]);
    fixture.start(&controllers);
    fixture.start(&["bus/a"]);
    let inverters = Inverters::default();
    inverters.connect(&fixture, "a");
    inverters.first_limit("i1");
    fixture.json("backup night.backup");
    fixture.json("revoke bus/d");
    fixture.json("put cap inverter=i1 kw=2");
    inverters.await_limit("i1", 2.0);
    fixture.kill(&controllers);
    for name in controllers {
        fs::remove_dir_all(fixture.path(&format!("cluster/controllers/{name}/data"))).unwrap();
    }
    fixture.start(&controllers);
    fixture.json("restore night.backup --yes");
    fixture.json("put cap inverter=i1 kw=3");
    inverters.await_limit("i1", 3.0);
    assert!(list(&fixture.json("status")["revoked"]).contains(&json!("bus/d")));
}

/// Keepers with empty disks begin with the first three.
fn lose_every_keeper(fixture: &mut Fixture) {
    fixture.kill(&["s1", "s2", "s4"]);
    for keeper in ["s1", "s2", "s3", "s4"] {
        for file in ["keeper.redb", "history.redb"] {
            fs::remove_file(fixture.path(&format!("cluster/controllers/{keeper}/data/{file}"))).ok();
        }
    }
    fixture.start(&["s1", "s2", "s3", "s4"]);
    let is_known = |status: Vec<u8>| String::from_utf8_lossy(&status).contains("HAVE BEEN LOST").then_some(());
    eventually("the alarm of the loss", || is_known(fixture.run("status").stdout));
}

#[test]
fn a_backup_is_replaced_only_by_one_that_has_all_its_changes() {
    let mut fixture = Fixture::of("88f3375");
    fixture.start(&["s1", "s2", "s4", "p1", "p2"]);
    fixture.json("backup night.backup");
    fixture.json("revoke --operator operate");
    std::os::unix::fs::symlink("night.backup", fixture.path("link")).unwrap();
    fixture.json("backup link");
    assert!(fixture.path("link").is_symlink());
    let whole = fs::read(fixture.path("night.backup")).unwrap();
    eventually("the slice on a depot's disk", || fixture.has_stored("s1", "operate").then_some(()));
    lose_every_keeper(&mut fixture);
    // The changelog's step for a fail-safe that would ignore a tag.
    let program = fs::read_to_string(fixture.path("first.rules")).unwrap();
    fs::write(
        fixture.path("first.rules"),
        program.replace("share: number) at inverter", "share: number) at inverter take min"),
    )
    .unwrap();
    fixture.json("deploy first.rules --grid cluster/grid --yes");
    assert!(refusal(&fixture, "backup night.backup").contains("that the keepers lack"));
    assert_eq!(fs::read(fixture.path("night.backup")).unwrap(), whole);
    fixture.json("restore night.backup --yes --leave boost=unwritten");
    fixture.json("backup night.backup");
}

#[test]
fn a_restore_asks_before_it_undoes_changes_that_the_keepers_have_lost() {
    let mut fixture = Fixture::of("88f3375");
    fixture.start(&["s1", "s2", "s4", "p1", "p2"]);
    fixture.json("backup night.backup");
    let last = revision(&fixture.json("revoke --operator operate"));
    eventually("the slice on a depot's disk", || fixture.has_stored("s1", "operate").then_some(()));
    lose_every_keeper(&mut fixture);
    eventually("the extent of the loss", || {
        (fixture.json("history")["lost_up_to"].as_u64() >= Some(last)).then_some(())
    });
    let said = refusal(&fixture, "restore night.backup");
    assert!(said.contains("The keepers have lost those") && said.contains("--yes"), "{said}");
    fixture.json("restore night.backup --yes");
}

/// Enough for the keepers to archive some.
fn save_a_mebibyte(fixture: &Fixture) {
    (0..72).for_each(|count| _ = fixture.json(&format!("put note feeder=f1 words={count}{}", "z".repeat(15_000))));
}

fn whole_history(fixture: &Fixture) -> Vec<Value> {
    let history = list(&fixture.json("history -n 100000")["records"]);
    assert!(history.windows(2).all(|pair| pair[1]["previous"] == pair[0]["revision"]));
    history
}

#[test]
fn a_late_restore_puts_the_backups_history_before_what_the_keepers_have_archived_since() {
    let mut fixture = Fixture::of("88b231a");
    fixture.start(&["s1", "s2", "s4", "p1", "p2"]);
    fixture.json("revoke --operator operate");
    fixture.json("backup night.backup");
    let theirs = whole_history(&fixture);
    eventually("the slice on a depot's disk", || fixture.has_stored("s1", "operate").then_some(()));
    lose_every_keeper(&mut fixture);
    fixture.json("deploy second.rules --grid cluster/grid --yes");
    save_a_mebibyte(&fixture);
    let own = whole_history(&fixture);
    fixture.json("restore night.backup --yes");
    let both = whole_history(&fixture);
    assert!(has_first(&both, &theirs) && both.len() == theirs.len() + own.len() + 1);
}

#[test]
fn a_history_that_is_too_long_for_one_request_is_restored_whole() {
    let mut fixture = Fixture::of("a79917ef");
    fixture.start(&["s1", "s2", "s4", "p1", "p2"]);
    fixture.json("revoke --operator operate");
    let revoked = revision(&fixture.json("revoke bus/d"));
    save_a_mebibyte(&fixture);
    fixture.json("backup night.backup");
    let count = whole_history(&fixture).len();
    // The revisions that a revocation has skipped have room for 9 MB more.
    let mut backup = Backup::parse(&fs::read_to_string(fixture.path("night.backup")).unwrap()).unwrap();
    let at = backup.archive.iter().position(|record| record.revision == revoked).unwrap();
    let last = backup.archive[at - 1].clone();
    let long = |previous| Record { previous, revision: previous + 1, what: "w".repeat(15_000), ..last.clone() };
    backup.archive[at].previous += 600;
    backup.archive.splice(at..at, (last.revision..).take(600).map(long));
    fs::write(fixture.path("night.backup"), backup.to_text()).unwrap();

    eventually("the slice on a depot's disk", || fixture.has_stored("s1", "operate").then_some(()));
    lose_every_keeper(&mut fixture);
    fixture.json("restore night.backup --yes");
    let history = whole_history(&fixture);
    assert!(history[0]["revision"] == 1 && history.len() > count + 600);
}
