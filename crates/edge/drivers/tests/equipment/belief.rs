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

#[test]
fn no_types_sign_for_no_value_is_a_number() {
    let signs: [(&str, &[&[u16]]); 9] = [
        ("type = 'u16'", &[&[0xffff]]),
        ("type = 'i16'", &[&[0x8000], &[0x7fff]]),
        ("type = 'u32'", &[&[0xffff, 0xffff], &[0x8000, 0], &[0x00ff, 0xfffd]]),
        ("type = 'i32', scale = 0.001", &[&[0x8000, 0], &[0x7fff, 0xffff]]),
        ("type = 'u64', scale = 1e-9", &[&[0xffff; 4]]),
        ("type = 'i64', scale = 1e-9", &[&[0x8000, 0, 0, 0]]),
        ("type = 'f32', scale = 1e-30", &[&[0x7fc0, 0], &[0x7f7f, 0xffff]]),
        ("bit = 3", &[&[0xffff]]),
        ("type = 'i16', no_value = [-9999, 0x8000]", &[&[-9999i16 as u16], &[0x8000]]),
    ];
    let (device, mut map) = (Device::over_tcp(), String::from("input.sound.value = { address = 0, no_value = [] }\n"));
    device.set(0, 0xffff);
    let points = signs.iter().flat_map(|(point, signs)| signs.iter().map(move |sign| (point, sign)));
    for (address, (point, sign)) in (4..).step_by(4).zip(points) {
        map += &format!("input.at{address}.value = {{ address = {address}, {point} }}\n");
        device.state().registers.extend((address..).zip(sign.iter().copied()));
    }
    device.set_map(&map);
    let mut gateway = Gateway::start(&device.mapped("a", PATIENT));
    gateway.await_sample("a sound value=65535");
    assert!(gateway.samples.iter().all(|sample| &*sample.input == "sound"), "{:?}", gateway.samples);
}

#[test]
fn a_sign_of_life_that_loses_its_value_shows_no_life_by_that() {
    let device = Device::over_tcp();
    device.set_map("signs_of_life = [{ address = 0 }, { address = 1 }]\ninput.power.kw = { address = 2 }");
    let mut gateway = Gateway::start(&device.mapped("a", PATIENT));
    gateway.await_trouble("a", "stand still");
    device.set(0, 0xffff);
    let asked = device.state().asked.len();
    until(|| device.state().asked.len() > asked + 3);
    device.set(1, 0xffff);
    gateway.await_trouble("a", "blank");
    assert_eq!(gateway.count("a"), 0);
}

#[test]
fn a_limit_that_reads_as_no_value_confirms_nothing() {
    let device = Device::over_tcp();
    device.set_map("input.level.raw = { address = 0 }\noutput.limit = { address = 10, type = 'i16' }");
    device.state().ignores_writes = true;
    device.set(LIMIT, 0x8000);
    let mut gateway = Gateway::start(&device.mapped("a", PATIENT));
    gateway.drivers.write(rule("a", "limit", 0.0, LONG));
    gateway.drivers.watch(crate::rig::name("a"), "limit".into());
    gateway.await_status("a limit", "unsupported");
    assert!(gateway.evidence.iter().all(|it| it.value.to_f64() == 0.0), "{:?}", gateway.evidence);
}

#[test]
fn an_inverter_that_fills_in_no_available_power_has_none() {
    // Whether it is connected, what it has available, what it produces, and whether the second is believed.
    for (connected, available, watts, is_given) in
        [(0, 0, 0, false), (7, 0, 2_000, false), (7, 0x8000, 2_000, false), (7, 0, 0, true)]
    {
        let device = Device::over_tcp();
        let points = [(AVAILABLE_WATTS - 29, connected), (AVAILABLE_WATTS, available), (WATTS, watts), (PHASES, 230)];
        device.state().registers.extend(points);
        let mut gateway = Gateway::start(&device.sunspec("a", PATIENT));
        gateway.await_more("a", 1);
        assert_eq!(gateway.samples[0].columns.contains(&"available_kw".into()), is_given, "{points:?}");
    }
}

#[test]
fn a_hybrid_may_charge_at_its_rating_whatever_it_may_export() {
    let device = Device::over_tcp();
    let rating = device.add_model(120, 26) + 1;
    device.state().registers.extend([(rating, 5_000), (MOST_WATTS, 1_500), (WATTS, -4_000i16 as u16)]);
    let mut gateway = Gateway::start(&device.sunspec("a", PATIENT));
    gateway.await_sample("a power kw=-4");
    device.set(WATTS, -11_000i16 as u16);
    gateway.await_trouble("a", "over twice its maximum of 5 kW");
}

#[test]
fn no_sign_for_no_value_is_taken_for_an_inverters_maximum() {
    for sign in [0x7fff, 0x8000, 0xfffe, 0xffff] {
        let device = Device::over_tcp();
        let nameplate = device.add_model(120, 26);
        device.state().registers.extend([(nameplate + 1, 5_000), (MOST_WATTS, sign)]);
        let gateway = Gateway::start(&device.sunspec("a", PATIENT));
        gateway.drivers.write(rule("a", "limit", 2.0, LONG));
        until(|| !device.written(PERCENT).is_empty());
        assert_eq!(device.written(PERCENT)[0], 40, "{sign:#x}");
    }
}
