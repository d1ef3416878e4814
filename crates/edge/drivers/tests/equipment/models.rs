//! Inverters that have both the older models and the newer.

use crate::rig::{Gateway, LONG, rule, until};
use crate::scripted::*;

const ENTRY: &str = "timeout_ms = 600000\nnominal_v = 200";
/// Where a model that is added begins, and the points of model 704 there.
const ADDED: u16 = 40_160;
const NEW_SWITCH: u16 = ADDED + 12;
const NEW_PERCENT: u16 = ADDED + 13;
const VARS: u16 = ADDED + 37;

fn with_model_704() -> Device {
    let device = Device::over_tcp();
    assert_eq!(device.add_model(704, 65), ADDED);
    device
}

#[test]
fn the_phases_of_one_model_are_not_looked_for_in_the_next() {
    let device = Device::over_tcp();
    let newer = device.add_model(701, 153);
    // It has three phases and is running, but gives only the first. The older model is asleep.
    let points = [(0, 2), (1, 1), (2, 3), (8, 3_000), (45, 200)];
    device.state().registers.extend(points.map(|(offset, word)| (newer + offset, word)));
    device.state().registers.extend([(OPERATING_STATE, 2), (PHASES, 210)]);
    let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
    until(|| {
        device.set(newer + 16, device.get(newer + 16) + 1);
        gateway.count("a") > 0
    });
    gateway.await_sample("a voltage pu=1 ");
    device.set(OPERATING_STATE, 4);
    gateway.await_sample("a voltage pu=1.05");
}

#[test]
fn a_limit_that_was_left_in_the_other_model_is_lifted_once_it_is_in_the_way() {
    for [(left, switch), (used, _)] in
        [[(PERCENT, SWITCH), (NEW_PERCENT, NEW_SWITCH)], [(NEW_PERCENT, NEW_SWITCH), (PERCENT, SWITCH)]]
    {
        let device = with_model_704();
        device.state().registers.extend([(left, 30), (switch, 1)]);
        device.state().broken.extend((left == NEW_PERCENT).then_some(ADDED..ADDED + 65).into_iter().flatten());
        let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
        gateway.drivers.write(rule("a", "limit", 1.0, LONG));
        device.await_value(used, 20);
        device.state().broken.clear();
        gateway.await_more("a", 15);
        assert_eq!(device.written(left), [0; 0]);
        gateway.drivers.write(rule("a", "limit", 3.0, LONG));
        device.await_value(left, 100);
        assert_eq!(device.get(used), 60);
    }
}

#[test]
fn a_limit_that_both_models_show_is_not_taken_for_one_that_was_left() {
    let device = with_model_704();
    device.state().registers.extend([(PERCENT, 30), (SWITCH, 1), (NEW_PERCENT, 30), (NEW_SWITCH, 1)]);
    let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
    gateway.await_more("a", 1);
    device.state().changes_before = Some((PERCENT, vec![(PERCENT, 60)]));
    gateway.drivers.write(rule("a", "limit", 3.0, LONG));
    device.await_value(NEW_PERCENT, 60);
    gateway.await_more("a", 25);
    assert_eq!(device.written(PERCENT), [0; 0]);
}

#[test]
fn a_model_704_that_is_always_busy_gives_way_to_model_123() {
    let device = with_model_704();
    device.state().objection = Some(|_, registers| (ADDED..ADDED + 65).contains(&(registers.end - 1)).then_some(6));
    let gateway = Gateway::start(&device.sunspec("a", ENTRY));
    gateway.drivers.write(rule("a", "limit", 3.0, LONG));
    device.await_value(PERCENT, 60);
}

#[test]
fn vars_are_not_cut_to_a_setting_for_watts_and_are_not_called_written_if_they_are_cut() {
    let device = with_model_704();
    device.state().registers.extend([(MOST_WATTS, 1_500), (MOST_WATTS + 6, 2_200)]);
    let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
    gateway.drivers.write(rule("a", "reactive", 2.0, LONG));
    gateway.await_status("a reactive", "written");
    device.await_value(VARS, 2_000);
    gateway.drivers.write(rule("a", "reactive", 3.0, LONG));
    gateway.await_status("a reactive", "unsupported: the value is beyond");
    device.await_value(VARS, 2_200);
}

#[test]
fn a_setting_in_the_older_model_comes_before_a_rating_in_the_newer() {
    let device = Device::over_tcp();
    device.add_model(702, 50);
    device.state().registers.extend([(ADDED, 5_000), (MOST_WATTS, 4_000)]);
    let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    gateway.await_status("a limit", "written");
    assert_eq!(device.get(PERCENT), 50);
}

#[test]
fn vars_are_a_share_of_the_maximum_in_their_own_direction() {
    let (device, share) = (Device::over_tcp(), PERCENT + 11);
    device.state().registers.extend([(MOST_WATTS + 6, 2_200), (MOST_WATTS + 9, -1_250i16 as u16), (share - 1, 0x8000)]);
    let mut gateway = Gateway::start(&device.sunspec("a", ENTRY));
    for (kvar, percent) in [(-1.0, -80i16), (1.1, 50)] {
        gateway.drivers.write(rule("a", "reactive", kvar, LONG));
        device.await_value(share, percent as u16);
        gateway.await_status("a reactive", "written");
    }
}
