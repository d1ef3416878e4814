//! A change that names the revision that it was made from does not undo a later deploy.

use poletop_keeper::{Answer, Change};

use crate::bench::{Cluster, seconds};
use crate::operator::{CURTAIL, deploy, grid_with, program, promote, put};

fn edition(name: &str) -> Change {
    deploy(name, &format!("{CURTAIL} // {name}"))
}

#[test]
fn a_change_is_refused_if_a_program_or_a_model_has_been_deployed_since_its_base() {
    let mut cluster = Cluster::of(3);
    cluster.save(Change::Shadow { program: program("shadow.rules", CURTAIL) });
    let new_model = || grid_with("note", |_| "id\n".to_owned());
    for meanwhile in [edition("bob"), new_model(), Change::rollback(None)] {
        let base = cluster.read().revision.0;
        cluster.save(meanwhile);
        for change in [edition("ann"), new_model(), Change::rollback(None), promote(CURTAIL)] {
            cluster.assert_refuses(change.based_on(Some(base)), "another deploy was saved meanwhile");
        }
    }
    let base = cluster.read().revision.0;
    cluster.assert_refuses(edition("ann").based_on(Some(base + 1)), "no such revision");
    cluster.save(put("ceiling feeder=f1 pu=1.03"));
    cluster.save(edition("ann").based_on(Some(base)));
}

#[test]
fn of_two_deploys_from_one_base_that_are_sent_together_one_is_saved() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    let tickets = ["ann", "bob"].map(|name| cluster.send_as(name, leader, edition(name).based_on(Some(1))));
    assert!(cluster.run_until(seconds(60), |cluster| tickets.iter().all(|it| cluster.answers.contains_key(it))));
    let answers = tickets.map(|ticket| &cluster.answers[&ticket]);
    assert!(matches!(answers, [Answer::Saved { .. }, Answer::Refused { .. }]), "{answers:?}");
}

#[test]
fn a_repeated_request_is_the_same_whatever_its_preview_showed() {
    let mut cluster = Cluster::of(3);
    let first = cluster.try_as("once", &edition("ann").based_on(Some(1)).shelving_all());
    for base in [Some(1), Some(2), None] {
        assert_eq!(cluster.try_as("once", &edition("ann").based_on(base)), first);
    }
    assert!(matches!(cluster.try_as("once", &edition("bob").based_on(Some(1))), Some(Answer::Refused { .. })));
}

#[test]
fn a_statement_has_the_newer_fields_only_if_they_are_given() {
    assert_eq!(Change::rollback(None).statement("a"), r#"["a",{"do":"rollback","to":null}]"#);
    assert_eq!(Change::deploy(None, None).statement("a"), r#"["a",{"do":"deploy","program":null,"grid":null}]"#);
    assert_eq!(Change::promote("f".into()).statement("a"), r#"["a",{"do":"promote","fingerprint":"f"}]"#);
    assert_eq!(
        Change::delete("f".into(), [].into()).statement("a"),
        r#"["a",{"do":"delete","relation":"f","row":{}}]"#
    );
    assert_eq!(
        Change::rollback(None).based_on(Some(4)).shelving_all().statement("a"),
        r#"["a",{"do":"rollback","to":null,"based_on":4,"shelve":["*"]}]"#
    );
}
