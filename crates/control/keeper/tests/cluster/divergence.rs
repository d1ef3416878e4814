//! Disks from before the loss of every keeper come back after the restore, with greater tips than today's.

use std::time::Duration;

use poletop_keeper::{Backup, Change};
use poletop_plan::{NodeId, Revision};

use crate::bench::{Cluster, NAMES, STANDARD, seconds};
use crate::faults::{SMALL, search};
use crate::operator::{deploy_instead, put, replace};
use crate::permits::OLD;
use crate::restoring::restore;

const SINCE: &str = "ceiling feeder=f1 pu=1.07";

impl Cluster {
    /// The `late` boards take two seconds longer to start. Only then does any have a slice that names the keepers.
    fn cut_the_power(&mut self, keepers: &[usize], late: &[usize]) {
        let keepers = Vec::from_iter(keepers.iter().map(|&at| NodeId::of(NAMES[at])));
        self.crash(0..NAMES.len());
        self.boards.iter_mut().for_each(|board| board.slice_keepers.clear());
        self.start((0..NAMES.len()).filter(|at| !late.contains(at)));
        self.run_for(seconds(2));
        self.boards.iter_mut().for_each(|board| board.slice_keepers.clone_from(&keepers));
        self.start(0..NAMES.len());
        self.run_for(seconds(10));
        self.settle(self.first_keepers);
    }

    /// The keepers start with empty disks, long after. The other boards are off. If they are `blind`, no controller is heard again.
    fn begin_again(&mut self, keepers: &[usize], is_blind: bool) {
        self.crash(0..NAMES.len());
        if is_blind {
            self.unheard_until = Duration::MAX;
        }
        self.boards.iter_mut().for_each(|board| (board.published, board.slice_keepers) = Default::default());
        for &at in keepers {
            self.boards[at].disk.clear();
            self.boards[at].listed_keepers = Some(keepers.iter().map(|&it| NAMES[it]).collect());
        }
        self.run_for(self.now);
        self.start(keepers.to_vec());
    }
}

#[test]
fn a_former_keepers_log_does_not_replace_what_was_saved_since_a_restore() {
    for has_higher_revisions in [false, true] {
        let mut cluster = Cluster::of(3);
        (0..4).for_each(|_| cluster.cut_the_power(&[0, 1, 2], &[]));
        let backup = cluster.backup();
        if has_higher_revisions {
            cluster.save(Change::Revoke { controller: "p1".into() });
        }
        cluster.save(replace(NAMES[2], NAMES[3]));
        cluster.run_for(seconds(5));
        cluster.begin_again(&[0, 1, 3], true);
        cluster.save(restore(&backup));
        cluster.save(put(SINCE));
        cluster.cut_the_power(&[0, 1, 3], &[3]);
        assert!(cluster.has(SINCE));
    }
}

#[test]
fn a_spare_on_which_a_restore_was_rehearsed_does_not_outweigh_two_sound_keepers() {
    for is_in_a_power_cut in [false, true] {
        let (mut cluster, mut bench) = (Cluster::of(3), Cluster::boot(3, STANDARD, 2));
        cluster.cut_the_power(&[0, 1, 2], &[]);
        let backup = cluster.backup();
        cluster.save(put(SINCE));
        bench.run_for(2 * cluster.now);
        bench.save(restore(&backup));
        bench.settle(3);
        let spare = (cluster.settle(3) + 1) % 3;
        cluster.crash((0..3).filter(|&at| at == spare || is_in_a_power_cut));
        cluster.boards[spare].disk = bench.boards[spare].disk.clone();
        cluster.start(0..3);
        cluster.run_for(seconds(20));
        assert!(cluster.has(SINCE));
    }
}

/// The old disk and the former keeper's agree, and have the higher revision. At first only one keeper's dates speak against them.
#[test]
fn an_old_disk_and_a_former_keeper_do_not_undo_a_restore_that_heard_no_controller() {
    let mut cluster = Cluster::of(3);
    (0..4).for_each(|_| cluster.cut_the_power(&[0, 1, 2], &[]));
    let backup = cluster.backup();
    cluster.save(Change::Revoke { controller: "p1".into() });
    cluster.crash([2]);
    cluster.save(put("ceiling feeder=f1 pu=1.01"));
    let old = cluster.boards[0].disk.clone();
    cluster.save(replace(NAMES[2], NAMES[3]));
    cluster.begin_again(&[0, 1, 3], true);
    cluster.save(restore(&backup));
    cluster.save(put(SINCE));
    cluster.crash([0]);
    cluster.boards[0].disk = old;
    cluster.cut_the_power(&[0, 1, 3], &[3]);
    assert!(cluster.has(SINCE), "the old log has won");
    let lines = Vec::from_iter(cluster.read().history().map(|it| it.what).filter(|it| it.starts_with("SET ASIDE")));
    assert!(lines.iter().any(|it| it.ends_with("put ceiling feeder=f1 pu=1.01")), "{lines:?}");
}

#[test]
fn nothing_saved_since_the_last_restore_is_lost_whichever_disks_come_back() {
    search(trial);
}

/// A record that one restore had given a new revision goes back to its first.
#[test]
fn a_record_that_a_second_restore_moves_leaves_no_gap() {
    trial(16_152);
}

/// The backup has records that an earlier restore put before others, which the keepers have too.
#[test]
fn a_restore_brings_the_records_that_the_keepers_lack_in_the_midst_of_those_that_they_have() {
    trial(315_250);
}

/// Former keepers begin a second cluster before they hear any slice, and seat one of today's that has an empty disk.
#[test]
fn a_member_of_a_second_cluster_that_has_ended_returns_to_the_first() {
    trial(317_157);
}

/// The same, but it has an old disk, whose changes only that second cluster has listed.
#[test]
fn what_a_second_cluster_has_set_aside_is_listed_by_the_first() {
    [303_093, 303_369, 305_937, 314_997].into_iter().for_each(|seed| _ = trial(seed));
}

/// It draws backups, moves of seats, losses of every keeper with a restore of any backup, and power cuts. In a power cut all
/// former keepers return, and one of today's may have any disk that it ever had.
fn trial(seed: u64) -> Duration {
    let count = [3, 5, 4][seed as usize % 3];
    // Only slices can end a second cluster of former keepers, so where none is heard there is one such keeper at most.
    let is_blind = seed.is_multiple_of(2);
    let boards = if is_blind { count + 1 } else { NAMES.len() };
    let mut cluster = Cluster::running(count, STANDARD, seed);
    cluster.save(deploy_instead("small.rules", SMALL));
    let (mut keepers, mut backups) = (Vec::from_iter(0..count), vec![cluster.backup()]);
    let mut old_disks = vec![vec![(Vec::new(), None)]; NAMES.len()];
    let mut permit = (0, Revision(0));
    for step in 0..16 {
        let row = format!("ceiling feeder=f1 pu=1.{step}1");
        cluster.save(put(&row));
        cluster.settle(count);
        // A device's versions begin with its permit's number. No revision can be kept from falling where no slice is heard.
        let next = cluster.permit(OLD);
        let last = std::mem::replace(&mut permit, (next.number, next.revision));
        assert!(last.0 < permit.0 && (is_blind || last.1 <= permit.1), "{permit:?} after {last:?}");
        let (history, place) = (cluster.history(), cluster.random.usize(..count));
        keepers.iter().for_each(|&at| old_disks[at].push((cluster.boards[at].disk.clone(), Some(row.clone()))));
        match cluster.random.u8(..8) {
            0 => backups.push(cluster.backup()),
            1 => {
                let spares = Vec::from_iter((0..boards).filter(|at| !keepers.contains(at)));
                let old = std::mem::replace(&mut keepers[place], cluster.random.choice(spares).unwrap());
                let is_dead = cluster.random.bool();
                cluster.crash(is_dead.then_some(old));
                cluster.start([keepers[place]]);
                cluster.save(replace(NAMES[old], NAMES[keepers[place]]));
                cluster.run_for(seconds(10));
            }
            2 | 3 => {
                cluster.begin_again(&keepers, is_blind);
                let backup = cluster.random.choice(&backups).unwrap();
                cluster.save(restore(backup));
                if cluster.random.bool() {
                    restore_another(&mut cluster, &backups, step);
                }
            }
            _ => {
                cluster.crash(0..NAMES.len());
                let mut last_on_the_old_disk = None;
                if cluster.random.bool() {
                    (cluster.boards[keepers[place]].disk, last_on_the_old_disk) =
                        cluster.random.choice(&old_disks[keepers[place]]).unwrap().clone();
                }
                let late = Vec::from_iter((0..NAMES.len()).filter(|_| cluster.random.u8(..4) == 0));
                cluster.cut_the_power(&keepers, &late);
                let mut now = cluster.history();
                let added = now.split_off(history.len().min(now.len()));
                assert_eq!(now, history, "at step {step}");
                assert!(added.iter().all(|it| it.starts_with("SET ASIDE")), "at step {step}: {added:?}");
                // The old disk had at least the change that was saved just before it was copied.
                let is_told = |what: &String| history.iter().chain(&added).any(|it| it.ends_with(what));
                assert!(last_on_the_old_disk.iter().all(is_told), "at step {step}: {last_on_the_old_disk:?}");
            }
        }
    }
    cluster.now
}

/// The first was the wrong one. The history must then have every change of either, and what was saved in between.
fn restore_another(cluster: &mut Cluster, backups: &[String], step: usize) {
    cluster.save(put(&format!("ceiling feeder=f1 pu=1.{step}2")));
    let (before, other) = (cluster.backup(), cluster.random.choice(backups).unwrap());
    cluster.save(restore(other));
    let after = Backup::parse(&cluster.backup()).unwrap();
    for backup in [&before, other] {
        assert_eq!(Backup::parse(backup).unwrap().changes_missing_from(&after).unwrap(), []);
    }
}
