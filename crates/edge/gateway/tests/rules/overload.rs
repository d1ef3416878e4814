//! A gateway that falls behind makes less work.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::Revision;
use poletop_protocol::message::Message;
use poletop_protocol::timing::{OVERLOADED, TICK};

use crate::host::{Plan, leased};
use crate::rig::{LEASE, Rig, set};

/// Passes the time in pauses, each of which makes the gateway late.
fn fall_behind(rig: &mut Rig, time: Duration) {
    let end = rig.now + time;
    while rig.now < end {
        rig.gateway.handle_backlog(rig.now, OVERLOADED * 2);
        rig.pause(OVERLOADED * 2);
    }
}

/// The plans that the gateway asks any host to run, over the next while.
fn wanted_while_behind(rig: &mut Rig) -> BTreeSet<u64> {
    rig.hosts.iter_mut().for_each(|host| host.wanted.clear());
    fall_behind(rig, TICK * 4);
    rig.hosts.iter().flat_map(|host| &host.wanted).map(|plan| plan.0).collect()
}

#[test]
fn a_gateway_that_is_behind_wants_only_the_newest_plan_and_the_one_that_its_lease_rests_on() {
    let plan = |revision| Plan::new(revision, [leased("limit", 1.5)]);
    let mut rig = Rig::new(plan(1));
    rig.answer(0, [set(4.0)]);
    (2..=4).for_each(|revision| rig.deploy(plan(revision)));
    fall_behind(&mut rig, TICK);
    assert_eq!(wanted_while_behind(&mut rig), [1, 4].into());
    fall_behind(&mut rig, LEASE);
    assert_eq!(wanted_while_behind(&mut rig), [4].into());
}

#[test]
fn a_gateway_that_is_waiting_checks_in_seldom_if_either_end_is_behind() {
    let check_ins = |is_behind, is_host_behind| {
        let mut rig = Rig::new(Plan::new(1, [leased("limit", 1.5)]));
        rig.hosts[0].is_strained = is_host_behind;
        // No host has this revision, so the gateway goes on asking for it.
        rig.say(1, Message::Reminder(Revision(9)));
        let before = rig.hosts[0].check_ins;
        if is_behind {
            fall_behind(&mut rig, LEASE * 2)
        } else {
            rig.wait(LEASE * 2)
        }
        rig.hosts[0].check_ins - before
    };
    let [usual, behind, host_behind] = [check_ins(false, false), check_ins(true, false), check_ins(false, true)];
    assert!(usual >= 4 && behind <= 2 && host_behind <= 2, "{usual}, {behind} and {host_behind}");
}

#[test]
fn a_gateway_that_is_behind_still_asks_at_once_for_an_assignment_that_it_hears_of() {
    let mut rig = Rig::new(Plan::new(1, [leased("limit", 1.5)]));
    for revision in [8, 9] {
        let before = rig.hosts[1].check_ins;
        rig.say(1, Message::Reminder(Revision(revision)));
        fall_behind(&mut rig, TICK * 2);
        assert!(rig.hosts[1].check_ins > before, "revision {revision}");
    }
}

#[test]
fn a_gateway_that_is_behind_still_asks_at_once_for_the_permit_that_its_assignment_needs() {
    let mut rig = Rig::new(Plan::new(1, [leased("limit", 1.5)]));
    rig.keepers.last_granted = None;
    rig.hosts.iter_mut().for_each(|host| host.is_strained = true);
    rig.restart(Default::default());
    fall_behind(&mut rig, TICK * 2);
    assert!(rig.keepers.last_granted.is_some());
}

/// The hosts are behind for a moment as the gateway starts, and its first request for a permit comes to nothing.
#[test]
fn a_gateway_soon_has_its_permit_once_a_host_that_was_behind_has_caught_up() {
    let has_a_permit = |were_behind| {
        let mut rig = Rig::new(Plan::new(1, [leased("limit", 1.5)]));
        (rig.keepers.has_leader, rig.keepers.last_granted) = (false, None);
        rig.hosts.iter_mut().for_each(|host| host.is_strained = were_behind);
        rig.restart(rig.disk.clone());
        rig.wait(TICK);
        rig.keepers.has_leader = true;
        rig.hosts.iter_mut().for_each(|host| host.is_strained = false);
        rig.wait(TICK * 5);
        rig.keepers.last_granted.is_some()
    };
    assert!(has_a_permit(false));
    assert!(has_a_permit(true), "it had no permit a second after its hosts had caught up");
}

#[test]
fn a_hosts_last_word_that_it_was_behind_does_not_slow_check_ins_for_good() {
    let mut rig = Rig::new(Plan::new(1, [leased("limit", 1.5)]));
    rig.hosts[0].is_strained = true;
    rig.say(1, Message::Reminder(Revision(9)));
    rig.wait(LEASE * 3);
    rig.reach_only(&[1]);
    rig.wait(LEASE * 3);
    let before = rig.hosts[0].check_ins;
    rig.reach_only(&[0, 1]);
    rig.wait(TICK * 2);
    assert!(rig.hosts[0].check_ins > before);
}
