//! A bare majority of the keepers, on an administrator's word for their disks.

use std::time::Duration;

use poletop_keeper::Role;

use crate::bench::{Cluster, NAMES, STANDARD, seconds};
use crate::operator::put;
use crate::recovery::{LOW, forget_low, saved_at_a_bare_majority};

impl Cluster {
    pub fn vouch_for(&mut self, at: usize) -> Result<(), String> {
        let taken = self.boards[at].keeper.as_mut().ok_or("it is down")?.vouch_for_disk();
        self.drive(at);
        taken
    }

    fn gets_a_leader_within(&mut self, limit: Duration) -> bool {
        self.run_until(limit, |cluster| !cluster.with_role(Role::Leader).is_empty())
    }

    fn says(&self, words: &str) -> bool {
        let keepers = self.boards.iter().filter_map(|board| board.keeper.as_ref());
        keepers.flat_map(|keeper| keeper.status().alarms).any(|alarm| alarm.contains(words))
    }
}

/// Of the three that are left, only the first has `LOW`, and it is down.
fn two_lost(seed: u64) -> (Cluster, [usize; 3]) {
    let (mut cluster, [leader, second, third, fourth, fifth]) = saved_at_a_bare_majority(seed);
    cluster.crash([leader, second, third]);
    cluster.cuts.clear();
    (cluster, [third, fourth, fifth])
}

#[test]
fn three_of_five_get_a_leader_on_the_word_for_all_three_and_lose_nothing_when_the_others_return() {
    for seed in 1..=5 {
        let (mut cluster, mut left) = two_lost(seed);
        cluster.start(left);
        assert!(!cluster.gets_a_leader_within(seconds(30)));
        left.sort();
        assert!(cluster.says(&format!("keeper recover --disks-intact {}", left.map(|at| NAMES[at]).join(","))));
        left[..2].iter().for_each(|&at| cluster.vouch_for(at).unwrap());
        assert!(!cluster.gets_a_leader_within(seconds(30)));
        cluster.vouch_for(left[2]).unwrap();
        assert!(cluster.gets_a_leader_within(seconds(3)));
        cluster.save(put("exempt inverter=f1i0"));
        cluster.start(0..5);
        cluster.settle(5);
        assert!(cluster.has(LOW) && cluster.has("exempt inverter=f1i0"));
        assert!(cluster.alarms.is_empty() && !cluster.says("recover"), "{:?}", cluster.alarms);
    }
}

#[test]
fn a_leader_that_was_only_paused_saves_nothing_once_the_others_have_gone_on() {
    for keepers in [3, 5] {
        let mut cluster = Cluster::running(keepers, STANDARD, 1);
        let old = cluster.settle(keepers);
        let order = Vec::from_iter((0..keepers).map(|step| (old + step) % keepers));
        let (away, left) = order.split_at(keepers / 2);
        away.iter().for_each(|&at| cluster.boards[at].paused_until = cluster.now + seconds(20));
        cluster.crash([left[0]]);
        cluster.start([left[0]]);
        cluster.run_for(seconds(5));
        left.iter().for_each(|&at| cluster.vouch_for(at).unwrap());
        cluster.run_for(seconds(5));
        let leader = *left.iter().find(|&&at| cluster.role(at) == Some(Role::Leader)).unwrap();
        cluster.send_to(leader, "<new>", Some(put(LOW)));
        cluster.run_for(seconds(10));
        cluster.send_to(old, "<old>", Some(put("exempt inverter=f1i0")));
        assert_eq!(cluster.settle(keepers), leader);
        assert!(cluster.has(LOW) && !cluster.has("exempt inverter=f1i0"));
    }
}

#[test]
fn the_word_is_not_taken_for_an_empty_disk_and_does_not_outlast_a_restart() {
    let (mut cluster, left) = two_lost(1);
    let disk = std::mem::take(&mut cluster.boards[left[0]].disk);
    cluster.start(left);
    cluster.run_for(seconds(5));
    assert!(cluster.vouch_for(left[0]).unwrap_err().contains("empty") && !cluster.says("recover"));
    cluster.crash([left[0]]);
    cluster.boards[left[0]].disk = disk;
    cluster.start(left);
    cluster.vouch_for(left[0]).unwrap();
    cluster.crash([left[0]]);
    cluster.start(left);
    left[1..].iter().for_each(|&at| cluster.vouch_for(at).unwrap());
    assert!(!cluster.gets_a_leader_within(seconds(60)));
}

#[test]
fn a_word_that_the_controllers_show_to_be_wrong_loses_nothing() {
    let (mut cluster, left) = two_lost(1);
    forget_low(&mut cluster.boards[left[0]].disk);
    cluster.start(left);
    cluster.run_for(seconds(5));
    left.iter().for_each(|&at| cluster.vouch_for(at).unwrap());
    assert!(!cluster.gets_a_leader_within(seconds(50)));
    assert!(cluster.says("One of their disks is old"));
    cluster.start(0..5);
    assert!(cluster.has(LOW));
}
