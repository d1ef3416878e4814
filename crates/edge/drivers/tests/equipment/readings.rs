//! Readings that are late, or that fail in part.

use std::time::Duration;

use crate::rig::{Gateway, until};
use crate::scripted::*;

#[test]
fn a_late_answer_on_a_serial_line_is_not_taken_for_another_reading() {
    let device = Device::over_rtu();
    let mut gateway = Gateway::start(&device.mapped("a", ""));
    for late_ms in [400, 800] {
        gateway.await_more("a", 2);
        device.state().late = Some((POWER, Duration::from_millis(late_ms)));
        until(|| device.state().late.is_none());
        gateway.await_more("a", 6);
    }
    assert_readings_are_right(&gateway);
}

fn assert_readings_are_right(gateway: &Gateway) {
    for sample in &gateway.samples {
        assert_eq!(sample.values[0].to_f64(), if &*sample.input == "voltage" { 230.0 } else { 3.0 }, "{sample:?}");
    }
}

#[test]
fn an_answer_on_a_serial_line_to_the_gateways_last_start_is_not_taken_for_a_reading() {
    let device = Device::over_rtu();
    device.state().late = Some((POWER, Duration::from_millis(700)));
    let first = Gateway::start(&device.mapped("a", "timeout_ms = 5000"));
    until(|| device.state().late.is_none());
    drop(first);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 5000"));
    gateway.await_more("a", 6);
    assert_readings_are_right(&gateway);
}

/// If the repeated answer is this late, the driver listens for about a second.
const SLOWLY: Option<(u16, Duration)> = Some((VOLTS, Duration::from_millis(500)));

/// Repeats answers until one is taken for another reading. Each time, the answer for one address may be `late`.
fn misled_by_a_repeated_answer(device: &Device, repeats: usize, late: Option<(u16, Duration)>) -> Gateway {
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 5000"));
    for _ in 0..repeats {
        gateway.await_more("a", 2);
        let mut state = device.state();
        (state.repeats_next, state.late) = (true, late);
        drop(state);
        gateway.await_more("a", 4);
        if !gateway.samples.iter().all(is_right) {
            break;
        }
    }
    gateway
}

fn is_right(sample: &poletop_drivers::Sample) -> bool {
    sample.values[0].to_f64() == if &*sample.input == "voltage" { 230.0 } else { 3.0 }
}

#[test]
fn an_answer_that_is_repeated_on_a_serial_line_is_never_taken_for_another_reading() {
    assert_readings_are_right(&misled_by_a_repeated_answer(&Device::over_rtu(), 30, None));
}

/// The device's thread can be held up just after a repeat. That is another test's case and not this one, so the trial is void.
fn assert_no_repeat_misleads(set_up: impl Fn(&mut State), repeats: usize, late: Option<(u16, Duration)>) {
    // The driver listens for at least this long for an answer too many.
    let listening = late.map_or(Duration::from_millis(100), |(_, lateness)| lateness);
    let trial = |_| {
        let device = Device::over_rtu();
        set_up(&mut device.state());
        let gateway = misled_by_a_repeated_answer(&device, repeats, late);
        let is_void = !gateway.samples.iter().all(is_right) && device.state().slowest_after_a_repeat >= listening;
        (!is_void).then_some(gateway)
    };
    assert_readings_are_right(&(0..10).find_map(trial).expect("the device is never prompt"));
}

const ONLY_WIDER_READS: &[u16] = &[VOLTS + 1, POWER + 1, LIMIT + 1, CLOSE + 1];
const ONE_OF_ITS_OWN: &[u16] = &[VOLTS + 1, POWER + 1, CLOSE];

#[test]
fn a_repeated_answer_misleads_no_meter_that_ignores_reads_of_other_lengths() {
    for ignored in [&[VOLTS + 1, POWER + 1][..], &[POWER + 1]] {
        assert_no_repeat_misleads(|meter| meter.silent.extend(ignored), 3, None);
    }
}

#[test]
fn a_repeated_answer_misleads_no_meter_that_refuses_reads_of_other_lengths() {
    // No delay may mislead this one, so no trial of it is void.
    let device = Device::over_rtu();
    device.state().broken.extend(ONLY_WIDER_READS);
    assert_readings_are_right(&misled_by_a_repeated_answer(&device, 10, None));
    assert_no_repeat_misleads(|meter| meter.broken.extend(ONE_OF_ITS_OWN), 10, None);
}

#[test]
fn a_late_answer_that_is_repeated_misleads_no_meter_that_ignores_reads_of_other_lengths() {
    for ignored in [&[VOLTS + 1, POWER + 1][..], &[POWER + 1]] {
        assert_no_repeat_misleads(|meter| meter.silent.extend(ignored), 3, SLOWLY);
    }
}

#[test]
fn a_late_answer_that_is_repeated_misleads_no_meter_that_refuses_reads_of_other_lengths() {
    for refused in [ONE_OF_ITS_OWN, &[VOLTS + 1, POWER, LIMIT + 1, CLOSE + 1]] {
        assert_no_repeat_misleads(|meter| meter.broken.extend(refused), 3, SLOWLY);
    }
}

#[test]
fn a_repeat_that_arrives_together_with_the_next_answer_misleads_no_meter() {
    for (refused, ignored) in [(ONLY_WIDER_READS, &[][..]), (ONE_OF_ITS_OWN, &[]), (&[], &[VOLTS + 1, POWER + 1])] {
        let device = Device::over_rtu();
        device.state().broken.extend(refused);
        device.state().silent.extend(ignored);
        device.state().joins_repeats = true;
        let gateway = misled_by_a_repeated_answer(&device, 10, None);
        assert!(gateway.samples.iter().all(is_right), "it is taken for another reading");
    }
}

#[test]
fn a_repeated_answer_and_then_a_slow_one_mislead_no_meter_that_ignores_wider_reads() {
    let device = Device::over_rtu();
    device.state().silent.extend([VOLTS + 1, POWER + 1]);
    let gateway = misled_by_a_repeated_answer(&device, 10, Some((POWER, Duration::from_secs(3))));
    assert!(gateway.samples.iter().all(is_right), "it is taken for another reading");
}

/// The two registers have been equal, so the repeat looks like no change between them.
#[test]
fn a_repeated_answer_and_then_a_slow_one_mislead_no_meter_whose_registers_have_been_equal() {
    let trial = || {
        let device = Device::over_rtu();
        device.set(POWER, 230);
        device.state().silent.extend([VOLTS + 1, POWER + 1]);
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 2000"));
        gateway.await_more("a", 4);
        let mut state = device.state();
        state.changes_before = Some((VOLTS, vec![(VOLTS, 240), (POWER, 3)]));
        (state.repeats_next, state.late) = (true, Some((POWER, Duration::from_millis(1_500))));
        drop(state);
        gateway.await_sample("a voltage v=240");
        let is_misread = |it: &poletop_drivers::Sample| &*it.input == "power" && it.values[0].to_f64() == 240.0;
        assert!(!gateway.samples.iter().any(is_misread), "it is taken for another reading");
    };
    std::thread::scope(|scope| (0..5).for_each(|_| _ = scope.spawn(trial)));
}

/// Both registers have held 230. In one poll they change, the voltage's answer is repeated, and the power's next answers are late.
fn assert_equal_registers_are_told_apart(timeout_ms: u64, volts: u16, late_ms: &[u64]) {
    let device = Device::over_rtu();
    device.set(POWER, 230);
    device.state().silent.extend(ONLY_WIDER_READS);
    let mut gateway = Gateway::start(&device.mapped("a", &format!("timeout_ms = {timeout_ms}")));
    gateway.await_more("a", 8);
    let mut lateness = late_ms.iter().map(|&ms| (POWER, Duration::from_millis(ms)));
    let mut state = device.state();
    state.changes_before = Some((VOLTS, vec![(VOLTS, volts), (POWER, 3)]));
    (state.repeats_next, state.late) = (true, lateness.next());
    state.late_again = lateness.next();
    // The poll that is under way may have begun its measurement, and any later one meets the change.
    let changed = poletop_drivers::now();
    drop(state);
    gateway.await_sample("a power kw=3");
    for sample in gateway.samples.iter().filter(|it| it.taken > changed) {
        let right = if &*sample.input == "voltage" { volts.into() } else { 3.0 };
        assert_eq!(sample.values[0].to_f64(), right, "{sample:?}");
    }
}

#[test]
fn registers_that_have_been_equal_are_told_apart_though_an_answer_comes_after_the_timeout() {
    assert_equal_registers_are_told_apart(300, 240, &[1_500]);
}

#[test]
fn a_repeated_answer_does_not_pass_for_a_register_that_has_kept_its_value() {
    assert_equal_registers_are_told_apart(2_000, 230, &[1_500]);
}

#[test]
fn registers_that_have_been_equal_are_told_apart_though_each_answer_is_slower_than_the_last() {
    assert_equal_registers_are_told_apart(2_000, 240, &[500, 1_700]);
}

#[test]
fn registers_that_have_been_equal_are_told_apart_though_a_slow_answer_is_followed_by_one_after_the_timeout() {
    assert_equal_registers_are_told_apart(600, 240, &[350, 2_000]);
}

/// A busy machine only lengthens the gaps, so it is enough that one fall is seen soon.
#[test]
fn registers_that_become_equal_cost_one_timeout_of_silence_and_no_other_wait() {
    let device = Device::over_rtu();
    device.set_map("input.voltage.v = { address = 0 }\ninput.power.kw = { address = 2 }");
    device.state().silent.extend(ONLY_WIDER_READS);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 200"));
    let wait_for_a_fall = |value: u16| {
        device.state().changes_before = Some((VOLTS, vec![(VOLTS, 230), (POWER, 100 + value)]));
        gateway.await_sample(&format!("a power kw={}", 100 + value));
        gateway.await_more("a", 4);
        device.state().changes_before = Some((VOLTS, vec![(VOLTS, value), (POWER, value)]));
        gateway.await_sample(&format!("a power kw={value}"));
        let first = gateway.samples.iter().position(|it| it.values[0].to_f64() == f64::from(value)).unwrap();
        gateway.samples[first].arrived - gateway.samples[first - 1].arrived
    };
    assert!((40..50).map(wait_for_a_fall).any(|gap| gap < Duration::from_millis(600)));
}

#[test]
fn reads_that_are_alike_cost_no_further_request() {
    let device = Device::over_rtu();
    device.set_map("input.voltage.v = { address = 0 }\ninput.power.kw = { address = 2 }");
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.await_more("a", 2 * 20);
    // Beside the polls that have been counted, there are the marker of the start and the poll that is under way.
    let asked = device.state().asked.len();
    assert!(asked <= gateway.count("a") + 3, "{asked} requests");
    assert_readings_are_right(&gateway);
}

#[test]
fn a_meter_that_refuses_wider_reads_costs_one_more_request_in_each_poll() {
    let device = Device::over_rtu();
    device.state().broken.extend(ONLY_WIDER_READS);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.await_more("a", 2 * 20);
    // A poll has four reads, and gives two samples.
    let asked = device.state().asked.len();
    assert!(asked <= 5 * (gateway.count("a") / 2 + 2), "{asked} requests");
}

#[test]
fn coils_are_read_on_a_serial_line() {
    let device = Device::over_rtu();
    device.set_map("input.a.on = { table = 'coil', address = 0 }\ninput.b.on = { table = 'coil', address = 40 }");
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    gateway.await_more("a", 6);
    assert!(gateway.samples.iter().all(|sample| sample.values[0].to_f64() == 1.0));
}

#[test]
fn a_meter_on_a_serial_line_is_read_though_it_ignores_reads_of_other_lengths() {
    let device = Device::over_rtu();
    device.state().silent.extend([VOLTS + 1, POWER + 1]);
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 2000"));
    gateway.await_more("a", 6);
    assert_readings_are_right(&gateway);
}

#[test]
fn a_register_that_fails_costs_only_its_own_input() {
    let device = Device::over_tcp();
    device.state().broken.insert(VOLTS);
    let mut gateway = Gateway::start(&device.mapped("a", ""));
    gateway.await_more("a", 3);
    assert!(gateway.samples.iter().all(|sample| &*sample.input == "power"));
}

#[test]
fn an_inverter_that_is_first_reached_at_night_reports_its_available_power_by_day() {
    let device = Device::over_tcp();
    device.set(AVAILABLE_WATTS, NOT_IMPLEMENTED);
    let mut gateway = Gateway::start(&device.sunspec("a", ""));
    gateway.await_more("a", 1);
    device.set(AVAILABLE_WATTS, 4_000);
    gateway.await_sample("a power kw=3 limit_kw=5 available_kw=4");
}

#[test]
fn a_limit_that_cannot_be_read_is_not_reported() {
    let device = Device::over_tcp();
    let mut gateway = Gateway::start(&device.sunspec("a", ""));
    gateway.await_sample("a power kw=3 limit_kw=5");
    device.state().broken.insert(PERCENT);
    until(|| gateway.drain().samples.last().is_some_and(|it| !it.columns.contains(&"limit_kw".into())));
}

#[test]
fn silent_units_pass_a_healthy_one_only_once_between_its_polls() {
    let device = Device::over_tcp();
    let silent = (2..6).map(|unit| device.mapped(&format!("{unit}"), &format!("unit = {unit}")));
    let mut gateway = Gateway::start(&(device.mapped("a", "timeout_ms = 600000") + &silent.collect::<String>()));
    gateway.await_more("a", 2);
    device.state().asked.clear();
    until(|| device.state().asked.iter().filter(|&&unit| unit != 1).count() >= 8);
    let asked = device.state().asked.clone();
    // One may begin just before its poll is due, and so is not waited behind until it has ended.
    assert!(asked.split(|&unit| unit == 1).all(|others| others.len() <= 2), "{asked:?}");
}

#[test]
fn a_slow_unit_on_a_shared_bridge_is_read() {
    let device = Device::over_tcp();
    device.state().read_time = Duration::from_millis(450);
    let mut gateway = Gateway::start(&(device.mapped("a", "") + &device.mapped("b", "unit = 2\ntimeout_ms = 1")));
    gateway.await_more("a", 2);
}

/// The bridge waits a second for the silent unit, whatever the gateway does. A reading lives hardly longer.
#[test]
fn known_issue_a_bridge_that_waits_long_for_a_silent_unit_leaves_its_neighbour_fresh() {
    let device = Device::over_tcp();
    device.state().silence_time = Duration::from_secs(1);
    let mut gateway = Gateway::start(&(device.mapped("a", "timeout_ms = 600000") + &device.mapped("b", "unit = 2")));
    until(|| device.state().asked.iter().filter(|&&unit| unit == 2).count() >= 4);
    gateway.await_more("a", 4);
    let longest = gateway.samples.windows(2).map(|pair| pair[1].taken - pair[0].taken).max().unwrap();
    poletop_known::Issue { measure: "seconds between two readings", right: 0.85, worst: 3.0 }.is(longest.as_secs_f64());
}

fn column(gateway: &mut Gateway, name: &str) -> Vec<Option<f64>> {
    let value = |sample: &poletop_drivers::Sample| {
        sample.columns.iter().position(|column| &**column == name).map(|at| sample.values[at].to_f64())
    };
    let mut values: Vec<_> = gateway.drain().samples.iter().map(value).collect();
    values.dedup();
    values
}

#[test]
fn a_setting_that_is_refused_once_is_not_replaced_by_the_rating() {
    let device = Device::over_tcp();
    device.set(device.add_model(120, 26) + 1, 8_000);
    device.state().busy_once.insert(MOST_WATTS);
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    gateway.await_more("a", 2);
    device.state().busy_once.insert(MOST_WATTS);
    until(|| device.state().busy_once.is_empty());
    gateway.await_more("a", 3);
    assert_eq!(column(&mut gateway, "limit_kw"), [Some(5.0)]);
}

#[test]
fn a_setting_of_zero_in_model_702_gives_way_to_its_rating() {
    let device = Device::over_tcp();
    device.set(device.add_model(702, 50), 7_000);
    device.set(MOST_WATTS, NOT_IMPLEMENTED);
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    gateway.await_more("a", 1);
    assert_eq!(column(&mut gateway, "limit_kw"), [Some(7.0)]);
}

#[test]
fn one_busy_answer_does_not_take_the_available_power_away() {
    let device = Device::over_tcp();
    device.set(AVAILABLE_WATTS, 4_000);
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    gateway.await_more("a", 1);
    device.state().busy_once.insert(AVAILABLE_WATTS);
    until(|| device.state().busy_once.is_empty());
    gateway.await_more("a", 3);
    assert_eq!(column(&mut gateway, "available_kw"), [Some(4.0)]);
}

#[test]
fn nothing_that_a_frozen_inverter_gave_passes_for_fresh_when_it_comes_back_in_the_middle_of_a_poll() {
    let device = Device::over_tcp();
    device.state().is_frozen = true;
    device.set(AVAILABLE_WATTS, 4_000);
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    until(|| device.state().asked.len() > 50);
    device.state().changes_before = Some((MEASUREMENTS, vec![(AVAILABLE_WATTS, 1_000), (PERCENT, 20), (SWITCH, 1)]));
    gateway.await_more("a", 2);
    assert_eq!(["available_kw", "limit_kw"].map(|name| column(&mut gateway, name)), [[Some(1.0)]; 2]);
}

#[test]
fn nothing_that_a_frozen_meter_gave_passes_for_fresh_when_it_comes_back_in_the_middle_of_a_poll() {
    let device = Device::over_tcp();
    device
        .set_map("signs_of_life = [{ address = 0 }, { address = 2 }]\ninput.flow = { v.address = 0, kw.address = 2 }");
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    until(|| device.state().asked.len() > 4);
    device.state().changes_before = Some((POWER, vec![(VOLTS, 255), (POWER, 4)]));
    // It gives only one sample, which may have come already.
    until(|| gateway.count("a") > 0);
    assert_eq!(column(&mut gateway, "v"), [Some(255.0)]);
}

#[test]
fn a_measurement_that_comes_with_a_busy_answer_is_not_lost() {
    let device = Device::over_tcp();
    device.state().is_frozen = true;
    let mut gateway = Gateway::start(&device.sunspec("a", "timeout_ms = 600000"));
    until(|| device.state().asked.len() > 20);
    // Both must fall in one poll, so the device is busy only after it has given the change.
    let mut state = device.state();
    state.changes_before = Some((MEASUREMENTS, vec![(WATTS, 2_000)]));
    state.busy_after_changes = Some(AVAILABLE_WATTS);
    drop(state);
    gateway.await_sample("a power kw=2");
}

#[test]
fn the_sign_of_life_that_moves_comes_to_be_read_first() {
    let device = Device::over_tcp();
    device
        .set_map("signs_of_life = [{ address = 0 }, { address = 2 }]\ninput.flow = { v.address = 0, kw.address = 2 }");
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    until(|| device.state().reads.len() > 4);
    device.set(POWER, 4);
    until(|| gateway.count("a") > 0);
    assert_eq!(device.state().reads.as_chunks().0.last(), Some(&[POWER, VOLTS]));
}

#[test]
fn a_stray_byte_of_any_value_hides_no_answer_to_a_command() {
    for stray_byte in [0xfe, 0xf8] {
        let device = Device::over_rtu();
        device.state().stray_byte = Some(stray_byte);
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 10000"));
        gateway.await_more("a", 1);
        gateway.drivers.write(crate::rig::command("a", "pulse", 1.0, crate::rig::LONG, false));
        until(|| gateway.drain().deliveries.len() == 2);
        assert_eq!(gateway.deliveries, ["pulse Pending", "pulse Acknowledged"]);
    }
}

/// It looks like the start of the answer.
#[test]
fn a_stray_byte_that_equals_the_units_number_hides_no_answer_to_a_command() {
    let device = Device::over_rtu();
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 2000"));
    gateway.await_more("a", 1);
    device.state().stray_byte = Some(1);
    let asked = device.state().asked.len();
    until(|| device.state().asked.len() > asked);
    gateway.drivers.write(crate::rig::command("a", "pulse", 1.0, crate::rig::LONG, false));
    gateway.until(|| device.get(PULSE) == 1);
    let asked = device.state().asked.len();
    until(|| device.state().asked.len() > asked);
    assert_eq!(gateway.drain().deliveries, ["pulse Pending", "pulse Acknowledged"], "its answer is lost");
}

#[test]
fn a_stray_byte_after_each_serial_answer_is_no_second_answer() {
    for stray_byte in [0, 0xff, 0x55] {
        let device = Device::over_rtu();
        device.state().stray_byte = Some(stray_byte);
        device.state().silent.extend([VOLTS + 1, POWER + 1]);
        let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 2000"));
        gateway.await_more("a", 6);
        assert_readings_are_right(&gateway);
    }
}

#[test]
fn a_value_that_is_stored_after_its_sign_of_life_is_read_and_is_no_newer_for_that() {
    let device = Device::over_tcp();
    device.set_map("signs_of_life = [{ address = 1 }]\ninput.level.raw = { address = 0 }");
    (0..2).for_each(|register| device.set(register, 7));
    let mut gateway = Gateway::start(&device.mapped("a", "timeout_ms = 600000"));
    until(|| device.state().reads.len() > 3);
    device.set(1, 8);
    gateway.await_sample("a level raw=7");
    device.set(0, 9);
    gateway.await_sample("a level raw=9");
    assert!(matches!(&gateway.samples[..], [first, second] if first.taken == second.taken));
}
