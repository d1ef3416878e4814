//! Changes that are better lost than late, such as a SCADA master's commands.

use std::time::Duration;

use poletop_keeper::{Answer, Request, Role, Ticket};
use poletop_plan::Revision;

use crate::bench::{Cluster, Links, NAMES, STANDARD, seconds};
use crate::operator::put;

const COMMAND: &str = "ceiling feeder=f1 pu=1.01";
const WITHIN: Duration = seconds(10);

type Fault = fn(&mut Cluster, usize);

/// Each leaves the leader with no majority, and lets nobody else lead.
const FAULTS: [Fault; 4] = [
    |cluster, leader| cluster.crash(others(leader)),
    |cluster, leader| others(leader).for_each(|at| cluster.boards[at].paused_until = cluster.now + 2 * WITHIN),
    |cluster, _| (0..NAMES.len()).for_each(|at| cluster.isolate(&[at])),
    |cluster, leader| others(leader).for_each(|at| cluster.boards[at].disk_is_full = true),
];

fn others(leader: usize) -> impl Iterator<Item = usize> {
    (0..NAMES.len()).filter(move |&at| at != leader)
}

fn command(cluster: &mut Cluster, leader: usize, within: Duration) -> Ticket {
    let (ticket, request) = (Ticket(cluster.requests.len() as u64), Request::unsigned("<command>", put(COMMAND)));
    cluster.requests.push(request.id.clone());
    let deadline = cluster.clocks(leader).0 + within;
    cluster.boards[leader].keeper.as_mut().unwrap().submit_by(deadline, ticket, request);
    cluster.drive(leader);
    ticket
}

/// Lets the command's time run out, and then ends every fault.
fn takes_effect_late(cluster: &mut Cluster, time_left: Duration) -> bool {
    cluster.run_for(time_left);
    let was_in_time = cluster.plans.contains_key(&Revision(2));
    cluster.run_for(2 * WITHIN);
    cluster.cuts.clear();
    cluster.boards.iter_mut().for_each(|board| board.disk_is_full = false);
    cluster.start(0..NAMES.len());
    cluster.settle(cluster.first_keepers);
    !was_in_time && cluster.has(COMMAND)
}

#[test]
fn a_command_to_a_leader_that_has_lost_its_majority_never_takes_effect() {
    for (nth, fault) in FAULTS.into_iter().enumerate() {
        for (keepers, after_ms) in [(3, 0), (5, 0), (3, 500), (5, 1_500)] {
            let mut cluster = Cluster::of(keepers);
            let leader = cluster.settle(keepers);
            fault(&mut cluster, leader);
            cluster.run_for(Duration::from_millis(after_ms));
            assert_eq!(cluster.role(leader), Some(Role::Leader));
            let ticket = command(&mut cluster, leader, WITHIN);
            assert!(!takes_effect_late(&mut cluster, WITHIN), "fault {nth}, {after_ms} ms before, of {keepers}");
            assert!(matches!(cluster.answers[&ticket], Answer::Unavailable(_)) && !cluster.has(COMMAND));
        }
    }
}

#[test]
fn a_command_whose_leader_loses_its_majority_while_it_is_compiled_never_takes_effect() {
    for fault in FAULTS {
        let mut cluster = Cluster::of(3);
        let leader = cluster.settle(3);
        cluster.compile_time = seconds(1);
        command(&mut cluster, leader, WITHIN);
        cluster.run_for(Duration::from_millis(900));
        fault(&mut cluster, leader);
        assert!(!takes_effect_late(&mut cluster, WITHIN));
    }
}

#[test]
fn on_slow_links_a_command_is_saved_in_its_time_or_not_at_all() {
    let is_saved = |within: &Duration| {
        let mut cluster = Cluster::of(3);
        let leader = cluster.settle(3);
        cluster.links = Links { delay_ms: 300, loss: 0.0, ..STANDARD };
        command(&mut cluster, leader, *within);
        assert!(!takes_effect_late(&mut cluster, *within), "with {within:?}");
        cluster.has(COMMAND)
    };
    let enough = (1..15).map(|nth| Duration::from_millis(200 * nth)).filter(is_saved).min();
    assert!(enough.is_some_and(|enough| enough <= Duration::from_millis(2_200)), "{enough:?}");
}

/// No design can pass this and keep what it has confirmed. See `journal/bugs/r04-late-modbus-commands.md`.
#[test]
fn known_issue_r04_a_command_is_never_late_though_the_majority_goes_as_it_is_logged() {
    let late = (0..200).step_by(20).filter(|&after_ms| {
        let mut cluster = Cluster::of(3);
        let leader = cluster.settle(3);
        command(&mut cluster, leader, WITHIN);
        cluster.run_for(Duration::from_millis(after_ms));
        cluster.crash(others(leader));
        takes_effect_late(&mut cluster, WITHIN)
    });
    poletop_known::Issue { measure: "moments of ten at which it takes effect late", right: 0.0, worst: 4.0 }
        .counts(late.count());
}
