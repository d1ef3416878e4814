//! What a device says of itself, and what no grid can have, make a reading missing.

use crate::rig::{Gateway, LONG, rule, until};
use crate::scripted::*;

const PATIENT: &str = "timeout_ms = 600000";

fn inverter_at(volts: [u16; 3], nominal_v: u16) -> (Device, Gateway) {
    let device = Device::over_tcp();
    device.state().registers.extend((PHASES..).zip(volts));
    let gateway = Gateway::start(&device.sunspec("a", &format!("{PATIENT}\nnominal_v = {nominal_v}")));
    (device, gateway)
}

/// Shows these registers until the driver says why it has no reading, and then the old ones until it has.
fn glitch(device: &Device, gateway: &mut Gateway, registers: &[(u16, u16)], why: &str) {
    gateway.await_more("a", 2);
    let mut state = device.state();
    let usual = state.registers.clone();
    state.registers.extend(registers.iter().copied());
    state.is_frozen = registers.iter().any(|&(at, _)| at == HERTZ);
    drop(state);
    gateway.await_trouble("a", why);
    let mut state = device.state();
    (state.registers, state.is_frozen) = (usual, false);
    drop(state);
    gateway.await_more("a", 4);
}

fn values(gateway: &Gateway, input: &str) -> Vec<f64> {
    let samples = gateway.samples.iter().filter(|sample| &*sample.input == input);
    let mut values = Vec::from_iter(samples.map(|sample| sample.values[0].to_f64()));
    values.dedup();
    values
}

#[test]
fn an_inverter_gives_its_highest_phase_and_its_lowest() {
    inverter_at([196, 200, 222], 200).1.await_sample("a voltage pu=1.11 lowest_pu=0.98");
}

#[test]
fn no_glitch_of_an_inverter_is_taken_for_a_reading() {
    let (device, mut gateway) = inverter_at([200, 220, 200], 200);
    let zeros = Vec::from_iter((MEASUREMENTS..OPERATING_STATE).map(|at| (at, 0)));
    glitch(&device, &mut gateway, &zeros, "blank");
    glitch(&device, &mut gateway, &[(OPERATING_STATE, 2), (WATTS, 0), (PHASES + 1, 200)], "asleep");
    glitch(&device, &mut gateway, &[(PHASES + 1, 0)], "one of its phases");
    assert_eq!([values(&gateway, "voltage"), values(&gateway, "power")], [[1.1], [3.0]]);
}

#[test]
fn a_nominal_voltage_that_is_wrong_by_half_costs_the_voltage_and_not_the_power() {
    for (nominal_v, why) in [(460, "too far below"), (115, "too far above")] {
        let (_device, mut gateway) = inverter_at([253; 3], nominal_v);
        gateway.await_trouble("a", why);
        gateway.await_sample("a power");
        assert!(values(&gateway, "voltage").is_empty());
    }
}

#[test]
fn blank_controls_do_not_give_a_limit_another_scale() {
    let device = Device::over_tcp();
    let factor = PERCENT + 18;
    device.set(factor, -2i16 as u16);
    let mut gateway = Gateway::start(&device.sunspec("a", PATIENT));
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    gateway.await_status("a limit", "written");
    device.state().ignores_writes = true;
    device.state().registers.extend((PERCENT..PERCENT + 21).map(|at| (at, 0)));
    let written = device.written(PERCENT).len();
    until(|| device.written(PERCENT).len() > written);
    assert!(!device.written(PERCENT).contains(&40), "{:?}", device.written(PERCENT));
}

#[test]
fn no_glitch_of_a_meter_is_taken_for_a_reading() {
    let device = Device::over_tcp();
    // One request reads them all, so that no poll has a part of a glitch.
    let [volts, power, state] = [1, 2, 3].map(|offset| HERTZ + offset);
    device.state().registers.extend([(volts, 230), (power, 3)]);
    device.set_map(&format!(
        "signs_of_life = [{{ address = {HERTZ} }}]
         health = [{{ address = {state}, max = 1 }}]
         input.voltage.pu = {{ address = {volts}, scale = 0.005 }}
         input.power.kw = {{ address = {power} }}"
    ));
    let mut gateway = Gateway::start(&device.mapped("a", PATIENT));
    glitch(&device, &mut gateway, &[(HERTZ, 0), (volts, 0), (power, 0)], "blank");
    glitch(&device, &mut gateway, &[(state, 7), (volts, 200), (power, 1)], "`health`");
    glitch(&device, &mut gateway, &[(volts, 0)], "one of its values");
    assert_eq!([values(&gateway, "voltage"), values(&gateway, "power")], [[1.15], [3.0]]);
}
