//! What earlier releases stored opens whole. Their own binaries wrote the fixtures, and said what is in them.

mod backup;
mod equipment;
mod fixture;
mod later;

use std::sync::atomic::Ordering;

use equipment::Inverters;
use fixture::{Fixture, KEEPERS, eventually};
use serde_json::{Value, json};

/// Whether today's answer has all that the earlier one had. It may have more fields.
fn has(today: &Value, earlier: &Value) -> bool {
    match (today, earlier) {
        (_, Value::Object(fields)) => fields.iter().all(|(name, field)| match field.as_u64() {
            Some(left_s) if name == "ends_in_s" => {
                today[name].as_u64().is_some_and(|it| (left_s / 2..=left_s).contains(&it))
            }
            _ => has(&today[name], field),
        }),
        (Value::Array(new), Value::Array(old)) => new.len() == old.len() && has_first(new, old),
        (Value::Number(new), Value::Number(old)) => (new.as_f64().unwrap() - old.as_f64().unwrap()).abs() < 1e-9,
        _ => today == earlier,
    }
}

fn has_first(today: &[Value], earlier: &[Value]) -> bool {
    today.len() >= earlier.len() && today.iter().zip(earlier).all(|(new, old)| has(new, old))
}

fn list(value: &Value) -> Vec<Value> {
    value.as_array().unwrap().clone()
}

fn assert_the_keepers_have_it_all(fixture: &Fixture) {
    let (history, before) = (list(&fixture.json("history -n 1000")["records"]), fixture.said("history"));
    // The first release gave the bare list.
    let before = list(before.get("records").unwrap_or(&before));
    assert!(before.len() > 90 && has_first(&history, &before), "the history differs");
    assert!(history.windows(2).all(|pair| pair[1]["previous"] == pair[0]["revision"]));
    assert!(history[before.len()..].iter().all(|record| record["what"] == "planned again, by another build"));
    let status = fixture.json("status");
    assert!(has(&status["program"], &fixture.said("status")["program"]), "{status}");
    assert!(has(&status["keepers"], &json!(KEEPERS.map(|name| json!({ "name": name })))), "{status}");
    assert_the_same_is_in_force(fixture);
}

fn assert_the_same_is_in_force(fixture: &Fixture) {
    let mut facts = list(&fixture.json("facts")["facts"]);
    for earlier in list(&fixture.said("facts")["facts"]) {
        let place = facts.iter().position(|fact| has(fact, &earlier)).unwrap_or_else(|| panic!("{earlier} is gone"));
        facts.remove(place);
    }
    // Earlier releases kept this row under one with a lifetime, and did not show it.
    assert!(facts.iter().all(|fact| fact["row"] == json!({"inverter": "i1", "kw": "7"})), "{facts:?}");

    let (status, before) = (fixture.json("status"), fixture.said("status"));
    assert_eq!(status["program"]["name"], before["program"]["name"]);
    for field in ["shadow", "revoked", "revoked_operators", "held", "alarms"] {
        assert!(before.get(field).is_none_or(|before| has(&status[field], before)), "{field} in {status}");
    }
}

fn assert_the_keepers_go_on(fixture: &Fixture) {
    assert_eq!(fixture.json("put tag inverter=i1 --id first-tag")["revision"], 2);
    for id in ["refused", "refused-later"] {
        let output = fixture.run(&format!("put cap inverter=i6 kw=1 --id {id}"));
        assert!(String::from_utf8_lossy(&output.stderr).contains("has been used for another change"), "{output:?}");
    }
    assert!(!fixture.run("put cap inverter=i6 kw=1 --profile cluster/operators/bob.toml").status.success());

    // The first program and the first grid model are whole, and the row that waited for that program counts again.
    fixture.json("rollback 1 --yes");
    let waited = json!({"relation": "tag", "in_use": true});
    assert!(list(&fixture.json("facts")["facts"]).iter().any(|fact| has(fact, &waited)));
    // The controllers take a generation's revisions only with the signed revocations that lead to it.
    fixture.json("revoke s3");
    eventually("a slice of the new generation", || fixture.log("p1").contains("2000000000").then_some(()));
}

/// The limits are those of the inverters that later builds override, give an envelope, and move with its latch.
fn assert_the_gateways_have_it_all(fixture: &mut Fixture, [overridden, scheduled, moved]: [f64; 3]) {
    let inverters = Inverters::default();
    fixture.start(&["bus/a", "bus/b"]);
    ["a", "b"].into_iter().for_each(|bus| inverters.connect(fixture, bus));
    let before = fixture.said("writes");
    for (inverter, kw) in [("i1", overridden), ("i2", 4.0), ("i3", 0.0), ("i4", scheduled), ("i6", moved)] {
        let (first, last) = (inverters.first_limit(inverter), &before[format!("inverter/{inverter}")]);
        assert_eq!(first["value"], kw, "{first}");
        assert!(first["version"].as_u64() > last["version"].as_u64(), "{first} after {last}");
        assert!(first["revision"].as_u64() >= last["revision"].as_u64(), "{first} after {last}");
    }
}

fn assert_the_historian_has_it_all(fixture: &mut Fixture) {
    fixture.start(&["historian"]);
    let answer =
        |line: &str| eventually("the historian", || fixture.run(line).status.success().then(|| fixture.json(line)));
    let (events, before) = (list(&answer("alarms --log 1000")), list(&fixture.said("events")));
    assert!(before.iter().any(|event| event["note"] == "Überprüft") && has_first(&events, &before), "{events:?}");

    let rows = list(&answer("report --from 2020-01-01 --to 2120-01-01 --by customer")["rows"]);
    let before = list(&fixture.said("report")["rows"]);
    assert_eq!((rows.len(), before.len()), (6, 6));
    for earlier in before {
        let sums =
            ["customer", "feeder", "energy_kwh", "lost_kwh", "failsafe_h"].map(|name| (name, earlier[name].clone()));
        assert!(rows.iter().any(|row| has(row, &Value::from_iter(sums.clone()))), "{earlier} in {rows:?}");
    }
    assert!(!fixture.log("historian").contains("damaged"), "{}", fixture.log("historian"));
    fixture.kill(&["historian"]);
}

/// Starts the controllers, and then the keepers again from what they have written in today's format.
fn upgraded(commit: &str) -> Fixture {
    let mut fixture = Fixture::of(commit);
    fixture.start(&["s1", "s2", "s3", "s4", "p1", "p2"]);
    assert_the_keepers_have_it_all(&fixture);
    assert!(KEEPERS.iter().all(|name| !fixture.log(name).contains("damaged")), "{}", fixture.log("s1"));
    fixture.kill(&KEEPERS);
    fixture.start(&KEEPERS);
    assert_the_keepers_have_it_all(&fixture);
    fixture
}

#[test]
fn the_stores_of_88b231a_open_whole() {
    assert_the_keepers_go_on(&upgraded("88b231a"));
}

#[test]
fn the_stores_of_88f3375_open_whole() {
    let mut fixture = upgraded("88f3375");
    assert_the_historian_has_it_all(&mut fixture);
    assert_the_gateways_have_it_all(&mut fixture, [6.0, 8.0, 9.0]);
    assert_the_keepers_go_on(&fixture);
}

#[test]
fn the_stores_of_ca7f9eb1_open_whole() {
    assert_the_others_have_it_all(upgraded("ca7f9eb1"), [6.0, 8.0, 0.0]);
}

#[test]
fn the_stores_of_a79917ef_open_whole() {
    assert_those_with_overrides_open_whole("a79917ef");
}

#[test]
fn the_stores_of_1dd232bf_open_whole() {
    assert_those_with_overrides_open_whole("1dd232bf");
}

#[test]
fn the_stores_of_d9c0dde5_open_whole() {
    assert_those_with_overrides_open_whole("d9c0dde5");
}

fn assert_those_with_overrides_open_whole(commit: &str) {
    let fixture = upgraded(commit);
    assert_the_same_rows_and_overrides(&fixture);
    assert_the_others_have_it_all(fixture, [5.5, 7.5, 0.0]);
}

#[test]
fn an_earlier_backup_is_restored_whole() {
    for commit in ["a79917ef", "1dd232bf", "d9c0dde5"] {
        let mut fixture = Fixture::of(commit);
        for keeper in ["s1", "s2", "s3"] {
            std::fs::remove_dir_all(fixture.path(&format!("cluster/controllers/{keeper}/data"))).unwrap();
            fixture.start(&[keeper]);
        }
        fixture.json("restore night.backup");
        assert_the_history_goes_on(&fixture);
        assert_the_same_is_in_force(&fixture);
        assert_the_same_rows_and_overrides(&fixture);
    }
}

#[test]
fn the_restores_in_an_earlier_log_add_up_to_what_they_did() {
    for name in ["a79917ef-restored", "1dd232bf-restored", "d9c0dde5-restored"] {
        let mut fixture = Fixture::of(name);
        fixture.start(&["s1", "s2", "s3"]);
        assert_the_history_goes_on(&fixture);
        assert_the_same_rows_and_overrides(&fixture);
    }
}

fn assert_the_history_goes_on(fixture: &Fixture) {
    assert!(has_first(&list(&fixture.json("history -n 1000")["records"]), &list(&fixture.said("history")["records"])));
}

fn assert_the_same_rows_and_overrides(fixture: &Fixture) {
    for (name, line) in [("schedule", "schedule envelope --of i4"), ("overrides", "overrides")] {
        let (today, earlier) = (fixture.json(line), fixture.said(name));
        assert!(has(&today, &earlier), "{today} after {earlier}");
    }
}

fn assert_the_others_have_it_all(mut fixture: Fixture, limits: [f64; 3]) {
    assert_the_historian_has_it_all(&mut fixture);
    let commands = equipment::breaker(&fixture);
    fixture.start(&["bus/d"]);
    assert_the_gateways_have_it_all(&mut fixture, limits);
    let is_given = || fixture.json("why w1")["outputs"][0]["setpoint"]["source"] == "rule";
    eventually("the breaker's command in force", || is_given().then_some(()));
    assert_the_keepers_go_on(&fixture);
    assert_eq!(commands.load(Ordering::SeqCst), 0, "the breaker was sent its command again");
}
