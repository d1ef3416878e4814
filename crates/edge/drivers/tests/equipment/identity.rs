//! Equipment that is swapped, updated or renumbered under a running gateway.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::evidence::Standing;
use poletop_plan::overrides::Allowed;

use crate::rig::{Gateway, LONG, name, rule, until, with_failsafe_of_zero};
use crate::scripted::*;

const PATIENT: &str = "timeout_ms = 600000";
const COMMON: u16 = 40_160;
const VERSION: u16 = COMMON + 40;
const SERIAL_NUMBER: u16 = COMMON + 48;
const ACCEPTED: &str = "[identities]\n'd/a' = 'B2'\n";

/// Its serial number is A1. With it come its entry, the register of its limit, and what that holds for each kW.
fn each_kind() -> [(Device, String, u16, u16); 2] {
    [true, false].map(|is_sunspec| {
        let device = Device::over_tcp();
        assert_eq!(device.add_model(1, 66), COMMON);
        device.set(SERIAL_NUMBER, u16::from_be_bytes(*b"A1"));
        device.set_map(&format!(
            "identity = [{{ address = {SERIAL_NUMBER}, length = 16 }}]
             input.power.kw = {{ address = {WATTS}, scale = 0.001 }}
             output.limit = {{ address = 10, scale = 0.1 }}"
        ));
        let entry = if is_sunspec { device.sunspec("a", PATIENT) } else { device.mapped("a", PATIENT) };
        let (limit, per_kw) = if is_sunspec { (PERCENT, 20) } else { (LIMIT, 10) };
        (device, entry, limit, per_kw)
    })
}

/// For one with the serial number B2, which makes 1 kW and has a limit of 0.
fn swap(device: &Device, hang_ups: u32) {
    let mut state = device.state();
    state.registers.extend([(SERIAL_NUMBER, u16::from_be_bytes(*b"B2")), (WATTS, 1_000), (PERCENT, 0), (LIMIT, 0)]);
    (state.hang_ups, state.writes) = (hang_ups, Vec::new());
}

fn stop(gateway: &Gateway) {
    gateway.drivers.bound(name("a"), "limit".into(), Allowed { at_least: None, at_most: Some(Number::ZERO) });
    gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
    gateway.drivers.watch(name("a"), "limit".into());
}

fn is_confirmed(gateway: &mut Gateway) -> bool {
    gateway.drain().evidence.iter().any(|it| it.at_best == Standing::Seen)
}

#[test]
fn equipment_that_takes_anothers_place_is_neither_read_nor_written_until_it_is_accepted() {
    for (device, entry, limit, per_kw) in each_kind() {
        let mut gateway = Gateway::start(&entry);
        gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 2.0, LONG)));
        gateway.await_sample("a power kw=3");
        gateway.await_status("a limit", "written");
        swap(&device, 1);
        gateway.await_trouble("a", r#"its identity is "B2", not "A1". To accept it, put `"d/a" = "B2"`"#);
        gateway.await_status("a limit", "unreachable: other equipment answers");
        assert!(gateway.samples.iter().all(|sample| sample.values[0].to_f64() == 3.0));
        assert_eq!(device.state().writes, []);
        gateway.reconfigure(&(entry + ACCEPTED));
        device.await_value(limit, 2 * per_kw);
        gateway.await_sample("a power kw=1");
    }
}

#[test]
fn no_stop_is_confirmed_by_equipment_that_was_swapped_with_no_break() {
    for answer_ms in [0, 300] {
        for (device, entry, ..) in each_kind() {
            let mut gateway = Gateway::start(&entry);
            gateway.drivers.write(rule("a", "limit", 2.0, LONG));
            gateway.await_status("a limit", "written");
            device.state().read_time = Duration::from_millis(answer_ms);
            gateway.await_more("a", 2);
            swap(&device, 0);
            stop(&gateway);
            gateway.await_status("a limit", "unreachable: other equipment answers");
            assert!(!is_confirmed(&mut gateway));
        }
    }
}

#[test]
fn an_identity_outlasts_a_restart_of_the_gateway() {
    for (device, entry, ..) in each_kind() {
        let gateway = Gateway::start(&entry);
        until(|| std::fs::read_to_string(gateway.roster()).is_ok_and(|text| text.contains("\"A1\"")));
        swap(&device, 0);
        let mut gateway = gateway.restart(&entry);
        stop(&gateway);
        gateway.await_trouble("a", "other equipment answers");
        assert!(!is_confirmed(&mut gateway) && gateway.samples.is_empty());
        assert_eq!(device.state().writes, []);
    }
}

#[test]
fn an_update_that_keeps_the_serial_number_needs_no_leave_and_its_ratings_are_read_at_once() {
    let [(device, entry, ..), _] = each_kind();
    let mut gateway = Gateway::start(&entry);
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    device.await_value(PERCENT, 40);
    let asked = device.state().asked.len();
    device.state().registers.extend([(VERSION, u16::from_be_bytes(*b"v2")), (MOST_WATTS, 10_000)]);
    device.await_value(PERCENT, 20);
    // The ratings are otherwise read once in fifty polls.
    assert!(device.state().asked.len() < asked + 60);
    gateway.await_status("a limit", "written");
}

#[test]
fn models_that_move_are_found_again_before_any_is_believed_or_a_stop_is_confirmed() {
    const SHIFT: u16 = 10;
    let takes_no_header: Objection =
        |function, span| (function == 3 && span.len() > 2 && span.start == PERCENT - 5).then_some(2);
    for objection in [None, Some(takes_no_header)] {
        let device = Device::over_tcp();
        device.state().objection = objection;
        let mut gateway = Gateway::start(&device.sunspec("a", PATIENT));
        gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 2.0, LONG)));
        gateway.await_sample("a power kw=3 limit_kw=2");
        gateway.samples.clear();
        // Model 122 shrinks, so model 123 is lower, and its points for vars are where its limit was.
        let mut state = device.state();
        let moved =
            Vec::from_iter(state.registers.split_off(&(PERCENT - 5)).into_iter().map(|(at, word)| (at - SHIFT, word)));
        state.registers.extend(moved.into_iter().chain([(AVAILABLE_WATTS - 30, 44 - SHIFT)]));
        drop(state);
        gateway.await_more("a", 3);
        device.state().writes.clear();
        stop(&gateway);
        until(|| is_confirmed(&mut gateway));
        assert_eq!([device.get(PERCENT - SHIFT), device.get(SWITCH - SHIFT)], [0, 1]);
        assert!(device.state().writes.iter().all(|&(at, _)| at <= SWITCH - SHIFT));
        let limits = BTreeMap::from_iter(gateway.samples.iter().map(|it| (it.values[1].short(), ())));
        assert!(limits.keys().all(|kw| ["0", "2"].contains(&kw.as_str())), "{limits:?}");
    }
}

#[test]
fn a_stored_map_with_no_signs_of_life_still_gives_removed_equipment_its_failsafe() {
    let device = Device::over_tcp();
    let gateway = Gateway::start(&device.mapped("a", PATIENT));
    gateway.drivers.write(rule("a", "limit", 3.0, LONG));
    device.await_value(LIMIT, 30);
    until(|| gateway.lists_equipment());
    let stored = std::fs::read_to_string(gateway.roster()).unwrap();
    std::fs::write(gateway.roster(), stored.replace("signs_of_life = []", "")).unwrap();
    let gateway = gateway.restart("");
    gateway.drivers.write(crate::rig::lapse("a"));
    device.await_value(LIMIT, 15);
}

#[test]
fn an_inverter_behind_a_logger_is_known_by_its_own_serial_number() {
    let device = Device::over_tcp();
    // The logger's common model, the inverter's, its other models, and then a meter's.
    let common = |serial: &[u8; 2]| [vec![1, 66], vec![0; 48], vec![u16::from_be_bytes(*serial)], vec![0; 17]].concat();
    let own = Vec::from_iter((MEASUREMENTS - 2..COMMON - 2).map(|at| device.get(at)));
    let all = [common(b"L1"), common(b"A1"), own, common(b"M1"), vec![0xffff, 0]].concat();
    device.state().is_frozen = true;
    device.state().registers.extend((MEASUREMENTS - 2..).zip(all));
    let mut gateway = Gateway::start(&(device.sunspec("a", PATIENT) + ACCEPTED));
    gateway.await_trouble("a", r#"its identity is "A1""#);
}
