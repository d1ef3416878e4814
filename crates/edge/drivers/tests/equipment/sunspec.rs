//! Every inverter here can make 5 kW and is making 4. The fail-safe is 1.5 kW, which is 30%.

use std::time::Duration;

use poletop_drivers::now;
use serde_json::{Value, json};

use crate::rig::{Equipment, Gateway, LONG, lapse, name, rule, unnumbered, until, with_failsafe_of_zero};

/// Each value that was written to a point, in order.
fn written(log: &[Value], point: &str) -> Vec<i64> {
    let requests = log.iter().filter(|request| request["wrote"].as_array().unwrap().contains(&json!(point)));
    requests.map(|request| request["after"][point].as_i64().unwrap()).collect()
}

fn four_kinds_on_one_line(rtu: bool) -> (Equipment, Gateway) {
    let mut line = Equipment::start(rtu, &["704", "704-vars", "123", "123-sparse"]);
    let entries =
        [("a", 1, "nominal_v = 230\nvoltage_for = 'd/bus'"), ("b", 2, ""), ("c", 3, ""), ("d", 4, "revert_s = 3")];
    let mut gateway = Gateway::start(&entries.map(|(id, unit, more)| line.entry("sunspec", id, unit, more)).concat());
    for id in ["a", "b", "c", "d"] {
        gateway.drivers.write(rule(id, "limit", 3.249, LONG));
        gateway.drivers.write(with_failsafe_of_zero(rule(id, "reactive", -1.0, LONG)));
    }
    gateway.drivers.write(rule("a", "colour", 1.0, LONG));

    let limit = json!({"WMaxLimPctEna": 1, "WMaxLimPct": 649, "WMaxLimPctRvrt": 300, "WMaxLimPctRvrtTms": 3});
    line.await_points(1, limit);
    line.await_points(1, json!({"VarSetEna": 1, "VarSetMod": 0, "VarSetPct": -20, "VarSetRvrtTms": 3}));
    line.await_points(2, json!({"VarSetEna": 1, "VarSetMod": 4, "VarSet": -1000, "VarSetEnaRvrt": 1}));
    line.await_points(3, json!({"WMaxLim_Ena": 1, "WMaxLimPct": 64, "WMaxLimPct_RvrtTms": 0}));
    line.await_points(4, json!({"VArPct_Ena": 1, "VArPct_Mod": 2, "VArMaxPct": -50, "VArPct_RvrtTms": 3}));
    for sample in ["a power kw=4 limit_kw=3.249", "a voltage pu=1.05", "bus voltage pu=1.05"] {
        gateway.await_sample(sample);
    }
    gateway.await_sample("d power kw=4 limit_kw=3.249 available_kw=4.5");
    for output in ["a limit", "a reactive", "b reactive", "c limit", "d limit", "d reactive"] {
        gateway.await_status(output, "written");
    }
    gateway.await_status("c reactive", "unsupported: it does not implement a reactive");
    gateway.await_status("a colour", "unsupported");
    (1..=4).for_each(|unit| assert_eq!(line.state(unit)["refused"], 0, "an unimplemented point was written"));
    (line, gateway)
}

#[test]
fn over_tcp_units_share_one_connection_and_revert_when_the_gateway_dies() {
    let (mut line, gateway) = four_kinds_on_one_line(false);
    until(|| written(&line.log(1), "WMaxLimPctRvrtTms").len() >= 5);
    assert_eq!(written(&line.log(1), "WMaxLimPct"), [649], "restarting the timer writes no value");
    assert_eq!(line.state(1)["connections"], 1);
    drop(gateway);
    line.await_points(1, json!({"WMaxLimPctEna": 1, "WMaxLimPct": 300}));
    line.await_points(4, json!({"WMaxLim_Ena": 0, "VArPct_Ena": 0}));
}

#[test]
fn over_rtu_units_share_one_port() {
    four_kinds_on_one_line(true);
}

#[test]
fn a_missing_unit_on_a_serial_line_is_unreachable_and_the_other_carries_on() {
    let mut line = Equipment::start(true, &["704"]);
    let mut gateway = Gateway::start(&(line.entry("sunspec", "gone", 9, "") + &line.entry("sunspec", "a", 1, "")));
    gateway.drivers.write(rule("gone", "limit", 2.0, LONG));
    gateway.await_status("gone limit", "unreachable");
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    line.await_points(1, json!({"WMaxLimPct": 400}));
    gateway.await_more("a", 5);
}

/// The link may be lost after any request, so the registers must be safe after every one.
#[test]
fn on_model_123_no_request_leaves_a_computed_limit_without_the_timer_that_was_asked_for() {
    let mut line = Equipment::start(false, &["123", "123-sparse"]);
    let units = [(1, "a"), (2, "b")];
    let gateway = Gateway::start(&units.map(|(unit, id)| line.entry("sunspec", id, unit, "revert_s = 3")).concat());
    for (unit, id) in [(1, "a"), (2, "b")] {
        for (kw, percent) in [(4.0, 80), (1.0, 20)] {
            gateway.drivers.write(rule(id, "limit", kw, LONG));
            line.await_points(unit, json!({"WMaxLimPct": percent, "WMaxLim_Ena": 1}));
            gateway.drivers.write(lapse(id));
            line.await_points(unit, json!({"WMaxLimPct": 30, "WMaxLim_Ena": 1, "WMaxLimPct_RvrtTms": 0}));
        }
        // Some devices act on the limit as it is written, and some only when the switch is.
        let mut committed = json!(30);
        for request in line.log(unit) {
            let after = &request["after"];
            if request["wrote"].as_array().unwrap().contains(&json!("WMaxLim_Ena")) {
                committed = after["WMaxLimPct"].clone();
            }
            assert!(after["WMaxLimPct_RvrtTms"] != 0 || after["WMaxLimPct"] == 30 && committed == 30, "{request}");
        }
    }
}

#[test]
fn an_inverter_that_takes_one_write_a_second_skips_to_the_newest_value() {
    let mut line = Equipment::start(false, &["704", "123-sparse"]);
    (1..=2).for_each(|unit| line.set(unit, "write_gap", json!(1)));
    // The first is left to say that it is busy. The second is known to be slow.
    let config = line.entry("sunspec", "a", 1, "") + &line.entry("sunspec", "b", 2, "write_gap_ms = 1000");
    let gateway = Gateway::start(&config);
    for percent in 31..=99 {
        for id in ["a", "b"] {
            gateway.drivers.write(rule(id, "limit", f64::from(percent) / 20.0, LONG));
        }
        std::thread::sleep(Duration::from_millis(70));
    }
    line.await_points(1, json!({"WMaxLimPct": 990}));
    line.await_points(2, json!({"WMaxLimPct": 99, "WMaxLim_Ena": 1}));
    for unit in 1..=2 {
        let values = written(&line.log(unit), "WMaxLimPct");
        assert!(values.len() >= 2 && values.is_sorted_by(|a, b| a < b), "{values:?}");
    }
    assert_eq!(line.state(2)["refused"], 0);
}

#[test]
fn a_value_whose_lease_ended_while_the_inverter_was_busy_is_never_written() {
    let mut line = Equipment::start(false, &["704"]);
    line.set(1, "write_gap", json!(1e12));
    let gateway = Gateway::start(&line.entry("sunspec", "a", 1, ""));
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    until(|| line.state(1)["refused"] != 0);
    gateway.drivers.renew(&name("a"), &"limit".into(), now(), None);
    let refused = line.state(1)["refused"].as_u64().unwrap();
    until(|| line.state(1)["refused"].as_u64().unwrap() >= refused + 2);
    line.set(1, "write_gap", json!(0));
    line.await_points(1, json!({"WMaxLimPct": 300, "WMaxLimPctEna": 1, "WMaxLimPctRvrtTms": 0}));
    assert_eq!(written(&line.log(1), "WMaxLimPct"), [300]);
}

#[test]
fn frozen_registers_give_no_samples_and_ignored_writes_are_reported() {
    let mut line = Equipment::start(false, &["704", "704"]);
    let mut gateway = Gateway::start(&(line.entry("sunspec", "a", 1, "") + &line.entry("sunspec", "b", 2, "")));
    gateway.await_more("a", 1);
    line.set(1, "frozen", json!(true));
    let froze = now();
    line.set(2, "ignores_writes", json!(true));
    gateway.drivers.write(rule("b", "limit", 2.0, LONG));
    gateway.await_status("b limit", "unsupported: it acknowledges the value");
    assert!(gateway.samples.iter().all(|sample| sample.device != name("a") || sample.taken < froze));
    line.set(1, "frozen", json!(false));
    gateway.await_more("a", 2);
    line.set(2, "ignores_writes", json!(false));
    gateway.await_status("b limit", "written");
}

#[test]
fn equipment_comes_and_goes_without_disturbing_the_rest_and_a_restart_repeats_nothing() {
    let mut line = Equipment::start(false, &["704", "704"]);
    let (a, b) = (line.entry("sunspec", "a", 1, "revert_s = 600"), line.entry("sunspec", "b", 2, ""));
    let mut gateway = Gateway::start(&a);
    ["a", "b"].iter().for_each(|id| gateway.drivers.write(rule(id, "limit", 2.0, LONG)));
    gateway.await_status("a limit", "written");
    gateway.await_status("b limit", "unreachable: it is not in the gateway's configuration");
    gateway.reconfigure(&(a.clone() + &b));
    line.await_points(2, json!({"WMaxLimPct": 400}));
    assert_eq!(line.state(1)["connections"], 1);
    gateway.await_status("b limit", "written");
    gateway.reconfigure(&a);
    gateway.await_status("b limit", "unreachable");

    drop(gateway);
    let mut gateway = Gateway::start(&a);
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    gateway.await_status("a limit", "written");
    gateway.await_more("a", 2);
    assert_eq!(written(&line.log(1), "WMaxLimPct"), [400]);
}

/// Each value is replaced before its turn comes round again, and its lease has ended by then.
#[test]
fn a_slow_inverter_with_two_outputs_that_keep_moving_is_switched_on() {
    let mut line = Equipment::start(false, &["123-sparse"]);
    let gateway = Gateway::start(&line.entry("sunspec", "a", 1, "write_gap_ms = 500\nrevert_s = 600"));
    let mut kw = (31..100).cycle().map(|percent| f64::from(percent) / 20.0);
    until(|| {
        let kw = kw.next().unwrap();
        gateway.drivers.write(rule("a", "limit", kw, Duration::from_millis(990)));
        gateway.drivers.write(with_failsafe_of_zero(rule("a", "reactive", -kw / 4.0, Duration::from_millis(990))));
        written(&line.log(1), "WMaxLim_Ena").len() >= 2 && written(&line.log(1), "VArPct_Ena").len() >= 2
    });
}

/// Model 704 reverts to its fail-safe, so its timer ends within the lease.
#[test]
fn the_reversion_timer_follows_the_lease() {
    let mut line = Equipment::start(false, &["704"]);
    let gateway = Gateway::start(&line.entry("sunspec", "a", 1, ""));
    let mut kw = [2.0, 3.0].into_iter().cycle();
    for (lease_ms, timer) in [(1_990, 1), (2_990, 2)] {
        until(|| {
            gateway.drivers.write(rule("a", "limit", kw.next().unwrap(), Duration::from_millis(lease_ms)));
            line.holds(1, &json!({"WMaxLimPctRvrtTms": timer}))
        });
    }
}

/// The model has no value to revert to, so it keeps its last limit.
#[test]
fn known_issue_e18_model_123_goes_to_its_failsafe_when_the_gateway_dies() {
    let mut line = Equipment::start(false, &["123"]);
    let gateway = Gateway::start(&line.entry("sunspec", "a", 1, ""));
    let limited = json!({"WMaxLimPct": 80, "WMaxLim_Ena": 1});
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    line.await_points(1, limited.clone());
    drop(gateway);
    std::thread::sleep(Duration::from_secs(5));
    let is_safe = line.holds(1, &json!({"WMaxLimPct": 30, "WMaxLim_Ena": 1}));
    assert!(is_safe || line.holds(1, &limited), "its limit was lifted");
    poletop_known::Issue { measure: "inverters that keep their last limit", right: 0.0, worst: 1.0 }
        .counts((!is_safe).into());
}

#[test]
fn an_inverter_that_refuses_its_reversion_value_gets_the_failsafe_and_vars_are_kept_within_its_power() {
    let mut line = Equipment::start(false, &["704-vars"]);
    line.set(1, "locked", json!(["WMaxLimPctRvrt"]));
    let gateway = Gateway::start(&line.entry("sunspec", "a", 1, ""));
    gateway.drivers.write(rule("a", "limit", 4.0, LONG));
    gateway.drivers.write(with_failsafe_of_zero(rule("a", "reactive", -70.0, LONG)));
    line.await_points(1, json!({"WMaxLimPct": 300, "WMaxLimPctEna": 1, "VarSet": -5_000}));
}

/// Sets a limit of 80%, as another gateway would, and requires that this one leaves it there.
#[track_caller]
fn assert_another_gateway_has_its_way(line: &mut Equipment, gateway: &mut Gateway) {
    line.set(1, "limit_from_elsewhere", json!(80));
    gateway.await_more("a", 8);
    assert!(line.holds(1, &json!({"WMaxLimPct": 80})));
}

#[test]
fn a_device_that_is_let_go_has_its_failsafe_and_is_then_written_no_more() {
    let mut line = Equipment::start(false, &["123"]);
    let mut gateway = Gateway::start(&line.entry("sunspec", "a", 1, ""));
    gateway.drivers.write(rule("a", "limit", 3.0, LONG));
    line.await_points(1, json!({"WMaxLimPct": 60}));
    gateway.drivers.write(lapse("a"));
    gateway.drivers.let_go(name("a"));
    until(|| gateway.drain().let_go == [name("a")]);
    assert!(line.holds(1, &json!({"WMaxLimPct": 30, "WMaxLimPct_RvrtTms": 0})));
    assert_another_gateway_has_its_way(&mut line, &mut gateway);
}

#[test]
fn an_unnumbered_failsafe_is_written_for_good_but_is_not_kept_in_force() {
    for kind in ["123", "123-sparse"] {
        let mut line = Equipment::start(false, &[kind]);
        let mut gateway = Gateway::start(&line.entry("sunspec", "a", 1, ""));
        gateway.drivers.write(unnumbered("a"));
        gateway.await_status("a limit", "written");
        line.await_points(1, json!({"WMaxLim_Ena": 1, "WMaxLimPct": 30, "WMaxLimPct_RvrtTms": 0}));
        gateway.await_more("a", 8);
        assert_another_gateway_has_its_way(&mut line, &mut gateway);
    }
}

#[test]
fn a_timer_that_follows_a_long_lease_outlasts_its_gateway_and_the_next_start_writes_no_value() {
    let mut line = Equipment::start(false, &["704", "123"]);
    let config = line.entry("sunspec", "a", 1, "") + &line.entry("sunspec", "b", 2, "");
    for _start in 0..2 {
        let (mut gateway, before) = (Gateway::start(&config), written(&line.log(1), "WMaxLimPctRvrtTms").len());
        gateway.await_more("a", 2);
        let mut write = rule("a", "limit", 4.0, LONG);
        write.lease.as_mut().unwrap().longest = LONG;
        gateway.drivers.write(write);
        until(|| written(&line.log(1), "WMaxLimPctRvrtTms").len() > before);
        gateway.await_more("b", 5);
        assert_eq!(Vec::from_iter(&gateway.own_timers), ["a"], "model 123 would go to full power");
    }
    assert_eq!(written(&line.log(1), "WMaxLimPct"), [800]);
    let timers = written(&line.log(1), "WMaxLimPctRvrtTms");
    assert!(timers.len() == 2 && timers.iter().all(|seconds| (590..=600).contains(seconds)), "{timers:?}");
}
