//! Each clause of the definition of a reaction time.

use std::time::Duration;

use poletop_language::Number;
use poletop_plant::{Facts, Outage};
use poletop_record::{Episode, Source, Time};
use poletop_scenario::{Event, PlantEvent, Scenario};

use crate::rig::{Rig, at, event, files, lasting, tiny};

pub fn over(from: f64, seconds: f64) -> Event {
    let (buses, period) = (vec!["b1".to_owned()], Duration::from_secs(1));
    event(from, PlantEvent::Oscillate { buses, centre_pu: 1.06, amplitude_pu: 0.0, period, lasting: lasting(seconds) })
}

/// Both inverters give 5 kW, and `b1` reads over the limit from second 1 to second 4.
fn held_over() -> Scenario {
    Scenario { events: vec![over(1.0, 3.0)], ..tiny("curtail", 0.5) }
}

/// What comes of doing this at 1.5 s.
fn episodes(scenario: &Scenario, act: impl FnOnce(&mut Rig)) -> Vec<Episode> {
    let mut rig = Rig::new(scenario);
    rig.run_to(1.5);
    act(&mut rig);
    rig.finish(9.0).episodes
}

/// The end, and how many inverters were awaited and left out.
fn outcome(scenario: &Scenario, act: impl FnOnce(&mut Rig)) -> (Option<Time>, u32, u32) {
    let [episode] = &episodes(scenario, act)[..] else { panic!("there must be one episode") };
    (episode.end, episode.inverters, episode.left_out)
}

#[test]
fn it_ends_when_the_last_inverter_accepts_a_computed_limit_below_its_output() {
    let ended = outcome(&held_over(), |rig| {
        rig.limit("i1", 4.0);
        rig.limit("i2", 5.0);
        rig.run_to(1.6);
        rig.write("limit", "i2", 1.5, Source::Failsafe);
        rig.run_to(1.7);
        rig.limit("i2", 1.0);
    });
    assert_eq!(ended, (Some(at(1.7)), 2, 0));
}

#[test]
fn a_limit_below_the_reading_but_not_the_output_is_noted_and_does_not_end_it() {
    let mut scenario = held_over();
    scenario.readings = Some(files(&[("power", "inverter,kw,limit_kw\ni1,5.2,10\ni2,5.2,10\n")]));
    let ends = |kw| {
        let [episode] = &episodes(&scenario, |rig| {
            rig.limit("i1", 4.0);
            rig.limit("i2", kw);
            rig.run_to(3.0);
            rig.limit("i2", 4.0);
        })[..] else {
            panic!("there must be one episode")
        };
        (episode.below_readings, episode.end)
    };
    assert_eq!(ends(5.1), (Some(at(1.5)), Some(at(3.0))));
    assert_eq!(ends(5.2), (Some(at(3.0)), Some(at(3.0))));
}

#[test]
fn it_starts_when_the_reading_was_due_even_if_that_was_lost() {
    let mut scenario = held_over();
    let due = Rig::new(&scenario).finish(2.0).readings["voltage"].devices["b1"].since(at(1.0)).next().unwrap().at;
    scenario.devices.loss = 1.0;
    assert_eq!(episodes(&scenario, |_| {})[0].start, due);
}

#[test]
fn after_three_seconds_it_is_unanswered() {
    let late = outcome(&held_over(), |rig| {
        rig.run_to(4.3);
        rig.limit("i1", 1.0);
        rig.limit("i2", 1.0);
    });
    assert_eq!(late, (None, 2, 0));
}

#[test]
fn it_needs_two_calm_seconds_and_notes_when_the_readings_came_back() {
    let scenario = Scenario { events: vec![over(1.0, 0.4), over(3.0, 0.2), over(5.2, 0.2)], ..held_over() };
    let spans: Vec<_> = episodes(&scenario, |_| {})
        .iter()
        .map(|episode| (episode.start.0 / 200_000, (episode.back_within_limit.unwrap() - episode.start).as_millis()))
        .collect();
    assert_eq!(spans, [(5, 400), (26, 200)]);
}

#[test]
fn none_starts_while_an_inverter_is_held_back() {
    let scenario = Scenario { events: vec![over(2.0, 3.0)], ..held_over() };
    assert_eq!(episodes(&scenario, |rig| rig.limit("i1", 10.0)).len(), 1);
    assert_eq!(episodes(&scenario, |rig| rig.limit("i1", 9.9)), []);
}

#[test]
fn silent_inverters_are_left_out_and_counted() {
    for from in [0.5, 1.3] {
        let mut scenario = held_over();
        scenario
            .events
            .push(event(from, PlantEvent::Mute { buses: vec![], inverters: vec!["i2".into()], lasting: None }));
        scenario.events.sort_by_key(|event| event.at);
        assert_eq!(outcome(&scenario, |rig| rig.limit("i1", 4.0)), (Some(at(1.5)), 1, 1));
    }
}

#[test]
fn an_inverter_is_out_of_reach_only_when_its_whole_area_is() {
    let stop = |rig: &mut Rig| rig.plant.handle_outage(rig.now, Outage::Stopped(1, true));
    assert_eq!(outcome(&held_over(), stop), (None, 2, 0));
    let (_, awaited, left_out) = outcome(&held_over(), |rig| {
        rig.limit("i1", 4.0);
        stop(rig);
        rig.plant.handle_outage(rig.now, Outage::DevicesCut(0, true));
    });
    assert_eq!((awaited, left_out), (1, 1));
}

#[test]
fn in_the_dark_there_is_nothing_to_time() {
    assert_eq!(episodes(&Scenario { sun: 0.0, ..held_over() }, |_| {}), []);
}

#[test]
fn facts_say_what_is_over_and_who_shares() {
    let scenario = Scenario { events: vec![over(2.0, 3.0)], ..held_over() };
    let higher = Facts { ceilings: [("f".into(), Number::from_f64(1.06))].into(), ..Facts::default() };
    assert_eq!(episodes(&scenario, |rig| rig.plant.handle_facts(rig.now, &higher)), []);
    let exempt = outcome(&scenario, |rig| {
        rig.plant.handle_facts(rig.now, &Facts { exempt: ["i2".into()].into(), ..Facts::default() });
        rig.run_to(2.5);
        rig.limit("i1", 4.0);
    });
    assert_eq!(exempt, (Some(at(2.5)), 1, 0));
}
