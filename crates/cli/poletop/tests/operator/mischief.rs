//! What somebody with the role `operate`, or with no certificate at all, must not be able to do to an administrator.

use std::net::TcpStream;
use std::time::Duration;

use poletop_operator::{Change, Client, Outcome};
use poletop_trust::{Access, Profile};

use crate::cluster::{Cluster, PROGRAM};

const AS_OPERATE: &str = "--profile cluster/operators/operate.toml";

fn cluster_with_notes() -> Cluster {
    let cluster = Cluster::start(&[("a", "a"), ("b", "b"), ("c", "c")]);
    cluster.write("first.rules", &format!("{PROGRAM} fact note(words: text) everywhere."));
    cluster.says("deploy first.rules --grid cluster/grid");
    cluster
}

fn note(words: String) -> Change {
    Change::Put { relation: "note".into(), row: [("words".into(), words)].into(), for_s: None, based_on: None }
}

fn profile(cluster: &Cluster, access: Access) -> Profile {
    Profile::load(&cluster.layout().profile(access)).unwrap()
}

#[test]
fn promote_is_refused_if_the_reviewed_shadow_has_been_replaced() {
    let cluster = cluster_with_notes();
    cluster.write("good.rules", &PROGRAM.replace("0)", "1)"));
    cluster.write("evil.rules", &PROGRAM.replace("0)", "9)"));
    cluster.says(&format!("deploy --shadow good.rules {AS_OPERATE}"));
    cluster.assert_fails("promote", 1, "name the one that you reviewed");

    cluster.says("deploy --shadow good.rules");
    let reviewed = cluster.json("shadow")["fingerprint"].as_str().unwrap().to_owned();
    cluster.says(&format!("deploy --shadow evil.rules {AS_OPERATE}"));
    for command in ["promote", "promote good.rules", &format!("promote {reviewed}")] {
        cluster.assert_fails(command, 1, "not the one that you named");
    }
    assert_eq!(cluster.json("status")["program"]["name"], "first.rules");

    cluster.says(&format!("deploy --shadow good.rules {AS_OPERATE}"));
    cluster.says(&format!("promote {reviewed} --yes"));
    assert_eq!(cluster.json("status")["program"]["name"], "good.rules");
}

#[test]
fn a_promotion_that_is_repeated_by_its_id_is_saved_though_another_shadow_has_come_since() {
    let cluster = cluster_with_notes();
    cluster.write("good.rules", &PROGRAM.replace("0)", "1)"));
    cluster.write("next.rules", &PROGRAM.replace("0)", "2)"));
    cluster.says("deploy --shadow good.rules");
    let revision = cluster.json("promote --id once --yes")["revision"].clone();
    cluster.says("deploy --shadow next.rules");
    assert_eq!(cluster.json("promote --id once")["revision"], revision);
}

#[test]
fn an_operators_text_cannot_forge_a_line_or_steer_the_terminal() {
    let cluster = cluster_with_notes();
    let forgery = "x\nFORGED\r\u{1b}[2K\u{9b}1A\u{202e}";
    let client = Client::new(profile(&cluster, Access::Operate));
    let program = poletop_operator::ProgramText { name: forgery.into(), text: PROGRAM.into() };
    for change in [note(forgery.into()), Change::Shadow { program }] {
        assert!(matches!(client.change(change), Outcome::Saved { .. }));
    }
    for command in ["history", "facts", "status", "shadow", "watch note --once"] {
        let shown = cluster.says(command);
        assert!(shown.contains(r"x\nFORGED\r\u{1b}[2K"), "{command}: {shown}");
        assert!(shown.chars().all(|it| it == '\n' || (' '..='~').contains(&it)), "{command}: {shown:?}");
    }
}

#[test]
fn a_change_that_is_too_large_is_refused_and_leaves_nothing_behind() {
    let cluster = cluster_with_notes();
    let outcome = Client::new(profile(&cluster, Access::Operate)).change(note("x".repeat(100_000)));
    assert!(matches!(&outcome, Outcome::Refused { reason } if reason.contains("may have 16384 bytes")), "{outcome:?}");
    assert_eq!(cluster.json("status")["revision"], 1);
}

#[test]
fn idle_connections_make_room_for_a_revocation() {
    let cluster = cluster_with_notes();
    let leader = cluster.json("status")["name"].clone();
    let keepers = profile(&cluster, Access::Administer).keepers;
    let address = &keepers.iter().find(|keeper| leader == keeper.name).unwrap().address;
    let idle: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    cluster.says("revoke --operator operate");

    // Only the oldest have been closed. Had the revocation waited for room, all the early ones would have timed out.
    let is_open = |stream: &TcpStream| {
        stream.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
        stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(!is_open(&idle[0]) && is_open(&idle[80]));
}
