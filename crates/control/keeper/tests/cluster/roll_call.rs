//! Keepers that have lost part of their log find out from the gateways who has each device.

use std::collections::BTreeSet;

use poletop_keeper::Change;
use poletop_language::Gateways;
use poletop_plan::NodeId;
use poletop_plan::permit::{ForGateways, Inventory, PermitRequest};

use crate::bench::{Cluster, seconds};
use crate::operator::{grid, grid_with};
use crate::permits::{NEW, OLD, at_a_start, move_to};
use crate::restoring::{backed_up, restore};

impl Cluster {
    fn obey(&mut self, gateway: &str) {
        let number = self.permit(gateway).number;
        self.say_let_go(gateway, gateway, number);
    }

    fn move_the_inverter(&mut self) {
        assert!(self.may_write(OLD));
        self.save(move_to(NEW));
        self.obey(OLD);
        assert!(self.may_write(NEW));
    }

    fn lose_all_and_restore(&mut self, backup: &str) {
        self.lose_every_disk(seconds(1));
        self.save(restore(backup));
    }

    fn answer_for_all_but(&mut self, absent: &[&str]) {
        let gateways = BTreeSet::from_iter(Gateways::of_all_devices(&grid()).values().map(ToString::to_string));
        for gateway in gateways.iter().filter(|it| !absent.contains(&it.as_str())) {
            self.permit(gateway);
        }
    }

    /// As a gateway that has restarted with this on its disk.
    fn is_permitted_with(&mut self, disk: &Inventory) -> bool {
        let inventory = Some(Box::new(Inventory { is_from_disk: true, ..disk.clone() }));
        self.ask_once(&disk.gateway, PermitRequest { inventory, ..at_a_start() }).is_some()
    }

    fn assert_waits_for(&mut self, holder: &str) {
        assert!(!self.may_write(OLD));
        assert_eq!(self.holders(), ["(unknown) inverter/f1i1"]);
        assert!(!self.may_write(holder) && !self.may_write(OLD));
        assert!(self.holders().contains(&format!("{holder} inverter/f1i1")));
        self.obey(holder);
        assert!(self.may_write(OLD));
    }
}

fn release(name: &str) -> Change {
    Change::Release { devices: vec![name.to_owned()] }
}

#[test]
fn a_device_that_moved_after_the_backup_goes_back_once_its_later_gateway_has_let_go() {
    let (mut cluster, backup) = backed_up();
    cluster.move_the_inverter();
    cluster.lose_all_and_restore(&backup);
    cluster.assert_waits_for(NEW);
}

#[test]
fn so_it_does_if_a_backup_that_was_taken_meanwhile_is_restored_too() {
    let (mut cluster, backup) = backed_up();
    cluster.move_the_inverter();
    cluster.lose_all_and_restore(&backup);
    let backup = cluster.backup();
    cluster.lose_all_and_restore(&backup);
    cluster.assert_waits_for(NEW);
}

#[test]
fn a_device_that_its_gateway_had_yet_to_be_permitted_at_the_backup_needs_no_release() {
    let mut cluster = Cluster::of(3);
    cluster.permit(NEW);
    cluster.save(move_to(NEW));
    let backup = cluster.backup();
    cluster.lose_every_disk(seconds(1));
    cluster.unheard_until = cluster.now;
    cluster.run_for(seconds(10));
    cluster.save(restore(&backup));
    cluster.answer_for_all_but(&[]);
    assert!(cluster.may_write(NEW));
}

#[test]
fn so_does_one_whose_move_was_lost_with_old_disks() {
    let mut cluster = Cluster::of(3);
    let disks = Vec::from_iter(cluster.boards.iter().map(|board| board.disk.clone()));
    cluster.move_the_inverter();
    cluster.crash(0..3);
    cluster.boards.iter_mut().zip(disks).for_each(|(board, disk)| board.disk = disk);
    cluster.start(0..3);
    cluster.settle(3);
    cluster.run_for(seconds(3));
    cluster.save(move_to(OLD));
    cluster.assert_waits_for(NEW);
}

#[test]
fn a_device_at_a_gateway_that_the_backup_lacks_waits_though_all_the_others_have_answered() {
    let (mut cluster, backup) = backed_up();
    cluster.move_the_inverter();
    let permit = cluster.permits.remove(NEW).unwrap();
    cluster.permits.insert("annex".into(), permit);
    cluster.lose_all_and_restore(&backup);
    cluster.answer_for_all_but(&["annex"]);
    cluster.assert_waits_for("annex");
}

#[test]
fn a_gateway_that_has_its_devices_waits_for_no_other_and_no_other_can_then_claim_them() {
    let (mut cluster, backup) = backed_up();
    let permit = cluster.permit(OLD);
    cluster.permits.insert(NEW.into(), permit);
    cluster.lose_all_and_restore(&backup);
    let forged = PermitRequest { inventory: cluster.inventory(NEW, "p1"), ..at_a_start() };
    assert_eq!(cluster.ask_once(NEW, forged), None);
    assert!(cluster.may_write(OLD) && !cluster.may_write(NEW) && cluster.may_write(OLD));
}

#[test]
fn a_gateway_with_an_empty_disk_waits_until_each_other_has_answered_or_is_said_to_be_gone() {
    for is_gone in [false, true] {
        let (mut cluster, backup) = backed_up();
        cluster.lose_all_and_restore(&backup);
        cluster.answer_for_all_but(&[NEW]);
        assert!(!cluster.may_write(OLD));
        assert!(matches!(cluster.for_gateways.last(), Some(ForGateways::Summons(all)) if *all == [NodeId::of(NEW)]));
        match is_gone {
            true => _ = cluster.save(release(NEW)),
            false => _ = cluster.permit(NEW),
        }
        assert!(cluster.may_write(OLD) && cluster.holders().is_empty());
    }
}

#[test]
fn a_device_that_was_removed_after_the_backup_waits_for_a_release() {
    let (mut cluster, backup) = backed_up();
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,", "renamed,")));
    assert!(!cluster.may_write(OLD));
    cluster.lose_all_and_restore(&backup);
    assert!(!cluster.may_write(OLD));
    cluster.save(release("inverter/f1i1"));
    assert!(cluster.may_write(OLD));
}

#[test]
fn a_device_that_was_added_after_the_backup_and_is_added_again_elsewhere_waits_too() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,f1b5,", "spare,f1b7,")));
    let backup = cluster.backup();
    cluster.save(move_to(NEW));
    assert!(cluster.may_write(NEW) && !cluster.may_write(OLD));
    cluster.lose_all_and_restore(&backup);
    cluster.permit(OLD);
    cluster.save(move_to(OLD));
    cluster.save(release("inverter/spare"));
    cluster.assert_waits_for(NEW);
}

#[test]
fn a_gateway_whose_disk_is_from_before_a_lost_move_does_not_get_the_device_while_the_other_has_it() {
    for has_the_other_restarted in [false, true] {
        let (mut cluster, backup) = backed_up();
        cluster.permit(OLD);
        let old_disk = cluster.inventory(OLD, OLD).unwrap();
        cluster.move_the_inverter();
        cluster.lose_all_and_restore(&backup);
        assert!(!cluster.is_permitted_with(&old_disk));
        cluster.answer_for_all_but(&[OLD, NEW]);
        assert!(!cluster.is_permitted_with(&old_disk));
        if has_the_other_restarted {
            assert!(cluster.is_permitted_with(&cluster.inventory(NEW, NEW).unwrap()));
        }
        assert!(!cluster.may_write(NEW) && !cluster.may_write(OLD));
        assert_eq!(cluster.holders(), [format!("{NEW} inverter/f1i1")]);
        cluster.obey(NEW);
        assert!(cluster.may_write(OLD));
    }
}

#[test]
fn one_release_answers_for_all_the_gateways_that_a_restarted_one_waits_for() {
    let (mut cluster, backup) = backed_up();
    cluster.permit(OLD);
    let disk = cluster.inventory(OLD, OLD).unwrap();
    cluster.lose_all_and_restore(&backup);
    assert!(!cluster.is_permitted_with(&disk));
    let leader = cluster.settle(3);
    let alarms = cluster.boards[leader].keeper.as_ref().unwrap().status().alarms.concat();
    assert!(alarms.contains("1 gateway that restarted") && alarms.contains("release --absent"), "{alarms}");
    cluster.save(release("*"));
    assert!(cluster.may_write(OLD));
}

#[test]
fn permits_go_on_above_those_of_lost_restores_whether_a_gateway_or_a_controller_shows_them() {
    for gateway_remembers in [true, false] {
        let (mut cluster, oldest) = backed_up();
        for _ in 0..2 {
            let backup = cluster.backup();
            cluster.save(restore(&backup));
        }
        let last = cluster.permit(OLD).number;
        cluster.lose_every_disk(seconds(1));
        if !gateway_remembers {
            cluster.permits.clear();
            cluster.unheard_until = cluster.now;
        }
        cluster.save(restore(&oldest));
        assert!(cluster.permit(OLD).number > last);
    }
}

#[test]
fn a_move_that_was_under_way_at_the_backup_is_over_if_the_new_gateway_has_had_the_device() {
    for is_moved_back in [false, true] {
        let mut cluster = Cluster::of(3);
        assert!(cluster.may_write(OLD));
        cluster.save(move_to(NEW));
        let backup = cluster.backup();
        cluster.save(release("inverter/f1i1"));
        let permit = cluster.permit(NEW);
        if is_moved_back {
            cluster.save(move_to(OLD));
            cluster.obey(NEW);
            assert!(cluster.may_write(OLD));
            cluster.permits.insert(NEW.into(), permit);
        }
        cluster.lose_all_and_restore(&backup);
        assert!(!cluster.may_write(OLD));
        assert_eq!([cluster.may_write(NEW), cluster.holders().is_empty()], [!is_moved_back; 2]);
    }
}

#[test]
fn a_controller_that_is_retired_after_a_restore_is_no_device_to_be_held() {
    let mut cluster = Cluster::of(3);
    let add_a_spare = |text: &str| format!("{text}spare{}\n", text.lines().last().unwrap());
    cluster.save(grid_with("controller", add_a_spare));
    let backup = cluster.backup();
    cluster.lose_all_and_restore(&backup);
    cluster.save(grid_with("controller", str::to_owned));
    assert!(cluster.holders().is_empty());
}
