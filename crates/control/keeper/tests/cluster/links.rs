//! What the keepers cost, and how they fare on bad links. All times are simulated. `--nocapture` shows the figures.

use std::time::Duration;

use poletop_keeper::{Answer, Role, Ticket};

use crate::bench::{Cluster, HARSH, Links, MESH, STANDARD, seconds};
use crate::operator::{CURTAIL, deploy, grid_with, put};

const LOW: &str = "ceiling feeder=f1 pu=1.03";

/// The median and the worst of 40 seeds.
fn measure(what: &str, links: Links, run: impl Fn(&mut Cluster)) -> Duration {
    let time = |seed| {
        let mut cluster = Cluster::running(5, links, seed);
        let began = cluster.now;
        run(&mut cluster);
        cluster.save(put(LOW));
        cluster.now - began
    };
    let mut times: Vec<Duration> = (0..40).map(time).collect();
    times.sort();
    println!("{what}, {} ms each way: median {:?}, worst {:?}", links.delay_ms, times[20], times[39]);
    times[39]
}

#[test]
fn a_fact_is_saved_and_pushed_in_about_two_round_trips() {
    assert!(measure("put", STANDARD, |_| {}) < Duration::from_millis(200));
    assert!(measure("put", HARSH, |_| {}) < seconds(2));
}

#[test]
fn saves_go_on_soon_after_the_leader_or_all_keepers_crash() {
    for (links, limit) in [(STANDARD, seconds(8)), (HARSH, seconds(20))] {
        assert!(measure("leader killed", links, |cluster| cluster.crash(cluster.with_role(Role::Leader))) < limit);
        let power_cut = |cluster: &mut Cluster| (cluster.crash(0..5), cluster.start(0..5)).1;
        assert!(measure("power cut", links, power_cut) < limit);
    }
}

#[test]
fn on_mesh_radio_keepers_begin_recover_and_keep_their_leader() {
    assert!(measure("leader killed", MESH, |cluster| cluster.crash(cluster.with_role(Role::Leader))) < seconds(60));
    assert!(measure("power cut", MESH, |cluster| (cluster.crash(0..5), cluster.start(0..5)).1) < seconds(60));
    let mut cluster = Cluster::running(5, MESH, 1);
    cluster.run_for(seconds(600));
    println!("mesh: {} leaders in ten minutes", cluster.pushes.len());
    assert!(cluster.pushes.len() <= 2);
}

#[test]
fn saves_go_on_soon_after_slow_links_heal() {
    let time = |seed| {
        let mut cluster = Cluster::running(5, STANDARD, seed);
        cluster.links = Links { delay_ms: 900, jitter_ms: 500, ..STANDARD };
        cluster.run_for(seconds(7));
        cluster.links = STANDARD;
        let healed = cluster.now;
        cluster.save(put(LOW));
        cluster.now - healed
    };
    let mut times: Vec<Duration> = (0..40).map(time).collect();
    times.sort();
    println!("slow links healed: median {:?}, worst {:?}", times[20], times[39]);
    assert!(times[39] < seconds(3));
}

#[test]
fn an_idle_cluster_sends_only_heartbeats_and_keeps_its_leader_on_harsh_links() {
    let mut cluster = Cluster::running(5, HARSH, 1);
    let before = (cluster.messages, cluster.bytes, cluster.pushes.len(), cluster.boards[0].disk.clone());
    cluster.run_for(seconds(600));
    let (messages, bytes) = ((cluster.messages - before.0) / 600, (cluster.bytes - before.1) / 600);
    println!("idle: {messages} messages and {bytes} bytes a second among five keepers");
    assert!(messages <= 16);
    assert!(cluster.pushes.len() == before.2 && cluster.boards[0].disk == before.3);
    assert!(cluster.role(5) == Some(Role::Dormant) && cluster.boards[5].disk.is_empty());
}

/// Two of five can found nothing, so one goes on asking the other, whose transport keeps it all.
#[test]
fn asks_that_have_waited_for_a_keeper_get_one_answer() {
    let mut cluster = Cluster::running(5, STANDARD, 1);
    cluster.crash(0..5);
    cluster.start(0..2);
    cluster.boards[0].paused_until = cluster.now + seconds(30);
    cluster.run_for(seconds(30) - Duration::from_millis(1));
    let before = cluster.messages;
    cluster.run_for(Duration::from_millis(10));
    assert!((1..40).contains(&(cluster.messages - before)), "{} messages, after 60 asks", cluster.messages - before);
}

#[test]
fn an_entry_of_a_few_packets_is_not_sent_again_at_each_heartbeat() {
    let mut cluster = Cluster::of(3);
    cluster.links = Links { loss: 0.0, bytes_per_ms: 1, ..STANDARD };
    let text = CURTAIL.repeat(2).lines().map(|line| format!("// {line}\n")).collect::<String>() + CURTAIL;
    let sent = cluster.bytes;
    cluster.save(deploy("long.rules", &text));
    cluster.settle(3);
    println!("{} bytes sent for a program of {}", cluster.bytes - sent, text.len());
    assert!(cluster.bytes - sent < 2 * 2 * text.len() as u64, "over two copies for each follower");
}

fn is_saved(cluster: &Cluster, ticket: &Ticket) -> bool {
    matches!(cluster.answers.get(ticket), Some(Answer::Saved { .. }))
}

#[test]
fn a_queue_of_programs_is_not_sent_again_and_again_on_links_that_reorder() {
    let text = CURTAIL.lines().map(|line| format!("// {line}\n")).collect::<String>() + CURTAIL;
    for seed in 0..10 {
        let mut cluster = Cluster::running(3, STANDARD, seed);
        let (leader, before) = (cluster.settle(3), cluster.bytes);
        cluster.links = Links { delay_ms: 100, jitter_ms: 300, loss: 0.0, ..STANDARD };
        let send = |nth| cluster.send_to(leader, &format!("<{nth}>"), Some(deploy("long.rules", &text)));
        let tickets: Vec<_> = (0..25).map(send).collect();
        assert!(cluster.run_until(seconds(60), |cluster| tickets.iter().all(|ticket| is_saved(cluster, ticket))));
        let (sent, one_copy) = (cluster.bytes - before, (2 * tickets.len() * text.len()) as u64);
        println!("{sent} bytes sent, where one plain copy for each follower is {one_copy}");
        assert!(sent < one_copy, "seed {seed}");
    }
}

/// It needs two of its own: one to be committed, and one to be confirmed.
#[test]
fn a_program_waits_one_round_trip_at_most_for_those_before_it() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    cluster.links = Links { delay_ms: 500, loss: 0.0, ..STANDARD };
    let mut tickets = Vec::new();
    for nth in 0..20_usize {
        tickets.push(cluster.send_to(leader, &format!("<{nth}>"), Some(deploy("curtail.rules", CURTAIL))));
        cluster.run_for(Duration::from_millis(400));
        // Those sent 3.6 s ago or more.
        assert!(tickets.iter().rev().skip(8).all(|ticket| is_saved(&cluster, ticket)), "after {nth}");
    }
}

/// Deploys a grid model with this many more rows, checks that it was not sent many times over, and returns the leader.
fn deploy_large(cluster: &mut Cluster, rows: usize) -> usize {
    let mut random = fastrand::Rng::with_seed(1);
    let rows: String = (0..rows).map(|row| format!("meter{row},{}\n", random.u32(..))).collect();
    let (size, leader, began, sent) = (rows.len() as u64, cluster.settle(5), cluster.now, cluster.bytes);
    let ticket = cluster.send_to(leader, "<large>", Some(grid_with("meter", |_| format!("id,serial\n{rows}"))));
    cluster.run_until(seconds(300), |cluster| cluster.answers.contains_key(&ticket));
    println!("{size} bytes saved in {:?}, with {} sent to four followers", cluster.now - began, cluster.bytes - sent);
    assert!(matches!(cluster.answers.get(&ticket), Some(Answer::Saved { .. })));
    assert!(cluster.bytes - sent < 4 * size);
    leader
}

#[test]
fn a_large_grid_model_crosses_mesh_radio() {
    deploy_large(&mut Cluster::running(5, MESH, 1), 40_000);
}

#[test]
fn a_large_grid_model_crosses_harsh_links_about_once() {
    let mut cluster = Cluster::running(5, HARSH, 1);
    let leader = deploy_large(&mut cluster, 100_000);
    cluster.settle(5);
    let (follower, began) = ((leader + 1) % 5, cluster.now);
    cluster.crash([follower]);
    cluster.start([follower]);
    assert!(cluster.run_until(seconds(300), |cluster| cluster.role(follower) == Some(Role::Follower)));
    println!("a restarted keeper caught up in {:?}", cluster.now - began);
    assert!(cluster.now - began < seconds(20), "it was sent the grid model that it had");

    cluster.crash([follower]);
    cluster.boards[follower].disk.clear();
    cluster.start([follower]);
    assert!(cluster.run_until(seconds(300), |cluster| cluster.role(follower) == Some(Role::Follower)));
}

/// A snapshot once had a limit of 64 MB when compressed, and a keeper whose ledger had outgrown it could never rejoin.
#[test]
fn a_keeper_with_an_empty_disk_is_sent_a_snapshot_of_over_64_megabytes() {
    let mut cluster = Cluster::of(3);
    cluster.links = Links { delay_ms: 1, jitter_ms: 0, loss: 0.0, ..STANDARD };
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..3 {
        let noise: String = (0..30_000_000).map(|_| random.alphanumeric()).collect();
        cluster.save(grid_with("notes", |_| format!("text\n{noise}\n")));
    }
    let follower = (cluster.settle(3) + 1) % 3;
    cluster.crash([follower]);
    cluster.boards[follower].disk.clear();
    let before = cluster.bytes;
    cluster.start([follower]);
    cluster.settle(3);
    assert!(cluster.bytes - before > 64 << 20, "only {} bytes were sent", cluster.bytes - before);
}
