//! Outputs that a deploy has dropped, and what a start with no permit may do to a device.

use poletop_gateway::Saved;
use poletop_gateway::Source::{Failsafe, Lapse, Rule};
use poletop_plan::Revision;

use crate::host::{Plan, SURE, leased, output};
use crate::leases::{limited, long_limited_to};
use crate::overrides::at_most;
use crate::rig::{LEASE, Rig, START, ms, set};

/// It leaves the gateway no duty.
pub fn dropping(revision: u64, failsafe: f64) -> Plan {
    Plan::new(revision, []).with_dropped(leased("limit", failsafe))
}

fn long_dropped() -> Rig {
    let mut rig = long_limited_to(5.0);
    rig.deploy(dropping(2, 1.5));
    rig.wait(3 * LEASE);
    assert_eq!((rig.written(), rig.is_driven), (vec![(5.0, Rule), (1.5, Lapse)], false));
    rig
}

#[test]
fn a_dropped_output_that_has_had_its_failsafe_is_not_written_again_by_a_restart_or_a_later_change() {
    let mut rig = long_dropped();
    rig.deploy(Plan { revision: 3, ..dropping(2, 1.5) });
    rig.restart(rig.disk.clone());
    rig.wait(3 * START);
    rig.stop();
    assert_eq!(rig.written(), []);
}

#[test]
fn a_stop_reaches_it_and_is_confirmed_and_lifted_whatever_the_disk() {
    for is_empty in [false, true] {
        let mut rig = long_dropped();
        rig.restart(if is_empty { Saved::default() } else { rig.disk.clone() });
        rig.wait(3 * START);
        rig.impose(at_most(0.0));
        rig.wait(2 * LEASE);
        assert_eq!((rig.equipment(), rig.is_driven), ([0.0, 0.0], true));
        assert_eq!(rig.gateway.confirmed_overrides().count(), 1);
        rig.lift(1);
        rig.wait(2 * LEASE);
        assert_eq!((rig.equipment(), rig.is_driven), ([1.5, 1.5], false));
    }
}

/// Its rating is 10 kW.
fn never_set(revision: u64) -> Plan {
    let mut plan = dropping(revision, 10.0);
    plan.dropped[0].since = poletop_plan::Dropped::NEVER_SET;
    plan
}

fn find(rig: &mut Rig, kw: Option<f64>) {
    assert!(rig.must_not_raise);
    rig.gateway.handle_found(&crate::host::device(), "limit", kw.map(poletop_number::Number::from_f64));
    rig.wait(2 * LEASE);
}

#[test]
fn an_unclaimed_limit_is_only_lowered_and_then_gets_what_it_had_through_any_restart() {
    for (found, at_most_kw, during, after) in
        [(Some(1.0), 3.0, 1.0, 1.0), (Some(4.0), 0.0, 0.0, 4.0), (None, 0.0, 0.0, 10.0)]
    {
        let mut rig = Rig::new(never_set(1));
        rig.wait(3 * START);
        rig.impose(at_most(at_most_kw));
        rig.wait(2 * LEASE);
        find(&mut rig, found);
        assert_eq!((rig.equipment(), rig.gateway.confirmed_overrides().count()), ([during; 2], 1));
        rig.takes_writes = false;
        rig.lift(1);
        rig.wait(2 * LEASE);
        rig.takes_writes = true;
        for is_owed in [true, false] {
            rig.written();
            rig.restart(rig.disk.clone());
            rig.wait(3 * START);
            assert_eq!(rig.written().pop(), is_owed.then_some((after, Lapse)));
        }
    }
}

#[test]
fn a_limit_whose_claim_the_keepers_have_forgotten_keeps_its_own_failsafe() {
    let mut rig = long_limited_to(5.0);
    let failsafe = rig.equipment()[1];
    rig.deploy(never_set(2));
    rig.wait(3 * LEASE);
    assert_eq!((rig.equipment(), rig.is_driven), ([failsafe; 2], false));
    let seen = poletop_plan::evidence::Evidence::seen(rig.last().version, rig.last().value);
    rig.gateway.handle_evidence(&crate::host::device(), "limit", seen);
    rig.impose(at_most(0.0));
    rig.wait(2 * LEASE);
    find(&mut rig, None);
    rig.lift(1);
    rig.wait(2 * LEASE);
    assert_eq!(rig.equipment(), [failsafe; 2]);
}

#[test]
fn a_device_that_no_program_has_claimed_is_written_only_by_a_stop_and_its_lift() {
    let mut rig = Rig::new(never_set(1));
    rig.wait(3 * START);
    assert!(rig.writes.is_empty() && rig.if_vacant.is_none());
    rig.impose(at_most(0.0));
    rig.wait(2 * LEASE);
    assert_eq!((rig.equipment(), rig.is_driven), ([0.0, 0.0], true));
    rig.lift(1);
    rig.wait(2 * LEASE);
    assert_eq!((rig.equipment(), rig.is_driven), ([10.0, 10.0], false));
}

#[test]
fn an_override_that_allows_its_failsafe_is_confirmed_too() {
    let mut rig = long_dropped();
    rig.impose(at_most(2.0));
    rig.wait(2 * LEASE);
    assert_eq!((rig.equipment(), rig.gateway.confirmed_overrides().count()), ([1.5, 1.5], 1));
}

#[test]
fn an_old_disk_writes_the_last_failsafe_of_the_plan_and_not_its_own_with_a_version() {
    let mut rig = limited();
    let old = rig.disk.clone();
    rig.deploy(Plan::new(2, [leased("limit", 0.5)]));
    rig.deploy(dropping(3, 0.5));
    rig.wait(3 * LEASE);
    rig.written();
    rig.restart(old);
    rig.wait(3 * START);
    assert_eq!((rig.written(), rig.is_driven), (vec![(0.5, Failsafe), (0.5, Lapse)], false));
    assert_eq!((rig.last().revision, rig.last().is_unnumbered()), (Revision(3), false));
}

#[test]
fn a_gateway_that_has_missed_the_last_failsafe_writes_it_after_its_own() {
    let mut rig = long_limited_to(5.0);
    rig.deploy(dropping(3, 0.5));
    rig.wait(3 * LEASE);
    assert_eq!((rig.equipment(), rig.is_driven), ([0.5, 0.5], false));
}

#[test]
fn a_disk_from_an_earlier_drop_does_not_pass_for_one_that_has_ended_the_lease() {
    let mut rig = long_dropped();
    let old = rig.disk.clone();
    rig.deploy(Plan::new(3, [leased("limit", 1.5)]));
    rig.answer(0, [set(5.0)]);
    assert_eq!(rig.written().pop(), Some((5.0, Rule)));
    rig.hosts.iter_mut().for_each(|host| host.plan = dropping(4, 1.5));
    rig.keepers.revision = 4;
    rig.restart(old);
    rig.wait(3 * START);
    assert_eq!(rig.written(), [(1.5, Failsafe), (1.5, Lapse)]);
}

#[test]
fn its_failsafe_is_written_though_the_gateway_dies_at_any_moment_after_the_drop_and_has_no_leader() {
    for (after_ms, has_leader) in [(0, true), (0, false), (300, true), (300, false)] {
        let mut rig = long_limited_to(5.0);
        rig.deploy(dropping(2, 1.5));
        rig.wait(ms(after_ms));
        rig.keepers.has_leader = has_leader;
        rig.restart(rig.disk.clone());
        rig.wait(START);
        assert_eq!((rig.last().value.to_f64(), rig.only_ends_a_lease), (1.5, !has_leader));
        rig.keepers.has_leader = true;
        rig.wait(3 * START);
        rig.written();
        rig.restart(rig.disk.clone());
        rig.wait(3 * START);
        assert_eq!(rig.written(), []);
    }
}

#[test]
fn with_no_permit_a_failsafe_only_ends_a_lease() {
    let mut rig = Rig::new(Plan::new(1, [leased("reactive", 1.5)]));
    rig.keepers.has_leader = false;
    rig.restart(rig.disk.clone());
    rig.wait(START);
    assert_eq!((rig.written(), rig.only_ends_a_lease), (vec![(1.5, Lapse)], true));
}

#[test]
fn an_old_disk_spares_an_output_that_is_now_declared_hold_or_only_ends_a_lease_if_its_hosts_have_forgotten() {
    for (have_restarted, have_forgotten) in [(false, false), (true, false), (true, true)] {
        let mut rig = limited();
        let old = rig.disk.clone();
        rig.deploy(Plan::new(2, [output("limit", SURE)]));
        rig.answer(0, [set(7.0)]);
        rig.wait(3 * LEASE);
        assert_eq!(rig.written(), [(7.0, Rule)]);
        rig.hosts.iter_mut().for_each(|host| host.remit = host.remit.filter(|_| !have_restarted));
        if have_forgotten {
            rig.wipe_the_hosts_records();
        }
        rig.restart(old);
        rig.wait(3 * START);
        let expected = if have_forgotten { vec![(1.5, Lapse)] } else { vec![] };
        assert_eq!((rig.written(), rig.only_ends_a_lease), (expected, have_forgotten));
    }
}
