//! Many changes at once, on a grid that is slow to compile.

use std::time::Duration;

use poletop_keeper::{Answer, Change, Ticket};
use poletop_plan::Revision;

use crate::bench::{Cluster, seconds};
use crate::operator::put;

fn ceiling(nth: usize) -> Option<Change> {
    Some(put(&format!("ceiling feeder=f1 pu=1.0{nth:02}")))
}

/// Sends twenty changes, and returns the leader.
fn queue_up() -> (Cluster, usize, Vec<Ticket>) {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    cluster.compile_time = Duration::from_millis(500);
    let tickets = (0..20).map(|nth| cluster.send_to(leader, &format!("<{nth}>"), ceiling(nth))).collect();
    (cluster, leader, tickets)
}

#[test]
fn a_request_that_is_sent_again_is_answered_as_soon_as_it_is_saved() {
    let (mut cluster, leader, tickets) = queue_up();
    let early = cluster.send_to(leader, "<2>", ceiling(2));
    assert!(cluster.run_until(seconds(5), |cluster| cluster.answers.contains_key(&tickets[2])));
    let late = cluster.send_to(leader, "<2>", ceiling(2));
    let other = cluster.send_to(leader, "<2>", ceiling(3));
    assert!(matches!(cluster.answers[&tickets[2]], Answer::Saved { revision: 4, .. }));
    assert!([early, late].iter().all(|copy| cluster.answers.get(copy) == cluster.answers.get(&tickets[2])));
    assert!(matches!(cluster.answers.get(&other), Some(Answer::Refused { .. })));
}

#[test]
fn followers_skip_most_revisions_of_a_queue_and_plan_the_last() {
    let (mut cluster, leader, tickets) = queue_up();
    assert!(cluster.run_until(seconds(20), |cluster| cluster.answers.len() > tickets.len()));
    cluster.run_for(seconds(3));
    for at in (0..5).filter(|&at| at != leader) {
        let board = &cluster.boards[at];
        assert!(board.compiles <= 8 && board.published == Revision(21), "{} compiles", board.compiles);
    }
}
