//! Equipment that fails or is added, and gateways that are stopped or revoked.

use crate::feeder::{CONTROLLERS, FAILSAFE, INVERTERS, NORMAL, RULES, SPARE_GATEWAY, sleep};
use crate::rig::Rig;

#[test]
fn frozen_registers_are_no_readings_and_a_link_lost_in_mid_write_leaves_no_stale_limit() {
    let mut rig = Rig::feeder();
    // `i1` has model 123, and its link goes with the request that switches its timer off.
    rig.ask("i1 fragile");
    rig.ask("i3 freeze");
    let frozen = rig.log().now;
    rig.wait_for(&INVERTERS, FAILSAFE, 4.0);
    let log = rig.log();
    for inverter in INVERTERS {
        assert!(matches!(log.since(inverter, frozen)[..], [change] if change.at < frozen + 2.0), "{log:?}");
    }
    assert_eq!(rig.ask("read")["i1"]["timer"], 0, "the link was lost");

    rig.ask("i1 well");
    rig.ask("i3 well");
    rig.wait_for_steady(&INVERTERS, NORMAL);
}

#[test]
fn a_curtailed_model_123_inverter_keeps_its_limit_when_its_gateway_is_killed() {
    let mut rig = Rig::feeder();
    rig.ask("i2 swell 0.06");
    let curtailed = rig.wait_for_steady(&INVERTERS, 40.0);
    rig.kill("bus/b1");
    rig.wait_for(&["i2"], FAILSAFE, 4.0);
    rig.assert_untouched(&["i1"], curtailed, "its gateway was killed");

    // That limit has no timer, and must not be taken for one that may stay.
    CONTROLLERS.into_iter().for_each(|controller| rig.kill(controller));
    rig.start("bus/b1");
    rig.wait_for(&["i1"], FAILSAFE, 0.0);
}

#[test]
fn a_device_that_a_deploy_adds_needs_no_restart_and_a_gateway_that_stops_leaves_its_fail_safes() {
    let mut rig = Rig::feeder();
    let since = rig.log().now;
    rig.edit("grid/inverter.csv", "i1,", &format!("i5,b1,5,{}\ni1,", rig.place("i5")));
    rig.init();
    rig.deploy(RULES);
    rig.wait_for_steady(&["i5"], NORMAL);
    rig.assert_untouched(&INVERTERS, since, "i5 was added");

    // Left to itself, `i1` would keep its last limit.
    rig.stop("bus/b1");
    let log = rig.log();
    assert_eq!(["i1", "i5"].map(|inverter| log.last(inverter).percent), [FAILSAFE; 2]);
    sleep(4.0);
    rig.assert_untouched(&["i1", "i5"], log.now, "the gateway stopped");
}

#[test]
fn a_revoked_gateway_sways_nobody_and_another_takes_its_place() {
    let mut rig = Rig::feeder();
    rig.ask("i2 swell 0.06");
    rig.wait_for(&INVERTERS, 40.0, 0.0);
    rig.run(&["revoke", "bus/b2"]);
    // The program needs every voltage.
    rig.wait_for_steady(&INVERTERS, FAILSAFE);

    rig.kill("bus/b2");
    rig.ask("i2 swell 0");
    rig.edit("grid/bus.csv", "p2,,", &format!("p2,{SPARE_GATEWAY},"));
    rig.init();
    rig.start(SPARE_GATEWAY);
    rig.deploy(RULES);
    rig.wait_for_steady(&INVERTERS, NORMAL);
}
