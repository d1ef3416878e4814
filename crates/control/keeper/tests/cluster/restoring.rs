//! Restoring a backup, to keepers that have all of their log or none of it.

use std::time::Duration;

use poletop_keeper::{Answer, Backup, Change, Role};
use poletop_plan::{AnyRevocation, Memory, Revision};

use crate::bench::{Cluster, NAMES, seconds};
use crate::operator::{CURTAIL, addressed, deploy, grid, grid_with, program, put, put_for};
use crate::permits::{NEW, OLD, move_to};

const BEFORE: &str = "ceiling feeder=f1 pu=1.04";
const LATER: &str = "exempt inverter=f1i0";
const POLE: &str = "p1";

pub fn restore(text: &str) -> Change {
    Change::Restore { name: "night.backup".into(), text: text.into(), leave: Default::default(), based_on: None }
}

impl Cluster {
    pub fn backup(&mut self) -> String {
        let leader = self.settle(self.first_keepers);
        self.boards[leader].keeper.as_ref().unwrap().draft_backup().unwrap().finish(String::new()).to_text()
    }

    /// No controller is heard from then on.
    pub fn lose_every_disk(&mut self, off: Duration) {
        self.crash(0..3);
        self.boards.iter_mut().for_each(|board| (board.disk, board.published) = Default::default());
        self.unheard_until = Duration::MAX;
        self.run_for(off);
        self.start(0..3);
        self.settle(3);
    }

    pub fn history(&mut self) -> Vec<String> {
        let records = Vec::from_iter(self.read().history());
        assert!(records.windows(2).all(|pair| pair[1].previous == pair[0].revision), "{records:?}");
        records.into_iter().map(|record| record.what).collect()
    }

    /// Who is revoked by every slice of the newest plan, each of which must be newer than this revision.
    fn revoked_by_slices_above(&self, revision: u64) -> usize {
        let slices = self.plans.values().next_back().unwrap();
        assert!(slices.iter().all(|slice| slice.label.revision > Revision(revision)));
        slices.iter().map(|slice| slice.revocations(Memory::UNLIMITED).len()).min().unwrap()
    }
}

pub fn backed_up() -> (Cluster, String) {
    let mut cluster = Cluster::of(3);
    cluster.save(put(BEFORE));
    let backup = cluster.backup();
    (cluster, backup)
}

#[test]
fn a_running_cluster_goes_back_to_the_backup_but_for_its_history_and_revocations() {
    let (mut cluster, backup) = backed_up();
    cluster.save(put(LATER));
    cluster.save(deploy("second.rules", CURTAIL));
    cluster.save(Change::RevokeOperator { operator: "bob".into() });
    let last = cluster.save(Change::Revoke { controller: POLE.into() });
    let before = cluster.history();

    cluster.save(restore(&backup));
    assert!(cluster.has(BEFORE) && !cluster.has(LATER));
    assert_eq!(cluster.read().program().unwrap().name, "curtail.rules");
    assert_eq!(cluster.revoked_by_slices_above(last), 2);
    assert_eq!(cluster.history(), [&before[..], &["restore night.backup, a backup of revision 2".to_owned()]].concat());
    cluster.save(Change::rollback(None));
    assert_eq!(cluster.read().program().unwrap().name, "second.rules");
}

#[test]
fn keepers_with_nothing_go_on_above_revisions_and_permits_that_they_never_hear_of() {
    let (mut cluster, backup) = backed_up();
    let before = cluster.history();
    for _ in 0..3 {
        cluster.save(put(LATER));
        let (last, permit) = (cluster.save(put("ceiling feeder=f1 pu=1.03")), cluster.permit(OLD));
        cluster.lose_every_disk(seconds(1));
        cluster.save(restore(&backup));
        assert!(cluster.has(BEFORE) && !cluster.has(LATER));
        assert_eq!(cluster.revoked_by_slices_above(last), 0);
        assert!(cluster.permit(OLD).number > permit.number);
        assert_eq!(cluster.history()[..before.len()], before);
    }
}

#[test]
fn a_change_that_the_backup_has_is_not_applied_again() {
    let mut cluster = Cluster::of(3);
    let first = cluster.try_as("once", &put(BEFORE));
    let backup = cluster.backup();
    cluster.lose_every_disk(seconds(1));
    cluster.save(restore(&backup));
    assert!(matches!(first, Some(Answer::Saved { revision: 2, .. })));
    assert_eq!(cluster.try_as("once", &put(BEFORE)), first);
}

#[test]
fn revocations_that_only_controllers_know_come_back_whether_they_are_heard_before_the_restore_or_after() {
    for is_heard_first in [true, false] {
        let (mut cluster, backup) = backed_up();
        cluster.save(Change::RevokeOperator { operator: "bob".into() });
        cluster.save(Change::Revoke { controller: POLE.into() });
        let last = cluster.save(put(LATER));
        cluster.lose_every_disk(seconds(1));
        if is_heard_first {
            cluster.unheard_until = cluster.now;
        }
        cluster.save(restore(&backup));
        cluster.unheard_until = cluster.now;
        cluster.run_for(seconds(5));

        assert_eq!(cluster.revoked_by_slices_above(last), 2);
        assert!(cluster.has(BEFORE) && !cluster.has(LATER));
        assert!(cluster.save(put(LATER)) > last);
        let status = cluster.boards[cluster.with_role(Role::Leader)[0]].keeper.as_ref().unwrap().status();
        assert_eq!((status.revoked, status.revoked_operators), (vec![POLE.to_owned()], vec!["bob".to_owned()]));
    }
}

#[test]
fn an_older_slice_brings_back_the_revocation_of_an_operator() {
    shows_an_older_slice_after(|_| {});
}

#[test]
fn it_does_so_even_if_all_the_keepers_have_restarted_since_the_restore() {
    shows_an_older_slice_after(|cluster| {
        cluster.crash(0..3);
        cluster.start(0..3);
        cluster.run_for(seconds(20));
    });
}

fn shows_an_older_slice_after(meanwhile: impl Fn(&mut Cluster)) {
    let (mut cluster, backup) = backed_up();
    let revoked = Revision(cluster.save(Change::RevokeOperator { operator: "bob".into() }));
    let shown = cluster.plans[&revoked].iter().find(|slice| slice.label.revision == revoked).unwrap().clone();
    assert!(matches!(shown.revocations(Memory::UNLIMITED)[..], [AnyRevocation::Operator(_)]));
    cluster.lose_every_disk(seconds(1));
    let restored = cluster.save(restore(&backup));
    meanwhile(&mut cluster);
    let follower = cluster.with_role(Role::Follower)[0];
    cluster.boards[follower].keeper.as_mut().unwrap().handle_controller(Revision(restored), Some(&shown), &[]);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.revoked_by_slices_above(restored), 1);
}

#[test]
fn a_loss_after_a_restore_is_not_answered_by_it() {
    let (mut cluster, backup) = backed_up();
    cluster.save(restore(&backup));
    let disks = Vec::from_iter(cluster.boards.iter().map(|board| board.disk.clone()));
    cluster.save(put(LATER));
    cluster.crash(0..3);
    cluster.boards.iter_mut().zip(disks).for_each(|(board, disk)| board.disk = disk);
    cluster.start(0..3);
    cluster.assert_refuses(put(BEFORE), "HAVE BEEN LOST");
    let leader = cluster.boards[cluster.with_role(Role::Leader)[0]].keeper.as_ref().unwrap();
    assert!(leader.draft_backup().is_err());
}

#[test]
fn lifetimes_have_run_on_since_the_backup() {
    let mut cluster = Cluster::of(3);
    cluster.run_for(seconds(200));
    cluster.save(put_for(BEFORE, Some(300)));
    cluster.save(put_for(LATER, Some(60)));
    let backup = cluster.backup();
    cluster.lose_every_disk(seconds(100));
    let answer = cluster.try_change(restore(&backup));
    assert!(matches!(answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("1 row with a lifetime ended")));
    let left = Vec::from_iter(cluster.read().facts().into_iter().filter_map(|fact| fact.ends_in_s));
    assert!(matches!(left[..], [185..=200]), "{left:?}");
}

#[test]
fn a_device_never_has_two_writers_for_a_restore() {
    // The restore moves it back from a gateway that has a permit.
    let (mut cluster, backup) = backed_up();
    cluster.save(move_to(NEW));
    assert!(cluster.may_write(NEW));
    cluster.save(restore(&backup));
    assert!(!cluster.may_write(OLD));

    // Its gateway had its first permit after the backup, and is still running.
    let (mut cluster, backup) = backed_up();
    assert!(cluster.may_write(OLD));
    cluster.lose_every_disk(seconds(1));
    cluster.save(restore(&backup));
    cluster.save(move_to(NEW));
    assert!(!cluster.may_write(NEW));
}

#[test]
fn keepers_that_have_lost_their_log_wait_for_the_gateway_of_a_move_after_the_backup() {
    let (mut cluster, backup) = backed_up();
    cluster.save(move_to(NEW));
    assert!(cluster.may_write(NEW));
    cluster.lose_every_disk(seconds(1));
    cluster.save(restore(&backup));
    assert!(!cluster.may_write(OLD), "both gateways have a permit");
}

#[test]
fn a_bad_backup_is_refused_with_the_reason_and_so_is_an_administrator_whom_it_revokes() {
    let (mut cluster, backup) = backed_up();
    let bad = [
        (String::new(), "is not a file that"),
        (backup[..backup.len() / 2].to_owned(), "damaged or cut short"),
        (backup.replace("\"revision\":2", "\"revision\":3"), "damaged or cut short"),
        (backup.replacen("backup 1", "backup 2", 1), "format 2"),
    ];
    for (text, why) in bad {
        assert!(Backup::parse(&text).is_err());
        cluster.assert_refuses(restore(&text), why);
    }
    cluster.save(Change::RevokeOperator { operator: "bob".into() });
    let backup = cluster.backup();
    cluster.lose_every_disk(seconds(1));
    let ticket = cluster.send_as("bob", cluster.with_role(Role::Leader)[0], restore(&backup));
    cluster.run_for(seconds(5));
    assert!(matches!(&cluster.answers[&ticket], Answer::Refused { reason } if reason.contains("bob is revoked")));
}

#[test]
fn a_restore_undoes_nothing_later_than_the_revision_that_its_operator_knew_of() {
    let (mut cluster, backup) = backed_up();
    let later = cluster.save(put(LATER));
    cluster.assert_refuses(restore(&backup).based_on(Some(later - 1)), LATER);

    // The controllers are first heard while it is being judged.
    cluster.lose_every_disk(seconds(1));
    cluster.unheard_until = cluster.now + Duration::from_millis(500);
    cluster.assert_refuses(restore(&backup).based_on(Some(later - 1)), "that the keepers have lost");
    cluster.save(Change::Stop { reason: "a restore leaves it alone".into() });
    cluster.save(restore(&backup).based_on(Some(later)));
}

#[test]
fn keepers_keep_the_records_that_they_saved_under_the_backups_revisions() {
    let (mut cluster, backup) = backed_up();
    let theirs = cluster.history();
    cluster.lose_every_disk(seconds(1));
    cluster.plans.clear();
    cluster.save(Change::deploy(Some(program("meanwhile.rules", CURTAIL)), Some(&grid())));
    cluster.save(put(LATER));
    let own = cluster.history();
    cluster.save(restore(&backup));
    assert_eq!(cluster.history()[..4], [theirs, own].concat());
}

#[test]
fn keepers_keep_the_addresses_that_they_were_given_after_the_backup() {
    let mut cluster = Cluster::of(3);
    let moved = |count| {
        let line = |line: &str| match NAMES[..count].iter().any(|name| line.starts_with(&format!("{name},"))) {
            true => line.replace("host:", "moved:") + "\n",
            false => format!("{line}\n"),
        };
        grid_with("controller", |text| addressed(text).lines().map(line).collect())
    };
    cluster.save(moved(0));
    let backup = cluster.backup();
    (1..=2).for_each(|count| _ = cluster.save(moved(count)));
    cluster.save(restore(&backup));
    assert_eq!(cluster.read().as_deployed().unwrap().1.sheets["controller"].text().matches("moved:").count(), 2);
}

#[test]
fn a_deploy_before_the_restore_costs_neither_the_backups_holds_nor_its_earlier_programs() {
    let mut cluster = Cluster::of(3);
    assert!(cluster.may_write(OLD));
    cluster.save(move_to(NEW));
    let (backup, holders) = (cluster.backup(), cluster.holders());
    let (_, model) = cluster.read().as_deployed().unwrap();
    cluster.lose_every_disk(seconds(1));
    cluster.unheard_until = cluster.now;
    cluster.save(Change::deploy(Some(program("meanwhile.rules", CURTAIL)), Some(&model)));
    cluster.save(restore(&backup));
    assert_eq!(cluster.holders(), holders);
    cluster.save(Change::rollback(Some(1)));
}

#[test]
fn a_restore_waits_for_an_area_that_has_a_later_change_than_the_one_that_showed_the_loss() {
    let (mut cluster, backup) = backed_up();
    let later = Revision(cluster.save(put(LATER)));
    cluster.lose_every_disk(seconds(1));
    let far = cluster.plans.remove(&later).unwrap();
    cluster.unheard_until = cluster.now;
    cluster.assert_refuses(put(LATER), "HAVE BEEN LOST");
    let leader = cluster.settle(3);
    let ticket = cluster.send_to(leader, "<restore>", Some(restore(&backup).based_on(Some(later.0 - 1))));
    cluster.run_for(Duration::from_millis(600));
    cluster.plans.insert(later, far);
    cluster.run_for(seconds(5));
    assert!(matches!(&cluster.answers[&ticket], Answer::Refused { reason } if reason.contains("keepers have lost")));
}

#[test]
fn every_revocation_comes_back_however_many_there_are() {
    let (mut cluster, _) = backed_up();
    (0..300).for_each(|number| _ = cluster.save(Change::RevokeOperator { operator: format!("o{number}") }));
    cluster.lose_every_disk(seconds(1));
    let leader = cluster.settle(3);
    (cluster.unheard_until, cluster.boards[leader].hears_no_controller) = (cluster.now, true);
    cluster.run_for(seconds(60));
    assert_eq!(cluster.boards[leader].keeper.as_ref().unwrap().status().revoked_operators.len(), 300);
}

#[test]
fn a_gateway_that_was_revoked_after_the_backup_holds_no_device() {
    let mut cluster = Cluster::of(3);
    assert!(cluster.may_write(OLD));
    cluster.save(move_to(NEW));
    let backup = cluster.backup();
    cluster.save(Change::Revoke { controller: OLD.into() });
    cluster.lose_every_disk(seconds(1));
    cluster.unheard_until = cluster.now;
    cluster.save(restore(&backup));
    assert!(cluster.holders().is_empty());
}
