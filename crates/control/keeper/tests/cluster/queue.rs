//! Many changes at once, on a grid that is slow to compile.

use std::time::Duration;

use poletop_keeper::{Answer, Change, Request, Ticket};
use poletop_plan::Revision;

use crate::bench::{Cluster, Links, STANDARD, seconds};
use crate::operator::{CURTAIL, deploy, put};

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

#[test]
fn followers_plan_after_the_slices_have_spread_and_before_an_election_could_end() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    cluster.run_for(seconds(5));
    let ticket = cluster.send_to(leader, "<a>", ceiling(1));
    assert!(cluster.run_until(seconds(5), |cluster| cluster.answers.contains_key(&ticket)));
    let planned = |cluster: &Cluster| cluster.boards.iter().filter(|board| board.published == Revision(2)).count();
    cluster.crash([leader]);
    let by_the_leader = planned(&cluster);
    cluster.run_for(Duration::from_millis(800));
    assert!(by_the_leader <= 1 && planned(&cluster) == by_the_leader);
    cluster.run_for(seconds(1));
    assert_eq!(planned(&cluster), by_the_leader + 4);
}

#[test]
fn on_slow_links_changes_share_a_round_trip_and_each_is_judged_after_those_before_it() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    cluster.links = Links { delay_ms: 500, loss: 0.0, ..STANDARD };
    let inverse = deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu)."));
    let changes = [Some(inverse), Some(put("ceiling feeder=f1 pu=0")), ceiling(1), ceiling(1), ceiling(2)];
    let ids = ["<a>", "<b>", "<c>", "<c>", "<d>"];
    let tickets: Vec<_> = ids.into_iter().zip(changes).map(|(id, it)| cluster.send_to(leader, id, it)).collect();
    cluster.run_for(seconds(3));
    let revision = |ticket| match cluster.answers.get(ticket) {
        Some(Answer::Saved { revision, .. }) => Some(*revision),
        Some(Answer::Refused { .. }) => None,
        other => panic!("{ticket:?} has {other:?}"),
    };
    assert_eq!(Vec::from_iter(tickets.iter().map(revision)), [Some(2), None, Some(3), Some(3), Some(4)]);
}

/// The revision of each change that was saved, and how many compiles the leader made.
fn send_at_once(cluster: &mut Cluster, changes: Vec<Change>) -> (Vec<Option<u64>>, usize) {
    let leader = cluster.settle(5);
    cluster.compile_time = Duration::from_millis(500);
    let before = cluster.boards[leader].compiles;
    let send = |(nth, change)| cluster.send_to(leader, &format!("<{nth}>"), Some(change));
    let tickets: Vec<_> = changes.into_iter().enumerate().map(send).collect();
    assert!(cluster.run_until(seconds(30), |cluster| tickets.iter().all(|it| cluster.answers.contains_key(it))));
    let revision = |ticket| match &cluster.answers[ticket] {
        Answer::Saved { revision, .. } => Some(*revision),
        Answer::Refused { .. } => None,
        other => panic!("{ticket:?} has {other:?}"),
    };
    (tickets.iter().map(revision).collect(), cluster.boards[leader].compiles - before)
}

fn exempt(nth: usize) -> Change {
    put(&format!("exempt inverter=f1i{nth}"))
}

#[test]
fn facts_that_queue_up_share_a_compile_and_only_the_last_is_planned() {
    let mut cluster = Cluster::of(5);
    let (revisions, compiles) = send_at_once(&mut cluster, (0..12).map(exempt).collect());
    assert_eq!((revisions, compiles), ((2..14).map(Some).collect(), 2));
    cluster.settle(5);
    assert_eq!(Vec::from_iter(cluster.plans.keys().map(|revision| revision.0)), [1, 2, 13]);
    assert!((0..12).all(|nth| cluster.has(&format!("exempt inverter=f1i{nth}"))));
    assert_eq!(cluster.read().history().count(), 13);
}

#[test]
fn a_bad_fact_in_a_queue_is_refused_alone() {
    let mut cluster = Cluster::of(5);
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    let (misspelt, impossible) = (put("exempt inverter=nobody"), put("ceiling feeder=f1 pu=0"));
    let changes = vec![exempt(0), exempt(1), misspelt, exempt(2), exempt(3), impossible, exempt(4), exempt(5)];
    let (revisions, _) = send_at_once(&mut cluster, changes);
    assert_eq!(revisions, [Some(3), Some(4), None, Some(5), Some(6), None, Some(7), Some(8)]);
}

#[test]
fn a_bad_fact_is_refused_though_the_next_would_replace_it() {
    let mut cluster = Cluster::of(5);
    cluster.save(deploy("inverse.rules", &format!("{CURTAIL} inverse(F, 1 / Pu) if ceiling(F, Pu).")));
    let changes = vec![exempt(0), put("ceiling feeder=f1 pu=0"), put("ceiling feeder=f1 pu=1.04")];
    assert_eq!(send_at_once(&mut cluster, changes).0, [Some(3), None, Some(4)]);
}

#[test]
fn a_change_whose_time_runs_out_in_the_queue_or_in_the_compiler_is_never_saved() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.compile_time = seconds(3);
    cluster.send_to(leader, "<first>", ceiling(1));
    cluster.run_for(Duration::from_millis(100));
    let tickets = [(1, 2), (4, 3), (20, 4)].map(|(within_s, nth)| {
        let (ticket, request) =
            (Ticket(cluster.requests.len() as u64), Request::unsigned(format!("<{nth}>"), ceiling(nth).unwrap()));
        cluster.requests.push(request.id.clone());
        let deadline = cluster.clocks(leader).0 + seconds(within_s);
        cluster.boards[leader].keeper.as_mut().unwrap().submit_by(deadline, ticket, request);
        ticket
    });
    assert!(cluster.run_until(seconds(20), |cluster| cluster.answers.contains_key(&tickets[2])));
    let answers = tickets.map(|ticket| &cluster.answers[&ticket]);
    assert!(
        matches!(answers, [Answer::Unavailable(_), Answer::Unavailable(_), Answer::Saved { revision: 3, .. }]),
        "{answers:?}"
    );
}

#[test]
fn an_operator_who_fills_the_queue_holds_up_their_revocation_for_one_compile() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.compile_time = seconds(2);
    (0..100).for_each(|_| _ = cluster.send_as("thief", leader, put("exempt inverter=nobody")));
    cluster.run_for(seconds(1));
    let ticket = cluster.send_as("ann", leader, Change::RevokeOperator { operator: "thief".into() });
    cluster.run_for(seconds(4));
    assert!(matches!(cluster.answers.get(&ticket), Some(Answer::Saved { .. })), "{:?}", cluster.answers.get(&ticket));
}
