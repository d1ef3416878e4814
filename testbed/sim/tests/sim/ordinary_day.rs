//! Cellular gateways are weak, dark and stalling, while readings move under a cap on the whole grid.

use poletop_lakeshore::{Size, generate};
use poletop_language::Attachment;
use poletop_record::Report;
use poletop_scenario::{Conditions, ConditionsChange, GatewayLinks, Happening, PlantEvent, Quantity, Request, Spells};

use crate::outcome::simulate;
use crate::stage::{Stage, example, seconds};

/// With the benchmark's links. Spells come `scale` times as often, so that there are as many as on a grid that much larger.
fn ordinary_day(program: &str, controllers: usize, scale: f64, length: f64) -> Stage {
    let grid = generate(Size::of(controllers), 5).unwrap();
    let Stage(mut day) = Stage::on(grid, example(program), length).attached(Attachment::Standard);
    let Conditions { delay_ms, jitter_ms, loss, burst, .. } = Conditions::HARSH;
    let [delay_ms, jitter_ms, loss, burst] = [delay_ms, jitter_ms, loss, burst].map(Some);
    let spells = |times: [f64; 3]| {
        let [every, shortest, longest] = times.map(seconds);
        Some(Spells { every, shortest, longest })
    };
    day.device_links = Conditions { delay_ms: 50.0, jitter_ms: 30.0, loss: 0.03, ..Conditions::STANDARD };
    day.gateways = GatewayLinks {
        has_one_radio: true,
        weak: Some((0.1, ConditionsChange { delay_ms, jitter_ms, loss, burst, ..Default::default() })),
        dark: spells([6_500.0 / scale, 10.0, 30.0]),
        stalls: spells([600.0 / scale, 0.3, 1.0]),
        ..Default::default()
    };
    (day.sun, day.devices.noise_kw, day.trace) = (0.5, 0.01, false);
    let brightening = PlantEvent::Ramp { quantity: Quantity::Sun, feeders: None, to: 0.9, over: seconds(length) };
    day.add(seconds(0.0), Happening::Plant(brightening));
    Stage(day)
}

fn capped_by_a_fact(controllers: usize, scale: f64, length: f64) -> Stage {
    ordinary_day("backstop", controllers, scale, length)
        .ask(1.0, Request::Put { relation: "cap".into(), row: [("kw".into(), (40 * controllers).to_string())].into() })
}

/// Of the time for which an inverter's own gateway was neither dark nor stalled.
fn share_in_failsafe(Stage(day): Stage) -> f64 {
    let record = simulate(&day, Default::default()).unwrap();
    let writes = record.plant.writes["limit"].values();
    let capped = writes.clone().filter(|writes| writes.iter().filter(|write| write.revision.0 == 2).count() > 5);
    assert!(capped.count() * 10 > writes.len() * 9, "the cap is not at work");
    Report::new(&record, Default::default(), Default::default()).servable.failsafe_share.unwrap()
}

/// That is the benchmark's limit. The larger grid has over 64 sites, and so a tree of three levels.
#[test]
fn inverters_that_could_be_served_are_in_failsafe_for_under_a_thousandth_of_the_time() {
    for share in
        capped_by_a_fact(50, 5.0, 14.0).draws(2).chain([capped_by_a_fact(140, 1.0, 10.0)]).map(share_in_failsafe)
    {
        assert!(share < 0.001, "{share} of the time");
    }
}

/// A gateway refuses a change that it cannot prove to rest on no older reading. Each refusal leaves a lease unrenewed.
#[test]
fn under_a_cap_on_three_levels_an_inverter_takes_over_three_new_values_a_second() {
    let record = simulate(&capped_by_a_fact(140, 5.0, 10.0).0, Default::default()).unwrap();
    let limits = &record.plant.writes["limit"];
    let late = limits.values().flatten().filter(|write| write.at.seconds() - record.run.zero.seconds() > 5.0);
    let rate = late.count() as f64 / limits.len() as f64 / 5.0;
    assert!(rate > 3.0, "{rate} a second");
}

#[test]
fn a_calm_gateway_on_a_cellular_link_does_not_send_each_sample_twice() {
    let Stage(mut day) = ordinary_day("curtail-tolerant", 20, 1.0, 10.0);
    (day.sun, day.events) = (0.2, Vec::new());
    let record = simulate(&day, Default::default()).unwrap();
    let bytes = Report::new(&record, Default::default(), Default::default()).gateway_bytes_per_s.mean.unwrap();
    assert!(bytes < 1_400.0, "{bytes} bytes a second");
}

#[test]
fn known_issue_no_inverter_that_could_be_served_fails_safe_on_an_ordinary_day() {
    let draws = capped_by_a_fact(50, 5.0, 14.0).draws(48);
    poletop_known::Issue { measure: "share of the time in fail-safe", right: 0.0, worst: 0.0005 }.is_on_average(
        3,
        draws,
        share_in_failsafe,
    );
}
