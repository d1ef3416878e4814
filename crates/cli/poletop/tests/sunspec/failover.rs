//! With still readings, no inverter's limit changes because a controller has come, gone or been given other work.

use crate::feeder::{CONTROLLERS, INVERTERS, RULES, sleep};
use crate::rig::Rig;

/// Longer than a lease.
const WATCH_S: f64 = 3.0;

#[test]
fn a_controller_that_stops_and_returns_disturbs_no_inverter() {
    let mut rig = Rig::feeder();
    let steps = [("p2", Rig::stop as fn(&mut Rig, &str)), ("p2", Rig::stop), ("p2", Rig::kill), ("s1", Rig::kill)];
    for (controller, end) in steps {
        let since = rig.log().now;
        end(&mut rig, controller);
        sleep(WATCH_S);
        rig.assert_untouched(&INVERTERS, since, &format!("{controller} went"));
        rig.start(controller);
        sleep(WATCH_S);
        rig.assert_untouched(&INVERTERS, since, &format!("{controller} returned"));
    }
}

#[test]
fn a_deploy_that_moves_a_bus_disturbs_no_inverter() {
    let mut rig = Rig::feeder();
    for (from, to) in [("p2", "p1"), ("p1", "p2"), ("p2", "p4"), ("p4", "p2")] {
        let since = rig.log().now;
        rig.edit("cluster/grid/bus.csv", &format!("b2,f,{from}"), &format!("b2,f,{to}"));
        rig.deploy(RULES);
        sleep(WATCH_S + 1.0);
        rig.assert_untouched(&INVERTERS, since, &format!("b2 moved from {from} to {to}"));
    }
    // The last plan is in force, and spans the feeder.
    rig.ask("i2 swell 0.06");
    rig.wait_for(&INVERTERS, 40.0, 0.0);
}

/// The other tests declare their gateways `local`, so that each pole computes something.
#[test]
fn a_feeder_that_goes_flat_and_then_loses_any_pole_disturbs_no_inverter() {
    let mut rig = Rig::feeder();
    let since = rig.log().now;
    rig.edit("cluster/grid/controller.csv", "gateway_link", "unread");
    rig.deploy(RULES);
    sleep(WATCH_S);
    for pole in ["p1", "p2", "p3", "p4"] {
        rig.kill(pole);
        sleep(1.0);
    }
    sleep(WATCH_S);
    rig.assert_untouched(&INVERTERS, since, "the feeder went flat, and its poles died");
    rig.ask("i2 swell 0.06");
    rig.wait_for(&INVERTERS, 40.0, 0.0);
}

/// `p2` goes on running, and can still reach its gateway.
fn an_outcast_does_not_fight_its_standby(cast_out: impl FnOnce(&Rig)) {
    let mut rig = Rig::feeder();
    let since = rig.log().now;
    cast_out(&rig);
    sleep(3.0 * WATCH_S);
    rig.assert_untouched(&INVERTERS, since, "p2 was cast out");

    rig.run(&["put", "off", "inverter=i2"]);
    let off = rig.wait_for(&["i2"], 0.0, 0.0);
    sleep(2.0 * WATCH_S);
    rig.assert_untouched(&["i2"], off, "i2 was ordered off");
    rig.assert_untouched(&["i1", "i3", "i4"], since, "i2 was ordered off");
}

#[test]
fn a_pole_that_is_cut_off_from_its_peers_does_not_fight_its_standby() {
    an_outcast_does_not_fight_its_standby(|rig| rig.relay.cut_off("p2", &CONTROLLERS));
}

#[test]
fn a_pole_that_is_revoked_does_not_fight_its_standby() {
    an_outcast_does_not_fight_its_standby(|rig| rig.run(&["revoke", "p2"]));
}
