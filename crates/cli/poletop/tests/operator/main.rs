//! The operator's commands against real controller processes.

mod cluster;
mod costly_programs;
mod long_life;
mod mischief;
mod undoing;
mod upkeep;

use cluster::{Cluster, PROGRAM};
use serde_json::json;

#[test]
fn an_operators_day() {
    let mut cluster = Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")]);
    cluster.write("second.rules", &PROGRAM.replace("0)", "1)"));
    cluster.write("broken.rules", &PROGRAM.replace("if cap", "if cup"));
    assert!(cluster.says("deploy first.rules --grid cluster/grid").starts_with("Saved as revision 1"));
    cluster.assert_fails("deploy broken.rules", 1, "broken.rules:2");
    cluster.assert_fails("deploy --grid nowhere", 1, "nowhere");
    cluster.assert_fails("put cap pump=p2 kw=1", 1, "p2");
    cluster.write("caps.txt", "pump,kw\np1,4\np2,4\n");
    cluster.assert_fails("put cap --from caps.txt", 1, "caps.txt:3");
    cluster.assert_fails("put cap pump=p1 --from caps.txt", 2, "cannot be used with");
    cluster.assert_fails("put cap p1 1", 2, "name the column");

    let mut saved = cluster.json("put cap pump=p1 kw=5");
    assert_eq!(saved.as_object_mut().unwrap().remove("reach").unwrap()["out_of_reach"], json!(["pump/p1"]));
    assert_eq!(saved, json!({"outcome": "saved", "revision": 2, "warnings": ""}));
    cluster.says("put cap pump=p1 kw=3 --for 2h");
    let facts = cluster.says("facts");
    assert!(facts.contains("revision 3, ends in 1h") && facts.contains("\n  covers cap kw=5 pump=p1"), "{facts}");
    cluster.says("delete cap pump=p1 --all");
    assert_eq!(cluster.json("facts"), json!({"revision": 4, "facts": []}));

    cluster.says("deploy second.rules --shadow");
    assert_eq!(cluster.json("status")["shadow"]["name"], "second.rules");
    // It needs no reading, so its effect is known though no gateway answers.
    cluster.assert_fails("promote", 1, "limit: 1 of 1 setpoint would move");
    cluster.says("promote --yes");
    cluster.assert_fails("drop", 1, "no shadow");
    assert!(cluster.says("rollback --yes").ends_with("In force since revision 7: first.rules\n"));
    assert!(cluster.says("status").contains("first.rules, since revision 7"));
    cluster.assert_fails("revoke a", 1, "is a keeper");
    cluster.assert_fails("keeper replace a b", 1, "keeper already");
    assert!(cluster.says("history -n 1").ends_with("roll back the last deploy\n"));

    ["a", "b", "c"].into_iter().for_each(|name| cluster.kill(name));
    cluster.assert_fails("put cap pump=p1 kw=1 --timeout 1s", 1, "no keeper is leading");
    cluster.assert_fails("put cap pump=p1 kw=1 --timeout 1s --id again", 3, "--id again");
    cluster.write("controller.csv", "id\na\nb\nc\n");
    cluster.assert_fails("deploy --grid . --timeout 1s --id again", 3, "--id again");
}

#[test]
fn rows_of_the_grid_model_are_put_and_deleted_one_by_one_or_from_folders() {
    let cluster = Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")]);
    cluster.says("deploy first.rules --grid cluster/grid");
    assert!(cluster.says("grid put pump id=p2 controller=b").starts_with("Saved as revision 2"));
    cluster.says("put cap pump=p2 kw=1");
    cluster.assert_fails("grid delete pump id=p2", 1, "which `cap kw=1 pump=p2` names");
    cluster.assert_fails("grid put pump id=p3 controller=d", 1, "there is no controller called `d`");
    cluster.assert_fails("grid delete pump id=p1 --profile cluster/operators/operate.toml", 1, "administer");

    for (folder, rows) in [("added", "id,controller\np3,c\np2,c\n"), ("removed", "id\np1\n")] {
        std::fs::create_dir(cluster.path(folder)).unwrap();
        cluster.write(&format!("{folder}/pump.csv"), rows);
    }
    cluster.says("grid patch --put added --delete removed --yes");
    assert!(cluster.says("history -n 1").ends_with("in the grid model, delete pump id=p1, and put 2 rows of pump\n"));
    cluster.assert_fails("put cap pump=p1 kw=1", 1, "there is no pump called `p1`");
    cluster.says("delete cap pump=p2");

    cluster.assert_fails("deploy --grid cluster/grid", 1, "would be undone by this grid model");
    cluster.assert_fails("grid get --out cluster/grid", 1, "add --replace");
    cluster.says("grid get --out now");
    assert_eq!(std::fs::read_to_string(cluster.path("now/pump.csv")).unwrap(), "id,controller\np2,c\np3,c\n");
    cluster.says("deploy --grid now");
}

#[test]
fn a_program_of_several_files_is_kept_whole_when_they_change_on_disk() {
    let cluster = Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")]);
    cluster.write("whole.rules", "use \"first.rules\". use \"spare.rules\".");
    cluster.write(
        "spare.rules",
        "use \"whole.rules\".\nfact spare(pump; kw: 0..5) at pump.\nlimit(P, Kw) if spare(P, Kw).",
    );
    cluster.says("deploy whole.rules --grid cluster/grid");
    cluster.assert_fails("put spare pump=p1 kw=6", 1, "in the range 0..5");

    cluster.write("spare.rules", "\n\nlimit(P, Kw) if spare(P, Kw).");
    cluster.assert_fails("deploy whole.rules", 1, "spare.rules:3");
    cluster.says("deploy first.rules");
    cluster.assert_fails("put spare pump=p1 kw=1", 1, "no fact called `spare`");
    cluster.says("rollback");
    cluster.says("put spare pump=p1 kw=1");
    assert!(cluster.says("history").contains("whole.rules"));
}

#[test]
fn a_change_that_is_saved_says_so_by_its_status_even_if_it_cannot_print() {
    let cluster = Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")]);
    cluster.says("deploy first.rules --grid cluster/grid");
    let full = || std::fs::File::create("/dev/full").unwrap();
    let status = cluster.command("put cap pump=p1 kw=5 --timeout 2m").stdout(full()).stderr(full()).status();
    assert_eq!((status.unwrap().code(), &cluster.json("facts")["revision"]), (Some(0), &json!(2)));
}
