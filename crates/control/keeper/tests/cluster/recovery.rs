//! Restarts, with whatever is left of a disk.

use std::time::Duration;

use poletop_controller::Canvass;
use poletop_keeper::{Answer, Change, Request, Role, Ticket};
use poletop_plan::Revision;

use crate::bench::{Cluster, NAMES, STANDARD, seconds};
use crate::operator::{CURTAIL, deploy, grid, grid_with, program, put};

pub const LOW: &str = "ceiling feeder=f1 pu=1.03";

/// Five keepers, where only the leader and the two after it have `LOW`. Returns those three, and then the others.
pub fn saved_at_a_bare_majority(seed: u64) -> (Cluster, [usize; 5]) {
    let mut cluster = Cluster::running(5, STANDARD, seed);
    let leader = cluster.settle(5);
    let order = [0, 1, 2, 3, 4].map(|step| (leader + step) % 5);
    cluster.isolate(&order[3..]);
    cluster.save(put(LOW));
    (cluster, order)
}

/// Takes a disk back to just before it had `LOW`.
pub fn forget_low(disk: &mut Vec<Vec<u8>>) {
    let has_low = |record: &Vec<u8>| record.windows(LOW.len()).any(|words| words == LOW.as_bytes());
    disk.truncate(disk.iter().position(has_low).unwrap());
}

#[test]
fn a_revision_that_was_never_saved_is_told_apart_from_the_one_that_takes_its_number() {
    let mut cluster = Cluster::of(5);
    let first = cluster.settle(5);
    let others = || (0..5).filter(|&at| at != first);
    cluster.crash(others());
    cluster.send_to(first, "<unsaved>", Some(put("ceiling feeder=f1 pu=1.2")));
    cluster.run_for(Duration::from_millis(500));
    cluster.crash([first]);
    cluster.isolate(&[first]);
    cluster.start(0..5);
    let shown = |cluster: &Cluster| cluster.boards[first].keeper.as_ref().unwrap().snapshot();
    let unsaved = shown(&cluster);
    assert_eq!(cluster.save(put("ceiling feeder=f1 pu=1.04")), unsaved.revision.0);
    cluster.cuts.clear();
    cluster.settle(5);
    let saved = shown(&cluster);
    assert!(saved.revision == unsaved.revision && saved.facts() != unsaved.facts() && saved.copy != unsaved.copy);
}

#[test]
fn a_saved_change_is_published_by_a_keeper_that_is_left_alone_even_after_a_power_cut() {
    for is_restarted in [false, true] {
        let (mut cluster, [leader, second, left, ..]) = saved_at_a_bare_majority(1);
        cluster.crash([leader, second]);
        if is_restarted {
            cluster.crash([left]);
            cluster.boards[left].published = Revision(0);
            cluster.start([left]);
        }
        assert!(cluster.run_until(seconds(2), |cluster| cluster.boards[left].published == Revision(2)));
    }
}

#[test]
fn a_change_that_is_on_too_few_disks_is_never_published() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    let few = [leader, (leader + 1) % 5];
    cluster.isolate(&few);
    cluster.send_to(leader, "<doomed>", Some(put(LOW)));
    cluster.run_for(seconds(1));
    cluster.crash(few);
    cluster.start(few);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.plans.keys().next_back(), Some(&Revision(1)));
    cluster.crash(few);
    assert_eq!(cluster.save(put("exempt inverter=f1i0")), 2);
}

#[test]
fn a_keeper_with_an_empty_disk_does_not_help_to_elect_those_who_missed_a_save() {
    let (mut cluster, [leader, second, wiped, ..]) = saved_at_a_bare_majority(1);
    cluster.crash([leader, second, wiped]);
    cluster.boards[wiped].disk.clear();
    cluster.cuts.clear();
    cluster.start([wiped]);
    assert!(!cluster.run_until(seconds(60), |cluster| !cluster.with_role(Role::Leader).is_empty()));

    cluster.start([second]);
    assert!(cluster.has(LOW));
}

#[test]
fn four_of_five_come_back_from_a_power_cut_with_one_disk_old_empty_or_corrupt() {
    let damages: [fn(&mut Vec<Vec<u8>>); 3] = [forget_low, Vec::clear, |disk| disk[0][40] ^= 1];
    for (seed, damage) in (0..12).zip(damages.iter().cycle()) {
        let (mut cluster, order) = saved_at_a_bare_majority(seed);
        cluster.crash(0..5);
        cluster.cuts.clear();
        damage(&mut cluster.boards[order[1]].disk);
        cluster.start(order[1..].to_vec());
        assert!(cluster.has(LOW), "seed {seed}");
        assert_eq!(cluster.save(put("exempt inverter=f1i0")), 3);
    }
}

#[test]
fn two_of_three_wait_for_the_third() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0..3);
    cluster.start(0..2);
    assert_eq!(cluster.try_change(put(LOW)), None);
    cluster.start([2]);
    cluster.save(put(LOW));
}

#[test]
fn keepers_lose_their_disks_one_after_another_under_a_live_leader() {
    let mut cluster = Cluster::of(3);
    for (round, at) in (0..9).zip((0..3).cycle()) {
        cluster.crash([at]);
        cluster.boards[at].disk.clear();
        cluster.start([at]);
        assert_eq!(cluster.save(put(LOW)), round + 2);
        cluster.settle(3);
    }
    assert_eq!(cluster.alarms, [""; 0]);
}

#[test]
fn a_new_leader_pushes_the_plan_again() {
    let mut cluster = Cluster::of(5);
    let old = cluster.settle(5);
    cluster.crash([old]);
    let new = cluster.settle(4);
    assert_eq!(cluster.pushes.iter().map(|push| (push.1, push.2.0)).collect::<Vec<_>>(), [(old, 1), (new, 1)]);
}

#[test]
fn a_leader_that_is_cut_off_neither_saves_nor_answers_reads() {
    let mut cluster = Cluster::of(5);
    let old = cluster.settle(5);
    cluster.boards[old].paused_until = cluster.now + seconds(10);
    cluster.isolate(&[old]);
    cluster.run_for(seconds(10));
    let (read, change) = (cluster.send_to(old, "", None), cluster.send_to(old, "<cut off>", Some(put(LOW))));
    cluster.run_for(seconds(10));
    assert!(cluster.reads[&read].is_err());
    assert!(matches!(cluster.answers[&change], Answer::Unknown { .. }));
    cluster.cuts.clear();
    assert!(!cluster.has(LOW));
}

#[test]
fn one_full_disk_stops_nothing() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.boards[leader].disk_is_full = true;
    cluster.save(put(LOW));
    assert_eq!(cluster.role(leader), Some(Role::DiskFailed));
    cluster.boards[leader].disk_is_full = false;
    cluster.settle(3);
}

#[test]
fn full_disks_save_nothing_and_recover_when_there_is_room() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.boards.iter_mut().for_each(|board| board.disk_is_full = true);
    let ticket = cluster.send_to(leader, "<no room>", Some(put(LOW)));
    cluster.run_for(seconds(30));
    assert!(matches!(&cluster.answers[&ticket], Answer::Unknown { reason } if reason.contains("disk")));
    let later = cluster.send_to(leader, "<still no room>", Some(put(LOW)));
    assert!(matches!(&cluster.answers[&later], Answer::Unavailable(it) if it.reason.contains("disk")));
    assert!(cluster.with_role(Role::Leader).is_empty());
    cluster.boards.iter_mut().for_each(|board| board.disk_is_full = false);
    assert!(!cluster.has(LOW));
}

#[test]
fn when_every_disk_is_old_the_keepers_say_so_and_use_no_revision_again() {
    let mut cluster = Cluster::of(5);
    let old: Vec<_> = cluster.boards.iter().map(|board| board.disk.clone()).collect();
    cluster.save(put(LOW));
    cluster.crash(0..5);
    cluster.boards.iter_mut().zip(old).for_each(|(board, disk)| board.disk = disk);
    let pushes = cluster.pushes.len();
    cluster.start(0..5);

    cluster.assert_refuses(put("exempt inverter=f1i0"), "HAVE BEEN LOST");
    assert!(cluster.alarms.iter().any(|alarm| alarm.contains("HAVE BEEN LOST")));
    assert_eq!(cluster.pushes.len(), pushes, "an old plan was pushed");
    let mended = Revision(cluster.save(deploy("curtail.rules", CURTAIL)));
    assert!(mended > Revision(2) && cluster.plans[&mended].iter().all(|slice| slice.label.revision == mended));
    cluster.save(put(LOW));
}

#[test]
fn the_one_disk_that_is_left_is_waited_for_and_adopted() {
    let mut cluster = Cluster::of(5);
    cluster.save(put(LOW));
    cluster.settle(5);
    cluster.crash(0..5);
    cluster.boards[..4].iter_mut().for_each(|board| board.disk.clear());
    cluster.start(0..4);
    cluster.run_for(seconds(5));
    cluster.start([4]);
    assert!(cluster.has(LOW));
}

#[test]
fn a_keeper_that_the_others_began_again_without_rejoins_them_and_says_so() {
    let mut cluster = Cluster::of(5);
    cluster.save(put(LOW));
    cluster.settle(5);
    cluster.isolate(&[4]);
    cluster.crash(0..4);
    cluster.boards[..4].iter_mut().for_each(|board| board.disk.clear());
    cluster.start(0..4);
    assert!(cluster.save(Change::deploy(Some(program("again.rules", CURTAIL)), Some(&grid()))) > 2);
    cluster.cuts.clear();
    cluster.settle(5);
    assert!(cluster.alarms.iter().any(|alarm| alarm.contains("without its log")), "{:?}", cluster.alarms);
}

#[test]
fn keepers_come_back_from_a_power_cut_across_any_dead_link_with_any_disk_empty() {
    for (seed, (one, other)) in (0..).zip([(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)]) {
        for (wiped, is_one_way) in (0..3).flat_map(|wiped| [(wiped, false), (wiped, true)]) {
            let mut cluster = Cluster::running(3, STANDARD, seed);
            cluster.crash(0..3);
            cluster.boards[wiped].disk.clear();
            cluster.cuts = if is_one_way { vec![(one, other)] } else { vec![(one, other), (other, one)] };
            cluster.start(0..3);
            let began = cluster.now;
            assert_eq!(cluster.save(put(LOW)), 2);
            assert!(cluster.now - began < seconds(3), "{:?} with {:?} cut", cluster.now - began, cluster.cuts);
            cluster.settle(3);
        }
    }
}

#[test]
fn a_change_whose_sync_failed_is_unknown_since_it_may_be_on_the_disk() {
    let mut cluster = Cluster::of(3);
    let leader = cluster.settle(3);
    cluster.crash([(leader + 1) % 3]);
    cluster.boards[leader].syncs_fail = true;
    let ticket = cluster.send_to(leader, "<unsynced>", Some(put(LOW)));
    cluster.run_for(seconds(1));
    cluster.crash(0..3);
    cluster.boards[leader].syncs_fail = false;
    cluster.start(0..3);
    assert!(cluster.has(LOW));
    assert!(matches!(cluster.answers[&ticket], Answer::Unknown { .. }), "{:?}", cluster.answers[&ticket]);
}

#[test]
fn what_is_saved_is_published_though_the_compilers_stall_after_a_power_cut() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0..3);
    cluster.boards.iter_mut().for_each(|board| (board.stalls, board.published) = (3, Revision(0)));
    cluster.start(0..3);
    assert!(cluster.run_until(seconds(20), |cluster| cluster.boards[..3].iter().all(|it| it.published == Revision(1))));
}

#[test]
fn each_spell_in_which_a_keeper_cannot_compile_has_one_alarm_of_its_own() {
    let mut cluster = Cluster::of(3);
    let follower = (cluster.settle(3) + 1) % 3;
    for (nth, cannot_compile) in [true, true, false, true].into_iter().enumerate() {
        cluster.boards[follower].cannot_compile = cannot_compile;
        cluster.save(put(&format!("ceiling feeder=f1 pu=1.0{nth}")));
        cluster.run_for(seconds(20));
    }
    assert_eq!(std::collections::BTreeSet::from_iter(&cluster.alarms).len(), 2, "{:?}", cluster.alarms);
}

#[test]
fn a_lost_revocation_can_be_repeated_though_its_board_has_been_retired() {
    let revoke = || Change::Revoke { controller: "p99".into() };
    let deploy_grid = || Change::deploy(Some(program("curtail.rules", CURTAIL)), Some(&grid()));
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("controller", |text| format!("{text}p99,s1,pole\n")));
    cluster.save(deploy_grid());
    // No slice can bring it back, as when its signer has been revoked since.
    cluster.save_signed(b"\xff", "<p99>", revoke());
    cluster.crash(0..3);
    cluster.boards.iter_mut().for_each(|board| board.disk.clear());
    cluster.start(0..3);
    cluster.save(deploy_grid());
    assert!(matches!(cluster.try_change(revoke()), Some(Answer::Saved { warnings, .. }) if warnings.contains("p99")));
    cluster.assert_refuses(Change::Revoke { controller: "p98".into() }, "no controller p98");
}

#[test]
fn keepers_whose_disks_are_all_old_hear_of_the_loss_before_they_use_its_revision() {
    let mut cluster = Cluster::of(3);
    let old: Vec<_> = cluster.boards.iter().map(|board| board.disk.clone()).collect();
    cluster.save(put(LOW));
    cluster.crash(0..3);
    cluster.boards.iter_mut().zip(old).for_each(|(board, disk)| board.disk = disk);
    cluster.unheard_until = cluster.now + seconds(1);
    cluster.start(0..3);
    cluster.assert_refuses(put("exempt inverter=f1i0"), "HAVE BEEN LOST");
}

#[test]
fn keepers_that_are_all_restored_notice_the_loss_of_a_change_that_alters_no_part() {
    let revoke = Change::RevokeOperator { operator: "bob".into() };
    for change in [revoke, put(LOW), deploy("noted.rules", &format!("{CURTAIL}// Reviewed.\n"))] {
        let mut cluster = Cluster::of(3);
        cluster.save(put(LOW));
        cluster.settle(3);
        let backup: Vec<_> = cluster.boards.iter().map(|board| board.disk.clone()).collect();
        let lost = Revision(cluster.save(change));
        // The followers make the same slices from the log, or the bench objects.
        cluster.settle(3);
        cluster.crash(0..3);
        cluster.boards.iter_mut().zip(backup).for_each(|(board, disk)| board.disk = disk);
        cluster.start(0..3);
        cluster.assert_refuses(put("exempt inverter=f1i0"), "revoke again any operator");

        let witnesses = cluster.plans[&lost].iter().filter(|slice| slice.label.revision == lost);
        let witnesses: Vec<_> = witnesses.map(|slice| slice.open().unwrap()).collect();
        assert!(witnesses.len() <= 3 && witnesses.iter().flat_map(|it| &it.parts).all(|part| part.revision < lost));
        assert!(witnesses.iter().any(|it| it.label.hosts.iter().any(|host| !it.keepers.contains(host))));
    }
}

#[test]
fn an_operator_is_revoked_though_the_keepers_have_no_plan() {
    let mut cluster = Cluster::of(3);
    cluster.crash(0..3);
    cluster.boards.iter_mut().for_each(|board| (board.stalls, board.published) = (1, Revision(0)));
    cluster.start(0..3);
    assert_eq!(cluster.save(Change::RevokeOperator { operator: "bob".into() }), 2);
    assert!(cluster.run_until(seconds(40), |cluster| cluster.boards[..3].iter().all(|it| it.published == Revision(2))));
}

/// Restored keepers may save the one under the revision of the other, and only the slices can then tell them so.
#[test]
fn the_revocations_of_two_operators_have_different_slices() {
    let slices = |operator: &str| {
        let mut cluster = Cluster::of(3);
        let revision = Revision(cluster.save(Change::RevokeOperator { operator: operator.into() }));
        Vec::from_iter(cluster.plans[&revision].iter().map(|slice| slice.label.revision))
    };
    assert_ne!(slices("ann"), slices("bob"));
}

#[test]
fn a_revoked_administrator_stays_revoked_though_every_keeper_is_restored() {
    let mut cluster = Cluster::of(3);
    let backup: Vec<_> = cluster.boards.iter().map(|board| board.disk.clone()).collect();
    cluster.save(Change::RevokeOperator { operator: "bob".into() });
    cluster.crash(0..3);
    cluster.boards.iter_mut().zip(backup).for_each(|(board, disk)| board.disk = disk);
    cluster.start(0..3);
    cluster.assert_refuses(put(LOW), "HAVE BEEN LOST");
    let leader = cluster.with_role(Role::Leader)[0];
    let ticket = cluster.send_as("bob", leader, deploy("curtail.rules", CURTAIL));
    cluster.run_for(seconds(5));
    assert!(!matches!(cluster.answers[&ticket], Answer::Saved { .. }), "the revoked administrator has deployed");
}

impl Cluster {
    pub fn save_signed(&mut self, signature: &[u8], id: &str, change: Change) {
        let (leader, ticket) = (self.settle(3), Ticket(self.requests.len() as u64));
        self.requests.push(id.to_owned());
        let request = Request { signature: signature.into(), ..Request::unsigned(id, change) };
        self.boards[leader].keeper.as_mut().unwrap().submit(ticket, request);
        self.run_for(seconds(3));
        assert!(matches!(self.answers[&ticket], Answer::Saved { .. }));
    }
}

/// The backup of three keepers, which have since revoked the second of each pair over the signature of the first.
fn backup_before(revocations: &[(&[u8], &str)]) -> (Cluster, Vec<Vec<Vec<u8>>>) {
    let mut cluster = Cluster::of(3);
    let backup = cluster.boards.iter().map(|board| board.disk.clone()).collect();
    for &(signature, operator) in revocations {
        cluster.save_signed(signature, &format!("<{operator}>"), Change::RevokeOperator { operator: operator.into() });
    }
    (cluster, backup)
}

fn restore(cluster: &mut Cluster, backup: &[Vec<Vec<u8>>]) {
    cluster.crash(0..3);
    cluster.boards.iter_mut().zip(backup).for_each(|(board, disk)| board.disk = disk.clone());
    cluster.start(0..3);
}

fn is_shut_out(cluster: &mut Cluster, operator: &str) -> bool {
    let leader = cluster.with_role(Role::Leader)[0];
    let ticket = cluster.send_as(operator, leader, deploy("curtail.rules", CURTAIL));
    cluster.run_for(seconds(5));
    matches!(&cluster.answers[&ticket], Answer::Refused { reason } if reason.contains("is revoked"))
}

#[test]
fn a_lost_revocation_comes_back_through_any_one_keeper_and_goes_out_again_in_later_slices() {
    for hearer in 0..3 {
        let (mut cluster, backup) = backup_before(&[(b"ann", "bob")]);
        cluster.save(put(LOW));
        (0..NAMES.len()).for_each(|at| cluster.boards[at].hears_no_controller = at != hearer);
        for _ in 0..2 {
            restore(&mut cluster, &backup);
            assert!(cluster.run_until(seconds(10), |cluster| !cluster.with_role(Role::Leader).is_empty()));
            assert!(is_shut_out(&mut cluster, "bob"));
            cluster.save(deploy("curtail.rules", CURTAIL));
            // Each then seals the same slices from its own disk, or the bench objects.
            cluster.crash(0..3);
            cluster.start(0..3);
            cluster.settle(3);
            assert!(is_shut_out(&mut cluster, "bob"));
        }
    }
}

#[test]
fn no_revocation_comes_back_from_a_slice_unless_an_administrator_who_is_not_revoked_has_signed_it() {
    let (mut cluster, backup) = backup_before(&[(b"ann", "bob"), (b"bob", "cy"), (b"\xff", "di")]);
    restore(&mut cluster, &backup);
    cluster.assert_refuses(put(LOW), "HAVE BEEN LOST");
    assert_eq!(["bob", "cy", "di"].map(|operator| is_shut_out(&mut cluster, operator)), [true, false, false]);
}

#[test]
fn a_lost_floor_comes_back_and_so_does_a_revocation_that_the_retired_key_had_signed() {
    let (mut cluster, backup) = backup_before(&[(b"ann", "bob")]);
    cluster.save_signed(b"ann+", "<floor>", Change::RetireKeys { name: Some("ann".into()), below: 2 });
    restore(&mut cluster, &backup);
    cluster.assert_refuses(put(LOW), "HAVE BEEN LOST");
    assert!(is_shut_out(&mut cluster, "bob"));

    let (leader, ticket) = (cluster.settle(3), Ticket(cluster.requests.len() as u64));
    cluster.requests.push("<late>".to_owned());
    let late = Request { signature: b"ann".into(), ..Request::unsigned("<late>", deploy("curtail.rules", CURTAIL)) };
    cluster.boards[leader].keeper.as_mut().unwrap().submit(ticket, late);
    cluster.run_for(seconds(3));
    assert!(matches!(&cluster.answers[&ticket], Answer::Refused { reason } if reason.contains("is retired")));
}

#[test]
fn a_floor_carries_the_very_statement_that_the_administrator_signed() {
    for name in [None, Some("a\"nn".to_owned())] {
        let (request, below) = ("<1>".to_owned(), Some(poletop_plan::KeyGeneration(7)));
        let floor = poletop_plan::SignedRevocation {
            name: name.clone().unwrap_or_default(),
            request,
            signature: Vec::new(),
            below,
        };
        assert_eq!(floor.statement(), Change::RetireKeys { name, below: 7 }.statement("<1>"));
    }
}

#[test]
fn a_slice_carries_the_very_statement_that_the_administrator_signed() {
    let (cluster, _) = backup_before(&[(b"ann", "b\"ob")]);
    let slices = cluster.plans.values().flatten();
    let carried = slices.flat_map(|slice| slice.revocations(poletop_plan::Memory::UNLIMITED)).next().unwrap();
    assert_eq!(carried.signed().0, Change::RevokeOperator { operator: "b\"ob".into() }.statement("<b\"ob>"));
}

#[test]
fn keepers_whose_disks_are_all_empty_hear_of_the_loss_before_they_save_a_deploy() {
    for (canvass, unheard_s) in [(Canvass::Silent, 1), (Canvass::Answering, 4)] {
        let mut cluster = Cluster::of(3);
        cluster.save(put(LOW));
        cluster.crash(0..3);
        cluster.boards.iter_mut().for_each(|board| board.disk.clear());
        cluster.plans.retain(|&revision, _| revision > Revision(1));
        cluster.run_for(seconds(1));
        (cluster.canvass, cluster.unheard_until) = (canvass, cluster.now + seconds(unheard_s));
        cluster.start(0..3);
        let revision = cluster.save(Change::deploy(Some(program("again.rules", CURTAIL)), Some(&grid())));
        assert!(revision > 2, "it was called saved, as revision {revision}");
    }
}

#[test]
fn a_first_deploy_waits_only_so_long_for_controllers_that_do_not_answer() {
    for (canvass, most_s) in [(Canvass::Over, 1), (Canvass::Silent, 2), (Canvass::Answering, 5)] {
        let mut cluster = Cluster::boot(3, STANDARD, 1);
        (cluster.canvass, cluster.unheard_until) = (canvass, Duration::MAX);
        cluster.settle(3);
        let began = cluster.now;
        assert_eq!(cluster.save(Change::deploy(Some(program("first.rules", CURTAIL)), Some(&grid()))), 1);
        assert!(cluster.now - began < seconds(most_s), "{canvass:?}");
    }
}

#[test]
fn whoever_first_follows_a_dead_leader_stays() {
    let changes_twice = |&seed: &u64| {
        let links = crate::bench::Links { delay_ms: [1, 20, 150][seed as usize % 3], loss: 0.0, ..STANDARD };
        let mut cluster = Cluster::boot(5, links, seed);
        let leader = cluster.settle(5);
        cluster.run_for(seconds(seed) / 97);
        cluster.crash([leader]);
        assert!(cluster.run_until(seconds(10), |it| !it.with_role(Role::Leader).is_empty()));
        let first = cluster.with_role(Role::Leader);
        cluster.run_until(seconds(5), |it| it.with_role(Role::Leader) != first)
    };
    assert_eq!(Vec::from_iter((0..150).filter(changes_twice)), [0; 0]);
}
