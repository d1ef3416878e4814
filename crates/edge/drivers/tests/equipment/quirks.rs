//! Devices that depart from SunSpec as public reports say that real ones do, and the probe.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use poletop_drivers::DriverConfig;
use poletop_drivers::probe::{Report, Reversion, probe};
use poletop_number::Number;

use crate::rig::{Gateway, LONG, lapse, rule, until};
use crate::scripted::*;

const END: u16 = 40_158;
const VOLTS_FACTOR: u16 = PHASES + 3;
const ENTRY: &str = "nominal_v = 200\ntimeout_ms = 300";
/// Model 123 has its timer armed only on request.
const TIMERS: [&str; 2] = ["", "revert_s = 3"];

fn inverter(device: Device, objection: Objection) -> Device {
    device.set(PHASES, 210);
    device.state().objection = Some(objection);
    device
}

fn assert_is_read_and_limited(device: &Device, timer: &str) -> Gateway {
    let mut gateway = Gateway::start(&device.sunspec("a", &format!("{ENTRY}\n{timer}")));
    gateway.await_sample("a voltage pu=1.05");
    gateway.await_sample("a power kw=3");
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    until(|| [PERCENT, SWITCH].map(|it| device.get(it)) == [40, 1]);
    gateway.await_status("a limit", "written");
    gateway
}

fn with_each_timer<Case: Copy>(cases: &[Case]) -> Vec<(Case, &'static str)> {
    cases.iter().flat_map(|&case| TIMERS.map(|timer| (case, timer))).collect()
}

/// Each is also sent its fail-safe, which needs no timer.
fn assert_all_are_controlled(new: fn() -> Device, objections: &[Objection]) {
    std::thread::scope(|scope| {
        for (objection, timer) in with_each_timer(objections) {
            scope.spawn(move || {
                let device = inverter(new(), objection);
                let gateway = assert_is_read_and_limited(&device, timer);
                assert_eq!(device.get(TIMER) == 0, timer.is_empty());
                gateway.drivers.write(lapse("a"));
                until(|| [PERCENT, TIMER].map(|it| device.get(it)) == [30, 0]);
            });
        }
    });
}

#[test]
fn an_inverter_is_controlled_whichever_writes_it_takes() {
    let objections: [Objection; 5] = [
        |function, _| (function == 16).then_some(1),
        |function, _| (function == 16).then_some(2),
        |function, _| (function == 16).then_some(3),
        |function, _| (function == 16).then_some(0),
        |function, registers| (function == 6).then_some(1).or((function == 16 && registers.len() > 1).then_some(0)),
    ];
    assert_all_are_controlled(Device::over_tcp, &objections);
}

const PICKY_READS: [Objection; 6] = [
    |_, registers| (registers.len() > 10).then_some(3),
    |_, registers| (registers.len() > 24).then_some(0),
    |_, registers| registers.contains(&(PHASES + 1)).then_some(2),
    |_, registers| (registers.end > END).then_some(4),
    |_, registers| (registers.end > END).then_some(0),
    |function, registers| (function == 3 && registers.contains(&PERCENT)).then_some(2),
];

#[test]
fn an_inverter_is_controlled_whichever_reads_it_takes() {
    assert_all_are_controlled(Device::over_tcp, &PICKY_READS);
}

#[test]
fn an_inverter_on_a_serial_line_is_controlled_whichever_reads_it_takes() {
    assert_all_are_controlled(Device::over_rtu, &PICKY_READS);
}

#[test]
fn a_write_only_control_is_set_again_after_a_reboot_and_is_never_reported() {
    let objections: [Objection; 2] = [
        |function, registers| (function == 3 && registers.contains(&PERCENT)).then_some(2),
        |function, registers| (function == 3 && registers.start <= SWITCH && registers.end > PERCENT).then_some(2),
    ];
    for (objection, timer) in with_each_timer(&objections) {
        let device = inverter(Device::over_tcp(), objection);
        let mut gateway = assert_is_read_and_limited(&device, timer);
        device.state().registers.extend([(PERCENT, 100), (SWITCH, 0), (TIMER, 0)]);
        until(|| [PERCENT, SWITCH].map(|it| device.get(it)) == [40, 1] && (device.get(TIMER) == 0) == timer.is_empty());
        assert!(gateway.drain().samples.iter().all(|it| !it.columns.contains(&"limit_kw".into())));
    }
}

#[test]
fn an_inverter_that_takes_nothing_but_its_value_is_limited() {
    let objections: [Objection; 2] = [
        |function, registers| (function != 3 && registers != (PERCENT..PERCENT + 1)).then_some(2),
        |_, registers| (registers.start <= SWITCH && registers.end > PERCENT + 1).then_some(2),
    ];
    for (objection, timer) in with_each_timer(&objections) {
        let device = inverter(Device::over_tcp(), objection);
        device.state().registers.extend([(SWITCH, 1), (TIMER, NOT_IMPLEMENTED)]);
        assert_is_read_and_limited(&device, timer).await_more("a", 10);
        assert!(device.written(PERCENT).iter().skip_while(|&&it| it != 40).all(|&it| it == 40));
    }
}

#[test]
fn a_limit_that_reads_as_not_implemented_is_written() {
    let device = inverter(Device::over_tcp(), |_, _| None);
    device.state().registers.extend([(PERCENT, NOT_IMPLEMENTED), (SWITCH, 1)]);
    device.state().ignores_writes = true;
    let gateway = Gateway::start(&device.sunspec("a", ENTRY));
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    until(|| device.written(PERCENT).starts_with(&[40, 40]));
}

#[test]
fn a_map_is_found_at_any_base_whatever_the_others_answer() {
    let cases: [(u16, Objection); 4] = [
        (0, |_, registers| (registers.start > 1_000).then_some(0)),
        (0, |_, registers| (registers.start > 1_000).then_some(4)),
        (50_000, |_, registers| (registers.start < 50_000).then_some(0)),
        (50_000, |_, registers| (registers.start < 50_000).then_some(3)),
    ];
    let find = |device: Device, base: u16| {
        let registers = std::mem::take(&mut device.state().registers);
        device.state().registers.extend(registers.range(40_000..).map(|(at, word)| (at - 40_000 + base, *word)));
        let gateway = Gateway::start(&device.sunspec("a", ENTRY));
        gateway.drivers.write(rule("a", "limit", 2.0, LONG));
        device.await_value(PERCENT - 40_000 + base, 40);
    };
    std::thread::scope(|scope| {
        for (base, objection) in cases {
            for device in [Device::over_tcp(), Device::over_rtu()] {
                scope.spawn(move || find(inverter(device, objection), base));
            }
        }
    });
}

#[test]
fn the_older_models_stand_in_for_newer_ones_that_are_not_filled_in() {
    let cases = [(704, 65, &[][..]), (701, 153, &[]), (701, 153, &[(8, 3_000), (114, 0)])];
    for ((model, length, filled), timer) in with_each_timer(&cases) {
        let device = inverter(Device::over_tcp(), |_, _| None);
        let body = device.add_model(model, length);
        device.state().registers.extend((body..body + length).map(|at| (at, NOT_IMPLEMENTED)));
        device.state().registers.extend(filled.iter().map(|&(offset, word)| (body + offset, word)));
        assert_is_read_and_limited(&device, timer);
    }
}

#[test]
fn meters_and_models_of_floats_are_read() {
    let float = |at: u16, value: f32| [(at, (value.to_bits() >> 16) as u16), (at + 1, value.to_bits() as u16)];
    let cases = [
        (113, 60, [float(16, 210.0), float(20, 2_500.0)], "kw=2.5"),
        (203, 105, [[(7, 2_100), (13, -1i16 as u16)], [(16, -25i16 as u16), (20, 2)]], "kw=-2.5"),
        (213, 124, [float(12, 210.0), float(26, -2_500.0)], "kw=-2.5"),
    ];
    for (model, length, points, power) in cases {
        let device = Device::over_tcp();
        let mut state = device.state();
        state.registers.retain(|&at, _| at < MEASUREMENTS);
        state.registers.extend([(MEASUREMENTS - 2, model), (MEASUREMENTS - 1, length)]);
        state.registers.extend(points.concat().into_iter().map(|(offset, word)| (MEASUREMENTS + offset, word)));
        state.is_frozen = true;
        drop(state);
        let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
        until(|| {
            device.set(MEASUREMENTS, device.get(MEASUREMENTS) + 1);
            gateway.count("a") > 0
        });
        gateway.await_sample("a voltage pu=1.05 lowest_pu=1.05");
        gateway.await_sample(&format!("a power {power}"));
    }
}

#[test]
fn a_scale_factor_that_moves_between_two_pieces_gives_no_wrong_value() {
    let device = inverter(Device::over_tcp(), |_, it| (it.contains(&WATTS) && it.contains(&(WATTS + 1))).then_some(3));
    let mut gateway = assert_is_read_and_limited(&device, "");
    for (watts, factor) in [(300, 1), (3_000, 0)] {
        until(|| {
            let mut state = device.state();
            state.read_time = Duration::from_millis(20);
            let has_the_value = state.reads.last() == Some(&MEASUREMENTS);
            state.changes_before = has_the_value.then(|| (WATTS + 1, vec![(WATTS, watts), (WATTS + 1, factor)]));
            has_the_value
        });
        gateway.await_more("a", 6);
    }
    assert!(gateway.samples.iter().all(|it| [3.0, 1.05].contains(&it.values[0].to_f64())), "{:?}", gateway.samples);
}

#[test]
fn a_meter_after_a_sleeping_inverter_does_not_speak_for_it() {
    let device = inverter(Device::over_tcp(), |_, _| None);
    let meter = device.add_model(201, 105);
    device.state().registers.extend([(meter + 6, 200), (meter + 16, 700), (OPERATING_STATE, 2), (VOLTS_FACTOR, 0)]);
    let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
    gateway.await_trouble("a", "asleep");
}

fn probed(device: &Device, trial_kw: Option<f64>) -> Report {
    probed_until(device, trial_kw, &AtomicBool::new(false))
}

fn probed_until(device: &Device, trial_kw: Option<f64>, stop: &AtomicBool) -> Report {
    let mut config: DriverConfig = toml::from_str(&device.sunspec("a", "timeout_ms = 60000")).unwrap();
    probe(config.sunspec.remove(0), Duration::from_secs(2), trial_kw.map(Number::from_f64), stop).unwrap()
}

#[test]
fn a_probe_says_what_a_device_is_and_writes_nothing() {
    let device = inverter(Device::over_tcp(), |_, registers| (registers.len() > 24).then_some(3));
    device.set(device.add_model(1, 66), u16::from_be_bytes(*b"AB"));
    let report = probed(&device, None);
    assert_eq!((report.identity, report.models), (vec!["AB".into()], vec![1, 101, 121, 122, 123]));
    assert_eq!((report.watch.volts, report.limit), (Some(210.0), Ok(Reversion::ToFullPower)));
    assert!(report.quirks.iter().any(|quirk| quirk.contains("in pieces")));
    assert_eq!(device.state().writes, []);
}

#[test]
fn a_probe_passes_no_device_that_is_frozen_or_slow() {
    for (is_frozen, read_ms) in [(true, 0), (false, 400)] {
        let device = inverter(Device::over_tcp(), |_, _| None);
        device.set(MOST_WATTS - 2, NOT_IMPLEMENTED);
        device.state().is_frozen = is_frozen;
        device.state().read_time = Duration::from_millis(read_ms);
        assert!(!probed(&device, None).watch.is_quick_enough());
    }
}

#[test]
fn a_probe_that_tries_a_limit_puts_the_old_one_back() {
    let device = inverter(Device::over_tcp(), |_, _| None);
    device.state().registers.extend([(PERCENT, 80), (SWITCH, 1), (WATTS, 1_000)]);
    assert!(probed(&device, Some(4.5)).trial.unwrap().is_err(), "it may not raise a limit");
    probed(&device, Some(1.0)).trial.unwrap().unwrap();
    assert_eq!((device.written(PERCENT), device.get(TIMER)), (vec![20, 80], 0));
}

#[test]
fn a_probe_that_is_interrupted_puts_the_old_limit_back() {
    static STOP: AtomicBool = AtomicBool::new(false);
    let device = inverter(Device::over_tcp(), |function, _| {
        STOP.fetch_or(function == 16, Ordering::Relaxed);
        None
    });
    device.state().registers.extend([(PERCENT, 80), (SWITCH, 1)]);
    assert!(probed_until(&device, Some(1.0), &STOP).trial.unwrap().is_err());
    assert_eq!((device.written(PERCENT), device.get(TIMER)), (vec![20, 80], 0));
}
