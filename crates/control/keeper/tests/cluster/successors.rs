//! The first keepers' boards come back after all the seats have moved.

use poletop_keeper::Role;
use poletop_plan::NodeId;

use crate::bench::{Cluster, NAMES, seconds};
use crate::operator::{CURTAIL, deploy, grid, program, put, replace};

const LOW: &str = "ceiling feeder=f1 pu=1.03";

/// Each of the first three dies in turn and is replaced. Their disks are as they left them, and they are still off.
fn all_seats_moved() -> Cluster {
    let mut cluster = Cluster::of(3);
    for old in 0..3 {
        cluster.crash([old]);
        cluster.save(replace(NAMES[old], NAMES[old + 3]));
        cluster.settle(3);
    }
    cluster.save(put(LOW));
    cluster
}

fn give_slices(cluster: &mut Cluster, boards: impl IntoIterator<Item = usize>, keepers: &[&str]) {
    for at in boards {
        cluster.boards[at].slice_keepers = keepers.iter().map(|name| NodeId::of(name)).collect();
    }
}

fn wipe(cluster: &mut Cluster, boards: impl IntoIterator<Item = usize>) {
    boards.into_iter().for_each(|at| cluster.boards[at].disk.clear());
}

fn a_former_keeper_leads(cluster: &Cluster) -> bool {
    cluster.with_role(Role::Leader).iter().any(|&at| at < 3)
}

#[test]
fn former_keepers_found_no_second_cluster_if_one_slice_names_their_successors() {
    for (first_wiped, informed) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 2)] {
        let mut cluster = all_seats_moved();
        cluster.crash(3..6);
        wipe(&mut cluster, first_wiped..3);
        give_slices(&mut cluster, [informed], &NAMES[3..]);
        cluster.start(0..3);
        assert!(!cluster.run_until(seconds(60), a_former_keeper_leads));
        cluster.start(3..6);
        assert!(!cluster.run_until(seconds(60), a_former_keeper_leads));
        assert!(cluster.has(LOW));
    }
}

#[test]
fn a_second_cluster_that_began_with_no_slices_ends_when_they_come() {
    for first_wiped in [0, 1] {
        let mut cluster = all_seats_moved();
        wipe(&mut cluster, first_wiped..3);
        cluster.isolate(&[0, 1, 2]);
        cluster.start(0..3);
        assert!(cluster.run_until(seconds(60), a_former_keeper_leads), "they cannot tell that they are not new");
        cluster.cuts.clear();
        give_slices(&mut cluster, 0..6, &NAMES[3..]);
        cluster.run_for(seconds(15));
        assert_eq!(cluster.with_role(Role::Dormant), [0, 1, 2]);
        assert!(cluster.has(LOW));
    }
}

#[test]
fn the_first_keepers_begin_again_when_their_successors_have_lost_every_disk_too() {
    let mut cluster = all_seats_moved();
    cluster.crash(3..6);
    wipe(&mut cluster, 0..6);
    give_slices(&mut cluster, 0..6, &NAMES[3..]);
    cluster.start(0..6);
    cluster.assert_refuses(put(LOW), "HAVE BEEN LOST");
    cluster.save(poletop_keeper::Change::deploy(Some(program("again.rules", CURTAIL)), Some(&grid())));
}

#[test]
fn a_false_list_of_keepers_does_not_stop_those_who_have_their_disks() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0..6);
    wipe(&mut cluster, [1]);
    give_slices(&mut cluster, 0..6, &NAMES[3..]);
    cluster.plans.insert(poletop_plan::Revision(900), Vec::new());
    cluster.start(0..3);
    cluster.save(deploy("curtail.rules", CURTAIL));
}

#[test]
fn a_leader_whose_successor_is_down_keeps_its_seat_but_not_the_lead() {
    let mut cluster = Cluster::of(3);
    let old = cluster.settle(3);
    cluster.crash([3]);
    cluster.save(replace(NAMES[old], NAMES[3]));
    cluster.run_for(seconds(20));
    assert_ne!(cluster.settle(3), old);
}
