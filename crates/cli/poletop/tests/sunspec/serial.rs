//! An inverter on a serial line, listed by hand in the file of a gateway that is running.

use std::io::Write;

use crate::feeder::{CONTROLLERS, FAILSAFE, INVERTERS, NORMAL, RULES};
use crate::rig::Rig;

const REACTIVE: &str = "
output reactive(inverter; kvar: number) at inverter.
failsafe reactive(I, 0) if inverter(I, _, _).
reactive(I, -1) if peak(F, V), V >= 1.05, bus(B, F, _), inverter(I, B, _), power(I, _, _).
";

#[test]
fn a_program_sets_active_and_reactive_power_over_modbus_rtu_and_both_fail_safe() {
    let mut rig = Rig::feeder();
    let port = rig.ask("i6 serial");
    let entry = format!("\n[[sunspec]]\ndevice = 'inverter/i6'\nserial = {port}\nbaud = 115200\n");
    let mut file = std::fs::File::options().append(true).open(rig.layout.gateway_config("bus/b2")).unwrap();
    file.write_all(entry.as_bytes()).unwrap();
    rig.edit("grid/inverter.csv", "i1,", "i6,b2,5,\ni1,");
    // This must keep the entry, which the grid does not give.
    rig.init();
    rig.deploy(&[RULES, REACTIVE].concat());
    rig.wait_for_steady(&["i6"], NORMAL);

    rig.ask("i3 swell 0.06");
    rig.wait_for_steady(&["i6"], 40.0);
    rig.wait_until(|read| read["i6"]["vars"] == -1_000.0);

    CONTROLLERS.into_iter().for_each(|name| rig.kill(name));
    rig.wait_for(&[&INVERTERS[..], &["i6"]].concat(), FAILSAFE, 0.0);
    rig.wait_until(|read| read["i6"]["vars"] == 0.0);
    let (last, counts) = (rig.log().last("i6").clone(), rig.ask("counts"));
    assert_eq!(last.cause, "write", "the gateway wrote it, and did not leave it to the timer");
    assert!(counts["i6"]["illegal"].is_null() && counts["i6"]["connections"].is_null(), "{counts}");
}
