//! No command undoes in silence what another operator has saved.

use serde_json::{Value, json};

use crate::cluster::{Cluster, PROGRAM};

/// Of 30 pumps, so that one is too few for a large effect. The program reads nothing, so its effect is always known.
const TAGS: &str = "table pump(id; controller) at controller. fact tag(pump) at pump.
    output limit(pump; kw: number) at pump take min. failsafe limit(P, 0) if pump(P, _). limit(P, 10) if pump(P, _).";

fn start() -> Cluster {
    Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")])
}

fn last_change(cluster: &Cluster) -> Value {
    let history = cluster.json("history -n 1");
    serde_json::from_str::<Value>(history["records"][0]["statement"].as_str().unwrap()).unwrap()[1].take()
}

#[test]
fn a_change_of_program_that_lifts_one_tag_must_name_it() {
    let cluster = start();
    let pumps = (0..30).fold("id,controller\n".to_owned(), |text, nth| format!("{text}p{nth},a\n"));
    cluster.write("cluster/grid/pump.csv", &pumps);
    cluster.write("unread.rules", TAGS);
    cluster.write("tags.rules", &format!("{TAGS} limit(P, 0) if tag(P)."));
    cluster.write("but_p1.rules", &format!("{TAGS} limit(P, 0) if tag(P), P != \"p1\"."));
    cluster.write("but_p2.rules", &format!("{TAGS} limit(P, 0) if tag(P), P != \"p2\"."));
    cluster.says("deploy unread.rules --grid cluster/grid");
    cluster.says("deploy tags.rules");
    cluster.says("put tag pump=p1");
    cluster.assert_fails("rollback", 1, "`tag pump=p1` would lose its effect");
    cluster.assert_fails("deploy but_p1.rules", 1, "no longer hold 1 setpoint, such as limit(p1)");
    cluster.write("toothless.rules", &format!("{TAGS} limit(P, 10) if tag(P)."));
    for change in ["deploy but_p1.rules", "deploy toothless.rules", "rollback 1"] {
        cluster.assert_fails(&format!("{change} --yes"), 1, "--yes --shelve tag");
        cluster.assert_fails(&format!("{change} --yes --shelve lid"), 1, "--shelve tag");
    }
    cluster.says("deploy but_p2.rules");
    cluster.says("rollback 1 --yes --shelve tag");
}

#[test]
fn a_change_of_program_names_the_revision_that_its_preview_showed() {
    let cluster = start();
    for name in ["ann", "bob", "cyd"] {
        cluster.write(&format!("{name}.rules"), &format!("{PROGRAM} // {name}"));
    }
    cluster.says("deploy first.rules --grid cluster/grid");
    assert_eq!(last_change(&cluster)["based_on"], 0);
    cluster.says("deploy --shadow cyd.rules");
    cluster.says("deploy bob.rules --id once");
    assert_eq!(last_change(&cluster)["based_on"], 1);
    assert_eq!(cluster.json("deploy bob.rules --id once")["revision"], 3);
    cluster.assert_fails("deploy ann.rules --based-on 2 --yes", 1, "bob.rules is in force since revision 3");
    cluster.assert_fails("promote", 1, "the program of revision 3, which is newer than the shadow");
}

#[test]
fn a_delete_ends_one_row_and_says_which_is_back() {
    let cluster = start();
    cluster.says("deploy first.rules --grid cluster/grid");
    for row in ["kw=5", "kw=4 --for 8h", "kw=3 --for 15m"] {
        cluster.says(&format!("put cap pump=p1 {row}"));
    }
    let top = cluster.json("facts")["facts"][0].take();
    assert_eq!([&top, &top["covers"][0], &top["covers"][1]].map(|it| &it["revision"]), [4, 3, 2]);
    cluster.says("delete cap pump=p1 --revision 3");
    assert!(
        cluster.json("delete cap pump=p1")["warnings"].as_str().unwrap().contains("`cap kw=5 pump=p1` is in force")
    );
    assert_eq!(cluster.json("facts")["facts"][0]["row"], json!({"pump": "p1", "kw": "5"}));
}

#[test]
fn a_preview_shows_a_looser_failsafe_and_clearing_a_schedule_asks() {
    let cluster = start();
    let capped = format!("{TAGS} schedule cap(pump; kw: number) at pump optional. limit(P, Kw) if cap(P, Kw).");
    cluster.write("cluster/grid/pump.csv", "id,controller\np1,a\n");
    cluster.write("capped.rules", &capped);
    cluster.write("loose.rules", &capped.replace("failsafe limit(P, 0)", "failsafe limit(P, 10)"));
    let in_hours =
        |hours: i64| jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 3_600 * hours).unwrap();
    cluster.write("cap.csv", &format!("pump,from,until,kw\np1,{},{},2\n", in_hours(1), in_hours(2)));
    cluster.says("deploy capped.rules --grid cluster/grid");
    cluster.assert_fails("deploy loose.rules", 1, "The fail-safe of limit would be looser at 1 device, by 10.0 kw");
    cluster.says("schedule cap --from cap.csv --no-wait");
    cluster.assert_fails("schedule cap --clear --no-wait", 1, "cap has 1 row for 1 device");
    cluster.says("schedule cap --clear --no-wait --yes");
}
