//! The keepers go back a release, where they find the logs that they had at the upgrade, and are then upgraded again.

use poletop_keeper::{TwoLogs, setting_aside};

use crate::bench::{Cluster, NAMES, seconds};
use crate::operator::{put, put_for};

const ROW: &str = "ceiling feeder=f1 pu=1.04";

type Disks = [Vec<Vec<u8>>; 3];

impl Cluster {
    fn disks(&self) -> Disks {
        [0, 1, 2].map(|at| self.boards[at].disk.clone())
    }

    fn restart_with(&mut self, disks: Disks) {
        self.crash(0..3);
        // No message of one release reaches the next.
        self.run_for(seconds(1));
        for (board, disk) in self.boards.iter_mut().zip(disks) {
            (board.disk, board.published) = (disk, Default::default());
        }
        self.plans.clear();
        self.start(0..3);
        self.settle(3);
    }
}

#[test]
fn what_was_saved_under_the_earlier_release_lasts_though_one_keeper_missed_it_and_another_lost_its_disk() {
    let mut cluster = Cluster::of(3);
    let at_the_upgrade = cluster.disks();
    for _ in 0..3 {
        cluster.restart_with(cluster.disks());
        cluster.save(put("exempt inverter=f1i0"));
    }
    let todays = cluster.disks();
    cluster.restart_with(at_the_upgrade);
    cluster.crash([2]);
    cluster.save(put(ROW));
    let joined = setting_aside(&cluster.disks()[0], &todays[0], NAMES[0]);
    cluster.restart_with([vec![joined], Vec::new(), todays[2].clone()]);
    assert!(cluster.has(ROW));
}

#[test]
fn no_revision_is_used_again_that_ended_a_row_under_the_earlier_release() {
    let mut cluster = Cluster::of(3);
    cluster.save(put_for(ROW, Some(5)));
    cluster.save(put_for("exempt inverter=f1i0", Some(8)));
    cluster.settle(3);
    let todays = cluster.disks();
    cluster.run_for(seconds(10));
    let (earlier, used) = (cluster.disks(), cluster.read().revision);
    let logs = |at: usize, todays: &[Vec<u8>]| TwoLogs::read(&earlier[at], todays, NAMES[at]);
    cluster.restart_with([0, 1, 2].map(|at| match logs(at, &todays[at]) {
        logs if logs.unshared_record().is_some() => vec![logs.go_on_from_todays()],
        _ => todays[at].clone(),
    }));
    cluster.run_for(seconds(5));
    assert!(cluster.plans.values().next_back().unwrap().iter().all(|slice| slice.label.revision > used));
    assert!(logs(0, &cluster.disks()[0]).unshared_record().is_none(), "it would leap at each start");
}
