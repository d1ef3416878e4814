//! Offered episodes, and the time that inverters which could have been served were not.

use poletop_plant::Outage;
use poletop_record::{Offer, Source, Totals};
use poletop_scenario::{Event, Fault, PlantEvent, Scenario};

use crate::episodes::over;
use crate::rig::{Rig, at, event, files, lasting, tiny};

/// `b1` has `i1` and the sensor that is held from second 20 to second 23. `b0` has `i2`. Both give 5 kW of their 10.
fn held(mut events: Vec<Event>) -> Scenario {
    events.push(over(20.0, 3.0));
    events.sort_by_key(|event| event.at);
    let mut scenario = Scenario { events, ..tiny("curtail", 0.5) };
    scenario.grid.sheets.extend(files(&[("inverter", "id,bus,rated_kw\ni1,b1,10\ni2,b0,10\n")]).sheets);
    scenario
}

fn cut(bus: &str, from: f64, seconds: f64) -> Event {
    let (buses, fault) = (vec![bus.to_owned()], Fault::Partition { one_way: false, devices: false });
    event(from, PlantEvent::Field { buses, controllers: Vec::new(), fault, lasting: lasting(seconds) })
}

/// Its inverters, and how many were unready and late. `i2` has this limit from 19.9 s, and is cut after this long.
fn offer(events: Vec<Event>, (kw, source): (f64, Source), took: f64) -> (u32, u32, u32) {
    let scenario = held(events);
    let start = Rig::new(&scenario).finish(21.0).readings["voltage"].devices["b1"].since(at(20.0)).next().unwrap().at;
    let mut rig = Rig::new(&scenario);
    rig.run_to(19.9);
    rig.limit("i1", 10.0);
    rig.write("limit", "i2", kw, source);
    rig.run_to(start.seconds() + 0.1);
    rig.limit("i1", 1.0);
    rig.run_to(start.seconds() + took);
    rig.limit("i2", 1.0);
    let [Offer { start: began, inverters, unready, late, .. }] = rig.finish(29.0).offers[..] else {
        panic!("one offer")
    };
    assert_eq!(began, start);
    (inverters, unready, late)
}

const FREE: (f64, Source) = (10.0, Source::Rule);

#[test]
fn an_offer_is_met_if_its_last_inverter_is_cut_within_a_second() {
    assert_eq!(offer(vec![], FREE, 1.0), (2, 0, 0));
    assert_eq!(offer(vec![], FREE, 1.001), (2, 0, 1));
}

#[test]
fn an_inverter_that_is_in_fail_safe_or_held_back_misses_it_however_soon_it_is_cut() {
    for before in [(1.5, Source::Failsafe), (10.0, Source::Failsafe), (9.0, Source::Rule)] {
        assert_eq!(offer(vec![], before, 0.2), (2, 1, 0), "{before:?}");
    }
    // An ordinary episode would leave this one out, as producing nothing.
    assert_eq!(offer(vec![], (0.0, Source::Rule), 1.5), (2, 1, 1));
}

#[test]
fn an_inverter_is_left_out_while_it_is_out_of_reach_and_for_two_seconds_more() {
    let lapsed = (1.5, Source::Failsafe);
    assert_eq!(offer(vec![cut("b0", 15.0, 3.3)], lapsed, 1.5), (1, 0, 0));
    assert_eq!(offer(vec![cut("b0", 15.0, 2.9)], lapsed, 1.5), (2, 1, 1));
    // The weight is the same whether or not it was cut before its gateway went.
    for took in [0.2, 1.5] {
        assert_eq!(offer(vec![cut("b0", 20.9, 0.1)], FREE, took), (1, 0, 0));
    }
    assert_eq!(offer(vec![cut("b0", 21.3, 5.0)], FREE, 1.5), (2, 0, 1));
    let mute = PlantEvent::Mute { buses: Vec::new(), inverters: vec!["i2".into()], lasting: lasting(1.0) };
    assert_eq!(offer(vec![event(18.0, mute)], lapsed, 1.5), (1, 0, 0));
}

#[test]
fn one_that_has_lately_come_back_may_still_be_climbing_to_its_rating() {
    assert_eq!(offer(vec![cut("b0", 5.0, 4.0)], (9.0, Source::Rule), 0.2), (2, 0, 0));
    assert_eq!(offer(vec![cut("b0", 5.0, 2.9)], (9.0, Source::Rule), 0.2), (2, 1, 0));
}

#[test]
fn nothing_is_owed_for_a_sensor_that_is_out_of_service() {
    assert_eq!(offer(vec![cut("b1", 19.0, 0.5)], FREE, 0.2).0, 0);
    let leave_out = PlantEvent::LeaveOut { buses: vec!["b1".into()], lasting: lasting(11.0) };
    assert_eq!(offer(vec![event(10.0, leave_out)], FREE, 0.2).0, 0);
}

#[test]
fn only_a_hold_over_the_limit_that_lasts_a_second_and_follows_a_calm_is_an_offer() {
    let scenario = held(vec![over(1.0, 0.9), over(5.0, 3.0), over(9.0, 3.0), over(28.5, 3.0)]);
    let offers = Rig::new(&scenario).finish(29.0).offers;
    assert_eq!(Vec::from_iter(offers.iter().map(|offer| offer.start.seconds() as u32)), [5, 20]);
}

#[test]
fn fail_safe_counts_only_while_an_inverter_could_have_been_served() {
    let mut rig = Rig::new(&held(vec![cut("b0", 4.0, 1.0)]));
    rig.run_to(0.5);
    rig.limit("i2", 10.0);
    rig.run_to(7.5);
    rig.limit("i2", 10.0);
    // The area has no controller from second 9 on.
    [0, 1].into_iter().for_each(|row| rig.plant.handle_outage(at(9.0), Outage::Stopped(row, true)));
    let Totals { servable_inverter_s, unserved_inverter_s, left_out_inverter_s, .. } = rig.finish(10.0).totals;
    // `i1` is never written to, and is in service for 9 s. `i2` is out of service from second 4 to second 7. It has
    // no setpoint for 0.5 s at first, and none from its lapse at 2.5 s until 7.5 s.
    assert_eq!((servable_inverter_s, left_out_inverter_s), (9.0 + 6.0, 1.0 + 4.0));
    assert_eq!(unserved_inverter_s, 9.0 + 0.5 + 1.5 + 0.5);
}
