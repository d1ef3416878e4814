//! The link model and the timeline, from outside.

use std::time::Duration;

use poletop_language::Grid;
use poletop_scenario::*;

const PACKETS: usize = 100_000;

fn grid() -> Grid {
    let controllers = "id,substation,kind\ns,a,substation\np,a,pole\nq,a,pole\n";
    Grid::parse([("controller".to_owned(), controllers.to_owned())]).unwrap()
}

fn network(conditions: Conditions) -> Network {
    Network::new(&Roster::of(&grid()), conditions, 1)
}

fn passes(network: &mut Network, from: usize, to: usize) -> bool {
    network.send(Duration::ZERO, from, to, 100).count() > 0
}

#[test]
fn bursts_keep_the_overall_loss() {
    for (burst, expected_run) in [(1.0, 1.0 / 0.95), (3.0, 3.0)] {
        let mut network = network(Conditions { loss: 0.05, burst, ..Conditions::default() });
        let fates: Vec<bool> = (0..PACKETS).map(|_| passes(&mut network, 0, 1)).collect();
        let lost = fates.iter().filter(|passed| !**passed).count() as f64;
        let runs = fates.chunk_by(|a, b| a == b).filter(|run| !run[0]).count() as f64;
        assert!((lost / PACKETS as f64 - 0.05).abs() < 0.005, "lost {lost}");
        assert!((lost / runs - expected_run).abs() < 0.15, "runs of {}", lost / runs);
    }
}

#[test]
fn packets_are_delayed_repeated_and_held_back() {
    let conditions =
        Conditions { delay_ms: 20.0, jitter_ms: 10.0, duplicate: 0.1, reorder: 0.2, ..Conditions::default() };
    let mut network = network(conditions);
    let times: Vec<u128> =
        (0..PACKETS).flat_map(|_| network.send(Duration::ZERO, 0, 1, 72)).map(|at| at.as_millis()).collect();
    assert!((109_000..111_000).contains(&times.len()));
    assert!(times.iter().all(|ms| (20..430).contains(ms)));
    assert!((20_500..22_500).contains(&times.iter().filter(|ms| **ms >= 30).count()));
    assert_eq!(network.traffic(0).bytes_out, 100 * PACKETS as u64);
}

#[test]
fn a_cap_queues_then_drops_at_poles_only() {
    let mut network = network(Conditions { pole_kbit_s: Some(80.0), ..Conditions::default() });
    let sent: Vec<Duration> = (0..20).flat_map(|_| network.send(Duration::ZERO, 1, 0, 972)).collect();
    assert_eq!(sent, (1..=6).map(|n| Duration::from_millis(100 * n)).collect::<Vec<_>>());
    assert_eq!(network.traffic(1).overflowed, 14);
    assert_eq!((0..20).filter_map(|_| network.arrive(Duration::ZERO, 2, 972)).count(), 6);
    assert!((0..20).all(|_| network.arrive(Duration::ZERO, 0, 972) == Some(Duration::ZERO)));
}

#[test]
fn a_cut_set_stays_connected_within_itself() {
    let mut network = network(Conditions::default());
    let reach = |network: &mut Network| [(0, 1), (1, 0), (1, 2)].map(|(from, to)| passes(network, from, to));
    network.change(&NetworkChange::Partition { event: 0, controllers: vec![1, 2], lost: poletop_scenario::Lost::Sent });
    assert_eq!(reach(&mut network), [true, false, true]);
    network.change(&NetworkChange::Partition { event: 1, controllers: vec![1, 2], lost: poletop_scenario::Lost::All });
    network.change(&NetworkChange::Undo { event: 0 });
    assert_eq!(reach(&mut network), [false, false, true]);
    network.change(&NetworkChange::Undo { event: 1 });
    assert_eq!(reach(&mut network), [true; 3]);
}

#[test]
fn later_conditions_override_only_what_they_name() {
    let mut network = network(Conditions { delay_ms: 20.0, ..Conditions::default() });
    let mut change = |event, controller, change| {
        network.change(&NetworkChange::Conditions { event, controllers: vec![controller], change });
    };
    change(0, 1, ConditionsChange { loss: Some(1.0), ..ConditionsChange::default() });
    change(1, 2, ConditionsChange { delay_ms: Some(5.0), ..ConditionsChange::default() });
    let link = |from, to| (network.conditions(from, to).delay_ms, network.conditions(from, to).loss);
    assert_eq!([link(0, 1), link(2, 0), link(1, 2)], [(20.0, 1.0), (5.0, 0.0), (5.0, 1.0)]);
}

#[test]
fn overlapping_faults_end_with_the_last_and_follow_their_victim() {
    let program = ProgramText { name: String::new(), text: String::new() };
    let mut scenario = Scenario::new(grid(), program, Duration::from_secs(10));
    let fault = |at, who, fault, lasting| Event {
        at: Duration::from_secs(at),
        happening: Happening::Fault { who, fault, lasting: Some(Duration::from_secs(lasting)) },
    };
    scenario.events = vec![
        fault(0, Who::Leader, Fault::Pause, 9),
        fault(1, Who::Leader, Fault::Kill { disk: Disk::Empty }, 2),
        fault(2, Who::Named(vec!["s".into()]), Fault::Kill { disk: Disk::Keep }, 2),
    ];
    let mut timeline = Timeline::new(&scenario);
    let mut seen = Vec::new();
    while let Some(now) = timeline.next_at() {
        let leader = usize::from(now.as_secs() > 1);
        seen.extend(timeline.due(now, |_| vec![leader]).iter().map(|action| format!("{now:?} {action:?}")));
    }
    assert_eq!(seen, ["0ns Pause(0)", "1s Kill(0)", "4s Restart(0, Empty)"]);
}

#[test]
fn damage_to_a_disk_is_done_once_even_if_the_node_is_named_twice() {
    let kill = |at, disk| Event {
        at: Duration::from_secs(at),
        happening: Happening::Fault {
            who: Who::Named(vec!["p".into(); 2]),
            fault: Fault::Kill { disk },
            lasting: Some(Duration::from_secs(1)),
        },
    };
    let roster = Roster(vec![Member { name: "p".into(), area: "a".into(), is_pole: true }]);
    let mut timeline = Timeline::among(roster, vec![kill(0, Disk::Empty), kill(2, Disk::Keep)]);
    let seen = timeline.due(Duration::from_secs(9), |_| Vec::new());
    assert_eq!(format!("{seen:?}"), "[Kill(0), Restart(0, Empty), Kill(0), Restart(0, Keep)]");
}

#[test]
fn each_long_run_of_lost_packets_is_noted() {
    let mut network = network(Conditions { loss: 0.2, burst: 5.0, ..Conditions::default() });
    let sent = (0..2_000).map(Duration::from_millis);
    let fates = Vec::from_iter(sent.map(|now| (now, network.send(now, 0, 1, 100).count() == 0)));
    let runs =
        fates.chunk_by(|a, b| a.1 == b.1).filter(|run| run[0].1 && run.len() >= poletop_scenario::Burst::SHORTEST);
    let runs: Vec<Vec<Duration>> = runs.map(|run| run.iter().map(|(sent, _)| *sent).collect()).collect();
    assert!(!runs.is_empty());
    assert_eq!(Vec::from_iter(network.bursts().into_iter().map(|burst| burst.lost)), runs);
}

#[test]
fn a_silence_is_a_run_of_losses_on_all_of_a_senders_links() {
    let mut network = network(Conditions { loss: 0.5, burst: 5.0, ..Conditions::default() });
    let send = |ms| (ms, network.send(Duration::from_millis(ms), 0, 1 + ms as usize % 2, 100).count() == 0);
    let fates = Vec::from_iter((0..2_000).map(send));
    let runs = fates.chunk_by(|a, b| a.1 == b.1).filter(|run| run[0].1 && run.len() >= 8);
    let runs = Vec::from_iter(runs.map(|run| (Duration::from_millis(run[0].0), run.len())));
    assert!(!runs.is_empty());
    assert_eq!(Vec::from_iter(network.silences().iter().map(|it| (it.lost[0], it.lost.len()))), runs);
}
