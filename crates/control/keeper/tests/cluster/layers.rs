//! Rows with one key lie in layers. Each is shown, and ends by itself alone.

use poletop_keeper::{Answer, Change, FactRow};

use crate::bench::{Cluster, seconds};
use crate::operator::{delete, delete_of, put, put_for};

const HOURS: Option<u32> = Some(8 * 3600);

fn ceiling(pu: &str, for_s: Option<u32>) -> Change {
    put_for(&format!("ceiling feeder=f2 pu={pu}"), for_s)
}

/// The ceilings of f2, from the one in force down. The grid model has 1.04.
fn layers(cluster: &mut Cluster) -> Vec<String> {
    let top = cluster.read().facts().into_iter().filter(|it| it.relation == "ceiling" && it.row["feeder"] == "f2");
    let all = |top: FactRow| [top.clone()].into_iter().chain(top.covers);
    top.flat_map(all).map(|it| it.row["pu"].clone()).collect()
}

#[test]
fn deleting_a_timed_row_brings_back_the_lasting_one_and_says_so() {
    let mut cluster = Cluster::of(3);
    cluster.save(ceiling("1.03", None));
    cluster.save(ceiling("1.02", Some(900)));
    assert_eq!(layers(&mut cluster), ["1.02", "1.03"]);
    let Some(Answer::Saved { warnings, .. }) = cluster.try_change(delete("ceiling feeder=f2")) else { panic!() };
    assert!(warnings.contains("`ceiling feeder=f2 pu=1.03` is in force, from revision 2"), "{warnings}");
    assert_eq!(layers(&mut cluster), ["1.03"]);
    cluster.save(delete("ceiling feeder=f2"));
    assert_eq!(layers(&mut cluster), [""; 0]);
}

#[test]
fn a_short_row_only_covers_a_longer_one_through_a_power_cut() {
    let mut cluster = Cluster::of(3);
    cluster.save(ceiling("1.03", HOURS));
    cluster.save(ceiling("1.02", Some(60)));
    cluster.crash(0..3);
    cluster.start(0..3);
    assert_eq!(layers(&mut cluster), ["1.02", "1.03", "1.04"]);
    cluster.run_for(seconds(61));
    assert_eq!(layers(&mut cluster), ["1.03", "1.04"]);
    cluster.save(delete("ceiling feeder=f2"));
    assert_eq!(layers(&mut cluster), ["1.04"]);
}

#[test]
fn a_lasting_row_covers_timed_ones_which_end_on_time_under_it() {
    let mut cluster = Cluster::of(3);
    cluster.save(ceiling("1.01", HOURS));
    cluster.save(ceiling("1.02", Some(10)));
    cluster.save(ceiling("1.03", None));
    assert_eq!(layers(&mut cluster), ["1.03", "1.02", "1.01"]);
    cluster.run_for(seconds(11));
    assert_eq!(layers(&mut cluster), ["1.03", "1.01"]);
    cluster.save(delete("ceiling feeder=f2"));
    assert_eq!(layers(&mut cluster), ["1.01"]);
}

#[test]
fn a_delete_may_name_its_row_and_is_refused_if_that_is_gone() {
    let mut cluster = Cluster::of(3);
    let of = |revision| delete_of("ceiling feeder=f2", Some(revision), false);
    let [long, short] = [cluster.save(ceiling("1.01", HOURS)), cluster.save(ceiling("1.02", Some(900)))];
    cluster.save(of(long));
    cluster.assert_refuses(of(long), "has ended");
    cluster.save(of(0));
    assert_eq!(layers(&mut cluster), ["1.02"]);
    let replaced = cluster.save(ceiling("1.03", None));
    cluster.save(ceiling("1.035", None));
    cluster.assert_refuses(of(replaced), "has been replaced");
    cluster.assert_refuses(of(0), "has been replaced");
    cluster.assert_refuses(delete_of("ceiling feeder=f2", Some(short), true), "not both");
    assert_eq!(layers(&mut cluster), ["1.035", "1.02"]);
    cluster.save(delete_of("ceiling feeder=f2", None, true));
    assert_eq!(layers(&mut cluster), [""; 0]);
}

#[test]
fn an_operator_renews_their_own_row_and_nobody_elses() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.send_as("ann", leader, ceiling("1.02", Some(600)));
    cluster.run_for(seconds(3));
    for _ in 0..3 {
        cluster.save(ceiling("1.02", Some(900)));
    }
    assert_eq!(layers(&mut cluster), ["1.02", "1.02", "1.04"]);
    cluster.save(delete("ceiling feeder=f2"));
    assert_eq!(cluster.read().facts()[0].operator, "ann");
    cluster.save(ceiling("1.02", HOURS));
    cluster.save(ceiling("1.02", Some(60)));
    assert_eq!(layers(&mut cluster).len(), 4, "a shorter row renews nothing");
}

#[test]
fn one_row_of_a_timed_file_is_deleted_alone() {
    let mut cluster = Cluster::of(3);
    cluster.save(put("ceiling feeder=f1 pu=1.03"));
    let (relation, name, text) = ("ceiling".into(), "low.csv".into(), "feeder,pu\nf1,1.01\nf2,1.01\n".into());
    cluster.save(Change::PutFile { relation, name, text, for_s: HOURS });
    cluster.save(delete("ceiling feeder=f1"));
    assert!(cluster.has("ceiling feeder=f1 pu=1.03"));
    assert_eq!(layers(&mut cluster), ["1.01", "1.04"]);
}

#[test]
fn a_put_that_names_a_revision_covers_no_later_row() {
    let mut cluster = Cluster::of(3);
    let after = |revision| {
        let Change::Put { relation, row, for_s, .. } = ceiling("1.05", HOURS) else { unreachable!() };
        Change::Put { relation, row, for_s, based_on: Some(revision) }
    };
    let crews = cluster.save(ceiling("1.01", None));
    cluster.save(put("ceiling feeder=f1 pu=1.03"));
    cluster.assert_refuses(after(crews - 1), "has been put since");
    cluster.save(after(crews));
    assert_eq!(layers(&mut cluster), ["1.05", "1.01"]);
}
